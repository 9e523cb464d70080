//! What a scoped leaf learned about heads before the hubs were restored from a backup.
//!
//! Within one epoch of the consensus group a retired head stays retired, so a lagging hub cannot move the leaf
//! backwards. A restore starts a new epoch, and may have undone any change. So for the manifests that the leaf
//! showed before that, its hub's listing overrides what it knew.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_format::codec::{Reader, write_varint};
use weir_store::{HeadQuery, ManifestInfo, Store, StoreError};

use crate::replica::Replica;

/// Every epoch begins with a record of this branch.
pub(in crate::leaf) const EPOCH_BRANCH: &str = "main";
const METADATA_KEY: &str = "scope-epoch";
const TIMELINE_PAGE_SIZE: usize = 4096;

/// The parents that may have been beyond the horizon when the epoch began. A child that the hubs have lost may hide each.
#[derive(Default)]
pub(in crate::leaf) struct EarlierParents {
    /// The last manifest whose parents are in `ids`.
    last_ordinal: u64,
    ids: BTreeSet<Id>,
}

impl EarlierParents {
    /// Whether the leaf showed the manifest, or a child of it, before `boundary`.
    pub(in crate::leaf) fn was_known_before(
        &mut self,
        store: &Store,
        boundary: EpochBoundary,
        info: &ManifestInfo,
    ) -> Result<bool, StoreError> {
        if boundary.is_from_earlier_epoch(info) {
            return Ok(true);
        }
        // The timeline reaches `info`, so no page is empty.
        while self.last_ordinal < boundary.last_ordinal {
            let page = store.list_timeline_after(self.last_ordinal, TIMELINE_PAGE_SIZE)?;
            for earlier in page
                .iter()
                .filter(|info| boundary.is_from_earlier_epoch(info))
            {
                self.last_ordinal = earlier.ordinal;
                if !earlier.has_complete_history {
                    self.ids.extend(&earlier.parents);
                }
            }
        }
        Ok(self.ids.contains(&info.id))
    }
}

/// The newest epoch that a scoped leaf has seen, and where it began in the leaf's timeline.
#[derive(Clone, Copy, Debug, Default)]
pub struct EpochBoundary {
    epoch: u64,
    /// The last manifest that was visible before the leaf learned of `epoch`.
    last_ordinal: u64,
}

impl EpochBoundary {
    /// Reads it from `store`. No manifest precedes that of a full replica.
    pub fn load(store: &Store) -> Self {
        let value = store.get_metadata(METADATA_KEY).unwrap_or_default();
        let mut reader = Reader::new(&value);
        Self {
            epoch: reader.read_varint("epoch").unwrap_or(0),
            last_ordinal: reader.read_varint("ordinal").unwrap_or(0),
        }
    }

    /// Whether the leaf showed the manifest in an earlier epoch, so that the hubs may have lost it.
    pub fn is_from_earlier_epoch(self, info: &ManifestInfo) -> bool {
        info.ordinal <= self.last_ordinal
    }

    /// Moves the boundary if `epoch` is newer, and returns whether any manifest then precedes it.
    pub(super) fn advance_epoch(&mut self, replica: &mut Replica, epoch: u64) -> bool {
        if epoch <= self.epoch {
            return false;
        }
        self.epoch = epoch;
        self.last_ordinal = replica.store.get_visible_count();
        let mut value = Vec::new();
        write_varint(&mut value, self.epoch);
        write_varint(&mut value, self.last_ordinal);
        replica.set_metadata(METADATA_KEY, value);
        self.last_ordinal > 0
    }

    /// Returns the open heads of `branch`, or of all branches, that a hub listed in an earlier epoch.
    pub(super) fn list_earlier_heads(
        self,
        store: &Store,
        branch: Option<&str>,
    ) -> Result<Vec<ManifestInfo>, StoreError> {
        let mut heads = Vec::new();
        if self.last_ordinal == 0 {
            return Ok(heads);
        }
        let query = HeadQuery {
            branch,
            open_only: true,
            after: None,
        };
        for head in store.list_heads(query, usize::MAX)? {
            if store.has_head_record(head.id)? {
                let info = store.get_manifest_info(head.id)?;
                heads.extend(info.filter(|info| self.is_from_earlier_epoch(info)));
            }
        }
        Ok(heads)
    }

    /// Whether a manifest that the hub lists as a head must become one again here. It must not if this leaf's own
    /// commits continue it, since the hub will get those.
    pub(in crate::leaf) fn should_reopen(
        self,
        store: &Store,
        info: &ManifestInfo,
        earlier_parents: &mut EarlierParents,
    ) -> Result<bool, StoreError> {
        if !earlier_parents.was_known_before(store, self, info)? {
            return Ok(false);
        }
        let query = HeadQuery {
            branch: Some(&info.branch),
            ..HeadQuery::default()
        };
        let heads = store.list_heads(query, usize::MAX)?;
        let mut pending: Vec<Id> = heads.iter().map(|head| head.id).collect();
        let mut visited = BTreeSet::new();
        while let Some(id) = pending.pop() {
            if id == info.id {
                return Ok(false);
            }
            if visited.insert(id)
                && !store.has_head_record(id)?
                && let Some(own) = store.get_manifest_info(id)?
                && own.branch == info.branch
            {
                pending.extend(own.parents);
            }
        }
        Ok(true)
    }
}
