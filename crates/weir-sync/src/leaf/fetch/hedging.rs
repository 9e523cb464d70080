//! Fetching from other hubs what the leaf's own is slow to send, cannot read or lacks.
//!
//! The leaf stays with its hub for everything else, so a hedge costs a handshake and moves no load for
//! longer than the fetch. A round asks each other hub once, and ends as soon as nothing is outstanding.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_format::{Lane, PerLane};

use crate::replica::{Replica, compute_backoff};
use crate::{ConnectionId, Endpoint, ErrorCode, HubAddress, SyncError, Time};

/// A fetch is slow after this many times the usual latency, and at least after the minimum.
const LATENCY_FACTOR: u32 = 4;
const MIN_AWAITED_TIMEOUT: Duration = Duration::from_millis(50);
const MIN_LARGE_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_BACKGROUND_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a hub may answer "not found" first. Replication usually takes less than two attempts.
const MAX_AWAITED_MISS_COUNT: u32 = 2;
const MAX_BACKGROUND_MISS_COUNT: u32 = 6;
/// A paused hub never answers, so the next one is dialed after this time.
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a round waits for its last handshakes.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The first and the longest pause after a round in which no hub helped.
const ROUND_PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(16));
/// How long the connections stay open after a round, for the next one.
const CONNECTION_RETENTION: Duration = Duration::from_secs(10);

/// How the leaf's fetches stand.
pub(super) struct FetchProgress {
    /// Whether any artifact is needed.
    pub is_outstanding: bool,
    /// Whether a fetch has been sent whose reply is not verified yet.
    pub is_in_flight: bool,
    /// Whether a request is waiting.
    pub is_awaited: bool,
    /// Whether this is a clone or a long jump, whose replies take long and are costly to repeat.
    pub is_large: bool,
    /// The most times that the current source has not found one artifact.
    pub miss_count: u32,
}

enum State {
    /// Fetches go to the leaf's hub.
    OwnHub,
    Round(Round),
}

struct Round {
    /// The hub that gets the fetches. Until the first handshake, that is still the leaf's own.
    source: Option<ConnectionId>,
    undialed: VecDeque<HubAddress>,
    /// The connections that have been dialed, and not yet asked.
    dialed: Vec<ConnectionId>,
    last_dial_time: Time,
}

pub(super) struct Hedging {
    state: State,
    connections: BTreeMap<HubAddress, ConnectionId>,
    /// The source at the end of the last round that succeeded. It is asked first.
    last_useful: Option<ConnectionId>,
    close_time: Time,
    next_round_time: Time,
    failed_round_count: u32,
    /// When the source last answered, or last had nothing to answer.
    progress_time: Time,
    /// A moving average of the time between a fetch, or the previous reply, and a reply.
    latency: Duration,
}

impl Hedging {
    pub(super) fn new(now: Time) -> Self {
        Self {
            state: State::OwnHub,
            connections: BTreeMap::new(),
            last_useful: None,
            close_time: now,
            next_round_time: now,
            failed_round_count: 0,
            progress_time: now,
            latency: Duration::ZERO,
        }
    }

    /// Returns the connection on which to fetch in each lane, given those to the leaf's hub.
    pub(super) fn get_connections(
        &self,
        own: PerLane<Option<ConnectionId>>,
    ) -> PerLane<Option<ConnectionId>> {
        match self.state {
            State::Round(Round {
                source: source @ Some(_),
                ..
            }) => [source; 2],
            _ => own,
        }
    }

    /// Ends the pause between rounds, because something new is awaited.
    pub(super) fn allow_round(&mut self, now: Time) {
        self.next_round_time = now;
        self.failed_round_count = 0;
    }

    pub(super) fn record_reply(&mut self, now: Time) {
        self.latency = (self.latency * 3 + now.saturating_sub(self.progress_time)) / 4;
        self.progress_time = now;
    }

    /// Returns whether the source has changed, so that the fetches in flight must be sent again. Call it
    /// before each sending.
    pub(super) fn update(
        &mut self,
        replica: &mut Replica,
        own: PerLane<Option<ConnectionId>>,
        other_hubs: impl Iterator<Item = HubAddress>,
        progress: &FetchProgress,
    ) -> bool {
        let sources = self.get_connections(own);
        // Without a dial in the budget, a request waits as long as a fetch in the background.
        let is_urgent = progress.is_awaited && replica.dial_budget.has_dial(replica.now);
        let min_timeout = if is_urgent && progress.is_large {
            MIN_LARGE_TIMEOUT
        } else if is_urgent {
            MIN_AWAITED_TIMEOUT
        } else {
            MIN_BACKGROUND_TIMEOUT
        };
        let timeout = (self.latency * LATENCY_FACTOR).clamp(min_timeout, MAX_TIMEOUT);
        let source = sources[Lane::Small];
        if let State::Round(round) = &self.state
            && source.is_some_and(|id| replica.is_hub_busy(id))
            && round.dialed.iter().any(|&id| replica.is_hub_busy(id))
        {
            replica.record_busy_cluster();
        }
        // Another busy hub would only repeat the work.
        let is_futile = source.is_some_and(|id| replica.is_dial_futile(id));
        let is_slow =
            self.check_timeout(replica, sources, timeout, progress.is_in_flight) && !is_futile;
        let max_miss_count = if is_urgent {
            MAX_AWAITED_MISS_COUNT
        } else {
            MAX_BACKGROUND_MISS_COUNT
        };
        match &mut self.state {
            State::OwnHub
                if (is_slow || progress.miss_count >= max_miss_count)
                    && replica.now >= self.next_round_time =>
            {
                replica.dial_budget.charge_dial(replica.now);
                let mut hubs: Vec<_> = other_hubs.collect();
                hubs.sort_by_key(|hub| {
                    self.last_useful.is_none()
                        || self.connections.get(hub) != self.last_useful.as_ref()
                });
                self.state = State::Round(Round {
                    source: None,
                    undialed: hubs.into(),
                    dialed: Vec::new(),
                    last_dial_time: replica.now,
                });
            }
            State::OwnHub => {
                if replica.now >= self.close_time {
                    for id in std::mem::take(&mut self.connections).into_values() {
                        replica.close(
                            id,
                            SyncError::new(ErrorCode::Unavailable, "the fetches have ended"),
                        );
                    }
                }
                return false;
            }
            State::Round(round) if !progress.is_outstanding => {
                self.last_useful = round.source.or(self.last_useful);
                self.failed_round_count = 0;
                return self.end_round(replica.now);
            }
            State::Round(round) => match round.source {
                Some(id) if !replica.is_established(id) => {
                    round.source = None;
                    replica.wake_at(replica.now);
                    return true;
                }
                None if is_futile && progress.miss_count == 0 => {
                    self.end_round(replica.now);
                    // Only a new handshake tells whether a hub is still busy.
                    self.close_time = replica.now;
                    return false;
                }
                Some(_) if !is_slow && progress.miss_count == 0 => return false,
                _ => {}
            },
        }
        let has_changed = self.advance_round(replica);
        if has_changed {
            self.progress_time = replica.now;
            if is_slow {
                // This doubles the timeout, in case the leaf's link or every hub is slow.
                self.latency = timeout * 2 / LATENCY_FACTOR;
            }
        }
        has_changed
    }

    /// Returns whether `sources` have left fetches unanswered for `timeout`.
    fn check_timeout(
        &mut self,
        replica: &mut Replica,
        sources: PerLane<Option<ConnectionId>>,
        timeout: Duration,
        is_in_flight: bool,
    ) -> bool {
        let connections = sources
            .iter()
            .flatten()
            .filter_map(|id| replica.connections.get(id));
        let busy = connections.filter(|connection| !connection.fetches.is_empty());
        let Some(data_time) = busy.map(|connection| connection.last_data_time).max() else {
            if !is_in_flight {
                self.progress_time = replica.now;
            }
            return false;
        };
        let deadline = self.progress_time.max(data_time) + timeout;
        if deadline > replica.now {
            replica.wake_at(deadline);
        }
        deadline <= replica.now
    }

    /// Moves to the next hub that has answered, or dials one. Returns whether the source has changed.
    fn advance_round(&mut self, replica: &mut Replica) -> bool {
        let State::Round(round) = &mut self.state else {
            unreachable!("a round is running");
        };
        round
            .dialed
            .retain(|id| replica.connections.contains_key(id));
        let has_answer = round.dialed.iter().any(|&id| replica.is_established(id));
        let is_dial_due = round.dialed.is_empty()
            || (!has_answer && replica.get_age(round.last_dial_time) >= DIAL_INTERVAL);
        if is_dial_due && let Some(hub) = round.undialed.pop_front() {
            let id = match self.connections.get(&hub) {
                Some(id) if replica.connections.contains_key(id) => *id,
                _ => replica.connect(Endpoint::Hub(hub.clone()), Lane::Small),
            };
            self.connections.insert(hub, id);
            round.dialed.push(id);
            round.last_dial_time = replica.now;
            replica.wake_at(replica.now + DIAL_INTERVAL);
        }
        if let Some(index) = round
            .dialed
            .iter()
            .position(|&id| replica.is_established(id))
        {
            let id = round.dialed.remove(index);
            tracing::debug!(hub = %replica.connections[&id].name, "fetching from another hub");
            round.source = Some(id);
            return true;
        }
        if round.undialed.is_empty()
            && (round.dialed.is_empty() || replica.get_age(round.last_dial_time) >= DIAL_TIMEOUT)
        {
            self.next_round_time = replica.now
                + compute_backoff(ROUND_PAUSES.0, self.failed_round_count, ROUND_PAUSES.1);
            self.failed_round_count = self.failed_round_count.saturating_add(1);
            return self.end_round(replica.now);
        }
        false
    }

    /// Returns whether another hub was the source.
    fn end_round(&mut self, now: Time) -> bool {
        self.close_time = now + CONNECTION_RETENTION;
        matches!(
            std::mem::replace(&mut self.state, State::OwnHub),
            State::Round(Round {
                source: Some(_),
                ..
            })
        )
    }
}
