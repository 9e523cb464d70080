//! A view of a repository with further blobs, which are stored elsewhere and never replicated.

use std::collections::HashMap;
use std::sync::Arc;

use weir_format::{Artifact, Id, Record, Reference};

use crate::{GraphNode, Repository, Result};

pub(crate) struct LocalBlobRepository {
    pub repository: Arc<dyn Repository>,
    /// A delta's base is in `repository`.
    pub records: HashMap<Reference, Record>,
}

impl Repository for LocalBlobRepository {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        let Some(record) = self.records.get(&reference) else {
            return self.repository.read_artifact(reference);
        };
        let base = record
            .base()
            .map(|id| self.repository.read_artifact(Reference::blob(id)))
            .transpose()?;
        Ok(record.decode(base.as_ref().map_or(&[], |base| base.content()))?)
    }

    fn read_blob_delta(&self, id: Id) -> Result<Option<Record>> {
        self.repository.read_blob_delta(id)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        Ok(
            self.records.contains_key(&reference)
                || self.repository.contains_artifact(reference)?,
        )
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        self.repository.get_graph_node(id)
    }

    fn get_local_store(&self) -> Option<&weir_store::Store> {
        self.repository.get_local_store()
    }
}
