//! Requesting damaged artifacts and overdue delta bases. Reads or streams wait for them, so no budget applies.

use std::time::Duration;

use weir_format::Reference;

use crate::Time;
use crate::replica::{Replica, compute_backoff};

/// The most damaged artifacts that one request names.
const PAGE_SIZE: usize = 256;
/// The first and the longest delay before a request is repeated.
const RETRY_DELAYS: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(2500));
/// This many attempts ask one hub each, so that the usual repair arrives once.
const SINGLE_TARGET_ATTEMPT_COUNT: u32 = 4;
/// The most peers, and the most clients, that a later attempt asks.
const MAX_FAN_OUT: usize = 16;

#[derive(Default)]
pub(super) struct ArtifactRepair {
    next_time: Time,
    attempt_count: u32,
    /// The references of the last request, sorted.
    references: Vec<Reference>,
    /// The end of the last page of damaged artifacts, if more follow it.
    damage_cursor: Option<Reference>,
}

impl ArtifactRepair {
    /// Ends the backoff.
    pub(crate) fn restart(&mut self, now: Time) {
        self.next_time = now;
        self.attempt_count = 0;
    }

    fn is_new(&self, reference: &Reference) -> bool {
        self.references.binary_search(reference).is_err()
    }

    /// Returns what to request now, and from how many nodes.
    pub(crate) fn plan_request(
        &mut self,
        replica: &mut Replica,
        overdue_bases: Vec<Reference>,
    ) -> Option<(&[Reference], usize)> {
        // A missing segment damages hundreds of pages, so each follows the repair of the one before.
        let is_repaired = |&reference| !replica.store.is_damaged(reference);
        if self.damage_cursor.is_some() && self.references.iter().all(is_repaired) {
            self.restart(replica.now);
        }
        let damaged = replica.store.list_damaged(self.damage_cursor, PAGE_SIZE);
        let damage_cursor = damaged.get(PAGE_SIZE - 1).copied();
        let is_paging = self.damage_cursor.is_some() || damage_cursor.is_some();
        if !is_paging {
            for reference in damaged.iter().filter(|reference| self.is_new(reference)) {
                replica.log_warning(format!(
                    "the stored copy of {reference} is damaged; requesting a good one"
                ));
            }
        }
        let mut references = [overdue_bases, damaged].concat();
        if !is_paging && references.iter().any(|reference| self.is_new(reference)) {
            self.attempt_count = 0;
        } else if replica.now < self.next_time {
            return None;
        }
        references.sort_unstable();
        references.dedup();
        self.references = references;
        self.damage_cursor = damage_cursor;
        self.next_time =
            replica.now + compute_backoff(RETRY_DELAYS.0, self.attempt_count / 2, RETRY_DELAYS.1);
        if self.references.is_empty() {
            self.attempt_count = 0;
            return None;
        }
        self.attempt_count = self.attempt_count.saturating_add(1);
        let fan_out = if self.attempt_count <= SINGLE_TARGET_ATTEMPT_COUNT {
            1
        } else {
            MAX_FAN_OUT
        };
        Some((&self.references, fan_out))
    }
}

#[cfg(test)]
mod tests {
    use weir_format::Id;

    use super::*;
    use crate::replica::fixture::{advance_clock, create_hub_replica};

    #[test]
    fn requests_back_off_and_widen_until_a_new_reference_appears() {
        let (mut replica, mut repair) = (create_hub_replica(), ArtifactRepair::default());
        let mut plan = |delay, byte| {
            advance_clock(&mut replica, delay);
            repair
                .plan_request(&mut replica, vec![Reference::blob(Id([byte; 32]))])
                .map(|(_, fan_out)| fan_out)
        };
        assert_eq!(
            [(); 5].map(|()| plan(RETRY_DELAYS.1, 1)),
            [1, 1, 1, 1, MAX_FAN_OUT].map(Some)
        );
        assert_eq!(plan(RETRY_DELAYS.0, 1), None);
        assert_eq!(plan(Duration::ZERO, 2), Some(1));
    }
}
