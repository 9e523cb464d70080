# A killed `token create` blocked its repeat

**Found by** an independent tester (a model), as a lead. A test then showed it on the real programs.

**How it showed.** The command was killed while it waited for a second hub. Its repeat failed with `already_exists`, for its output file or for its name.

**Cause.** [The marker of a discarded token](token-create-not-repeatable.md) was written, and the output removed, only when the command returned an error.

**Fix.** The marker is written first, and removed before the command reports success. With `--output` it has the name and the path, and only a command with the same two replaces that token and file:
the file may work, and someone may have started to use it.

A command that cannot print its result writes the marker again. Another tester (a model) found that a closed pipe ended the process before that. For this command it is now an error.

**Cost.** Three more fsyncs. A command that is killed between the removal and its output, or that cannot write the cluster's directory, still needs `token revoke`.

**Tests.** `killed_token_create_is_replaced_only_by_its_repeat` and `token_create_that_cannot_print_its_secret_can_be_repeated` in `replaced_hubs`.
