# A partitioned git push displaced a confirmed one

**Found by** a tester (a model).

**How it showed.** A server and its hub were cut off during a push. The lease of [the branch's lock](concurrent-git-pushes-both-accepted.md) expired, and another push succeeded.
After the partition the first commit arrived, was newer, and so became the branch. Its repeat said `Everything up-to-date`.

**Cause.** The lock fences the sending of a manifest, not its arrival, and a branch's name means its newest open head.

**Fix.** Before it sends a manifest, the owner records the newest time among them in the lock. A release forgets that time, and an expiry keeps it for good.
Every later push gives its head a later time, with a pointer if its commit is older. The late commit is then a second head, and its repeat is refused.
The request needs finalization at 0.7.0; until then pushes go without it.

| Rejected | Why |
|---|---|
| Record the intended head, and make the next owner wait for it | The branch takes no push for the whole partition, and a dead server's head never arrives |
| Rank by the lock's head in the git server | Agents and exports would still see the other commit |
| A pointer with the server's time for every push | Every head becomes a pointer, and a commit from a fast clock still wins |

A repeat between the next owner's check and its write was [a further bug](repeated-late-push-also-succeeds.md).

**Cost.** A push to an unprotected branch commits three ledger pages instead of two. The added latency was not measured.

**Tests.** `push_that_arrives_after_its_lease_does_not_displace_a_confirmed_one`, in crates/weir/tests/e2e/git_server/faults.rs, and
`only_the_reservation_of_an_expired_lease_binds_later_owners`, in crates/weir-landing/src/ledger/lock.rs.
