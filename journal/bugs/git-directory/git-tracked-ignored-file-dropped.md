# An ignored file that git tracks was left out of the commit

**Found by.** An independent tester (a model).

**How it showed.** After `git merge`, `git commit --amend` or `git add -f`, `weir commit` omitted such a file, and landing the merge deleted it from
`main`.

**Cause.** Following git moved the checked-out manifest to the base, so the file was an ignored, untracked one.

**Fix.** An ignored file in the index is committed, and stays staged when weir replaces the index before that. The reverse, an ignored file after `git
rm --cached`, is refused: its local edits were published.

**Rejected.** Taking every file of the index: git does not read `.weirignore`, so `git add --all` would publish what that excludes. Committing the
deletion of a file that is still there: a recovery would take the file for a lost deletion, and a mounted tree would drop it.

**Cost.** A new warning, `tracked_only_by_git`. Untracking an ignored file needs it moved away for one commit.

**Test.** `ignored_file_is_committed_while_git_tracks_it` and `file_that_git_stopped_tracking_is_not_published_again` in
`crates/weir/tests/e2e/git_directory/index.rs`.
