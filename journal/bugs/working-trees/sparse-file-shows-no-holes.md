# A mounted tree showed no holes

**Found by** a tester (a model).

**How it showed.** `du` and `tar --sparse` took a file that was one hole for 100 MiB of data.

**Cause.** The block count was derived from the size, and the server did not answer `lseek`.

**Fix.** Both come from the backing file. A file that is open for reading and writing shows no holes, since one may have a dirty page that the server has not seen.

**Test.** `sparse_file_shows_its_holes_but_none_where_a_mapping_has_stored` in `crates/weir-worktree/src/tests/mounted/attributes.rs`.
