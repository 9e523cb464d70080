//! The handoff between full replicas on one machine, through the CLI, by agents that never land.
//!
//! The fleet workload has replaced it. It stays because it is the workload of the commits before protected branches.

mod agent;
mod expectation;
mod fleet;
mod pool;
mod propagation;
mod report;
mod run;

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;

pub(crate) use self::fleet::TreeOptions;
use self::fleet::{Fleet, FleetOptions, push_initial_tree};
use self::report::build_report;
use self::run::{LoadOptions, run_load};
use crate::process::{LocalCluster, Weir};

#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to put the temporary directory; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[command(flatten)]
    fleet: FleetOptions,
    #[command(flatten)]
    load: LoadOptions,
}

/// Runs the load on a temporary cluster, and fails if a checkout is wrong.
pub(crate) fn run(
    Arguments {
        directory,
        fleet,
        load,
    }: Arguments,
) -> Result<()> {
    let weir = Weir::find()?;
    let directory = tempfile::Builder::new()
        .prefix("weir-bench-")
        .tempdir_in(directory)?;
    let cluster = LocalCluster::start(&weir, &directory.path().join("cluster"), fleet.hubs)?;
    let config = cluster.get_client_config();
    push_initial_tree(&weir, &config, directory.path(), &fleet.tree)?;
    let fleet = Fleet::create(&weir, &config, directory.path(), fleet)?;
    // The load must not compete with the write-back of the working trees' creation.
    rustix::fs::syncfs(fs::File::open(directory.path())?)?;
    let record = run_load(&weir, &fleet, &load);
    fleet.stop_daemons(&weir)?;
    let report = build_report(record?);
    println!("{}", serde_json::to_string(&report)?);
    ensure!(report.handoff_ms.count > 0, "the run has no handoff");
    ensure!(
        report.violation_count == 0,
        "the run had {} violations",
        report.violation_count
    );
    Ok(())
}
