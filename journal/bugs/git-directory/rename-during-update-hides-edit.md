# A rename during a weir command hides an edit from git

**Found by** an independent tester (a model), with random edits that ran concurrently with weir's commands. It showed once in about 5,000 steps.

**How it showed.** After `mv a b` during a `weir commit`, `git status` omitted `b` for good, with or without the hook. `weir status` listed it.
With a rename every millisecond or so, 58 to 133 files were omitted after each commit.

**Cause.** The update reads a file's stat data after the scan, and trusted it if the ctime preceded the scan. A rename of a directory changes no file's ctime, and in a mounted tree nor does that of a checked-out file.
So the index had the other file's stat data beside the committed id.

**Fix.** Stat data from a mount's server counts only if it names the expected content. That of an `lstat` counts only if each directory of the path also has a ctime before the scan, read afterwards.
A concurrent change of a directory thus leaves the new entries below it without stat data, which costs git a hash of each. A second scan would not do, since a rename can be undone before it and repeated after it.

**Tests:** `crates/weir/tests/e2e/git_directory/concurrent_renames.rs`.
