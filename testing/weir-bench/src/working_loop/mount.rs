//! Compares a plain and a mounted tree of one leaf through the command line: on a checkout, and on the reads, searches
//! and writes that follow it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::checkout::{Overlay, create_commits};
use super::report::Report;
use crate::process::{LocalCluster, Weir, confine_to_cores};
use crate::workload::SourceTree;

/// The name of each tree, and the options that create it.
const KINDS: [(&str, &[&str]); 2] = [("plain", &[]), ("mounted", &["--mount"])];
/// How many of the changed files the receiver of a handoff reads.
const TASK_FILE_COUNT: usize = 25;
const WRITTEN_FILE_COUNT: usize = 10_000;
const WRITTEN_FILE_BYTES: usize = 16 << 10;
/// The background work of one tree ends before the other is timed.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// How many files each checkout changes: 90% modifications, 5% additions and 5% deletions, drawn uniformly.
    #[arg(long, default_value_t = 4500)]
    changed_file_count: usize,
    /// How often each step is timed.
    #[arg(long, default_value_t = 5)]
    round_count: usize,
    #[arg(long, default_value_t = 2)]
    core_count: usize,
}

struct Benchmark<'a> {
    weir: Weir,
    directory: &'a Path,
    leaf: PathBuf,
    tree: SourceTree,
    report: Report,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let (weir, leaf) = (Weir::find()?, directory.join("leaf"));
    let tree = SourceTree::new(seed, options.file_count);
    let cluster = LocalCluster::start(&weir, &directory.join("cluster"), 2)?;
    let config = cluster.get_client_config();
    weir.run(
        directory,
        &[
            "clone",
            &config.to_string_lossy(),
            "leaf",
            "--no-daemon",
            "--no-git",
        ],
    )?;
    drop(cluster);
    fs::write(leaf.join(".gitignore"), "/build/\n/scratch/\n")?;
    let commits = create_commits(
        &weir,
        &leaf,
        &tree,
        options.changed_file_count,
        2 * options.round_count,
        seed,
    )?;
    confine_to_cores(0..options.core_count)?;
    weir.run(&leaf, &["daemon", "start"])?;
    let mut benchmark = Benchmark {
        weir,
        directory,
        leaf,
        tree,
        report: Report::default(),
    };
    let result = benchmark.run_steps(options.round_count, &commits);
    let removed = benchmark.remove_tree("mounted");
    benchmark.weir.run(&benchmark.leaf, &["daemon", "stop"])?;
    result.and(removed).map(|()| benchmark.report)
}

impl Benchmark<'_> {
    fn run_steps(&mut self, round_count: usize, commits: &[(String, Overlay)]) -> Result<()> {
        for _ in 1..round_count {
            self.add_tree(KINDS[1], &commits[0].0)?;
            self.remove_tree(KINDS[1].0)?;
        }
        for kind in KINDS.into_iter().rev() {
            self.add_tree(kind, &commits[0].0)?;
        }
        rustix::fs::syncfs(fs::File::open(self.directory)?)?;
        for commit in &commits[1..=round_count] {
            self.check_out("reader's", commit)?;
        }
        self.compare_searches("first search")?;
        self.compare_searches("second search")?;
        self.compare_searches("third search")?;
        for commit in &commits[round_count + 1..] {
            self.check_out("searcher's", commit)?;
            self.compare_searches("search after a checkout")?;
        }
        for _ in 0..round_count {
            self.write_files("build", "a build directory")?;
        }
        Ok(())
    }

    fn add_tree(&mut self, (kind, options): (&str, &[&str]), id: &str) -> Result<()> {
        let path = format!("../{kind}");
        let arguments = [&["worktree", "add", &path, id], options].concat();
        self.report.measure(&format!("new tree, {kind}"), || {
            self.weir.run(&self.leaf, &arguments).map(drop)
        })
    }

    fn remove_tree(&self, kind: &str) -> Result<()> {
        self.weir
            .run(
                &self.leaf,
                &["worktree", "remove", "--force", &format!("../{kind}")],
            )
            .map(drop)
    }

    fn check_out(&mut self, agent: &str, (id, overlay): &(String, Overlay)) -> Result<()> {
        for (kind, _) in KINDS {
            std::thread::sleep(PAUSE);
            let root = self.directory.join(kind);
            let reply = self
                .report
                .measure(&format!("{agent} checkout, {kind}"), || {
                    self.weir.run(&root, &["checkout", id])
                })?;
            self.report
                .measure(&format!("{agent} task files, {kind}"), || {
                    for (&key, content) in overlay
                        .iter()
                        .step_by(overlay.len().div_ceil(TASK_FILE_COUNT))
                    {
                        let path = root.join(self.tree.get_path(key));
                        ensure!(
                            fs::read(&path).ok() == *content,
                            "{} is wrong",
                            path.display()
                        );
                    }
                    Ok(())
                })?;
            for (stage, microseconds) in reply["timings"].as_object().context("no timings")? {
                if let (Some(stage), Some(microseconds)) =
                    (stage.strip_prefix("tree_"), microseconds.as_f64())
                {
                    self.report.add_sample(
                        &format!("{agent} checkout, {kind}, {stage}"),
                        microseconds / 1e3,
                    );
                }
            }
            let status = self
                .report
                .measure(&format!("{agent} status, {kind}"), || {
                    self.weir.run(&root, &["status"])
                })?;
            ensure!(
                status["changes"] == serde_json::json!([]),
                "the {kind} tree is not clean"
            );
        }
        Ok(())
    }

    /// Counts the matching lines of every file in both trees, which must agree.
    fn compare_searches(&mut self, name: &str) -> Result<()> {
        let mut outputs = Vec::new();
        for (kind, _) in KINDS {
            let mut command = Command::new("grep");
            command
                .args([
                    "-rc",
                    "--exclude-dir=.weir",
                    "--exclude-dir=.git",
                    "--exclude=.git",
                    ";",
                    ".",
                ])
                .current_dir(self.directory.join(kind));
            let output = self
                .report
                .measure(&format!("{name}, {kind}"), || Ok(command.output()?))?;
            ensure!(output.status.success(), "grep failed in the {kind} tree");
            let mut lines =
                Vec::from_iter(String::from_utf8(output.stdout)?.lines().map(str::to_owned));
            lines.sort();
            outputs.push(lines);
        }
        ensure!(outputs[0] == outputs[1], "the trees differ");
        Ok(())
    }

    /// Fills the ignored directory `name` with files, each by its whole path, and deletes it.
    fn write_files(&mut self, name: &str, description: &str) -> Result<()> {
        for (kind, _) in KINDS {
            std::thread::sleep(PAUSE);
            let directory = self.directory.join(kind).join(name);
            self.report
                .measure(&format!("writing {description}, {kind}"), || {
                    fs::create_dir(&directory)?;
                    for index in 0..WRITTEN_FILE_COUNT {
                        fs::write(directory.join(index.to_string()), [1; WRITTEN_FILE_BYTES])?;
                    }
                    Ok(())
                })?;
            self.report
                .measure(&format!("deleting {description}, {kind}"), || {
                    Ok(fs::remove_dir_all(&directory)?)
                })?;
        }
        Ok(())
    }
}
