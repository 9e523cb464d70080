//! The ways to give a file new content, and the ways to make it durable (journal/design/checkout-writes.md).

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::statistics::to_milliseconds;
use crate::workload::{SourceTree, make_random};
use anyhow::Result;
use rustix::fs::{CWD, RenameFlags};

use super::report::Report;

#[derive(clap::Args)]
pub(super) struct Options {
    #[arg(long, default_value_t = 1_000)]
    file_count: usize,
    #[arg(long, default_value_t = 3)]
    round_count: usize,
    /// Unsynced data of another process, such as a build, on the same file system.
    #[arg(long, default_value_t = 200)]
    other_dirty_megabytes: usize,
}

type WriteMethod = fn(&Path, &[u8]) -> io::Result<()>;
type SyncMethod = fn(&[PathBuf]) -> io::Result<()>;

const WRITE_METHODS: [(&str, WriteMethod); 5] = [
    ("in place", overwrite_file),
    ("O_TRUNC", |path, content| fs::write(path, content)),
    ("unlink, create", |path, content| {
        fs::remove_file(path).and_then(|()| fs::write(path, content))
    }),
    ("rename over", |path, content| {
        fs::write(path.with_extension("new"), content)?;
        fs::rename(path.with_extension("new"), path)
    }),
    ("exchange", |path, content| {
        fs::write(path.with_extension("new"), content)?;
        rustix::fs::renameat_with(
            CWD,
            path.with_extension("new"),
            CWD,
            path,
            RenameFlags::EXCHANGE,
        )?;
        fs::remove_file(path.with_extension("new"))
    }),
];

const SYNC_METHODS: [(&str, SyncMethod); 4] = [
    ("no sync, 200 ms", |_| {
        std::thread::sleep(Duration::from_millis(200));
        Ok(())
    }),
    ("syncfs", |paths| {
        Ok(rustix::fs::syncfs(File::open(&paths[0])?)?)
    }),
    ("fsync each", sync_each_file),
    ("write back each, fsync each", |paths| {
        paths
            .iter()
            .try_for_each(|path| write_back_file(&File::open(path)?))?;
        sync_each_file(paths)
    }),
];

fn sync_each_file(paths: &[PathBuf]) -> io::Result<()> {
    paths
        .iter()
        .try_for_each(|path| File::open(path)?.sync_all())
}

/// Writes the data, without a journal commit or a flush of the disk's cache.
fn write_back_file(file: &File) -> io::Result<()> {
    // SAFETY: the descriptor is open for the duration of the call, and no memory is passed.
    let status = unsafe {
        libc::sync_file_range(
            file.as_raw_fd(),
            0,
            0,
            libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        )
    };
    if status == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}

fn overwrite_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let old_length = file.metadata()?.len();
    file.write_all(content)?;
    if old_length > content.len() as u64 {
        file.set_len(content.len() as u64)
    } else {
        Ok(())
    }
}

pub(super) fn run_benchmark(options: &Options, directory: &Path, seed: u64) -> Result<Report> {
    let source = SourceTree::new(seed, options.file_count);
    source.write_files(directory)?;
    let keys = 0..options.file_count as u64;
    let paths: Vec<PathBuf> = keys
        .clone()
        .map(|key| directory.join(source.get_path(key)))
        .collect();
    let mut contents: Vec<Vec<u8>> = keys.map(|key| source.generate_content(key)).collect();
    let mut random = make_random(seed, 0);
    let mut rewrite_files = |write_file: WriteMethod| -> io::Result<f64> {
        for content in &mut contents {
            *content = source.text.edit_text(&mut random, content);
        }
        let start_time = Instant::now();
        paths
            .iter()
            .zip(&contents)
            .try_for_each(|(path, content)| write_file(path, content))?;
        Ok(start_time.elapsed().as_secs_f64() * 1e6 / paths.len() as f64)
    };
    let mut report = Report::default();
    for _ in 0..options.round_count {
        for (name, write_file) in WRITE_METHODS {
            rustix::fs::sync();
            report.add_sample(
                &format!("{name}, old file synced, µs a file"),
                rewrite_files(write_file)?,
            );
            report.add_sample(
                &format!("{name}, old file just written, µs a file"),
                rewrite_files(write_file)?,
            );
        }
        for (name, sync_files) in SYNC_METHODS {
            let log = File::create(directory.join("log"))?;
            log.write_all_at(&[1; 4096], 0)?;
            rustix::fs::sync();
            let other_file = tempfile::tempfile_in(directory)?;
            (0..options.other_dirty_megabytes)
                .try_for_each(|_| (&other_file).write_all(&[1; 1 << 20]))?;
            rewrite_files(overwrite_file)?;
            let is_done = AtomicBool::new(false);
            let log_latencies = std::thread::scope(|scope| {
                let log_writer = scope.spawn(|| measure_log_syncs(&log, &is_done));
                let result = report.measure(name, || Ok(sync_files(&paths)?));
                is_done.store(true, Ordering::Relaxed);
                result.and(log_writer.join().expect("the log writer does not panic"))
            })?;
            for latency in log_latencies {
                report.add_sample(&format!("log fdatasync during {name}"), latency);
            }
        }
    }
    Ok(report)
}

/// Does what a leaf's log does, until `is_done`, and returns each latency in milliseconds.
fn measure_log_syncs(log: &File, is_done: &AtomicBool) -> Result<Vec<f64>> {
    let mut latencies = Vec::new();
    while !is_done.load(Ordering::Relaxed) {
        let start_time = Instant::now();
        log.write_all_at(&[2; 4096], 0)?;
        log.sync_data()?;
        latencies.push(to_milliseconds(start_time.elapsed()));
        std::thread::sleep(Duration::from_millis(2));
    }
    Ok(latencies)
}
