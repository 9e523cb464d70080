//! A fetch by id, from its request to its verified reply.

use std::sync::Arc;

use weir_format::Reference;
use weir_store::VerifiedRecords;

use crate::ConnectionId;

/// A fetch that this node made.
#[derive(Debug)]
pub(crate) struct FetchRequest {
    pub references: Vec<Reference>,
    pub purpose: FetchPurpose,
    /// Whether it was a [`crate::Message::FetchDeltas`].
    pub allows_deltas: bool,
}

/// Why a fetch was made, which decides what follows its reply.
#[derive(Clone, Debug)]
pub(crate) enum FetchPurpose {
    /// Damaged artifacts or delta bases.
    Repair,
    /// What these deferred artifacts lack. A sweep of the deferred set continues after `sweep_cursor`.
    MissingArtifacts {
        deferred: Arc<[Reference]>,
        sweep_cursor: Option<u64>,
    },
    /// Manifests from the page of another node's visible set that ends at `next_cursor`.
    Reconciliation { next_cursor: u64 },
    /// Part of a manifest's closure, under the leaf's own number.
    Closure { number: u64 },
}

/// A verified reply that a leaf must admit before it is stored.
#[derive(Debug)]
pub(crate) struct FetchReply {
    pub connection: ConnectionId,
    pub purpose: FetchPurpose,
    pub searched_count: usize,
    /// `None` if deltas could not be verified, because of damage on either side.
    pub records: Option<VerifiedRecords>,
}
