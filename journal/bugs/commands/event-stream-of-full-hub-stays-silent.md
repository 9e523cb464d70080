# The event streams of a full hub stayed open and silent

**Found by** an independent tester (a model).

**How it showed.** One of three hubs filled its disk. The example CI runner followed it, got only keep-alive comments, and checked nothing, so no task landed.

**Cause.** A stream ended only on a hub that answers no reads. A full or isolated hub answers them, but receives nothing.

**Fix.** Such a hub sends the events that it has, and then ends the stream in place of a keep-alive comment. It answers 503 to a stream for which it has no event, since a client would otherwise
reconnect to it. An isolation counts after 2.5 s.

**Cost.** While no hub serves, a follower gets errors instead of waiting.

**Test:** `http::events::an_isolated_hub_ends_and_refuses_streams_for_which_it_has_no_events`. Only the tester's script covers the full disk.

Another tester (a model) found the same on a hub whose disk hangs, which now ends its streams too. The test is `stalls::external_tools_show_that_a_hub_whose_fsync_blocks_is_unhealthy`.
