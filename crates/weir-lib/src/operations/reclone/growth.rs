//! When `reclone_after` is due.

use std::fs;

use weir_node::{LEAF_STORE_DIRECTORY, write_private_file};

use crate::Leaf;

/// The size of the log when a daemon first saw the store, as text. It is inside the store, so a new store has none.
const INITIAL_SIZE_FILE: &str = "initial-size";

/// The growth of one store that a leaf allows.
pub struct StoreGrowth {
    max_log_bytes: u64,
}

impl StoreGrowth {
    /// Returns `None` unless `leaf` has `reclone_after` and a scope. A full leaf has nothing to drop.
    pub fn load(leaf: &Leaf) -> Option<Self> {
        let config = leaf.node.get_config();
        let max_growth = config.reclone_after.filter(|_| !config.scope.is_full())?;
        let path = leaf
            .directory
            .join(LEAF_STORE_DIRECTORY)
            .join(INITIAL_SIZE_FILE);
        let recorded_bytes = fs::read_to_string(&path)
            .ok()
            .and_then(|text| text.parse().ok());
        let initial_bytes = recorded_bytes.unwrap_or_else(|| {
            let log_bytes = leaf.node.store().get_status().log_bytes;
            // Without the file, the next daemon measures from its own start.
            let _ = write_private_file(&path, log_bytes.to_string().as_bytes());
            log_bytes
        });
        Some(Self {
            max_log_bytes: initial_bytes.saturating_add(max_growth.as_u64()),
        })
    }

    /// Whether the store of `leaf` is to be replaced. Only `weir reclone` reports what a damaged leaf has lost.
    pub fn is_exceeded(&self, leaf: &Leaf) -> bool {
        leaf.node.store().get_status().log_bytes > self.max_log_bytes && !leaf.has_lost_frame()
    }
}
