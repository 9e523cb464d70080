# A later commit passed as the result of a failed merge

**Found by** an independent tester (a model).

**How it showed.** `weir merge main` ended with exit status 4 on a stale `index.lock`. After a `weir commit`, the same merge printed "Merged as" with that commit's id, ended with 0, and had merged nothing.

**Cause.** A merge can be killed before it records its result, so a retry recognizes that by its parents: each is an input of the attempt. An ordinary commit on the attempt's start passed that test, and so did a checkout of one of several targets.

**Fix.** The result must contain every input, and have a parent other than the start, unless it is an input itself.

**Cost.** A retry may search for one merge base for each input that is not a parent.

**Test:** `retries::merge_that_timed_out_is_not_completed_by_a_later_commit_or_checkout`.
