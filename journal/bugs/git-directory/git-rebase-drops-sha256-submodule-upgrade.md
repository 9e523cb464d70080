# A git rebase dropped the upgrade of a SHA-256 submodule

**Found by** an independent tester (a model).

**Symptom.** After `git rebase` and `weir commit`, a task landed without its upgrade. Nor could `git merge` leave one out.

**Cause.** A tree's `.git` uses SHA-1 and left such submodules out, so [the check of its index](git-rebase-drops-submodule-change.md) saw none.

**Fix.** git needs no object for a submodule, so `.git` has an alias: 8 fixed bytes, and 12 of a hash of the id. The record of `.git` keeps the real ids for `weir commit --allow`. An import finds them in
the stored manifests, since its source may be a clone of a tree. Both refuse an alias that they cannot resolve.

**Failed attempt.** The first alias had the id's own first 12 bytes. The tests' ids differ only in their last digit, so git saw no change.

**Cost.** From reading: `git submodule update` now finds such a submodule and cannot check out its alias, and an import reads every manifest before it refuses one.
A `.git` of an earlier release goes on without aliases, since git would take the first for an addition. The changelog has the upgrade step.

**Tests.** `rebased_task_keeps_its_upgrade` and its neighbours in crates/weir/tests/e2e/git/sha256.rs.

**In a `.git` of 0.4.0** the commits cannot gain aliases without changing their ids, on which private commits build. weir instead finds the manifests that git has copied into `HEAD`, by author, time and subject,
and treats their changes of such submodules as if the index had them. That reads each recorded commit when the index changes and `HEAD` is private.
`task_rebased_in_a_git_directory_without_aliases_keeps_its_upgrade` tests a rebase and a cherry-pick.

**Open** there: a squash leaves no copy, and an import of the copy does not consult the tree. Comparing the branch's old and new bases instead would refuse every deliberate reset.
`task_squashed_in_a_git_directory_without_aliases_keeps_its_upgrade` is expected to fail.
