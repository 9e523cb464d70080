//! The values that a store takes and returns.

use weir_format::{Id, Origin, Reference};

/// The number of an entry in this node's log, from 1. It orders batches; it means nothing on another node.
pub type LogPosition = u64;

/// How far an artifact has come on this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// Not stored.
    Absent,
    /// Appended and readable, but not yet durable.
    Staged,
    /// Durable, together with its delta bases (I2).
    Durable,
    /// It was durable and counts for closure, but its bytes failed a check. It must not be confirmed to a peer.
    Damaged,
}

/// What the index holds about a visible manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestInfo {
    /// The manifest's id.
    pub id: Id,
    /// The index in this node's timeline, from 1. It exceeds that of every parent that was not exempt.
    pub ordinal: u64,
    /// The wrapping sum of [`Id::get_prefix`] over the timeline up to here. Ordinals differ between nodes and may
    /// change at a restart; a cursor is valid wherever its ordinal has the same checksum.
    pub timeline_checksum: u64,
    /// A collision-resistant hash of the same set. `None` if a release before 0.5.0 made the manifest visible.
    pub timeline_hash: Option<[u8; 16]>,
    /// One more than the greatest generation of the parents that were visible before it; 1 if there were none.
    pub generation: u64,
    /// Whether every ancestor was visible before it. If not, an ancestor may have a greater `generation`.
    pub has_complete_history: bool,
    /// The manifest's parents, in its order.
    pub parents: Vec<Id>,
    /// The manifest's branch.
    pub branch: String,
    /// The manifest's time since the Unix epoch.
    pub time_microseconds: i64,
    /// Whether it is a closing manifest.
    pub closed: bool,
}

/// A visible manifest with no visible child on its own branch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    /// The manifest's id.
    pub id: Id,
    /// The manifest's branch.
    pub branch: String,
    /// The manifest's time since the Unix epoch.
    pub time_microseconds: i64,
    /// Whether it is a closing manifest.
    pub closed: bool,
}

/// Selects a page of heads. They are ordered by branch, then newest first by time and id.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeadQuery<'a> {
    /// The only branch to list, if any.
    pub branch: Option<&'a str>,
    /// Whether to leave out closed heads, which then cost no time.
    pub open_only: bool,
    /// The last head of the previous page. It need not be a head any more.
    pub after: Option<Id>,
}

/// A permanent statement about a scoped leaf's horizon. Append it before the manifest that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScopeRecord {
    /// `manifest` may become visible without `parent`, unless that is also its baseline.
    ExemptParent {
        /// The manifest at the horizon.
        manifest: Id,
        /// Its parent beyond the horizon.
        parent: Id,
    },
    /// The manifest is held only as a baseline, so it is not a head.
    SuppressHead(Id),
    /// The manifest is now within the scope: it is a head unless it has a visible child on its branch.
    RestoreHead(Id),
    /// A hub shows a child of the manifest on its branch, so [`Self::RestoreHead`] does not make it a head again.
    RetireHead(Id),
    /// The hubs have lost what retired the visible manifest, so it is a head again.
    ReopenHead(Id),
}

/// What one flush or promotion step made available to readers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Published {
    /// Every entry up to this position is durable.
    pub durable_position: LogPosition,
    /// The numbered batches that became durable, in log order.
    pub batches: Vec<(Origin, u64)>,
    /// The artifacts that became durable for the first time, or were repaired.
    pub artifacts: Vec<Reference>,
    /// The manifests that became visible, in timeline order.
    pub visible: Vec<Id>,
}

impl Published {
    /// Adds what a later step published.
    pub fn extend(&mut self, later: Self) {
        self.durable_position = later.durable_position;
        self.batches.extend(later.batches);
        self.artifacts.extend(later.artifacts);
        self.visible.extend(later.visible);
    }
}

/// A consistent set of a store's counters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreStatus {
    /// Distinct durable blobs.
    pub blob_count: u64,
    /// Visible manifests.
    pub visible_count: u64,
    /// The sum, modulo 2^256, of the visible manifests' ids.
    pub visible_digest: [u8; 32],
    /// Heads, open and closed.
    pub head_count: u64,
    /// Durable manifests that are not visible.
    pub deferred_count: u64,
    /// Artifacts that await a repair.
    pub damaged_count: u64,
    /// The last durable entry of the log.
    pub durable_position: LogPosition,
    /// The bytes of the log, without its summaries.
    pub log_bytes: u64,
    /// The bytes of the index's runs.
    pub index_bytes: u64,
    /// The number of those runs.
    pub index_run_count: u64,
    /// Complete passes of the scrub over the log.
    pub scrub_pass_count: u64,
    /// The log position up to which the current pass has checked.
    pub scrub_position: LogPosition,
    /// Whether the last flush found the disk full.
    pub is_disk_full: bool,
    /// Why the store must be reopened, if it must.
    pub failure: Option<String>,
}

/// What [`crate::StoreWriter::open`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    /// The directory held no store.
    pub is_new: bool,
    /// The index was missing or damaged, and was rebuilt from the log.
    pub is_index_rebuilt: bool,
    /// The entries after the checkpoint.
    pub replayed_entry_count: u64,
    /// The bytes of an incomplete last write, which was never reported durable.
    pub torn_tail_bytes: u64,
    /// Entries that were durable, and of which both the log and the summary are damaged. The version vector ends
    /// before them, so peers send them again. Until then this node may show less than it did. It leaves out
    /// those before a [`crate::StoreWriter::mark_loss_resolved`].
    pub lost_entry_count: u64,
    /// Artifacts whose log file is absent or truncated. They are listed as damaged until they are repaired.
    pub missing_artifact_count: u64,
}
