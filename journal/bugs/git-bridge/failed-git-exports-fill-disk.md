# The git server's failed exports filled its disk

**Found by** a tester (a model).

**How it showed.** One export lacked space. Each retry left a partial pack, which took all space that was freed later. Fetches got status 400, and the server could not start again.

**Cause.** A failed `git fast-import` or `git pack-objects` leaves its temporary files, and nothing deleted them.

**Fix.** The mirror deletes them at its start, and after a failure as soon as no other process writes a pack. The background export backs off from 2 to 60 s, and a failure of git is answered with 503.

**Test.** `failed_export_is_retryable_and_leaves_no_temporary_pack`, in crates/weir/tests/e2e/git_server/mirror.rs.
