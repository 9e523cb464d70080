//! An operator who adds and removes hubs, one change at a time.

use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use weir_store::disk::MemoryDisk;
use weir_sync::{AdminChange, AdminKey, HubAddress, NodeState, Removal};

use crate::node::{Node, NodeIndex, Role};
use crate::report::CheckResult;
use crate::scenario::choose;
use crate::scheduler::Event;
use crate::simulation::Simulation;

pub static ADMIN_KEY: LazyLock<AdminKey> = LazyLock::new(|| AdminKey::from_seed(&[7; 32]));

/// A change that has been requested and has not finished.
#[derive(Clone, Copy, Debug)]
pub enum MembershipChange {
    /// Finishes when the new hub serves.
    Add(NodeIndex),
    /// Finishes when the hub reports that it is safe to shut down. Its disk is then destroyed.
    Remove(NodeIndex),
}

pub fn make_hub_address(node_index: NodeIndex) -> HubAddress {
    HubAddress {
        name: format!("hub-{node_index}"),
        address: node_index.to_string(),
    }
}

impl Simulation<'_> {
    /// Requests a change, unless one is in progress. At least one of the first hubs stays, because
    /// a leaf that has never connected knows no other.
    pub fn begin_membership_change(&mut self) {
        // Removing a hub while another lacks data would give up a second copy.
        self.detect_repairs();
        if self.membership_change.is_some()
            || !self
                .select_nodes(|node| node.is_hub() && node.is_degraded)
                .is_empty()
        {
            return;
        }
        let mut hubs = self.select_nodes(Node::is_hub);
        let (change, record) = if hubs.len() > 2 && self.scheduler.random.random_bool(0.6) {
            self.statistics.count("hub removals");
            let node_index = choose(&mut self.scheduler.random, &hubs[1..]);
            let name = self.nodes[node_index].name.clone();
            (
                MembershipChange::Remove(node_index),
                AdminChange::RemoveHub {
                    name,
                    removal: Removal::Draining,
                },
            )
        } else {
            self.statistics.count("hub additions");
            let node_index = self.nodes.len();
            hubs.push(node_index);
            let (hub, disk_seed) = (make_hub_address(node_index), self.scheduler.random.random());
            let configured_hubs = hubs.into_iter().map(make_hub_address).collect();
            self.nodes.push(Node::new(
                hub.name.clone(),
                Role::Hub,
                configured_hubs,
                disk_seed,
            ));
            self.scheduler
                .schedule_within(Duration::from_millis(300), Event::Start(node_index));
            (
                MembershipChange::Add(node_index),
                AdminChange::AddHub { hub, generation: 1 },
            )
        };
        self.trace(format_args!("membership change {change:?}"));
        self.membership_change = Some(change);
        self.publish_change(&record);
    }

    fn publish_change(&mut self, change: &AdminChange) {
        let artifact = ADMIN_KEY
            .sign_change(change)
            .and_then(|record| record.decode(&[]));
        let reference = self
            .model
            .add_artifact(artifact.expect("the admin record is valid"));
        self.schedule_client_push(vec![reference], Duration::ZERO);
    }

    /// Finishes the change in progress if it is complete.
    pub fn advance_membership_change(&mut self) -> CheckResult {
        match self.membership_change {
            Some(MembershipChange::Add(index))
                if self.nodes[index].get_state() == Some(NodeState::Serving) =>
            {
                self.membership_change = None;
            }
            Some(MembershipChange::Remove(index)) if self.is_removal_complete(index) => {
                self.membership_change = None;
                let name = self.nodes[index].name.clone();
                self.retire_node(index);
                self.publish_change(&AdminChange::RemoveHub {
                    name,
                    removal: Removal::Revoked,
                });
                // An acknowledgement that is on its way to a client may still name this hub.
                self.nodes[index].repair_time = Some(self.scheduler.now);
                self.nodes[index].disk = MemoryDisk::new(0);
                self.check_copies_after_removal()?;
            }
            _ => return Ok(()),
        }
        // The operator's last step updates the configuration files, which a node with an empty disk relies on.
        let hubs: Vec<_> = self
            .select_nodes(Node::is_hub)
            .into_iter()
            .map(make_hub_address)
            .collect();
        self.nodes
            .iter_mut()
            .for_each(|node| node.configured_hubs.clone_from(&hubs));
        Ok(())
    }

    /// The operator waits for the removed hub's report. It also accepts that the other hubs agree, as for a dead hub,
    /// in half of the runs.
    fn is_removal_complete(&self, node_index: NodeIndex) -> bool {
        let removed = &self.nodes[node_index];
        let get_vector = |index: NodeIndex| {
            let machine = &self.nodes[index].process.as_ref()?.machine;
            let is_ready = machine.shared().get_state() == NodeState::Serving
                && !machine.shared().get_membership().is_member(&removed.name);
            is_ready.then(|| machine.store().get_vector())
        };
        let others = self
            .select_nodes(Node::is_hub)
            .into_iter()
            .filter(|&index| index != node_index);
        let vectors: Vec<_> = others.map(get_vector).collect();
        removed.get_state() == Some(NodeState::Removed)
            || self.scenario.seed.is_multiple_of(2)
                && vectors
                    .iter()
                    .all(|vector| vector.is_some() && *vector == vectors[0])
    }

    pub fn retire_node(&mut self, node_index: NodeIndex) {
        self.nodes[node_index].is_retired = true;
        self.stop_node(node_index, true, Duration::ZERO);
    }
}
