//! Merged trees that are evaluated one path at a time.
//!
//! A node is a real tree, or the merge of two nodes. Its base is the node of their merge bases, so the heads of a
//! merge and a recursive virtual base are the same structure. A base is computed only when two sides disagree on a
//! path that is asked for, which is what keeps a long criss-cross history cheap.
//!
//! A file that changes at every level would still be followed to the start of the history, so the recursion has a
//! budget. Where it ends, no base is guessed: every difference conflicts. Such a conflict vanishes at the first level
//! above it where both sides have the same text.

use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::HashMap;
use weir_format::Id;

use super::content::ContentMerger;
use super::file::{MergedEntry, merge_values};
use super::rename::RenameEffect;
use crate::graph::Ancestry;
use crate::{Change, History, Result, Tree};

/// The recursion follows the history, so it continues on a new stack segment when less than this is left.
const MIN_STACK_BYTES: usize = 256 << 10;
const STACK_SEGMENT_BYTES: usize = 4 << 20;

/// A virtual base of `n` manifests costs log2(n - 1), rounded up: two are free at any depth, three are followed for 12
/// levels, and ten for 3. It decides results, so changing it changes the ids of some merges.
const RECURSION_BUDGET: u32 = 12;

pub(super) type NodeIndex = usize;
pub(super) type PathSet = BTreeSet<Rc<[u8]>>;

/// The state of one merge.
pub(super) struct Merger<'a> {
    history: &'a History,
    pub ancestry: Ancestry<'a>,
    pub contents: ContentMerger<'a>,
    nodes: Vec<Node>,
    node_indexes: HashMap<(Vec<Id>, u32), NodeIndex>,
    /// The paths on which two real trees differ. Many nodes of a wide history compare the same two.
    diffs: HashMap<[NodeIndex; 2], Vec<Rc<[u8]>>>,
}

#[derive(Default)]
struct Node {
    heads: Vec<Id>,
    /// The node of the first head. It has this node's value at every path outside `differing_paths`.
    first_head: NodeIndex,
    /// Empty unless the node is a real tree.
    tree: Tree,
    sides: Option<[NodeIndex; 2]>,
    /// What is left of [`RECURSION_BUDGET`]. With none, the node has no base.
    budget: u32,
    /// The paths on which the heads' trees are not all equal.
    differing_paths: Rc<PathSet>,
    base: Option<NodeIndex>,
    renames: Option<HashMap<Rc<[u8]>, RenameEffect>>,
    values: HashMap<Rc<[u8]>, MergedEntry>,
    presences: HashMap<Rc<[u8]>, bool>,
}

impl<'a> Merger<'a> {
    pub fn new(history: &'a History) -> Self {
        let (ancestry, contents) = (Ancestry::new(history), ContentMerger::new(history));
        Self {
            history,
            ancestry,
            contents,
            nodes: Vec::new(),
            node_indexes: HashMap::default(),
            diffs: HashMap::default(),
        }
    }

    /// Returns the merge of the sorted, independent `heads`. It is a balanced tree of two-way merges.
    pub fn load_node(&mut self, heads: &[Id]) -> Result<NodeIndex> {
        self.load_node_within(heads, RECURSION_BUDGET)
    }

    fn load_node_within(&mut self, heads: &[Id], budget: u32) -> Result<NodeIndex> {
        let key = (heads.to_vec(), if heads.len() > 1 { budget } else { 0 });
        if let Some(&index) = self.node_indexes.get(&key) {
            return Ok(index);
        }
        let index = if heads.len() <= 1 {
            let (tree, first_head) = (
                self.history.load_tree(heads.first().copied())?,
                self.nodes.len(),
            );
            self.nodes.push(Node {
                heads: heads.to_vec(),
                first_head,
                tree,
                ..Node::default()
            });
            first_head
        } else {
            let (left, right) = heads.split_at(heads.len() / 2);
            let sides = [
                self.load_node_within(left, budget)?,
                self.load_node_within(right, budget)?,
            ];
            let index = self.join_nodes(sides, None);
            self.nodes[index].budget = budget;
            index
        };
        self.node_indexes.insert(key, index);
        Ok(index)
    }

    /// Returns the merge of `sides`, on `base` or else on their merge bases.
    pub fn join_nodes(&mut self, sides: [NodeIndex; 2], base: Option<NodeIndex>) -> NodeIndex {
        let node = Node {
            differing_paths: Rc::new(self.list_differing_paths(sides)),
            heads: sides.map(|side| self.nodes[side].heads.as_slice()).concat(),
            first_head: self.nodes[sides[0]].first_head,
            sides: Some(sides),
            budget: RECURSION_BUDGET,
            base,
            ..Node::default()
        };
        self.nodes.push(node);
        self.nodes.len() - 1
    }

    /// Returns every path on which `root` can differ from the real tree `ours`.
    pub fn list_changeable_paths(&mut self, ours: NodeIndex, root: NodeIndex) -> Rc<PathSet> {
        match self.nodes[root].heads.contains(&self.nodes[ours].heads[0]) {
            true => self.nodes[root].differing_paths.clone(),
            false => Rc::new(self.list_differing_paths([ours, root])),
        }
    }

    /// Returns every path on which the two nodes can differ.
    pub fn list_differing_paths(&mut self, indexes: [NodeIndex; 2]) -> PathSet {
        let mut first_heads = indexes.map(|index| self.nodes[index].first_head);
        first_heads.sort_unstable();
        let nodes = &mut self.nodes;
        let paths = self.diffs.entry(first_heads).or_insert_with(|| {
            let changes = nodes[first_heads[0]].tree.diff(&nodes[first_heads[1]].tree);
            let record_change = |Change { path, old, new }| {
                let path = Rc::<[u8]>::from(path);
                // The diff has already looked these files up.
                for (index, file) in first_heads.into_iter().zip([old, new]) {
                    nodes[index]
                        .values
                        .insert(path.clone(), MergedEntry::from(file));
                }
                path
            };
            changes.into_iter().map(record_change).collect()
        });
        let inner_paths = indexes
            .iter()
            .flat_map(|&index| nodes[index].differing_paths.iter());
        paths.iter().chain(inner_paths).cloned().collect()
    }

    /// Returns the tree of a node that is one manifest.
    pub fn get_tree(&self, index: NodeIndex) -> &Tree {
        &self.nodes[index].tree
    }

    /// Returns what the node holds at `path`.
    pub fn resolve_path(&mut self, index: NodeIndex, path: &Rc<[u8]>) -> Result<MergedEntry> {
        if let Some(&value) = self.nodes[index].values.get(path) {
            return Ok(value);
        }
        let value = match self.find_differing_sides(index, path) {
            Some(sides) => grow_stack(|| self.merge_path(index, sides, path))?,
            None if self.nodes[index].sides.is_some() => {
                return self.resolve_path(self.nodes[index].first_head, path);
            }
            None => MergedEntry::from(self.nodes[index].tree.find_file(path)),
        };
        self.nodes[index].values.insert(path.clone(), value);
        Ok(value)
    }

    /// Returns whether the node has a file at `path`. Unlike [`Merger::resolve_path`], it merges no content and
    /// looks for no renames unless a side deleted the path, so a search for renames does not start others.
    pub fn contains_path(&mut self, index: NodeIndex, path: &Rc<[u8]>) -> Result<bool> {
        if let Some(&is_present) = self.nodes[index].presences.get(path) {
            return Ok(is_present);
        }
        let Some(sides @ [left, right]) = self.find_differing_sides(index, path) else {
            return Ok(self.resolve_path(index, path)?.file.is_some());
        };
        let is_present = grow_stack(|| -> Result<bool> {
            let is_left_present = self.contains_path(left, path)?;
            if is_left_present == self.contains_path(right, path)? {
                return Ok(is_left_present);
            }
            if self.nodes[index].budget == 0 {
                return Ok(true);
            }
            let base = self.load_base(index, sides)?;
            Ok(!self.contains_path(base, path)? || self.resolve_path(index, path)?.file.is_some())
        })?;
        self.nodes[index].presences.insert(path.clone(), is_present);
        Ok(is_present)
    }

    /// Runs the line merges that resolving `paths` needs in parallel, a node at a time, ahead of
    /// [`Merger::resolve_path`].
    pub fn prepare_contents<'p>(
        &mut self,
        index: NodeIndex,
        paths: impl Iterator<Item = &'p Rc<[u8]>>,
    ) -> Result<()> {
        let node = &self.nodes[index];
        let Some(sides) = node.sides else {
            return Ok(());
        };
        let is_pending = |path: &&Rc<[u8]>| {
            !node.values.contains_key(*path) && node.differing_paths.contains(*path)
        };
        let paths: Vec<Rc<[u8]>> = paths.filter(is_pending).cloned().collect();
        if paths.is_empty() {
            return Ok(());
        }
        grow_stack(|| self.prepare_pending_contents(index, sides, paths))
    }

    fn prepare_pending_contents(
        &mut self,
        index: NodeIndex,
        sides: [NodeIndex; 2],
        paths: Vec<Rc<[u8]>>,
    ) -> Result<()> {
        sides
            .into_iter()
            .try_for_each(|side| self.prepare_contents(side, paths.iter()))?;
        let (mut differing_paths, mut side_values) = (Vec::new(), Vec::new());
        for path in &paths {
            let values = [
                self.resolve_path(sides[0], path)?,
                self.resolve_path(sides[1], path)?,
            ];
            if values[0].file != values[1].file {
                differing_paths.push(path.clone());
                side_values.push(values);
            }
        }
        let has_base = self.nodes[index].budget > 0 && !differing_paths.is_empty();
        let base = has_base.then(|| self.load_base(index, sides)).transpose()?;
        base.into_iter()
            .try_for_each(|base| self.prepare_contents(base, differing_paths.iter()))?;
        let mut jobs = Vec::new();
        for (path, values) in differing_paths.iter().zip(side_values) {
            let base_value = base.map_or(Ok(MergedEntry::UNKNOWN), |base| {
                self.resolve_path(base, path)
            })?;
            merge_values(base_value, values, |inputs| {
                jobs.push(inputs);
                Ok(None)
            })?;
        }
        self.contents.merge_contents(jobs)?;
        // The results mark the paths as done, for the other nodes that share this one.
        paths
            .iter()
            .try_for_each(|path| self.resolve_path(index, path).map(drop))
    }

    fn merge_values(&mut self, base: MergedEntry, sides: [MergedEntry; 2]) -> Result<MergedEntry> {
        merge_values(base, sides, |inputs| self.contents.merge_content(inputs))
    }

    fn find_differing_sides(&self, index: NodeIndex, path: &Rc<[u8]>) -> Option<[NodeIndex; 2]> {
        self.nodes[index]
            .sides
            .filter(|_| self.nodes[index].differing_paths.contains(path))
    }

    fn merge_path(
        &mut self,
        index: NodeIndex,
        sides: [NodeIndex; 2],
        path: &Rc<[u8]>,
    ) -> Result<MergedEntry> {
        let (left, right) = (
            self.resolve_path(sides[0], path)?,
            self.resolve_path(sides[1], path)?,
        );
        if left.file == right.file {
            return Ok(left.inherit_conflict(right));
        }
        if self.nodes[index].budget == 0 {
            return self.merge_values(MergedEntry::UNKNOWN, [left, right]);
        }
        let base_index = self.load_base(index, sides)?;
        let base = self.resolve_path(base_index, path)?;
        let is_edit_delete =
            (left.file.is_none() || right.file.is_none()) && left != base && right != base;
        if base.file.is_some() && !is_edit_delete {
            return self.merge_values(base, [left, right]);
        }
        if self.nodes[index].renames.is_none() {
            self.nodes[index].renames = Some(self.detect_renames(base_index, sides)?);
        }
        match self.nodes[index]
            .renames
            .as_ref()
            .and_then(|renames| renames.get(path))
            .cloned()
        {
            None => self.merge_values(base, [left, right]),
            Some(RenameEffect::Source) => Ok(MergedEntry::from(None)),
            Some(RenameEffect::Target { source }) => {
                let mut values = [left, right];
                for (value, side) in values
                    .iter_mut()
                    .zip(sides)
                    .filter(|(value, _)| value.file.is_none())
                {
                    *value = self.resolve_path(side, &source)?;
                }
                let base = self.resolve_path(base_index, &source)?;
                self.merge_values(base, values)
            }
            Some(RenameEffect::Conflict(kind)) => {
                let value = self.merge_values(base, [left, right])?;
                Ok(MergedEntry {
                    conflict: value.conflict.or(Some(kind)),
                    ..value
                })
            }
        }
    }

    fn load_base(&mut self, index: NodeIndex, [left, right]: [NodeIndex; 2]) -> Result<NodeIndex> {
        if let Some(base) = self.nodes[index].base {
            return Ok(base);
        }
        let bases = self
            .ancestry
            .find_merge_bases(&self.nodes[left].heads, &self.nodes[right].heads)?;
        let cost = bases.len().saturating_sub(1).next_power_of_two().ilog2();
        let base = self.load_node_within(&bases, self.nodes[index].budget.saturating_sub(cost))?;
        Ok(*self.nodes[index].base.insert(base))
    }
}

fn grow_stack<T>(function: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(MIN_STACK_BYTES, STACK_SEGMENT_BYTES, function)
}
