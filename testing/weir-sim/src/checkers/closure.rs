//! P2: a visible manifest has all its references, durable, readable and hash-valid.

use std::collections::BTreeSet;

use rand::Rng;
use weir_format::{Id, Kind, Reference};
use weir_store::{Presence, Store};

use super::accept_read;
use super::durability::RECOVERY_CHECK_FRACTION;
use crate::cluster::Cluster;
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};

/// Reads the manifests `ids` and their content. Parents and baselines must be visible, and so
/// get the same check.
pub(super) fn check_visible_references(
    cluster: &Cluster,
    node_index: NodeIndex,
    store: &Store,
    ids: &[Id],
) -> CheckResult {
    let node = &cluster.nodes[node_index];
    let name = &node.name;
    let is_exempt =
        |child, parent| node.is_scoped() && store.has_parent_exemption(child, parent) != Ok(false);
    let mut checked = BTreeSet::new();
    for &id in ids {
        require!(
            cluster.model.contains(Reference::manifest(id)),
            P2,
            "{name} shows the unknown manifest {id}"
        );
        let mut stack = vec![Reference::manifest(id)];
        while let Some(reference) = stack.pop() {
            if reference.kind == Kind::Manifest && reference.id != id {
                let is_visible = accept_read(node, store.is_visible(reference.id))?;
                require!(
                    is_visible != Some(false),
                    P2,
                    "{name} shows {id:?} but not its {reference:?}"
                );
            } else if checked.insert(reference) {
                let presence = accept_read(node, store.get_presence(reference))?;
                let is_durable = !matches!(presence, Some(Presence::Absent | Presence::Staged));
                require!(
                    is_durable,
                    P2,
                    "{name} shows {id:?} while {reference:?} is {presence:?}"
                );
                if let Some(artifact) = accept_read(node, store.read_artifact(reference))? {
                    let is_intact =
                        artifact.as_ref() == Some(cluster.model.get_artifact(reference));
                    require!(
                        is_intact,
                        P2,
                        "{name} shows {id:?} and returns {artifact:?} for {reference:?}"
                    );
                }
                stack.extend(cluster.model.list_needed(reference, is_exempt));
            }
        }
    }
    Ok(())
}

/// Sometimes checks that the manifests `ids` would still be visible after a power loss now.
pub(super) fn check_synced_visibility(
    cluster: &mut Cluster,
    node_index: NodeIndex,
    ids: &[Id],
) -> CheckResult {
    if ids.is_empty()
        || !cluster
            .scheduler
            .random
            .random_bool(RECOVERY_CHECK_FRACTION)
    {
        return Ok(());
    }
    let node = &cluster.nodes[node_index];
    let (writer, report) = node.recover_synced_state()?;
    if report.lost_entry_count > 0 || writer.has_unreadable_deferral() {
        // The bytes are gone, and either sign makes a hub fetch them before it answers. P3 checks it then.
        require!(
            node.disk_faults.has_lost_frame,
            P2,
            "{} would recover with {report:?}",
            node.name
        );
        return Ok(());
    }
    for &id in ids {
        let is_visible = accept_read(node, writer.store().is_visible(id))?;
        require!(
            is_visible != Some(false),
            P2,
            "{} shows {id:?}, which its synced bytes do not",
            node.name
        );
    }
    Ok(())
}

/// Checks that the manifests that a node announced, or that a wait returned, are visible.
pub(crate) fn check_announced(
    cluster: &mut Cluster,
    node_index: NodeIndex,
    ids: &[Id],
) -> CheckResult {
    let node = &cluster.nodes[node_index];
    let store = node.get_store().expect("the process is running");
    for &id in ids {
        let is_visible = accept_read(node, store.is_visible(id))?;
        require!(
            is_visible != Some(false),
            P2,
            "{} announced {id:?}, which is not visible",
            node.name
        );
    }
    Ok(())
}
