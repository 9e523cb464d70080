# An HTTP write that deleted a directory deleted nothing

**Found by** an independent tester (a model).

**How it showed.** A manifest with `{"path": "old", "mode": "deleted"}` landed, and `old/a.txt` stayed.

**Cause.** In a manifest a deletion names one file, and that of an absent file has no effect.

**Fix.** With `"baseline": "auto"` the hub adds a deletion for each file below the path that has no entry. With an id as the baseline it refuses the write: adding entries would make the id depend on whether the baseline has arrived, and so break retries. A baseline that is not visible cannot be checked.

**Cost.** A write with a deletion loads its baseline's tree. That was not measured.

**Test:** `a_deletion_of_a_directory_deletes_its_files_or_is_refused`.
