# A dead hub could not be replaced beside a draining one

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Of three hubs, one was draining and one was lost. Every `replace-hub` of the lost one ended with exit status 4, also with `--force`, and pushes stayed down.

**Cause.** The draining hub still voted, so the command first marked the dead hub as draining, and waited for two members to acknowledge that. The second was the replacement, which waits for a draining peer until it is revoked. The command also dropped the other draining hub from `admin.toml`, so later commands took it for dead.

**Fix.** A repeat revokes a dead, draining hub at once if the voters have committed its removal, which is all that the first step is for. Other draining hubs stay listed. Revoking at the first attempt was rejected: it waives a voter's report before the group has removed it.

**Cost.** In this state the first attempt still ends with exit status 4, and its hint is to repeat it.

**Test:** `administration::dead_hub_is_replaced_beside_a_draining_one`.
