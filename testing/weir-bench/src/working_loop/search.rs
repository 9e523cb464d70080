//! Times a search of a plain tree with and without a daemon, and the commands that follow one.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::report::Report;
use crate::process::{LocalCluster, Weir, build_git_command, confine_to_cores, read_output};
use crate::workload::SourceTree;

/// How long an agent thinks between two steps.
const PAUSE: Duration = Duration::from_secs(4);
const CONSECUTIVE_SEARCH_COUNT: usize = 5;

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// How often the daemon is stopped and started.
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    /// The cores of the leaf and its commands.
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let (weir, root) = (Weir::find()?, directory.join("leaf"));
    let cluster = LocalCluster::start(&weir, &directory.join("cluster"), 2)?;
    let config = cluster.get_client_config();
    weir.run(directory, &["clone", &config.to_string_lossy(), "leaf"])?;
    let measure = || {
        SourceTree::new(seed, options.file_count).write_files(&root)?;
        weir.run(&root, &["commit", "-m", "Start", "--push", "--timeout=600"])?;
        list_git_changes(&root)?;
        confine_to_cores(options.cores.iter().copied())?;
        let mut report = Report::default();
        for round in 0..options.round_count {
            run_round(&weir, &root, round, &mut report)?;
        }
        Ok(report)
    };
    let result = measure();
    weir.run(&root, &["daemon", "stop"])?;
    result
}

fn list_git_changes(root: &Path) -> Result<Vec<u8>> {
    read_output(build_git_command(root).args(["status", "--short"]))
}

fn run_round(weir: &Weir, root: &Path, round: usize, report: &mut Report) -> Result<()> {
    let marker = format!("weir-bench round {round}");
    let search = || {
        let output = read_output(
            Command::new("rg")
                .args(["-l", &marker, "."])
                .current_dir(root),
        )?;
        ensure!(output == b"./marker\n", "the search has found other files");
        Ok(())
    };
    let measure_searches = |report: &mut Report, suffix: &str| -> Result<()> {
        std::thread::sleep(PAUSE);
        report.measure(&format!("first search, {suffix}"), search)?;
        (1..CONSECUTIVE_SEARCH_COUNT)
            .try_for_each(|_| report.measure(&format!("further search, {suffix}"), search))
    };
    let measure_edit = |report: &mut Report, suffix: &str| -> Result<()> {
        std::thread::sleep(PAUSE);
        fs::write(root.join("marker"), format!("{marker}, {suffix}\n"))?;
        let changes = report.measure(&format!("git status {suffix}"), || list_git_changes(root))?;
        ensure!(changes.ends_with(b" marker\n"), "git has missed the edit");
        let reply = weir.run(root, &["commit", "-m", "Edit"])?;
        let microseconds = reply["timings"]["tree_detect"].as_f64();
        let microseconds = microseconds.ok_or_else(|| anyhow::anyhow!("no timing in {reply}"))?;
        report.add_sample(&format!("commit's scan {suffix}"), microseconds / 1e3);
        Ok(())
    };
    weir.run(root, &["daemon", "stop"])?;
    rustix::fs::syncfs(fs::File::open(root)?)?;
    weir.run(root, &["daemon", "start"])?;
    weir.run(root, &["status"])?;
    list_git_changes(root)?;
    measure_edit(report, "before a search")?;
    measure_searches(report, "daemon")?;
    measure_edit(report, "after a search")?;
    weir.run(root, &["daemon", "stop"])?;
    measure_searches(report, "no daemon")
}
