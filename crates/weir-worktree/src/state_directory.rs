//! The directory that holds a working tree's journal and stat cache.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW};
use weir_os::files::{allow_absence, sync_directory};

use crate::disk::Timestamp;
use crate::error::IoContext;
use crate::system::System;
use crate::{Error, Result};

/// Where the state lives, relative to the root.
pub(crate) const STATE_DIRECTORY: &str = ".weir/worktree";

const NOW: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: UTIME_NOW,
};
const BOTH_NOW: Timestamps = Timestamps {
    last_access: NOW,
    last_modification: NOW,
};

pub(crate) struct StateDirectory {
    pub(crate) path: PathBuf,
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
            Some(file) => Ok(Self { path, file, system }),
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

    /// Reads the clock that the file system stamps files with, which on a network file system is the server's.
    pub(crate) fn read_clock(&self) -> Result<Timestamp> {
        rustix::fs::futimens(&self.file, &BOTH_NOW)
            .and_then(|()| self.system.stat(self.file.as_fd()))
            .map(|stat| stat.changed)
            .at_path("set the time of", &self.path)
    }
}
