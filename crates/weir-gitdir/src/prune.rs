//! Bounds weir's packs to about twice what git can still reach. git's own objects are left to `git gc`.
//!
//! An update only drops unused commits from the record. [`PackMaintenance`] then deletes objects, while git may run.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use foldhash::HashSet;
use gix_hash::ObjectId;
use walkdir::WalkDir;
use weir_os::files::{allow_absence, sync_directory};

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::{Files, PRIVATE_DIRECTORY, delete_file};
use crate::graph::CommitGraph;
use crate::pack::{PACK_DIRECTORY, Pack, PackWriter};
use crate::pack_set::PackSet;
use crate::record::Record;

/// A smaller pack is always rewritten.
const MIN_KEPT_PACK_BYTES: u64 = 8 << 20;
/// The entries that each reflog but the stash's keeps. Each can hold a version of `main` of its own.
const MAX_REFLOG_ENTRY_COUNT: usize = 100;
/// The entries of a git directory that are not searched for ids. The first three are placeholders during an update.
const SKIPPED_NAMES: [&str; 9] = [
    "HEAD",
    "index",
    "packed-refs",
    "objects",
    "hooks",
    "lfs",
    "modules",
    "shallow",
    PRIVATE_DIRECTORY,
];

/// Returns the commits that `root_text` or a file of git reaches, after truncating the reflogs.
pub(crate) fn find_used_commits(
    files: &Files,
    record: &Record,
    root_text: &[u8],
) -> io::Result<HashSet<ObjectId>> {
    let mut root_ids = Vec::from_iter(iterate_hexadecimal_ids(root_text));
    for path in &list_state_files(files)? {
        if !is_index(files, path)
            && let Some(mut text) = allow_absence(fs::read(path))?
        {
            if path.starts_with(files.join("logs")) && *path != files.join("logs/refs/stash") {
                text = truncate_reflog(files, path, text)?;
            }
            root_ids.extend(iterate_hexadecimal_ids(&text));
        }
    }
    CommitGraph::open(files, record)?.find_reachable_ids(root_ids, false)
}

fn is_index(files: &Files, path: &Path) -> bool {
    path.ends_with("index")
        && (path.parent() == Some(&files.path)
            || path.ancestors().nth(2) == Some(&files.join("worktrees")))
}

/// Returns the files that can name commits: refs, reflogs, linked working trees, and the state of a rebase or a bisection.
pub(crate) fn list_state_files(files: &Files) -> io::Result<Vec<PathBuf>> {
    let entries = WalkDir::new(&files.path).into_iter().filter_entry(|entry| {
        entry.depth() != 1 || !SKIPPED_NAMES.iter().any(|name| entry.file_name() == *name)
    });
    let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|entry| entry.file_type().is_file());
    Ok(entries.into_iter().map(|entry| entry.into_path()).collect())
}

pub(crate) fn iterate_hexadecimal_ids(text: &[u8]) -> impl Iterator<Item = ObjectId> {
    text.split(|byte| !byte.is_ascii_hexdigit())
        .filter(|word| word.len() == HASH_KIND.len_in_hex())
        .filter_map(|word| ObjectId::from_hex(word).ok())
}

fn truncate_reflog(files: &Files, path: &Path, text: Vec<u8>) -> io::Result<Vec<u8>> {
    let lines: Vec<_> = text.split_inclusive(|&byte| byte == b'\n').collect();
    if lines.len() <= MAX_REFLOG_ENTRY_COUNT {
        return Ok(text);
    }
    let text = lines[lines.len() - MAX_REFLOG_ENTRY_COUNT..].concat();
    files.replace_file(path, &text)?;
    Ok(text)
}

/// What git's files name at one time.
#[derive(Default, PartialEq)]
struct Roots {
    ids: BTreeSet<ObjectId>,
    /// The path, inode and ctime of each index.
    indexes: BTreeSet<(PathBuf, u64, i64, i64)>,
}

impl Roots {
    /// Returns `None` while git is writing an index.
    fn read(files: &Files) -> io::Result<Option<Self>> {
        let mut roots = Self::default();
        let guarded_paths = ["HEAD", "index", "packed-refs"].map(|name| files.join(name));
        for path in list_state_files(files)?.into_iter().chain(guarded_paths) {
            if path.ends_with("index.lock") {
                return Ok(None);
            } else if !is_index(files, &path) {
                let text = allow_absence(fs::read(path))?.unwrap_or_default();
                roots.ids.extend(iterate_hexadecimal_ids(&text));
            } else if let Some(metadata) = allow_absence(path.metadata())? {
                (roots.indexes).insert((
                    path,
                    metadata.ino(),
                    metadata.ctime(),
                    metadata.ctime_nsec(),
                ));
            }
        }
        Ok(Some(roots))
    }

    fn find_live_ids(&self, files: &Files, record: &Record) -> io::Result<HashSet<ObjectId>> {
        let mut root_ids = Vec::from_iter(self.ids.iter().copied());
        root_ids.extend(record.commits.iter().map(|commit| commit.git_id));
        root_ids.extend(record.grafts.iter().map(|&[_, graft_id]| graft_id));
        let mut staged_ids = Vec::new();
        for (path, ..) in &self.indexes {
            let index = gix_index::File::at(path, HASH_KIND, true, Default::default())
                .map_err(convert_error)?;
            staged_ids.extend(index.entries().iter().map(|entry| entry.id));
            let mut trees = Vec::from_iter(index.tree());
            while let Some(tree) = trees.pop() {
                root_ids.extend(tree.num_entries.map(|_| tree.id));
                trees.extend(&tree.children);
            }
        }
        let mut live_ids = CommitGraph::open(files, record)?.find_reachable_ids(root_ids, true)?;
        live_ids.extend(staged_ids);
        Ok(live_ids)
    }
}

/// The work on a git directory's packs that follows an update. [`Self::run`] needs no lock, since it deletes nothing.
pub struct PackMaintenance {
    files: Files,
    record: Record,
    pruning: Option<Pruning>,
}

/// Packs that others replace, as long as the roots and the record stay the same.
struct Pruning {
    roots: Roots,
    kept_names: Vec<String>,
    old_names: Vec<String>,
}

impl PackMaintenance {
    pub(crate) fn new(files: Files, record: Record) -> Self {
        Self {
            files,
            record,
            pruning: None,
        }
    }

    /// Makes the packs durable, and copies the objects in use out of those that are due for pruning.
    pub fn run(&mut self) -> io::Result<()> {
        let directory = self.files.join(PACK_DIRECTORY);
        Pack::sync_all(&directory, self.record.packs.iterate_names())?;
        // An older record would name the packs that are about to be deleted.
        sync_directory(&self.files.join(PRIVATE_DIRECTORY))?;
        if self.record.packs.has_unused_objects
            && let Some(roots) = Roots::read(&self.files)?
        {
            self.pruning = Some(self.copy_live_objects(roots)?);
        }
        Ok(())
    }

    /// Replaces the private packs that are small or mostly unused with one pack of their objects in use.
    fn copy_live_objects(&self, roots: Roots) -> io::Result<Pruning> {
        let (directory, packs) = (self.files.join(PACK_DIRECTORY), &self.record.packs);
        // The objects in use that no pack which stays has.
        let mut needed_ids = roots.find_live_ids(&self.files, &self.record)?;
        let list_ids = |name: &str| -> io::Result<_> {
            let index = Pack::read_index(&directory.join(name))?;
            Ok(Vec::from_iter(
                (0..index.num_objects()).map(|number| index.oid_at_index(number).to_owned()),
            ))
        };
        let mut linked_blob_ids = HashSet::default();
        for name in &packs.linked_names {
            // An update reads trees only from private packs, and a shared pack of 0.5.0 has some.
            let pack = Pack::open(directory.join(name))?;
            linked_blob_ids.extend(
                pack.iter()
                    .flat_map(|pack| pack.blobs.get_rows())
                    .map(|&(_, git_id)| git_id),
            );
        }
        needed_ids.retain(|id| !linked_blob_ids.contains(id));
        let (needed_count, mut kept_names, mut old_packs) =
            (needed_ids.len(), Vec::new(), Vec::new());
        for name in Pack::list_names(&directory)? {
            if packs.linked_names.contains(&name) {
                continue;
            }
            let Some(pack) = Pack::open(directory.join(&name))? else {
                continue;
            };
            let ids = list_ids(&name)?;
            let count = ids.iter().filter(|id| needed_ids.contains(*id)).count();
            if pack.byte_count >= MIN_KEPT_PACK_BYTES
                && count * 2 >= ids.len()
                && count * 4 >= needed_count
                && packs.private_names.contains(&name)
            {
                for id in &ids {
                    needed_ids.remove(id);
                }
                kept_names.push(name);
            } else {
                old_packs.push(pack);
            }
        }
        let (file, temporary_path) = self.files.create_temporary_file("pruned-pack")?;
        let mut writer = PackWriter::new((file, temporary_path.clone()))?;
        for pack in &old_packs {
            writer.copy_entries(pack, |id| needed_ids.contains(&id))?;
        }
        if !writer.is_empty() {
            kept_names.push(writer.finish(&directory)?.get_name().to_owned());
        }
        delete_file(&temporary_path)?;
        Pack::sync_all(&directory, kept_names.iter().map(String::as_str))?;
        let mut old_names = Vec::from_iter(old_packs.iter().map(|pack| pack.get_name().to_owned()));
        // A pack is named by its content, so a new one can be an old one.
        old_names.retain(|name| !kept_names.contains(name));
        Ok(Pruning {
            roots,
            kept_names,
            old_names,
        })
    }

    /// Deletes what [`Self::run`] has made unnecessary, if `record` is still the one that it read. `save_packs` replaces
    /// the record's packs. Returns whether no work remains.
    pub(crate) fn finish(
        self,
        record: &Record,
        save_packs: impl FnOnce(PackSet) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (files, directory) = (&self.files, self.files.join(PACK_DIRECTORY));
        let list_commit_ids =
            |record: &Record| Vec::from_iter(record.commits.iter().map(|commit| commit.git_id));
        if record.packs != self.record.packs
            || list_commit_ids(record) != list_commit_ids(&self.record)
        {
            return Ok(false);
        }
        let mut old_names = record.packs.merged_names.clone();
        let mut is_finished = !record.packs.has_unused_objects;
        if let Some(mut pruning) = self.pruning
            && Roots::read(files)?.as_ref() == Some(&pruning.roots)
        {
            // `git gc` lists commits in these caches, and `git fsck` fails if one of them is gone.
            delete_file(&files.join("objects/info/commit-graph"))?;
            allow_absence(fs::remove_dir_all(files.join("objects/info/commit-graphs")))?;
            save_packs(PackSet {
                private_names: pruning.kept_names,
                has_unused_objects: false,
                ..record.packs.clone()
            })?;
            sync_directory(&files.join(PRIVATE_DIRECTORY))?;
            // The record does not name such a pack, and the next pruning reads it.
            pruning
                .old_names
                .retain(|name| matches!(Pack::is_being_reused(&directory.join(name)), Ok(false)));
            old_names.extend(pruning.old_names);
            is_finished = true;
        }
        if !old_names.is_empty() {
            // `git maintenance` lists the old packs in this one.
            delete_file(&directory.join("multi-pack-index"))?;
        }
        for name in old_names {
            Pack::delete(&directory.join(name))?;
        }
        Ok(is_finished)
    }
}
