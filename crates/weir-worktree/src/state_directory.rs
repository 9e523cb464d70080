//! The directory that holds a working tree's journal and stat cache.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Timespec, Timestamps, UTIME_NOW};
use rustix::io::Errno;
use weir_os::files::{allow_absence, sync_directory};

use crate::disk::Timestamp;
use crate::error::IoContext;
use crate::system::System;
use crate::{Error, Result};

/// Where the state lives, relative to the root.
pub(crate) const STATE_DIRECTORY: &str = ".weir/worktree";

/// An empty directory, which `cp -al` cannot share. Its mtime identifies the last finished update, and its ctime is
/// the end of that update. Unlike the journal's data, that reaches the disk no later than the agent's next deletion.
const END_MARKER: &str = "update-end";
/// The year 1980, which every file system can store.
const FIRST_TAG_SECONDS: i64 = 315_619_200;

const NOW: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: UTIME_NOW,
};
const BOTH_NOW: Timestamps = Timestamps {
    last_access: NOW,
    last_modification: NOW,
};

/// Tells an update from the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UpdateTag(pub u32);

impl UpdateTag {
    /// A tag that [`Self::generate`] never returns.
    pub(crate) const UNKNOWN: Self = Self(u32::MAX);

    pub(crate) fn generate() -> Self {
        Self(RandomState::new().hash_one(()) as u32 >> 3)
    }

    /// Returns a past time that survives the 2 s granularity of FAT.
    fn to_seconds(self) -> i64 {
        FIRST_TAG_SECONDS + 2 * i64::from(self.0)
    }
}

pub(crate) struct StateDirectory {
    pub(crate) path: PathBuf,
    pub(crate) is_read_only: bool,
    file: File,
    system: &'static dyn System,
}

impl StateDirectory {
    /// Creates the directory atomically and durably. `populate` creates the files in the path that it is given.
    pub(crate) fn create(
        root_path: &Path,
        populate: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<()> {
        let path = root_path.join(STATE_DIRECTORY);
        if path.try_exists().at_path("stat", &path)? {
            return Err(Error::AlreadyExists(root_path.to_owned()));
        }
        let temporary_path = path.with_extension("new");
        let create_files = || {
            fs::create_dir_all(&temporary_path)?;
            populate(&temporary_path)?;
            sync_directory(&temporary_path)?;
            fs::rename(&temporary_path, &path)?;
            path.ancestors()
                .skip(1)
                .take(2)
                .try_for_each(sync_directory)
        };
        create_files().at_path("create", &path)
    }

    pub(crate) fn open(root_path: &Path, system: &'static dyn System) -> Result<Self> {
        let path = root_path.join(STATE_DIRECTORY);
        match allow_absence(File::open(&path)).at_path("open", &path)? {
            Some(file) => Ok(Self {
                path,
                is_read_only: false,
                file,
                system,
            }),
            None => Err(Error::NotAWorkingTree(root_path.to_owned())),
        }
    }

    /// Returns whether [`Self::path`] no longer names this directory.
    pub(crate) fn is_replaced(&self) -> Result<bool> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let opened = self.file.metadata().at_path("stat", &self.path)?;
        let current = allow_absence(fs::metadata(&self.path)).at_path("stat", &self.path)?;
        Ok(current.map(get_identity) != Some(get_identity(opened)))
    }

    /// Records that the update with `tag` has written all its files, and returns the time.
    pub(crate) fn mark_update_end(&self, tag: UpdateTag) -> Result<Timestamp> {
        let times = Timestamps {
            last_access: NOW,
            last_modification: Timespec {
                tv_sec: tag.to_seconds(),
                tv_nsec: 0,
            },
        };
        let set_times =
            || rustix::fs::utimensat(&self.file, END_MARKER, &times, AtFlags::SYMLINK_NOFOLLOW);
        match set_times() {
            Err(Errno::NOENT) => {
                rustix::fs::mkdirat(&self.file, END_MARKER, 0o777.into()).and_then(|()| set_times())
            }
            result => result,
        }
        .at_path("record the end of the update in", &self.path)?;
        self.read_clock()
    }

    /// Returns when the update with `tag` ended, if it has.
    pub(crate) fn read_update_end(&self, tag: UpdateTag) -> Result<Option<Timestamp>> {
        let stat = self
            .system
            .stat_at(self.file.as_fd(), END_MARKER.as_bytes())
            .at_path("stat", &self.path.join(END_MARKER))?;
        let expected_time = Timestamp::from(tag.to_seconds()) * 1_000_000_000;
        Ok(stat
            .filter(|stat| stat.modified == expected_time)
            .map(|stat| stat.changed))
    }

    /// Reads the clock that the file system stamps files with, which on a network file system is the server's.
    pub(crate) fn read_clock(&self) -> Result<Timestamp> {
        // With this time, no file is old enough for its fingerprint to be cached.
        if self.is_read_only {
            return Ok(0);
        }
        rustix::fs::futimens(&self.file, &BOTH_NOW)
            .and_then(|()| self.system.stat(self.file.as_fd()))
            .map(|stat| stat.changed)
            .at_path("set the time of", &self.path)
    }
}
