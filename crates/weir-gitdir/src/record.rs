//! What weir remembers about a git directory. The file's presence shows that weir made the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use serde::{Deserialize, Serialize};
use weir_format::{Id, Manifest};
use weir_git::{DIRECTORY_HEADER, MANIFEST_HEADER, encode_commit};

use crate::commits::NearestTags;
use crate::files::Files;
use crate::pack_set::PackSet;
use crate::plan::UnlandedFork;
use crate::races::PreviousHead;
use crate::refs::{BRANCH_PREFIX, GitHead};
use crate::{IndexState, Position, RefVersion, TreePath};

pub(crate) const RECORD_FILE: &str = "weir/record.json";
/// A directory with a lower one is [migrated](crate::migration).
pub(crate) const RECORD_VERSION: u32 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Record {
    /// The [`RECORD_VERSION`] of the last update.
    pub version: u32,
    /// A random value in each commit without its real parents, so that no other repository has one of `commits`.
    pub directory_id: String,
    /// Each private commit or tag from before the migration that names an old commit, with its replacement.
    pub grafts: Vec<[ObjectId; 2]>,
    /// The old and the new id of each commit, until the migration has rewritten git's files.
    pub migrated_ids: Vec<(ObjectId, ObjectId)>,
    /// The newest entry in the reflog of `HEAD` at the migration.
    pub last_migrated_reflog_entry: Option<String>,
    /// The working tree's position when git had `head`.
    pub position: Option<Position>,
    pub head: GitHead,
    pub previous_head: Option<PreviousHead>,
    pub ref_version: RefVersion,
    /// Whether the last update could not fetch an ancestor.
    pub lacks_history: bool,
    /// Whether a pack was lost since the last update, perhaps with replacements and staged files.
    pub has_lost_pack: bool,
    /// What the last update found, for one that reaches no hub.
    pub unlanded_fork: Option<UnlandedFork>,
    pub nearest_tags: NearestTags,
    /// The refs that the last update wrote, by full name.
    pub refs: BTreeMap<String, ObjectId>,
    /// The refs of earlier updates that the last one deleted or moved. This record is saved before `packed-refs`, so after
    /// a kill that file may still have them.
    pub replaced_refs: Vec<(String, ObjectId)>,
    /// The hash of the packed refs that the last update replaced.
    pub replaced_refs_hash: Option<Id>,
    /// The replacement commits that the last update wrote.
    pub replacement_ids: BTreeSet<ObjectId>,
    /// Commits that git's refs or reflogs name and that reach none of `commits`, such as those of a fetched repository.
    /// A walk stops at them.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unrelated_ids: BTreeSet<ObjectId>,
    /// Parents precede children. Every object that one of them reaches is in `packs`.
    pub commits: Vec<CommitRecord>,
    #[serde(flatten)]
    pub packs: PackSet,
    /// The SHA-256 ids of submodules whose aliases were written. `None` if 0.4.0 left such submodules out.
    pub aliased_submodule_ids: Option<BTreeSet<String>>,
    /// What git's index last showed, or what the pending update keeps of that.
    pub index: IndexState,
    /// The newest entry in the reflog of `HEAD` when weir last replaced the index.
    pub last_reflog_entry: Option<String>,
    /// The paths that a pending revert or cherry-pick had changed at that time, or at which it had conflicts.
    pub picked_paths: Option<BTreeSet<TreePath>>,
    /// Whether git, and not weir, chose the parents of `position`.
    #[serde(default)]
    pub has_parents_from_git: bool,
}

/// A git commit that stands for a manifest. A manifest has several if its history was cut in different ways.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommitRecord {
    pub git_id: ObjectId,
    pub manifest_id: Id,
    /// The parents in the commit.
    pub parents: Vec<ObjectId>,
    pub ancestry: Ancestry,
    /// The parents of its replacement, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub linked_parents: Option<Vec<ObjectId>>,
    /// Those visible parents of an abridged commit that are parents of its manifest, on its mainline.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub direct_parents: Vec<ObjectId>,
    /// The parents that git must not see while it is unknown whether a task in use is a nearer ancestor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hidden_parents: Option<Vec<ObjectId>>,
    /// The manifests whose merge bases with this one are known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub compared_ids: Vec<Id>,
    /// The manifests because of which it has `hidden_parents`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uncompared_ids: Vec<Id>,
    /// Whether it has been one of several roots, so that git may have applied all of its files to another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_unlinked: bool,
    /// For a [gap commit](crate::gaps), the manifest of its child.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap_child_id: Option<Id>,
    /// If it was written as a gap commit with the manifest of its child, that manifest's commit, which its header names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copied_id: Option<ObjectId>,
}

impl CommitRecord {
    /// Returns the commit object. It depends on nothing but the record, `manifest` and its tree, so a lost one can be restored.
    pub(crate) fn encode(
        &self,
        manifest: &Manifest,
        tree_id: ObjectId,
        directory_id: &str,
    ) -> Vec<u8> {
        let mut object = encode_commit(manifest.header(), &tree_id.to_string(), &self.parents);
        let mut headers = String::new();
        if self.ancestry != Ancestry::Complete {
            headers += &format!("\n{MANIFEST_HEADER} {}", self.manifest_id);
        }
        // Every other commit descends from one of these, so its id depends on the header too.
        if self.ancestry != Ancestry::Complete || self.parents.is_empty() {
            headers += &format!("\n{DIRECTORY_HEADER} {directory_id}");
            headers.extend(self.copied_id.map(|id| format!(" {id}")));
        }
        let end_index = object.find(b"\n\n").unwrap_or(object.len());
        object.splice(end_index..end_index, headers.into_bytes());
        object
    }

    /// Returns the real, linked and hidden parents.
    pub(crate) fn iterate_known_ancestors(&self) -> impl Iterator<Item = &ObjectId> {
        let links = self.linked_parents.iter().chain(&self.hidden_parents);
        self.parents.iter().chain(links.flatten())
    }

    /// Whether it is a gap commit whose changes are those of several manifests.
    pub(crate) fn is_summary(&self) -> bool {
        self.gap_child_id.is_some()
            && self.ancestry != Ancestry::Complete
            && self.direct_parents.is_empty()
    }

    /// Returns the parents that git sees.
    pub(crate) fn get_visible_parents(&self) -> &[ObjectId] {
        self.linked_parents.as_ref().unwrap_or(&self.parents)
    }
}

/// How a commit's parents relate to its manifest's.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ancestry {
    /// They are the same.
    Complete,
    /// Only before the migration: the commit is the imported original, and `shallow` hides its parents.
    Shallow,
    /// They are more distant ancestors, or none. One is the nearest tagged manifest, if there is one.
    Abridged { tagged_id: Option<Id> },
}

impl Record {
    /// Returns [`Self::replaced_refs`] if the packed refs, whose hash is `packed_hash`, are still those that had them.
    pub(crate) fn get_unreplaced_refs(&self, packed_hash: Id) -> &[(String, ObjectId)] {
        match self.replaced_refs_hash == Some(packed_hash) {
            true => &self.replaced_refs,
            false => &[],
        }
    }

    /// Iterates over the full names of the branches that the last update wrote.
    pub(crate) fn iterate_branch_refs(&self) -> impl Iterator<Item = &str> {
        (self.refs.keys().map(String::as_str)).filter(|name| name.starts_with(BRANCH_PREFIX))
    }

    /// An empty file is the record of a new directory.
    pub(crate) fn load(files: &Files) -> io::Result<Self> {
        match files.read_file(RECORD_FILE)? {
            Some(content) if !content.is_empty() => Ok(serde_json::from_slice(&content)?),
            _ => Ok(Self::default()),
        }
    }

    pub(crate) fn save(&self, files: &Files) -> io::Result<()> {
        files.replace_file(RECORD_FILE, &serde_json::to_vec(self)?)
    }

    /// Returns the newest commit of the checked-out manifest.
    pub(crate) fn find_position_commit(&self) -> Option<&CommitRecord> {
        let id = *self.position.as_ref()?.parents.first()?;
        self.commits.iter().rfind(|commit| commit.manifest_id == id)
    }

    pub(crate) fn index_commits(&self) -> foldhash::HashMap<ObjectId, &CommitRecord> {
        self.commits
            .iter()
            .map(|commit| (commit.git_id, commit))
            .collect()
    }
}
