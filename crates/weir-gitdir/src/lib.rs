//! The `.git` directory of a working tree: a view of the weir repository for the tools that expect git.
//! docs/reference/git-directory.md describes what they see.
//!
//! Before a command uses the working tree, the caller follows [`GitDirectory::find_head_change`], and calls
//! [`GitDirectory::read_index`]. Before it changes the tree, it calls [`GitDirectory::invalidate`], and afterwards
//! [`GitDirectory::update`].

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]
#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod barrier;
mod buffer;
mod commits;
mod conflicts;
mod database;
mod directory;
mod error;
mod files;
mod gaps;
mod graph;
mod index;
mod index_diff;
mod index_state;
mod index_update;
mod input;
mod links;
mod migration;
mod monitor;
mod objects;
mod pack;
mod pack_set;
mod plan;
mod prune;
mod races;
mod record;
mod reflog;
mod refs;
mod replacements;
mod replays;
mod resets;
mod reverts;
pub mod settings;
mod shallow;
mod shared;
mod state;
mod submodules;
mod tree;
mod update;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::SystemTime;

pub use gix_hash::ObjectId;
pub use gix_index::entry::{Stat, stat::Time};
use serde::{Deserialize, Serialize};
use weir_format::{FileState, Id};
use weir_history::{History, PickDirection};
use weir_protocol::Tag;

pub use self::buffer::release_idle_buffers;
pub use self::directory::{
    BranchMove, GitDirectory, HeadChange, PreparedUpdate, PrivateChanges, TreeMove,
};
pub use self::error::{Error, Result};
pub use self::index_state::{AddedFile, HiddenFile, IndexConflict, IndexState, TreePath};
pub use self::input::{ReadBudget, ReadScope, charge_memory, get_remaining_budget};
pub use self::monitor::{DirectorySnapshot, MonitorSnapshot};
pub use self::pack_set::{ALTERNATE_DIRECTORY, LINK_MOUNT_DIRECTORY};
pub use self::plan::{is_fork_point, is_landed};
pub use self::prune::PackMaintenance;
pub use self::shared::{NewSharedPack, PackFollower, SharedPacks};
pub use self::state::{GitState, GitSubmoduleChange, HiddenKind, StateUse};
pub use self::submodules::SubmoduleChange;

/// Most git libraries read no other kind.
const HASH_KIND: gix_hash::Kind = gix_hash::Kind::Sha1;
const MAIN_BRANCH: &str = "main";

/// Where a working tree's next commit goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The checked-out manifest, if there is one, and then the other parents of a pending merge. A pending revert or
    /// cherry-pick repeats the checked-out manifest, so that git has a `MERGE_HEAD` with which to abort it.
    pub parents: Vec<Id>,
    /// The branch of the next commit.
    pub branch: String,
}

/// What decides the refs, apart from the position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefVersion {
    /// The newest page of the ledger of tags.
    pub tag_page: Option<Id>,
    /// The tip of `main`, if that is the working tree's branch.
    pub main_tip: Option<Id>,
}

/// How the files of a working tree differ from its checked-out manifest.
pub struct Scan {
    /// A time of the file system's clock, after the command's writes and before the scan began.
    pub time: SystemTime,
    /// The sorted paths that were added, modified or deleted.
    pub changed_paths: Vec<Vec<u8>>,
    /// `None` unless a daemon answers the fsmonitor hook.
    pub snapshot: Option<MonitorSnapshot>,
}

/// What a command has done to the files of a working tree.
#[derive(Default)]
pub struct WrittenFiles {
    /// The paths that it has written although the two manifests agree on them.
    pub rewritten_paths: BTreeSet<Vec<u8>>,
}

type StatReader<'a> = dyn Fn(&[&[u8]]) -> Vec<Option<(FileState, Stat)>> + Sync + 'a;

/// What an update makes a git directory show.
pub struct Target<'a> {
    /// Reads manifests and blobs.
    pub history: &'a History,
    /// Makes a manifest visible, and returns whether it could.
    pub fetch_manifest: &'a (dyn Fn(Id) -> bool + Sync),
    /// Returns the merge bases of two manifests, if the leaf or a hub can tell.
    pub find_merge_bases: &'a (dyn Fn([Id; 2]) -> Option<Vec<Id>> + Sync),
    /// Returns the result of [`History::find_nearest_tag`] for a manifest and `tags`, if the leaf or a hub can tell.
    pub find_nearest_tag: &'a (dyn Fn(Id) -> Option<Vec<Id>> + Sync),
    /// Returns whether the first manifest was certainly unpushed when the leaf got the second.
    pub is_unpushed: &'a (dyn Fn(Id, Id) -> bool + Sync),
    /// Returns whether the working tree has made a manifest for a protected branch, and has not seen it land.
    pub is_awaiting_landing: &'a (dyn Fn(Id) -> bool + Sync),
    /// The leaf's tip of `main`, whichever the working tree's branch is. It may be outdated.
    pub main_tip: Option<Id>,
    /// Returns the tip of `main`, if the leaf follows it or a hub answers.
    pub find_current_main_tip: &'a (dyn Fn() -> Option<Id> + Sync),
    /// The packs that the working trees of the leaf share.
    pub shared_packs: &'a std::sync::Arc<SharedPacks>,
    /// The root of the working tree.
    pub tree_root: &'a Path,
    /// The working tree's position.
    pub position: Position,
    /// Whether git has detached `HEAD` at that position, so that a new `HEAD` must be detached too.
    pub is_detached: bool,
    /// Compares the files with the checked-out manifest. Only an update that replaces the index calls it.
    pub scan_tree: &'a (dyn Fn() -> std::io::Result<Scan> + Sync),
    /// Returns the content and the stat data of those of the paths that a mount's server knows to be unedited. The list may be empty.
    pub read_mounted_stats: &'a StatReader<'a>,
    /// What the pending merge left at the paths that it changed.
    pub merged_files: Vec<(&'a [u8], Option<FileState>)>,
    /// The paths at which the pending merge had conflicts.
    pub conflicted_paths: Vec<&'a [u8]>,
    /// The manifest of the pending revert or cherry-pick, if it is known.
    pub pick: Option<(Id, PickDirection)>,
    /// All tags. A scoped leaf lacks most of their manifests.
    pub tags: Vec<Tag>,
    /// The version of `tags`, and the tip.
    pub ref_version: RefVersion,
}
