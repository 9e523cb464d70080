//! What the current thread does when a read of a store misses the page cache (I13).
//!
//! The policy belongs to a thread, as the kernel's I/O priority does, so it covers every read below a call.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use super::{DiskFile, Priority};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPolicy {
    /// Reads without checking the cache.
    Wait,
    /// Reads, and counts the misses.
    Count { miss_count: u64 },
    /// Fails with `WouldBlock`.
    Refuse { has_refused: bool },
    /// Reads at `priority`, after `unpaced_count` more misses.
    Pace {
        priority: Priority,
        unpaced_count: usize,
    },
}

thread_local! {
    static POLICY: Cell<ReadPolicy> = const { Cell::new(ReadPolicy::Wait) };
}

impl ReadPolicy {
    pub(crate) fn get_current() -> Self {
        POLICY.get()
    }

    /// Runs `work` under this policy, and also returns the policy's state afterwards.
    pub(crate) fn apply<T>(self, work: impl FnOnce() -> T) -> (T, Self) {
        /// Restores the outer policy, also after a panic, since a pool reuses its threads.
        struct Guard(ReadPolicy);
        impl Drop for Guard {
            fn drop(&mut self) {
                POLICY.set(self.0);
            }
        }
        let _guard = Guard(POLICY.replace(self));
        (work(), POLICY.get())
    }
}

/// Runs `work`, which must only read, and returns `None` if it needed bytes that are not in the page cache.
/// Each such read fails at once with a retryable error.
pub fn try_without_waiting<T>(work: impl FnOnce() -> T) -> Option<T> {
    let initial_policy = ReadPolicy::Refuse { has_refused: false };
    let (output, policy) = initial_policy.apply(work);
    (policy == initial_policy).then_some(output)
}

/// Runs `work`, and returns how many of its reads waited for the disk.
pub fn count_blocking_reads(work: impl FnOnce()) -> u64 {
    match (ReadPolicy::Count { miss_count: 0 }).apply(work).1 {
        ReadPolicy::Count { miss_count } => miss_count,
        policy => unreachable!("a read changed the policy to {policy:?}"),
    }
}

/// Whether the enclosing [`try_without_waiting`] will discard its result.
pub(crate) fn has_refused_read() -> bool {
    POLICY.get() == ReadPolicy::Refuse { has_refused: true }
}

/// Applies the thread's policy to a read of `range` that is about to happen. Its only error is `WouldBlock`.
#[inline]
pub(crate) fn prepare_read(file: &dyn DiskFile, range: Range<u64>) -> io::Result<()> {
    let policy = POLICY.get();
    if policy == ReadPolicy::Wait || file.is_cached(range.clone()) {
        return Ok(());
    }
    check_may_wait()?;
    let mut pacing = Priority::Urgent;
    match policy {
        ReadPolicy::Count { miss_count } => POLICY.set(ReadPolicy::Count {
            miss_count: miss_count + 1,
        }),
        ReadPolicy::Pace {
            priority,
            unpaced_count: 0,
        } => pacing = priority,
        ReadPolicy::Pace {
            priority,
            unpaced_count,
        } => POLICY.set(ReadPolicy::Pace {
            priority,
            unpaced_count: unpaced_count - 1,
        }),
        ReadPolicy::Wait | ReadPolicy::Refuse { .. } => {}
    }
    file.load(range, pacing);
    Ok(())
}

/// Fails with `WouldBlock` inside [`try_without_waiting`].
pub(crate) fn check_may_wait() -> io::Result<()> {
    if matches!(POLICY.get(), ReadPolicy::Refuse { .. }) {
        POLICY.set(ReadPolicy::Refuse { has_refused: true });
        return Err(io::ErrorKind::WouldBlock.into());
    }
    Ok(())
}
