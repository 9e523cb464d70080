//! The leaves.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use rayon::prelude::*;

use crate::process::{Weir, get_text};
use crate::workload::SourceTree;

const SETUP_TIMEOUT: [&str; 2] = ["--timeout", "3000"];
/// P5's bound.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

/// Selects the source tree.
#[derive(Args, Clone, Debug)]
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

/// Shapes the leaves.
#[derive(Args, Clone, Debug)]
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
}

/// Prepared leaves in one directory.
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
        (0..fleet.options.leaves)
            .into_par_iter()
            .try_for_each(|index| fleet.clone_leaf(weir, &client_config, index))?;
        let initial = weir.run(&fleet.get_root(0), &["log", "main", "--limit", "1"])?;
        fleet.initial_id = get_text(&initial["manifests"][0], "id")?.to_owned();
        Ok(fleet)
    }

    fn clone_leaf(&self, weir: &Weir, client_config: &Path, index: usize) -> Result<()> {
        let mut arguments = vec![
            "clone".into(),
            client_config.into(),
            self.get_root(index).into_os_string(),
            "--hub".into(),
            format!("hub-{}", self.get_hub_index(index) + 1).into(),
        ];
        arguments.extend(SETUP_TIMEOUT.map(Into::into));
        if index >= self.options.agents {
            arguments.push("--no-checkout".into());
        }
        weir.run(&self.directory, &arguments).map(drop)
    }

    /// Returns the directory of the leaf at `index`.
    pub(crate) fn get_root(&self, index: usize) -> PathBuf {
        self.directory.join(format!("leaf-{index}"))
    }

    /// Returns the index of the hub that the leaf at `index` prefers.
    pub(crate) fn get_hub_index(&self, index: usize) -> usize {
        index % self.options.hubs
    }

    pub(crate) fn stop_daemons(&self, weir: &Weir) -> Result<()> {
        for index in 0..self.options.leaves {
            weir.run(&self.get_root(index), &["daemon", "stop"])?;
        }
        Ok(())
    }

    /// Waits until every leaf shows the same manifests as the first hub.
    pub(crate) fn wait_for_convergence(&self, weir: &Weir) -> Result<()> {
        let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
        let read_digest = |index, arguments: &[&str]| -> Result<String> {
            Ok(get_text(
                &weir.run(&self.get_root(index), arguments)?,
                "visible_digest",
            )?
            .to_owned())
        };
        loop {
            let hub_digest = read_digest(0, &["status", "--hub", "hub-1"])?;
            let digests: Vec<String> = (0..self.options.leaves)
                .into_par_iter()
                .map(|index| read_digest(index, &["status"]))
                .collect::<Result<_>>()?;
            if digests.iter().all(|digest| *digest == hub_digest) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the hub's digest {hub_digest} differs from the leaves': {digests:?}"
            );
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}
