# 0.7.0 at full size

## The questions

One host simulates six machines of the fleet, on one disk and without a network, and holds a fortieth of 30,000 agents. After the work on [searches](search-scheduling.md), [`.git`](git-index.md) and [old tasks](twelve-thousand-agents.md), these need real machines:

1. What does the handoff of 3,000 agents take now, and what do its slowest 1% wait for? Does that fleet hold ten minutes with old tasks?
2. Do 12 eight-core hubs hold 30,000 agents through a leader's death?
3. Do 12,000 agents hold their load for ten minutes, at a flat CPU?
