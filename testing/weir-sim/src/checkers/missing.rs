//! P4: a deferred manifest is listed with exactly its missing references.

use std::collections::BTreeSet;

use weir_format::{Kind, Reference};
use weir_store::Presence;
use weir_store::gate::MissingResolver;

use crate::cluster::Cluster;
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};

/// Compares a node's deferred list and missing sets with the model's. A manifest that lacks
/// nothing may still be listed while its promotion is queued; P5 bounds that time.
pub(crate) fn check_missing_reports(cluster: &mut Cluster, node_index: NodeIndex) -> CheckResult {
    let Some(store) = cluster.nodes[node_index].get_answering_store() else {
        return Ok(());
    };
    let listed = store.list_deferred_manifests(None, usize::MAX);
    let mut listed: BTreeSet<Reference> =
        listed.iter().map(|deferred| deferred.reference).collect();
    // The model cannot know the references of a leader's artifact that no running node has.
    listed.retain(|&manifest| {
        cluster.import_manifest(manifest.id) || store.get_presence(manifest) == Ok(Presence::Absent)
    });
    let node = &cluster.nodes[node_index];
    let is_present = |reference| {
        matches!(
            store.get_presence(reference),
            Ok(Presence::Durable | Presence::Damaged)
        )
    };
    let is_exempt = |child, parent| store.has_parent_exemption(child, parent) == Ok(true);
    let missing_sets = cluster.model.compute_missing(is_present, is_exempt);

    let mut resolver = MissingResolver::new(&store, None, usize::MAX);
    let mut violation = None;
    for (&manifest, expected) in missing_sets
        .iter()
        .filter(|entry| entry.0.kind == Kind::Manifest)
    {
        let is_visible = store.is_visible(manifest.id) == Ok(true);
        if is_visible == listed.contains(&manifest) {
            violation = Some(format!(
                "{manifest:?}: is_visible and is_listed are both {is_visible}"
            ));
        } else if !is_visible {
            cluster.statistics.count("missing sets checked");
            let missing = resolver.resolve(manifest).missing;
            let actual: BTreeSet<_> = missing.iter().map(|missing| missing.reference).collect();
            let has_paths = missing
                .iter()
                .all(|item| item.path.is_some() == (item.reference.kind != Kind::Manifest));
            if actual != *expected || !has_paths {
                violation = Some(format!(
                    "{manifest:?} lacks {expected:?}, but its report is {missing:?}"
                ));
            }
        }
    }
    if let Some(absent) = listed
        .iter()
        .find(|manifest| !missing_sets.contains_key(manifest))
    {
        violation = Some(format!("{absent:?} is listed but not stored"));
    }
    // A node that has found damage reports the damaged artifact in place of what that lacks.
    let status = store.get_status();
    let is_damaged =
        node.disk_faults.may_fail_reads() && (status.damaged_count > 0 || status.failure.is_some());
    require!(
        violation.is_none() || is_damaged,
        P4,
        "on {}, {}",
        node.name,
        violation.unwrap_or_default()
    );
    Ok(())
}
