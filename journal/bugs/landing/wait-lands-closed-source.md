# `land --wait` landed a closed source, and protected an unprotected branch

**Found by** a tester (a model).

**How it showed.** A `land --wait` began without a majority of the voters. A reviewer closed its source 5 s later, and the command landed it once the check passed. If the source was closed before the command, `branch unprotect` during the wait made it land without its check, and protected the branch again.

**Cause.** The first request was explicit, however long it was resent. The command took a refusal of its first delayed request to mean "closed before the wait", and then sent explicit requests for good.

**Fix.** The command decides two permissions at its start, from what the leaf shows: whether it may land a closed source, and whether it may protect the branch. It saves them in its attempt, so a repeat after the daemon's restart has the same. Every request is delayed, or implied for a closed source. An explicit one follows only the answer "not protected", if that was so at the start, and after a pull has shown the source still open.

Asking a hub at the start was rejected: a slow answer would include a close that was made during the wait.

**Cost.** One fsync at the start. The first request is delayed, so the leader first catches up with its peers. A leaf that has not heard of an earlier close or `unprotect` gets `invalid_state` once. No request both protects a branch and refuses a closed source, so a close between that pull and the leader's decision is not seen.

**Test.** `e2e/landing_rules/waits.rs`.
