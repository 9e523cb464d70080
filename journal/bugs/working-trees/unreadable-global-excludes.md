# A commit took the files that unreadable global excludes ignore

**Found by** the author of [the check for hidden rules](hidden-ignore-rules.md) (a model).

**How it showed.** With `~/.config/git/ignore` forbidden, or `/dev/null` mounted over it, a commit took the files that it matches.

**Cause.** The caller sent an empty text, as for an absent file.

**Fix.** The caller also says that the file is unreadable, and a new file then needs `--allow`.

**Rejected on paper.** Refusing after any `EACCES`: a process that has changed its user often keeps a `HOME` that it may not search, and that has no rules. So the file must be seen to exist.

**Cost.** The socket API's `caller` has one more optional field.

**Test.** `new_file_is_refused_if_the_global_excludes_exist_and_are_unreadable` in `crates/weir/tests/e2e/working_tree/environments.rs`.
