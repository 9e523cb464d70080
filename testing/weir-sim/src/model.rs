//! The ground truth: every artifact that the workload or a leader made, and naive closure over any subset.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::{Artifact, Id, Kind, Manifest, Reference};
use weir_store::Store;

/// The content of each path of a check-in.
pub(crate) type Tree = BTreeMap<String, Reference>;

#[derive(Default)]
pub(crate) struct Model {
    artifacts: BTreeMap<Reference, Artifact>,
    /// Every artifact, after all that it references.
    creation_order: Vec<Reference>,
    trees: BTreeMap<Id, Tree>,
    /// The manifests that leaders made, in the order of their import.
    leader_manifests: Vec<Id>,
}

impl Model {
    pub(crate) fn add_artifact(&mut self, artifact: Artifact) -> Reference {
        let reference = artifact.reference();
        if self.artifacts.insert(reference, artifact).is_none() {
            self.creation_order.push(reference);
        }
        reference
    }

    pub(crate) fn add_manifest(&mut self, manifest: Manifest, tree: Tree) -> Reference {
        self.trees.insert(manifest.id(), tree);
        self.add_artifact(Artifact::Manifest(manifest))
    }

    /// Adds an artifact that a leader made, with all that it references. Returns false if no store can supply some of it.
    pub(crate) fn import_artifact(&mut self, stores: &[Store], reference: Reference) -> bool {
        if self.contains(reference) {
            return true;
        }
        let Some(artifact) = stores
            .iter()
            .find_map(|store| store.read_artifact(reference).ok()?)
        else {
            return false;
        };
        if !artifact
            .references()
            .all(|needed| self.import_artifact(stores, needed))
        {
            return false;
        }
        if let Artifact::Manifest(manifest) = &artifact {
            let baseline = manifest.header().baseline;
            let mut tree = baseline
                .map(|id| self.get_tree(id).clone())
                .unwrap_or_default();
            for entry in manifest.entries() {
                let path = String::from_utf8_lossy(entry.path).into_owned();
                match entry.file {
                    Some(file) => tree.insert(path, file.content),
                    None => tree.remove(&path),
                };
            }
            self.trees.insert(reference.id, tree);
            self.leader_manifests.push(reference.id);
        }
        self.add_artifact(artifact) == reference
    }

    pub(crate) fn list_leader_manifests(&self) -> &[Id] {
        &self.leader_manifests
    }

    /// Returns `id`, its first parent, and so on.
    pub(crate) fn list_first_parents(&self, id: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(id), |&id| {
            self.get_manifest(id).header().parents.first().copied()
        })
    }

    /// Returns `id` and its ancestors.
    pub(crate) fn list_ancestors(&self, id: Id) -> BTreeSet<Id> {
        let (mut ancestors, mut stack) = (BTreeSet::new(), vec![id]);
        while let Some(id) = stack.pop() {
            if ancestors.insert(id) {
                stack.extend(&self.get_manifest(id).header().parents);
            }
        }
        ancestors
    }

    /// Returns the common ancestors that are no parent of another.
    pub(crate) fn find_merge_bases(&self, first: Id, second: Id) -> Vec<Id> {
        let common = &self.list_ancestors(first) & &self.list_ancestors(second);
        let parents = common
            .iter()
            .flat_map(|&id| self.get_manifest(id).header().parents.clone());
        common.difference(&parents.collect()).copied().collect()
    }

    pub(crate) fn contains(&self, reference: Reference) -> bool {
        self.artifacts.contains_key(&reference)
    }

    pub(crate) fn get_artifact(&self, reference: Reference) -> &Artifact {
        &self.artifacts[&reference]
    }

    pub(crate) fn get_manifest(&self, id: Id) -> &Manifest {
        let Artifact::Manifest(manifest) = self.get_artifact(Reference::manifest(id)) else {
            unreachable!()
        };
        manifest
    }

    pub(crate) fn get_tree(&self, id: Id) -> &Tree {
        &self.trees[&id]
    }

    /// Returns the bytes of `path` in the tree of the manifest `id`.
    pub(crate) fn read_file(&self, id: Id, path: &str) -> Option<Vec<u8>> {
        Some(match self.get_artifact(*self.get_tree(id).get(path)?) {
            Artifact::ChunkList(list) => list
                .chunk_ids()
                .flat_map(|id| self.get_artifact(Reference::blob(id)).content().to_vec())
                .collect(),
            blob => blob.content().to_vec(),
        })
    }

    pub(crate) fn list_artifacts(&self) -> &[Reference] {
        &self.creation_order
    }

    pub(crate) fn list_manifests(&self) -> impl Iterator<Item = Id> {
        self.creation_order
            .iter()
            .filter(|reference| reference.kind == Kind::Manifest)
            .map(|manifest| manifest.id)
    }

    /// Returns the references of `owner`, less the parents for which `is_exempt(owner, parent)` holds.
    pub(crate) fn list_needed(
        &self,
        owner: Reference,
        is_exempt: impl Fn(Id, Id) -> bool,
    ) -> Vec<Reference> {
        let artifact = self.get_artifact(owner);
        let is_needed = |reference: &Reference| match (artifact, reference.kind) {
            (Artifact::Manifest(manifest), Kind::Manifest) => {
                manifest.header().baseline == Some(reference.id)
                    || !is_exempt(owner.id, reference.id)
            }
            _ => true,
        };
        artifact.references().filter(is_needed).collect()
    }

    /// Returns, for each artifact that `is_present`, every absent one that it reaches.
    pub(crate) fn compute_missing(
        &self,
        is_present: impl Fn(Reference) -> bool,
        is_exempt: impl Fn(Id, Id) -> bool,
    ) -> BTreeMap<Reference, BTreeSet<Reference>> {
        let mut missing_sets: BTreeMap<Reference, BTreeSet<Reference>> = BTreeMap::new();
        for &owner in self
            .creation_order
            .iter()
            .filter(|&&owner| is_present(owner))
        {
            let mut missing = BTreeSet::new();
            for needed in self.list_needed(owner, &is_exempt) {
                match missing_sets.get(&needed) {
                    Some(inherited) => missing.extend(inherited),
                    None => missing.extend([needed]),
                }
            }
            missing_sets.insert(owner, missing);
        }
        missing_sets
    }

    /// Returns the manifests that a full replica of the artifacts that are `is_present` shows.
    pub(crate) fn compute_visible(&self, is_present: impl Fn(Reference) -> bool) -> BTreeSet<Id> {
        let missing_sets = self.compute_missing(is_present, |_, _| false).into_iter();
        let closed = missing_sets
            .filter(|(owner, missing)| owner.kind == Kind::Manifest && missing.is_empty());
        closed.map(|(owner, _)| owner.id).collect()
    }

    /// Whether a scoped leaf holds `id` when it is a head of one of the leaf's branches, even if it is no tip.
    pub(crate) fn is_followed_by_scopes(&self, id: Id) -> bool {
        let header = self.get_manifest(id).header();
        !header.closed && header.get_landing_term().is_none()
    }

    /// Returns `id`, and each manifest that descends from it without leaving its branch.
    pub(crate) fn list_branch_descendants(&self, id: Id) -> BTreeSet<Id> {
        let branch = &self.get_manifest(id).header().branch;
        let mut descendants = BTreeSet::from([id]);
        for candidate in self.list_manifests() {
            let header = self.get_manifest(candidate).header();
            if header.branch == *branch
                && header
                    .parents
                    .iter()
                    .any(|parent| descendants.contains(parent))
            {
                descendants.insert(candidate);
            }
        }
        descendants
    }

    /// Returns the members of `visible` that have no child in it on their own branch.
    pub(crate) fn compute_heads(&self, visible: &BTreeSet<Id>) -> BTreeSet<Id> {
        let mut heads = visible.clone();
        for header in visible.iter().map(|&id| self.get_manifest(id).header()) {
            for parent in &header.parents {
                if self.get_manifest(*parent).header().branch == header.branch {
                    heads.remove(parent);
                }
            }
        }
        heads
    }
}
