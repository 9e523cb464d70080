//! Durable creation of private files and directories.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use weir_os::files::{create_directory, replace_file, sync_directory};

use crate::error::{IoContext, NodeError};

/// Replaces `path` with `content` and mode 0600. Returns after the file and its directory entry are
/// fsynced; a crash leaves either the old or the new content.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<(), NodeError> {
    replace_private_file(path, |file| file.write_all(content))
        .and_then(|()| sync_parent_directory(path))
        .with_operation(|| format!("write {}", path.display()))
}

/// Replaces `path` with a file of mode 0600 that `write_content` fills. Its directory entry is not fsynced.
pub(crate) fn replace_private_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let temporary_path = path.with_added_extension(format!("{:016x}.tmp", rand::random::<u64>()));
    replace_file(path, &temporary_path, 0o600, write_content)
}

/// Makes the directory entry of `path` durable.
pub(crate) fn sync_parent_directory(path: &Path) -> io::Result<()> {
    sync_directory(get_parent_directory(path))
}

/// Durably creates `path` and its missing ancestors, with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    create_directory(path, 0o700)
}

/// Returns the directory that contains `path`, which is `.` for a bare file name.
pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Fails unless this process may replace `path`. It writes nothing, so it succeeds on a full disk.
pub(crate) fn check_writable(path: &Path) -> Result<(), NodeError> {
    rustix::fs::access(get_parent_directory(path), rustix::fs::Access::WRITE_OK)
        .map_err(io::Error::from)
        .with_operation(|| format!("write {}", path.display()))
}
