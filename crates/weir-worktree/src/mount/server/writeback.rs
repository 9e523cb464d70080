//! Collects the stores that processes have made through mappings. The server learns of one only when its page is
//! written back, and `syncfs` on FUSE queues those requests without waiting for them.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::mounting::run_isolated;

/// A process that never stops storing delays a command by this much.
const TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_micros(50);

/// Counts the requests that write pages back.
#[derive(Default)]
pub(super) struct Writebacks {
    pub started_count: AtomicU64,
    pub finished_count: AtomicU64,
}

impl Writebacks {
    /// Returns once the dirty pages of the mount at `root` are in their backing files.
    pub(super) fn collect_dirty_pages(&self, root: &Path) -> io::Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            let finished_count = self.finished_count.load(Ordering::SeqCst);
            let root = root.to_owned();
            run_isolated(move || {
                let root = File::open(root)?;
                rustix::fs::syncfs(&root)?;
                // Requests are read in order, so after this one each earlier one is with some thread.
                Ok(rustix::fs::fstatfs(&root).map(drop)?)
            })?;
            wait_for_reader_threads(deadline)?;
            if self.started_count.load(Ordering::SeqCst) == finished_count {
                break;
            }
        }
        Ok(())
    }
}

/// Returns once each of fuser's threads has been seen asleep, and so has counted the request that it had read.
fn wait_for_reader_threads(deadline: Instant) -> io::Result<()> {
    for thread in fs::read_dir("/proc/self/task")? {
        let path = thread?.path().join("stat");
        while let Ok(stat) = fs::read_to_string(&path)
            && stat.contains(" (fuser-")
            && !stat.contains(") S ")
            && Instant::now() < deadline
        {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}
