# The upgrade steps could not start a git server

**Found by** an independent tester (a model).

The daemon of the server's leaf outlives the server, so the new `git serve` failed with `incompatible`. The steps stopped only the agents' daemons. They now stop that one too.
No code changed, and no test covers the text.
