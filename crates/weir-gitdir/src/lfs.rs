//! The Git LFS pointers of the commits that have the ids of an export.
//!
//! Such a commit names a tree with pointers. git sees its replacement, whose tree has the content, and needs no filter.

use foldhash::HashMap;
use gix_hash::ObjectId;
use gix_object::Kind;
use weir_format::Id;
use weir_git::{LfsRules, LfsStore, PointerPaths};
use weir_history::History;

use crate::Result;
use crate::files::{Files, delete_file};
use crate::graph::CommitGraph;
use crate::objects::{ObjectCache, hash_object};
use crate::record::CommitRecord;
use crate::tree::{GitFile, TreeBuilder};

/// Where git-lfs looks for objects when the git directory is cloned or pushed, which ignores replacements.
const LFS_DIRECTORY: &str = "lfs";

/// The root trees of one commit.
pub(crate) struct CommitTrees {
    /// The tree that the commit names.
    pub id: ObjectId,
    /// The tree that has the content at `pointer_paths`.
    pub content_id: ObjectId,
    pub pointer_paths: PointerPaths,
}

pub(crate) struct PointerWriter<'a> {
    pub rules: LfsRules<'a>,
    /// The pointers of each commit that `graph` cannot read yet.
    pub new_paths: HashMap<ObjectId, PointerPaths>,
    history: &'a History,
    graph: CommitGraph<'a>,
    store: LfsStore,
    /// The blob of each pointer that is known to be present, by the blob of its content.
    pointer_ids: HashMap<ObjectId, ObjectId>,
}

impl<'a> PointerWriter<'a> {
    pub(crate) fn open(files: &Files, history: &'a History) -> Result<Self> {
        Ok(Self {
            rules: LfsRules::new(history),
            new_paths: HashMap::default(),
            history,
            graph: CommitGraph::open_objects(files)?,
            store: LfsStore::new(files.join(LFS_DIRECTORY)),
            pointer_ids: HashMap::default(),
        })
    }

    /// Returns the pointers that an export gives the manifest `id`, whose commit has `parents`.
    pub(crate) fn derive_paths(
        &mut self,
        id: Id,
        parents: &[&CommitRecord],
    ) -> Result<PointerPaths> {
        let mut parent_paths = Vec::new();
        for parent in parents {
            parent_paths.push((parent.manifest_id, self.read_paths(parent)?));
        }
        Ok(self.rules.derive_pointer_paths(id, &parent_paths)?)
    }

    fn read_paths(&mut self, commit: &CommitRecord) -> Result<PointerPaths> {
        if let Some(paths) = self.new_paths.get(&commit.git_id) {
            return Ok(paths.clone());
        }
        let pointers = self.graph.list_pointers(commit)?;
        let ids = pointers
            .values()
            .map(|[content, pointer]| (content.id, pointer.id));
        self.pointer_ids.extend(ids);
        Ok(pointers.into_keys().collect())
    }

    /// Writes the trees of the manifest `id`, and a pointer and a Git LFS object for each of `pointer_paths`.
    pub(crate) fn write_trees(
        &mut self,
        id: Id,
        pointer_paths: PointerPaths,
        trees: &mut TreeBuilder<'_>,
        objects: &mut ObjectCache<'_>,
    ) -> Result<CommitTrees> {
        let content_id = trees.write_manifest_tree(id, objects)?;
        let tree = self.history.load_tree(id)?;
        let mut pointers = Vec::new();
        for (path, file) in pointer_paths
            .iter()
            .filter_map(|path| Some((path, tree.find_file(path)?)))
        {
            let content = GitFile::from_state(file, objects);
            let id = match self.pointer_ids.get(&content.id) {
                Some(&id) => id,
                None => {
                    let pointer = self.store.export_object(file.content, self.history)?;
                    objects.write_object(Kind::Blob, pointer.to_string().as_bytes())?
                }
            };
            self.pointer_ids.insert(content.id, id);
            pointers.push((&path[..], [content, GitFile { id, ..content }]));
        }
        Ok(CommitTrees {
            id: trees.write_variant(&pointers, objects)?,
            content_id,
            pointer_paths,
        })
    }
}

/// Deletes each Git LFS object for the blob of whose pointer `is_pruned` holds.
pub(crate) fn prune_lfs_objects(files: &Files, is_pruned: impl Fn(ObjectId) -> bool) -> Result<()> {
    let store = LfsStore::new(files.join(LFS_DIRECTORY));
    for pointer in store.list_objects()? {
        if is_pruned(hash_object(Kind::Blob, pointer.to_string().as_bytes())?) {
            delete_file(&store.get_object_path(&pointer))?;
        }
    }
    Ok(())
}
