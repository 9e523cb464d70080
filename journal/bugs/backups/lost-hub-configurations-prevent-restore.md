# A backup could not be restored after the loss of every `NAME.toml`

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With `admin.toml` and a good backup, `add-hub` said to start the hubs, which needs the files that it was run for. `backup restore` needs one too.

**Cause.** `add-hub` asked the hubs for the membership before it wrote anything.

**Fix.** If no hub answers, it writes the absent configuration of a hub that `admin.toml` lists at that address, and says so.

**Cost.** It still ends with exit status 4: the directory may list a hub whose addition failed, or that another copy has removed. The runbook says so.

**Test:** `backups::cluster_is_restored_after_the_loss_of_every_hub_configuration`.
