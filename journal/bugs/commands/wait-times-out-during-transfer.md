# A scoped leaf that was far behind timed out while its files were arriving

**Found by** the authors (models), in a run of the fleet: 11 handoffs to leaves that were 44,000 files behind timed out after 30 s.

**Cause.** The default timeout of a transfer counts only time without progress, but the wait for one manifest, which `wait` and `checkout ID` use, never reported progress.

**Fix.** While that manifest is stored and deferred, a new highest or lowest backlog restarts the default timeout. Counting every fetched artifact was rejected: a leaf that follows
a busy branch would then wait for ever for a manifest that cannot complete.

**Cost.** None. The fetch is no faster, and the fleet's run was not repeated.

**Test.** `reclone::wait_outlasts_the_default_timeout_while_the_files_arrive`.
