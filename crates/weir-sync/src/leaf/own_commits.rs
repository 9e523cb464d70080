//! Two notes about the leaf's own commits that its outbox does not cover. Each is a list of manifest ids.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_store::Store;

use crate::replica::Replica;

const INHERITED_METADATA_KEY: &str = "outbox-inherited";
const UNRESOLVABLE_METADATA_KEY: &str = "outbox-unresolvable";

/// Returns the acknowledged commits that the leaf made in the stores that `store` replaced, oldest first.
pub fn list_inherited_commits(store: &Store) -> Vec<Id> {
    read_ids(store, INHERITED_METADATA_KEY)
}

/// Returns the commits that the leaf stopped pushing, because no node has their history.
pub fn list_unresolvable_commits(store: &Store) -> BTreeSet<Id> {
    BTreeSet::from_iter(read_ids(store, UNRESOLVABLE_METADATA_KEY))
}

pub(super) fn save_inherited_commits(replica: &mut Replica, ids: &[Id]) -> bool {
    replica.set_metadata(INHERITED_METADATA_KEY, encode_ids(ids))
}

pub(super) fn save_unresolvable_commits(replica: &mut Replica, ids: &BTreeSet<Id>) {
    replica.set_metadata(UNRESOLVABLE_METADATA_KEY, encode_ids(ids));
}

fn read_ids(store: &Store, key: &str) -> Vec<Id> {
    let value = store.get_metadata(key).unwrap_or_default();
    value.as_chunks().0.iter().copied().map(Id).collect()
}

fn encode_ids<'a>(ids: impl IntoIterator<Item = &'a Id>) -> Vec<u8> {
    ids.into_iter().flat_map(|id| id.0).collect()
}
