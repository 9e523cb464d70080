//! Estimating a peer's latency: the part of a round trip that a smaller credit window does not shorten.
//!
//! The least round trip of a connection does not suffice, since latency can rise while it is open and busy.

use std::time::Duration;

/// A round trip that keeps this fraction of its length behind half the queue is mostly latency.
const MIN_REMAINING_FRACTION: f64 = 0.75;

#[derive(Default)]
pub(super) struct LatencyEstimate {
    latency: Duration,
    /// The sample with which the next one that has at most half its queue is compared.
    reference_queue_bytes: usize,
    reference_round_trip: Duration,
}

impl LatencyEstimate {
    /// Takes the `round_trip` of a probe that was sent behind at most `queue_bytes`, and returns the latency.
    pub(super) fn add_sample(&mut self, queue_bytes: usize, round_trip: Duration) -> Duration {
        let is_halved = 2 * queue_bytes <= self.reference_queue_bytes;
        if is_halved && round_trip >= self.reference_round_trip.mul_f64(MIN_REMAINING_FRACTION) {
            self.latency = self.reference_round_trip;
        }
        if is_halved || queue_bytes >= self.reference_queue_bytes {
            (self.reference_queue_bytes, self.reference_round_trip) = (queue_bytes, round_trip);
        }
        self.latency = self.latency.min(round_trip);
        self.latency
    }
}
