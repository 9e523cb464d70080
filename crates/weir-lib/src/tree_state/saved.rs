//! What a working tree remembers beside its files and their journal. One write replaces all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_history::PickDirection;
use weir_node::LEAF_DIRECTORY;

use super::migration::{delete_separate_files, read_separate_files};
pub(crate) use super::slots::Durability;
use super::slots::Slots;
use super::unlanded::{CommitStatus, UnlandedCommit};
use crate::{ApiError, ApiResult, ErrorCode, PathContext, Session};

/// The directory of the [`SavedTreeState`], in a tree's `.weir`.
pub(crate) const STATE_DIRECTORY: &str = "state";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct SavedTreeState {
    /// The tree's commits that may have to land, oldest first. An id has one entry.
    pub commits: Vec<(CommitStatus, UnlandedCommit)>,
    /// The statuses in which the last comparison with git's refs differed from `commits`. They count once those refs are gone.
    pub git_statuses: Vec<(Id, CommitStatus)>,
    /// The `commits` from before the migration. 0.4.0 did not record their unlanded ancestors.
    pub migrated_ids: BTreeSet<Id>,
    /// In the tree that `clone` made, the imported heads that a `push` in any of the leaf's trees lands.
    pub imports: Option<BTreeSet<UnlandedCommit>>,
    /// The latest names that the tree chose for new branches, newest first.
    pub own_branches: Vec<String>,
    /// Of the latest `revert` or `cherry-pick`, unless that made its own commit.
    pub pick: Option<PickDescription>,
    /// Of the latest `land` that had conflicts.
    pub landing_message: Option<LandingMessage>,
    /// The latest `land` that conflicted with an unprotected branch, until a commit of the tree lands there.
    pub first_landing: Option<FirstLanding>,
    /// By the branch of their source.
    pub suspended_lands: BTreeMap<String, SuspendedLand>,
    /// Each fork point in `.git` with a tip that, as a hub has said, descends from it.
    pub verified_tips: Vec<[Id; 2]>,
    /// Where the tree has no branch. While it follows git from one such position to another, there are two.
    pub detached_positions: Vec<weir_gitdir::Position>,
    /// The closes whose cancellations the leader has not confirmed, oldest first. The tree that `clone` made has those of
    /// all trees without a token of their own.
    pub pending_cancellations: Vec<PendingCancellation>,
}

/// The close of a head that is, or may be, a fork of a protected branch.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingCancellation {
    pub branch: String,
    pub fork_id: Id,
    pub closing_id: Id,
    /// Whether the leaf knew the branch to be protected.
    pub is_protected: bool,
}

/// The author and the message of the commit that resolves the conflicts of a `cherry-pick` or a `revert`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PickDescription {
    /// The commit that was checked out.
    pub parent: Id,
    /// The author of a cherry-picked commit. A revert has the author who commits it.
    pub author: Option<String>,
    pub message: String,
    /// The picked commit, unless 0.4.0 made the pick.
    pub target: Option<Id>,
}

/// The message for landing the merge of `merge_parents` on `branch`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct LandingMessage {
    pub merge_parents: Vec<Id>,
    pub branch: String,
    pub message: String,
}

/// A `land` that conflicted with the head of `branch`, and so left it unprotected. Its resolution protects the branch.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct FirstLanding {
    pub merge_parents: Vec<Id>,
    pub branch: String,
}

/// The target of a conflicted `land`, while git has left the private commit that resolves it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SuspendedLand {
    pub landing_branch: String,
    pub merge_parents: BTreeSet<Id>,
    /// The private commits of the resolution. A later merge of the same parents has others, and must not land.
    pub git_ids: BTreeSet<String>,
}

impl SavedTreeState {
    /// Reads the state of the tree whose `.weir` is `directory`.
    pub(crate) fn load(directory: &Path) -> ApiResult<Self> {
        let path = directory.join(STATE_DIRECTORY);
        loop {
            let slots = Slots::<Self>::open_for_reading(&path)
                .map_err(|error| make_open_error(error, &path))?;
            if let Some((state, _)) = slots.as_ref().and_then(Slots::get_value) {
                return Ok(state.clone());
            }
            let state = read_separate_files(directory)?;
            // Without the directory there was no lock, so a migration may have deleted some of the files.
            if slots.is_some() || !path.try_exists().with_path(&path)? {
                return Ok(state);
            }
        }
    }

    /// Applies `change` under a lock, and writes the result if that is necessary. `change` must not load the state.
    pub(crate) fn update<T>(
        directory: &Path,
        mut durability: Durability,
        change: impl FnOnce(&mut Self) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let path = directory.join(STATE_DIRECTORY);
        let slots = Slots::<Self>::open_for_writing(&path)
            .map_err(|error| make_open_error(error, &path))?;
        let mut state = match slots.get_value() {
            Some((state, _)) => state.clone(),
            None => read_separate_files(directory)?,
        };
        let is_migration = slots.get_value().is_none() && state != Self::default();
        if is_migration {
            durability = Durability::Synced;
        }
        let output = change(&mut state)?;
        if !slots
            .get_value()
            .is_some_and(|(old_state, old_durability)| {
                *old_state == state && [durability, Durability::Synced].contains(&old_durability)
            })
        {
            slots.write_value(&state, durability).with_path(&path)?;
        }
        if is_migration {
            delete_separate_files(directory)?;
        }
        Ok(output)
    }
}

/// Converts the `error` of opening the state's directory, `path`.
fn make_open_error(error: io::Error, path: &Path) -> ApiError {
    let error = match error.kind() {
        io::ErrorKind::InvalidData => ApiError::new(ErrorCode::InvalidState, error.to_string())
            .with_hint(
                "delete that directory. The commits stay stored, but `weir push` no longer lands them: \
                 check out each unlanded one of `weir heads`, and run `weir land`",
            ),
        _ => ApiError::from(error),
    };
    error.with_context(path.display())
}

impl PickDescription {
    /// Returns the picked commit, and what the pick does with its changes.
    pub(crate) fn get_pick(&self) -> Option<(Id, PickDirection)> {
        let direction = match self.author {
            Some(_) => PickDirection::Forward,
            None => PickDirection::Reverse,
        };
        Some((self.target?, direction))
    }

    /// Returns the saved description if it is for a commit with `parents`.
    pub(crate) fn find(parents: &[Id], session: &Session) -> ApiResult<Option<Self>> {
        let pick = session.load_saved_state()?.pick;
        Ok(pick.filter(|pick| parents == [pick.parent]))
    }
}

impl LandingMessage {
    /// Returns the saved message if `source` resolves the conflicts of a `land` on `branch`.
    pub(crate) fn find(source: Id, branch: &str, session: &Session) -> ApiResult<Option<String>> {
        let Some(saved) = session.load_saved_state()?.landing_message else {
            return Ok(None);
        };
        let is_resolution = has_parents(source, &saved.merge_parents, session)?;
        Ok((is_resolution && saved.branch == branch).then_some(saved.message))
    }
}

impl FirstLanding {
    /// Returns whether `source` resolves the saved conflicts with `branch`, so that its landing must be an explicit one.
    pub(crate) fn is_resolved_by(source: Id, branch: &str, session: &Session) -> ApiResult<bool> {
        match session.load_saved_state()?.first_landing {
            Some(saved) if saved.branch == branch => {
                has_parents(source, &saved.merge_parents, session)
            }
            _ => Ok(false),
        }
    }
}

/// Returns whether each of `parent_ids` is a parent of the commit `id`.
fn has_parents(id: Id, parent_ids: &[Id], session: &Session) -> ApiResult<bool> {
    let manifest = session.leaf.queries.history().read_manifest(id)?;
    let parents = &manifest.header().parents;
    Ok(parent_ids.iter().all(|id| parents.contains(id)))
}

impl Session<'_> {
    pub(crate) fn load_saved_state(&self) -> ApiResult<SavedTreeState> {
        SavedTreeState::load(&self.tree_root.join(LEAF_DIRECTORY))
    }

    /// As [`SavedTreeState::update`], for the session's tree.
    pub(crate) fn update_saved_state<T>(
        &self,
        durability: Durability,
        change: impl FnOnce(&mut SavedTreeState) -> ApiResult<T>,
    ) -> ApiResult<T> {
        SavedTreeState::update(&self.tree_root.join(LEAF_DIRECTORY), durability, change)
    }
}
