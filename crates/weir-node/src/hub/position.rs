//! The file outside the data directory in which a hub records how much it has stored (I9).
//!
//! It is replaced durably about once a second. Its header is also overwritten and synced after each flush of the log,
//! so that it reveals the rollback of anything that the hub has shown.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use weir_os::files::allow_absence;
use weir_store::{LogPosition, read_unless_damaged};
use weir_sync::Hub;

use crate::error::{IoContext, NodeError};
use crate::files::{check_writable, replace_private_file, sync_parent_directory};

/// What the driver of a hub needs to keep the position file current.
pub(crate) struct PositionSink {
    pub file: Arc<PositionFile>,
    /// Receives each [`weir_sync::Action::RecordPosition`], for [`write_positions`].
    pub sender: watch::Sender<Bytes>,
}

pub(crate) struct PositionFile {
    path: PathBuf,
    headers: Mutex<Headers>,
}

/// The open files whose headers follow the log.
#[derive(Default)]
struct Headers {
    log_position: LogPosition,
    /// The header at the start. It may reveal a loss, so it is not lowered before the recovered hub replaces the file.
    min_log_position: LogPosition,
    /// `None` if the disk was too full at the start to create the file.
    current_file: Option<File>,
    /// The file that is about to replace `current_file`.
    next_file: Option<File>,
    /// Whether the directory entry of `current_file` is known to be durable.
    is_directory_synced: bool,
}

impl PositionFile {
    /// Also returns the last recorded position. Fails if the next one could not be recorded, because the hub would
    /// then run without protection against a rollback. `has_run` tells whether the hub has started before.
    pub(super) fn open(path: &Path, has_run: bool) -> Result<(Self, Option<Bytes>), NodeError> {
        check_writable(path)?;
        let content = read_unless_damaged(|| allow_absence(fs::read(path)))
            .with_operation(|| format!("read {}", path.display()))?;
        // The first start writes a header, so a file that is absent or empty later has been lost or truncated.
        let content =
            content.filter(|content| !(has_run && content.as_ref().is_none_or(Vec::is_empty)));
        let is_readable = content.is_some();
        if !is_readable {
            tracing::warn!(
                "the position file {} is absent, empty or unreadable, so the hub cannot rule out a rollback",
                path.display()
            );
        }
        // An unreadable file is ahead of every log, so it counts as a loss until the hub has recovered.
        let content =
            content.unwrap_or_else(|| Some(Hub::encode_position_header(LogPosition::MAX)));
        let upgraded_content = Hub::add_position_header(content.as_deref());
        let open_file = || File::options().write(true).open(path);
        let current_file = match open_file() {
            Ok(file) if is_readable && content.as_deref() == Some(&upgraded_content) => Ok(file),
            // The file is absent or unreadable, has no header, or was restored by another user and is read-only.
            _ => replace_private_file(path, |file| file.write_all(&upgraded_content))
                .and_then(|()| open_file()),
        };
        let headers = Headers {
            min_log_position: Hub::decode_position_header(&upgraded_content)
                .map_or(0, |(log_position, _)| log_position),
            current_file: allow_full_disk(current_file)
                .with_operation(|| format!("write {}", path.display()))?,
            ..Headers::default()
        };
        let file = Self {
            path: path.to_owned(),
            headers: Mutex::new(headers),
        };
        Ok((file, content.map(Bytes::from)))
    }

    /// As [`Self::record_log_position`], for a start, which a full disk must not prevent.
    pub(super) fn record_start_position(&self, log_position: LogPosition) -> Result<(), NodeError> {
        allow_full_disk(self.write_headers(log_position))
            .map(drop)
            .with_operation(|| format!("write {}", self.path.display()))
    }

    /// Durably records that the log is durable up to `log_position`. The hub may show those entries only after that.
    pub(crate) fn record_log_position(&self, log_position: LogPosition) -> Result<(), NodeError> {
        self.write_headers(log_position)
            .with_operation(|| format!("write {}", self.path.display()))
    }

    fn write_headers(&self, log_position: LogPosition) -> io::Result<()> {
        let mut headers = self.headers.lock();
        headers.log_position = log_position;
        let write_header = |file: &File, position| {
            file.write_all_at(&Hub::encode_position_header(position), 0)?;
            file.sync_data()
        };
        let current_file = headers
            .current_file
            .as_ref()
            .ok_or(io::ErrorKind::StorageFull)?;
        write_header(current_file, log_position.max(headers.min_log_position))?;
        if let Some(next_file) = &headers.next_file {
            write_header(next_file, log_position)?;
        }
        if !headers.is_directory_synced {
            sync_parent_directory(&self.path)?;
            headers.is_directory_synced = true;
        }
        Ok(())
    }

    /// Replaces the file with `position`. The lock is not held during its fsyncs, which would delay the log's flushes.
    fn replace_content(&self, position: &[u8]) -> Result<(), NodeError> {
        let write_content = |file: &mut File| -> io::Result<()> {
            file.write_all(position)?;
            let mut headers = self.headers.lock();
            file.write_all_at(&Hub::encode_position_header(headers.log_position), 0)?;
            headers.next_file = Some(file.try_clone()?);
            Ok(())
        };
        let result = replace_private_file(&self.path, write_content);
        let mut headers = self.headers.lock();
        let mut deleted_file = headers.next_file.take();
        if result.is_ok() {
            std::mem::swap(&mut headers.current_file, &mut deleted_file);
            headers.min_log_position = 0;
            headers.is_directory_synced = false;
        }
        drop(headers);
        drop(deleted_file);
        result
            .and_then(|()| sync_parent_directory(&self.path))
            .map(|()| self.headers.lock().is_directory_synced = true)
            .with_operation(|| format!("write {}", self.path.display()))
    }
}

fn allow_full_disk<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match result {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(None),
        result => result.map(Some),
    }
}

/// Writes each new position, skipping those that a slow disk lets pass, until the sender is dropped.
pub(super) async fn write_positions(
    file: Arc<PositionFile>,
    mut positions: watch::Receiver<Bytes>,
) {
    let mut is_failing = false;
    while positions.changed().await.is_ok() {
        let (file, position) = (file.clone(), positions.borrow_and_update().clone());
        let result = tokio::task::spawn_blocking(move || file.replace_content(&position)).await;
        report_first_error(&mut is_failing, result.ok().and_then(Result::err));
    }
}

/// Logs `error` unless the previous write failed too.
fn report_first_error(is_failing: &mut bool, error: Option<NodeError>) {
    if let Some(error) = error.as_ref().filter(|_| !*is_failing) {
        tracing::error!(%error, "cannot replace the position file");
    }
    *is_failing = error.is_some();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_follows_the_log_and_is_lowered_only_by_a_replacement() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("hub.position");
        let build_content =
            |position| [&Hub::encode_position_header(position)[..], b"body"].concat();
        fs::write(&path, build_content(10)).unwrap();
        let (file, _) = PositionFile::open(&path, false).unwrap();
        for (log_position, expected_position) in [(11, 11), (3, 10)] {
            file.record_log_position(log_position).unwrap();
            assert_eq!(fs::read(&path).unwrap(), build_content(expected_position));
        }
        file.replace_content(&build_content(2)).unwrap();
        assert_eq!(fs::read(&path).unwrap(), build_content(3));
        file.record_log_position(4).unwrap();
        assert_eq!(fs::read(&path).unwrap(), build_content(4));
    }

    #[test]
    fn absent_empty_or_old_file_records_the_first_flush() {
        for content in [None, Some(&b""[..]), Some(&[0, 5])] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("hub.position");
            if let Some(content) = content {
                fs::write(&path, content).unwrap();
            }
            let (file, _) = PositionFile::open(&path, false).unwrap();
            file.record_log_position(7).unwrap();
            let content = fs::read(&path).unwrap();
            assert_eq!(Hub::decode_position_header(&content).unwrap().0, 7);
        }
    }

    #[test]
    fn position_is_not_recorded_unless_its_fsync_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let (file, _) = PositionFile::open(&directory.path().join("hub.position"), false).unwrap();
        // This device accepts a write, and fails an fsync.
        file.headers.lock().current_file = File::options().write(true).open("/dev/null").ok();
        let error = file.record_log_position(1).unwrap_err();
        assert!(error.to_string().contains("Invalid argument"), "{error}");
    }

    #[test]
    fn an_unreadable_file_is_ahead_of_every_log() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("hub.position");
        // A read at its offset 0 fails with EIO, as on a bad sector.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        for _ in 0..2 {
            let (_, content) = PositionFile::open(&path, false).unwrap();
            assert_eq!(
                content.unwrap(),
                Hub::encode_position_header(LogPosition::MAX)
            );
        }
    }
}
