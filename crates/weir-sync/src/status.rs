//! What a state machine reports about itself.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_consensus::ConsensusStatus;
use weir_format::{Id, Origin, Reference};
use weir_protocol::LandingOutcome;

use crate::identity::UnpublishedArtifacts;
use crate::token_activity::TokenActivity;
use crate::{ConnectionId, Identity, IdentityStatus, Membership, NodeState, Release, Scope};

/// The state of a hub or a leaf. The store reports its own counters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The node's name.
    pub name: String,
    /// The release that the node runs.
    #[serde(default)]
    pub release: Release,
    /// Whether a hub uses the formats of its release (I18).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalized: Option<bool>,
    /// What the node can do at present.
    pub state: NodeState,
    /// How long the node has been in `state`.
    pub state_age_seconds: f64,
    /// One sentence on why the node is not serving, or on what last went wrong for a leaf.
    pub detail: Option<String>,
    /// Whether a hub's disk blocks. It then acknowledges nothing, whatever `state` is.
    #[serde(default)]
    pub is_stalled: bool,
    /// The peers that a recovering hub is waiting for.
    pub waiting_for: Vec<String>,
    /// A hub's peers.
    pub peers: Vec<PeerStatus>,
    /// The hub that a leaf is connected to.
    pub hub: Option<String>,
    /// Whether a leaf's feed comes from a relay.
    pub uses_relay: bool,
    /// What a scoped leaf holds.
    pub scope: Option<Scope>,
    /// Connected clients.
    pub client_count: u64,
    /// Those clients by the release that they run.
    #[serde(default)]
    pub clients_by_release: BTreeMap<Release, u64>,
    /// Clients that follow this node's feed.
    pub subscriber_count: u64,
    /// A hub's pending pushes, or the writes in a leaf's outbox.
    pub unacknowledged_count: u64,
    /// Batches that another node is known to have and this one lacks. A scoped leaf counts artifacts.
    pub backlog_batch_count: u64,
    /// Batches that a hub holds, and that no serving peer has reported.
    #[serde(default)]
    pub sole_copy_batch_count: u64,
    /// Each origin of those batches, with their first and last sequence number.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sole_copy_ranges: Vec<(Origin, u64, u64)>,
    /// Batches of a hub that may have been acknowledged, and that no other member has ever reported.
    #[serde(default)]
    pub last_copy_batch_count: u64,
    /// The last durable batch of each origin, while a hub does not serve and so cannot be pulled from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vec<(Origin, u64)>>,
    /// The removed hubs whose removal is durable on this hub. A leaf, or a hub of 0.5.0, has no such list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_removals: Option<Vec<String>>,
    /// The progress of a recovering hub that is far behind.
    pub catch_up: Option<crate::TransferProgress>,
    /// Whether another node keeps a different visible set although no batch arrives. A reconciliation is then running.
    pub digest_alarm: bool,
    /// A hub's part in the group that orders landings.
    pub consensus: Option<ConsensusStatus>,
    /// The tokens that have lately sent a hub the most requests or bytes.
    #[serde(default)]
    pub busiest_tokens: Vec<TokenActivity>,
    /// Totals since the start of the process.
    pub counters: Counters,
}

/// A hub's view of one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The node's name.
    pub name: String,
    /// `HOST:PORT`.
    pub address: String,
    /// Whether the peer is connected and has been heard within the failover timeout.
    pub connected: bool,
    /// The state that the peer last reported.
    pub state: Option<NodeState>,
    /// The release that the peer runs, while it is connected.
    #[serde(default)]
    pub release: Option<Release>,
    /// The time since the peer was last heard, or since this hub started.
    pub silence_seconds: f64,
    /// Durable batches here that the peer has not reported.
    pub lag_batch_count: u64,
}

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Pushes that two hubs hold.
    pub acknowledged_push_count: u64,
    /// Pushes that were refused.
    pub rejected_push_count: u64,
    /// The sum of the times from the start of a push to its acknowledgement.
    pub acknowledgement_microseconds: u64,
    /// Acknowledgements by latency: entry `i` counts those under `2^i` times 250 microseconds that no earlier
    /// entry counts, and the last one counts the rest.
    pub acknowledgement_histogram: [u64; 16],
    /// The landings that this hub's clients requested, by outcome.
    pub successful_landing_count: u64,
    /// Landings that conflicted with the tip.
    pub conflicted_landing_count: u64,
    /// Landings that were invalid.
    pub refused_landing_count: u64,
    /// The sum of the times from the request to the outcome, of each landing that moved a tip.
    pub landing_microseconds: u64,
    /// The same landings by latency, in the buckets of `acknowledgement_histogram`.
    pub landing_histogram: [u64; 16],
    /// Connections that this node ended with an error.
    pub refused_connection_count: u64,
    /// Batches from other nodes, duplicates included.
    pub received_batch_count: u64,
    /// Received batches that were already stored or queued.
    pub duplicate_batch_count: u64,
    /// Batches to peers and subscribers.
    pub sent_batch_count: u64,
    /// Bytes of wire frames sent.
    pub sent_bytes: u64,
    /// Bytes of wire frames received.
    pub received_bytes: u64,
    /// Group commits.
    pub flush_count: u64,
    /// References that this node requested by id.
    pub requested_reference_count: u64,
    /// Artifacts that replies to fetches supplied.
    pub fetched_artifact_count: u64,
    /// Damaged artifacts that were replaced with a good copy.
    pub repaired_artifact_count: u64,
    /// Times that a leaf lost or left its hub or relay.
    pub failover_count: u64,
}

impl Counters {
    pub(crate) fn record_acknowledgement(&mut self, latency: Duration) {
        self.acknowledged_push_count += 1;
        self.acknowledgement_microseconds += latency.as_micros() as u64;
        add_to_histogram(&mut self.acknowledgement_histogram, latency);
    }

    pub(crate) fn record_landing(&mut self, outcome: &LandingOutcome, latency: Duration) {
        match outcome {
            LandingOutcome::Landed { .. } => self.successful_landing_count += 1,
            LandingOutcome::Conflicted { .. } => self.conflicted_landing_count += 1,
            LandingOutcome::Refused { .. } => self.refused_landing_count += 1,
        }
        // A client that waits for a check repeats its request many times a second, and those answers move no tip.
        if let LandingOutcome::Landed {
            already_landed: false,
            ..
        } = outcome
        {
            self.landing_microseconds += latency.as_micros() as u64;
            add_to_histogram(&mut self.landing_histogram, latency);
        }
    }
}

fn add_to_histogram(histogram: &mut [u64], latency: Duration) {
    let bucket = (latency.as_micros() / 250)
        .checked_ilog2()
        .map_or(0, |exponent| exponent as usize + 1);
    histogram[bucket.min(histogram.len() - 1)] += 1;
}

/// The requests that a node has made for what one deferred artifact lacks (I8).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FetchAttempts {
    /// The attempts that asked at least one node.
    pub attempt_count: u32,
    /// The nodes that the latest attempt asked.
    pub asked: Arc<[String]>,
}

/// A cloneable handle to the state that threads other than the driver's read.
#[derive(Clone, Debug, Default)]
pub struct SharedState(Arc<SharedFields>);

#[derive(Debug, Default)]
struct SharedFields {
    state: RwLock<NodeState>,
    membership: RwLock<Arc<Membership>>,
    may_lack_revocations: AtomicBool,
    is_rolled_back: AtomicBool,
    is_in_minority: AtomicBool,
    is_hub_stale: AtomicBool,
    backlogged_connections: RwLock<BTreeSet<ConnectionId>>,
    /// While a hub sheds load, the unanswered pushes of each small-lane connection.
    limited_push_counts: RwLock<BTreeMap<ConnectionId, Arc<AtomicUsize>>>,
    unsent_reply_bytes: AtomicIsize,
    read_fault: RwLock<Option<String>>,
    attempts: Mutex<HashMap<Reference, FetchAttempts>>,
    identities: RwLock<HashMap<Identity, IdentityStatus>>,
    unpublished: RwLock<UnpublishedArtifacts>,
}

impl SharedState {
    /// Returns the node's state. A hub must answer no query while it is [`NodeState::Recovering`] (I9).
    pub fn get_state(&self) -> NodeState {
        *self.0.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns a hub's current hubs and tokens.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.0
            .membership
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// Whether a hub has lost data, and no peer has told it yet which tokens are revoked.
    pub fn may_lack_revocations(&self) -> bool {
        self.0.may_lack_revocations.load(Ordering::Acquire)
    }

    /// Whether a hub has found that it started with an older disk than it once had.
    pub fn is_rolled_back(&self) -> bool {
        self.0.is_rolled_back.load(Ordering::Acquire)
    }

    /// Whether a hub reaches no majority of the voters.
    pub fn is_in_minority(&self) -> bool {
        self.0.is_in_minority.load(Ordering::Relaxed)
    }

    /// Returns why a hub's disk cannot be read, for as long as its reads block or fail.
    pub fn get_read_fault(&self) -> Option<String> {
        let fault = self.0.read_fault.read();
        fault.unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns the requests made since the start of the process for what the deferred `reference` lacks.
    pub fn get_attempts(&self, reference: Reference) -> FetchAttempts {
        self.lock_attempts()
            .get(&reference)
            .cloned()
            .unwrap_or_default()
    }

    /// Returns the state of a leaf's `identity`, unless that is [`Identity::LEAF`] or does not exist.
    pub fn get_identity_status(&self, identity: Identity) -> Option<IdentityStatus> {
        let statuses = self.0.identities.read();
        (statuses
            .unwrap_or_else(PoisonError::into_inner)
            .get(&identity))
        .cloned()
    }

    /// Whether the artifact `id` is only in the outboxes of other identities than `identity`, which must then treat it
    /// as absent (I16).
    pub fn is_withheld(&self, id: Id, identity: Identity) -> bool {
        self.read_unpublished().is_withheld(id, identity)
    }

    /// Returns those of `references` for which [`Self::is_withheld`] holds.
    pub fn select_withheld(
        &self,
        references: impl Iterator<Item = Reference>,
        identity: Identity,
    ) -> Vec<Reference> {
        let unpublished = self.read_unpublished();
        if unpublished.is_empty() {
            return Vec::new();
        }
        references
            .filter(|reference| unpublished.is_withheld(reference.id, identity))
            .collect()
    }

    pub(crate) fn set_identity_status(&self, identity: Identity, status: Option<IdentityStatus>) {
        let statuses = self.0.identities.write();
        let mut statuses = statuses.unwrap_or_else(PoisonError::into_inner);
        match status {
            Some(status) => statuses.insert(identity, status),
            None => statuses.remove(&identity),
        };
    }

    pub(crate) fn read_unpublished(&self) -> RwLockReadGuard<'_, UnpublishedArtifacts> {
        (self.0.unpublished.read()).unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn write_unpublished(&self) -> RwLockWriteGuard<'_, UnpublishedArtifacts> {
        (self.0.unpublished.write()).unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn set_state(&self, state: NodeState) {
        *self.0.state.write().unwrap_or_else(PoisonError::into_inner) = state;
    }

    pub(crate) fn set_membership(&self, membership: Arc<Membership>) {
        *self
            .0
            .membership
            .write()
            .unwrap_or_else(PoisonError::into_inner) = membership;
    }

    pub(crate) fn set_may_lack_revocations(&self, value: bool) {
        self.0.may_lack_revocations.store(value, Ordering::Release);
    }

    pub(crate) fn mark_rolled_back(&self) {
        self.0.is_rolled_back.store(true, Ordering::Release);
    }

    /// Whether a leaf's hub has reported that it lags or is not serving, so that it may lack acknowledged pushes.
    pub fn is_hub_stale(&self) -> bool {
        self.0.is_hub_stale.load(Ordering::Relaxed)
    }

    pub(crate) fn set_hub_stale(&self, value: bool) {
        self.0.is_hub_stale.store(value, Ordering::Relaxed);
    }

    pub(crate) fn set_in_minority(&self, value: bool) {
        self.0.is_in_minority.store(value, Ordering::Relaxed);
    }

    /// Whether the hub refuses new pushes on `connection`, because too many of its landings or pushes are unanswered.
    pub fn is_backlogged(&self, connection: ConnectionId) -> bool {
        let connections = self.0.backlogged_connections.read();
        (connections.unwrap_or_else(PoisonError::into_inner)).contains(&connection)
            || self.has_push_backlog(connection)
    }

    /// Whether the hub sheds load, and `connection` has as many unanswered pushes as it then may. An answer makes room
    /// for its task's next push, so tasks that have begun end, and new ones are refused.
    pub(crate) fn has_push_backlog(&self, connection: ConnectionId) -> bool {
        const MAX_PUSH_COUNT: usize = 2;
        let counts = self.0.limited_push_counts.read();
        (counts
            .unwrap_or_else(PoisonError::into_inner)
            .get(&connection))
        .is_some_and(|count| count.load(Ordering::Relaxed) >= MAX_PUSH_COUNT)
    }

    pub(crate) fn set_limited_push_counts(&self, counts: BTreeMap<ConnectionId, Arc<AtomicUsize>>) {
        let previous = self.0.limited_push_counts.write();
        *previous.unwrap_or_else(PoisonError::into_inner) = counts;
    }

    pub(crate) fn set_backlogged_connections(&self, connections: BTreeSet<ConnectionId>) {
        let previous = self.0.backlogged_connections.write();
        *previous.unwrap_or_else(PoisonError::into_inner) = connections;
    }

    /// Returns the size of the large replies to clients that are still in memory. The feed's batches are not replies.
    pub fn get_unsent_reply_bytes(&self) -> usize {
        self.0.unsent_reply_bytes.load(Ordering::Relaxed) as usize
    }

    pub(crate) fn add_unsent_reply_bytes(&self, change: isize) {
        (self.0.unsent_reply_bytes).fetch_add(change, Ordering::Relaxed);
    }

    pub(crate) fn set_read_fault(&self, fault: Option<String>) {
        let previous = self.0.read_fault.write();
        *previous.unwrap_or_else(PoisonError::into_inner) = fault;
    }

    pub(crate) fn remove_attempts(&self, visible_ids: &[weir_format::Id]) {
        let mut attempts = self.lock_attempts();
        if !attempts.is_empty() {
            for &id in visible_ids {
                attempts.remove(&Reference::manifest(id));
            }
        }
    }

    pub(crate) fn lock_attempts(
        &self,
    ) -> std::sync::MutexGuard<'_, HashMap<Reference, FetchAttempts>> {
        self.0
            .attempts
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}
