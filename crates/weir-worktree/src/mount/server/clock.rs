//! The clock of file times. The kernel's is coarse, so a time from `clock_gettime` can be later than that of the next
//! write to any file.

use std::io;
use std::os::fd::OwnedFd;

use rustix::fs::{MemfdFlags, Timespec, Timestamps, UTIME_NOW, fstat, futimens, memfd_create};

use super::backing::{NANOSECONDS_PER_SECOND, to_attributes};

const NANOSECONDS_PER_MICROSECOND: i64 = 1000;

pub(super) struct FileClock {
    /// An empty file in memory, whose times the kernel sets.
    file: OwnedFd,
    last_time: i64,
}

impl FileClock {
    pub(super) fn new() -> io::Result<Self> {
        let file = memfd_create("clock", MemfdFlags::CLOEXEC)?;
        Ok(Self { file, last_time: 0 })
    }

    /// Returns the time that a write would get now, in nanoseconds since the Unix epoch. It is at least a microsecond
    /// after the last one, since a directory's size shows its microseconds.
    pub(super) fn read_time(&mut self) -> io::Result<i64> {
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        let times = Timestamps {
            last_access: now,
            last_modification: now,
        };
        futimens(&self.file, &times)?;
        let time = to_attributes(&fstat(&self.file)?).changed;
        let min_time = self.last_time + NANOSECONDS_PER_MICROSECOND;
        let was_set_back = time < min_time - NANOSECONDS_PER_SECOND;
        self.last_time = if was_set_back {
            time
        } else {
            time.max(min_time)
        };
        Ok(self.last_time)
    }
}
