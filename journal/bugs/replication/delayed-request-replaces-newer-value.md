# A delayed request replaced a newer check result or policy

**Found by** an independent tester (a model).

**How it showed.** A hub was cut off for a second, and answered `passed` for a check with a retryable error. CI repeated it elsewhere, and later recorded `failed`. TCP then
delivered the first request, the result was `passed` again, and the commit landed. A delayed `branch protect` replaced a newer policy in the same way.

**Cause.** The leader ran a request of any age. A check's nonce only recognized copies of a request that had run, and a repeated command has a new one.

**Fix.** The leader answers such a request with a fence: its leadership, and the count of those that it has accepted. It runs the request only if that comes back with a fence
from after the last accepted one for the same check or branch. Only a sender that still waits fetches a fence: the leaf, the administrator's command, or the hub that has the HTTP request.

| Rejected | Why |
|---|---|
| A deadline in the request | It needs clocks that agree |
| Compare and swap on the value | A policy that returns to an earlier value admits the old request |
| A nonce derived from the content | It helps only if the request was repeated |

An HTTP request that is delayed on its way to the first hub has [a rule of its own](../landing/retransmitted-request-replaces-a-later-result.md).

**Cost.** One more round trip to the leader for each check result and change of protection, and two new wire messages. Not measured.

**Tests:** `abandoned_check_result_does_not_replace_a_later_one` and `abandoned_policy_does_not_replace_a_later_one` in `crates/weir-sync/tests/protocol/landing/protection.rs`, which cut the hub off at 30 moments each.
