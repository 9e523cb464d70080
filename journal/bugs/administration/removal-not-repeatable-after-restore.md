# A removal could not be repeated after a restore

**Found by** an independent tester (a model).

The runbook for the loss of every hub says to repeat each `remove-hub` that came after the backup. For one of the first hubs that failed with `there is no hub`, so its certificate
stayed valid for any hub whose configuration still named it.

**Cause.** A first hub has no record of its addition, and the removal had taken it out of the directory's lists. The command took the name for a typing error.

**Fix.** A name whose `NAME.toml` is in the directory is revoked, and any other with `--force`. A name that is no member is revoked at once, without a time in which it may connect.
Position files that survive the restore keep the revocation by themselves.

**Cost.** None.

**Test.** `removal_that_came_after_the_backup_is_repeated_after_the_restore` in `crates/weir/tests/e2e/backups.rs`.
