//! Walks git's commits, the user's own included.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bstr::ByteSlice;
use foldhash::{HashMap, HashSet};
use gix_hash::ObjectId;
use gix_index::entry::Mode;
use gix_object::Kind;
use weir_git::{DIRECTORY_HEADER, MANIFEST_HEADER};

use crate::HASH_KIND;
use crate::database::ObjectDatabase;
use crate::error::convert_error;
use crate::files::Files;
use crate::input::{PARSED_BYTE_COST, charge_memory, refund_after};
use crate::record::{Ancestry, CommitRecord, Record};
use crate::tree::{GitFile, check_directory_depth};

/// Iterates over the values of the header `name` of a commit. Like git, it does not validate the other headers.
fn iterate_header_values<'a>(object: &'a [u8], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    let lines = object.split(|&byte| byte == b'\n');
    (lines.take_while(|line| !line.is_empty()))
        .filter_map(move |line| line.strip_prefix(name.as_bytes())?.strip_prefix(b" "))
}

/// Iterates over the parents of a commit, whose identities may be malformed.
pub(crate) fn iterate_parent_ids(object: &[u8]) -> impl Iterator<Item = ObjectId> {
    gix_object::CommitRefIter::from_bytes(object, HASH_KIND).parent_ids()
}

pub(crate) struct CommitGraph<'a> {
    files: Files,
    /// Most commands read no object.
    database: RefCell<Option<ObjectDatabase>>,
    /// The trees that have been read. The state of a pending merge takes five comparisons of nearly the same ones.
    trees: RefCell<HashMap<ObjectId, Vec<u8>>>,
    records: HashMap<ObjectId, &'a CommitRecord>,
    grafts: HashMap<ObjectId, ObjectId>,
}

impl<'a> CommitGraph<'a> {
    pub(crate) fn open(files: &Files, record: &'a Record) -> Self {
        Self {
            files: files.clone(),
            database: RefCell::default(),
            trees: RefCell::default(),
            records: record.index_commits(),
            grafts: record.grafts.iter().map(|&ids| ids.into()).collect(),
        }
    }

    fn get_database(&self) -> io::Result<RefMut<'_, ObjectDatabase>> {
        let mut database = self.database.borrow_mut();
        let open = (database.take()).map_or_else(|| ObjectDatabase::open(&self.files), Ok)?;
        Ok(RefMut::map(database, |database| database.insert(open)))
    }

    /// Returns the object `id`, or its graft.
    fn find_object(&self, id: ObjectId) -> io::Result<Option<(Kind, Vec<u8>)>> {
        if let Some(tree) = self.trees.borrow().get(&id) {
            charge_memory(tree.len() as u64 * PARSED_BYTE_COST)?;
            return Ok(Some((Kind::Tree, tree.clone())));
        }
        let object = (self.get_database()?).read_object(*self.grafts.get(&id).unwrap_or(&id))?;
        if let Some((Kind::Tree, tree)) = &object {
            self.trees.borrow_mut().insert(id, tree.clone());
        }
        Ok(object)
    }

    /// Returns the commit `id`, if weir wrote it.
    pub(crate) fn find_record(&self, id: ObjectId) -> Option<&'a CommitRecord> {
        self.records.get(&id).copied()
    }

    /// Returns the nearest commits that weir wrote on each path from `start_ids`, in the order of first parents.
    pub(crate) fn find_bases(&self, start_ids: &[ObjectId]) -> io::Result<Vec<&'a CommitRecord>> {
        Ok(self.walk_private_commits(start_ids)?.0)
    }

    /// Returns what [`Self::find_bases`] does, and the ids of the commits on the way to them.
    pub(crate) fn walk_private_commits(
        &self,
        start_ids: &[ObjectId],
    ) -> io::Result<(Vec<&'a CommitRecord>, HashSet<ObjectId>)> {
        let mut stack = Vec::from_iter(start_ids.iter().rev().copied());
        let (mut bases, mut seen_ids) = (Vec::new(), HashSet::default());
        while let Some(id) = stack.pop() {
            if !seen_ids.insert(id) {
                continue;
            }
            if let Some(&record) = self.records.get(&id) {
                bases.push(record);
            } else {
                stack.extend(self.list_private_parents(id)?.into_iter().rev());
            }
        }
        seen_ids.retain(|id| !self.records.contains_key(id));
        Ok((bases, seen_ids))
    }

    /// Returns the commits from which the object `id`, which weir did not write, descends directly.
    fn list_private_parents(&self, id: ObjectId) -> io::Result<Vec<ObjectId>> {
        // Only the ids outlast the object.
        let parent_ids = refund_after(|| -> io::Result<_> {
            let Some((Kind::Commit, object)) = self.find_object(id)? else {
                return Ok(Vec::new());
            };
            let mut ids = Vec::new();
            // An amended fork point has that one's files, and not only those of its parents.
            if let Some(manifest_id) = iterate_header_values(&object, MANIFEST_HEADER).next() {
                let originals = (self.records.values())
                    .filter(|record| record.manifest_id.to_string().as_bytes() == manifest_id);
                ids.extend(originals.map(|record| record.git_id));
            }
            ids.extend(iterate_parent_ids(&object));
            Ok(ids)
        })?;
        charge_memory(size_of_val(&*parent_ids) as u64 * PARSED_BYTE_COST)?;
        Ok(parent_ids)
    }

    /// As [`Self::find_bases`], for histories that may be long and unrelated. It skips `unrelated_ids`, and adds each of
    /// `root_ids` that has no base to them. A history is unrelated as a whole only if it precedes the roots that merge it.
    pub(crate) fn find_bases_of_roots(
        &self,
        root_ids: impl IntoIterator<Item = ObjectId>,
        unrelated_ids: &mut BTreeSet<ObjectId>,
    ) -> io::Result<Vec<&'a CommitRecord>> {
        // For each visited commit, the index of the root from which it was reached.
        let mut root_indexes = HashMap::<ObjectId, usize>::default();
        let (mut bases, mut root_relations) = (Vec::new(), Vec::new());
        for root_id in root_ids {
            let (root_index, mut stack) = (root_relations.len(), vec![root_id]);
            // `git gc` may delete a commit and a fetch restore it, with its parents.
            let mut is_related = !unrelated_ids.contains(&root_id) && !self.contains(root_id);
            while let Some(id) = stack.pop() {
                if let Some(&index) = root_indexes.get(&id) {
                    is_related |= root_relations.get(index) == Some(&true);
                } else if let Some(record) = self.find_record(id) {
                    root_indexes.insert(id, root_index);
                    bases.push(record);
                    is_related = true;
                } else if !unrelated_ids.contains(&id) {
                    root_indexes.insert(id, root_index);
                    stack.extend(self.list_private_parents(id)?.into_iter().rev());
                }
            }
            root_relations.push(is_related);
            unrelated_ids.extend((!is_related).then_some(root_id));
        }
        Ok(bases)
    }

    /// Returns a private ancestor of `start_ids` that weir wrote in a git directory other than `directory_id`, or in a
    /// copy of that.
    pub(crate) fn find_foreign_commit(
        &self,
        start_ids: &[ObjectId],
        directory_id: &str,
    ) -> io::Result<Option<ObjectId>> {
        for id in self.walk_private_commits(start_ids)?.1 {
            let object = self.read_object(id)?.unwrap_or_default();
            let find_header = |name| iterate_header_values(&object, name).last();
            let is_known = |name: &[u8]| {
                let mut records = self.records.values();
                records.any(|record| record.manifest_id.to_string().as_bytes() == name)
            };
            if find_header(DIRECTORY_HEADER)
                .is_some_and(|value| !value.starts_with(directory_id.as_bytes()))
                || find_header(MANIFEST_HEADER).is_some_and(|name| !is_known(name))
            {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Returns the content of the object `id`, or of its graft, if it is present.
    pub(crate) fn read_object(&self, id: ObjectId) -> io::Result<Option<Vec<u8>>> {
        Ok(self.find_object(id)?.map(|(_, object)| object))
    }

    /// Whether the object `id` itself is present, or may be.
    pub(crate) fn contains(&self, id: ObjectId) -> bool {
        (self
            .get_database()
            .and_then(|mut database| database.contains(id)))
        .unwrap_or(true)
    }

    pub(crate) fn require_object(&self, id: ObjectId) -> io::Result<Vec<u8>> {
        self.read_object(id)?
            .ok_or_else(|| io::Error::other(format!("the git object {id} is missing")))
    }

    /// Returns what git's copy of the commit `id` keeps: the author, the author's time and the subject.
    pub(crate) fn read_identity(&self, id: ObjectId) -> io::Result<Option<Vec<u8>>> {
        let object = self.read_object(id)?.unwrap_or_default();
        let mut lines = object.lines();
        let author = lines.find(|line| line.starts_with(b"author "));
        let subject = lines.skip_while(|line| !line.is_empty()).nth(1);
        Ok(author.map(|author| [author, subject.unwrap_or_default()].concat()))
    }

    /// Returns the parents in the commit `id`.
    pub(crate) fn list_parents(&self, id: ObjectId) -> io::Result<Vec<ObjectId>> {
        Ok(iterate_parent_ids(&self.require_object(id)?).collect())
    }

    /// Returns the tree of the commit `id`.
    pub(crate) fn find_tree(&self, id: ObjectId) -> io::Result<ObjectId> {
        gix_object::CommitRefIter::from_bytes(&self.require_object(id)?, HASH_KIND)
            .tree_id()
            .map_err(convert_error)
    }

    /// Returns the files and symlinks of the tree `id`, with `prefix` before each path.
    pub(crate) fn list_files(
        &self,
        id: Option<ObjectId>,
        prefix: &[u8],
    ) -> io::Result<BTreeMap<Vec<u8>, GitFile>> {
        let [files, _] = self.list_files_and_submodules(id, prefix)?;
        Ok(files)
    }

    /// Returns what [`Self::list_files`] does, and then the submodules.
    pub(crate) fn list_files_and_submodules(
        &self,
        id: Option<ObjectId>,
        prefix: &[u8],
    ) -> io::Result<[BTreeMap<Vec<u8>, GitFile>; 2]> {
        let mut lists = [Vec::new(), Vec::new()];
        self.visit_entries_below(prefix, [None, id], |path, [_, file]| {
            if let Some(file) = file {
                lists[usize::from(file.mode == Mode::COMMIT)].push((path.to_vec(), file));
            }
            true
        })?;
        Ok(lists.map(BTreeMap::from_iter))
    }

    /// Calls `visit` for each file or symlink that differs between `trees`, until it returns false. Returns whether it
    /// never did.
    pub(crate) fn visit_changes(
        &self,
        trees: [Option<ObjectId>; 2],
        mut visit: impl FnMut(&[u8], [Option<GitFile>; 2]) -> bool,
    ) -> io::Result<bool> {
        self.visit_changed_entries(trees, |path, entries| {
            let files = entries.map(|entry| entry.filter(|file| file.mode != Mode::COMMIT));
            files == [None, None] || visit(path, files)
        })
    }

    /// As [`Self::visit_changes`], for submodules too.
    pub(crate) fn visit_changed_entries(
        &self,
        trees: [Option<ObjectId>; 2],
        visit: impl FnMut(&[u8], [Option<GitFile>; 2]) -> bool,
    ) -> io::Result<bool> {
        self.visit_entries_below(b"", trees, visit)
    }

    fn visit_entries_below(
        &self,
        prefix: &[u8],
        trees: [Option<ObjectId>; 2],
        mut visit: impl FnMut(&[u8], [Option<GitFile>; 2]) -> bool,
    ) -> io::Result<bool> {
        let mut stack = vec![(prefix.to_vec(), trees)];
        while let Some((prefix, trees)) = stack.pop() {
            check_directory_depth(prefix.len())?;
            // A directory's name ends in a slash.
            let mut entries: BTreeMap<Vec<u8>, [Option<GitFile>; 2]> = BTreeMap::new();
            for (side, id) in trees.into_iter().enumerate() {
                let Some(id) = id.filter(|id| !id.is_empty_tree()) else {
                    continue;
                };
                for entry in
                    gix_object::TreeRefIter::from_bytes(&self.require_object(id)?, HASH_KIND)
                {
                    let entry = entry.map_err(convert_error)?;
                    let suffix = &b"/"[..usize::from(entry.mode.is_tree())];
                    let (mode, id) = (Mode::from(entry.mode), entry.oid.to_owned());
                    // A tree can name one subtree many times.
                    charge_memory((prefix.len() + size_of::<GitFile>()) as u64)?;
                    let path = [&prefix[..], entry.filename, suffix].concat();
                    entries.entry(path).or_default()[side] = Some(GitFile { mode, id });
                }
            }
            for (path, files) in entries.into_iter().filter(|(_, [old, new])| old != new) {
                if path.ends_with(b"/") {
                    stack.push((path, files.map(|file| Some(file?.id))));
                } else if !visit(&path, files) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Returns `commits`, which weir wrote, and their ancestors.
    pub(crate) fn find_reachable_commits(
        &self,
        commits: &[&'a CommitRecord],
    ) -> HashMap<ObjectId, &'a CommitRecord> {
        let mut reachable_commits = self.find_ancestors(commits);
        reachable_commits.extend(commits.iter().map(|&commit| (commit.git_id, commit)));
        reachable_commits
    }

    /// Returns a merge base of `left` and `right`, which weir wrote.
    pub(crate) fn find_common_ancestor(
        &self,
        left: &[&'a CommitRecord],
        right: &'a CommitRecord,
    ) -> Option<&'a CommitRecord> {
        let left_commits = self.find_reachable_commits(left);
        let mut commits = Vec::from_iter(self.find_reachable_commits(&[right]).into_values());
        commits.retain(|commit| left_commits.contains_key(&commit.git_id));
        self.select_newest(commits)
    }

    /// Returns the newest commit without its real parents that `commits` reach, or else the first of them.
    pub(crate) fn find_newest_boundary(
        &self,
        commits: &[&'a CommitRecord],
    ) -> Option<&'a CommitRecord> {
        let mut boundaries = Vec::from_iter(self.find_reachable_commits(commits).into_values());
        boundaries.retain(|commit| commit.ancestry != Ancestry::Complete);
        self.select_newest(boundaries).or(commits.first().copied())
    }

    /// Returns one of `commits` that is no ancestor of another.
    fn select_newest(&self, mut commits: Vec<&'a CommitRecord>) -> Option<&'a CommitRecord> {
        let ancestors = self.find_ancestors(&commits);
        commits.retain(|commit| !ancestors.contains_key(&commit.git_id));
        commits.into_iter().min_by_key(|commit| commit.git_id)
    }

    /// Returns the proper ancestors of `commits`, which weir wrote.
    pub(crate) fn find_ancestors(
        &self,
        commits: &[&CommitRecord],
    ) -> HashMap<ObjectId, &'a CommitRecord> {
        let mut stack: Vec<_> = commits
            .iter()
            .flat_map(|commit| commit.get_visible_parents())
            .collect();
        let mut ancestors = HashMap::default();
        while let Some(id) = stack.pop() {
            if let Some(&record) = self.records.get(id)
                && ancestors.insert(*id, record).is_none()
            {
                stack.extend(record.get_visible_parents());
            }
        }
        ancestors
    }

    /// Removes each of `bases` that is an ancestor of another, or has the manifest of an earlier one.
    pub(crate) fn remove_ancestors(&self, bases: &mut Vec<&CommitRecord>) {
        let mut manifest_ids = HashSet::default();
        for &base in &*bases {
            let ancestors = self.find_ancestors(&[base]).into_values();
            let ancestor_ids = ancestors.map(|ancestor| ancestor.manifest_id);
            manifest_ids.extend(ancestor_ids.filter(|&id| id != base.manifest_id));
        }
        bases.retain(|base| manifest_ids.insert(base.manifest_id));
    }

    /// Returns `root_ids` and the objects that they reach, and apart from those the files of the trees. It reads trees only
    /// if `follows_trees`. An object that `is_known` is left out, and like an absent one reaches nothing.
    pub(crate) fn find_reachable_ids(
        &self,
        root_ids: Vec<ObjectId>,
        follows_trees: bool,
        is_known: impl Fn(ObjectId) -> bool,
    ) -> io::Result<(HashSet<ObjectId>, HashSet<ObjectId>)> {
        let (mut stack, mut reachable_ids) = (root_ids, HashSet::default());
        let (mut file_ids, mut charged_count) = (HashSet::default(), 0);
        while let Some(id) = stack.pop() {
            if is_known(id) || !reachable_ids.insert(id) {
                continue;
            }
            let Some((kind, object)) = refund_after(|| self.get_database()?.read_object(id))?
            else {
                continue;
            };
            match kind {
                Kind::Blob => {}
                Kind::Tree => {
                    for entry in gix_object::TreeRefIter::from_bytes(&object, HASH_KIND) {
                        let entry = entry.map_err(convert_error)?;
                        if entry.mode.is_tree() {
                            stack.push(entry.oid.to_owned());
                        } else {
                            file_ids.insert(entry.oid.to_owned());
                        }
                    }
                }
                // The iterators stop before the identities, which an imported commit may have malformed.
                Kind::Commit => {
                    let mut tokens = gix_object::CommitRefIter::from_bytes(&object, HASH_KIND);
                    let tree_id = tokens.tree_id().map_err(convert_error)?;
                    stack.extend(follows_trees.then_some(tree_id));
                    stack.extend(tokens.parent_ids());
                }
                Kind::Tag => {
                    let tokens = gix_object::TagRefIter::from_bytes(&object, HASH_KIND);
                    stack.push(tokens.target_id().map_err(convert_error)?);
                }
            }
            // Only the ids outlast the object, and many trees have nearly the same entries.
            let id_count = charged_count.max(stack.len() + reachable_ids.len() + file_ids.len());
            charge_memory(
                ((id_count - charged_count) * size_of::<ObjectId>()) as u64 * PARSED_BYTE_COST,
            )?;
            charged_count = id_count;
        }
        Ok((reachable_ids, file_ids))
    }
}
