//! Unified diffs in git's dialect.

use std::io::Write;

use bytes::Bytes;
use weir_format::FileState;

use crate::{Change, Result};

/// Writes `change` as a patch that `git apply` takes, binary files included. `read_content` returns the whole content
/// of either side, from the repository or from a working tree.
pub fn write_patch(
    _change: &Change,
    _read_content: &dyn Fn(FileState) -> Result<Bytes>,
    _output: &mut dyn Write,
) -> Result<()> {
    todo!()
}

/// Returns `path` as git prints it: in double quotes with C escapes if it has unusual bytes.
pub fn quote_path(_path: &[u8]) -> String {
    todo!()
}
