//! Compares plain files with the prototype of a mounted tree, on a checkout and on the reads that follow it.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context as _, Result, ensure};
use rand::Rng;
use weir_format::Id;
use weir_worktree::{CheckoutRequest, Context, WorkingTree};

use super::mounted_tree::MountedTree;
use super::report::Report;
use crate::history::repository::{Changes, Repository, make_header};
use crate::process::confine_to_cores;
use crate::statistics::to_milliseconds;
use crate::usage::get_process_cpu_time;
use crate::workload::{SourceTree, make_random};

/// How many of the changed files the receiver of a handoff reads.
const TASK_FILE_COUNT: usize = 20;

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    /// How many files each checkout modifies.
    #[arg(long, default_value_t = 4500)]
    changed_file_count: usize,
    /// How many checkouts are timed without a search of the whole tree, and then with one.
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    #[arg(long, default_value_t = 2)]
    core_count: usize,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let source = SourceTree::new(seed, options.file_count);
    let (repository, mut id) = Repository::create_with_tree(&source)?;
    let history = &repository.history;
    confine_to_cores(0..options.core_count)?;
    let kinds = ["plain", "mounted"];
    fs::create_dir(directory.join("mounted"))?;
    let plain = WorkingTree::create(
        &directory.join("plain"),
        "main",
        weir_worktree::Options::default(),
    )?;
    plain.discard();
    let mut mounted = MountedTree::mount(&directory.join("mounted"), repository.store.clone())
        .context("cannot mount a FUSE file system")?;
    let mut check_out = |kind: &str, id: Id| -> Result<()> {
        if kind == "mounted" {
            return mounted.check_out(history, id);
        }
        plain.checkout(
            Context::new(history, &repository.sink),
            CheckoutRequest {
                id,
                branch: None,
                force: false,
            },
        )?;
        Ok(())
    };

    let mut report = Report::default();
    for kind in kinds {
        measure_step(&mut report, &format!("new tree, {kind}"), || {
            check_out(kind, id)
        })?;
    }
    let mut random = make_random(seed, u64::MAX - 4);
    for (workload, should_search) in [("reader", false), ("searcher", true)] {
        if should_search {
            compare_searches(&mut report, "first search", directory)?;
        }
        for _ in 0..options.round_count {
            let mut changes = Changes::new();
            let mut task_files = Vec::new();
            let tree = history.load_tree(Some(id))?;
            while changes.len() < options.changed_file_count {
                let path = source.get_path(random.random_range(0..options.file_count as u64));
                if changes.contains_key(path.as_bytes()) {
                    continue;
                }
                let mut file = tree
                    .find_file(path.as_bytes())
                    .context("the file is absent")?;
                let content = source
                    .text
                    .edit_text(&mut random, &history.read_blob(file.content.id)?);
                file.content = history.write_content(
                    content.clone().into(),
                    Some(file.content),
                    &repository.sink,
                )?;
                changes.insert(path.clone().into(), Some(file));
                task_files.push((path, content));
            }
            id = repository
                .commit(make_header("main", &[id], 1), Some(id), &changes)?
                .id();
            for kind in kinds {
                measure_step(
                    &mut report,
                    &format!("{workload}'s checkout, {kind}"),
                    || check_out(kind, id),
                )?;
                measure_step(
                    &mut report,
                    &format!("{workload}'s task files, {kind}"),
                    || {
                        for (path, content) in task_files.iter().take(TASK_FILE_COUNT) {
                            ensure!(
                                fs::read(directory.join(kind).join(path))? == *content,
                                "{kind}: {path} is wrong"
                            );
                        }
                        Ok(())
                    },
                )?;
            }
            if should_search {
                compare_searches(&mut report, "search after a checkout", directory)?;
            }
        }
    }
    Ok(report)
}

/// Counts the matching lines of every file in both trees, which must agree.
fn compare_searches(report: &mut Report, name: &str, directory: &Path) -> Result<()> {
    let mut outputs = Vec::new();
    for kind in ["plain", "mounted"] {
        let mut command = Command::new("grep");
        command
            .args(["-rc", "--exclude-dir=.weir", ";", "."])
            .current_dir(directory.join(kind));
        let output = measure_step(report, &format!("{name}, {kind}"), || Ok(command.output()?))?;
        ensure!(output.status.success(), "grep failed in the {kind} tree");
        let mut lines: Vec<String> = String::from_utf8(output.stdout)?
            .lines()
            .map(str::to_owned)
            .collect();
        lines.sort();
        outputs.push(lines);
    }
    ensure!(outputs[0] == outputs[1], "the trees differ");
    Ok(())
}

/// Adds the duration of `step`, and the CPU time of this process, which excludes that of `grep`.
fn measure_step<T>(report: &mut Report, name: &str, step: impl FnOnce() -> Result<T>) -> Result<T> {
    let start_cpu_time = get_process_cpu_time();
    let result = report.measure(name, step)?;
    report.add_sample(
        &format!("{name}, weir's CPU"),
        to_milliseconds(get_process_cpu_time() - start_cpu_time),
    );
    Ok(result)
}
