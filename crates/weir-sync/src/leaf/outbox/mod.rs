//! An outbox: the writes of one of the leaf's identities, each pushed until two hubs have acknowledged it.
//!
//! The writes are a stream in the log, and a note holds the end of its acknowledged prefix. A
//! write is sent while its local fsync runs. Its sequence number is the request id of its push.

mod audit;
mod blocked;
mod coverage;
mod damage;
mod epoch;
mod loading;
mod ownership;
mod sending;
mod unresolvable;
mod waiters;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use weir_format::{Id, Kind, Lane, Reference};
use weir_store::{StoreError, VerifiedRecords};

pub(crate) use self::audit::AuditPage;
use self::audit::{AuditResult, OutboxAudit};
pub(crate) use self::blocked::BlockedWrites;
use self::coverage::{COVERAGE_REQUEST_ID, OutboxCoverage};
use self::damage::DamageQueries;
use self::epoch::OutboxEpoch;
pub(super) use self::loading::read_start_sequence;
use self::unresolvable::{UnresolvableWrites, make_unresolvable_error};
use self::waiters::OutboxWaiters;
use super::bulk_writes::BulkWrites;
use super::failover::HubLinks;
use super::metadata::AcknowledgedWrites;
use super::own_commits::select_latest_commits;
use super::pushes_in_flight::PushesInFlight;
use crate::inbound::check_push_size;
use crate::job::Output;
use crate::replica::Replica;
use crate::replication::{Attribution, serve_fetch};
use crate::{ConnectionId, ErrorCode, Identity, Message, Response, SyncError, Time};

/// The note that holds the last acknowledgement of the acknowledged prefix, as a frame.
const METADATA_KEY: &str = "outbox";
/// How often a damaged write is read for a waiter before that fails. Meanwhile a hub may supply a good copy.
const DAMAGED_READ_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Outbox {
    identity: Identity,
    /// The writes up to this one are those of earlier tokens.
    start_sequence: u64,
    /// Whether the leaf has several identities, and the writes whose artifacts are yet to be recorded for them.
    is_tracking: bool,
    untracked_sequences: BTreeSet<u64>,
    /// The unacknowledged writes.
    writes: BTreeMap<u64, Write>,
    lanes: [LaneQueue; 2],
    /// The rejected writes, by the time of their next attempt.
    retries: BTreeSet<(Time, u64)>,
    bulk_writes: BulkWrites,
    /// Until it ends, the acknowledgements from before the current connection are not trusted.
    audit: Option<OutboxAudit>,
    /// Whether the audit runs although nothing waits for it.
    pub is_audit_due: bool,
    unresolvable: UnresolvableWrites,
    coverage: OutboxCoverage,
    pub epoch: OutboxEpoch,
    damage_queries: DamageQueries,
    is_searching_blocked: bool,
    waiters: OutboxWaiters,
    last_hubs: Vec<String>,
    /// The end of the acknowledged prefix in the note.
    recorded_sequence: u64,
    last_error: Option<SyncError>,
}

struct Write {
    lane: Lane,
    /// The last manifest in it, unless it is from before this start.
    manifest_id: Option<Id>,
    /// Its artifacts, if the outbox tracks them.
    artifact_ids: Vec<Id>,
    body: Option<Bytes>,
    /// The failed attempts since the last waiter came.
    rejection_count: u32,
    /// Why the last attempt could not read it, if that is damage.
    damage: Option<Damage>,
    /// Whether the hub last rejected it for a missing reference or delta base.
    lacks_dependency: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    /// Writing this artifact again repairs it.
    Artifact(Reference),
    /// Both files have lost its frame.
    LostFrame,
}

#[derive(Default)]
struct LaneQueue {
    unsent: BTreeSet<u64>,
    in_flight: PushesInFlight,
    /// The writes in [`Outbox::retries`] that the hub refused as overloaded, and the time of their next attempt.
    refused: BTreeMap<u64, Time>,
    /// The bytes of the bodies that are kept in memory.
    retained_bytes: usize,
    /// The writes whose bodies are being read from the log.
    reading: BTreeSet<u64>,
}

fn reply_acknowledged(replica: &mut Replica, request_ids: Vec<u64>, hubs: &[String]) {
    for request_id in request_ids {
        let hubs = hubs.to_vec();
        replica.reply(request_id, Ok(Response::Acknowledged { hubs }));
    }
}

impl Outbox {
    fn restart_audit(&mut self, replica: &Replica) {
        match &mut self.audit {
            Some(audit) => audit.restart(),
            None => {
                let last_sequence = replica
                    .storage
                    .get_last_sequence(self.identity.get_origin());
                self.audit = OutboxAudit::new(
                    &replica.store,
                    self.identity,
                    self.start_sequence,
                    last_sequence,
                    self.writes.keys().copied().collect(),
                );
            }
        }
    }

    fn insert(&mut self, sequence: u64, lane: Lane, manifest_id: Option<Id>, body: Option<Bytes>) {
        self.lanes[lane as usize].retained_bytes += body.as_ref().map_or(0, Bytes::len);
        self.writes.insert(
            sequence,
            Write {
                lane,
                manifest_id,
                artifact_ids: Vec::new(),
                body,
                rejection_count: 0,
                damage: None,
                lacks_dependency: false,
            },
        );
        self.lanes[lane as usize].unsent.insert(sequence);
    }

    fn remove_write(&mut self, replica: &Replica, sequence: u64) -> Option<Write> {
        let write = self.writes.remove(&sequence)?;
        if !write.artifact_ids.is_empty() {
            replica
                .shared
                .write_unpublished()
                .remove(&write.artifact_ids);
        }
        self.lanes[write.lane as usize].unsent.remove(&sequence);
        self.lanes[write.lane as usize].refused.remove(&sequence);
        self.lanes[write.lane as usize].retained_bytes -= write.body.as_ref().map_or(0, Bytes::len);
        self.bulk_writes.remove_write(sequence);
        self.unresolvable.remove_write(sequence);
        if self.writes.is_empty() {
            self.retries.clear();
            self.last_error = None;
        }
        Some(write)
    }

    pub(super) fn count_unacknowledged(&self) -> usize {
        self.writes.len()
    }

    pub(super) fn list_unacknowledged(&self) -> Vec<u64> {
        self.writes.keys().copied().collect()
    }

    /// Whether it needs a hub.
    pub(super) fn has_work(&self) -> bool {
        !self.writes.is_empty()
            || !self.waiters.is_empty()
            || (self.is_audit_due && self.audit.is_some())
    }

    fn get_first_unacknowledged(&self) -> u64 {
        self.writes
            .first_key_value()
            .map_or(u64::MAX, |(&sequence, _)| sequence)
    }

    pub(super) fn describe_problem(&self) -> Option<String> {
        self.last_error
            .as_ref()
            .map(|error| format!("a push failed and will be retried: {error}"))
    }

    pub(super) fn cancel_wait(&mut self, request_id: u64) {
        self.waiters.cancel_request(request_id);
    }

    /// Makes every unacknowledged write due to be sent to the next hub, and the others due to be audited there.
    pub(super) fn reset_hub(&mut self, replica: &Replica) {
        self.restart_audit(replica);
        self.coverage.reset_hub();
        self.waiters.forget_all_manifests();
        self.unresolvable.reset_hub();
        self.damage_queries = DamageQueries::default();
        for lane in &mut self.lanes {
            lane.unsent.extend(lane.in_flight.take_pushes());
        }
        self.requeue_retries(Time::MAX);
    }

    /// Appends `records`, and answers `request_id` once they are durable. Returns the ids of their manifests.
    pub(super) fn write(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        records: VerifiedRecords,
        is_hub_serving: bool,
    ) -> Vec<Id> {
        let mut manifest_ids = Vec::new();
        if !records.records().is_empty() {
            match self.append_write(replica, records, is_hub_serving) {
                Ok(ids) => manifest_ids = ids,
                Err(error) => {
                    replica.reply(request_id, Err(error));
                    return manifest_ids;
                }
            }
        }
        replica.request_flush(request_id);
        manifest_ids
    }

    fn append_write(
        &mut self,
        replica: &mut Replica,
        records: VerifiedRecords,
        is_hub_serving: bool,
    ) -> Result<Vec<Id>, SyncError> {
        check_push_size(&records)?;
        let tuning = &replica.tuning;
        let manifests = records
            .records()
            .iter()
            .filter(|record| record.kind == Kind::Manifest);
        let manifest_ids: Vec<Id> = manifests.map(|record| record.id).collect();
        let sequence = replica
            .storage
            .get_last_sequence(self.identity.get_origin())
            + 1;
        let is_bulk = self.bulk_writes.admit_write(
            replica.now,
            sequence,
            &records,
            !manifest_ids.is_empty(),
            tuning.bulk_threshold_bytes,
        );
        let lane = if is_bulk { Lane::Bulk } else { Lane::Small };
        let has_capacity =
            self.lanes[lane as usize].retained_bytes < tuning.window_bytes[lane as usize];
        let body = (has_capacity && is_hub_serving).then(|| records.body().clone());
        let tracked_artifacts = self.select_tracked_artifacts(replica, records.records());
        replica
            .append(self.identity.get_origin(), records, replica.name.clone())
            .inspect_err(|_| self.bulk_writes.remove_write(sequence))?;
        self.insert(sequence, lane, manifest_ids.last().copied(), body);
        self.track_write(replica, sequence, tracked_artifacts);
        // A manifest is written again to learn whether the hubs hold it now.
        if let Some(&id) = manifest_ids.last() {
            self.waiters.forget_manifest(id);
        }
        self.unresolvable.resume_commits(replica, &manifest_ids);
        Ok(manifest_ids)
    }

    /// Answers `request_id` once every write so far is acknowledged, or as soon as `manifest_id` is.
    pub(super) fn add_waiter(
        &mut self,
        replica: &mut Replica,
        request_id: u64,
        manifest_id: Option<Id>,
    ) {
        if let Some(hubs) = manifest_id.and_then(|id| self.waiters.find_recent_hubs(id)) {
            return reply_acknowledged(replica, vec![request_id], hubs);
        }
        if let Some(id) = manifest_id.filter(|&id| self.unresolvable.is_abandoned(id)) {
            return replica.reply(request_id, Err(make_unresolvable_error(&[id])));
        }
        let sequence = replica
            .storage
            .get_last_sequence(self.identity.get_origin());
        self.waiters.add_waiter(request_id, sequence, manifest_id);
        for (_, sequence) in &self.retries {
            if let Some(write) = self.writes.get_mut(sequence) {
                write.rejection_count = 0;
            }
        }
        self.requeue_retries(Time::MAX);
        self.answer_waiters(replica);
    }

    fn answer_waiters(&mut self, replica: &mut Replica) {
        if self.audit.is_some() {
            return;
        }
        let request_ids = self
            .waiters
            .take_requests(..self.get_first_unacknowledged());
        reply_acknowledged(replica, request_ids, &self.last_hubs);
    }

    /// Fails the requests that wait for the write `first_sequence` or a later one.
    pub(super) fn fail_waiters(
        &mut self,
        replica: &mut Replica,
        first_sequence: u64,
        error: &SyncError,
    ) {
        for request_id in self.waiters.take_requests(first_sequence..) {
            replica.reply(request_id, Err(error.clone()));
        }
    }

    /// Handles `message` of the hub on `connection`, which uses `token`, or returns it if it is not only for the outbox.
    pub(super) fn handle_message(
        &mut self,
        replica: &mut Replica,
        hubs: &mut HubLinks,
        (connection, token): (ConnectionId, &str),
        message: Message,
    ) -> Option<Message> {
        match message {
            Message::Acknowledged {
                request_id,
                hubs: names,
            } => {
                if let Some(latency) = self.handle_acknowledged(replica, request_id, names) {
                    hubs.record_answer_latency(replica, latency);
                }
            }
            Message::Rejected { request_id, error } => {
                self.handle_rejected(replica, request_id, error)
            }
            Message::Fetch {
                request_id,
                references,
            } => {
                let attribution = Attribution::Outbox {
                    origin: self.identity.get_origin(),
                    start_sequence: self.start_sequence,
                };
                serve_fetch(replica, connection, request_id, references, attribution)
            }
            Message::Absent {
                request_id,
                references,
            } => self.handle_absent(replica, connection, request_id, &references),
            Message::Unresolvable {
                request_ids,
                references,
            } => self.handle_unresolvable(replica, &request_ids, &references, token),
            Message::Position {
                request_id: COVERAGE_REQUEST_ID,
                vector,
            } => self.coverage.handle_position(replica, connection, vector),
            Message::Listing { request_id, .. } => {
                self.handle_listing(replica, request_id);
                return Some(message);
            }
            message => return Some(message),
        }
        None
    }

    /// Takes the result of one of the outbox's jobs.
    pub(super) fn finish_job(&mut self, replica: &mut Replica, output: Output) {
        match output {
            Output::OutboxRead {
                lane,
                sequence,
                result,
                ..
            } => self.finish_read(replica, lane, sequence, result),
            Output::AuditPageRead(_, page) => self.finish_audit_read(replica, page),
            Output::BlockedWritesFound(_, blocked) => self.finish_blocked_search(replica, blocked),
            output => unreachable!("an outbox starts no job that returns {output:?}"),
        }
    }

    /// Returns the latency of the push, unless it was not in flight.
    fn handle_acknowledged(
        &mut self,
        replica: &mut Replica,
        sequence: u64,
        hubs: [String; 2],
    ) -> Option<Duration> {
        let send_time = self.finish_push(sequence, replica.now)?;
        let latency = replica.get_age(send_time);
        replica.counters.record_acknowledgement(latency);
        let is_first = self.get_first_unacknowledged() == sequence;
        self.requeue_refused_writes(self.writes[&sequence].lane);
        if let Some(id) = self
            .remove_write(replica, sequence)
            .and_then(|write| write.manifest_id)
        {
            let request_ids = self.waiters.acknowledge_manifest(id, hubs.clone());
            reply_acknowledged(replica, request_ids, &hubs);
        }
        self.last_hubs = hubs.to_vec();
        if self.retries.is_empty() {
            self.last_error = None;
        }
        if is_first {
            self.record_acknowledged_prefix(replica);
        }
        Some(latency)
    }

    /// Stages the end of the acknowledged prefix if it has moved, and answers those who wait for it.
    fn record_acknowledged_prefix(&mut self, replica: &mut Replica) {
        // A start audits from the recorded end, so that must not pass writes that may be absent.
        if self.audit.is_some() {
            return;
        }
        let last_sequence = replica
            .storage
            .get_last_sequence(self.identity.get_origin());
        let sequence = last_sequence.min(self.get_first_unacknowledged() - 1);
        if sequence != self.recorded_sequence {
            let hubs = self.last_hubs.clone().try_into().unwrap_or_default();
            replica.set_metadata(
                &self.identity.get_metadata_key(METADATA_KEY),
                AcknowledgedWrites { sequence, hubs }.encode(),
            );
            self.recorded_sequence = sequence;
        }
        self.answer_waiters(replica);
    }

    fn finish_audit_read(&mut self, replica: &mut Replica, page: AuditPage) {
        if let Some(audit) = &mut self.audit {
            audit.send_page(replica, page);
        }
    }

    fn handle_absent(
        &mut self,
        replica: &mut Replica,
        connection: ConnectionId,
        request_id: u64,
        references: &[Reference],
    ) {
        if self.damage_queries.handle_answer(request_id, references) {
            self.fail_blocked_waiters(replica, &BTreeSet::new());
            return self.begin_blocked_search(replica);
        }
        let covered_sequence = self.coverage.get_confirmed_sequence();
        let mut absent = references.to_vec();
        absent.retain(|reference| !self.unresolvable.is_abandoned(reference.id));
        let Some(audit) = &mut self.audit else {
            return;
        };
        match audit.handle_answer(request_id, &absent, covered_sequence) {
            // The hub may be the only holder of such content, which may be too large to push again.
            Some(result) if result.has_present_content && self.epoch.has_changed() => {
                audit.request_barrier(replica, connection, result)
            }
            Some(result) => self.finish_audit(replica, result),
            None => {}
        }
    }

    /// Ends the audit if it waits for the listing `request_id`.
    fn handle_listing(&mut self, replica: &mut Replica, request_id: u64) {
        let audit = self.audit.as_mut();
        if let Some(result) = audit.and_then(|audit| audit.handle_listing(request_id)) {
            self.finish_audit(replica, result);
        }
    }

    fn finish_audit(&mut self, replica: &mut Replica, result: AuditResult) {
        let AuditResult {
            sequences,
            inherited_ids,
            mut present_ids,
            ..
        } = result;
        let absent_count = sequences.len() + inherited_ids.len();
        if absent_count > 0 {
            replica.log_info(format!(
                "pushing {absent_count} acknowledged writes again, which the hub lacks"
            ));
        }
        // Only a push shows that a second hub has these too.
        present_ids.retain(|&id| self.epoch.has_changed() && !self.unresolvable.is_abandoned(id));
        let result = select_latest_commits(&replica.store, present_ids)
            .map_err(SyncError::from)
            .and_then(|latest_ids| {
                let mut ids = inherited_ids.into_iter().chain(latest_ids);
                ids.try_for_each(|id| self.append_inherited_commit(replica, id))
            });
        if let Err(error) = result {
            self.is_audit_due = false;
            self.restart_audit(replica);
            return self.fail_waiters(replica, 0, &error);
        }
        self.epoch.record_audit(replica);
        self.audit = None;
        self.insert_stored_writes(replica, sequences);
        self.record_acknowledged_prefix(replica);
    }

    /// Appends the manifest `id` as a new write. The hub then fetches what it references from this leaf.
    fn append_inherited_commit(&mut self, replica: &mut Replica, id: Id) -> Result<(), SyncError> {
        let record = match replica.store.read_whole_record(Reference::manifest(id)) {
            Ok(Some(record)) => record,
            // No node has a readable copy, as with the damaged writes that the audit leaves out.
            Ok(None) | Err(StoreError::Damaged(_)) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        let records = replica.store.verify_records(&[record])?;
        self.append_write(replica, records, true)?;
        self.waiters.extend_requests(
            replica
                .storage
                .get_last_sequence(self.identity.get_origin()),
        );
        Ok(())
    }

    /// Fails the waiters for which only a damaged write remains, and writes that the hub rejects without it or that
    /// are among `blocked_sequences`.
    fn fail_blocked_waiters(&mut self, replica: &mut Replica, blocked_sequences: &BTreeSet<u64>) {
        let mut first_damage = None;
        let mut first_live_sequence = u64::MAX;
        for (&sequence, write) in &self.writes {
            if write.damage.is_none() && blocked_sequences.contains(&sequence) {
                continue;
            }
            if write.rejection_count == 0 || !(write.lacks_dependency || write.damage.is_some()) {
                first_live_sequence = sequence;
                break;
            }
            if write.rejection_count >= DAMAGED_READ_COUNT && first_damage.is_none() {
                first_damage = match write.damage {
                    Some(Damage::Artifact(reference))
                        if !self.damage_queries.is_absent(reference) =>
                    {
                        None
                    }
                    damage => damage.map(|damage| (sequence, damage)),
                };
            }
        }
        let Some((damaged_sequence, damage)) = first_damage else {
            return;
        };
        let message = match damage {
            Damage::Artifact(reference) => {
                format!("{reference} is damaged on this leaf, and was never pushed")
            }
            Damage::LostFrame => format!(
                "this leaf's disk has lost its write {damaged_sequence}, which no hub has acknowledged"
            ),
        };
        let request_ids = self
            .waiters
            .take_requests(damaged_sequence..first_live_sequence);
        for request_id in request_ids {
            let error = SyncError::new(ErrorCode::DamagedWrite, &message);
            replica.reply(request_id, Err(error));
        }
    }
}
