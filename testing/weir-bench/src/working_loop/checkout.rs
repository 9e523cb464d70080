//! Large checkouts through a daemon on few cores, with the background work that they cause.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use weir_format::{Artifact, Kind, Record};
use weir_os::threads::map_on_threads;

use super::report::Report;
use crate::process::{LocalCluster, Weir, confine_to_cores, get_text};
use crate::statistics::to_milliseconds;
use crate::usage::get_process_cpu_time;
use crate::workload::{Change, FileKey, SourceTree, make_random};

/// The daemon has watched the files of a new tree by then.
const WARM_UP_TIME: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// How many files each checkout changes: 90% modifications, 5% additions and 5% deletions, drawn uniformly.
    #[arg(long, default_value_t = 4500)]
    changed_file_count: usize,
    /// How many checkouts a round has, each of another commit.
    #[arg(long, default_value_t = 3)]
    checkout_count: usize,
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    /// How many cores the daemon has.
    #[arg(long, default_value_t = 2)]
    core_count: usize,
    /// How long the background work after each checkout is measured. With 30 it includes the flush.
    #[arg(long, default_value_t = 2)]
    pause_seconds: u64,
    /// Evict the pages of the tree's files before each round, as on a machine whose trees exceed its memory.
    #[arg(long)]
    cold: bool,
    /// The builds of weir to compare. They take turns on one leaf.
    #[arg(long, value_delimiter = ',')]
    executables: Vec<PathBuf>,
}

/// The files that differ from the initial tree.
pub(super) type Overlay = BTreeMap<FileKey, Option<Vec<u8>>>;

/// A leaf with a chain of commits.
struct Benchmark<'a> {
    options: &'a Options,
    root: PathBuf,
    tree: SourceTree,
    /// Each commit's id, and its changes from the initial tree.
    commits: Vec<(String, Overlay)>,
    report: Report,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let mut builds: Vec<Weir> = options.executables.iter().cloned().map(Weir).collect();
    if builds.is_empty() {
        builds.push(Weir::find()?);
    }
    let mut benchmark = Benchmark {
        options,
        root: directory.join("leaf"),
        tree: SourceTree::new(seed, options.file_count),
        commits: Vec::new(),
        report: Report::default(),
    };
    let cluster = LocalCluster::start(&builds[0], &directory.join("cluster"), 2)?;
    builds[0].run(
        directory,
        &[
            "clone",
            &cluster.get_client_config().to_string_lossy(),
            "leaf",
            "--no-daemon",
            "--no-git",
        ],
    )?;
    drop(cluster);
    benchmark.commits = create_commits(
        &builds[0],
        &benchmark.root,
        &benchmark.tree,
        &vec![options.changed_file_count; options.checkout_count],
        seed,
    )?;
    confine_to_cores(0..options.core_count)?;
    for _ in 0..options.round_count {
        for weir in &builds {
            let result = benchmark.run_round(weir);
            weir.run(&benchmark.root, &["daemon", "stop"])?;
            result?;
            benchmark.measure_roofline(&directory.join("roofline"))?;
        }
    }
    Ok(benchmark.report)
}

/// Commits `tree` in `root`, and then `commit_count` changes. Returns each id, with its changes from `tree`.
pub(super) fn create_commits(
    weir: &Weir,
    root: &Path,
    tree: &SourceTree,
    changed_file_counts: &[usize],
    seed: u64,
) -> Result<Vec<(String, Overlay)>> {
    let mut commits = Vec::new();
    let mut random = make_random(seed, u64::MAX - 3);
    let mut overlay = BTreeMap::new();
    tree.write_files(root)?;
    for &count in [0].iter().chain(changed_file_counts) {
        let change = generate_uniform_change(tree, &overlay, count, &mut random);
        change.apply(tree, root)?;
        overlay.extend(change.0);
        let reply = weir.run(root, &["commit", "-m", "Edit", "--branch", "task"])?;
        commits.push((get_text(&reply, "id")?.to_owned(), overlay.clone()));
    }
    Ok(commits)
}

/// Returns a change of `count` files of `tree` with `overlay`: 90% modifications, 5% additions and 5% deletions.
pub(super) fn generate_uniform_change(
    tree: &SourceTree,
    overlay: &Overlay,
    count: usize,
    random: &mut impl rand::Rng,
) -> Change {
    let mut change = Change::default();
    while change.0.len() < count {
        let key = random.random_range(0..tree.get_file_count() as u64);
        let new_key = random.random_range(1 << 32..1 << 44);
        let content = overlay
            .get(&key)
            .cloned()
            .unwrap_or_else(|| Some(tree.generate_content(key)));
        match (random.random_range(0..20), content) {
            (_, None) => continue,
            (0, _) => change.0.insert(key, None),
            (1, _) => change
                .0
                .insert(new_key, Some(tree.generate_content(new_key))),
            (_, Some(content)) => change
                .0
                .insert(key, Some(tree.text.edit_text(random, &content))),
        };
    }
    change
}

impl Benchmark<'_> {
    /// Checks out each commit in order, as an agent does that follows a branch.
    fn run_round(&mut self, weir: &Weir) -> Result<()> {
        weir.run(&self.root, &["checkout", &self.commits[0].0])?;
        if self.options.cold {
            self.evict_pages()?;
        }
        weir.run(&self.root, &["daemon", "start"])?;
        let pid = weir.run(&self.root, &["status"])?["connection"]["daemon_pid"].to_string();
        // A daemon in use has the current manifest in memory.
        weir.run(&self.root, &["diff", "HEAD", "HEAD"])?;
        std::thread::sleep(WARM_UP_TIME);
        let build = weir.0.file_name().unwrap_or_default().display();
        for (id, _) in &self.commits[1..] {
            let before = read_counters(&self.root, &pid)?;
            let reply = self.report.measure(&format!("{build}, command"), || {
                weir.run(&self.root, &["checkout", id])
            })?;
            let after = read_counters(&self.root, &pid)?;
            std::thread::sleep(Duration::from_secs(self.options.pause_seconds));
            let idle = read_counters(&self.root, &pid)?;
            ensure!(
                reply["changed_file_count"] == self.options.changed_file_count,
                "{reply}"
            );
            for stage in [
                "tree_diff",
                "tree_plan",
                "tree_sync",
                "tree_files",
                "tree_index",
            ] {
                let microseconds = reply["timings"][stage].as_f64().context(stage)?;
                self.report
                    .add_sample(&format!("{build}, {stage}"), microseconds / 1e3);
            }
            for (name, value) in after {
                self.report
                    .add_sample(&format!("{build}, {name}"), value - before[name]);
                self.report
                    .add_sample(&format!("{build}, {name} afterwards"), idle[name] - value);
            }
        }
        self.check_files()?;
        ensure!(
            weir.run(&self.root, &["status"])?["changes"] == serde_json::json!([]),
            "the tree is not clean"
        );
        Ok(())
    }

    /// Only decompresses, hashes and overwrites as many files as a checkout changes, below `root`.
    fn measure_roofline(&mut self, root: &Path) -> Result<()> {
        let mut files = Vec::new();
        for (&key, content) in &self.commits[1].1 {
            let old_content = self.tree.generate_content(key);
            let artifact = Artifact::parse(
                Kind::Blob,
                content.as_ref().unwrap_or(&old_content).clone().into(),
            )?;
            Change([(key, Some(old_content))].into()).apply(&self.tree, root)?;
            files.push((
                root.join(self.tree.get_path(key)),
                Record::from_artifact(&artifact),
            ));
        }
        files.sort_by(|left, right| left.0.cmp(&right.0));
        rustix::fs::syncfs(File::open(root)?)?;
        let overwrite_file = |(path, record): &(PathBuf, Record)| -> Result<()> {
            let artifact = record.decode(&[])?;
            let file = File::options().write(true).open(path)?;
            file.write_all_at(artifact.content(), 0)?;
            if file.metadata()?.len() > artifact.content().len() as u64 {
                file.set_len(artifact.content().len() as u64)?;
            }
            Ok(())
        };
        let start_cpu_time = get_process_cpu_time();
        self.report.measure("roofline", || {
            map_on_threads(&files, self.options.core_count, overwrite_file)
        })?;
        self.report.add_sample(
            "roofline, CPU",
            to_milliseconds(get_process_cpu_time() - start_cpu_time),
        );
        Ok(())
    }

    fn iterate_changed_keys(&self) -> impl Iterator<Item = FileKey> {
        self.commits[self.options.checkout_count].1.keys().copied()
    }

    fn evict_pages(&self) -> Result<()> {
        for key in self.iterate_changed_keys() {
            // The current commit has only some of the files.
            if let Ok(file) = File::open(self.root.join(self.tree.get_path(key))) {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    fn check_files(&self) -> Result<()> {
        let (_, overlay) = self.commits.last().context("there is no commit")?;
        for key in self.iterate_changed_keys() {
            let is_initial = key < self.options.file_count as u64;
            let expected = overlay
                .get(&key)
                .cloned()
                .unwrap_or_else(|| is_initial.then(|| self.tree.generate_content(key)));
            let path = self.tree.get_path(key);
            ensure!(
                fs::read(self.root.join(&path)).ok() == expected,
                "{path} is wrong"
            );
        }
        Ok(())
    }
}

/// Returns the CPU time of the process `pid`, and the requests of all processes to the device that holds `root`.
fn read_counters(root: &Path, pid: &str) -> Result<BTreeMap<&'static str, f64>> {
    let read_fields = |path: String| -> Result<Vec<f64>> {
        Ok(fs::read_to_string(path)?
            .split_whitespace()
            .map(|field| field.parse().unwrap_or(0.0))
            .collect())
    };
    let device = root.metadata()?.dev();
    let process = read_fields(format!("/proc/{pid}/stat"))?;
    let mut counters = BTreeMap::from([("daemon CPU", (process[13] + process[14]) * 10.0)]);
    // tmpfs and overlayfs have no device.
    if let Ok(disk) = read_fields(format!(
        "/sys/dev/block/{}:{}/stat",
        rustix::fs::major(device),
        rustix::fs::minor(device)
    )) {
        counters.extend([
            ("read requests", disk[0]),
            ("write requests", disk[4]),
            ("flush requests", disk[15]),
        ]);
    }
    Ok(counters)
}
