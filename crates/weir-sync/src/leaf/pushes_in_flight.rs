//! The pushes of one lane that the current hub has not answered.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;

const MAX_IN_FLIGHT_COUNT: usize = 1024;
/// The lowest rate at which a hub is expected to take pushes. It extends the timeout of large ones.
const MIN_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Default)]
pub(super) struct PushesInFlight {
    /// The size and the send time of each push, by sequence number.
    pushes: BTreeMap<u64, (usize, Time)>,
    total_bytes: usize,
    /// When the hub last answered, or was given work while it had none.
    progress_time: Time,
}

impl PushesInFlight {
    pub(super) fn has_capacity(&self, window_bytes: usize) -> bool {
        self.total_bytes < window_bytes && self.pushes.len() < MAX_IN_FLIGHT_COUNT
    }

    pub(super) fn begin_push(&mut self, now: Time, sequence: u64, byte_count: usize) {
        if self.pushes.is_empty() {
            self.progress_time = now;
        }
        self.pushes.insert(sequence, (byte_count, now));
        self.total_bytes += byte_count;
    }

    /// Notes the answer to a push, and returns when it was sent.
    pub(super) fn finish_push(&mut self, now: Time, sequence: u64) -> Option<Time> {
        let (byte_count, send_time) = self.pushes.remove(&sequence)?;
        self.total_bytes -= byte_count;
        self.progress_time = now;
        Some(send_time)
    }

    /// Gives up every push, and returns their sequence numbers.
    pub(super) fn take_pushes(&mut self) -> impl Iterator<Item = u64> + use<> {
        std::mem::take(self).pushes.into_keys()
    }

    /// Returns when there will have been no answer for `timeout`, plus the time that the oldest push may take to arrive.
    pub(super) fn get_deadline(&self, timeout: Duration) -> Option<Time> {
        let (_, &(byte_count, _)) = self.pushes.first_key_value()?;
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        Some(self.progress_time + timeout + transfer_time)
    }

    pub(super) fn is_overdue(&self, now: Time, timeout: Duration) -> bool {
        self.get_deadline(timeout)
            .is_some_and(|deadline| now >= deadline)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pushes.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_counts_from_the_last_answer_and_grows_with_the_oldest_push() {
        let second = Duration::from_secs(1);
        let mut pushes = PushesInFlight::default();
        pushes.begin_push(Time::ZERO, 1, 0);
        pushes.begin_push(second, 2, 8_000_000);
        assert!(pushes.is_overdue(second, second));
        assert_eq!(pushes.finish_push(2 * second, 1), Some(Time::ZERO));
        assert!(!pushes.is_overdue(4 * second, second));
        assert!(pushes.is_overdue(5 * second, second));

        assert!(!pushes.has_capacity(8_000_000));
        assert_eq!(Vec::from_iter(pushes.take_pushes()), [2]);
        assert!(pushes.has_capacity(1));
    }
}
