# Beside paused hubs, an administrator's command outlasted its `--timeout`

**Found by** a tester (a model). `weir cluster bootstrap --timeout 0.5` took 4 s.

**Cause.** Each round of probes gave every hub 2 s, whatever was left of the timeout, and a command makes several rounds.

**Fix.** A probe ends with `--timeout`. A hub that has not been silent in this command still gets 1 s, and that command now takes 1.0 s.

Without that second, the last round would report every healthy hub as unreachable. One shared second after the deadline has the same fault, since a paused hub uses it up in the first round.

A shortened probe can take a slow hub for a dead one. So a removal of a hub that has not answered fails with `timeout` once the time has passed, before it records or stops anything.

**Tests.** `administrator_s_command_keeps_its_timeout_beside_paused_hubs` and `removal_does_not_take_a_hub_for_dead_because_its_timeout_has_passed` fail without the fix.
As an expected failure, the first also timed a `cluster status` that its helper runs afterwards, which has no `--timeout` and takes 2 s. It now times only the command, with the same limit.
