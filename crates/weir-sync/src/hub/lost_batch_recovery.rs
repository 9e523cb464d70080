//! Resuming replication when no hub can supply a lost batch, which would otherwise block the rest of its stream permanently.
//!
//! The hub appends the artifacts that only that batch carried to its own stream, and then replaces the batch with an
//! empty one. An artifact that it cannot read is skipped only when every member has had time to supply it. It stays
//! in a note, and is appended if it is ever repaired.
//!
//! A hub that finds a lost frame at its start has a gap in a stream instead. Once it has caught up with its peers, it
//! appends what they have not sent again in the same way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use weir_format::codec::{Reader, write_reference};
use weir_format::{Lane, Origin, Reference};
use weir_store::{Store, StoreError, VerifiedRecords};

use super::HubOutput;
use super::peers::Peers;
use crate::Time;
use crate::replica::Replica;
use crate::replication::{BatchRepair, DestroyedBases, has_base};

/// The note that lists the unreadable artifacts of batches that were replaced with empty ones.
// Released stores contain this key.
const METADATA_KEY: &str = "stranded artifacts";
/// The most artifacts that one job reads.
const PAGE_SIZE: usize = 4096;
/// How long the peers have to supply a lost batch, before the hub gives it up.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the unreadable artifacts are read again.
const PASS_INTERVAL: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct LostBatchRecovery {
    /// The batches that are replaced once their artifacts are appended.
    batches: BTreeSet<(Origin, u64)>,
    /// The artifacts that the current pass has yet to read, and those that it could not read.
    unread: Vec<Reference>,
    unreadable: BTreeSet<Reference>,
    /// The content of the note.
    noted: Arc<BTreeSet<Reference>>,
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
    pub(crate) fn request_listing(&mut self) {
        (self.is_listing_requested, self.next_pass_time) = (true, Time::ZERO);
    }

    /// Whether every listed artifact is appended or skipped.
    pub(crate) fn is_idle(&self) -> bool {
        !self.is_listing_requested && self.listing_time.is_none()
    }

    pub(crate) fn load(replica: &Replica) -> Self {
        let note = replica.store.get_metadata(METADATA_KEY).unwrap_or_default();
        let mut reader = Reader::new(&note);
        let noted: BTreeSet<_> =
            std::iter::from_fn(|| reader.read_reference("artifact").ok()).collect();
        Self {
            unreadable: noted.clone(),
            noted: Arc::new(noted),
            wait_start_time: replica.now,
            ..Self::default()
        }
    }

    pub(super) fn tick(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        batch_repair: &mut BatchRepair,
    ) {
        self.record_destroyed_bases(replica, peers, &mut batch_repair.destroyed_bases);
        if replica.store.list_lost_batches(1).is_empty()
            || !peers.list_members().any(|peer| peer.is_responsive(replica))
        {
            self.wait_start_time = replica.now;
        }
        if self.is_job_running || !replica.can_append(Lane::Bulk) {
            return;
        }
        if !self.unread.is_empty() {
            let page = self.unread[self.unread.len().saturating_sub(PAGE_SIZE)..].to_vec();
            let budget_bytes = replica.tuning.bulk_threshold_bytes;
            return self.spawn_job(replica, move |store| read_page(store, &page, budget_bytes));
        }
        self.replace_recovered_batches(replica, peers, batch_repair);
        if replica.now >= self.next_pass_time {
            self.begin_pass(replica, batch_repair);
        }
    }

    /// Notes the delta bases that no member has supplied, and the deltas that were left out for them.
    fn record_destroyed_bases(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        bases: &mut DestroyedBases,
    ) {
        bases.awaited.retain(|&id, _| !has_base(&replica.store, id));
        let overdue = bases.awaited.extract_if(.., |_, time| {
            peers.has_request_timeout_elapsed(replica, *time)
        });
        bases
            .omitted
            .extend(overdue.map(|(id, _)| Reference::blob(id)));
        bases
            .omitted
            .retain(|reference| !self.noted.contains(reference));
        if !bases.omitted.is_empty()
            && self.save_note(replica, self.noted.union(&bases.omitted).copied().collect())
        {
            self.unreadable.append(&mut bases.omitted);
        }
        bases.given_up = self.noted.clone();
    }

    fn save_note(&mut self, replica: &mut Replica, references: BTreeSet<Reference>) -> bool {
        let mut note = Vec::new();
        for &reference in &references {
            write_reference(&mut note, reference);
        }
        if !replica.set_metadata(METADATA_KEY, note) {
            return false;
        }
        for reference in references.difference(&self.noted) {
            replica.log_warning(format!(
                "no hub has a readable copy of {reference}: replicating without it"
            ));
        }
        self.noted = Arc::new(references);
        true
    }

    fn spawn_job(
        &mut self,
        replica: &mut Replica,
        work: impl FnOnce(&Store) -> Result<LostBatchRecoveryStep, StoreError> + Send + 'static,
    ) {
        self.is_job_running = true;
        replica.spawn_job(move |store| HubOutput::LostBatchesRead(work(store)).into());
    }

    /// Reads the unreadable artifacts again, and takes on the lost batches that peers have not supplied in time.
    fn begin_pass(&mut self, replica: &mut Replica, batch_repair: &BatchRepair) {
        self.next_pass_time = replica.now + PASS_INTERVAL;
        self.unread.extend(std::mem::take(&mut self.unreadable));
        let wait_start_time = self.wait_start_time.max(batch_repair.last_replacement_time);
        let is_overdue = replica.get_age(wait_start_time) >= REPLACEMENT_TIMEOUT;
        if self.listing_time.is_some() || !(is_overdue || self.is_listing_requested) {
            return;
        }
        let limit = if is_overdue { usize::MAX } else { 0 };
        let batches: BTreeSet<_> = replica.store.list_lost_batches(limit).into_iter().collect();
        if let Some((origin, sequence)) = batches
            .iter()
            .find(|(origin, _)| replica.get_origins().contains(origin))
        {
            // A push that still waits for that batch could never be confirmed. A restart ends it.
            let reason = format!(
                "batch {sequence} of origin {origin}, which this process writes, is damaged"
            );
            return replica.stop_if_failed(&StoreError::Failed { reason });
        }
        self.spawn_job(replica, move |store| {
            Ok(LostBatchRecoveryStep::Listed {
                artifacts: store.list_unreplicated_artifacts(&batches)?,
                batches,
            })
        });
    }

    pub(super) fn finish_job(
        &mut self,
        replica: &mut Replica,
        result: Result<LostBatchRecoveryStep, StoreError>,
    ) {
        assert!(self.is_job_running, "a job finished that had not begun");
        self.is_job_running = false;
        match result {
            Ok(LostBatchRecoveryStep::Listed { batches, artifacts }) => {
                if batches.len() + artifacts.len() > 0 {
                    replica.log_warning(format!(
                        "recovering {} batches that no peer has supplied: sending {} artifacts in new ones",
                        batches.len(),
                        artifacts.len()
                    ));
                }
                self.batches = batches;
                self.is_listing_requested = false;
                self.listing_time = Some(replica.now);
                self.unread.extend(artifacts);
            }
            Ok(LostBatchRecoveryStep::Read {
                read_count,
                records,
                unreadable,
            }) => {
                let (origin, sender) = (replica.get_origins()[Lane::Bulk], replica.name.clone());
                if records.records().is_empty() || replica.append(origin, records, sender).is_ok() {
                    self.unread.truncate(self.unread.len() - read_count);
                    self.unreadable.extend(unreadable);
                }
            }
            Err(error) => {
                replica.log_warning(format!(
                    "the recovery of lost batches will be retried: {error}"
                ));
                replica.stop_if_failed(&error);
            }
        }
    }

    /// Ends a pass. The empty batches follow the artifacts and the note in the log, so they are durable last.
    fn replace_recovered_batches(
        &mut self,
        replica: &mut Replica,
        peers: &Peers,
        batch_repair: &mut BatchRepair,
    ) {
        let has_request_timeout_elapsed = self
            .listing_time
            .is_some_and(|time| peers.has_request_timeout_elapsed(replica, time));

        self.batches
            .retain(|&(origin, sequence)| replica.store.is_batch_lost(origin, sequence));
        if !self.unreadable.is_subset(&self.noted) && !has_request_timeout_elapsed {
            return;
        }
        if self.unreadable != *self.noted && !self.save_note(replica, self.unreadable.clone()) {
            return;
        }
        self.batches.retain(|&(origin, sequence)| {
            batch_repair
                .replace_batch(
                    replica,
                    origin,
                    sequence,
                    VerifiedRecords::default(),
                    replica.name.clone(),
                    None,
                )
                .is_err()
        });
        self.listing_time.take_if(|_| self.batches.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Id, Kind};

    use super::*;
    use crate::replica::fixture::{append_blob, create_hub_replica, flush};

    #[test]
    fn a_page_is_read_from_the_end_within_its_budget_and_skips_absent_artifacts() {
        let mut replica = create_hub_replica();
        append_blob(&mut replica, b"first");
        append_blob(&mut replica, b"other");
        flush(&mut replica);
        let references = [b"first", b"other", b"never"]
            .map(|content| Reference::blob(Id::compute(Kind::Blob, content)));
        let Ok(LostBatchRecoveryStep::Read {
            read_count,
            records,
            unreadable,
        }) = read_page(&replica.store, &references, 1)
        else {
            panic!("the page is readable");
        };
        let actual: Vec<_> = records
            .records()
            .iter()
            .map(|record| record.reference())
            .collect();
        assert_eq!(
            (read_count, actual, unreadable),
            (2, vec![references[1]], vec![])
        );
    }
}
