//! Durability of what git has written. git syncs no directory, nor `HEAD` and `config`.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

/// Syncs each file or directory of `paths` that exists, unless its file system cannot.
pub(crate) fn sync_paths(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> io::Result<()> {
    for path in paths {
        match File::open(path).and_then(|file| file.sync_all()) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::NotFound | ErrorKind::InvalidInput | ErrorKind::Unsupported
                ) => {}
            result => result?,
        }
    }
    Ok(())
}
