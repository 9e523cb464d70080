//! Undoing several commits in one.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_format::{Artifact, Id, Manifest, ManifestHeader, Record, Reference};

use super::content::RecordBuffer;
use super::{Conflict, PickDirection, TreeMerge};
use crate::{Change, GraphNode, History, RecordSink, Repository, Result};

/// The first of several reverts that conflicts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevertConflict {
    /// The commit that cannot be undone cleanly.
    pub target: Id,
    /// Sorted by path.
    pub conflicts: Vec<Conflict>,
}

impl History {
    /// Undoes each of `targets` in turn, as [`History::revert`] does, and returns the sum of the changes to `ours`.
    /// Merged content is in `sink` afterwards, except that of a revert that conflicts.
    pub fn revert_all(
        &self,
        ours: Id,
        targets: &[Id],
        sink: &dyn RecordSink,
    ) -> Result<Result<TreeMerge, RevertConflict>> {
        let steps = Arc::new(UnstoredManifests {
            history: self.clone(),
            manifests: Mutex::default(),
        });
        let history = self.with_repository(steps.clone());
        let (mut current, mut sum) = (ours, TreeMerge::default());
        for &target in targets {
            let output = RecordBuffer::default();
            let mut step = history.revert(current, target, &output)?;
            history.pick_submodules([current, target], PickDirection::Reverse, true, &mut step)?;
            if !step.conflicts.is_empty() {
                let conflicts = step.conflicts;
                return Ok(Err(RevertConflict { target, conflicts }));
            }
            // The next revert may read this content.
            let records = output.0.into_inner();
            if !records.is_empty() {
                records
                    .into_iter()
                    .try_for_each(|record| sink.write_record(record))?;
                sink.flush()?;
            }
            let header = ManifestHeader {
                parents: vec![current],
                branch: "-".to_owned(),
                extensions: step.extensions.clone(),
                ..ManifestHeader::default()
            };
            let entries = step.changes.iter().map(Change::to_entry);
            let manifest = history.build_manifest(header, Some(current), entries)?;
            let mut node = history.get_visible_node(current)?;
            (node.parents, node.generation) = (vec![current], node.generation + 1);
            current = manifest.id();
            steps.manifests.lock().insert(current, (manifest, node));
            sum.extensions.append(&mut step.extensions);
        }
        sum.changes = history.diff(Some(ours), Some(current))?;
        Ok(Ok(sum))
    }
}

/// A repository that also shows the result of each revert so far, as a manifest that is never stored.
struct UnstoredManifests {
    history: History,
    manifests: Mutex<HashMap<Id, (Manifest, GraphNode)>>,
}

impl Repository for UnstoredManifests {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        if let Some((manifest, _)) = self.manifests.lock().get(&reference.id) {
            return Ok(Artifact::Manifest(manifest.clone()));
        }
        self.history.repository().read_artifact(reference)
    }

    fn read_blob_delta(&self, id: Id) -> Result<Option<Record>> {
        self.history.repository().read_blob_delta(id)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        self.history.repository().contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        if let Some((_, node)) = self.manifests.lock().get(&id) {
            return Ok(Some(node.clone()));
        }
        self.history.repository().get_graph_node(id)
    }

    fn get_local_store(&self) -> Option<&weir_store::Store> {
        self.history.repository().get_local_store()
    }
}
