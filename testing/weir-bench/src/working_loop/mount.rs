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
const IDLE_TREE_COUNT: usize = 3;
/// Prints the kB of private memory of the daemon `$0` and the servers, and of disk in the trees' `.weir`.
const USAGE_SCRIPT: &str = r#"
    for pid in "$0" $(cat */.weir/mount/server.pid); do cat "/proc/$pid/status"; done | awk '/^RssAnon/ { sum += $2 } END { print sum }'
    du -csk */.weir | awk 'END { print $1 }'"#;
/// Counts a rare word in each file. ripgrep exits with 1 if no file has it.
const SEARCH_SCRIPT: &str = "rg --count --include-zero --fixed-strings ZSTD_free . || [ $? = 1 ]";
/// Compiles each C file on `$0` cores.
const COMPILE_SCRIPT: &str = r#"mkdir build; cd build; find ../compiled -name '*.c' | sort | xargs -P "$0" -n 1 cc -c; cd ..; rm -r build"#;
/// The background work of one tree ends before the other is timed.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// How many files each checkout changes: 90% modifications, 5% additions and 5% deletions, drawn uniformly.
    #[arg(long, default_value_t = 4800)]
    changed_file_count: usize,
    /// The same for the last checkout.
    #[arg(long, default_value_t = 44_000)]
    large_changed_file_count: usize,
    /// A directory of C sources, which is committed and then compiled in both trees.
    #[arg(long)]
    compiled_directory: Option<PathBuf>,
    /// Give the trees no .git.
    #[arg(long)]
    no_git: bool,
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
    no_git: bool,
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
    if let Some(source) = &options.compiled_directory {
        run_script(&leaf, r#"cp -r "$0" compiled"#, &source.canonicalize()?)?;
    }
    let mut counts = vec![options.changed_file_count; 2 * options.round_count];
    counts.push(options.large_changed_file_count);
    let commits = create_commits(&weir, &leaf, &tree, &counts, seed)?;
    confine_to_cores(0..options.core_count)?;
    weir.run(&leaf, &["daemon", "start"])?;
    let mut benchmark = Benchmark {
        weir,
        directory,
        leaf,
        tree,
        no_git: options.no_git,
        report: Report::default(),
    };
    let result = benchmark.run_steps(options, &commits);
    let removed = KINDS.iter().rev().try_for_each(|(kind, _)| {
        std::thread::sleep(PAUSE);
        benchmark.remove_tree(kind, &format!("removal after all that, {kind}"))
    });
    benchmark.weir.run(&benchmark.leaf, &["daemon", "stop"])?;
    result.and(removed).map(|()| benchmark.report)
}

/// Returns the output of the shell `script`, whose `$0` is `argument`.
fn run_script(directory: &Path, script: &str, argument: &Path) -> Result<String> {
    let mut command = Command::new("sh");
    let command = command.args(["-ec", script]).arg(argument);
    let output = command.current_dir(directory).output()?;
    ensure!(
        output.status.success(),
        "`{script}` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

impl Benchmark<'_> {
    fn run_steps(&mut self, options: &Options, commits: &[(String, Overlay)]) -> Result<()> {
        let round_count = options.round_count;
        let (first_id, (last_commit, commits)) = (
            &commits[0].0,
            commits[1..].split_last().context("no commit")?,
        );
        self.add_tree(
            "first tree of the leaf, mounted",
            "first",
            first_id,
            KINDS[1].1,
        )?;
        let lines = self.search_tree("first search of the leaf, mounted", "first")?;
        ensure!(
            lines.len() >= options.file_count / 10 * 9,
            "the search skipped files"
        );
        self.measure_idle_trees(&commits[0].0)?;
        self.remove_tree("first", "removal after a search, mounted")?;
        for (kind, arguments) in KINDS.into_iter().rev() {
            self.add_tree(&format!("new tree, {kind}"), kind, first_id, arguments)?;
        }
        rustix::fs::syncfs(fs::File::open(self.directory)?)?;
        for commit in &commits[..round_count] {
            self.check_out("reader's", commit)?;
        }
        self.compare_searches("first search")?;
        self.compare_searches("second search")?;
        for _ in 0..round_count {
            self.evict_mounted_files()?;
            self.compare_searches("search after an eviction from the mount's cache")?;
        }
        for commit in &commits[round_count..] {
            self.check_out("searcher's", commit)?;
            self.compare_searches("search after a checkout")?;
        }
        self.check_out("searcher's large", last_commit)?;
        for _ in 0..round_count {
            self.write_files("build", "a build directory")?;
            for (kind, _) in KINDS
                .iter()
                .filter(|_| options.compiled_directory.is_some())
            {
                let root = self.directory.join(kind);
                self.report.measure(&format!("compile, {kind}"), || {
                    run_script(
                        &root,
                        COMPILE_SCRIPT,
                        Path::new(&options.core_count.to_string()),
                    )
                })?;
            }
        }
        Ok(())
    }

    /// Adds mounted trees at `id`, and reports what each takes beyond what they share.
    fn measure_idle_trees(&mut self, id: &str) -> Result<()> {
        let pid = self.weir.run(&self.leaf, &["status"])?["connection"]["daemon_pid"].to_string();
        let read_usage = |directory: &Path| -> Result<Vec<f64>> {
            std::thread::sleep(2 * PAUSE);
            let output = run_script(directory, USAGE_SCRIPT, Path::new(&pid))?;
            output
                .split_whitespace()
                .map(|text| Ok(text.parse()?))
                .collect()
        };
        let names = Vec::from_iter((0..IDLE_TREE_COUNT).map(|index| format!("idle-{index}")));
        let before = read_usage(self.directory)?;
        for name in &names {
            self.add_tree("new tree, mounted", name, id, KINDS[1].1)?;
            if !self.no_git {
                run_script(&self.directory.join(name), "git status", Path::new("sh"))?;
            }
        }
        let differences = read_usage(self.directory)?.into_iter().zip(before);
        for (resource, (after, before)) in ["memory", "disk"].into_iter().zip(differences) {
            let megabytes = (after - before) / 1e3 / IDLE_TREE_COUNT as f64;
            self.report
                .add_sample(&format!("idle tree's {resource}, MB"), megabytes);
        }
        names
            .iter()
            .try_for_each(|name| self.remove_tree(name, "removal, mounted"))
    }

    fn add_tree(&mut self, step: &str, name: &str, id: &str, options: &[&str]) -> Result<()> {
        let path = format!("../{name}");
        let mut arguments = [&["worktree", "add", &path, id], options].concat();
        arguments.extend(self.no_git.then_some("--no-git"));
        self.report
            .measure(step, || self.weir.run(&self.leaf, &arguments).map(drop))
    }

    fn remove_tree(&mut self, name: &str, step: &str) -> Result<()> {
        let arguments = ["worktree", "remove", &format!("../{name}")];
        self.report
            .measure(step, || self.weir.run(&self.leaf, &arguments).map(drop))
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

    /// Returns the sorted counts of the matching lines of each file in the tree `name`.
    fn search_tree(&mut self, step: &str, name: &str) -> Result<Vec<String>> {
        let root = self.directory.join(name);
        let search = || run_script(&root, SEARCH_SCRIPT, Path::new("sh"));
        let mut lines = Vec::from_iter(
            self.report
                .measure(step, search)?
                .lines()
                .map(str::to_owned),
        );
        lines.sort();
        Ok(lines)
    }

    /// Drops the mounted tree's pages without telling its server, as the kernel does when memory is short.
    fn evict_mounted_files(&self) -> Result<()> {
        let root = self.directory.join(KINDS[1].0);
        for path in run_script(&root, "rg --files", Path::new("sh"))?.lines() {
            let file = fs::File::open(root.join(path))?;
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }

    fn compare_searches(&mut self, step: &str) -> Result<()> {
        let [plain, mounted] =
            KINDS.map(|(kind, _)| self.search_tree(&format!("{step}, {kind}"), kind));
        ensure!(plain? == mounted?, "the trees differ");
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
