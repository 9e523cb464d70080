//! The hardware, the versions and the disk usage that accompany a result.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::process::{Weir, read_output};
use crate::supervisor::list_mounts;
use crate::usage::read_process_field;

/// Describes this machine, the file system of `directory`, and the programs that a run uses, which must all exist.
pub(crate) fn describe_environment(directory: &Path) -> Result<String> {
    let processors = fs::read_to_string("/proc/cpuinfo")?;
    let list_values = |key: &'static str| {
        let lines = processors.lines().filter(move |line| line.starts_with(key));
        lines.filter_map(|line| Some(line.split_once(": ")?.1))
    };
    let mounts = list_mounts()?;
    let mount = mounts
        .iter()
        .filter(|mount| directory.starts_with(&mount.path))
        .max_by_key(|mount| mount.path.as_os_str().len());
    let mut description = format!(
        "{} cores of {}, {} GiB, Linux {}, {}",
        list_values("processor").count(),
        list_values("model name").next().unwrap_or("unknown model"),
        read_process_field(".", "meminfo", "MemTotal:")? >> 20,
        fs::read_to_string("/proc/sys/kernel/osrelease")?.trim(),
        mount.map_or("unknown file system", |mount| &mount.file_system),
    );
    for program in [Weir::find()?.0, "git".into(), "rg".into()] {
        let output = read_output(Command::new(program).arg("--version"))?;
        description += ", ";
        description.extend(String::from_utf8_lossy(&output).lines().next());
    }
    Ok(description)
}

/// Returns the disk space of everything in `directory`. A file with several links counts once.
pub(crate) fn measure_stored_bytes(directory: &Path) -> u64 {
    // A running process may replace files meanwhile.
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let block_counts: HashMap<u64, u64> = entries
        .filter_map(|entry| entry.path().symlink_metadata().ok())
        .map(|metadata| (metadata.ino(), metadata.blocks()))
        .collect();
    512 * block_counts.values().sum::<u64>()
}
