//! The size of a leaf's cache of delta bases.

use std::time::{Duration, Instant};

use weir_store::{Store, StoreOptions};

/// The cache of delta bases while commands arrive. It holds the files that agents' branches differ in.
const ACTIVE_BASE_CACHE_BYTES: usize = 64 << 20;
/// How long after the last command that cache returns to a leaf's default size.
const IDLE_DELAY: Duration = Duration::from_secs(30);

/// Gives a leaf a large cache of delta bases only while commands arrive (journal/design/diverging-agents.md).
#[derive(Default)]
pub(crate) struct BaseCacheSizer {
    /// Set while the cache is large.
    last_command_time: Option<Instant>,
}

impl BaseCacheSizer {
    pub(crate) fn handle_command(&mut self, store: &Store) {
        if self.last_command_time.replace(Instant::now()).is_none() {
            store.set_base_cache_capacity(ACTIVE_BASE_CACHE_BYTES);
        }
    }

    /// Returns whether the cache was shrunk.
    pub(crate) fn shrink_if_idle(&mut self, store: &Store) -> bool {
        let is_due = self
            .last_command_time
            .take_if(|time| time.elapsed() >= IDLE_DELAY)
            .is_some();
        if is_due {
            store.set_base_cache_capacity(StoreOptions::for_leaf().base_cache_bytes);
        }
        is_due
    }
}
