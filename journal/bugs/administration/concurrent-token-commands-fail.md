# A `token` command failed beside another

**Found by** the history checker in CI, once: `cannot list .../created-tokens: No such file or directory`.

**Cause.** The listing of the cluster directory's records read each entry's size. Another command renamed its temporary file between the two calls.

**Fix.** The listing reads only names, which is less work.

**Test.** `names_are_listed_while_another_command_writes_records`.
