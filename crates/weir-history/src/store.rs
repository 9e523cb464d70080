//! [`Repository`] for a node's store.

use weir_format::{Artifact, Id, Reference};
use weir_store::gate::Lookup;
use weir_store::{Store, StoreError};

use crate::{GraphNode, HistoryError, Repository, Result};

impl Repository for Store {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        Store::read_artifact(self, reference)?.ok_or(HistoryError::Missing(reference))
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        Ok(self.is_durable(reference))
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        Ok(self.get_manifest_info(id)?.map(|info| GraphNode {
            parents: info.parents,
            generation: info.generation,
            has_complete_history: info.has_complete_history,
            time_microseconds: info.time_microseconds,
        }))
    }
}

impl From<StoreError> for HistoryError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(reference) => Self::Damaged(reference),
            StoreError::Invalid(error) => Self::Format(error),
            error => Self::Storage(Box::new(error)),
        }
    }
}
