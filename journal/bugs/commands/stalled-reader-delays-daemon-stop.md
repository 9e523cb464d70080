# A stalled reader of `weir cat` delays `daemon stop`: not a bug

**Reported by** an independent tester (a model): `daemon stop` timed out, and then other commands on the leaf did.

A developer (a model) piped `weir cat` of a 30 MB file into a process that read nothing.

| Command | Result |
|---|---|
| `daemon stop`, then `status` | Both succeeded, in 10.0 s and 0.7 s |
| Both with `--timeout 3` | Each ended with exit status 4 after 3 s. A further `status` succeeded after 4 s |

A stopping daemon gives running commands 10 s (`DRAIN_TIMEOUT`), keeps the leaf's lock meanwhile, and then exits whatever they do. That is within the
default timeout of 30 s, and a shorter one gets the documented retryable error. The daemon cannot tell a stalled reader from a slow one, so nothing was changed.
