//! The traits through which this crate reads and writes artifacts.

use bytes::Bytes;
use weir_format::{Artifact, Id, Manifest, Record, Reference};
use weir_store::Store;

use crate::Result;

/// A visible manifest's position in the history graph.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GraphNode {
    /// In the order of the header.
    pub parents: Vec<Id>,
    /// Greater than every ancestor's generation if `has_complete_history`; otherwise only a hint.
    pub generation: u64,
    /// Whether every ancestor became visible before this manifest. It can be false only on a scoped leaf.
    pub has_complete_history: bool,
    /// The header's time.
    pub time_microseconds: i64,
}

/// Read access to a node's artifacts.
pub trait Repository: Send + Sync {
    /// Returns the hash-checked artifact, or fails with `Missing` or `Damaged`.
    fn read_artifact(&self, reference: Reference) -> Result<Artifact>;

    /// Returns the unverified record of the blob `id`, if it is stored as a delta and the repository tells.
    fn read_blob_delta(&self, _id: Id) -> Result<Option<Record>> {
        Ok(None)
    }

    /// Returns the length of the blob `id`. It need not be checked against the hash, unless it is 0.
    fn read_blob_length(&self, id: Id) -> Result<usize> {
        Ok(self.read_artifact(Reference::blob(id))?.content().len())
    }

    /// Returns whether the artifact is durable here, without reading it.
    fn contains_artifact(&self, reference: Reference) -> Result<bool>;

    /// Returns false only if [`Self::contains_artifact`] holds for everything that has been stored.
    fn may_have_damage(&self) -> bool {
        true
    }

    /// Returns the contents of the first of the blobs `ids`: at least one, and as many as one round trip carries.
    fn read_blob_batch(&self, ids: &[Id]) -> Result<Vec<Bytes>> {
        let read_blob = |&id| Ok(self.read_artifact(Reference::blob(id))?.content().clone());
        ids.iter().take(1).map(read_blob).collect()
    }

    /// Returns whether each of the blobs `ids` is durable here, in one round trip.
    fn contains_blobs(&self, ids: &[Id]) -> Result<Vec<bool>> {
        ids.iter()
            .map(|&id| self.contains_artifact(Reference::blob(id)))
            .collect()
    }

    /// Returns the graph node of the manifest `id`, or `None` if it is not visible.
    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>>;

    /// Returns a store with the same graph, whose mainline index then shortens walks.
    fn get_local_store(&self) -> Option<&Store> {
        None
    }
}

/// The destination of new artifacts.
pub trait RecordSink: Sync {
    /// Queues `record`, and blocks while the queue is full. A delta's base is stored or was written earlier.
    fn write_record(&self, record: Record) -> Result<()>;

    /// Starts the work of the next [`RecordSink::flush`], so that the caller can do its own I/O meanwhile.
    fn begin_flush(&self) -> Result<()> {
        Ok(())
    }

    /// Returns when every record written so far is durable and readable, and every closed manifest is visible.
    fn flush(&self) -> Result<()>;

    /// Encodes and queues `manifest`.
    fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.write_record(Record::from_artifact(&Artifact::Manifest(manifest.clone())))
    }
}
