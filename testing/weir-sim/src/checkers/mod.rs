//! One checker for each promise. They compare the stores' public answers with the model.

mod closure;
mod convergence;
mod durability;
mod missing;
mod monotonicity;
mod pull;

use weir_store::StoreError;
use weir_sync::Scope;

pub use self::closure::check_announced;
pub use self::convergence::{check_convergence, check_final_state};
pub use self::durability::{DurabilityChecker, check_local_write};
pub use self::missing::check_missing_reports;
pub use self::monotonicity::VisibilityChecker;
pub use self::pull::PullExpectation;
use crate::cluster::{Cluster, Observation};
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};

/// The checkers that remember what nodes have shown and told their clients.
#[derive(Default)]
pub struct Checkers {
    pub durability: DurabilityChecker,
    pub visibility: VisibilityChecker,
}

impl Checkers {
    pub fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        self.visibility
            .handle_observation(cluster, &self.durability, node_index, observation)?;
        match observation {
            Observation::Announced(ids) => check_announced(cluster, node_index, ids),
            Observation::FeedBatch(batch) => durability::check_feed_batch(cluster, batch),
            _ => Ok(()),
        }
    }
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

/// Whether `scope` follows `branch`. The workload's only glob is a trailing `*`.
pub fn is_branch_in_scope(scope: &Scope, branch: &str) -> bool {
    let is_match = |glob: &String| match glob.strip_suffix('*') {
        Some(prefix) => branch.starts_with(prefix),
        None => branch == glob,
    };
    scope.branches.is_empty() || scope.branches.iter().any(is_match)
}
