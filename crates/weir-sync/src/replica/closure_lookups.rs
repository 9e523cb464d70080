//! Asks whether artifacts are closed without waiting for the disk (I13), for callers that ask again in each poll.

use std::cell::RefCell;
use std::collections::BTreeSet;

use weir_format::Reference;
use weir_store::{Store, StoreError, try_without_waiting};

use crate::job::{Job, JobKind, Output};

pub(crate) struct ClosureLookups {
    store: Store,
    /// Those whose index pages no job has been started for.
    uncached: RefCell<BTreeSet<Reference>>,
    is_job_running: bool,
}

impl ClosureLookups {
    pub(super) fn new(store: Store) -> Self {
        Self {
            store,
            uncached: RefCell::default(),
            is_job_running: false,
        }
    }

    /// Like [`Store::has_closure`], or `None` if that would wait. A poll follows once the answer is cached.
    pub(crate) fn poll_closure(&self, reference: Reference) -> Result<Option<bool>, StoreError> {
        if !self.store.expects_cold_reads() {
            return self.store.has_closure(reference).map(Some);
        }
        let result = try_without_waiting(|| self.store.has_closure(reference));
        if result.is_none() {
            self.uncached.borrow_mut().insert(reference);
        }
        result.transpose()
    }

    /// Whether [`Self::poll_closure`] finds the artifact closed.
    pub(crate) fn is_known_closed(&self, reference: Reference) -> Result<bool, StoreError> {
        Ok(self.poll_closure(reference)? == Some(true))
    }

    pub(super) fn poll_job(&mut self) -> Option<Job> {
        if self.is_job_running || self.uncached.get_mut().is_empty() {
            return None;
        }
        self.is_job_running = true;
        let (store, references) = (self.store.clone(), self.uncached.take());
        Some(Job::new(JobKind::Background, move || {
            store.preload(references, |&reference| store.has_closure(reference));
            Output::ClosuresPreloaded
        }))
    }

    pub(crate) fn finish_job(&mut self) {
        self.is_job_running = false;
    }
}
