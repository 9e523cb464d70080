//! The commits of a git repository that weir lacks, and the manifests that they continue.

use std::collections::{BTreeSet, HashMap, HashSet};

use bstr::ByteSlice;
use weir_format::Id;
use weir_history::HistoryError;

use crate::commit::{CommitText, get_tree_id, list_git_parents, list_parent_ids};
use crate::id_map::IdMap;
use crate::process::{GitRepository, join_lines};
use crate::{Bridge, GitError, Result};

/// How many commits the search for new ones lists at first, and the factor for each further round.
const FIRST_ROUND_COMMIT_COUNT: usize = 32;
const ROUND_GROWTH_FACTOR: usize = 8;

pub(super) struct CommitObject {
    pub text: CommitText,
    pub tree_id: String,
    /// Those of the object. A shallow clone lacks the parents of its oldest commits.
    pub parent_ids: Vec<String>,
}

#[derive(Default)]
pub(super) struct CommitGraph {
    pub new_commits: HashMap<String, CommitObject>,
    /// The manifest of each other commit that is a tip or a new commit's parent, unless it is outside the leaf's scope.
    pub known_ids: HashMap<String, Id>,
}

/// The parents of commits, as far as the repository has them.
type ParentLists = HashMap<String, Vec<String>>;

pub(super) struct GraphLoader<'a> {
    bridge: &'a Bridge<'a>,
    repository: &'a GitRepository<'a>,
    id_map: &'a IdMap,
    parents: ParentLists,
    /// The listed commits, and their parents, whose manifests are visible.
    visible_ids: HashMap<String, Id>,
}

impl<'a> GraphLoader<'a> {
    pub(super) fn new(
        bridge: &'a Bridge<'a>,
        repository: &'a GitRepository<'a>,
        id_map: &'a IdMap,
    ) -> Self {
        Self {
            bridge,
            repository,
            id_map,
            parents: HashMap::new(),
            visible_ids: HashMap::new(),
        }
    }

    /// Reads the history of `tips` down to the commits that weir has. Fails with `HistoryMissing` if a new commit has
    /// a parent that is outside a scoped leaf's scope.
    pub(super) fn load_graph(mut self, tips: &BTreeSet<String>) -> Result<CommitGraph> {
        let mut new_ids = self.find_unknown_commits(tips)?;
        if self.extends_imported_root()? || self.has_known_descendant(&new_ids, tips)? {
            new_ids = self.classify_whole_history(tips)?;
        }
        let mut graph = CommitGraph {
            known_ids: self.list_boundary(&new_ids, tips),
            ..CommitGraph::default()
        };
        self.repository
            .read_objects(&join_lines(&new_ids), |git_id, object| {
                let commit = CommitObject {
                    text: CommitText::parse_object(&object),
                    tree_id: get_tree_id(&object),
                    parent_ids: list_parent_ids(&object),
                };
                graph.new_commits.insert(git_id.to_owned(), commit);
                Ok(())
            })?;
        Ok(graph)
    }

    /// Returns the commits that `tips` reach without passing one that is known by its git id.
    fn find_unknown_commits(&mut self, tips: &BTreeSet<String>) -> Result<HashSet<String>> {
        self.look_up_commits(Vec::from_iter(tips.iter().cloned()))?;
        let mut unknown_ids = HashSet::new();
        let mut stack = Vec::from_iter(tips.iter().cloned());
        let mut max_count = FIRST_ROUND_COMMIT_COUNT;
        loop {
            let mut unlisted_ids = BTreeSet::new();
            while let Some(git_id) = stack.pop() {
                if self.visible_ids.contains_key(&git_id) || unknown_ids.contains(&git_id) {
                    continue;
                }
                if let Some(parent_ids) = self.parents.get(&git_id) {
                    stack.extend_from_slice(parent_ids);
                    unknown_ids.insert(git_id);
                } else {
                    unlisted_ids.insert(git_id);
                }
            }
            if unlisted_ids.is_empty() {
                return Ok(unknown_ids);
            }
            self.list_history(&unlisted_ids, &[&format!("--max-count={max_count}")])?;
            stack.extend(unlisted_ids);
            max_count = (max_count * ROUND_GROWTH_FACTOR).min(i32::MAX as usize);
        }
    }

    /// Returns the known commits among `tips` and the parents of `new_ids`.
    fn list_boundary(
        &self,
        new_ids: &HashSet<String>,
        tips: &BTreeSet<String>,
    ) -> HashMap<String, Id> {
        let parent_ids = new_ids.iter().flat_map(|git_id| &self.parents[git_id]);
        parent_ids
            .chain(tips)
            .filter_map(|git_id| Some((git_id.clone(), *self.visible_ids.get(git_id)?)))
            .collect()
    }

    /// Returns whether the repository has parents of a commit that was imported without any.
    fn extends_imported_root(&self) -> Result<bool> {
        let roots = join_lines(self.bridge.store.list_imported_roots()?);
        let arguments = [
            "rev-list",
            "--no-walk",
            "--min-parents=1",
            "--ignore-missing",
            "--stdin",
        ];
        Ok(!self.repository.run(&arguments, &roots)?.is_empty())
    }

    /// Returns whether one of `unknown_ids` is an ancestor of a known commit, and so is not new.
    fn has_known_descendant(
        &self,
        unknown_ids: &HashSet<String>,
        tips: &BTreeSet<String>,
    ) -> Result<bool> {
        let boundary = self.list_boundary(unknown_ids, tips);
        if unknown_ids.is_empty() || boundary.is_empty() {
            return Ok(false);
        }
        let mut revisions = join_lines(tips.iter().filter(|tip| unknown_ids.contains(*tip)));
        revisions.extend(join_lines(
            boundary.keys().map(|git_id| format!("^{git_id}")),
        ));
        let listing = self.repository.run(&["rev-list", "--stdin"], &revisions)?;
        Ok(listing.lines().count() != unknown_ids.len())
    }

    /// `git fast-export` leaves out every ancestor of a known commit, so this accounts for each one that is not known
    /// by its git id. Returns the other commits.
    fn classify_whole_history(&mut self, tips: &BTreeSet<String>) -> Result<HashSet<String>> {
        self.list_history(tips, &[])?;
        let (mut invisible_ids, missing) = self.match_known_ancestors()?;
        let mut new_ids: HashSet<String> = self
            .parents
            .keys()
            .filter(|git_id| !self.visible_ids.contains_key(*git_id))
            .cloned()
            .collect();
        while let Some(git_id) = invisible_ids.pop() {
            if new_ids.remove(&git_id) {
                invisible_ids.extend_from_slice(&self.parents[&git_id]);
            }
        }
        let mut parent_ids = new_ids.iter().flat_map(|git_id| &self.parents[git_id]);
        if parent_ids
            .any(|git_id| !new_ids.contains(git_id) && !self.visible_ids.contains_key(git_id))
        {
            return Err(HistoryError::HistoryMissing {
                missing: missing.into_iter().collect(),
            }
            .into());
        }
        Ok(new_ids)
    }

    /// Finds the manifests of the ancestors of known commits. Returns the commits and the manifests at which the
    /// leaf's scope ends.
    fn match_known_ancestors(&mut self) -> Result<(Vec<String>, BTreeSet<Id>)> {
        let history = self.bridge.history;
        let (mut invisible_ids, mut missing) = (Vec::new(), BTreeSet::new());
        let mut known_ids: Vec<&String> = self
            .parents
            .keys()
            .filter(|git_id| self.visible_ids.contains_key(*git_id))
            .collect();
        while let Some(git_id) = known_ids.pop() {
            let unknown_parents: Vec<(usize, &String)> = self.parents[git_id]
                .iter()
                .enumerate()
                .filter(|(_, parent_id)| !self.visible_ids.contains_key(*parent_id))
                .collect();
            if unknown_parents.is_empty() {
                continue;
            }
            let manifest = history.read_manifest(self.visible_ids[git_id])?;
            let manifest_parents = match list_git_parents(history, manifest.header()) {
                Err(GitError::History(HistoryError::HistoryMissing { missing: ids })) => {
                    missing.extend(ids);
                    invisible_ids.extend(
                        unknown_parents
                            .into_iter()
                            .map(|(_, parent_id)| parent_id.clone()),
                    );
                    continue;
                }
                result => result?,
            };
            for (index, parent_id) in unknown_parents {
                // A manifest that was made in weir, or imported from a stream, has no git id.
                let Some(&id) = manifest_parents.get(index) else {
                    return Err(GitError::ShallowImport(git_id.clone()));
                };
                self.visible_ids.insert(parent_id.clone(), id);
                known_ids.push(parent_id);
            }
        }
        Ok((invisible_ids, missing))
    }

    /// Adds what `git rev-list OPTIONS` lists from `tips`.
    fn list_history(&mut self, tips: &BTreeSet<String>, options: &[&str]) -> Result<()> {
        let arguments = [&["rev-list", "--parents", "--stdin"], options].concat();
        let listing = self.repository.run(&arguments, &join_lines(tips))?;
        let listing = listing.to_str_lossy();
        for line in listing.lines() {
            let (git_id, parent_fields) = line.split_once(' ').unwrap_or((line, ""));
            let mut seen_ids = HashSet::new();
            let parent_ids = parent_fields
                .split_whitespace()
                .filter(|parent_id| seen_ids.insert(*parent_id));
            self.parents
                .insert(git_id.to_owned(), parent_ids.map(str::to_owned).collect());
        }
        let git_ids: HashSet<&str> = listing.split_whitespace().collect();
        self.look_up_commits(git_ids.into_iter().map(str::to_owned).collect())
    }

    fn look_up_commits(&mut self, git_ids: Vec<String>) -> Result<()> {
        let imported_ids = self.bridge.store.find_imported(&git_ids)?;
        for (git_id, imported_id) in git_ids.into_iter().zip(imported_ids) {
            let id = match self.id_map.find_manifest(&git_id)? {
                Some(id) if Some(id) != imported_id && self.bridge.is_visible(id)? => Some(id),
                _ => imported_id,
            };
            self.visible_ids.extend(id.map(|id| (git_id, id)));
        }
        Ok(())
    }
}
