# The example client pushed executable files as plain ones

**Found by** an independent tester (a model).

**Cause.** `push_files` always sent the mode `file`.

**Fix.** It takes the executable paths, and the command line passes those whose owner may execute them.

**Test.** `test_executable_file_keeps_its_mode` in examples/test_weir_client.py.
