# A token's configuration kept removed hubs

**Found by** an independent tester (a model).

The manual backs up with `cluster/ci.toml`, from `token create --output`. Once the last hub in that file was replaced, every backup ended with exit status 4.

**Cause.** The commands that change hubs updated only `client.toml` and the hubs' own files.

**Fix.** They update each `.toml` file in the directory that is a client's configuration of this repository.

**Cost.** One more write for each such file.

**Test.** `replacement_updates_the_configuration_of_a_token_in_the_directory` in `crates/weir/tests/e2e/replaced_hubs.rs`.
