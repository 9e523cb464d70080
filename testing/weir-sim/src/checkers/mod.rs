//! One checker for each promise. They compare the stores' public answers with the model.

mod branches;
mod closure;
mod convergence;
mod durability;
mod finalized;
mod merges;
mod missing;
mod monotonicity;
mod pull;
mod tags;
mod tip_log;
mod tips;

use weir_format::Ledger;
use weir_protocol::BranchRecord;
use weir_store::StoreError;
use weir_sync::Scope;

pub(crate) use self::branches::{BranchChecker, KnownTips};
pub(crate) use self::closure::check_announced;
pub(crate) use self::convergence::{check_convergence, check_final_state};
pub(crate) use self::durability::{DurabilityChecker, check_local_write};
pub(crate) use self::finalized::{check_included_heads, check_landing_numbers};
pub(crate) use self::missing::check_missing_reports;
pub(crate) use self::monotonicity::VisibilityChecker;
pub(crate) use self::pull::PullExpectation;
pub(crate) use self::tips::{TipChecker, check_confirmed_tips_are_shown};
use crate::cluster::{Cluster, Observation};
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};
use crate::{Check, Violation};

/// The checkers that remember what nodes have shown and told their clients.
#[derive(Default)]
pub(crate) struct Checkers {
    pub durability: DurabilityChecker,
    pub visibility: VisibilityChecker,
    pub branches: BranchChecker,
    pub tips: TipChecker,
    pub tags: tags::TagChecker,
    tip_logs: tip_log::TipLogChecker,
    /// How many of the manifests that leaders made have been compared with the model's merges.
    checked_leader_manifest_count: usize,
}

impl Checkers {
    /// Checks the manifests that were imported since the last call.
    pub(crate) fn check_leader_manifests(&mut self, cluster: &mut Cluster) -> CheckResult {
        for &id in &cluster.model.list_leader_manifests()[self.checked_leader_manifest_count..] {
            merges::check_leader_manifest(&cluster.model, id)?;
            cluster.statistics.count("manifests made by leaders");
            self.checked_leader_manifest_count += 1;
        }
        Ok(())
    }

    pub(crate) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        self.visibility
            .handle_observation(cluster, &self.durability, node_index, observation)?;
        self.tips
            .handle_observation(cluster, &mut self.branches, node_index, observation)?;
        self.tip_logs
            .handle_observation(&cluster.nodes[node_index], observation)?;
        self.check_leader_manifests(cluster)?;
        match observation {
            Observation::Announced(ids) => check_announced(cluster, node_index, ids),
            Observation::WaitedForDisk => check_blocking_read(&cluster.nodes[node_index]),
            Observation::ForeignPush(id) => Err(Violation {
                check: Check::I16,
                message: format!(
                    "{} pushed {id} under a token that had not written it",
                    cluster.nodes[node_index].name
                ),
            }),
            Observation::FeedBatch(batch) => durability::check_feed_batch(cluster, batch),
            _ => Ok(()),
        }
    }
}

/// A hub's state machine may wait for its disk only after an eviction, or to repair damage.
fn check_blocking_read(node: &Node) -> CheckResult {
    require!(
        !node.is_hub() || node.disk_faults.has_evicted_cache || node.has_had_disk_fault,
        I13,
        "the state machine of {} read what was not in the page cache",
        node.name
    );
    Ok(())
}

/// Returns the value of a read, or `None` if it failed on a disk that was made unreliable. A node
/// may refuse to answer from such a disk, but it may never answer wrongly.
fn accept_read<T>(node: &Node, result: Result<T, StoreError>) -> CheckResult<Option<T>> {
    if let Err(error) = &result {
        require!(
            node.disk_faults.may_fail_reads(),
            P2,
            "a read failed on the sound disk of {}: {error}",
            node.name
        );
    }
    Ok(result.ok())
}

/// Whether `scope` follows `branch`, or the ledger of that name. The workload's only glob is a trailing `*`.
pub(crate) fn is_branch_in_scope(scope: &Scope, branch: &str) -> bool {
    for ledger in Ledger::ALL {
        if branch == BranchRecord::get_ledger_name(ledger) {
            return ledger == Ledger::Tags;
        }
    }
    let is_match = |glob: &String| match glob.strip_suffix('*') {
        Some(prefix) => branch.starts_with(prefix),
        None => branch == glob,
    };
    scope.branches.is_empty() || scope.branches.iter().any(is_match)
}
