//! Derives the index of a new position from the previous index (journal/design/git-index.md).

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::SystemTime;

use foldhash::HashMap;
use gix_index::entry::{Flags, Mode, Stat};
use rustix::fs::{AtFlags, statat};
use weir_format::path::iterate_ancestors;
use weir_format::validate_path;
use weir_history::HistoryError;
use weir_os::threads::map_parallel;

use crate::conflicts::list_conflict_stages;
use crate::files::Files;
use crate::index::{Index, Replacement};
use crate::index_diff::{IndexDiff, TREE_EXTENSION};
use crate::input::open_regular_file;
use crate::monitor::add_monitor_extensions;
use crate::objects::{ObjectCache, choose_thread_count};
use crate::resets::hash_file;
use crate::tree::{EditRule, GitFile, TreeBuilder};
use crate::{IndexState, Result, Scan, Target, Time};

/// What an update knows of the index that it replaces.
pub(crate) struct OldIndex {
    /// `None` if the command has not read it.
    pub index: Option<Index>,
    /// As for [`Index::load`].
    pub verifies_checksum: bool,
    /// The files that weir has written again with their checked-out content.
    pub rewritten_paths: BTreeSet<Vec<u8>>,
}

/// An index that has not been written.
pub(crate) struct NewIndex {
    index: Index,
    tree_extension: Option<Vec<u8>>,
    old_index: Index,
    scan: Scan,
}

impl NewIndex {
    /// Writes the index to a temporary file, and returns its path. `other_work` runs meanwhile.
    pub(crate) fn write(
        self,
        files: &Files,
        target: &Target<'_>,
        other_work: impl FnOnce() -> Result<()>,
    ) -> Result<PathBuf> {
        let (file, path) = files.create_temporary_file("index")?;
        let mut modified_time = self.scan.time;
        self.index.write_to(&file, || {
            let mut extensions =
                Vec::from_iter(self.tree_extension.map(|data| (TREE_EXTENSION, data)));
            let indexes = [&self.old_index, &self.index];
            modified_time =
                add_monitor_extensions(&mut extensions, files, target, &self.scan, indexes)?;
            drop(self.old_index);
            other_work().map(|()| extensions)
        })?;
        // git trusts the stat data only of files that are older than the index.
        file.set_modified(modified_time)?;
        Ok(path)
    }

    /// Whether it has exactly the files of the checked-out manifest.
    pub(crate) fn equals_head(&self) -> bool {
        self.tree_extension.is_some()
    }
}

/// Returns the index of the checked-out manifest. The entries of `old_index` that stay keep their stat data, apart from
/// those of `rewritten_paths`.
///
/// A pending merge's result is staged with its submodules, as in git. Otherwise `git clean` and `git restore` would drop the other side's
/// changes, and the merge commit would revert them. The added files and flags of `kept_state` stay.
pub(crate) fn build_index(
    target: &Target<'_>,
    kept_state: &IndexState,
    (old_index, rewritten_paths, scan): (Index, &BTreeSet<Vec<u8>>, Scan),
    mut trees: TreeBuilder<'_>,
    objects: &mut ObjectCache<'_>,
) -> Result<NewIndex> {
    let head_tree_id =
        trees.write_manifest_tree(target.position.parents.first().copied(), objects)?;
    let staged_paths = stage_files(target, kept_state, &mut trees, objects)?;
    let diff = IndexDiff::compute(&old_index, trees.root_id, |id| {
        trees.store.read_tree(id, objects)
    })?;

    // An edit of the same size in the second of a file's stat data would go unnoticed once the index is newer.
    let mut paths = Vec::from_iter(scan.changed_paths.iter().map(|path| &path[..]));
    paths.extend(
        old_index
            .iterate_irregular_entries()
            .map(|entry| entry.get_path()),
    );
    paths.extend(kept_state.hidden_files.keys().map(|path| &*path.0));
    paths.extend(rewritten_paths.iter().map(|path| &path[..]));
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

    let stats = read_stats(target, &scan, &staged_paths, &files)?;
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
                    stat,
                }),
        );
    if !target.conflicted_paths.is_empty() {
        replacements.extend(list_conflict_stages(target, objects)?);
        replacements.sort_by_key(|replacement| replacement.path);
    }
    // git must not find a tree id for staged files, since no pack has those trees.
    let equals_head =
        trees.root_id == head_tree_id && staged_paths.is_empty() && !head_tree_id.is_empty_tree();
    Ok(NewIndex {
        index: old_index.splice(&replacements)?,
        tree_extension: equals_head.then_some(diff.tree_extension),
        old_index,
        scan,
    })
}

/// Applies the pending merge and the added files to `trees`, and returns their paths.
pub(crate) fn stage_files<'a>(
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
        trees.remove_submodules(objects)?;
    }
    trees.set_files(&Vec::from_iter(merged_files.clone()), objects)?;
    trees.add_submodules(merged_submodules.unwrap_or_default(), objects)?;
    let added_files = kept_state.added_files.iter();
    let mut added_files =
        Vec::from_iter(added_files.map(|(path, added)| (&*path.0, Some(added.file))));
    added_files.retain(|(path, _)| !conflicted_paths.contains(path));
    trees.edit_root(&added_files, EditRule::AddIfFree, objects)?;
    Ok(merged_files
        .into_keys()
        .chain(added_files.iter().map(|&(path, _)| path))
        .collect())
}

/// Returns the stat data of each of `files`. It is zero unless the file had that content from `scan` until now.
fn read_stats(
    target: &Target<'_>,
    scan: &Scan,
    staged_paths: &BTreeSet<&[u8]>,
    files: &[(&[u8], Option<GitFile>)],
) -> io::Result<Vec<Stat>> {
    let mounted_stats =
        (target.read_mounted_stats)(&Vec::from_iter(files.iter().map(|&(path, _)| path)));
    let root = open_regular_file(target.tree_root)?;
    let get_mounted_stat = |index: usize| *mounted_stats.get(index)?;
    let read_path_stat = |path: &[u8]| {
        let stat = statat(&root, path, AtFlags::SYMLINK_NOFOLLOW);
        stat.ok().map(convert_stat)
    };
    let precedes_scan = |stat: &Stat| SystemTime::from(stat.ctime) < scan.time;
    let read_stat = |&index: &usize| {
        let (path, file) = (files[index].0, files[index].1?);
        // A path from the old index can be anything.
        validate_path(path).ok()?;
        // `git merge --abort` fails on a staged file without stat data.
        if staged_paths.contains(path) {
            let found = hash_file(&target.tree_root.join(OsStr::from_bytes(path)));
            found.ok()?.filter(|&found| found == file)?;
        } else {
            scan.changed_paths
                .binary_search_by(|other| other[..].cmp(path))
                .err()?;
        }
        get_mounted_stat(index)
            .or_else(|| read_path_stat(path))
            .filter(precedes_scan)
    };
    let indexes = Vec::from_iter(0..files.len());
    let mut stats = map_parallel(
        &indexes,
        choose_thread_count(),
        || (),
        |(), index| io::Result::Ok(read_stat(index)),
    )?;

    // A rename can put another file at a path and keep its ctime, but it changes that of one of the path's directories.
    let mut directory_verdicts = HashMap::default();
    for (index, stat) in stats.iter_mut().enumerate() {
        let is_unchanged = |directory| {
            *directory_verdicts
                .entry(directory)
                .or_insert_with(|| read_path_stat(directory).filter(precedes_scan).is_some())
        };
        let mut directories = iterate_ancestors(files[index].0).chain([&b"."[..]]);
        if stat.is_some() && get_mounted_stat(index).is_none() && !directories.all(is_unchanged) {
            *stat = None;
        }
    }
    Ok(stats.into_iter().map(Option::unwrap_or_default).collect())
}

/// git keeps the low 32 bits of each field.
fn convert_stat(stat: rustix::fs::Stat) -> Stat {
    Stat {
        mtime: Time {
            secs: stat.st_mtime as u32,
            nsecs: stat.st_mtime_nsec as u32,
        },
        ctime: Time {
            secs: stat.st_ctime as u32,
            nsecs: stat.st_ctime_nsec as u32,
        },
        dev: stat.st_dev as u32,
        ino: stat.st_ino as u32,
        uid: stat.st_uid,
        gid: stat.st_gid,
        size: stat.st_size as u32,
    }
}
