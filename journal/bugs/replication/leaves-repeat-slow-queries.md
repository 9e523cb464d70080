# A burst of 5 s overloaded the hubs for minutes

**Found by** a tester (a model), on the real programs.

**How it showed.** After 40 handoffs of old tasks, 7% of the normal handoffs ended in time two minutes later. The hubs had run 497 walks for 119 pairs of commits.

**Cause.** The prefetch and the update of `.git` each asked for the same merge bases. The leaf asked again at every hedge and move, and moved because the answer was slow. No hub merged or cancelled a query.

**Fix.** [One query for each pair, on the leaf and on the hub](../../design/hub-admission.md#merge-bases). It is withdrawn with its last request. One for `.git` moves no leaf, and may be refused.

**Cost.** After a refusal, `.git` lacks its link to `main` until a later command, as it does when no hub answers. A leaf of 0.6.0 still repeats its queries, which a new hub merges.

**Tests:** weir-sync's `overload.rs`.
