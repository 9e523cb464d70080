# An uncommitted landing becomes a head after `branch unprotect` (partly open)

**Found by** an independent tester (a model).

**How it shows.** A leader dies with a stored, uncommitted landing. The branch is unprotected, and the hub returns. The branch's name then means that landing, whose request had ended with an unknown outcome.

**Cause.** A leader tells an uncommitted landing from a committed one by the tip's mainline. The record of an unprotected branch has no tip.

**Fix.** The leader that ends a protection remembers the last tip, and closes such a landing when it arrives. The tip and the forks that the landing retired get empty children, unless an open head contains them.
The name then means a commit with the last tip's tree, since a commit with a child is never a head again.

**Cost.** One id in the leader's memory for each such branch. The name means the landing until the next closing job, about 100 ms later.

**Still open.** A later leader does not know that tip. Taking every landing that arrives after its election for uncommitted is wrong, since a hub that joined from a snapshot may receive the last tip late.
Closing every landing that is a head of an unprotected branch would close its last tip. A fix needs that tip in the record, which changes
the tip log, the stores and backups, and must leave alone the branches that earlier releases unprotected.

**Tests** in weir-landing: `closing::uncommitted_landing_that_arrives_after_the_end_of_its_protection_is_closed`, and the expected failure
`closing::uncommitted_landing_is_closed_although_an_earlier_leader_ended_its_protection`.
