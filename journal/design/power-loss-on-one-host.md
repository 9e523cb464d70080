# The history checker under power losses, on one host

A kill keeps the page cache, so `weir-check local` tests no `fdatasync`. The simulator drops unsynced writes, but only of the store. The last run with real power losses was of 0.3.0, on 21 machines.

| Option | Result |
|---|---|
| A volume for each hub inside `weir-check local` | Not built. Its agents are threads of the checker, so a leaf could lose power only between commands |
| A script that runs the checker's commands for several machines, with each ext4 image mounted in one shared namespace | **Wrong.** Other machines' namespaces kept the old loop device, which wrote to the image beside the new one. ext4 then reported `Structure needs cleaning`, and a leaf a lost log |
| The same, with each image mounted only in its machine's namespaces | Kept: `testing/weir-check/scripts/power_loss.py` |

A power loss kills the machine's processes and then shuts ext4 down without flushing its journal. The next start has a new boot id. Writes that reached the image stay, so this tests neither torn sectors nor a device's cache.

## Runs

Each had four hubs, and two machines of six leaves with two or three trees each, at 150 commits a minute each. The host had a load of over 200 on 32 cores.

| Build | Trees | Seconds | Machines that lost power | Acknowledged pushes; landings | Violations |
|---|---|---|---|---|---|
| 5ff95518 | Plain | 131 | 28 | 3,329; 212 | None |
| 5ff95518 | Half mounted | 132 | 13 | 3,544; 283 | None |
| 5ff95518 | Also with tokens | 301 | 52 | 8,784; 778 | 38 refused commits: [a bug](../bugs/commands/power-loss-forgets-branch-name.md) |
| beb58569, which has that fix | The same | 300 | 89 | 9,179; 1,292 | None |
| 5ff95518, with `fsync` and `fdatasync` preloaded to do nothing | Plain | 70 | | | 1,527, of P1, P3, P4, P5, P6 and tokens, so the check can fail |

The script is not in CI, which may have no loop devices.
