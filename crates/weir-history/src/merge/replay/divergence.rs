//! The manifests that some members of a set descend from but not all, indexed by the paths that they edit.

use std::collections::{BTreeSet, BinaryHeap};
use std::rc::Rc;

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use weir_format::Id;

use crate::merge::record::MergeRecord;
use crate::merge::tree::Path;
use crate::{GraphNode, History, HistoryError, Result, Tree};

/// A manifest, with what is needed to find its edits.
pub(super) struct Commit {
    pub id: Id,
    pub tree: Tree,
    pub parents: Vec<Id>,
    /// The empty tree for a root.
    pub parent_trees: Vec<Tree>,
    pub edits: CommitEdits,
}

pub(super) enum CommitEdits {
    /// The paths on which a manifest differs from its only parent.
    Ordinary(Vec<Path>),
    RecordedMerge(MergeRecord),
    /// A merge that may have edited any path: one from git, from an HTTP client, or from before the record existed.
    UnrecordedMerge,
}

pub(super) struct DivergentCommit {
    pub commit: Rc<Commit>,
    /// The indexes of the set's members that are this commit or descend from it.
    pub reached_by: FixedBitSet,
    /// The length of the longest chain of divergent ancestors. Unlike a generation, it is equal on every node.
    pub depth: usize,
}

#[derive(Default)]
pub(super) struct Divergence {
    commits: Vec<DivergentCommit>,
    /// The indexes of the commits that are known to edit each path.
    editing_commits: HashMap<Path, Vec<usize>>,
    pub unrecorded_merges: Vec<usize>,
    /// The renames that recorded merges followed, in both directions.
    pub recorded_renames: HashMap<Path, BTreeSet<Path>>,
}

impl Divergence {
    /// Returns the commits that may edit one of `paths`.
    pub(super) fn list_candidates(&self, paths: &[Path]) -> Vec<&DivergentCommit> {
        let mut indexes = self.unrecorded_merges.clone();
        indexes.extend(
            paths
                .iter()
                .filter_map(|path| self.editing_commits.get(path))
                .flatten(),
        );
        indexes.sort_unstable();
        indexes.dedup();
        indexes
            .into_iter()
            .map(|index| &self.commits[index])
            .collect()
    }

    fn add_commit(&mut self, divergent: DivergentCommit) {
        let index = self.commits.len();
        let mut add_path = |path: &Path| {
            self.editing_commits
                .entry(path.clone())
                .or_default()
                .push(index)
        };
        match &divergent.commit.edits {
            CommitEdits::Ordinary(paths) => {
                for path in paths {
                    add_path(path);
                }
            }
            CommitEdits::RecordedMerge(record) => {
                for path in record.entries.keys() {
                    add_path(path);
                }
                for rename in &record.renames {
                    for [path, other] in [
                        [&rename.source, &rename.target],
                        [&rename.target, &rename.source],
                    ] {
                        self.recorded_renames
                            .entry(path.clone())
                            .or_default()
                            .insert(other.clone());
                    }
                }
            }
            CommitEdits::UnrecordedMerge => self.unrecorded_merges.push(index),
        }
        self.commits.push(divergent);
    }
}

/// Reads each manifest of one merge once, however many divergences hold it.
pub(super) struct CommitLoader<'a> {
    history: &'a History,
    /// `None` beyond a scoped leaf's horizon.
    nodes: HashMap<Id, Option<Rc<GraphNode>>>,
    trees: HashMap<Id, Tree>,
    commits: HashMap<Id, Rc<Commit>>,
}

impl<'a> CommitLoader<'a> {
    pub(super) fn new(history: &'a History) -> Self {
        Self {
            history,
            nodes: HashMap::default(),
            trees: HashMap::default(),
            commits: HashMap::default(),
        }
    }

    /// Fails with `HistoryMissing` if the ancestor `id` is not visible.
    pub(super) fn load_tree(&mut self, id: Id) -> Result<Tree> {
        if let Some(tree) = self.trees.get(&id) {
            return Ok(tree.clone());
        }
        let tree = match self.history.load_tree(id) {
            Err(HistoryError::NotVisible(id)) => {
                return Err(HistoryError::HistoryMissing { missing: vec![id] });
            }
            result => result?,
        };
        self.trees.insert(id, tree.clone());
        Ok(tree)
    }

    pub(super) fn load_divergence(&mut self, members: &[Id]) -> Result<Divergence> {
        let mut reached_by = self.walk_ancestors(members)?;
        reached_by.retain(|_, members| !members.is_full());

        let mut missing = BTreeSet::new();
        for &id in reached_by.keys() {
            let Some(node) = self.load_node(id)? else {
                missing.insert(id);
                continue;
            };
            missing.extend(
                node.parents
                    .iter()
                    .filter(|parent| self.nodes[*parent].is_none()),
            );
        }
        if !missing.is_empty() {
            return Err(HistoryError::HistoryMissing {
                missing: missing.into_iter().collect(),
            });
        }

        // Add each commit after its divergent parents.
        let mut divergence = Divergence::default();
        let mut depths: HashMap<Id, usize> = HashMap::default();
        let mut stack: Vec<Id> = members.to_vec();
        while let Some(id) = stack.pop() {
            if !reached_by.contains_key(&id) {
                continue;
            }
            let commit = self.load_commit(id)?;
            if commit
                .parents
                .iter()
                .any(|parent| reached_by.contains_key(parent))
            {
                stack.push(id);
                stack.extend(&commit.parents);
            } else if let Some(reached_by) = reached_by.remove(&id) {
                let parent_depths = commit
                    .parents
                    .iter()
                    .filter_map(|parent| depths.get(parent));
                let depth = parent_depths.max().map_or(0, |depth| depth + 1);
                depths.insert(id, depth);
                divergence.add_commit(DivergentCommit {
                    commit,
                    reached_by,
                    depth,
                });
            }
        }
        Ok(divergence)
    }

    /// Marks each ancestor with the members that reach it, down to those that all reach.
    ///
    /// A generation is only a hint where history is incomplete. So those manifests come first, are all visited, and
    /// are visited again when their marks change.
    fn walk_ancestors(&mut self, members: &[Id]) -> Result<HashMap<Id, FixedBitSet>> {
        let mut reached_by: HashMap<Id, FixedBitSet> = HashMap::default();
        let mut queue = BinaryHeap::new();
        let mut queued_ids = HashSet::default();
        // The queued manifests that keep the walk going.
        let mut active_ids = HashSet::default();
        let mut arrivals = Vec::new();
        for (index, &id) in members.iter().enumerate() {
            let mut marks = FixedBitSet::with_capacity(members.len());
            marks.insert(index);
            arrivals.push((id, marks));
        }
        loop {
            for (id, new_marks) in arrivals.drain(..) {
                let marks = reached_by.entry(id).or_default();
                if new_marks.is_subset(marks) {
                    continue;
                }
                marks.union_with(&new_marks);
                let Some(node) = self.load_node(id)? else {
                    continue;
                };
                if queued_ids.insert(id) {
                    queue.push((!node.has_complete_history, node.generation, id));
                }
                if node.has_complete_history && marks.is_full() {
                    active_ids.remove(&id);
                } else {
                    active_ids.insert(id);
                }
            }
            if active_ids.is_empty() {
                return Ok(reached_by);
            }
            let (_, _, id) = queue.pop().expect("an active manifest is queued");
            queued_ids.remove(&id);
            active_ids.remove(&id);
            for node in self.nodes[&id].iter() {
                arrivals.extend(
                    node.parents
                        .iter()
                        .map(|&parent| (parent, reached_by[&id].clone())),
                );
            }
        }
    }

    fn load_node(&mut self, id: Id) -> Result<Option<Rc<GraphNode>>> {
        if let Some(node) = self.nodes.get(&id) {
            return Ok(node.clone());
        }
        let node = self.history.repository().get_graph_node(id)?.map(Rc::new);
        self.nodes.insert(id, node.clone());
        Ok(node)
    }

    fn load_commit(&mut self, id: Id) -> Result<Rc<Commit>> {
        if let Some(commit) = self.commits.get(&id) {
            return Ok(commit.clone());
        }
        let tree = self.load_tree(id)?;
        let header = tree.layers()[0].header();
        let parents = header.parents.clone();
        let mut parent_trees = parents
            .iter()
            .map(|&parent| self.load_tree(parent))
            .collect::<Result<Vec<_>>>()?;
        if parents.is_empty() {
            parent_trees.push(Tree::default());
        }
        let edits = match &parent_trees[..] {
            [parent_tree] => CommitEdits::Ordinary(
                parent_tree
                    .diff(&tree)
                    .into_iter()
                    .map(|change| change.path)
                    .collect(),
            ),
            _ => MergeRecord::from_header(header)
                .map_or(CommitEdits::UnrecordedMerge, CommitEdits::RecordedMerge),
        };
        let commit = Rc::new(Commit {
            id,
            tree,
            parents,
            parent_trees,
            edits,
        });
        self.commits.insert(id, commit.clone());
        Ok(commit)
    }
}
