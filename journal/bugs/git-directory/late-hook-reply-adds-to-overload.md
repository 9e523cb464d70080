# A late reply to the hook added seconds of work to an overloaded machine

**Found by** a developer (a model), who traced every `git status` of `fleet local --shared` on a host with a load average of about 200.

**How it showed.** 29 of about 190 examined all 60,000 files through FUSE, and the slowest of a handoff took 11.7 s. No answer was wrong.

**Cause.** The hook gave up after 0.5 s, which suits a plain tree. In a mounted one git then needs about 50 µs for each file that the kernel has not cached, which delays the other trees' replies.
The next `git status` examines everything again, since its token is not the daemon's.

**Fix.** In a mounted tree the hook waits 50 µs longer for each entry of the index, which is about what giving up costs. With a daemon that was paused for 0.8 s, `git status` in a new tree of 60,000 files took
0.8 s instead of 3.6 to 3.8, and the next one 0.03 to 0.17 s instead of 0.34 to 0.38. The overloaded fleet was not run again. The daemon still gives up on a request, or on the tree's lock, after 0.5 s.

**Cost.** While the daemon stays paused, each git command in such a tree waits 3.5 s and not 0.5. A dead daemon refuses the connection at once.

**Test.** `hook_of_a_large_mounted_tree_waits_for_a_late_reply` in `crates/weir/tests/e2e/git_directory/monitor/environments.rs`.
