//! The end of the log: where the next frame goes, the flush that writes it, and pre-written segments.
//!
//! An fdatasync that changes no file size and allocates no block skips the file system's journal. So segments are
//! filled with zeros ahead of time, but only while frames are small: for large ones it would halve the bandwidth.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::end_marker::EndMarker;
use super::reservation::SummaryReservation;
use super::segments::{PAGE_BYTES, make_failure, make_write_error, sync_summary_file};
use super::{Entry, FlushWitness, Frame, FrameCopy, LogCursor, Part, Segments, TailCondition};
use crate::{StoreError, StoreOptions};

/// The mean frame size above which the transfer, not the journal, dominates a flush.
const MAX_PREWRITTEN_FRAME_BYTES: usize = 64 << 10;
/// A short-lived process that flushes fewer times than this never pre-writes.
const MIN_PREWRITTEN_FLUSH_COUNT: u64 = 8;
/// Zeros are synced in pieces of this size, so that the log's fsync never queues behind a long writeback.
const PREWRITE_SYNC_BYTES: u32 = 512 << 10;
/// Zeros are written a page at a time. The page cache keeps a larger write as one folio, all of which every later
/// flush then dirties (journal/design/write-path.md).
const PREWRITE_PIECE_BYTES: u32 = 4 << 10;

/// The writer's view of the end of the log.
#[derive(Debug)]
pub(crate) struct Tail {
    segments: Arc<Segments>,
    /// Where the next frame goes.
    cursor: LogCursor,
    /// Whether the files of the cursor's segment are known to exist durably.
    is_created: bool,
    prewritten_bytes: u32,
    /// A pre-written segment after the cursor's, with its size.
    spare: Option<(u32, u32)>,
    last_segment: u32,
    next_spare_bytes: u32,
    mean_frame_bytes: usize,
    flush_count: u64,
    max_prewritten_bytes: u32,
    max_segment_bytes: u32,
    buffer: Arc<FrameBuffer>,
    reservation: Arc<Mutex<SummaryReservation>>,
    end_marker: Arc<EndMarker>,
    pub(crate) witness: Option<Arc<dyn FlushWitness>>,
}

impl Tail {
    /// Durably removes everything after `cursor` that is not a zero, but for the sign of a lost frame. The log continues there, or in a new segment
    /// if that file is damaged.
    pub(crate) fn open(
        segments: Arc<Segments>,
        mut cursor: LogCursor,
        condition: TailCondition,
        end_marker: Arc<EndMarker>,
        options: &StoreOptions,
    ) -> io::Result<Self> {
        let later_segments = segments.list()?.split_off(&(cursor.segment + 1));
        later_segments
            .iter()
            .try_for_each(|&segment| segments.remove(segment))?;
        if !later_segments.is_empty() {
            segments.disk.sync_directory()?;
        }
        let mut is_created = true;
        for part in Part::ALL {
            let size = segments.get_size(cursor.segment, part)?;
            let mut offset = u64::from(cursor.get_offset(part));
            if part == Part::Log && condition == TailCondition::Unreadable {
                // Truncating within a page reads it.
                offset = offset.next_multiple_of(PAGE_BYTES.into());
            }
            is_created &= size > 0;
            if size > offset && (condition != TailCondition::Clean || part == Part::Summary) {
                let file = segments.open(cursor.segment, part)?;
                if part == Part::Log && condition == TailCondition::Lost {
                    // Until the next frame overwrites it, this byte shows the loss to a start without the end marker.
                    match file.write_all_at(&[u8::MAX], offset) {
                        Err(error) if error.kind() == io::ErrorKind::StorageFull => {}
                        result => result?,
                    }
                    offset += 1;
                }
                file.set_size(offset)?;
                match part {
                    Part::Log => file.sync_data()?,
                    Part::Summary => sync_summary_file(&*file)?,
                }
            }
        }
        let is_truncated =
            segments.get_size(cursor.segment, Part::Log)? < cursor.get_offset(Part::Log).into();
        // A write past the end of a truncated file would hide from the next start that it lacks records.
        if is_truncated || condition == TailCondition::Unreadable {
            cursor = LogCursor::at_segment_start(cursor.segment + 1, cursor.position);
            is_created = false;
        }
        if condition == TailCondition::Unreadable {
            // The gap reports a possible loss. It exceeds what the page can hold, should that become readable again.
            cursor.position += u64::from(PAGE_BYTES);
        }
        let reservation =
            SummaryReservation::new(cursor.segment, cursor.get_offset(Part::Summary), options);
        Ok(Self {
            reservation: Arc::new(Mutex::new(reservation)),
            end_marker,
            witness: None,
            cursor,
            is_created,
            prewritten_bytes: segments.get_size(cursor.segment, Part::Log)? as u32,
            segments,
            spare: None,
            last_segment: cursor.segment,
            next_spare_bytes: (options.max_prewritten_bytes / 64).max(2 << 10),
            mean_frame_bytes: 0,
            flush_count: 0,
            max_prewritten_bytes: options.max_prewritten_bytes,
            max_segment_bytes: options.max_segment_bytes,
            buffer: Arc::new(FrameBuffer {
                bytes: Mutex::default(),
                max_bytes: options.frame_buffer_bytes,
            }),
        })
    }

    /// Returns where the next frame goes.
    pub(crate) fn get_cursor(&self) -> LogCursor {
        self.cursor
    }

    /// Chooses the segment for a frame of about `frame_bytes`.
    pub(crate) fn reserve_frame(&mut self, frame_bytes: usize) {
        self.mean_frame_bytes = (7 * self.mean_frame_bytes + frame_bytes) / 8;
        self.flush_count += 1;
        let offset = self.cursor.get_offset(Part::Log);
        let is_exhausted = offset as usize + frame_bytes > self.prewritten_bytes as usize;
        let (segment, prewritten_bytes) = match self.spare.take_if(|_| is_exhausted) {
            Some(spare) => spare,
            None if offset >= self.max_segment_bytes && is_exhausted => {
                (self.allocate_segment(), 0)
            }
            None => return,
        };
        self.cursor = LogCursor::at_segment_start(segment, self.cursor.position);
        self.prewritten_bytes = prewritten_bytes;
        self.is_created = prewritten_bytes > 0;
    }

    /// Returns the job that writes `entries` at the cursor. A retry must pass the same entries, so that the bytes
    /// that a failed attempt left are overwritten with themselves.
    pub(crate) fn create_flush_job(&self, entries: Vec<Entry<Bytes>>) -> FlushJob {
        FlushJob {
            segments: self.segments.clone(),
            start: self.cursor,
            is_created: self.is_created,
            prewritten_bytes: self.prewritten_bytes,
            entries,
            buffer: self.buffer.clone(),
            reservation: self.reservation.clone(),
            end_marker: self.end_marker.clone(),
            witness: self.witness.clone(),
        }
    }

    /// Durably writes the entries of `copy` at the cursor.
    pub(crate) fn write_frame_copy(&self, copy: &FrameCopy) -> Result<(), StoreError> {
        let (frame, log_bytes) = Frame::relocate(self.cursor, copy)?;
        self.create_flush_job(Vec::new())
            .write_frame(&frame, &log_bytes)
    }

    /// Moves past a durable frame.
    pub(crate) fn advance(&mut self, frame: &Frame) {
        self.cursor = frame.header.get_end();
        self.is_created = true;
    }

    /// Returns the job that pre-writes the next segment, if one is needed. Only one may run at a time.
    pub(crate) fn poll_prewrite_job(&mut self) -> Option<PrewriteJob> {
        let is_needed = self.spare.is_none()
            && self.max_prewritten_bytes > 0
            && self.flush_count >= MIN_PREWRITTEN_FLUSH_COUNT
            && self.mean_frame_bytes < MAX_PREWRITTEN_FRAME_BYTES
            && self.cursor.get_offset(Part::Log) >= self.prewritten_bytes / 4;
        is_needed.then(|| PrewriteJob {
            segments: self.segments.clone(),
            segment: self.allocate_segment(),
            size_bytes: self.next_spare_bytes,
        })
    }

    /// Takes the segment that `job` wrote. If the log has passed it meanwhile, returns it for removal.
    pub(crate) fn add_spare(&mut self, job: &PrewriteJob) -> Option<u32> {
        if job.segment < self.cursor.segment {
            return Some(job.segment);
        }
        self.spare = Some((job.segment, job.size_bytes));
        self.next_spare_bytes = (2 * job.size_bytes).min(self.max_prewritten_bytes);
        None
    }

    fn allocate_segment(&mut self) -> u32 {
        self.last_segment += 1;
        self.last_segment
    }
}

/// The memory of the last frame, unless it was large. A new buffer would cost a page fault for every 4 KiB.
#[derive(Debug)]
struct FrameBuffer {
    bytes: Mutex<Vec<u8>>,
    max_bytes: usize,
}

/// One group commit: a write and an fdatasync of everything that was staged.
#[derive(Debug)]
pub struct FlushJob {
    segments: Arc<Segments>,
    start: LogCursor,
    is_created: bool,
    prewritten_bytes: u32,
    entries: Vec<Entry<Bytes>>,
    buffer: Arc<FrameBuffer>,
    reservation: Arc<Mutex<SummaryReservation>>,
    end_marker: Arc<EndMarker>,
    witness: Option<Arc<dyn FlushWitness>>,
}

/// The input of [`crate::StoreWriter::finish_flush`].
#[derive(Debug)]
pub struct FlushResult(pub(crate) Result<(Frame, Vec<Entry<super::BatchSummary>>), StoreError>);

impl FlushJob {
    /// Writes and fsyncs. It blocks, so an event loop runs it on another thread.
    pub fn run(self) -> FlushResult {
        let buffer = std::mem::take(&mut *self.buffer.bytes.lock());
        let (frame, log_bytes) = Frame::build(self.start, &self.entries, buffer);
        let result = self.write_frame(&frame, &log_bytes);
        if log_bytes.capacity() <= self.buffer.max_bytes {
            *self.buffer.bytes.lock() = log_bytes;
        }
        FlushResult(result.and_then(|()| frame.parse_entries().map(|entries| (frame, entries))))
    }

    fn write_frame(&self, frame: &Frame, log_bytes: &[u8]) -> Result<(), StoreError> {
        let segment = self.start.segment;
        let make_write_error = |error| make_write_error(segment, error);
        let end_position = frame.header.get_end().position;
        let mut reservation = self.reservation.lock();
        reservation.enter_segment(&self.segments, segment, self.prewritten_bytes)?;
        let open_file = |part| {
            self.segments
                .open_or_create(segment, part)
                .map_err(make_write_error)
        };
        let (log_file, summary_file) = (open_file(Part::Log)?, open_file(Part::Summary)?);
        if !self.is_created {
            let result = self.segments.disk.sync_directory();
            result.map_err(|error| make_failure("fsync the directory of", segment, error))?;
        }
        self.end_marker
            .prepare_file(&*self.segments.disk, self.start.position)
            .map_err(make_write_error)?;
        reservation.reserve_frame(&*summary_file, frame)?;
        log_file
            .write_all_at(log_bytes, self.start.get_offset(Part::Log).into())
            .map_err(make_write_error)?;
        if let Some(witness) = &self.witness {
            witness.begin_frame(self.start.position..end_position, log_bytes);
        }
        // The kernel may have dropped the pages of a failed fsync, so even `ENOSPC` is not retried here.
        log_file
            .sync_data()
            .map_err(|error| make_failure("fsync", segment, error))?;
        // The next start reads the file that has the name.
        let is_replaced = log_file.is_replaced();
        if is_replaced.map_err(|error| make_failure("stat", segment, error))? {
            let error = io::Error::other(
                "another program has replaced its file; exclude .weir from tools that edit files",
            );
            return Err(make_failure("append to", segment, error));
        }
        frame
            .write_summary(&self.segments)
            .map_err(make_write_error)?;
        self.end_marker.record_position(end_position)?;
        let result = self
            .witness
            .as_ref()
            .map(|witness| witness.finish_frame(end_position));
        result
            .unwrap_or(Ok(()))
            .map_err(|error| StoreError::Failed {
                reason: error.to_string(),
            })
    }
}

/// Creates a segment whose log file is full of zeros, with as much space reserved for its summaries.
#[derive(Debug)]
pub(crate) struct PrewriteJob {
    segments: Arc<Segments>,
    segment: u32,
    size_bytes: u32,
}

impl PrewriteJob {
    pub(crate) fn run(&self) -> Result<(), StoreError> {
        self.write_files().map_err(|error| {
            // If the removal fails too, scans skip the segment, which has no frame.
            let _ = self.segments.remove(self.segment);
            StoreError::from_io("pre-write a log segment", &error)
        })
    }

    fn write_files(&self) -> io::Result<()> {
        let disk = &self.segments.disk;
        let file = disk.create(&Part::Log.format_name(self.segment))?;
        for offset in (0..self.size_bytes).step_by(PREWRITE_PIECE_BYTES as usize) {
            let end = (offset + PREWRITE_PIECE_BYTES).min(self.size_bytes);
            file.write_all_at(
                &[0; PREWRITE_PIECE_BYTES as usize][..(end - offset) as usize],
                offset.into(),
            )?;
            if end == self.size_bytes || end.is_multiple_of(PREWRITE_SYNC_BYTES) {
                file.sync_data()?;
            }
        }
        let summary_file = disk.create(&Part::Summary.format_name(self.segment))?;
        summary_file.reserve(self.size_bytes.into())?;
        summary_file.sync_data()?;
        disk.sync_directory()
    }
}
