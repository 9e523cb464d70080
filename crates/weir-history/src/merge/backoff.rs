//! The delay that ends a storm of merges of merges (journal/design/merge-storms.md).

use std::collections::BTreeSet;
use std::time::Duration;

use weir_format::Id;

use super::MERGE_AUTHOR;
use crate::{History, Result};

/// The delay after two rounds of merges. It doubles with each further round.
const INITIAL_DELAY: Duration = Duration::from_millis(50);
/// The delay stops growing here, at 3.2 s.
const MAX_ROUND_COUNT: u32 = 8;

impl History {
    /// Returns for how long the open `heads` of a branch must stay the same before `merge --all-heads` merges them.
    ///
    /// Agents that merge faster than manifests propagate see different heads, so even deterministic merges would
    /// make new heads forever. The delay is zero unless the heads and their parents are all merges of merges with
    /// no new work, and then doubles with every such round, until it exceeds the propagation time.
    pub fn compute_merge_delay(&self, heads: &[Id]) -> Result<Duration> {
        let mut level = BTreeSet::from_iter(heads.iter().copied());
        let mut round_count = 0;
        'rounds: while heads.len() > 1 && round_count < MAX_ROUND_COUNT {
            for id in std::mem::take(&mut level) {
                if self
                    .repository()
                    .get_graph_node(id)?
                    .is_none_or(|node| node.parents.len() < 2)
                {
                    break 'rounds;
                }
                let manifest = self.read_manifest(id)?;
                if manifest.header().author != MERGE_AUTHOR {
                    break 'rounds;
                }
                level.extend(&manifest.header().parents);
            }
            round_count += 1;
        }
        Ok(round_count
            .checked_sub(2)
            .map_or(Duration::ZERO, |exponent| INITIAL_DELAY * (1 << exponent)))
    }
}
