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

**Merges of different large files.** Each landing's first merge still took a job in order of arrival, so a small one waited for that backlog, as a second tester (a model) showed. Turns between tokens were not built:
a fleet often shares one, and the leader does not learn a request's client. Now the first attempt stops after 512 KiB, and a larger merge goes to a queue of its own, which holds back no new landing.
With half of the jobs for that queue, 177 of 200 large merges still landed first, since the first attempts shared the rest. So it gets two while small merges wait. A large merge reads its first file twice.
`small_landing_overtakes_a_backlog_of_large_merges` failed before.

**Test.** `landings_of_one_large_file_repeat_few_merges_and_let_a_small_landing_pass` in weir-landing. Without the fix it exceeds its limit of ten jobs for each landing.
