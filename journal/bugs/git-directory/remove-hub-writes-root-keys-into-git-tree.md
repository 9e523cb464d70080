# `remove-hub` wrote the root keys into a git working tree

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `admin.toml` and `client.toml` were committed symlinks to a secrets volume. `remove-hub` replaced each with a regular file, which `git commit -a` took, and the real files kept the old hubs.

**Cause.** A file is replaced by a rename, which does not follow a symlink.

**Fix.** An update of an existing configuration resolves its path first.

**Cost.** The target's directory must be writable.

**Test:** `secrets::removal_of_a_hub_replaces_no_symlink_with_a_secret`.
