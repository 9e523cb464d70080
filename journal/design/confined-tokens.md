# Confined tokens, and issuers

A token that could not land on `main` closed another agent's branch, committed on it, protected it, and created a permanent tag, and no log named it. A token for each sandbox needed
the root keys, was stored for ever, and at 5,800 tokens `token create` took 50 ms of CPU. [The reference](../../docs/reference/tokens.md) has the rules, and
[the figures](../../docs/performance/tokens.md) their method. Options without a number were compared on paper.

## The format of an issued token

| Option | Result |
|---|---|
| A record for each, through an HTTP route | Needs two hubs and an fsync for each sandbox, and grows without bound |
| A MAC under a key that hubs share | Admin records reach every full leaf, so the key would need a second, secret channel |
| Biscuit | Holders could narrow tokens further, but a leaf and the leader would evaluate Datalog where two lists of globs suffice, and nothing could name the limit that refused |
| JWT, with `jsonwebtoken` | As portable. It has an algorithm field to pin, a process-wide crypto provider, and its own clock, which the simulator cannot set |
| **PASETO v4.public, with `pasetors`** | Chosen. One algorithm, no clock. Signing takes 0.1 ms |

The issuer's key derives from its secret, so its file is an ordinary `client.toml`. A hub verifies a signature once for a connection, which adds 0.2 to 0.3 ms, or 4 to 6%, to a new
token's connection and first push. Later pushes differ by at most 2%. HTTP checks its token at every poll of a request, so verified signatures are remembered in 8,192 fixed slots. That cache was not measured by itself.

## How a leaf knows its limits

A commit that no hub takes breaks P5, so the leaf must refuse it, also without a hub.

| Option | Result |
|---|---|
| The hub sends the limits after the handshake, and the leaf stores them | Unknown before the first connection, and stale when `WEIR_TOKEN` changes the token |
| A key in `client.toml`, or in a tree's record | Lost wherever only the secret travels, and 0.5.0 refuses the key |
| **In the secret itself** | Chosen. The hash covers them, so an altered secret is an unknown one. No new state or message |

The first version checked only where records enter the outbox. A refused `merge` then reported that its commit "may be published", since the command had already queued the manifest. The sink now checks before it queues.

## What hubs check

- **Manifests, when they enter a store:** pushed, fetched or written over HTTP. One that the hub holds passes, since `push` and `land` send a manifest again to learn who has it. A foreign manifest may
  be in transit from another hub, so the refusal waits 0.5 s. That wait makes a leaf try another hub once, which lost the acknowledgement of a later commit until the leaf asked again.
- **Fetches.** A confined token could push a commit whose parent is on a foreign branch, and supply that on request, itself or through a read-only token. Refusing all manifests of read-only clients
  would end healing from shared leaves, so it applies only to requests for a confined pusher's commit.
- **Paths, on the leader,** where both tips exist. The request carries the limits under a new tag, which 0.5.0 cannot decode. A check at the push would forbid scratch files in a task, and would miss merges.
- **An issued token's globs, against its issuer's.** Intersecting the two at each use needs no containment test, but an over-broad token would then half work. The test reads the inner glob as text, and is checked
  exhaustively on short globs to be sound.

## Wrong guesses

"The old tip against the new" seemed complete. Reading the code showed the first gap, and a tester, which is a model, found the others.

| Gap | Fix |
|---|---|
| A token for `docs/**` merged another's change of `src/`, undid it, and landed. That task closed as landed, without its change | The leader also checks the net changes of foreign commits that the tip lacks |
| Submodules are in the header, not in the tree | They are compared too. A token with paths never fast-forwards, so none of its other extensions reaches the mainline |
| A branch that becomes protected takes its newest head as its tip, which no landing has checked | Confined tokens' commits are skipped there |
| An LFS upload is a closed manifest on a branch of its own, so it was refused | Without parents it closes nothing, and counts as content |

A token without paths can still close another's task by landing a merge that drops it. It could as well land the task and revert it. Refusing that would also refuse a receiver that replaces the sender's approach,
and would put a diff of each handed-off commit on the leader's serial path.

## Storing nothing for each

Hubs keep only a pusher's name, so they cannot know an issued token's paths later. They therefore land nothing for one by themselves, and an issued token without limits pays for that too. A flag in the pusher's text would be exact; leaves of
0.5.0 parse that text, which is also why a space stands for the slash there.

Two tables have a row for each recent name. The rates of tokens now stop at 8,192 names. The fair scheduler forgets a client after 15 to 25 s, which holds about 40 MB at 2,400 new clients a second, with one token as with a million.
Resident memory crept from 57 to 81 MB in the first run, which looked like a leak of 27 bytes for each token. `mallinfo2` showed level allocations in a second run, and a control with one token reached 78 MB.

## Expiry

An outbox belongs to a leaf or a tree, not to a token, so the next token pushes it. A tree had no way to get one, hence `worktree set-token`. If the next token has other branches, the old commit stays, and the push of a
later one waits only for its own acknowledgement.
