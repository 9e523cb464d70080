# `git clean -ffdx` deleted the unpushed commits of a leaf with sandboxes

**Found by** a model, by reading. Another reproduced it, and found the second cause. A tester (a model) showed that the first fix was incomplete.

**How it showed.** After the clean in the leaf's own tree, every command failed with "has no config.toml". A sandbox's unpushed commit was gone, and so was the leaf's own.

**Causes.** [The links to the log](../../design/links-in-git.md) followed only the leaf's own outbox. And git cannot delete the mount points in `.weir/sandboxes`, so `.weir` remained, and no command restored the leaf.

**Fix.** A leaf keeps the links while it has a sandbox's identity, with the sandboxes' records. A sandbox's command runs on a confined thread, so it compares the log's last durable segment with the last linked one before it replies. If that is newer, it waits while an unconfined thread links the new files.
That step deletes no link, since git may be deleting the store at that moment. A `.weir` that has `sandboxes`, but no configuration and no log, counts as deleted. The records return as those of removed trees, so the next daemon detaches their mounts.

**The first fix** left those links to the daemon's maintenance, once per heartbeat. If the daemon stopped before that, a commit in a new segment never got one, and a clean lost it silently: in 3 of the tester's 5 runs. New segments are common on a new leaf, whose first ones are small. Linking at shutdown would not have covered a kill.

**Left.** git deletes the sandboxes' uncommitted edits, as it does those of any nested repository. A link that fails is [another bug](commit-confirmed-without-durable-links.md).

**Cost.** One comparison for a sandbox's command, and a thread and two directory listings for each new segment. A copy of a shared leaf's `.git` includes the store.

**Tests.** `a_clean_of_the_leafs_tree_keeps_the_unpushed_commits_of_its_sandboxes` and `a_sandboxs_commit_in_a_new_log_segment_is_linked_before_it_is_confirmed`, in crates/weir/tests/e2e/identities/accounting.rs.
