//! Work that reads the store, and so runs off the state machine's thread (I13).

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use weir_format::{LandingNumber, LandingTerm, Record, encode_records};
use weir_history::{History, HistoryError};
use weir_store::{ManifestInfo, Store, StoreError, UnverifiedRecords, VerifiedRecords};

use crate::batch::Batch;
use crate::closing::{ClosingOutput, RecoveryOutput};
use crate::landing::{Landing, SlowWork};
use crate::ledger::PageOutput;
use crate::sequencer::Sequencer;
use crate::writer::Body;

/// The size after which the records of a job continue in another batch of the hub's stream.
const MAX_BODY_BYTES: usize = 1 << 20;

/// What every job of one leadership reads.
#[derive(Clone)]
pub(crate) struct JobContext {
    pub(crate) store: Store,
    pub(crate) history: History,
    pub(crate) term: LandingTerm,
    /// The sequence of the next [`LandingNumber`].
    pub(crate) next_sequence: Arc<AtomicU64>,
}

impl JobContext {
    pub(crate) fn allocate_number(&self) -> LandingNumber {
        LandingNumber {
            term: self.term,
            sequence: self.next_sequence.fetch_add(1, Ordering::SeqCst),
        }
    }

    /// Returns the metadata of the visible manifest `id`.
    pub(crate) fn read_info(&self, id: weir_format::Id) -> Result<ManifestInfo, HistoryError> {
        self.store
            .get_manifest_info(id)?
            .ok_or(HistoryError::NotVisible(id))
    }

    /// Verifies `records`, in bodies that must be appended in order.
    pub(crate) fn verify_records(
        &self,
        records: &[Record],
    ) -> Result<Vec<VerifiedRecords>, StoreError> {
        let mut bodies = Vec::new();
        let mut start_index = 0;
        let mut body_bytes = 0;
        for (index, record) in records.iter().enumerate() {
            body_bytes += record.get_encoded_length();
            if body_bytes >= MAX_BODY_BYTES || index + 1 == records.len() {
                let body = encode_records(&records[start_index..=index]);
                bodies.push(UnverifiedRecords::parse(body));
                start_index = index + 1;
                body_bytes = 0;
            }
        }
        self.store.verify_bodies(bodies).into_iter().collect()
    }
}

/// Work that blocks on the disk or takes long. Jobs may run concurrently, in any order.
pub struct Job(Box<dyn FnOnce() -> Output + Send>);

impl Job {
    pub(crate) fn new(work: impl FnOnce() -> Output + Send + 'static) -> Self {
        Self(Box::new(work))
    }

    pub(crate) fn for_queue(
        branch: &str,
        work: impl FnOnce() -> QueueOutput + Send + 'static,
    ) -> Self {
        let branch = branch.to_owned();
        Self::new(move || Output::Queue(branch, work()))
    }

    /// Does the work.
    pub fn run(self) -> JobOutput {
        JobOutput(Box::new((self.0)()))
    }
}

/// The result of a [`Job`].
pub struct JobOutput(pub(crate) Box<Output>);

pub(crate) enum Output {
    /// For the queue of this branch.
    Queue(String, QueueOutput),
    Closed(ClosingOutput),
    Recovered(RecoveryOutput),
    Page(PageOutput),
}

pub(crate) enum QueueOutput {
    Sequenced(Box<Sequencer>, Batch),
    /// A job of slow work has ended.
    Prepared {
        /// Each with its merge, if that has turned out to be long.
        landings: Vec<(Box<Landing>, Option<SlowWork>)>,
        was_long: bool,
    },
    Encoded(Result<Vec<Body>, StoreError>),
}

impl fmt::Debug for JobOutput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("JobOutput").finish_non_exhaustive()
    }
}
