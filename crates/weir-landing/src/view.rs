//! The store as merges read it: with the merged content that is not appended yet, and on the sequencer with a budget.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use parking_lot::Mutex;
use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_history::{GraphNode, HistoryError, Repository};
use weir_store::Store;

/// The content that a small merge may read. A larger one runs neither on the sequencer's thread nor in the jobs that
/// are kept for small ones.
const MAX_INLINE_READ_BYTES: usize = 512 << 10;

/// The store, and the content of one branch's proposed tips that is on its way there.
pub(crate) struct ProposalView {
    store: Store,
    unappended_records: Mutex<HashMap<Reference, Record>>,
}

impl ProposalView {
    pub(crate) fn new(store: Store) -> Self {
        Self {
            store,
            unappended_records: Mutex::default(),
        }
    }

    /// Makes `record` readable. Returns false if it was already, since a second delta could form a cycle of bases.
    pub(crate) fn add_record(&self, record: &Record) -> Result<bool, HistoryError> {
        let reference = record.reference();
        let is_new = !self.unappended_records.lock().contains_key(&reference)
            && self.store.get_presence(reference)? == weir_store::Presence::Absent;
        if is_new {
            self.unappended_records
                .lock()
                .insert(reference, record.clone());
        }
        Ok(is_new)
    }

    /// Forgets the records of `references`, which the store has taken.
    pub(crate) fn remove_records(&self, references: &[Reference]) {
        let mut unappended_records = self.unappended_records.lock();
        for reference in references {
            unappended_records.remove(reference);
        }
    }
}

impl Repository for ProposalView {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact, HistoryError> {
        let Some(record) = self.unappended_records.lock().get(&reference).cloned() else {
            return Repository::read_artifact(&self.store, reference);
        };
        let Some(base) = record.base() else {
            return Ok(record.decode(&[])?);
        };
        let artifact = record.decode(self.read_artifact(Reference::blob(base))?.content())?;
        // Each merge reads the version before it, so this keeps the chains of deltas short.
        if let Some(record) = self.unappended_records.lock().get_mut(&reference) {
            record.encoding = weir_format::Encoding::Raw;
            record.payload = artifact.content().clone();
        }
        Ok(artifact)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool, HistoryError> {
        self.store.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>, HistoryError> {
        self.store.get_graph_node(id)
    }

    fn get_local_store(&self) -> Option<&Store> {
        Some(&self.store)
    }
}

/// A [`ProposalView`] whose reads fail once they exceed [`MAX_INLINE_READ_BYTES`].
pub(crate) struct MeteredView {
    view: Arc<ProposalView>,
    read_bytes: AtomicUsize,
}

impl MeteredView {
    pub(crate) fn new(view: Arc<ProposalView>) -> Self {
        Self {
            view,
            read_bytes: AtomicUsize::new(0),
        }
    }

    pub(crate) fn is_over_budget(&self) -> bool {
        self.read_bytes.load(Ordering::Relaxed) > MAX_INLINE_READ_BYTES
    }
}

impl Repository for MeteredView {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact, HistoryError> {
        let artifact = self.view.read_artifact(reference)?;
        if reference.kind == Kind::Blob {
            self.read_bytes
                .fetch_add(artifact.content().len(), Ordering::Relaxed);
            if self.is_over_budget() {
                let message = format!("the merge reads more than {MAX_INLINE_READ_BYTES} bytes");
                return Err(HistoryError::Storage(message.into()));
            }
        }
        Ok(artifact)
    }

    fn contains_artifact(&self, reference: Reference) -> Result<bool, HistoryError> {
        self.view.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>, HistoryError> {
        self.view.get_graph_node(id)
    }

    fn get_local_store(&self) -> Option<&Store> {
        self.view.get_local_store()
    }
}
