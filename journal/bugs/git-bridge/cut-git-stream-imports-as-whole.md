# A git stream that was cut between two commands imported as whole

**Found by** the authors (models), who had listed it in the manual.

**Symptom.** Without `feature done`, a stream that ended between two lines was accepted. A cut within a commit's file commands stored a commit that
git never had.

**Cause.** The format has no terminator by default, and a commit's last line feed is optional.

**Fix.** A stream without `done` is refused if it ends with a blob. It is also refused if it ends in a commit without a blank line, and either has a
blob that no commit has used, or has blobs and ended an earlier commit with a blank line. Every cut of the output of `git fast-export` in the test
then fails, or gives whole commits.

**Open.** A stream that is cut exactly after a commit is imported, with earlier tips. Its bytes are those of the whole export of a shorter history, so
no rule on the input tells the two apart. Importing the whole stream afterwards adds the rest.

**Rejected.** Demanding `done` would end that too, but refuses what `git fast-export` writes by default, and the documented `fossil export --git |
weir git import -`. Nor does anything outside the bytes tell: a file has no writer, and a pipe ends alike whether its writer exits or is killed, whose status only the
shell gets.

**Cost.** A whole stream from git whose last blank line was stripped, as by a shell's `$(...)`, is refused until `done` is appended.

**Test.** `a_stream_from_git_that_is_cut_gives_no_commit_that_git_lacks` in crates/weir-git/tests/bridge/bad_streams.rs fails without the fix.
`a_stream_without_done_that_is_cut_after_a_commit_is_refused` is expected to fail.

## Later: demand `done`

The rejected option was taken after all. A whole stream and a cut one can have the same bytes, so the only rule without a guess refuses both, and says what to run:
`git fast-export --use-done-feature`, or `(EXPORTER && echo done)`, which passes the exporter's status through the pipe. `--allow-missing-done` imports whatever
arrives, as `git fast-import` does. The rules on blobs and blank lines are deleted. The test is `a_stream_is_refused_at_every_length_before_its_done`.
