# A delayed copy of a landing protects a branch again

**Found by** a model, by reading, and reproduced by another. **It is open.**

**How it shows.** A client sends `POST /v1/landings`, gets no answer, and repeats it on another hub. An operator then unprotects the branch. The first copy arrives, and the branch is protected again, without its policy. No commit is lost.

**Cause.** An explicit landing protects its branch, and the leader runs one of any age. [Fences](../replication/delayed-request-replaces-newer-value.md) cover only check results, pauses and changes of protection.

These fixes were reasoned through, and none was built:

| Fix | Why not yet |
|---|---|
| Ask for a fence when an explicit landing finds its branch unprotected | It is the right one, and costs other landings nothing. It changes the wire protocol, and so needs a capability and a run of the simulator |
| Do not protect the branch if its last tip contains the source | It misses a first copy that was never repeated, and a deliberate `weir land` would no longer protect |

**Test.** `delayed_copy_of_a_landing_does_not_undo_a_later_unprotect` is expected to fail. It sends the copy on a connection that has been idle since before the first landing.
