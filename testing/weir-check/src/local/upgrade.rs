//! A run that upgrades hubs and leaves one at a time, takes the hubs back, and then finalizes the upgrade (I18).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::Value;

use super::faults::{InjectFault, Injector, UPGRADE_FAULTS};
use super::hubs::LocalCluster;
use super::leader::LEADER_FAULTS;
use super::leaves::LocalLeaves;
use super::{compute_deadline, verify_hubs, wait_for_convergence};
use crate::check::{CONVERGENCE_LIMIT, Report, check_records};
use crate::client::Cli;
use crate::disk::record_disk;
use crate::load::handoff::{HandoffAgent, TaskTimes};
use crate::machine::{
    ApiOptions, LeafOptions, Phase, Session, add_worktree, get_leaf_binary, join_threads,
    run_api_clients,
};
use crate::record::{Event, Fault, Recorder, Time, read_records};

const HUB_COUNT: usize = 5;
const LEAF_COUNT: u64 = 7;
/// The leaves that are upgraded before the hubs: a relay, one scoped by branch, and one scoped to `main`.
const EARLY_LEAVES: [usize; 3] = [0, 2, 5];
/// The leaves that are upgraded after finalization. The one that no list has stays on the previous release.
const LATE_LEAVES: [usize; 2] = [1, 4];
/// The leaf whose daemon is upgraded while its command line stays, as that of a sandbox does.
const SANDBOX_LEAF: usize = 6;
/// The leaves of each timed agent's writer and reader, and whether the reader's tree may be a mounted one.
const HANDOFFS: [(usize, usize, bool); 4] =
    [(0, 6, true), (5, 1, false), (1, 5, true), (6, 0, false)];
/// The range of the delay between the start of `cluster finalize` and the kill of a hub.
const MAX_FINALIZATION_MILLISECONDS: u64 = 100;
/// The time under load after each step.
const STEP_DURATION: Duration = Duration::from_millis(1000);

/// The parameters of an upgrade.
#[derive(clap::Args)]
pub struct UpgradeOptions {
    /// The `weir` binary of the new release
    #[arg(long = "weir")]
    pub binary: PathBuf,
    /// The `weir` binary of the release before it
    #[arg(long = "previous-weir")]
    pub previous_binary: PathBuf,
    /// A new directory for the cluster, the leaves and the history
    #[arg(long)]
    pub directory: PathBuf,
    /// Make every other working tree a mounted one
    #[arg(long = "mount")]
    pub has_mounted_trees: bool,
    /// Inject faults between the steps, instead of timing agents that tolerate no failure
    #[arg(long = "faults")]
    pub has_faults: bool,
    /// Begin no further fault after this long
    #[arg(long)]
    pub max_fault_seconds: Option<u64>,
    /// The seed of the workload and of the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The result of an upgrade in which no timed command failed.
#[derive(Debug, Serialize)]
pub struct UpgradeReport {
    /// The checked history.
    #[serde(flatten)]
    pub history: Report,
    /// The commands of the previous release that a replaced daemon asked to run again.
    pub interrupted_command_count: u64,
    /// From the start of `commit --push` until `checkout` has returned on another leaf. A run with faults times nothing.
    pub handoffs: Option<TimeSummary>,
    /// The durations of `land`.
    pub landings: Option<TimeSummary>,
}

/// The distribution of one operation's durations.
#[derive(Debug, Serialize)]
#[expect(missing_docs, reason = "the names describe the fields")]
pub struct TimeSummary {
    pub count: usize,
    pub p50_milliseconds: u128,
    pub p99_milliseconds: u128,
    pub max_milliseconds: u128,
}

impl TimeSummary {
    fn new(mut durations: Vec<Duration>) -> Result<Self> {
        ensure!(!durations.is_empty(), "no task was timed");
        durations.sort();
        let get_percentile =
            |percent: usize| durations[(durations.len() - 1) * percent / 100].as_millis();
        Ok(Self {
            count: durations.len(),
            p50_milliseconds: get_percentile(50),
            p99_milliseconds: get_percentile(99),
            max_milliseconds: get_percentile(100),
        })
    }
}

/// A copy of a release's binary, in the run's directory.
struct Installer {
    binary: PathBuf,
    version: String,
}

impl Installer {
    fn new(source: &Path, binary: PathBuf) -> Result<Self> {
        // A descriptor of this process that writes the copy could be inherited, and make its start fail with ETXTBSY.
        let status = Command::new("cp").args([source, &binary]).status()?;
        ensure!(status.success(), "cannot copy {}", source.display());
        let output = Command::new(&binary).arg("--version").output()?;
        let version = String::from_utf8(output.stdout)?
            .trim()
            .replace("weir ", "");
        Ok(Self { binary, version })
    }

    /// Replaces `path` atomically, as a package manager does.
    fn install_at(&self, path: &Path) -> Result<()> {
        let temporary_path = path.with_extension("new");
        fs::hard_link(&self.binary, &temporary_path)?;
        Ok(fs::rename(temporary_path, path)?)
    }
}

struct Upgrade<'a> {
    session: &'a Session,
    cluster: &'a mut LocalCluster,
    leaves: &'a mut LocalLeaves,
    /// The command line that changes tokens and takes backups meanwhile.
    operator: &'a Cli,
    previous: &'a Installer,
    current: &'a Installer,
    /// The faults that are still to come.
    faults: Vec<InjectFault>,
    random: ChaCha8Rng,
    fault_deadline: Time,
}

impl Upgrade<'_> {
    fn run_steps(&mut self) -> Result<()> {
        thread::sleep(STEP_DURATION);
        self.current.install_at(&self.operator.binary)?;
        EARLY_LEAVES
            .into_iter()
            .try_for_each(|index| self.upgrade_leaf(index))?;
        for release in [self.current, self.previous, self.current] {
            for index in 0..HUB_COUNT {
                self.restart_hub(index, release)?;
                self.inject_faults(1)?;
            }
        }
        ensure!(
            self.run_cluster_command("status")?["finalized"] == false,
            "the cluster has finalized itself"
        );
        let operator = self.operator;
        let finalization = thread::scope(|scope| {
            let finalize =
                || operator.run_with_retries(&["cluster", "finalize", "--directory", "."]);
            let finalization = scope.spawn(finalize);
            if !self.faults.is_empty() {
                thread::sleep(Duration::from_millis(
                    self.random.random_range(0..MAX_FINALIZATION_MILLISECONDS),
                ));
                self.run_fault(|injector| injector.kill_hub().map(drop))?;
            }
            finalization
                .join()
                .map_err(|_| anyhow!("the finalization panicked"))?
        })?;
        ensure!(
            finalization["finalized"] == true,
            "the cluster is not finalized"
        );
        thread::sleep(STEP_DURATION);
        self.inject_faults(usize::MAX)?;
        let sandbox_leaf = &self.leaves.machine.leaves[SANDBOX_LEAF].cli;
        let host = Cli {
            binary: self.current.binary.clone(),
            ..sandbox_leaf.clone()
        };
        host.run_with_retries(&["daemon", "start"])?;
        LATE_LEAVES
            .into_iter()
            .try_for_each(|index| self.upgrade_leaf(index))?;
        self.restart_hub(self.cluster.wait_for_leader()?, self.current)?;
        let counts = &self.run_cluster_command("status")?["leaves_by_release"];
        ensure!(
            counts[&self.previous.version].as_u64() >= Some(1)
                && counts[&self.current.version].as_u64() >= Some(LEAF_COUNT - 1),
            "the leaves by release are {counts}"
        );
        // The command line of the previous release does not show the passed tip.
        self.upgrade_leaf(SANDBOX_LEAF)
    }

    /// Injects up to `count` of the remaining faults.
    fn inject_faults(&mut self, count: usize) -> Result<()> {
        let faults = self
            .faults
            .split_off(self.faults.len().saturating_sub(count));
        faults
            .into_iter()
            .try_for_each(|fault| self.run_fault(fault))
    }

    fn run_fault(&mut self, fault: InjectFault) -> Result<()> {
        let mut injector = Injector {
            session: self.session,
            cluster: self.cluster,
            leaves: self.leaves,
            random: ChaCha8Rng::from_rng(&mut self.random),
            deadline: self.fault_deadline,
        };
        injector.run_round(&[fault])?;
        self.run_cluster_command("wait").map(drop)
    }

    /// Replaces the leaf's binary. The next command of any of its agents restarts the daemon.
    fn upgrade_leaf(&self, index: usize) -> Result<()> {
        let cli = &self.leaves.machine.leaves[index].cli;
        self.current.install_at(&cli.binary)?;
        thread::sleep(STEP_DURATION);
        cli.run_with_retries(&["status"])?;
        let pid = fs::read_to_string(cli.directory.join(".weir/daemon.pid"))?;
        let daemon_binary = fs::metadata(format!("/proc/{}/exe", pid.trim()))?;
        ensure!(
            daemon_binary.ino() == fs::metadata(&self.current.binary)?.ino(),
            "the daemon of {} was not replaced",
            cli.node
        );
        Ok(())
    }

    /// Restarts a hub on `release`, as docs/reference/upgrades.md says.
    fn restart_hub(&mut self, index: usize, release: &Installer) -> Result<()> {
        let recorder = &self.session.recorder;
        let name = self.cluster.hubs[index].name.clone();
        recorder.record_event(Event::Fault {
            kind: Fault::Terminate,
            node: Some(name.clone()),
        });
        let process = self.cluster.hubs[index]
            .process
            .take()
            .context("a serving hub has no process")?;
        process
            .terminate(Duration::from_millis(CONVERGENCE_LIMIT))
            .with_context(|| name.clone())?;
        record_disk(recorder, &name, &self.cluster.get_path(index, "data"))?;
        self.cluster.hubs[index].binary.clone_from(&release.binary);
        self.cluster.start_hub(index)?;
        let status = self.run_cluster_command("wait")?;
        ensure!(
            status["hubs"][index]["release"] == release.version,
            "{name} does not run {}: {status}",
            release.version
        );
        recorder.record_event(Event::Fault {
            kind: Fault::Recovery,
            node: None,
        });
        thread::sleep(STEP_DURATION);
        Ok(())
    }

    fn run_cluster_command(&self, name: &str) -> Result<Value> {
        self.operator
            .run_with_retries(&["cluster", name, "--directory", "."])
    }
}

/// Adds the two working trees of each timed agent.
fn create_agents<'a>(
    session: &'a Session,
    leaves: &LocalLeaves,
    options: &UpgradeOptions,
) -> Result<Vec<HandoffAgent<'a>>> {
    let mut agents = Vec::new();
    for (index, (writer_index, reader_index, may_mount)) in HANDOFFS.into_iter().enumerate() {
        let name = format!("timed-{index}");
        let add_tree = |leaf_index: usize, role: &str, should_mount: bool| -> Result<Cli> {
            let cli = &leaves.machine.leaves[leaf_index].cli;
            let directory = cli.directory.with_file_name(format!("{name}-{role}"));
            add_worktree(cli, &directory, &leaves.machine.root, should_mount)?;
            Ok(Cli {
                directory,
                ..cli.clone()
            })
        };
        agents.push(HandoffAgent {
            session,
            writer: add_tree(
                writer_index,
                "writer",
                options.has_mounted_trees && !may_mount,
            )?,
            reader: add_tree(
                reader_index,
                "reader",
                options.has_mounted_trees && may_mount,
            )?,
            name,
            times: TaskTimes::default(),
        });
    }
    Ok(agents)
}

/// Unmounts the timed agents' trees, and stops the daemons that commands have started.
fn stop_detached_processes(directory: &Path, cli: &Cli) -> Result<()> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    for (entry, arguments) in [
        (".weir/mount", ["worktree", "unmount"]),
        (".weir/config.toml", ["daemon", "stop"]),
    ] {
        for path in paths.iter().filter(|path| path.join(entry).exists()) {
            Cli {
                directory: path.clone(),
                ..cli.clone()
            }
            .run_with_retries(&arguments)?;
        }
    }
    Ok(())
}

/// Runs the load and the upgrade in a new `directory`, and checks the history in its `records`.
pub fn run_upgrade(options: UpgradeOptions) -> Result<UpgradeReport> {
    fs::create_dir_all(&options.directory)?;
    let directory = &options.directory.canonicalize()?;
    let (cluster_directory, records_directory) =
        (directory.join("cluster"), directory.join("records"));
    fs::create_dir(&cluster_directory)
        .with_context(|| format!("{} already holds a run", directory.display()))?;
    let previous = &Installer::new(&options.previous_binary, directory.join("previous.weir"))?;
    let current = &Installer::new(&options.binary, directory.join("current.weir"))?;
    ensure!(
        previous.version != current.version,
        "both binaries have the version {}",
        current.version
    );
    let operator = &Cli::new(
        &directory.join("operator.weir"),
        &cluster_directory,
        "operator",
    );
    previous.install_at(&operator.binary)?;
    for index in 0..LEAF_COUNT {
        previous.install_at(&get_leaf_binary(directory, &format!("leaf-0-{index}")))?;
    }

    let session = &Session::new(Recorder::create(&records_directory)?, options.seed);
    let mut cluster = LocalCluster::start(operator.clone(), HUB_COUNT as u64)?;
    let client_config = &cluster.get_client_config();
    let leaf_options = LeafOptions {
        binary: previous.binary.clone(),
        directory: directory.clone(),
        machine_index: 0,
        machine_count: 1,
        leaf_count: LEAF_COUNT,
        worktree_count: 2,
        commits_per_minute: 300,
        large_file_interval: 50,
        has_mounted_trees: options.has_mounted_trees,
        has_tree_tokens: false,
    };
    let api_options = &ApiOptions {
        binary: operator.binary.clone(),
        backup_directory: directory.join("backup"),
        pushes_per_minute: leaf_options.commits_per_minute,
        has_policy_clients: options.has_faults,
    };
    let mut leaves = LocalLeaves::start(leaf_options, client_config.clone(), options.seed)?;
    let outcome = thread::scope(|scope| {
        let api_clients = scope.spawn(|| run_api_clients(session, client_config, api_options));
        let mut run_load = || {
            cluster.wait_for_landings(0)?;
            let (mut agents, mut faults) = (Vec::new(), Vec::new());
            let mut random = session.create_random("faults");
            if options.has_faults {
                faults = [LEADER_FAULTS, UPGRADE_FAULTS].concat();
                faults.shuffle(&mut random);
            } else {
                agents = create_agents(session, &leaves, &options)?;
            }
            let threads =
                Vec::from_iter(agents.into_iter().map(|agent| scope.spawn(|| agent.run())));
            Upgrade {
                session,
                cluster: &mut cluster,
                leaves: &mut leaves,
                operator,
                previous,
                current,
                faults,
                random,
                fault_deadline: compute_deadline(session, options.max_fault_seconds),
            }
            .run_steps()?;
            session.set_phase(Phase::Settling);
            leaves.session.set_phase(Phase::Settling);
            let join = |thread: thread::ScopedJoinHandle<'_, _>| {
                thread.join().map_err(|_| anyhow!("an agent panicked"))?
            };
            let times = threads
                .into_iter()
                .map(join)
                .collect::<Result<Vec<TaskTimes>>>()?;
            wait_for_convergence(session, &records_directory).map(|()| times)
        };
        let outcome: Result<_> = run_load();
        session.set_phase(Phase::Finished);
        let stop_outcome = leaves.stop().and(join_threads(vec![api_clients]));
        outcome.and_then(|times| stop_outcome.map(|()| times))
    });
    let stop_outcome = stop_detached_processes(
        directory,
        &Cli {
            binary: current.binary.clone(),
            ..operator.clone()
        },
    );
    let times = outcome?;
    stop_outcome?;
    verify_hubs(session, &cluster)?;
    let summarize = |get_durations: fn(&TaskTimes) -> &[Duration]| {
        let durations = times.iter().flat_map(get_durations).copied().collect();
        (!options.has_faults)
            .then(|| TimeSummary::new(durations))
            .transpose()
    };
    Ok(UpgradeReport {
        history: check_records(read_records(&records_directory)?, 0),
        interrupted_command_count: times
            .iter()
            .map(|times| times.interrupted_command_count)
            .sum(),
        handoffs: summarize(|times| &times.handoffs)?,
        landings: summarize(|times| &times.landings)?,
    })
}
