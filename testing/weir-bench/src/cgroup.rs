//! Simulated machines: cgroups, below those of this process, that each have some cores and a memory limit.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};

use crate::supervisor::list_mounts;

const PERMISSION_HINT: &str = "run as root or in a delegated cgroup, or pass --no-cgroups";

/// The size of a simulated machine.
#[derive(Args, Clone, Copy, Debug, Serialize)]
pub(crate) struct MachineLimits {
    /// The cores of each agents' machine. The machines get the last cores that this process may use
    #[arg(long, default_value_t = 2)]
    machine_cores: usize,
    /// The memory of each agents' machine, page cache included, in GiB
    #[arg(long, default_value_t = 8)]
    machine_memory_gb: u64,
    /// Confine nothing. The figures are then not comparable with the documented ones
    #[arg(long)]
    no_cgroups: bool,
}

/// The division of the cores between the simulated machines and everything else.
pub(crate) struct Partition {
    /// One for each machine; `None` with `--no-cgroups`.
    pub(crate) cgroups: Vec<Option<Cgroup>>,
    pub(crate) other_cores: Vec<usize>,
}

impl MachineLimits {
    /// Creates a cgroup for each machine, without limits so far. Their names start with that of `run_directory`.
    pub(crate) fn create_partition(
        self,
        run_directory: &Path,
        machine_count: usize,
    ) -> Result<Partition> {
        let mut other_cores = list_allowed_cores()?;
        if self.no_cgroups {
            return Ok(Partition {
                cgroups: vec![None; machine_count],
                other_cores,
            });
        }
        let core_count = machine_count * self.machine_cores;
        ensure!(
            core_count > 0 && core_count < other_cores.len(),
            "{machine_count} machines with --machine-cores {} need {} cores with the hubs, and this process may use {}",
            self.machine_cores,
            core_count + 1,
            other_cores.len()
        );
        let parent = Directories::find_own()?;
        if parent.is_unified {
            parent.enable_controllers().context(PERMISSION_HINT)?;
        }
        let all_cores = other_cores.clone();
        let machine_cores = other_cores.split_off(other_cores.len() - core_count);
        let mut cgroups = Vec::new();
        for (index, cores) in machine_cores.chunks(self.machine_cores).enumerate() {
            let name = format!("{}{index}", get_name_prefix(run_directory));
            let directories = parent.create_child(&name, &all_cores);
            cgroups.push(Some(Cgroup {
                directories: directories.context(PERMISSION_HINT)?,
                cores: cores.to_vec(),
                memory_bytes: self.machine_memory_gb << 30,
            }));
        }
        Ok(Partition {
            cgroups,
            other_cores,
        })
    }
}

/// The cgroup of one simulated machine.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cgroup {
    directories: Directories,
    cores: Vec<usize>,
    memory_bytes: u64,
}

impl Cgroup {
    /// Moves this process, and the processes that it starts from now on, into the cgroup.
    pub(crate) fn add_current_process(&self) -> Result<()> {
        for directory in [&self.directories.cpuset, &self.directories.memory] {
            write_control(directory, "cgroup.procs", std::process::id())?;
        }
        Ok(())
    }

    /// Restricts the cgroup to its cores and its memory, without swap. The kernel evicts any page cache over the limit.
    pub(crate) fn apply_limits(&self) -> Result<()> {
        let Directories {
            cpuset,
            memory,
            is_unified,
        } = &self.directories;
        write_control(cpuset, "cpuset.cpus", format_cores(&self.cores))?;
        let (limit_name, swap_name) = if *is_unified {
            ("memory.max", "memory.swap.max")
        } else {
            ("memory.limit_in_bytes", "memory.swappiness")
        };
        if memory.join(swap_name).exists() {
            write_control(memory, swap_name, 0)?;
        }
        write_control(memory, limit_name, self.memory_bytes)
    }
}

/// A cgroup's directory in the hierarchy of each controller. With cgroup v2 they are equal.
#[derive(Clone, Serialize, Deserialize)]
struct Directories {
    cpuset: PathBuf,
    memory: PathBuf,
    is_unified: bool,
}

impl Directories {
    fn find_own() -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let mounts = list_mounts()?;
        // cgroup v2 has the empty string as its list of controllers.
        let find_directory = |controller: &str| {
            let has_controller = |list: &str| list.split(',').any(|name| name == controller);
            let (_, path) = memberships
                .lines()
                .filter_map(|line| line.split_once(':')?.1.split_once(':'))
                .find(|(controllers, _)| has_controller(controllers))?;
            let mount = mounts.iter().find(|mount| match controller {
                "" => mount.file_system == "cgroup2",
                _ => mount.file_system == "cgroup" && has_controller(&mount.options),
            })?;
            let relative_path = Path::new(path).strip_prefix(&mount.root).ok()?;
            Some(mount.path.join(relative_path))
        };
        if let Some((cpuset, memory)) = find_directory("cpuset").zip(find_directory("memory")) {
            return Ok(Self {
                cpuset,
                memory,
                is_unified: false,
            });
        }
        let directory = find_directory("").context("no cgroup is mounted; pass --no-cgroups")?;
        Ok(Self {
            cpuset: directory.clone(),
            memory: directory,
            is_unified: true,
        })
    }

    /// cgroup v2 enables controllers only below a cgroup without processes, so the worker and its supervisor first
    /// move to a child. That child is removed with the delegated cgroup.
    fn enable_controllers(&self) -> Result<()> {
        let directory = self.memory.join("weir-bench");
        fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        for pid in [std::os::unix::process::parent_id(), std::process::id()] {
            write_control(&directory, "cgroup.procs", pid)?;
        }
        write_control(&self.memory, "cgroup.subtree_control", "+cpuset +memory")
    }

    fn create_child(&self, name: &str, cores: &[usize]) -> Result<Self> {
        let child = Self {
            cpuset: self.cpuset.join(name),
            memory: self.memory.join(name),
            is_unified: self.is_unified,
        };
        for directory in [&child.cpuset, &child.memory] {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        if !self.is_unified {
            let memory_nodes = fs::read_to_string(self.cpuset.join("cpuset.mems"))?;
            write_control(&child.cpuset, "cpuset.mems", memory_nodes)?;
        }
        write_control(&child.cpuset, "cpuset.cpus", format_cores(cores))?;
        Ok(child)
    }
}

/// Removes the cgroups of the run in `run_directory`. They must have no process.
pub(crate) fn remove_cgroups(run_directory: &Path) -> Result<()> {
    let Ok(own) = Directories::find_own() else {
        return Ok(());
    };
    let prefix = get_name_prefix(run_directory);
    let mut parents = vec![own.cpuset.as_path(), own.memory.as_path()];
    parents.extend(own.memory.parent().filter(|_| own.is_unified));
    for parent in parents {
        for index in 0.. {
            let directory = parent.join(format!("{prefix}{index}"));
            if !directory.exists() {
                break;
            }
            fs::remove_dir(&directory)
                .with_context(|| format!("cannot remove {}", directory.display()))?;
        }
    }
    Ok(())
}

/// Returns the cores that the calling thread may use.
pub(crate) fn list_allowed_cores() -> Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok(Vec::from_iter(
        (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)),
    ))
}

fn get_name_prefix(run_directory: &Path) -> String {
    let name = run_directory.file_name().unwrap_or_default();
    format!("{}-machine-", name.to_string_lossy())
}

fn format_cores(cores: &[usize]) -> String {
    Vec::from_iter(cores.iter().map(usize::to_string)).join(",")
}

fn write_control(directory: &Path, name: &str, value: impl ToString) -> Result<()> {
    let (path, value) = (directory.join(name), value.to_string());
    fs::write(&path, &value)
        .with_context(|| format!("cannot write {value:?} to {}", path.display()))
}
