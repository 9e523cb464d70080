//! An operator who starts the first group, finalizes the cluster, adds and removes hubs one change at a time, and rebuilds a group that asks for it.

use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use weir_store::disk::MemoryDisk;
use weir_sync::{AdminChange, AdminKey, HubAddress, NodeState, Release, Removal};

use crate::node::{Node, NodeIndex, Role};

use crate::cluster::{Cluster, Observation};
use crate::faults::detect_repairs;
use crate::group::{are_hubs_settled, is_group_settled};
use crate::report::{CheckResult, require};
use crate::scenario::{Finalization, choose};
use crate::scheduler::Event;
use crate::workload::Clients;

pub(crate) static ADMIN_KEY: LazyLock<AdminKey> = LazyLock::new(|| AdminKey::from_seed(&[7; 32]));

/// A change that has been requested and has not finished.
#[derive(Clone, Copy, Debug)]
enum MembershipChange {
    /// Finishes when the new hub serves.
    Add(NodeIndex),
    /// Finishes when the hub reports that it is safe to shut down. Its disk is then destroyed.
    Remove(NodeIndex),
}

pub(crate) fn make_hub_address(node_index: NodeIndex) -> HubAddress {
    HubAddress {
        name: format!("hub-{node_index}"),
        address: node_index.to_string(),
    }
}

fn schedule_change(
    cluster: &mut Cluster,
    clients: &mut Clients,
    change: &AdminChange,
    delay: Duration,
) {
    let artifact = ADMIN_KEY
        .sign_change(change)
        .and_then(|record| record.decode(&[]));
    let reference = cluster
        .model
        .add_artifact(artifact.expect("the admin record is valid"));
    clients.schedule_push(cluster, vec![reference], delay);
}

fn publish_change(cluster: &mut Cluster, clients: &mut Clients, change: &AdminChange) {
    schedule_change(cluster, clients, change, Duration::ZERO);
}

#[derive(Default)]
pub(crate) struct Operator {
    membership_change: Option<MembershipChange>,
    /// The `min_epoch` of the last rebuild.
    min_epoch: u64,
}

impl Operator {
    /// Does as `weir cluster bootstrap`. The command is repeated until two hubs have stored it.
    pub(crate) fn bootstrap_group(&mut self, cluster: &mut Cluster, clients: &mut Clients) {
        let min_epoch = cluster.allocate_epoch(0);
        // In some runs the hubs wait for it through the first faults.
        let is_late = cluster.scenario.seed % 8 == 7;
        let delay = Duration::from_millis(if is_late { 5000 } else { 5 });
        schedule_change(
            cluster,
            clients,
            &AdminChange::RebuildGroup { min_epoch },
            delay,
        );
    }

    /// Does as `weir cluster finalize`, at the scenario's time.
    pub(crate) fn schedule_finalization(cluster: &mut Cluster, clients: &mut Clients) {
        let delay = match cluster.scenario.finalization {
            Finalization::AtStart => Duration::from_millis(5),
            Finalization::UnderLoad => cluster.scheduler.draw_delay(cluster.scenario.duration),
            Finalization::Never => return,
        };
        let release = Release::FORMAT;
        schedule_change(cluster, clients, &AdminChange::Finalize { release }, delay);
    }

    /// Whether no change is in progress.
    pub(crate) fn is_idle(&self) -> bool {
        self.membership_change.is_none()
    }

    /// Requests a change, unless one is in progress. At least one of the first hubs stays, because
    /// a leaf that has never connected knows no other.
    pub(crate) fn begin_membership_change(&mut self, cluster: &mut Cluster, clients: &mut Clients) {
        // Removing a hub while another lacks data would give up a second copy.
        detect_repairs(cluster);
        if self.membership_change.is_some()
            || !cluster
                .select_nodes(|node| node.is_hub() && node.is_degraded)
                .is_empty()
        {
            return;
        }
        let mut hubs = cluster.select_nodes(Node::is_hub);
        let (change, record) = if hubs.len() > 2 && cluster.scheduler.random.random_bool(0.6) {
            cluster.statistics.count("hub removals");
            let node_index = choose(&mut cluster.scheduler.random, &hubs[1..]);
            let name = cluster.nodes[node_index].name.clone();
            (
                MembershipChange::Remove(node_index),
                AdminChange::RemoveHub {
                    name,
                    removal: Removal::Draining,
                },
            )
        } else {
            cluster.statistics.count("hub additions");
            let node_index = cluster.nodes.len();
            hubs.push(node_index);
            let (hub, disk_seed) = (
                make_hub_address(node_index),
                cluster.scheduler.random.random(),
            );
            let configured_hubs = hubs.into_iter().map(make_hub_address).collect();
            cluster.nodes.push(Node::new(
                node_index,
                hub.name.clone(),
                Role::Hub,
                configured_hubs,
                disk_seed,
            ));
            cluster.push_observation(node_index, Observation::Added);
            cluster
                .scheduler
                .schedule_within(Duration::from_millis(300), Event::Start(node_index));
            (
                MembershipChange::Add(node_index),
                AdminChange::AddHub { hub, generation: 1 },
            )
        };
        cluster.trace(format_args!("membership change {change:?}"));
        self.membership_change = Some(change);
        publish_change(cluster, clients, &record);
    }

    /// Rebuilds the consensus group if a hub says that it needs that. One lost disk explains it only among two voters.
    pub(crate) fn rebuild_lost_group(
        &mut self,
        cluster: &mut Cluster,
        clients: &mut Clients,
    ) -> CheckResult {
        for node_index in cluster.select_nodes(Node::is_hub) {
            let Some(status) = cluster.get_consensus_status(node_index) else {
                continue;
            };
            if status.needs_rebuild && status.known_epoch >= self.min_epoch {
                // A hub discards a log that has no committed entry, if that can elect nobody.
                let voter_count = if status.needs_bootstrap {
                    cluster.select_nodes(Node::is_hub).len()
                } else {
                    status.voters.len()
                };
                let has_lost_data = cluster
                    .nodes
                    .iter()
                    .any(|node| node.is_hub() && node.is_degraded);
                require!(
                    has_lost_data && voter_count == 2,
                    Liveness,
                    "{} needs a rebuild: {status:?}",
                    cluster.nodes[node_index].name
                );
                cluster.statistics.count("rebuilds of the group");
                cluster.rebuild_count += 1;
                self.min_epoch = cluster.allocate_epoch(status.known_epoch);
                publish_change(
                    cluster,
                    clients,
                    &AdminChange::RebuildGroup {
                        min_epoch: self.min_epoch,
                    },
                );
            }
        }
        Ok(())
    }

    /// Finishes the change in progress if it is complete, and returns whether that removed a hub.
    pub(crate) fn advance_membership_change(
        &mut self,
        cluster: &mut Cluster,
        clients: &mut Clients,
    ) -> bool {
        let is_removal = matches!(self.membership_change, Some(MembershipChange::Remove(_)));
        match self.membership_change {
            Some(MembershipChange::Add(index))
                if cluster.nodes[index].get_state() == Some(NodeState::Serving)
                    && is_group_settled(cluster) =>
            {
                self.membership_change = None;
            }
            Some(MembershipChange::Remove(index)) if self.is_removal_complete(cluster, index) => {
                self.membership_change = None;
                let name = cluster.nodes[index].name.clone();
                cluster.retire_node(index);
                publish_change(
                    cluster,
                    clients,
                    &AdminChange::RemoveHub {
                        name,
                        removal: Removal::Revoked,
                    },
                );
                // An acknowledgement that is on its way to a client may still name this hub.
                cluster.nodes[index].repair_time = Some(cluster.scheduler.now);
                cluster.nodes[index].disk = MemoryDisk::new(0);
            }
            _ => return false,
        }
        // The operator's last step updates the configuration files, which a node with an empty disk relies on.
        let hubs: Vec<_> = cluster
            .select_nodes(Node::is_hub)
            .into_iter()
            .map(make_hub_address)
            .collect();
        for node in &mut cluster.nodes {
            node.configured_hubs.clone_from(&hubs);
        }
        is_removal
    }

    /// The operator waits for the removed hub's report. It also accepts that the other hubs agree, as for a dead hub,
    /// in half of the runs.
    fn is_removal_complete(&self, cluster: &Cluster, node_index: NodeIndex) -> bool {
        let removed = &cluster.nodes[node_index];
        let get_vector = |index: NodeIndex| {
            let machine = &cluster.nodes[index].process.as_ref()?.machine;
            let is_ready = machine.shared().get_state() == NodeState::Serving
                && !machine.shared().get_membership().is_member(&removed.name);
            is_ready.then(|| machine.store().get_vector())
        };
        let others = cluster.select_nodes(|node| node.is_hub() && node.index != node_index);
        let has_stored_removal = |&index: &NodeIndex| {
            let process = cluster.nodes[index].process.as_ref();
            let names = process
                .and_then(|process| process.machine.get_status(Duration::ZERO).stored_removals);
            names.is_some_and(|names| names.contains(&removed.name))
        };
        // The change of voters commits, and every member stores the removal, before the certificate is revoked.
        if !are_hubs_settled(cluster, &others) || !others.iter().all(has_stored_removal) {
            return false;
        }
        let vectors: Vec<_> = others.into_iter().map(get_vector).collect();
        removed.get_state() == Some(NodeState::Removed)
            || cluster.scenario.seed.is_multiple_of(2)
                && vectors
                    .iter()
                    .all(|vector| vector.is_some() && *vector == vectors[0])
    }
}
