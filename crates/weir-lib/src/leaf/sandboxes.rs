//! The trees that have a token of their own, and that a sandbox may write (I16, I17).
//!
//! | In the leaf's `sandboxes/` | Holds |
//! |---|---|
//! | `NAME.json` | The [`SandboxRecord`] |
//! | `NAME.removed` | The same, once the tree's removal has begun |
//! | `NAME/tree` | The daemon's view of the tree, which is an ordinary mounted one |
//! | `NAME/git` | Its `.git` |
//!
//! Each has a [`Leaf`] of its own, which shares the node and the caches, and writes under the tree's token. Only a thread
//! that is confined to `NAME` opens the tree with it. The leaf's other code does not list such trees, and refuses to open them.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_gitdir::{ReadBudget, ReadScope};
use weir_node::{Connectivity, LeafHandle};
use weir_os::confinement::{confine_thread, set_file_owner};
use weir_os::files::{
    allow_absence, create_directory, remove_untrusted_directory, replace_file, sync_directory,
};
use weir_os::threads::map_on_threads;
use weir_sync::Identity;
use weir_worktree::begin_sandbox_deletion;
use weir_worktree::mount::{
    PUBLIC_DIRECTORY, UncoveredDirectory, detach_exports, export_tree, has_server, is_served,
    is_server_paused, is_tree_attached, kill_server, prepare_private_view, read_device,
    read_host_path, reattach_private_view, unmount_deleted_tree, unmount_tree,
};

use super::Leaf;
use super::git_packs::SHARED_PACK_DIRECTORY;
use super::sandbox_writes::list_unacknowledged_commits;
use crate::background::start_mount_server;
use crate::{ApiError, ApiResult, ErrorCode, LocalPath, PathContext};

pub(super) const SANDBOX_DIRECTORY: &str = "sandboxes";
pub(super) const RECORD_EXTENSION: &str = "json";
/// A rename needs no space on a full disk.
pub(super) const REMOVED_RECORD_EXTENSION: &str = "removed";
/// Closing a tree mostly waits, for its threads and the disk.
const CLOSING_THREAD_COUNT: usize = 16;

/// What the host has decided about a tree. It is outside the directory that the tree's threads may write.
#[derive(Clone, Serialize, Deserialize)]
struct SandboxRecord {
    directory: LocalPath,
    identity: u32,
    owner: Option<u32>,
    /// It is false while the tree is being created or removed. The next daemon deletes such a tree.
    is_complete: bool,
}

/// A working tree with its own token.
pub struct SandboxedTree {
    /// No other tree of any leaf has had it.
    pub name: String,
    /// The canonical path at which the host sees the tree.
    pub directory: PathBuf,
    /// The user and group that own its files, if that is not the daemon's.
    pub owner: Option<u32>,
    /// The root of the daemon's view.
    pub root: PathBuf,
    home: PathBuf,
    /// Holds every tree's `home`. Most commands without a daemon never need it.
    uncovered_directory: Arc<OnceLock<UncoveredDirectory>>,
    shared_pack_directory: PathBuf,
    leaf: Leaf,
    read_budget: ReadBudget,
    finished_command_count: AtomicU64,
    /// It is locked while the mounts change, which a paused server can delay for good.
    mount_state: Mutex<MountState>,
    is_removed: AtomicBool,
}

#[derive(Clone, Copy, PartialEq)]
enum MountState {
    Unknown,
    /// With the device of the server's mount.
    Exported((u32, u32)),
}

impl SandboxedTree {
    fn new(name: &str, record: &SandboxRecord, node: LeafHandle, host: &Leaf) -> Arc<Self> {
        let home = host.directory.join(SANDBOX_DIRECTORY).join(name);
        let root = home.join("tree");
        Arc::new(Self {
            uncovered_directory: host.sandboxes.uncovered_directory.clone(),
            name: name.to_owned(),
            directory: record.directory.to_path_buf(),
            owner: record.owner,
            leaf: host.create_view(node, &root),
            shared_pack_directory: host.directory.join(SHARED_PACK_DIRECTORY),
            read_budget: ReadBudget::default(),
            finished_command_count: AtomicU64::new(0),
            root,
            home,
            mount_state: Mutex::new(MountState::Unknown),
            is_removed: AtomicBool::new(false),
        })
    }

    /// Confines this thread to the tree for the rest of its life.
    pub fn confine_thread(&self) -> ApiResult<ConfinedThread> {
        // The thread could not read that directory if it were created later.
        let _ = self.leaf.git_packs.shared.create_directory();
        (self.owner.map_or(Ok(()), set_file_owner))
            .and_then(|()| confine_thread(&self.home, &self.shared_pack_directory))
            .with_path(&self.directory)?;
        Ok(ConfinedThread {
            name: self.name.clone(),
            _not_send: std::marker::PhantomData,
        })
    }

    /// Starts a command of the sandbox.
    pub fn begin_command(&self, thread: &ConfinedThread) -> SandboxCommand<'_> {
        assert_eq!(thread.name, self.name);
        SandboxCommand {
            leaf: &self.leaf,
            finished_count: &self.finished_command_count,
            _read_scope: self.read_budget.enter_scope(),
        }
    }

    /// What the tree needs of the store changes only in a command.
    pub(crate) fn count_finished_commands(&self) -> u64 {
        self.finished_command_count.load(Ordering::SeqCst)
    }

    /// Calls `work` on a confined thread.
    pub(crate) fn run_confined<T: Send>(
        &self,
        work: impl FnOnce(&Leaf) -> ApiResult<T> + Send,
    ) -> ApiResult<T> {
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().spawn_scoped(scope, || {
                self.confine_thread()?;
                let _scope = self.read_budget.enter_scope();
                work(&self.leaf)
            })?;
            (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Returns the leaf as the tree uses it, for work on the tree's private state that opens none of the sandbox's files.
    pub(crate) fn get_unconfined_leaf(&self) -> &Leaf {
        &self.leaf
    }

    /// Returns the node, for the tree's identity.
    pub fn get_node(&self) -> &LeafHandle {
        &self.leaf.node
    }

    /// Returns the directory beneath the mount at [`Self::root`], whose `.weir` needs no answer of the tree's server.
    pub fn get_uncovered_root(&self) -> PathBuf {
        locate_uncovered_root(&self.uncovered_directory, &self.home)
    }

    /// Returns the directory that the sandbox sees as `.weir`.
    pub fn get_public_directory(&self) -> PathBuf {
        self.get_uncovered_root().join(PUBLIC_DIRECTORY)
    }

    pub(crate) fn get_git_directory(&self) -> PathBuf {
        self.home.join("git")
    }

    /// Returns the tree's durable commits that the hubs have not acknowledged.
    pub(crate) fn list_unpushed_commits(&self) -> ApiResult<Vec<Id>> {
        list_unacknowledged_commits(self.get_node())
    }

    /// Whether its removal has begun.
    pub(crate) fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::SeqCst)
    }

    /// Whether [`Self::mount`] has work to do.
    pub fn needs_mounting(&self) -> bool {
        match self.mount_state.try_lock().as_deref() {
            _ if self.is_removed() => false,
            Some(MountState::Unknown) => true,
            Some(&MountState::Exported(device)) => {
                !self.has_server() || read_device(&self.root).ok() != Some(device)
            }
            None => false,
        }
    }

    /// Whether the tree's server is known to be running or starting.
    pub fn has_server(&self) -> bool {
        has_server(&self.get_uncovered_root()).unwrap_or(false)
    }

    /// Starts the tree's server if it has none, and mounts both views.
    pub fn mount(&self) -> ApiResult<()> {
        let mut state = self.mount_state.lock();
        if self.is_removed() {
            return Ok(());
        }
        *state = MountState::Unknown;
        self.start_server()?;
        // In a dead outer tree, mkdir(2) of a mount point detaches its mounts.
        if allow_absence(read_device(&self.directory))
            .with_path(&self.directory)?
            .is_none()
        {
            fs::create_dir_all(&self.directory).with_path(&self.directory)?;
        }
        export_tree(&self.root, &self.directory)?;
        *state = MountState::Exported(read_device(&self.root).with_path(&self.root)?);
        Ok(())
    }

    /// As [`Self::mount`], for only the daemon's view.
    pub(crate) fn mount_private_view(&self) -> ApiResult<()> {
        if is_server_paused(&self.get_uncovered_root())? {
            return Err(create_paused_server_error(&self.directory));
        }
        let _state = self.mount_state.lock();
        if self.is_removed() {
            let message = format!("{} has been removed", self.directory.display());
            return Err(
                ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again")
            );
        }
        self.start_server()
    }

    fn start_server(&self) -> ApiResult<()> {
        // Unmounting a leaf's first tree detaches the mounts in its `.weir`.
        if is_served(&self.root)
            && !is_tree_attached(&self.root).with_path(&self.root)?
            && !reattach_private_view(&self.root, &self.directory)
                .inspect_err(|error| tracing::warn!(%error, "cannot keep a tree's server"))
                .unwrap_or(false)
        {
            unmount_tree(&self.root)?;
        }
        start_mount_server(&self.root)?;
        Ok(prepare_private_view(
            &self.root,
            &self.get_git_directory(),
            &self.directory,
        )?)
    }

    fn get_record_path(&self) -> PathBuf {
        self.home.with_extension(RECORD_EXTENSION)
    }

    fn save_record(&self, is_complete: bool) -> ApiResult<()> {
        let record = SandboxRecord {
            directory: self.directory.clone().into(),
            identity: self.get_node().get_identity().0,
            owner: self.owner,
            is_complete,
        };
        let content = serde_json::to_vec(&record).expect("a record serializes");
        let path = self.get_record_path();
        let directory = path.parent().expect("the file has a directory");
        create_directory(directory, 0o700).with_path(directory)?;
        replace_file(&path, &path.with_extension("new"), 0o600, |file| {
            file.write_all(&content)
        })
        .and_then(|()| sync_directory(directory))
        .with_path(&path)
    }

    /// Deletes the tree's mounts and files, and last its record. It waits for none of its commands.
    fn delete(&self) -> ApiResult<()> {
        let had_removal_begun = self.is_removed.swap(true, Ordering::SeqCst);
        if is_server_paused(&self.get_uncovered_root())? {
            kill_server(&self.get_uncovered_root())?;
        }
        let was_mounted = *self.mount_state.lock() != MountState::Unknown || had_removal_begun;
        self.leaf.trees.discard_tree(&self.root);
        unmount_deleted_tree(&self.root)?;
        detach_exports(&self.directory)?;
        // Each `unlink` may wait for the disk, and a build leaves thousands of files.
        let leaf_directory = self.home.ancestors().nth(2).expect("`home` is in the leaf");
        if self.leaf.connectivity != Connectivity::Daemon
            || begin_sandbox_deletion(&self.home, leaf_directory).is_err()
        {
            allow_absence(remove_untrusted_directory(&self.home)).with_path(&self.home)?;
        }
        if was_mounted {
            // The directory stays if someone has used it while the tree was not mounted.
            let _ = fs::remove_dir(&self.directory);
        }
        let path = self.get_record_path();
        allow_absence(fs::remove_file(&path))
            .and_then(|_| {
                allow_absence(fs::remove_file(
                    path.with_extension(REMOVED_RECORD_EXTENSION),
                ))
            })
            .and_then(|_| sync_directory(path.parent().expect("the file has a directory")))
            .with_path(&path)
    }
}

/// Returns the error of a command that needs the paused server of the tree at `directory`.
pub(crate) fn create_paused_server_error(directory: &Path) -> ApiError {
    let message = format!("the server of {} does not respond", directory.display());
    ApiError::new(ErrorCode::Unavailable, message)
        .with_hint("resume that process, or run `weir worktree remove --force`")
}

/// Returns the root beneath the mount of the tree in `home`, and fills `cache` with the parent of `home`. If that cannot be
/// opened now, it returns the path through the mount, which leads to the same `.weir`.
fn locate_uncovered_root(cache: &OnceLock<UncoveredDirectory>, home: &Path) -> PathBuf {
    let open_root = || {
        let directory = match cache.get() {
            Some(directory) => directory,
            None => {
                let directory = UncoveredDirectory::open(home.parent()?).ok()?;
                cache.get_or_init(|| directory)
            }
        };
        Some(directory.get_path().join(home.file_name()?))
    };
    open_root().unwrap_or_else(|| home.to_owned()).join("tree")
}

/// A running command of a sandbox. It bounds what its thread reads of `.git`.
pub struct SandboxCommand<'a> {
    /// The leaf as the tree uses it.
    pub leaf: &'a Leaf,
    finished_count: &'a AtomicU64,
    _read_scope: ReadScope,
}

impl Drop for SandboxCommand<'_> {
    fn drop(&mut self) {
        self.finished_count.fetch_add(1, Ordering::SeqCst);
    }
}

/// Shows that the current thread is confined to one tree.
pub struct ConfinedThread {
    name: String,
    _not_send: std::marker::PhantomData<*const ()>,
}

/// The sandboxed trees of a leaf.
#[derive(Default)]
pub struct SandboxedTrees {
    trees: RwLock<BTreeMap<String, Arc<SandboxedTree>>>,
    /// The directories of the trees that are being created.
    claimed_directories: Mutex<Vec<PathBuf>>,
    /// The trees that an interrupted or failed command has left in part.
    incomplete_trees: Mutex<Vec<Arc<SandboxedTree>>>,
    /// The identities of removed trees. Each is kept until its outbox is empty.
    retired_identities: Mutex<Vec<LeafHandle>>,
    uncovered_directory: Arc<OnceLock<UncoveredDirectory>>,
    /// How many commits the last push or status found on no hub and in no outbox.
    pub(super) lost_commit_count: AtomicU64,
}

impl SandboxedTrees {
    /// Reads the records of `host`, whose field this is.
    pub(super) fn load(&self, host: &Leaf) -> ApiResult<()> {
        let directory = host.directory.join(SANDBOX_DIRECTORY);
        let identities = host.node.list_identities().into_iter();
        let mut nodes = BTreeMap::from_iter(identities.map(|node| (node.get_identity().0, node)));
        let entries = allow_absence(fs::read_dir(&directory)).with_path(&directory)?;
        let mut damaged_records = Vec::new();
        for entry in entries.into_iter().flatten() {
            let path = entry.with_path(&directory)?.path();
            let is_removed = path.extension() == Some(REMOVED_RECORD_EXTENSION.as_ref());
            let Some(name) = (path.file_stem().and_then(|stem| stem.to_str()))
                .filter(|_| is_removed || path.extension() == Some(RECORD_EXTENSION.as_ref()))
            else {
                continue;
            };
            let content = match fs::read(&path) {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Vec::new(),
                result => result.with_path(&path)?,
            };
            let record = serde_json::from_slice::<SandboxRecord>(&content).ok();
            match (record.as_ref())
                .and_then(|record| Some((record, nodes.remove(&record.identity)?)))
            {
                Some((record, node)) => {
                    let tree = SandboxedTree::new(name, record, node, host);
                    self.insert_tree(tree, record.is_complete && !is_removed);
                }
                None => damaged_records.push((name.to_owned(), record, is_removed)),
            }
        }
        // A process that only reads the leaf can lose nothing by skipping a tree.
        for (name, record, is_removed) in damaged_records
            .into_iter()
            .filter(|_| host.write_access.is_ok())
        {
            self.restore_tree(host, &name, record, is_removed)?;
        }
        self.retired_identities.lock().extend(nodes.into_values());
        Ok(())
    }

    fn insert_tree(&self, tree: Arc<SandboxedTree>, is_complete: bool) {
        if is_complete {
            self.trees.write().insert(tree.name.clone(), tree);
        } else {
            self.incomplete_trees.lock().push(tree);
        }
    }

    /// Adds the tree `name`, whose `record` is damaged or names a lost token, with an identity that has no token. Guessing
    /// its identity could give it another tree's token, and skipping it would let a `reclone` drop the files that it uses.
    fn restore_tree(
        &self,
        host: &Leaf,
        name: &str,
        record: Option<SandboxRecord>,
        is_removed: bool,
    ) -> ApiResult<()> {
        let home = host.directory.join(SANDBOX_DIRECTORY).join(name);
        let root = locate_uncovered_root(&self.uncovered_directory, &home);
        let read_record = || {
            let uid = root.join(PUBLIC_DIRECTORY).metadata()?.uid();
            Ok(SandboxRecord {
                directory: read_host_path(&root)?.into(),
                identity: 0,
                owner: Some(uid).filter(|&uid| uid != rustix::process::geteuid().as_raw()),
                is_complete: true,
            })
        };
        let Some(record) = allow_absence(record.map_or_else(read_record, Ok)).with_path(&root)?
        else {
            tracing::warn!(
                name,
                "ignoring the damaged record of a tree that was never mounted"
            );
            return Ok(());
        };
        let directory = record.directory.display();
        tracing::warn!(%directory, "a tree's record or token is lost; it needs `weir worktree set-token`");
        let tree = SandboxedTree::new(name, &record, host.node.add_identity("")?, host);
        let is_complete = record.is_complete && !is_removed;
        tree.save_record(is_complete)?;
        if is_removed {
            let path = tree.home.with_extension(REMOVED_RECORD_EXTENSION);
            fs::remove_file(&path).with_path(&path)?;
        }
        self.insert_tree(tree, is_complete);
        Ok(())
    }

    /// Takes over the open trees and the mounts of `previous`, which has the same records.
    pub(super) fn adopt_trees(&self, previous: &Self) {
        for tree in self.list() {
            if let Some(old_tree) = previous.get(&tree.name) {
                tree.leaf.adopt_trees(&old_tree.leaf);
                let state = old_tree.mount_state.try_lock();
                *tree.mount_state.lock() = state.map_or(MountState::Unknown, |state| *state);
            }
        }
    }

    /// Returns the tree `name`, unless it has been removed.
    pub fn get(&self, name: &str) -> Option<Arc<SandboxedTree>> {
        self.trees.read().get(name).cloned()
    }

    /// Lists the trees.
    pub fn list(&self) -> Vec<Arc<SandboxedTree>> {
        self.trees.read().values().cloned().collect()
    }

    /// Returns the tree that the host sees at the canonical path `directory`.
    pub(crate) fn find(&self, directory: &Path) -> Option<Arc<SandboxedTree>> {
        let trees = self.trees.read();
        (trees.values().find(|tree| tree.directory == directory)).cloned()
    }

    /// Returns the tree that writes as `identity`, unless it has been removed.
    pub(crate) fn find_by_identity(&self, identity: Identity) -> Option<Arc<SandboxedTree>> {
        let trees = self.trees.read();
        (trees
            .values()
            .find(|tree| tree.get_node().get_identity() == identity))
        .cloned()
    }

    /// Creates a tree for the empty `directory` with `token`. It is listed once `populate` has succeeded.
    pub(crate) fn create<T>(
        &self,
        host: &Leaf,
        (directory, owner): (&Path, Option<u32>),
        token: &str,
        populate: impl FnOnce(&SandboxedTree) -> ApiResult<T>,
    ) -> ApiResult<T> {
        self.claim_directory(directory)?;
        let result = host.node.add_identity(token).map_err(ApiError::from);
        let result = result.and_then(|node| {
            let record = SandboxRecord {
                directory: directory.into(),
                identity: node.get_identity().0,
                owner,
                is_complete: false,
            };
            let name = format!("{:016x}", rand::random::<u64>());
            let tree = SandboxedTree::new(&name, &record, node, host);
            let result = tree.save_record(false).and_then(|()| {
                let output = populate(&tree)?;
                tree.mount()?;
                tree.save_record(true).map(|()| output)
            });
            if result.is_ok() {
                self.trees.write().insert(name, tree);
            } else if let Err(error) = self.delete_tree(tree) {
                tracing::warn!(%error, "cannot delete an incomplete tree");
            }
            result
        });
        (self.claimed_directories.lock()).retain(|other| other != directory);
        result
    }

    fn claim_directory(&self, directory: &Path) -> ApiResult<()> {
        let mut claimed = self.claimed_directories.lock();
        let trees = self.trees.read();
        let mut others = (claimed.iter()).chain(trees.values().map(|tree| &tree.directory));
        // One tree's sandbox would see the other's socket.
        if let Some(other) =
            others.find(|other| other.starts_with(directory) || directory.starts_with(other))
        {
            let message = format!("{} is a working tree already", other.display());
            return Err(ApiError::new(ErrorCode::AlreadyExists, message)
                .with_hint("name a new or empty directory outside it"));
        }
        claimed.push(directory.to_owned());
        Ok(())
    }

    /// Deletes `tree`. Its unacknowledged writes stay in its outbox.
    pub(crate) fn remove(&self, tree: Arc<SandboxedTree>) -> ApiResult<()> {
        if tree.is_removed.swap(true, Ordering::SeqCst) {
            return Ok(());
        }
        let path = tree.get_record_path();
        fs::rename(&path, path.with_extension(REMOVED_RECORD_EXTENSION))
            .and_then(|()| sync_directory(path.parent().expect("the file has a directory")))
            .inspect_err(|_| tree.is_removed.store(false, Ordering::SeqCst))
            .with_path(&path)?;
        self.trees.write().remove(&tree.name);
        self.delete_tree(tree)
    }

    fn delete_tree(&self, tree: Arc<SandboxedTree>) -> ApiResult<()> {
        if let Err(error) = tree.delete() {
            self.incomplete_trees.lock().push(tree);
            return Err(error);
        }
        self.retire_identity(tree.get_node().clone());
        Ok(())
    }

    /// Deletes the identity of `node`, which has no tree, once its outbox is empty.
    pub(super) fn retire_identity(&self, node: LeafHandle) {
        let status = node.get_identity_status().unwrap_or_default();
        if status.unacknowledged_count > 0 || node.remove_identity().is_err() {
            self.retired_identities.lock().push(node);
        }
    }

    /// Whether there is a tree whose mounts to check, or work for [`Self::finish_removals`].
    pub fn needs_maintenance(&self) -> bool {
        let is_drained = |node: &LeafHandle| {
            (node.get_identity_status()).is_none_or(|status| status.unacknowledged_count == 0)
        };
        !self.trees.read().is_empty()
            || !self.incomplete_trees.lock().is_empty()
            || self.retired_identities.lock().iter().any(is_drained)
    }

    /// Deletes the incomplete trees, and the tokens of removed trees whose outboxes are empty.
    pub fn finish_removals(&self) {
        let trees = std::mem::take(&mut *self.incomplete_trees.lock());
        for tree in trees {
            if let Err(error) = self.delete_tree(tree) {
                tracing::warn!(%error, "cannot delete an incomplete tree");
            }
        }
        let nodes = std::mem::take(&mut *self.retired_identities.lock());
        for node in nodes {
            self.retire_identity(node);
        }
    }

    /// Closes the trees that are open. Their mounts stay.
    pub(super) fn close_all(&self) {
        let mut trees = self.list();
        trees.retain(|tree| !tree.leaf.trees.is_empty());
        let Ok(_) = map_on_threads(&trees, CLOSING_THREAD_COUNT, |tree| {
            let result = tree.run_confined(|leaf| {
                leaf.close_trees();
                Ok(())
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot close a tree");
            }
            Ok::<_, std::convert::Infallible>(())
        });
    }
}
