//! An in-memory repository for tests and load generators.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use weir_format::{Artifact, Id, Kind, Manifest, Record, Reference};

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
}

impl State {
    fn link_manifest(&mut self, manifest: &Manifest) {
        let header = manifest.header();
        let parent_nodes = header.parents.iter().map(|parent| self.nodes.get(parent));
        let node = GraphNode {
            parents: header.parents.clone(),
            generation: parent_nodes
                .clone()
                .flatten()
                .map(|node| node.generation)
                .max()
                .unwrap_or(0)
                + 1,
            has_complete_history: { parent_nodes }
                .all(|node| node.is_some_and(|node| node.has_complete_history)),
            time_microseconds: header.time_microseconds,
        };
        if self.nodes.insert(manifest.id(), node).is_none() {
            self.timeline.push(manifest.id());
        }
    }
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

    /// Returns a copy with the graph of a scoped leaf on which exactly `ids` became visible, in that order.
    pub fn create_scoped_copy(&self, ids: &[Id]) -> Self {
        let mut state = State {
            artifacts: self.0.read().artifacts.clone(),
            ..State::default()
        };
        for &id in ids {
            if let Some(Artifact::Manifest(manifest)) =
                state.artifacts.get(&Reference::manifest(id)).cloned()
            {
                state.link_manifest(&manifest);
            }
        }
        Self(RwLock::new(state))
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
        self.0
            .read()
            .artifacts
            .get(&reference)
            .cloned()
            .ok_or(HistoryError::Missing(reference))
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        Ok(self.0.read().artifacts.contains_key(&reference))
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        Ok(self.0.read().nodes.get(&id).cloned())
    }
}

impl RecordSink for MemoryRepository {
    fn write_record(&self, record: Record) -> Result<()> {
        let base = record
            .base()
            .map(|id| self.read_artifact(Reference::blob(id)))
            .transpose()?;
        let artifact = record.decode(base.as_ref().map_or(&[], |base| base.content()))?;
        let mut state = self.0.write();
        if let Some(missing) = artifact
            .references()
            .find(|needed| !state.artifacts.contains_key(needed))
        {
            return Err(match missing.kind {
                Kind::Manifest => HistoryError::NotVisible(missing.id),
                _ => HistoryError::Missing(missing),
            });
        }
        if let Artifact::Manifest(manifest) = &artifact {
            state.link_manifest(manifest);
        }
        state.written_bytes += record.get_encoded_length() as u64;
        state.artifacts.insert(record.reference(), artifact);
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        Ok(())
    }
}
