# A server of 0.6.0 mounted a tree of 0.7.0 without its `.git`

**Found by** a tester (a model).

**How it showed.** A command of 0.6.0 replaced a killed server with its own. `.git` was then an empty directory, so the next `weir commit` ran no hook, and landed a file that `.git/info/exclude` ignores.

**Cause.** 0.7.0 turns the symlink `.git` into a mount point, which the older server does not know.

**Fix.** The command line and the daemon, when they locate a tree, mount `.weir/git` on an empty `.git` that is no mount point, and fail if they may not. Making the older server refuse the tree would have broken its commands, which I18 keeps working.

**Left.** git finds no repository until the next weir command reaches the daemon.

**Cost.** One `stat` for each command, and three in a mounted tree. Not timed.

**Test.** `an_older_mount_server_keeps_open_files_and_edits_and_the_next_mount_replaces_it` in `crates/weir/tests/e2e/upgrades/daemons.rs`.
