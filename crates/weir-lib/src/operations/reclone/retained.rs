//! What a leaf's working trees and outbox need of its store.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use weir_format::{Id, Kind, Record, Reference, parse_records};
use weir_store::StoreError;
use weir_sync::list_unresolvable_commits;
use weir_worktree::TreeRegistry;
use weir_worktree::mount::is_mounted_tree;

use super::damaged_leaf::{CommitUse, is_caused_by_loss, read_tree_state};
use super::scope_rules::is_from_earlier_epoch;
use crate::leaf::create_paused_server_error;
use crate::tree_state::unlanded::{CommitStatus, list_imports};
use crate::{ApiResult, Context, Leaf, Session};

/// How many commits of each working tree's own branch are kept, beyond the scope.
const MAX_TASK_COMMIT_COUNT: usize = 256;

/// Sorts a manifest that a damaged store does not show after all others.
pub(super) const UNKNOWN_ORDINAL: u64 = u64::MAX;

/// What the new store must hold, whatever its scope.
#[derive(Default)]
pub(super) struct RetainedSet {
    /// The manifests with their ordinals in the old store, so that parents come first.
    pub manifests: BTreeSet<(u64, Id)>,
    /// The results of pending merges, which `restore` reads, and the files that mounted trees have no copy of.
    pub contents: Vec<Reference>,
    /// The root, the checked-out manifest and the merge's parents of each tree with a pending merge.
    pub merges: Vec<(PathBuf, Option<Id>, Vec<Id>)>,
    /// The commits that each tree is at, is merging or has yet to land.
    pub uses: BTreeSet<CommitUse>,
}

impl RetainedSet {
    /// Leaves out the sandboxed trees whose counts of commands are in `command_counts`, and updates that. If
    /// `syncs_trees`, it first syncs each tree, so that its journal retains no commit that the tree has left.
    pub(super) fn collect(
        leaf: &Leaf,
        command_counts: &mut HashMap<String, u64>,
        syncs_trees: bool,
        context: &Context,
    ) -> ApiResult<Self> {
        let mut retained = RetainedSet::default();
        let unresolvable_ids = list_unresolvable_commits(leaf.node.store());
        let mut ids = list_unpushed_manifests(leaf)?;
        ids.retain(|id| !unresolvable_ids.contains(id));
        let registry = TreeRegistry::new(&leaf.directory);
        if let Some(root) = registry.find_paused_trees()?.keys().next() {
            return Err(create_paused_server_error(root));
        }
        let mut roots = registry.list_roots()?;
        roots.extend(leaf.directory.parent().map(Path::to_owned));
        // A command may remove a tree meanwhile, but not the one that holds the store.
        for root in &roots {
            match retained.add_tree(leaf, root, syncs_trees, context) {
                Err(_)
                    if !leaf.directory.starts_with(root) && registry.has_removal_begun(root)? => {}
                result => ids.extend(result?),
            }
        }
        for tree in leaf.sandboxes.list() {
            let count = tree.count_finished_commands();
            if command_counts.insert(tree.name.clone(), count) == Some(count) {
                continue;
            }
            let context = &context.for_host_command(&tree.root);
            let add_tree = |leaf: &Leaf| retained.add_tree(leaf, &tree.root, syncs_trees, context);
            match (tree.mount_private_view()).and_then(|()| tree.run_confined(add_tree)) {
                Err(_) if tree.is_removed() => {}
                result => ids.extend(result?),
            }
        }
        for id in ids {
            if let Some(info) = leaf.node.store().get_manifest_info(id)? {
                retained.manifests.insert((info.ordinal, id));
            } else if leaf.has_lost_frame() {
                retained.manifests.insert((UNKNOWN_ORDINAL, id));
            }
        }
        Ok(retained)
    }

    /// Adds what the tree at `root` needs, apart from its manifests, which it returns.
    fn add_tree(
        &mut self,
        leaf: &Leaf,
        root: &Path,
        syncs_tree: bool,
        context: &Context,
    ) -> ApiResult<Vec<Id>> {
        let unresolvable_ids = leaf.list_unresolvable_commits()?;
        let mut ids = Vec::new();
        let session = Session::new(leaf, root);
        let state = read_tree_state(&session, context)?;
        let mut used_ids = Vec::from_iter(state.id);
        if let Some(id) = state.id
            && !leaf.is_protected(&state.branch, context)?
        {
            ids.extend(list_task_commits(leaf, id, &state.branch)?);
        }
        if is_mounted_tree(root)? {
            self.contents.extend(list_mounted_contents(&session)?);
        }
        if !leaf.has_lost_frame() {
            ids.extend(self.add_journal(leaf, root, syncs_tree, &unresolvable_ids)?);
        }
        if let Some(merge) = state.merge {
            self.contents.extend(merge.list_contents());
            used_ids.extend(&merge.parents);
            self.merges.push((root.to_owned(), state.id, merge.parents));
        }
        let commits = session.load_saved_state()?.commits.into_iter();
        // git may return to a commit that is not pending.
        let commits = commits.filter(|(status, _)| *status != CommitStatus::Provisional);
        let commits = commits
            .map(|(_, commit)| commit)
            .chain(list_imports(&session)?);
        used_ids.extend(
            commits
                .map(|commit| commit.id)
                .filter(|id| !unresolvable_ids.contains(id)),
        );
        self.uses.extend(used_ids.iter().map(|&id| CommitUse {
            id,
            is_checked_out: state.id == Some(id),
            root: root.to_owned(),
        }));
        ids.extend(used_ids);
        Ok(ids)
    }

    /// Adds what a recovery of the tree at `root` would read, apart from the manifests, which it returns.
    fn add_journal(
        &mut self,
        leaf: &Leaf,
        root: &Path,
        syncs_tree: bool,
        unresolvable_ids: &[Id],
    ) -> ApiResult<Vec<Id>> {
        let (tree, mut ids) = (leaf.trees.open_tree(root)?, Vec::new());
        if syncs_tree && !tree.list_journal_references().is_empty() {
            tree.sync_files()?;
        }
        for reference in tree.list_journal_references() {
            if reference.kind != Kind::Manifest {
                self.contents.push(reference);
            } else if unresolvable_ids.contains(&reference.id)
                || is_from_earlier_epoch(leaf.node.store(), reference.id)?
            {
                // The hubs may have lost it.
                tree.sync_files()?;
                return Ok(Vec::new());
            } else {
                ids.push(reference.id);
            }
        }
        Ok(ids)
    }
}

/// Returns the stored contents that the session's mounted tree has no copy of.
fn list_mounted_contents(session: &Session) -> ApiResult<Vec<Reference>> {
    let leaf = session.leaf;
    let tree_context = weir_worktree::TreeContext::new(leaf.queries.history(), &session.sink);
    let tree = leaf.trees.open_tree(session.tree_root);
    match tree.and_then(|tree| Ok(tree.list_referenced_contents(tree_context)?)) {
        // The tree's commit is lost. Those of its files that survive are in the latest writes.
        Err(error) if is_caused_by_loss(&error, leaf) => {
            let references = list_latest_writes(leaf)?.into_iter().flatten();
            Ok(references
                .filter(|reference| reference.kind != Kind::Manifest)
                .collect())
        }
        result => result,
    }
}

/// Returns the manifests of [`list_latest_writes`].
pub(crate) fn list_unpushed_manifests(leaf: &Leaf) -> ApiResult<Vec<Id>> {
    let references = list_latest_writes(leaf)?.into_iter().flatten();
    let manifests = references.filter(|reference| reference.kind == Kind::Manifest);
    Ok(manifests.map(|reference| reference.id).collect())
}

/// Returns the artifacts of each of the latest writes, as many as are unacknowledged. An earlier write that is stuck makes
/// this include an acknowledged one.
pub(crate) fn list_latest_writes(leaf: &Leaf) -> ApiResult<Vec<Vec<Reference>>> {
    let store = leaf.node.store();
    let write_count = leaf.node.get_status()?.unacknowledged_count;
    let origin = leaf.node.get_identity().get_origin();
    let last_sequence = store.get_durable_sequence(origin);
    let mut writes = Vec::new();
    for sequence in last_sequence.saturating_sub(write_count) + 1..=last_sequence {
        let batch = match store.read_batch(origin, sequence) {
            Err(StoreError::Damaged(_) | StoreError::UnreadableBatch { .. })
                if leaf.has_lost_frame() =>
            {
                None
            }
            result => result?,
        };
        if let Some(batch) = batch {
            let records = parse_records(batch.body)?.into_iter();
            writes.push(Vec::from_iter(
                records.map(|Record { kind, id, .. }| Reference { kind, id }),
            ));
        }
    }
    Ok(writes)
}

/// Returns the nearest ancestors of `head_id` on `branch`, and their parents.
fn list_task_commits(leaf: &Leaf, head_id: Id, branch: &str) -> ApiResult<Vec<Id>> {
    let mut ids = vec![head_id];
    for index in 0..MAX_TASK_COMMIT_COUNT {
        let Some(&id) = ids.get(index) else {
            break;
        };
        if let Some(mut info) = leaf.node.store().get_manifest_info(id)?
            && info.branch == branch
        {
            info.parents.retain(|parent| !ids.contains(parent));
            ids.extend(info.parents);
        }
    }
    Ok(ids)
}
