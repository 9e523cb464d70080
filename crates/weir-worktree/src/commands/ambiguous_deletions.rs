//! Tracked files whose absence may be no deletion, such as those outside the sparse checkout of a deleted `.git`.

use super::candidates::find_candidates;
use crate::disk::{Timestamp, hash_path};
use crate::flush::{FlushPriority, InodeChange, SyncOutcome, UnsyncedFile, sync_files};
use crate::git::protect_metadata_directory;
use crate::git_presence::{clear_git_deletion, has_git_deletion};
use crate::open_tree::OpenTree;
use crate::scan::Scope;
use crate::{Result, TreeContext};

pub(crate) fn mark_deletions_ambiguous(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
) -> Result<usize> {
    let mut candidates = find_candidates(tree, context, &Scope::all(), &Scope::default())?;
    candidates.retain(|file| file.stat.is_none());
    let file_count = candidates.len();
    if file_count > 0 {
        tree.journal
            .record_ambiguous_files(candidates.into_iter().map(|file| (file.path, None)))?;
    }
    Ok(file_count)
}

/// Marks the absent files if `.git` has been deleted since the last call, and unmarks those that have been restored.
pub(super) fn update_ambiguous_deletions(
    tree: &mut OpenTree,
    context: TreeContext<'_>,
) -> Result<()> {
    let is_writable = !tree.state_directory.is_read_only;
    if context.git.is_none() && has_git_deletion(&tree.disk.root_path)? {
        mark_deletions_ambiguous(
            tree,
            TreeContext {
                warnings: None,
                ..context
            },
        )?;
        if is_writable {
            protect_metadata_directory(&tree.disk.root_path)?;
            clear_git_deletion(&tree.disk.root_path)?;
        }
    }
    if is_writable {
        unmark_restored_files(tree)?;
    }
    Ok(())
}

fn unmark_restored_files(tree: &mut OpenTree) -> Result<()> {
    let mut cursor = tree.disk.create_cursor();
    let mut files = Vec::new();
    for (path, ambiguous) in tree.journal.ambiguous_files() {
        if ambiguous.is_none()
            && let Some((file, _)) = hash_path(&mut cursor, path, Timestamp::MIN)?
            && Some(file) == tree.cache.index().get_file(path)
        {
            files.push(UnsyncedFile {
                path: path.as_slice().into(),
                is_entry_changed: true,
                expected: None,
                inodes: InodeChange::default(),
            });
        }
    }
    drop(cursor);
    if files.is_empty() {
        return Ok(());
    }
    // Until they are durable, a power loss can remove them again.
    match sync_files(&tree.disk, files.iter(), || FlushPriority::Awaited)? {
        SyncOutcome::Failed(error) => Err(error),
        _ => tree
            .journal
            .remove_ambiguous_files(files.iter().map(|file| &*file.path)),
    }
}
