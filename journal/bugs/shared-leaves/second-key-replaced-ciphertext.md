# A command with another state directory replaced the encrypted token

**Found by** a model, by reading.

**How it showed.** After one command with another `XDG_STATE_HOME`, as in a temporary container, a `cp -r` of the leaf had no token for its owner.

**Cause.** The token file had one ciphertext, under the key of the last command.

**Fix.** It has up to four lines: that of the first key, and those of the latest three. Keeping only the first would leave a leaf that a temporary container has cloned without a usable one.

**Cost.** Up to three more attempts to decrypt. Not timed.

**Test.** `copy_without_attributes_has_the_token_only_for_the_user_with_the_key` in `crates/weir/tests/e2e/stored_token.rs`.
