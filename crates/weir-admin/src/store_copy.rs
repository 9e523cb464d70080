//! Copies a store into a data directory, in a way that can be interrupted and continued.
//!
//! A marker file keeps any node from opening the copy until it is finished. Each copied file gets its source's
//! modification time once it is durable, so a later attempt skips the files whose size and time match. The marker
//! has a line for each log file that was found intact, so those are not even read again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{IoContext, TIP_LOG_DIRECTORY};
use weir_os::threads::map_on_threads;
use weir_store::disk::{Disk, FileDisk};
use weir_store::{END_MARKER_NAME, INCOMPLETE_RESTORE_NAME, IntactFrames};

/// Enough that some thread reads while the others wait for their writes.
const COPY_THREAD_COUNT: usize = 4;
const BUFFER_BYTES: usize = 1 << 20;
/// Bounds the dirty pages of each thread, and keeps the destination busy from the start.
const SYNC_INTERVAL_BYTES: usize = 16 << 20;

/// The result of checking each log file, in log order.
pub(super) type LogFiles = Vec<Option<IntactFrames>>;

/// The size and the modification time of each entry of a directory.
pub(super) type FileList = BTreeMap<String, (u64, SystemTime)>;

pub(super) struct StoreCopy {
    source: PathBuf,
    source_files: FileList,
    destination: PathBuf,
    disk: FileDisk,
    /// What earlier attempts left in the destination.
    existing_files: FileList,
}

impl StoreCopy {
    /// Marks `destination` as incomplete. It must be empty, or hold an earlier attempt, or equal `source`.
    pub(super) fn begin(source: &Path, destination: &Path) -> ApiResult<Self> {
        let mut source_files = list_files(source)?;
        // In a copy that overlapped an update it is ahead of the log, which need only be as long as the summary says.
        source_files.remove(END_MARKER_NAME);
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
            destination: destination.to_owned(),
            disk,
            existing_files,
        })
    }

    pub(super) fn get_disk(&self) -> &FileDisk {
        &self.disk
    }

    /// Makes the destination durably equal to the source, which may have changed since an earlier attempt.
    /// `report_progress` gets the copied and the remaining bytes after each file.
    pub(super) fn copy_files(
        &self,
        mut report_progress: impl FnMut(u64, u64) + Send,
    ) -> ApiResult<LogFiles> {
        for name in self.existing_files.keys() {
            if !self.source_files.contains_key(name) {
                self.disk.remove(name)?;
            }
        }
        let files: Vec<_> = self.source_files.iter().collect();
        let is_copied =
            |name: &String| self.existing_files.get(name) == self.source_files.get(name);
        let count_bytes = |is_done: bool| -> u64 {
            files
                .iter()
                .filter(|(name, _)| is_copied(name) == is_done)
                .map(|(_, (size, _))| size)
                .sum()
        };
        let (mut done_bytes, mut remaining_bytes) = (count_bytes(true), count_bytes(false));
        report_progress(done_bytes, remaining_bytes);
        let count_file = Mutex::new(|size: u64| {
            (done_bytes, remaining_bytes) = (done_bytes + size, remaining_bytes - size);
            report_progress(done_bytes, remaining_bytes);
        });
        let marker_path = self.destination.join(INCOMPLETE_RESTORE_NAME);
        let checked_files = CheckedFiles::open(&marker_path)
            .with_operation(|| format!("read {}", marker_path.display()))?;
        let results = map_on_threads(
            &files,
            COPY_THREAD_COUNT,
            |&(name, &(size, modification_time))| {
                let key = (name.clone(), size, modification_time);
                let copy = || {
                    if !is_copied(name) {
                        let frames = self.copy_file(name, modification_time)?;
                        checked_files.add_file(&key, &frames)?;
                        count_file.lock().expect("no report panics")(size);
                        Ok(frames)
                    } else if let Some(frames) = checked_files.earlier.get(&key) {
                        Ok(frames.clone())
                    } else {
                        check_file(&self.destination, name)
                    }
                };
                copy().with_operation(|| format!("copy {}", self.source.join(name).display()))
            },
        )?;
        self.disk.sync_directory()?;
        let log_files = files
            .iter()
            .zip(results)
            .filter(|((name, _), _)| IntactFrames::is_log_file(name));
        Ok(log_files.map(|(_, frames)| frames).collect())
    }

    /// Returns the frames of the file, if it is an intact log file.
    fn copy_file(
        &self,
        name: &str,
        modification_time: SystemTime,
    ) -> io::Result<Option<IntactFrames>> {
        let file = self.disk.create_file(name)?;
        let copier = CopyingReader {
            source: File::open(self.source.join(name))?,
            destination: &file,
            unsynced_bytes: 0,
        };
        let mut input = BufReader::with_capacity(BUFFER_BYTES, copier);
        let frames = if IntactFrames::is_log_file(name) {
            IntactFrames::read_from(name, &mut input)?
        } else {
            None
        };
        io::copy(&mut input, &mut io::sink())?;
        file.sync_all()?;
        file.set_modified(modification_time)?;
        Ok(frames)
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

/// Writes to `destination` whatever is read from `source`.
struct CopyingReader<'a> {
    source: File,
    destination: &'a File,
    unsynced_bytes: usize,
}

impl Read for CopyingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.read(buffer)?;
        self.destination.write_all(&buffer[..length])?;
        self.unsynced_bytes += length;
        if self.unsynced_bytes >= SYNC_INTERVAL_BYTES {
            self.unsynced_bytes = 0;
            self.destination.sync_data()?;
        }
        Ok(length)
    }
}

/// A file's name, size and modification time.
type FileVersion = (String, u64, SystemTime);

/// The lines of the marker. They need no fsync: a file without one is checked again.
struct CheckedFiles {
    marker: File,
    earlier: BTreeMap<FileVersion, Option<IntactFrames>>,
}

impl CheckedFiles {
    fn open(path: &Path) -> io::Result<Self> {
        let content = fs::read(path)?;
        let lines = content.split(|&byte| byte == b'\n');
        let mut earlier = BTreeMap::new();
        for (version, frames) in
            lines.filter_map(|line| serde_json::from_slice::<(_, Option<_>)>(line).ok())
        {
            earlier.insert(
                version,
                frames.map(|(positions, byte_count)| IntactFrames {
                    positions,
                    byte_count,
                }),
            );
        }
        Ok(Self {
            marker: File::options()
                .append(true)
                .custom_flags(libc::O_NOFOLLOW)
                .open(path)?,
            earlier,
        })
    }

    fn add_file(&self, version: &FileVersion, frames: &Option<IntactFrames>) -> io::Result<()> {
        let frames = frames
            .as_ref()
            .map(|frames| (&frames.positions, frames.byte_count));
        let line = format!("\n{}", serde_json::to_string(&(version, frames))?);
        (&self.marker).write_all(line.as_bytes())
    }
}

/// Returns the frames of the file `name`, if it is an intact log file.
fn check_file(directory: &Path, name: &str) -> io::Result<Option<IntactFrames>> {
    if !IntactFrames::is_log_file(name) {
        return Ok(None);
    }
    IntactFrames::read_from(
        name,
        &mut BufReader::with_capacity(BUFFER_BYTES, File::open(directory.join(name))?),
    )
}

/// Checks the log files of the store in `directory`. An unreadable one counts as damaged.
pub(super) fn check_log_files(directory: &Path) -> ApiResult<LogFiles> {
    let names = list_files(directory)?
        .into_keys()
        .filter(|name| IntactFrames::is_log_file(name));
    map_on_threads(&Vec::from_iter(names), COPY_THREAD_COUNT, |name| {
        Ok(check_file(directory, name).unwrap_or(None))
    })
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
