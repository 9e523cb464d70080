# Landings of one large file delayed all others

**Found by** a tester (a model), as a lead: 400 large merges delayed another landing by 15 to 22 s.

**The wrong guess** was that the small landing only waited its turn for one of the 32 jobs. Serving the newest first was built, and did not help. On real hubs, 400 merges of different files of 660 KB then took 2 s in all.
Only 400 of the *same* file showed the fault: they took 64 s, and the small landing 25 s.

**Cause.** Each landing of the file outdated the merges of all the others, and each of those started again at once, although only the oldest could land next. So the merges grew with the square of the landings,
and no new landing starts while over 128 of them wait.

**Fix.** A landing whose merge is outdated waits, without a job, while an older one has reserved one of the same paths. It waits only for older ones, so there is no cycle, and the release of a reservation already wakes it.
Its merge is still checked against the tip on which it lands.

**Result.** In one run of a development build, the 400 took 2.8 s and the small landing under 0.1 s. A release build without the fix, run next, had not finished after 100 s, and the small landing took 3.1 s.

**Cost.** Such a landing learns of its conflict only after the older ones are decided.

**Left.** Each landing's first merge still takes a job in order of arrival, so a small one waits for a backlog of merges of different large files, as a second tester (a model) showed. Turns between tokens were not built:
a fleet often shares one, and the leader does not learn a request's client. `small_landing_overtakes_a_backlog_of_large_merges` is expected to fail.

**Test.** `landings_of_one_large_file_repeat_few_merges_and_let_a_small_landing_pass` in weir-landing. Without the fix it exceeds its limit of ten jobs for each landing.
