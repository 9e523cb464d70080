//! The inodes and directory entries of a mount: a [`Base`], and in memory those that differ from it or are in use.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry as MapEntry;
use std::ops::Deref;

use foldhash::HashMap;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use weir_format::{FileState, Reference};

use super::access::Users;
use super::base::{Base, BaseRecord};
pub(super) use crate::mount::base_file::compute_offset;
use crate::mount::base_file::{BaseFile, FIRST_ENTRY_OFFSET};
pub(super) use crate::mount::protocol::Attributes;
use crate::mount::protocol::Marker;

/// An inode number. A file that an update replaces gets a new one, so whoever has it open keeps its content.
pub(super) type NodeId = u64;
/// The name of a backing file.
pub(super) type BackingId = u64;

pub(super) const ROOT: NodeId = 1;
/// The directory on which the real `.weir` is mounted.
pub(super) const METADATA_NODE: NodeId = 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Content {
    Directory(Attributes),
    /// A file or symlink whose bytes are in the leaf's store.
    Stored(FileState, Attributes),
    /// Anything but a directory. The backing file has its type, bytes and attributes.
    Edited(BackingId),
    /// A directory whose files are in its backing directory. It occurs only in a stored log, until that is loaded.
    Native(BackingId),
}

impl Content {
    pub(super) fn get_backing_id(self) -> Option<BackingId> {
        match self {
            Self::Edited(id) | Self::Native(id) => Some(id),
            Self::Directory(_) | Self::Stored(..) => None,
        }
    }

    pub(super) fn is_directory(self) -> bool {
        matches!(self, Self::Directory(_) | Self::Native(_))
    }
}

/// A change of the table, as the log records it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Operation {
    /// Creates the node, or replaces its content.
    Define(NodeId, Content),
    SetEntry {
        parent: NodeId,
        name: Box<[u8]>,
        node: Option<NodeId>,
    },
    SetMarker(Marker),
    /// Adds the nodes of [`NodeTable::next_base_file`] to a table without a base. `None` only undoes that.
    SetBase(Option<BaseRecord>),
}

pub(super) struct Node {
    pub content: Content,
    /// The directory of its latest entry, and that entry's offset.
    pub parent: NodeId,
    pub offset: u64,
    pub link_count: u32,
    /// How many references the kernel holds.
    pub lookup_count: u64,
    /// The length of stored content, once it has been read.
    pub size: Option<u64>,
    /// Advances with each change of the backing file.
    pub version: u32,
    /// Whether the kernel may have cached that a name is absent in this directory.
    pub has_cached_absence: bool,
    pub was_listed: bool,
    /// Whether the kernel has looked it up while it held it. A listing does not count.
    pub was_revalidated: bool,
    /// Whether an update has removed the last entry of this file.
    pub was_replaced: bool,
    pub users: Users,
    /// Whether the kernel may have its pages.
    pub is_cached: bool,
    pub entry_count: u32,
    /// Those that differ from the base, by offset and name.
    entries: BTreeMap<(u64, Box<[u8]>), Option<NodeId>>,
}

impl Node {
    fn new(content: Content) -> Self {
        Self {
            content,
            parent: ROOT,
            offset: FIRST_ENTRY_OFFSET,
            link_count: 0,
            lookup_count: 0,
            size: None,
            version: 0,
            has_cached_absence: false,
            was_listed: false,
            was_revalidated: false,
            was_replaced: false,
            users: Users::default(),
            is_cached: false,
            entry_count: 0,
            entries: BTreeMap::new(),
        }
    }

    /// Returns the node `id` as it is in `base`, unless it has been removed.
    fn from_base(base: Option<&Base>, id: NodeId) -> Option<Self> {
        let base = base?;
        let index = base
            .find_index(id)
            .filter(|&index| !base.is_removed(index))?;
        let (record, (content, size)) = (base.file.get_record(index), base.get_content(index));
        Some(Self {
            parent: base.get_id(record.get_parent()),
            offset: record.get_offset(),
            link_count: 1,
            size,
            entry_count: record.get_children().len() as u32,
            ..Self::new(content)
        })
    }

    /// Whether the kernel may have an entry for its name.
    pub(super) fn may_be_cached(&self) -> bool {
        self.lookup_count > 0
    }
}

pub(super) enum NodeRef<'a> {
    InMemory(&'a Node),
    OfBase(Node),
}

impl Deref for NodeRef<'_> {
    type Target = Node;

    fn deref(&self) -> &Node {
        match self {
            Self::InMemory(node) => node,
            Self::OfBase(node) => node,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub offset: u64,
    pub name: &'a [u8],
    pub node: NodeId,
}

#[derive(Default)]
pub(super) struct NodeTable {
    nodes: HashMap<NodeId, Box<Node>>,
    base: Option<Base>,
    /// The file of the next [`Operation::SetBase`].
    pub next_base_file: Option<BaseFile>,
    pub last_id: NodeId,
    pub marker: Marker,
}

impl NodeTable {
    pub(super) fn get(&self, id: NodeId) -> Result<NodeRef<'_>> {
        match self.nodes.get(&id) {
            Some(node) => Ok(NodeRef::InMemory(node)),
            None => Node::from_base(self.base.as_ref(), id)
                .map(NodeRef::OfBase)
                .ok_or(Errno::STALE),
        }
    }

    pub(super) fn get_mut(&mut self, id: NodeId) -> Result<&mut Node> {
        Ok(match self.nodes.entry(id) {
            MapEntry::Occupied(entry) => entry.into_mut(),
            MapEntry::Vacant(entry) => {
                let node = Node::from_base(self.base.as_ref(), id).ok_or(Errno::STALE)?;
                entry.insert(Box::new(node))
            }
        })
    }

    /// Records the `size` of `content` in the node `id`, if that still has it.
    pub(super) fn record_size(&mut self, id: NodeId, content: Reference, size: u64) {
        if let Ok(node) = self.get_mut(id)
            && matches!(node.content, Content::Stored(file, _) if file.content == content)
        {
            node.size = Some(size);
        }
    }

    pub(super) fn has_base(&self) -> bool {
        self.base.is_some()
    }

    /// Counts the nodes in memory.
    pub(super) fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    /// Iterates over the nodes in memory, which include every edit.
    pub(super) fn iterate_contents(&self) -> impl Iterator<Item = (NodeId, Content)> {
        self.nodes.iter().map(|(&id, node)| (id, node.content))
    }

    /// Returns the directory of each entry `name` that is not in the base.
    pub(super) fn list_parents_of(&self, name: &[u8]) -> Vec<NodeId> {
        let key = (compute_offset(name), name.into());
        let parents = self
            .nodes
            .iter()
            .filter(|(_, node)| matches!(node.entries.get(&key), Some(Some(_))));
        parents.map(|(&id, _)| id).collect()
    }

    fn iterate_base_entries(&self, id: NodeId, offset: u64) -> impl Iterator<Item = Entry<'_>> {
        let directory = self
            .base
            .as_ref()
            .and_then(|base| Some((base, base.find_index(id)?)));
        directory.into_iter().flat_map(move |(base, index)| {
            base.file.find_children_after(index, offset).map(|index| {
                let record = base.file.get_record(index);
                Entry {
                    offset: record.get_offset(),
                    name: base.file.get_name(record),
                    node: base.get_id(index),
                }
            })
        })
    }

    fn find_base_child(&self, id: NodeId, offset: u64, name: &[u8]) -> Option<NodeId> {
        self.iterate_base_entries(id, offset - 1)
            .take_while(|entry| entry.offset == offset)
            .find_map(|entry| (entry.name == name).then_some(entry.node))
    }

    /// Iterates over the entries of the directory `id` that follow `offset` in a listing.
    pub(super) fn iterate_entries(
        &self,
        id: NodeId,
        offset: u64,
    ) -> impl Iterator<Item = Entry<'_>> {
        let start = (offset.saturating_add(1), Box::default());
        let changes = self.nodes.get(&id).map(|node| node.entries.range(start..));
        let mut changes = changes.unwrap_or_default().peekable();
        let has_base_entries = self.get(id).is_ok();
        let mut base_entries = self
            .iterate_base_entries(id, offset)
            .take_while(move |_| has_base_entries)
            .peekable();
        std::iter::from_fn(move || {
            loop {
                let Some(&((offset, name), &node)) = changes.peek() else {
                    return base_entries.next();
                };
                let (offset, name) = (*offset, &**name);
                if let Some(entry) =
                    base_entries.next_if(|entry| (entry.offset, entry.name) < (offset, name))
                {
                    return Some(entry);
                }
                base_entries.next_if(|entry| entry.name == name);
                changes.next();
                if let Some(node) = node {
                    return Some(Entry { offset, name, node });
                }
            }
        })
    }

    pub(super) fn allocate_id(&mut self) -> NodeId {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn find_child(&self, parent: NodeId, name: &[u8]) -> Option<NodeId> {
        let offset = compute_offset(name);
        if let Some(directory) = self.nodes.get(&parent) {
            let changes = directory.entries.range((offset, Box::default())..);
            let mut changes = changes.take_while(|((other_offset, _), _)| *other_offset == offset);
            if let Some((_, &node)) = changes.find(|((_, other_name), _)| **other_name == *name) {
                return node;
            }
        } else if self.base.as_ref().is_some_and(|base| {
            base.find_index(parent)
                .is_some_and(|index| base.is_removed(index))
        }) {
            return None;
        }
        self.find_base_child(parent, offset, name)
    }

    /// Returns the deepest node on `path`, and whether that is the node of the whole path.
    pub(super) fn resolve_path(&self, path: &[u8]) -> (NodeId, bool) {
        let mut id = ROOT;
        for name in path
            .split(|&byte| byte == b'/')
            .filter(|name| !name.is_empty())
        {
            match self.find_child(id, name) {
                Some(child) => id = child,
                None => return (id, false),
            }
        }
        (id, true)
    }

    /// Returns the path of the latest entry of a node, unless that was removed.
    pub(super) fn find_path(&self, mut id: NodeId) -> Option<Vec<u8>> {
        let mut names = Vec::new();
        while id != ROOT {
            let Node { parent, offset, .. } = *self.get(id).ok()?;
            let entries = self.iterate_entries(parent, offset - 1);
            let mut entries = entries.take_while(|entry| entry.offset == offset);
            names.push(entries.find(|entry| entry.node == id)?.name);
            id = parent;
        }
        names.reverse();
        Some(names.join(&b'/'))
    }

    /// Applies `operation`, and returns the one that undoes it. A new node needs none: it has no entry yet.
    pub(super) fn apply_operation(&mut self, operation: &Operation) -> Result<Option<Operation>> {
        match *operation {
            Operation::Define(id, content) => {
                if let Ok(node) = self.get_mut(id) {
                    let old_content = std::mem::replace(&mut node.content, content);
                    if !matches!(
                        (old_content, content),
                        (Content::Stored(old, _), Content::Stored(new, _)) if old.content == new.content
                    ) {
                        node.size = None;
                    }
                    return Ok(Some(Operation::Define(id, old_content)));
                }
                let node = Node {
                    link_count: (id == ROOT).into(),
                    lookup_count: (id == ROOT).into(),
                    ..Node::new(content)
                };
                self.nodes.insert(id, Box::new(node));
                self.last_id = self.last_id.max(id);
                Ok(None)
            }
            Operation::SetEntry {
                parent,
                ref name,
                node,
            } => {
                self.get(parent)?;
                let key = (compute_offset(name), name.clone());
                let base_node = self.find_base_child(parent, key.0, name);
                if let Some(id) = node {
                    let child = self.get_mut(id)?;
                    child.link_count += 1;
                    (child.parent, child.offset) = (parent, key.0);
                }
                let directory = self.get_mut(parent)?;
                let old_entry = if node == base_node {
                    directory.entries.remove(&key)
                } else {
                    directory.entries.insert(key, node)
                };
                let old_node = old_entry.unwrap_or(base_node);
                directory.entry_count += u32::from(node.is_some());
                directory.entry_count -= u32::from(old_node.is_some());
                if let Some(id) = old_node {
                    self.get_mut(id)?.link_count -= 1;
                }
                Ok(Some(Operation::SetEntry {
                    parent,
                    name: name.clone(),
                    node: old_node,
                }))
            }
            Operation::SetMarker(marker) => {
                let old_marker = std::mem::replace(&mut self.marker, marker);
                Ok(Some(Operation::SetMarker(old_marker)))
            }
            Operation::SetBase(Some(record)) => {
                let file = self.next_base_file.take().filter(|_| self.base.is_none());
                let base = Base::new(file.ok_or(Errno::INVAL)?, record);
                self.get_mut(ROOT)?.entry_count +=
                    base.file.get_record(0).get_children().len() as u32;
                self.last_id = self.last_id.max(base.get_id(base.file.count_nodes() - 1));
                self.base = Some(base);
                Ok(Some(Operation::SetBase(None)))
            }
            Operation::SetBase(None) => {
                let base = self.base.take().ok_or(Errno::INVAL)?;
                self.nodes
                    .retain(|&id, _| id == ROOT || base.find_index(id).is_none());
                self.get_mut(ROOT)?.entry_count -=
                    base.file.get_record(0).get_children().len() as u32;
                Ok(None)
            }
        }
    }

    /// Removes the node if neither an entry nor the kernel refers to it, and then returns its content.
    /// If only the base's entry does, and the node is as there, its memory is freed.
    pub(super) fn remove_if_unused(&mut self, id: NodeId) -> Option<Content> {
        let node = self.nodes.get(&id)?;
        if node.lookup_count > 0 || node.users.count > 0 {
            return None;
        }
        if node.link_count > 0 {
            let describe = |node: &Node| {
                (
                    node.content,
                    node.parent,
                    node.offset,
                    node.link_count,
                    node.size,
                )
            };
            let original = Node::from_base(self.base.as_ref(), id)?;
            if node.entries.is_empty() && describe(node) == describe(&original) {
                self.nodes.remove(&id);
            }
            return None;
        }
        if let Some(base) = &mut self.base
            && let Some(index) = base.find_index(id)
        {
            base.mark_removed(index);
        }
        Some(self.nodes.remove(&id)?.content)
    }

    /// Returns the operations that build this table, without the nodes that have no entry.
    pub(super) fn list_operations(&self) -> Vec<Operation> {
        let mut operations = vec![
            Operation::SetMarker(self.marker),
            Operation::Define(ROOT, self.nodes[&ROOT].content),
        ];
        if let Some(base) = &self.base {
            operations.push(Operation::SetBase(Some(base.record)));
            // A removed directory had lost its entries.
            let removed_indexes =
                (0..base.file.count_nodes()).filter(|&index| base.is_removed(index));
            for parent in removed_indexes.map(|index| base.get_id(index)) {
                operations.extend(self.iterate_base_entries(parent, 0).map(|entry| {
                    Operation::SetEntry {
                        parent,
                        name: entry.name.into(),
                        node: None,
                    }
                }));
            }
        }
        for (&id, node) in self.nodes.iter().filter(|(_, node)| node.link_count > 0) {
            let original = Node::from_base(self.base.as_ref(), id);
            if original.is_none_or(|original| original.content != node.content) {
                operations.push(Operation::Define(id, node.content));
            }
        }
        for (&parent, directory) in &self.nodes {
            operations.extend(directory.entries.iter().map(|((_, name), &node)| {
                Operation::SetEntry {
                    parent,
                    name: name.clone(),
                    node,
                }
            }));
        }
        operations
    }
}
