# A reclone dropped the content of an open file

**Found by** a tester (a model).

**How it showed.** A file that was open across a checkout, or had been moved into a nested `.git`, gave `EIO` after a reclone.

**Cause.** The list of a mounted tree's contents had only the files with a path outside any `.git`.

**Fix.** A new request to the server lists the others. Listing every node in memory was rejected: after a search that is the whole tree. A server of 0.6.0 lacks the request until the tree is mounted again.

**Test.** `a_reclone_keeps_an_open_file_and_one_that_was_moved_into_a_nested_repository` in `crates/weir/tests/e2e/identities/isolation.rs`.
