# The git bridge

## Problem

A team must be able to move in, and to leave again with the same commit ids. One changed byte in an early commit changes every later id,
so "nearly everything is kept" is worth little. An import must also be repeatable, and show nothing if its stream is bad.

## What real history taught

The first plan was to parse `git fast-export` and list signatures and submodules as lost. I checked that against real repositories.

| Finding | Consequence |
|---|---|
| 2,135 of the 4,787 commits in ripgrep's repository are signed, and fast-export 2.47 drops signatures | The import reads commit objects with `git cat-file` and keeps their headers verbatim. An export to a repository lets fast-import write the trees, and then writes the commits that came out differently |
| jq has submodules | Their commit ids go in an extension header |
| One tree from 2010 in Redis has a zero-padded mode. 19,855 of 21,314 commits came back with new ids | The import scans tree objects, and keeps the irregular ones with their commit. The export uses them only if they list the manifest's files |
| Where a file becomes a directory, git (2.47 and 2.56) and Fossil 2.21 write `M a/b` and then `D a`. `git fast-import` then deletes the new directory | weir deletes only the file |

The last one I met twice. My random round-trip test hit it first, and I assumed that the fault was mine, until two commits through
`git fast-export | git fast-import` lost the file as well. Then ripgrep's history by way of Fossil gave different ids in weir and in
`git fast-import`. Against the original repository, fast-import had lost two of 2,338 trees, and weir none.

## Recognizing a commit again

A manifest has a branch and a git commit has none, and refs move between imports. Building the manifest again would give another id after a
fast-forward, and duplicate the history.

| Option | |
|---|---|
| One fixed branch for all imported commits, and an empty manifest for each ref | A pure function, but every log shows one branch, and every import adds a manifest for each ref |
| A marks file on the leaf | A second leaf does not have it, and a crash can separate it from the store |
| Find the manifest by its content (chosen) | Scans the timeline's metadata for the commits' times, then compares text, parents and tree |

Matching by content also recognizes weir's own manifests after an export, which makes the bridge two-way at no extra cost. The scan is linear
in the number of manifests, which I have measured only up to Redis's size: 2 s for a repeated import. A stream's `original-oid` is ignored,
because a filtered stream keeps ids that are no longer true.

## Three passes

Blobs are stored while the stream is parsed, since an unreferenced blob is invisible. Manifests are built in memory, and stored only when all
exist. Parsing alone is not enough: a rename of an absent path shows only when trees are built. The price is memory in proportion to the
history's metadata.

A stream gives a blob before its path, so blobs wait in memory, up to 256 MB, and are then stored as deltas on the path's last version. git
tries the previous blob of the stream instead, which is usually another file. That, and zstd in place of zlib, is probably why the import is
nine times as fast as `git fast-import` and a third of the size; I did not measure the two causes separately.

## Repeated exports

A mirror runs `git export DIR` after every few commits, and each run converted the whole history again: 202 s for Redis. The import of that
mirror did too, because commits made in weir have no git id to exclude, and were recognized only after `git fast-export` had produced them.

| Option | |
|---|---|
| fast-import's own marks file | Marks are numbers, so a second file must map them to manifests, and git fails if it has pruned a marked object |
| Compute git's tree and commit ids in weir | Needs no state, but hashes every tree of the history on every run |
| A file of `MANIFEST_ID GIT_ID` lines in the git directory (chosen) | A cache of a pure function. It is beside the objects that it describes, so any leaf can use it. An entry counts only if `git rev-list --all` has its commit |

CPU seconds of the daemon and its git processes, on a busy machine, for 120,000 commits on 20,000 branches before and 130,000 after:

| | Before, one run | After, with one new commit |
|---|---|---|
| Export again | 16.5 | 3.2 to 4.6 |
| Import of that repository | 33.6 | 7.1 to 8.0 |

What remains is linear in the number of refs and commits, without their trees. My first import looked each commit up among the manifests with
its text, and took 11 to 29 s: 10,000 generated commits had the same text, which made that quadratic.

## Losses that were silent

| Loss | Options | Choice |
|---|---|---|
| A landing dropped a submodule update | Merge the `git-submodules` header in every merge; or merge at export | At export. Commits inherit submodules, so the leader would walk to the last imported commit for each landing, and older merges would stay wrong. The price: a conflict is a warning, since nothing in weir could resolve it |
| A full import after a shallow one added nothing | Import everything again; put the older history on a side branch; fail | Fail. The first makes a history that can never land on the tip. I built the second: it has every commit, but `log` and merge bases still lack them, with exit status 0 |
| An export failed for good after a fork or a reused name | Always force; never move; force only what an export wrote | The last, with a backup ref. Always forcing would rewind a team's own `main` while its import waits to land |
| `ignore = all`, `core.ignorecase` and grafts changed what git read or wrote | Replace the subprocesses with gitoxide; override each setting | Override them. gitoxide would also mean writing packs, and irregular trees need their raw bytes in any case. It does supply ref-name rules, path rules and unquoting |

## Exporting one commit of many

Each export still listed the destination's whole history, to learn which commits it had. It now assumes that every commit with a git id is there, has git confirm the few at the boundary, and lists everything only if
that fails. One commit on 100,000, in a debug build on an overloaded machine, three alternating runs: 1.62 to 1.82 s before, and 0.16 to 0.25 s after. The id map also marks commits without submodules, so that their
children need no walk to the last import; I did not measure that part. The map was still read whole, and an import still read every commit object: 10 s for no new commit, in the same setting.

## Costs that follow the new commits

| Was linear | Now | Rejected |
|---|---|---|
| Finding an imported commit | An entry in the store's index, for imported manifests only. It also makes a git id a `REV` | A file on the leaf, which no hub would have |
| Reading every commit | `rev-list --max-count` in growing rounds, until each line reaches a known commit. Only a shallow import that is being extended, or an unknown ancestor of a known commit, reads everything | Excluding the known tags, which walks back to the last release |
| Matching by content | A scan of the timeline from the parent's ordinal, since a manifest follows its parents | An index by time, which every push on every hub would pay for |
| The id map | redb, in both directions | Reading the file backwards, which is linear for each new commit |

On 300,000 commits an import of one went from 12 s to 60 ms, and an export from 2.3 s to 41 ms, against 0.3.0. I did not time the four separately. The price is that `existing_count` no longer counts the history.

Requiring two servers to agree showed an older fault. A child of a commit with an irregular tree inherited that tree if its parent was already in the destination, and otherwise did not, so it had two ids.

## Through the daemon

Git must run with the caller's permissions, so the bridge moved into the caller's process, with three round trips to the daemon for each commit. Flask's stream then took 1.2 to 1.5 s against 0.3 to 0.5. A stream needs
none of the caller's files, so the daemon writes it again, as fast as before. An export to a repository is still about 15% slower than in 0.3.0. I guessed that the 64 KiB pipe kept git and weir from
overlapping, but one of 1 MiB changed nothing: 15.2 to 16.9 s against 15.2 to 16.7.
