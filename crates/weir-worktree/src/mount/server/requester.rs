//! What `/proc` tells about the thread that waits for a request.

use std::fs;
use std::time::{Duration, Instant};

/// How long a thread that has sent a request may take to block.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
const BLOCK_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// A thread id, or 0 if the thread is outside the server's PID namespace.
#[derive(Clone, Copy)]
pub(super) struct Requester(pub u32);

impl Requester {
    pub(super) fn is_known(self) -> bool {
        self.0 != 0
    }

    /// Returns the number of the system call in which the thread waits, if this process may read that.
    pub(super) fn read_system_call(self) -> Option<libc::c_long> {
        let deadline = Instant::now() + BLOCK_TIMEOUT;
        loop {
            let text = fs::read_to_string(format!("/proc/{}/syscall", self.0)).ok()?;
            if !text.starts_with("running") || Instant::now() > deadline {
                return text.split(' ').next()?.parse().ok();
            }
            std::thread::sleep(BLOCK_POLL_INTERVAL);
        }
    }

    pub(super) fn is_being_killed(self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).unwrap_or_default();
        // Any fatal signal makes SIGKILL pending in each thread.
        status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("SigPnd:")?.trim(), 16).ok())
            .is_some_and(|signals| signals & (1 << (libc::SIGKILL - 1)) != 0)
    }
}
