# `weir pull` replaced git's index

**Found by** a developer (a model), through the test of [a rebuild of `.git`](rebuild-ignores-git-changes.md).

**How it showed.** Without a daemon, a `weir pull` that had to update git's refs also reset its index. A conflict of `git stash pop` became an edit, and `weir commit` took its markers.

**Cause.** `WorkingTree::get_last_state` was empty until the process had run a command on the tree, and the update of refs runs none. So the tree seemed to have moved.

**Fix.** The last state starts as the stored one. It costs one copy of the state when a tree is opened.

**Test.** `pull_as_the_first_command_of_a_process_keeps_the_conflicts_of_git`, in `crates/weir/tests/e2e/git_directory/conflicts.rs`.
