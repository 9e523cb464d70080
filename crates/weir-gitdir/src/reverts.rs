//! Finds git's reverts of commits whose real parents are left out. Such a revert also undoes every commit between that
//! one and the parent that git sees.

use std::collections::BTreeMap;
use std::io;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use gix_object::CommitRefIter;
use weir_format::Id;

use crate::HASH_KIND;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::record::{Ancestry, Record};
use crate::tree::GitFile;

/// The new version of each path that a private commit or the index changes, and whether a merge brought that version.
type Edit = BTreeMap<Vec<u8>, (Option<GitFile>, bool)>;

/// Returns the paths that such reverts have changed. One is known by its message, or by an edit that changes all its
/// paths.
pub(crate) fn list_reverted_paths(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    current_files: &BTreeMap<Vec<u8>, GitFile>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> io::Result<Vec<Vec<u8>>> {
    let (bases, private_ids) = graph.walk_private_commits(record.head.commit.as_slice())?;
    let named_ids = list_named_ids(files, graph, &private_ids)?;
    let edits = list_edits(record, graph, &private_ids, current_files, staged_files)?;
    let contained_commits = graph.find_reachable_commits(&bases);
    let mut reverted_paths = Vec::new();
    for commit in &record.commits {
        let is_named = named_ids.contains(&commit.git_id);
        if commit.ancestry == Ancestry::Complete
            || !is_named && !contained_commits.contains_key(&commit.git_id)
        {
            continue;
        }
        let parents = commit.get_visible_parents();
        let distant_parents = parents
            .iter()
            .filter(|id| !commit.direct_parents.contains(id));
        for parent in distant_parents
            .copied()
            .map(Some)
            .chain(parents.is_empty().then_some(None))
        {
            let old_tree = parent.map(|id| graph.find_tree(id)).transpose()?;
            let trees = [old_tree, Some(graph.find_tree(commit.git_id)?)];
            let mut paths = Vec::new();
            // Each edit that has changed all paths so far, and whether it has restored one.
            let mut candidates = Vec::from_iter(edits.iter().map(|edit| (edit, false)));
            graph.visit_changes(trees, |path, [old, _]| {
                paths.push(path.to_vec());
                candidates.retain_mut(|(edit, has_old_file)| {
                    edit.get(path).is_some_and(|&(new, is_merged)| {
                        *has_old_file |= new == old && !is_merged;
                        parent.is_some() || new.is_none()
                    })
                });
                is_named || !candidates.is_empty()
            })?;
            if is_named || candidates.iter().any(|&(_, has_old_file)| has_old_file) {
                reverted_paths.extend(paths);
            }
        }
    }
    Ok(reverted_paths)
}

/// Returns the changes that may come from a `git revert`.
///
/// During a merge the index also has the other side's changes, which may rightly undo a commit. Those are marked,
/// and the private commits that do not conclude a merge count too.
fn list_edits(
    record: &Record,
    graph: &CommitGraph<'_>,
    private_ids: &HashSet<ObjectId>,
    current_files: &BTreeMap<Vec<u8>, GitFile>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> io::Result<Vec<Edit>> {
    let compare_index = |old_files: &BTreeMap<Vec<u8>, GitFile>| -> Edit {
        let paths = old_files.keys().chain(staged_files.keys());
        paths
            .filter(|&path| staged_files.get(path) != old_files.get(path))
            .map(|path| (path.clone(), (staged_files.get(path).copied(), false)))
            .collect()
    };
    let Some(parents @ [ours, theirs, ..]) = record.position.as_ref().map(|at| &at.parents[..])
    else {
        return Ok(vec![compare_index(current_files)]);
    };
    let mut edits = Vec::new();
    if ours != theirs {
        let mut edit = compare_index(current_files);
        mark_merged_files(record, graph, parents, &mut edit)?;
        edits.push(edit);
    } else if let Some(head_id) = record.head.commit.filter(|id| private_ids.contains(id)) {
        // `HEAD` has concluded weir's pending revert or cherry-pick, so the index has only later changes.
        let head_files = graph.list_files(Some(graph.find_tree(head_id)?), b"")?;
        edits.push(compare_index(&head_files));
    }
    for &id in private_ids {
        let object = graph.read_object(id)?.unwrap_or_default();
        let parent_ids = Vec::from_iter(CommitRefIter::from_bytes(&object, HASH_KIND).parent_ids());
        // The commit that concludes weir's pending revert or cherry-pick has one parent too.
        if let [parent_id] = parent_ids[..]
            && (private_ids.contains(&parent_id) || ours != theirs)
            && graph.read_object(parent_id)?.is_some()
        {
            let trees = [graph.find_tree(parent_id)?, graph.find_tree(id)?];
            let mut edit = Edit::new();
            graph.visit_changes(trees.map(Some), |path, [_, new]| {
                edit.insert(path.to_vec(), (new, false));
                true
            })?;
            edits.push(edit);
        }
    }
    Ok(edits)
}

/// Marks the versions in `edit` that one of `parents[1..]` has introduced since its merge base with `parents[0]`.
fn mark_merged_files(
    record: &Record,
    graph: &CommitGraph<'_>,
    parents: &[Id],
    edit: &mut Edit,
) -> io::Result<()> {
    let find_commits = |id| {
        record
            .commits
            .iter()
            .filter(move |commit| commit.manifest_id == id)
    };
    let our_commits = Vec::from_iter(find_commits(parents[0]));
    for their_commit in parents[1..].iter().flat_map(|&id| find_commits(id)) {
        let base = graph.find_common_ancestor(&our_commits, their_commit);
        let base_tree = base.map(|base| graph.find_tree(base.git_id)).transpose()?;
        let trees = [base_tree, Some(graph.find_tree(their_commit.git_id)?)];
        graph.visit_changes(trees, |path, [_, their_file]| {
            if let Some((new, is_merged)) = edit.get_mut(path) {
                *is_merged |= *new == their_file;
            }
            true
        })?;
    }
    Ok(())
}

/// Returns the commits that an unfinished `git revert`, or the default message of one of `private_ids`, names.
fn list_named_ids(
    files: &Files,
    graph: &CommitGraph<'_>,
    private_ids: &HashSet<ObjectId>,
) -> io::Result<Vec<ObjectId>> {
    let mut texts = Vec::from_iter(files.read_file("REVERT_HEAD")?);
    for &id in private_ids {
        let object = graph.read_object(id)?.unwrap_or_default();
        texts.extend(
            object
                .split_str("This reverts commit ")
                .skip(1)
                .map(<[u8]>::to_vec),
        );
    }
    let parse_id = |text: &Vec<u8>| ObjectId::from_hex(text.get(..HASH_KIND.len_in_hex())?).ok();
    Ok(texts.iter().filter_map(parse_id).collect())
}
