//! The commits of a git repository, and which of them weir already has.

use std::collections::{BTreeSet, HashMap, HashSet};

use weir_format::Id;
use weir_history::HistoryError;

use crate::commit::{CommitText, get_tree_id, list_git_parents, list_parent_ids};
use crate::existing::ExistingCommits;
use crate::id_map::{ExportedCommit, read_id_map};
use crate::process::GitRepository;
use crate::{Bridge, GitError, Result};

pub(super) struct CommitObject {
    pub text: CommitText,
    pub tree_id: String,
    /// Those of the object. A shallow clone lacks the parents of its oldest commits.
    pub parent_ids: Vec<String>,
}

pub(super) struct CommitGraph {
    pub commits: HashMap<String, CommitObject>,
    pub existing: ExistingCommits,
    /// The commits that are not visible here, but are ancestors of one that is.
    out_of_scope_ids: HashSet<String>,
}

impl CommitGraph {
    /// Reads the history of the commits in `tip_lines`. Fails with `HistoryMissing` if a new commit has a parent that
    /// is outside a scoped leaf's scope.
    pub(super) fn load(
        bridge: &Bridge<'_>,
        repository: &GitRepository<'_>,
        tip_lines: &[u8],
    ) -> Result<Self> {
        let mut commits = HashMap::new();
        repository.read_objects(
            &repository.run(&["rev-list", "--stdin"], tip_lines)?,
            |git_id, object| {
                let commit = CommitObject {
                    text: CommitText::parse_object(&object),
                    tree_id: get_tree_id(&object),
                    parent_ids: list_parent_ids(&object),
                };
                commits.insert(git_id.to_owned(), commit);
                Ok(())
            },
        )?;
        let mut existing =
            ExistingCommits::load_matching(bridge, commits.values().map(|commit| &commit.text))?;
        for (id, ExportedCommit { git_id, .. }) in read_id_map(repository)? {
            if let Some(commit) = commits.get(&git_id) {
                existing.insert_exported(id, &git_id, &commit.text);
            }
        }
        let mut graph = Self {
            commits,
            existing,
            out_of_scope_ids: HashSet::new(),
        };
        let missing = graph.classify_ancestors(bridge)?;
        let mut new_commits = graph
            .commits
            .iter()
            .filter(|(git_id, _)| graph.is_new(git_id));
        if new_commits.any(|(_, commit)| {
            commit
                .parent_ids
                .iter()
                .any(|parent_id| graph.out_of_scope_ids.contains(parent_id))
        }) {
            return Err(HistoryError::HistoryMissing {
                missing: missing.into_iter().collect(),
            }
            .into());
        }
        Ok(graph)
    }

    /// Iterates over the commits whose manifests are visible.
    pub(super) fn iterate_known_ids(&self) -> impl Iterator<Item = &String> {
        self.commits.keys().filter(|git_id| self.is_known(git_id))
    }

    pub(super) fn is_new(&self, git_id: &str) -> bool {
        !self.is_known(git_id) && !self.out_of_scope_ids.contains(git_id)
    }

    fn is_known(&self, git_id: &str) -> bool {
        self.existing.find_by_git_id(git_id).is_some()
    }

    /// `git fast-export` leaves out every ancestor of a known commit, so this accounts for each one that is not known
    /// by its git id. Returns the manifests at which the leaf's scope ends.
    fn classify_ancestors(&mut self, bridge: &Bridge<'_>) -> Result<BTreeSet<Id>> {
        let mut missing = BTreeSet::new();
        let mut invisible_ids: Vec<&String> = Vec::new();
        let mut known_ids: Vec<&String> = self
            .commits
            .keys()
            .filter(|git_id| self.is_known(git_id))
            .collect();
        while let Some(git_id) = known_ids.pop() {
            let parent_ids = &self.commits[git_id].parent_ids;
            let is_unknown = |parent_id: &&String| {
                self.commits.contains_key(*parent_id) && !self.is_known(parent_id)
            };
            let unknown_parents: Vec<(usize, &String)> = parent_ids
                .iter()
                .enumerate()
                .filter(|(_, parent_id)| is_unknown(parent_id))
                .collect();
            if unknown_parents.is_empty() {
                continue;
            }
            let manifest = bridge.history.read_manifest(
                self.existing
                    .find_by_git_id(git_id)
                    .expect("the commit is known"),
            )?;
            let manifest_parents = match list_git_parents(bridge.history, manifest.header()) {
                Err(GitError::History(HistoryError::HistoryMissing { missing: ids })) => {
                    missing.extend(ids);
                    invisible_ids
                        .extend(unknown_parents.into_iter().map(|(_, parent_id)| parent_id));
                    continue;
                }
                result => result?,
            };
            for (index, parent_id) in unknown_parents {
                // A manifest that was made in weir, or imported from a stream, has no git id.
                if let Some(&id) = manifest_parents.get(index) {
                    self.existing.insert_git_id(id, parent_id);
                    known_ids.push(parent_id);
                } else {
                    return Err(GitError::ShallowImport(git_id.clone()));
                }
            }
        }
        while let Some(git_id) = invisible_ids.pop() {
            if let Some(commit) = self.commits.get(git_id)
                && self.is_new(git_id)
            {
                self.out_of_scope_ids.insert(git_id.clone());
                invisible_ids.extend(&commit.parent_ids);
            }
        }
        Ok(missing)
    }
}

pub(super) fn join_lines(lines: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    lines
        .flat_map(|line| [line.as_ref(), b"\n"].concat())
        .collect()
}
