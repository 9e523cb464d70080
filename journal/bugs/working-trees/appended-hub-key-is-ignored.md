# A key at the end of a hub's configuration was ignored

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `data_directory`, appended to `NAME.toml`, had no effect and gave no error.

**Cause.** In TOML it belongs to the last table, a token, which accepted unknown keys.

**Fix.** A token refuses them, as every other table does.

**Cost.** A hub with such a key does not start until it is moved.

**Test:** `key_that_is_appended_to_a_hub_configuration_is_an_error` in weir-node.
