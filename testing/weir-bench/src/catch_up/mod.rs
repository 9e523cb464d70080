//! Times how fast a hub with an empty disk catches up, and what that costs the others' pushes.
//! docs/performance/replication.md has the results.

mod history;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use weir_format::Lane;
use weir_lib::HubClient;
use weir_lib::HubStatus;
use weir_node::{ClientConfig, HubConfig};
use weir_sync::NodeState;

use self::history::{Agent, Shape, push_history};
use crate::process::{LocalCluster, Weir};
use crate::statistics::{summarize_samples, to_milliseconds};
use crate::usage::read_process_field;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const BASELINE_DURATION: Duration = Duration::from_secs(2);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(300);
/// Above the numbers of the agents that write the history.
const FIRST_PROBE_NUMBER: u64 = 1 << 32;

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    shape: Shape,
    /// The size of the history [default: 100,000, or 300 large ones]
    #[arg(long)]
    pushes: Option<usize>,
    #[arg(long, default_value_t = 3)]
    hubs: usize,
    /// Uninterrupted catch-ups. One more follows, which is killed half way
    #[arg(long, default_value_t = 3)]
    repeats: u64,
    /// Where to put the temporary cluster; it must be on a real disk
    #[arg(long, default_value = ".")]
    directory: PathBuf,
}

/// A hub that is killed when dropped.
struct HubProcess(Child);

impl Drop for HubProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Benchmark {
    weir: Weir,
    runtime: Runtime,
    config: ClientConfig,
    /// The configuration of the hub that catches up, which is the last one.
    hub_config_path: PathBuf,
    seed: u64,
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let weir = Weir::find()?;
    let directory = tempfile::Builder::new()
        .prefix("weir-catch-up-")
        .tempdir_in(&arguments.directory)?;
    let cluster = LocalCluster::start(&weir, directory.path(), arguments.hubs)?;
    let benchmark = Benchmark {
        weir,
        runtime: Runtime::new()?,
        config: ClientConfig::load(&cluster.get_client_config())?,
        hub_config_path: cluster
            .get_client_config()
            .with_file_name(format!("hub-{}.toml", arguments.hubs)),
        seed: rand::random(),
    };
    let push_count = arguments.pushes.unwrap_or(arguments.shape.get_push_count());
    benchmark.runtime.block_on(push_history(
        &benchmark.config,
        arguments.shape,
        push_count,
        benchmark.seed,
    ))?;
    println!(
        "{}",
        measure_clone(
            &benchmark.weir,
            &cluster.get_client_config(),
            directory.path()
        )?
    );
    let pid = cluster.run_command(&["status"])?["hubs"][arguments.hubs - 1]["pid"].as_i64();
    let pid = pid.and_then(|pid| rustix::process::Pid::from_raw(pid as i32));
    pid.map(|pid| rustix::process::kill_process(pid, rustix::process::Signal::KILL))
        .transpose()?;
    for run in 0..=arguments.repeats {
        let mut report = benchmark.measure_catch_up(run, run == arguments.repeats)?;
        report["shape"] = json!(arguments.shape);
        println!("{report}");
    }
    Ok(())
}

impl Benchmark {
    fn measure_catch_up(&self, run: u64, is_interrupted: bool) -> Result<Value> {
        let data_directory = HubConfig::load(&self.hub_config_path)?.data_directory;
        remove_directory(&data_directory)?;
        let hub_index = self.config.hubs.len() - 1;
        let (baseline, ()) = self.probe_latency(2 * run, || {
            std::thread::sleep(BASELINE_DURATION);
            Ok(())
        })?;
        let source = self.wait_for_status(0, |_| true)?;
        let (latency, (seconds, status, hub)) = self.probe_latency(2 * run + 1, || {
            let start_time = Instant::now();
            let mut hub = self.spawn_hub()?;
            if is_interrupted {
                self.wait_for_status(hub_index, |status| status.log_bytes >= source.log_bytes / 2)?;
                drop(hub);
                hub = self.spawn_hub()?;
            }
            let status =
                self.wait_for_status(hub_index, |status| status.node.state == NodeState::Serving)?;
            Ok((start_time.elapsed().as_secs_f64(), status, hub))
        })?;
        ensure!(
            status.summary.visible_count >= source.summary.visible_count,
            "the hub served before it had caught up"
        );
        let peak_resident_kilobytes = read_peak_resident_kilobytes(hub.0.id());
        self.wait_for_status(hub_index, |status| {
            self.fetch_status(0)
                .is_some_and(|other| other.summary == status.summary)
        })?;
        let counters = status.node.counters;
        Ok(json!({
            "interrupted": is_interrupted,
            "seconds": (seconds * 100.0).round() / 100.0,
            "log_mb": source.log_bytes / 1_000_000,
            "received_mb": counters.received_bytes / 1_000_000,
            "manifests_per_second": (source.summary.visible_count as f64 / seconds).round(),
            "duplicate_batches": counters.duplicate_batch_count,
            "requested_references": counters.requested_reference_count,
            "peak_rss_mb": peak_resident_kilobytes.map(|kilobytes| kilobytes / 1000),
            "push_ms_before": baseline,
            "push_ms_during": latency,
        }))
    }

    /// Runs `work` while an agent pushes to the first hub, which the catch-up reads from, at a fixed rate.
    /// Returns p50, p99 and max of the acknowledgements, timed from their scheduled starts.
    fn probe_latency<T>(
        &self,
        number: u64,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<([f64; 3], T)> {
        let is_finished = AtomicBool::new(false);
        let probe = async {
            let mut agent = Agent::connect(
                &self.config,
                0,
                Lane::Small,
                self.seed,
                FIRST_PROBE_NUMBER + number,
            )
            .await?;
            let (mut scheduled_time, mut samples) = (Instant::now(), Vec::new());
            while !is_finished.load(Ordering::Relaxed) {
                // Tokio's timer would add up to a millisecond to each sample.
                std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
                agent.push_random_files(1, 2 << 10).await?;
                samples.push(to_milliseconds(scheduled_time.elapsed()));
                scheduled_time += PROBE_INTERVAL;
            }
            anyhow::Ok(summarize_samples(samples))
        };
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| self.runtime.block_on(probe));
            let result = work();
            is_finished.store(true, Ordering::Relaxed);
            let summary = thread.join().expect("the probe does not panic")?;
            Ok((
                [summary.p50, summary.p99, summary.max].map(|value| (value * 10.0).round() / 10.0),
                result?,
            ))
        })
    }

    fn spawn_hub(&self) -> Result<HubProcess> {
        let mut command = Command::new(&self.weir.0);
        Ok(HubProcess(
            command
                .args(["hub", "--config"])
                .arg(&self.hub_config_path)
                .stderr(Stdio::null())
                .spawn()?,
        ))
    }

    fn fetch_status(&self, hub_index: usize) -> Option<HubStatus> {
        let client = HubClient::connect(
            &self.config,
            &self.config.hubs[hub_index].name,
            CATCH_UP_TIMEOUT,
        );
        client.and_then(|client| client.get_status()).ok()
    }

    fn wait_for_status(
        &self,
        hub_index: usize,
        condition: impl Fn(&HubStatus) -> bool,
    ) -> Result<HubStatus> {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        loop {
            match self.fetch_status(hub_index) {
                Some(status) if condition(&status) => return Ok(status),
                status => ensure!(
                    Instant::now() < deadline,
                    "timed out with the status {status:?}"
                ),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Times a full clone, in which a leaf does the same work on one thread.
fn measure_clone(weir: &Weir, client_config: &Path, directory: &Path) -> Result<Value> {
    let start_time = Instant::now();
    weir.run(
        directory,
        &[
            "clone",
            &client_config.to_string_lossy(),
            "leaf",
            "--no-checkout",
            "--no-daemon",
            "--no-git",
        ],
    )?;
    let seconds = start_time.elapsed().as_secs_f64();
    remove_directory(&directory.join("leaf"))?;
    Ok(json!({ "clone_seconds": (seconds * 100.0).round() / 100.0 }))
}

/// Removes `directory`, and waits until the file system has finished with it.
fn remove_directory(directory: &Path) -> Result<()> {
    let lock = weir_node::lock_directory(directory, CATCH_UP_TIMEOUT)?;
    std::fs::remove_dir_all(directory)?;
    Ok(rustix::fs::syncfs(lock)?)
}

fn read_peak_resident_kilobytes(pid: u32) -> Option<u64> {
    read_process_field(pid, "status", "VmHWM:").ok()
}
