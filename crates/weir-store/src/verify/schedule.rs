//! Divides the records of consecutive bodies among threads.
//!
//! Records depend on each other only through delta bases, so the versions of one file form a task, and tasks are
//! independent. A small input runs on the calling thread.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};

use foldhash::{HashMap, HashSet};
use weir_format::{Id, Kind, Record};
use weir_os::threads::map_on_threads;

use super::BlobSender;
use super::record::{CopyPolicy, RecordVerifier, VerifiedRecord};
use crate::{Store, StoreError};

/// The result for the record at an index of a body.
pub(super) struct Outcome {
    pub address: RecordAddress,
    pub result: Result<VerifiedRecord, StoreError>,
}

/// The index of a body, and that of a record in it.
pub(super) type RecordAddress = (usize, usize);

/// Returns, in order, an outcome for each record of `bodies` up to at least the first failure of its body.
pub(super) fn verify_all(
    store: &Store,
    bodies: &[&[Record]],
    policy: CopyPolicy,
    blob_sender: Option<&BlobSender>,
) -> Vec<Outcome> {
    let records = || bodies.iter().copied().flatten();
    let run = Run {
        store,
        bodies,
        policy,
        blob_sender,
        base_ids: records().filter_map(Record::base).collect(),
        states: bodies
            .iter()
            .map(|_| BodyState {
                failed_index: usize::MAX.into(),
                copied_bytes: 0.into(),
            })
            .collect(),
    };
    let options = &store.shared.options;
    let decoded_bytes: usize = records().map(|record| record.content_length as usize).sum();
    let thread_count =
        (decoded_bytes / options.verification_thread_bytes).min(options.verification_thread_count);
    store.preload_bases(records());
    let mut outcomes = Vec::with_capacity(bodies.iter().map(|records| records.len()).sum());
    if thread_count > 1 {
        run.verify_on_threads(thread_count, &mut outcomes);
    } else {
        run.verify_task(run.list_addresses(), &mut outcomes);
    }
    // The state machine then looks up every base, to request those that are absent.
    if outcomes.iter().any(|outcome| outcome.result.is_err()) {
        store.preload(records().filter_map(Record::base), |&id| {
            store.get_presence(weir_format::Reference::blob(id))
        });
    }
    outcomes
}

struct Run<'a> {
    store: &'a Store,
    bodies: &'a [&'a [Record]],
    policy: CopyPolicy,
    blob_sender: Option<&'a BlobSender>,
    base_ids: HashSet<Id>,
    states: Vec<BodyState>,
}

struct BodyState {
    /// The first record that is known to have failed. Those after it need no verification.
    failed_index: AtomicUsize,
    copied_bytes: AtomicUsize,
}

#[derive(Default)]
struct Task {
    addresses: Vec<RecordAddress>,
    decoded_bytes: usize,
}

impl Run<'_> {
    fn list_addresses(&self) -> impl Iterator<Item = RecordAddress> {
        let bodies = self.bodies.iter().enumerate();
        bodies.flat_map(|(body_index, records)| {
            (0..records.len()).map(move |index| (body_index, index))
        })
    }

    fn verify_task(
        &self,
        addresses: impl Iterator<Item = RecordAddress>,
        outcomes: &mut Vec<Outcome>,
    ) {
        let mut verifier =
            RecordVerifier::new(self.store, &self.base_ids, self.policy, self.blob_sender);
        for address @ (body_index, index) in addresses {
            let BodyState {
                failed_index,
                copied_bytes,
            } = &self.states[body_index];
            if index < failed_index.load(Ordering::Relaxed) {
                let result = verifier.verify_record(
                    &self.bodies[body_index][index],
                    body_index,
                    copied_bytes,
                );
                if result.is_err() {
                    failed_index.fetch_min(index, Ordering::Relaxed);
                }
                outcomes.push(Outcome { address, result });
            }
        }
    }

    /// Puts each record in the task of the last earlier record that is its base or has its base, if there is one. The
    /// longest task is first.
    fn divide_into_tasks(&self) -> Vec<Task> {
        let mut tasks: Vec<Task> = Vec::new();
        let mut task_indexes = HashMap::default();
        for address @ (body_index, index) in self.list_addresses() {
            let record = &self.bodies[body_index][index];
            let task_index = record
                .base()
                .and_then(|base| task_indexes.get(&base).copied())
                .unwrap_or_else(|| {
                    tasks.push(Task::default());
                    tasks.len() - 1
                });
            tasks[task_index].addresses.push(address);
            tasks[task_index].decoded_bytes += record.content_length as usize;
            task_indexes.extend(record.base().map(|base| (base, task_index)));
            if record.kind == Kind::Blob && self.base_ids.contains(&record.id) {
                task_indexes.insert(record.id, task_index);
            }
        }
        tasks.sort_by_key(|task| Reverse(task.decoded_bytes));
        tasks
    }

    fn verify_on_threads(&self, thread_count: usize, outcomes: &mut Vec<Outcome>) {
        let Ok(task_outcomes) = map_on_threads(&self.divide_into_tasks(), thread_count, |task| {
            let mut outcomes = Vec::with_capacity(task.addresses.len());
            self.verify_task(task.addresses.iter().copied(), &mut outcomes);
            Ok::<_, Infallible>(outcomes)
        });
        outcomes.extend(task_outcomes.into_iter().flatten());
        outcomes.sort_unstable_by_key(|outcome| outcome.address);
    }
}
