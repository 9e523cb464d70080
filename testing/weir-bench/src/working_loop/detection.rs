//! The watcher against the parallel scan, on one tree.

use std::fs;
use std::path::Path;
use std::time::Duration;

use crate::statistics::to_milliseconds;
use crate::usage::get_process_cpu_time;
use crate::workload::{SourceTree, make_random};
use anyhow::{Result, ensure};
use weir_history::MemoryRepository;
use weir_worktree::{CommitRequest, Description, TreeContext, WorkingTree};

use super::report::Report;

/// More than the default limit of 16,384 queued inotify events, at two events a file.
const OVERFLOW_FILE_COUNT: usize = 9_000;

/// The background thread is idle once the process has used no CPU for this long, which exceeds its poll interval.
const IDLE_DURATION: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    #[arg(long, default_value_t = 20)]
    round_count: usize,
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let source = SourceTree::new(seed, options.file_count);
    let paths: Vec<_> = (0..options.file_count as u64)
        .map(|key| directory.join(source.get_path(key)))
        .collect();
    // Finding a change does not depend on file sizes, so the files are tiny.
    for (index, path) in paths.iter().enumerate() {
        fs::create_dir_all(path.parent().expect("the path is below the directory"))?;
        fs::write(path, index.to_string())?;
    }
    let (repository, history) = MemoryRepository::create_with_history();
    let context = TreeContext::new(&history, &*repository);
    let description = Description {
        author: "benchmark",
        message: "Edit",
        time_microseconds: 0,
    };
    let request = CommitRequest::new(description);
    WorkingTree::create(directory, "main", Default::default())?.commit(context, request)?;

    let mut report = Report::default();
    let mut random = make_random(seed, 0);
    let mut version = 0;
    for _ in 0..options.round_count {
        for (mode, background) in [("watcher", true), ("scan", false)] {
            let open_tree = || {
                Ok(WorkingTree::open(
                    directory,
                    weir_worktree::Options {
                        background,
                        ..Default::default()
                    },
                )?)
            };
            let tree = report.measure("open", open_tree)?;
            report.measure(&format!("first status, {mode}"), || {
                Ok(tree.get_status(context)?)
            })?;
            let measure_clean_status = |report: &mut Report, name: &str| {
                let status =
                    report.measure(&format!("{name}, {mode}"), || Ok(tree.get_status(context)?))?;
                ensure!(
                    status.changes.is_empty(),
                    "{name} found {} changes",
                    status.changes.len()
                );
                Ok(())
            };
            measure_clean_status(&mut report, "status before the files are watched")?;
            report.add_sample(
                &format!("CPU to watch the files, {mode}"),
                measure_background_cpu_time(),
            );
            report.measure(&format!("reading every file, {mode}"), || {
                Ok(paths.iter().try_for_each(|path| fs::read(path).map(drop))?)
            })?;
            measure_clean_status(&mut report, "status at once after reading every file")?;
            report.add_sample(
                &format!("CPU to watch them again, {mode}"),
                measure_background_cpu_time(),
            );
            for edit_count in [5, 1_000, OVERFLOW_FILE_COUNT].map(|count| count.min(paths.len())) {
                version += 1;
                for index in rand::seq::index::sample(&mut random, paths.len(), edit_count) {
                    let mut file = fs::File::options().append(true).open(&paths[index])?;
                    std::io::Write::write_all(&mut file, format!(" {version}").as_bytes())?;
                }
                std::thread::sleep(Duration::from_millis(30));
                let name = format!("status after {edit_count} edits, {mode}");
                let status = report.measure(&name, || Ok(tree.get_status(context)?))?;
                ensure!(
                    status.changes.len() == edit_count,
                    "{name} found {} changes",
                    status.changes.len()
                );
                tree.commit(context, request)?;
                tree.get_status(context)?;
                measure_background_cpu_time();
            }
        }
    }
    Ok(report)
}

/// Waits until the process is idle, and returns the CPU time that it used meanwhile, in milliseconds.
fn measure_background_cpu_time() -> f64 {
    let start_cpu_time = get_process_cpu_time();
    loop {
        let previous_cpu_time = get_process_cpu_time();
        std::thread::sleep(IDLE_DURATION);
        if get_process_cpu_time() - previous_cpu_time < IDLE_DURATION / 100 {
            return to_milliseconds(get_process_cpu_time() - start_cpu_time);
        }
    }
}
