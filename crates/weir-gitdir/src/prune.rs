//! Bounds weir's packs to about twice what git can still reach. git's own objects are left to `git gc`.
//!
//! An update only drops unused commits from the record. [`PackMaintenance`] then copies the objects in use, while git may run.
//! A later command deletes the [`ObsoletePacks`], since `git fsck` and `git gc` fail if a pack disappears while they run.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use foldhash::HashSet;
use gix_hash::ObjectId;
use walkdir::WalkDir;
use weir_os::files::{allow_absence, sync_directory};

use crate::HASH_KIND;
use crate::barrier::is_locked_by_git;
use crate::error::convert_error;
use crate::files::{Files, PRIVATE_DIRECTORY, close_in_background, delete_file};
use crate::graph::CommitGraph;
use crate::index::Index;
use crate::index_diff::list_cached_tree_ids;
use crate::input::read_file;
use crate::pack::{PACK_DIRECTORY, Pack, PackWriter};
use crate::pack_set::{PackSet, locate_packs};
use crate::record::Record;

/// A smaller pack is always rewritten.
const MIN_KEPT_PACK_BYTES: u64 = 8 << 20;
/// The entries that each reflog but the stash's keeps. Each can hold a version of `main` of its own.
const MAX_REFLOG_ENTRY_COUNT: usize = 100;
/// git's directories that can name commits. Any other is another tool's, or has only objects and programs.
const STATE_DIRECTORIES: [&str; 6] = [
    "logs",
    "rebase-apply",
    "rebase-merge",
    "refs",
    "sequencer",
    "worktrees",
];
/// A larger file is no state of git, unless it is an index or a reflog.
const MAX_STATE_FILE_BYTES: u64 = 4 << 20;
/// The files of a git directory that are not searched for ids. The first three are placeholders during an update.
const SKIPPED_FILES: [&str; 4] = ["HEAD", "index", "packed-refs", "shallow"];

/// Returns weir's commits that `root_text` or a file of git reaches, after truncating the reflogs.
pub(crate) fn find_used_commits(
    files: &Files,
    record: &mut Record,
    root_text: &[u8],
) -> io::Result<HashSet<ObjectId>> {
    let mut root_ids = Vec::from_iter(iterate_hexadecimal_ids(root_text));
    for path in &list_state_files(files)? {
        if !is_index(files, path)
            && let Some(mut text) = allow_absence(read_file(path))?
        {
            if let Ok(name) = path.strip_prefix(files.join("logs"))
                && name != Path::new("refs/stash")
                && !is_locked_by_git(files, &name.to_string_lossy())
            {
                text = truncate_reflog(files, path, text)?;
            }
            root_ids.extend(iterate_hexadecimal_ids(&text));
        }
    }
    let mut unrelated_ids = record.unrelated_ids.clone();
    let graph = CommitGraph::open(files, record);
    // A reflog can name an ancestor of an unrelated commit.
    graph.find_bases_of_roots(root_ids.iter().copied(), &mut unrelated_ids)?;
    let named_ids = HashSet::from_iter(root_ids.iter().copied());
    unrelated_ids.retain(|id| named_ids.contains(id));
    let (used_ids, _) =
        graph.find_reachable_ids(root_ids, false, |id| unrelated_ids.contains(&id))?;
    drop(graph);
    record.unrelated_ids = unrelated_ids;
    Ok(used_ids)
}

pub(crate) fn is_index(files: &Files, path: &Path) -> bool {
    path.ends_with("index")
        && (path.parent() == Some(&files.path)
            || path.ancestors().nth(2) == Some(&files.join("worktrees")))
}

/// Returns the files that can name commits: refs, reflogs, linked working trees, and the state of a rebase or a bisection.
pub(crate) fn list_state_files(files: &Files) -> io::Result<Vec<PathBuf>> {
    let entries = WalkDir::new(&files.path).into_iter().filter_entry(|entry| {
        let is_in = |names: &[&str]| names.iter().any(|name| entry.file_name() == *name);
        match (entry.depth(), entry.file_type().is_dir()) {
            (1, true) => is_in(&STATE_DIRECTORIES),
            (1, false) => !is_in(&SKIPPED_FILES),
            _ => true,
        }
    });
    let mut paths = Vec::new();
    for entry in entries {
        let entry = entry?;
        if entry.file_type().is_file()
            && (entry.path().starts_with(files.join("logs"))
                || is_index(files, entry.path())
                || (entry.path().metadata()).is_ok_and(|file| file.len() <= MAX_STATE_FILE_BYTES))
        {
            paths.push(entry.into_path());
        }
    }
    Ok(paths)
}

pub(crate) fn iterate_hexadecimal_ids(text: &[u8]) -> impl Iterator<Item = ObjectId> {
    text.split(|byte| !byte.is_ascii_hexdigit())
        .filter(|word| word.len() == HASH_KIND.len_in_hex())
        .filter_map(|word| ObjectId::from_hex(word).ok())
}

fn truncate_reflog(files: &Files, path: &Path, text: Vec<u8>) -> io::Result<Vec<u8>> {
    let lines = text.split_inclusive(|&byte| byte == b'\n').rev();
    let kept_length: usize = lines.take(MAX_REFLOG_ENTRY_COUNT).map(<[u8]>::len).sum();
    if kept_length == text.len() {
        return Ok(text);
    }
    let text = text[text.len() - kept_length..].to_vec();
    files.replace_file(path, &text)?;
    Ok(text)
}

/// What git's files name.
#[derive(Default)]
struct Roots {
    ids: Vec<ObjectId>,
    /// The files of the indexes.
    blob_ids: Vec<ObjectId>,
}

impl Roots {
    /// `guarded_text` is `HEAD` and `packed-refs` during an update that replaces the index.
    fn read(files: &Files, record: &Record, guarded_text: Option<&[u8]>) -> io::Result<Self> {
        let mut roots = Self::default();
        let mut paths = list_state_files(files)?;
        match guarded_text {
            Some(text) => roots.ids.extend(iterate_hexadecimal_ids(text)),
            None => paths.extend(["HEAD", "index", "packed-refs"].map(|name| files.join(name))),
        }
        roots
            .ids
            .extend(record.grafts.iter().map(|&[_, graft_id]| graft_id));
        roots
            .blob_ids
            .extend(record.index.added_files.values().map(|added| added.file.id));
        for path in paths {
            if !is_index(files, &path) {
                let text = allow_absence(read_file(&path))?.unwrap_or_default();
                roots.ids.extend(iterate_hexadecimal_ids(&text));
            } else if path.try_exists()? {
                let (index, shared) = Index::read_parts(&path).map_err(convert_error)?;
                let entries = shared
                    .iter()
                    .chain([&index])
                    .flat_map(Index::iterate_entries);
                (roots.blob_ids).extend(entries.map(|entry| entry.get_file().id));
                roots.ids.extend(list_cached_tree_ids(&index)?);
            }
        }
        Ok(roots)
    }
}

/// The work on a git directory's packs that follows an update. [`Self::run`] needs no lock, since it only adds files.
pub struct PackMaintenance {
    files: Files,
    record: Record,
    pruning: Option<Pruning>,
}

/// Packs whose objects in use have been copied.
struct Pruning {
    kept_names: Vec<String>,
    old_names: Vec<String>,
    /// The commits and trees that were in use. They reach none of `unused_ids`.
    used_ids: HashSet<ObjectId>,
    /// The objects that only `old_names` have.
    unused_ids: HashSet<ObjectId>,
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
        self.record.packs.sync_packs(&self.files)?;
        // An older record would name the packs that are about to be deleted.
        sync_directory(&self.files.join(PRIVATE_DIRECTORY))?;
        if self.record.packs.has_unused_objects {
            self.pruning = Some(self.copy_live_objects(&locate_packs(&self.files)?)?);
        }
        Ok(())
    }

    /// Replaces the private packs that are small or mostly unused with one pack of their objects in use.
    fn copy_live_objects(&self, paths: &BTreeMap<String, PathBuf>) -> io::Result<Pruning> {
        let (directory, packs) = (self.files.join(PACK_DIRECTORY), &self.record.packs);
        let mut roots = Roots::read(&self.files, &self.record, None)?;
        roots
            .ids
            .extend(self.record.commits.iter().map(|commit| commit.git_id));
        let graph = CommitGraph::open(&self.files, &self.record);
        // The objects in use that no pack which stays has.
        let (used_ids, mut needed_ids) = graph.find_reachable_ids(roots.ids, true, |_| false)?;
        needed_ids.extend(roots.blob_ids.iter().chain(&used_ids));
        let mut unused_ids = HashSet::default();
        let list_ids = |name: &str| -> io::Result<_> {
            let index = Pack::read_index(&paths[name])?;
            Ok(Vec::from_iter(
                (0..index.num_objects()).map(|number| index.oid_at_index(number).to_owned()),
            ))
        };
        let mut kept_ids = Vec::new();
        for name in &packs.linked_names {
            // An update reads trees only from private packs, and a shared pack of 0.5.0 has some.
            kept_ids.extend(Pack::list_blob_ids(&paths[name])?);
        }
        for id in &kept_ids {
            needed_ids.remove(id);
        }
        let (needed_count, mut kept_names, mut old_packs) =
            (needed_ids.len(), Vec::new(), Vec::new());
        for name in paths.keys().cloned() {
            if packs.linked_names.contains(&name) {
                continue;
            }
            let Some(pack) = Pack::open(paths[&name].clone())? else {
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
                kept_ids.extend(ids);
            } else {
                unused_ids.extend(ids);
                old_packs.push(pack);
            }
        }
        for id in kept_ids.iter().chain(&needed_ids) {
            unused_ids.remove(id);
        }
        unused_ids.shrink_to_fit();
        let (file, temporary_path) = self.files.create_temporary_file("pruned-pack")?;
        let mut writer = PackWriter::new((file, temporary_path.clone()))?;
        for pack in &old_packs {
            writer.copy_entries(pack, |id| needed_ids.contains(&id))?;
        }
        if !writer.is_empty() {
            let pack = writer.finish(&directory)?;
            Pack::sync(&pack.path)?;
            sync_directory(&directory)?;
            kept_names.push(pack.get_name().to_owned());
        }
        delete_file(&temporary_path)?;
        let mut old_names = Vec::from_iter(old_packs.iter().map(|pack| pack.get_name().to_owned()));
        // A pack is named by its content, so a new one can be an old one.
        old_names.retain(|name| !kept_names.contains(name));
        Ok(Pruning {
            kept_names,
            old_names,
            used_ids,
            unused_ids,
        })
    }

    /// Adds what [`Self::run`] has made unnecessary to `obsolete`, and passes the remaining packs to `save_packs`. Returns
    /// false if `record` is no longer the one that it read.
    pub(crate) fn finish(
        self,
        record: &Record,
        obsolete: &mut ObsoletePacks,
        save_packs: impl FnOnce(PackSet) -> io::Result<()>,
    ) -> io::Result<bool> {
        let list_commit_ids =
            |record: &Record| Vec::from_iter(record.commits.iter().map(|commit| commit.git_id));
        if record.packs != self.record.packs
            || list_commit_ids(record) != list_commit_ids(&self.record)
        {
            return Ok(false);
        }
        obsolete.merged_names.clone_from(&record.packs.merged_names);
        if let Some(pruning) = self.pruning {
            obsolete.pruning = None;
            save_packs(PackSet {
                private_names: pruning.kept_names.clone(),
                has_unused_objects: false,
                ..record.packs.clone()
            })?;
            sync_directory(&self.files.join(PRIVATE_DIRECTORY))?;
            obsolete.pruning = Some(pruning);
        }
        Ok(true)
    }
}

/// The packs that the durable record no longer needs. One that is not deleted is read again by the next pruning.
#[derive(Default)]
pub(crate) struct ObsoletePacks {
    merged_names: Vec<String>,
    pruning: Option<Pruning>,
}

impl ObsoletePacks {
    /// Deletes them, but for those that git has begun to use again. `guarded_text` is as for [`Roots::read`].
    pub(crate) fn delete_packs(
        self,
        files: &Files,
        record: &Record,
        guarded_text: Option<&[u8]>,
    ) -> io::Result<()> {
        let mut names = self.merged_names;
        if names.is_empty() && self.pruning.is_none() {
            return Ok(());
        }
        let paths = locate_packs(files)?;
        if let Some(mut pruning) = self.pruning
            && !pruning.has_reused_object(files, record, guarded_text)?
        {
            // `git gc` lists commits in these caches, and `git fsck` fails if one of them is gone.
            delete_file(&files.join("objects/info/commit-graph"))?;
            allow_absence(fs::remove_dir_all(files.join("objects/info/commit-graphs")))?;
            let is_idle = |path: &PathBuf| matches!(Pack::is_being_reused(path), Ok(false));
            names.extend(
                pruning
                    .old_names
                    .into_iter()
                    .filter(|name| paths.get(name).is_some_and(is_idle)),
            );
        }
        // `git maintenance` lists the old packs in these.
        let index_path = files.join(PACK_DIRECTORY).join("multi-pack-index");
        delete_file(&index_path)?;
        allow_absence(fs::remove_dir_all(index_path.with_extension("d")))?;
        names.retain(|name| !record.packs.iterate_names().any(|own| own == name));
        let mut open_files = Vec::new();
        for path in names.iter().filter_map(|name| paths.get(name)) {
            open_files.extend(Pack::open_files(path));
            Pack::delete(path)?;
        }
        close_in_background(open_files);
        Ok(())
    }
}

impl Pruning {
    /// Whether git's files now reach one of the unused objects. It visits only the objects that git has added since.
    fn has_reused_object(
        &mut self,
        files: &Files,
        record: &Record,
        guarded_text: Option<&[u8]>,
    ) -> io::Result<bool> {
        let (roots, graph) = (
            Roots::read(files, record, guarded_text)?,
            CommitGraph::open(files, record),
        );
        // The record's packs have all that its commits reach.
        for commit in &record.commits {
            self.used_ids
                .extend([commit.git_id, graph.find_tree(commit.git_id)?]);
        }
        let (ids, blob_ids) =
            graph.find_reachable_ids(roots.ids, true, |id| self.used_ids.contains(&id))?;
        let mut ids = ids.iter().chain(&blob_ids).chain(&roots.blob_ids);
        if !ids.clone().any(|id| self.unused_ids.contains(id)) {
            return Ok(false);
        }
        // An update may have written such an object again, as it does a replacement commit.
        let paths = locate_packs(files)?;
        let own_paths = record
            .packs
            .iterate_names()
            .filter_map(|name| paths.get(name));
        let indexes = own_paths
            .map(|path| Pack::read_index(path))
            .collect::<io::Result<Vec<_>>>()?;
        Ok(ids.any(|id| {
            self.unused_ids.contains(id) && indexes.iter().all(|index| index.lookup(id).is_none())
        }))
    }
}
