# `commit-msg` did not run for a default message

**Found by** an independent tester (a model).

**How it showed.** `weir commit` without `-m`, after conflicts, passed a hook that refuses every message.

**Cause.** The hook ran only on the message in the request.

**Fix.** The preview returns the message of a merge, and the hook runs on that.

**Cost.** `commit --dry-run --json` gains `merge_message`.

**Test.** `message_hook_edits_the_default_message_of_a_merge` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
