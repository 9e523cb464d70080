//! Requesting what deferred artifacts lack, and what is damaged, until it arrives (I8).
//!
//! Streams bring everything that any hub has, so these requests are the exception. Each deferred artifact backs off
//! by itself, and a token bucket bounds the total, so the traffic does not grow with the deferred set. A request
//! that finds something is followed by the next at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Id, Lane, Reference};
use weir_store::Store;
use weir_store::gate::Deferred;

use super::{FetchPurpose, Replica, Role, compute_backoff};
use crate::job::Output;
use crate::{ConnectionId, NodeState, Time};

/// The number of backoff levels. The delay of the last is the longest that the tuning allows.
const LEVEL_COUNT: usize = 10;
/// The most deferred artifacts that one round or one page of a sweep covers.
const PAGE_SIZE: usize = 256;
/// The most peers, and the most clients, that one attempt asks.
const MAX_FAN_OUT: usize = 16;
/// How many times lower a leaf's request rate is than a hub's. A leaf's feed brings what appears anywhere.
const LEAF_RATE_DIVISOR: usize = 200;

#[derive(Default)]
pub(crate) struct MissingArtifactFetcher {
    /// The last entry of the deferred set that has been queued.
    last_sequence: u64,
    /// For each backoff level, the deferred artifacts in order of the time of their next attempt.
    queues: [VecDeque<(Time, Reference)>; LEVEL_COUNT],
    /// The range of the deferred set that holds each sender's artifacts.
    sender_ranges: BTreeMap<Arc<str>, (u64, u64)>,
    /// How many references may be requested now. An attempt may overdraw it.
    budget: f64,
    last_tick_time: Time,
    last_round_time: Time,
    /// The entries, with their levels, that the running round took from the queues.
    round: Vec<(usize, Reference)>,
    /// Rotates the nodes that are asked.
    rotation: usize,
    repair: Repair,
    /// Whether a scoped leaf is fetching a closure, which includes what its deferred artifacts lack.
    pub is_suspended: bool,
}

/// The schedule of requests for damaged artifacts and overdue delta bases.
#[derive(Default)]
struct Repair {
    next_time: Time,
    attempt_count: u32,
    references: Vec<Reference>,
    /// The end of the last page of damaged artifacts, if more follow it.
    damage_cursor: Option<Reference>,
}

/// Who is asked for the references that a job found absent.
#[derive(Debug)]
pub(crate) enum FetchTarget {
    /// The senders, and the next nodes in the rotation.
    Rotation,
    /// One node. A sweep of the deferred set continues after `sweep_cursor`.
    Connection {
        id: ConnectionId,
        sweep_cursor: Option<u64>,
    },
}

/// What one deferred artifact lacks.
#[derive(Debug)]
pub(crate) struct AbsentReferences {
    deferred: Arc<Deferred>,
    /// As many of the absent references as fit the request.
    references: Vec<Reference>,
    absent_count: usize,
}

/// Finds what `entries` lack, until one request is full. Entries past that point are left out.
/// `rotation` selects the part of a long list, so that repeated attempts cover all of it.
fn find_absent(
    store: &Store,
    entries: Vec<Arc<Deferred>>,
    rotation: usize,
) -> Vec<AbsentReferences> {
    let mut requested = BTreeSet::new();
    let mut results = Vec::new();
    for deferred in entries {
        let mut references = deferred.find_absent(store);
        let absent_count = references.len();
        references
            .retain(|&reference| store.get_presence(reference) == Ok(weir_store::Presence::Absent));
        if references.len() > MAX_FETCH_REFERENCE_COUNT {
            let offset = rotation * MAX_FETCH_REFERENCE_COUNT % references.len();
            references.rotate_left(offset);
            references.truncate(MAX_FETCH_REFERENCE_COUNT);
        }
        requested.extend(references.iter().copied());
        if requested.len() > MAX_FETCH_REFERENCE_COUNT {
            break;
        }
        results.push(AbsentReferences {
            deferred,
            references,
            absent_count,
        });
    }
    results
}

fn collect_references<'a>(
    entries: impl IntoIterator<Item = &'a AbsentReferences>,
) -> Vec<Reference> {
    let references = entries
        .into_iter()
        .flat_map(|entry| entry.references.iter().copied());
    references.collect::<BTreeSet<_>>().into_iter().collect()
}

impl Replica {
    pub(super) fn tick_missing_artifacts(&mut self) {
        self.queue_new_deferred();
        let rate =
            self.tuning.fetch_rate as f64 / self.origins.map_or(LEAF_RATE_DIVISOR as f64, |_| 1.0);
        let elapsed = self
            .get_age(self.missing_artifacts.last_tick_time)
            .as_secs_f64();
        self.missing_artifacts.budget =
            (self.missing_artifacts.budget + rate * elapsed).min(rate.max(PAGE_SIZE as f64));
        self.missing_artifacts.last_tick_time = self.now;
        if self.storage.get_fault().is_none() {
            self.run_repair();
            if !self.missing_artifacts.is_suspended {
                self.begin_round();
            }
        }
    }

    fn get_level_delay(&self, level: usize) -> Duration {
        let base = self.origins.map_or(self.tuning.failover_timeout * 3, |_| {
            self.tuning.heartbeat_interval
        });
        let exponent = if level == LEVEL_COUNT - 1 {
            u32::MAX
        } else {
            level as u32
        };
        compute_backoff(base, exponent, self.tuning.max_fetch_interval)
    }

    fn queue_attempt(&mut self, level: usize, reference: Reference) {
        let level = level.min(LEVEL_COUNT - 1);
        let due_time = self.now + self.get_level_delay(level);
        self.missing_artifacts.queues[level].push_back((due_time, reference));
    }

    fn queue_new_deferred(&mut self) {
        for deferred in self
            .store
            .list_deferred(self.missing_artifacts.last_sequence, 32 * PAGE_SIZE)
        {
            let sequence = deferred.sequence;
            self.missing_artifacts.last_sequence = sequence;
            let range = self
                .missing_artifacts
                .sender_ranges
                .entry(deferred.arrival.sender.clone());
            range.or_insert((sequence, sequence)).1 = sequence;
            self.queue_attempt(0, deferred.reference);
        }
        if self.missing_artifacts.queues.iter().all(VecDeque::is_empty)
            && self.missing_artifacts.round.is_empty()
        {
            self.missing_artifacts.sender_ranges.clear();
        }
    }

    pub(super) fn remove_fetch_attempts(&mut self, visible: &[Id]) {
        let mut attempts = self.shared.lock_attempts();
        if !attempts.is_empty() {
            visible
                .iter()
                .for_each(|&id| drop(attempts.remove(&Reference::manifest(id))));
        }
    }

    /// Whether what is missing is probably in flight, so that a request would only duplicate it.
    fn is_receiving_backlog(&self) -> bool {
        self.state == NodeState::Recovering
            || self.has_recent_bulk_data(self.tuning.failover_timeout * 3)
    }

    fn begin_round(&mut self) {
        // Unrelated bulk traffic may postpone healing, but not indefinitely.
        let is_overdue = self.get_age(self.missing_artifacts.last_round_time)
            >= self.tuning.max_fetch_interval / 2;
        if !self.missing_artifacts.round.is_empty()
            || self.missing_artifacts.budget <= 0.0
            || (self.is_receiving_backlog() && !is_overdue)
        {
            return;
        }
        self.missing_artifacts.last_round_time = self.now;
        let entry_limit = PAGE_SIZE.min(self.missing_artifacts.budget.ceil() as usize);
        let mut entries = Vec::new();
        // Levels take turns, so that neither new nor old entries starve. Entries that closed are dropped.
        for _ in 0..8 * PAGE_SIZE {
            let mut has_due_entry = false;
            for (level, queue) in self.missing_artifacts.queues.iter_mut().enumerate() {
                if entries.len() < entry_limit
                    && let Some((_, reference)) =
                        queue.pop_front_if(|(due_time, _)| *due_time <= self.now)
                {
                    has_due_entry = true;
                    match self.store.get_deferred(reference) {
                        Some(deferred) => {
                            entries.push(deferred);
                            self.missing_artifacts.round.push((level, reference));
                        }
                        None => drop(self.shared.lock_attempts().remove(&reference)),
                    }
                }
            }
            if !has_due_entry {
                break;
            }
        }
        if !entries.is_empty() {
            self.spawn_search(FetchTarget::Rotation, entries);
        }
    }

    fn spawn_search(&mut self, target: FetchTarget, entries: Vec<Arc<Deferred>>) {
        let rotation = self.missing_artifacts.rotation;
        self.spawn_job(move |store| Output::AbsentFound {
            target,
            entries: find_absent(store, entries, rotation),
        });
    }

    pub(super) fn request_absent(&mut self, target: FetchTarget, entries: Vec<AbsentReferences>) {
        // Scanning a long list costs time even if little of it is requested.
        self.missing_artifacts.budget -= entries
            .iter()
            .map(|entry| 1 + entry.absent_count / 16)
            .sum::<usize>() as f64
            / 2.0;
        match target {
            FetchTarget::Rotation => self.finish_round(&entries),
            FetchTarget::Connection { id, sweep_cursor } => {
                // The job may have left out the end of the page.
                let sweep_cursor =
                    sweep_cursor.and(entries.last().map(|entry| entry.deferred.sequence));
                let entries: Vec<_> = entries
                    .iter()
                    .filter(|entry| !entry.references.is_empty())
                    .collect();
                if entries.is_empty() {
                    self.continue_missing_fetches(id, &[], sweep_cursor, false);
                } else if let Some(name) =
                    self.request_missing_artifacts(id, &entries, sweep_cursor)
                {
                    self.record_attempts(&entries, vec![name]);
                }
            }
        }
    }

    fn finish_round(&mut self, entries: &[AbsentReferences]) {
        let lacking: Vec<_> = entries
            .iter()
            .filter(|entry| !entry.references.is_empty())
            .collect();
        if !lacking.is_empty() {
            let reference_count = collect_references(lacking.iter().copied()).len();
            let fan_out = (self.missing_artifacts.budget as usize / (4 * reference_count))
                .clamp(1, MAX_FAN_OUT);
            let targets = self.choose_targets(fan_out);
            let mut asked: Vec<_> = targets
                .iter()
                .filter_map(|&id| self.request_missing_artifacts(id, &lacking, None))
                .collect();
            let senders: BTreeSet<&str> = lacking
                .iter()
                .map(|entry| &*entry.deferred.arrival.sender)
                .collect();
            for id in self.list_fetch_targets(|_| true) {
                let name = self.connections[&id].name.clone();
                if senders.contains(&*name) && !targets.contains(&id) {
                    let mut own = lacking.clone();
                    own.retain(|entry| entry.deferred.arrival.sender == name);
                    asked.extend(self.request_missing_artifacts(id, &own, None));
                }
            }
            self.record_attempts(&lacking, asked);
        }
        for (index, (level, reference)) in std::mem::take(&mut self.missing_artifacts.round)
            .into_iter()
            .enumerate()
        {
            match index < entries.len() {
                true => self.queue_attempt(level + 1, reference),
                false => self.missing_artifacts.queues[level].push_front((self.now, reference)),
            }
        }
    }

    /// Returns the name of the node that was asked.
    fn request_missing_artifacts(
        &mut self,
        id: ConnectionId,
        entries: &[&AbsentReferences],
        sweep_cursor: Option<u64>,
    ) -> Option<String> {
        let references = collect_references(entries.iter().copied());
        self.missing_artifacts.budget -= references.len() as f64;
        let deferred = entries
            .iter()
            .map(|entry| entry.deferred.reference)
            .collect();
        let is_sent = self.fetch(
            id,
            references,
            FetchPurpose::MissingArtifacts {
                deferred,
                sweep_cursor,
            },
        );
        is_sent.then(|| self.connections[&id].name.to_string())
    }

    fn record_attempts(&mut self, entries: &[&AbsentReferences], asked: Vec<String>) {
        if asked.is_empty() {
            return;
        }
        let asked: Arc<[String]> = asked.into();
        let mut attempts = self.shared.lock_attempts();
        for entry in entries {
            let record = attempts.entry(entry.deferred.reference).or_default();
            record.attempt_count = record.attempt_count.saturating_add(1);
            record.asked = asked.clone();
        }
    }

    fn list_fetch_targets(&self, predicate: impl Fn(&Role) -> bool) -> Vec<ConnectionId> {
        let mut ids = self.list_connections(predicate);
        ids.retain(|&id| self.connections[&id].lane == Lane::Small && self.can_fetch(id));
        ids
    }

    /// Returns the next `fan_out` hubs and the next `fan_out` clients in the rotation.
    fn choose_targets(&mut self, fan_out: usize) -> Vec<ConnectionId> {
        let offset = self.missing_artifacts.rotation;
        self.missing_artifacts.rotation += fan_out;
        let hubs = self.list_fetch_targets(|role| matches!(role, Role::Peer | Role::Upstream));
        let clients = self.list_fetch_targets(|role| {
            matches!(role, Role::Client { .. }) && self.state != NodeState::Recovering
        });
        let rotate = |ids: Vec<ConnectionId>| {
            (0..fan_out.min(ids.len())).map(move |index| ids[(offset + index) % ids.len()])
        };
        rotate(hubs).chain(rotate(clients)).collect()
    }

    /// Asks a node that has just connected for what is missing, without waiting for any backoff.
    pub fn restart_missing_fetches(&mut self, id: ConnectionId) {
        self.restart_repair();
        self.queue_new_deferred();
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        match self.missing_artifacts.sender_ranges.get(&connection.name) {
            _ if self.state == NodeState::Recovering || self.is_scoped => {}
            // A hub sends its streams next, so only a client is asked for everything that it left incomplete.
            Some(&(first, _)) if connection.is_small_client() => self.sweep_page(id, first - 1),
            _ if self.missing_artifacts.budget > 0.0 => self.sweep_page(id, 0),
            _ => {}
        }
    }

    fn sweep_page(&mut self, id: ConnectionId, cursor: u64) {
        let entries = self.store.list_deferred(cursor, PAGE_SIZE);
        if !entries.is_empty() {
            self.spawn_search(
                FetchTarget::Connection {
                    id,
                    sweep_cursor: Some(cursor),
                },
                entries,
            );
        }
    }

    /// Follows a reply. A node that had something is asked for the rest, and a sender's sweep goes on to its end.
    pub(super) fn continue_missing_fetches(
        &mut self,
        id: ConnectionId,
        deferred: &[Reference],
        sweep_cursor: Option<u64>,
        has_progress: bool,
    ) {
        let Some(connection) = self.connections.get(&id) else {
            return;
        };
        let sender_range = self
            .missing_artifacts
            .sender_ranges
            .get(&connection.name)
            .filter(|_| connection.is_small_client());
        if let Some(cursor) = sweep_cursor
            && (has_progress || sender_range.is_some_and(|&(_, last)| cursor < last))
        {
            self.sweep_page(id, cursor);
        }
        if has_progress && !self.is_receiving_backlog() {
            let entries = deferred
                .iter()
                .filter_map(|&reference| self.store.get_deferred(reference))
                .collect();
            self.spawn_search(
                FetchTarget::Connection {
                    id,
                    sweep_cursor: None,
                },
                entries,
            );
        }
    }

    pub(super) fn restart_repair(&mut self) {
        (
            self.missing_artifacts.repair.next_time,
            self.missing_artifacts.repair.attempt_count,
        ) = (self.now, 0);
    }

    /// Requests damaged artifacts and overdue delta bases. Reads or streams wait for them, so no budget applies.
    fn run_repair(&mut self) {
        let damaged = self
            .store
            .list_damaged(self.missing_artifacts.repair.damage_cursor, PAGE_SIZE);
        let damage_cursor = damaged
            .last()
            .copied()
            .filter(|_| damaged.len() == PAGE_SIZE);
        for reference in &damaged {
            if self
                .missing_artifacts
                .repair
                .references
                .binary_search(reference)
                .is_err()
                && damage_cursor
                    .or(self.missing_artifacts.repair.damage_cursor)
                    .is_none()
            {
                self.log_warning(format!(
                    "the stored copy of {reference} is damaged; requesting a good one"
                ));
            }
        }
        let mut references = self.list_overdue_bases();
        references.extend(damaged);
        let repair = &mut self.missing_artifacts.repair;
        let has_new_reference = references
            .iter()
            .any(|reference| repair.references.binary_search(reference).is_err());
        let is_paging = repair.damage_cursor.is_some() || damage_cursor.is_some();
        if has_new_reference && !is_paging {
            repair.attempt_count = 0;
        } else if self.now < repair.next_time {
            return;
        }
        references.sort_unstable();
        references.dedup();
        let limit = self.tuning.max_fetch_interval / 8;
        repair.next_time = self.now
            + compute_backoff(
                self.tuning.heartbeat_interval,
                repair.attempt_count / 2,
                limit,
            );
        // The first attempts ask one hub each, so that the usual repair arrives once.
        let fan_out = if repair.attempt_count < 4 {
            1
        } else {
            MAX_FAN_OUT
        };
        repair.attempt_count = if references.is_empty() {
            0
        } else {
            repair.attempt_count.saturating_add(1)
        };
        (repair.references, repair.damage_cursor) = (references.clone(), damage_cursor);
        if !references.is_empty() {
            for id in self.choose_targets(fan_out) {
                self.fetch(id, references.clone(), FetchPurpose::Repair);
            }
        }
    }
}
