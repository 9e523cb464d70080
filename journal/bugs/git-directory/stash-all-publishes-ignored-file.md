# An ignored file was published if its rule was removed while it was stashed

**Found by** an independent tester (a model).

**How it showed.** After `git stash --all`, a `weir merge main` that removed the rule for `.env`, and `git stash pop`, the next commit published the file.

**Cause.** An update recorded exclusions only for the files that were present.

**Fix.** In a `.git` that weir made, it also checks the untracked files of each stash against the old and new rules. If a stash is unreadable, it logs a warning and checks none.

**Cost.** An update that relaxes ignore rules reads those trees. Each such file gets its own exclusion, even in a large directory.

**Test.** `ignored_file_stays_out_of_commits_if_its_rule_is_removed_while_it_is_stashed` in `crates/weir/tests/e2e/git_directory/writes.rs`.
