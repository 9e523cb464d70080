//! Durable creation of private files and directories.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use rustix::fs::{XattrFlags, fsetxattr, getxattr};
use rustix::io::Errno;
use weir_os::files::{create_directory, replace_file, sync_directory};

use crate::error::{IoContext, NodeError};

pub(crate) const MAX_ATTRIBUTE_BYTES: usize = 65536;

/// Replaces `path` with `content` and mode 0600. Returns after the file and its directory entry are
/// fsynced; a crash leaves either the old or the new content.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<(), NodeError> {
    replace_private_file(path, |file| file.write_all(content))
        .and_then(|()| sync_parent_directory(path))
        .with_operation(|| format!("write {}", path.display()))
}

/// As [`write_private_file`], for an existing file, whose owner and permissions are kept. It follows a symlink.
pub(crate) fn rewrite_file(path: &Path, content: &[u8]) -> Result<(), NodeError> {
    let path = &path
        .canonicalize()
        .with_operation(|| format!("resolve {}", path.display()))?;
    replace_private_file(path, |file| {
        file.write_all(content)?;
        copy_access(path, file)
    })
    .and_then(|()| sync_parent_directory(path))
    .with_operation(|| format!("write {}", path.display()))
}

/// Gives `file` the group, ACL, mode and owner of `source_path`, as far as this process may.
fn copy_access(source_path: &Path, file: &File) -> io::Result<()> {
    const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
    let metadata = source_path.metadata()?;
    let try_chown = |uid, gid| match fchown(file, uid, gid) {
        // `EINVAL` is for an id that the user namespace does not map.
        Err(error)
            if matches!(
                Errno::from_io_error(&error),
                Some(Errno::PERM | Errno::INVAL)
            ) =>
        {
            Ok(false)
        }
        result => result.map(|()| true),
    };
    // With another group, the same mode would admit other users.
    if try_chown(None, Some(metadata.gid()))? {
        let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
        match getxattr(source_path, ACL_ATTRIBUTE, &mut acl[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => {}
            length => fsetxattr(file, ACL_ATTRIBUTE, &acl[..length?], XattrFlags::empty())?,
        }
        file.set_permissions(metadata.permissions())?;
    }
    try_chown(Some(metadata.uid()), None).map(drop)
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
