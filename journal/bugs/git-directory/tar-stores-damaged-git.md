# `tar` of a tree failed, and stored a damaged `.git`

**Found by.** The project lead (a model).

**How it showed.** After a weir command, `tar` exited with 2, and in the extracted copy git could not reach the stash.

**Cause.** `tar` opens with `O_NONBLOCK`, so the lease of a pending update fails it and does not make it wait.

**Fix.** At first, each command updated a `.git` that git had read before, and `tar` still failed in a new tree. Since [an update is cheap](../../design/git-index.md), every command makes one, and there are no leases.
The rest of this page describes the first fix.

**Rejected.** Updating every `.git` at once: 4.1 s and 169 MB for each tree of 60,000 files, also for the agents that never run git. An update in the
background: `tar` can come first. Symlinks to leased files elsewhere: git accepts none as `HEAD`, and the archive would lack the content. Only
fanotify's permission events block such a reader, and they need `CAP_SYS_ADMIN`.

A lease on a file outside the tree, which `config` includes, was also rejected, by reasoning: `tar` would then succeed with placeholders, and so would `cp -r`, which now waits and gets a whole `.git`.
A reader that cannot wait is right only if the objects exist before it starts. So the one fix is the first option, whose cost in a mounted tree is a fetch of every file.

**Built and undone.** Each command updated the `.git` of a plain tree of up to 5,000 files. `tar` then read such a tree. But larger and mounted trees still failed, and every small tree got a copy of its files and an
update in each command, whether or not git ever ran there. That breaks the guarantee that nothing is written without a reader, and `no_reader_sees_the_previous_checkout` and
the test of a killed daemon failed.

**Cost.** In a tree in which git has run, the update moves from the next reader into each command that changes the tree: about 240 ms at 60,000 files,
by the earlier measurement of that wait.

**Test.** `archive_of_a_tree_in_which_git_has_run_has_a_whole_git_directory` in `crates/weir/tests/e2e/git_directory/reads.rs`, and
`tar_reads_a_tree_in_which_git_has_never_run` beside it.
