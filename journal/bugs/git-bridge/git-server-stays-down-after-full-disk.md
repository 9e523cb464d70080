# A git server stayed down after its disk was briefly full

**Found by** a tester (a model).

**How it showed.** After one failed write of `weir-commits`, every fetch got status 500 until a restart.

**Cause.** After an I/O error redb refuses every transaction, and the mirror opened its id map once.

**Fix.** Any error closes the map, and the next access opens it again.

**Test.** `fetch_succeeds_after_a_write_of_the_id_map_has_failed`, in crates/weir/tests/e2e/git_server/mirror.rs.
