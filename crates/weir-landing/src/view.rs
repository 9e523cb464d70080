//! The store as the sequencer's merges read it: with the blobs of the current batch, and with a read budget.

use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::HashMap;
use parking_lot::Mutex;
use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_history::{GraphNode, HistoryError, Repository};
use weir_store::Store;

/// The content that one merge may read on the sequencer's thread. A larger merge gets a job of its own.
const MAX_INLINE_READ_BYTES: usize = 512 << 10;

pub(crate) struct BatchView {
    store: Store,
    /// The merged content that is not appended yet.
    contents: Mutex<HashMap<Reference, Content>>,
    read_bytes: AtomicUsize,
}

#[derive(Clone)]
enum Content {
    Encoded(Record),
    Decoded(Artifact),
}

impl BatchView {
    pub(crate) fn new(store: Store) -> Self {
        Self {
            store,
            contents: Mutex::default(),
            read_bytes: AtomicUsize::new(0),
        }
    }

    /// Makes `record` readable. Returns false if it was already, since a second delta could form a cycle of bases.
    pub(crate) fn add_record(&self, record: &Record) -> Result<bool, HistoryError> {
        let reference = record.reference();
        let is_new = !self.contents.lock().contains_key(&reference)
            && self.store.get_presence(reference)? == weir_store::Presence::Absent;
        if is_new {
            self.contents
                .lock()
                .insert(reference, Content::Encoded(record.clone()));
        }
        Ok(is_new)
    }

    pub(crate) fn reset_budget(&self) {
        self.read_bytes.store(0, Ordering::Relaxed);
    }

    /// Whether reads fail because more than [`MAX_INLINE_READ_BYTES`] were read since [`Self::reset_budget`].
    pub(crate) fn is_over_budget(&self) -> bool {
        self.read_bytes.load(Ordering::Relaxed) > MAX_INLINE_READ_BYTES
    }

    fn read_unmetered(&self, reference: Reference) -> Result<Artifact, HistoryError> {
        let content = self.contents.lock().get(&reference).cloned();
        let record = match content {
            None => return Repository::read_artifact(&self.store, reference),
            Some(Content::Decoded(artifact)) => return Ok(artifact),
            Some(Content::Encoded(record)) => record,
        };
        let artifact = match record.base() {
            Some(base) => record.decode(self.read_unmetered(Reference::blob(base))?.content())?,
            None => record.decode(&[])?,
        };
        self.contents
            .lock()
            .insert(reference, Content::Decoded(artifact.clone()));
        Ok(artifact)
    }
}

impl Repository for BatchView {
    fn read_artifact(&self, reference: Reference) -> Result<Artifact, HistoryError> {
        let artifact = self.read_unmetered(reference)?;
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
        self.store.contains_artifact(reference)
    }

    fn get_graph_node(&self, id: Id) -> Result<Option<GraphNode>, HistoryError> {
        self.store.get_graph_node(id)
    }
}
