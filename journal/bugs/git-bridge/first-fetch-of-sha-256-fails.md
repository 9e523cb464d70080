# The first fetch after an import of SHA-256 failed

**Found by** an independent tester (a model).

**Symptom.** A git server that was started before the first import answered the next `git ls-remote` with HTTP 400.

**Cause.** An empty mirror takes its hash function at its first export. In version 2 of git's protocol, the advertisement named SHA-1, and the client's `ls-refs` then caused that export.

**Fix.** While the mirror has no refs, the server pulls and exports before that advertisement too.

**Cost.** One more pull for each fetch of an empty repository.

**Test.** `first_request_after_an_import_of_sha_256_succeeds` in crates/weir/tests/e2e/git_server/mirror.rs.
