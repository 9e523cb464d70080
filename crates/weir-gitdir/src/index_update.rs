//! Derives the index of a new position from the previous index (journal/design/git-index.md).

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_index::entry::{Flags, Mode, Stat};
use rustix::fs::{AtFlags, statat};
use weir_format::path::iterate_ancestors;
use weir_format::{FileState, validate_path};
use weir_history::{Change, HistoryError};
use weir_os::threads::map_parallel;

use crate::barrier::DISCARDED_INDEX_FILE;
use crate::conflicts::list_conflict_stages;
use crate::files::Files;
use crate::graph::CommitGraph;
use crate::index::{Entry, Index, Replacement};
use crate::index_diff::{DetachedIndexDiff, IndexDiff, TREE_EXTENSION};
use crate::input::{open_regular_file, run_beside};
use crate::monitor::add_monitor_extensions;
use crate::objects::choose_thread_count;
use crate::record::Record;
use crate::resets::hash_file;
use crate::tree::{EditRule, TreeBuilder};
use crate::{IndexState, Result, Scan, Target, Time};

/// What a handle knows of the index that its next update replaces.
#[derive(Default)]
pub(crate) struct OldIndex {
    /// `None` if the command has not read it.
    pub index: Option<Index>,
    /// As for [`Index::load`].
    pub verifies_checksum: bool,
    /// The files that weir has written again with their checked-out content.
    pub rewritten_paths: BTreeSet<Vec<u8>>,
    /// How `index` differs from the new one, if nothing is staged and that is known before the update.
    pub diff: Option<DetachedIndexDiff>,
    /// Those of the move's new files, if they have been read. A file that has changed since has other stat data.
    pub mounted_stats: Option<MountedStats>,
}

/// The result of [`Target::read_mounted_stats`].
pub(crate) type MountedStats = Vec<Option<(FileState, Stat)>>;

/// Returns the files that `changes` write.
pub(crate) fn list_new_files(changes: &[Change]) -> Vec<(&[u8], Option<FileState>)> {
    let changes = changes.iter().filter(|change| change.new.is_some());
    Vec::from_iter(changes.map(|change| (&*change.path, change.new)))
}

impl OldIndex {
    /// Returns the index at `path`, unless it is absent or unreadable.
    pub(crate) fn load_file(&self, files: &Files, path: &Path) -> Option<Index> {
        let record = Record::default();
        Index::load(
            path,
            &CommitGraph::open(files, &record),
            self.verifies_checksum,
        )
        .ok()?
    }
}

/// What a new index needs from the working tree. It is read while the trees are written and compared.
struct FileStats<'a> {
    scan: Scan,
    /// The files that the move has written, sorted by path.
    files: Vec<(&'a [u8], Option<FileState>)>,
    /// The stat data of each of `files`.
    stats: Vec<Stat>,
}

/// What the new index has beyond the checked-out manifest, whose tree is `head_tree_id`.
#[derive(Default)]
pub(crate) struct StagedFiles<'a> {
    head_tree_id: Option<ObjectId>,
    paths: BTreeSet<&'a [u8]>,
    conflict_stages: Vec<Replacement<'a>>,
}

/// Writes the index of the trees from `receive_trees`, if there are any, to a temporary file. Returns its path, and whether
/// it has exactly the files of the checked-out manifest. `changes` are those of the move, as far as they are known.
///
/// The entries that stay keep their stat data. The flags of `kept_state` stay.
pub(crate) fn write_index<'a>(
    files: &Files,
    target: &Target<'_>,
    (mut old, kept_state): (OldIndex, &IndexState),
    changes: &[Change],
    receive_trees: impl FnOnce() -> Option<(StagedFiles<'a>, TreeBuilder)>,
) -> Result<Option<(PathBuf, bool)>> {
    let old_index = (old.index.take())
        .or_else(|| old.load_file(files, &files.join(DISCARDED_INDEX_FILE)))
        .map_or_else(Index::create_empty, Ok)?;
    let compare_trees = || {
        if let Some(diff) = old.diff.take() {
            return Ok(Some((
                StagedFiles::default(),
                diff.attach_index(&old_index),
                true,
            )));
        }
        let Some((staged, mut trees)) = receive_trees() else {
            return Ok(None);
        };
        let equals_head = Some(trees.root_id) == staged.head_tree_id
            && staged.paths.is_empty()
            && !trees.root_id.is_empty_tree();
        // git must not find a tree id for staged files, since no pack has those trees.
        let mut unstored_ids = HashSet::default();
        if !equals_head {
            unstored_ids = trees.list_edited_ids();
            unstored_ids.insert(trees.root_id);
        }
        let diff = IndexDiff::compute(&old_index, trees.root_id, &unstored_ids, |id| {
            trees.read_tree(id)
        })?;
        Ok(Some((staged, diff, equals_head)))
    };
    let (Some((staged, diff, equals_head)), Some(stats)) = run_beside(
        compare_trees,
        Some(|| FileStats::read(target, changes, old.mounted_stats.take())),
    )?
    else {
        return Ok(None);
    };
    let path = stats.write_index(
        files,
        target,
        (staged, kept_state),
        diff,
        &old.rewritten_paths,
    )?;
    Ok(Some((path, equals_head)))
}

impl<'a> FileStats<'a> {
    fn read(
        target: &Target<'_>,
        changes: &'a [Change],
        mounted_stats: Option<MountedStats>,
    ) -> Result<Self> {
        let scan = (target.scan_tree)()?;
        let files = list_new_files(changes);
        Ok(Self {
            stats: read_stats(target, &scan, &files, mounted_stats, |path, _| {
                scan.is_unchanged(path)
            })?,
            scan,
            files,
        })
    }

    /// Applies `diff` to its index, and returns the path of the result.
    fn write_index(
        &self,
        files: &Files,
        target: &Target<'_>,
        (staged, kept_state): (StagedFiles<'_>, &IndexState),
        mut diff: IndexDiff<'_>,
        rewritten_paths: &BTreeSet<Vec<u8>>,
    ) -> Result<PathBuf> {
        let tree_extension = std::mem::take(&mut diff.tree_extension);
        // An edit of the same size in the second of a file's stat data would go unnoticed once the index is newer.
        let paths = (self.scan.changed_paths.iter().chain(rewritten_paths))
            .chain(kept_state.hidden_files.keys().map(|path| &path.0))
            .map(|path| &path[..])
            .chain(diff.index.iterate_irregular_entries().map(Entry::get_path))
            .chain(staged.paths.iter().copied());
        let differences = diff.differences.iter().zip(&diff.entry_indexes);
        let rows = (differences.map(|((path, file), &index)| (&path[..], *file, index)))
            .chain(paths.filter_map(|path| Some((path, Some(diff.find_tree_entry(path)?), 0))));
        let mut replacements = Vec::from_iter(rows.map(|(path, file, min_index)| Replacement {
            path,
            file,
            flags: match file {
                // A checkout has no directory for a submodule, which git would report as a deletion.
                Some(file) if file.mode == Mode::COMMIT => Flags::ASSUME_VALID,
                _ => kept_state.get_flags(path),
            },
            stat: Stat::default(),
            min_index,
        }));
        if replacements.len() > diff.differences.len() {
            replacements.sort_by_key(|row| row.path);
            replacements.dedup_by_key(|row| row.path);
        }
        self.fill_stats(target, &staged.paths, &mut replacements)?;
        if !staged.conflict_stages.is_empty() {
            replacements.extend(staged.conflict_stages);
            replacements.sort_by_key(|replacement| replacement.path);
        }
        let index = diff.index.splice(&replacements);
        let (file, path) = files.create_temporary_file("index")?;
        let mut modified_time = self.scan.time;
        index.write_to(&file, || {
            let mut extensions = vec![(TREE_EXTENSION, tree_extension)];
            modified_time =
                add_monitor_extensions(&mut extensions, files, target, &self.scan, &index)?;
            Ok(extensions)
        })?;
        // git trusts the stat data only of files that are older than the index.
        file.set_modified(modified_time)?;
        Ok(path)
    }

    /// Sets the stat data of the sorted `replacements`, and reads what [`Self::read`] has not.
    fn fill_stats(
        &self,
        target: &Target<'_>,
        staged_paths: &BTreeSet<&[u8]>,
        replacements: &mut [Replacement<'_>],
    ) -> Result<()> {
        let mut known_rows = self.files.iter().zip(&self.stats).peekable();
        let mut others = Vec::new();
        for replacement in replacements.iter_mut().filter(|row| row.file.is_some()) {
            while known_rows
                .next_if(|((path, _), _)| *path < replacement.path)
                .is_some()
            {}
            match known_rows.next_if(|((path, _), _)| *path == replacement.path) {
                Some((_, &stat)) if !staged_paths.contains(replacement.path) => {
                    replacement.stat = stat
                }
                _ => others.push(replacement),
            }
        }
        let tree = (target.history).load_tree(target.position.parents.first().copied())?;
        let merged_files = BTreeMap::from_iter(target.merged_files.iter().copied());
        let find_file = |path| {
            merged_files
                .get(path)
                .copied()
                .unwrap_or_else(|| tree.find_file(path))
        };
        let files = Vec::from_iter(others.iter().map(|row| (row.path, find_file(row.path))));
        let stats = read_stats(target, &self.scan, &files, None, |path, is_stored| {
            if !staged_paths.contains(path) {
                return self.scan.is_unchanged(path);
            }
            // `git merge --abort` fails on a staged file without stat data.
            let row = &others[others.partition_point(|row| row.path < path)];
            is_stored
                || validate_path(path).is_ok()
                    && hash_file(&target.tree_root.join(OsStr::from_bytes(path)))
                        .is_ok_and(|file| file == row.file)
        })?;
        for (replacement, stat) in others.into_iter().zip(stats) {
            replacement.stat = stat;
        }
        Ok(())
    }
}

impl Scan {
    fn is_unchanged(&self, path: &[u8]) -> bool {
        self.changed_paths
            .binary_search_by(|other| other[..].cmp(path))
            .is_err()
    }
}

/// Returns false only if [`stage_files`] stages nothing.
pub(crate) fn may_stage_files(target: &Target<'_>, kept_state: &IndexState) -> bool {
    target.position.parents.len() > 1
        || !target.merged_files.is_empty()
        || !target.conflicted_paths.is_empty()
        || !kept_state.added_files.is_empty()
}

/// Gives `trees` the files of the new index, with the added files of `kept_state`, and writes their blobs.
///
/// A pending merge's result is staged with its submodules, as in git. Otherwise `git clean` and `git restore` would drop the other side's
/// changes, and the merge commit would revert them.
pub(crate) fn stage_files<'a>(
    target: &Target<'a>,
    kept_state: &'a IndexState,
    trees: &mut TreeBuilder,
) -> Result<StagedFiles<'a>> {
    let head_tree_id = trees.write_manifest_tree(target.position.parents.first().copied())?;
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
    trees.set_files(&Vec::from_iter(merged_files.clone()))?;
    trees.add_submodules(merged_submodules.unwrap_or_default())?;
    let added_files = kept_state.added_files.iter();
    let mut added_files =
        Vec::from_iter(added_files.map(|(path, added)| (&*path.0, Some(added.file))));
    added_files.retain(|(path, _)| !conflicted_paths.contains(path));
    trees.edit_root(&added_files, EditRule::AddIfFree)?;
    let added_paths = added_files.iter().map(|&(path, _)| path);
    Ok(StagedFiles {
        head_tree_id: Some(head_tree_id),
        paths: merged_files.into_keys().chain(added_paths).collect(),
        conflict_stages: list_conflict_stages(target, &mut trees.objects)?,
    })
}

/// Returns the stat data of each of `files`. It is zero unless the file `was_intact` after `scan` began, and has been since.
/// That function also gets whether a mount's server has exactly this file at the path.
fn read_stats(
    target: &Target<'_>,
    scan: &Scan,
    files: &[(&[u8], Option<FileState>)],
    mounted_stats: Option<MountedStats>,
    was_intact: impl Fn(&[u8], bool) -> bool + Sync,
) -> io::Result<Vec<Stat>> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let mounted_stats = mounted_stats.unwrap_or_else(|| {
        (target.read_mounted_stats)(&Vec::from_iter(files.iter().map(|&(path, _)| path)))
    });
    // A rename can have put another file at the path after the scan.
    let get_mounted_stat = |index: usize| {
        let (file, stat) = (*mounted_stats.get(index)?)?;
        (Some(file) == files[index].1).then_some(stat)
    };
    let root = open_regular_file(target.tree_root)?;
    let read_path_stat = |path: &[u8]| {
        let stat = statat(&root, path, AtFlags::SYMLINK_NOFOLLOW);
        stat.ok().map(convert_stat)
    };
    let precedes_scan = |stat: &Stat| SystemTime::from(stat.ctime) < scan.time;
    let read_stat = |&index: &usize| {
        let mounted_stat = get_mounted_stat(index);
        let path = Some(files[index].0).filter(|path| was_intact(path, mounted_stat.is_some()))?;
        mounted_stat
            // A path from the old index can be anything.
            .or_else(|| validate_path(path).ok().and_then(|()| read_path_stat(path)))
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
