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
- Sequences of messages are the simulator's job. The store's own files and the HTTP API's JSON are not fuzzed.
