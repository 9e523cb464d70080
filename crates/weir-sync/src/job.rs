//! Work that a state machine hands to its driver because it blocks on the disk or takes long.

use std::fmt;

use bytes::Bytes;
use weir_format::{Batch, Id, Lane};
use weir_store::disk::Cancellation;
use weir_store::{FlushResult, JobResult, StoreError, VerifiedRecords};

use crate::hub::{BranchJobOutput, HubOutput};

use crate::replica::FetchRequest;
use crate::replication::{AbsentReferences, FetchTarget};
use crate::{ConnectionId, Message};

/// Work that blocks on the disk.
pub struct Job {
    kind: JobKind,
    pub(crate) class: Option<JobClass>,
    pub(crate) requester: Option<ConnectionId>,
    /// If set, the driver may refuse the job, which then runs with this flag set and returns at once.
    pub(crate) refusal: Option<Cancellation>,
    work: Box<dyn FnOnce() -> Output + Send>,
}

/// Decides the thread of a [`Job`]. A flush must never queue behind a job of another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// The store's group commit.
    StoreFlush,
    /// A flush of a hub's tip log.
    TipLogFlush,
    /// Any other job.
    Background,
}

/// The kinds of work that a hub does for its clients, in order of priority. Each has a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// A fetch, a page of a listing, or the verification of a small push.
    Fetch,
    /// A step of an HTTP request.
    HttpRequest,
    /// The first attempt at merge bases, which has a budget of lookups.
    Query,
    /// A clone, a read for a feed that is behind, or the verification of a large push.
    Transfer,
    /// A diff or a search over HTTP.
    HttpQuery,
    /// Merge bases that have exceeded their budget.
    LongQuery,
}

impl JobClass {
    /// In order of priority.
    pub const ALL: [Self; 6] = [
        Self::Fetch,
        Self::HttpRequest,
        Self::Query,
        Self::Transfer,
        Self::HttpQuery,
        Self::LongQuery,
    ];
}

/// The result of a [`Job`].
#[derive(Debug)]
pub struct JobOutput(pub(crate) Output);

#[derive(Debug)]
pub(crate) enum Output {
    Flushed(FlushResult),
    Maintained(JobResult),
    ClosuresPreloaded,
    /// The connection that alone waited for the job has closed.
    Cancelled,
    Branch(BranchJobOutput),
    /// Waiting batches were verified again, after a delta base arrived.
    BatchesVerified(crate::replication::Reverification),
    /// Batches for a subscriber that is behind the cache, and the first error that ended an origin's range.
    BatchesRead {
        connection: ConnectionId,
        batches: Vec<Batch>,
        error: Option<StoreError>,
    },
    /// The reply to a [`Message::FetchBatches`].
    BatchCopiesRead {
        connection: ConnectionId,
        batches: Vec<Batch>,
        filter: crate::replication::DeltaFilter,
    },

    /// The reply to a fetch or a listing.
    ReplyRead {
        connection: ConnectionId,
        message: Message,
    },
    /// The reply to a scoped leaf's fetch, with the greatest ordinal of the manifests that it names.
    ScopedReplyRead {
        connection: ConnectionId,
        message: Message,
        last_ordinal: u64,
    },
    FetchVerified {
        connection: ConnectionId,
        request: FetchRequest,
        searched_count: usize,
        /// As in [`Message::AttributedArtifacts`].
        pushers: Vec<(Id, String)>,
        result: Result<VerifiedRecords, StoreError>,
    },
    AbsentFound {
        target: FetchTarget,
        entries: Vec<AbsentReferences>,
    },
    Hub(HubOutput),
    /// A leaf's acknowledged writes, to ask a hub about.
    AuditPageRead(crate::Identity, crate::leaf::AuditPage),
    /// The writes in a leaf's outbox that need its damaged artifacts.
    BlockedWritesFound(crate::Identity, crate::leaf::BlockedWrites),
    /// A write in a leaf's outbox was read back.
    OutboxRead {
        identity: crate::Identity,
        lane: Lane,
        sequence: u64,
        result: Result<Option<Bytes>, StoreError>,
    },
}

impl Job {
    pub(crate) fn new(kind: JobKind, work: impl FnOnce() -> Output + Send + 'static) -> Self {
        Self {
            kind,
            class: None,
            requester: None,
            refusal: None,
            work: Box::new(work),
        }
    }

    /// The kind of the job.
    pub fn kind(&self) -> JobKind {
        self.kind
    }

    /// The class of a background job that a hub runs for its clients. The driver bounds those.
    pub fn class(&self) -> Option<JobClass> {
        self.class
    }

    /// The connection that alone waits for the job, and whose share of the hub it counts towards.
    pub fn requester(&self) -> Option<ConnectionId> {
        self.requester
    }

    /// Whether this is a flush, whose latency matters most.
    pub fn is_flush(&self) -> bool {
        self.kind != JobKind::Background
    }

    /// Whether the driver may call [`Self::refuse`] instead of [`Self::run`], when it is overloaded.
    pub fn is_optional(&self) -> bool {
        self.refusal.is_some()
    }

    /// Returns at once, with an output that says that the work was not done. The job must be optional.
    pub fn refuse(self) -> JobOutput {
        self.refusal.as_ref().expect("the job is optional").cancel();
        self.run()
    }

    /// Does the work.
    pub fn run(self) -> JobOutput {
        JobOutput((self.work)())
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Job")
            .field("kind", &self.kind)
            .finish_non_exhaustive()
    }
}
