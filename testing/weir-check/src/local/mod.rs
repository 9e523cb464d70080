//! A whole run on one machine: hubs, leaves, load, faults and the check.

mod faults;
mod hubs;
mod leader;
mod leaves;
mod outage;
mod probes;
mod proxy;
mod shared_leaf;
mod upgrade;

use std::fs;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use faults::{InjectFault, Injector, NODE_FAULTS};
use hubs::LocalCluster;
use leader::LEADER_FAULTS;
use leaves::LocalLeaves;
use probes::PROBE_FAULTS;
use shared_leaf::SharedLeaf;
pub use upgrade::{TimeSummary, UpgradeOptions, UpgradeReport, run_upgrade};

use crate::check::{CONVERGENCE_LIMIT, Report, check_records};
use crate::client::Cli;
use crate::disk::verify_disk;
use crate::machine::{ApiOptions, LeafOptions, Phase, Session, join_threads, run_api_clients};
use crate::record::{Recorder, Time, read_records};

/// The parameters of a run on one machine.
#[derive(clap::Args)]
pub struct LocalOptions {
    #[command(flatten)]
    /// The leaves and their load
    pub leaves: LeafOptions,
    /// Add a leaf with sandboxes and mounted trees whose daemon and mounts keep failing. It needs git and bwrap
    #[arg(long = "shared-leaf")]
    pub has_shared_leaf: bool,
    /// The number of hubs
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(3..))]
    pub hub_count: u64,
    /// How many times to inject each kind of fault
    #[arg(long, default_value_t = 5)]
    pub round_count: usize,
    /// How long the load runs before the first fault of a hub or of an ordinary leaf
    #[arg(long, default_value_t = 1)]
    pub warm_up_seconds: u64,
    /// Begin no further fault after this long
    #[arg(long)]
    pub max_fault_seconds: Option<u64>,
    /// The seed of the workload and of the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

fn compute_deadline(session: &Session, seconds: Option<u64>) -> Time {
    seconds.map_or(Time::MAX, |seconds| {
        session
            .recorder
            .get_time()
            .saturating_add(seconds.saturating_mul(1000))
    })
}

/// Waits until the history shows convergence, or until P5's limit has passed.
fn wait_for_convergence(session: &Session, records_directory: &Path) -> Result<()> {
    let deadline = session.recorder.get_time() + CONVERGENCE_LIMIT + 5000;
    let mut converged_count = 0;
    // A writer's last request may still be in flight at the first poll.
    while converged_count < 3 && session.recorder.get_time() < deadline {
        thread::sleep(Duration::from_secs(1));
        let has_converged = check_records(read_records(records_directory)?, 0)
            .convergence_milliseconds
            .is_some();
        converged_count = if has_converged {
            converged_count + 1
        } else {
            0
        };
    }
    Ok(())
}

/// Runs the load under faults in a new `directory`, and checks the history in its `records`.
pub fn run_local(options: LocalOptions) -> Result<Report> {
    let directory = &options.leaves.directory;
    let (cluster_directory, records_directory) =
        (directory.join("cluster"), directory.join("records"));
    ensure!(
        !cluster_directory.exists(),
        "{} already holds a run",
        directory.display()
    );
    fs::create_dir_all(&cluster_directory)?;
    let session = &Session::new(Recorder::create(&records_directory)?, options.seed);
    let deadline = compute_deadline(session, options.max_fault_seconds);
    let cli = Cli::new(
        &options.leaves.binary.canonicalize()?,
        &cluster_directory.canonicalize()?,
        "operator",
    );
    let mut cluster = LocalCluster::start(cli, options.hub_count)?;
    let client_config = &cluster.get_client_config();
    let mut leaves =
        LocalLeaves::start(options.leaves.clone(), client_config.clone(), options.seed)?;
    let api_options = &ApiOptions {
        binary: cluster.cli.binary.clone(),
        backup_directory: directory.join("backup"),
        pushes_per_minute: options.leaves.commits_per_minute,
        has_policy_clients: true,
    };
    let shared_leaf = (options.has_shared_leaf)
        .then(|| SharedLeaf::create(session, &cluster.cli, &leaves.machine.root))
        .transpose()?;
    thread::scope(|scope| {
        let shared_leaf = scope.spawn(|| shared_leaf.map_or(Ok(()), |leaf| leaf.run()));
        let api_clients = scope.spawn(|| run_api_clients(session, client_config, api_options));
        thread::sleep(Duration::from_secs(options.warm_up_seconds));
        let mut run_rounds = |name: &str, fault_lists: &[&[InjectFault]]| {
            let mut injector = Injector {
                session,
                cluster: &mut cluster,
                leaves: &mut leaves,
                random: session.create_random(name),
                deadline,
            };
            fault_lists
                .iter()
                .flat_map(|faults| std::iter::repeat_n(faults, options.round_count))
                .try_for_each(|faults| injector.run_round(faults))
        };
        let outcome = run_rounds("probes", &[PROBE_FAULTS])
            .and_then(|()| run_rounds("faults", &[LEADER_FAULTS, NODE_FAULTS]))
            .and_then(|()| {
                session.set_phase(Phase::Settling);
                leaves.session.set_phase(Phase::Settling);
                wait_for_convergence(session, &records_directory)
            });
        session.set_phase(Phase::Finished);
        outcome
            .and(leaves.stop())
            .and(join_threads(vec![api_clients, shared_leaf]))
    })?;
    verify_hubs(session, &cluster)?;
    Ok(check_records(read_records(&records_directory)?, 0))
}

/// Records the outcome of `weir verify` on each hub.
fn verify_hubs(session: &Session, cluster: &LocalCluster) -> Result<()> {
    for (index, hub) in cluster.hubs.iter().enumerate() {
        let data_directory = cluster.get_path(index, "data");
        verify_disk(
            &session.recorder,
            &cluster.cli.binary,
            &hub.name,
            &data_directory,
            false,
        )?;
    }
    Ok(())
}
