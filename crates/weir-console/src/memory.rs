//! Returning freed memory to the system. glibc keeps what a large clone or commit used, and a machine may run a
//! hundred daemons. journal/design/command-line.md has the figures.

use std::time::{Duration, Instant};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Less growth than this is not worth the page faults that follow a trim.
const MIN_GROWTH_PAGE_COUNT: u64 = 256;
/// Worker threads and pending syncs release their memory some seconds after the work, so one trim is not enough.
const TRIM_COUNT: u32 = 4;
/// A trim delays the threads that allocate meanwhile, and a hub is never idle, so it trims only after this much growth.
const MIN_HUB_GROWTH_PAGE_COUNT: u64 = 65_536;
/// glibc's own limit on two cores.
#[cfg(target_env = "gnu")]
const MIN_DAEMON_ARENA_COUNT: usize = 16;

/// Makes a hub return large buffers as it frees them. Call it before any thread starts.
/// journal/design/deferred-set.md has the figures.
pub fn configure_hub_allocator() {
    // SAFETY: `mallopt` has no preconditions.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
        // Fast bins are merged all at once, which stalls a thread for over 100 ms after a large promotion.
        libc::mallopt(libc::M_MXFAST, 0);
        // By default each thread of a burst gets an arena, up to eight for each core of the machine, and what one
        // frees no other can use (journal/design/soak.md).
        let arena_count = weir_os::threads::get_core_count();
        libc::mallopt(libc::M_ARENA_MAX, arena_count as libc::c_int);
    }
}

/// Gives a git server the settings of a hub, and one arena. Its threads take turns to fill one cache, and an arena of
/// each would keep what the others evict (journal/design/git-server.md). Call it before any thread starts.
pub fn configure_git_server_allocator() {
    configure_hub_allocator();
    // SAFETY: `mallopt` has no preconditions.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Returns what a burst has left free in the heaps of a hub's many threads (journal/design/soak.md). It never ends.
pub async fn trim_hub_heap() {
    let mut least_page_count = u64::MAX;
    while let Some(page_count) = read_anonymous_page_count() {
        least_page_count = least_page_count.min(page_count);
        // The burst usually ends meanwhile.
        tokio::time::sleep(CHECK_INTERVAL).await;
        if page_count - least_page_count > MIN_HUB_GROWTH_PAGE_COUNT {
            let _ = tokio::task::spawn_blocking(trim_heap).await;
            least_page_count = u64::MAX;
        }
    }
}

fn trim_heap() {
    // SAFETY: `malloc_trim` has no preconditions, and releases only memory that is free.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Trims the heap of an idle daemon once it has grown.
pub struct HeapTrimmer {
    next_check_time: Instant,
    trimmed_page_count: u64,
    remaining_trim_count: u32,
}

impl HeapTrimmer {
    /// Also configures the allocator, so call it before the leaf is opened.
    pub fn start() -> Self {
        // `malloc_trim` does not release the top of a thread's arena. `free` does, above a threshold that glibc
        // raises to 64 MiB unless it is set. Setting it freezes the mmap threshold, which must then exceed a chunk.
        // SAFETY: `mallopt` has no preconditions.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 20);
            libc::mallopt(libc::M_MMAP_THRESHOLD, 16 << 20);
            // A busy daemon is never trimmed, and each of glibc's eight arenas for each core keeps what its largest
            // command used (journal/design/many-trees.md).
            let arena_count = weir_os::threads::get_core_count().max(MIN_DAEMON_ARENA_COUNT);
            libc::mallopt(libc::M_ARENA_MAX, arena_count as libc::c_int);
        }
        HeapTrimmer {
            next_check_time: Instant::now() + CHECK_INTERVAL,
            trimmed_page_count: 0,
            remaining_trim_count: 0,
        }
    }

    /// Makes the next checks trim, after memory was freed.
    pub fn schedule_trim(&mut self) {
        self.remaining_trim_count = TRIM_COUNT;
    }

    /// Call this periodically while no command is running.
    pub fn trim_if_grown(&mut self) {
        if Instant::now() < self.next_check_time {
            return;
        }
        self.next_check_time = Instant::now() + CHECK_INTERVAL;
        if read_anonymous_page_count() > Some(self.trimmed_page_count + MIN_GROWTH_PAGE_COUNT) {
            self.remaining_trim_count = TRIM_COUNT;
        }
        if self.remaining_trim_count > 0 {
            trim_heap();
            self.remaining_trim_count -= 1;
            self.trimmed_page_count = read_anonymous_page_count().unwrap_or(0);
        }
    }
}

fn read_anonymous_page_count() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut fields = text
        .split(' ')
        .skip(1)
        .map(|field| field.parse::<u64>().ok());
    let resident_count = fields.next()??;
    let file_backed_count = fields.next()??;
    resident_count.checked_sub(file_backed_count)
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use std::sync::Barrier;

    const CHILD_VARIABLE: &str = "WEIR_TEST_COUNT_ARENAS";

    /// glibc fixes its limit once a process has a few threads, so the test repeats itself in a process of its own.
    #[test]
    fn a_burst_of_threads_leaves_a_hub_one_arena_for_each_core() {
        let core_count = weir_os::threads::get_core_count().max(2);
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            super::configure_hub_allocator();
            let barrier = Barrier::new(3 * core_count);
            std::thread::scope(|scope| {
                for _ in 0..3 * core_count {
                    scope.spawn(|| (std::hint::black_box(vec![1_u8; 4096]), barrier.wait()));
                }
            });
            // SAFETY: `malloc_stats` has no preconditions. It prints each arena to stderr.
            return unsafe { libc::malloc_stats() };
        }
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .arg("a_burst_of_threads_leaves_a_hub_one_arena_for_each_core")
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        let arena_count = String::from_utf8_lossy(&output.stderr)
            .matches("Arena ")
            .count();
        assert!(
            (1..=core_count).contains(&arena_count),
            "{arena_count} arenas"
        );
    }
}
