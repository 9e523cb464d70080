//! Resuming replication when no hub can supply a lost batch, which would otherwise block the rest of its stream permanently.
//!
//! The hub appends the artifacts that only that batch carried to its own stream, and then replaces the batch with an
//! empty one. An artifact that it cannot read is skipped only when every member has had time to supply it. It stays
//! in a note, and is appended if it is ever repaired.
//!
//! A hub that finds a lost frame at its start has a gap in a stream instead. Once it has caught up with its peers, it
//! appends what they have not sent again in the same way.

use std::collections::BTreeSet;

use weir_format::codec::{Reader, write_reference};
use weir_format::{Lane, Origin, Reference};
use weir_store::{Store, StoreError, VerifiedRecords};

use super::Hub;
use crate::Time;
use crate::job::Output;
use crate::replica::Replica;

/// The note that lists the unreadable artifacts of batches that were replaced with empty ones.
// Released stores contain this key.
const METADATA_KEY: &str = "stranded artifacts";
/// The most artifacts that one job reads.
const PAGE_SIZE: usize = 4096;

#[derive(Default)]
pub(super) struct LostBatchRecovery {
    /// The batches that are replaced once their artifacts are appended.
    batches: BTreeSet<(Origin, u64)>,
    /// The artifacts that the current pass has yet to read, and those that it could not read.
    unread: Vec<Reference>,
    unreadable: BTreeSet<Reference>,
    /// The content of the note.
    noted: BTreeSet<Reference>,
    is_job_running: bool,
    next_pass_time: Time,
    /// The last time at which no batch was lost, or no peer could have supplied one.
    wait_start_time: Time,
    /// When the artifacts were listed, until all are appended or skipped.
    listing_time: Option<Time>,
    /// Whether a listing is due although no batch is lost.
    is_listing_requested: bool,
}

/// The result of a lost-batch recovery job.
#[derive(Debug)]
pub(crate) enum LostBatchRecoveryStep {
    Listed {
        batches: BTreeSet<(Origin, u64)>,
        artifacts: Vec<Reference>,
    },
    /// The job examined the last `read_count` of the unread artifacts.
    Read {
        read_count: usize,
        records: VerifiedRecords,
        unreadable: Vec<Reference>,
    },
}

/// Reads `references` from the end, until the records have `budget_bytes` of content.
fn read_page(
    store: &Store,
    references: &[Reference],
    budget_bytes: usize,
) -> Result<LostBatchRecoveryStep, StoreError> {
    let (mut records, mut unreadable, mut total_bytes, mut read_count) =
        (Vec::new(), Vec::new(), 0, 0);
    for &reference in references.iter().rev() {
        match store.read_whole_record(reference) {
            Ok(Some(record)) => {
                total_bytes += record.content_length as usize;
                if total_bytes > budget_bytes && !records.is_empty() {
                    break;
                }
                records.push(record);
            }
            // A rebuilt index no longer lists it, so a copy that arrives is appended like any new artifact.
            Ok(None) => {}
            Err(StoreError::Damaged(_)) => unreadable.push(reference),
            Err(error) => return Err(error),
        }
        read_count += 1;
    }
    Ok(LostBatchRecoveryStep::Read {
        read_count,
        records: store.verify_records(&records)?,
        unreadable,
    })
}

impl LostBatchRecovery {
    pub fn request_listing(&mut self) {
        (self.is_listing_requested, self.next_pass_time) = (true, Time::ZERO);
    }

    /// Whether every listed artifact is appended or skipped.
    pub fn is_idle(&self) -> bool {
        !self.is_listing_requested && self.listing_time.is_none()
    }

    pub fn load(replica: &Replica) -> Self {
        let note = replica.store.get_metadata(METADATA_KEY).unwrap_or_default();
        let mut reader = Reader::new(&note);
        let noted: BTreeSet<_> =
            std::iter::from_fn(|| reader.read_reference("artifact").ok()).collect();
        Self {
            unreadable: noted.clone(),
            noted,
            wait_start_time: replica.now,
            ..Self::default()
        }
    }
}

impl Hub {
    pub(super) fn tick_lost_batch_recovery(&mut self) {
        let (replica, lost_batch_recovery) = (&self.replica, &mut self.lost_batch_recovery);
        if replica.store.list_lost_batches(1).is_empty()
            || !self
                .peers
                .values()
                .any(|peer| peer.is_member && peer.is_responsive(replica))
        {
            lost_batch_recovery.wait_start_time = replica.now;
        }
        if lost_batch_recovery.is_job_running || !replica.can_append(Lane::Bulk) {
            return;
        }
        if !lost_batch_recovery.unread.is_empty() {
            let page = lost_batch_recovery.unread
                [lost_batch_recovery.unread.len().saturating_sub(PAGE_SIZE)..]
                .to_vec();
            let budget_bytes = replica.tuning.bulk_threshold_bytes;
            return self
                .spawn_lost_batch_recovery_job(move |store| read_page(store, &page, budget_bytes));
        }
        self.replace_recovered_batches();
        if self.replica.now >= self.lost_batch_recovery.next_pass_time {
            self.begin_lost_batch_recovery_pass();
        }
    }

    fn spawn_lost_batch_recovery_job(
        &mut self,
        work: impl FnOnce(&Store) -> Result<LostBatchRecoveryStep, StoreError> + Send + 'static,
    ) {
        self.lost_batch_recovery.is_job_running = true;
        self.replica
            .spawn_job(move |store| Output::LostBatchesRead(work(store)));
    }

    /// Reads the unreadable artifacts again, and takes on the lost batches that peers have not supplied in time.
    fn begin_lost_batch_recovery_pass(&mut self) {
        let (lost_batch_recovery, interval) = (
            &mut self.lost_batch_recovery,
            self.replica.tuning.max_fetch_interval,
        );
        lost_batch_recovery.next_pass_time = self.replica.now + interval / 8;
        lost_batch_recovery
            .unread
            .extend(std::mem::take(&mut lost_batch_recovery.unreadable));
        let wait_start_time = lost_batch_recovery
            .wait_start_time
            .max(self.replica.batch_repair.last_replacement_time);
        let is_overdue = self.replica.get_age(wait_start_time) >= interval / 4;
        if lost_batch_recovery.listing_time.is_some()
            || !(is_overdue || lost_batch_recovery.is_listing_requested)
        {
            return;
        }
        let limit = if is_overdue { usize::MAX } else { 0 };
        let batches: BTreeSet<_> = self
            .replica
            .store
            .list_lost_batches(limit)
            .into_iter()
            .collect();
        if let Some((origin, sequence)) = batches
            .iter()
            .find(|(origin, _)| self.origins.contains(origin))
        {
            // A peer would confirm the empty batch for a push that still waits here. A restart ends those pushes.
            let reason = format!(
                "batch {sequence} of origin {origin}, which this process writes, is damaged"
            );
            return self.replica.stop_if_failed(&StoreError::Failed { reason });
        }
        self.spawn_lost_batch_recovery_job(move |store| {
            Ok(LostBatchRecoveryStep::Listed {
                artifacts: store.list_unreplicated_artifacts(&batches)?,
                batches,
            })
        });
    }

    pub(super) fn finish_lost_batch_recovery_job(
        &mut self,
        result: Result<LostBatchRecoveryStep, StoreError>,
    ) {
        let lost_batch_recovery = &mut self.lost_batch_recovery;
        lost_batch_recovery.is_job_running = false;
        match result {
            Ok(LostBatchRecoveryStep::Listed { batches, artifacts }) => {
                if batches.len() + artifacts.len() > 0 {
                    self.replica.log_warning(format!(
                        "recovering {} batches that no peer has supplied: sending {} artifacts in new ones",
                        batches.len(),
                        artifacts.len()
                    ));
                }
                (
                    lost_batch_recovery.batches,
                    lost_batch_recovery.is_listing_requested,
                ) = (batches, false);
                lost_batch_recovery.listing_time = Some(self.replica.now);
                lost_batch_recovery.unread.extend(artifacts);
            }
            Ok(LostBatchRecoveryStep::Read {
                read_count,
                records,
                unreadable,
            }) => {
                let (origin, sender) =
                    (self.origins[Lane::Bulk as usize], self.replica.name.clone());
                if records.records().is_empty()
                    || self.replica.append(origin, records, sender).is_ok()
                {
                    lost_batch_recovery
                        .unread
                        .truncate(lost_batch_recovery.unread.len() - read_count);
                    lost_batch_recovery.unreadable.extend(unreadable);
                }
            }
            Err(error) => {
                self.replica.log_warning(format!(
                    "the recovery of lost batches will be retried: {error}"
                ));
                self.replica.stop_if_failed(&error);
            }
        }
    }

    /// Ends a pass. The empty batches follow the artifacts and the note in the log, so they are durable last.
    fn replace_recovered_batches(&mut self) {
        let has_asked_every_member = self
            .lost_batch_recovery
            .listing_time
            .is_some_and(|time| self.has_asked_every_member(time));
        let (replica, lost_batch_recovery) = (&mut self.replica, &mut self.lost_batch_recovery);
        lost_batch_recovery
            .batches
            .retain(|&(origin, sequence)| replica.store.is_batch_lost(origin, sequence));
        if !lost_batch_recovery
            .unreadable
            .is_subset(&lost_batch_recovery.noted)
            && !has_asked_every_member
        {
            return;
        }
        if lost_batch_recovery.unreadable != lost_batch_recovery.noted {
            let mut note = Vec::new();
            lost_batch_recovery
                .unreadable
                .iter()
                .for_each(|&reference| write_reference(&mut note, reference));
            if !replica.set_metadata(METADATA_KEY, note) {
                return;
            }
            for reference in lost_batch_recovery
                .unreadable
                .difference(&lost_batch_recovery.noted)
            {
                replica.log_warning(format!(
                    "no hub has a readable copy of {reference}: replicating without it"
                ));
            }
            lost_batch_recovery.noted = lost_batch_recovery.unreadable.clone();
        }
        lost_batch_recovery.batches.retain(|&(origin, sequence)| {
            replica
                .replace_batch(
                    origin,
                    sequence,
                    VerifiedRecords::default(),
                    replica.name.clone(),
                )
                .is_err()
        });
        lost_batch_recovery
            .listing_time
            .take_if(|_| lost_batch_recovery.batches.is_empty());
    }
}
