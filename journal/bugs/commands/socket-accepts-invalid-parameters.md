# The socket API accepted parameters that the command line refuses

**Found by** an independent tester (a model).

**How it showed.** `restore` with the path `""` discarded every edit, `checkout` ignored `force` without a revision, and `reclone` ran despite an unknown `dry_run`.

**Cause.** Only the argument parser checked these.

**Fix.** The operations check them. A client that meant the current directory by `""` must send `.`.

**Test:** `socket_api::invalid_request_gets_an_error_that_names_the_cause_and_leaves_the_connection_usable`.
