# A stash made a previously ignored file committable

**Found by** an independent tester (a model).

**How it showed.** A merge had removed the rule for `.env`. After `git stash -u`, a weir command and `git stash pop`, the next commit published the file.

**Cause.** The first scan that missed the file took it for deleted, and dropped its exclusion.

**Fix.** The exclusion of an absent file stays while git has a stash.

**Cost.** In that time a new file at that path is left out too, with a notice, until `--allow` names it.

**Test.** `previously_ignored_file_stays_out_of_commits_after_a_stash` in `crates/weir/tests/e2e/git_directory/writes.rs`.
