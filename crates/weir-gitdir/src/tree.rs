//! The git trees of one manifest at a time. Moving to another manifest encodes only the directories that differ.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bstr::ByteSlice;
use gix_hash::ObjectId;
use gix_index::entry::Mode;
use gix_object::Kind;
use serde::{Deserialize, Serialize};
use weir_format::{FileState, Id};
use weir_history::{History, SHA1_ID_LENGTH, Submodules, convert_submodule_id, find_submodules};

use crate::Result;
use crate::objects::ObjectCache;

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
    pub(crate) fn from_state(file: FileState, objects: &ObjectCache<'_>) -> Self {
        let mode = match file.mode {
            weir_format::Mode::File => Mode::FILE,
            weir_format::Mode::Executable => Mode::FILE_EXECUTABLE,
            weir_format::Mode::Symlink => Mode::SYMLINK,
        };
        Self {
            mode,
            id: objects.get_blob_id(file.content),
        }
    }
}

enum Node {
    File(GitFile),
    Directory(Directory),
}

#[derive(Default)]
struct Directory {
    /// A directory's name ends in a slash, which gives the order of both a tree and the index.
    children: BTreeMap<Box<[u8]>, Node>,
    /// `None` if it has changed since it was written.
    id: Option<ObjectId>,
}

impl Directory {
    fn set_file(&mut self, path: &[u8], file: Option<GitFile>) {
        self.id = None;
        let Some(slash_index) = path.iter().position(|&byte| byte == b'/') else {
            match file {
                Some(file) => self.children.insert(path.into(), Node::File(file)),
                None => self.children.remove(path),
            };
            return;
        };
        let (name, rest) = path.split_at(slash_index + 1);
        if let Some(Node::Directory(child)) = self.children.get_mut(name) {
            child.set_file(rest, file);
            if child.children.is_empty() {
                self.children.remove(name);
            }
        } else if file.is_some() {
            let mut child = Directory::default();
            child.set_file(rest, file);
            self.children.insert(name.into(), Node::Directory(child));
        }
    }

    /// Whether there is no file at, above or below `path`.
    fn is_path_free(&self, path: &[u8]) -> bool {
        let (name, rest) = path.split_once_str("/").unwrap_or((path, b""));
        match self.children.get(&*[name, b"/"].concat()) {
            Some(Node::Directory(child)) => !rest.is_empty() && child.is_path_free(rest),
            _ => !self.children.contains_key(name),
        }
    }

    fn write_trees(&mut self, objects: &mut ObjectCache<'_>) -> io::Result<ObjectId> {
        if let Some(id) = self.id {
            return Ok(id);
        }
        let mut object = Vec::new();
        for (name, node) in &mut self.children {
            let (mode, name, id) = match node {
                Node::File(file) => (file.mode, &name[..], file.id),
                Node::Directory(child) => (
                    Mode::DIR,
                    &name[..name.len() - 1],
                    child.write_trees(objects)?,
                ),
            };
            io::Write::write_fmt(&mut object, format_args!("{:o} ", mode.bits()))?;
            object.extend(name);
            object.push(0);
            object.extend(id.as_slice());
        }
        Ok(*self.id.insert(objects.write_object(Kind::Tree, &object)?))
    }

    fn collect_files(&self, prefix: &[u8], files: &mut Vec<(Vec<u8>, GitFile)>) {
        for (name, node) in &self.children {
            let path = [prefix, name].concat();
            match node {
                Node::File(file) => files.push((path, *file)),
                Node::Directory(child) => child.collect_files(&path, files),
            }
        }
    }

    fn build_index_extension(&self, name: &[u8]) -> Option<gix_index::extension::Tree> {
        let (mut children, mut file_count) = (Vec::new(), 0);
        for (name, node) in &self.children {
            match node {
                Node::File(_) => file_count += 1,
                Node::Directory(directory) => {
                    let child = directory.build_index_extension(&name[..name.len() - 1])?;
                    file_count += child.num_entries?;
                    children.push(child);
                }
            }
        }
        Some(gix_index::extension::Tree {
            name: name.into(),
            id: self.id?,
            num_entries: Some(file_count),
            children,
        })
    }
}

pub(crate) struct TreeBuilder<'a> {
    history: &'a History,
    manifest_id: Option<Id>,
    submodule_paths: Vec<Vec<u8>>,
    /// The SHA-256 ids of the submodules in the trees that were written.
    pub aliased_submodule_ids: BTreeSet<String>,
    root: Directory,
}

impl<'a> TreeBuilder<'a> {
    pub(crate) fn new(history: &'a History) -> Self {
        Self {
            history,
            manifest_id: None,
            submodule_paths: Vec::new(),
            aliased_submodule_ids: BTreeSet::new(),
            root: Directory::default(),
        }
    }

    /// Moves to the manifest `id`, writes the blobs and trees that `objects` lacks, and returns the root tree.
    pub(crate) fn write_manifest_tree(
        &mut self,
        id: Id,
        objects: &mut ObjectCache<'_>,
    ) -> Result<ObjectId> {
        self.set_submodules(Submodules::new());
        let tree = self.history.load_tree(id)?;
        let changes = self
            .history
            .load_tree(self.manifest_id.replace(id))?
            .diff(&tree);
        self.set_files(
            &Vec::from_iter(changes.iter().map(|change| (&*change.path, change.new))),
            objects,
        )?;
        let submodules = find_submodules(self.history.read_manifest(id)?.header());
        self.set_submodules(submodules.unwrap_or_default());
        Ok(self.root.write_trees(objects)?)
    }

    /// Replaces all submodules. Files take precedence.
    pub(crate) fn set_submodules(&mut self, submodules: Submodules) {
        for path in self.submodule_paths.drain(..) {
            self.root.set_file(&path, None);
        }
        for (path, commit) in submodules {
            let sha1_id = convert_submodule_id(&commit, SHA1_ID_LENGTH);
            if sha1_id != commit {
                self.aliased_submodule_ids.insert(commit);
            }
            if let Ok(id) = ObjectId::from_hex(sha1_id.as_bytes())
                && self.root.is_path_free(&path)
            {
                self.root.set_file(
                    &path,
                    Some(GitFile {
                        mode: Mode::COMMIT,
                        id,
                    }),
                );
                self.submodule_paths.push(path);
            }
        }
    }

    /// Sets or removes `files`, and writes their blobs.
    pub(crate) fn set_files(
        &mut self,
        files: &[(&[u8], Option<FileState>)],
        objects: &mut ObjectCache<'_>,
    ) -> Result<()> {
        objects.write_blobs(
            self.history,
            files.iter().filter_map(|&(_, file)| Some(file?.content)),
        )?;
        for &(path, file) in files {
            self.root
                .set_file(path, file.map(|file| GitFile::from_state(file, objects)));
        }
        Ok(())
    }

    /// Adds `file`, whose blob git has written, unless another file is in its way.
    pub(crate) fn add_staged_file(&mut self, path: &[u8], file: GitFile) {
        if self.root.is_path_free(path) {
            self.root.set_file(path, Some(file));
        }
    }

    /// Returns all files in the order of the index.
    pub(crate) fn list_files(&self) -> Vec<(Vec<u8>, GitFile)> {
        let mut files = Vec::new();
        self.root.collect_files(b"", &mut files);
        files
    }

    /// Returns the index's cache of tree ids, unless a file was set after the trees were written.
    pub(crate) fn build_index_extension(&self) -> Option<gix_index::extension::Tree> {
        self.root.build_index_extension(b"")
    }
}
