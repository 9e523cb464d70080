//! Opening a store in a directory of the file system.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use weir_store::disk::{Disk, FileDisk, OverlayDisk};
use weir_store::{RecoveryReport, StoreOptions, StoreWriter};
use weir_sync::{ErrorCode, SyncError};

use crate::error::{IoContext, NodeError};
use crate::files::create_private_directory;

/// The note that names the repository of a store.
const REPOSITORY_NOTE: &str = "repository";

/// How long a killed predecessor may take to release its lock and its port.
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Creates `directory` if needed, and takes a kernel lock on it that lasts until the result is dropped.
/// Waits up to `timeout` for another holder.
pub fn lock_directory(directory: &Path, timeout: Duration) -> Result<File, NodeError> {
    let lock = || {
        create_private_directory(directory)?;
        let file = File::open(directory)?;
        let deadline = Instant::now() + timeout;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(RELEASE_POLL_INTERVAL);
                }
                Err(TryLockError::WouldBlock) => {
                    return Err(io::Error::new(
                        io::ErrorKind::ResourceBusy,
                        "another process is using it",
                    ));
                }
            }
        }
    };
    lock().with_operation(|| format!("lock the directory {}", directory.display()))
}

/// Creates or recovers the store of `repository` in `directory`. The caller holds the lock.
///
/// Another repository's store is refused: a node would replicate it, and nothing can be removed again.
pub(crate) fn open_store(
    directory: &Path,
    repository: &str,
    options: StoreOptions,
    report_progress: impl FnMut(u64, u64),
) -> Result<(StoreWriter, RecoveryReport), NodeError> {
    let disk = FileDisk::open(directory);
    recover_store(disk, directory, repository, options, report_progress)
}

/// As [`open_store`], but every write stays in memory.
pub(crate) fn open_read_only_store(
    directory: &Path,
    repository: &str,
    options: StoreOptions,
) -> Result<(StoreWriter, RecoveryReport), NodeError> {
    let disk = FileDisk::open_read_only(directory).and_then(|disk| OverlayDisk::open(&disk));
    recover_store(disk, directory, repository, options, |_, _| {})
}

fn recover_store(
    disk: std::io::Result<impl Disk + 'static>,
    directory: &Path,
    repository: &str,
    options: StoreOptions,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<(StoreWriter, RecoveryReport), NodeError> {
    let start_time = Instant::now();
    let disk = disk.with_operation(|| format!("open {}", directory.display()))?;
    let (mut writer, report) = StoreWriter::open_with_progress(
        Arc::new(disk),
        randomize_thresholds(options),
        &mut report_progress,
    )?;
    match writer.store().get_metadata(REPOSITORY_NOTE) {
        Some(actual) if actual != repository.as_bytes() => {
            let (directory, actual) = (directory.display(), String::from_utf8_lossy(&actual));
            let message = format!(
                "{directory} holds repository {actual}, but the configuration names {repository}"
            );
            return Err(SyncError::new(ErrorCode::WrongRepository, message).into());
        }
        Some(_) => {}
        None => {
            writer.set_metadata(REPOSITORY_NOTE, repository.to_owned().into())?;
            writer.flush()?;
        }
    }
    tracing::info!(
        directory = %directory.display(),
        seconds = start_time.elapsed().as_secs_f64(),
        report.is_new,
        report.is_index_rebuilt,
        report.replayed_entry_count,
        report.torn_tail_bytes,
        report.lost_entry_count,
        "opened the store"
    );
    Ok((writer, report))
}

/// Every node receives the same log, so with equal thresholds all would checkpoint, merge and pre-write in the same
/// instant: 30 leaves on one disk, and every hub that could confirm a push (journal/design/synchronized-maintenance.md).
fn randomize_thresholds(options: StoreOptions) -> StoreOptions {
    let (entry_count, byte_count) = (options.checkpoint_entry_count, options.max_prewritten_bytes);
    StoreOptions {
        checkpoint_entry_count: rand::random_range(entry_count / 2..=entry_count),
        max_prewritten_bytes: rand::random_range(byte_count / 2..=byte_count),
        ..options
    }
}
