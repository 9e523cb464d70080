# A power loss broke `.git` for good

**Found by.** An independent tester (a model).

**How it showed.** In 7 of 188 power losses every git command failed, and `weir status` did not repair that. A new tree's `.git` could be absent, or
its `config` empty.

**Cause.** The placeholders came back as zeros, which were taken for real content and saved over the last good files. Neither an update's result nor a
new `.git` was synced.

**Fix.** A file that starts with a zero counts as a placeholder. The three files are synced when they are published, the index last, and a new `.git`
is synced before it is used.

**Cost.** Three more fsyncs for each update of `.git`, and ten for each new one. Not measured.

**Test.** `placeholders_that_a_power_loss_zeroed_are_repaired` in `crates/weir/tests/e2e/git_directory/reads.rs`. No test cuts the power for the added
fsyncs.
