//! The notes about the commits of the leaf and of its sandboxes that no outbox covers.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_store::{Store, StoreError};

use super::outbox::read_start_sequence;
use crate::Identity;
use crate::replica::Replica;

const INHERITED_METADATA_KEY: &str = "outbox-inherited";
/// Has the number of an identity, or 0 if that has been removed, and an id for each [`SandboxCommit`].
const INHERITED_SANDBOX_METADATA_KEY: &str = "outbox-inherited-sandboxes";
const UNRESOLVABLE_METADATA_KEY: &str = "outbox-unresolvable";

/// A manifest that an identity other than the leaf's own has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SandboxCommit {
    /// The manifest.
    pub id: Id,
    /// The identity that pushes it again if the hubs lose it, or `None` if that has been removed.
    pub owner: Option<Identity>,
}

/// Returns those of `store` and of the stores that it replaced, acknowledged or not. Each owner's are oldest first.
pub fn list_sandbox_commits(store: &Store) -> Result<Vec<SandboxCommit>, StoreError> {
    let mut commits = list_inherited_sandbox_commits(store);
    if list_written_identities(store).is_empty() {
        return Ok(commits);
    }
    for (origin, sequence, id) in store.list_outbox_manifests()? {
        if let Some(identity @ Identity(1..)) = Identity::from_origin(origin) {
            let is_owner = sequence > read_start_sequence(store, identity).unwrap_or(0);
            let owner = is_owner.then_some(identity);
            commits.push(SandboxCommit { id, owner });
        }
    }
    Ok(commits)
}

/// Returns the identities but the leaf's own that have a write in `store`, be they removed or not.
pub fn list_written_identities(store: &Store) -> Vec<Identity> {
    let origins = store.list_outbox_origins();
    let identities = origins.into_iter().filter_map(Identity::from_origin);
    Vec::from_iter(identities.filter(|&identity| identity != Identity::LEAF))
}

fn list_inherited_sandbox_commits(store: &Store) -> Vec<SandboxCommit> {
    let value = store.get_metadata(INHERITED_SANDBOX_METADATA_KEY);
    let decode = |entry: &[u8; 36]| {
        let identity = Identity(u32::from_le_bytes(*entry.first_chunk()?));
        // Adding or removing an identity records its start, and so ends the earlier tree's ownership.
        let is_owner = identity != Identity::LEAF && read_start_sequence(store, identity).is_none();
        Some(SandboxCommit {
            id: Id(*entry.last_chunk()?),
            owner: is_owner.then_some(identity),
        })
    };
    let value = value.unwrap_or_default();
    value.as_chunks().0.iter().filter_map(decode).collect()
}

/// As [`list_inherited_commits`], for any `identity`.
pub(super) fn load_inherited_commits(store: &Store, identity: Identity) -> Vec<Id> {
    if identity == Identity::LEAF {
        return list_inherited_commits(store);
    } else if read_start_sequence(store, identity).is_some() {
        return Vec::new();
    }
    let value = store.get_metadata(INHERITED_SANDBOX_METADATA_KEY);
    let value = value.unwrap_or_default();
    let entries = value.as_chunks::<36>().0.iter();
    let own_entries = entries.filter(|entry| entry.starts_with(&identity.0.to_le_bytes()));
    Vec::from_iter(own_entries.filter_map(|entry| Some(Id(*entry.last_chunk()?))))
}

/// Returns the acknowledged commits that the leaf made in the stores that `store` replaced, oldest first.
pub fn list_inherited_commits(store: &Store) -> Vec<Id> {
    read_ids(store, INHERITED_METADATA_KEY)
}

/// Returns the commits that the leaf stopped pushing, because no node has their history.
pub fn list_unresolvable_commits(store: &Store) -> BTreeSet<Id> {
    load_unresolvable_commits(store, Identity::LEAF)
}

pub(super) fn load_unresolvable_commits(store: &Store, identity: Identity) -> BTreeSet<Id> {
    let key = identity.get_metadata_key(UNRESOLVABLE_METADATA_KEY);
    BTreeSet::from_iter(read_ids(store, &key))
}

/// Returns those of `ids` that `store` shows, without the parents of others. A hub that shows them shows the rest.
pub(super) fn select_latest_commits(
    store: &Store,
    mut ids: Vec<Id>,
) -> Result<Vec<Id>, StoreError> {
    let (mut shown_ids, mut parent_ids) = (BTreeSet::new(), BTreeSet::new());
    for &id in &ids {
        if let Some(info) = store.get_manifest_info(id)? {
            shown_ids.insert(id);
            parent_ids.extend(info.parents);
        }
    }
    ids.retain(|id| shown_ids.remove(id) && !parent_ids.contains(id));
    Ok(ids)
}

pub(super) fn save_inherited_commits(
    replica: &mut Replica,
    ids: &[Id],
    sandbox_commits: &[SandboxCommit],
) -> bool {
    let mut value = Vec::new();
    for commit in sandbox_commits {
        value.extend(commit.owner.unwrap_or(Identity::LEAF).0.to_le_bytes());
        value.extend(commit.id.0);
    }
    replica.set_metadata(INHERITED_METADATA_KEY, encode_ids(ids))
        && replica.set_metadata(INHERITED_SANDBOX_METADATA_KEY, value)
}

pub(super) fn save_unresolvable_commits(
    replica: &mut Replica,
    identity: Identity,
    ids: &BTreeSet<Id>,
) {
    replica.set_metadata(
        &identity.get_metadata_key(UNRESOLVABLE_METADATA_KEY),
        encode_ids(ids),
    );
}

fn read_ids(store: &Store, key: &str) -> Vec<Id> {
    let value = store.get_metadata(key).unwrap_or_default();
    value.as_chunks().0.iter().copied().map(Id).collect()
}

fn encode_ids<'a>(ids: impl IntoIterator<Item = &'a Id>) -> Vec<u8> {
    ids.into_iter().flat_map(|id| id.0).collect()
}
