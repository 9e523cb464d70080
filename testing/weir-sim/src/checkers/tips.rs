//! I11: a node shows a tip only once that is committed, visible and durable there, and never an older one afterwards.

use std::collections::BTreeMap;

use rand::Rng;
use weir_format::Id;
use weir_protocol::{BranchRecord, TipPosition};
use weir_sync::{Scope, list_shown_records, read_branch_record};

use super::durability::RECOVERY_CHECK_FRACTION;
use super::{BranchChecker, KnownTips, accept_read, is_branch_in_scope};
use crate::cluster::{Cluster, Observation};
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};
use crate::workload::Agents;

/// Follows the branch records that each node shows.
#[derive(Default)]
pub(crate) struct TipChecker {
    /// For each node, its records at its last answer.
    shown_records: BTreeMap<NodeIndex, Vec<BranchRecord>>,
    /// For each node and branch, the oldest position that the node may show.
    min_positions: BTreeMap<NodeIndex, BTreeMap<String, TipPosition>>,
}

impl TipChecker {
    pub(crate) fn get_shown_tip(&self, node_index: NodeIndex, branch: &str) -> Option<Id> {
        self.get_shown_record(node_index, branch)?.get_tip()
    }

    fn get_shown_record(&self, node_index: NodeIndex, branch: &str) -> Option<&BranchRecord> {
        self.shown_records
            .get(&node_index)?
            .iter()
            .find(|record| record.branch == branch)
    }

    pub(super) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        branches: &mut BranchChecker,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        match *observation {
            Observation::Started | Observation::Stepped => {
                self.check_node(cluster, branches, node_index)?
            }
            Observation::Stopped => {
                self.shown_records.remove(&node_index);
            }
            Observation::DiskReplaced { is_evident } if cluster.nodes[node_index].is_hub() => {
                self.lower_min_positions(cluster, node_index, is_evident)
            }
            Observation::DiskReplaced { .. } | Observation::LastFrameLost => {
                self.min_positions.remove(&node_index);
            }
            _ => {}
        }
        Ok(())
    }

    /// After a loss I11 has P3's limits: a hub catches up with every peer if the loss is evident, and otherwise with one.
    fn lower_min_positions(&mut self, cluster: &Cluster, node_index: NodeIndex, is_evident: bool) {
        let peers = cluster.select_nodes(|node| node.is_hub() && node.index != node_index);
        let mut lowered = BTreeMap::new();
        for (branch, position) in self.min_positions.remove(&node_index).unwrap_or_default() {
            let peer_positions = peers
                .iter()
                .map(|peer| self.min_positions.get(peer)?.get(&branch).copied());
            let recoverable = if is_evident {
                peer_positions.max()
            } else {
                peer_positions.min()
            };
            if let Some(recoverable) = recoverable.flatten() {
                lowered.insert(branch, position.min(recoverable));
            }
        }
        self.min_positions.insert(node_index, lowered);
    }

    fn check_node(
        &mut self,
        cluster: &mut Cluster,
        branches: &mut BranchChecker,
        node_index: NodeIndex,
    ) -> CheckResult {
        let node = &cluster.nodes[node_index];
        let Some(store) = node.get_answering_store() else {
            return Ok(());
        };
        let Some(records) = accept_read(node, list_shown_records(&store))? else {
            return Ok(());
        };
        if self.shown_records.get(&node_index) == Some(&records) {
            return Ok(());
        }
        let min_positions = self.min_positions.entry(node_index).or_default();
        for (branch, position) in &*min_positions {
            let record = records.iter().find(|record| record.branch == *branch);
            require!(
                record.is_some_and(|record| record.position >= *position),
                I11,
                "{} shows {record:?} after {branch} at {position:?}",
                node.name
            );
        }
        for record in &records {
            branches.check_record(cluster, record)?;
            let node = &cluster.nodes[node_index];
            if let Some(tip) = record.get_tip() {
                let is_visible = accept_read(node, store.is_visible(tip))?;
                require!(
                    is_visible != Some(false),
                    I11,
                    "{} shows {record:?}, whose tip is not visible",
                    node.name
                );
            }
            let is_new = min_positions.insert(record.branch.clone(), record.position)
                != Some(record.position);
            if is_new
                && cluster
                    .scheduler
                    .random
                    .random_bool(RECOVERY_CHECK_FRACTION)
            {
                check_record_is_synced(node, record)?;
            }
        }
        self.shown_records.insert(node_index, records);
        Ok(())
    }

    /// P5 for tips: checks that every node shows the newest record of each branch in its scope.
    pub(crate) fn check_convergence(
        &self,
        cluster: &Cluster,
        known_tips: &KnownTips,
        agents: &Agents,
    ) -> CheckResult {
        for node_index in cluster.select_nodes(|_| true) {
            let node = &cluster.nodes[node_index];
            let scopes = agents.list_scopes(node);
            for (branch, newest) in &known_tips.0 {
                let is_followed = !node.is_scoped()
                    || scopes.iter().any(|scope| is_branch_in_scope(scope, branch));
                let shown = self.get_shown_record(node_index, branch);
                require!(
                    !is_followed || shown == Some(newest),
                    P5,
                    "{} shows the record {shown:?}, not {newest:?}",
                    node.name
                );
            }
        }
        Ok(())
    }
}

fn check_record_is_synced(node: &Node, record: &BranchRecord) -> CheckResult {
    let store = node.recover_synced_store()?;
    let synced = accept_read(node, read_branch_record(&store, &record.branch))?;
    let is_synced = synced.as_ref().is_none_or(|synced| {
        synced
            .as_ref()
            .is_some_and(|synced| synced.position >= record.position)
    });
    require!(
        is_synced || node.disk_faults.has_lost_frame,
        I11,
        "{} shows {record:?}, and its synced bytes have {synced:?}",
        node.name
    );
    Ok(())
}

/// Checks that a node shows the `records` that it has just confirmed, or newer ones, within its `scope`.
pub(crate) fn check_confirmed_tips_are_shown(
    node: &Node,
    scope: Option<&Scope>,
    records: &[BranchRecord],
) -> CheckResult {
    let store = node.get_store().expect("the node has replied");
    for record in records {
        if scope.is_none_or(|scope| is_branch_in_scope(scope, &record.branch))
            && let Some(shown) = accept_read(node, read_branch_record(&store, &record.branch))?
        {
            require!(
                shown
                    .as_ref()
                    .is_some_and(|shown| shown.position >= record.position),
                I11,
                "{} confirmed {record:?}, and shows {shown:?}",
                node.name
            );
        }
    }
    Ok(())
}
