//! The commits that a leaf and its sandboxes made, which its new store must push again if the hubs lose them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use weir_format::{Id, Kind, Origin};
use weir_store::{Store, StoreError};
use weir_sync::{SandboxCommit, list_inherited_commits};

use crate::ApiResult;

/// How many of the latest commits that the new store does not show are remembered, in case it fetches them later.
const MAX_ABSENT_COMMIT_COUNT: usize = 1024;

/// How many of its sandboxes' latest commits a full leaf remembers although it remembers their children.
const MAX_SANDBOX_ANCESTOR_COUNT: usize = 1 << 16;

pub(super) struct OwnCommits {
    /// Oldest first.
    ids: Vec<Id>,
    /// The last write of the outbox that `ids` covers.
    last_sequence: u64,
}

impl OwnCommits {
    pub(super) fn load(old_store: &Store) -> Self {
        Self {
            ids: list_inherited_commits(old_store),
            last_sequence: 0,
        }
    }

    pub(super) fn get_ids(&self) -> &[Id] {
        &self.ids
    }

    /// Adds the manifests that the leaf has written since the last call.
    pub(super) fn read_new_writes(&mut self, old_store: &Store) -> ApiResult<()> {
        for sequence in self.last_sequence + 1..=old_store.get_durable_sequence(Origin::OUTBOX) {
            let mut records = match old_store.read_batch(Origin::OUTBOX, sequence) {
                Ok(Some(batch)) => batch.parse_records()?,
                Ok(None) | Err(StoreError::Damaged(_) | StoreError::UnreadableBatch { .. }) => {
                    Vec::new()
                }
                Err(error) => return Err(error.into()),
            };
            records.retain(|record| record.kind == Kind::Manifest);
            self.ids.extend(records.iter().map(|record| record.id));
            self.last_sequence = sequence;
        }
        Ok(())
    }
}

/// Returns those of the commits `ids`, which are oldest first, that `new_store` must remember. A hub that shows a commit
/// has its parents, and one that gets it fetches them, so those are left out.
pub(super) fn select_inherited(ids: &[Id], new_store: &Store) -> ApiResult<Vec<Id>> {
    let (mut selected, mut covered, mut absent_count) = (Vec::new(), HashSet::new(), 0);
    for &id in ids.iter().rev() {
        let is_covered = !covered.insert(id);
        let info = new_store.get_manifest_info(id)?;
        absent_count += usize::from(info.is_none());
        if !is_covered && (info.is_some() || absent_count <= MAX_ABSENT_COMMIT_COUNT) {
            selected.push(id);
        }
        covered.extend(info.into_iter().flat_map(|info| info.parents));
    }
    selected.reverse();
    Ok(selected)
}

/// Returns the [`select_inherited`] of each owner's `commits`, and those for which `is_copied` holds. A full leaf also
/// keeps their ancestors among `commits`, since its reclone pushes each other lost manifest under its own token (I16).
pub(super) fn select_inherited_sandbox_commits(
    commits: &[SandboxCommit],
    is_copied: impl Fn(Id) -> bool,
    new_store: &Store,
) -> ApiResult<Vec<SandboxCommit>> {
    let (mut selected, mut ids_by_owner) = (Vec::new(), BTreeMap::<_, Vec<Id>>::new());
    for commit in commits.iter().filter(|commit| !is_copied(commit.id)) {
        ids_by_owner
            .entry(commit.owner)
            .or_default()
            .push(commit.id);
    }
    let mut latest_commits = Vec::new();
    for commit in commits.iter().filter(|_| !new_store.is_scoped()) {
        let info = new_store.get_manifest_info(commit.id)?;
        latest_commits.extend(info.map(|info| (Reverse(info.ordinal), commit.id)));
    }
    latest_commits.sort_unstable();
    latest_commits.truncate(MAX_SANDBOX_ANCESTOR_COUNT);
    let latest_ids = HashSet::<_>::from_iter(latest_commits.into_iter().map(|(_, id)| id));
    for (owner, mut ids) in ids_by_owner {
        let required_ids = HashSet::<_>::from_iter(select_inherited(&ids, new_store)?);
        let mut visited_ids = HashSet::new();
        ids.retain(|id| {
            (required_ids.contains(id) || latest_ids.contains(id)) && visited_ids.insert(*id)
        });
        selected.extend(ids.into_iter().map(|id| SandboxCommit { id, owner }));
    }
    selected.extend(commits.iter().filter(|commit| is_copied(commit.id)));
    Ok(selected)
}
