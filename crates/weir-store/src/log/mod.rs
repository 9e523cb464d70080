//! The append-only log, which is the source of truth. docs/internals/storage.md specifies the bytes.
//!
//! One flush writes one frame to a segment's `.log` file. After the fsync returns, it appends the frame's summary
//! (the frame without blob content) to the segment's `.summary` file. A summary therefore proves that its frame was
//! durable, is a second copy of everything that closure depends on, and is all that a restart needs to read.

mod end_marker;
mod entry;
mod frame;
mod integrity;
mod reservation;
mod scanner;
mod segments;
mod tail;
mod witness;

pub use self::end_marker::END_MARKER_NAME;
pub(crate) use self::end_marker::EndMarker;
pub(crate) use self::entry::{BatchSummary, Entry, RecordSummary};
pub(crate) use self::frame::{Frame, LogCursor, Part};
pub use self::integrity::IntactFrames;
pub(crate) use self::scanner::{LogScanner, TailCondition};
pub use self::segments::read_unless_damaged;
pub(crate) use self::segments::{Segments, is_absence, is_media_error, sync_summary_file};
pub use self::tail::{FlushJob, FlushResult};
pub(crate) use self::tail::{PrewriteJob, Tail};
pub use self::witness::{FlushWitness, FrameCopy};

/// The address of bytes in a segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub segment: u32,
    pub offset: u32,
    pub length: u32,
}

impl Extent {
    /// Returns the offset after the last byte.
    pub(crate) fn get_end(self) -> u32 {
        self.offset + self.length
    }
}
