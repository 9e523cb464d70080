# Unsent replies were not bounded in sum

**Found by** a model, by reading, and then by a tester (a model) on the real programs.

**How it showed.** 270 clones from one hub on a link of 700 Mbit/s took it to 2.2 GB within 30 s. Wire clients that read nothing held all that they had requested.

**Cause.** The limits on jobs bound only the encoding. Each connection's queue had a limit, of 288 MiB, and their sum had none.

**Fix.** A reply to a client counts until its last part is dropped, in whichever queue. Above 384 MiB the hub starts no transfer to a client, and closes the connections that have read nothing for 10 s.
Peers' transfers, pushes and the fetches of handoffs never wait for that. Above 1 GiB it closes those that have read nothing for longest.

**An attempt that failed.** The first version summed the clients' send queues, and only evicted. By reading, it would have closed clones that do read, and full leaves during a bulk push, whose batches share their memory but counted once for each.
The second ran transfers in order of arrival. Nine of the 270 clones then got nothing for 30 s and timed out, so clients now take turns.

**Result.** The same 270 clones took the hub to 769 MB, and none failed in the 45 s of one run of a debug build.

**Cost.** While about 30 clones hold the budget, further clones of that hub waited for them, until [a later fix](slow-clones-delay-fast-clones.md).
The batches of a full leaf that is catching up are not counted. Its credit windows bound them, at 28 MiB.

**Tests:** `clients_that_read_no_replies_are_disconnected_once_those_exceed_the_shared_limit`, `a_pause_delays_only_transfers_to_clients`, `the_clients_of_transfers_take_turns`, `a_client_that_reads_is_disconnected_last` and `a_reply_counts_until_its_last_slice_is_dropped`.
