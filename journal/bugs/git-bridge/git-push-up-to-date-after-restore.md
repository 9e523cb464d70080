# After a restore, `git push` reported a lost branch as up to date

**Found by** an independent tester (a model).

**How it showed.** A branch was pushed after the last backup. After the restore, a second `git push` printed `Everything up-to-date`, and no hub had the branch.

**Cause.** The server listed every branch that its leaf showed, and git sends nothing for a ref that has its commit.

**Fix.** Before it lists the refs for a push, the server asks a hub which of their heads it lacks, and all hubs about those. A branch that none shows is left out, so git pushes it. The
server then writes its head, also if that is a pointer, and the hubs fetch the rest from the server's leaf. Pushing every lost head at once was rejected: the hubs would record this client as the pusher of others' commits.

**Cost.** A connection to a hub and a request for each push, and a connection to every hub while one lacks a head. Not measured. A lost branch takes only a fast-forward until it is restored.

**Test:** `git_server::branches::a_repeated_push_restores_branches_that_the_hubs_have_lost`.
