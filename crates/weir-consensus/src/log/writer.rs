//! The jobs that write the log file, one at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use weir_store::disk::{Disk, DiskFile};

use super::Log;
use super::file::{LOG_FILE_NAME, encode_first_frame, encode_update_frame};
use crate::{Options, Output, Time};

const TEMPORARY_FILE_NAME: &str = "tip-log.new";
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Zeros are written a page at a time, because a flush would dirty the whole folio of a larger write.
const PAGE_BYTES: usize = 4096;

/// How much of a log differs from its file. Of two changes, the lesser covers both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LogChange {
    Everything,
    /// The hard state, and any entries after this index.
    After(u64),
}

/// A write and fsync of the log file.
#[derive(Debug)]
pub struct FlushJob {
    frame: Vec<u8>,
    target: Target,
}

#[derive(Debug)]
enum Target {
    Append(OpenFile),
    Replace {
        disk: Arc<dyn Disk>,
        size_bytes: usize,
    },
}

/// The outcome of a [`FlushJob`].
#[derive(Debug)]
pub struct FlushResult(io::Result<OpenFile>);

#[derive(Debug)]
struct OpenFile {
    file: Arc<dyn DiskFile>,
    /// Where the next frame goes.
    offset: usize,
    size_bytes: usize,
}

impl FlushJob {
    /// Does the work, which blocks on the disk.
    pub fn run(self) -> FlushResult {
        FlushResult(match self.target {
            Target::Append(file) => file.append_frame(&self.frame),
            Target::Replace { disk, size_bytes } => replace_file(&*disk, &self.frame, size_bytes),
        })
    }
}

impl OpenFile {
    fn append_frame(mut self, frame: &[u8]) -> io::Result<Self> {
        self.file.write_all_at(frame, self.offset as u64)?;
        self.file.sync_data()?;
        self.offset += frame.len();
        Ok(self)
    }
}

/// The file is filled with zeros, so that appends allocate nothing, and their fsyncs skip the file system's journal.
fn replace_file(disk: &dyn Disk, frame: &[u8], size_bytes: usize) -> io::Result<OpenFile> {
    let file = disk.create(TEMPORARY_FILE_NAME)?;
    for offset in (0..size_bytes).step_by(PAGE_BYTES) {
        let length = PAGE_BYTES.min(size_bytes - offset);
        file.write_all_at(&[0; PAGE_BYTES][..length], offset as u64)?;
    }
    let empty_file = OpenFile {
        file,
        offset: 0,
        size_bytes,
    };
    let file = empty_file.append_frame(frame)?;
    disk.rename(TEMPORARY_FILE_NAME, LOG_FILE_NAME)?;
    disk.sync_directory()?;
    Ok(file)
}

pub(crate) struct LogWriter {
    disk: Arc<dyn Disk>,
    /// `None` after a start or a failure, when the page cache may hold bytes that no fsync will write. The next flush
    /// then replaces the file.
    file: Option<OpenFile>,
    is_running: bool,
    /// When the first job since the last successful one was started.
    start_time: Option<Time>,
    retry_time: Time,
    error: Option<String>,
}

impl LogWriter {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            file: None,
            is_running: false,
            start_time: None,
            retry_time: Time::ZERO,
            error: None,
        }
    }

    pub(crate) fn can_start_flush(&self, now: Time) -> bool {
        !self.is_running && now >= self.retry_time
    }

    /// Returns since when a flush has been running or failing.
    pub(crate) fn get_start_time(&self) -> Option<Time> {
        self.start_time
    }

    pub(crate) fn get_error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    /// Returns the job that makes `log` durable.
    pub(crate) fn start_flush(
        &mut self,
        now: Time,
        options: &Options,
        log: &Log,
        change: LogChange,
    ) -> FlushJob {
        assert!(self.can_start_flush(now));
        self.is_running = true;
        self.start_time.get_or_insert(now);
        if let (Some(file), LogChange::After(index)) = (self.file.take(), change) {
            let frame = encode_update_frame(log, index, file.offset);
            if file.offset + frame.len() <= file.size_bytes {
                let target = Target::Append(file);
                return FlushJob { frame, target };
            }
        }
        let frame = encode_first_frame(log, &options.name);
        // The space grows with the snapshot, so that the cost of compaction for each entry is constant.
        let target = Target::Replace {
            disk: self.disk.clone(),
            size_bytes: frame.len() + options.tuning.log_file_bytes.max(frame.len()),
        };
        FlushJob { frame, target }
    }

    /// Returns whether the flush succeeded.
    pub(crate) fn finish_flush(
        &mut self,
        now: Time,
        result: FlushResult,
        outputs: &mut Vec<Output>,
    ) -> bool {
        self.is_running = false;
        match result.0 {
            Ok(file) => {
                self.start_time = None;
                self.file = Some(file);
                if self.error.take().is_some() {
                    outputs.push(Output::make_info(format!(
                        "{LOG_FILE_NAME} is writable again"
                    )));
                }
            }
            Err(error) => {
                self.retry_time = now + RETRY_DELAY;
                if self.error.replace(error.to_string()).is_none() {
                    let message = format!("cannot write {LOG_FILE_NAME}, retrying: {error}");
                    outputs.push(Output::make_warning(message));
                }
            }
        }
        self.error.is_none()
    }
}
