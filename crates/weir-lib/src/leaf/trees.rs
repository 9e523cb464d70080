//! The working trees that a leaf has open.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use weir_history::History;
use weir_node::LEAF_DIRECTORY;
use weir_worktree::mount::{
    ContentService, find_dead_mount, is_mounted_tree, is_served, unmount_deleted_tree,
};
use weir_worktree::{
    Options, TreeRegistry, WorkingTree, find_linked_leaf, remove_tree, resume_deletions,
};

use crate::background::start_mount_server;
use crate::error::PathContext;
use crate::location::FileIdentity;
use crate::{ApiError, ApiResult, ErrorCode};

/// How many file descriptors an open tree holds.
const DESCRIPTORS_PER_TREE: u64 = 13;

/// Opens each working tree on first use, and keeps the stat caches and watchers of the most recently used ones.
///
/// The key is the inode of the tree's metadata directory. So a tree that is deleted and created again gets a
/// new handle, and a tree that is moved never has two.
pub struct TreeCache {
    options: Options,
    /// Each entry has a lock of its own, so opening one tree delays no command in another.
    entries: Mutex<HashMap<FileIdentity, Arc<Mutex<Option<OpenTree>>>>>,
    /// `None` for the cache of a sandboxed tree, whose threads can neither reach the leaf nor mount.
    leaf_directory: Option<PathBuf>,
    history: History,
    /// Runs if the leaf has ever had a mounted tree.
    content_service: Mutex<Option<ContentService>>,
}

struct OpenTree {
    root: PathBuf,
    tree: Arc<WorkingTree>,
    last_use_time: Instant,
    /// Keeps the inode number from being reused.
    _metadata_directory: File,
}

impl OpenTree {
    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.tree) == 1
    }
}

impl TreeCache {
    pub(super) fn new(options: Options, leaf_directory: &Path, history: History) -> Self {
        TreeCache {
            options,
            entries: Mutex::default(),
            leaf_directory: Some(leaf_directory.to_owned()),
            history,
            content_service: Mutex::default(),
        }
    }

    /// Serves the mounts and finishes the deletions that an earlier process has left.
    pub(super) fn resume_services(&self) -> ApiResult<()> {
        if let Some(leaf_directory) =
            (self.leaf_directory.as_deref()).filter(|_| !self.options.is_read_only)
        {
            if ContentService::is_expected(leaf_directory)? {
                self.start_content_service()?;
            }
            if self.options.background {
                resume_deletions(leaf_directory);
            }
        }
        Ok(())
    }

    pub(super) fn adopt_entries(&self, previous: &Self) {
        *self.entries.lock() = std::mem::take(&mut *previous.entries.lock());
    }

    pub(super) fn take_content_service(&self) -> Option<ContentService> {
        self.content_service.lock().take()
    }

    pub(super) fn set_content_service(&self, service: Option<ContentService>) {
        *self.content_service.lock() = service;
    }

    /// Returns an empty cache for one sandboxed tree.
    pub(super) fn create_view(&self) -> Self {
        TreeCache {
            options: self.options,
            entries: Mutex::default(),
            leaf_directory: None,
            history: self.history.clone(),
            content_service: Mutex::default(),
        }
    }

    /// Whether the leaf has ever had a mounted tree.
    pub fn has_mounted_trees(&self) -> bool {
        self.content_service.lock().is_some()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.lock().is_empty()
    }

    fn start_mount_server(&self, root: &Path) -> ApiResult<()> {
        if self.leaf_directory.is_some() || is_served(root) {
            return start_mount_server(root);
        }
        let message = "the server of the tree's mount has ended";
        Err(ApiError::new(ErrorCode::Unavailable, message).with_hint("run the command again"))
    }

    pub(crate) fn start_content_service(&self) -> ApiResult<()> {
        let mut service = self.content_service.lock();
        if service.is_none()
            && let Some(leaf_directory) = &self.leaf_directory
        {
            *service = Some(ContentService::start(leaf_directory, self.history.clone())?);
        }
        Ok(())
    }

    /// Returns the working tree at the canonical path `root`. A mounted tree is mounted again if necessary.
    pub fn open_tree(&self, root: &Path) -> ApiResult<Arc<WorkingTree>> {
        let path = root.join(LEAF_DIRECTORY);
        let mut result = File::open(&path);
        if result.is_err() && find_dead_mount(root) == Some(root) {
            self.start_mount_server(root)?;
            result = File::open(&path);
        }
        let metadata_directory = result.with_path(&path)?;
        let identity = FileIdentity::from(metadata_directory.metadata().with_path(&path)?);
        let entry = self.entries.lock().entry(identity).or_default().clone();
        let mut entry = entry.lock();
        if let Some(open_tree) = entry.as_mut().filter(|open_tree| open_tree.root == root) {
            open_tree.last_use_time = Instant::now();
            if open_tree.tree.is_disconnected() {
                self.start_mount_server(root)?;
            }
            return Ok(open_tree.tree.clone());
        }
        *entry = None;
        self.release_least_recently_used();
        // A tree that was moved or copied, or that an earlier release made, gets the links that it lacks.
        if self.leaf_directory.is_some()
            && let Some(leaf_directory) = find_linked_leaf(root)?
            && let Err(error) = TreeRegistry::new(&leaf_directory).link_tree(root)
        {
            tracing::info!(%error, "cannot register the working tree");
        }
        if is_mounted_tree(root)? && WorkingTree::exists(root)? {
            self.start_content_service()?;
            self.start_mount_server(root)?;
        }
        let tree = Arc::new(WorkingTree::open(root, self.options)?);
        *entry = Some(OpenTree {
            root: root.to_owned(),
            tree: tree.clone(),
            last_use_time: Instant::now(),
            _metadata_directory: metadata_directory,
        });
        Ok(tree)
    }

    /// Closes idle trees until one more fits in half of the descriptor limit. Commands and the store need the rest.
    fn release_least_recently_used(&self) {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_count = (descriptor_limit / 2 / DESCRIPTORS_PER_TREE) as usize;
        let entries: Vec<_> = self.entries.lock().values().cloned().collect();
        let mut open_count = 0_usize;
        let mut idle_entries = Vec::new();
        for entry in &entries {
            // A locked entry, such as the caller's, is being opened or used.
            match entry.try_lock().as_deref() {
                Some(None) => continue,
                Some(Some(open_tree)) if open_tree.is_idle() => {
                    idle_entries.push((open_tree.last_use_time, entry))
                }
                _ => {}
            }
            open_count += 1;
        }
        idle_entries.sort_by_key(|&(last_use_time, _)| last_use_time);
        for (_, entry) in idle_entries
            .into_iter()
            .take(open_count.saturating_sub(max_count))
        {
            // The lock is held until the files are synced, so that the tree never has two handles.
            if let Some(mut entry) = entry.try_lock() {
                entry.take_if(|open_tree| open_tree.is_idle());
            }
        }
    }

    /// Closes the tree at `root` without syncing its files, which are about to be deleted.
    pub fn discard_tree(&self, root: &Path) {
        self.discard_trees(|_, open_tree| open_tree.root == root);
    }

    /// Discards, unmounts and deletes the tree at `root`. A daemon frees its files in the background.
    pub fn delete_tree(&self, root: &Path) -> ApiResult<()> {
        // A command that opened the tree meanwhile would mount it again.
        let identity = root.join(LEAF_DIRECTORY).metadata().map(FileIdentity::from);
        let entry =
            identity.map(|identity| self.entries.lock().entry(identity).or_default().clone());
        let mut entry = entry.as_ref().map(|entry| entry.lock());
        if let Some(open_tree) = entry.as_mut().ok().and_then(|entry| entry.take()) {
            open_tree.tree.discard();
        }
        self.discard_tree(root);
        unmount_deleted_tree(root)?;
        let leaf_directory = (self.leaf_directory.as_deref()).filter(|_| self.options.background);
        Ok(remove_tree(root, leaf_directory)?)
    }

    /// Closes the trees that have been deleted or moved.
    pub fn release_deleted(&self) {
        self.discard_trees(|identity, open_tree| {
            identity.is_replaced(&open_tree.root.join(LEAF_DIRECTORY))
        });
    }

    /// Mounts the open trees again whose servers have been killed.
    pub fn replace_dead_mounts(&self) {
        let mut roots = Vec::new();
        for entry in self.entries.lock().values() {
            if let Some(Some(open_tree)) = entry.try_lock().as_deref()
                && open_tree.tree.is_disconnected()
            {
                roots.push(open_tree.root.clone());
            }
        }
        for root in roots {
            if find_dead_mount(&root) == Some(&root)
                && let Err(error) = start_mount_server(&root)
            {
                tracing::warn!(%error, root = %root.display(), "cannot mount the tree again");
            }
        }
    }

    fn discard_trees(&self, should_discard: impl Fn(FileIdentity, &OpenTree) -> bool) {
        let entries: Vec<_> = self.entries.lock().clone().into_iter().collect();
        for (identity, entry) in entries {
            if let Some(mut entry) = entry.try_lock() {
                let released = entry.take_if(|open_tree| should_discard(identity, open_tree));
                if let Some(open_tree) = released {
                    open_tree.tree.discard();
                }
            }
        }
        self.entries
            .lock()
            .retain(|_, entry| Arc::get_mut(entry).is_none_or(|entry| entry.get_mut().is_some()));
    }

    /// Closes every tree, which syncs its files.
    pub(super) fn release_all(&self) {
        drop(std::mem::take(&mut *self.entries.lock()));
        *self.content_service.lock() = None;
    }
}
