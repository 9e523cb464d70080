# Another test took the port of a hub that the checker had stopped

**Found by** a developer (a model), in a run of the end-to-end tests under load: `every_promise_holds_under_faults` failed, and a hub's log said "Address already in use".

**Cause.** The checker chose ports from the range of `weir cluster up`, and did not reserve them as the other tests do.

**Fix.** It holds the same reservation for each hub until the run ends.

**Test.** `port_of_a_hub_is_reserved_against_other_clusters`.
