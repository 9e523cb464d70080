//! When scoped leaves hear of changes for which no request is waiting (journal/design/following.md).
//!
//! The leaves of one slot hear of the same tip, so they ask for the same reply. The slots are spread over a
//! second, which keeps the fsyncs of one machine's leaves apart.

use std::time::Duration;

use crate::replica::{Lag, Replica};
use crate::{ConnectionId, Time};

/// It is odd, because each leaf makes two connections.
pub(super) const SLOT_COUNT: usize = 5;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The further pause on a hub that is behind its peers. No command waits for what a leaf prefetches, and one fetch of
/// several tips costs less than a fetch of each.
const OVERLOAD_DELAY: Duration = Duration::from_secs(3);

pub(super) fn get_slot_index(id: ConnectionId) -> usize {
    let (ConnectionId::Inbound(number) | ConnectionId::Outbound(number)) = id;
    (number % SLOT_COUNT as u64) as usize
}

/// Returns when the leaves of a slot may hear of changes again.
pub(super) fn get_next_slot_time(slot_index: usize, replica: &Replica) -> Time {
    let mut earliest_time = replica.now;
    if replica.get_lag() != Lag::None {
        earliest_time += OVERLOAD_DELAY;
    }
    let offset = UPDATE_INTERVAL * slot_index as u32 / SLOT_COUNT as u32;
    let time = Duration::from_secs(earliest_time.as_secs()) + offset;
    if time > earliest_time {
        time
    } else {
        time + UPDATE_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixture::create_hub_replica;

    #[test]
    fn an_overloaded_hub_lets_its_leaves_prefetch_less_often() {
        let mut replica = create_hub_replica();
        assert_eq!(get_next_slot_time(0, &replica), Duration::from_secs(1));
        replica.set_lag(Lag::ClusterWide);
        assert_eq!(get_next_slot_time(0, &replica), Duration::from_secs(4));
    }
}
