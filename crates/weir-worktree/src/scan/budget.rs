//! Bounds the memory that a sandbox's paths take in the daemon, whatever their number and length (I17).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Error, Result};

/// How many times a command holds each path: in the scan, the changes, the manifest and the result.
const PATH_COPY_COUNT: u64 = 4;
/// What each of those copies takes beside the path.
const PATH_OVERHEAD_BYTES: u64 = 64;

/// What the threads of one scan may still keep. It has no limit unless the calling thread has a sandbox's budget.
pub(super) struct ScanBudget {
    limit_bytes: Option<u64>,
    used_bytes: AtomicU64,
}

impl ScanBudget {
    pub(super) fn new() -> Self {
        Self {
            limit_bytes: weir_gitdir::get_remaining_budget(),
            used_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn charge_path(&self, path: &[u8]) -> Result<()> {
        let Some(limit_bytes) = self.limit_bytes else {
            return Ok(());
        };
        let byte_count = (path.len() as u64 + PATH_OVERHEAD_BYTES) * PATH_COPY_COUNT;
        match self.used_bytes.fetch_add(byte_count, Relaxed) + byte_count <= limit_bytes {
            true => Ok(()),
            false => Err(Error::TooManyPaths),
        }
    }

    /// Charges the scan's result to the calling thread's command, which keeps it while other commands of the tree scan.
    pub(super) fn finish(self) -> Result<()> {
        weir_gitdir::charge_memory(self.used_bytes.into_inner() / 2)
            .map_err(|_| Error::TooManyPaths)
    }
}

/// Returns the greatest length of a message that lists paths, for the calling thread.
pub(crate) fn get_max_listing_bytes() -> u64 {
    // A short path takes several times its encoded length.
    weir_gitdir::get_remaining_budget()
        .map_or(u64::MAX, |byte_count| byte_count / (2 * PATH_COPY_COUNT))
}
