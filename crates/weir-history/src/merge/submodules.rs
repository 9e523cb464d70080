//! The git submodules of a manifest, which are in its header and not in its tree.
//!
//! An imported manifest lists its submodules, and its descendants repeat the list, so that a merge need not search the
//! history. A manifest without a list has the submodules of its parent, or the merge of its parents'.
//!
//! A file at, above or below a submodule's path replaces the submodule. A list from an earlier release may still have it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::rc::Rc;

use weir_format::path::iterate_ancestors;
use weir_format::{GIT_HEADERS_EXTENSION, Id, Kind, Manifest, ManifestHeader, validate_path};

use super::{Conflict, ConflictKind, PickDirection, TreeMerge, UndoneQuery};
use crate::{Change, History, HistoryError, Result, Tree};

/// Every submodule of the tree, as `COMMIT PATH` and a NUL byte.
const SUBMODULES_EXTENSION: &str = "git-submodules";
/// Marks a commit that restores a submodule which its parent still lists, although files replace it there.
pub const RESTORED_EXTENSION: &str = "git-restores-submodule";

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

/// Copies the list of `parent` to `header`, if that is its only parent and `header` is not imported. Then removes the
/// submodules that the files of `parent` with `changes` replace.
pub(crate) fn inherit_submodules(
    header: &mut ManifestHeader,
    parent: &Tree,
    changes: &[Change],
) -> Result<()> {
    if header.extensions.contains_key(GIT_HEADERS_EXTENSION) {
        return Ok(());
    }
    let parent_manifest = parent.layers().first();
    let parent_list = parent_manifest.and_then(|manifest| find_submodules(manifest.header()));
    // An imported parent without submodules has no list. With `.gitmodules`, an empty one saves a search of the history.
    let is_inherited = parent_manifest.is_some_and(|manifest| header.parents == [manifest.id()])
        && may_have_submodules(parent);
    let inherited = parent_list.clone().filter(|_| is_inherited);
    let submodules = match (find_submodules(header), inherited) {
        (Some(submodules), _) => Rc::new(submodules),
        (None, Some(submodules)) => remove_replaced(submodules.into(), parent),
        (None, None) => return Ok(()),
    };
    let submodules = if submodules.is_empty() {
        submodules
    } else {
        remove_replaced(
            submodules,
            &parent.apply_changes(changes.iter().map(Change::to_entry))?,
        )
    };
    if parent_list
        .unwrap_or_default()
        .keys()
        .any(|path| submodules.contains_key(path) && is_occupied(parent, path))
    {
        header
            .extensions
            .insert(RESTORED_EXTENSION.to_owned(), Vec::new());
    }
    header.extensions.extend([encode_submodules(&submodules)]);
    Ok(())
}

/// Returns whether `tree` has a file at, above or below `path`.
pub fn is_occupied(tree: &Tree, path: &[u8]) -> bool {
    iterate_ancestors(path)
        .chain([path])
        .any(|path| tree.find_file(path).is_some())
        || tree.iterate_directory(path).next().is_some()
}

fn remove_replaced(mut submodules: Rc<Submodules>, tree: &Tree) -> Rc<Submodules> {
    if submodules.keys().any(|path| is_occupied(tree, path)) {
        Rc::make_mut(&mut submodules).retain(|path, _| !is_occupied(tree, path));
    }
    submodules
}

/// Returns whether a search of the history is warranted. Without a list, a `.gitmodules` that is not empty is the sign
/// of submodules.
fn may_have_submodules(tree: &Tree) -> bool {
    tree.layers()
        .first()
        .is_some_and(|manifest| has_submodule_list(manifest))
        || tree
            .find_file(b".gitmodules")
            .is_some_and(|file| file.content.id != Id::compute(Kind::Blob, b""))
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
    /// False for a stored merge without a list, whose submodules determine its git id.
    checks_renames: bool,
}

impl SubmoduleMerge {
    /// Starts a new merge, revert or cherry-pick from our `submodules`.
    fn new(submodules: Rc<Submodules>) -> Self {
        Self {
            submodules,
            conflicted_paths: BTreeSet::new(),
            checks_renames: true,
        }
    }

    /// Adds a conflict for each submodule that one side renamed, and the other deleted or renamed differently. Returns
    /// the new paths of those in `theirs`.
    fn check_renames(&mut self, base: &Submodules, theirs: &Submodules) -> Vec<Vec<u8>> {
        let mut rejected_paths = Vec::new();
        let sides = [&*self.submodules, theirs];
        for (old_path, old_commit) in base {
            if !self.checks_renames || sides.iter().any(|side| side.contains_key(old_path)) {
                continue;
            }
            let [our_paths, their_paths] = sides.map(|side| {
                let copies = side
                    .iter()
                    .filter(|&(path, commit)| commit == old_commit && !base.contains_key(path));
                Vec::from_iter(copies.map(|(path, _)| path.clone()))
            });
            if our_paths != their_paths && !our_paths.iter().any(|path| their_paths.contains(path))
            {
                self.conflicted_paths.insert(old_path.clone());
                rejected_paths.extend(their_paths);
            }
        }
        rejected_paths
    }

    /// Applies the changes from `base` to `theirs`.
    fn apply_changes(&mut self, base: &Self, theirs: &Submodules) {
        let rejected_paths = self.check_renames(&base.submodules, theirs);
        let ours = self.submodules.clone();
        for path in ours.keys().chain(theirs.keys()) {
            let [base_commit, our_commit, their_commit] =
                [&*base.submodules, &*ours, theirs].map(|side| side.get(path));
            if our_commit == their_commit || rejected_paths.contains(path) {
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
        // Of a submodule and one below it, ours is kept.
        let merged = self.submodules.clone();
        for path in merged.keys() {
            for outer_path in iterate_ancestors(path).filter(|path| merged.contains_key(*path)) {
                let their_path = if ours.contains_key(path) {
                    outer_path
                } else {
                    path
                };
                Rc::make_mut(&mut self.submodules).remove(their_path);
                self.conflicted_paths.insert(their_path.to_vec());
            }
        }
    }

    /// Adds the conflicts to `tree`, whose changes apply to `ours`, or the list to its extensions if there are none.
    /// A submodule conflicts with the merged files that would replace it.
    pub(super) fn add_to_tree(mut self, ours: &Tree, tree: &mut TreeMerge) -> Result<()> {
        if !self.submodules.is_empty() {
            let files = ours.apply_changes(tree.changes.iter().map(Change::to_entry))?;
            let replaced_paths = self
                .submodules
                .keys()
                .filter(|path| is_occupied(&files, path));
            self.conflicted_paths.extend(replaced_paths.cloned());
        }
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
        Ok(())
    }
}

impl History {
    fn has_any_submodule_list(&self, ids: &[Id]) -> Result<bool> {
        for &id in ids {
            if has_submodule_list(&self.read_manifest(id)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn may_any_have_submodules(&self, ids: &[Id]) -> Result<bool> {
        for &id in ids {
            if may_have_submodules(&self.load_tree(id)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Merges the submodules of `heads`. Returns `None` if no head has a sign of any.
    pub(super) fn merge_head_submodules(
        &self,
        heads: &[Id],
        ours: Option<Id>,
    ) -> Result<Option<SubmoduleMerge>> {
        if !self.may_any_have_submodules(heads)? {
            return Ok(None);
        }
        let mut heads = heads.to_vec();
        heads.sort_by_key(|&head| Some(head) != ours);
        SubmoduleCache::default()
            .extend_merge(self, SubmoduleMerge::new(Rc::default()), &heads)
            .map(Some)
    }

    /// Returns the submodules of a new commit with `parents`, before its files replace any. A conflict keeps those of
    /// `ours`.
    pub fn load_inherited_submodules(
        &self,
        parents: &[Id],
        ours: Option<Id>,
    ) -> Result<Submodules> {
        let heads = self.find_independent_heads(parents)?;
        let merge = self.merge_head_submodules(&heads, ours)?;
        Ok(Rc::unwrap_or_clone(merge.unwrap_or_default().submodules))
    }

    /// Adds the list to `header` if its only parent has none, so that no scoped leaf has to search the history behind
    /// it. Does nothing if this node lacks that history.
    pub(super) fn add_missing_submodule_list(&self, header: &mut ManifestHeader) -> Result<()> {
        if let [parent] = header.parents[..]
            && find_submodules(header).is_none()
            && let tree = self.load_tree(parent)?
            && may_have_submodules(&tree)
            && find_submodules(tree.layers()[0].header()).is_none()
        {
            match SubmoduleCache::default().load_present_submodules(self, parent) {
                Err(HistoryError::HistoryMissing { .. }) => {}
                submodules => header.extensions.extend([encode_submodules(&*submodules?)]),
            }
        }
        Ok(())
    }

    /// Adds the list to `header` if `files` have the first sign of submodules, which would make scoped leaves
    /// search the history. If this node lacks that history, the list is empty, as merges of `parent` take it to be.
    pub(crate) fn add_first_submodule_list(
        &self,
        header: &mut ManifestHeader,
        parent: &Tree,
        files: &Tree,
    ) -> Result<()> {
        if let [parent_id] = header.parents[..]
            && may_have_submodules(files)
            && parent.id() == Some(parent_id)
            && find_submodules(header).is_none()
            && !may_have_submodules(parent)
        {
            let submodules =
                match SubmoduleCache::default().load_present_submodules(self, parent_id) {
                    Err(HistoryError::HistoryMissing { .. }) => Rc::default(),
                    submodules => submodules?,
                };
            header.extensions.extend([encode_submodules(&submodules)]);
        }
        Ok(())
    }

    /// Adds the merge of the submodules to `tree`, which [`History::merge_paths`] returned for the same sides.
    /// `commits` are the source and its ancestors that the tip lacks.
    ///
    /// Fails with `HistoryMissing` for the tip if its ancestors are needed and it is not stored yet.
    pub fn merge_landing_submodules(
        &self,
        bases: &[Id],
        tip: &Tree,
        commits: &[Id],
        tree: &mut TreeMerge,
    ) -> Result<()> {
        if !may_have_submodules(tip)
            && !self.may_any_have_submodules(&commits[..1])?
            && !self.has_any_submodule_list(&commits[1..])?
        {
            return Ok(());
        }
        let mut cache = SubmoduleCache::default();
        let manifest = &tip.layers()[0];
        let ours = match find_submodules(manifest.header()) {
            Some(submodules) => Rc::new(submodules),
            None => cache.load_submodules(self, manifest.id())?,
        };
        let mut merge = SubmoduleMerge::new(remove_replaced(ours, tip));
        let theirs = cache.load_present_submodules(self, commits[0])?;
        if theirs != merge.submodules {
            merge.apply_changes(&cache.merge_submodules(self, bases)?, &theirs);
        }
        merge.add_to_tree(tip, tree)
    }

    /// As [`History::find_undone_path`], for the submodules of the visible manifests of `old` and `new`.
    pub(super) fn find_undone_submodule(
        &self,
        [old, new]: [&Tree; 2],
        query: UndoneQuery<'_>,
    ) -> Result<Option<Vec<u8>>> {
        if !may_have_submodules(old) && !may_have_submodules(new) {
            return Ok(None);
        }
        let mut cache = SubmoduleCache::default();
        let mut load_submodules = |tree: &Tree| match tree.layers().first() {
            None => Ok(Rc::default()),
            Some(manifest) => match find_submodules(manifest.header()) {
                Some(submodules) => Ok(remove_replaced(submodules.into(), tree)),
                None => cache.load_present_submodules(self, manifest.id()),
            },
        };
        let (old, new) = (load_submodules(old)?, load_submodules(new)?);
        if old == new {
            return Ok(None);
        }
        // A later tree without a list has the same submodules, and may not be stored.
        let has_list = |tree: &Tree| find_submodules(tree.layers()[0].header()).is_some();
        let index = query.recent_trees.iter().rposition(has_list).unwrap_or(0);
        let current = load_submodules(&query.recent_trees[index])?;
        let is_renamed = |path: &Vec<u8>| {
            let mut added = current.iter().filter(|(path, _)| !new.contains_key(*path));
            added.any(|(added_path, commit)| {
                new.get(path) == Some(commit) && !old.contains_key(added_path)
            })
        };
        let mut paths = BTreeSet::from_iter(old.keys().chain(new.keys()));
        paths.retain(|&path| {
            old.get(path) != new.get(path)
                && current.get(path) == old.get(path)
                && (current.contains_key(path) || !is_renamed(path))
        });
        for tree in query.other_trees {
            let other = load_submodules(tree)?;
            paths.retain(|&path| other.get(path) != old.get(path));
        }
        Ok(paths.pop_first().cloned())
    }

    /// Merges the submodules of `parents` for a merge whose files a client has chosen as `files`. The result has only
    /// conflicts and extensions.
    pub fn merge_parent_submodules(&self, parents: &[Id], files: &Tree) -> Result<TreeMerge> {
        let mut tree = TreeMerge::default();
        if let Some(merge) = self.merge_head_submodules(parents, None)? {
            merge.add_to_tree(files, &mut tree)?;
        }
        Ok(tree)
    }

    /// Adds the changes of submodules to `tree`, which [`History::pick_changes`] returned for the same arguments. A
    /// working tree cannot hold such a change, so it is a conflict unless `tree` is clean and `is_committed` at once.
    pub fn pick_submodules(
        &self,
        [ours, target]: [Id; 2],
        direction: PickDirection,
        is_committed: bool,
        tree: &mut TreeMerge,
    ) -> Result<()> {
        let manifest = self.read_manifest(target)?;
        let mainline = self.list_mainline_parents(manifest.header())?;
        if !self.may_any_have_submodules(&[&mainline[..], &[target]].concat())? {
            return Ok(());
        }
        // Without a list, only a new file can replace a submodule, so other changes need no search of the history.
        let adds_file = |changes: &[Change]| changes.iter().any(|change| change.old.is_none());
        if let [parent] = manifest.header().parents[..]
            && find_submodules(manifest.header()).is_none()
            && !adds_file(&tree.changes)
            && !adds_file(&self.diff(Some(parent), Some(target))?)
        {
            return Ok(());
        }
        let mut cache = SubmoduleCache::default();
        let before = cache.merge_submodules(self, &mainline)?;
        let after = cache.merge_submodules(self, &[target])?;
        let (base, theirs) = match direction {
            PickDirection::Forward => (before, after.submodules),
            PickDirection::Reverse => (after, before.submodules),
        };
        let mut merge = SubmoduleMerge::new(cache.load_present_submodules(self, ours)?);
        let unchanged = merge.submodules.clone();
        merge.apply_changes(&base, &theirs);
        if !is_committed || !tree.conflicts.is_empty() || !merge.conflicted_paths.is_empty() {
            let paths = unchanged.keys().chain(merge.submodules.keys());
            let changed_paths =
                paths.filter(|path| unchanged.get(*path) != merge.submodules.get(*path));
            merge.conflicted_paths.extend(changed_paths.cloned());
        }
        let is_changed = merge.submodules != unchanged;
        merge.add_to_tree(&self.load_tree(ours)?, tree)?;
        if !is_changed {
            tree.extensions.remove(SUBMODULES_EXTENSION);
        }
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

    /// Returns the submodules of the manifest `id` that its files do not replace.
    pub fn load_present_submodules(&mut self, history: &History, id: Id) -> Result<Rc<Submodules>> {
        let submodules = self.load_submodules(history, id)?;
        if submodules.is_empty() {
            return Ok(submodules);
        }
        Ok(remove_replaced(submodules, &history.load_tree(id)?))
    }

    /// Returns the submodules of the manifest `id`, as its list has them if it has one.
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
                let submodules = self.load_present_submodules(history, id)?;
                self.submodules.insert(id, submodules);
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
        self.extend_merge(history, SubmoduleMerge::default(), ids)
    }

    /// Fills the empty `merge` with the submodules of `ids`.
    fn extend_merge(
        &mut self,
        history: &History,
        mut merge: SubmoduleMerge,
        ids: &[Id],
    ) -> Result<SubmoduleMerge> {
        let Some(&first_id) = ids.first() else {
            return Ok(merge);
        };
        merge.submodules = self.load_present_submodules(history, first_id)?;
        for (index, &id) in ids.iter().enumerate().skip(1) {
            let theirs = self.load_present_submodules(history, id)?;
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
