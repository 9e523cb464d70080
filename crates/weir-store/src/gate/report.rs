//! Exact reports of what a deferred artifact lacks (P4).

use std::collections::{BTreeMap, HashMap, HashSet};

use weir_format::{Id, Kind, Reference};

use super::Lookup;

/// An absent artifact that a deferred artifact needs, directly or through other deferred ones.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Missing {
    /// The absent artifact.
    pub reference: Reference,
    /// One path of the file that it is, or is a chunk of. A parent or a baseline has none.
    pub path: Option<Vec<u8>>,
    /// One manifest or chunk list that names it directly.
    pub referenced_by: Reference,
}

/// One page of a missing set, sorted by reference.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MissingPage {
    /// The absent artifacts.
    pub missing: Vec<Missing>,
    /// Whether more follow the last reference of this page.
    pub has_more: bool,
}

/// A deferred artifact in the graph of one query.
struct Node {
    owner: Reference,
    /// Its direct absent references, as indexes into `MissingResolver::absent`.
    absent_indexes: Vec<u32>,
    /// Its direct deferred references, as indexes into `MissingResolver::nodes`.
    child_indexes: Vec<usize>,
}

/// A manifest, and the blob or chunk list that one of its entries names.
type FileKey = (Id, Reference);

/// Computes the missing sets of one query, without the gate's lock.
///
/// It loads each deferred artifact once, however many listed manifests descend from it, and its
/// memory is linear in the number of missing references.
pub struct MissingResolver<'a, L> {
    lookup: &'a L,
    after: Option<Reference>,
    limit: usize,
    nodes: Vec<Node>,
    /// A manifest that lacks nothing but one deferred manifest shares that manifest's node.
    node_indexes: HashMap<Reference, usize>,
    absent: Vec<Reference>,
    absent_indexes: HashMap<Reference, u32>,
    paths: BTreeMap<FileKey, Option<Vec<u8>>>,
}

impl<'a, L: Lookup> MissingResolver<'a, L> {
    /// Prepares to report up to `limit` missing artifacts that sort after the reference `after`.
    pub fn new(lookup: &'a L, after: Option<Reference>, limit: usize) -> Self {
        Self {
            lookup,
            after,
            limit,
            nodes: Vec::new(),
            node_indexes: HashMap::new(),
            absent: Vec::new(),
            absent_indexes: HashMap::new(),
            paths: BTreeMap::new(),
        }
    }

    /// Returns the absent artifacts that `root` needs, through deferred parents, baselines and
    /// chunk lists at any depth. An artifact whose references cannot be read is itself missing.
    pub fn resolve(&mut self, root: Reference) -> MissingPage {
        let root_index = self.load_graph(root);
        // For each absent reference, the artifact that names it and the manifest with its path.
        let mut owners = BTreeMap::new();
        let mut visited = HashSet::from([root_index]);
        let mut stack = vec![(root_index, None)];
        while let Some((node_index, parent)) = stack.pop() {
            let node = &self.nodes[node_index];
            for &index in &node.absent_indexes {
                owners
                    .entry(self.absent[index as usize])
                    .or_insert((node.owner, parent));
            }
            let children = node
                .child_indexes
                .iter()
                .filter(|&&index| visited.insert(index));
            stack.extend(children.map(|&index| (index, Some(node.owner.id))));
        }

        let has_more = owners.len() > self.limit;
        let add_file_key = |(reference, (owner, parent)): (Reference, (Reference, Option<Id>))| {
            let file_key = match (reference.kind, owner.kind) {
                (Kind::Manifest, _) => None,
                (_, Kind::Manifest) => Some((owner.id, reference)),
                _ => parent.map(|manifest| (manifest, owner)),
            };
            (reference, owner, file_key)
        };
        let page: Vec<_> = owners
            .into_iter()
            .take(self.limit)
            .map(add_file_key)
            .collect();
        self.load_paths(page.iter().filter_map(|&(_, _, file_key)| file_key));
        let missing = page
            .into_iter()
            .map(|(reference, referenced_by, file_key)| Missing {
                reference,
                path: file_key.and_then(|key| self.paths[&key].clone()),
                referenced_by,
            });
        MissingPage {
            missing: missing.collect(),
            has_more,
        }
    }

    /// Adds a node for each deferred artifact that `root` reaches, and returns the index of its own.
    fn load_graph(&mut self, root: Reference) -> usize {
        let mut stack = vec![(root, None)];
        while let Some((owner, expansion)) = stack.pop() {
            if let Some((absent_indexes, children)) = expansion {
                self.add_node(owner, absent_indexes, children);
            } else if !self.node_indexes.contains_key(&owner) {
                let (absent_indexes, children) = self.classify_references(owner);
                stack.push((owner, Some((absent_indexes, children.clone()))));
                stack.extend(children.into_iter().map(|child| (child, None)));
            }
        }
        self.node_indexes[&root]
    }

    /// Returns the absent and the deferred references of `owner`.
    fn classify_references(&mut self, owner: Reference) -> (Vec<u32>, Vec<Reference>) {
        let (mut absent, mut deferred) = (Vec::new(), Vec::new());
        match self.lookup.load_references(owner) {
            None => absent.push(owner),
            Some(references) => {
                for reference in references.iterate_needed(owner.id, self.lookup) {
                    if self.absent_indexes.contains_key(&reference)
                        || !self.lookup.is_durable(reference)
                    {
                        absent.push(reference);
                    } else if reference.kind != Kind::Blob && !self.lookup.is_complete(reference) {
                        deferred.push(reference);
                    }
                }
            }
        }
        let after = self.after;
        let absent_indexes = absent
            .into_iter()
            .filter(|&reference| Some(reference) > after)
            .map(|reference| {
                *self.absent_indexes.entry(reference).or_insert_with(|| {
                    self.absent.push(reference);
                    self.absent.len() as u32 - 1
                })
            });
        (absent_indexes.collect(), deferred)
    }

    fn add_node(&mut self, owner: Reference, absent_indexes: Vec<u32>, children: Vec<Reference>) {
        let mut child_indexes: Vec<_> = children
            .iter()
            .map(|child| self.node_indexes[child])
            .collect();
        child_indexes.sort_unstable();
        child_indexes.dedup();
        let node_index = match child_indexes[..] {
            [child]
                if absent_indexes.is_empty() && self.nodes[child].owner.kind == Kind::Manifest =>
            {
                child
            }
            _ => {
                self.nodes.push(Node {
                    owner,
                    absent_indexes,
                    child_indexes,
                });
                self.nodes.len() - 1
            }
        };
        self.node_indexes.insert(owner, node_index);
    }

    /// Finds the first path of each new key, with one load per manifest.
    fn load_paths(&mut self, file_keys: impl Iterator<Item = FileKey>) {
        let mut new_paths: BTreeMap<Id, HashMap<Reference, Option<Vec<u8>>>> = BTreeMap::new();
        for (id, content) in file_keys.filter(|key| !self.paths.contains_key(key)) {
            new_paths.entry(id).or_default().insert(content, None);
        }
        for (id, mut paths) in new_paths {
            for entry in self
                .lookup
                .load_manifest(id)
                .iter()
                .flat_map(|manifest| manifest.entries())
            {
                if let Some(path) = entry.file.and_then(|file| paths.get_mut(&file.content)) {
                    path.get_or_insert_with(|| entry.path.to_vec());
                }
            }
            self.paths.extend(
                paths
                    .into_iter()
                    .map(|(content, path)| ((id, content), path)),
            );
        }
    }
}
