# A removed tree's refused commit could never be pushed or dropped

**Found by** a tester (a model).

**How it showed.** A tree whose token had expired was removed with `--force`. Its commit kept the branch's name in use, no command could send or delete it, and `status` did not count it.

**Cause.** `set-token` needs a live tree, and the check of a new branch's name counted withheld heads.

**Fix.** That check leaves them out. `push --token-file` sends such a commit, and `reclone --discard-removed` deletes it.

**Test.** `the_refused_commits_of_removed_trees_are_named_and_can_be_sent_or_discarded` in `crates/weir/tests/e2e/identities/accounting.rs`.
