//! What a hub or a leaf is started with.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::{Id, PerLane};

use crate::{HubAddress, Token};

/// The configuration of a [`crate::Hub`].
#[derive(Clone, Debug)]
pub struct HubOptions {
    /// The repository id of the cluster.
    pub repository: String,
    /// The node's name.
    pub name: String,
    /// The configured hubs, this one included. Admin records change the list.
    pub hubs: Vec<HubAddress>,
    /// The configured tokens. Admin records change the list.
    pub tokens: Vec<Token>,
    /// The result of [`crate::AdminKey::get_public_key`].
    pub admin_public_key: [u8; 32],
    /// The bytes of the last [`crate::Action::RecordPosition`], if there was one.
    pub recorded_position: Option<Bytes>,
    /// Fresh random bits at every start: the origins are drawn from them (I6).
    pub seed: u64,
    /// The wall clock at the start, as in [`crate::Input::WallClock`].
    pub unix_time: u64,
    /// Timeouts and windows.
    pub tuning: Tuning,
}

/// The configuration of a [`crate::Leaf`].
#[derive(Clone, Debug)]
pub struct LeafOptions {
    /// The repository id of the cluster.
    pub repository: String,
    /// A label for status output on hubs.
    pub name: String,
    /// The secret with which the leaf authenticates.
    pub token: String,
    /// The configured hubs. A list that was learned from a hub replaces it. If empty, the leaf stays offline.
    pub hubs: Vec<HubAddress>,
    /// The hub to try first. Otherwise the leaf chooses at random, which spreads leaves evenly.
    pub preferred_hub: Option<String>,
    /// Whether to take the feed from [`crate::Endpoint::Relay`] while that is available.
    pub use_relay: bool,
    /// `None` makes a full replica. A scope that is recorded in the store takes precedence.
    pub scope: Option<Scope>,
    /// Fresh random bits at every start.
    pub seed: u64,
    /// The wall clock at the start, as in [`crate::Input::WallClock`].
    pub unix_time: u64,
    /// Timeouts and windows.
    pub tuning: Tuning,
}

/// The part of a repository that a scoped leaf holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Scope {
    /// Globs (`*` and `?`) of the branches whose heads the leaf follows. Empty means every branch, unless
    /// `revisions` is given.
    pub branches: Vec<String>,
    /// How many generations to hold from each head or revision, itself included. `None` is the whole history.
    pub depth: Option<u32>,
    /// Manifests to hold whatever their branch.
    pub revisions: Vec<Id>,
}

/// Timeouts and windows. None of them changes an answer.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How often an idle hub reports to its peers and subscribers.
    pub heartbeat_interval: Duration,
    /// The silence after which a leaf looks for another hub, and a hub stops counting on a peer.
    pub failover_timeout: Duration,
    /// The silence after which a connection to a hub or a relay is closed, and the limit on making one.
    pub connection_timeout: Duration,
    /// The silence after which a client's connection is closed.
    pub client_timeout: Duration,
    /// How long a hub whose disk shows no loss waits for the other peers, once it has caught up with one (I9).
    pub recovery_timeout: Duration,
    /// The longest delay between two requests for a missing artifact.
    pub max_fetch_interval: Duration,
    /// The most references a second that a hub requests by id. A leaf requests a 200th of it.
    pub fetch_rate: usize,
    /// How long a leaf may delay the fsync of its feed while nothing waits for it, to share one among batches.
    pub feed_flush_delay: Duration,
    /// How long a leaf lets its feed hold batches while nothing waits for them, to take many in one wake-up.
    pub idle_feed_interval: Duration,
    /// The same within a minute of a push or a wait. It leaves time to verify and fsync  within 50 ms of the push.
    pub active_feed_interval: Duration,
    /// How long after its last request a scoped leaf stops fetching tips while they keep moving. Zero makes it fetch only
    /// on demand, which saves disk space and makes each handoff wait (journal/design/following.md).
    pub leaf_idle_timeout: Duration,
    /// The smallest manifest that a hub sends as a patch. A smaller one costs less to send than its bases cost the leaf to read.
    pub min_patched_bytes: usize,
    /// A leaf that follows a branch has each of its baselines of more entries than this. So a hub sends one that is
    /// older than what the leaf shows only on request.
    pub max_skipped_baseline_entry_count: usize,
    /// The fewest files in a request for which a hub reads no content: it derives their deltas from what it caches for
    /// clones (journal/design/stale-leaves.md).
    pub min_jump_file_count: usize,
    /// How many of a hub's manifests must lie between a fetched one and the newest that the leaf has, for a jump.
    pub min_jump_manifest_count: u64,
    /// The lookups in the store's index after which a query for merge bases counts as long: a few milliseconds.
    pub max_short_query_lookup_count: u64,
    /// The unconfirmed bytes that may be in flight on one connection.
    pub window_bytes: PerLane<usize>,
    /// A push of more than this travels in the bulk lane, and so does the rest of a burst of large writes on a leaf.
    pub bulk_threshold_bytes: usize,
    /// The bytes a second that a node may send in the bulk lane whatever the queueing delay. It must exceed the rate
    /// below which a leaf takes its hub for slow.
    pub min_bulk_rate: f64,
    /// The size up to which a hub coalesces pushes into a batch, and at which it splits replies.
    pub batch_bytes: usize,
    /// The unacknowledged bytes, for each lane, past which a hub refuses pushes as overloaded. Subscribers that
    /// are catching up from the log also divide this much among their windows.
    pub max_pending_bytes: usize,
    /// The deferred artifacts that one token may have pushed to a hub, past which its manifests are refused.
    pub max_deferred_count_per_token: usize,
    /// The interval between steps of the scrub.
    pub scrub_interval: Duration,
    /// The interval between comparisons of the visible set with another node's.
    pub digest_interval: Duration,
    /// The timeouts and sizes of a hub's tip log.
    pub consensus: weir_consensus::Tuning,
}

impl Tuning {
    /// Returns the size of the parts in which a recovering hub copies a large backlog.
    pub(crate) fn get_slice_bytes(&self) -> usize {
        self.window_bytes[weir_format::Lane::Bulk] / 3
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            failover_timeout: Duration::from_millis(350),
            connection_timeout: Duration::from_secs(5),
            client_timeout: Duration::from_secs(30),
            recovery_timeout: Duration::from_secs(1),
            max_fetch_interval: Duration::from_secs(20),
            fetch_rate: 2000,
            feed_flush_delay: Duration::from_millis(20),
            idle_feed_interval: Duration::from_millis(100),
            active_feed_interval: Duration::from_millis(40),
            leaf_idle_timeout: Duration::from_secs(300),
            min_patched_bytes: 16 << 10,
            max_skipped_baseline_entry_count: 256,
            min_jump_file_count: 128,
            min_jump_manifest_count: 8192,
            max_short_query_lookup_count: 2048,
            window_bytes: [4 << 20, 24 << 20],
            bulk_threshold_bytes: 1 << 20,
            min_bulk_rate: 8e6,
            batch_bytes: 256 << 10,
            max_pending_bytes: 192 << 20,
            max_deferred_count_per_token: weir_format::limits::MAX_DEFERRED_COUNT_PER_TOKEN,
            scrub_interval: Duration::from_secs(2),
            digest_interval: Duration::from_secs(5),
            consensus: weir_consensus::Tuning::default(),
        }
    }
}
