//! Times the same commands in trees of one leaf with and without a `.git`, while `main` moves.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::checkout::{Overlay, generate_uniform_change};
use super::report::Report;
use crate::process::{
    LocalCluster, Weir, build_git_command, confine_to_cores, get_text, read_output,
};
use crate::workload::{SourceTree, make_random};

/// The name of each tree, and the options that create it.
const KINDS: [(&str, &[&str]); 4] = [
    ("plain", &[]),
    ("plain-no-git", &["--no-git"]),
    ("mounted", &["--mount"]),
    ("mounted-no-git", &["--mount", "--no-git"]),
];
/// With `--merges`, each commit on `main` changes this file too.
const CONFLICT_PATH: &str = "conflict.txt";
const TASK_FILE_COUNT: usize = 10;
/// The background work of one tree ends before the next is timed.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// How many files each commit on `main` changes.
    #[arg(long, value_delimiter = ',', default_value = "10,4800")]
    changed_file_counts: Vec<usize>,
    /// How long before its checkout a commit of over 100 files lands, in seconds. The leaf packs its blobs meanwhile.
    #[arg(long, default_value_t = 12)]
    landing_age_seconds: u64,
    /// How often each step is timed.
    #[arg(long, default_value_t = 5)]
    round_count: usize,
    /// Also time two merges of each commit on `main` into a task: a clean one, and one with a conflict.
    #[arg(long)]
    merges: bool,
    /// Leave out the trees of plain files.
    #[arg(long)]
    only_mounted: bool,
    /// The cores of the leaf and its commands.
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
}

struct Benchmark<'a> {
    options: &'a Options,
    weir: Weir,
    directory: &'a Path,
    leaf: PathBuf,
    tree: SourceTree,
    report: Report,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let (weir, leaf) = (Weir::find()?, directory.join("leaf"));
    let cluster = LocalCluster::start(&weir, &directory.join("cluster"), 2)?;
    let config = cluster.get_client_config();
    let config = config.to_string_lossy();
    weir.run(
        directory,
        &["clone", &config, "leaf", "--no-daemon", "--no-git"],
    )?;
    let tree = SourceTree::new(seed, options.file_count);
    tree.write_files(&leaf)?;
    weir.run(
        &leaf,
        &["commit", "-m", "Start", "--push", "--timeout", "600"],
    )?;
    confine_to_cores(options.cores.iter().copied())?;
    weir.run(&leaf, &["daemon", "start"])?;
    let mut benchmark = Benchmark {
        options,
        weir,
        directory,
        leaf,
        tree,
        report: Report::default(),
    };
    let result = benchmark.run_steps(seed);
    for name in ["mounted", "mounted-no-git", "new"] {
        let _ = benchmark.remove_tree(name);
    }
    benchmark.weir.run(&benchmark.leaf, &["daemon", "stop"])?;
    result.map(|()| benchmark.report)
}

fn run_git(root: &Path, arguments: &[&str]) -> Result<String> {
    Ok(String::from_utf8(read_output(
        build_git_command(root).args(arguments),
    )?)?)
}

impl Benchmark<'_> {
    fn run_steps(&mut self, seed: u64) -> Result<()> {
        let kinds = &KINDS[if self.options.only_mounted { 2 } else { 0 }..];
        for &(name, options) in kinds {
            let milliseconds = self.add_tree(name, options)?;
            self.report
                .add_sample(&format!("new tree, {name}"), milliseconds);
        }
        rustix::fs::syncfs(fs::File::open(self.directory)?)?;
        for (kind, options) in KINDS[2..].repeat(self.options.round_count.saturating_sub(1)) {
            std::thread::sleep(PAUSE);
            let milliseconds = self.add_tree("new", options)?;
            self.report
                .add_sample(&format!("new tree, {kind}"), milliseconds);
            self.remove_tree("new")?;
        }
        let (mut random, mut overlay) = (make_random(seed, 0), Overlay::new());
        let counts = self
            .options
            .changed_file_counts
            .repeat(self.options.round_count);
        for (round, count) in counts.into_iter().enumerate() {
            let change = generate_uniform_change(&self.tree, &overlay, count, &mut random);
            let message = format!("Landing {round}");
            let base = self.weir.run(
                &self.leaf,
                &[
                    "checkout",
                    "main",
                    "--new-branch",
                    &format!("landing-{round}"),
                ],
            )?;
            change.apply(&self.tree, &self.leaf)?;
            overlay.extend(change.0);
            if self.options.merges {
                fs::write(self.leaf.join(CONFLICT_PATH), &message)?;
            }
            self.weir.run(&self.leaf, &["commit", "-m", &message])?;
            let reply = self.weir.run(&self.leaf, &["land", "-m", &message])?;
            if count > 100 {
                std::thread::sleep(Duration::from_secs(self.options.landing_age_seconds));
            }
            let task = generate_uniform_change(&self.tree, &overlay, TASK_FILE_COUNT, &mut random);
            for &(kind, _) in kinds {
                let branch = format!("{kind}-{round}");
                let arguments = ["checkout", get_text(&reply, "id")?, "--new-branch", &branch];
                self.measure_command(&format!("checkout of {count}"), kind, &arguments, &message)?;
                task.apply(&self.tree, &self.directory.join(kind))?;
                self.measure_command("commit", kind, &["commit", "-m", "Task", "--push"], "Task")?;
                if self.options.merges {
                    let ids = [get_text(&base, "id")?, get_text(&reply, "id")?];
                    self.measure_merges(kind, &branch, ids, count)?;
                }
            }
        }
        Ok(())
    }

    /// Times merges of `landing_id`, which changes `count` files, into two new tasks from `base_id`.
    fn measure_merges(
        &mut self,
        kind: &str,
        branch_prefix: &str,
        [base_id, landing_id]: [&str; 2],
        count: usize,
    ) -> Result<()> {
        let root = self.directory.join(kind);
        let merge_arguments = ["merge", landing_id, "-m", "Merge", "--push"];
        for path in ["task.txt", CONFLICT_PATH] {
            let branch = format!("{branch_prefix}-{path}");
            (self.weir).run(&root, &["checkout", base_id, "--new-branch", &branch])?;
            fs::write(root.join(path), &branch)?;
            self.weir.run(&root, &["commit", "-m", "Task", "--push"])?;
            if path != CONFLICT_PATH {
                let name = format!("merge of {count}");
                self.measure_command(&name, kind, &merge_arguments, "Merge")?;
                continue;
            }
            std::thread::sleep(PAUSE);
            let name = format!("conflicting merge of {count}, {kind}");
            let run_merge = || self.weir.run_unchecked(&root, &merge_arguments);
            let (status, reply) = self.report.measure(&name, run_merge)?;
            ensure!(status == 3, "the {name} exited with {status}: {reply}");
            fs::write(root.join(path), "Resolved")?;
            let name = format!("commit of the resolved merge of {count}");
            self.measure_command(&name, kind, &["commit", "-m", "Merge", "--push"], "Merge")?;
        }
        Ok(())
    }

    /// Returns the milliseconds until git has the tree's objects and index.
    fn add_tree(&self, name: &str, options: &[&str]) -> Result<f64> {
        let (root, start_time) = (self.directory.join(name), std::time::Instant::now());
        let arguments = ["worktree", "add", &format!("../{name}")].map(str::to_owned);
        let arguments = Vec::from_iter(
            arguments
                .iter()
                .map(String::as_str)
                .chain(options.iter().copied()),
        );
        self.weir.run(&self.leaf, &arguments)?;
        // 0.5.0 writes them for the first reader.
        let has_git = fs::read(root.join(".git/HEAD")).is_ok();
        let milliseconds = crate::statistics::to_milliseconds(start_time.elapsed());
        ensure!(
            !has_git || run_git(&root, &["status", "--short"])?.is_empty(),
            "the new tree is not clean"
        );
        Ok(milliseconds)
    }

    fn remove_tree(&self, name: &str) -> Result<()> {
        let arguments = ["worktree", "remove", "--force", &format!("../{name}")];
        self.weir.run(&self.leaf, &arguments).map(drop)
    }

    /// Times a command and the next `git status`. git's `HEAD` must then have `message`.
    fn measure_command(
        &mut self,
        name: &str,
        kind: &str,
        arguments: &[&str],
        message: &str,
    ) -> Result<()> {
        std::thread::sleep(PAUSE);
        let (root, name) = (self.directory.join(kind), format!("{name}, {kind}"));
        let reply = self
            .report
            .measure(&name, || self.weir.run(&root, arguments))?;
        if kind.ends_with("no-git") {
            return Ok(());
        }
        for stage in ["tree_git", "git"] {
            if let Some(microseconds) = reply["timings"][stage].as_f64() {
                self.report
                    .add_sample(&format!("{name}, {stage}"), microseconds / 1e3);
            }
        }
        let status = self.report.measure(&format!("{name}, git status"), || {
            run_git(&root, &["status", "--short"])
        })?;
        ensure!(
            status.is_empty(),
            "git sees changes after the {name}: {status}"
        );
        let subject = run_git(&root, &["log", "-1", "--format=%s"])?;
        ensure!(
            subject.contains(message),
            "git has {subject:?} after the {name}"
        );
        Ok(())
    }
}
