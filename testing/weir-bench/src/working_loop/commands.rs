//! One agent's working loop, through the CLI. The tools take turns at every step, on the same edits.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::workload::{Change, FileKey, SourceTree, make_random};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::report::Report;
use super::tools::{GitTool, Tool, WeirTool};

/// An agent does not start a command in the instant that the last one ends.
const THINK_TIME: Duration = Duration::from_millis(50);
/// Long enough for every tool to finish its background work after a bulk step.
const SETTLE_TIME: Duration = Duration::from_secs(7);
const COMMIT_FILE_COUNT: usize = 5;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum ToolName {
    Weir,
    Git,
}

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// Truncates the initial files, so that a large tree fits the disk.
    #[arg(long, default_value_t = usize::MAX)]
    max_file_bytes: usize,
    /// How often each small command is timed.
    #[arg(long, default_value_t = 30)]
    round_count: usize,
    /// How often the shallow clone is timed.
    #[arg(long, default_value_t = 3)]
    clone_count: usize,
    /// How many commits of the agent workload each of the two branches has that a checkout switches between.
    #[arg(long, default_value_t = 200)]
    branch_commit_count: usize,
    #[arg(long, value_delimiter = ',', default_value = "weir,git")]
    tools: Vec<ToolName>,
}

/// The files that differ from the initial tree.
type Overlay = BTreeMap<FileKey, Option<Vec<u8>>>;

/// A tool with its two working trees.
struct Setup {
    tool: Box<dyn Tool>,
    writer: PathBuf,
    reader: PathBuf,
}

impl Setup {
    fn measure<T>(
        &self,
        report: &mut Report,
        name: &str,
        operation: impl FnOnce(&dyn Tool) -> Result<T>,
    ) -> Result<T> {
        std::thread::sleep(THINK_TIME);
        report.measure(&format!("{name}, {}", self.tool.name()), || {
            operation(&*self.tool)
        })
    }
}

struct Benchmark<'a> {
    options: &'a Options,
    tree: SourceTree,
    random: ChaCha8Rng,
    /// The content of the last commit.
    overlay: Overlay,
    report: Report,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let mut setups = Vec::new();
    for name in &options.tools {
        let tool: Box<dyn Tool> = match name {
            ToolName::Weir => Box::new(WeirTool::start(directory)?),
            ToolName::Git => Box::new(GitTool::start(directory)?),
        };
        let [writer, reader] =
            ["writer", "reader"].map(|role| directory.join(format!("{}-{role}", tool.name())));
        setups.push(Setup {
            tool,
            writer,
            reader,
        });
    }
    let (tree, random) = (
        SourceTree::new(seed, options.file_count),
        make_random(seed, u64::MAX - 2),
    );
    let mut benchmark = Benchmark {
        options,
        tree,
        random,
        overlay: Overlay::new(),
        report: Report::default(),
    };
    setups
        .iter()
        .try_for_each(|setup| benchmark.measure_first_commit_and_clones(setup))?;
    (0..options.round_count).try_for_each(|_| benchmark.measure_round(&setups))?;
    benchmark.measure_branch_switches(&setups)?;
    for setup in &setups {
        benchmark.check_tree(&setup.reader, &benchmark.overlay)?;
        setup.tool.stop_daemon(&setup.writer)?;
        setup.tool.stop_daemon(&setup.reader)?;
        for _ in 0..options.round_count.min(10) {
            let change_count =
                setup.measure(&mut benchmark.report, "status, no daemon", |tool| {
                    tool.count_changes(&setup.reader)
                })?;
            ensure!(
                change_count == 0,
                "{} reports {change_count} changes in a clean tree",
                setup.tool.name()
            );
        }
    }
    Ok(benchmark.report)
}

impl Benchmark<'_> {
    fn measure_first_commit_and_clones(&mut self, setup: &Setup) -> Result<()> {
        setup.tool.initialize(&setup.writer)?;
        (0..self.options.file_count as u64)
            .into_par_iter()
            .try_for_each(|key| {
                Change([(key, self.get_content(&self.overlay, key))].into())
                    .apply(&self.tree, &setup.writer)
            })?;
        rustix::fs::sync();
        setup.measure(&mut self.report, "first commit", |tool| {
            tool.commit(&setup.writer, &[])
        })?;
        setup.tool.push(&setup.writer)?;
        setup.tool.optimize_server()?;
        // The clones are kept, since ext4 is slow to create files just after others were deleted.
        let roots: Vec<_> = (0..self.options.clone_count)
            .map(|index| setup.reader.with_extension(index.to_string()))
            .collect();
        for root in &roots {
            rustix::fs::sync();
            setup.measure(&mut self.report, "shallow clone", |tool| {
                tool.clone_repository(root, &["--depth", "1"])
            })?;
            self.check_tree(root, &self.overlay)?;
            setup.tool.stop_daemon(root)?;
        }
        rustix::fs::sync();
        setup.measure(&mut self.report, "full clone", |tool| {
            tool.clone_repository(&setup.reader, &[])
        })?;
        std::thread::sleep(SETTLE_TIME);
        setup.tool.count_changes(&setup.reader)?;
        rustix::fs::sync();
        Ok(())
    }

    /// The writer commits and the reader follows. Then each commits, and the reader merges.
    fn measure_round(&mut self, setups: &[Setup]) -> Result<()> {
        let first_change = self.generate_edits(&BTreeSet::new());
        let writer_change = self.generate_edits(&BTreeSet::new());
        let reader_change = self.generate_edits(&writer_change.0.keys().copied().collect());
        let writer_paths: Vec<String> = writer_change
            .0
            .keys()
            .map(|&key| self.tree.get_path(key))
            .collect();
        for setup @ Setup {
            tool,
            writer,
            reader,
        } in setups
        {
            first_change.apply(&self.tree, writer)?;
            let change_count = setup.measure(&mut self.report, "status", |tool| {
                tool.count_changes(writer)
            })?;
            ensure!(
                change_count == COMMIT_FILE_COUNT,
                "{} reports {change_count} changes",
                tool.name()
            );
            // Writing again keeps the commit from profiting from the status.
            first_change.apply(&self.tree, writer)?;
            setup.measure(&mut self.report, "commit", |tool| tool.commit(writer, &[]))?;
            let id = tool.push(writer)?;
            setup.measure(&mut self.report, "pull, checkout", |tool| {
                tool.pull(reader).and_then(|()| tool.check_out(reader, &id))
            })?;
            self.check_files(reader, &first_change.0, first_change.0.keys())?;

            writer_change.apply(&self.tree, writer)?;
            setup.measure(&mut self.report, "named commit", |tool| {
                tool.commit(writer, &writer_paths)
            })?;
            let id = tool.push(writer)?;
            reader_change.apply(&self.tree, reader)?;
            tool.commit(reader, &[])?;
            tool.pull(reader)?;
            setup.measure(&mut self.report, "merge", |tool| tool.merge(reader, &id))?;
            let id = tool.push(reader)?;
            tool.pull(writer)
                .and_then(|()| tool.check_out(writer, &id))?;
            self.check_files(
                writer,
                &self.overlay,
                writer_change.0.keys().chain(reader_change.0.keys()),
            )?;
        }
        Ok(())
    }

    /// Times the checkout of a handoff: from one agent's branch to another's.
    fn measure_branch_switches(&mut self, setups: &[Setup]) -> Result<()> {
        let base_ids = setups
            .iter()
            .map(|setup| setup.tool.push(&setup.writer))
            .collect::<Result<Vec<_>>>()?;
        let mut branches = Vec::new();
        for _ in 0..2 {
            let mut overlay = self.overlay.clone();
            setups
                .iter()
                .zip(&base_ids)
                .try_for_each(|(setup, id)| setup.tool.check_out(&setup.writer, id))?;
            for _ in 0..self.options.branch_commit_count {
                let mut random = make_random(self.random.random(), 0);
                let change = Change::generate(&self.tree, &mut random, |key| {
                    self.get_content(&overlay, key)
                });
                for setup in setups {
                    change.apply(&self.tree, &setup.writer)?;
                    setup.tool.commit(&setup.writer, &[])?;
                }
                overlay.extend(change.0);
            }
            let push_and_pull = |setup: &Setup| {
                setup
                    .tool
                    .push(&setup.writer)
                    .and_then(|id| setup.tool.pull(&setup.reader).map(|()| id))
            };
            branches.push((
                setups
                    .iter()
                    .map(push_and_pull)
                    .collect::<Result<Vec<_>>>()?,
                overlay,
            ));
        }
        let mut keys: BTreeSet<FileKey> = branches
            .iter()
            .flat_map(|(_, overlay)| overlay.keys().copied())
            .collect();
        keys.retain(|key| branches[0].1.get(key) != branches[1].1.get(key));
        let byte_count: usize = keys
            .iter()
            .filter_map(|&key| self.get_content(&branches[0].1, key))
            .map(|content| content.len())
            .sum();
        let name = format!("switch {} files {} MB", keys.len(), byte_count / 1_000_000);
        setups
            .iter()
            .zip(&branches[1].0)
            .try_for_each(|(setup, id)| setup.tool.check_out(&setup.reader, id))?;
        for (ids, overlay) in branches.iter().cycle().take(self.options.round_count) {
            for (setup, id) in setups.iter().zip(ids) {
                setup.measure(&mut self.report, &name, |tool| {
                    tool.check_out(&setup.reader, id)
                })?;
                self.check_files(&setup.reader, overlay, keys.iter())?;
            }
            self.overlay.clone_from(overlay);
        }
        Ok(())
    }

    /// Edits popular files other than `excluded_keys`, and adds the result to the overlay.
    fn generate_edits(&mut self, excluded_keys: &BTreeSet<FileKey>) -> Change {
        let mut change = Change::default();
        while change.0.len() < COMMIT_FILE_COUNT {
            let key = self.tree.choose_popular_key(&mut self.random);
            if let Some(content) = self
                .get_content(&self.overlay, key)
                .filter(|_| !excluded_keys.contains(&key))
            {
                let edited = self.tree.text.edit_text(&mut self.random, &content);
                change
                    .0
                    .extend((edited != content).then_some((key, Some(edited))));
            }
        }
        self.overlay.extend(change.0.clone());
        change
    }

    fn get_content(&self, overlay: &Overlay, key: FileKey) -> Option<Vec<u8>> {
        overlay.get(&key).cloned().unwrap_or_else(|| {
            let mut content =
                (key < self.options.file_count as u64).then(|| self.tree.generate_content(key))?;
            content.truncate(self.options.max_file_bytes);
            Some(content)
        })
    }

    fn check_tree(&self, root: &Path, overlay: &Overlay) -> Result<()> {
        let keys: Vec<FileKey> = (0..self.options.file_count as u64)
            .chain(overlay.keys().copied())
            .collect();
        keys.par_chunks(1024)
            .try_for_each(|keys| self.check_files(root, overlay, keys.iter()))
    }

    fn check_files<'a>(
        &self,
        root: &Path,
        overlay: &Overlay,
        mut keys: impl Iterator<Item = &'a FileKey>,
    ) -> Result<()> {
        keys.try_for_each(|&key| {
            let path = root.join(self.tree.get_path(key));
            ensure!(
                fs::read(&path).ok() == self.get_content(overlay, key),
                "{} has the wrong content",
                path.display()
            );
            Ok(())
        })
    }
}
