//! Requesting what deferred artifacts lack, until it arrives (I8).
//!
//! Streams bring everything that any hub has, so these requests are the exception. Each deferred artifact backs off
//! by itself, and a token bucket bounds the total, so the traffic does not grow with the deferred set. A request
//! that finds something is followed by the next at once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use weir_format::limits::MAX_FETCH_REFERENCE_COUNT;
use weir_format::{Kind, Lane, Reference};
use weir_store::Store;
use weir_store::gate::Deferred;

use crate::job::Output;
use crate::replica::{FetchPurpose, Replica, Role, compute_backoff};
use crate::{ConnectionId, NodeState, Time};

/// The number of backoff levels. The delay of the last is the longest that the tuning allows.
const LEVEL_COUNT: usize = 10;
/// The most deferred artifacts that one round or one page of a sweep covers.
const PAGE_SIZE: usize = 256;
/// The most peers, and the most clients, that one attempt asks.
const MAX_FAN_OUT: usize = 16;
/// How many times lower a leaf's request rate is than a hub's. A leaf's feed brings what appears anywhere.
const LEAF_RATE_DIVISOR: usize = 200;
/// The delay before the first request for what an artifact lacks.
const HUB_FIRST_DELAY: Duration = Duration::from_millis(100);
const LEAF_FIRST_DELAY: Duration = Duration::from_millis(1050);
/// The pause after which bulk data no longer counts as arriving.
const BULK_IDLE_TIMEOUT: Duration = Duration::from_millis(1050);
/// The longest time for which arriving bulk data postpones a round.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(10);
/// The unanswered fetches at which a node is not asked again, so that a paused one collects few.
const MAX_TIMED_FETCH_COUNT: usize = 3;
/// While a hub has a bulk backlog, a reply is followed up only if at most this many references remain.
pub(super) const MAX_BACKLOG_REFERENCE_COUNT: usize = 8;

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
    /// The clients that are being asked for all that is missing, in turn, each with its cursor.
    client_sweeps: VecDeque<(ConnectionId, u64)>,
    /// Like `budget`, for `client_sweeps`.
    sweep_budget: f64,
    last_tick_time: Time,
    last_round_time: Time,
    /// The entries, with their levels, that the running round took from the queues.
    round: Vec<(usize, Reference)>,
    /// Rotates the nodes that are asked.
    rotation: usize,
    /// Rotates the peer that is asked beside the bulk source.
    bulk_rotation: usize,

    /// Whether a scoped leaf is fetching a closure, which includes what its deferred artifacts lack.
    pub is_suspended: bool,
    /// Whether a hub's peers have announced bulk batches that it lacks. The ring may not have started to deliver them.
    pub has_bulk_backlog: bool,
}

/// Who is asked for the references that a job found absent.
#[derive(Debug)]
pub(crate) enum FetchTarget {
    /// The senders, and the next nodes in the rotation.
    Rotation,
    /// A client, whose sweep of the whole deferred set then waits for its next turn.
    ClientSweep(ConnectionId),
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

/// Returns the references of the entries that lack the fewest first, and among those, of the newest first.
/// A chunk list that lacks over [`MAX_BACKLOG_REFERENCE_COUNT`] contributes one.
fn collect_smallest_first(entries: &[&AbsentReferences]) -> Vec<Reference> {
    let mut entries = entries.to_vec();
    entries.sort_by_key(|entry| (entry.references.len(), Reverse(entry.deferred.sequence)));
    let references = entries.iter().flat_map(|entry| {
        let is_large_file = entry.deferred.reference.kind == Kind::ChunkList
            && entry.references.len() > MAX_BACKLOG_REFERENCE_COUNT;
        let count = if is_large_file { 1 } else { usize::MAX };
        entry.references.iter().copied().take(count)
    });
    let mut seen = BTreeSet::new();
    Vec::from_iter(references.filter(|&reference| seen.insert(reference)))
}

impl MissingArtifactFetcher {
    /// Queues the artifacts that were deferred since the last tick, and refills the budget.
    pub(super) fn tick(&mut self, replica: &mut Replica) {
        self.queue_new_deferred(replica);
        let divisor = if replica.is_hub() {
            1
        } else {
            LEAF_RATE_DIVISOR
        };
        let rate = replica.tuning.fetch_rate as f64 / divisor as f64;
        let elapsed = replica.get_age(self.last_tick_time).as_secs_f64();
        for budget in [&mut self.budget, &mut self.sweep_budget] {
            *budget = (*budget + rate * elapsed).min(rate.max(PAGE_SIZE as f64));
        }
        self.last_tick_time = replica.now;
    }

    fn get_level_delay(&self, replica: &Replica, level: usize) -> Duration {
        let base = if replica.is_hub() {
            HUB_FIRST_DELAY
        } else {
            LEAF_FIRST_DELAY
        };
        let exponent = if level == LEVEL_COUNT - 1 {
            u32::MAX
        } else {
            level as u32
        };
        compute_backoff(base, exponent, replica.tuning.max_fetch_interval)
    }

    fn queue_attempt(&mut self, replica: &mut Replica, level: usize, reference: Reference) {
        let level = level.min(LEVEL_COUNT - 1);
        let due_time = replica.now + self.get_level_delay(replica, level);
        self.queues[level].push_back((due_time, reference));
    }

    fn queue_new_deferred(&mut self, replica: &mut Replica) {
        for deferred in replica
            .store
            .list_deferred(self.last_sequence, 32 * PAGE_SIZE)
        {
            let sequence = deferred.sequence;
            self.last_sequence = sequence;
            let range = self.sender_ranges.entry(deferred.arrival.sender.clone());
            range.or_insert((sequence, sequence)).1 = sequence;
            self.queue_attempt(replica, 0, deferred.reference);
        }
        if self.queues.iter().all(VecDeque::is_empty) && self.round.is_empty() {
            self.sender_ranges.clear();
        }
    }

    /// Whether what is missing is probably in flight, so that a request would only duplicate it.
    fn is_receiving_backlog(&self, replica: &Replica) -> bool {
        replica.get_state() == NodeState::Recovering
            || self.has_bulk_backlog
            || replica.has_recent_bulk_data(BULK_IDLE_TIMEOUT)
    }

    /// Returns the bulk connection of a peer that is delivering this hub's backlog, if there is one.
    fn find_bulk_source(&self, replica: &Replica) -> Option<ConnectionId> {
        let sources = replica.connections.iter().filter(|(_, connection)| {
            self.has_bulk_backlog
                && connection.role == Role::Peer
                && connection.lane == Lane::Bulk
                && replica.get_age(connection.last_data_time) < MAX_POSTPONEMENT
        });
        let source = sources.max_by_key(|(_, connection)| connection.last_data_time);
        source.map(|(&id, _)| id)
    }

    /// Whether a request on `id` probably repeats this hub's bulk backlog, and so must stay small.
    pub(super) fn repeats_backlog(&self, replica: &Replica, id: ConnectionId) -> bool {
        self.has_bulk_backlog
            && (replica.connections.get(&id)).is_some_and(|connection| {
                connection.role == Role::Peer && connection.lane == Lane::Bulk
            })
    }

    pub(super) fn begin_round(&mut self, replica: &mut Replica) {
        // Unrelated bulk traffic may postpone healing, but not indefinitely.
        let is_overdue = replica.get_age(self.last_round_time) >= MAX_POSTPONEMENT;
        if self.is_suspended
            || !self.round.is_empty()
            || self.budget <= 0.0
            || (self.is_receiving_backlog(replica) && !is_overdue)
        {
            return;
        }
        self.last_round_time = replica.now;
        let entry_limit = PAGE_SIZE.min(self.budget.ceil() as usize);
        let mut entries = Vec::new();
        // Levels take turns, so that neither new nor old entries starve. Entries that closed are dropped.
        for _ in 0..8 * PAGE_SIZE {
            let mut has_due_entry = false;
            for (level, queue) in self.queues.iter_mut().enumerate() {
                if entries.len() < entry_limit
                    && let Some((_, reference)) =
                        queue.pop_front_if(|(due_time, _)| *due_time <= replica.now)
                {
                    has_due_entry = true;
                    match replica.store.get_deferred(reference) {
                        Some(deferred) => {
                            entries.push(deferred);
                            self.round.push((level, reference));
                        }
                        None => {
                            replica.shared.lock_attempts().remove(&reference);
                        }
                    }
                }
            }
            if !has_due_entry {
                break;
            }
        }
        if !entries.is_empty() {
            self.spawn_search(replica, FetchTarget::Rotation, entries);
        }
    }

    fn spawn_search(
        &mut self,
        replica: &mut Replica,
        target: FetchTarget,
        entries: Vec<Arc<Deferred>>,
    ) {
        let rotation = self.rotation;
        replica.spawn_job(move |store| Output::AbsentFound {
            target,
            entries: find_absent(store, entries, rotation),
        });
    }

    pub(super) fn request_absent(
        &mut self,
        replica: &mut Replica,
        target: FetchTarget,
        entries: Vec<AbsentReferences>,
    ) {
        // Scanning a long list costs time even if little of it is requested.
        let scan_cost = entries
            .iter()
            .map(|entry| 1 + entry.absent_count / 16)
            .sum::<usize>() as f64
            / 2.0;
        match target {
            FetchTarget::Rotation => {
                self.budget -= scan_cost;
                self.finish_round(replica, &entries);
            }
            FetchTarget::ClientSweep(id) => {
                let references = collect_references(&entries);
                self.sweep_budget -= scan_cost.max(references.len() as f64);
                if let Some(last) = entries.last() {
                    self.client_sweeps.push_back((id, last.deferred.sequence));
                }
                if !references.is_empty() {
                    let deferred = entries
                        .iter()
                        .map(|entry| entry.deferred.reference)
                        .collect();
                    replica.fetch(
                        id,
                        references,
                        FetchPurpose::MissingArtifacts {
                            deferred,
                            sweep_cursor: None,
                        },
                    );
                }
            }
            FetchTarget::Connection { id, sweep_cursor } => {
                self.budget -= scan_cost;
                // The job may have left out the end of the page.
                let sweep_cursor =
                    sweep_cursor.and(entries.last().map(|entry| entry.deferred.sequence));
                let entries: Vec<_> = entries
                    .iter()
                    .filter(|entry| !entry.references.is_empty())
                    .collect();
                if entries.is_empty() {
                    self.continue_missing_fetches(replica, id, &[], sweep_cursor, false);
                } else if let Some(name) =
                    self.request_missing_artifacts(replica, id, &entries, sweep_cursor)
                {
                    self.record_attempts(replica, &entries, vec![name]);
                }
            }
        }
    }

    fn finish_round(&mut self, replica: &mut Replica, entries: &[AbsentReferences]) {
        let lacking: Vec<_> = entries
            .iter()
            .filter(|entry| !entry.references.is_empty())
            .collect();
        if !lacking.is_empty() {
            let reference_count = collect_references(lacking.iter().copied()).len();
            let fan_out = (self.budget as usize / (4 * reference_count)).clamp(1, MAX_FAN_OUT);
            let mut targets = self.choose_targets(replica, fan_out);
            // What is missing is then probably large and on its way. A copy from each peer would block every small lane.
            let bulk_source = self.find_bulk_source(replica);
            let may_ask = |role: &Role| bulk_source.is_none() || *role != Role::Peer;
            targets.retain(|id| may_ask(&replica.connections[id].role));
            if let Some(source) = bulk_source {
                targets.extend(self.choose_bulk_targets(replica, source, &lacking));
            }
            let mut asked: Vec<_> = targets
                .iter()
                .filter_map(|&id| self.request_missing_artifacts(replica, id, &lacking, None))
                .collect();
            let senders: BTreeSet<&str> = lacking
                .iter()
                .map(|entry| &*entry.deferred.arrival.sender)
                .collect();
            for id in self.list_fetch_targets(replica, may_ask) {
                let name = replica.connections[&id].name.clone();
                if senders.contains(&*name) && !targets.contains(&id) {
                    let mut own = lacking.clone();
                    own.retain(|entry| entry.deferred.arrival.sender == name);
                    asked.extend(self.request_missing_artifacts(replica, id, &own, None));
                }
            }
            self.record_attempts(replica, &lacking, asked);
        }
        for (index, (level, reference)) in std::mem::take(&mut self.round).into_iter().enumerate() {
            if index < entries.len() {
                self.queue_attempt(replica, level + 1, reference);
            } else {
                self.queues[level].push_front((replica.now, reference));
            }
        }
    }

    /// Returns `source`, whose reply waits behind its batches, and the bulk connection of one other peer. That is the
    /// sender of the newest of `entries` if possible, and else the next in the rotation.
    fn choose_bulk_targets(
        &mut self,
        replica: &Replica,
        source: ConnectionId,
        entries: &[&AbsentReferences],
    ) -> Vec<ConnectionId> {
        let has_capacity =
            |id: &ConnectionId| replica.connections[id].fetches.len() < MAX_TIMED_FETCH_COUNT;
        let mut ids = replica.list_connections(|role| *role == Role::Peer);
        ids.retain(|id| {
            *id != source && replica.connections[id].lane == Lane::Bulk && has_capacity(id)
        });
        let newest = entries.iter().max_by_key(|entry| entry.deferred.sequence);
        let sender = ids.iter().find(|id| {
            newest
                .is_some_and(|entry| entry.deferred.arrival.sender == replica.connections[id].name)
        });
        self.bulk_rotation += 1;
        let other = sender.or_else(|| ids.get(self.bulk_rotation.checked_rem(ids.len())?));
        Vec::from_iter(
            [source]
                .into_iter()
                .filter(has_capacity)
                .chain(other.copied()),
        )
    }

    /// Returns the name of the node that was asked.
    fn request_missing_artifacts(
        &mut self,
        replica: &mut Replica,
        id: ConnectionId,
        entries: &[&AbsentReferences],
        sweep_cursor: Option<u64>,
    ) -> Option<String> {
        let references = match self.repeats_backlog(replica, id) {
            true => collect_smallest_first(entries),
            false => collect_references(entries.iter().copied()),
        };
        self.budget -= references.len() as f64;
        let deferred = entries
            .iter()
            .map(|entry| entry.deferred.reference)
            .collect();
        let is_sent = replica.fetch(
            id,
            references,
            FetchPurpose::MissingArtifacts {
                deferred,
                sweep_cursor,
            },
        );
        is_sent.then(|| replica.connections[&id].name.to_string())
    }

    fn record_attempts(
        &mut self,
        replica: &mut Replica,
        entries: &[&AbsentReferences],
        asked: Vec<String>,
    ) {
        if asked.is_empty() {
            return;
        }
        let asked: Arc<[String]> = asked.into();
        let mut attempts = replica.shared.lock_attempts();
        for entry in entries {
            let record = attempts.entry(entry.deferred.reference).or_default();
            record.attempt_count = record.attempt_count.saturating_add(1);
            record.asked = asked.clone();
        }
    }

    fn list_fetch_targets(
        &self,
        replica: &Replica,
        predicate: impl Fn(&Role) -> bool,
    ) -> Vec<ConnectionId> {
        let mut ids = replica.list_connections(predicate);
        ids.retain(|&id| {
            let connection = &replica.connections[&id];
            connection.role.is_established()
                && connection.lane == Lane::Small
                && connection.fetches.len() < MAX_TIMED_FETCH_COUNT
        });
        ids
    }

    /// Returns the next `fan_out` hubs and the next `fan_out` clients in the rotation.
    pub(super) fn choose_targets(
        &mut self,
        replica: &mut Replica,
        fan_out: usize,
    ) -> Vec<ConnectionId> {
        let offset = self.rotation;
        self.rotation += fan_out;
        let hubs =
            self.list_fetch_targets(replica, |role| matches!(role, Role::Peer | Role::Upstream));
        let clients = self.list_fetch_targets(replica, |role| {
            matches!(role, Role::Client { .. }) && replica.get_state() != NodeState::Recovering
        });
        let rotate = |ids: Vec<ConnectionId>| {
            (0..fan_out.min(ids.len())).map(move |index| ids[(offset + index) % ids.len()])
        };
        rotate(hubs).chain(rotate(clients)).collect()
    }

    /// Asks a node that has just connected for what is missing, without waiting for any backoff.
    pub(super) fn begin_sweep(&mut self, replica: &mut Replica, id: ConnectionId) {
        self.queue_new_deferred(replica);
        let Some(connection) = replica.connections.get(&id) else {
            return;
        };
        let needs_more_pages =
            self.budget <= 0.0 || replica.store.get_status().deferred_count > PAGE_SIZE as u64;
        if connection.is_small_client() && needs_more_pages {
            self.client_sweeps.push_back((id, 0));
        }
        match self.sender_ranges.get(&connection.name) {
            _ if replica.get_state() == NodeState::Recovering || replica.is_scoped() => {}
            // A hub sends its streams next, so only a client is asked for everything that it left incomplete.
            Some(&(first, _)) if connection.is_small_client() => {
                self.sweep_page(replica, id, first - 1)
            }
            _ if self.budget > 0.0 => self.sweep_page(replica, id, 0),
            _ => {}
        }
    }

    /// Gives the next client in `client_sweeps` its turn.
    pub(super) fn advance_client_sweeps(&mut self, replica: &mut Replica) {
        self.client_sweeps
            .retain(|&(id, _)| replica.is_established(id));
        let has_capacity = |(id, _): &(ConnectionId, u64)| {
            replica.connections[id].fetches.len() < MAX_TIMED_FETCH_COUNT
        };
        if self.sweep_budget > 0.0
            && let Some(index) = self.client_sweeps.iter().position(has_capacity)
            && let Some((id, cursor)) = self.client_sweeps.remove(index)
        {
            let entries = replica.store.list_deferred(cursor, PAGE_SIZE);
            self.spawn_search(replica, FetchTarget::ClientSweep(id), entries);
        }
    }

    fn sweep_page(&mut self, replica: &mut Replica, id: ConnectionId, cursor: u64) {
        let entries = replica.store.list_deferred(cursor, PAGE_SIZE);
        if !entries.is_empty() {
            self.spawn_search(
                replica,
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
        replica: &mut Replica,
        id: ConnectionId,
        deferred: &[Reference],
        sweep_cursor: Option<u64>,
        has_progress: bool,
    ) {
        let Some(connection) = replica.connections.get(&id) else {
            return;
        };
        let sender_end = match self.sender_ranges.get(&connection.name) {
            Some(&(_, last)) if connection.is_small_client() => last,
            _ => 0,
        };
        if let Some(cursor) = sweep_cursor
            && (has_progress || cursor < sender_end)
        {
            self.sweep_page(replica, id, cursor);
        }
        if has_progress && !self.is_receiving_backlog(replica) {
            let entries = deferred
                .iter()
                .filter_map(|&reference| replica.store.get_deferred(reference))
                .collect();
            self.spawn_search(
                replica,
                FetchTarget::Connection {
                    id,
                    sweep_cursor: None,
                },
                entries,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Access;
    use crate::replica::fixture::{
        add_connection, advance_clock, append_deferred_manifest, create_hub_replica, flush,
        run_jobs,
    };

    #[test]
    fn a_hub_with_a_bulk_backlog_also_asks_a_peer_whose_connection_is_idle() {
        for sender in ["hub-b", "hub-d", "writer"] {
            let (mut replica, mut fetcher) =
                (create_hub_replica(), MissingArtifactFetcher::default());
            append_deferred_manifest(&mut replica, 0, sender);
            flush(&mut replica);
            let ids = ["hub-b", "hub-c", "hub-d"].map(|name| {
                let id = add_connection(&mut replica, name, Role::Peer);
                replica.connections.get_mut(&id).unwrap().lane = Lane::Bulk;
                id
            });
            advance_clock(&mut replica, Duration::from_secs(1));
            replica.connections.get_mut(&ids[0]).unwrap().last_data_time = replica.now;
            (fetcher.has_bulk_backlog, fetcher.budget) = (true, 1000.0);
            let entries = find_absent(&replica.store, replica.store.list_deferred(0, 1), 0);
            for _ in 0..2 {
                fetcher.finish_round(&mut replica, &entries);
            }
            let expected_counts = if sender == "hub-d" {
                [2, 0, 2]
            } else {
                [2, 1, 1]
            };
            assert_eq!(
                ids.map(|id| replica.connections[&id].fetches.len()),
                expected_counts,
                "{sender}"
            );
        }
    }

    #[test]
    fn a_new_client_is_asked_for_everything_at_the_fetch_rate() {
        let (mut replica, mut fetcher) = (create_hub_replica(), MissingArtifactFetcher::default());
        let mut unrequested: BTreeSet<_> = (0..4000)
            .map(|index| append_deferred_manifest(&mut replica, index, "sender"))
            .collect();
        flush(&mut replica);
        let role = Role::Client {
            access: Access::Write,
            token: None,
        };
        let id = add_connection(&mut replica, "other", role);
        add_connection(&mut replica, "sender", Role::Dialing);
        assert_eq!(fetcher.list_fetch_targets(&replica, |_| true), [id]);
        fetcher.begin_sweep(&mut replica, id);
        while !unrequested.is_empty() {
            assert!(
                replica.now < Duration::from_secs(3),
                "{} remain",
                unrequested.len()
            );
            advance_clock(&mut replica, Duration::from_millis(50));
            fetcher.tick(&mut replica);
            fetcher.advance_client_sweeps(&mut replica);
            for output in run_jobs(&mut replica) {
                if let Output::AbsentFound { target, entries } = output {
                    fetcher.request_absent(&mut replica, target, entries);
                }
            }
            let fetches = std::mem::take(&mut replica.connections.get_mut(&id).unwrap().fetches);
            for reference in fetches.values().flat_map(|fetch| &fetch.references) {
                unrequested.remove(reference);
            }
        }
        assert!(replica.now > Duration::from_millis(1800));
    }
}
