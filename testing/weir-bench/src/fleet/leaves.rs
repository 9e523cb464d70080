//! The leaves and working trees of one machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use weir_node::ClientConfig;

use super::TreeOptions;
use crate::process::Weir;
use crate::statistics::to_milliseconds;

const STATE_FILE_NAME: &str = "leaves.json";
const SETUP_TIMEOUT_SECONDS: &str = "3000";

/// Shapes the leaves. Every machine must use the same values, but for its index.
#[derive(Args, Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeafOptions {
    #[command(flatten)]
    pub(super) tree: TreeOptions,
    /// The agents on each machine, each with a working tree
    #[arg(long, default_value_t = 13)]
    pub(super) agents: usize,
    /// The leaves that a machine's agents share [default: one for each]
    #[arg(long)]
    leaves: Option<usize>,
    /// Put every fourth leaf on the first hub, and spread the rest over the others
    #[arg(long)]
    busy_hub: bool,
    /// Mount the working trees
    #[arg(long)]
    #[serde(default)]
    mount: bool,
    /// Give the working trees no .git
    #[arg(long)]
    #[serde(default)]
    no_git: bool,
    /// The index of this machine among those that run agents
    #[arg(long, default_value_t = 0)]
    pub(super) machine_index: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Leaves {
    pub(super) options: LeafOptions,
    directory: PathBuf,
    hubs: Vec<String>,
    pub(super) clone_durations_ms: Vec<f64>,
}

impl Leaves {
    pub(super) fn new(
        client_config: &Path,
        directory: &Path,
        options: LeafOptions,
    ) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let leaves = Self {
            options,
            clone_durations_ms: Vec::new(),
            directory: directory.canonicalize()?,
            hubs: ClientConfig::load(client_config)?
                .hubs
                .into_iter()
                .map(|hub| hub.name)
                .collect(),
        };
        ensure!(
            (1..=options.agents).contains(&leaves.count_leaves()),
            "--leaves must be from 1 to --agents"
        );
        Ok(leaves)
    }

    /// Opens what [`Self::create`] made.
    pub(super) fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(STATE_FILE_NAME);
        let content = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&content)?)
    }

    /// Clones the leaves, adds the further working trees, and leaves the daemons running.
    pub(super) fn create(&mut self, client_config: &Path) -> Result<()> {
        let weir = Weir::find()?;
        let config = client_config.canonicalize()?.to_string_lossy().into_owned();
        let mut options = Vec::new();
        options.extend(self.options.mount.then_some("--mount"));
        options.extend(self.options.no_git.then_some("--no-git"));
        let run = |directory: &Path, arguments: &[&str]| {
            weir.run(
                directory,
                &[arguments, &options, &["--timeout", SETUP_TIMEOUT_SECONDS]].concat(),
            )
            .map(drop)
        };
        self.clone_durations_ms = (0..self.count_leaves())
            .into_par_iter()
            .map(|index| {
                let root = self.get_root(index).to_string_lossy().into_owned();
                let hub = &self.hubs[self.get_hub_index(self.options.machine_index, index)];
                let start_time = std::time::Instant::now();
                run(
                    &self.directory,
                    &[
                        "clone", &config, &root, "--branch", "main", "--depth", "1", "--hub", hub,
                    ],
                )?;
                Ok(to_milliseconds(start_time.elapsed()))
            })
            .collect::<Result<_>>()?;
        (self.count_leaves()..self.options.agents)
            .into_par_iter()
            .try_for_each(|index| {
                run(
                    &self.get_leaf_root(index),
                    &[
                        "worktree",
                        "add",
                        &self.get_root(index).to_string_lossy(),
                        "main",
                    ],
                )
            })?;
        fs::write(
            self.directory.join(STATE_FILE_NAME),
            serde_json::to_vec(self)?,
        )?;
        // The load must not compete with the write-back of the new working trees.
        Ok(rustix::fs::syncfs(fs::File::open(&self.directory)?)?)
    }

    /// Runs `weir daemon ACTION` in every leaf that exists.
    pub(super) fn control_daemons(&self, action: &str) -> Result<()> {
        let weir = Weir::find()?;
        for root in self.list_leaf_roots().iter().filter(|root| root.exists()) {
            weir.run(
                root,
                &["daemon", action, "--timeout", SETUP_TIMEOUT_SECONDS],
            )?;
        }
        Ok(())
    }

    /// Discards the edits that an earlier run left. All but the last `idle_agent_count` agents also pull, as one that
    /// is at work has lately done, so that their leaves follow `main` from the start of the run.
    pub(super) fn prepare_agents(&self, idle_agent_count: usize) -> Result<()> {
        let weir = Weir::find()?;
        for index in 0..self.options.agents {
            let root = self.get_root(index);
            weir.run(&root, &["checkout", "HEAD", "--force"])?;
            if index + idle_agent_count < self.options.agents {
                weir.run(&root, &["pull"])?;
            }
        }
        Ok(())
    }

    /// Runs `weir worktree ACTION` in every mounted tree that exists.
    pub(super) fn control_mounts(&self, action: &str) -> Result<()> {
        let weir = Weir::find()?;
        for root in self
            .list_mounted_roots()
            .iter()
            .filter(|root| root.exists())
        {
            weir.run(root, &["worktree", action])?;
        }
        Ok(())
    }

    pub(super) fn list_mounted_roots(&self) -> Vec<PathBuf> {
        let count = if self.options.mount {
            self.options.agents
        } else {
            0
        };
        (0..count).map(|index| self.get_root(index)).collect()
    }

    pub(super) fn get_root(&self, agent_index: usize) -> PathBuf {
        self.directory.join(format!("agent-{agent_index}"))
    }

    pub(super) fn get_leaf_root(&self, agent_index: usize) -> PathBuf {
        self.get_root(agent_index % self.count_leaves())
    }

    pub(super) fn list_leaf_roots(&self) -> Vec<PathBuf> {
        (0..self.count_leaves())
            .map(|index| self.get_root(index))
            .collect()
    }

    /// Returns the hub that an agent of any machine prefers.
    pub(super) fn get_hub_index(&self, machine_index: usize, agent_index: usize) -> usize {
        let number = machine_index * self.count_leaves() + agent_index % self.count_leaves();
        if !self.options.busy_hub {
            number % self.hubs.len()
        } else if number.is_multiple_of(4) {
            0
        } else {
            1 + (number - number / 4) % (self.hubs.len() - 1)
        }
    }

    /// Returns the size of each leaf's `.weir` directory.
    pub(super) fn measure_leaf_bytes(&self) -> Vec<u64> {
        let measure = |root: &PathBuf| {
            // A running daemon replaces files meanwhile.
            let entries = walkdir::WalkDir::new(root.join(".weir"))
                .into_iter()
                .flatten();
            entries
                .filter_map(|entry| Some(entry.metadata().ok()?.len()))
                .sum()
        };
        self.list_leaf_roots().iter().map(measure).collect()
    }

    fn count_leaves(&self) -> usize {
        self.options.leaves.unwrap_or(self.options.agents)
    }
}
