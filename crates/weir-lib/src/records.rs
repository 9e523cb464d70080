//! The JSON records. Paths are in the text form of [`weir_format::escape_path`].

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use weir_format::{FileState, Id, Kind, ManifestHeader, Mode, escape_path};

use crate::operations::check::CheckRecord;

/// A visible manifest, without its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestRecord {
    /// The hash of the manifest.
    pub id: Id,
    /// Its parents, sorted by id.
    pub parents: Vec<Id>,
    /// The first parent of a merge whose parents are in order: a landing, or an imported merge.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mainline_parent: Option<Id>,
    /// The manifest that its entries are relative to.
    pub baseline: Option<Id>,
    /// The branch that it was committed on.
    pub branch: String,
    /// Whether the manifest is a closed head.
    pub closed: bool,
    /// Whether it only points its branch at its parent, which is the commit in git.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub git_pointer: bool,
    /// The name that the committer gave.
    pub author: String,
    /// By the author's clock. It is RFC 3339 in UTC, in JSON and in `Display`.
    pub time: Timestamp,
    /// The whole commit message.
    pub message: String,
    /// The token that pushed it, or that asked for the landing. A scoped leaf does not know it.
    pub pushed_by: Option<String>,
}

impl ManifestRecord {
    /// Describes the valid manifest `id`.
    pub fn new(id: Id, header: ManifestHeader) -> Self {
        let mainline_parent = match header.parents[..] {
            [first, _, ..] if header.has_ordered_parents() => Some(first),
            _ => None,
        };
        let git_pointer = !header.closed
            && header.parents.len() == 1
            && header.extensions.contains_key(weir_history::REF_EXTENSION);
        let ManifestHeader {
            parents,
            baseline,
            closed,
            branch,
            author,
            message,
            ..
        } = header;
        let time = Timestamp::from_microsecond(header.time_microseconds)
            .expect("a valid manifest's time is within the years 1 to 9998");
        Self {
            id,
            parents,
            mainline_parent,
            baseline,
            branch,
            closed,
            git_pointer,
            author,
            time,
            message,
            pushed_by: None,
        }
    }
}

/// A visible manifest with no visible child on its own branch, or the tip of a protected branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadRecord {
    /// The manifest.
    pub id: Id,
    /// Its branch.
    pub branch: String,
    /// Whether it is a closing manifest.
    pub closed: bool,
    /// Whether it is an open head of a protected branch, other than the tip.
    pub fork: bool,
    /// What a long listing adds.
    #[serde(flatten)]
    pub details: Option<HeadDetails>,
}

/// Who made a head, what it is for, and how its checks stand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadDetails {
    /// The name that the committer gave.
    pub author: String,
    /// The token that pushed it.
    pub pushed_by: Option<String>,
    /// By the author's clock.
    pub time: Timestamp,
    /// The start of the first line of its message.
    pub subject: String,
    /// The latest result of each check that the answering node shows, in order of name.
    pub checks: Vec<CheckRecord>,
}

/// The protected branches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchList {
    /// In order of name.
    pub branches: Vec<ProtectedBranch>,
}

/// A branch that moves only by landings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectedBranch {
    /// The branch.
    pub name: String,
    /// What the name means, or `None` before the first landing.
    pub tip: Option<Id>,
    /// The open heads other than the tip.
    pub fork_count: usize,
    /// Globs of the names of the tokens that may land. Without any, every write token may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allowed_tokens: Vec<String>,
    /// The checks that must have passed on a source.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_checks: Vec<String>,
    /// Those of them that must also have passed on each other branch's open head that a source includes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_stack_checks: Vec<String>,
    /// The checks that define `passed_tip`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tip_checks: Vec<String>,
    /// What `NAME@passed` means: the newest tip on which `tip_checks` have passed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub passed_tip: Option<Id>,
    /// The name of the only token that may land at present.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paused_by: Option<String>,
}

/// The tags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagList {
    /// In order of name.
    pub tags: Vec<TagRecord>,
}

/// A name that never moves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagRecord {
    /// The name.
    pub name: String,
    /// The manifest that it means.
    pub id: Id,
    /// The name of the token that created the tag.
    pub created_by: String,
    /// When the leader recorded it, in RFC 3339.
    pub time: String,
}

/// Returns `seconds` since the Unix epoch in RFC 3339.
pub(crate) fn format_unix_time(seconds: u64) -> String {
    let timestamp = jiff::Timestamp::from_second(seconds.try_into().unwrap_or(i64::MAX));
    timestamp.unwrap_or(jiff::Timestamp::MAX).to_string()
}

/// One file of a tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecord {
    /// The path from the root of the tree.
    pub path: String,
    /// Whether it is a regular file, an executable or a symlink.
    pub mode: Mode,
    /// The id of its content.
    pub id: Id,
    /// `blob` or `chunk_list`.
    pub kind: Kind,
}

impl FileRecord {
    /// Describes `file` at `path`.
    pub fn new(path: &[u8], file: FileState) -> Self {
        let path = escape_path(path).into_owned();
        Self {
            path,
            mode: file.mode,
            id: file.content.id,
            kind: file.content.kind,
        }
    }
}

/// An absent artifact that a deferred manifest needs, directly or through deferred manifests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingRecord {
    /// The id of the artifact.
    pub id: Id,
    /// Its kind.
    pub kind: Kind,
    /// A path whose content it is, or is a chunk of. `None` for a parent or a baseline.
    pub path: Option<String>,
}

/// A manifest that is stored but not visible (P4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredRecord {
    /// The hash of the manifest.
    pub id: Id,
    /// Every absent artifact, once each.
    pub missing: Vec<MissingRecord>,
    /// The token or node that sent the manifest, if known.
    pub pushed_by: Option<String>,
    /// How long ago it arrived.
    pub age_seconds: u64,
    /// How often this node has requested what is missing, since it started.
    pub attempt_count: u32,
    /// The nodes that it asked.
    pub asked: Vec<String>,
}

/// The manifest that a `REV` names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The visible manifest.
    pub id: Id,
    /// The branch's number of open heads, if `REV` is a branch that has several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub head_count: Option<usize>,
}

/// The size and digest of a node's visible set, and the size of its deferred set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VisibleSummary {
    /// The visible manifests.
    pub visible_count: u64,
    /// Equal on two nodes exactly when they show the same manifests.
    pub visible_digest: String,
    /// The deferred manifests.
    pub deferred_count: u64,
}

/// What a hub reports about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HubStatus {
    /// The name, state, peers and counters.
    #[serde(flatten)]
    pub node: weir_sync::Status,
    /// Its visible and deferred sets.
    #[serde(flatten)]
    pub summary: VisibleSummary,
    /// The heads of all branches.
    pub head_count: u64,
    /// The stored blobs.
    pub blob_count: u64,
    /// Artifacts that failed a hash check and await a good copy.
    pub damaged_count: u64,
    /// The size of the log.
    pub log_bytes: u64,
    /// The landings that this hub's clients requested in about the last minute.
    pub recent_landings: weir_node::RecentRequests,
}

impl HubStatus {
    /// Combines the status of a hub's state machine with that of its store.
    pub fn new(
        node: weir_sync::Status,
        store: &weir_store::StoreStatus,
        recent_landings: weir_node::RecentRequests,
    ) -> Self {
        let &weir_store::StoreStatus {
            head_count,
            blob_count,
            damaged_count,
            log_bytes,
            ..
        } = store;
        Self {
            node,
            summary: store.into(),
            head_count,
            blob_count,
            damaged_count,
            log_bytes,
            recent_landings,
        }
    }
}

/// One page of a list.
pub trait Page {
    /// The type of the list's elements.
    type Record;

    /// Returns the records, and the cursor of the next page unless this is the last.
    fn into_parts(self) -> (Vec<Self::Record>, Option<String>);
}

macro_rules! define_page {
    ($(#[$doc:meta])* $name:ident { $field:ident: $record:ty }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name {
            /// The records of this page.
            pub $field: Vec<$record>,
            /// The `cursor` of the next page, or `None` on the last.
            pub next_cursor: Option<String>,
        }

        impl Page for $name {
            type Record = $record;

            fn into_parts(self) -> (Vec<$record>, Option<String>) {
                (self.$field, self.next_cursor)
            }
        }
    };
}

define_page! {
    /// Manifests, with children before their parents.
    LogPage { manifests: ManifestRecord }
}
define_page! {
    /// Heads, by branch.
    HeadsPage { leaves: HeadRecord }
}
define_page! {
    /// Files, in byte order of their paths.
    FilesPage { files: FileRecord }
}
define_page! {
    /// Deferred manifests.
    DeferredPage { deferred: DeferredRecord }
}

/// The microseconds that each stage of an operation took, by name.
pub type Timings = BTreeMap<String, u64>;

/// Returns `duration` in the unit of every `timings` field.
pub fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros() as u64
}
