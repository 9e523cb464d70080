//! One checker for each promise. They compare the stores' public answers with the model.

mod closure;
mod convergence;
mod durability;
mod missing;
mod monotonicity;

use weir_format::Id;
use weir_store::StoreError;

pub use self::durability::Acknowledged;
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};
use crate::simulation::Simulation;

/// Returns the value of a read, or `None` if it failed on a disk that was made unreliable. A node
/// may refuse to answer from such a disk, but it may never answer wrongly.
fn accept_read<T>(node: &Node, result: Result<T, StoreError>) -> CheckResult<Option<T>> {
    if let Err(error) = &result {
        require!(
            node.disk_faults.is_unreliable,
            P2,
            "a read failed on the sound disk of {}: {error}",
            node.name
        );
    }
    Ok(result.ok())
}

impl Simulation<'_> {
    /// Checks P2 and P3 for whatever has changed on a node. It runs after each of the node's steps.
    pub fn check_visible_set(&mut self, node_index: NodeIndex) -> CheckResult {
        let Some(store) = self.nodes[node_index].get_answering_store() else {
            return Ok(());
        };
        let process = self.get_process(node_index);
        let (checked_ordinal, is_first_answer) = (process.checked_ordinal, !process.has_answered);
        if is_first_answer || store.get_visible_count() != checked_ordinal {
            let timeline = store.list_timeline_after(checked_ordinal, usize::MAX);
            let Some(timeline) = accept_read(&self.nodes[node_index], timeline)? else {
                return Ok(());
            };
            let ids: Vec<Id> = timeline.iter().map(|info| info.id).collect();
            self.check_monotonic_visibility(node_index, &store, &ids)?;
            self.check_visible_references(node_index, &store, &ids)?;
            self.check_synced_visibility(node_index, &ids)?;
            let process = self.get_process(node_index);
            (process.checked_ordinal, process.has_answered) =
                (checked_ordinal + ids.len() as u64, true);
            self.nodes[node_index].has_ever_answered = true;
            self.nodes[node_index].visible_ids.extend(ids);
        }
        if is_first_answer {
            self.check_missing_reports(node_index)?;
        }
        Ok(())
    }
}
