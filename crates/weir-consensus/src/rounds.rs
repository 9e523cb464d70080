//! The two rounds of reports that give a restarted hub its lower bound while one voter is silent (I12).
//!
//! Of four or five voters, every majority has one that is neither this hub nor the silent one. A candidate enters a term
//! only once a majority has stored the one before, so this hub has voted in no term above the first round's highest plus
//! one. The reporters of the second round store that term first. They then acknowledge nothing more for a leader that
//! this hub may have followed, so their logs have every entry that can commit with an acknowledgement that it has lost.

use crate::bound::{Blocker, LowerBound, compute_bound};
use crate::message::{Message, Report, RoundProbe};
use crate::replica::{BoundState, Environment, Replica};
use crate::reports::Reports;
use crate::{Output, Time};

/// With fewer, this hub and the silent voter are a majority.
const MIN_VOTER_COUNT_FOR_ROUNDS: usize = 4;

/// The rounds of one start of a hub.
pub(crate) struct Rounds {
    /// The term that reporters must have stored: 0 in the first round.
    term: u64,
    reports: Reports,
    /// When the hub began to ask for a bound.
    start_time: Time,
}

impl Rounds {
    pub(crate) fn new(now: Time, nonce: u64) -> Self {
        Self {
            term: 0,
            reports: Reports::new(nonce),
            start_time: now,
        }
    }

    /// Asks for the reports of the current round, if a voter has answered none of the ordinary probes for a while.
    ///
    /// A removed hub counts as silent. It gets no entries, so it may never have caught up after a rollback of its own.
    pub(crate) fn send_probes(
        &self,
        environment: &Environment,
        replica: &Replica,
        ordinary_reports: &Reports,
        outputs: &mut Vec<Output>,
    ) {
        let min_probe_time = get_min_probe_time(environment);
        if !environment.membership.is_finalized
            || !environment.has_recovered
            || replica.node.get_bound() == BoundState::Reached
            || !can_take_part(environment, replica)
            || min_probe_time <= self.start_time
        {
            return;
        }
        let is_responsive = |name: &String| {
            let report = ordinary_reports.get(name);
            report.is_some_and(|report| report.probe_time >= min_probe_time)
                && environment.membership.members.contains(name)
        };
        let own_log = replica.node.summarize_log();
        let newest_log = ordinary_reports.find_newest_log(&own_log);
        let voters = &newest_log.required_reporters;
        let (responsive, silent): (Vec<_>, Vec<_>) = voters
            .values()
            .filter(|name| **name != environment.options.name)
            .partition(|name| is_responsive(name));
        // A learner would only delay the election, after which a barrier gives its bound.
        if silent.len() != 1 || !voters.contains_key(&replica.node.get_id()) {
            return;
        }
        let probe = Message::RoundProbe(RoundProbe {
            nonce: self.reports.get_nonce(),
            time: environment.now,
            epoch: own_log.epoch,
            term: self.term,
        });
        outputs.extend(
            responsive
                .into_iter()
                .map(|name| probe.clone().into_output(name)),
        );
    }

    /// Keeps `report` if it answers a probe of the current round, which is the one with `term`.
    pub(crate) fn insert_report(&mut self, name: &str, term: u64, report: Report) {
        if term == self.term {
            self.reports.insert(name, report);
        }
    }

    /// Ends the current round if it lacks at most one voter's report. The second gives the bound, and can give a lower
    /// one later.
    pub(crate) fn find_bound(
        &mut self,
        environment: &Environment,
        own_report: &Report,
    ) -> Option<LowerBound> {
        let Environment {
            options,
            membership,
            has_recovered,
            ..
        } = environment;
        let compute = |waived_voter| {
            compute_bound(
                &options.name,
                own_report,
                &self.reports,
                membership,
                *has_recovered,
                waived_voter,
            )
        };
        let result = compute(None);
        let bound = match &result {
            Ok(bound) => *bound,
            Err(Blocker::AwaitedHubs(names)) if names.len() == 1 => compute(names.first()).ok()?,
            Err(_) => return None,
        };
        // Each complete set of reports gives a bound by itself, so none outlives its set.
        self.reports.ignore_probes_until(environment.now);
        if self.term == 0 {
            self.term = bound.term + 1;
            return None;
        }
        Some(bound)
    }
}

fn get_min_probe_time(environment: &Environment) -> Time {
    let timeout = environment.options.tuning.get_contact_timeout();
    environment.now.saturating_sub(timeout)
}

/// Whether the hub asks or answers in rounds. One that has a leader does not, since a barrier will give the bound.
pub(crate) fn can_take_part(environment: &Environment, replica: &Replica) -> bool {
    replica.get_leader(environment).is_none()
        && environment
            .membership
            .members
            .contains(&environment.options.name)
        && replica.node.get_min_voter_count() >= MIN_VOTER_COUNT_FOR_ROUNDS
}
