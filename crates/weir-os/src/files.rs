//! Creates directories and replaces files so that a power loss leaves the old state or the new one.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

/// Turns the errors which say that a path names nothing, `ENOENT` and `ENOTDIR`, into `None`.
/// Unlike [`Path::exists`] and [`Result::ok`], it keeps every other error.
pub fn allow_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Closes `file`, and returns the error of an earlier write that NFS or a quota reports only then.
pub fn close_file(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is open, and nothing owns or uses it afterwards.
    if unsafe { libc::close(file.into_raw_fd()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}

/// Starts to write the data of `file` to the disk, without waiting. The next fsync reports any error.
pub fn start_writeback(file: &File) {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Makes the creations, renames and removals in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    // Without the flag, a FIFO at `path` would block the call.
    let mut options = File::options();
    options.read(true).custom_flags(libc::O_DIRECTORY);
    options.open(path)?.sync_all()
}

/// Writes `content` to `path` in place, and fsyncs it. A new file is durable after a [`sync_directory`].
pub fn write_synced_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    io::Write::write_all(&mut file, content)?;
    file.sync_all()
}

/// Durably creates `path` and its missing ancestors, with `mode` less the umask.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let mut missing_count = 0;
    for ancestor in path.ancestors() {
        if ancestor.try_exists()? {
            break;
        }
        missing_count += 1;
    }
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(sync_directory)
}

/// Deletes the directory `path`, whose subdirectories another user may still be writing. It first moves each of those
/// directly into `path`, so that it follows no symlink, and depth costs neither stack nor descriptors.
pub fn remove_untrusted_directory(path: &Path) -> io::Result<()> {
    let list_paths = |directory: &Path| -> io::Result<Vec<_>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.path()))
            .collect()
    };
    let mut paths = list_paths(path)?;
    let mut number = 0_u64;
    while let Some(child) = paths.pop() {
        if !child.symlink_metadata()?.is_dir() {
            fs::remove_file(&child)?;
            continue;
        }
        for entry in list_paths(&child)? {
            match allow_absence(fs::remove_file(&entry)) {
                Err(error) if error.kind() == ErrorKind::IsADirectory => {
                    let is_unused = |path: &std::path::PathBuf| path.symlink_metadata().is_err();
                    let mut new_paths = std::iter::repeat_with(|| {
                        number += 1;
                        path.join(number.to_string())
                    });
                    let new_path = new_paths.find(is_unused).expect("the numbers do not end");
                    paths.extend(allow_absence(fs::rename(&entry, &new_path))?.map(|()| new_path));
                }
                result => drop(result?),
            }
        }
        fs::remove_dir(&child)?;
    }
    fs::remove_dir(path)
}

/// Creates `temporary_path` with `mode` less the umask, fills it with `write`, fsyncs it and renames it to `path`.
/// The rename is durable after a [`sync_directory`]. A file that a crash left at `temporary_path` is removed first.
pub fn replace_file(
    path: &Path,
    temporary_path: &Path,
    mode: u32,
    write: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    // If the removal fails and the file exists, its creation reports that.
    let remove_temporary_file = || drop(fs::remove_file(temporary_path));
    remove_temporary_file();
    let mut file = File::options()
        .write(true)
        .create_new(true)
        .mode(mode)
        .open(temporary_path)?;
    write(&mut file)
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(temporary_path, path))
        .inspect_err(|_| remove_temporary_file())
}

/// Durably replaces each regular file below `directory` that has other hard links with a copy, except `excluded_path`.
/// The temporary file is beside that one.
pub fn unshare_files(directory: &Path, excluded_path: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()? {
        let path = entry.path();
        let Some(metadata) = allow_absence(entry.metadata())? else {
            continue;
        };
        if metadata.is_dir() {
            unshare_files(&path, excluded_path)?;
        } else if metadata.is_file() && metadata.nlink() > 1 && path != excluded_path {
            replace_file(
                &path,
                &excluded_path.with_extension("copy"),
                metadata.mode(),
                |copy| io::copy(&mut File::open(&path)?, copy).map(|_| ()),
            )?;
        }
    }
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn read_mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().permissions().mode() & 0o777
    }

    #[test]
    fn a_replacement_is_whole_or_absent_and_leaves_no_temporary_file() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("parent/child");
        create_directory(&directory, 0o700).unwrap();
        assert_eq!(
            [directory.parent().unwrap(), &directory].map(read_mode),
            [0o700; 2]
        );

        let (path, temporary_path) = (directory.join("file"), directory.join("temporary"));
        fs::write(&temporary_path, "what a crash left").unwrap();
        replace_file(&path, &temporary_path, 0o600, |file| file.write_all(b"old")).unwrap();
        let write_and_fail = |file: &mut File| {
            file.write_all(b"new")
                .and(Err(io::Error::other("expected")))
        };
        replace_file(&path, &temporary_path, 0o600, write_and_fail).unwrap_err();
        assert_eq!(
            (fs::read(&path).unwrap(), read_mode(&path)),
            (b"old".to_vec(), 0o600)
        );
        assert!(!temporary_path.exists());
    }
}
