//! Checks a recorded history against each promise. Nothing here talks to weir.

mod backup;
mod content;
mod convergence;
mod coverage;
mod deferral;
mod durability;
mod failure;
mod history;
mod landing;
#[cfg(test)]
mod landing_tests;
mod mainline;
mod policy;
mod pull;
mod pusher;
mod shared_leaf;
#[cfg(test)]
mod tests;
mod token;
mod visibility;

use std::collections::{BTreeMap, HashSet};

use history::History;
use mainline::Mainline;
use serde::Serialize;

use crate::record::{Event, Expectation, Fault, Record, Time};

/// P5's limit, in milliseconds.
pub const CONVERGENCE_LIMIT: Time = 60_000;
const MAX_EXAMPLE_COUNT: usize = 6;

/// The violations of one check.
#[derive(Debug, Default, Serialize)]
pub struct Violations {
    /// How many there are.
    pub count: usize,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// The result of checking a history.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// By the name of the check, which starts with its promise.
    pub violations: BTreeMap<&'static str, Violations>,
    /// Operations, faults, and the comparisons that the checks made.
    pub counts: BTreeMap<String, u64>,
    /// From the last write or fault until every node showed the final set, if they all did.
    pub convergence_milliseconds: Option<Time>,
    /// From each heal until every full replica showed all that any node showed at the heal.
    pub heal_milliseconds: Vec<Option<Time>>,
}

impl Report {
    fn add_violation(&mut self, check: &'static str, description: String) {
        let violations = self.violations.entry(check).or_default();
        violations.count += 1;
        if violations.examples.len() < MAX_EXAMPLE_COUNT {
            violations.examples.push(description);
        }
    }

    fn add_count(&mut self, name: &str, count: usize) {
        *self.counts.entry(name.to_owned()).or_default() += count as u64;
    }
}

/// Runs every check. Events of different machines are ordered only if over `clock_error` milliseconds apart.
pub fn check_records(records: Vec<Record>, clock_error: Time) -> Report {
    let history = History::new(records, clock_error);
    let mut report = Report::default();
    let mainline = Mainline::new(&history, &mut report);
    failure::check_failures(&history, &mut report);
    check_responses(&history, &mut report);
    durability::check_durability(&history, &mut report);
    content::check_content(&history, &mainline, &mut report);
    visibility::check_visibility(&history, &mut report);
    deferral::check_deferral(&history, &mut report);
    convergence::check_convergence(&history, &mainline, &mut report);
    landing::check_landings(&history, &mainline, &mut report);
    policy::check_policy(&history, &mainline, &mut report);
    shared_leaf::check_shared_leaf(&history, &mut report);
    pull::check_pulls(&history, &mut report);
    pusher::check_pushers(&history, &mut report);
    token::check_tokens(&history, &mut report);
    backup::check_backups(&history, &mut report);
    count_operations(&history, &mut report);
    coverage::check_coverage(&history, &mut report);
    report
}

/// Requires the expected value of each response that has one.
fn check_responses(history: &History, report: &mut Report) {
    for record in &history.records {
        let Event::Response {
            node,
            expectation,
            expected,
            actual,
        } = &record.event
        else {
            continue;
        };
        report.add_count(&format!("responses.{expectation:?}"), 1);
        if actual != expected {
            let check = match expectation {
                Expectation::AcknowledgedBlob => "P1.not_served",
                Expectation::FileContent => "P2.wrong_content",
                Expectation::MergeConflict => "merge.wrong_conflict",
                Expectation::TipStaysOpen => "P6.closed_tip",
                Expectation::LandingNeedsMajority => "P6.landed_without_majority",
                Expectation::ConfirmationNeedsMajority => "P6.confirmed_without_majority",
                Expectation::PulledHead => "interface.incomplete_pull",
                Expectation::UnpushedCommit => "P5.unreported_commit",
                Expectation::ConfinedAccess => "token.not_confined",
                Expectation::GitStatus => "I14.wrong_status",
                Expectation::TreeContent => "I15.wrong_tree",
            };
            report.add_violation(
                check,
                format!("{node} at {}: {actual}, not {expected}", record.end),
            );
        }
    }
}

fn count_operations(history: &History, report: &mut Report) {
    let mut times = Vec::new();
    let mut acknowledged = HashSet::new();
    for record in &history.records {
        match &record.event {
            Event::Acknowledged { id, .. } => {
                times.push(record.end);
                acknowledged.insert(id);
            }
            Event::Widened { .. } => report.add_count("widened_scopes", 1),
            Event::Verified { .. } => report.add_count("verified_stores", 1),
            Event::Fault {
                kind: Fault::Heal | Fault::Recovery | Fault::SaveDisk,
                ..
            } => {}
            Event::Fault { kind, .. } => report.add_count(&format!("faults.{kind:?}"), 1),
            _ => {}
        }
    }
    let (Some(first), Some(last)) = (times.first(), times.last()) else {
        return report.add_violation("history.empty", "no push was acknowledged".to_owned());
    };
    report.add_count("load_seconds", ((last - first) / 1000) as usize);
    report.add_count("acknowledged_pushes", times.len());
    report.add_count("acknowledged_manifests", acknowledged.len());
    report.add_count("manifests", history.manifests.len());
    report.add_count(
        "merges",
        history
            .manifests
            .values()
            .filter(|manifest| manifest.parents.len() > 1)
            .count(),
    );
    report.add_count("nodes", history.nodes.len());
}
