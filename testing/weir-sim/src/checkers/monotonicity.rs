//! P3: a manifest that was visible on a node stays visible there.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::Id;

use super::closure::{check_synced_visibility, check_visible_references};

use super::{DurabilityChecker, accept_read, check_missing_reports};
use crate::cluster::{Cluster, Observation};
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};

#[derive(Default)]
struct NodeHistory {
    /// Every manifest that has been visible on the node and must stay so.
    visible_ids: BTreeSet<Id>,
    /// The last timeline ordinal that was checked, once the running process has answered.
    checked_ordinal: Option<u64>,
}

/// Follows the timeline of each node.
#[derive(Default)]
pub(crate) struct VisibilityChecker {
    histories: BTreeMap<NodeIndex, NodeHistory>,
    /// Every manifest that any hub has shown, even if it was lost since.
    hub_visible_ids: BTreeSet<Id>,
}

impl VisibilityChecker {
    /// Returns the manifests that a node must show whenever it answers.
    pub(crate) fn get_visible_ids(&self, node_index: NodeIndex) -> &BTreeSet<Id> {
        static EMPTY: BTreeSet<Id> = BTreeSet::new();
        self.histories
            .get(&node_index)
            .map_or(&EMPTY, |history| &history.visible_ids)
    }

    pub(crate) fn was_shown_by_a_hub(&self, id: Id) -> bool {
        self.hub_visible_ids.contains(&id)
    }

    pub(super) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        durability: &DurabilityChecker,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        match *observation {
            Observation::Started | Observation::Stepped => {
                self.check_timeline(cluster, node_index)?
            }
            Observation::Stopped => self.get_history(node_index).checked_ordinal = None,
            Observation::LastFrameLost => self.get_history(node_index).visible_ids.clear(),
            Observation::DiskReplaced { is_evident } => {
                let mut visible_ids = std::mem::take(&mut self.get_history(node_index).visible_ids);
                if cluster.nodes[node_index].is_hub() {
                    let peers =
                        cluster.select_nodes(|node| node.is_hub() && node.index != node_index);
                    // I9: a hub catches up with every peer if its loss is evident, and otherwise with at least one.
                    visible_ids.retain(|id| {
                        let is_shown = |&peer: &NodeIndex| self.get_visible_ids(peer).contains(id);
                        if is_evident {
                            durability.visible.contains(id) || peers.iter().any(is_shown)
                        } else {
                            peers.iter().all(is_shown)
                        }
                    });
                    self.get_history(node_index).visible_ids = visible_ids;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn get_history(&mut self, node_index: NodeIndex) -> &mut NodeHistory {
        self.histories.entry(node_index).or_default()
    }

    /// Checks that a timeline only grew, that the first answer of a process includes all that
    /// earlier processes showed, and P2 for each new manifest.
    fn check_timeline(&mut self, cluster: &mut Cluster, node_index: NodeIndex) -> CheckResult {
        let node = &cluster.nodes[node_index];
        let Some(store) = node.get_answering_store() else {
            return Ok(());
        };
        let history = self.get_history(node_index);
        let new_count = store.get_visible_count();
        if history.checked_ordinal == Some(new_count) {
            return Ok(());
        }
        let is_first_answer = history.checked_ordinal.is_none();
        let old_count = history.checked_ordinal.unwrap_or(0);
        let Some(timeline) = accept_read(node, store.list_timeline_after(old_count, usize::MAX))?
        else {
            return Ok(());
        };
        let ids: Vec<Id> = timeline.iter().map(|info| info.id).collect();
        let name = &node.name;
        require!(
            new_count == old_count + ids.len() as u64,
            P3,
            "{name} went from {old_count} to {new_count} manifests by adding {ids:?}"
        );
        if is_first_answer {
            let hidden = &history.visible_ids - &ids.iter().copied().collect();
            require!(
                hidden.is_empty(),
                P3,
                "{name} answers after a restart without {hidden:?}"
            );
        }

        let may_fail_reads = node.disk_faults.may_fail_reads();
        if !ids.iter().all(|&id| cluster.import_manifest(id)) && may_fail_reads {
            return Ok(());
        }
        check_visible_references(cluster, node_index, &store, &ids)?;
        check_synced_visibility(cluster, node_index, &ids)?;
        history.checked_ordinal = Some(new_count);
        history.visible_ids.extend(&ids);
        if cluster.nodes[node_index].is_hub() {
            self.hub_visible_ids.extend(ids);
        }
        if is_first_answer {
            check_missing_reports(cluster, node_index)?;
        }
        Ok(())
    }
}
