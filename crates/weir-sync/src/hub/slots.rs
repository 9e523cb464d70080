//! When scoped leaves hear of changes for which no request is waiting (journal/following.md).
//!
//! The leaves of one slot hear of the same tip, so they ask for the same reply. The slots are spread over a
//! second, which keeps the fsyncs of one machine's leaves apart.

use std::time::Duration;

use crate::{ConnectionId, Time};

/// It is odd, because each leaf makes two connections.
pub(super) const SLOT_COUNT: usize = 5;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn get_slot_index(id: ConnectionId) -> usize {
    let (ConnectionId::Inbound(number) | ConnectionId::Outbound(number)) = id;
    (number % SLOT_COUNT as u64) as usize
}

/// Returns the first start of a slot after `now`.
pub(super) fn get_next_slot_time(slot_index: usize, now: Time) -> Time {
    let offset = UPDATE_INTERVAL * slot_index as u32 / SLOT_COUNT as u32;
    let time = Duration::from_secs(now.as_secs()) + offset;
    if time > now {
        time
    } else {
        time + UPDATE_INTERVAL
    }
}
