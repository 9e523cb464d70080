# A commit took ignored files whose rules were hidden

**Found by** an independent tester (a model).

**How it showed.** With `/dev/null` mounted over `.gitignore`, or with `.git/info` unreadable, a commit published ignored files.

**Cause.** Such a file was read as empty, as git reads it. But weir cannot take a commit back.

**Fix.** New files are matched again with the checked-out version of each masked ignore file above them. If no version is known, a commit of them needs `--allow`.

**Not covered.** A masked `!` rule adds no file. [A masked `.git`](../git-directory/masked-git-directory.md) and [unreadable global excludes](unreadable-global-excludes.md) have their own entries.

**Cost.** Three `stat` calls for each directory above a new file, and twice that in a commit.

**Tests.** `masked_ignore_file_applies_as_it_is_checked_out` and `new_files_below_unreadable_rules_are_committed_only_if_they_are_allowed`.
