# A sandbox saw its new mount before `.weir` and `.git` were in it

**Found by** the history checker in CI, once in three runs. Just after a mount server's kill, `weir land` in a sandbox failed with `not_a_repository`, which is not retryable.

**Cause.** The daemon attached the sandbox's view, and then bound `.git` and `.weir` into it. In between, `.weir` was an empty directory without the sandbox's marker, so the command took the tree for a leaf. git would have found no repository.

**Fix.** The view is assembled in `.weir/mount/export` and attached in one call, as a server does with its own mount. A retry in the client was rejected, since it would not help git.

**Cost.** Five more mount calls when a sandbox's tree is added or its server is replaced; not timed. A handoff makes none of them.

**Test.** `a_sandbox_never_sees_its_new_mount_without_the_metadata_directories`.
