# Slow HTTP downloads took unbounded memory

**Found by** a tester (a model), on the real programs.

**How it showed.** 1,800 downloads of one file of 40 MB, whose clients read slowly, took 4.3 GB of a hub.

**Cause.** Each response holds up to two pieces until its socket takes them, for up to 900 s. Only request bodies had a budget.

**Fix.** Responses to `GET` of 64 KiB or more share 768 MiB, in which a stream counts for 4 MiB. One that finds no room is dropped, and its request runs again once there is some, or gets 503 after 5 s.
While a request waits, a response whose client has read nothing for 10 s is aborted.

**Cost.** A hub sends 192 streams at a time. A request that has waited does its first reads twice.

**Test:** `unread_downloads_take_bounded_memory_and_yield_to_one_that_is_read`, which 0.6.0 fails.
