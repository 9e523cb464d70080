//! The inodes and directory entries of a mount, in memory.

use std::collections::BTreeMap;

use foldhash::HashMap;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use weir_format::FileState;
use xxhash_rust::xxh3::xxh3_64;

use super::access::Users;
use super::handles::IoMode;
pub(super) use crate::mount::protocol::Attributes;
use crate::mount::protocol::Marker;

/// An inode number. A file that an update replaces gets a new one, so whoever has it open keeps its content.
pub(super) type NodeId = u64;
/// The name of a backing file.
pub(super) type BackingId = u64;

pub(super) const ROOT: NodeId = 1;
/// The directory on which the real `.weir` is mounted.
pub(super) const METADATA_NODE: NodeId = 2;
/// The offsets of `.` and `..` in a listing are below that of any entry.
const FIRST_ENTRY_OFFSET: u64 = 3;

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
    /// Advances with each change of the backing file, or each `open` for writing that is passed through.
    pub version: u32,
    /// Whether the kernel may have cached that a name is absent in this directory.
    pub has_cached_absence: bool,
    pub was_listed: bool,
    /// Whether an update has removed the last entry of this file.
    pub was_replaced: bool,
    pub users: Users,
    pub io_mode: IoMode,
    /// By offset in a listing, which is a hash of the name and so survives other entries' removal.
    entries: BTreeMap<(u64, Box<[u8]>), NodeId>,
}

impl Node {
    /// Whether the kernel may have an entry for its name.
    pub(super) fn may_be_cached(&self) -> bool {
        self.lookup_count > 0 || self.io_mode.first_id.is_some()
    }

    pub(super) fn find_child(&self, name: &[u8]) -> Option<NodeId> {
        let offset = compute_offset(name);
        self.iterate_entries_after(offset - 1)
            .take_while(|entry| entry.offset == offset)
            .find_map(|entry| (entry.name == name).then_some(entry.node))
    }

    pub(super) fn iterate_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.iterate_entries_after(0)
    }

    pub(super) fn iterate_entries_after(&self, offset: u64) -> impl Iterator<Item = Entry<'_>> {
        let entries = self
            .entries
            .range((offset.saturating_add(1), Box::default())..);
        entries.map(|((offset, name), &node)| Entry {
            offset: *offset,
            name,
            node,
        })
    }

    pub(super) fn count_entries(&self) -> usize {
        self.entries.len()
    }
}

pub(super) struct Entry<'a> {
    pub offset: u64,
    pub name: &'a [u8],
    pub node: NodeId,
}

pub(super) fn compute_offset(name: &[u8]) -> u64 {
    (xxh3_64(name) >> 1).max(FIRST_ENTRY_OFFSET)
}

#[derive(Default)]
pub(super) struct NodeTable {
    nodes: HashMap<NodeId, Box<Node>>,
    last_id: NodeId,
    pub marker: Marker,
}

impl NodeTable {
    pub(super) fn get(&self, id: NodeId) -> Result<&Node> {
        Ok(self.nodes.get(&id).ok_or(Errno::STALE)?)
    }

    pub(super) fn get_mut(&mut self, id: NodeId) -> Result<&mut Node> {
        Ok(self.nodes.get_mut(&id).ok_or(Errno::STALE)?)
    }

    pub(super) fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub(super) fn iterate_contents(&self) -> impl Iterator<Item = (NodeId, Content)> {
        self.nodes.iter().map(|(&id, node)| (id, node.content))
    }

    pub(super) fn allocate_id(&mut self) -> NodeId {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn find_child(&self, parent: NodeId, name: &[u8]) -> Option<NodeId> {
        self.nodes.get(&parent)?.find_child(name)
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
            let Node { parent, offset, .. } = **self.nodes.get(&id)?;
            let mut entries = self.nodes.get(&parent)?.iterate_entries_after(offset - 1);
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
                if let Some(node) = self.nodes.get_mut(&id) {
                    let old_content = std::mem::replace(&mut node.content, content);
                    node.size = None;
                    return Ok(Some(Operation::Define(id, old_content)));
                }
                let node = Node {
                    content,
                    parent: ROOT,
                    offset: FIRST_ENTRY_OFFSET,
                    link_count: (id == ROOT).into(),
                    lookup_count: (id == ROOT).into(),
                    size: None,
                    version: 0,
                    has_cached_absence: false,
                    was_listed: false,
                    was_replaced: false,
                    users: Users::default(),
                    io_mode: IoMode::default(),
                    entries: BTreeMap::new(),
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
                let old_node = if let Some(id) = node {
                    let child = self.get_mut(id)?;
                    child.link_count += 1;
                    (child.parent, child.offset) = (parent, key.0);
                    self.get_mut(parent)?.entries.insert(key, id)
                } else {
                    self.get_mut(parent)?.entries.remove(&key)
                };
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
        }
    }

    /// Removes the node if neither an entry nor the kernel refers to it, and then returns its content.
    pub(super) fn remove_if_unused(&mut self, id: NodeId) -> Option<Content> {
        let node = self.nodes.get(&id)?;
        if node.link_count > 0 || node.lookup_count > 0 || node.users.count > 0 {
            return None;
        }
        Some(self.nodes.remove(&id)?.content)
    }

    /// Returns the operations that build this table, without the nodes that have no entry.
    pub(super) fn list_operations(&self) -> Vec<Operation> {
        let mut operations = vec![Operation::SetMarker(self.marker)];
        for (&id, node) in self.nodes.iter().filter(|(_, node)| node.link_count > 0) {
            operations.push(Operation::Define(id, node.content));
        }
        for (&parent, node) in &self.nodes {
            operations.extend(node.iterate_entries().map(|entry| Operation::SetEntry {
                parent,
                name: entry.name.into(),
                node: Some(entry.node),
            }));
        }
        operations
    }
}
