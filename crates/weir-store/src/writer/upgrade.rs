//! Upgrades an index of an earlier version in place. A rebuild would read every summary, and would drop what only the index
//! still has of frames that were lost in both files.

use weir_format::Id;

use super::view::IndexView;
use super::visibility::list_git_entries;
use crate::index::{END_KEY, Key, Table, Value};
use crate::schema::{
    ArtifactLocation, CLOSED_HEAD_PREFIX, concatenate_key, decode_manifest_info, encode_head_value,
    make_timeline_key,
};
use crate::set_hash::SetHash;
use crate::{Store, StoreError};

const TIMELINE_PAGE_SIZE: usize = 4096;

/// Indexes git ids, moves the closed heads to their own key range, and derives the segment sizes. Call it before the
/// replay. It changes only memory, so the next checkpoint commits all of it or none.
pub(super) fn upgrade_index(store: &Store) -> Result<(), StoreError> {
    index_git_ids(store)?;
    let closed_value = encode_head_value(true);
    let closed_keys = store.scan_table(Table::Heads, &[]..END_KEY, usize::MAX, |key, value| {
        (value == &closed_value[..]).then(|| Key::from(key))
    })?;
    let state = &mut *store.shared.state.write();
    for key in closed_keys {
        let new_key = concatenate_key(&[CLOSED_HEAD_PREFIX, &key]);
        state.memtable.insert(Table::Heads, key, Value::new());
        state
            .memtable
            .insert(Table::Heads, new_key, closed_value.clone());
    }
    let require_record = |_: &[u8], value: &[u8]| {
        state
            .checkpoint_state
            .require_extent(ArtifactLocation::decode(value).extent);
        true
    };
    state
        .layers
        .scan(Table::Artifacts, &[]..END_KEY, &[], require_record)
        .map_err(|damage| store.discard_index(damage))
}

/// Computes the hash of the visible set, and returns true, if the checkpoint lacks it. Call it before the replay.
pub(super) fn add_visible_hash(store: &Store) -> Result<bool, StoreError> {
    if store
        .shared
        .state
        .read()
        .checkpoint_state
        .visible_hash
        .is_some()
    {
        return Ok(false);
    }
    let mut hash = SetHash::default();
    let mut ordinal = 0;
    while let page @ [.., last] = &store.list_timeline_ids(ordinal, TIMELINE_PAGE_SIZE)?[..] {
        for &(_, id) in page {
            hash.insert(id);
        }
        ordinal = last.0;
    }
    store.shared.state.write().checkpoint_state.visible_hash = Some(hash);
    Ok(true)
}

impl Store {
    /// Unlike [`Store::list_timeline_after`], it reads no manifest, so a damaged one cannot stop the start.
    fn list_timeline_ids(&self, ordinal: u64, limit: usize) -> Result<Vec<(u64, Id)>, StoreError> {
        let [start, end] = [1, limit as u64 + 1].map(|offset| make_timeline_key(ordinal + offset));
        self.scan_table(Table::Timeline, &start..&end, usize::MAX, |key, value| {
            let (info, _) = decode_manifest_info(key, value);
            Some((info.ordinal, info.id))
        })
    }
}

fn index_git_ids(store: &Store) -> Result<(), StoreError> {
    let mut ordinal = 0;
    while let page @ [.., last] = &store.list_timeline_after(ordinal, TIMELINE_PAGE_SIZE)?[..] {
        // git's times are whole seconds, which spares reading nearly every other manifest.
        for info in page
            .iter()
            .filter(|info| info.time_microseconds % 1_000_000 == 0)
        {
            // An unreadable manifest must not stop the start, which its repair needs.
            let Ok(Some(manifest)) = store.read_manifest(info.id) else {
                continue;
            };
            let entries = list_git_entries(&IndexView::new(store), info.id, manifest.header())?;
            for (table, key, value) in entries {
                store
                    .shared
                    .state
                    .write()
                    .memtable
                    .insert(table, key, value);
            }
        }
        ordinal = last.ordinal;
    }
    Ok(())
}
