//! The git trees of manifests. Each is an edit of an earlier one, so only the directories that differ are read or encoded.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bstr::ByteSlice;
use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_index::entry::Mode;
use gix_object::{CommitRefIter, Kind};
use serde::{Deserialize, Serialize};
use weir_format::limits::MAX_PATH_BYTES;
use weir_format::path::iterate_ancestors;
use weir_format::{FileState, Id, Manifest};
use weir_history::{
    Change, History, SHA1_ID_LENGTH, Submodules, convert_submodule_id, find_submodules,
};

use crate::error::convert_error;
use crate::files::Files;
use crate::objects::{ObjectCache, hash_object};
use crate::record::Record;
use crate::{HASH_KIND, Result, SharedPacks};

/// A file, symlink or submodule, as git names it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, ObjectId)", into = "(u32, ObjectId)")]
pub(crate) struct GitFile {
    pub mode: Mode,
    pub id: ObjectId,
}

impl From<(u32, ObjectId)> for GitFile {
    fn from((mode, id): (u32, ObjectId)) -> Self {
        let mode = Mode::from_bits_retain(mode);
        Self { mode, id }
    }
}

impl From<GitFile> for (u32, ObjectId) {
    fn from(file: GitFile) -> Self {
        (file.mode.bits(), file.id)
    }
}

impl GitFile {
    /// Whether it is a file or a symlink.
    pub(crate) fn is_blob(&self) -> bool {
        self.mode != Mode::COMMIT && self.mode != Mode::DIR
    }

    /// Writes the blobs of `files`, and returns git's name for each.
    pub(crate) fn write_files(
        files: impl Iterator<Item = Option<FileState>> + Clone,
        history: &History,
        objects: &mut ObjectCache,
    ) -> Result<Vec<Option<Self>>> {
        let contents = Vec::from_iter(files.clone().flatten().map(|file| file.content));
        let mut ids = objects.write_blobs(history, &contents)?.into_iter();
        let convert_file = |file: Option<FileState>| {
            let mode = match file?.mode {
                weir_format::Mode::File => Mode::FILE,
                weir_format::Mode::Executable => Mode::FILE_EXECUTABLE,
                weir_format::Mode::Symlink => Mode::SYMLINK,
            };
            Some(Self {
                mode,
                id: ids.next()?,
            })
        };
        Ok(files.map(convert_file).collect())
    }
}

/// An entry of a tree object that weir wrote.
pub(crate) struct TreeEntry<'a> {
    pub name: &'a [u8],
    pub file: GitFile,
    offset: usize,
}

pub(crate) fn parse_tree(object: &[u8]) -> io::Result<Vec<TreeEntry<'_>>> {
    // An entry has at least 28 bytes.
    let (mut entries, mut rest) = (Vec::with_capacity(object.len() / 28), object);
    while !rest.is_empty() {
        let offset = object.len() - rest.len();
        let mut parse_entry = || {
            let (mode, text) = match rest.split_first_chunk()? {
                (b"100644 ", text) => (Mode::FILE, text),
                (b"100755 ", text) => (Mode::FILE_EXECUTABLE, text),
                (b"120000 ", text) => (Mode::SYMLINK, text),
                (b"160000 ", text) => (Mode::COMMIT, text),
                _ => (Mode::DIR, rest.strip_prefix(b"40000 ")?),
            };
            let (name, text) = text.split_at(text.find_byte(0)?);
            let id;
            (id, rest) = text[1..].split_first_chunk()?;
            let file = GitFile {
                mode,
                id: ObjectId::Sha1(*id),
            };
            Some(TreeEntry { name, file, offset })
        };
        entries.push(parse_entry().ok_or_else(|| io::Error::other("a git tree is damaged"))?);
    }
    Ok(entries)
}

fn encode_entry(name: &[u8], file: GitFile, object: &mut Vec<u8>) {
    let prefix: &[u8] = match file.mode {
        Mode::DIR => b"40000 ",
        Mode::FILE_EXECUTABLE => b"100755 ",
        Mode::SYMLINK => b"120000 ",
        Mode::COMMIT => b"160000 ",
        _ => b"100644 ",
    };
    for part in [prefix, name, b"\0", file.id.as_slice()] {
        object.extend_from_slice(part);
    }
}

/// Searches for the directory or the file `name`. A directory sorts as if its name ended in a slash.
fn search_entries(
    entries: &[TreeEntry<'_>],
    name: &[u8],
    is_directory: bool,
) -> Result<usize, usize> {
    entries.binary_search_by(
        |&TreeEntry {
             name: other_name,
             file,
             ..
         }| {
            let length = name.len().min(other_name.len());
            let get_next = |name: &[u8], is_directory: bool| {
                name.get(length).copied().or(is_directory.then_some(b'/'))
            };
            match other_name[..length].cmp(&name[..length]) {
                Ordering::Equal => {
                    get_next(other_name, file.mode == Mode::DIR).cmp(&get_next(name, is_directory))
                }
                order => order,
            }
        },
    )
}

/// Bounds a recursion through tree objects, which form a cycle in a damaged pack.
pub(crate) fn check_directory_depth(prefix_length: usize) -> io::Result<()> {
    if prefix_length > MAX_PATH_BYTES {
        return Err(io::Error::other(format!(
            "a git tree has a path of over {MAX_PATH_BYTES} bytes"
        )));
    }
    Ok(())
}

/// What an edit does where the tree has an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EditRule {
    Replace,
    /// It adds only the paths that have no file at, above or below them.
    AddIfFree,
    RemoveOnlySubmodules,
}

/// Writes the blobs and the trees of manifests.
pub(crate) struct TreeBuilder {
    history: History,
    pub objects: ObjectCache,
    new_trees: HashMap<ObjectId, Arc<Vec<u8>>>,
    /// Those of `new_trees` that have not been given to a pack. Beside submodules, a few are in no commit.
    unwritten_ids: Vec<ObjectId>,
    /// The manifest that `root_id` stands for, unless it has been edited since.
    pub manifest_id: Option<Id>,
    /// A manifest that `history` may lack.
    pub unstored_manifest: Option<Manifest>,
    pub root_id: ObjectId,
    /// The root trees that have been written, by manifest.
    written_ids: HashMap<Id, ObjectId>,
    /// The SHA-256 ids of the submodules in the trees that were written.
    pub aliased_submodule_ids: BTreeSet<String>,
}

impl TreeBuilder {
    /// Starts from the tree of the position in `record`, or of another of its commits, or from the empty tree.
    pub(crate) fn open(
        files: &Files,
        record: &Record,
        history: &History,
        shared_packs: &Arc<SharedPacks>,
    ) -> Result<Self> {
        let mut builder = Self {
            history: history.clone(),
            objects: ObjectCache::open(files, &record.packs, shared_packs)?,
            new_trees: HashMap::default(),
            unwritten_ids: Vec::new(),
            manifest_id: None,
            unstored_manifest: None,
            root_id: HASH_KIND.empty_tree(),
            written_ids: HashMap::default(),
            aliased_submodule_ids: BTreeSet::new(),
        };
        // A reclone may have dropped the manifest.
        if let Some(commit) = record.find_position_commit().or(record.commits.last())
            && history.load_tree(commit.manifest_id).is_ok()
        {
            builder.manifest_id = Some(commit.manifest_id);
            let object = builder.objects.read_object(commit.git_id)?;
            builder.root_id = CommitRefIter::from_bytes(&object, HASH_KIND)
                .tree_id()
                .map_err(convert_error)?;
        }
        Ok(builder)
    }

    /// Moves to the manifest `id`, writes the blobs and trees that `objects` lacks, and returns the root tree.
    pub(crate) fn write_manifest_tree(&mut self, id: Option<Id>) -> Result<ObjectId> {
        match id.map_or(Some(HASH_KIND.empty_tree()), |id| {
            self.written_ids.get(&id).copied()
        }) {
            Some(root_id) => (self.root_id, self.manifest_id) = (root_id, id),
            None => self.apply_changes(id, &self.history.diff(self.manifest_id, id)?)?,
        }
        Ok(self.root_id)
    }

    /// As [`Self::write_manifest_tree`], given the `changes` from the current manifest to `id`.
    pub(crate) fn apply_changes(&mut self, id: Option<Id>, changes: &[Change]) -> Result<()> {
        if id != self.manifest_id {
            self.remove_submodules()?;
            self.set_files(&Vec::from_iter(
                changes.iter().map(|change| (&*change.path, change.new)),
            ))?;
            self.add_submodules(self.list_submodules(id)?)?;
            if self.root_id.is_empty_tree() {
                self.objects.write_object(Kind::Tree, b"")?;
            }
            for id in self.unwritten_ids.drain(..) {
                self.objects
                    .write_hashed_object(Kind::Tree, id, &self.new_trees[&id])?;
            }
        }
        self.manifest_id = id;
        self.written_ids.extend(id.map(|id| (id, self.root_id)));
        Ok(())
    }

    /// Returns the trees of each directory at or below which there has been an edit since the last manifest was written.
    pub(crate) fn list_edited_ids(&self) -> HashSet<ObjectId> {
        self.unwritten_ids.iter().copied().collect()
    }

    pub(crate) fn read_tree(&mut self, id: ObjectId) -> io::Result<Arc<Vec<u8>>> {
        match self.new_trees.get(&id) {
            Some(object) => Ok(Arc::clone(object)),
            None if id.is_empty_tree() => Ok(Arc::default()),
            None => self.objects.read_object(id).map(Arc::new),
        }
    }

    /// Returns the tree `id` after `changes`, which are sorted by path. Its directory's prefix has `prefix_length` bytes.
    fn edit_tree(
        &mut self,
        id: ObjectId,
        prefix_length: usize,
        changes: &[(&[u8], Option<GitFile>)],
        rule: EditRule,
    ) -> io::Result<ObjectId> {
        if changes.is_empty() {
            return Ok(id);
        }
        check_directory_depth(prefix_length)?;
        let old_object = self.read_tree(id)?;
        let entries = parse_tree(&old_object)?;
        let get_offset = |index: usize| {
            entries
                .get(index)
                .map_or(old_object.len(), |entry| entry.offset)
        };
        let mut object = Vec::with_capacity(old_object.len());
        let (mut changes, mut next_index) = (changes, 0);
        while let Some(&(path, mut new_file)) = changes.first() {
            let slash_index = path[prefix_length..].find_byte(b'/');
            let name =
                &path[prefix_length..slash_index.map_or(path.len(), |index| prefix_length + index)];
            let is_directory = slash_index.is_some();
            let found = search_entries(&entries[next_index..], name, is_directory);
            let (Ok(count) | Err(count)) = found;
            object.extend(&old_object[get_offset(next_index)..get_offset(next_index + count)]);
            let old_file = found.ok().map(|count| entries[next_index + count].file);
            next_index += count + usize::from(found.is_ok());

            let mut change_count = 1;
            if is_directory {
                let prefix = &path[..=prefix_length + name.len()];
                change_count = changes
                    .iter()
                    .take_while(|(path, _)| path.starts_with(prefix))
                    .count();
                let old_id = old_file.map_or(HASH_KIND.empty_tree(), |file| file.id);
                let id = self.edit_tree(old_id, prefix.len(), &changes[..change_count], rule)?;
                new_file = (!id.is_empty_tree()).then_some(GitFile {
                    mode: Mode::DIR,
                    id,
                });
            }
            changes = &changes[change_count..];
            let is_kept = match rule {
                EditRule::Replace => false,
                EditRule::AddIfFree => {
                    !is_directory && old_file.is_some()
                        || search_entries(&entries, name, !is_directory).is_ok()
                }
                EditRule::RemoveOnlySubmodules => old_file.is_some_and(|file| file.is_blob()),
            };
            if let Some(file) = if is_kept { old_file } else { new_file } {
                encode_entry(name, file, &mut object);
            }
        }
        object.extend(&old_object[get_offset(next_index)..]);
        let id = hash_object(Kind::Tree, &object)?;
        self.new_trees.insert(id, Arc::new(object));
        self.unwritten_ids.push(id);
        Ok(id)
    }

    fn list_submodules(&self, id: Option<Id>) -> Result<Submodules> {
        let manifest = match &self.unstored_manifest {
            Some(manifest) if Some(manifest.id()) == id => Some(manifest.clone()),
            _ => id.map(|id| self.history.read_manifest(id)).transpose()?,
        };
        Ok(manifest
            .and_then(|manifest| find_submodules(manifest.header()))
            .unwrap_or_default())
    }

    /// Removes the submodules of the current manifest.
    pub(crate) fn remove_submodules(&mut self) -> Result<()> {
        let submodules = self.list_submodules(self.manifest_id)?;
        let changes = Vec::from_iter(submodules.keys().map(|path| (&path[..], None)));
        self.edit_root(&changes, EditRule::RemoveOnlySubmodules)
    }

    /// Files take precedence.
    pub(crate) fn add_submodules(&mut self, submodules: Submodules) -> Result<()> {
        let mut changes = Vec::new();
        for (path, commit) in &submodules {
            let sha1_id = convert_submodule_id(commit, SHA1_ID_LENGTH);
            if sha1_id != *commit {
                self.aliased_submodule_ids.insert(commit.clone());
            }
            if let Ok(id) = ObjectId::from_hex(sha1_id.as_bytes())
                && !iterate_ancestors(path).any(|ancestor| submodules.contains_key(ancestor))
            {
                changes.push((
                    &path[..],
                    Some(GitFile {
                        mode: Mode::COMMIT,
                        id,
                    }),
                ));
            }
        }
        self.edit_root(&changes, EditRule::AddIfFree)
    }

    /// Sets or removes `files`, which are sorted by path, and writes their blobs.
    pub(crate) fn set_files(&mut self, files: &[(&[u8], Option<FileState>)]) -> Result<()> {
        let git_files = GitFile::write_files(
            files.iter().map(|&(_, file)| file),
            &self.history,
            &mut self.objects,
        )?;
        let changes = Vec::from_iter(files.iter().map(|&(path, _)| path).zip(git_files));
        self.edit_root(&changes, EditRule::Replace)
    }

    /// Applies `changes`, which are sorted by path, without writing a tree.
    pub(crate) fn edit_root(
        &mut self,
        changes: &[(&[u8], Option<GitFile>)],
        rule: EditRule,
    ) -> Result<()> {
        self.root_id = self.edit_tree(self.root_id, 0, changes, rule)?;
        Ok(())
    }
}
