# `git commit` failed in a sandbox whose host signs its commits

**Found by** a model, by reading, and reproduced by another.

**Cause.** A sandbox inherited `commit.gpgSign`, but neither the `gpg` section nor a key.

**Fix.** It inherits none of `commit.gpgSign`, `tag.gpgSign`, `tag.forceSignAnnotated` and `merge.verifySignatures`. Its git commits are private, and `weir commit` keeps no signature of theirs.

**Rejected.** Inheriting `gpg` too: the sandbox would still lack the key.

**Test.** `git_commits_in_a_sandbox_whose_host_signs_its_commits`, in crates/weir/tests/e2e/identities/secrets.rs.
