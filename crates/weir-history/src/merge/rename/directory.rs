//! Directory renames, inferred from the renames of their files.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use weir_format::path::{iterate_ancestors, split_path, to_path, to_prefix};
use weir_format::validate_path;

use crate::merge::tree::{MergedTree, Path, TreeDiff};

/// Files that one side added below a directory that the other side removed, each with the deepest such directory.
pub(in crate::merge) type StrandedFiles = BTreeMap<Path, Path>;

/// Returns the files that `their_diff` adds below a directory that `ours` removed.
pub(in crate::merge) fn list_their_stranded_files(
    base: &MergedTree,
    ours: &MergedTree,
    their_diff: &TreeDiff,
) -> StrandedFiles {
    let mut base_directories = DirectoryLookup::new(base);
    let mut our_directories = DirectoryLookup::new(ours);
    let mut files = StrandedFiles::new();
    for (path, [old, new]) in their_diff {
        if old.file.is_none()
            && new.file.is_some()
            && let Some(directory) = iterate_ancestors(path)
                .rev()
                .take_while(|directory| !our_directories.contains(directory))
                .find(|directory| base_directories.contains(directory))
        {
            files.insert(path.clone(), directory.to_vec());
        }
    }
    files
}

/// Returns the files that `ours` added below a directory that `their_diff` removes.
pub(in crate::merge) fn list_our_stranded_files(
    base: &MergedTree,
    ours: &MergedTree,
    theirs: &MergedTree,
    their_diff: &TreeDiff,
) -> StrandedFiles {
    let mut their_directories = DirectoryLookup::new(theirs);
    let mut removed_directories = BTreeSet::new();
    for (path, [_, new]) in their_diff {
        if new.file.is_none() {
            let directories = iterate_ancestors(path).rev();
            removed_directories
                .extend(directories.take_while(|directory| !their_directories.contains(directory)));
        }
    }
    let mut files = StrandedFiles::new();
    for &top_directory in &removed_directories {
        if removed_directories.contains(get_parent(top_directory)) {
            continue;
        }
        for path in ours.iterate_directory(top_directory) {
            if base.get_entry(path).file.is_none()
                && let Some(directory) = iterate_ancestors(path)
                    .rfind(|directory| removed_directories.contains(directory))
            {
                files.insert(path.to_vec(), directory.to_vec());
            }
        }
    }
    files
}

/// Returns those of `files` whose directory was renamed, each with its path in the directory that most of `renames`
/// went to. There is no such path after a tie.
pub(super) fn infer_new_paths(
    files: &StrandedFiles,
    renames: &BTreeMap<Path, Path>,
) -> Vec<(Path, Option<Path>)> {
    let mut rename_counts: HashMap<&[u8], HashMap<&[u8], usize>> = HashMap::default();
    for (source, target) in renames {
        let mut source = get_parent(source);
        let mut target = get_parent(target);
        while !source.is_empty() {
            *rename_counts
                .entry(source)
                .or_default()
                .entry(target)
                .or_default() += 1;
            // A move from `a/x` to `b/x` is also evidence for one from `a` to `b`.
            if split_path(source).1 != split_path(target).1 {
                break;
            }
            source = get_parent(source);
            target = get_parent(target);
        }
    }
    let mut new_directories = HashMap::default();
    for (directory, counts) in rename_counts {
        let max_count = counts.values().max();
        let mut targets = counts.iter().filter(|&(_, count)| Some(count) == max_count);
        let new_directory = match (targets.next(), targets.next()) {
            (Some((&target, _)), None) => Some(target),
            _ => None,
        };
        new_directories.insert(directory, new_directory);
    }
    let mut new_paths = Vec::new();
    for (path, directory) in files {
        if let Some(new_directory) = new_directories.get(directory.as_slice()) {
            let new_path = new_directory
                .map(|new_directory| {
                    [&to_prefix(new_directory), &path[directory.len() + 1..]].concat()
                })
                .filter(|new_path| validate_path(new_path).is_ok());
            new_paths.push((path.clone(), new_path));
        }
    }
    new_paths
}

fn get_parent(path: &[u8]) -> &[u8] {
    to_path(split_path(path).0)
}

/// Remembers which directories a tree has.
struct DirectoryLookup<'a> {
    tree: &'a MergedTree,
    results: HashMap<&'a [u8], bool>,
}

impl<'a> DirectoryLookup<'a> {
    fn new(tree: &'a MergedTree) -> Self {
        Self {
            tree,
            results: HashMap::default(),
        }
    }

    fn contains(&mut self, directory: &'a [u8]) -> bool {
        *self
            .results
            .entry(directory)
            .or_insert_with(|| self.tree.has_directory(directory))
    }
}
