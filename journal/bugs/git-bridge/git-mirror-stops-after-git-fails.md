# A mirror refused stored pushes, stopped updating, or had the wrong hash function

**Found by** a developer (a model) in a load of concurrent pushes, and an independent tester (a model) who read the code.

**Symptom.** Pushes were rejected with `cannot create keep file: File exists` after their commits were stored. A lock file of a killed `git
update-ref` stopped all updates until a restart. A server that was started before the import of a SHA-256 repository served its commits with SHA-1
ids.

**Cause.** `git fast-import` names a keep file by its pack, so two exports of the same commits collide, as does one with the file of a killed one.
Lock files were removed only at the start. The hash function was chosen when the mirror was created.

**Fix.** Exports take turns, and remove keep files first. A failed update of refs removes the lock files. A mirror without objects takes the hash
function of the first import. Any error after a push has sent a manifest is reported as `not confirmed`.

**Cost.** A fetch that needs new commits waits for the export of a large push. Not measured.

**Test.** The three tests of crates/weir/tests/e2e/git_server/mirror.rs, which fail with the previous release.
