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
use crate::record::{Ancestry, CommitRecord, Record};
use crate::tree::GitFile;

/// The new version of each path that a private commit or the index changes, and whether a merge brought that version.
type Edit = BTreeMap<Vec<u8>, (Option<GitFile>, bool)>;

/// The second parent of a pending merge.
struct MergedSide {
    files: BTreeMap<Vec<u8>, GitFile>,
    /// The commits that it reaches and the first parent does not.
    commit_ids: HashSet<ObjectId>,
    /// The changes of the index against `files`.
    edit: Edit,
}

/// Returns the paths that such reverts have changed, each with the version that it should have. A revert is known by
/// its message, or by an edit that changes all its paths.
pub(crate) fn list_reverted_paths(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    current_files: &BTreeMap<Vec<u8>, GitFile>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> io::Result<Vec<(Vec<u8>, Option<GitFile>)>> {
    let (bases, private_ids) = graph.walk_private_commits(record.head.commit.as_slice())?;
    let named_ids = list_named_ids(files, graph, &private_ids)?;
    let edits = list_edits(record, graph, &private_ids, current_files, staged_files)?;
    let contained_commits = graph.find_reachable_commits(&bases);
    let merged_side = read_merged_side(record, graph, staged_files)?;
    let mut reverted_paths = Vec::new();
    for commit in &record.commits {
        let is_named = named_ids.contains(&commit.git_id);
        if commit.ancestry == Ancestry::Complete
            || !is_named && !contained_commits.contains_key(&commit.git_id)
        {
            continue;
        }
        let side = merged_side
            .as_ref()
            .filter(|side| side.commit_ids.contains(&commit.git_id));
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
            let all_edits = edits.iter().chain(side.map(|side| &side.edit));
            let mut candidates = Vec::from_iter(all_edits.map(|edit| (edit, false)));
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
                for path in paths {
                    // A revert of the merged side's commit can leave the path as it is in the checked-out manifest.
                    let expected_files = match side {
                        Some(side) if staged_files.get(&path) == current_files.get(&path) => {
                            &side.files
                        }
                        _ => current_files,
                    };
                    let expected = expected_files.get(&path).copied();
                    reverted_paths.push((path, expected));
                }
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
    let Some(parents @ [ours, theirs, ..]) = record.position.as_ref().map(|at| &at.parents[..])
    else {
        return Ok(vec![compare_index(current_files, staged_files)]);
    };
    let mut edits = Vec::new();
    if ours != theirs {
        let mut edit = compare_index(current_files, staged_files);
        mark_merged_files(record, graph, parents, &mut edit)?;
        edits.push(edit);
    } else if let Some(head_id) = record.head.commit.filter(|id| private_ids.contains(id)) {
        // `HEAD` has concluded weir's pending revert or cherry-pick, so the index has only later changes.
        let head_files = graph.list_files(Some(graph.find_tree(head_id)?), b"")?;
        edits.push(compare_index(&head_files, staged_files));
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

fn compare_index(
    old_files: &BTreeMap<Vec<u8>, GitFile>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> Edit {
    let paths = old_files.keys().chain(staged_files.keys());
    paths
        .filter(|&path| staged_files.get(path) != old_files.get(path))
        .map(|path| (path.clone(), (staged_files.get(path).copied(), false)))
        .collect()
}

fn read_merged_side(
    record: &Record,
    graph: &CommitGraph<'_>,
    staged_files: &BTreeMap<Vec<u8>, GitFile>,
) -> io::Result<Option<MergedSide>> {
    let Some(&[ours, theirs, ..]) = record.position.as_ref().map(|at| &at.parents[..]) else {
        return Ok(None);
    };
    let [our_commits, their_commits] = [ours, theirs].map(|id| find_commits(record, id));
    let Some(their_commit) = their_commits.first().filter(|_| ours != theirs) else {
        return Ok(None);
    };
    let files = graph.list_files(Some(graph.find_tree(their_commit.git_id)?), b"")?;
    let mut edit = compare_index(&files, staged_files);
    mark_merged_files(record, graph, &[theirs, ours], &mut edit)?;
    let our_ancestors = graph.find_reachable_commits(&our_commits);
    let their_ids = graph.find_reachable_commits(&their_commits).into_keys();
    let commit_ids = their_ids
        .filter(|id| !our_ancestors.contains_key(id))
        .collect();
    Ok(Some(MergedSide {
        files,
        commit_ids,
        edit,
    }))
}

fn find_commits(record: &Record, manifest_id: Id) -> Vec<&CommitRecord> {
    let commits = record.commits.iter();
    commits
        .filter(|commit| commit.manifest_id == manifest_id)
        .collect()
}

/// Marks the versions in `edit` that one of `parents[1..]` has introduced since its merge base with `parents[0]`.
fn mark_merged_files(
    record: &Record,
    graph: &CommitGraph<'_>,
    parents: &[Id],
    edit: &mut Edit,
) -> io::Result<()> {
    let our_commits = find_commits(record, parents[0]);
    for their_commit in parents[1..].iter().flat_map(|&id| find_commits(record, id)) {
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
