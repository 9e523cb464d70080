# Merges did not match copies of different generations

**Found by** a developer (a model), as a limit of [the fix for copies](one-git-commit-as-two-manifests.md).

**Symptom.** A task started at an imported branch without a commit of its own. It was exported, and a scoped leaf imported it again as `main`. The task then deleted one of its files and landed, and `main` kept the file.

**Cause.** Copies were looked up by generation and second. The manifest that gives such a branch a head is no commit in git, so the copy's generation was lower by 1.

**Fix.** The index is ordered by time, and a lookup takes the candidates within 32 generations, nearest first. The leader and a search for merge bases follow the other side's unfinished branches
that far below the fork point. Each such manifest in the history of only one copy adds at most 1 to the difference, so the bound covers 32 of them.

**A fault of this fix,** which a tester (a model) found: two different commits with one second, message and tree were matched, and a landing dropped a change. Where generations differ, the first parents in git
are now followed on both sides, and must have equal times until their generations agree. `commits_with_one_time_message_and_tree_but_other_parents_are_no_copies` tests that.

That tester also [passed the bound](copy-is-missed-after-many-pointer-manifests.md).

**Rejected.** No bound: thousands of imported commits can have one second, and the leader would compare every pair. A generation that skips such manifests: it is stored in every node's index.

**Cost.** Not measured. Up to 32 more generations are read for each search; the leader keeps them between landings.

**Tests.** The three tests in crates/weir/tests/e2e/git/copies.rs whose names end in `continues_an_empty_imported_branch`, and
`copies_are_bases_whichever_side_has_the_higher_generation` in crates/weir-landing/src/mainline/tests.rs.
