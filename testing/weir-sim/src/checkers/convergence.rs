//! P5: after the faults and pushes end, all nodes show the same manifests and heads.

use std::collections::BTreeSet;

use weir_format::{Id, Kind, Reference, parse_records};
use weir_store::{HeadQuery, Presence, Store, StoreError, verify_log};
use weir_sync::{NodeState, Scope};

use super::closure::check_visible_references;
use super::missing::check_missing_reports;
use super::{Checkers, KnownTips, VisibilityChecker, is_branch_in_scope};
use crate::node::Node;
use crate::report::{CheckResult, require};
use crate::workload::Agents;

use crate::cluster::Cluster;
use crate::{Check, Violation};

fn require_read<T>(node: &Node, result: Result<T, StoreError>) -> CheckResult<T> {
    result.map_err(|error| Violation {
        check: Check::P5,
        message: format!("{} cannot answer: {error}", node.name),
    })
}

fn list_visible(node: &Node, store: &Store) -> CheckResult<BTreeSet<Id>> {
    Ok(
        require_read(node, store.list_timeline_after(0, usize::MAX))?
            .iter()
            .map(|info| info.id)
            .collect(),
    )
}

fn list_heads(node: &Node, store: &Store) -> CheckResult<BTreeSet<Id>> {
    Ok(
        require_read(node, store.list_heads(HeadQuery::default(), usize::MAX))?
            .iter()
            .map(|head| head.id)
            .collect(),
    )
}

fn require_equal(
    node: &Node,
    label: &str,
    actual: &BTreeSet<Id>,
    expected: &BTreeSet<Id>,
) -> CheckResult {
    let (lacking, extra) = (expected - actual, actual - expected);
    require!(
        actual == expected,
        P5,
        "{} lacks the {label} {lacking:?} and has the extra {extra:?}",
        node.name
    );
    Ok(())
}

/// Checks that no work is pending, and that every node shows the closure of all that the hubs
/// hold together, which it returns. The caller repeats it until it passes or the time is up.
pub(crate) fn check_convergence(
    cluster: &Cluster,
    checkers: &Checkers,
    agents: &Agents,
) -> CheckResult<BTreeSet<Id>> {
    let durability = &checkers.durability;
    let known_tips = checkers.branches.get_known_tips();
    let mut stores = Vec::new();
    for node in cluster
        .select_nodes(|_| true)
        .into_iter()
        .map(|index| &cluster.nodes[index])
    {
        require!(node.process.is_some(), P5, "{} does not start", node.name);
        let process = node.process.as_ref().expect("it was just checked");
        let status = process
            .machine
            .get_status(cluster.scheduler.now - process.start_time);
        let identities = cluster.identities.iterate_identities();
        let mut outboxes = identities
            .filter_map(|identity| process.machine.shared().get_identity_status(identity));
        let is_idle = status.unacknowledged_count == 0
            && outboxes.all(|outbox| outbox.unacknowledged_count == 0);
        require!(
            status.state == NodeState::Serving && is_idle,
            P5,
            "{} is not idle: {status:?}",
            node.name
        );
        stores.push((node, process.machine.store()));
    }

    let is_on_any_hub = |reference| {
        stores.iter().any(|(node, store)| {
            node.is_hub() && store.get_presence(reference) != Ok(Presence::Absent)
        })
    };
    let visible = cluster.model.compute_visible(is_on_any_hub);
    let heads = cluster.model.compute_heads(&visible);
    let lost: Vec<_> = durability.visible.difference(&visible).collect();
    require!(
        lost.is_empty(),
        P1,
        "the acknowledged manifests {lost:?} are closed on no hub"
    );
    for &(node, store) in &stores {
        if node.is_scoped() {
            for scope in &agents.list_scopes(node) {
                check_scoped_convergence(cluster, node, store, scope, &heads, &known_tips)?;
            }
        } else {
            require_equal(node, "manifests", &list_visible(node, store)?, &visible)?;
            require_equal(node, "heads", &list_heads(node, store)?, &heads)?;
            let (vector, expected) = (store.get_vector(), stores[0].1.get_vector());
            let is_equal = vector == expected || cluster.scenario.may_lose_data;
            require!(
                is_equal,
                P5,
                "{} has the vector {vector:?}, not {expected:?}",
                node.name
            );
        }
    }
    for &(node, store) in &stores {
        if node.has_had_disk_fault {
            // A read is what reports damage, so all are made before the first error is returned.
            let results: Vec<_> = cluster
                .model
                .list_artifacts()
                .iter()
                .chain(&list_ledger_pages(cluster, stores[0].1))
                .map(|&part| store.read_artifact(part))
                .collect();
            results
                .into_iter()
                .try_for_each(|result| require_read(node, result).map(drop))?;
            let damaged = store.list_damaged(None, 10);
            require!(
                damaged.is_empty(),
                P5,
                "{} does not repair {damaged:?}",
                node.name
            );
            let vector = store.get_vector();
            let batches = vector
                .iter()
                .flat_map(|(origin, last)| (1..=last).map(move |sequence| (origin, sequence)));
            let results: Vec<_> = batches
                .map(|(origin, sequence)| store.read_batch(origin, sequence))
                .collect();
            results
                .into_iter()
                .try_for_each(|result| require_read(node, result).map(drop))?;
        }
        if node.is_hub() {
            durability.check_acknowledged_survival(cluster, node, store)?;
        }
    }
    checkers
        .tips
        .check_convergence(cluster, &known_tips, agents)?;
    Ok(visible)
}

/// Returns the pages in the streams of a hub's `store`. Leaders make them, so the model lacks them.
fn list_ledger_pages(cluster: &Cluster, store: &Store) -> Vec<Reference> {
    let mut references = Vec::new();
    if cluster.scenario.ledger_client_count == 0 {
        return references;
    }
    for (origin, last_sequence) in store.get_vector().iter() {
        for sequence in 1..=last_sequence {
            // The caller reports an unreadable batch.
            if let Ok(Some(batch)) = store.read_batch(origin, sequence) {
                let records = parse_records(batch.body).expect("a stored batch is valid");
                references.extend(records.iter().map(|record| record.reference()));
            }
        }
    }
    references.retain(|reference| reference.kind == Kind::LedgerPage);
    references
}

/// Checks that a scoped leaf has the tips and open heads of its branches, with their history to its depth.
fn check_scoped_convergence(
    cluster: &Cluster,
    node: &Node,
    store: &Store,
    scope: &Scope,
    heads: &BTreeSet<Id>,
    known_tips: &KnownTips,
) -> CheckResult {
    let tips = known_tips
        .0
        .values()
        .filter(|record| is_branch_in_scope(scope, &record.branch));
    let tips: BTreeSet<Id> = tips.filter_map(|record| record.get_tip()).collect();
    let is_in_scope = |id: &Id| {
        let branch = &cluster.model.get_manifest(*id).header().branch;
        is_branch_in_scope(scope, branch)
            && cluster.model.is_followed_by_scopes(*id)
            && !tips.contains(id)
    };
    let mut generation: BTreeSet<Id> = heads.iter().copied().filter(is_in_scope).collect();
    require_equal(
        node,
        "heads",
        &list_heads(node, store)?
            .into_iter()
            .filter(is_in_scope)
            .collect(),
        &generation,
    )?;
    generation.extend(tips);
    let (visible, mut depth) = (list_visible(node, store)?, 0);
    while !generation.is_empty() && scope.depth != Some(depth) {
        let lacking = &generation - &visible;
        require!(
            lacking.is_empty(),
            P5,
            "{} lacks {lacking:?} at depth {depth} of {scope:?}",
            node.name
        );
        generation = generation
            .iter()
            .flat_map(|&id| cluster.model.get_manifest(id).header().parents.clone())
            .collect();
        depth += 1;
    }
    Ok(())
}

/// Checks P2 to P4 in full on every node, and each sound log against its indexes.
pub(crate) fn check_final_state(
    cluster: &mut Cluster,
    visibility: &VisibilityChecker,
) -> CheckResult {
    for node_index in cluster.select_nodes(|_| true) {
        check_missing_reports(cluster, node_index)?;
        let node = &cluster.nodes[node_index];
        let store = node.get_store().expect("every node has converged");
        let visible = list_visible(node, &store)?;
        require!(
            visibility.get_visible_ids(node_index).is_subset(&visible),
            P3,
            "{} hides {:?}",
            node.name,
            visibility.get_visible_ids(node_index) - &visible
        );
        // Verifying every log of every run would double the cost of a seed.
        if node_index as u64 == cluster.scenario.seed % cluster.nodes.len() as u64 {
            check_visible_references(
                cluster,
                node_index,
                &store,
                &Vec::from_iter(visible.iter().copied()),
            )?;
            let report = require_read(node, verify_log(&node.disk))?;
            let is_sound = node.disk_faults.has_lost_frame
                || report.violations.is_empty() && report.visible_count >= visible.len() as u64;
            require!(
                is_sound,
                P2,
                "{} shows {} manifests, and verify says {report:?}",
                node.name,
                visible.len()
            );
        }
    }
    Ok(())
}
