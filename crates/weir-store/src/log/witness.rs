//! Lets another file record each frame while the log is being synced (journal/design/concurrent-position.md).

use std::fmt::Debug;
use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::LogPosition;

/// Records, outside the store, how far its log has been durable.
pub trait FlushWitness: Debug + Send + Sync {
    /// Takes a frame that has been written and is about to be synced, with the positions before and after it. It must
    /// not wait for the disk. [`crate::StoreWriter::restore_frame`] takes such a frame.
    fn begin_frame(&self, positions: Range<LogPosition>, frame: &[u8]);

    /// Returns once it is durably recorded that the log has reached `position`, the end of the last frame. No node
    /// shows that frame before, and an error fails the store.
    fn finish_frame(&self, position: LogPosition) -> io::Result<()>;
}

/// A frame from [`FlushWitness::begin_frame`] that a power loss may have dropped from the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrameCopy {
    /// The positions before and after it.
    pub positions: Range<LogPosition>,
    /// Its header and payload.
    pub bytes: Bytes,
}
