# Fuzzing the parsers

## Problem

A hub parses manifests, records, deltas and frames from any client with a token. A panic or a large allocation there stops a hub, and
every hub receives the same bytes. Two accepted encodings of one manifest would give one check-in two ids.

## Design

Coverage-guided fuzzing finds more than random mutation, but needs a C++ compiler and minutes, and is not repeatable. So the properties are
written once, in testing/weir-fuzz, and have two drivers: libFuzzer (`fuzz/run.sh`), and a seeded mutation test that runs in CI in under a
second. That test also fails if under 1% or over 99% of its mutants are accepted, so it cannot decay into testing only the first check.

"Does not panic" alone is a weak property. The targets also check these:

| Target | Property |
|---|---|
| Manifest, chunk list | Rebuilding from the parsed fields gives the same bytes. An independent check finds no unsafe component and no file below a file. Escaping a path loses nothing |
| Record | Encoding gives the same bytes. Decoded content has the declared length and hash |
| Delta | The output has the declared length. Any two byte strings survive encoding and applying |
| Wire | An accepted message survives encoding and decoding, and the records in it are canonical |

## Results

One core a target on a busy machine, with overflow checks, a 512 MB memory cap and 5 s an input. The second run continued from the first
one's corpus.

| Target | First run, 240 s | Second run, 300 s | Findings |
|---|---|---|---|
| Manifest | 26.7 million inputs | 27.7 million | 0 |
| Record | 20.4 million | 21.9 million | 0 |
| Delta | 12.9 million | 15.5 million | 0 |
| Wire | | 41.7 million | 0 |

The likely reason for no findings is that all four read through one bounds-checked cursor, which limits every count by the bytes that remain.

## Not covered

- The sanitizers need a nightly compiler, so a memory error within zstd's C code would show only as a crash.
- Inputs are at most 4 KiB, libFuzzer's default.
- The fuzzer cannot forge a hash, so mutated manifests reach the parser through the manifest target, not as valid records.
- Sequences of messages are the simulator's job. The store's own files and the HTTP API's JSON have [seeded tests](../bugs/testing/eased-checks.md#new-tests) only.

## The parsers of protected branches

The leader now parses what clients wrote into manifests and files, so one bad input could stop each leader in turn.

| Target | Property | Inputs in 90 s | Findings |
|---|---|---|---|
| Consensus message | A joining hub accepts exactly what parses, and what it then sends parses | 957,000 | 0 |
| Tip log | A hub refuses the file, or runs on it and reopens it with the same last index | 811,000 | 0 |
| Merge record | A merge whose base has any such record succeeds, and takes an unrelated new file | 33,000 | 0 |
| `.gitattributes` | Two appended lines conflict, or are both kept | 149,000 | 0 |
| Wire, with the new messages | As before, also for the body of an ordering message | 5,838,000 | 0 |

The tip log's frames have checksums, which a fuzzer cannot forge, so the target adds them.

**The rule that some mutants must be refused paid off.** The first two histories of the merge record's target accepted 30,000 mutants of 30,000:
the record had no effect on either merge. It matters only where one base has an edit that no other commit has, so the third history has one.

A voter is not fuzzed with well-formed lies, since hubs trust each other.
