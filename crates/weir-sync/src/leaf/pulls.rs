//! The pulls of a full replica, which compare vectors.

use std::collections::BTreeMap;

use weir_format::VersionVector;

use crate::Time;

/// The unanswered pulls, by request id.
#[derive(Default)]
pub(super) struct Pulls(BTreeMap<u64, Pull>);

enum Pull {
    Unsent,
    Sent(Time),
    /// The hub's vector, which the leaf's must come to include.
    Waiting(VersionVector),
}

impl Pulls {
    pub(super) fn begin(&mut self, request_id: u64) {
        self.0.insert(request_id, Pull::Unsent);
    }

    pub(super) fn cancel(&mut self, request_id: u64) {
        self.0.remove(&request_id);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Starts every pull again, since the next hub may never have the previous one's vector.
    pub(super) fn reset_hub(&mut self) {
        for pull in self.0.values_mut() {
            *pull = Pull::Unsent;
        }
    }

    /// Returns the pulls to send now.
    pub(super) fn take_unsent(&mut self, now: Time) -> Vec<u64> {
        let mut request_ids = Vec::new();
        for (&request_id, pull) in &mut self.0 {
            if matches!(pull, Pull::Unsent) {
                *pull = Pull::Sent(now);
                request_ids.push(request_id);
            }
        }
        request_ids
    }

    pub(super) fn handle_position(&mut self, request_id: u64, vector: VersionVector) {
        if let Some(pull @ Pull::Sent(_)) = self.0.get_mut(&request_id) {
            *pull = Pull::Waiting(vector);
        }
    }

    /// Removes and returns the pulls whose vectors `durable` includes.
    pub(super) fn take_complete(&mut self, durable: &VersionVector) -> Vec<u64> {
        self.0
            .extract_if(
                ..,
                |_, pull| matches!(pull, Pull::Waiting(vector) if durable.includes(vector)),
            )
            .map(|(request_id, _)| request_id)
            .collect()
    }

    pub(super) fn take_all(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.0).into_keys().collect()
    }

    /// Returns when the oldest pull that the hub has not answered was sent.
    pub(super) fn get_oldest_send_time(&self) -> Option<Time> {
        self.0
            .values()
            .filter_map(|pull| match pull {
                Pull::Sent(time) => Some(*time),
                _ => None,
            })
            .min()
    }

    /// Returns how many batches the leaf is known to lack.
    pub(super) fn count_backlog(&self, durable: &VersionVector) -> u64 {
        let mut batch_count = 0;
        for pull in self.0.values() {
            if let Pull::Waiting(vector) = pull {
                batch_count = batch_count.max(vector.count_batches_ahead_of(durable));
            }
        }
        batch_count
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Lane, Origin};

    use super::*;

    fn make_vector(sequence: u64) -> VersionVector {
        VersionVector::from_iter([(Origin::from_random(100, Lane::Small), sequence)])
    }

    #[test]
    fn a_pull_waits_for_the_vector_of_the_current_hub_only() {
        let mut pulls = Pulls::default();
        pulls.begin(7);
        assert_eq!(pulls.take_unsent(Time::ZERO), [7]);
        pulls.handle_position(7, make_vector(9));
        assert!(pulls.take_complete(&make_vector(5)).is_empty());
        assert_eq!(pulls.count_backlog(&make_vector(5)), 4);

        pulls.reset_hub();
        assert_eq!(pulls.take_unsent(Time::ZERO), [7]);
        pulls.handle_position(7, make_vector(5));
        assert_eq!(pulls.take_complete(&make_vector(5)), [7]);
    }
}
