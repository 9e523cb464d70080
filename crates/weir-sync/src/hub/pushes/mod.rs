//! The pushes that a hub has admitted: those of one poll are appended as one batch, and then confirmed.

mod backlog;
mod conditions;
mod confirmation;
mod limits;
mod rate_limiter;
mod throttle;
mod unresolvable;
mod voter_window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_format::limits::MAX_DECODED_BATCH_BYTES;
use weir_format::{Id, Lane, PerLane, Pusher, Reference};
use weir_store::gate::Lookup;
use weir_store::{Store, StoreError, VerifiedRecords};

use self::confirmation::Confirmations;
pub(crate) use self::limits::AdmittedPush;
pub(super) use self::limits::{Caller, PushLimits};
use self::throttle::{PushQueue, Throttle, extract_queued_pushes};
pub(super) use self::voter_window::LandingQuorum;
use super::HubOutput;
use super::peers::Peers;
use crate::inbound::{PreparedPush, WirePush};
use crate::replica::{FetchPurpose, Lag, Replica};
use crate::replication::{find_absent_bases, has_base};
use crate::{BatchIdentity, ConnectionId, ErrorCode, SyncError};

/// How long a push waits for a stream to bring a delta base, before its sender is asked.
const BASE_REQUEST_DELAY: Duration = Duration::from_millis(100);
/// The same while bulk data, which probably holds the base, is arriving.
const BULK_BASE_REQUEST_DELAY: Duration = Duration::from_millis(1250);
/// The pause after which bulk data no longer counts as arriving.
const BULK_IDLE_TIMEOUT: Duration = Duration::from_millis(350);
/// The wait for a delta base after which a push is rejected.
const BASE_TIMEOUT: Duration = Duration::from_secs(5);
/// The wait for a manifest outside the sender's limits, which another hub may hold, after which a push is refused.
const FOREIGN_MANIFEST_TIMEOUT: Duration = Duration::from_millis(500);
/// The most pushes that wait for a base on a lagging hub. Every poll looks up each of their bases, so without a limit
/// they keep the hub from catching up (journal/design/soak.md).
const MAX_LAGGING_PUSH_COUNT: usize = 64;
/// How long admin records may wait for an acknowledgement at a hub that rejects other pushes.
const ADMIN_PUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// The wait for the small lane's rate limit after which a push is rejected. The bulk lane's minimum rate bounds its wait.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The wait for a congested window after which the hub sheds load: see [`crate::SharedState::is_backlogged`].
const SHEDDING_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Pushes {
    pub limits: PushLimits,
    awaiting_base: Vec<PushAwaitingBase>,
    throttles: PerLane<Throttle>,
    /// The pushes that have passed the throttle, and are not in a batch yet.
    queues: PerLane<PushQueue>,
    pub confirmations: Confirmations,
    /// Whether each connection may have only a few unanswered small pushes. It lasts until none waits for the throttle.
    is_shedding: bool,
}

struct PushAwaitingBase {
    admitted: AdmittedPush,
    push: WirePush,
    base: Id,
    is_requested: bool,
    /// If it is set, `base` is a manifest that the sender may push only once this hub holds it, and this is the answer
    /// unless a stream brings that.
    refusal: Option<SyncError>,
}

impl PushAwaitingBase {
    fn has_arrived(&self, store: &Store) -> bool {
        match self.refusal {
            None => has_base(store, self.base),
            Some(_) => store.is_durable(Reference::manifest(self.base)),
        }
    }
}

/// Returns how many of the first pushes of `queue` form one batch, and the sender to record for it.
fn plan_batch(
    queue: &VecDeque<(AdmittedPush, PreparedPush)>,
    max_bytes: usize,
) -> (usize, Arc<str>) {
    let first_sender = &queue[0].0.sender;
    // What a deferred manifest lacks is requested from its sender, of which a batch has one.
    let mut incomplete_sender = None;
    let (mut push_count, mut total_bytes, mut decoded_bytes) = (0, 0, 0);
    for (admitted, push) in queue {
        let has_records = total_bytes > 0;
        total_bytes += push.new_records.body().len();
        decoded_bytes += push.new_records.get_decoded_bytes();
        if (has_records && (total_bytes > max_bytes || decoded_bytes > MAX_DECODED_BATCH_BYTES))
            || Pusher::parse_name(&admitted.sender) != Pusher::parse_name(first_sender)
            || admitted.revocation_count != queue[0].0.revocation_count
            || (!push.is_complete
                && *incomplete_sender.get_or_insert(&admitted.sender) != &admitted.sender)
        {
            break;
        }
        push_count += 1;
    }
    assert!(push_count > 0, "the first push always fits");
    (
        push_count,
        incomplete_sender.unwrap_or(first_sender).clone(),
    )
}

/// Appends `parts` as one batch, unless there are none.
fn append_records(
    replica: &mut Replica,
    lane: Lane,
    parts: Vec<VerifiedRecords>,
    sender: Arc<str>,
    revocation_count: u64,
) -> Result<Option<BatchIdentity>, SyncError> {
    if parts.is_empty() {
        return Ok(None);
    }
    let origin = replica.get_origins()[lane];
    let pusher = Pusher {
        unix_time: replica.unix_time,
        token_name: Pusher::parse_name(&sender),
        revocation_count,
    };
    let pushed_by = Some(pusher.to_string().into());
    let sequence = replica.append_pushed(
        origin,
        VerifiedRecords::concatenate(parts),
        sender,
        pushed_by,
    )?;
    let hash = replica
        .batch_hashes
        .get(origin, sequence)
        .expect("the batch was just appended");
    Ok(Some(BatchIdentity {
        origin,
        sequence,
        hash,
    }))
}

impl Pushes {
    pub(crate) fn count_pending(&self) -> usize {
        self.awaiting_base.len()
            + self
                .throttles
                .iter()
                .map(Throttle::count_pushes)
                .sum::<usize>()
            + self.queues.iter().map(VecDeque::len).sum::<usize>()
            + self.confirmations.count_pending()
    }

    pub(crate) fn queue_push(&mut self, admitted: AdmittedPush, prepared: PreparedPush) {
        let lane = admitted.lane;
        if admitted.is_administrative || prepared.new_records.records().is_empty() {
            self.queues[lane].push_back((admitted, prepared));
        } else {
            self.throttles[lane].add_push(admitted, prepared);
            self.throttles[lane].release_pushes(&mut self.queues[lane]);
        }
    }

    /// Keeps a push until the delta base `base` arrives, and then verifies it again.
    pub(crate) fn wait_for_base(
        &mut self,
        replica: &mut Replica,
        admitted: AdmittedPush,
        push: WirePush,
        base: Id,
        refusal: Option<SyncError>,
    ) {
        if replica.get_lag() != Lag::None && self.awaiting_base.len() >= MAX_LAGGING_PUSH_COUNT {
            let message = format!(
                "{} is behind its peers, and {MAX_LAGGING_PUSH_COUNT} pushes already wait for their delta bases",
                replica.name
            );
            return admitted.reject(replica, SyncError::new(ErrorCode::Overloaded, message));
        }
        self.awaiting_base.push(PushAwaitingBase {
            admitted,
            push,
            base,
            is_requested: refusal.is_some(),
            refusal,
        });
    }

    /// Appends the queued pushes, many to a batch.
    pub(crate) fn append_queued(&mut self, replica: &mut Replica) {
        let store = replica.store.clone();
        for PushAwaitingBase { admitted, push, .. } in self
            .awaiting_base
            .extract_if(.., |waiting| waiting.has_arrived(&store))
        {
            replica.spawn_shared_job(crate::JobClass::Fetch, None, move |store| {
                HubOutput::PushVerified {
                    result: Box::new(push.prepare(store)),
                    admitted,
                    push,
                }
                .into()
            });
        }
        for lane in Lane::ALL {
            self.throttles[lane].release_pushes(&mut self.queues[lane]);
            while !self.queues[lane].is_empty() && replica.can_append(lane) {
                self.append_batch(replica, lane);
            }
        }
    }

    fn append_batch(&mut self, replica: &mut Replica, lane: Lane) {
        let (push_count, sender) = plan_batch(&self.queues[lane], replica.tuning.batch_bytes);
        let revocation_count = self.queues[lane][0].0.revocation_count;
        let (mut pushes, mut parts) = (Vec::new(), Vec::new());
        for (admitted, push) in self.queues[lane].drain(..push_count) {
            let has_records = !push.new_records.records().is_empty();
            if has_records {
                parts.push(push.new_records);
            }
            pushes.push((admitted, push.condition, has_records));
        }
        let result = append_records(replica, lane, parts, sender, revocation_count);
        for (admitted, mut condition, has_records) in pushes {
            match &result {
                Ok(batch) => {
                    if has_records {
                        condition.batch = *batch;
                    }
                    self.confirmations.add_push(replica, admitted, condition);
                }
                Err(error) => admitted.reject(replica, error.clone()),
            }
        }
    }

    /// Removes the pushes that match `predicate`, at whatever stage they are.
    fn extract_pushes(&mut self, predicate: impl Fn(&AdmittedPush) -> bool) -> Vec<AdmittedPush> {
        let waiting = self
            .awaiting_base
            .extract_if(.., |waiting| predicate(&waiting.admitted));
        let mut extracted: Vec<_> = waiting.map(|waiting| waiting.admitted).collect();
        for lane in Lane::ALL {
            extracted.extend(self.throttles[lane].extract_pushes(&predicate));
            extracted.extend(extract_queued_pushes(&mut self.queues[lane], &predicate));
        }
        extracted.extend(self.confirmations.extract_pushes(predicate));
        extracted
    }

    pub(crate) fn remove_connection(&mut self, id: ConnectionId) {
        if self.limits.remove_connection(id) {
            self.extract_pushes(|admitted| admitted.caller.connection == Some(id));
        }
    }

    pub(crate) fn cancel_local_push(&mut self, request_id: u64) {
        self.extract_pushes(|admitted| {
            admitted.caller
                == Caller {
                    connection: None,
                    request_id,
                }
        });
    }

    /// Rejects every push but recent admin records, because the hub can acknowledge none.
    pub(crate) fn reject_all(&mut self, replica: &mut Replica, error: &SyncError) {
        let may_wait = |admitted: &AdmittedPush| {
            admitted.is_administrative && replica.get_age(admitted.start_time) < ADMIN_PUSH_TIMEOUT
        };
        for admitted in self.extract_pushes(|admitted| !may_wait(admitted)) {
            admitted.reject(replica, error.clone());
        }
    }

    pub(super) fn tick(&mut self, replica: &mut Replica, peers: &Peers) {
        self.request_bases(replica);
        self.confirmations.tick(replica, peers);
    }

    /// Rejects the pushes that wait for a rate limit, if a token of their name has been revoked since they arrived.
    pub(super) fn reject_revoked(&mut self, replica: &mut Replica) {
        let revoked_names = &mut self.limits.revoked_names;
        revoked_names.update_names(replica);
        let is_revoked = |admitted: &AdmittedPush| {
            admitted.revocation_count
                < revoked_names.get_count(&Pusher::parse_name(&admitted.sender))
        };
        for throttle in &mut self.throttles {
            for admitted in throttle.extract_pushes(is_revoked) {
                // The error is retryable, since the sender may have a newer token of that name.
                let message = format!(
                    "a token named {:?} was revoked during the push",
                    Pusher::parse_name(&admitted.sender)
                );
                admitted.reject(replica, SyncError::new(ErrorCode::Unavailable, message));
            }
        }
    }

    /// Updates the rate limits, and rejects the pushes that have waited too long for them.
    pub(super) fn update_throttles(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        quorum: &LandingQuorum<'_>,
        is_far_behind: bool,
    ) {
        (self.throttles[Lane::Small].window).tick(replica, peers, quorum);
        for lane in Lane::ALL {
            self.throttles[lane]
                .limiter
                .tick(replica, peers, lane, is_far_behind);
            self.throttles[lane].release_pushes(&mut self.queues[lane]);
        }
        self.update_shedding(replica);
        let throttle = &mut self.throttles[Lane::Small];
        let Some(name) = throttle.limiter.get_slowest_hub().cloned() else {
            return;
        };
        for admitted in throttle
            .extract_pushes(|admitted| replica.get_age(admitted.start_time) >= THROTTLE_TIMEOUT)
        {
            let message = format!(
                "{} limits the rate of pushes until {name} has caught up",
                replica.name
            );
            admitted.reject(replica, SyncError::new(ErrorCode::Overloaded, message));
        }
    }

    /// Bounds the pushes that wait for congested voters, and tells their senders that no other hub would be faster.
    fn update_shedding(&mut self, replica: &mut Replica) {
        let throttle = &self.throttles[Lane::Small];
        if !self.is_shedding && !throttle.window.is_congested() {
            return;
        }
        let (mut has_pushes, mut has_late_push) = (false, false);
        for admitted in throttle.iterate_first_pushes() {
            has_pushes = true;
            has_late_push |= replica.get_age(admitted.start_time) >= SHEDDING_DELAY;
            replica.record_delayed_pushes();
            if let Some(id) = admitted.caller.connection {
                replica.report_busy(id);
            }
        }
        // A push that only the rate limiter delays waits for one slow hub, not for the majority.
        let is_window_full = !throttle.window.allows_push();
        self.is_shedding = (has_late_push && is_window_full) || (self.is_shedding && has_pushes);
        let push_counts = match self.is_shedding {
            true => self.limits.list_small_lane_counts(replica),
            false => BTreeMap::new(),
        };
        replica.shared.set_limited_push_counts(push_counts);
    }

    /// Asks senders for the delta bases that no stream has brought, and rejects the pushes that still lack one.
    fn request_bases(&mut self, replica: &mut Replica) {
        let delay = if replica.has_recent_bulk_data(BULK_IDLE_TIMEOUT) {
            BULK_BASE_REQUEST_DELAY
        } else {
            BASE_REQUEST_DELAY
        };
        for mut waiting in std::mem::take(&mut self.awaiting_base) {
            let age = replica.get_age(waiting.admitted.start_time);
            let is_current = replica.get_lag() == Lag::None;
            let refusal =
                (waiting.refusal).take_if(|_| age >= FOREIGN_MANIFEST_TIMEOUT && is_current);
            if refusal.is_some() || age >= BASE_TIMEOUT {
                let error = refusal.unwrap_or_else(|| StoreError::MissingBase(waiting.base).into());
                waiting.admitted.reject(replica, error);
                continue;
            }
            if !waiting.is_requested
                && age >= delay
                && let Some(id) = waiting.admitted.caller.connection
            {
                let bases = find_absent_bases(&replica.store, &waiting.push.body);
                waiting.is_requested = replica.fetch(id, bases, FetchPurpose::Repair);
            }
            self.awaiting_base.push(waiting);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Condition;
    use crate::replica::fixture::{create_hub_replica, verify_blob};

    /// Plans a batch of pushes that are given by their sender and whether they are complete.
    fn plan_pushes(pushes: &[(&str, bool)], max_bytes: usize) -> (usize, Arc<str>) {
        let replica = create_hub_replica();
        let create_push = |&(sender, is_complete): &(&str, bool)| {
            let caller = Caller {
                connection: None,
                request_id: 1,
            };
            let admitted = PushLimits::default().register_push(
                &replica,
                caller,
                sender.into(),
                Lane::Small,
                1,
            );
            (
                admitted,
                PreparedPush {
                    new_records: verify_blob(&replica, b"content"),
                    condition: Condition::default(),
                    is_complete,
                },
            )
        };
        plan_batch(&pushes.iter().map(create_push).collect(), max_bytes)
    }

    #[test]
    fn only_a_lagging_hub_limits_the_pushes_that_wait_for_a_base() {
        for (lag, expected_count) in [(Lag::None, 100), (Lag::BehindPeers, MAX_LAGGING_PUSH_COUNT)]
        {
            let (mut replica, mut pushes) = (create_hub_replica(), Pushes::default());
            replica.set_lag(lag);
            for request_id in 0..100 {
                let caller = Caller {
                    connection: None,
                    request_id,
                };
                let admitted =
                    pushes
                        .limits
                        .register_push(&replica, caller, "writer".into(), Lane::Small, 1);
                let push = WirePush {
                    request_id,
                    require_visible: true,
                    body: Default::default(),
                };
                pushes.wait_for_base(&mut replica, admitted, push, Id([1; 32]), None);
            }
            assert_eq!(pushes.count_pending(), expected_count);
            assert_eq!(
                replica.counters.rejected_push_count as usize,
                100 - expected_count
            );
        }
    }

    #[test]
    fn a_batch_ends_at_its_size_at_another_token_and_at_a_second_incomplete_sender() {
        assert_eq!(
            plan_pushes(&[("a/1", true), ("a/2", true)], 1),
            (1, "a/1".into())
        );
        assert_eq!(
            plan_pushes(&[("a/1", true), ("a/2", true), ("b/1", true)], 1000),
            (2, "a/1".into())
        );
        assert_eq!(
            plan_pushes(
                &[("a/1", true), ("a/2", false), ("a/3", true), ("a/3", false)],
                1000
            ),
            (3, "a/2".into())
        );
    }
}
