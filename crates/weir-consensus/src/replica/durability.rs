//! Holds Raft messages until the state that they attest is durable.

use raft::prelude::Message;

use crate::log::LogChange;

/// Further messages are dropped while a flush hangs. Raft repeats what matters.
const MAX_HELD_MESSAGE_COUNT: usize = 4096;

/// What one flush releases.
#[derive(Default)]
pub(super) struct Batch {
    /// The library's number of the last `Ready` that the flush covers.
    pub(super) ready_number: u64,
    pub(super) messages: Vec<Message>,
    /// Whether the flushed log reaches the hub's lower bound.
    pub(super) reaches_bound: bool,
}

/// The running flush and the next one. All changes that arrive during a flush share the next fsync.
pub(super) struct FlushQueue {
    running: Option<Batch>,
    next: Option<(LogChange, Batch)>,
    has_flushed: bool,
}

impl FlushQueue {
    /// The first flush writes the whole log, since one that was loaded may have been only in the page cache.
    pub(super) fn new() -> Self {
        Self {
            running: None,
            next: Some((LogChange::Everything, Batch::default())),
            has_flushed: false,
        }
    }

    pub(super) fn has_flushed(&self) -> bool {
        self.has_flushed
    }

    pub(super) fn record_change(&mut self, change: LogChange) {
        let (pending, _) = self.next.get_or_insert_with(|| (change, Batch::default()));
        *pending = change.min(*pending);
    }

    /// Records that a snapshot has replaced the log that the running flush writes.
    pub(super) fn record_snapshot(&mut self) {
        self.record_change(LogChange::Everything);
        if let Some(running) = &mut self.running {
            running.reaches_bound = false;
        }
    }

    /// Holds `batch` until every recorded change is durable, or returns it if they already are.
    pub(super) fn hold_batch(&mut self, batch: Batch) -> Option<Batch> {
        let next = self.next.as_mut().map(|(_, next)| next);
        let Some(held) = next.or(self.running.as_mut()) else {
            return Some(batch);
        };
        held.ready_number = held.ready_number.max(batch.ready_number);
        held.reaches_bound |= batch.reaches_bound;
        held.messages.extend(batch.messages);
        held.messages.truncate(MAX_HELD_MESSAGE_COUNT);
        None
    }

    /// Returns what the next flush must write, if anything.
    pub(super) fn start_flush(&mut self) -> Option<LogChange> {
        let (change, batch) = self.next.take()?;
        assert!(self.running.replace(batch).is_none());
        Some(change)
    }

    /// Returns what the flush releases: nothing if it failed, or if it wrote the log of an abandoned group.
    pub(super) fn finish_flush(&mut self, is_durable: bool) -> Option<Batch> {
        let batch = self.running.take()?;
        if is_durable {
            self.has_flushed = true;
            return Some(batch);
        }
        if let Some((_, later)) = self.next.replace((LogChange::Everything, batch)) {
            self.hold_batch(later);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_flush_that_began_before_a_snapshot_reaches_no_bound() {
        for has_snapshot in [false, true] {
            let mut flushes = FlushQueue::new();
            flushes.start_flush().unwrap();
            flushes.hold_batch(Batch {
                reaches_bound: true,
                ..Batch::default()
            });
            if has_snapshot {
                flushes.record_snapshot();
            }
            let batch = flushes.finish_flush(true).unwrap();
            assert_eq!(batch.reaches_bound, !has_snapshot);
        }
    }
}
