//! Scripted schedules, for the counterexamples that random faults almost never reach.
//!
//! A script arranges the faults, and the ordinary checkers judge the run. Its seed still draws the latencies and sizes.

mod controller;

use std::time::Duration;

use rand::Rng;
use weir_consensus::{MessageKind, Role};

use self::controller::Controller;
use crate::report::{CheckResult, require};
use crate::simulation::Simulation;
use crate::workload::Route;

/// Long enough for a hub to catch up, for an election, and for a landing.
const OPPORTUNITY_DURATION: Duration = Duration::from_secs(4);

/// A scripted schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Script {
    DeposedLeader,
    LostAcknowledgement,
    UnreachableBound,
    Snapshot,
    Upgrade,
}

impl Script {
    pub(crate) fn get_hub_count(self) -> usize {
        if self == Self::LostAcknowledgement {
            5
        } else {
            3
        }
    }

    pub(crate) fn run(self, simulation: &mut Simulation) -> CheckResult {
        let controller = &mut Controller(simulation);
        match self {
            Self::DeposedLeader => run_deposed_leader(controller),
            Self::LostAcknowledgement => run_lost_acknowledgement(controller),
            Self::UnreachableBound => run_unreachable_bound(controller),
            Self::Snapshot => run_snapshot(controller),
            Self::Upgrade => run_upgrade(controller),
        }
    }
}

fn has_entries(kind: MessageKind) -> bool {
    matches!(kind, MessageKind::Append | MessageKind::Snapshot)
}

/// A paused leader resumes beside a voter that was rolled back into its term. The two must neither commit nor confirm.
fn run_deposed_leader(controller: &mut Controller) -> CheckResult {
    let ([leader, intact, rolled_back], root) = controller.land_root()?;
    let stale_source = controller.push_commit(root, "stale", None)?;
    controller.save_disk(rolled_back)?;
    controller.freeze(leader);
    // The paused leader's socket buffers would tell it of the next term.
    controller.drop_messages(move |sender, receiver, _| sender == leader || receiver == leader);
    let source = controller.push_commit(root, "task", None)?;
    controller.land(source, Route::Node(intact))?;

    controller.drop_messages(move |sender, receiver, _| sender == intact || receiver == intact);
    controller.roll_back(rolled_back)?;
    controller.resume(leader);
    controller.request_confirmations(leader)?;
    controller.request_landing(stale_source, Route::Node(leader));
    controller.run_for(OPPORTUNITY_DURATION)
}

/// The leader counts the acknowledgement of a voter that was rolled back since. That voter must not then join two
/// others that lack the entry, although a majority has reported without it.
fn run_lost_acknowledgement(controller: &mut Controller) -> CheckResult {
    let ([leader, rolled_back, holder, other, _], root) = controller.land_root()?;
    let source = controller.push_commit(root, "task", None)?;
    let later_source = controller.push_commit(root, "later", None)?;
    controller.save_disk(rolled_back)?;
    controller.drop_messages(move |_, receiver, kind| has_entries(kind) && receiver != rolled_back);
    let landing = controller.request_landing(source, Route::Node(leader));
    controller.wait_for_new_entry(rolled_back)?;

    let is_cut = move |sender, receiver| {
        [sender, receiver] == [leader, rolled_back] || [sender, receiver] == [rolled_back, leader]
    };
    controller
        .drop_messages(move |sender, receiver, kind| has_entries(kind) || is_cut(sender, receiver));
    controller.roll_back(rolled_back)?;
    controller.run_for(Duration::from_secs(1))?;
    controller.drop_messages(move |sender, receiver, kind| {
        has_entries(kind) && receiver != holder || sender == rolled_back || receiver == rolled_back
    });
    controller.wait_until_landed(landing)?;

    let has_entry = move |node_index| node_index == leader || node_index == holder;
    controller.drop_messages(move |sender, receiver, _| has_entry(sender) != has_entry(receiver));
    controller.run_for(OPPORTUNITY_DURATION)?;
    controller.request_confirmations(other)?;
    controller.request_landing(later_source, Route::Node(other));
    controller.run_for(OPPORTUNITY_DURATION)
}

/// A restarted voter's bound is an entry that only the leader had, and the leader is then rolled back. With every
/// hub up, a leader must still be elected.
fn run_unreachable_bound(controller: &mut Controller) -> CheckResult {
    let ([leader, restarted, behind], root) = controller.land_root()?;
    let first_source = controller.push_commit(root, "first", None)?;
    let second_source = controller.push_commit(root, "second", None)?;
    controller.save_disk(leader)?;
    controller.drop_messages(move |_, receiver, kind| has_entries(kind) && receiver == behind);
    controller.land(first_source, Route::Node(leader))?;
    controller.drop_messages(|_, _, kind| has_entries(kind));
    controller.request_landing(second_source, Route::Node(leader));
    controller.wait_for_new_entry(leader)?;

    controller.restart(restarted, Duration::ZERO)?;
    controller.wait_for_status(restarted, "a bound", |status| status.role == Role::Follower)?;
    controller.roll_back(leader)?;
    controller.run_for(Duration::from_secs(1))
}

/// A voter misses more entries than the leader keeps, loses power while it catches up, and is then needed for a majority.
fn run_snapshot(controller: &mut Controller) -> CheckResult {
    let ([leader, behind, other], root) = controller.land_root()?;
    controller.save_disk(behind)?;
    controller.restart(behind, Duration::from_secs(3600))?;
    let kept_entry_count = controller
        .0
        .cluster
        .scenario
        .tuning
        .consensus
        .compaction_entry_count;
    for index in 0..2 * kept_entry_count + 2 {
        let source = controller.push_commit(root, &format!("task-{index}"), None)?;
        controller.land(source, Route::Node(leader))?;
    }
    let snapshot_count = controller.0.cluster.count_snapshots();
    controller.restart(behind, Duration::ZERO)?;
    controller.wait_until("a snapshot", |simulation| {
        simulation.cluster.count_snapshots() > snapshot_count
    })?;
    controller.run_briefly()?;
    if controller.0.cluster.scheduler.random.random() {
        controller.restart(behind, Duration::ZERO)?;
    } else {
        controller.roll_back(behind)?;
    }
    controller.wait_for_status(behind, "its bound", |status| status.has_reached_bound)?;

    controller.restart(leader, Duration::from_secs(3600))?;
    let source = controller.push_commit(root, "last", None)?;
    controller.land(source, Route::Node(behind))?;
    controller.request_confirmations(other)
}

/// `main` has several heads before there is a group, as after an upgrade. The first landing must bring in each head
/// that does not conflict, although the leader loses power meanwhile.
fn run_upgrade(controller: &mut Controller) -> CheckResult {
    // New hubs serve only once they have each other's reports. Without Raft's messages no entry commits.
    controller
        .drop_messages(|_, _, kind| !matches!(kind, MessageKind::Probe | MessageKind::Report));
    let root = controller.push_root()?;
    let mut clean_heads = Vec::new();
    for slot in [None, None, Some(1), Some(2), Some(3)] {
        clean_heads.push(controller.push_commit(root, "main", slot)?);
    }
    let conflicting_heads = [
        controller.push_commit(root, "main", Some(0))?,
        controller.push_commit(root, "main", Some(0))?,
    ];
    let source = controller.push_commit(clean_heads[0], "task", Some(4))?;
    controller.drop_messages(|_, _, _| false);
    for node_index in 0..3 {
        controller.restart(node_index, Duration::ZERO)?;
    }
    let [leader, _, _] = controller.wait_for_leader()?;

    let landing = controller.request_landing(source, Route::AnyHub);
    controller.run_briefly()?;
    controller.restart(leader, Duration::from_secs(1))?;
    controller.wait_until_landed(landing)?;
    controller.run_for(2 * OPPORTUNITY_DURATION)?;
    let Simulation {
        cluster, checkers, ..
    } = &*controller.0;
    let tip = checkers
        .branches
        .get_known_tips()
        .get_tip("main")
        .expect("a landing was acknowledged");
    let ancestors = cluster.model.list_ancestors(tip);
    clean_heads.retain(|head| !ancestors.contains(head));
    require!(
        clean_heads.is_empty(),
        P6,
        "the upgrade left out the heads {clean_heads:?}"
    );
    let landed_count = conflicting_heads
        .iter()
        .filter(|head| ancestors.contains(head))
        .count();
    require!(
        landed_count == 1,
        P6,
        "the upgrade landed {landed_count} of two conflicting heads"
    );
    Ok(())
}
