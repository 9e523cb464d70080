//! Compares the index with a tree. The index's `TREE` extension has the tree id of each directory that git has not
//! staged a change in, so only the other directories are read.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use gix_index::entry::Mode;

use crate::HASH_KIND;
use crate::graph::CommitGraph;
use crate::index::Index;
use crate::input::charge_memory;
use crate::tree::{GitFile, TreeEntry, check_directory_depth, parse_tree};

pub(crate) const TREE_EXTENSION: [u8; 4] = *b"TREE";

/// How an index differs from a tree.
pub(crate) struct IndexDiff<'a> {
    pub index: &'a Index,
    /// The tree's version of each path that differs or has a conflict, sorted by path.
    pub differences: Vec<(Vec<u8>, Option<GitFile>)>,
    /// For each of `differences`, where the index has or would have its entries.
    pub entry_indexes: Vec<usize>,
    /// The `TREE` extension of an index that equals the tree, except perhaps in the unstored directories.
    pub tree_extension: Vec<u8>,
}

/// An [`IndexDiff`] that does not borrow its index.
pub(crate) struct DetachedIndexDiff {
    differences: Vec<(Vec<u8>, Option<GitFile>)>,
    entry_indexes: Vec<usize>,
    tree_extension: Vec<u8>,
}

impl DetachedIndexDiff {
    /// `index` must be the one that was compared.
    pub(crate) fn attach_index(self, index: &Index) -> IndexDiff<'_> {
        IndexDiff {
            index,
            differences: self.differences,
            entry_indexes: self.entry_indexes,
            tree_extension: self.tree_extension,
        }
    }
}

/// A directory of the `TREE` extension, which lists each before its subdirectories.
pub(crate) struct CachedTree<'a> {
    pub name: &'a [u8],
    /// The tree and the count of entries below it, unless git has invalidated them.
    summary: Option<(ObjectId, usize)>,
    /// The encoding of this directory and its descendants.
    bytes: Range<usize>,
    /// The index of the first directory after its descendants.
    end_index: usize,
}

/// Iterates over the indexes of the subdirectories of `trees[index]`.
pub(crate) fn iterate_subdirectories(
    trees: &[CachedTree<'_>],
    index: usize,
) -> impl Iterator<Item = usize> {
    let keep_inside = move |child| (child < trees[index].end_index).then_some(child);
    std::iter::successors(keep_inside(index + 1), move |&child| {
        keep_inside(trees[child].end_index)
    })
}

fn parse_cached_trees(data: &[u8]) -> Option<Vec<CachedTree<'_>>> {
    // A directory with an id has at least 25 bytes.
    let mut trees: Vec<CachedTree<'_>> = Vec::with_capacity(data.len() / 25);
    // Each unfinished directory, with the count of its remaining subdirectories.
    let mut stack: Vec<(usize, usize)> = Vec::new();
    let mut rest = data;
    loop {
        let start = data.len() - rest.len();
        let mut take_field = |separator| {
            let (field, after) = rest.split_at(rest.iter().position(|&byte| byte == separator)?);
            rest = &after[1..];
            Some(field)
        };
        let parse_count = |field: &[u8]| {
            let add_digit = |count: u32, &byte: &u8| {
                (count.checked_mul(10)?).checked_add(char::from(byte).to_digit(10)?)
            };
            let count = field.iter().try_fold(0, add_digit)?;
            (!field.is_empty()).then_some(count as usize)
        };
        let name = take_field(0)?;
        let entry_count = parse_count(take_field(b' ')?);
        stack.push((trees.len(), parse_count(take_field(b'\n')?)?));
        let mut summary = None;
        if let Some(entry_count) = entry_count {
            let id;
            (id, rest) = rest.split_at_checked(HASH_KIND.len_in_bytes())?;
            summary = Some((ObjectId::from_bytes_or_panic(id), entry_count));
        }
        trees.push(CachedTree {
            name,
            summary,
            bytes: start..start,
            end_index: 0,
        });
        while let Some((index, _)) = stack.pop_if(|(_, count)| *count == 0) {
            (trees[index].bytes.end, trees[index].end_index) =
                (data.len() - rest.len(), trees.len());
        }
        match stack.last_mut() {
            Some((_, count)) => *count -= 1,
            None => return Some(trees),
        }
    }
}

/// Returns the directories of the `TREE` extension `data`, or none if it is damaged.
pub(crate) fn load_cached_trees(data: &[u8]) -> io::Result<Vec<CachedTree<'_>>> {
    // The shortest encoding of a directory has four bytes.
    charge_memory((data.len() / 4 * size_of::<CachedTree<'_>>()) as u64)?;
    Ok(parse_cached_trees(data).unwrap_or_default())
}

/// Returns the trees that the `TREE` extension of `index` names.
pub(crate) fn list_cached_tree_ids(index: &Index) -> io::Result<Vec<ObjectId>> {
    let trees = load_cached_trees(index.get_extension(&TREE_EXTENSION).unwrap_or_default())?;
    Ok(Vec::from_iter(
        trees.iter().filter_map(|tree| Some(tree.summary?.0)),
    ))
}

type TreeReader<'a> = dyn FnMut(ObjectId) -> io::Result<Arc<Vec<u8>>> + 'a;

struct Walker<'a, 'b> {
    diff: IndexDiff<'a>,
    read_tree: &'b mut TreeReader<'b>,
    cached_data: &'a [u8],
    cached_trees: &'b [CachedTree<'a>],
    unstored_ids: &'b HashSet<ObjectId>,
    /// The first entry that has not been compared.
    next_index: usize,
    path: Vec<u8>,
    /// A buffer for one directory's part of the `TREE` extension.
    header: Vec<u8>,
}

impl Walker<'_, '_> {
    /// Compares the directory whose prefix is `self.path` with the tree `id`, and returns the count of that tree's files.
    fn compare_directory(
        &mut self,
        name: &[u8],
        id: ObjectId,
        cached_index: Option<usize>,
        is_parent_stored: bool,
    ) -> io::Result<usize> {
        // git must find an id for each descendant of a directory that has one.
        let is_stored = is_parent_stored || !self.unstored_ids.contains(&id);
        let (index, cached_trees) = (self.diff.index, self.cached_trees);
        let is_inside = |entry_index| {
            index
                .find_path(entry_index)
                .is_some_and(|path| path.starts_with(&self.path))
        };
        if let Some(cached) = cached_index.map(|index| &cached_trees[index])
            && let Some((cached_id, count @ 1..)) = cached.summary
            && cached_id == id
            && is_stored
            && is_inside(self.next_index + count - 1)
            && !is_inside(self.next_index + count)
        {
            self.diff
                .tree_extension
                .extend(&self.cached_data[cached.bytes.clone()]);
            self.next_index += count;
            return Ok(count);
        }
        check_directory_depth(self.path.len())?;
        let child_indexes = cached_index
            .into_iter()
            .flat_map(|index| iterate_subdirectories(cached_trees, index));
        let mut children =
            Vec::from_iter(child_indexes.map(|index| (cached_trees[index].name, index)));
        children.sort_unstable();

        let (prefix_length, header_offset) = (self.path.len(), self.diff.tree_extension.len());
        let (mut file_count, mut directory_count) = (0, 0);
        let object = (self.read_tree)(id)?;
        let entries = parse_tree(&object)?;
        charge_memory((entries.len() * (prefix_length + size_of::<GitFile>())) as u64)?;
        for TreeEntry { name, file, .. } in entries {
            // Most entries stay.
            if file.mode != Mode::DIR && index.has_entry(self.next_index, [&self.path, name], file)
            {
                (self.next_index, file_count) = (self.next_index + 1, file_count + 1);
                continue;
            }
            self.path.extend(name);
            if file.mode == Mode::DIR {
                self.path.push(b'/');
                self.list_extra_entries(|path, current| path < current);
                let child = children.binary_search_by_key(&name, |&(name, _)| name).ok();
                file_count += self.compare_directory(
                    name,
                    file.id,
                    child.map(|index| children[index].1),
                    is_stored,
                )?;
                directory_count += 1;
            } else {
                self.compare_file(file);
                file_count += 1;
            }
            self.path.truncate(prefix_length);
        }
        self.list_extra_entries(<[u8]>::starts_with);
        self.header.extend(name);
        if is_stored {
            writeln!(self.header, "\0{file_count} {directory_count}")?;
            self.header.extend(id.as_slice());
        } else {
            writeln!(self.header, "\0-1 {directory_count}")?;
        }
        (self.diff.tree_extension).splice(header_offset..header_offset, self.header.drain(..));
        Ok(file_count)
    }

    fn compare_file(&mut self, file: GitFile) {
        let index = self.diff.index;
        self.list_extra_entries(|path, current| path < current);
        if index.has_entry(self.next_index, [&self.path, b""], file) {
            self.next_index += 1;
        } else {
            self.add_difference(self.path.clone(), Some(file));
        }
    }

    fn add_difference(&mut self, path: Vec<u8>, file: Option<GitFile>) {
        self.diff.entry_indexes.push(self.next_index);
        self.next_index = self
            .diff
            .index
            .find_entries_from(self.next_index, &path)
            .end;
        self.diff.differences.push((path, file));
    }

    /// Lists the next entries as absent from the tree, while `is_extra` accepts their path and `self.path`.
    fn list_extra_entries(&mut self, is_extra: impl Fn(&[u8], &[u8]) -> bool) {
        let index = self.diff.index;
        while let Some(path) = index
            .find_path(self.next_index)
            .filter(|path| is_extra(path, &self.path))
        {
            self.add_difference(path.to_vec(), None);
        }
    }
}

impl<'a> IndexDiff<'a> {
    /// The `TREE` extension names none of the trees of `unstored_ids` that only such trees lead to.
    pub(crate) fn compute(
        index: &'a Index,
        tree_id: ObjectId,
        unstored_ids: &HashSet<ObjectId>,
        mut read_tree: impl FnMut(ObjectId) -> io::Result<Arc<Vec<u8>>>,
    ) -> io::Result<Self> {
        let cached_data = index.get_extension(&TREE_EXTENSION).unwrap_or_default();
        let cached_trees = load_cached_trees(cached_data)?;
        let mut walker = Walker {
            diff: Self::create_empty(index),
            read_tree: &mut read_tree,
            cached_data,
            cached_trees: &cached_trees,
            unstored_ids,
            next_index: 0,
            header: Vec::new(),
            path: Vec::new(),
        };
        walker.diff.tree_extension.reserve(cached_data.len() + 4096);
        walker.compare_directory(b"", tree_id, cached_trees.first().map(|_| 0), false)?;
        Ok(walker.diff)
    }

    /// Compares `index` with a tree that `graph` has, or with the empty one. The result has no `tree_extension`.
    pub(crate) fn compare_with_stored_tree(
        index: &'a Index,
        tree_id: Option<ObjectId>,
        graph: &CommitGraph<'_>,
    ) -> io::Result<Self> {
        let tree_id = tree_id.unwrap_or(HASH_KIND.empty_tree());
        let data = index.get_extension(&TREE_EXTENSION).unwrap_or_default();
        if let Some((header, rest)) = data.split_once_str("\n")
            && header.starts_with(format!("\0{} ", index.get_entry_count()).as_bytes())
            && rest.starts_with(tree_id.as_slice())
        {
            return Ok(Self::create_empty(index));
        }
        Self::compute(index, tree_id, &HashSet::default(), |id| {
            match id.is_empty_tree() {
                true => Ok(Arc::default()),
                false => graph.require_object(id).map(Arc::new),
            }
        })
    }

    pub(crate) fn detach_index(self) -> DetachedIndexDiff {
        DetachedIndexDiff {
            differences: self.differences,
            entry_indexes: self.entry_indexes,
            tree_extension: self.tree_extension,
        }
    }

    fn create_empty(index: &'a Index) -> Self {
        Self {
            index,
            differences: Vec::new(),
            entry_indexes: Vec::new(),
            tree_extension: Vec::new(),
        }
    }

    /// Returns the file, symlink or submodule that the tree has at `path`.
    pub(crate) fn find_tree_entry(&self, path: &[u8]) -> Option<GitFile> {
        match self
            .differences
            .binary_search_by(|(other, _)| other[..].cmp(path))
        {
            Ok(index) => self.differences[index].1,
            Err(_) => self.index.find_file(path),
        }
    }

    /// Returns the file or symlink that the tree has at `path`.
    pub(crate) fn find_tree_file(&self, path: &[u8]) -> Option<GitFile> {
        self.find_tree_entry(path).filter(GitFile::is_blob)
    }

    /// Returns the file or symlink that the index has in the last stage of `path`.
    pub(crate) fn find_staged_file(&self, path: &[u8]) -> Option<GitFile> {
        self.index.find_file(path).filter(GitFile::is_blob)
    }

    /// Iterates over the paths at which the two have different files or symlinks, with the index's version.
    pub(crate) fn iterate_staged_changes(&self) -> impl Iterator<Item = (&[u8], Option<GitFile>)> {
        self.differences.iter().filter_map(|(path, file)| {
            let staged_file = self.find_staged_file(path);
            (staged_file != file.filter(GitFile::is_blob)).then_some((&path[..], staged_file))
        })
    }
}

#[cfg(test)]
mod tests {
    use gix_index::entry::Flags;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::files::Files;
    use crate::index::Replacement;
    use crate::record::Record;

    /// A sandbox writes its own index, and can give it a null checksum.
    #[test]
    fn no_index_or_cyclic_tree_causes_a_panic() {
        let directory = tempfile::tempdir().unwrap();
        let (files, record) = (Files::open(directory.path()).unwrap(), Record::default());
        files.create_directory("objects").unwrap();
        let graph = CommitGraph::open(&files, &record);
        let [root_id, child_id, blob_id] = [1, 2, 3].map(|byte| ObjectId::from([byte; 20]));
        let child = [&b"100644 x\0"[..], blob_id.as_slice()].concat();
        let root = [&b"40000 a\0"[..], child_id.as_slice(), &child].concat();
        let read_tree = |id| Ok(Arc::new(if id == root_id { &root } else { &child }.clone()));
        let replacements = [&b"a/x"[..], b"a/y", b"x"].map(|path| Replacement {
            path,
            file: Some(GitFile {
                mode: Mode::FILE,
                id: blob_id,
            }),
            flags: Flags::empty(),
            stat: Default::default(),
            min_index: 0,
        });
        let (empty_index, unstored_ids) = (Index::create_empty().unwrap(), HashSet::default());
        let spliced_index = empty_index.splice(&replacements);
        let index = spliced_index.to_index().unwrap().unwrap();
        let diff = IndexDiff::compute(&index, root_id, &unstored_ids, read_tree).unwrap();
        assert_eq!(diff.differences.len(), 1);
        let cyclic_result = IndexDiff::compute(&index, root_id, &unstored_ids, |_| {
            Ok(Arc::new(root.clone()))
        });
        assert!(cyclic_result.is_err());

        let path = files.join("index");
        let file = std::fs::File::create(&path).unwrap();
        spliced_index
            .write_to(&file, || Ok(vec![(TREE_EXTENSION, diff.tree_extension)]))
            .unwrap();
        let original = std::fs::read(&path).unwrap();
        let (mut random, mut loaded_count) = (rand::rngs::StdRng::seed_from_u64(0), 0);
        for _ in 0..20_000 {
            let mut content = original.clone();
            for _ in 0..random.random_range(1..4) {
                let values = [0, 1, b'/', b'9', 0x40, 0xff, random.random()];
                content[random.random_range(8..original.len())] = values[random.random_range(0..7)];
            }
            std::os::unix::fs::FileExt::write_all_at(&file, &content, 0).unwrap();
            if let Ok(Some(index)) = Index::load(&path, &graph, false) {
                loaded_count += 1;
                let diff = IndexDiff::compute(&index, root_id, &unstored_ids, read_tree).unwrap();
                assert!(diff.iterate_staged_changes().count() <= 5);
                index.splice(&replacements[1..]).to_index().unwrap();
            }
        }
        assert!((5000..19_000).contains(&loaded_count), "{loaded_count}");
    }
}
