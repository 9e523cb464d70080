# A pipelined request hid the age of a check result

**Found by** an independent tester (a model).

**How it showed.** A `passed` that [waited at a paused hub](paused-hub-replaces-newer-check.md) replaced a later `failed`, if the client sent another request behind it.

**Cause.** `TCP_INFO` dates only a connection's last bytes.

**Fix.** Each connection records when its socket was last empty, and one task of the hub notices pauses of over 250 ms. For 2 s after a pause, input counts from the later of that time and the pause's start.
A request that waits behind a slow one counts from its read.

**Rejected.** The previous request's time as the bound would refuse a `passed` that follows the same client's `failed`. A 100 ms timer for each connection is exact, but a hub may have thousands.

**Cost.** Ten wake-ups a second, and an `ioctl` for a read that finds nothing. Just after a pause, a new `PUT` on an idle connection can get a needless 503.

**Test:** `policy::a_pipelined_request_does_not_hide_the_age_of_a_result`.
