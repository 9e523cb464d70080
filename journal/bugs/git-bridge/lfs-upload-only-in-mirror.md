# An acknowledged Git LFS upload existed only in one mirror

**Found by** an independent tester (a model).

**Symptom.** After `git push --mirror` and `git lfs push --all`, agents had pointers, a second server answered 404, and deleting the mirror lost the
content. An upload that was opened before `token revoke` also succeeded afterwards.

**Cause.** The server acknowledged an upload once it was in the mirror. Only the import of a new pointer sent it to the hubs. The token was checked
only before the body.

**Fix.** An upload streams to the hubs with the client's token, as the only file of a closed manifest on the branch `weir/lfs/SHA256`. So P1, backups
and revocation apply as to any push. Servers and imports look there for an object that they lack, and check its hash. An object that only a mirror has
is sent to the hubs when a client offers it. A push of a pointer without an object is refused, because its manifest would keep the pointer for good.
Fetches and batch requests check the token again after their bodies.

**Rejected.** Refusing such pushes alone leaves an acknowledged upload on one disk until the push. Blobs without a manifest cannot be found by their
SHA-256.

**Cost.** One manifest for each object; its chunks are those of the file, so they are stored once. `git lfs push --all` must now precede a push from a
repository without the hook. Speed was not measured.

**Test.** The three tests of crates/weir/tests/e2e/git_server/lfs.rs fail with the previous release.
