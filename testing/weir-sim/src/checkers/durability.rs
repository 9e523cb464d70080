//! P1: an acknowledged artifact is durable on two hubs.

use std::collections::BTreeSet;

use rand::Rng;
use weir_format::{Batch, Id, Kind, Reference};
use weir_store::{Presence, Store};

use crate::cluster::Cluster;
use crate::node::{Node, NodeIndex};
use crate::report::{CheckResult, require};
use crate::workload::Push;

/// The fraction of checks that recover a copy of the synced bytes instead of asking the process.
/// Recovery is the costliest step of a run.
pub(super) const RECOVERY_CHECK_FRACTION: f64 = 0.02;

/// Everything that clients were told is safe.
#[derive(Default)]
pub(crate) struct DurabilityChecker {
    artifacts: BTreeSet<Reference>,
    /// The manifests that were also acknowledged as visible.
    pub visible: BTreeSet<Id>,
}

/// Whether `store` made `reference` durable. An injected read error can mark a sound copy damaged.
fn has_copy(node: &Node, store: &Store, reference: Reference, require_visible: bool) -> bool {
    let is_durable = match store.get_presence(reference) {
        Ok(Presence::Durable) => true,
        Ok(Presence::Absent | Presence::Staged) => false,
        Ok(Presence::Damaged) | Err(_) => node.disk_faults.may_fail_reads(),
    };
    is_durable
        && !(require_visible
            && reference.kind == Kind::Manifest
            && store.is_visible(reference.id) == Ok(false))
}

impl DurabilityChecker {
    /// Checks a push at the moment of its acknowledgement, on `named_hubs` if they are known.
    ///
    /// A hub that lost data after the push began counts as a holder: it may have confirmed first.
    pub(crate) fn check_acknowledged_durability(
        &mut self,
        cluster: &mut Cluster,
        push: &Push,
        named_hubs: Option<&[String]>,
    ) -> CheckResult {
        cluster.statistics.count("acknowledged pushes");
        let is_recovered = cluster
            .scheduler
            .random
            .random_bool(RECOVERY_CHECK_FRACTION);
        let mut holders = vec![Vec::new(); push.references.len()];
        let is_candidate =
            |node: &&Node| node.is_hub() && named_hubs.is_none_or(|hubs| hubs.contains(&node.name));
        let mut hubs: Vec<_> = cluster.nodes.iter().filter(is_candidate).collect();
        hubs.sort_by_key(|node| node.process.is_none());
        for node in hubs {
            if holders.iter().all(|names| names.len() >= 2) {
                break;
            }
            let has_lost_data = node.is_degraded || node.repair_time >= Some(push.start_time);
            let store = match node.get_store() {
                Some(store) if !is_recovered => store,
                _ => node.recover_synced_store()?,
            };
            for (&reference, names) in push.references.iter().zip(&mut holders) {
                if has_lost_data || has_copy(node, &store, reference, push.require_visible) {
                    names.push(&node.name);
                }
            }
        }
        for (reference, names) in push.references.iter().zip(holders) {
            require!(
                names.len() >= 2,
                P1,
                "{reference:?} was acknowledged by {named_hubs:?} but is only on {names:?}"
            );
        }
        self.artifacts.extend(&push.references);
        let manifests = push
            .references
            .iter()
            .filter(|part| push.require_visible && part.kind == Kind::Manifest);
        self.visible.extend(manifests.map(|manifest| manifest.id));
        Ok(())
    }

    /// Checks that a hub reported its removal only after two other hubs held what it confirmed.
    pub(crate) fn check_copies_after_removal(&self, cluster: &Cluster) -> CheckResult {
        let mut stores = Vec::new();
        for node in cluster
            .select_nodes(Node::is_hub)
            .into_iter()
            .map(|index| &cluster.nodes[index])
        {
            stores.push((node, node.recover_synced_store()?));
        }
        for &reference in &self.artifacts {
            let holders = stores.iter().filter(|(node, store)| {
                node.is_degraded || has_copy(node, store, reference, false)
            });
            require!(
                holders.count() >= 2,
                P1,
                "a removal left fewer than two copies of {reference:?}"
            );
        }
        Ok(())
    }

    /// Checks, after convergence, that every acknowledged artifact has survived on every hub.
    pub(crate) fn check_acknowledged_survival(
        &self,
        cluster: &Cluster,
        node: &Node,
        store: &Store,
    ) -> CheckResult {
        for &reference in &self.artifacts {
            let artifact = store.read_artifact(reference);
            let is_intact = artifact.as_ref().is_ok_and(|artifact| {
                artifact.as_ref() == Some(cluster.model.get_artifact(reference))
            });
            require!(
                is_intact,
                P1,
                "{} returns {artifact:?} for the acknowledged {reference:?}",
                node.name
            );
        }
        Ok(())
    }
}

/// Checks that a batch in a feed is durable on two hubs, so that no leaf is ahead of those that survive.
pub(super) fn check_feed_batch(cluster: &Cluster, batch: &Batch) -> CheckResult {
    let may_hold = |node: &&Node| {
        let is_durable = |store: Store| store.get_durable_sequence(batch.origin) >= batch.sequence;
        node.is_hub()
            && (node.is_degraded
                || node.repair_time.is_some()
                || node.get_store().is_none_or(is_durable))
    };
    let holder_count = cluster.nodes.iter().filter(may_hold).count();
    require!(
        holder_count >= 2,
        P5,
        "a feed carries batch {} of {}, which one hub holds",
        batch.sequence,
        batch.origin
    );
    Ok(())
}

/// Checks that a leaf's commit is durable there when its write returns.
pub(crate) fn check_local_write(
    cluster: &Cluster,
    node_index: NodeIndex,
    push: &Push,
) -> CheckResult {
    let node = &cluster.nodes[node_index];
    let store = node.get_store().expect("the leaf has replied");
    for &reference in &push.references {
        require!(
            has_copy(node, &store, reference, false),
            P1,
            "{} wrote and lacks {reference:?}",
            node.name
        );
    }
    Ok(())
}
