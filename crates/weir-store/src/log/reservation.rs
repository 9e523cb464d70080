//! Reserves disk space for a summary before its frame is written.
//!
//! A summary is not synced, so a power loss can drop it after its manifests were visible. Recovery must then show them
//! (P3) and write the summary again, even on a full disk. The reservation is durable first, so that write cannot fail.

use std::io;

use super::segments::{make_failure, make_write_error, sync_summary_file};
use super::{Frame, Part, Segments};
use crate::disk::DiskFile;
use crate::{StoreError, StoreOptions};

/// The space that is durably reserved in the summary file of the last segment.
#[derive(Debug)]
pub(super) struct SummaryReservation {
    segment: u32,
    used_bytes: u32,
    reserved_bytes: u32,
    /// A reservation doubles, within these steps. Each one costs a flush a second fsync.
    min_step_bytes: u32,
    max_step_bytes: u32,
}

impl SummaryReservation {
    /// Counts nothing as reserved: the last process may have ended between a reservation and its fsync.
    pub(super) fn new(segment: u32, used_bytes: u32, options: &StoreOptions) -> Self {
        let max_step_bytes = options
            .max_prewritten_bytes
            .max(options.max_segment_bytes / 64);
        Self {
            segment,
            used_bytes,
            reserved_bytes: 0,
            min_step_bytes: max_step_bytes / 16,
            max_step_bytes,
        }
    }

    /// If `segment` is a new one, with `reserved_bytes` reserved already, releases the unused space of the last.
    pub(super) fn enter_segment(
        &mut self,
        segments: &Segments,
        segment: u32,
        reserved_bytes: u32,
    ) -> Result<(), StoreError> {
        if segment == self.segment {
            return Ok(());
        }
        let result = segments
            .open(self.segment, Part::Summary)
            .and_then(|file| file.set_size(self.used_bytes.into()));
        // The scrub restores a file that is gone.
        if let Some(error) = result
            .err()
            .filter(|error| error.kind() != io::ErrorKind::NotFound)
        {
            return Err(make_write_error(self.segment, error));
        }
        self.segment = segment;
        self.used_bytes = 0;
        self.reserved_bytes = reserved_bytes;
        Ok(())
    }

    /// Makes sure that `file` has durable space for the summary of `frame`.
    pub(super) fn reserve_frame(
        &mut self,
        file: &dyn DiskFile,
        frame: &Frame,
    ) -> Result<(), StoreError> {
        let end = frame.header.get_end().get_offset(Part::Summary);
        if end > self.reserved_bytes {
            let reserve = |size_bytes: u32| file.reserve(size_bytes.into()).map(|()| size_bytes);
            let result = match reserve(end + end.clamp(self.min_step_bytes, self.max_step_bytes)) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => reserve(end),
                result => result,
            };
            let size_bytes = result.map_err(|error| make_write_error(self.segment, error))?;
            sync_summary_file(file)
                .map_err(|error| make_failure("fsync the summary of", self.segment, error))?;
            self.reserved_bytes = size_bytes;
        }
        self.used_bytes = end;
        Ok(())
    }
}
