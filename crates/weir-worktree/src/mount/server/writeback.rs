//! Collects the stores that processes have made through mappings. The server learns of one only when its page is
//! written back, and `syncfs` on FUSE queues those requests without waiting for them.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::mounting::run_isolated;

/// After this time only the queued pages are awaited, so that a process that never stops storing blocks no command.
const SYNC_DURATION: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_micros(50);

/// Counts the requests that write pages back.
#[derive(Default)]
pub(super) struct Writebacks {
    pub started_count: AtomicU64,
    pub finished_count: AtomicU64,
}

impl Writebacks {
    /// Returns once the dirty pages of the mount at `root` are in their backing files, or fails with `ETIMEDOUT`.
    pub(super) fn collect_dirty_pages(&self, root: &Path) -> io::Result<()> {
        let start_time = Instant::now();
        let mut should_sync = true;
        loop {
            let finished_count = self.finished_count.load(Ordering::SeqCst);
            let root = root.to_owned();
            run_isolated(move || {
                let root = File::open(root)?;
                if should_sync {
                    rustix::fs::syncfs(&root)?;
                }
                // Requests are read in order, so after this one each earlier one is with some thread.
                Ok(rustix::fs::fstatfs(&root).map(drop)?)
            })?;
            wait_for_reader_threads(start_time)?;
            if self.started_count.load(Ordering::SeqCst) == finished_count {
                return Ok(());
            }
            wait_for_next_poll(start_time)?;
            should_sync = start_time.elapsed() < SYNC_DURATION;
        }
    }
}

fn wait_for_next_poll(start_time: Instant) -> io::Result<()> {
    if start_time.elapsed() > TIMEOUT {
        return Err(rustix::io::Errno::TIMEDOUT.into());
    }
    std::thread::sleep(POLL_INTERVAL);
    Ok(())
}

/// Returns once each of fuser's threads has been seen asleep, and so has counted the request that it had read.
fn wait_for_reader_threads(start_time: Instant) -> io::Result<()> {
    for thread in fs::read_dir("/proc/self/task")? {
        let path = thread?.path().join("stat");
        while let Ok(stat) = fs::read_to_string(&path)
            && stat.contains(" (fuser-")
            && !stat.contains(") S ")
        {
            wait_for_next_poll(start_time)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_writeback_is_awaited() {
        let writebacks = Writebacks::default();
        writebacks.started_count.store(1, Ordering::SeqCst);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(1500));
                writebacks.finished_count.store(1, Ordering::SeqCst);
            });
            writebacks.collect_dirty_pages(Path::new("/proc")).unwrap();
            assert_eq!(writebacks.finished_count.load(Ordering::SeqCst), 1);
        });
    }
}
