//! The leaves and working trees of one machine.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_node::provision::generate_token;
use weir_node::{AdminConfig, ClientConfig, write_private_file};
use weir_sync::{Access, AdminChange, AdminKey};

use super::TreeOptions;
use super::git_status::read_git_status;
use super::socket::SocketClient;
use crate::connection::Connection;
use crate::process::{Weir, read_output};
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
    /// The shared configuration: one leaf for each machine, and mounted trees with their own tokens if the binary
    /// has those [default: plain, a leaf and plain files for each agent]
    #[arg(long, conflicts_with_all = ["leaves", "mount"])]
    shared: bool,
    /// The leaves that a machine's agents share [default: one for each]
    #[arg(long)]
    leaves: Option<usize>,
    /// Put every fourth leaf on the first hub, and spread the rest over the others
    #[arg(long)]
    busy_hub: bool,
    /// Mount the working trees
    #[arg(long)]
    mount: bool,
    /// Give the working trees no .git, so that a handoff ends without `git status`
    #[arg(long)]
    no_git: bool,
    /// The index of this machine among those that run agents
    #[arg(long, default_value_t = 0)]
    pub(super) machine_index: usize,
}

impl LeafOptions {
    pub(super) fn count_leaves(self) -> usize {
        self.leaves
            .unwrap_or(if self.shared { 1 } else { self.agents })
    }

    /// Whether the leaves are directories of their own, from which `worktree add` makes the agents' trees.
    pub(super) fn shares_leaves(self) -> bool {
        self.shared || self.count_leaves() < self.agents
    }

    pub(super) fn has_git(self) -> bool {
        !self.no_git
    }

    fn has_mounted_trees(self) -> bool {
        self.shared || self.mount
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Leaves {
    pub(super) options: LeafOptions,
    client_config: PathBuf,
    directory: PathBuf,
    hubs: Vec<String>,
    /// Whether each tree has its own token and socket.
    has_tree_tokens: bool,
    /// For each agent, how often a new sandbox has replaced its tree.
    generations: Vec<AtomicUsize>,
    pub(super) clone_durations_ms: Vec<f64>,
}

impl Leaves {
    pub(super) fn new(
        client_config: &Path,
        directory: &Path,
        options: LeafOptions,
    ) -> Result<Self> {
        ensure!(
            (1..=options.agents).contains(&options.count_leaves()),
            "--leaves must be from 1 to --agents"
        );
        fs::create_dir_all(directory)?;
        let help = Weir::find()?.read_help(&["worktree", "add"])?;
        Ok(Self {
            options,
            has_tree_tokens: options.shared && help.contains("--token-file"),
            client_config: client_config.canonicalize()?,
            directory: directory.canonicalize()?,
            hubs: ClientConfig::load(client_config)?
                .hubs
                .into_iter()
                .map(|hub| hub.name)
                .collect(),
            generations: Vec::from_iter((0..options.agents).map(|_| AtomicUsize::new(0))),
            clone_durations_ms: Vec::new(),
        })
    }

    /// Opens what [`Self::save`] wrote.
    pub(super) fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(STATE_FILE_NAME);
        let content = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&content)?)
    }

    pub(super) fn save(&self) -> Result<()> {
        let path = self.directory.join(STATE_FILE_NAME);
        Ok(fs::write(path, serde_json::to_vec(self)?)?)
    }

    /// Clones the leaves, adds the working trees of shared ones, and leaves the daemons running. With an `image`, each
    /// leaf is a copy of that one.
    pub(super) fn create(&mut self, image: Option<&Path>) -> Result<()> {
        if self.has_tree_tokens {
            self.write_tokens()?;
        }
        self.clone_durations_ms = (0..self.options.count_leaves())
            .into_par_iter()
            .map(|index| {
                let start_time = std::time::Instant::now();
                match image {
                    Some(image) => self.copy_leaf(index, image)?,
                    None => self.clone_leaf(index, &self.get_leaf_root(index))?,
                }
                Ok(to_milliseconds(start_time.elapsed()))
            })
            .collect::<Result<_>>()?;
        if self.options.shares_leaves() {
            (0..self.options.agents)
                .into_par_iter()
                .try_for_each(|index| self.add_worktree(index, &self.get_root(index), "main"))?;
        }
        self.sync_file_system()
    }

    /// Writes the token of each agent's trees. Without the cluster's directory, that is the leaf's own.
    fn write_tokens(&self) -> Result<()> {
        let admin_path = self.client_config.with_file_name("admin.toml");
        let secrets = if admin_path.exists() {
            let names = (0..self.options.agents)
                .map(|index| format!("{}-{:08x}", self.get_author(index), rand::random::<u32>()));
            let hub_name = &self.hubs[self.get_hub_index(self.options.machine_index, 0)];
            create_tokens(&AdminConfig::load(&admin_path)?, hub_name, names)?
        } else {
            vec![ClientConfig::load(&self.client_config)?.token; self.options.agents]
        };
        for (index, secret) in secrets.iter().enumerate() {
            write_private_file(&self.get_token_path(index), secret.as_bytes())?;
        }
        Ok(())
    }

    fn get_token_path(&self, agent_index: usize) -> PathBuf {
        self.directory.join(format!("agent-{agent_index}.token"))
    }

    fn get_author(&self, agent_index: usize) -> String {
        format!("agent-{}-{agent_index}", self.options.machine_index)
    }

    /// The load must not compete with the write-back of the set-up.
    pub(super) fn sync_file_system(&self) -> Result<()> {
        Ok(rustix::fs::syncfs(fs::File::open(&self.directory)?)?)
    }

    /// Gives an agent a new tree, and returns the root of its old one. A tree of a shared leaf is at the commit `id`,
    /// and a new leaf at main.
    pub(super) fn replace_tree(&self, agent_index: usize, id: Id) -> Result<PathBuf> {
        let old_root = self.get_root(agent_index);
        let generation = self.generations[agent_index].load(Ordering::SeqCst) + 1;
        let root = self.get_generation_root(agent_index, generation);
        if self.options.shares_leaves() {
            self.add_worktree(agent_index, &root, &id.to_string())?;
        } else {
            self.clone_leaf(agent_index, &root)?;
        }
        self.generations[agent_index].store(generation, Ordering::SeqCst);
        Ok(old_root)
    }

    /// Deletes the tree at `root`, which [`Self::replace_tree`] has returned.
    pub(super) fn remove_tree(&self, agent_index: usize, root: &Path) -> Result<()> {
        if self.options.shares_leaves() {
            let arguments = ["worktree", "remove", "--force", &root.to_string_lossy()];
            return run_weir(&self.get_leaf_root(agent_index), &arguments);
        }
        if self.options.has_mounted_trees() {
            run_weir(root, &["worktree", "unmount"])?;
        }
        run_weir(root, &["daemon", "stop"])?;
        Ok(fs::remove_dir_all(root)?)
    }

    fn copy_leaf(&self, index: usize, image: &Path) -> Result<()> {
        let root = self.get_leaf_root(index);
        read_output(Command::new("cp").arg("-aT").arg(image).arg(&root))?;
        let config_path = root.join(".weir/config.toml");
        let mut config = ClientConfig::load(&config_path)?;
        let hub_index = self.get_hub_index(self.options.machine_index, index);
        config.preferred_hub = Some(self.hubs[hub_index].clone());
        config.save(&config_path)?;
        run_weir(&root, &["daemon", "start"])?;
        run_weir(&root, &["pull"])
    }

    fn clone_leaf(&self, agent_index: usize, root: &Path) -> Result<()> {
        let (config, root) = (self.client_config.to_string_lossy(), root.to_string_lossy());
        let hub = &self.hubs[self.get_hub_index(self.options.machine_index, agent_index)];
        let mut arguments = vec![
            "clone", &config, &root, "--branch", "main", "--depth", "1", "--hub", hub,
        ];
        if self.options.shares_leaves() {
            arguments.push("--no-checkout");
        } else {
            arguments.extend(self.options.has_mounted_trees().then_some("--mount"));
        }
        arguments.extend(self.options.no_git.then_some("--no-git"));
        run_weir(&self.directory, &arguments)
    }

    fn add_worktree(&self, agent_index: usize, root: &Path, revision: &str) -> Result<()> {
        let root = root.to_string_lossy();
        let token_option = format!(
            "--token-file={}",
            self.get_token_path(agent_index).display()
        );
        let mut arguments = vec!["worktree", "add", &root, revision];
        arguments.extend(self.has_tree_tokens.then_some(&*token_option));
        arguments.extend(self.options.has_mounted_trees().then_some("--mount"));
        arguments.extend(self.options.no_git.then_some("--no-git"));
        run_weir(&self.get_leaf_root(agent_index), &arguments)
    }

    /// Starts the daemons, and mounts the mounted trees.
    pub(super) fn start_processes(&self) -> Result<()> {
        run_in_each(self.list_leaf_roots(), &["daemon", "start"])?;
        if self.has_tree_tokens {
            return Ok(());
        }
        run_in_each(self.list_mounted_roots(), &["worktree", "mount"])
    }

    pub(super) fn stop_processes(&self) -> Result<()> {
        if self.has_tree_tokens {
            // A daemon would mount them again, and their agents' views stay until they are detached.
            run_in_each(self.list_leaf_roots(), &["daemon", "stop"])?;
            run_in_each(self.list_mounted_roots(), &["worktree", "unmount"])?;
            let mut roots = (0..self.options.agents).map(|index| self.get_root(index));
            return Ok(roots.try_for_each(|root| weir_worktree::mount::detach_exports(&root))?);
        }
        let unmounted = run_in_each(self.list_mounted_roots(), &["worktree", "unmount"]);
        run_in_each(self.list_leaf_roots(), &["daemon", "stop"]).and(unmounted)
    }

    /// Discards the edits that an earlier run left, and runs git in every tree. All but the last `idle_agent_count`
    /// agents also pull, as one that is at work has lately done, so that their leaves follow `main` from the start.
    pub(super) fn prepare_agents(&self, idle_agent_count: usize) -> Result<()> {
        let prepare_agent = |index| {
            let root = self.get_root(index);
            run_weir(&root, &["checkout", "HEAD", "--force"])?;
            if self.options.has_git() {
                read_git_status(&root)?;
            }
            if index + idle_agent_count < self.options.agents {
                run_weir(&root, &["pull"])?;
            }
            Ok(())
        };
        // The other trees of a shared leaf may reuse git's objects of the first.
        let first_count = usize::from(self.options.shares_leaves());
        (0..first_count).try_for_each(prepare_agent)?;
        (first_count..self.options.agents)
            .into_par_iter()
            .try_for_each(prepare_agent)
    }

    pub(super) fn create_client(&self, agent_index: usize) -> SocketClient {
        let root = self.get_root(agent_index);
        let socket_root = if self.has_tree_tokens {
            root.clone()
        } else {
            self.get_leaf_root(agent_index)
        };
        SocketClient::new(&socket_root, root, self.get_author(agent_index))
    }

    /// Returns the roots that have the state of a mount.
    pub(super) fn list_mounted_roots(&self) -> Vec<PathBuf> {
        if self.has_tree_tokens {
            let directories = self.list_leaf_roots().into_iter();
            let listings = directories.flat_map(|root| fs::read_dir(root.join(".weir/sandboxes")));
            let roots = listings
                .flatten()
                .flatten()
                .map(|entry| entry.path().join("tree"));
            return roots.filter(|root| root.exists()).collect();
        }
        (0..self.options.agents)
            .filter(|_| self.options.has_mounted_trees())
            .map(|index| self.get_root(index))
            .collect()
    }

    fn get_root(&self, agent_index: usize) -> PathBuf {
        let generation = self.generations[agent_index].load(Ordering::SeqCst);
        self.get_generation_root(agent_index, generation)
    }

    fn get_generation_root(&self, agent_index: usize, generation: usize) -> PathBuf {
        self.directory
            .join(format!("agent-{agent_index}-{generation}"))
    }

    fn get_leaf_root(&self, agent_index: usize) -> PathBuf {
        if self.options.shares_leaves() {
            let leaf_index = agent_index % self.options.count_leaves();
            // A hub tells leaves apart by their hosts' and directories' names, and one host may run several machines.
            let machine_index = self.options.machine_index;
            self.directory
                .join(format!("leaf-{machine_index}-{leaf_index}"))
        } else {
            self.get_root(agent_index)
        }
    }

    pub(super) fn list_leaf_roots(&self) -> Vec<PathBuf> {
        (0..self.options.count_leaves())
            .map(|index| self.get_leaf_root(index))
            .collect()
    }

    /// Returns the hub that an agent of any machine prefers.
    pub(super) fn get_hub_index(&self, machine_index: usize, agent_index: usize) -> usize {
        let leaf_count = self.options.count_leaves();
        let number = machine_index * leaf_count + agent_index % leaf_count;
        if !self.options.busy_hub {
            number % self.hubs.len()
        } else if number.is_multiple_of(4) {
            0
        } else {
            1 + (number - number / 4) % (self.hubs.len() - 1)
        }
    }

    /// Returns the size of each leaf's `.weir` directory, by the leaf's root.
    pub(super) fn measure_leaf_bytes(&self) -> BTreeMap<PathBuf, u64> {
        let measure = |root: PathBuf| {
            // A running daemon replaces files meanwhile.
            let entries = walkdir::WalkDir::new(root.join(".weir"))
                .into_iter()
                .filter_entry(|entry| entry.file_name() != "sandboxes")
                .flatten();
            let sizes = entries.filter_map(|entry| Some(entry.metadata().ok()?.len()));
            (root, sizes.sum())
        };
        self.list_leaf_roots().into_iter().map(measure).collect()
    }
}

/// Creates a write token for each of `names`, and returns their secrets. All go in one push to the hub `hub_name`,
/// since `token create` takes 0.1 s and locks the cluster's directory.
pub(super) fn create_tokens(
    admin: &AdminConfig,
    hub_name: &str,
    names: impl Iterator<Item = String>,
) -> Result<Vec<String>> {
    let key = AdminKey::from_seed(&admin.admin_private_key);
    let (mut records, mut secrets) = (Vec::new(), Vec::new());
    for name in names {
        let (token, secret) = generate_token(&name, Access::Write, None);
        records.push(key.sign_change(&AdminChange::AddToken(token))?);
        secrets.push(secret);
    }
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().build()?.block_on(async {
        let connection = Connection::open(&admin.client, admin.client.find_hub(hub_name)?).await?;
        connection.push(&records).await
    })?;
    Ok(secrets)
}

fn run_weir(directory: &Path, arguments: &[&str]) -> Result<()> {
    let arguments = [arguments, &["--timeout", SETUP_TIMEOUT_SECONDS]].concat();
    Weir::find()?.run(directory, &arguments).map(drop)
}

/// Runs a command in each of `roots` that exists.
fn run_in_each(roots: Vec<PathBuf>, arguments: &[&str]) -> Result<()> {
    let roots = roots.into_par_iter().filter(|root| root.exists());
    let results: Vec<Result<()>> = roots.map(|root| run_weir(&root, arguments)).collect();
    results.into_iter().collect()
}
