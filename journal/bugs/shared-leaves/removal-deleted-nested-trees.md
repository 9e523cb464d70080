# Removing a sandbox deleted the trees inside it

**Found by** a tester (a model).

**How it showed.** `worktree remove` without `--force` deleted a nested working tree's edits, and a nested clone's unpushed commit.

**Cause.** Only the removal of a tree without a token looked for nested content.

**Fix.** Both run the same check. A sandbox's uses its server's list, and reads no file that the sandbox can write. Only the leaf's registry makes a nested tree stop a forced removal, so a sandbox cannot prevent its own.

**Test.** `the_removal_of_a_sandbox_refuses_to_delete_a_nested_tree` in `crates/weir/tests/e2e/identities/isolation.rs`.
