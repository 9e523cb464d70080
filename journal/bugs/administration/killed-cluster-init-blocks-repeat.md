# A killed `cluster init` blocked its repeat

**Found by** an independent tester (a model), as a lead. A test then showed it on the real programs.

**How it showed.** After a kill or a failed write, the directory had `admin.toml` and lacked some hubs' configurations. The repeat failed with `already_exists`. A first `cluster up` writes the same files.

**Cause.** Nothing told an unfinished directory from one whose `NAME.toml` files had been moved to their machines.

**Fix.** The file `weir-init-incomplete` exists until the last configuration is written. `client.toml` comes first, since only it has its token's secret. Once `admin.toml` exists, a repeat with the same hubs
derives the missing files from it, so keys are still never overwritten.

In a working tree, a failed first write left an empty `.gitignore`, and the repeat refused to write secrets there, as another tester (a model) found. A directory with only that file now counts as empty.

**Rejected.** Renaming a temporary directory: the target may exist, have other files or be a mount point.

**Cost.** Three more fsyncs. A `cluster up` that finishes an earlier one first serves 5 s later.

**Test:** `stores::interrupted_creation_of_a_cluster_is_finished_by_its_repeat`.
