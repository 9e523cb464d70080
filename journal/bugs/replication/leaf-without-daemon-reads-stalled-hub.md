# A leaf without a daemon kept reading from a hub whose disk had hung

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `checkout task` gave an outdated head, and a newer branch was not found, 20 s after two healthy hubs had acknowledged both.

**Cause.** A new process takes the first hub that answers, even a lagging one, and looks for a better one meanwhile. Its query won that race in every command.

**Fix.** The rule for an isolated hub now covers a lagging one: it gets reads and branch requests only after the others have been tried. Pushes still go out at once.

**A first version** retried only the branch requests that a lagging hub had rejected, for [the minority's pulls](../landing/minority-push-never-lands.md). A stale listing is no rejection, so this rule replaced it.

**Cost.** If no better hub exists, reads wait for the search: one round of connection attempts, or their timeout of 5 s if every other hub is silent. Without a daemon each command does.

**Test.** `failover::a_leaf_that_starts_at_a_lagging_hub_reads_from_another_if_it_can` in weir-sync failed before.
