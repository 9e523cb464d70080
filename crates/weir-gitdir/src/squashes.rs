//! Finds a squash of another copy of this repository's history, which would turn its landings into edits.
//!
//! git records no parent for a squash. Until its commit, `SQUASH_MSG` names the source. Afterwards `ORIG_HEAD` names the
//! commit's parent, and the source is one of the fetched commits.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bstr::ByteSlice;
use gix_hash::ObjectId;

use crate::files::Files;
use crate::graph::CommitGraph;
use crate::input::refund_after;
use crate::record::Record;
use crate::reflog::Reflog;
use crate::refs::read_pseudoref;
use crate::replays::find_merged_copy;
use crate::resets::count_undone_lines;

/// A fetch of every branch lists the one to merge first.
const MAX_SOURCE_COUNT: usize = 16;

/// Returns an ancestor of `id` that is from an export, a git server, another tree or a copy of this `.git`.
pub(crate) fn find_copied_commit(
    record: &Record,
    graph: &CommitGraph<'_>,
    id: ObjectId,
) -> io::Result<Option<ObjectId>> {
    match graph.find_foreign_commit(&[id], &record.directory_id)? {
        None => find_merged_copy(record, graph, &[id]),
        copied_id => Ok(copied_id),
    }
}

/// Returns [`find_copied_commit`] of a fetched commit whose squash is a private ancestor of `head_id`.
pub(crate) fn find_committed_squash(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    head_id: ObjectId,
) -> io::Result<Option<ObjectId>> {
    if graph.find_record(head_id).is_some() {
        return Ok(None);
    }
    let Some(parent_id) = read_pseudoref(files, "ORIG_HEAD")? else {
        return Ok(None);
    };
    let private_ids = graph.walk_private_commits(&[head_id])?.1;
    // A cherry-pick takes a commit on purpose.
    let entries = Reflog::read(files, record)?.entries;
    let is_picked = |id| {
        (entries.iter()).any(|entry| entry.new_id == id && entry.message.contains("cherry-pick"))
    };
    let mut squash_ids = Vec::new();
    for id in private_ids {
        if !is_picked(id) && graph.list_parents(id).is_ok_and(|ids| ids == [parent_id]) {
            squash_ids.push(id);
        }
    }
    if squash_ids.is_empty() {
        return Ok(None);
    }
    // The branches of another project share a long history, which this walks at most once.
    let (source_ids, mut unrelated_ids) =
        (list_fetched_commits(files)?, record.unrelated_ids.clone());
    if refund_after(|| graph.find_bases_of_roots(source_ids.iter().copied(), &mut unrelated_ids))
        .is_err()
    {
        return Ok(None);
    }
    for squash_id in squash_ids {
        for &source_id in &source_ids {
            let is_related = !unrelated_ids.contains(&source_id);
            // git cannot have merged a commit that is unreadable, as after a fetch without trees.
            let has_changes = refund_after(|| {
                has_source_changes(graph, [parent_id, squash_id], source_id, is_related)
            });
            if has_changes.unwrap_or(false)
                && let Some(id) = find_copied_commit(record, graph, source_id)?
            {
                return Ok(Some(id));
            }
        }
    }
    Ok(None)
}

fn list_fetched_commits(files: &Files) -> io::Result<BTreeSet<ObjectId>> {
    let text = files.read_file("FETCH_HEAD")?.unwrap_or_default();
    let ids =
        (text.lines()).filter_map(|line| ObjectId::from_hex(line.split_once_str("\t")?.0).ok());
    Ok(ids.take(MAX_SOURCE_COUNT).collect())
}

/// Whether the commit from `parent_id` to `child_id` makes a change that a merge of `source_id` makes to some file.
/// `is_related` says whether that descends from a commit that weir wrote.
fn has_source_changes(
    graph: &CommitGraph<'_>,
    [parent_id, child_id]: [ObjectId; 2],
    source_id: ObjectId,
    is_related: bool,
) -> io::Result<bool> {
    let source_bases = graph.find_bases(is_related.then_some(source_id).as_slice())?;
    let parent_bases = graph.find_bases(&[parent_id])?;
    let base =
        (source_bases.iter()).find_map(|base| graph.find_common_ancestor(&parent_bases, base));
    let base_id = base.map_or(parent_id, |base| base.git_id);
    let [source_changes, child_changes] =
        [[base_id, source_id], [parent_id, child_id]].map(|[old_id, new_id]| {
            let trees = [graph.find_tree(old_id)?, graph.find_tree(new_id)?];
            let mut changes = BTreeMap::new();
            graph.visit_changes(trees.map(Some), |path, files| {
                changes.insert(path.to_vec(), files);
                true
            })?;
            io::Result::Ok(changes)
        });
    let source_changes = source_changes?;
    for (path, [_, child_file]) in child_changes? {
        let Some(&[base_file, source_file]) = source_changes.get(&path) else {
            continue;
        };
        // A merge of an unrelated history deletes no file.
        if child_file == source_file && (base.is_some() || source_file.is_some()) {
            return Ok(true);
        }
        if let (Some(_), Some(base_file), Some(source_file), Some(child_file)) =
            (base, base_file, source_file, child_file)
        {
            let read_blob = |id| graph.require_object(id);
            let contents = [
                read_blob(base_file.id)?,
                read_blob(source_file.id)?,
                read_blob(child_file.id)?,
            ];
            if let (0, 1..) = count_undone_lines(&contents) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
