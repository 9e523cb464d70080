# An edit after a mixed reset replaced landed lines

**Found by** the author of [the check for resets](soft-reset-reverts-landed-work.md) (a model).

**How it showed.** After `git reset NEWER`, an edit of the outdated lines themselves was committed over the newer commits' change.

**Cause.** The content is that of an edit after a hard reset, and git does not record the mode.

**Fix.** A hard reset creates the file anew, and gives its index entry stat data. If the entry has none, or the file is older than weir's last move of the tree, a file without any of the added lines is refused.

**Open** if the file has been created anew, as by `sed -i` or an earlier `git switch`, and staged. A mounted tree has no birth times. Nothing then differs from the same edit after a hard reset.
`staged_rewrite_of_the_lines_that_a_mixed_reset_left_behind_is_refused` in `known_issues/git.rs` is expected to fail.

**Cost.** After a hard reset, such an edit needs `--allow` if `git restore --staged` has unstaged it. A tester (a model) found that `git stash` had the same effect, so a logged
reset to `HEAD` now voids that evidence (`edit_after_a_hard_reset_is_committed_after_a_stash`).

**Test.** `edit_of_the_lines_that_a_mixed_reset_left_behind_is_refused` in `crates/weir/tests/e2e/git_directory/index.rs`.

**That exception is undone.** A tester (a model) showed that a stash or a plain reset then let the edit after a mixed reset through, which is worse. Its test is now an
expected failure, and `edit_after_a_mixed_reset_is_refused_after_a_stash_or_a_plain_reset` covers the loss.

**No fix tells the two apart.** Take `git reset NEWER` or `git reset --hard NEWER`, write the same text to the file, and run `git stash` and `git stash pop`. Both resets log the same line. The stash is a hard reset itself, so
it replaces the file and its index entry, and its commits hold only content, which is equal. Only a hook of weir's in `.git/hooks` could see the mode, and `core.hooksPath` would disable that.

**Tried for the staged edit,** with git 2.47 and fixed times: a mixed and a hard reset in two copies of a repository, each followed by `rm`, the same write and `git add`. `diff -r` found the copies equal apart from
the index, which had the same size, entries and flags. So any rule that refuses one refuses the ordinary edit after a hard reset.
