//! Reads frames in order, across damage. It writes nothing.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::ops::Deref;

use bytes::Bytes;

use super::frame::{FrameHeader, HEADER_BYTES, MAGIC};
use super::segments::is_absence;
use super::{Extent, Frame, LogCursor, Part, Segments, is_media_error};
use crate::StoreError;
use crate::disk::Disk;

const SEARCH_BLOCK_BYTES: u64 = 256 << 10;

/// A frame, and how it was found.
pub(crate) struct ScannedFrame {
    pub frame: Frame,
    /// The frame's bytes in the log file, if its summary was absent or damaged and was derived from them.
    pub log_bytes: Option<Bytes>,
}

/// What follows the last frame of the log, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TailCondition {
    /// Nothing, or zeros.
    Clean,
    /// An incomplete write, or a bad page in space that no frame used.
    Torn,
    /// What remains of a frame that the end marker shows to have been durable.
    Lost,
    /// A bad page where the next frame would be. It may have been durable, if a power loss dropped its summary.
    /// A start treats an incomplete frame the same way if it cannot read the end marker.
    Unreadable,
}

/// An iterator over the frames after a cursor. It reads the summary of a frame, or else the frame itself.
pub(crate) struct LogScanner<'a, D> {
    segments: &'a Segments<D>,
    /// Listed when the scanner first leaves a segment.
    segment_numbers: Option<BTreeSet<u32>>,
    pub cursor: LogCursor,
    /// Entries that a later frame or a summary header proves durable, and that neither file holds.
    pub lost_entry_count: u64,
    /// When the scanner has ended: the bytes after the cursor, up to the last one that is not zero.
    pub torn_tail_bytes: u64,
    /// What the bad pages since the last frame would mean if the log ended here.
    bad_page_condition: Cell<TailCondition>,
}

impl<'a, 'b, D: Deref<Target = dyn Disk + 'b>> LogScanner<'a, D> {
    pub(crate) fn new(segments: &'a Segments<D>, cursor: LogCursor) -> Self {
        Self {
            segments,
            segment_numbers: None,
            cursor,
            lost_entry_count: 0,
            torn_tail_bytes: 0,
            bad_page_condition: Cell::new(TailCondition::Clean),
        }
    }

    /// Returns the next frame, or `None` if nothing after the cursor is known to have been durable.
    pub(crate) fn read_next(&mut self) -> Result<Option<ScannedFrame>, StoreError> {
        loop {
            if let Some(frame) = self.read_frame()? {
                return Ok(Some(frame));
            }
            let Some(next_cursor) = self.find_next_cursor().map_err(make_read_error)? else {
                return Ok(None);
            };
            // A concurrent writer may have added the frame during the search.
            if let Some(frame) = self.read_frame()? {
                return Ok(Some(frame));
            }
            self.lost_entry_count += next_cursor.position - self.cursor.position;
            self.cursor = next_cursor;
        }
    }

    /// Returns the next frame, unless it extends past `end`.
    pub(crate) fn read_next_before(
        &mut self,
        end: LogCursor,
    ) -> Result<Option<ScannedFrame>, StoreError> {
        let scanned = self.read_next()?;
        if self.cursor.position > end.position {
            return Ok(None);
        }
        Ok(scanned)
    }

    /// Describes what follows the cursor, once the scanner has ended.
    pub(crate) fn get_tail_condition(&self) -> TailCondition {
        match self.bad_page_condition.get() {
            TailCondition::Clean if self.torn_tail_bytes > 0 => TailCondition::Torn,
            condition => condition,
        }
    }

    /// Whether a frame was started at the cursor, which proves that the fsync of the one before it returned.
    pub(crate) fn has_next_header(&self) -> Result<bool, StoreError> {
        Ok(self
            .read_header(self.cursor, Part::Log)
            .map_err(make_read_error)?
            .is_some())
    }

    fn read_frame(&mut self) -> Result<Option<ScannedFrame>, StoreError> {
        let scanned = if let Some((header, summary)) =
            self.read_part(Part::Summary).map_err(make_read_error)?
        {
            ScannedFrame {
                frame: Frame { header, summary },
                log_bytes: None,
            }
        } else if let Some((header, log_bytes)) =
            self.read_part(Part::Log).map_err(make_read_error)?
        {
            ScannedFrame {
                frame: Frame::from_log_bytes(header, &log_bytes)?,
                log_bytes: Some(log_bytes),
            }
        } else {
            return Ok(None);
        };
        self.cursor = scanned.frame.header.get_end();
        self.bad_page_condition.set(TailCondition::Clean);
        Ok(Some(scanned))
    }

    fn read_part(&self, part: Part) -> io::Result<Option<(FrameHeader, Bytes)>> {
        let Some(header) = self.read_header(self.cursor, part)? else {
            return Ok(None);
        };
        let bytes = self.read_extent(part, header.get_extent(part), TailCondition::Unreadable)?;
        Ok(bytes
            .filter(|bytes| header.matches(part, bytes))
            .map(|bytes| (header, bytes)))
    }

    fn read_header(&self, cursor: LogCursor, part: Part) -> io::Result<Option<FrameHeader>> {
        let offset = cursor.get_offset(part);
        let bytes = self.read_extent(
            part,
            Extent {
                segment: cursor.segment,
                offset,
                length: HEADER_BYTES as u32,
            },
            TailCondition::Unreadable,
        )?;
        let header =
            bytes.and_then(|bytes| FrameHeader::parse(&bytes, cursor.segment, part, offset.into()));
        Ok(header.filter(|header| header.start == cursor))
    }

    /// Returns `None` for bytes that do not exist. A bad page of the log file reads as zeros, and means `condition` if no
    /// frame follows. Any other error in that file is passed on: taking it for a torn tail could drop a durable frame.
    fn read_extent(
        &self,
        part: Part,
        extent: Extent,
        condition: TailCondition,
    ) -> io::Result<Option<Bytes>> {
        let result = match self.segments.read(part, extent) {
            Err(error) if part == Part::Log && is_media_error(&error) && !is_absence(&error) => {
                self.segments.read_around_bad_pages(extent)
            }
            result => result.map(|bytes| (bytes, false)),
        };
        match result {
            Ok((bytes, has_bad_page)) => {
                if has_bad_page {
                    self.bad_page_condition
                        .update(|earlier| earlier.max(condition));
                }
                Ok(Some(bytes))
            }
            Err(error)
                if is_absence(&error) || (part == Part::Summary && is_media_error(&error)) =>
            {
                Ok(None)
            }
            Err(error) => {
                let name = part.format_name(extent.segment);
                Err(io::Error::new(
                    error.kind(),
                    format!("{name} at offset {}: {error}", extent.offset),
                ))
            }
        }
    }

    /// Finds where the log continues when there is no readable frame at the cursor.
    fn find_next_cursor(&mut self) -> io::Result<Option<LogCursor>> {
        if let Some(header) = self.read_header(self.cursor, Part::Summary)? {
            return Ok(Some(header.get_end()));
        }
        if self.segment_numbers.is_none() {
            self.segment_numbers = Some(self.segments.list()?);
        }
        if let Some(start) = self.find_later_start(self.cursor)
            && (self.read_header(start, Part::Summary)?.is_some()
                || self.read_header(start, Part::Log)?.is_some())
        {
            return Ok(Some(start));
        }
        self.search_segments()
    }

    /// Returns the start of the segment after that of `cursor`, at the same position.
    fn find_later_start(&self, cursor: LogCursor) -> Option<LogCursor> {
        let segment = self
            .segment_numbers
            .as_ref()?
            .range(cursor.segment + 1..)
            .next()?;
        Some(LogCursor::at_segment_start(*segment, cursor.position))
    }

    /// Searches every byte after the cursor for a frame header, and returns the start of the first.
    fn search_segments(&mut self) -> io::Result<Option<LogCursor>> {
        self.torn_tail_bytes = 0;
        let mut next_start = Some(self.cursor);
        while let Some(start) = next_start {
            next_start = self.find_later_start(start);
            let cursors = [
                self.search_file(start, Part::Log)?,
                self.search_file(start, Part::Summary)?,
            ];
            if let Some(cursor) = cursors
                .into_iter()
                .flatten()
                .min_by_key(|cursor| cursor.position)
            {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    fn search_file(&mut self, start: LogCursor, part: Part) -> io::Result<Option<LogCursor>> {
        let start_offset = u64::from(start.get_offset(part));
        let size = self.segments.get_size(start.segment, part)?;
        let mut written_end = start_offset;
        for offset in (start_offset..size).step_by(SEARCH_BLOCK_BYTES as usize) {
            let length = (size - offset).min(SEARCH_BLOCK_BYTES + HEADER_BYTES as u64) as u32;
            let extent = Extent {
                segment: start.segment,
                offset: offset as u32,
                length,
            };
            let Some(block) = self.read_extent(part, extent, TailCondition::Torn)? else {
                continue;
            };
            if block.iter().fold(0, |bits, byte| bits | byte) == 0 {
                continue;
            }
            written_end = offset
                + block
                    .iter()
                    .rposition(|&byte| byte != 0)
                    .map_or(0, |index| index as u64 + 1);
            let next_cursor = memchr::memmem::find_iter(&block, &MAGIC)
                .filter_map(|index| {
                    FrameHeader::parse(&block[index..], start.segment, part, offset + index as u64)
                })
                .map(|header| header.start)
                .find(|&cursor| cursor != self.cursor && cursor.position >= self.cursor.position);
            if next_cursor.is_some() {
                return Ok(next_cursor);
            }
        }
        if part == Part::Log {
            self.torn_tail_bytes += written_end - start_offset;
        }
        Ok(None)
    }
}

fn make_read_error(error: io::Error) -> StoreError {
    StoreError::from_io("read the log", &error)
}
