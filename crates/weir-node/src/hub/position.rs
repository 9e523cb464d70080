//! The file outside the data directory in which a hub records how much it has stored (I9).
//!
//! It is replaced durably about once a second. Its header is also overwritten after each flush of the log, without an
//! fsync, so that it reveals the rollback of anything that the hub has shown.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use weir_os::files::allow_absence;
use weir_store::LogPosition;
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
    /// `None` while the position file is absent or has no header.
    current_file: Option<File>,
    /// The file that is about to replace `current_file`.
    next_file: Option<File>,
    is_failing: bool,
}

impl PositionFile {
    /// Also returns the last recorded position. Fails if the next one could not be recorded, because the hub would
    /// then run without protection against a rollback.
    pub(super) fn open(path: &Path) -> Result<(Self, Option<Bytes>), NodeError> {
        check_writable(path)?;
        let content =
            allow_absence(fs::read(path)).with_operation(|| format!("read {}", path.display()))?;
        let mut headers = Headers::default();
        if let Some((log_position, _)) = content.as_deref().and_then(Hub::decode_position_header) {
            headers.min_log_position = log_position;
            // A file that another user has restored may be read-only. It is replaced after the recovery.
            headers.current_file = File::options().write(true).open(path).ok();
        }
        let file = Self {
            path: path.to_owned(),
            headers: Mutex::new(headers),
        };
        Ok((file, content.map(Bytes::from)))
    }

    /// Records that the log is durable up to `log_position`. Call it before the hub shows those entries.
    pub(crate) fn record_log_position(&self, log_position: LogPosition) {
        let mut headers = self.headers.lock();
        headers.log_position = log_position;
        let write_header = |file: &Option<File>, position| match file {
            Some(file) => file.write_all_at(&Hub::encode_position_header(position), 0),
            None => Ok(()),
        };
        let current_position = log_position.max(headers.min_log_position);
        let result = write_header(&headers.current_file, current_position)
            .and(write_header(&headers.next_file, log_position))
            .with_operation(|| format!("write {}", self.path.display()));
        report_first_error(&mut headers.is_failing, result.err());
    }

    /// Replaces the file with `position`. The lock is not held during an fsync, which would delay the log's flushes.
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
        }
        drop(headers);
        drop(deleted_file);
        result
            .and_then(|()| sync_parent_directory(&self.path))
            .with_operation(|| format!("write {}", self.path.display()))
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
        tracing::error!(%error, "cannot record the position; only peers could notice a rollback");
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
        let (file, _) = PositionFile::open(&path).unwrap();
        for (log_position, expected_position) in [(11, 11), (3, 10)] {
            file.record_log_position(log_position);
            assert_eq!(fs::read(&path).unwrap(), build_content(expected_position));
        }
        file.replace_content(&build_content(2)).unwrap();
        assert_eq!(fs::read(&path).unwrap(), build_content(3));
        file.record_log_position(4);
        assert_eq!(fs::read(&path).unwrap(), build_content(4));
    }
}
