# Where a leaf keeps its token, and a log file that another program replaced

## Problem

Tools skip `.git` by name, and not `.weir`. hatchling's source distribution, `tar --exclude-vcs` and `zip -x '.git/*'` all included `.weir/config.toml`, with the write token.
For the same reason `grep -rl --exclude-dir=.git | xargs sed -i` replaced the store's log file. The daemon went on appending to the old inode, and reported later commits as durable.

## Options for the token

None was timed.

| Option | |
|---|---|
| The user's state directory | It survives `rm -rf .git`. But a tree that is mounted into a sandbox, or copied into an image, loses it, and a deleted tree leaves its token behind |
| That and `.git` | The same leftovers |
| Only a directory called `.git` inside `.weir` | It always travels with the tree, but `zip -x '.git/*'` and a container's ignore file skip only the one at the root |
| The root's `.git/weir/token`, and the inner directory where there is none on disk (chosen) | It travels with the tree, as credentials in `.git/config` do |

A mounted tree uses the inner directory, since its `.git` needs the daemon, which needs the token; the mount does not list `.weir`. The first try named it `.weir/.git`, which is already the link that makes git skip `.weir`.

A token in `config.toml` wins, and is moved when the leaf opens: the new copy is fsynced first. That one rule migrates 0.5.0's leaves, replaces a token, and repairs a deleted `.git`.
A daemon holds the token in memory, and writes it again after the next command, which costs a few `stat` calls. Without a daemon, `rm -rf .git` loses it, and the error says how to supply it.

A token file that may not be read counts as absent. At first it failed every command, even a query or one with `WEIR_TOKEN`.

That left the token of a `--no-git` tree, and every sandbox's, to a tool that skips only the root's `.git`. The user's state directory still loses for the reasons above.
An extended attribute of those files now holds the token. It moves and is copied with the tree, ends with it, and needs the file's read permission, while `zip`, GNU `tar` and `grep` do not see it.
A file's content wins over its attribute, and is moved there when the leaf opens. That migrates 0.6.0's leaves, and is the fallback on a file system without attributes.

With the attribute alone, `cp -r` lost the token, and `mv` to a file system without attributes silently deleted its only copy. Options, none timed:

| Option | |
|---|---|
| A better error only | `mv` still destroys the token |
| A second copy in the user's state directory | A deleted tree leaves its token behind |
| The token as the name of a socket, which `mv` recreates and `tar` skips | `find`, and the warning of `tar`, print it |
| The content is the token under ChaCha20-Poly1305, with one key for each user in the state directory (chosen) | Every copy works for that user, an archive is useless to others, and only the key outlives a tree |

The attribute stays, for other users and for containers without that key. A command [adds a ciphertext](../bugs/shared-leaves/second-key-replaced-ciphertext.md) only if its user owns the file: at first, root's `weir status` left one that the owner could not decrypt. No key is used that is inside the tree, or that another user owns or may read.

**Left:** a copy without the attribute, for a user without the key, needs its tokens again. An archive of both the tree and the state directory has the token. So has that of an archiver that stores attributes, as `bsdtar` does by default. Archives still include the store.

## The replaced log

After each fsync of a frame, the store compares the open file with the one at its path. If they differ the flush fails, as after a failed fsync. The link count alone cannot tell, since a leaf with unpushed
commits has [hard links](links-in-git.md) to its log. It costs two `stat` calls for each flush.

**Tests.** `stored_token.rs` in the end-to-end tests.
