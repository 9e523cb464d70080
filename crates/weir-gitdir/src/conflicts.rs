//! The stages that git's index has for the conflicts of weir's pending merge, revert or cherry-pick.

use std::collections::BTreeMap;

use gix_index::entry::{Flags, Mode, Stage, Stat};
use weir_format::{FileState, Id, Record};
use weir_history::{
    ConflictKind, HistoryError, MergeRequest, PickDirection, RecordSink, Rename, Tree,
};

use crate::index::Replacement;
use crate::objects::ObjectCache;
use crate::tree::GitFile;
use crate::{Result, Target};

const STAGES: [Stage; 3] = [Stage::Base, Stage::Ours, Stage::Theirs];
/// The content of a stage whose version is unknown. Its markers keep it from being committed.
const UNKNOWN_SIDE_CONTENT: &[u8] = b"<<<<<<< unknown\nweir cannot tell this side's version of the file.\n=======\n>>>>>>> unknown\n";

struct DiscardingSink;

impl RecordSink for DiscardingSink {
    fn write_record(&self, _: Record) -> Result<(), HistoryError> {
        Ok(())
    }

    fn flush(&self) -> Result<(), HistoryError> {
        Ok(())
    }
}

/// Returns the versions that the merge base and the two sides have of each conflicted file.
///
/// A missing stage tells git that this side deleted the file, and a file without stages is untracked.
pub(crate) fn list_conflict_stages<'a>(
    target: &Target<'a>,
    objects: &mut ObjectCache,
) -> Result<Vec<Replacement<'a>>> {
    let mut stages = Vec::new();
    if target.conflicted_paths.is_empty() {
        return Ok(stages);
    }
    let mut trees: [Tree; 3] = Default::default();
    for (tree, id) in trees.iter_mut().zip(find_sides(target)) {
        *tree = target.history.load_tree(id)?;
    }
    let merge = std::cell::LazyCell::new(|| repeat_merge(target));
    let merged_files = BTreeMap::from_iter(target.merged_files.iter().copied());
    for &path in &target.conflicted_paths {
        let mut files = trees.each_ref().map(|tree| tree.find_file(path));
        let mut merged_file = merged_files.get(path).copied().flatten();
        if files.contains(&None) {
            let (renames, conflicts) = &*merge;
            for (file, tree) in files.iter_mut().zip(&trees) {
                *file = file.or_else(|| find_renamed_file(tree, path, renames));
            }
            match conflicts.get(path) {
                // As in git, the one side that has this name has both sides' edits.
                Some(ConflictKind::RenameRename) if files[1..].iter().flatten().count() == 1 => {
                    let stored_file = merged_file.take_if(|file| {
                        target.history.compute_content_length(file.content).is_ok()
                    });
                    for file in files[1..].iter_mut().flatten() {
                        *file = stored_file.unwrap_or(*file);
                    }
                }
                Some(ConflictKind::Content) => {
                    for (file, tree) in files.iter_mut().zip(&trees).skip(1) {
                        *file = file.or_else(|| find_other_rename(tree, path, renames));
                    }
                }
                _ => {}
            }
        }
        let mut git_files = GitFile::write_files(files.into_iter(), target.history, objects)?;
        // The side that brought this file is unknown, or is a third parent.
        if let Some(merged) = merged_file
            && !files[1..].contains(&Some(merged))
        {
            for file in git_files[1..].iter_mut().filter(|file| file.is_none()) {
                *file = write_merged_file(merged, target, objects)?;
            }
        }
        for (stage, file) in STAGES.into_iter().zip(git_files) {
            stages.push(Replacement {
                path,
                file,
                flags: Flags::from_stage(stage),
                stat: Stat::default(),
                min_index: 0,
            });
        }
    }
    Ok(stages)
}

/// Writes `merged`, or [`UNKNOWN_SIDE_CONTENT`] if the store lacks it, as it does most files with conflict markers.
fn write_merged_file(
    merged: FileState,
    target: &Target<'_>,
    objects: &mut ObjectCache,
) -> Result<Option<GitFile>> {
    if let Err(HistoryError::Missing(_)) = target.history.compute_content_length(merged.content) {
        let id = objects.write_object(gix_object::Kind::Blob, UNKNOWN_SIDE_CONTENT)?;
        return Ok(Some(GitFile {
            mode: Mode::FILE,
            id,
        }));
    }
    Ok(GitFile::write_files([Some(merged)].into_iter(), target.history, objects)?[0])
}

fn find_renamed_file(tree: &Tree, path: &[u8], renames: &[Rename]) -> Option<FileState> {
    let mut renames = renames.iter().filter(|rename| rename.target == path);
    renames.find_map(|rename| tree.find_file(&rename.source))
}

/// Returns the file that `tree` has under another new name of the file that was renamed to `path`.
fn find_other_rename(tree: &Tree, path: &[u8], renames: &[Rename]) -> Option<FileState> {
    let source = &renames.iter().find(|rename| rename.target == path)?.source;
    let mut renames = renames.iter().filter(|rename| rename.source == *source);
    renames.find_map(|rename| tree.find_file(&rename.target))
}

/// Returns the manifest of each of [`STAGES`], unless a scoped leaf lacks the history that leads to it.
fn find_sides(target: &Target<'_>) -> [Option<Id>; 3] {
    let history = target.history;
    let ours = target.position.parents.first().copied();
    let sides = match (target.pick, &target.position.parents[..]) {
        (Some((id, direction)), _) => {
            let mainline = history
                .read_manifest(id)
                .and_then(|manifest| history.list_mainline_parents(manifest.header()));
            let parent = mainline.ok().and_then(|ids| ids.first().copied());
            match direction {
                PickDirection::Forward => [parent, ours, Some(id)],
                PickDirection::Reverse => [Some(id), ours, parent],
            }
        }
        (None, &[first, second, ..]) if first != second => {
            let bases = history.find_nearby_merge_bases(first, second);
            [
                bases.ok().and_then(|ids| ids.first().copied()),
                ours,
                Some(second),
            ]
        }
        _ => [None, ours, None],
    };
    sides.map(|id| id.filter(|&id| history.read_manifest(id).is_ok()))
}

/// Returns the renames that the merge followed, which the working tree does not keep, and its conflicts.
fn repeat_merge(target: &Target<'_>) -> (Vec<Rename>, BTreeMap<Vec<u8>, ConflictKind>) {
    let history = target.history;
    let Some((&ours, others)) = target.position.parents.split_first() else {
        return Default::default();
    };
    let request = MergeRequest {
        ours,
        others,
        keep_all_parents: false,
    };
    let result = match target.pick {
        Some((id, direction)) => history.pick_changes(ours, id, direction, &DiscardingSink),
        None => history
            .merge(request, &DiscardingSink)
            .map(|merge| merge.tree),
    };
    let Ok(tree) = result else {
        return Default::default();
    };
    let conflicts = (tree.conflicts.into_iter()).map(|conflict| (conflict.path, conflict.kind));
    (tree.renames, conflicts.collect())
}
