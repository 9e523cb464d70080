# The fleet under faults, and at ten times its size

## The questions

One host simulates six machines of the fleet. In the 10 s after a fault they have 20 handoffs, and the failed hub has at most one of their leaves. Three questions need real machines:

1. **Plain, 3,003 leaves:** what do the 250 leaves of a hub that is killed, paused, cut off, lossy or restarted wait for when they all move at once, and does every answer stay right? Each machine needs 12 GB of disk and its own two cores, so this takes 231 machines and 12 hubs.
2. **Shared, 231 leaves:** the same, with 13 identities behind each leaf, on this release's last build.
3. **30,000 agents on 1,000 shared leaves:** is the handoff's p99 within 1 s, also through those faults and a restart of every hub? A leaf with 30 trees needs about a core, so one host holds a fortieth of them.
