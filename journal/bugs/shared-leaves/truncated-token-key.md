# An empty `token-key` left every new leaf without its encrypted token

**Found by** a tester (a model).

**How it showed.** No command reported anything, and a later `cp -r` of the leaf had no token.

**Cause.** The key was created only if its file was absent. A shorter file gave no key.

**Fix.** A file of under 32 bytes is replaced under its own lock, so that two processes agree on one key. It decrypted nothing. The next command in each leaf then writes the encrypted copy.

**Test.** `truncated_key_file_is_replaced`, in crates/weir/tests/e2e/stored_token.rs.
