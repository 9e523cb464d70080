# An uncommitted landing becomes a head after `branch unprotect`

**Found by** an independent tester (a model).

**How it shows.** A leader dies with a stored, uncommitted landing. The branch is unprotected, and the hub returns. The branch's name then means that landing, whose request had ended with an unknown outcome.

**Cause.** A leader tells an uncommitted landing from a committed one by the tip's mainline. The record of an unprotected branch had no tip.

**Fix.** That record now keeps the last tip, so every leader closes such a landing when it arrives. The tip and the forks that the landing retired get empty children, unless an open head contains them.
The name then means a commit with the last tip's tree, since a commit with a child is never a head again.

**Cost.** 32 bytes in the record, on disk and on the wire. A branch that 0.4.0 unprotected may have no such tip, and is then left alone. The name means the landing until the next closing job, about 100 ms later.

**Rejected.** The first fix kept the tip in the memory of one leader. Taking every landing that arrives after its election for uncommitted is wrong, since a hub that joined from a snapshot may receive the last tip late.
Closing every landing that is a head of an unprotected branch would close its last tip.

**Tests** in weir-landing: `closing::uncommitted_landing_that_arrives_after_the_end_of_its_protection_is_closed` and
`closing::uncommitted_landing_is_closed_although_an_earlier_leader_ended_its_protection`.
In weir-sync: `record_of_an_unprotected_branch_has_its_last_tip`.
