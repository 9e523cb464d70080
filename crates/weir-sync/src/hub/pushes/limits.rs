//! Counting the pushes that have not been answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use weir_format::limits::MAX_PENDING_PUSH_COUNT;
use weir_format::{Lane, PerLane, Pusher};

use crate::authorization::log_refusal;
use crate::hub::revocations::RevokedNames;
use crate::replica::Replica;
use crate::{Capabilities, ConnectionId, ErrorCode, Message, Response, SyncError, Time, Token};

/// An amount that is part of a total until it is dropped.
#[derive(Debug)]
struct Charge {
    total: Arc<AtomicUsize>,
    amount: usize,
}

impl Charge {
    fn new(total: &Arc<AtomicUsize>, amount: usize) -> Self {
        total.fetch_add(amount, Ordering::Relaxed);
        Self {
            total: total.clone(),
            amount,
        }
    }

    /// Returns the total without this charge.
    fn sum_others(&self) -> usize {
        self.total.load(Ordering::Relaxed) - self.amount
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.total.fetch_sub(self.amount, Ordering::Relaxed);
    }
}

/// Where the answer to a push goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::hub) struct Caller {
    /// `None` for a request from this process.
    pub connection: Option<ConnectionId>,
    pub request_id: u64,
}

/// A push's caller and its share of the limits. An answer consumes it.
#[derive(Debug)]
pub(crate) struct AdmittedPush {
    pub(super) caller: Caller,
    pub(in crate::hub) sender: Arc<str>,
    /// The [`weir_format::Pusher::revocation_count`] when the push arrived.
    pub(super) revocation_count: u64,
    pub(super) lane: Lane,
    pub(super) start_time: Time,
    /// Whether the push holds only admin records, which a hub takes even while it can acknowledge nothing.
    pub(in crate::hub) is_administrative: bool,
    lane_bytes: Charge,
    connection_count: Option<Charge>,
}

/// The totals of the unanswered pushes.
#[derive(Default)]
pub(in crate::hub) struct PushLimits {
    pub(super) revoked_names: RevokedNames,
    lane_bytes: PerLane<Arc<AtomicUsize>>,
    connection_counts: BTreeMap<ConnectionId, Arc<AtomicUsize>>,
}

impl PushLimits {
    /// Counts a push of `byte_count` bytes. A large one goes to the bulk lane whatever `lane` is.
    pub(crate) fn register_push(
        &mut self,
        replica: &Replica,
        caller: Caller,
        sender: Arc<str>,
        lane: Lane,
        byte_count: usize,
    ) -> AdmittedPush {
        let lane = if byte_count > replica.tuning.bulk_threshold_bytes {
            Lane::Bulk
        } else {
            lane
        };
        AdmittedPush {
            caller,
            revocation_count: self
                .revoked_names
                .count_revocations(replica, Some(&Pusher::parse_name(&sender))),
            sender,
            lane,
            start_time: replica.now,
            is_administrative: false,
            lane_bytes: Charge::new(&self.lane_bytes[lane], byte_count),
            connection_count: caller
                .connection
                .map(|id| Charge::new(self.connection_counts.entry(id).or_default(), 1)),
        }
    }

    /// Returns the counters of the unanswered pushes of the small lane's connections. It omits clients of 0.6.0,
    /// whose leaves would send two writes for each backoff of 5 s.
    pub(super) fn list_small_lane_counts(
        &self,
        replica: &Replica,
    ) -> BTreeMap<ConnectionId, Arc<AtomicUsize>> {
        let mut counts = self.connection_counts.clone();
        counts.retain(|id, _| {
            (replica.connections.get(id)).is_some_and(|connection| connection.lane == Lane::Small)
                && replica.has_capabilities(*id, Capabilities::RELEASE_0_7)
        });
        counts
    }

    /// Forgets a closed connection, and returns whether it has unanswered pushes.
    pub(super) fn remove_connection(&mut self, id: ConnectionId) -> bool {
        self.connection_counts
            .remove(&id)
            .is_some_and(|count| count.load(Ordering::Relaxed) > 0)
    }
}

impl AdmittedPush {
    /// Returns the token of the push's connection, if it has one that is still open.
    pub(in crate::hub) fn find_token<'a>(&self, replica: &'a Replica) -> Option<&'a Token> {
        Some(
            replica
                .connections
                .get(&self.caller.connection?)?
                .get_token()?,
        )
    }

    pub(in crate::hub) fn check_limits(&self, replica: &Replica) -> Result<(), SyncError> {
        let limit_bytes = replica.tuning.max_pending_bytes;
        let reason = if self.lane_bytes.sum_others() > limit_bytes
            || replica.storage.get_staged_bytes() > 2 * limit_bytes
        {
            format!("more than {limit_bytes} bytes of pushes are unacknowledged")
        } else if self
            .connection_count
            .as_ref()
            .is_some_and(|count| count.sum_others() >= MAX_PENDING_PUSH_COUNT)
        {
            format!(
                "more than {MAX_PENDING_PUSH_COUNT} pushes of this connection are unacknowledged"
            )
        } else {
            return Ok(());
        };
        Err(SyncError::new(
            ErrorCode::Overloaded,
            format!("{} is overloaded: {reason}", replica.name),
        ))
    }

    pub(super) fn acknowledge(self, replica: &mut Replica, hubs: [String; 2]) {
        assert_ne!(hubs[0], hubs[1], "P1 needs two different hubs");
        let latency = replica.get_age(self.start_time);
        tracing::trace!(sender = ?self.sender, ?hubs, ?latency, "acknowledging a push");
        replica.counters.record_acknowledgement(latency);
        let request_id = self.caller.request_id;
        match self.caller.connection {
            Some(id) => replica.send(id, &Message::Acknowledged { request_id, hubs }),
            None => replica.reply(request_id, Ok(Response::Acknowledged { hubs: hubs.into() })),
        }
    }

    pub(in crate::hub) fn reject(self, replica: &mut Replica, error: SyncError) {
        tracing::debug!(sender = ?self.sender, ?error, "rejecting a push");
        replica.counters.rejected_push_count += 1;
        if error.code == ErrorCode::PermissionDenied {
            log_refusal(Some(&Pusher::parse_name(&self.sender)), &error);
        }
        let request_id = self.caller.request_id;
        match self.caller.connection {
            Some(id) => replica.send(id, &Message::Rejected { request_id, error }),
            None => replica.reply(request_id, Err(error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixture::create_hub_replica;

    #[test]
    fn a_push_overloads_only_its_lane_and_only_until_it_is_dropped() {
        let (replica, mut limits) = (create_hub_replica(), PushLimits::default());
        let caller = Caller {
            connection: None,
            request_id: 1,
        };
        let mut register = |lane, byte_count| {
            limits.register_push(&replica, caller, "writer".into(), lane, byte_count)
        };
        let large = register(Lane::Small, replica.tuning.max_pending_bytes + 1);
        let [small, bulk] = Lane::ALL.map(|lane| register(lane, 1));
        assert_eq!(
            [&large, &small, &bulk].map(|push| push.check_limits(&replica).is_ok()),
            [true, true, false]
        );
        drop(large);
        assert_eq!(bulk.check_limits(&replica), Ok(()));
    }
}
