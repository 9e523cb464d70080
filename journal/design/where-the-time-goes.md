# Where a handoff's time goes, at full size

## The question

One host simulates two machines of the fleet, whose 80 handoffs in a run give no p99. They share one disk and one kind of processor, and a round trip takes 0.1 ms.
Only 231 real machines and 12 hubs can say what the slowest 1% of 3,000 agents' handoffs wait for: work, each other, a slow machine, the disk, the network or the hubs.
