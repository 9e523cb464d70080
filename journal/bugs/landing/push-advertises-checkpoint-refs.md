# `git push --mirror` always failed

**Found by** an independent tester (a model).

**Cause.** A push was shown `refs/checkpoints/`, the earlier tips that keep its pack small. git tried to delete them, which the server refused.

**Fix.** They are advertised as `.have` lines, which name no ref.

**Cost.** None.

**Test.** `mirror_push_deletes_no_internal_ref` in crates/weir/tests/e2e/git_server/branches.rs.
