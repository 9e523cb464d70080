# git reverted or picked several landings for one

**Found by** independent testers (models). The author of the fix (a model) found the last case.

**How it showed.** `git cherry-pick` of a landing also took the landings before it. So did `git revert --no-commit`, which no check noticed if a file was then put back.
`git revert` of the merge that landed a commit on `main` undid everyone else's work and kept that commit.

**Cause.** A landing's parent in `.git` was its nearest ancestor that had a commit there.

**Fix.** A new landing that has such an ancestor gets a gap commit before it, with the files of its real first parent (`weir-gitdir/src/gaps.rs`). A task can start there.

**Rejected.** An ordinary commit for that parent: it costs merge-base queries in every update, and has the same fault under a misleading subject.
Making the landing a merge, so that git refuses: `-m 1` gets past that.

**Open** where no gap commit is written: for the oldest commit, for one from 0.4.0, and on an offline scoped leaf that lacks the parent. git's index and reflog are then those of an edit by hand.
`rest_of_an_uncommitted_git_revert_is_refused_after_a_file_is_put_back` in `known_issues/git.rs` is expected to fail.

**Cost.** One more git tree for each new fork point, for which a scoped leaf fetches one manifest. `git log` lists the gap commit, and `git describe` counts it. Not measured.

**Tests.** `crates/weir/tests/e2e/git_directory/gaps.rs`.

**Three faults that a tester (a model) found in this fix,** each with a test there. If the previous tip had an ordinary commit, it could be the second parent, so `git revert -m 1` undid others' work: the header now
gives the order. Pruning dropped that commit: it now keeps the real parents of the landings in use. `git rm` of the only file that a gap commit adds was taken for its revert: only a revert that names it counts.

**Tried for the open case,** with git 2.47 and fixed times: `git revert --no-commit`, putting one of two files back and `git commit` in one copy of a repository, and `git rm` of the other file and `git commit` in another.
`diff -r` found the copies equal, objects and reflogs included, apart from the index, which had the same size, entries and flags. No check afterwards can tell them apart, so only a gap commit helps.
