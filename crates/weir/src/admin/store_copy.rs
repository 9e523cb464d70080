//! Copies a store into a data directory, in a way that can be interrupted and continued.
//!
//! A marker file keeps any node from opening the copy until it is finished. Each copied file gets its source's
//! modification time once it is durable, so a later attempt skips the files whose size and time match.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use weir_lib::progress::Progress;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{IoContext, TIP_LOG_DIRECTORY};
use weir_os::files::create_directory;
use weir_store::INCOMPLETE_RESTORE_NAME;
use weir_store::disk::{Disk, FileDisk};

/// The size and the modification time of each entry of a directory.
pub(super) type FileList = BTreeMap<String, (u64, SystemTime)>;

pub(super) struct StoreCopy {
    source: PathBuf,
    source_files: FileList,
    disk: FileDisk,
    /// What earlier attempts left in the destination.
    existing_files: FileList,
}

impl StoreCopy {
    /// Marks `destination` as incomplete. It must be empty, or hold an earlier attempt, or equal `source`.
    pub(super) fn begin(source: &Path, destination: &Path) -> ApiResult<Self> {
        let source_files = list_files(source)?;
        let mut existing_files = list_files(destination)?;
        let has_marker = existing_files.remove(INCOMPLETE_RESTORE_NAME).is_some();
        let is_empty = existing_files.is_empty();
        existing_files.remove(TIP_LOG_DIRECTORY);
        if !has_marker && !is_empty && existing_files != source_files {
            return Err(create_not_empty_error(destination));
        }
        let disk = FileDisk::open(destination)?;
        if !has_marker {
            disk.create(INCOMPLETE_RESTORE_NAME)?;
        }
        disk.sync_directory()?;
        Ok(Self {
            source: source.to_owned(),
            source_files,
            disk,
            existing_files,
        })
    }

    pub(super) fn get_disk(&self) -> &FileDisk {
        &self.disk
    }

    /// Makes the destination durably equal to the source, which may have changed since an earlier attempt.
    pub(super) fn copy_files(&self, progress: &Progress) -> ApiResult<()> {
        for name in self.existing_files.keys() {
            if !self.source_files.contains_key(name) {
                self.disk.remove(name)?;
            }
        }
        for (index, (name, attributes)) in self.source_files.iter().enumerate() {
            progress.update(index as u64, self.source_files.len() as u64);
            if self.existing_files.get(name) != Some(attributes) {
                self.copy_file(name, attributes.1)
                    .with_operation(|| format!("copy {}", self.source.join(name).display()))?;
            }
        }
        Ok(self.disk.sync_directory()?)
    }

    fn copy_file(&self, name: &str, modification_time: SystemTime) -> io::Result<()> {
        let mut file = self.disk.create_file(name)?;
        io::copy(&mut File::open(self.source.join(name))?, &mut file)?;
        file.sync_all()?;
        file.set_modified(modification_time)
    }

    /// Lets the hubs rebuild their consensus group from the copy's tips, if none of them has a tip log.
    pub(super) fn mark_restored(destination: &Path) -> io::Result<()> {
        let directory = destination.join(TIP_LOG_DIRECTORY);
        create_directory(&directory, 0o700)?;
        if rustix::process::geteuid().is_root() {
            let owner = fs::metadata(destination)?;
            lchown(&directory, Some(owner.uid()), Some(owner.gid()))?;
        }
        weir_consensus::mark_restored(&FileDisk::open(directory)?)
    }

    /// Lets a node open the copy.
    pub(super) fn finish(self) -> ApiResult<()> {
        self.disk.remove(INCOMPLETE_RESTORE_NAME)?;
        Ok(self.disk.sync_directory()?)
    }

    /// Empties the destination, after [`StoreCopy::copy_files`].
    pub(super) fn discard(self) -> ApiResult<()> {
        for name in self.source_files.keys() {
            self.disk.remove(name)?;
        }
        self.disk.sync_directory()?;
        self.finish()
    }
}

pub(super) fn create_not_empty_error(directory: &Path) -> ApiError {
    ApiError::new(
        ErrorCode::AlreadyExists,
        format!("{} is not empty", directory.display()),
    )
    .with_hint("move its content away, or choose another directory")
}

/// Lists `directory`, without the `lost+found` of a mount point.
pub(super) fn list_files(directory: &Path) -> ApiResult<FileList> {
    let list = || {
        let mut files = FileList::new();
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let metadata = entry.metadata()?;
            files.insert(
                entry.file_name().to_string_lossy().into_owned(),
                (metadata.len(), metadata.modified()?),
            );
        }
        files.remove("lost+found");
        io::Result::Ok(files)
    };
    Ok(list().with_operation(|| format!("list {}", directory.display()))?)
}
