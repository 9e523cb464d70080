# A symlink hid that the position file was inside the data directory

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `data_directory` was a symlink, and `position_file` a path in its target. The hub started, and a rollback would have taken both.

**Cause.** The paths were compared as text.

**Fix.** They are also compared with their symlinks resolved.

**Cost.** A hub with such a configuration does not start until the file is moved.

**Test:** a case in `crates/weir-node/src/config/tests.rs`.
