# A commit was confirmed without durable links to its log

**Found by** a model, by reading.

**How it showed.** With a file at `.git/weir/leaf`, an offline `commit` succeeded without the links that keep it through `git clean -ffdx`. A trace showed no sync of the links' directories, so a power loss and then a clean could lose a commit too. No power loss was tried.

**Cause.** The links were made after the command, and an error was only logged.

**Fix.** Each directory that gets a link is synced. If that or the link fails, a command that has written a manifest waits for the hubs' acknowledgement, and without one fails and names the commit.

**A wrong guess.** A read-only `.git` first got only a notice, so that an agent's own sandbox could still commit. A trial showed that such a commit fails earlier anyway, and the exception was deleted.

**Cost.** Up to five fsyncs of directories for a commit that is unacknowledged when its command ends, if the leaf had no links. None for `commit --push`. Not timed.

**Tests.** `commit_whose_links_fail_is_confirmed_only_once_it_is_pushed` in `crates/weir/tests/e2e/git_directory/deletion.rs`, and `external_tools_show_that_a_commit_syncs_the_links_to_its_log` in `sync_order.rs`.
