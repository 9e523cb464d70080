# `remove-hub` was refused just after `cluster wait` had succeeded

**Found by** CI: `wait_and_removal_name_a_broken_link_on_which_the_other_hubs_would_depend` failed once. The log had no panic message, and 456 repeats passed, so this is the likeliest cause and not a proven one.

**How it showed.** Directly after a partition had healed, `remove-hub` said that two hubs do not hear each other, although both had just reported the link.

**Cause.** During the partition each of the two hubs had dialed the other. Both handshakes ended at once, each hub kept the connection that the other closed, and the link was down for about 100 ms more (2 of 12 heals). The command refused after one status.

**Fix.** While a broken link refuses the removal, the command asks again for up to 3 s.

**Cost.** Such a refusal takes 3 s.

**Tests.** A loop that ran `remove-hub` as soon as both hubs reported the link failed 3 of 200 times before, and 0 of 200 after. The test above asserts that the refusal takes 3 s.

**Wrong guess.** Slow disks: the test passed 64 times with each fsync delayed by up to 3 s.
