//! Finds git's reverts of commits whose real parents are left out. Such a revert also undoes every commit between that
//! one and the parent that git sees.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use gix_object::CommitRefIter;
use weir_format::Id;

use crate::files::Files;
use crate::graph::CommitGraph;
use crate::index::Index;
use crate::index_diff::IndexDiff;
use crate::record::{Ancestry, CommitRecord, Record};
use crate::reflog::Reflog;
use crate::resets::count_undone_lines;
use crate::tree::GitFile;
use crate::{HASH_KIND, TreePath};

/// The new version of each path that a private commit or the index changes, and whether a merge brought that version.
type Edit = BTreeMap<Vec<u8>, (Option<GitFile>, bool)>;

/// A later parent of a pending merge.
struct MergedSide<'a> {
    diff: IndexDiff<'a>,
    /// The commits that it reaches and the first parent does not.
    commit_ids: HashSet<ObjectId>,
    /// The changes of the index against its files.
    edit: Edit,
}

/// A path that such a revert has changed.
pub(crate) struct RevertedPath {
    pub path: Vec<u8>,
    /// The version that it should have.
    pub expected: Option<GitFile>,
    /// The version in the revert, if only a private commit shows that revert. Any other version is then an edit.
    pub committed: Option<Option<GitFile>>,
}

/// Returns the paths that such reverts have changed. A revert is known by its message, or by an edit that undoes all
/// its paths.
pub(crate) fn list_reverted_paths(
    files: &Files,
    record: &Record,
    graph: &CommitGraph<'_>,
    reflog: &Reflog,
    diff: &IndexDiff<'_>,
) -> io::Result<Vec<RevertedPath>> {
    let (bases, mut private_ids) = graph.walk_private_commits(record.head.commit.as_slice())?;
    let named_ids = list_named_ids(files, graph, &private_ids)?;
    // An amend or a reset drops a commit, and may keep some of its changes.
    let logged_ids = reflog.get_new_entries().iter().map(|entry| entry.new_id);
    private_ids.extend(logged_ids.filter(|&id| graph.find_record(id).is_none()));
    let mut staged_edit = list_staged_changes(diff);
    let mut committed_edits = list_committed_edits(graph, &private_ids)?;
    let parents = record.position.as_ref().map_or(&[][..], |at| &at.parents);
    if parents.len() < 2
        && named_ids.is_empty()
        && staged_edit.is_empty()
        && committed_edits.is_empty()
    {
        return Ok(Vec::new());
    }
    let is_pick = matches!(parents, [ours, theirs] if ours == theirs);
    if is_pick {
        for edit in committed_edits.iter_mut().chain([&mut staged_edit]) {
            mark_picked_files(record, edit);
        }
    }
    let contained_commits = graph.find_reachable_commits(&bases);
    let commits = Vec::from_iter(record.commits.iter().filter(|commit| {
        commit.ancestry != Ancestry::Complete
            && (named_ids.contains(&commit.git_id)
                || contained_commits.contains_key(&commit.git_id))
    }));
    let merged_sides = read_merged_sides(record, graph, parents, diff.index, &commits)?;
    // Marking compares all merged files, and the first path of most commits rules out a revert.
    let marked_edit = OnceCell::new();
    let get_marked_edit = || -> io::Result<&Edit> {
        if marked_edit.get().is_none() && parents.len() > 1 && !is_pick {
            let mut edit = staged_edit.clone();
            mark_merged_files(record, graph, parents, &mut edit)?;
            marked_edit.get_or_init(|| edit);
        }
        Ok(marked_edit.get().unwrap_or(&staged_edit))
    };
    let mut reverted_paths = Vec::new();
    for commit in commits {
        let is_named = named_ids.contains(&commit.git_id);
        let side = merged_sides
            .iter()
            .find(|side| side.commit_ids.contains(&commit.git_id));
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
            // Each edit that has changed all paths so far, and whether it is that of the index.
            let staged_edits = [&staged_edit]
                .into_iter()
                .chain(side.map(|side| &side.edit));
            let mut candidates = Vec::from_iter(staged_edits.map(|edit| (edit, true)));
            candidates.extend(committed_edits.iter().map(|edit| (edit, false)));
            let mut changes = Vec::new();
            graph.visit_changes(trees, |path, versions| {
                changes.push((path.to_vec(), versions));
                candidates.retain(|(edit, _)| edit.contains_key(path));
                is_named || !candidates.is_empty()
            })?;
            let mut revert = is_named.then_some((&staged_edit, true));
            for (mut edit, is_staged) in candidates.into_iter().filter(|_| !is_named) {
                if std::ptr::eq(edit, &staged_edit) {
                    edit = get_marked_edit()?;
                }
                if is_revert(edit, &changes, graph)? {
                    revert = Some((edit, is_staged));
                    break;
                }
            }
            let Some((edit, is_staged)) = revert else {
                continue;
            };
            for (path, _) in changes {
                // A revert of the merged side's commit can leave the path as it is in the checked-out manifest.
                let expected_diff = match side {
                    Some(side) if diff.find_staged_file(&path) == diff.find_tree_file(&path) => {
                        &side.diff
                    }
                    _ => diff,
                };
                reverted_paths.push(RevertedPath {
                    expected: expected_diff.find_tree_file(&path),
                    committed: (!is_staged).then(|| edit[&path].0),
                    path,
                });
            }
        }
    }
    Ok(reverted_paths)
}

/// Whether `edit`, which has all paths of `changes`, undoes each at least in part, and one wholly without a merge.
fn is_revert(
    edit: &Edit,
    changes: &[(Vec<u8>, [Option<GitFile>; 2])],
    graph: &CommitGraph<'_>,
) -> io::Result<bool> {
    let changed_paths = HashSet::from_iter(changes.iter().map(|(path, _)| path));
    let other_files = edit
        .iter()
        .filter(|(path, _)| !changed_paths.contains(path));
    let other_files = other_files.filter_map(|(_, &(file, is_merged))| file.filter(|_| !is_merged));
    let other_ids = HashSet::from_iter(other_files.map(|file| file.id));
    let mut has_old_file = false;
    for (path, [old, new]) in changes {
        let (found, is_merged) = edit[path];
        let is_undone = match (*old, *new, found) {
            // A file that was moved is not deleted.
            (None, Some(new), None) => new.id.is_empty_blob() || !other_ids.contains(&new.id),
            _ if found == *old => true,
            (Some(old), Some(new), Some(found)) => {
                let read_blob = |id| graph.read_object(id).map(Option::unwrap_or_default);
                let contents = [read_blob(old.id)?, read_blob(new.id)?, read_blob(found.id)?];
                let (undone_count, changed_count) = count_undone_lines(&contents);
                undone_count > 0 || changed_count == 0
            }
            _ => new.is_none(),
        };
        if !is_undone {
            return Ok(false);
        }
        has_old_file |= found == *old && !is_merged;
    }
    Ok(has_old_file)
}

/// Returns the changes of each of `commit_ids` that has one parent.
fn list_committed_edits(
    graph: &CommitGraph<'_>,
    commit_ids: &HashSet<ObjectId>,
) -> io::Result<Vec<Edit>> {
    let mut edits = Vec::new();
    for &id in commit_ids {
        let object = graph.read_object(id)?.unwrap_or_default();
        let parent_ids = Vec::from_iter(CommitRefIter::from_bytes(&object, HASH_KIND).parent_ids());
        if let [parent_id] = parent_ids[..]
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

/// Marks the paths in `edit` that weir's pending revert or cherry-pick has changed, or may have.
fn mark_picked_files(record: &Record, edit: &mut Edit) {
    for (path, (_, is_merged)) in edit {
        let paths = record.picked_paths.as_ref();
        *is_merged = paths.is_none_or(|paths| paths.contains(&TreePath(path.clone())));
    }
}

fn list_staged_changes(diff: &IndexDiff<'_>) -> Edit {
    let changes = diff.iterate_staged_changes();
    changes
        .map(|(path, file)| (path.to_vec(), (file, false)))
        .collect()
}

/// Returns the later `parents` that have one of `commits` which the first lacks.
fn read_merged_sides<'a>(
    record: &Record,
    graph: &CommitGraph<'_>,
    parents: &[Id],
    git_index: &'a Index,
    commits: &[&CommitRecord],
) -> io::Result<Vec<MergedSide<'a>>> {
    let mut sides = Vec::new();
    for index in (1..parents.len()).filter(|&index| parents[index] != parents[0]) {
        let [our_commits, their_commits] =
            [0, index].map(|index| find_commits(record, parents[index]));
        let Some(their_commit) = their_commits.first() else {
            continue;
        };
        let our_ancestors = graph.find_reachable_commits(&our_commits);
        let their_ids = graph.find_reachable_commits(&their_commits).into_keys();
        let commit_ids = HashSet::from_iter(their_ids.filter(|id| !our_ancestors.contains_key(id)));
        if !(commits.iter()).any(|commit| commit_ids.contains(&commit.git_id)) {
            continue;
        }
        let tree_id = graph.find_tree(their_commit.git_id)?;
        let diff = IndexDiff::compare_with_stored_tree(git_index, Some(tree_id), graph)?;
        let mut edit = list_staged_changes(&diff);
        let mut parents = parents.to_vec();
        parents.swap(0, index);
        mark_merged_files(record, graph, &parents, &mut edit)?;
        sides.push(MergedSide {
            diff,
            commit_ids,
            edit,
        });
    }
    Ok(sides)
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
