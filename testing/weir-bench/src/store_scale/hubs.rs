//! Small pushes and a restart after SIGKILL, on three real hubs that start from one generated store.

use std::fs;
use std::path::Path;
use std::time::Instant;

use crate::process::{LocalCluster, Weir, confine_to_cores, get_text};
use crate::small_push::{SmallPushOptions, run_small_pushes};
use crate::usage::read_anonymous_megabytes;
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use weir_node::ClientConfig;

use super::queries::evict_files;

const HUB_COUNT: usize = 3;

/// Hard-links the files that a hub never writes again, and copies the last two segments.
pub(crate) fn link_store(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    let mut paths = fs::read_dir(source)?
        .map(|entry| Ok(entry?.path()))
        .collect::<Result<Vec<_>>>()?;
    paths.sort();
    let mut remaining_copy_count = 4;
    for path in paths.iter().rev() {
        let target = destination.join(path.file_name().context("a directory entry has a name")?);
        if remaining_copy_count > 0
            && path
                .extension()
                .is_some_and(|text| text == "log" || text == "summary")
        {
            remaining_copy_count -= 1;
            fs::copy(path, target)?;
        } else {
            fs::hard_link(path, target)?;
        }
    }
    Ok(())
}

/// `directory` holds a store, or is empty. It is left unchanged.
pub(crate) fn measure_hubs(
    directory: &Path,
    hub_core_count: usize,
    load: &SmallPushOptions,
) -> Result<Value> {
    let cluster_directory = tempfile::tempdir_in(
        directory
            .parent()
            .context("the store has no parent directory")?,
    )?;
    for number in 1..=HUB_COUNT {
        link_store(
            directory,
            &cluster_directory.path().join(format!("hub-{number}.data")),
        )?;
    }
    rustix::fs::syncfs(fs::File::open(directory)?)?;
    confine_to_cores(0..hub_core_count)?;
    let cluster = LocalCluster::start(&Weir::find()?, cluster_directory.path(), HUB_COUNT)?;
    confine_to_cores(hub_core_count..rustix::thread::CpuSet::MAX_CPU)?;
    let reports = run_small_pushes(&ClientConfig::load(&cluster.get_client_config())?, load)?;
    let to_row = |report: &crate::small_push::SmallPushReport| {
        let latency = &report.acknowledgement_ms;
        json!([
            report.offered_per_second,
            report.acknowledged_per_second,
            latency.p50,
            latency.p99,
            latency.max
        ])
    };
    ensure!(
        reports.iter().all(|report| report.failure_count == 0),
        "a push failed"
    );
    let loaded_rss_mb = read_hub_megabytes(&get_first_hub(&cluster)?)?;
    confine_to_cores(0..hub_core_count)?;
    Ok(json!({
        "offered_acknowledged_p50_p99_max": reports.iter().map(to_row).collect::<Vec<_>>(),
        "loaded_anonymous_rss_mb": loaded_rss_mb,
        "warm_restart": measure_restart(&cluster, false)?,
        "cold_restart": measure_restart(&cluster, true)?,
    }))
}

fn get_first_hub(cluster: &LocalCluster) -> Result<Value> {
    Ok(cluster.run_command(&["status"])?["hubs"][0].take())
}

fn read_hub_megabytes(hub: &Value) -> Result<u64> {
    read_anonymous_megabytes(&hub["pid"])
}

/// A cold restart kills every hub, because pages that one has mapped cannot be evicted.
fn measure_restart(cluster: &LocalCluster, is_cold: bool) -> Result<Value> {
    let status = cluster.run_command(&["status"])?;
    for index in 0..if is_cold { HUB_COUNT } else { 1 } {
        let hub = &status["hubs"][index];
        let pid = hub["pid"]
            .as_i64()
            .and_then(|pid| Pid::from_raw(pid as i32))
            .context("the hub has no pid")?;
        kill_process(pid, Signal::KILL)?;
        let deadline = Instant::now() + std::time::Duration::from_secs(30);
        while cluster.run_command(&["status"])?["hubs"][index]["state"] != "stopped" {
            ensure!(Instant::now() < deadline, "the killed hub has not exited");
        }
        if is_cold {
            evict_files(Path::new(get_text(hub, "data_directory")?))?;
        }
    }
    let start_time = Instant::now();
    let hub = cluster.run_command(&["up"])?["hubs"][0].take();
    let elapsed = start_time.elapsed();
    ensure!(hub["state"] == "serving", "the hub is not serving: {hub}");
    Ok(json!({ "ms": elapsed.as_millis(), "anonymous_rss_mb": read_hub_megabytes(&hub)? }))
}
