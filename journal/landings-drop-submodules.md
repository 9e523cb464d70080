# Landings, imports and HTTP merges dropped submodules

**Found by** an independent tester (a model). The manual listed the cases of HTTP merges, `revert` and `cherry-pick`.

**Symptom.** A landing of files below the path of a submodule that `main` had gained removed the submodule. After an agent replaced a submodule with
files, a git commit that restored it was refused, and its import had neither. A conflict of submodules went unreported in a merge over HTTP, or
between two commits without a list. `revert` and `cherry-pick` ignored submodules.

**Cause.** Submodules are a list in the header, which nothing compared with the files. A replaced submodule stayed in the list, so merges saw no
deletion, and the export saw no change when it came back. Writes over HTTP have no list, and a merge of two commits without one skipped submodules.

**Fix.** A new manifest's list lacks the submodules that its files replace, and merges and imports read older lists that way. A merged submodule
conflicts with merged files or another submodule at, above or below its path. An import that restores what an older list still has marks the commit
with `git-restores-submodule`, so that stored commits keep their ids. Two sides without a list are searched if either has `.gitmodules`, or one of a
landing's commits has a list. A hub refuses a written merge with a conflict. `revert` and `cherry-pick` merge the lists.

**Open.** A hub cannot check a merge that is written over HTTP before its parents. Its conflict still keeps the first parent's commit, with a warning
at export.

**Rejected.** Comparing what the files leave of both lists in the export would change the ids of stored commits. Reporting a deferred merge's conflict
when it lands leaves no way to resolve it, since the merge is already an ancestor of every later commit of the task.

**Cost.** A landing in a repository without submodules reads the header of each of its commits. A repository with `.gitmodules` and no list has its
history searched until a landing adds one. Neither was measured.

**Test.** The tests of crates/weir/tests/e2e/submodules.rs fail with the previous release; the one of a deferred merge, in known_issues/git.rs, is expected to fail.
`a_submodule_that_an_earlier_release_still_lists_below_files_can_be_restored` covers stored lists.
