//! The transition of a commit. It writes no files, but the agent's may be as unsynced as those of a checkout.

use weir_format::path::{iterate_ancestors, split_path};
use weir_history::Change;

use crate::flush::{InodeChange, UnsyncedFile};
use crate::journal::{Phase, ReplacedPaths, Transition, TreeState, WriteProgress};
use crate::open_tree::OpenTree;
use crate::tree_kind::PreparedCommit;
use crate::{Result, TreeContext};

/// Stores the manifest of `commit`, and checks it out.
pub(crate) fn apply_commit(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    commit: PreparedCommit<'_>,
) -> Result<()> {
    let PreparedCommit {
        manifest,
        changes,
        read_time,
        ..
    } = commit;
    let id = Some(manifest.id());
    let is_changed = |path: &[u8]| commit.changes_path(path);
    // A merged file that the agent reset is in no diff, and a recovery must not bring the merge's version back.
    let merged_paths = tree.state().merge.iter().flat_map(|merge| &merge.paths);
    let overrides: Vec<Change> = merged_paths
        .filter(|path| !is_changed(path))
        .map(|path| Change {
            path: path.clone(),
            old: None,
            new: tree.cache.index().get_file(path),
        })
        .collect();
    tree.unsynced_files
        .extend(changes.iter().chain(&overrides).map(|change| UnsyncedFile {
            path: change.path.as_slice().into(),
            is_entry_changed: true,
            expected: change.new.map(|file| (file, read_time)),
            inodes: InodeChange {
                old: None,
                new: commit.inodes.get(&change.path).copied(),
            },
        }));
    let replaced_paths = list_replaced_paths(tree, changes);
    let transition = Transition {
        from: tree.state().id,
        to: id,
        overrides,
        replaced_paths,
        progress: WriteProgress::Finished {
            end_time: read_time,
        },
        conflict_records: tree.journal.conflict_records().to_vec(),
        ..Transition::default()
    };
    store_commit(tree, context, &commit, transition)?;
    tree.move_index(id, commit.iterate_changes());
    // The commit exists and is being pushed, so the command must not fail. A recovery finishes the transition.
    if let Err(error) = tree.journal.finish_transition(read_time, is_changed) {
        tracing::warn!(%error, "cannot record the end of a commit");
    }
    Ok(())
}

/// Durably begins `transition` and stores the manifest of `commit`. The caller must move the index, and finish the
/// transition.
pub(crate) fn store_commit(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
    commit: &PreparedCommit<'_>,
    transition: Transition,
) -> Result<()> {
    let manifest = commit.manifest;
    let id = Some(manifest.id());
    let mut state = TreeState::new(id, manifest.header().branch.clone());
    // A commit on another branch sets the work aside, instead of finishing a `land`.
    if tree.state().merge.is_some() && state.branch == tree.state().branch {
        state
            .landing_branch
            .clone_from(&tree.state().landing_branch);
    }
    context.measure("sync", || {
        tree.journal
            .write_transition(state, transition, |previous| Phase::Committing { previous })?;
        // The journal is written first, so a kill cannot separate the two. A power loss can keep only the manifest. The
        // tree is then as it was, and the command has not reported success.
        context.sink.write_manifest(manifest)?;
        context.sink.begin_flush()?;
        let synced = tree.journal.sync_saved();
        synced.and(context.sink.flush().map_err(Into::into))
    })
}

/// Returns the modified paths of a commit that the agent may have replaced instead of overwritten: those in a
/// directory that has changed since the tree was last without changes.
fn list_replaced_paths(tree: &OpenTree, changes: &[Change]) -> ReplacedPaths {
    let mut cursor = tree.disk.create_cursor();
    let mut is_unchanged = |directory: &[u8]| {
        // A directory that cannot be examined counts as changed.
        let stat = cursor.stat(directory).ok().flatten();
        stat.zip(tree.unsynced_files.clean_time)
            .is_some_and(|(stat, clean_time)| stat.changed < clean_time)
    };
    let mut is_entry_unchanged = |path: &[u8]| match split_path(path).0 {
        b"" => is_unchanged(b"."),
        // Renaming a directory changes its own ctime.
        _ => iterate_ancestors(path).all(&mut is_unchanged),
    };
    let modifications = changes
        .iter()
        .filter(|change| change.old.is_some() && change.new.is_some());
    let mut replaced_paths = ReplacedPaths::default();
    replaced_paths.extend(
        modifications
            .map(|change| &*change.path)
            .filter(|path| !is_entry_unchanged(path)),
    );
    replaced_paths
}
