# One sandbox's files could end the daemon

**Found by** a tester (a model).

**How it showed.** 120,000 empty files with paths of 3.8 KB aborted a daemon that was limited to 2 GiB.

**Cause.** The budget of a sandbox's commands covered only `.git`.

**Fix.** A scan charges each path to that budget, and the server's listing is refused by its length before it is read. The tree's command fails with `limit_exceeded`.

**Test.** `the_paths_of_a_sandbox_take_a_bounded_part_of_the_daemons_memory` in `crates/weir/tests/e2e/identities/isolation.rs`.
