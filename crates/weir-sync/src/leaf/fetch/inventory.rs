//! What a leaf tells a hub that it has, so that the hub sends only what differs.

use std::collections::VecDeque;

use weir_format::Id;
use weir_protocol::{DeltaFetch, DeltaTarget};
use weir_store::{Store, StoreError};

use crate::list_branch_records;

/// The recent manifests that a new process starts with. Most processes without a daemon fetch nothing.
const LOADED_RECENT_COUNT: u64 = 64;

#[derive(Default)]
pub(super) struct Inventory {
    /// The visible tip that the leaf got last.
    last_tip: Option<Id>,
    last_visible: Option<Id>,
    recent_prefixes: VecDeque<u32>,
}

impl Inventory {
    pub(super) fn load(store: &Store) -> Result<Self, StoreError> {
        let mut records = list_branch_records(store)?;
        records.sort_by_key(|record| record.position);
        let mut tips = records.iter().rev().filter_map(|record| record.get_tip());
        let mut inventory = Self {
            // A record outlives its tip if the tip's frame is lost.
            last_tip: tips.find(|&id| store.is_visible(id) == Ok(true)),
            ..Self::default()
        };
        let cursor = store
            .get_visible_count()
            .saturating_sub(LOADED_RECENT_COUNT);
        for info in store.list_timeline_after(cursor, LOADED_RECENT_COUNT as usize)? {
            inventory.add_visible(info.id);
        }
        Ok(inventory)
    }

    /// Whether no manifest is visible yet, as in a clone.
    pub(super) fn is_empty(&self) -> bool {
        self.last_visible.is_none()
    }

    pub(super) fn add_visible(&mut self, id: Id) {
        self.last_visible = Some(id);
        self.recent_prefixes.push_front(DeltaFetch::get_prefix(id));
        self.recent_prefixes.truncate(DeltaFetch::MAX_RECENT_COUNT);
    }

    pub(super) fn set_last_tip(&mut self, id: Id) {
        self.last_tip = Some(id);
    }

    /// Returns the request for `target`. That for a tip names only the `previous_tip` of its branch, so that followers share one reply.
    pub(super) fn build_fetch(
        &self,
        mut target: DeltaTarget,
        previous_tip: Option<Id>,
    ) -> DeltaFetch {
        // A clone has no base at any path.
        if self.is_empty()
            && let DeltaTarget::Files(files) = &mut target
        {
            for (_, path) in files {
                path.clear();
            }
        }
        let mut fetch = DeltaFetch {
            known: Vec::from_iter(previous_tip.or(self.last_tip)),
            recent_prefixes: Vec::new(),
            target,
        };
        if previous_tip.is_some() {
            return fetch;
        }
        if self.last_visible != self.last_tip {
            fetch.known.splice(..0, self.last_visible);
        }
        if matches!(fetch.target, DeltaTarget::Manifest(_)) {
            fetch.recent_prefixes.extend(&self.recent_prefixes);
        }
        fetch
    }
}
