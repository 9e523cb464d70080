//! The faults of a run on one machine.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use super::hubs::{LocalCluster, run_cluster_command};
use super::leaves::LocalLeaves;
use super::outage::{DiskLoss, Outage, PeerReturn};
use crate::check::CONVERGENCE_LIMIT;
use crate::client::load_hubs;
use crate::damage::{Damage, damage_store};
use crate::disk::{record_disk, record_disks, verify_disk};
use crate::load::api::Writer;
use crate::machine::{RELAY_CLIENT_INDEX, Session, join_threads};
use crate::process::{DetachedProcess, Process};
use crate::record::{Event, Fault, Time};

const LEAF_KILL_COUNT: usize = 6;
/// A leaf's scrub is too slow for a run, so its damage is of the kinds that reads or a restart find.
const LEAF_DAMAGES: [Damage; 2] = [Damage::RootBlobs, Damage::IndexBit];

/// Injects one kind of fault.
pub(super) type InjectFault = fn(&mut Injector) -> Result<()>;

/// The faults of random hubs and leaves.
pub(super) const NODE_FAULTS: &[InjectFault] = &[
    |injector| injector.kill_hub().map(drop),
    |injector| injector.kill_hubs(&Vec::from_iter(0..injector.cluster.hubs.len())),
    |injector| injector.restart_two_hubs(),
    |injector| injector.terminate_hub(),
    |injector| injector.pause_hub(),
    |injector| injector.empty_hub_disk(),
    |injector| injector.roll_back_hub(),
    |injector| injector.roll_back_isolated_hub(Outage::Pause, PeerReturn::Together),
    |injector| injector.roll_back_isolated_hub(Outage::Pause, PeerReturn::Interrupted),
    |injector| injector.roll_back_isolated_hub(Outage::Kill, PeerReturn::Interrupted),
    |injector| injector.roll_back_isolated_hub(Outage::Kill, PeerReturn::WithHub),
    |injector| injector.lose_disk_of_pair(DiskLoss::Empty),
    |injector| injector.lose_disk_of_pair(DiskLoss::OldData),
    |injector| injector.lose_disk_of_pair(DiskLoss::OldMachine),
    |injector| injector.restore_hub(),
    |injector| injector.damage_hub(),
    |injector| injector.replace_hub(false),
    |injector| injector.replace_hub(true),
    |injector| injector.kill_leaf(),
    |injector| injector.kill_all_leaves(),
    |injector| injector.kill_relay(),
    |injector| injector.pause_leaf(),
    |injector| injector.fail_leaf_disks(),
];

/// The faults of random nodes between the steps of an upgrade. None replaces a member or restarts the leaves' clients.
pub(super) const UPGRADE_FAULTS: &[InjectFault] = &[
    |injector| injector.kill_hub().map(drop),
    |injector| injector.kill_hubs(&Vec::from_iter(0..injector.cluster.hubs.len())),
    |injector| injector.restart_two_hubs(),
    |injector| injector.pause_hub(),
    |injector| injector.empty_hub_disk(),
    |injector| injector.roll_back_hub(),
    |injector| injector.roll_back_isolated_hub(Outage::Kill, PeerReturn::WithHub),
    |injector| injector.lose_disk_of_pair(DiskLoss::Empty),
    |injector| injector.lose_disk_of_pair(DiskLoss::OldData),
    |injector| injector.kill_leaf(),
    |injector| injector.kill_all_leaves(),
];

/// Injects faults into a running cluster and its leaves.
pub(super) struct Injector<'a> {
    pub session: &'a Session,
    pub cluster: &'a mut LocalCluster,
    pub leaves: &'a mut LocalLeaves,
    pub random: ChaCha8Rng,
    /// No fault begins after it.
    pub deadline: Time,
}

/// Copies directories, files and symlinks. A daemon's socket is left out.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(source) {
        let entry = entry?;
        let target = target.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else if entry.file_type().is_symlink() {
            symlink(fs::read_link(entry.path())?, target)?;
        } else if entry.file_type().is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Keeps a copy of `directory` for [`roll_back_directory`].
pub(super) fn save_directory(directory: &Path) -> Result<()> {
    copy_directory(directory, &directory.with_extension("old"))
}

pub(super) fn roll_back_directory(directory: &Path) -> Result<()> {
    fs::remove_dir_all(directory)?;
    Ok(fs::rename(directory.with_extension("old"), directory)?)
}

pub(super) fn sleep_randomly(random: &mut ChaCha8Rng) {
    thread::sleep(Duration::from_millis(random.random_range(100..1200)));
}

fn pause_process(process: Option<&Process>, random: &mut ChaCha8Rng) -> Result<()> {
    let Some(process) = process else {
        return Ok(());
    };
    process.send_signal(Signal::STOP)?;
    sleep_randomly(random);
    sleep_randomly(random);
    process.send_signal(Signal::CONT)
}

impl Injector<'_> {
    /// Injects each of `faults` once, in random order.
    pub(super) fn run_round(&mut self, faults: &[InjectFault]) -> Result<()> {
        let mut injectors = faults.to_vec();
        injectors.shuffle(&mut self.random);
        for inject_fault in injectors {
            if self.session.recorder.get_time() > self.deadline {
                break;
            }
            inject_fault(self)?;
            sleep_randomly(&mut self.random);
            self.cluster.start_hubs()?;
            self.session.recorder.record_event(Event::Fault {
                kind: Fault::Recovery,
                node: None,
            });
            sleep_randomly(&mut self.random);
        }
        Ok(())
    }

    pub(super) fn record_fault(&self, kind: Fault, node: &str) {
        self.session.recorder.record_event(Event::Fault {
            kind,
            node: Some(node.to_owned()),
        });
    }

    fn choose_hub(&mut self) -> usize {
        self.random.random_range(0..self.cluster.hubs.len())
    }

    fn choose_leaf(&mut self) -> usize {
        self.random
            .random_range(0..self.leaves.machine.leaves.len())
    }

    /// Kills hubs, and then inspects their disks.
    pub(super) fn kill_hubs(&mut self, indexes: &[usize]) -> Result<()> {
        for &index in indexes {
            self.record_fault(Fault::Kill, &self.cluster.hubs[index].name);
            self.cluster.hubs[index].process = None;
        }
        let hubs = Vec::from_iter(indexes.iter().map(|&index| {
            let name = self.cluster.hubs[index].name.as_str();
            (name, self.cluster.get_path(index, "data"))
        }));
        record_disks(&self.session.recorder, &hubs)
    }

    /// Kills a random hub, and returns its index.
    pub(super) fn kill_hub(&mut self) -> Result<usize> {
        let index = self.choose_hub();
        self.kill_hubs(&[index]).map(|()| index)
    }

    /// Stops a hub with SIGTERM, as an upgrade does, and inspects its disk.
    fn terminate_hub(&mut self) -> Result<()> {
        let index = self.choose_hub();
        self.cluster.wait_until_serving()?;
        let name = &self.cluster.hubs[index].name.clone();
        self.record_fault(Fault::Terminate, name);
        let process = self.cluster.hubs[index]
            .process
            .take()
            .context("a serving hub has no process")?;
        process
            .terminate(Duration::from_millis(CONVERGENCE_LIMIT))
            .with_context(|| name.clone())?;
        record_disk(
            &self.session.recorder,
            name,
            &self.cluster.get_path(index, "data"),
        )
    }

    fn pause_hub(&mut self) -> Result<()> {
        let index = self.choose_hub();
        self.record_fault(Fault::Pause, &self.cluster.hubs[index].name);
        pause_process(self.cluster.hubs[index].process.as_ref(), &mut self.random)
    }

    /// Kills a hub, and lets `replace_data` change its data directory.
    pub(super) fn replace_hub_disk(
        &mut self,
        index: usize,
        kind: Fault,
        replace_data: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<()> {
        self.cluster.hubs[index].process = None;
        self.record_fault(kind, &self.cluster.hubs[index].name);
        replace_data(&self.cluster.get_path(index, "data"))
    }

    /// Replaces the disk of a hub while all serve, and waits until it serves again.
    fn restart_with_disk(
        &mut self,
        index: usize,
        kind: Fault,
        replace_data: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<()> {
        self.cluster.wait_until_serving()?;
        sleep_randomly(&mut self.random);
        self.replace_hub_disk(index, kind, replace_data)?;
        sleep_randomly(&mut self.random);
        self.cluster.start_hubs()?;
        self.cluster.wait_until_serving()
    }

    fn empty_hub_disk(&mut self) -> Result<()> {
        let index = self.choose_hub();
        self.restart_with_disk(index, Fault::EmptyDisk, |directory| {
            Ok(fs::remove_dir_all(directory)?)
        })
    }

    fn roll_back_hub(&mut self) -> Result<()> {
        let index = self.kill_hub()?;
        save_directory(&self.cluster.get_path(index, "data"))?;
        self.cluster.start_hubs()?;
        self.restart_with_disk(index, Fault::OldDisk, roll_back_directory)
    }

    fn restore_hub(&mut self) -> Result<()> {
        let (index, cli) = (self.choose_hub(), self.cluster.cli.clone());
        let config = format!("{}.toml", self.cluster.hubs[index].name);
        cli.run_with_retries(&["backup", "create", "client.toml", "backup"])?;
        self.restart_with_disk(index, Fault::OldDisk, |directory| {
            fs::remove_dir_all(directory)?;
            cli.run_with_retries(&["backup", "restore", "backup", "--config", &config])
                .map(drop)
        })
    }

    /// Damages a stopped hub, and waits until it has repaired itself.
    fn damage_hub(&mut self) -> Result<()> {
        let index = self.kill_hub()?;
        let (name, directory) = (
            self.cluster.hubs[index].name.clone(),
            self.cluster.get_path(index, "data"),
        );
        let damage = *Damage::value_variants()
            .choose(&mut self.random)
            .expect("there are kinds of damage");
        damage_store(
            &self.session.recorder,
            &name,
            &directory,
            damage,
            &mut self.random,
        )?;
        self.cluster.start_hubs()?;
        let is_repaired = verify_disk(
            &self.session.recorder,
            &self.cluster.cli.binary,
            &name,
            &directory,
            true,
        )?;
        ensure!(is_repaired, "{name} did not repair its {damage:?} damage");
        Ok(())
    }

    /// Adds a hub and removes another, which with `restarts_hub` is killed and started while it drains.
    fn replace_hub(&mut self, restarts_hub: bool) -> Result<()> {
        let (index, cli) = (self.choose_hub(), self.cluster.cli.clone());
        self.cluster.wait_until_serving()?;
        let new_hub = self.cluster.allocate_hub()?;
        self.record_fault(
            Fault::AddHub,
            &self.cluster.hubs[self.cluster.hubs.len() - 1].name,
        );
        run_cluster_command(&cli, &["add-hub", &new_hub])?;
        self.cluster.start_hubs()?;
        self.cluster.wait_until_serving()?;
        let client = self.cluster.create_client(index)?;
        let name = &client.name;
        self.record_fault(Fault::RemoveHub, name);
        thread::scope(|scope| {
            let removal = scope.spawn(|| run_cluster_command(&cli, &["remove-hub", name]));
            if restarts_hub {
                // The health check fails from the moment that the hub drains.
                while !removal.is_finished() && client.get_bytes("/healthz").is_ok() {}
                self.record_fault(Fault::Kill, name);
                self.cluster.hubs[index].process = None;
                self.cluster.start_hubs()?;
                sleep_randomly(&mut self.random);
            }
            join_threads(vec![removal])
        })?;
        self.cluster.hubs.remove(index);
        Ok(())
    }

    fn kill_daemon(&self, index: usize) -> Result<()> {
        let leaf = &self.leaves.machine.leaves[index];
        self.record_fault(Fault::Kill, &leaf.cli.node);
        let was_child_killed = leaf.daemon.lock().take().is_some();
        // An upgrade or a mount's server may have started another.
        let directory = &leaf.cli.directory;
        let Some(daemon) = DetachedProcess::find(&directory.join(".weir/daemon.pid"), directory)
        else {
            return Ok(());
        };
        // The first daemon may have taken minutes to end, while this one served.
        if was_child_killed {
            self.record_fault(Fault::Kill, &leaf.cli.node);
        }
        daemon.kill()
    }

    fn kill_leaf(&mut self) -> Result<()> {
        let index = self.choose_leaf();
        self.kill_daemon(index)?;
        sleep_randomly(&mut self.random);
        self.leaves.machine.leaves[index].start_daemon()
    }

    /// Kills every daemon several times, so that some kills interrupt a command.
    fn kill_all_leaves(&mut self) -> Result<()> {
        let leaf_count = self.leaves.machine.leaves.len();
        for index in (0..leaf_count).cycle().take(leaf_count * LEAF_KILL_COUNT) {
            self.kill_daemon(index)?;
            self.leaves.machine.leaves[index].start_daemon()?;
            thread::sleep(Duration::from_millis(self.random.random_range(0..150)));
        }
        Ok(())
    }

    /// Kills the relay, and keeps it down until its client has a manifest that was pushed afterwards.
    fn kill_relay(&mut self) -> Result<()> {
        let machine = &self.leaves.machine;
        let Some(client) = machine.leaves.get(RELAY_CLIENT_INDEX) else {
            return Ok(());
        };
        self.kill_daemon(0)?;
        let hubs = load_hubs(&self.cluster.get_client_config())?;
        let name = format!("relay-{:x}", self.random.random::<u64>());
        let id = Writer::new(self.session, &hubs, &name).push_child(&machine.root);
        client
            .cli
            .run_with_retries(&["wait", &id.context("no hub acknowledged a check-in")?])?;
        machine.leaves[0].start_daemon()
    }

    fn pause_leaf(&mut self) -> Result<()> {
        let index = self.choose_leaf();
        let leaf = &self.leaves.machine.leaves[index];
        self.record_fault(Fault::Pause, &leaf.cli.node);
        pause_process(leaf.daemon.lock().as_ref(), &mut self.random)
    }

    /// Stops the leaves twice, and in the end has rolled one back, emptied a second and damaged a third.
    fn fail_leaf_disks(&mut self) -> Result<()> {
        let machine = self.leaves.machine.clone();
        let mut leaves: Vec<_> = machine.leaves.iter().collect();
        leaves.shuffle(&mut self.random);
        let [old_leaf, empty_leaf, damaged_leaf, ..] = leaves[..] else {
            return Ok(());
        };
        self.leaves.stop()?;
        self.record_fault(Fault::SaveDisk, &old_leaf.cli.node);
        old_leaf
            .worktrees
            .iter()
            .try_for_each(|directory| save_directory(directory))?;
        self.leaves.restart()?;
        thread::sleep(Duration::from_secs(2));

        self.leaves.stop()?;
        self.record_fault(Fault::OldDisk, &old_leaf.cli.node);
        old_leaf
            .worktrees
            .iter()
            .try_for_each(|directory| roll_back_directory(directory))?;
        self.record_fault(Fault::EmptyDisk, &empty_leaf.cli.node);
        empty_leaf
            .worktrees
            .iter()
            .try_for_each(fs::remove_dir_all)?;
        let (store, node) = (
            damaged_leaf.cli.directory.join(".weir/store"),
            &damaged_leaf.cli.node,
        );
        for damage in LEAF_DAMAGES {
            damage_store(
                &self.session.recorder,
                node,
                &store,
                damage,
                &mut self.random,
            )?;
        }
        self.leaves.restart()
    }
}
