//! Decides which files of a manifest are Git LFS pointers in its git commit.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use bstr::ByteSlice;
use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_format::{FileState, Id, ManifestHeader};
use weir_history::{
    ATTRIBUTES_EXTENSION, Change, GitAttributes, History, LogFilter, MERGED_POINTERS_VALUE, Tree,
};

use crate::Result;
use crate::ancestor_set::AncestorSet;
use crate::commit::is_imported;
use crate::lfs::{list_files_changing_filter, needs_lfs_pointer, read_lfs_changes};

/// A merge with more changes than this from its first parent starts from another parent's tree, if that is closer.
const MAX_FIRST_PARENT_CHANGE_COUNT: usize = 32;

/// The rules of one export, with their caches.
pub(crate) struct LfsRules<'a> {
    history: &'a History,
    attributes: GitAttributes,
    /// The paths of the `.gitattributes` files among the entries of each manifest.
    attribute_paths: HashMap<Id, Vec<Vec<u8>>>,
    /// For each branch, the ancestors of the first parent of its last landing.
    ancestors_by_branch: HashMap<String, AncestorSet>,
}

impl<'a> LfsRules<'a> {
    /// Returns the rules for the manifests of `history`.
    pub(crate) fn new(history: &'a History) -> Self {
        Self {
            history,
            attributes: GitAttributes::default(),
            attribute_paths: HashMap::new(),
            ancestors_by_branch: HashMap::new(),
        }
    }

    /// Returns the parent whose entries the commit of `tree` inherits, and the changes from it.
    ///
    /// A task that merges `main` differs from its first parent in thousands of files, and from `main` in a few.
    pub(crate) fn choose_base(
        &self,
        tree: &Tree,
        header: &ManifestHeader,
        parents: &[Id],
    ) -> Result<(Option<Id>, Vec<Change>)> {
        let mut id = parents.first().copied();
        let mut changes = self.history.load_tree(id)?.diff(tree);
        // An imported commit lists its LFS pointers relative to its first parent.
        if changes.len() > MAX_FIRST_PARENT_CHANGE_COUNT && !is_imported(header) {
            for &parent in parents.iter().skip(1) {
                let parent_changes = self.history.load_tree(parent)?.diff(tree);
                if parent_changes.len() < changes.len() {
                    (id, changes) = (Some(parent), parent_changes);
                }
            }
        }
        Ok((id, changes))
    }

    /// Returns the files of `tree` whose entries its commit does not inherit, each with whether it is a pointer.
    pub(crate) fn list_written_files(
        &mut self,
        tree: &Tree,
        header: &ManifestHeader,
        base_id: Option<Id>,
        changes: &[Change],
    ) -> Result<Vec<(Vec<u8>, FileState, bool)>> {
        let (history, attributes) = (self.history, &mut self.attributes);
        let lfs_changes = read_lfs_changes(header);
        let mut files: BTreeMap<Vec<u8>, FileState> = changes
            .iter()
            .filter_map(|change| Some((change.path.clone(), change.new?)))
            .collect();
        files.extend(
            lfs_changes
                .keys()
                .filter_map(|path| Some((path.clone(), tree.find_file(path)?))),
        );
        // git has pointers for these, which it would check out as they are.
        if let Some(value) = header.extensions.get(ATTRIBUTES_EXTENSION) {
            let trees = [&history.load_tree(base_id)?, tree];
            files.extend(list_files_changing_filter(
                history, attributes, trees, changes, false,
            )?);
            // The side that moved a file to LFS has no pointer for what the other side made of it.
            if value == MERGED_POINTERS_VALUE {
                let parent_trees = header.parents.iter().map(|&id| history.load_tree(id));
                let parent_trees = parent_trees.collect::<Result<Vec<_>, _>>()?;
                let mut new_files =
                    list_files_changing_filter(history, attributes, trees, changes, true)?;
                new_files.retain(|(path, file)| {
                    let has_file = |parent: &&Tree| parent.find_file(path) == Some(*file);
                    parent_trees.iter().filter(has_file).count() < 2
                });
                files.extend(new_files);
            }
        }
        let mut written_files = Vec::new();
        for (path, file) in files {
            let is_pointer = if is_imported(header) {
                lfs_changes.get(&path) == Some(&true)
            } else {
                needs_lfs_pointer(history, attributes, tree, &path, file)?
            };
            written_files.push((path, file, is_pointer));
        }
        Ok(written_files)
    }

    /// Returns whether a `.gitattributes` file of `tree` contains `lfs`.
    fn may_use_lfs(&mut self, tree: &Tree) -> Result<bool> {
        for layer in tree.layers() {
            let paths = self.attribute_paths.entry(layer.id()).or_insert_with(|| {
                let paths = layer.entries().map(|entry| entry.path);
                paths
                    .filter(|path| path.ends_with(b".gitattributes"))
                    .map(<[u8]>::to_vec)
                    .collect()
            });
            for file in paths.iter().filter_map(|path| tree.find_file(path)) {
                let content = self
                    .history
                    .read_content(file.content, MAX_TEXT_MERGE_BYTES)?;
                if content.is_some_and(|content| content.contains_str("lfs")) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the files for which the merge `tree` takes the entry of another parent than `base_id`, since that side may
    /// have converted them to pointers. Their content is unchanged, so `changes` lack them.
    pub(crate) fn list_conversions(
        &mut self,
        tree: &Tree,
        header: &ManifestHeader,
        base_id: Option<Id>,
        changes: &[Change],
        parents: &[Id],
    ) -> Result<Vec<(Id, Vec<u8>, FileState)>> {
        let mut conversions = Vec::new();
        let is_marked_merge =
            parents.len() > 1 && header.extensions.contains_key(ATTRIBUTES_EXTENSION);
        let Some(base_id) = base_id.filter(|_| is_marked_merge) else {
            return Ok(conversions);
        };
        // The search for a merge base takes time for each landing since the fork.
        if !self.may_use_lfs(tree)? {
            return Ok(conversions);
        }
        let (history, attributes) = (self.history, &mut self.attributes);
        let base_tree = history.load_tree(base_id)?;
        let new_lfs_files =
            list_files_changing_filter(history, attributes, [&base_tree, tree], changes, true)?;
        for &id in parents.iter().filter(|&&id| id != base_id) {
            let parent_tree = history.load_tree(id)?;
            let mut merged_ids = None;
            if header.get_landing_term().is_some() && base_id == parents[0] {
                let ancestors = self
                    .ancestors_by_branch
                    .entry(header.branch.clone())
                    .or_default();
                merged_ids = ancestors.list_new_commits(history, base_id, id)?;
            }
            let merged_ids =
                merged_ids.map_or_else(|| list_merged_commits(history, id, base_id), Ok)?;
            let mut paths = list_pointer_paths(history, merged_ids)?;
            paths.extend(new_lfs_files.iter().map(|(path, _)| path.clone()));
            for path in paths {
                if let Some(file) = tree.find_file(&path)
                    && [&base_tree, &parent_tree]
                        .iter()
                        .all(|side| side.find_file(&path) == Some(file))
                    && attributes.uses_lfs(history, &parent_tree, &path)?
                    && attributes.uses_lfs(history, tree, &path)?
                {
                    conversions.push((id, path, file));
                }
            }
        }
        Ok(conversions)
    }
}

/// Returns the commits of `id` that `excluded_id` lacks.
fn list_merged_commits(history: &History, id: Id, excluded_id: Id) -> Result<HashSet<Id>> {
    // A sole merge base excludes the same commits, and spares the walk from `excluded_id` down to it.
    let excluded_id = match history.find_merge_bases(id, excluded_id)?[..] {
        [base_id] => base_id,
        _ => excluded_id,
    };
    let filter = LogFilter {
        excluded_id: Some(excluded_id),
        ..LogFilter::default()
    };
    let log = history.iterate_filtered_log(&[id], Vec::new(), filter)?;
    log.map(|manifest| Ok(manifest?.id())).collect()
}

/// Returns the paths at which git wrote a pointer in the commits `ids`.
fn list_pointer_paths(history: &History, ids: HashSet<Id>) -> Result<BTreeSet<Vec<u8>>> {
    let mut paths = BTreeSet::new();
    for id in ids {
        let changes = read_lfs_changes(history.read_manifest(id)?.header()).into_iter();
        paths.extend(changes.filter_map(|(path, is_pointer)| is_pointer.then_some(path)));
    }
    Ok(paths)
}
