//! Derives the index of a new position from the previous index (journal/design/git-index.md).

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::SystemTime;

use gix_index::entry::{Flags, Mode, Stat};
use weir_format::validate_path;
use weir_history::HistoryError;
use weir_os::threads::map_parallel;

use crate::conflicts::list_conflict_stages;
use crate::files::Files;
use crate::index::{Index, Replacement};
use crate::index_diff::{IndexDiff, TREE_EXTENSION};
use crate::monitor::add_monitor_extensions;
use crate::objects::{ObjectCache, choose_thread_count};
use crate::resets::hash_file;
use crate::tree::{EditRule, GitFile, TreeBuilder};
use crate::{Error, IndexState, Result, Scan, Target};

/// Returns the index of the checked-out manifest, and its mtime. The entries of `old_index` that stay keep their stat data.
///
/// A pending merge's result is staged with its submodules, as in git. Otherwise `git clean` and `git restore` would drop the other side's
/// changes, and the merge commit would revert them. The added files and flags of `kept_state` stay.
pub(crate) fn build_index(
    (git_files, target): (&Files, &Target<'_>),
    kept_state: &IndexState,
    (old_index, scan): (&Index, &Scan),
    mut trees: TreeBuilder<'_>,
    objects: &mut ObjectCache<'_>,
) -> Result<(Index, SystemTime)> {
    let head_tree_id =
        trees.write_manifest_tree(target.position.parents.first().copied(), objects)?;
    let staged_paths = stage_files(target, kept_state, &mut trees, objects)?;
    let diff = IndexDiff::compute(old_index, Some(trees.root_id), &mut trees.store)?;

    // An edit of the same size in the second of a file's stat data would go unnoticed once the index is newer.
    let mut paths = Vec::from_iter(scan.changed_paths.iter().map(|path| &path[..]));
    paths.extend(
        old_index
            .iterate_irregular_entries()
            .map(|entry| entry.get_path()),
    );
    paths.extend(kept_state.hidden_files.keys().map(|path| &*path.0));
    paths.extend(&staged_paths);
    let mut files = Vec::from_iter(
        diff.differences
            .iter()
            .map(|(path, file)| (&path[..], *file)),
    );
    files.extend(
        paths
            .into_iter()
            .filter_map(|path| Some((path, Some(diff.find_tree_entry(path)?)))),
    );
    files.sort_by_key(|&(path, _)| path);
    files.dedup_by_key(|&mut (path, _)| path);

    let build_replacement = |(): &mut (), &(path, file): &(&'_ [u8], Option<GitFile>)| {
        // `git merge --abort` fails on a staged file without stat data.
        let is_verified = || match staged_paths.contains(path) {
            true => hash_file(&target.tree_root.join(OsStr::from_bytes(path)))
                .is_ok_and(|found| found == file),
            false => scan
                .changed_paths
                .binary_search_by(|other| other[..].cmp(path))
                .is_err(),
        };
        let has_stat = file.is_some() && validate_path(path).is_ok() && is_verified();
        Ok::<_, Error>(
            has_stat
                .then(|| read_unchanged_stat(target, scan.time, path))
                .flatten(),
        )
    };
    let stats = map_parallel(&files, choose_thread_count(), || (), build_replacement)?;
    let mut replacements =
        Vec::from_iter(
            files
                .iter()
                .zip(stats)
                .map(|(&(path, file), stat)| Replacement {
                    path,
                    file,
                    flags: match file {
                        // A checkout has no directory for a submodule, which git would report as a deletion.
                        Some(file) if file.mode == Mode::COMMIT => Flags::ASSUME_VALID,
                        _ => kept_state.get_flags(path),
                    },
                    stat: stat.unwrap_or_default(),
                }),
        );
    if !target.conflicted_paths.is_empty() {
        replacements.extend(list_conflict_stages(target, objects)?);
        replacements.sort_by_key(|replacement| replacement.path);
    }
    let mut index = old_index.splice(&replacements);
    let mut extensions = Vec::new();
    // git must not find a tree id for staged files, since no pack has those trees.
    if trees.root_id == head_tree_id && staged_paths.is_empty() && !head_tree_id.is_empty_tree() {
        extensions.push((TREE_EXTENSION, diff.tree_extension));
    }
    let indexes = [old_index, &index];
    let modified_time = add_monitor_extensions(&mut extensions, git_files, target, scan, indexes)?;
    index.append_extensions(extensions);
    Ok((index, modified_time))
}

/// Applies the pending merge and the added files to `trees`, and returns their paths.
fn stage_files<'a>(
    target: &Target<'a>,
    kept_state: &'a IndexState,
    trees: &mut TreeBuilder<'_>,
    objects: &mut ObjectCache<'_>,
) -> Result<BTreeSet<&'a [u8]>> {
    let mut merged_files = BTreeMap::from_iter(target.merged_files.iter().copied());
    let conflicted_paths = BTreeSet::from_iter(target.conflicted_paths.iter().copied());
    merged_files.extend(conflicted_paths.iter().map(|&path| (path, None)));
    let merged_submodules = match &target.position.parents[..] {
        parents @ [ours, other, ..] if ours != other => {
            match target
                .history
                .load_inherited_submodules(parents, Some(*ours))
            {
                // The commit fetches that history, and then reports any difference from the index.
                Err(HistoryError::HistoryMissing { .. }) => None,
                result => Some(result?),
            }
        }
        _ => None,
    };
    if merged_submodules.is_some() {
        trees.remove_submodules()?;
    }
    trees.set_files(&Vec::from_iter(merged_files.clone()), objects)?;
    trees.add_submodules(merged_submodules.unwrap_or_default())?;
    let added_files = kept_state.added_files.iter();
    let mut added_files =
        Vec::from_iter(added_files.map(|(path, added)| (&*path.0, Some(added.file))));
    added_files.retain(|(path, _)| !conflicted_paths.contains(path));
    trees.edit_root(&added_files, EditRule::AddIfFree)?;
    Ok(merged_files
        .into_keys()
        .chain(added_files.iter().map(|&(path, _)| path))
        .collect())
}

/// Returns the stat data of `path`, unless the file may have changed since `scan_time`.
fn read_unchanged_stat(target: &Target<'_>, scan_time: SystemTime, path: &[u8]) -> Option<Stat> {
    let path = target.tree_root.join(OsStr::from_bytes(path));
    let stat = Stat::from_fs(&gix_index::fs::Metadata::from_path_no_follow(&path).ok()?).ok()?;
    (SystemTime::from(stat.ctime) < scan_time).then_some(stat)
}
