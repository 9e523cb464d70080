# One git commit became two manifests, and a later landing dropped a change

**Found by** an independent tester (a model), in three ways: two concurrent pushes of one commit to two branches, an import on a scoped leaf
that lacked the commit's branch, and a `git push` from a working tree's own `.git`.

**Symptom.** Commit C added a file, and was stored on `main` and on another branch. A child of the second manifest deleted the file. Its landing succeeded, and the file stayed.

**Cause.** A manifest has a branch and a git commit has none. An import recognizes only what its leaf has, so the merge base was C's parent.
An abridged commit of a tree's `.git` has false parents and one more header, so no import recognized it.

**Fix.** A merge and a landing count a commit as a common ancestor if each side has a copy of it. Copies have the same generation, second, message, files and
submodules, at least one is imported, and their git headers and git ids do not differ. That also covers streams, exported commits of agents, and copies that are already stored.
An import maps an abridged commit to the manifest that its header `weir-manifest` names, if text and files agree. The git server then refuses the push, since the id would change.

**Rejected.** A lock by git id, or a query of the hubs: an import works offline, so copies cannot be prevented. One fixed branch for all imported commits: heads and mainlines follow from the branch.

**Limits.** `log` lists both copies. The generations of two copies [can differ](copies-of-different-generations.md). From reading, not run: the replay of three or more merge bases applies the edits of each copy.
An abridged commit whose manifest the importing leaf lacks was [stored as a new one](abridged-commit-imported-as-new.md).

**Cost.** Not measured. The leader keeps a key of 48 bytes for each manifest in its index of a branch, and a search for merge bases sorts the manifests that it has visited.
A push that continues the other copy lands with a merge instead of a fast-forward.

**Tests.** crates/weir/tests/e2e/git/copies.rs.

**A first version** compared every pair of commits of one second on a scoped leaf, so a merge of two branches of 6,000 such commits took 56 s, as a tester (a model) found.
Candidates are now divided by message; only commits that share both are compared in pairs. `a_scoped_leaf_does_not_compare_every_pair_of_commits_with_one_time` tests that.
