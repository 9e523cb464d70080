//! A pull brings all that the leaf's hub had within the leaf's scope.

use std::collections::BTreeSet;

use weir_format::Id;
use weir_sync::Scope;

use super::{VisibilityChecker, accept_read, is_branch_in_scope};
use crate::cluster::Cluster;
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};

/// The manifests that every hub has shown since a pull began, so that its choice of hub does not matter.
#[derive(Debug)]
pub(crate) struct PullExpectation(BTreeSet<Id>);

impl PullExpectation {
    pub(crate) fn new(cluster: &Cluster, visibility: &VisibilityChecker) -> Self {
        let mut expectation = Self(cluster.model.list_manifests().collect());
        expectation.retain_shown(cluster, visibility);
        expectation
    }

    /// Drops what some hub need not show, because it has lost data or has just been added.
    pub(crate) fn retain_shown(&mut self, cluster: &Cluster, visibility: &VisibilityChecker) {
        for node in cluster.nodes.iter().filter(|node| node.is_hub()) {
            self.0
                .retain(|id| visibility.get_visible_ids(node.index).contains(id));
        }
    }

    /// Checks a leaf whose pull has returned. `scopes` is empty for a full replica.
    pub(crate) fn check_leaf(
        &self,
        cluster: &mut Cluster,
        visibility: &VisibilityChecker,
        node_index: NodeIndex,
        scopes: &[Scope],
    ) -> CheckResult {
        let (node, model) = (&cluster.nodes[node_index], &cluster.model);
        let store = node.get_store().expect("the leaf has replied");
        let is_visible = |id| Ok(accept_read(node, store.is_visible(id))? != Some(false));
        if !node.is_scoped() {
            for &id in &self.0 {
                require!(
                    is_visible(id)?,
                    Pull,
                    "{} pulled, and lacks {id:?}",
                    node.name
                );
                cluster.statistics.count("manifests required by pulls");
            }
            return Ok(());
        }
        for head in model.compute_heads(&self.0) {
            let branch = &model.get_manifest(head).header().branch;
            if !scopes.iter().any(|scope| is_branch_in_scope(scope, branch)) {
                continue;
            }
            // The leaf's hub may have had a newer head, or one that scopes skip.
            let mut is_covered = false;
            for id in model.list_branch_descendants(head) {
                is_covered |= is_visible(id)?
                    || !model.is_followed_by_scopes(id) && visibility.was_shown_by_a_hub(id);
            }
            require!(
                is_covered,
                Pull,
                "{} pulled, and lacks the head {head:?} of {branch} and its descendants",
                node.name
            );
            cluster.statistics.count("heads required by scoped pulls");
        }
        Ok(())
    }
}
