//! A whole run on one machine: hubs, leaves, load, faults and the check.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use crate::check::{CONVERGENCE_LIMIT, Report, check_records};
use crate::client::{Cli, load_hubs};
use crate::disk::{record_disk, verify_disk};
use crate::machine::{LeafMachine, LeafOptions, Phase, Session, join_threads, run_api_clients};
use crate::process::Process;
use crate::record::{Event, Fault, Recorder, read_records};

const LEAF_KILL_COUNT: usize = 6;

/// The parameters of a run on one machine.
#[derive(clap::Args)]
pub struct LocalOptions {
    #[command(flatten)]
    pub leaves: LeafOptions,
    /// The number of hubs
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(3..))]
    pub hub_count: u64,
    /// How many times to inject each kind of fault
    #[arg(long, default_value_t = 5)]
    pub round_count: usize,
    /// The seed of the workload and of the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy)]
enum Step {
    KillHub,
    KillAllHubs,
    PauseHub,
    KillLeaf,
    /// Kills every daemon several times, so that some kills interrupt a command.
    KillAllLeaves,
    PauseLeaf,
    EmptyDisk,
    OldDisk,
    ReplaceHub,
}

struct LocalHub {
    name: String,
    process: Option<Process>,
}

struct Injector<'a> {
    session: &'a Session,
    cli: Cli,
    hubs: Vec<LocalHub>,
    created_hub_count: u64,
    random: ChaCha8Rng,
}

/// Finds a free loopback port below the ephemeral range, where no outgoing connection takes it meanwhile.
fn find_address() -> Result<String> {
    let listener =
        (0..1000).find_map(|_| TcpListener::bind(("127.0.0.1", rand::random_range(10_000..32_000))).ok());
    Ok(listener.context("no free loopback port")?.local_addr()?.to_string())
}

fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(source) {
        let entry = entry?;
        let target = target.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

impl Injector<'_> {
    fn get_path(&self, index: usize, extension: &str) -> PathBuf {
        self.cli.directory.join(format!("{}.{extension}", self.hubs[index].name))
    }

    fn record_fault(&self, kind: Fault, node: &str) {
        self.session.recorder.record_event(Event::Fault { kind, node: Some(node.to_owned()) });
    }

    fn sleep_randomly(&mut self) {
        thread::sleep(Duration::from_millis(self.random.random_range(100..1200)));
    }

    fn run_cluster_command(&self, arguments: &[&str]) -> Result<()> {
        let arguments = [&["cluster"], arguments, &["--directory", "."]].concat();
        self.cli
            .run_command(60, &arguments)
            .map_err(|failure| anyhow!("{arguments:?} failed: {failure:?}"))?;
        Ok(())
    }

    /// Adds a stopped hub to the list, and returns its `NAME=ADDRESS`.
    fn allocate_hub(&mut self) -> Result<String> {
        self.created_hub_count += 1;
        let name = format!("hub-{}", self.created_hub_count);
        self.hubs.push(LocalHub { name: name.clone(), process: None });
        Ok(format!("{name}={}", find_address()?))
    }

    fn start_hubs(&mut self) -> Result<()> {
        for index in 0..self.hubs.len() {
            if self.hubs[index].process.is_none() {
                let mut command = self.cli.build_command(&["hub", "--config"]);
                command.arg(self.get_path(index, "toml"));
                self.hubs[index].process = Some(Process::spawn(&mut command, &self.get_path(index, "log"))?);
            }
        }
        Ok(())
    }

    /// Waits for every hub's readiness. P1 covers one lost disk at a time.
    fn wait_until_serving(&self) -> Result<()> {
        let deadline = self.session.recorder.get_time() + CONVERGENCE_LIMIT;
        for hub in load_hubs(&self.cli.directory.join("client.toml"))? {
            while let Err(failure) = hub.get_bytes("/healthz") {
                ensure!(
                    self.session.recorder.get_time() < deadline,
                    "{} does not serve: {failure:?}",
                    hub.name
                );
                thread::sleep(Duration::from_millis(100));
            }
        }
        Ok(())
    }

    fn kill_hubs(&mut self, indexes: std::ops::Range<usize>) -> Result<()> {
        for index in indexes.clone() {
            self.record_fault(Fault::Kill, &self.hubs[index].name);
            self.hubs[index].process = None;
        }
        indexes.into_iter().try_for_each(|index| {
            record_disk(&self.session.recorder, &self.hubs[index].name, &self.get_path(index, "data"))
        })
    }

    fn inject_fault(&mut self, step: Step, machine: &LeafMachine) -> Result<()> {
        let index = self.random.random_range(0..self.hubs.len());
        let leaf = &machine.leaves[self.random.random_range(0..machine.leaves.len())];
        let (name, data_directory) = (self.hubs[index].name.clone(), self.get_path(index, "data"));
        match step {
            Step::KillHub => self.kill_hubs(index..index + 1)?,
            Step::KillAllHubs => self.kill_hubs(0..self.hubs.len())?,
            Step::PauseHub => {
                self.record_fault(Fault::Pause, &name);
                let process = self.hubs[index].process.take();
                self.pause_process(process.as_ref())?;
                self.hubs[index].process = process;
            }
            Step::PauseLeaf => {
                self.record_fault(Fault::Pause, &leaf.cli.node);
                self.pause_process(leaf.daemon.lock().as_ref())?;
            }
            Step::KillLeaf => {
                self.record_fault(Fault::Kill, &leaf.cli.node);
                *leaf.daemon.lock() = None;
                self.sleep_randomly();
                leaf.start_daemon()?;
            }
            Step::KillAllLeaves => {
                for leaf in machine.leaves.iter().cycle().take(machine.leaves.len() * LEAF_KILL_COUNT) {
                    self.record_fault(Fault::Kill, &leaf.cli.node);
                    *leaf.daemon.lock() = None;
                    leaf.start_daemon()?;
                    thread::sleep(Duration::from_millis(self.random.random_range(0..150)));
                }
            }
            Step::EmptyDisk => {
                self.wait_until_serving()?;
                self.hubs[index].process = None;
                self.record_fault(Fault::EmptyDisk, &name);
                fs::remove_dir_all(data_directory)?;
            }
            Step::OldDisk => {
                self.kill_hubs(index..index + 1)?;
                copy_directory(&data_directory, &self.get_path(index, "old"))?;
                self.start_hubs()?;
                self.wait_until_serving()?;
                self.sleep_randomly();
                self.hubs[index].process = None;
                self.record_fault(Fault::OldDisk, &name);
                fs::remove_dir_all(&data_directory)?;
                fs::rename(self.get_path(index, "old"), data_directory)?;
            }
            Step::ReplaceHub => {
                self.wait_until_serving()?;
                let new_hub = self.allocate_hub()?;
                self.record_fault(Fault::AddHub, &self.hubs[self.hubs.len() - 1].name);
                self.run_cluster_command(&["add-hub", &new_hub])?;
                self.start_hubs()?;
                self.wait_until_serving()?;
                self.record_fault(Fault::RemoveHub, &name);
                self.run_cluster_command(&["remove-hub", &name])?;
                self.hubs.remove(index);
            }
        }
        self.sleep_randomly();
        self.start_hubs()?;
        if matches!(step, Step::EmptyDisk | Step::OldDisk) {
            self.wait_until_serving()?;
        }
        self.session.recorder.record_event(Event::Fault { kind: Fault::Recovery, node: None });
        self.sleep_randomly();
        Ok(())
    }

    fn pause_process(&mut self, process: Option<&Process>) -> Result<()> {
        let Some(process) = process else { return Ok(()) };
        process.send_signal(Signal::STOP)?;
        self.sleep_randomly();
        self.sleep_randomly();
        process.send_signal(Signal::CONT)
    }

    fn run_rounds(&mut self, round_count: usize, machine: &LeafMachine) -> Result<()> {
        use Step::*;
        let mut steps = [
            KillHub,
            KillAllHubs,
            PauseHub,
            KillLeaf,
            KillAllLeaves,
            PauseLeaf,
            EmptyDisk,
            OldDisk,
            ReplaceHub,
        ];
        thread::sleep(Duration::from_secs(1));
        for _ in 0..round_count {
            steps.shuffle(&mut self.random);
            steps.iter().try_for_each(|&step| self.inject_fault(step, machine))?;
        }
        Ok(())
    }
}

/// Waits until the history shows convergence, or until P5's limit has passed.
fn wait_for_convergence(session: &Session, records_directory: &Path) -> Result<()> {
    session.set_phase(Phase::Settling);
    let deadline = session.recorder.get_time() + CONVERGENCE_LIMIT + 5000;
    let mut converged_count = 0;
    // A writer's last request may still be in flight at the first poll.
    while converged_count < 3 && session.recorder.get_time() < deadline {
        thread::sleep(Duration::from_secs(1));
        let has_converged =
            check_records(read_records(records_directory)?, 0).convergence_milliseconds.is_some();
        converged_count = if has_converged { converged_count + 1 } else { 0 };
    }
    Ok(())
}

/// Runs the load under faults in a new `directory`, and checks the history in its `records`.
pub fn run_local(options: LocalOptions) -> Result<Report> {
    let directory = &options.leaves.directory;
    let (cluster_directory, records_directory) = (directory.join("cluster"), directory.join("records"));
    ensure!(!cluster_directory.exists(), "{} already holds a run", directory.display());
    fs::create_dir_all(&cluster_directory)?;
    let session = &Session::new(Recorder::create(&records_directory)?, options.seed);
    let cli =
        Cli::new(&options.leaves.binary.canonicalize()?, &cluster_directory.canonicalize()?, "operator");
    let random = session.create_random("faults");
    let mut injector = Injector { session, cli, hubs: Vec::new(), created_hub_count: 0, random };
    let addresses = (0..options.hub_count).map(|_| injector.allocate_hub()).collect::<Result<Vec<_>>>()?;
    let hub_options = addresses.iter().flat_map(|address| ["--hub", address]);
    injector.run_cluster_command(&["init"].into_iter().chain(hub_options).collect::<Vec<_>>())?;
    injector.start_hubs()?;
    injector.wait_until_serving()?;
    let client_config = &cluster_directory.join("client.toml");
    let machine = &LeafMachine::open(session, client_config, options.leaves.clone(), directory)?;
    thread::scope(|scope| {
        let clients = vec![
            scope.spawn(|| machine.run(session)),
            scope.spawn(|| run_api_clients(session, client_config, options.leaves.commits_per_minute)),
        ];
        let outcome = injector.run_rounds(options.round_count, machine);
        let outcome = outcome.and_then(|()| wait_for_convergence(session, &records_directory));
        session.set_phase(Phase::Finished);
        outcome.and(join_threads(clients))
    })?;
    for (index, hub) in injector.hubs.iter().enumerate() {
        verify_disk(&session.recorder, &injector.cli.binary, &hub.name, &injector.get_path(index, "data"))?;
    }
    Ok(check_records(read_records(&records_directory)?, 0))
}
