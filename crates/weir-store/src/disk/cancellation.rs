//! Ends work that nobody waits for, or that exceeds its budget, at its next lookup in a store.
//!
//! Every read of a store begins with a lookup in its index, so a walk or a search needs no checks of its own.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::StoreError;

/// A flag that any thread may set. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<AtomicBool>);

/// Why work ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// [`Cancellation::cancel`] was called.
    Cancelled,
    /// It needed more lookups than it was allowed.
    OverBudget,
}

struct Scope {
    cancellation: Cancellation,
    remaining_lookup_count: u64,
    interruption: Option<Interruption>,
}

thread_local! {
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

impl Cancellation {
    /// Interrupts the work that runs under this flag, now or later.
    pub fn cancel(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Runs `work`, which must only read. After a cancellation or `max_lookup_count` lookups, each further lookup on
    /// this thread fails with a retryable error, and the output is discarded.
    pub fn run_reads<T>(
        &self,
        max_lookup_count: u64,
        work: impl FnOnce() -> T,
    ) -> Result<T, Interruption> {
        /// Restores the outer scope, also after a panic, since a pool reuses its threads.
        struct Guard(Option<Scope>);
        impl Drop for Guard {
            fn drop(&mut self) {
                SCOPE.set(self.0.take());
            }
        }
        if self.is_cancelled() {
            return Err(Interruption::Cancelled);
        }
        let _guard = Guard(SCOPE.replace(Some(Scope {
            cancellation: self.clone(),
            remaining_lookup_count: max_lookup_count,
            interruption: None,
        })));
        let output = work();
        let interruption = SCOPE.with_borrow(|scope| scope.as_ref()?.interruption);
        interruption.map_or(Ok(output), Err)
    }
}

/// Counts a lookup, and fails if the enclosing [`Cancellation::run_reads`] is interrupted.
#[inline]
pub(crate) fn begin_lookup() -> Result<(), StoreError> {
    let interruption = SCOPE.with_borrow_mut(|scope| {
        let scope = scope.as_mut()?;
        if scope.cancellation.is_cancelled() {
            scope.interruption = Some(Interruption::Cancelled);
        } else if scope.remaining_lookup_count == 0 {
            scope.interruption = Some(Interruption::OverBudget);
        } else {
            scope.remaining_lookup_count -= 1;
        }
        scope.interruption
    });
    interruption.map_or(Ok(()), |_| {
        let error = io::ErrorKind::Interrupted.into();
        Err(StoreError::from_io("read the index", &error))
    })
}

#[cfg(test)]
mod tests {
    use weir_format::{Kind, Origin, Record};

    use super::*;
    use crate::disk::MemoryDisk;
    use crate::{Arrival, StoreOptions, StoreWriter};

    #[test]
    fn a_read_that_is_interrupted_at_any_lookup_fails_and_records_no_damage() {
        let options = StoreOptions {
            base_cache_bytes: 0,
            ..StoreOptions::for_hub()
        };
        let (mut writer, _) = StoreWriter::open(Arc::new(MemoryDisk::new(0)), options).unwrap();
        let store = writer.store().clone();
        let contents = [1, 2].map(|suffix| [vec![7; 1000], vec![suffix]].concat());
        let base = Record::from_content(Kind::Blob, contents[0].clone()).unwrap();
        let artifact = weir_format::Artifact::parse(Kind::Blob, contents[1].clone().into());
        let delta = Record::from_artifact_with_base(&artifact.unwrap(), base.id, &contents[0]);
        let id = delta.id;
        let records = store.verify_records(&[base, delta]).unwrap();
        writer
            .append(Origin::LOCAL, 0, records, Arrival::default())
            .unwrap();
        writer.flush().unwrap();

        let cancellation = Cancellation::default();
        let read_length = || Ok::<_, StoreError>(store.read_blob(id)?.map(|blob| blob.len()));
        let results = [0, 1, 100].map(|count| cancellation.run_reads(count, read_length));
        let over_budget = || Err(Interruption::OverBudget);
        assert_eq!(results, [over_budget(), over_budget(), Ok(Ok(Some(1001)))]);
        let result = cancellation.run_reads(u64::MAX, || {
            cancellation.cancel();
            assert!(matches!(read_length(), Err(StoreError::Io { .. })));
        });
        assert_eq!(result, Err(Interruption::Cancelled));
        assert_eq!(store.list_damaged(None, 1), []);
        assert_eq!(store.get_status().failure, None);
        assert_eq!(read_length(), Ok(Some(1001)));
    }
}
