//! Faults that are aimed at the leader of the consensus group. Landings must go on without it.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::seq::SliceRandom;
use rustix::process::Signal;

use super::faults::{InjectFault, Injector, sleep_randomly};
use super::outage::DiskLoss;
use crate::client::Cli;
use crate::landing_files::MAIN_BRANCH;
use crate::record::{Event, Fault};

/// How long clients use a deposed leader that cannot learn of its successor.
const DEPOSED_DURATION: Duration = Duration::from_secs(2);

/// These need the proxies between the hubs, which a hub that is added later lacks.
pub(super) const LEADER_FAULTS: &[InjectFault] = &[
    kill_leader,
    pause_leader,
    isolate_leader,
    pull_from_deposed_leader,
    |injector| replace_leader_disk(injector, DiskLoss::OldMachine),
    |injector| replace_leader_disk(injector, DiskLoss::Empty),
    resume_leader_beside_rolled_back_voter,
];

/// Returns the index of the leader, and those of the other hubs in random order.
pub(super) fn find_leader(injector: &mut Injector) -> Result<(usize, Vec<usize>)> {
    let leader = injector.cluster.wait_for_leader()?;
    let mut others: Vec<usize> = (0..injector.cluster.hubs.len())
        .filter(|&index| index != leader)
        .collect();
    others.shuffle(&mut injector.random);
    Ok((leader, others))
}

/// Clones a leaf without a daemon or files into the cluster's directory, which has the file `config_name`.
pub(super) fn clone_reader(
    injector: &Injector,
    config_name: &str,
    options: &[&str],
) -> Result<Cli> {
    let cli = &injector.cluster.cli;
    let node = format!("reader-{}", injector.session.recorder.get_time());
    let arguments = ["clone", config_name, &node, "--no-daemon", "--no-checkout"];
    cli.run_with_retries(&[&arguments, options].concat())?;
    Ok(Cli::new(&cli.binary, &cli.directory.join(&node), &node))
}

pub(super) fn heal_partition(injector: &Injector) {
    injector.session.recorder.record_event(Event::Fault {
        kind: Fault::Heal,
        node: None,
    });
    injector.cluster.isolate_hubs(&[]);
}

fn kill_leader(injector: &mut Injector) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    injector.kill_hubs(&[leader])?;
    injector.cluster.wait_for_landings(others[0])
}

fn pause_leader(injector: &mut Injector) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    injector.record_fault(Fault::Pause, &injector.cluster.hubs[leader].name);
    injector.cluster.signal_hub(leader, Signal::STOP)?;
    injector.cluster.wait_for_landings(others[0])?;
    injector.cluster.signal_hub(leader, Signal::CONT)
}

/// Cuts the leader off from the other hubs. Its clients still reach it.
fn isolate_leader(injector: &mut Injector) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    injector.record_fault(Fault::Partition, &injector.cluster.hubs[leader].name);
    injector.cluster.isolate_hubs(&[leader]);
    injector.cluster.wait_for_landings(others[0])?;
    thread::sleep(DEPOSED_DURATION);
    heal_partition(injector);
    Ok(())
}

/// Pauses the leader until its successor has committed landings. A leaf that prefers it pulls at the moment
/// when it resumes, before it can learn of that or time out.
fn pull_from_deposed_leader(injector: &mut Injector) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    let (cluster, recorder) = (&*injector.cluster, &injector.session.recorder);
    let hub = &cluster.hubs[leader].name;
    let options = ["--branch", MAIN_BRANCH, "--depth", "1", "--hub", hub];
    let leaf = clone_reader(injector, "client.toml", &options)?;
    injector.record_fault(Fault::Pause, hub);
    cluster.signal_hub(leader, Signal::STOP)?;
    cluster.isolate_hubs(&[leader]);
    cluster.wait_for_landings(others[0])?;
    cluster.signal_hub(leader, Signal::CONT)?;
    let start = recorder.get_time();
    let is_confirmed = leaf.run_with_retries(&["pull"])?["tips_confirmed"] == true;
    let tip = leaf.run_with_retries(&["branch", "list"])?["branches"][0]["tip"].take();
    let id = serde_json::from_value(tip)?;
    recorder.record_since(
        start,
        Event::Tip {
            node: leaf.node,
            id,
            is_confirmed,
        },
    );
    heal_partition(injector);
    Ok(())
}

/// The leader loses the entries that it has committed since a snapshot of its running machine, or its whole disk.
fn replace_leader_disk(injector: &mut Injector, loss: DiskLoss) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    let snapshot = injector.take_live_snapshot(leader)?;
    injector.cluster.wait_for_landings(leader)?;
    injector.lose_disk(&snapshot, loss)?;
    sleep_randomly(&mut injector.random);
    injector.cluster.start_hub(leader)?;
    injector.cluster.wait_for_landings(others[0])
}

/// Pauses the leader until its successor has committed landings. It resumes on the same side of a partition as a voter
/// that was rolled back into its term.
fn resume_leader_beside_rolled_back_voter(injector: &mut Injector) -> Result<()> {
    let (leader, others) = find_leader(injector)?;
    let snapshot = injector.take_live_snapshot(others[0])?;
    injector.record_fault(Fault::Pause, &injector.cluster.hubs[leader].name);
    injector.cluster.isolate_hubs(&[leader]);
    injector.cluster.signal_hub(leader, Signal::STOP)?;
    injector.cluster.wait_for_landings(others[0])?;
    injector.lose_disk(&snapshot, DiskLoss::OldData)?;
    injector.record_fault(Fault::Partition, &injector.cluster.hubs[leader].name);
    injector.cluster.isolate_hubs(&[leader, others[0]]);
    injector.cluster.start_hub(others[0])?;
    injector.cluster.wait_until_listening(others[0])?;
    injector.cluster.signal_hub(leader, Signal::CONT)?;
    thread::sleep(DEPOSED_DURATION);
    heal_partition(injector);
    Ok(())
}
