//! The scrub: reads the log, the summaries and the index from the device, a step at a time, to find damage early.

use std::io;
use std::ops::Range;

use weir_format::Reference;

use super::jobs::sync_summary;
use crate::damage_report::take_report;
use crate::disk::Disk;
use crate::index::IndexDamage;
use crate::log::{Entry, Frame, LogCursor, LogScanner, Part, is_media_error};
use crate::{Store, StoreError};

const REQUEST_NAME: &str = "scrub-request";

/// Where the next step starts. A pass covers the log, then the runs in order of their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ScrubPosition {
    Log(LogCursor),
    Index { run_number: u64, offset: u64 },
}

impl ScrubPosition {
    pub(super) const START: Self = Self::Log(LogCursor::START);
}

/// The result of a step.
#[derive(Clone, Copy, Debug)]
pub(super) enum ScrubProgress {
    Advanced(ScrubPosition),
    /// It found the file of [`request_scrub_pass`].
    PassRequested,
}

/// Leaves a file on `disk`, for which the store's node, at its next scrub step, starts a whole pass at the disk's rate.
pub fn request_scrub_pass(disk: &dyn Disk) -> Result<(), StoreError> {
    disk.create(REQUEST_NAME)
        .and_then(|_| disk.sync_directory())
        .map_err(|error| StoreError::from_io("write the scrub request", &error))
}

/// Removes the file of [`request_scrub_pass`], and returns whether it existed.
fn take_request(disk: &dyn Disk) -> io::Result<bool> {
    match disk.get_size(REQUEST_NAME) {
        Ok(_) => disk.remove(REQUEST_NAME).map(|()| true),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error),
    }
}

/// Checks about `scrub_step_bytes` from `position`.
pub(super) fn scrub_step(
    store: &Store,
    position: ScrubPosition,
) -> Result<ScrubProgress, StoreError> {
    scrub_reported_frames(store)?;
    if take_request(&*store.shared.segments.disk)
        .map_err(|error| StoreError::from_io("read the scrub request", &error))?
    {
        return Ok(ScrubProgress::PassRequested);
    }
    let next_position = match position {
        ScrubPosition::Log(cursor) => {
            scrub_log(store, cursor, store.shared.options.scrub_step_bytes)
        }
        ScrubPosition::Index { run_number, offset } => scrub_index(store, run_number, offset),
    };
    next_position.map(ScrubProgress::Advanced)
}

/// Checks the frames that a verification has reported, wherever the pass is.
pub(super) fn scrub_reported_frames(store: &Store) -> Result<(), StoreError> {
    let frames = take_report(&*store.shared.segments.disk)
        .map_err(|error| StoreError::from_io("read the damage report", &error))?;
    for frame in frames {
        scrub_log(store, frame.start, frame.log_bytes)?;
    }
    Ok(())
}

fn scrub_log(
    store: &Store,
    start: LogCursor,
    step_bytes: u32,
) -> Result<ScrubPosition, StoreError> {
    let end = store.shared.state.read().checkpoint_state.cursor;
    let mut scanner = LogScanner::new(&store.shared.segments, start);
    let mut checked_bytes = 0;
    let mut evicted_segment = start.segment;
    evict_cache(store, start, step_bytes)?;
    while scanner.cursor.position < end.position {
        let expected = scanner.cursor;
        let scanned = scanner.read_next_before(end)?;
        let actual = scanned
            .as_ref()
            .map_or(end, |scanned| scanned.frame.header.start);
        if actual.position > expected.position {
            check_lost_frames(store, expected..actual)?;
        }
        let Some(scanned) = scanned else { break };
        let frame = &scanned.frame;
        if frame.header.start.segment != evicted_segment {
            evicted_segment = frame.header.start.segment;
            evict_cache(store, frame.header.start, step_bytes - checked_bytes)?;
        }
        if scanned.log_bytes.is_some() {
            let segments = &store.shared.segments;
            let file = frame
                .write_summary(segments)
                .map_err(|error| StoreError::from_io("repair a summary", &error))?;
            sync_summary(store, &*file)?;
        } else {
            check_frame(store, frame)?;
        }
        checked_bytes += frame.header.get_extent(Part::Log).length;
        if checked_bytes >= step_bytes {
            return Ok(ScrubPosition::Log(scanner.cursor));
        }
    }
    Ok(ScrubPosition::Index {
        run_number: 0,
        offset: 0,
    })
}

/// Makes the next reads of `byte_count` bytes after `cursor` return what the device holds.
fn evict_cache(store: &Store, cursor: LogCursor, byte_count: u32) -> Result<(), StoreError> {
    for part in Part::ALL {
        let Ok(file) = store.shared.segments.open(cursor.segment, part) else {
            continue;
        };
        if part == Part::Summary {
            sync_summary(store, &*file)?;
        }
        let offset = cursor.get_offset(part).into();
        let length = file
            .get_size()
            .unwrap_or(0)
            .saturating_sub(offset)
            .min(byte_count.into());
        // The read of each frame meets any error again, and knows which records it affects.
        let _ = file.read_uncached_at(&mut vec![0; length as usize], offset);
    }
    Ok(())
}

fn check_frame(store: &Store, frame: &Frame) -> Result<(), StoreError> {
    let log_bytes = store
        .shared
        .segments
        .read(Part::Log, frame.header.get_extent(Part::Log));
    if log_bytes.is_ok_and(|bytes| frame.header.matches(Part::Log, &bytes)) {
        return Ok(());
    }
    let entries = frame.parse_entries()?;
    entries
        .iter()
        .flat_map(Entry::get_records)
        .try_for_each(|record| check_artifact(store, record.reference))
}

/// A read records the damage of the copy in use. If that is a later one, the artifact was repaired already.
fn check_artifact(store: &Store, reference: Reference) -> Result<(), StoreError> {
    match store.read_artifact(reference) {
        Ok(_) | Err(StoreError::Damaged(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Records the damaged artifacts and the batches of frames that both files have lost.
fn check_lost_frames(store: &Store, cursors: Range<LogCursor>) -> Result<(), StoreError> {
    let references = store.list_artifacts_in(std::slice::from_ref(&cursors))?;
    references
        .into_iter()
        .try_for_each(|reference| check_artifact(store, reference))?;
    store.record_lost_entries(cursors.start.position..cursors.end.position)
}

fn scrub_index(store: &Store, run_number: u64, offset: u64) -> Result<ScrubPosition, StoreError> {
    let layers = store.shared.state.read().layers.clone();
    let later_runs = layers.runs.iter().filter(|run| run.number() >= run_number);
    let Some(run) = later_runs.min_by_key(|run| run.number()) else {
        return Ok(ScrubPosition::START);
    };
    let (run_number, offset) = (
        run.number(),
        if run.number() == run_number {
            offset
        } else {
            0
        },
    );
    let next_run = ScrubPosition::Index {
        run_number: run_number + 1,
        offset: 0,
    };
    match run.scrub(
        &*store.shared.segments.disk,
        offset,
        store.shared.options.scrub_step_bytes.into(),
    ) {
        Ok(Ok(offset)) if offset < run.get_size() => {
            Ok(ScrubPosition::Index { run_number, offset })
        }
        Ok(Ok(_)) => Ok(next_run),
        Ok(Err(damage)) => Err(store.discard_index(damage)),
        // A merge has replaced the run meanwhile.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(next_run),
        Err(error) if is_media_error(&error) => {
            Err(store.discard_index(IndexDamage::at_offset(run_number, offset)))
        }
        Err(error) => Err(StoreError::from_io("scrub the index", &error)),
    }
}
