//! git's lock files. git creates `NAME.lock` exclusively before it reads and replaces the file `NAME`.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::files::{Files, delete_file};
use crate::{Error, Result};

/// weir's lock is a dangling symlink with this target. One system call creates it, so that of a killed process is
/// always recognized.
const OWN_LOCK_TARGET: &str = "locked by weir: run `weir status`";

/// A lock that weir holds. Dropping it releases the lock.
pub(super) struct FileLock(PathBuf);

impl FileLock {
    /// Takes the lock of the file `name`. Fails if git holds it until `deadline`.
    pub(super) fn acquire(files: &Files, name: &str, deadline: Instant) -> Result<Self> {
        let path = get_lock_path(files, name);
        wait_for_lock(name, deadline, || match symlink(OWN_LOCK_TARGET, &path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(has_own_lock(files, name)),
            result => result.map(|()| true),
        })?;
        Ok(Self(path))
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        if let Err(error) = delete_file(&self.0) {
            tracing::warn!(%error, path = %self.0.display(), "cannot release a git lock");
        }
    }
}

fn get_lock_path(files: &Files, name: &str) -> PathBuf {
    files.join(format!("{name}.lock"))
}

/// Whether weir has locked the file `name`. A directory has one handle at a time, so any earlier holder is dead.
pub(super) fn has_own_lock(files: &Files, name: &str) -> bool {
    fs::read_link(get_lock_path(files, name)).is_ok_and(|path| path == Path::new(OWN_LOCK_TARGET))
}

/// Whether git has locked the file `name`.
pub(crate) fn is_locked_by_git(files: &Files, name: &str) -> bool {
    (get_lock_path(files, name).symlink_metadata()).is_ok() && !has_own_lock(files, name)
}

/// Fails if git holds the lock of one of the files `names` for `timeout`. Nothing shows that the holder is dead, so such a
/// lock is never deleted.
pub(crate) fn wait_for_git_locks(
    files: &Files,
    names: impl IntoIterator<Item = impl AsRef<str>>,
    timeout: Duration,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    names.into_iter().try_for_each(|name| {
        let name = name.as_ref();
        wait_for_lock(name, deadline, || Ok(!is_locked_by_git(files, name)))
    })
}

fn wait_for_lock(
    name: &str,
    deadline: Instant,
    is_available: impl Fn() -> io::Result<bool>,
) -> Result<()> {
    while !is_available()? {
        if Instant::now() >= deadline {
            return Err(Error::HeldLock(name.to_owned()));
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}
