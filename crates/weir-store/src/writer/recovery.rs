//! Opens a store: loads the checkpoint, and replays the log after it (I3, I5).

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use super::maintenance::Maintenance;
use super::scrub::scrub_reported_frames;
use super::upgrade::{add_visible_hash, upgrade_index};
use super::{StoreWriter, publish, visibility};
use crate::checkpoint::{CHECKPOINT_NAME, Checkpoint, TEMPORARY_CHECKPOINT_NAME};
use crate::disk::{Access, Disk};
use crate::format_file::{check_format, check_restore_finished, write_format};
use crate::gate::Gate;
use crate::index::{Layers, Run};
use crate::log::{
    EndMarker, Entry, Frame, LogCursor, LogScanner, Part, Segments, Tail, TailCondition,
};
use crate::store::State;
use crate::{FlushWitness, FrameCopy, RecoveryReport, Store, StoreError, StoreOptions};

/// A replay checkpoints only when it is this many times over due, so an ordinary restart writes no run.
const MAX_REPLAYED_CHECKPOINT_COUNT: usize = 4;
/// The records of a replay whose lookups are preloaded together.
const PRELOADED_RECORD_COUNT: usize = 2048;

impl StoreWriter {
    /// Creates or recovers the store on `disk`. The caller holds the lock that keeps other processes out.
    ///
    /// On return, every manifest that was ever visible here is visible, unless the report counts lost entries or the
    /// store [has an unreadable deferral](StoreWriter::has_unreadable_deferral).
    pub fn open(
        disk: Arc<dyn Disk>,
        options: StoreOptions,
    ) -> Result<(Self, RecoveryReport), StoreError> {
        Self::open_with_progress(disk, options, &mut |_, _| {})
    }

    /// Like [`StoreWriter::open`]. While it rebuilds the index, it calls `report_progress` with the bytes of summaries
    /// that it has read and has yet to read.
    pub fn open_with_progress(
        disk: Arc<dyn Disk>,
        options: StoreOptions,
        report_progress: &mut dyn FnMut(u64, u64),
    ) -> Result<(Self, RecoveryReport), StoreError> {
        check_restore_finished(&*disk)?;
        let is_new = !check_format(&*disk)?;
        if is_new {
            write_format(&*disk)?;
        } else {
            // The last process may have created a segment or renamed a checkpoint without this sync.
            disk.sync_directory().map_err(make_recovery_error)?;
        }
        let segments = Arc::new(Segments::new(disk));
        let checkpoint = Checkpoint::read(&*segments.disk);
        let checkpoint_position = checkpoint
            .as_ref()
            .map_or(0, |checkpoint| checkpoint.checkpoint_state.cursor.position);
        let (end_marker, marked_position) =
            EndMarker::read(&*segments.disk, options.syncs_end_marker)?;
        let end_position = marked_position.max(checkpoint_position);
        let add_lost_tail = |(mut writer, mut report): (Self, RecoveryReport)| {
            report.lost_entry_count += end_position.saturating_sub(writer.last_position);
            writer.has_lost_entries = report.lost_entry_count > 0;
            (writer, report)
        };
        let needs_upgrade = checkpoint
            .as_ref()
            .is_some_and(|checkpoint| checkpoint.is_version_1);
        if let Some(store) =
            checkpoint.and_then(|checkpoint| load_checkpoint(&segments, checkpoint, &options))
        {
            remove_unused_files(&store, true).map_err(make_recovery_error)?;
            match Self::replay_log(store, end_marker.clone(), needs_upgrade, |_| {}) {
                // The index is damaged.
                Err(StoreError::Failed { .. }) => {}
                result => return result.map(add_lost_tail),
            }
        }
        let store = Store::new(segments, options, State::default(), Gate::new());
        let had_index = remove_unused_files(&store, false).map_err(make_recovery_error)?;
        let total_bytes =
            count_summary_bytes(&store.shared.segments).map_err(make_recovery_error)?;
        let (writer, report) = Self::replay_log(store, end_marker, false, |done_bytes| {
            report_progress(done_bytes, total_bytes.saturating_sub(done_bytes))
        })
        .map(add_lost_tail)?;
        Ok((
            writer,
            RecoveryReport {
                is_new,
                is_index_rebuilt: had_index,
                ..report
            },
        ))
    }

    /// Makes every later flush wait for `witness`.
    pub fn set_witness(&mut self, witness: Arc<dyn FlushWitness>) {
        self.tail.witness = Some(witness);
    }

    /// Appends `copy`, which must start at the end of the log, and closes the store. The next start replays it.
    pub fn restore_frame(self, copy: &FrameCopy) -> Result<(), StoreError> {
        assert_eq!(copy.positions.start, self.last_position);
        self.tail.write_frame_copy(copy)
    }

    fn replay_log(
        store: Store,
        end_marker: Arc<EndMarker>,
        needs_upgrade: bool,
        mut report_progress: impl FnMut(u64),
    ) -> Result<(Self, RecoveryReport), StoreError> {
        let segments = &store.shared.segments;
        let start = store.shared.state.read().checkpoint_state.cursor;
        let mut maintenance = Maintenance::new(&store);
        if add_visible_hash(&store)? {
            maintenance.request_checkpoint();
        }
        if needs_upgrade {
            upgrade_index(&store)?;
            maintenance.request_checkpoint();
        }
        preload_replay(&store, start);
        let mut scanner = LogScanner::new(segments, start);
        promote_all(&store)?;
        let mut position = start.position;
        while let Some(scanned) = scanner.read_next()? {
            store.record_skipped_entries(position..scanned.frame.header.start.position);
            position = scanner.cursor.position;
            if let Some(log_bytes) = &scanned.log_bytes {
                let is_proven_durable = scanner.has_next_header()?;
                restore_summary(
                    segments,
                    &scanned.frame,
                    (!is_proven_durable).then_some(log_bytes),
                )
                .map_err(make_recovery_error)?;
            }
            publish::publish_frame(
                &store,
                &scanned.frame,
                &scanned.frame.parse_entries()?,
                Vec::new(),
            )?;
            promote_all(&store)?;
            maintenance.count_flush();
            let summary_bytes = store.shared.state.read().checkpoint_state.summary_bytes;
            report_progress(summary_bytes);
            if maintenance.count_due_checkpoints(&store) >= MAX_REPLAYED_CHECKPOINT_COUNT {
                // On a full disk the index stays in memory, and the store still serves reads.
                maintenance
                    .run_jobs(&store, None)
                    .or_else(|_| store.check_failure())?;
            }
        }
        let replayed_entry_count =
            scanner.cursor.position - start.position - scanner.lost_entry_count;
        let torn_tail_bytes = scanner.torn_tail_bytes;
        // Only the marker distinguishes a torn write from the loss of a durable frame.
        let may_have_lost_tail = torn_tail_bytes > 0 && end_marker.was_destroyed();
        let tail_condition = if may_have_lost_tail {
            TailCondition::Unreadable
        } else if end_marker.get_initial_position() > Some(scanner.cursor.position) {
            scanner.get_tail_condition().max(TailCondition::Lost)
        } else {
            scanner.get_tail_condition()
        };
        // The truncation may remove the frame, so the marker reports that loss to the next start.
        let marked_position = position + u64::from(may_have_lost_tail);
        if marked_position > start.position {
            end_marker
                .record_replay(&*segments.disk, marked_position)
                .map_err(make_recovery_error)?;
        }
        let tail = Tail::open(
            segments.clone(),
            scanner.cursor,
            tail_condition,
            end_marker,
            &store.shared.options,
        )
        .map_err(make_recovery_error)?;
        let cursor = tail.get_cursor();
        join_streams(&store)?;
        let last_sequences = {
            let checkpoint_state = &mut store.shared.state.write().checkpoint_state;
            checkpoint_state.cursor = cursor;
            checkpoint_state.streams.clone()
        };
        store.record_skipped_entries(position..cursor.position);
        let lost_entry_count = store.load_loss();
        let missing_artifact_count = store.find_missing_data()?;
        // The report is a hint, so only a failure of the store prevents the start.
        scrub_reported_frames(&store).or_else(|_| store.check_failure())?;
        let writer = Self {
            store: store.clone(),
            tail,
            maintenance,
            staged: VecDeque::new(),
            staged_bytes: 0,
            flush_bytes: 0,
            is_next_flush_enlarged: false,
            small_flush_duration: None,
            last_sequences,
            last_position: cursor.position,
            notes: store.shared.state.read().checkpoint_state.notes.clone(),
            frame_entry_count: 0,
            is_flushing: false,
            has_lost_entries: lost_entry_count > 0,
        };
        Ok((
            writer,
            RecoveryReport {
                replayed_entry_count,
                torn_tail_bytes,
                lost_entry_count,
                missing_artifact_count,
                ..Default::default()
            },
        ))
    }
}

/// Reads concurrently the index pages that the replay from `start` would read one at a time. It stops once a
/// group of records finds all its pages cached. The replay meets any error again.
fn preload_replay(store: &Store, start: LogCursor) {
    if store.shared.options.read_thread_count == 1 {
        return;
    }
    let mut scanner = LogScanner::new(&store.shared.segments, start);
    loop {
        let (mut entries, mut record_count) = (Vec::new(), 0);
        while record_count < PRELOADED_RECORD_COUNT
            && let Ok(Some(scanned)) = scanner.read_next()
        {
            for entry in scanned.frame.parse_entries().unwrap_or_default() {
                record_count += Entry::get_records(&entry).len();
                entries.push(entry);
            }
        }
        if !store.preload_entries(&entries) {
            return;
        }
    }
}

fn count_summary_bytes(segments: &Segments) -> io::Result<u64> {
    segments
        .list()?
        .into_iter()
        .map(|segment| segments.get_size(segment, Part::Summary))
        .sum()
}

/// Returns `None` if a run is missing or damaged, or if the log ends before the checkpoint.
fn load_checkpoint(
    segments: &Arc<Segments>,
    checkpoint: Checkpoint,
    options: &StoreOptions,
) -> Option<Store> {
    let cursor = checkpoint.checkpoint_state.cursor;
    let reaches_cursor = |part| {
        segments
            .get_size(cursor.segment, part)
            .is_ok_and(|size| size >= cursor.get_offset(part).into())
    };
    if !Part::ALL.into_iter().any(reaches_cursor) {
        return None;
    }
    let runs = (checkpoint.run_numbers.iter())
        .map(|&number| Run::open(&*segments.disk, number, Access::Random).ok());
    let layers = Arc::new(Layers::from_runs(runs.collect::<Option<_>>()?, options).ok()?);
    let gate = Gate::restore(&checkpoint.gate_snapshot).ok()?;
    let state = State {
        layers,
        checkpoint_state: checkpoint.checkpoint_state,
        ..State::default()
    };
    let store = Store::new(segments.clone(), options.clone(), state, gate);
    store.shared.damaged.write().extend(checkpoint.damaged);
    Some(store)
}

/// Removes the index files that `store` does not use, and returns whether there were any.
fn remove_unused_files(store: &Store, uses_checkpoint: bool) -> io::Result<bool> {
    let disk = &store.shared.segments.disk;
    let layers = store.shared.state.read().layers.clone();
    let mut names = disk.list()?;
    names.retain(|name| match Run::parse_name(name) {
        Some(number) => !layers.runs.iter().any(|run| run.number() == number),
        None => name == TEMPORARY_CHECKPOINT_NAME || (name == CHECKPOINT_NAME && !uses_checkpoint),
    });
    names.iter().try_for_each(|name| disk.remove(name))?;
    if !names.is_empty() {
        // Run numbers are used again, so an old checkpoint must not come back after a power loss.
        disk.sync_directory()?;
    }
    Ok(!names.is_empty())
}

/// Writes the summary of a frame that has none. `unsynced_log_bytes` is the frame, if its fsync may not have returned.
fn restore_summary(
    segments: &Segments,
    frame: &Frame,
    unsynced_log_bytes: Option<&bytes::Bytes>,
) -> io::Result<()> {
    if let Some(log_bytes) = unsynced_log_bytes {
        // After a failed fsync the page cache holds bytes that it considers clean. Writing them again makes them
        // dirty, so that this fsync means what it says.
        let extent = frame.header.get_extent(Part::Log);
        let file = segments.open(extent.segment, Part::Log)?;
        file.write_all_at(log_bytes, extent.offset.into())?;
        file.sync_data()?;
    }
    match frame.write_summary(segments) {
        // The file system did not keep the reservation, or the file was damaged. The scrub writes it when there is space.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
        result => result.map(drop),
    }
}

/// Extends each stream over the batches that follow a gap, if a replacement has filled that gap.
fn join_streams(store: &Store) -> Result<(), StoreError> {
    for (origin, mut sequence) in store.get_vector().iter() {
        while store.get_batch_position(origin, sequence + 1)?.is_some() {
            sequence += 1;
        }
        store
            .shared
            .state
            .write()
            .checkpoint_state
            .streams
            .advance(origin, sequence);
    }
    Ok(())
}

fn promote_all(store: &Store) -> Result<(), StoreError> {
    visibility::promote_until_idle(store)?;
    // Opening without it could hide a manifest that was visible (P3).
    store.find_stalled_promotion().map_or(Ok(()), |reference| {
        Err(make_recovery_error(io::Error::other(format!(
            "{reference} cannot be read"
        ))))
    })
}

fn make_recovery_error(error: io::Error) -> StoreError {
    StoreError::from_io("recover the store", &error)
}
