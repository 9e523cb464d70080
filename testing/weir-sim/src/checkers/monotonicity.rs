//! P3: a manifest that was visible on a node stays visible there.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_store::Store;

use crate::node::NodeIndex;
use crate::report::{CheckResult, require};
use crate::simulation::Simulation;

impl Simulation<'_> {
    /// Checks that a timeline only grew by `new_ids`, and that the first answer of a process
    /// includes all that earlier processes showed.
    pub(super) fn check_monotonic_visibility(
        &self,
        node_index: NodeIndex,
        store: &Store,
        new_ids: &[Id],
    ) -> CheckResult {
        let node = &self.nodes[node_index];
        let process = node.process.as_ref().expect("the process is running");
        let (name, old_count, new_count) = (
            &node.name,
            process.checked_ordinal,
            store.get_visible_count(),
        );
        let is_consistent = new_count == old_count + new_ids.len() as u64;
        require!(
            is_consistent,
            P3,
            "{name} went from {old_count} to {new_count} manifests by adding {new_ids:?}"
        );
        if !process.has_answered {
            let visible: BTreeSet<Id> = new_ids.iter().copied().collect();
            let hidden: Vec<_> = node.visible_ids.difference(&visible).collect();
            require!(
                hidden.is_empty(),
                P3,
                "{name} answers after a restart without {hidden:?}"
            );
        }
        Ok(())
    }
}
