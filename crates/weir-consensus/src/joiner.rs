//! A hub's Raft id, and what it does while it has no log: consenting to a new group, or forming one.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::formation::make_consent;
use crate::log::{Log, LogChange, LogWriter};
use crate::message::{Consent, LogSummary, Report};
use crate::replica::{BoundState, Environment};
use crate::reports::Reports;
use crate::state::{RaftId, ReplicatedState};
use crate::{Host, Output, Time};

/// The epoch of a log that holds nothing but a Raft id and, as its vote, the nonce of a coordinator.
pub(crate) const NO_EPOCH: u64 = 0;

/// The origin and durability of the Raft id.
#[derive(Clone, Copy, PartialEq)]
enum IdState {
    /// This start made it, so it has lost no vote or entry, and needs no bound.
    New,
    /// It is new, and must be stored before the hub consents to a first group. A crash would otherwise lose a voter.
    Unstored,
    /// The running flush stores it.
    Storing,
    /// An earlier start stored it, and may have voted with it.
    Loaded,
}

pub(crate) struct Joiner {
    random: ChaCha8Rng,
    raft_id: RaftId,
    id_state: IdState,
    /// What the hub keeps of the last group that it abandoned.
    abandoned: Consent,
    /// The newest epoch of a record in the hub's store, as of its last poll without a log.
    pub(crate) stored_epoch: u64,
    /// The nonce of the coordinator for which the hub took `raft_id`. One nonce forms at most one group.
    coordinator_nonce: Option<u64>,
    /// Another nonce that asks for consent, and the time of its first probe.
    pending_request: Option<(u64, Time)>,
}

impl Joiner {
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            raft_id: random.random_range(1..=RaftId::MAX),
            random,
            id_state: IdState::New,
            abandoned: Consent::default(),
            stored_epoch: NO_EPOCH,
            coordinator_nonce: None,
            pending_request: None,
        }
    }

    pub(crate) fn get_raft_id(&self) -> RaftId {
        self.raft_id
    }

    pub(crate) fn get_known_epoch(&self) -> u64 {
        self.stored_epoch.max(self.abandoned.abandoned_epoch)
    }

    /// Returns the state in which the hub starts to take part in a group.
    pub(crate) fn get_initial_bound(&self) -> BoundState {
        if self.id_state == IdState::Loaded {
            BoundState::Unknown
        } else {
            BoundState::Reached
        }
    }

    pub(crate) fn load_id(&mut self, log: &Log) {
        self.raft_id = log.raft_id;
        self.id_state = IdState::Loaded;
        if log.epoch == NO_EPOCH {
            self.coordinator_nonce = Some(log.hard_state.vote);
        }
    }

    pub(crate) fn generate_nonce(&mut self) -> u64 {
        self.random.random()
    }

    /// Returns an epoch above `known_epoch`. Its random part separates two groups that one command allowed.
    pub(crate) fn generate_epoch(&mut self, environment: &Environment, known_epoch: u64) -> u64 {
        let min_epoch = environment.membership.min_epoch.max(known_epoch + 1);
        min_epoch + self.random.random_range(0..1000)
    }

    fn renew_id(&mut self, reports: &mut Reports) {
        self.raft_id = self.random.random_range(1..=RaftId::MAX);
        self.id_state = IdState::New;
        self.coordinator_nonce = None;
        self.pending_request = None;
        *reports = Reports::new(self.generate_nonce());
    }

    pub(crate) fn abandon_log(&mut self, log: &Log, reports: &mut Reports) {
        self.abandoned = make_consent(log);
        self.renew_id(reports);
    }

    /// Takes a Raft id for the coordinator whose probes have `nonce`, and returns whether it is ready.
    /// The caller has checked that `reports` show no group to join.
    pub(crate) fn prepare_consent(
        &mut self,
        environment: &Environment,
        reports: &mut Reports,
        nonce: u64,
    ) -> bool {
        if self.coordinator_nonce != Some(nonce) {
            // The current id may be a founding voter's, and a new one would count as a lost disk in that group.
            if self.coordinator_nonce.is_some()
                && !self.check_peer_reports(environment, reports, nonce)
            {
                return false;
            }
            self.renew_id(reports);
            self.coordinator_nonce = Some(nonce);
            // The file of an abandoned log must stay until the group has formed.
            if self.abandoned.abandoned_epoch == NO_EPOCH {
                self.id_state = IdState::Unstored;
            }
        }
        matches!(self.id_state, IdState::New | IdState::Loaded)
    }

    /// Returns whether every peer has answered a probe that this hub sent after the first request with `nonce`.
    /// An earlier report may predate the group of the previous coordinator.
    fn check_peer_reports(
        &mut self,
        environment: &Environment,
        reports: &Reports,
        nonce: u64,
    ) -> bool {
        let request_time = match self.pending_request {
            Some((pending_nonce, time)) if pending_nonce == nonce => time,
            _ => environment.now,
        };
        self.pending_request = Some((nonce, request_time));
        environment.membership.list_peers().all(|peer| {
            *peer == environment.options.name
                || reports
                    .get(peer)
                    .is_some_and(|report| report.probe_time > request_time)
        })
    }

    pub(crate) fn make_report(
        &self,
        host: &dyn Host,
        log: Option<LogSummary>,
        has_consent: bool,
    ) -> Report {
        let mut report = Report {
            raft_id: self.raft_id,
            stored_position: host.get_stored_position(),
            log,
            ..Report::default()
        };
        if has_consent {
            let records = host.list_stored_records();
            let mut consent = self.abandoned.clone();
            consent.records.extend(records);
            report.consent = Some(consent);
        }
        report
    }

    pub(crate) fn start_flush(
        &mut self,
        environment: &Environment,
        writer: &mut LogWriter,
        outputs: &mut Vec<Output>,
    ) {
        if self.id_state == IdState::Unstored && writer.can_start_flush(environment.now) {
            self.id_state = IdState::Storing;
            let mut log = Log::new(NO_EPOCH, self.raft_id, ReplicatedState::default());
            log.hard_state.vote = self
                .coordinator_nonce
                .expect("an id is stored only for a consent");
            let Environment { now, options, .. } = environment;
            outputs.push(Output::Flush(writer.start_flush(
                *now,
                options,
                &log,
                LogChange::Everything,
            )));
        }
    }

    pub(crate) fn finish_flush(&mut self, is_durable: bool) {
        if self.id_state == IdState::Storing {
            self.id_state = if is_durable {
                IdState::New
            } else {
                IdState::Unstored
            };
        }
    }
}
