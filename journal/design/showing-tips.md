# When a committed tip may be shown

## The problem

Three of about 880,000 simulator seeds broke P5 or I11 ([simulator.md](simulator.md#tips-after-a-lost-record-or-a-lost-leader)). In each, an entry had
committed, and only the leader knew. It showed the tip or sent it to a leaf, and then died or lost that log frame.

In plain Raft that is harmless, because the next leader commits the entry again. Under I12 there may be no next leader: two restarted voters wait
for the report of the dead third. The entry is in their logs, and they cannot tell it from one that never committed. So the *entry* had a majority
of copies, and the *fact that it committed* had one.

Our first guess was that the checks demanded too much. Two were relaxed, and then restored: a leaf with a newer `main` than every hub is not P5.

## Options

| Option | Covers | Cost for each landing |
|---|---|---|
| The leader flushes its commit index before it shows the tip | A lost store frame. Not a dead leader, nor a lost disk | One flush |
| A restarted hub serves nothing until there is a leader | Nothing converges: it only hides the difference | Handoffs would depend on Raft |
| Hubs take records from leaves | A dead leader whose leaves live | None, but any token could forge a tip |
| Followers flush the commit index and report it to the leader, which then answers | A dead leader. After a lost disk, recovery would also have to read the peers' tip logs | One round trip and one flush |
| Every hub stores the record and announces that to all; the client's hub answers after two copies | All three | One flush. A round trip too if the client's hub is the leader |

Only the last was built. It is P1's rule applied to records. The leader's answer and its flush travel at the same time, so the client's hub
gets the leader's announcement one flush after the answer, and has made its own copy meanwhile. Any two hubs count, so a slow disk delays nobody.

A hub needs two keys for each branch. With one, a restart would show the first copy. Its recovery waits until it shows what its peers have
*stored*; its own copy is then the second, so that waits for no third hub.

## Evidence

The seeds replay other schedules now, so their passing proves nothing. A test kills all three hubs at 60 instants of a landing, 0.5 ms apart,
and restarts two. It fails before this change and passes after it.
