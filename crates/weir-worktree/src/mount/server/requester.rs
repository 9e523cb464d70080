//! What `/proc` tells about the thread that waits for a request.

use std::fs;

/// A thread id, or 0 if the thread is outside the server's PID namespace.
#[derive(Clone, Copy)]
pub(super) struct Requester(pub u32);

impl Requester {
    pub(super) fn is_being_killed(self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0)).unwrap_or_default();
        // Any fatal signal makes SIGKILL pending in each thread.
        status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("SigPnd:")?.trim(), 16).ok())
            .is_some_and(|signals| signals & (1 << (libc::SIGKILL - 1)) != 0)
    }
}
