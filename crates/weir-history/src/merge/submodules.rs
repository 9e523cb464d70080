//! The git submodules of a manifest, which are in its header and not in its tree.
//!
//! An imported manifest lists its submodules, and its descendants repeat the list, so that a merge need not search the
//! history. A manifest without a list has the submodules of its parent, or the merge of its parents'.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use weir_format::{GIT_HEADERS_EXTENSION, Id, Manifest, ManifestHeader, validate_path};

use super::{Conflict, ConflictKind, TreeMerge};
use crate::{History, HistoryError, Result};

/// Every submodule of the tree, as `COMMIT PATH` and a NUL byte.
const SUBMODULES_EXTENSION: &str = "git-submodules";

/// The commit id of each submodule, by path.
pub type Submodules = BTreeMap<Vec<u8>, String>;

/// Returns whether `text` is a SHA-1 or SHA-256 object id.
pub fn is_git_id(text: &[u8]) -> bool {
    matches!(text.len(), 40 | 64) && text.iter().all(u8::is_ascii_hexdigit)
}

/// Returns the name and the value of the header extension that lists `submodules`.
pub fn encode_submodules(submodules: &Submodules) -> (String, Vec<u8>) {
    let entries = submodules
        .iter()
        .flat_map(|(path, commit)| [commit.as_bytes(), b" ", path, b"\0"]);
    (
        SUBMODULES_EXTENSION.to_owned(),
        entries.flatten().copied().collect(),
    )
}

/// Returns the submodules that `header` lists, or `None` if it inherits them from its parents.
pub fn find_submodules(header: &ManifestHeader) -> Option<Submodules> {
    let Some(list) = header.extensions.get(SUBMODULES_EXTENSION) else {
        let is_imported = header.extensions.contains_key(GIT_HEADERS_EXTENSION);
        return is_imported.then(Submodules::new);
    };
    let parse_entry = |entry: &[u8]| {
        let space_index = memchr::memchr(b' ', entry)?;
        let (commit, path) = (&entry[..space_index], &entry[space_index + 1..]);
        (is_git_id(commit) && validate_path(path).is_ok())
            .then(|| (path.to_vec(), String::from_utf8_lossy(commit).into()))
    };
    Some(
        list.split(|&byte| byte == 0)
            .filter_map(parse_entry)
            .collect(),
    )
}

/// Copies the list of `parent` to `header`, if that is its only parent and `header` is not imported.
pub(crate) fn inherit_submodules(header: &mut ManifestHeader, parent: &Manifest) {
    if let Some((name, list)) = parent
        .header()
        .extensions
        .get_key_value(SUBMODULES_EXTENSION)
        && header.parents == [parent.id()]
        && find_submodules(header).is_none()
    {
        header.extensions.insert(name.clone(), list.clone());
    }
}

fn has_submodule_list(manifest: &Manifest) -> bool {
    manifest
        .header()
        .extensions
        .contains_key(SUBMODULES_EXTENSION)
}

/// Merged submodules. A conflict keeps ours.
#[derive(Default)]
pub(super) struct SubmoduleMerge {
    pub submodules: Rc<Submodules>,
    conflicted_paths: BTreeSet<Vec<u8>>,
}

impl SubmoduleMerge {
    /// Applies the changes from `base` to `theirs`.
    fn apply_changes(&mut self, base: &Self, theirs: &Submodules) {
        let ours = self.submodules.clone();
        for path in ours.keys().chain(theirs.keys()) {
            let [base_commit, our_commit, their_commit] =
                [&*base.submodules, &*ours, theirs].map(|side| side.get(path));
            if our_commit == their_commit {
                continue;
            }
            if base.conflicted_paths.contains(path)
                || ![our_commit, their_commit].contains(&base_commit)
            {
                self.conflicted_paths.insert(path.clone());
            } else if our_commit == base_commit {
                let merged = Rc::make_mut(&mut self.submodules);
                match their_commit {
                    Some(commit) => merged.insert(path.clone(), commit.clone()),
                    None => merged.remove(path),
                };
            }
        }
    }

    /// Adds the conflicts to `tree`, or the list to its extensions if there are none.
    pub(super) fn add_to_tree(self, tree: &mut TreeMerge) {
        let kind = ConflictKind::Submodule;
        let paths = self.conflicted_paths.into_iter();
        tree.conflicts
            .extend(paths.map(|path| Conflict { path, kind }));
        tree.conflicts
            .sort_by(|left, right| left.path.cmp(&right.path));
        tree.conflicts
            .dedup_by(|left, right| left.path == right.path);
        if tree.conflicts.is_empty() {
            tree.extensions
                .extend([encode_submodules(&self.submodules)]);
        } else {
            tree.extensions.clear();
        }
    }
}

impl History {
    /// Merges the submodules of `heads`. Returns `None` if no head has a list.
    pub(super) fn merge_head_submodules(
        &self,
        heads: &[Id],
        ours: Option<Id>,
    ) -> Result<Option<SubmoduleMerge>> {
        if !self.read_manifests(heads)?.iter().any(has_submodule_list) {
            return Ok(None);
        }
        let mut heads = heads.to_vec();
        heads.sort_by_key(|&head| Some(head) != ours);
        SubmoduleCache::default()
            .merge_submodules(self, &heads)
            .map(Some)
    }

    /// Adds the merge of the submodules to `tree`, which [`History::merge_paths`] returned for the same sides.
    ///
    /// Fails with `HistoryMissing` for the tip if its ancestors are needed and it is not stored yet.
    pub fn merge_landing_submodules(
        &self,
        bases: &[Id],
        tip: &Manifest,
        source: &Manifest,
        tree: &mut TreeMerge,
    ) -> Result<()> {
        if !has_submodule_list(tip) && !has_submodule_list(source) {
            return Ok(());
        }
        let mut cache = SubmoduleCache::default();
        if let Some(submodules) = find_submodules(tip.header()) {
            cache.submodules.insert(tip.id(), Rc::new(submodules));
        }
        let mut merge = cache.merge_submodules(self, &[tip.id()])?;
        let theirs = cache.load_submodules(self, source.id())?;
        if theirs != merge.submodules {
            merge.apply_changes(&cache.merge_submodules(self, bases)?, &theirs);
        }
        merge.add_to_tree(tree);
        Ok(())
    }
}

/// Visits each manifest once, however many commits inherit their submodules through it.
#[derive(Default)]
pub struct SubmoduleCache {
    submodules: HashMap<Id, Rc<Submodules>>,
    conflicted_paths: HashMap<Id, BTreeSet<Vec<u8>>>,
}

impl SubmoduleCache {
    /// The history behind `ids_without_submodules` is not searched.
    pub fn new(ids_without_submodules: &[Id]) -> Self {
        Self {
            submodules: ids_without_submodules
                .iter()
                .map(|&id| (id, Rc::default()))
                .collect(),
            ..Self::default()
        }
    }

    /// Returns the submodules of the manifest `id`.
    pub fn load_submodules(&mut self, history: &History, id: Id) -> Result<Rc<Submodules>> {
        let convert_error = |error| match error {
            HistoryError::NotVisible(id) => HistoryError::HistoryMissing { missing: vec![id] },
            error => error,
        };
        // A manifest is on the stack a second time, with its parents, while those are loaded.
        let mut stack: Vec<(Id, Option<Vec<Id>>)> = vec![(id, None)];
        while let Some((id, parents)) = stack.pop() {
            if self.submodules.contains_key(&id) {
                continue;
            }
            if let Some(parents) = parents {
                let merge = self.merge_submodules(history, &parents)?;
                self.submodules.insert(id, merge.submodules);
                if !merge.conflicted_paths.is_empty() {
                    self.conflicted_paths.insert(id, merge.conflicted_paths);
                }
                continue;
            }
            let manifest = history.read_manifest(id).map_err(convert_error)?;
            if let Some(submodules) = find_submodules(manifest.header()) {
                self.submodules.insert(id, Rc::new(submodules));
            } else {
                let parents = history
                    .order_parents(manifest.header())
                    .map_err(convert_error)?;
                stack.push((id, Some(parents.clone())));
                stack.extend(parents.into_iter().map(|parent| (parent, None)));
            }
        }
        Ok(self.submodules[&id].clone())
    }

    /// Iterates over the submodules that the parents of the loaded merge `id` changed differently, if it has no list.
    pub fn iterate_conflicted_paths(&self, id: Id) -> impl Iterator<Item = &Vec<u8>> {
        self.conflicted_paths.get(&id).into_iter().flatten()
    }

    /// A conflict keeps the submodule of the earlier of `ids`.
    fn merge_submodules(&mut self, history: &History, ids: &[Id]) -> Result<SubmoduleMerge> {
        let mut merge = SubmoduleMerge::default();
        let Some(&first_id) = ids.first() else {
            return Ok(merge);
        };
        merge.submodules = self.load_submodules(history, first_id)?;
        for (index, &id) in ids.iter().enumerate().skip(1) {
            let theirs = self.load_submodules(history, id)?;
            if theirs == merge.submodules {
                continue;
            }
            let mut bases = Vec::new();
            for &merged_id in &ids[..index] {
                bases.extend(history.find_merge_bases(merged_id, id)?);
            }
            let bases = history.find_independent_heads(&bases)?;
            merge.apply_changes(&self.merge_submodules(history, &bases)?, &theirs);
        }
        Ok(merge)
    }
}
