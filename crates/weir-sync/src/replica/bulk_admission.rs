//! Which flushes take bulk data. Small pushes share the log with it, and so its fsyncs (journal/large-pushes.md).

use weir_format::Lane;

/// After this many flushes in a row without a small batch, bulk data is staged while a flush runs.
const QUIET_FLUSH_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct BulkAdmission {
    staged_bulk_bytes: usize,
    has_staged_small_batch: bool,
    is_flushing: bool,
    last_flush_had_bulk: bool,
    /// For how many more flushes small batches are expected.
    remaining_shared_count: u32,
}

impl BulkAdmission {
    /// Among small pushes, bulk data joins only a flush that starts at once. Those that have waited for one bulk
    /// flush then get a flush of their own.
    pub(super) fn has_room(&self, max_bytes: usize) -> bool {
        let delays_small_batch =
            self.is_flushing || (self.has_staged_small_batch && self.last_flush_had_bulk);
        self.staged_bulk_bytes < max_bytes
            && (self.remaining_shared_count == 0 || !delays_small_batch)
    }

    pub(super) fn has_staged_bulk(&self) -> bool {
        self.staged_bulk_bytes > 0
    }

    pub(super) fn record_batch(&mut self, lane: Lane, byte_count: usize) {
        match lane {
            Lane::Bulk => self.staged_bulk_bytes += byte_count,
            Lane::Small => {
                self.has_staged_small_batch = true;
                self.remaining_shared_count = QUIET_FLUSH_COUNT;
            }
        }
    }

    pub(super) fn begin_flush(&mut self) {
        *self = Self {
            is_flushing: true,
            last_flush_had_bulk: self.has_staged_bulk(),
            remaining_shared_count: self.remaining_shared_count.saturating_sub(1),
            ..Self::default()
        };
    }

    pub(super) fn finish_flush(&mut self) {
        self.is_flushing = false;
    }
}
