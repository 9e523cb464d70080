# git took a landing for an ancestor of the one before it

**Found by** an independent tester (a model), once in about 120,000 recorded events, and then with a script.

**How it showed.** Within a second, `main` got a landing, a fast-forward with an older time, and another landing. In a tree that had both landings, `git merge` of a task from the first
undid the later two changes, and that landed. `weir commit` also refused an ordinary merge there as a reset.

**Cause.** `.git` [ordered the landings of a term by time](git-false-merge-base.md). A landing takes the time of a parent that is up to 2 s ahead of the leader's clock, which counts whole seconds.
After a fast-forward to an older commit, the next landing has the clock's time again, which can be earlier.

**Fix.** Times order two landings of one term only if they differ by 2 s or more (`ManifestHeader::is_landed_before`). The history, or a hub, orders closer ones. A finer clock on the leader would
not have helped the landings that are already stored.

**Cost.** A search for a merge base for each such pair. A scoped leaf asks a hub, and without one git finds no merge base.

**Replaced.** [No header orders two landings any more](former-tip-is-false-git-ancestor.md), which also covers a leader whose clock is set back.
On real hubs, with the leader's clock set back an hour amid six landings, tips, checks, `log` and git's ancestry on a full and a scoped leaf stayed right. Only the landings' `time` went back.

**Test.** `landing_with_an_earlier_time_than_its_predecessor_stays_its_descendant` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
