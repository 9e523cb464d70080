# An uncommitted landing becomes a head after `branch unprotect` (open)

**Found by** an independent tester (a model).

**How it shows.** A leader dies with a stored, uncommitted landing. The branch is unprotected, and the hub returns. The branch's name then means that landing, whose request had ended with an unknown outcome.

**Cause.** A leader tells an uncommitted landing from a committed one by the tip's mainline. The record of an unprotected branch has no tip.

**Why it is open.** It was found too late for an attempt. Closing every landing that is a head of an unprotected branch would close its last tip. A fix needs that tip in the record, which changes
the tip log, the stores and backups, and must leave alone the branches that earlier releases unprotected.

**Test:** the expected failure `closing::uncommitted_landing_that_arrives_after_the_end_of_its_protection_is_closed` in weir-landing.
