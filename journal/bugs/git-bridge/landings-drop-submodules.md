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

**A merge that is written before its parents** cannot be checked by the hub that takes it, so the leader checks it when it would land, also as a fast-forward.
Reporting a conflict then was rejected: the merge is an ancestor of every later commit of the task, so merging the tip resolves nothing. The leader instead
refuses the source, and names the commands that repeat the merge in a working tree. A merge of the same parents that has a list counts as the resolution, and so does
a later change of the submodule. The check stops at landings and imported commits, so that an old merge on `main` does not keep `main` from landing elsewhere.

**A rename against a deletion** or another rename landed cleanly, since paths were merged one by one. A path that both sides removed now conflicts if they added its commit at
different paths, or only one did. A stored merge without a list is computed as before, which keeps its git id.

**Rejected.** Comparing what the files leave of both lists in the export would change the ids of stored commits.

**Cost.** A landing in a repository without submodules reads the header of each of its commits, and loads the trees of each of its merges and their parents. A repository with
`.gitmodules` and no list has its history searched until a landing adds one. Neither was measured.

**Test.** The tests of crates/weir/tests/e2e/submodules.rs fail without their fixes.
`a_submodule_that_an_earlier_release_still_lists_below_files_can_be_restored` covers stored lists.
