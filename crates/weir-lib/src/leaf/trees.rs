//! The working trees that a leaf has open.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use weir_node::LEAF_DIRECTORY;
use weir_worktree::{Options, WorkingTree};

use crate::ApiResult;
use crate::error::PathContext;
use crate::location::FileIdentity;

/// Opens each working tree once, on first use, and keeps its stat cache and watcher.
///
/// The key is the inode of the tree's metadata directory. So a tree that is deleted and created again gets a
/// new handle, and a tree that is moved never has two.
pub struct TreeCache {
    options: Options,
    /// Each entry has a lock of its own, so opening one tree delays no command in another.
    entries: Mutex<HashMap<FileIdentity, Arc<Mutex<Option<OpenTree>>>>>,
}

struct OpenTree {
    root: PathBuf,
    tree: Arc<WorkingTree>,
    /// Keeps the inode number from being reused.
    _metadata_directory: File,
}

impl TreeCache {
    pub(super) fn new(options: Options) -> Self {
        TreeCache {
            options,
            entries: Mutex::default(),
        }
    }

    /// Returns the working tree at the canonical path `root`.
    pub fn open_tree(&self, root: &Path) -> ApiResult<Arc<WorkingTree>> {
        let path = root.join(LEAF_DIRECTORY);
        let metadata_directory = File::open(&path).with_path(&path)?;
        let identity = FileIdentity::from(metadata_directory.metadata().with_path(&path)?);
        let entry = self.entries.lock().entry(identity).or_default().clone();
        let mut entry = entry.lock();
        if let Some(open_tree) = entry.as_ref().filter(|open_tree| open_tree.root == root) {
            return Ok(open_tree.tree.clone());
        }
        *entry = None;
        let tree = Arc::new(WorkingTree::open(root, self.options)?);
        *entry = Some(OpenTree {
            root: root.to_owned(),
            tree: tree.clone(),
            _metadata_directory: metadata_directory,
        });
        Ok(tree)
    }

    /// Closes the trees that have been deleted or moved.
    pub fn release_deleted(&self) {
        let entries: Vec<_> = self.entries.lock().clone().into_iter().collect();
        for (identity, entry) in entries {
            if let Some(mut entry) = entry.try_lock() {
                let released = entry.take_if(|open_tree| {
                    identity.is_replaced(&open_tree.root.join(LEAF_DIRECTORY))
                });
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
    }
}
