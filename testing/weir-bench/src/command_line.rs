//! The fixed cost of a command, with and without a daemon, and what an idle leaf costs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::process::{LocalCluster, Weir, get_text};
use crate::statistics::{summarize_samples, to_milliseconds};
use crate::usage::read_process_field;
use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::{Value, json};

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to create the temporary cluster and leaves
    #[arg(long)]
    directory: PathBuf,
    /// Runs of each command
    #[arg(long, default_value_t = 1000)]
    run_count: usize,
    /// Idle leaves to create
    #[arg(long, default_value_t = 100)]
    leaf_count: usize,
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let weir = Weir::find()?;
    // Daemons exit when this directory is deleted.
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let root = directory.path().canonicalize()?;
    let cluster = LocalCluster::start(&weir, &root.join("cluster"), 3)?;
    let config = cluster.get_client_config().to_string_lossy().into_owned();
    weir.run(&root, &["clone", &config, "agent"])?;
    measure_commands(&weir, &root.join("agent"), arguments.run_count)?;
    measure_idle_leaves(&weir, &root, &config, arguments.leaf_count)
}

fn measure_commands(weir: &Weir, tree: &Path, run_count: usize) -> Result<()> {
    fs::write(tree.join("file"), "first")?;
    let id = get_text(&weir.run(tree, &["commit", "-m", "Start", "--push"])?, "id")?.to_owned();
    let mut edit_count = 0;
    let mut measure =
        |label: &str, program: &Path, arguments: &[&str], run_count: usize| -> Result<()> {
            let mut durations = Vec::new();
            for _ in 0..run_count {
                if arguments.first() == Some(&"commit") {
                    edit_count += 1;
                    fs::write(tree.join("file"), edit_count.to_string())?;
                }
                let mut command = Command::new(program);
                command
                    .args(arguments)
                    .current_dir(tree)
                    .stdout(Stdio::null());
                let start_time = Instant::now();
                ensure!(command.status()?.success(), "{command:?} failed");
                durations.push(start_time.elapsed());
            }
            println!("{}", summarize(label, durations));
            Ok(())
        };
    measure("/bin/true", Path::new("/bin/true"), &[], run_count)?;
    measure("--version", &weir.0, &["--version"], run_count)?;
    for (mode, run_count) in [("daemon", run_count), ("no daemon", run_count.div_ceil(10))] {
        measure(&format!("wait, {mode}"), &weir.0, &["wait", &id], run_count)?;
        measure(&format!("status, {mode}"), &weir.0, &["status"], run_count)?;
        measure(
            &format!("commit, {mode}"),
            &weir.0,
            &["commit", "-m", "Edit"],
            run_count,
        )?;
        measure(
            &format!("commit --push, {mode}"),
            &weir.0,
            &["commit", "-m", "Edit", "--push"],
            run_count,
        )?;
        weir.run(tree, &["daemon", "stop"])?;
    }
    Ok(())
}

fn summarize(label: &str, durations: Vec<Duration>) -> Value {
    json!({ "command": label, "milliseconds": summarize_samples(durations.into_iter().map(to_milliseconds)) })
}

/// Reports the largest value over the leaves, each of which holds the commits of [`measure_commands`].
fn measure_idle_leaves(weir: &Weir, root: &Path, config: &str, leaf_count: usize) -> Result<()> {
    const IDLE_DURATION: Duration = Duration::from_secs(10);
    let (mut durations, mut pids) = (Vec::new(), Vec::new());
    for index in 0..leaf_count {
        let name = format!("leaf-{index}");
        let start_time = Instant::now();
        weir.run(root, &["clone", config, &name, "--no-checkout"])?;
        durations.push(start_time.elapsed());
        pids.push(
            weir.run(&root.join(name), &["daemon", "start"])?["pid"]
                .as_u64()
                .context("no pid")?,
        );
    }
    println!("{}", summarize("clone --no-checkout", durations));
    let sum_cpu_nanoseconds = || {
        pids.iter()
            .map(|pid| read_cpu_nanoseconds(*pid))
            .sum::<Result<u64>>()
    };
    // Let the threads of the clone expire.
    std::thread::sleep(IDLE_DURATION * 2);
    let initial_nanoseconds = sum_cpu_nanoseconds()?;
    std::thread::sleep(IDLE_DURATION);
    let cpu_seconds = sum_cpu_nanoseconds()?.saturating_sub(initial_nanoseconds) as f64 / 1e9;
    let find_largest = |file: &str, key: &str| {
        pids.iter().try_fold(0, |largest, pid| {
            read_process_field(*pid, file, key).map(|value| value.max(largest))
        })
    };
    let report = json!({
        "rss_kib": find_largest("status", "VmRSS:")?,
        "anonymous_kib": find_largest("status", "RssAnon:")?,
        "pss_kib": find_largest("smaps_rollup", "Pss:")?,
        "thread_count": find_largest("status", "Threads:")?,
        "mean_cpu_percent": 100.0 * cpu_seconds / IDLE_DURATION.as_secs_f64() / leaf_count as f64,
    });
    println!("{report}");
    Ok(())
}

fn read_cpu_nanoseconds(pid: u64) -> Result<u64> {
    let threads = fs::read_dir(format!("/proc/{pid}/task"))?;
    threads
        .map(|thread| {
            read_process_field(
                pid,
                &format!("task/{}/schedstat", thread?.file_name().display()),
                "",
            )
        })
        .sum()
}
