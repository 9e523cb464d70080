//! The messages that nodes exchange. docs/internals/protocol.md specifies their bytes and their order.
//!
//! A minimal client sends [`Message::Hello`], receives [`Message::Welcome`], and then sends [`Message::Push`] and
//! receives [`Message::Acknowledged`] or [`Message::Rejected`]. It may ignore every other message, and must send
//! something, such as an empty [`Message::Progress`], at least every 30 seconds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_format::{Batch, Id, Origin, Record, Reference, VersionVector};

use crate::{
    AdminChange, BranchMessage, DeltaFetch, Hello, Listing, ListingQuery, ManifestPatch, SyncError,
    Welcome,
};

/// One message. Cloning is cheap for those that carry records.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(
    missing_docs,
    reason = "the description of each message covers its fields"
)]
pub enum Message {
    /// The first message from the side that connects.
    Hello(Hello),
    /// Accepts a connection.
    Welcome(Welcome),
    /// Refuses a connection or ends it. The sender then closes it.
    Refused(SyncError),
    /// A heartbeat that also returns credit and reports new durable batches.
    Progress(Progress),
    /// Between hubs, once a connection: the sender's complete state.
    Synchronize(PeerState),
    /// Asks for the feed of the connection's lane: every batch past `vector` that is durable on two hubs.
    Subscribe { vector: VersionVector },
    /// Between hubs: asks for the batches of `origin` that follow the sequence number `after`.
    SubscribeOrigin { origin: Origin, after: u64 },
    /// Between hubs: ends a [`Message::SubscribeOrigin`].
    UnsubscribeOrigin { origin: Origin },
    /// The next batch of a subscribed stream. It has at least one record.
    Batch(Batch),
    /// Asks a hub to store `records` (see [`weir_format::encode_records`]) durably on two hubs. With
    /// `require_visible`, the manifests among them must also become visible on both.
    Push {
        request_id: u64,
        require_visible: bool,
        records: Bytes,
    },
    /// The push holds on the two named hubs (P1).
    Acknowledged { request_id: u64, hubs: [String; 2] },
    /// The request failed. Pushes are idempotent, so a retry is always safe.
    Rejected { request_id: u64, error: SyncError },
    /// Between hubs: asks for a [`Message::Confirmed`] as soon as each condition holds on the receiver.
    Confirm(Vec<(u64, Condition)>),
    /// The conditions with these numbers hold on the sender.
    Confirmed(Vec<u64>),
    /// From a client: asks for the hub's current vector.
    Pull { request_id: u64 },
    /// Answers a [`Message::Pull`].
    Position {
        request_id: u64,
        vector: VersionVector,
    },
    /// Asks for whole artifacts by id. Hubs also ask clients, for what their deferred manifests lack.
    Fetch {
        request_id: u64,
        references: Vec<Reference>,
    },
    /// Answers a [`Message::Fetch`]. Those of its first `searched_count` references that are not among `records`
    /// were not found. The rest did not fit, and can be requested again.
    Artifacts {
        request_id: u64,
        searched_count: u64,
        records: Bytes,
    },
    /// The sender's visible set at one vector, for comparison with the receiver's.
    Digest(Digest),
    /// Asks for a page of the receiver's visible manifests, from the local ordinal `cursor`.
    ListVisible { cursor: u64 },
    /// Answers a [`Message::ListVisible`]. An empty page ends the list.
    VisibleList { next_cursor: u64, ids: Vec<Id> },
    /// Ends a [`Message::Subscribe`].
    Unsubscribe,
    /// From a hub to a client: the changes to the configured list of hubs.
    HubChanges(Vec<AdminChange>),
    /// From a scoped leaf: asks which manifests are in its scope.
    List {
        request_id: u64,
        query: ListingQuery,
    },
    /// Answers a [`Message::List`], once the manifests in it are durable on two hubs.
    Listing { request_id: u64, listing: Listing },
    /// After a [`Message::Subscribe`]: lets the feed hold new batches for up to this long, to send many in one write.
    /// 0, which is the default, also releases those that it holds.
    Pace { interval_milliseconds: u8 },
    /// Asks for lost batches or a slice of a catch-up, as origins with a first and a last sequence number. Those
    /// that the receiver can read and that fit one reply come as [`Message::Batch`].
    FetchBatches(Vec<(Origin, u64, u64)>),
    /// From a recovering hub: asks how the batches after `vector` are ordered in the receiver's log.
    PlanCatchUp {
        request_id: u64,
        vector: VersionVector,
    },
    /// Answers a [`Message::PlanCatchUp`] with consecutive slices of the log, each as the last batch of each of its
    /// origins, and with the size of the log after them.
    CatchUpPlan {
        request_id: u64,
        slices: Vec<VersionVector>,
        remaining_bytes: u64,
    },
    /// Between a client and its hub: tips, landings and their outcomes.
    Branch(BranchMessage),
    /// Between hubs: a message about the order of landings, which has an encoding of its own.
    Ordering(Bytes),
    /// Takes the place of a [`Message::Batch`] that no hub could read. The hub that gave it up has
    /// appended its surviving artifacts to its own stream.
    LostBatch { origin: Origin, sequence: u64 },
    /// Asks for a [`Message::Pong`] at once, to measure the round trip.
    Ping { payload: u64 },
    /// Returns the `payload` of a [`Message::Ping`].
    Pong { payload: u64 },
    /// Between hubs: asks how far the receiver's small-lane streams are, to measure the sender's lag.
    ProbeLag,
    /// Answers a [`Message::ProbeLag`].
    LagPosition { vector: VersionVector },
    /// From a recovering hub: asks what it must hold to have caught up with the receiver (I9).
    RequestRecoveryTarget { request_id: u64 },
    /// Answers a [`Message::RequestRecoveryTarget`], once the sender's streams carry all that it stores.
    RecoveryTarget {
        request_id: u64,
        vector: VersionVector,
    },
    /// Answers a [`Message::Confirm`] whose batch differs from the one that the sender holds under that
    /// number. The receiver has reused a sequence number, so its process was rolled back.
    BatchMismatch { origin: Origin, sequence: u64 },
    /// In place of a [`Message::Welcome`], to a hub of which the sender has never heard: asks how it joined.
    RequestAdminRecords,
    /// Answers a [`Message::RequestAdminRecords`] with the content of each signed admin record about a hub.
    AdminRecords(Vec<Bytes>),
    /// From a scoped leaf: like [`Message::Fetch`], but the records of the reply may be deltas, may include
    /// their bases, and have not been checked against their hashes.
    FetchDeltas { request_id: u64, fetch: DeltaFetch },
    /// Like [`Message::Artifacts`], to a hub, with the manifests of `records` that have a pusher. A peer gives the text of
    /// each one's [`weir_format::Pusher`]. A client lists those that its own token wrote, and its texts are ignored.
    AttributedArtifacts {
        request_id: u64,
        searched_count: u64,
        pushers: Vec<(Id, String)>,
        records: Bytes,
    },
    /// Answers a [`Message::FetchDeltas`] for a manifest, if some manifests of the reply are patches.
    PatchedArtifacts {
        request_id: u64,
        patches: Vec<ManifestPatch>,
        records: Bytes,
    },
    /// From a client: asks which of at most 64 artifacts the hub lacks.
    FindAbsent {
        request_id: u64,
        references: Vec<Reference>,
    },
    /// Answers a [`Message::FindAbsent`].
    Absent {
        request_id: u64,
        references: Vec<Reference>,
    },
    /// Follows the rejection of the pushes `request_ids` as incomplete, if no member holds the `references` that
    /// their manifests lack.
    Unresolvable {
        request_ids: Vec<u64>,
        references: Vec<Reference>,
    },
    /// As a [`Message::List`] of [`ListingQuery::MergeBases`], for a client that can do without the answer.
    FindOptionalMergeBases { request_id: u64, heads: [Id; 2] },
    /// Answers a [`Message::FindOptionalMergeBases`] for which the hub is too busy.
    QueryRefused { request_id: u64 },
    /// Withdraws a query for merge bases. An answer may already be on its way.
    CancelQuery { request_id: u64 },
    /// From a hub to a client that it may keep waiting: it has more work than CPU, and no fault.
    Busy,
}

/// What a node can do at present. The discriminants are part of the wire format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum NodeState {
    /// A hub that answers and acknowledges, or a leaf that follows a feed.
    #[default]
    Serving = 0,
    /// A hub that is catching up (I9). It serves only its peers and its status.
    Recovering = 1,
    /// A hub with no responsive peer, or a leaf with no feed. It answers reads from what it has.
    Isolated = 2,
    /// The disk is full. The node answers reads, and resumes when space returns.
    DiskFull = 3,
    /// A write or fsync failed. The node must restart.
    Failed = 4,
    /// A removed hub that is waiting for two other hubs to hold all that it has.
    Draining = 5,
    /// A removed hub that is safe to shut down.
    Removed = 6,
}

/// The body of [`Message::Progress`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The sender's state.
    pub state: NodeState,
    /// Whether the sending hub gets most of its peers' batches late. A leaf then looks for a better one.
    pub is_lagging: bool,
    /// Whether a flush of the sender's store has hung, so that it confirms no push.
    pub is_stalled: bool,
    /// The total body length of the batches from this connection that the sender has made durable or discarded.
    pub consumed_bytes: u64,
    /// Between hubs: the entries of the sender's durable vector that changed since it last reported.
    pub durable_changes: VersionVector,
}

/// The body of [`Message::Synchronize`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerState {
    /// The sender's state.
    pub state: NodeState,
    /// The streams that the sender writes, indexed by lane.
    pub origins: [Origin; 2],
    /// The batches that are durable on the sender.
    pub durable: VersionVector,
    /// What the receiver has announced as durable in the past. If it holds less now, its disk lost data (I9).
    pub remembered: VersionVector,
}

/// What must hold on a hub for it to count towards the acknowledgement of a push (I7).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// The batch that must be durable. It holds the push's new artifacts.
    pub batch: Option<BatchIdentity>,
    /// Other artifacts that must be durable: those that the first hub already had.
    pub durable: Vec<Reference>,
    /// Manifests that must be visible.
    pub visible: Vec<Id>,
}

/// A batch's position and content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchIdentity {
    /// The stream.
    pub origin: Origin,
    /// The number in the stream.
    pub sequence: u64,
    /// The content.
    pub hash: BatchHash,
}

/// A hash of the artifacts of a batch. It does not depend on their encoding, which the
/// repair of a damaged batch may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHash(pub [u8; 16]);

impl BatchHash {
    /// Returns the first 16 bytes of the BLAKE3 hash of the sorted ids. It tells apart batches that a rollback gave
    /// one number. The order is ignored because a leaf's log may change it.
    pub fn from_records(records: &[Record]) -> Self {
        let mut ids: Vec<[u8; 32]> = records.iter().map(|record| record.id.0).collect();
        ids.sort_unstable();
        let hash = blake3::hash(ids.as_flattened());
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The body of [`Message::Digest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest {
    /// A hash of the sender's durable vector.
    pub vector_hash: u64,
    /// The first bytes of the order-independent digest of the sender's visible set.
    pub visible_hash: u64,
}
