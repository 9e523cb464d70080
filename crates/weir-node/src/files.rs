//! Durable creation of private files and directories.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use crate::error::{IoContext, NodeError};

/// Replaces `path` with `content` and mode 0600. Returns after the file and its directory entry are
/// fsynced; a crash leaves either the old or the new content.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<(), NodeError> {
    let temporary_path = path.with_added_extension(format!("{:016x}.tmp", rand::random::<u64>()));
    let write_and_rename = || -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&temporary_path)?;
        file.write_all(content)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        File::open(get_parent_directory(path))?.sync_all()
    };
    write_and_rename()
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
        .with_operation(|| format!("write {}", path.display()))
}

/// Durably creates `path` and its missing ancestors, with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Returns the directory that contains `path`, which is `.` for a bare file name.
pub(crate) fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Fails unless this process may replace `path`. It writes nothing, so it succeeds on a full disk.
pub(crate) fn check_writable(path: &Path) -> Result<(), NodeError> {
    rustix::fs::access(get_parent_directory(path), rustix::fs::Access::WRITE_OK)
        .map_err(io::Error::from)
        .with_operation(|| format!("write {}", path.display()))
}
