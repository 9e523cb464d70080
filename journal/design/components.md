# Splitting Hub and Replica into components

## The problem

`Hub` was one `impl` over 13 files, and `Replica` one over 10. Any method could change any field, 2 of 45 files had unit tests, and
26 durations were multiples of another timer, so tuning failover also changed the retries on a full disk.

## Options

| Shape | Result |
|---|---|
| Components that return every effect | Used inside `Replica` (storage, publishers, the bulk sender). For the rest it would have doubled the code: most steps send, log and append |
| A trait for each component's surroundings | One implementation and one mock each, although a real `Replica` on a memory disk is as cheap |
| **Components that own their state and take `&mut Replica`** | A signature shows what a component can reach. `Hub` and `Replication` only route |

Two parts needed more than a move. A push's share of the limits was released by hand in three places; it is now released when the push is
dropped. The recovery's three fields for "complete, lost, being recorded" allowed eight combinations, of which four are states.

## Checking that nothing changed

The simulator is deterministic, so its event count is a fingerprint. We kept every timer's value, even 116,666,666 ns, to use it.

| Step | Seeds | Events before | Events after |
|---|---|---|---|
| Hub | 1,000 | 10,428,996 | 10,428,996 |
| Replica, first attempt | 500 | 5,925,922 | 5,928,039 |
| Replica | 500 | 5,925,922 | 5,925,922 |

The first attempt passed every test and had no new violation. We guessed that a call had moved within a poll. The first differing line
of two traces showed a real bug instead: inlining a predicate had dropped "is established", so a node could send Fetch before Hello.
