//! The file outside the data directory in which a hub records how much it has stored (I9).
//!
//! It is replaced durably about once a second. Each flush of the log is also recorded there before it is shown, so
//! that the file reveals any rollback: in a slot that is synced while the log is, or else in the header afterwards.

mod slots;

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use weir_os::files::allow_absence;
use weir_store::{
    FlushWitness, FrameCopy, LogPosition, RecoveryReport, StoreWriter, read_unless_damaged,
};
use weir_sync::{Hub, Release, SharedState};

use self::slots::{encode_slot, get_slot_offset, insert_slots, remove_slots};
use crate::error::{IoContext, NodeError};
use crate::files::{check_writable, replace_private_file, sync_parent_directory};

/// Receives each [`weir_sync::Action::RecordPosition`], for [`write_positions`].
pub(crate) type PositionSink = watch::Sender<Bytes>;

#[derive(Debug)]
pub(crate) struct PositionFile {
    path: PathBuf,
    headers: Mutex<Headers>,
}

/// The open files whose headers follow the log.
#[derive(Debug, Default)]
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
    /// Whether `current_file` has slots, and this process has written it.
    has_slots: bool,
    next_slot_index: usize,
    /// The end of the last frame whose slot is durable.
    slot_position: LogPosition,
}

/// The end of a frame, and its slot.
type SlotWrite = (LogPosition, Vec<u8>);

/// Writes the slots of a position file on a thread of its own, which ends when this is dropped.
#[derive(Debug)]
struct Witness {
    file: Arc<PositionFile>,
    slots: mpsc::Sender<SlotWrite>,
    /// The results of the writes, and how many of them are outstanding.
    results: Mutex<(mpsc::Receiver<io::Result<()>>, usize)>,
}

impl Witness {
    fn start(file: Arc<PositionFile>) -> Result<Self, NodeError> {
        let (slots, slot_receiver) = mpsc::channel::<SlotWrite>();
        let (result_sender, results) = mpsc::channel();
        let thread_file = file.clone();
        let write_slots = move || {
            for (position, slot) in slot_receiver {
                // The receiver is gone only if the store is.
                let _ = result_sender.send(thread_file.write_slot(position, &slot));
            }
        };
        let builder = std::thread::Builder::new().name("weir-position".into());
        builder
            .spawn(write_slots)
            .with_operation(|| "start the thread weir-position".into())?;
        Ok(Self {
            file,
            slots,
            results: Mutex::new((results, 0)),
        })
    }
}

impl FlushWitness for Witness {
    fn begin_frame(&self, positions: Range<LogPosition>, frame: &[u8]) {
        if let Some(slot) = encode_slot(positions.clone(), frame) {
            self.results.lock().1 += 1;
            self.slots
                .send((positions.end, slot))
                .expect("the thread runs until this is dropped");
        }
    }

    fn finish_frame(&self, position: LogPosition) -> io::Result<()> {
        let (results, count) = &mut *self.results.lock();
        let mut results = results.iter().take(std::mem::take(count));
        results
            .try_for_each(|result| result)
            .and_then(|()| self.file.write_headers(position))
            .map_err(|error| {
                io::Error::other(format!(
                    "cannot write {}: {error}",
                    self.file.path.display()
                ))
            })
    }
}

impl PositionFile {
    /// Opens the file and, with `open_store`, the store whose flushes it records from then on. If a power loss has left
    /// the file one frame ahead, that frame is appended to the log. Also returns the last recorded position.
    pub(super) fn open_with_store(
        path: &Path,
        has_run: bool,
        mut open_store: impl FnMut() -> Result<(StoreWriter, RecoveryReport), NodeError>,
    ) -> Result<(Arc<Self>, StoreWriter, RecoveryReport, Option<Bytes>), NodeError> {
        let (file, mut content, copy) = Self::open(path, has_run)?;
        let (mut writer, mut report) = open_store()?;
        let header_position = file.headers.lock().min_log_position;
        // Otherwise the header says that the log has held the frame.
        if let Some(copy) = copy.filter(|copy| copy.positions.end > header_position) {
            if writer.store().get_durable_position() == copy.positions.start
                && !report.is_new
                && report.lost_entry_count == 0
            {
                if let Err(error) = writer.restore_frame(&copy) {
                    tracing::warn!(%error, "cannot restore the last frame of the log from {}", path.display());
                }
                (writer, report) = open_store()?;
            }
            // The hub may have shown the frame, so a log without it counts as rolled back.
            file.headers.lock().min_log_position = copy.positions.end;
            let header = Hub::encode_position_header(copy.positions.end);
            content = content.map(|content| [&header, &content[header.len()..]].concat().into());
        }
        // The previous process may have ended between a flush and its record. A full disk must not prevent the start.
        allow_full_disk(file.write_headers(writer.store().get_durable_position()))
            .with_operation(|| format!("write {}", path.display()))?;
        let file = Arc::new(file);
        writer.set_witness(Arc::new(Witness::start(file.clone())?));
        Ok((file, writer, report, content))
    }

    /// Also returns the last recorded position, and the later copy in the slots. Fails if the next one could not be recorded, because the hub would
    /// then run without protection against a rollback. `has_run` tells whether the hub has started before.
    fn open(
        path: &Path,
        has_run: bool,
    ) -> Result<(Self, Option<Bytes>, Option<FrameCopy>), NodeError> {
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
        let (content, copy) = content.map(remove_slots).unzip();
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
        Ok((file, content.map(Bytes::from), copy.flatten()))
    }

    /// Durably writes the `slot` of the frame that ends at `position`, if the file has slots.
    fn write_slot(&self, position: LogPosition, slot: &[u8]) -> io::Result<()> {
        let mut headers = self.headers.lock();
        if let Some(file) = headers.current_file.as_ref().filter(|_| headers.has_slots) {
            file.write_all_at(slot, get_slot_offset(headers.next_slot_index) as u64)?;
            file.sync_data()?;
            headers.next_slot_index ^= 1;
            headers.slot_position = position;
        }
        Ok(())
    }

    /// Durably records that the log is durable up to `log_position`. The hub may show those entries only after that.
    fn write_headers(&self, log_position: LogPosition) -> io::Result<()> {
        let mut headers = self.headers.lock();
        headers.log_position = log_position;
        let write_header = |file: &File, position, needs_sync: bool| {
            file.write_all_at(&Hub::encode_position_header(position), 0)?;
            if needs_sync { file.sync_data() } else { Ok(()) }
        };
        let current_file = headers
            .current_file
            .as_ref()
            .ok_or(io::ErrorKind::StorageFull)?;
        let is_in_slot = headers.has_slots && headers.slot_position == log_position;
        write_header(
            current_file,
            log_position.max(headers.min_log_position),
            !is_in_slot,
        )?;
        if let Some(next_file) = &headers.next_file {
            write_header(next_file, log_position, true)?;
        }
        if !headers.is_directory_synced {
            sync_parent_directory(&self.path)?;
            headers.is_directory_synced = true;
        }
        Ok(())
    }

    /// Replaces the file with `position`. The lock is not held during its fsyncs, which would delay the log's flushes.
    fn replace_content(&self, position: &[u8], has_slots: bool) -> Result<(), NodeError> {
        let write_content = |file: &mut File| -> io::Result<()> {
            match has_slots {
                true => file.write_all(&insert_slots(position))?,
                false => file.write_all(position)?,
            }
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
            (headers.has_slots, headers.slot_position) = (has_slots, 0);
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
    shared: &SharedState,
) {
    let mut is_failing = false;
    while positions.changed().await.is_ok() {
        let (file, position) = (file.clone(), positions.borrow_and_update().clone());
        // 0.5.0 cannot read a file with slots.
        let has_slots = shared.get_membership().is_finalized_at(Release::PREVIOUS);
        let result =
            tokio::task::spawn_blocking(move || file.replace_content(&position, has_slots)).await;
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
mod power_loss_tests;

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
        let (file, ..) = PositionFile::open(&path, false).unwrap();
        for (log_position, expected_position) in [(11, 11), (3, 10)] {
            file.write_headers(log_position).unwrap();
            assert_eq!(fs::read(&path).unwrap(), build_content(expected_position));
        }
        file.replace_content(&build_content(2), false).unwrap();
        assert_eq!(fs::read(&path).unwrap(), build_content(3));
        file.write_headers(4).unwrap();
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
            let (file, ..) = PositionFile::open(&path, false).unwrap();
            file.write_headers(7).unwrap();
            let content = fs::read(&path).unwrap();
            assert_eq!(Hub::decode_position_header(&content).unwrap().0, 7);
        }
    }

    #[test]
    fn position_is_not_recorded_unless_its_fsync_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let (file, ..) = PositionFile::open(&directory.path().join("hub.position"), false).unwrap();
        // This device accepts a write, and fails an fsync.
        file.headers.lock().current_file = File::options().write(true).open("/dev/null").ok();
        let error = file.write_headers(1).unwrap_err();
        assert!(error.to_string().contains("Invalid argument"), "{error}");
    }

    #[test]
    fn an_unreadable_file_is_ahead_of_every_log() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("hub.position");
        // A read at its offset 0 fails with EIO, as on a bad sector.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        for _ in 0..2 {
            let (_, content, _) = PositionFile::open(&path, false).unwrap();
            assert_eq!(
                content.unwrap(),
                Hub::encode_position_header(LogPosition::MAX)
            );
        }
    }
}
