//! Merged trees that are evaluated one path at a time.
//!
//! A node is a real tree, or the merge of two nodes. Its base is the node of their merge bases, so the heads of a
//! merge and a recursive virtual base are the same structure. A base is computed only when two sides disagree on a
//! path that is asked for, which is what keeps a long criss-cross history cheap.

use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use weir_format::Id;

use super::content::ContentMerger;
use super::file::{Value, merge_values};
use super::rename::RenameEffect;
use crate::graph::Ancestry;
use crate::{History, Result, Tree};

/// The recursion follows the history, so it continues on a new stack segment when less than this is left.
const MIN_STACK_BYTES: usize = 256 << 10;
const STACK_SEGMENT_BYTES: usize = 4 << 20;

pub(super) type NodeIndex = usize;
pub(super) type PathSet = BTreeSet<Rc<[u8]>>;

/// The state of one merge.
pub(super) struct Merger<'a> {
    history: &'a History,
    pub ancestry: Ancestry<'a>,
    pub contents: ContentMerger<'a>,
    nodes: Vec<Node>,
    node_indexes: HashMap<Vec<Id>, NodeIndex>,
}

#[derive(Default)]
struct Node {
    heads: Vec<Id>,
    /// The tree of the first head. It is the node's tree at every path outside `differing_paths`.
    first_tree: Tree,
    sides: Option<[NodeIndex; 2]>,
    /// The paths on which the heads' trees are not all equal.
    differing_paths: Rc<PathSet>,
    base: Option<NodeIndex>,
    renames: Option<HashMap<Rc<[u8]>, RenameEffect>>,
    values: HashMap<Rc<[u8]>, Value>,
    presences: HashMap<Rc<[u8]>, bool>,
}

impl<'a> Merger<'a> {
    pub fn new(history: &'a History) -> Self {
        let (ancestry, contents) = (Ancestry::new(history), ContentMerger::new(history));
        Self { history, ancestry, contents, nodes: Vec::new(), node_indexes: HashMap::new() }
    }

    /// Returns the merge of the sorted, independent `heads`. It is a balanced tree of two-way merges.
    pub fn load_node(&mut self, heads: &[Id]) -> Result<NodeIndex> {
        if let Some(&index) = self.node_indexes.get(heads) {
            return Ok(index);
        }
        let index = if heads.len() <= 1 {
            let first_tree = self.history.load_tree(heads.first().copied())?;
            self.nodes.push(Node { heads: heads.to_vec(), first_tree, ..Node::default() });
            self.nodes.len() - 1
        } else {
            let (left, right) = heads.split_at(heads.len() / 2);
            let sides = [self.load_node(left)?, self.load_node(right)?];
            self.join_nodes(sides, None)
        };
        self.node_indexes.insert(heads.to_vec(), index);
        Ok(index)
    }

    /// Returns the merge of `sides`, on `base` or else on their merge bases.
    pub fn join_nodes(&mut self, sides: [NodeIndex; 2], base: Option<NodeIndex>) -> NodeIndex {
        let differing_paths = Rc::new(self.list_differing_paths(sides));
        let [left, right] = sides.map(|side| &self.nodes[side]);
        let (heads, first_tree) = ([&left.heads[..], &right.heads].concat(), left.first_tree.clone());
        self.nodes.push(Node {
            heads,
            first_tree,
            sides: Some(sides),
            differing_paths,
            base,
            ..Node::default()
        });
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
        let changes = self.nodes[indexes[0]].first_tree.diff(&self.nodes[indexes[1]].first_tree);
        let mut paths = Vec::with_capacity(changes.len());
        for change in changes {
            let path: Rc<[u8]> = change.path.into();
            // The diff has already looked these files up.
            for (index, file) in indexes.into_iter().zip([change.old, change.new]) {
                let node = &mut self.nodes[index];
                if !node.differing_paths.contains(&path) {
                    node.values.insert(path.clone(), Value::from(file));
                }
            }
            paths.push(path);
        }
        paths.extend(indexes.iter().flat_map(|&index| self.nodes[index].differing_paths.iter().cloned()));
        paths.into_iter().collect()
    }

    pub fn get_first_tree(&self, index: NodeIndex) -> &Tree {
        &self.nodes[index].first_tree
    }

    /// Returns what the node holds at `path`.
    pub fn resolve_path(&mut self, index: NodeIndex, path: &Rc<[u8]>) -> Result<Value> {
        if let Some(&value) = self.nodes[index].values.get(path) {
            return Ok(value);
        }
        let value = match self.find_differing_sides(index, path) {
            Some(sides) => grow_stack(|| self.merge_path(index, sides, path))?,
            None => Value::from(self.nodes[index].first_tree.find_file(path)),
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
            let base = self.load_base(index, sides)?;
            Ok(!self.contains_path(base, path)? || self.resolve_path(index, path)?.file.is_some())
        })?;
        self.nodes[index].presences.insert(path.clone(), is_present);
        Ok(is_present)
    }

    /// Runs the line merges of the node's own sides in parallel, ahead of [`Merger::resolve_path`].
    pub fn prepare_contents(&mut self, index: NodeIndex) -> Result<()> {
        let Some(sides @ [left, right]) = self.nodes[index].sides else { return Ok(()) };
        sides.into_iter().try_for_each(|side| self.prepare_contents(side))?;
        let mut jobs = Vec::new();
        for path in self.nodes[index].differing_paths.clone().iter() {
            let values = [self.resolve_path(left, path)?, self.resolve_path(right, path)?];
            if values[0].file != values[1].file {
                let base = self.load_base(index, sides)?;
                merge_values(self.resolve_path(base, path)?, values, |inputs| {
                    jobs.push(inputs);
                    Ok(None)
                })?;
            }
        }
        self.contents.merge_contents(jobs)
    }

    fn merge_values(&mut self, base: Value, sides: [Value; 2]) -> Result<Value> {
        merge_values(base, sides, |inputs| self.contents.merge_content(inputs))
    }

    fn find_differing_sides(&self, index: NodeIndex, path: &Rc<[u8]>) -> Option<[NodeIndex; 2]> {
        self.nodes[index].sides.filter(|_| self.nodes[index].differing_paths.contains(path))
    }

    fn merge_path(&mut self, index: NodeIndex, sides: [NodeIndex; 2], path: &Rc<[u8]>) -> Result<Value> {
        let (left, right) = (self.resolve_path(sides[0], path)?, self.resolve_path(sides[1], path)?);
        if left.file == right.file {
            return Ok(left.inherit_conflict(right));
        }
        let base_index = self.load_base(index, sides)?;
        let base = self.resolve_path(base_index, path)?;
        let is_edit_delete = (left.file.is_none() || right.file.is_none()) && left != base && right != base;
        if base.file.is_some() && !is_edit_delete {
            return self.merge_values(base, [left, right]);
        }
        if self.nodes[index].renames.is_none() {
            self.nodes[index].renames = Some(self.detect_renames(base_index, sides)?);
        }
        match self.nodes[index].renames.as_ref().and_then(|renames| renames.get(path)).cloned() {
            None => self.merge_values(base, [left, right]),
            Some(RenameEffect::Source) => Ok(Value::from(None)),
            Some(RenameEffect::Target { source }) => {
                let mut values = [left, right];
                for (value, side) in values.iter_mut().zip(sides).filter(|(value, _)| value.file.is_none()) {
                    *value = self.resolve_path(side, &source)?;
                }
                let base = self.resolve_path(base_index, &source)?;
                self.merge_values(base, values)
            }
            Some(RenameEffect::Conflict(kind)) => {
                let value = self.merge_values(base, [left, right])?;
                Ok(Value { conflict: value.conflict.or(Some(kind)), ..value })
            }
        }
    }

    fn load_base(&mut self, index: NodeIndex, [left, right]: [NodeIndex; 2]) -> Result<NodeIndex> {
        if let Some(base) = self.nodes[index].base {
            return Ok(base);
        }
        let bases = self.ancestry.find_merge_bases(&self.nodes[left].heads, &self.nodes[right].heads)?;
        let base = self.load_node(&bases)?;
        Ok(*self.nodes[index].base.insert(base))
    }
}

fn grow_stack<T>(function: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(MIN_STACK_BYTES, STACK_SEGMENT_BYTES, function)
}
