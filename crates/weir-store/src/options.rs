//! The sizes that differ between hubs, leaves and tests. None of them changes an answer or the stored format.

use std::time::Duration;

use weir_format::limits::MAX_VERIFICATION_THREAD_COUNT;
use weir_os::threads::get_core_count;

/// Memory and file sizes of a store.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Index entries that start a checkpoint. It bounds memory (about 150 bytes each) and the replay at a restart.
    pub checkpoint_entry_count: usize,
    /// The largest pre-written segment. Sizes start at a 64th of this and double.
    pub max_prewritten_bytes: u32,
    /// The size at which a segment ends although no pre-written one is ready.
    pub max_segment_bytes: u32,
    /// The largest frame buffer that is kept for the next flush.
    pub frame_buffer_bytes: usize,
    /// The decompressed blobs at which popular delta chains start.
    pub base_cache_bytes: usize,
    /// The memory for the Bloom filters, fences and recent pages of the newest index runs. Older runs rely on the page
    /// cache (journal/design/index-memory.md).
    pub index_memory_bytes: usize,
    /// The most threads that one verification uses.
    pub verification_thread_count: usize,
    /// The decoded bytes that justify each of those threads.
    pub verification_thread_bytes: usize,
    /// Whether the store may be far larger than the page cache. It then reads its Bloom filters at a start, and
    /// preloads and paces its reads (I13).
    pub expects_cold_reads: bool,
    /// The most threads on which one verification or scan waits for the disk.
    pub read_thread_count: usize,
    /// The largest stored manifest or chunk list whose references the writer looks up itself. A job scans a larger one.
    pub max_inline_scan_bytes: u32,
    /// The largest stored manifest that the writer reads itself, to publish it after it was deferred.
    pub max_inline_load_bytes: u32,
    /// References that the gate checks in one [`crate::StoreWriter::promote`] call.
    pub promotion_step_size: usize,
    /// Log bytes that one scrub job checks.
    pub scrub_step_bytes: u32,
    /// The time in which the scrub reads as many bytes as the store holds. While the log grows at a constant rate,
    /// however high, a pass takes at most twice this.
    pub scrub_pass_duration: Duration,
    /// The smallest blob that a leaf does not store again when its own write comes back in its feed.
    pub min_omitted_bytes: usize,
    /// Whether each flush syncs [`crate::END_MARKER_NAME`]. A hub syncs its position file instead.
    pub syncs_end_marker: bool,
}

impl StoreOptions {
    /// Sizes for a hub, which has a machine to itself.
    pub fn for_hub() -> Self {
        Self {
            checkpoint_entry_count: 256 << 10,
            max_prewritten_bytes: 32 << 20,
            max_segment_bytes: 256 << 20,
            frame_buffer_bytes: 8 << 20,
            base_cache_bytes: 64 << 20,
            index_memory_bytes: 192 << 20,
            verification_thread_count: get_core_count().min(MAX_VERIFICATION_THREAD_COUNT),
            verification_thread_bytes: 2 << 20,
            expects_cold_reads: true,
            read_thread_count: 32,
            max_inline_scan_bytes: 4 << 10,
            max_inline_load_bytes: 64 << 10,
            promotion_step_size: 4096,
            scrub_step_bytes: 4 << 20,
            scrub_pass_duration: Duration::from_secs(3 * 24 * 3600),
            min_omitted_bytes: 4 << 10,
            syncs_end_marker: false,
        }
    }

    /// Sizes for a leaf, of which one machine runs a hundred.
    pub fn for_leaf() -> Self {
        Self {
            checkpoint_entry_count: 16 << 10,
            max_prewritten_bytes: 4 << 20,
            frame_buffer_bytes: 256 << 10,
            base_cache_bytes: 6 << 20,
            expects_cold_reads: false,
            read_thread_count: 1,
            max_inline_scan_bytes: u32::MAX,
            max_inline_load_bytes: u32::MAX,
            scrub_step_bytes: 1 << 20,
            scrub_pass_duration: Duration::MAX,
            syncs_end_marker: true,
            ..Self::for_hub()
        }
    }

    /// Sizes at which a few commits reach every checkpoint, merge and segment boundary.
    pub fn for_simulation() -> Self {
        Self {
            checkpoint_entry_count: 48,
            max_prewritten_bytes: 8 << 10,
            max_segment_bytes: 16 << 10,
            frame_buffer_bytes: 2 << 10,
            base_cache_bytes: 2 << 10,
            index_memory_bytes: 192 << 10,
            // Threads would make the order of disk operations, and so a seed's run, vary.
            verification_thread_count: 1,
            verification_thread_bytes: 2 << 20,
            expects_cold_reads: true,
            read_thread_count: 1,
            max_inline_scan_bytes: 192,
            max_inline_load_bytes: 256,
            promotion_step_size: 16,
            scrub_step_bytes: 8 << 10,
            scrub_pass_duration: Duration::from_secs(60),
            min_omitted_bytes: 64,
            syncs_end_marker: true,
        }
    }
}
