# `git clean -ffdx` deleted the unpushed commits of a leaf with sandboxes

**Found by** a model, by reading. Another reproduced it, and found the second cause.

**How it showed.** After the clean in the leaf's own tree, every command failed with "has no config.toml". A sandbox's unpushed commit was gone, and so was the leaf's own.

**Causes.** [The links to the log](../../design/links-in-git.md) followed only the leaf's own outbox. And git cannot delete the mount points in `.weir/sandboxes`, so `.weir` remained, and no command restored the leaf.

**Fix.** A leaf keeps the links while it has a sandbox's identity, with the sandboxes' records. A sandbox's command runs on a confined thread, so the daemon's maintenance links any newer log file after one.
That step deletes no link, since git may be deleting the store at that moment. A `.weir` that has `sandboxes`, but no configuration and no log, counts as deleted. The records return as those of removed trees, so the next daemon detaches their mounts.

**Left.** git deletes the sandboxes' uncommitted edits, as it does those of any nested repository. A commit that starts a new log file has no link until the next maintenance.

**Cost.** Two directory listings in each round of maintenance that follows a sandbox's command. A copy of a shared leaf's `.git` includes the store.

**Test.** `a_clean_of_the_leafs_tree_keeps_the_unpushed_commits_of_its_sandboxes`, in crates/weir/tests/e2e/identities/accounting.rs.
