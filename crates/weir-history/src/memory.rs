//! An in-memory repository for tests and load generators.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use weir_format::{Artifact, Id, Kind, Record, Reference};

use crate::{GraphNode, History, HistoryError, RecordSink, Repository, Result};

/// A [`Repository`] and [`RecordSink`] without a deferred set: it refuses a record whose references it lacks.
#[derive(Default)]
pub struct MemoryRepository(RwLock<State>);

#[derive(Default)]
struct State {
    artifacts: HashMap<Reference, Artifact>,
    nodes: HashMap<Id, GraphNode>,
    timeline: Vec<Id>,
    written_bytes: u64,
    has_hidden_manifests: bool,
}

impl MemoryRepository {
    /// Returns an empty repository and a [`History`] that reads from it.
    pub fn create_with_history() -> (Arc<Self>, History) {
        let repository = Arc::new(Self::default());
        (repository.clone(), History::new(repository))
    }

    /// Removes an artifact's content, as damage would. A manifest stays in the graph.
    pub fn remove_artifact(&self, reference: Reference) -> Option<Artifact> {
        self.0.write().artifacts.remove(&reference)
    }

    /// Removes the manifest `id` from the graph, as if it were beyond a scoped leaf's horizon.
    pub fn hide_manifest(&self, id: Id) {
        let mut state = self.0.write();
        state.nodes.remove(&id);
        state.has_hidden_manifests = true;
    }

    /// Returns every manifest's id, in the order of first writing.
    pub fn list_manifests(&self) -> Vec<Id> {
        self.0.read().timeline.clone()
    }

    /// Returns the encoded size of all records written so far, duplicates included.
    pub fn get_written_bytes(&self) -> u64 {
        self.0.read().written_bytes
    }
}

impl Repository for MemoryRepository {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        self.0.read().artifacts.get(&reference).cloned().ok_or(HistoryError::Missing(reference))
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        Ok(self.0.read().artifacts.contains_key(&reference))
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        Ok(self.0.read().nodes.get(&id).cloned())
    }

    fn has_complete_history(&self) -> bool {
        !self.0.read().has_hidden_manifests
    }
}

impl RecordSink for MemoryRepository {
    fn write_record(&self, record: Record) -> Result<()> {
        let base = record.base().map(|id| self.read_artifact(Reference::blob(id))).transpose()?;
        let artifact = record.decode(base.as_ref().map_or(&[], |base| base.content()))?;
        let mut state = self.0.write();
        if let Some(missing) = artifact.references().find(|needed| !state.artifacts.contains_key(needed)) {
            return Err(match missing.kind {
                Kind::Manifest => HistoryError::NotVisible(missing.id),
                _ => HistoryError::Missing(missing),
            });
        }
        if let Artifact::Manifest(manifest) = &artifact {
            let header = manifest.header();
            let generations = header.parents.iter().filter_map(|id| Some(state.nodes.get(id)?.generation));
            let node = GraphNode {
                generation: generations.max().unwrap_or(0) + 1,
                parents: header.parents.clone(),
                time_microseconds: header.time_microseconds,
            };
            if state.nodes.insert(record.id, node).is_none() {
                state.timeline.push(record.id);
            }
        }
        state.written_bytes += record.get_encoded_length() as u64;
        state.artifacts.insert(record.reference(), artifact);
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        Ok(())
    }
}
