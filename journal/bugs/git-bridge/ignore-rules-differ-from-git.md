# Generated ignore rules left other files untracked than in git

**Found by** an independent tester (a model), as a lead: the counts differed for 44 of 2,008 rule sets. Its generator was not kept.

**Symptom.** A new generator, which compares the paths, gave 53 differences in 2,000 sets against git 2.47, and 34 against git 2.56.

| Rule | Cause | Now |
|---|---|---|
| One with a NUL byte, as after UTF-16 text is appended to a UTF-8 file | git ends the rule there. In weir it matched nothing, so a commit took files that git ignored | weir ends it there too |
| `b**/a` or `/b**` | git 2.47 removes the literal prefix first, and then lets the asterisks match slashes. gitignore(5) and git 2.56 take them for one `*`, as weir does | Unchanged, since no result equals both versions' |

The tester's third kind, `.weir` under a negated rule, is [a bug of its own](../git-directory/allowlist-shows-metadata-to-git.md).

**Cost.** None.

**Test.** `generated_rules_ignore_the_same_files_as_in_git` in crates/weir/tests/e2e/git_directory/ignore_rules.rs, with 2,000 seeds. git gets the one-asterisk form of the second kind, and weir the original, so it passes with either version.
