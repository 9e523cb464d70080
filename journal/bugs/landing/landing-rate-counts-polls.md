# "Landings a minute" counted each poll of `land --wait`

**Found by** a tester (a model).

**Symptom.** `weir cluster status` and the status page showed 1,429 landings a minute while under 30 landed. 96% of one hub's samples of `weir_landing_seconds` were refusals, which diluted the alert for slow landings.

**Cause.** The rate and the latency come from one histogram, which had every answer to a request to land.

**Fix.** It has only the landings that moved a tip. `weir_landings_total` still counts every answer by outcome. **Cost:** the time to a conflict is in no histogram.

**Test.** `refused_and_repeated_requests_do_not_count_as_landings` in crates/weir/tests/e2e/voters.rs.
