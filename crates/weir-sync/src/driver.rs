//! The interface between a state machine and the driver that does its I/O.
//!
//! The driver's loop is: pass every queued [`Input`] to [`StateMachine::handle_input`], call
//! [`StateMachine::poll_actions`] once, perform the actions, and sleep until the next input or
//! [`StateMachine::get_next_timeout`]. Taking many inputs for each poll is what coalesces batches and writes.

use std::time::Duration;

use bytes::Bytes;
use weir_format::Id;
use weir_protocol::{BranchRecord, BranchRequest, BranchResponse, DeferredLandingMessage};
use weir_store::{ScopeRecord, Store, VerifiedRecords};

use crate::{HubAddress, Identity, Inbound, Job, JobOutput, SharedState, Status, SyncError};

/// Monotonic time since an arbitrary start, which the driver chooses.
pub type Time = Duration;

/// A hub or a leaf. It does no network I/O, waits for no write, and reads no clock.
pub trait StateMachine: Send {
    /// Applies one event. Events for a connection that has been closed are ignored.
    fn handle_input(&mut self, now: Time, input: Input);
    /// Runs the timers that are due, and appends everything that the driver must do to `actions`.
    fn poll_actions(&mut self, now: Time, actions: &mut Vec<Action>);
    /// Returns when to call [`StateMachine::poll_actions`] again if no input arrives. It may be in the past.
    fn get_next_timeout(&self) -> Time;
    /// Describes the node's connections and backlog.
    fn get_status(&self, now: Time) -> Status;
    /// The store's read handle.
    fn store(&self) -> &Store;
    /// The state that other threads read without going through the driver.
    fn shared(&self) -> &SharedState;
}

/// The name of a connection. None is ever reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConnectionId {
    /// Numbered by the state machine, in [`Action::Connect`].
    Outbound(u64),
    /// Numbered by the driver, in [`Input::Accepted`].
    Inbound(u64),
}

/// What to connect to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// The driver must check that the certificate names this hub.
    Hub(HubAddress),
    /// The leaf daemon on this machine that serves as the relay. The driver knows its socket.
    Relay,
}

/// An event for a state machine.
#[derive(Debug)]
#[allow(
    missing_docs,
    reason = "the name or description of each variant covers its fields"
)]
pub enum Input {
    /// An [`Action::Connect`] succeeded.
    Connected { connection: ConnectionId },
    /// A hub accepted a TLS connection, or a leaf accepted a local one that asks for its feed.
    /// `certified_hub` is the name in a verified client certificate.
    Accepted {
        connection: ConnectionId,
        certified_hub: Option<String>,
    },
    /// A frame arrived, and [`Inbound::verify_frames`] has run on it. Frames of one connection must stay in order.
    /// Read a connection's first frame with the limit `MAX_HELLO_BYTES` and the others with `MAX_FRAME_BYTES`.
    Received {
        connection: ConnectionId,
        inbound: Inbound,
    },
    /// Part of a frame arrived. Send this about every 100 ms during a long frame, so a slow link is not a timeout.
    Receiving { connection: ConnectionId },
    /// A frame of a hub's client is waiting for the client's share, or behind other clients' frames. The hub then shows
    /// that it is alive. It may overtake the other events of the connection.
    ///
    /// On a leaf, a frame to or from a hub has been in transit for over a second, and has just advanced.
    Delayed { connection: ConnectionId },
    /// A hub has more work than CPU. Send this at least twice a second while that lasts.
    Busy,
    /// A connection failed or ended, or an [`Action::Connect`] failed.
    Disconnected {
        connection: ConnectionId,
        reason: String,
    },
    /// An [`Action::RunJob`] finished.
    JobFinished(JobOutput),
    /// A request from this process. It gets one [`Action::Reply`], unless it is cancelled. It has no timeout.
    /// The id 2^63 is reserved for a leaf's own request.
    Request { request_id: u64, request: Request },
    /// The caller of a request stopped waiting. A write or push may still take effect.
    CancelRequest { request_id: u64 },
    /// The wall clock, in seconds since the Unix epoch: send it about once a second. It decides token expiry and
    /// the ages in status output, and nothing else.
    WallClock { unix_time: u64 },
}

/// Something that the driver must do.
#[derive(Debug)]
#[allow(
    missing_docs,
    reason = "the name or description of each variant covers its fields"
)]
pub enum Action {
    /// Connect, then send [`Input::Connected`] or [`Input::Disconnected`]. The state machine times the attempt.
    Connect {
        connection: ConnectionId,
        endpoint: Endpoint,
    },
    /// Write `frames`: whole frames, or consecutive parts of them. Coalesce what is queued for a connection into
    /// one write. Credit windows bound the batches in the queue. To bound the replies to a client that does not
    /// read them, stop reading from it while its queue is longer than any window.
    Send {
        connection: ConnectionId,
        frames: Bytes,
    },
    /// Try briefly to write what is queued, then close. It also cancels an [`Action::Connect`].
    Close { connection: ConnectionId },
    /// Call [`Job::run`] on another thread, and return the output in [`Input::JobFinished`]. Jobs block on the
    /// disk and may run concurrently in any order. Never queue a flush ([`Job::is_flush`]) behind another job.
    RunJob(Job),
    /// The outcome of an [`Input::Request`].
    Reply {
        request_id: u64,
        result: Result<Response, SyncError>,
    },
    /// These manifests became visible, in timeline order.
    Visible(Vec<Id>),
    /// A hub's durable position (I9). Replace a file outside the data directory with these bytes, atomically and
    /// in order, and pass them as `HubOptions::recorded_position` at the next start. At most one a second.
    RecordPosition(Bytes),
    /// A leaf learned a new list of hubs. Its store keeps the list too, so persisting it is optional.
    HubsChanged(Vec<HubAddress>),
    /// An event for the operator's log.
    Log { level: LogLevel, message: String },
    /// The node cannot go on. Drop the state machine, and reopen the store or exit.
    Stop { cause: StopCause, reason: String },
}

/// The kind of an [`Action::Stop`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopCause {
    /// A write or fsync failed, or the index is damaged.
    StoreFailed,
    /// The hub's process was resumed from a snapshot of its memory. Its disk is not at fault.
    RolledBack,
}

/// The severity of an [`Action::Log`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(
    missing_docs,
    reason = "the name or description of each variant covers its fields"
)]
pub enum LogLevel {
    Info,
    Warning,
}

/// A request from the node's own process.
#[derive(Debug)]
#[allow(
    missing_docs,
    reason = "the name or description of each variant covers its fields"
)]
pub enum Request {
    /// Hub: store `records` durably on two hubs (P1), and with `require_visible` make their manifests visible on
    /// both. `sender` is a token's name. Replies [`Response::Acknowledged`].
    Push {
        records: VerifiedRecords,
        require_visible: bool,
        sender: String,
    },
    /// Hub: sends `message` to `peer` if it is connected, or without one to every connected peer. Replies
    /// [`Response::Done`] at once.
    SendDeferredLandings {
        peer: Option<String>,
        message: DeferredLandingMessage,
    },
    /// Hub: replies [`Response::DeferredLandings`] once there is an event. Keep one in flight, and never cancel it.
    ReceiveDeferredLandings,
    /// Leaf: append `records` to the outbox, from which they are pushed. Replies [`Response::Done`] once they are
    /// durable here and the gate has processed them. Keep each request to a few MiB, and a few in flight.
    Write { records: VerifiedRecords },
    /// Leaf: stores `records`, which hubs have sent or acknowledged to the store that this one replaces, and does not
    /// push them. Replies [`Response::Done`] at once, so a later flush makes them durable.
    InheritContents { records: VerifiedRecords },
    /// Leaf: replies [`Response::Acknowledged`] once everything written before this request is acknowledged.
    /// Fails if a hub refuses it for a reason that is not retryable.
    WaitUntilAcknowledged,
    /// Leaf: like [`Request::WaitUntilAcknowledged`], but waits only for the write whose last manifest is `id`. That
    /// manifest is then visible on two hubs, so they hold all that it needs.
    WaitUntilManifestAcknowledged { id: Id },
    /// Leaf: replies [`Response::Commits`] at once, with those that it has stopped pushing because no node has their
    /// history. The store lists them only after its next flush.
    ListUnresolvableCommits,
    /// Leaf: replies [`Response::Commits`] at once, with the durable ones that the hubs have not acknowledged.
    ListUnacknowledgedCommits,
    /// Leaf: replies [`Response::Writes`] at once, with those that the hubs have not acknowledged.
    ListUnacknowledgedWrites,
    /// Offline leaf: appends `records`, of the store that this one replaces, to the outbox that `identity` will have at
    /// the next start. Replies [`Response::Done`] once they are durable.
    InheritWrite {
        identity: Identity,
        records: VerifiedRecords,
    },
    /// Leaf: records the acknowledged commits of the store that this one replaces. After its next start, it pushes
    /// those that it shows again if the hubs lose them. Replies [`Response::Done`] once that is durable.
    InheritCommits {
        ids: Vec<Id>,
        sandbox_commits: Vec<crate::SandboxCommit>,
    },
    /// Offline scoped leaf: stores `record` about a manifest of [`Request::InheritContents`], before that. Replies
    /// [`Response::Done`] at once.
    InheritScopeRecord { record: ScopeRecord },
    /// Leaf: replies [`Response::Commits`] with those of `ids` that its hub does not show.
    FindAbsentManifests { ids: Vec<Id> },
    /// Offline leaf: shows the tags that an earlier process stored after [`crate::Leaf::hide_new_tags`]. Replies
    /// [`Response::Done`] once that is durable.
    ShowHiddenTags,
    /// Leaf: replies [`Response::Done`] once the leaf has all that its hub had at some time after this request.
    Pull,
    /// Replies [`Response::Done`] once the manifest is visible. A leaf fsyncs its feed without delay meanwhile, and
    /// a scoped leaf fetches the manifest.
    WaitUntilVisible { id: Id },
    /// Replies [`Response::Done`] once everything staged is durable. Send it before a clean exit, so that a leaf
    /// remembers its latest acknowledgements.
    Flush,
    /// Scoped leaf: adds `scope` to its scope permanently. Replies [`Response::Done`] once it has fetched that.
    WidenScope { scope: crate::Scope },
    /// Lands a pushed commit, or confirms the tips. Replies [`Response::Branch`].
    ///
    /// A leaf repeats a landing until it has an outcome, and replies before the new tip is visible.
    /// It replies to a confirmation once it shows the confirmed tips of its scope.
    /// A hub replies with a fence only to a request that has one.
    Branch(BranchRequest),
    /// Leaf: replies [`Response::Done`] once it shows the newest tip of `branch` that it knows of. A
    /// scoped leaf also fetches its hub's heads of that branch, unless it follows that tip.
    /// Fails with a retryable error if it needs a hub and reaches none.
    FetchBranch { branch: String },
    /// Leaf: replies [`Response::BranchRecords`] at once, with the newest record that it knows of for
    /// `branch`, or else for every branch. Their tips need not be visible.
    ListBranchRecords { branch: Option<String> },
    /// Scoped leaf: replies [`Response::MergeBases`] with a hub's answer for two pushed manifests.
    FindMergeBases { heads: [Id; 2] },
    /// As [`Request::FindMergeBases`], for a caller that can do without the answer. An overloaded hub makes it fail at
    /// once, with a retryable error.
    FindOptionalMergeBases { heads: [Id; 2] },
    /// Scoped leaf: replies [`Response::TaggedManifests`] with a hub's answer to [`crate::ListingQuery::NearestTag`]. It
    /// fails at once if that hub is overloaded, or of an earlier release.
    FindNearestTag { id: Id, tag_page: Id },
    /// Leaf: runs `request` for `identity`. A write, a wait for acknowledgements and a request to the consensus group
    /// that changes something then use its outbox and its token (I16).
    AsIdentity {
        identity: Identity,
        request: Box<Request>,
    },
    /// Leaf: replies [`Response::Identity`] with a new identity that uses `token`. Before its first write, flush, and
    /// store both for [`crate::Leaf::restore_identity`].
    AddIdentity { token: String },
    /// Leaf: replies [`Response::Done`] once the removal of `identity` is durable. Fails with a retryable error while
    /// it has unacknowledged writes.
    RemoveIdentity { identity: Identity },
    /// Leaf: makes the request's identity connect with `token` from now on, and replies [`Response::Done`].
    ReplaceToken { token: String },
    /// Leaf: connects the request's identity, and replies [`Response::Done`] once a hub has accepted its token. Fails
    /// if the hubs refuse that, or none is available. Cancelling it does not end the attempt.
    Connect,
    /// Leaf: replies [`Response::Done`] once [`SharedState::is_withheld`] is false for the manifest `id` and the
    /// request's identity.
    WaitUntilPublished { id: Id },
}

/// The successful outcome of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(
    missing_docs,
    reason = "the name or description of each variant covers its fields"
)]
pub enum Response {
    Done,
    /// The two hubs that hold the push, or a leaf's latest push. Empty if the leaf has never pushed.
    Acknowledged {
        hubs: Vec<String>,
    },
    Identity(Identity),
    /// The sequence numbers of writes in an identity's stream, in order.
    Writes(Vec<u64>),
    /// The answer of the consensus group.
    Branch(BranchResponse),
    /// In order of branch name.
    BranchRecords(Vec<BranchRecord>),
    /// Sorted by id.
    Commits(Vec<Id>),
    /// The best common ancestors, sorted.
    MergeBases(Vec<Id>),
    /// The result of [`weir_history::History::find_nearest_tag`].
    TaggedManifests(Vec<Id>),
    /// Each event with the name of its peer, in order of arrival.
    DeferredLandings(Vec<(String, DeferredLandingEvent)>),
}

/// What a hub's driver learns of a peer, to replicate the landings of deferred HTTP writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeferredLandingEvent {
    /// The peer has a new connection. It may lack anything that was sent before.
    Connected,
    /// The peer has sent a message.
    Received(DeferredLandingMessage),
}

impl Response {
    /// Returns the hubs of an acknowledgement, and none for any other response.
    pub fn into_hubs(self) -> Vec<String> {
        match self {
            Self::Acknowledged { hubs } => hubs,
            _ => Vec::new(),
        }
    }
}
