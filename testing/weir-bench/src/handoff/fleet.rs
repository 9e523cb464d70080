//! The leaves of one machine.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::process::{Weir, get_text};
use crate::workload::SourceTree;

const FLEET_FILE_NAME: &str = "fleet.json";
const SETUP_TIMEOUT: [&str; 2] = ["--timeout", "3000"];
/// P5's bound.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Selects the source tree. Every machine must use the same values.
#[derive(Args, Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TreeOptions {
    /// The number of files in the tree
    #[arg(long, default_value_t = 60_000)]
    pub files: usize,
    /// The seed of the tree
    #[arg(long, default_value_t = 1)]
    pub tree_seed: u64,
}

impl TreeOptions {
    /// Describes the selected tree.
    pub(crate) fn build_tree(&self) -> SourceTree {
        SourceTree::new(self.tree_seed, self.files)
    }
}

/// How the agents of one machine get the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub(crate) enum Topology {
    /// Every leaf follows a hub
    Direct,
    /// The last leaf follows a hub, and the others follow that leaf
    Relay,
    /// There is one leaf, and the agents have worktrees of it
    Worktrees,
}

/// Shapes the leaves of one machine.
#[derive(Args, Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FleetOptions {
    #[command(flatten)]
    pub tree: TreeOptions,
    /// The number of hubs, which are named hub-1, hub-2 and so on
    #[arg(long, default_value_t = 12)]
    pub hubs: usize,
    /// The number of leaves on this machine
    #[arg(long, default_value_t = 100)]
    pub leaves: usize,
    /// How many of the leaves have a working tree and an agent; the others only follow the feed
    #[arg(long, default_value_t = 24)]
    pub agents: usize,
    #[arg(long, value_enum, default_value_t = Topology::Direct)]
    pub topology: Topology,
    /// The index of this machine among those that run agents
    #[arg(long, default_value_t = 0)]
    pub machine_index: usize,
}

/// Prepared leaves in one directory.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fleet {
    pub options: FleetOptions,
    pub directory: PathBuf,
    /// The check-in of the initial tree.
    pub initial_id: String,
}

/// Commits the initial tree on `main` of an empty cluster from a temporary leaf in `directory`.
pub(crate) fn push_initial_tree(
    weir: &Weir,
    client_config: &Path,
    directory: &Path,
    tree: &TreeOptions,
) -> Result<()> {
    fs::create_dir_all(directory)?;
    let root = tempfile::tempdir_in(directory.canonicalize()?)?;
    weir.run(
        root.path(),
        &[
            "clone",
            &client_config.canonicalize()?.to_string_lossy(),
            ".",
        ],
    )?;
    tree.build_tree().write_files(root.path())?;
    weir.run(
        root.path(),
        &[
            &["commit", "--push", "-m", "Add the initial tree"][..],
            &SETUP_TIMEOUT,
        ]
        .concat(),
    )?;
    weir.run(root.path(), &["daemon", "stop"]).map(drop)
}

impl Fleet {
    /// Clones the leaves into `directory`, and leaves their daemons running.
    pub(crate) fn create(
        weir: &Weir,
        client_config: &Path,
        directory: &Path,
        options: FleetOptions,
    ) -> Result<Self> {
        ensure!(
            (2..=options.leaves).contains(&options.agents),
            "--agents must be from 2 to --leaves"
        );
        ensure!(options.hubs >= 2, "--hubs must be at least 2");
        fs::create_dir_all(directory)?;
        let client_config = client_config.canonicalize()?;
        let mut fleet = Self {
            options,
            directory: directory.canonicalize()?,
            initial_id: String::new(),
        };
        let first_index = fleet.get_leaf_indices().end - 1;
        fleet.clone_leaf(weir, &client_config, first_index)?;
        let initial = weir.run(
            &fleet.get_root(first_index),
            &["log", "main", "--limit", "1"],
        )?;
        fleet.initial_id = get_text(&initial["manifests"][0], "id")?.to_owned();
        if fleet.options.topology == Topology::Worktrees {
            (1..fleet.options.agents)
                .into_par_iter()
                .try_for_each(|index| {
                    let root = fleet.get_root(index);
                    weir.run(
                        &fleet.get_root(0),
                        &["worktree", "add", &root.to_string_lossy(), "main"],
                    )
                    .map(drop)
                })?;
        }
        (0..first_index)
            .into_par_iter()
            .try_for_each(|index| fleet.clone_leaf(weir, &client_config, index))?;
        fs::write(directory.join(FLEET_FILE_NAME), serde_json::to_vec(&fleet)?)?;
        Ok(fleet)
    }

    /// Opens what [`Fleet::create`] made.
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(FLEET_FILE_NAME);
        Ok(serde_json::from_slice(&fs::read(&path).with_context(
            || format!("cannot read {}", path.display()),
        )?)?)
    }

    fn clone_leaf(&self, weir: &Weir, client_config: &Path, index: usize) -> Result<()> {
        let relay_index = self.get_leaf_indices().end - 1;
        let mut arguments = vec![
            "clone".into(),
            client_config.into(),
            self.get_root(index).into_os_string(),
        ];
        arguments.extend([
            "--hub".into(),
            format!("hub-{}", self.get_hub_index(index) + 1).into(),
        ]);
        arguments.extend(SETUP_TIMEOUT.map(Into::into));
        if index >= self.options.agents {
            arguments.push("--no-checkout".into());
        }
        if self.options.topology == Topology::Relay && index != relay_index {
            arguments.extend(["--relay".into(), self.get_root(relay_index).into()]);
        }
        weir.run(&self.directory, &arguments).map(drop)
    }

    fn get_leaf_indices(&self) -> std::ops::Range<usize> {
        0..if self.options.topology == Topology::Worktrees {
            1
        } else {
            self.options.leaves
        }
    }

    /// Returns the working tree of the leaf or agent at `index`.
    pub(crate) fn get_root(&self, index: usize) -> PathBuf {
        self.directory.join(format!("leaf-{index}"))
    }

    /// Returns the directory of the leaf that the agent at `index` uses.
    pub(crate) fn get_leaf_root(&self, index: usize) -> PathBuf {
        self.get_root(index % self.get_leaf_indices().len())
    }

    /// Returns the index of the hub that the leaf or agent at `index` prefers.
    pub(crate) fn get_hub_index(&self, index: usize) -> usize {
        (self.options.machine_index + index % self.get_leaf_indices().len()) % self.options.hubs
    }

    /// Runs `weir daemon ACTION` in every leaf, the relay first.
    pub(crate) fn control_daemons(&self, weir: &Weir, action: &str) -> Result<()> {
        self.get_leaf_indices().rev().try_for_each(|index| {
            weir.run(&self.get_root(index), &["daemon", action])
                .map(drop)
        })
    }

    /// Waits until every leaf shows the same manifests as this machine's preferred hub, and returns their digest.
    pub(crate) fn wait_for_convergence(&self, weir: &Weir) -> Result<String> {
        let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
        let read_digest = |index, arguments: &[&str]| -> Result<String> {
            Ok(get_text(
                &weir.run(&self.get_root(index), arguments)?,
                "visible_digest",
            )?
            .to_owned())
        };
        loop {
            let mut hub_names = (0..self.options.hubs).map(|index| {
                format!(
                    "hub-{}",
                    (self.get_hub_index(0) + index) % self.options.hubs + 1
                )
            });
            let hub_digest =
                hub_names.find_map(|name| read_digest(0, &["status", "--hub", &name]).ok());
            let digests: Vec<String> = self
                .get_leaf_indices()
                .into_par_iter()
                .map(|index| read_digest(index, &["status"]))
                .collect::<Result<_>>()?;
            match hub_digest {
                Some(hub_digest) if digests.iter().all(|digest| *digest == hub_digest) => {
                    return Ok(hub_digest);
                }
                _ => ensure!(
                    Instant::now() < deadline,
                    "the hub's digest {hub_digest:?} differs from the leaves': {digests:?}"
                ),
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}
