# A hub that restarts on a full disk answers only reads by id

**Found by** the authors (models), in their manual. It is not changed, because no other answer is certain to be right.

A running hub whose disk fills goes on answering every read. After a restart it stays `recovering`, and refuses heads, tips and lists with a retryable 503, until it has space to catch up.

**Why it cannot answer.** Two histories give the new process the same disk, position file and peers:

1. The disk filled at some position, and the hub was restarted.
2. The machine was saved at that position. The hub got space, stored and showed more manifests, and was cut off before it had announced them. The machine was then rolled back.

In the second, a list from the disk omits manifests that this hub has shown, which P3 forbids. Only catching up with the peers covers that ([rollback-detection.md](../../design/rollback-detection.md)), and that needs space. A read by id that succeeds is right in both.

| Rejected | Why |
|---|---|
| A marker that says that the disk was full | The saved machine has it too |
| Catching up in memory | A manifest may be visible only once it is durable (I3), and the backlog has no limit |
| Space that is reserved for the catch-up | The backlog grows for as long as the disk is full |

The refusal names the cause, `/healthz` fails, leaves use another hub, and the hub resumes by itself once it has space.

**Test.** `a_hub_that_restarts_on_a_full_disk_answers_as_it_did_before` is expected to fail.
