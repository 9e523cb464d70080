//! The part of an update that needs no file of the working tree. It runs while the command writes those
//! (journal/design/git-update-overlap.md).

use std::sync::{Arc, OnceLock, mpsc};

use foldhash::HashSet;
use weir_format::{Id, Manifest};
use weir_history::{Change, History};

use super::GitDirectory;
use crate::barrier::GuardedFile;
use crate::index::Index;
use crate::index_diff::{DetachedIndexDiff, IndexDiff};
use crate::index_update::{MountedStats, list_new_files};
use crate::input::run_beside;
use crate::pack_set::PackSet;
use crate::record::{RECORD_VERSION, Record};
use crate::tree::TreeBuilder;
use crate::{Result, SharedPacks, StatReader};

/// A change of the checked-out manifest or the start of a pending merge, which a command is about to make. It may still fail.
pub struct TreeMove {
    /// The checked-out manifest.
    pub old_id: Option<Id>,
    /// A visible manifest, or `unstored_manifest`.
    pub new_id: Id,
    /// The manifest of `new_id`, if the command has stored only its content so far.
    pub unstored_manifest: Option<Manifest>,
    /// The other parents of the pending merge.
    pub merged_ids: Vec<Id>,
    /// The difference of `old_id` and `new_id`.
    pub changes: Arc<[Change]>,
}

impl TreeMove {
    fn list_changes_from(&self, id: Option<Id>, history: &History) -> Result<Arc<[Change]>> {
        if id == self.old_id {
            return Ok(self.changes.clone());
        }
        Ok(history.diff(id, Some(self.new_id))?.into())
    }
}

/// The result of [`GitDirectory::prepare_update`].
#[derive(Default)]
pub struct PreparedUpdate {
    index: Option<Index>,
    trees: Option<PreparedTrees>,
}

/// The objects of a [`TreeMove`], in a pack that is not finished. Dropping it deletes that.
pub(super) struct PreparedTrees {
    /// The record's packs, to which `builder` adds.
    packs: PackSet,
    pub builder: TreeBuilder,
    /// From the record's position to the manifest of `builder`.
    pub changes: Arc<[Change]>,
    /// How the handle's old index differs from the tree of `builder`.
    pub index_diff: Option<DetachedIndexDiff>,
    /// Those of the new files of `changes`.
    pub mounted_stats: Option<MountedStats>,
}

impl PreparedTrees {
    /// Whether an update of `record` to the manifest `id` can continue with these.
    pub(super) fn is_usable(&self, record: &Record, id: Option<Id>) -> bool {
        self.builder.manifest_id == id && self.packs == record.packs
    }
}

impl GitDirectory {
    /// Runs `operation`. Meanwhile it reads the index that the pending update needs, and writes the objects of the first
    /// move that `operation` passes to its argument. Pass the second result to [`Self::keep_prepared_update`].
    ///
    /// `read_mounted_stats` is as in [`crate::Target`], and is called after `operation`.
    pub fn prepare_update<T>(
        &self,
        (history, shared_packs): (&History, &Arc<SharedPacks>),
        read_mounted_stats: &StatReader<'_>,
        operation: impl FnOnce(&(dyn Fn(TreeMove) + Sync)) -> T,
    ) -> (T, PreparedUpdate) {
        let (sender, receiver) = mpsc::channel::<TreeMove>();
        let changes = &OnceLock::new();
        let barrier = (self.barrier.as_ref()).filter(|_| self.prepared_trees.is_none());
        let index_path =
            barrier.and_then(|barrier| barrier.locate_previous(GuardedFile::Index).ok());
        let prepare = index_path.map(|path| {
            move || {
                let mut index = None;
                if self.old_index.index.is_none() {
                    index = self.old_index.load_file(&self.files, &path);
                }
                let is_new = self.record.position.is_none() && self.record.commits.is_empty();
                let is_migrated = is_new || self.record.version == RECORD_VERSION;
                let Some(tree_move) = receiver.recv().ok().filter(|_| is_migrated) else {
                    return Ok(PreparedUpdate { index, trees: None });
                };
                if is_new && index.is_none() {
                    index = Index::create_empty().ok();
                }
                let old_index = self.old_index.index.as_ref().or(index.as_ref());
                // The update repeats what fails here, and reports the error.
                let trees = TreeBuilder::open(&self.files, &self.record, history, shared_packs)
                    .and_then(|builder| {
                        let list = tree_move.list_changes_from(builder.manifest_id, history)?;
                        let changes = changes.get_or_init(|| list).clone();
                        self.prepare_trees(builder, tree_move, changes, old_index)
                    })
                    .ok();
                Ok(PreparedUpdate { index, trees })
            }
        });
        let run_operation = move || {
            let output = operation(&|tree_move| drop(sender.send(tree_move)));
            drop(sender);
            let mounted_stats = changes.get().map(|changes| {
                let files = list_new_files(changes).into_iter();
                read_mounted_stats(&Vec::from_iter(files.map(|(path, _)| path)))
            });
            Ok((output, mounted_stats))
        };
        let ((output, mounted_stats), prepared) =
            run_beside(run_operation, prepare).expect("neither fails");
        let mut prepared = prepared.unwrap_or_default();
        if let Some(trees) = &mut prepared.trees {
            trees.mounted_stats = mounted_stats;
        }
        (output, prepared)
    }

    /// Gives the pending update the result of [`Self::prepare_update`].
    pub fn keep_prepared_update(&mut self, prepared: PreparedUpdate) {
        self.old_index.index = self.old_index.index.take().or(prepared.index);
        self.prepared_trees = self.prepared_trees.take().or(prepared.trees);
    }

    fn prepare_trees(
        &self,
        mut builder: TreeBuilder,
        tree_move: TreeMove,
        changes: Arc<[Change]>,
        old_index: Option<&Index>,
    ) -> Result<PreparedTrees> {
        builder.unstored_manifest = tree_move.unstored_manifest;
        builder.apply_changes(Some(tree_move.new_id), &changes)?;
        for &id in &tree_move.merged_ids {
            builder.write_manifest_tree(Some(id))?;
        }
        builder.write_manifest_tree(Some(tree_move.new_id))?;
        let mut index_diff = None;
        // The index of a pending merge does not equal that tree.
        let has_tree_index = tree_move.merged_ids.is_empty() && !builder.root_id.is_empty_tree();
        if let Some(index) = old_index.filter(|_| has_tree_index) {
            let diff = IndexDiff::compute(index, builder.root_id, &HashSet::default(), |id| {
                builder.read_tree(id)
            })?;
            index_diff = Some(diff.detach_index());
        }
        Ok(PreparedTrees {
            packs: self.record.packs.clone(),
            builder,
            changes,
            index_diff,
            mounted_stats: None,
        })
    }
}
