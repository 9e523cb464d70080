//! The steps that scripts are made of.

use std::time::Duration;

use rand::seq::SliceRandom;
use weir_consensus::{ConsensusStatus, MessageKind};
use weir_format::Id;
use weir_protocol::LandingOutcome;

use crate::faults::{FaultKind, pause_node, resume_node};
use crate::group::{find_leader, is_group_settled};
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};
use crate::simulation::Simulation;
use crate::workload::{Route, Step, Task, TaskIndex, make_task_commit};

/// The longest wait for a state that a script needs. Each script leaves a working majority while it waits.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Drives a simulation step by step.
pub(super) struct Controller<'a>(pub &'a mut Simulation);

impl Controller<'_> {
    pub(super) fn run_for(&mut self, duration: Duration) -> CheckResult {
        self.0.run_until(self.0.cluster.scheduler.now + duration)
    }

    /// Runs for a random time, up to that of a few landings.
    pub(super) fn run_briefly(&mut self) -> CheckResult {
        let scenario = &self.0.cluster.scenario;
        let max_duration = (scenario.max_disk_latency + scenario.max_network_latency) * 20;
        let duration = self.0.cluster.scheduler.draw_delay(max_duration);
        self.run_for(duration)
    }

    pub(super) fn wait_until(
        &mut self,
        description: &str,
        is_reached: impl Fn(&Simulation) -> bool,
    ) -> CheckResult {
        let deadline = self.0.cluster.scheduler.now + STEP_TIMEOUT;
        while !is_reached(self.0) {
            require!(
                self.0.cluster.scheduler.now < deadline,
                Liveness,
                "the script waited {STEP_TIMEOUT:?} for {description}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
        self.0
            .cluster
            .trace(format_args!("the script has {description}"));
        Ok(())
    }

    pub(super) fn wait_for_status(
        &mut self,
        node_index: NodeIndex,
        description: &str,
        is_reached: impl Fn(&ConsensusStatus) -> bool,
    ) -> CheckResult {
        self.wait_until(description, |simulation| {
            simulation
                .cluster
                .get_consensus_status(node_index)
                .is_some_and(|status| is_reached(&status))
        })
    }

    /// Waits until a hub has stored one more entry, and has acknowledged it.
    pub(super) fn wait_for_new_entry(&mut self, node_index: NodeIndex) -> CheckResult {
        let last_index = self
            .0
            .cluster
            .get_consensus_status(node_index)
            .expect("the hub is running")
            .last_index;
        self.wait_for_status(node_index, "a new entry", |status| {
            status.last_index > last_index
        })?;
        self.run_for(Duration::from_millis(100))
    }

    /// Waits until every hub votes. Returns the leader, and then the others in random order.
    pub(super) fn wait_for_leader<const HUB_COUNT: usize>(
        &mut self,
    ) -> CheckResult<[NodeIndex; HUB_COUNT]> {
        self.wait_until("a leader", |simulation| {
            is_group_settled(&simulation.cluster)
        })?;
        let leader = find_leader(&self.0.cluster).expect("a settled group has a leader");
        let mut hubs = std::array::from_fn(|index| index);
        hubs.swap(0, leader);
        hubs[1..].shuffle(&mut self.0.cluster.scheduler.random);
        Ok(hubs)
    }

    /// From now on, drops each consensus message for whose sender, receiver and kind `is_dropped` holds.
    pub(super) fn drop_messages(
        &mut self,
        is_dropped: impl Fn(NodeIndex, NodeIndex, MessageKind) -> bool + 'static,
    ) {
        self.0.cluster.consensus_filter = Some(Box::new(is_dropped));
    }

    pub(super) fn save_disk(&mut self, node_index: NodeIndex) -> CheckResult {
        self.0.faults.save_disk(&mut self.0.cluster, node_index)
    }

    /// Restores a hub's saved disk and position file, and starts it.
    pub(super) fn roll_back(&mut self, node_index: NodeIndex) -> CheckResult {
        let is_injected = self.0.faults.inject_fault(
            &mut self.0.cluster,
            FaultKind::OldMachine,
            node_index,
            Duration::ZERO,
        );
        assert!(is_injected, "the script has saved the disk");
        self.run_for(Duration::from_millis(200))
    }

    /// Cuts a node's power, and starts it after `downtime`.
    pub(super) fn restart(&mut self, node_index: NodeIndex, downtime: Duration) -> CheckResult {
        self.0.cluster.stop_node(node_index, true, downtime);
        self.run_for(Duration::ZERO)
    }

    /// Pauses a machine together with its monotonic clock.
    pub(super) fn freeze(&mut self, node_index: NodeIndex) {
        assert!(pause_node(&mut self.0.cluster, node_index, true));
    }

    pub(super) fn resume(&mut self, node_index: NodeIndex) {
        resume_node(&mut self.0.cluster, node_index);
    }

    /// Pushes the first commit of `main`.
    pub(super) fn push_root(&mut self) -> CheckResult<Id> {
        let root = make_task_commit(&mut self.0.cluster.model, Vec::new(), "main", None);
        self.push_source(root)
    }

    /// Pushes a child of `parent` that adds a file, and changes `slot` of the shared file.
    pub(super) fn push_commit(
        &mut self,
        parent: Id,
        branch: &str,
        slot: Option<usize>,
    ) -> CheckResult<Id> {
        let source = make_task_commit(&mut self.0.cluster.model, vec![parent], branch, slot);
        self.push_source(source)
    }

    /// Gives `main` its first tip. Returns the hubs as [`Self::wait_for_leader`] does, and the tip.
    pub(super) fn land_root<const HUB_COUNT: usize>(
        &mut self,
    ) -> CheckResult<([NodeIndex; HUB_COUNT], Id)> {
        let root = self.push_root()?;
        self.land(root, Route::AnyHub)?;
        self.run_for(Duration::from_millis(500))?;
        Ok((self.wait_for_leader()?, root))
    }

    pub(super) fn request_landing(&mut self, source: Id, route: Route) -> TaskIndex {
        self.start_task(Task::new(source, route, [Step::Land; 2]))
    }

    pub(super) fn wait_until_landed(&mut self, task_index: TaskIndex) -> CheckResult {
        self.wait_for_task("a landing", task_index)?;
        let task = self.0.workload.tasks.get_task(task_index);
        require!(
            matches!(task.outcome, Some(LandingOutcome::Landed { .. })),
            P6,
            "{task:?} did not land"
        );
        Ok(())
    }

    pub(super) fn land(&mut self, source: Id, route: Route) -> CheckResult {
        let task_index = self.request_landing(source, route);
        self.wait_until_landed(task_index)
    }

    /// Asks a node for confirmed tips several times, without waiting for its answers.
    pub(super) fn request_confirmations(&mut self, node_index: NodeIndex) -> CheckResult {
        let source = self
            .0
            .cluster
            .model
            .list_manifests()
            .next()
            .expect("the script has pushed a commit");
        for _ in 0..4 {
            self.start_task(Task::new(
                source,
                Route::Node(node_index),
                [Step::ConfirmTips; 2],
            ));
            self.run_for(Duration::from_millis(30))?;
        }
        Ok(())
    }

    fn push_source(&mut self, source: Id) -> CheckResult<Id> {
        let task_index = self.start_task(Task::new(source, Route::AnyHub, [Step::Store; 2]));
        self.wait_for_task("an acknowledgement", task_index)?;
        Ok(source)
    }

    fn start_task(&mut self, task: Task) -> TaskIndex {
        self.0.workload.tasks.add_task(&mut self.0.cluster, task)
    }

    fn wait_for_task(&mut self, description: &str, task_index: TaskIndex) -> CheckResult {
        self.wait_until(description, |simulation| {
            simulation.workload.tasks.get_task(task_index).step == Step::Done
        })
    }
}
