# `git clean -ffdx` deleted commits if the state directory could not hold links

**Found by** the author of [the first fix](git-clean-deletes-commits.md) (a model).

**How it showed.** In a repository that weir did not make, with a state directory that was read-only, on another file system or inside the repository, the clean deleted an unpushed commit.

**Cause.** The links had no other location.

**Fix.** They then go to `.weir-unpushed-NAME` beside the repository, which must belong to the user, and is deleted after the push.

**Open** if the repository is itself a mount point, or its parent is read-only. Only `.git` is then on that file system and out of git's reach, and weir promises not to change it. A copy needs the whole store for each commit.

**Cost.** A hidden directory beside such a repository while it has unpushed commits.

**Tests.** `unpushed_commit_survives_a_clean_in_another_repository_without_a_state_directory` in `crates/weir/tests/e2e/git_directory/deletion.rs`, and an expected failure in `known_issues/git.rs`.

The test of failing calls then showed that one failed `stat` made weir's own `.git` count as another's. It no longer does.

**Locations inside the repository,** tried with git 2.47 as root:

| Location | After `git clean -ffdx` |
|---|---|
| A directory without write permission | Deleted |
| A directory named `.git` in an untracked directory | Deleted |
| The same in a tracked directory | Kept, but deleted once git has checked out a commit without that directory |

The last also needs a tracked directory, and other tools would take it for a repository. None was adopted.
