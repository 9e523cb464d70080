//! The clients that one machine runs: leaves with agents, or clients of the hubs' HTTP API.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;

use crate::client::{Cli, Hub, load_hubs};
use crate::landing_files::MAIN_BRANCH;
use crate::load::agent::{Agent, Schedule};
use crate::load::api::{Writer, read_archive};
use crate::load::landing::LandingAgent;
use crate::load::token::Tokens;
pub use crate::load::{Phase, Session};
use crate::load::{backup, confined, duplicate, events, tip_checks};
use crate::observer::{Observer, parse_manifest};
use crate::process::Process;
use crate::record::{Event, Expectation, Id, Role};
use crate::sandbox;
use crate::tree::{STORM_PREFIX, Tree, is_mounted_tree};

/// The roles of a machine's leaves, in order. The second takes its feed from the first, as a relay.
const LEAF_ROLES: [Role; 7] = [
    Role::FullLeaf,
    Role::FullLeaf,
    Role::BranchLeaf,
    Role::ShallowLeaf,
    Role::WidenedLeaf,
    Role::MainLeaf,
    Role::MainLeaf,
];
/// The index of the leaf that uses the first as a relay.
pub(crate) const RELAY_CLIENT_INDEX: usize = 1;
const WRITER_COUNT: u64 = 16;
const DEFERRAL_WRITER_COUNT: usize = 2;
/// Every manifest is read from the first hub that lists it, and one in this many from every hub.
const REREAD_INTERVAL: u64 = 16;

/// The leaves of one machine.
#[derive(Clone, clap::Args)]
pub struct LeafOptions {
    /// The `weir` binary
    #[arg(long = "weir")]
    pub binary: PathBuf,
    /// The directory of the leaves and their working trees; existing ones are reused
    #[arg(long)]
    pub directory: PathBuf,
    /// This machine's index among those that run leaves
    #[arg(long, default_value_t = 0)]
    pub machine_index: u64,
    /// The number of machines that run leaves
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    pub machine_count: u64,
    /// The number of leaves on each machine
    #[arg(long, default_value_t = 6)]
    pub leaf_count: u64,
    /// The number of working trees, and so of agents, on each leaf; a full leaf has one more, which lands on main
    #[arg(long, default_value_t = 4)]
    pub worktree_count: u64,
    /// The rate of commits on this machine, apart from storms
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..))]
    pub commits_per_minute: u64,
    /// One commit in this many adds a 5 MiB file
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub large_file_interval: u32,
    /// Make every other working tree a mounted one
    #[arg(long = "mount")]
    pub has_mounted_trees: bool,
    /// Give the added working trees of every other leaf tokens of their own. The client configuration must be in the
    /// cluster's directory
    #[arg(long = "tree-tokens")]
    pub has_tree_tokens: bool,
}

/// The clients of the hubs.
#[derive(Clone, clap::Args)]
pub struct ApiOptions {
    /// The `weir` binary
    #[arg(long = "weir")]
    pub binary: PathBuf,
    /// The directory of the backup, which is created or updated under load
    #[arg(long)]
    pub backup_directory: PathBuf,
    /// The rate of complete check-ins
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..))]
    pub pushes_per_minute: u64,
    /// Once the cluster is finalized, also issue and confine tokens, set a tip check, and pause main
    #[arg(long = "policy")]
    pub has_policy_clients: bool,
}

/// A leaf and its daemon.
pub(crate) struct Leaf {
    pub cli: Cli,
    pub daemon: Mutex<Option<Process>>,
    role: Role,
    /// The first is the leaf's own directory.
    pub worktrees: Vec<PathBuf>,
    /// Whether the others have tokens of their own.
    has_tree_tokens: bool,
    log_path: PathBuf,
}

impl Leaf {
    fn list_token_trees(&self) -> &[PathBuf] {
        if self.has_tree_tokens {
            &self.worktrees[1..]
        } else {
            &[]
        }
    }

    /// Adds the trees with their own tokens that do not exist yet. Only a daemon can do so.
    fn add_token_trees(&self, operator: &Cli, revision: &str) -> Result<()> {
        let trees = self.list_token_trees().iter();
        let directories = Vec::from_iter(trees.filter(|directory| !directory.exists()));
        if directories.is_empty() {
            return Ok(());
        }
        self.cli.run_with_retries(&["daemon", "start"])?;
        let result = directories.into_iter().try_for_each(|directory| {
            sandbox::create_token(operator, directory)?;
            sandbox::add_tree(&self.cli, directory, revision)
        });
        result.and(self.stop_processes())
    }

    /// Kills the daemon if it runs, and starts another.
    pub(crate) fn start_daemon(&self) -> Result<()> {
        let mut daemon = self.daemon.lock();
        *daemon = None;
        self.stop_daemon_of_mounts();
        *daemon = Some(Process::spawn(
            &mut self.cli.build_command(&["daemon", "run"]),
            &self.log_path,
        )?);
        Ok(())
    }

    /// Unmounts the mounted trees and kills the daemon, so that the leaf's directories can be copied or deleted.
    pub(crate) fn stop_processes(&self) -> Result<()> {
        for directory in self.worktrees.iter().filter(|path| is_mounted_tree(path)) {
            let directory = directory.display().to_string();
            self.cli
                .run_with_retries(&["-C", &directory, "worktree", "unmount"])?;
        }
        *self.daemon.lock() = None;
        self.stop_daemon_of_mounts();
        sandbox::unmount_trees(&self.cli, self.list_token_trees())
    }

    /// Stops the daemon that a mounted tree's server starts when the leaf has none.
    fn stop_daemon_of_mounts(&self) {
        if self.has_tree_tokens || self.worktrees.iter().any(|path| is_mounted_tree(path)) {
            let _ = self.cli.run_command(10, &["daemon", "stop"]);
        }
    }
}

/// The leaves of one machine, with their agents.
pub struct LeafMachine {
    pub(crate) leaves: Vec<Leaf>,
    options: LeafOptions,
    hubs: Vec<Hub>,
    pub(crate) root: String,
}

impl LeafMachine {
    /// Clones the leaves that do not exist yet. Their daemons log to `log_directory`.
    pub fn open(
        session: &Session,
        client_config: &Path,
        options: LeafOptions,
        log_directory: &Path,
    ) -> Result<Self> {
        session.recorder.record_event(Event::LeafMachine {
            index: options.machine_index,
            count: options.machine_count,
        });
        let hubs = load_hubs(client_config)?;
        let root = Writer::new(session, &hubs, "root")
            .push_root()
            .context("no hub acknowledged the root")?;
        fs::create_dir_all(&options.directory)?;
        let (binary, directory) = (
            options.binary.canonicalize()?,
            options.directory.canonicalize()?,
        );
        let client_config = client_config.canonicalize()?;
        let operator = Cli::new(&binary, &client_config.with_file_name(""), "operator");
        let client_config = client_config.display().to_string();
        let get_name = |index: u64| format!("leaf-{}-{index}", options.machine_index);
        let (relay, storm_glob) = (
            directory.join(get_name(0)).display().to_string(),
            format!("{STORM_PREFIX}*"),
        );
        let mut leaves = Vec::new();
        for index in 0..options.leaf_count {
            let (name, role) = (
                get_name(index),
                LEAF_ROLES[index as usize % LEAF_ROLES.len()],
            );
            let own_binary = Some(get_leaf_binary(&directory, &name)).filter(|path| path.exists());
            let binary = own_binary.unwrap_or_else(|| binary.clone());
            let cli = Cli::new(&binary, &directory.join(&name), &name);
            let hub =
                &hubs[(options.machine_index * options.leaf_count + index) as usize % hubs.len()];
            let mut arguments = vec![
                "clone",
                &client_config,
                &name,
                "--no-daemon",
                "--hub",
                &hub.name,
            ];
            match role {
                Role::BranchLeaf => arguments.extend(["--branch", &storm_glob, "--rev", &root]),
                Role::ShallowLeaf | Role::WidenedLeaf => {
                    arguments.extend(["--branch", &storm_glob, "--rev", &root, "--depth", "2"])
                }
                Role::MainLeaf => {
                    arguments.extend(["--branch", MAIN_BRANCH, "--rev", &root, "--depth", "1"])
                }
                _ if index as usize == RELAY_CLIENT_INDEX => arguments.extend(["--relay", &relay]),
                _ => {}
            }
            if !cli.directory.exists() {
                Cli::new(&binary, &directory, &name).run_with_retries(&arguments)?;
            }
            let has_tree_tokens = options.has_tree_tokens && index % 2 == 1;
            let mut worktrees = vec![cli.directory.clone()];
            for worktree_index in 1..options.worktree_count + u64::from(role == Role::FullLeaf) {
                let worktree = directory.join(format!("{name}-worktree-{worktree_index}"));
                if !has_tree_tokens && !worktree.exists() {
                    let should_mount = options.has_mounted_trees && worktree_index % 2 == 1;
                    add_worktree(&cli, &worktree, &root, should_mount)?;
                }
                worktrees.push(worktree);
            }
            let log_path = log_directory.join(format!("{name}.log"));
            let leaf = Leaf {
                cli,
                daemon: Mutex::new(None),
                role,
                worktrees,
                has_tree_tokens,
                log_path,
            };
            leaf.add_token_trees(&operator, &root)?;
            leaves.push(leaf);
        }
        Ok(Self {
            leaves,
            options,
            hubs,
            root,
        })
    }

    /// Runs the daemons, observers and agents until the session is finished, and then verifies each store.
    pub fn run(&self, session: &Session) -> Result<()> {
        thread::scope(|scope| {
            let run_leaf = |(index, leaf)| scope.spawn(move || self.run_leaf(session, index, leaf));
            join_threads((0..).zip(&self.leaves).map(run_leaf).collect())
        })
    }

    fn run_leaf(&self, session: &Session, leaf_index: u64, leaf: &Leaf) -> Result<()> {
        // Before the daemon can fetch anything again, the listing shows what survived on the disk.
        let mut observer = Observer::new(session, &leaf.cli, leaf.role);
        observer.poll_node(&mut drop);
        if leaf_index as usize == RELAY_CLIENT_INDEX
            || matches!(leaf.role, Role::BranchLeaf | Role::WidenedLeaf)
        {
            // Without a daemon the leaf is behind, so this first pull has work to do.
            observer.enable_pulls(&leaf.cli);
            observer.poll_node(&mut drop);
        }
        leaf.start_daemon()?;
        (leaf.list_token_trees().iter()).try_for_each(|path| sandbox::wait_until_mounted(path))?;
        let options = &self.options;
        let local_agent_count = options.leaf_count * options.worktree_count;
        let outcome = thread::scope(|scope| {
            scope.spawn(move || observer.run(drop));
            let run_agent = |(worktree_index, directory): (u64, &PathBuf)| {
                let local_index = worktree_index * options.leaf_count + leaf_index;
                let schedule = Schedule {
                    agent_index: local_index * options.machine_count + options.machine_index,
                    agent_count: local_agent_count * options.machine_count,
                    commit_interval: 60_000 * local_agent_count / options.commits_per_minute,
                    large_file_interval: options.large_file_interval,
                };
                let mut cli = Cli {
                    directory: directory.clone(),
                    ..leaf.cli.clone()
                };
                if leaf.list_token_trees().contains(directory) {
                    cli.author = sandbox::get_token_name(directory);
                }
                scope.spawn(move || {
                    if leaf.role == Role::MainLeaf || worktree_index == options.worktree_count {
                        LandingAgent::new(session, cli, &self.hubs, schedule.agent_index)
                            .run(&self.root)
                    } else {
                        Agent::new(session, cli, &self.hubs, &self.root, schedule).run()
                    }
                })
            };
            let outcome = join_threads((0..).zip(&leaf.worktrees).map(run_agent).collect());
            session.recorder.record_event(Event::LoadStopped);
            outcome
        });
        self.read_root_files(session, &leaf.cli);
        leaf.cli.verify_store(&session.recorder, &[]);
        outcome
    }

    /// Reads each file of the root manifest, which finds and repairs any damage to their blobs. A read that finds
    /// damage waits for the repair and ends with exit status 4, so it is repeated once.
    fn read_root_files(&self, session: &Session, cli: &Cli) {
        for (path, (_, content)) in Tree::build_root().0 {
            let read_file =
                || cli.run_recorded_command(&session.recorder, 60, &["cat", &self.root, &path]);
            let document = read_file().or_else(|_| read_file()).unwrap_or_default();
            let actual = document["content"]
                .as_str()
                .map(|text| blake3::hash(text.as_bytes()));
            let expected = Some(blake3::hash(&content));
            session
                .recorder
                .record_response(&cli.node, Expectation::FileContent, expected, actual);
        }
    }
}

/// Returns the binary that the leaf `name` in `directory` uses instead of the machine's, if it exists.
pub(crate) fn get_leaf_binary(directory: &Path, name: &str) -> PathBuf {
    directory.join(format!("{name}.weir"))
}

/// Adds a working tree at `revision`. It has plain files unless `should_mount` is set.
pub(crate) fn add_worktree(
    cli: &Cli,
    directory: &Path,
    revision: &str,
    should_mount: bool,
) -> Result<()> {
    let directory = directory.display().to_string();
    let mut arguments = vec!["worktree", "add", &directory, revision];
    arguments.extend(should_mount.then_some("--mount"));
    cli.run_with_retries(&arguments).map(drop)
}

/// Waits for every thread and returns the first error.
pub(crate) fn join_threads(threads: Vec<thread::ScopedJoinHandle<'_, Result<()>>>) -> Result<()> {
    let join = |thread: thread::ScopedJoinHandle<'_, _>| {
        thread.join().map_err(|_| anyhow!("a client panicked"))?
    };
    threads
        .into_iter()
        .map(join)
        .collect::<Vec<Result<()>>>()
        .into_iter()
        .collect()
}

/// Writes through the HTTP API, and observes every hub that `client_config` comes to name, until the session
/// is finished. It also changes tokens and takes backups, so `client_config` must be in the cluster's directory.
/// A history needs exactly one such client, on a machine that does not fail.
pub fn run_api_clients(
    session: &Session,
    client_config: &Path,
    options: &ApiOptions,
) -> Result<()> {
    let (hubs, client_config) = (&load_hubs(client_config)?, &client_config.canonicalize()?);
    let cluster_directory = client_config
        .parent()
        .context("client_config has no directory")?;
    let operator = &Cli::new(
        &options.binary.canonicalize()?,
        cluster_directory,
        "operator",
    );
    let backup_directory = &std::path::absolute(&options.backup_directory)?;
    let (tokens, issued_tokens) = (&Tokens::new(session), &Tokens::new(session));
    let (listed, read) = (&Mutex::new(HashSet::new()), &Mutex::new(HashSet::new()));
    thread::scope(|scope| {
        let backups = scope
            .spawn(move || backup::run_backups(session, operator, client_config, backup_directory));
        scope.spawn(move || {
            thread::scope(|scope| {
                scope.spawn(move || tokens.run_changes(operator, hubs));
                scope.spawn(move || duplicate::run_duplicates(session, hubs));
                scope.spawn(move || {
                    if options.has_policy_clients && wait_until_finalized(session, hubs) {
                        scope.spawn(move || issued_tokens.run_issued_changes(operator));
                        scope.spawn(move || confined::run_confined_client(session, operator));
                        tip_checks::run_tip_checks(session, operator);
                    }
                });
                let interval = 60_000 * WRITER_COUNT / options.pushes_per_minute;
                for index in 0..WRITER_COUNT {
                    scope.spawn(move || {
                        Writer::new(session, hubs, &format!("api-{index}")).run_pushes(interval)
                    });
                }
                for index in 0..DEFERRAL_WRITER_COUNT {
                    scope.spawn(move || {
                        Writer::new(session, hubs, &format!("deferral-{index}")).run_deferrals()
                    });
                }
            });
            session.recorder.record_event(Event::LoadStopped);
        });
        let subscriber = scope.spawn(move || events::run_subscriber(session, client_config));
        let mut observed = HashSet::new();
        while session.get_phase() != Phase::Finished {
            for hub in load_hubs(client_config).unwrap_or_default() {
                if observed.insert(hub.name.clone()) {
                    for tokens in [tokens, issued_tokens] {
                        let hub = hub.clone();
                        scope.spawn(move || tokens.run_requests(&hub));
                    }
                    scope.spawn(move || observe_hub(session, &hub, listed, read));
                }
            }
            thread::sleep(Duration::from_millis(500));
        }
        join_threads(vec![backups, subscriber])
    })
}

/// Returns false if the load stops first.
fn wait_until_finalized(session: &Session, hubs: &[Hub]) -> bool {
    let is_finalized = |hub: &Hub| {
        hub.get_json("/v1/status")
            .is_ok_and(|status| status["finalized"] == true)
    };
    while session.is_loading() && !hubs.iter().all(is_finalized) {
        thread::sleep(Duration::from_millis(200));
    }
    session.is_loading()
}

fn observe_hub(
    session: &Session,
    hub: &Hub,
    listed: &Mutex<HashSet<Id>>,
    read: &Mutex<HashSet<Id>>,
) {
    let (sender, receiver) = mpsc::channel::<(String, Id)>();
    thread::scope(|scope| {
        scope.spawn(|| {
            for (full_id, id) in receiver
                .into_iter()
                .take_while(|_| session.get_phase() != Phase::Finished)
            {
                let is_due = id.0.is_multiple_of(REREAD_INTERVAL) || !read.lock().contains(&id);
                if is_due && read_archive(session, hub, &full_id, id) {
                    read.lock().insert(id);
                }
            }
        });
        Observer::new(session, hub, Role::Hub).run(move |manifest| {
            match parse_manifest(manifest) {
                Ok((full_id, manifest)) => {
                    let _ = sender.send((full_id, manifest.id));
                    if listed.lock().insert(manifest.id) {
                        session.recorder.record_event(Event::Manifest(manifest));
                    }
                }
                Err(failure) => failure.record_as(
                    &session.recorder,
                    session.recorder.get_time(),
                    &hub.name,
                    "list",
                ),
            }
        });
    });
}
