//! What every command borrows from its caller.

use std::sync::atomic::{AtomicU64, Ordering};

use weir_history::{History, RecordSink};

/// How many files are processed between two progress reports.
const PROGRESS_INTERVAL: u64 = 256;

/// The repository of a working tree, and where a command reports progress.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub history: &'a History,
    /// Receives the artifacts of commits and merges.
    pub sink: &'a dyn RecordSink,
    /// Called from any thread with the finished and the total file count of a long step.
    pub progress: Option<&'a (dyn Fn(u64, u64) + Sync)>,
}

impl Context<'_> {
    /// Returns a function to call once for each of `total_count` files.
    pub(crate) fn start_progress(&self, total_count: usize) -> impl Fn() + Sync {
        let (finished_count, progress) = (AtomicU64::new(0), self.progress);
        move || {
            if let Some(progress) = progress {
                let count = finished_count.fetch_add(1, Ordering::Relaxed) + 1;
                if count.is_multiple_of(PROGRESS_INTERVAL) {
                    progress(count, total_count as u64);
                }
            }
        }
    }
}
