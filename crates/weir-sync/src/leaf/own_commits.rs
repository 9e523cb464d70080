//! Two notes about the leaf's own commits that its outbox does not cover. Each is a list of manifest ids.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_store::{Store, StoreError};

use crate::Identity;
use crate::replica::Replica;

const INHERITED_METADATA_KEY: &str = "outbox-inherited";
const UNRESOLVABLE_METADATA_KEY: &str = "outbox-unresolvable";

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

pub(super) fn save_inherited_commits(replica: &mut Replica, ids: &[Id]) -> bool {
    replica.set_metadata(INHERITED_METADATA_KEY, encode_ids(ids))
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
