//! Exchanges probes and reports, and acts on the reports: obtains a lower bound, or forms or abandons a group.

use std::collections::BTreeSet;

use weir_store::StoreError;

use super::Consensus;
use crate::bound::{Blocker, LowerBound, compute_bound, find_entry_blocker, find_lower_position};
use crate::formation::{find_abandonment_reason, find_blocker, plan_group};
use crate::joiner::NO_EPOCH;
use crate::message::{Message, Probe, ProbePurpose, Report};
use crate::replica::{BoundState, Environment, replace_other_voter};
use crate::rounds::can_take_part;
use crate::{Host, Output};

const PROBE_TICK_COUNT: u32 = 4;
/// A report describes its sender for this long. For a lower bound it stays valid.
const REPORT_LIFETIME_TICK_COUNT: u32 = 160;

impl Consensus {
    /// The log file stays until the next group's log replaces it.
    pub(super) fn abandon_group(&mut self, reason: &str) {
        let replica = self
            .replica
            .take()
            .expect("only a hub with a log abandons it");
        let epoch = replica.node.get_epoch();
        self.joiner
            .abandon_log(replica.node.get_log(), &mut self.reports);
        replica.abandon_group(&mut self.outputs);
        self.outputs.push(Output::make_warning(format!(
            "discarding the tip log of epoch {epoch}: {reason}"
        )));
        self.blocker = None;
    }

    fn get_coordinator(&self) -> Option<&String> {
        self.environment.membership.members.first()
    }

    fn can_consent(&self, coordinator: &String) -> bool {
        let min_epoch = self.environment.membership.min_epoch;
        self.replica.is_none()
            && min_epoch > NO_EPOCH
            && self.environment.is_serving
            && self.get_coordinator() == Some(coordinator)
            && self.reports.list_logs().all(|log| log.epoch < min_epoch)
    }

    pub(super) fn make_report(&self, host: &dyn Host, has_consent: bool) -> Report {
        let log = self
            .replica
            .as_ref()
            .map(|replica| replica.node.summarize_log());
        self.joiner.make_report(host, log, has_consent)
    }

    pub(super) fn answer_probes(&mut self, host: &dyn Host) {
        for (sender, probe) in std::mem::take(&mut self.unanswered_probes) {
            let has_consent = probe.purpose == ProbePurpose::FormGroup
                && self.can_consent(&sender)
                && self
                    .joiner
                    .prepare_consent(&self.environment, &mut self.reports, probe.nonce);
            let report = Report {
                probe_nonce: probe.nonce,
                probe_time: probe.time,
                ..self.make_report(host, has_consent)
            };
            self.outputs
                .push(Message::Report(Box::new(report)).into_output(&sender));
            if let (Some(replica), ProbePurpose::ObtainBound { epoch }) =
                (&mut self.replica, probe.purpose)
                && epoch == replica.node.get_epoch()
            {
                replica.request_barrier(&sender, probe.nonce);
            }
        }
    }

    /// A probe whose term is not yet durable gets no answer. Its sender repeats it.
    pub(super) fn answer_round_probes(&mut self, host: &dyn Host) {
        for (sender, probe) in std::mem::take(&mut self.unanswered_round_probes) {
            let Some(replica) = self.replica.as_mut().filter(|replica| {
                replica.node.get_epoch() == probe.epoch && can_take_part(&self.environment, replica)
            }) else {
                continue;
            };
            replica.node.raise_term(probe.term);
            if replica.durable_term >= Some(probe.term) {
                let report = Box::new(Report {
                    probe_nonce: probe.nonce,
                    probe_time: probe.time,
                    ..self.make_report(host, false)
                });
                let term = probe.term;
                self.outputs
                    .push(Message::RoundReport { term, report }.into_output(&sender));
            }
        }
    }

    pub(super) fn send_probes(&mut self) {
        let environment = &self.environment;
        let name = &environment.options.name;
        self.probe_time =
            environment.now + environment.options.tuning.tick_interval * PROBE_TICK_COUNT;
        let mut targets: BTreeSet<String> = environment.membership.list_peers().cloned().collect();
        let purpose = match &self.replica {
            Some(replica) if replica.node.get_bound() != BoundState::Reached => {
                let own_log = replica.node.summarize_log();
                for log in self.reports.list_logs().chain([&own_log]) {
                    targets.extend(log.required_reporters.values().cloned());
                }
                ProbePurpose::ObtainBound {
                    epoch: own_log.epoch,
                }
            }
            None if self.can_consent(name) => ProbePurpose::FormGroup,
            _ => ProbePurpose::Discover,
        };
        if let Some(replica) = &self.replica {
            targets.retain(|target| replica.needs_report(environment, target));
        }
        targets.remove(name);
        let probe = Probe {
            nonce: self.reports.get_nonce(),
            time: environment.now,
            purpose,
        };
        for target in targets.difference(&environment.membership.revoked) {
            self.outputs.push(Message::Probe(probe).into_output(target));
        }
        if let (Some(rounds), Some(replica)) = (&self.rounds, &self.replica) {
            rounds.send_probes(environment, replica, &self.reports, &mut self.outputs);
        }
    }

    pub(super) fn evaluate_reports(&mut self, host: &dyn Host) -> Result<(), StoreError> {
        let lifetime = self.environment.options.tuning.tick_interval * REPORT_LIFETIME_TICK_COUNT;
        let expiry_time = self.environment.now.saturating_sub(lifetime);
        let Some(replica) = &self.replica else {
            self.reports.remove_older(expiry_time);
            return self.form_group(host);
        };
        if replica.node.get_bound() == BoundState::Reached {
            self.blocker = None;
            self.reports
                .remove_older(expiry_time.max(replica.configuration_time));
            if let Some(state) =
                replace_other_voter(&replica.node, &self.reports, &self.environment.membership)
            {
                self.start_leader(replica.node.get_epoch(), state);
            }
        } else {
            self.obtain_bound(host);
        }
        if let Some(replica) = &self.replica
            && replica.get_leader(&self.environment).is_none()
            && let Some(reason) = find_abandonment_reason(
                &self.environment.options.name,
                self.joiner.get_raft_id(),
                &replica.node.summarize_log(),
                host.get_stored_position(),
                &self.reports,
                &self.environment.membership,
            )
        {
            self.abandon_group(&reason);
        }
        Ok(())
    }

    fn obtain_bound(&mut self, host: &dyn Host) {
        let own_report = self.make_report(host, false);
        if let (Some(rounds), Some(replica)) = (&mut self.rounds, &mut self.replica)
            && can_take_part(&self.environment, replica)
            && let Some(bound) = rounds.find_bound(&self.environment, &own_report)
        {
            replica.node.adopt_bound(bound);
        }
        let result = compute_bound(
            &self.environment.options.name,
            &own_report,
            &self.reports,
            &self.environment.membership,
            self.environment.has_recovered,
            None,
        );
        self.blocker = Some(match result {
            Ok(bound) => {
                let replica = self
                    .replica
                    .as_mut()
                    .expect("only a hub with a log needs a bound");
                replica.node.adopt_bound(bound);
                if replica.node.get_bound() == BoundState::Reached {
                    self.blocker = None;
                    return;
                }
                let voters = &replica.node.get_state().configuration.voters;
                let blocker = find_entry_blocker(
                    bound.position,
                    voters,
                    &self.reports,
                    &self.environment.membership,
                );
                match find_lower_position(bound.position, voters, &own_report, &self.reports) {
                    Some(position) if blocker == Blocker::LostEntries => {
                        replica.node.adopt_bound(LowerBound { position, ..bound });
                        Blocker::AwaitedHubs(self.reports.list_holders(position))
                    }
                    _ => blocker,
                }
            }
            Err(blocker) => blocker,
        });
    }

    fn form_group(&mut self, host: &dyn Host) -> Result<(), StoreError> {
        let Environment {
            options,
            membership,
            now,
            ..
        } = &self.environment;
        let own_report = self.make_report(host, self.can_consent(&options.name));
        self.joiner.stored_epoch = own_report.stored_position.epoch;
        self.blocker = find_blocker(&options.name, &own_report, &self.reports, membership);
        let Some(plan) = plan_group(&options.name, &own_report, &self.reports, membership) else {
            return Ok(());
        };
        let mut missing_tips = BTreeSet::new();
        for (tip, holder) in plan.list_tips() {
            if !host.is_visible(tip)? {
                missing_tips.insert((tip, holder.clone()));
            }
        }
        if missing_tips.is_empty() {
            let epoch = self
                .joiner
                .generate_epoch(&self.environment, plan.known_epoch);
            self.start_leader(epoch, plan.into_state(epoch));
        } else if *now >= self.probe_time {
            for (tip, from) in missing_tips {
                let manifests = vec![tip];
                self.outputs
                    .push(Output::ManifestsMissing { from, manifests });
            }
        }
        Ok(())
    }
}
