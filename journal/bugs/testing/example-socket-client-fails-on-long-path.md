# The example socket client failed in a deep directory

**Found by** an independent tester (a model).

**Symptom.** `AF_UNIX path too long`, in a tree whose path had over about 89 bytes. The example CI runner would have ended at its first revert.

**Cause.** A socket's address holds 107 bytes, and the client used the absolute path.

**Fix.** A longer path goes through `/proc/self/fd`, as in the command line.

**Test.** `test_tree_with_a_long_path_is_served` in examples/test_weir_socket_client.py.
