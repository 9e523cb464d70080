# The checker blamed `token` commands for two hubs that it had stopped itself

**Found by** CI: `interface.endless_retries`, with 81 failures of the operator's `token` commands.

**Cause.** The checker killed two of four hubs, and needed 80 s to read their disks before it started them again. While two hubs are down, a revocation fails with a retryable error, as documented, since they may hold a newer token.
The checker excused such a period only for requests that need a leader, or if fewer than two hubs ran.

**Fix.** It also excuses `token` commands while it keeps two or more hubs stopped, and for 60 s afterwards. With one stopped hub they still count. This relaxes a check, which [a second reader accepted](eased-checks.md#a-further-reading-of-070).

**Why it was slow.** Probably the scheduler. Reading a hub's 127 MB takes 1 s of CPU, yet two took 192 s in a later run on a saturated machine. Linux's autogroups give each detached hub, daemon and mount server the share of the whole test process, whose threads had run for 223 s and waited 3,136 s for a core. That run of the end-to-end tests took 764 s, and the two before it about 475 s.

**Test.** `inspections_explain_failed_token_commands_only_while_two_hubs_are_stopped`.
