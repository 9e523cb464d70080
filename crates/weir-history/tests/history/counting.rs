//! A repository that counts its reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use weir_format::{Artifact, Id, Reference};
use weir_history::{GraphNode, History, MemoryRepository, Repository, Result};

/// Counts the lookups of graph nodes.
pub struct CountingRepository {
    repository: Arc<MemoryRepository>,
    node_read_count: AtomicUsize,
}

impl CountingRepository {
    pub fn create_with_history(repository: Arc<MemoryRepository>) -> (Arc<Self>, History) {
        let repository = Arc::new(Self {
            repository,
            node_read_count: AtomicUsize::new(0),
        });
        (repository.clone(), History::new(repository))
    }

    pub fn take_read_count(&self) -> usize {
        self.node_read_count.swap(0, Ordering::Relaxed)
    }
}

impl Repository for CountingRepository {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
        self.repository.read_artifact(reference)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool> {
        self.repository.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>> {
        self.node_read_count.fetch_add(1, Ordering::Relaxed);
        self.repository.get_graph_node(id)
    }
}
