# An HTTP write that deleted a directory deleted nothing

**Found by** an independent tester (a model).

**How it showed.** A manifest with `{"path": "old", "mode": "deleted"}` landed, and `old/a.txt` stayed.

**Cause.** In a manifest a deletion names one file, and that of an absent file has no effect.

**Fix.** With `"baseline": "auto"` the hub adds a deletion for each file below the path that has no entry. With an id as the baseline it refuses the write: adding entries would make the id depend on whether the baseline has arrived, and so break retries. A baseline that is not visible cannot be checked.

**Cost.** A write with a deletion loads its baseline's tree. Each deletion is then looked up in every layer of that tree, so the time is linear in their number.
These are seconds for one write to a tree of 90,000 files, in three runs on an overloaded machine:

| Baseline | 10,000 deletions | 20,000 | 40,000 | 80,000 | 80,000 before the fix |
|---|---|---|---|---|---|
| An id, 1 layer | 0.04 to 0.07 | 0.06 to 0.07 | 0.11 to 0.12 | 0.16 to 0.20 | 0.10 to 0.14 |
| An id, 1,600 more layers | 0.18 to 0.33 | 0.33 to 0.59 | 0.60 to 0.66 | 1.31 to 1.40 | 0.11 to 0.12 |
| `auto`, 1,600 more layers | 0.44 to 0.60 | 0.65 to 1.17 | 1.66 to 2.42 | 2.61 to 3.24 | 0.97 to 1.31 |

**Test:** `a_deletion_of_a_directory_deletes_its_files_or_is_refused`.

## Later: a baseline that is not visible

That case still stored a deletion without effect. These were considered:

| Option | |
|---|---|
| Give the deletion of a directory a meaning in the format | Stored manifests and the previous release's nodes would resolve one manifest to two trees |
| Refuse its landing | A task's branch would still show the directory |
| Refuse every deletion until the baseline is visible | A deferred chain could then delete no file |
| The same, unless the client declares that the path is a file (chosen) | The declaration is `"kind": "blob"`, which 0.5.0 accepts and ignores, so one client works with both releases. It does not change the id |

A baseline in the same push is resolved from that push. The test is `deletion_of_a_directory_is_never_accepted_without_effect`.
