# An export under a limit of descriptors failed with `invalid_input`

**Found by** a tester (a model).

**Cause.** Every failure to start git had the code of a failure of git itself.

**Fix.** It is `io`, unless git or its directory is absent or forbidden.

**Test.** `export_that_cannot_start_git_for_lack_of_descriptors_fails_with_io` in `crates/weir/tests/e2e/git.rs`.
