# A test of slow links assumed a landing whose outcome was unknown

**Found by** a run of CI on a loaded machine. `partitions::checkouts_are_whole_while_a_large_file_crosses_a_slow_link` timed out waiting for the new tip.

**Cause.** In about half of the runs the hub behind the slow link leads. It cannot merge a commit of 24 MiB that it lacks, so `commit --push` ends after 30 s with
`landed: null`, as documented. The test passed anyway if it healed the link within a few seconds, presumably while the leader still held the request. With a pause
of 12 s before the heal, both runs with `landed: null` timed out, and the eight with `landed: true` passed.

**Change.** The test runs `push` after the heal, which is how a user finishes such a landing. With the same pause all ten runs passed, five of them with `landed: null`.
Its limits and assertions are unchanged. The product is too: a leader whose link is slow keeps leading, and a large commit lands only once it has arrived there.
