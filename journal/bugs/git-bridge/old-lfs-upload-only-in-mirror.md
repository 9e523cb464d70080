# After an upgrade, a mirror still had the only copy of a Git LFS upload

**Found by** an independent tester (a model).

**Symptom.** An earlier release kept an object that was uploaded after its pointer only in the mirror. Deleting the mirror after the upgrade lost it.

**Cause.** The fix in [lfs-upload-only-in-mirror.md](lfs-upload-only-in-mirror.md) sent such an object to the hubs only if a client offered it again.

**Fix.** A server whose mirror lacks the file `lfs/weir-uploads-sent` sends every intact object of it to the hubs before it answers, and then writes that file.
If that fails, as with a read-only token, the server warns, and each push sends objects for about 2 s with its client's token.

**Limit.** A server with a read-only token cannot write to the hubs by itself, so its old mirror must be kept until that file exists.

**Cost.** An upload cannot be told from an exported object, so each object of an old mirror is read once more, and gets one closed manifest. This delays the first
start, or the answers to pushes. It was not measured.

**Test.** The two tests with `old_uploads` in their names, in crates/weir/tests/e2e/git_server/lfs.rs.
