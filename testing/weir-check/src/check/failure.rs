//! Faults may cost time, but need no repair: every failure is retryable, or reports the fault that caused it.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::history::{History, LOSS_SEPARATOR};
use super::{CONVERGENCE_LIMIT, Report};
use crate::landing_files::LANDING_COMMIT_REQUEST;
use crate::record::{Event, Fault, Record, Role, Time};

/// The retryable failures of one node that a busy machine explains, in one period without faults.
const MAX_UNEXPLAINED_FAILURE_COUNT: usize = 10;
/// The names under which the load records landings, confirmations of tips and other requests that only a leader answers.
const LEADER_REQUESTS: [&str; 11] = [
    "land",
    "close",
    "pull",
    "checks",
    "/v1/landings",
    "/v1/pauses",
    "a tag",
    "an allowed landing",
    "a landing of another path",
    "a landing of another branch",
    LANDING_COMMIT_REQUEST,
];

/// Requires that retryable failures stop within P5's limit of the last fault. A fault lasts until the next fault record
/// if that is a heal or a recovery, and otherwise ends at once. For a stopped hub, it lasts until the checker has read
/// its disk, since the hub is started only then. That holds for other nodes only if several hubs were stopped together: for
/// `token` commands, which need all hubs but one, for [`LEADER_REQUESTS`] if they left no majority, and for every
/// request if they left fewer than two hubs.
fn check_failures_end(history: &History, report: &mut Report) {
    let mut last_fault_time = history.records.first().map_or(0, |record| record.end);
    let mut failure_counts: BTreeMap<(Time, &String), usize> = BTreeMap::new();
    let inspections = Vec::from_iter(history.records.iter().filter_map(|record| {
        let Event::Disk { node, .. } = &record.event else {
            return None;
        };
        Some((node, record.start..=record.end + CONVERGENCE_LIMIT))
    }));
    let hub_count = (history.nodes.values())
        .filter(|node| node.role == Some(Role::Hub) && !node.is_removed)
        .count();
    let blocks_request = |start: &Time, request: &str| {
        let stopped_count = (inspections.iter())
            .filter(|(_, period)| period.start() == start)
            .count();
        let running_count = hub_count.saturating_sub(stopped_count);
        stopped_count > 1
            && (running_count < 2
                || request == "token"
                || (2 * running_count <= hub_count && LEADER_REQUESTS.contains(&request)))
    };
    let follows_inspection = |node: &String, request: &str, time: Time| {
        inspections.iter().any(|(name, period)| {
            period.contains(&time) && (*name == node || blocks_request(period.start(), request))
        })
    };
    for record in &history.records {
        match &record.event {
            Event::Fault { kind, .. } => {
                if matches!(kind, Fault::Heal | Fault::Recovery) {
                    failure_counts.retain(|&(time, _), _| time != last_fault_time);
                }
                last_fault_time = record.end;
            }
            Event::Failure {
                node,
                request,
                is_retryable: true,
                ..
            } if record.start > last_fault_time + CONVERGENCE_LIMIT
                && !follows_inspection(node, request, record.start)
                && history.nodes.get(node).is_none_or(|node| !node.is_removed) =>
            {
                *failure_counts.entry((last_fault_time, node)).or_default() += 1;
            }
            _ => {}
        }
    }
    for ((time, node), count) in failure_counts {
        if count > MAX_UNEXPLAINED_FAILURE_COUNT {
            let description = format!(
                "{node} failed {count} requests over {CONVERGENCE_LIMIT} ms after the last fault, at {time}"
            );
            report.add_violation("interface.endless_retries", description);
        }
    }
}

/// Whether the leaf `node` has lost its disk, and `error_message` names a branch that had a commit before that.
fn is_branch_older_than_disk(history: &History, node: &str, error_message: &str) -> bool {
    let is_before_loss = |record: &&Record| !matches!(&record.event, Event::Listing { node: name, .. } if name == node);
    let names_branch = |record: &Record| match &record.event {
        Event::Intent { message, .. } => message
            .split_once(' ')
            .is_some_and(|(branch, _)| error_message.contains(&format!("{branch:?} is in use"))),
        _ => false,
    };
    node.contains(LOSS_SEPARATOR)
        && history
            .records
            .iter()
            .take_while(is_before_loss)
            .any(names_branch)
}

pub(super) fn check_failures(history: &History, report: &mut Report) {
    check_failures_end(history, report);
    // The time of each node's damage, until `weir verify` passes.
    let mut unrepaired = BTreeMap::new();
    let mut damaged_nodes = HashSet::new();
    // When each node's disk stopped being full.
    let mut full_disk_ends: HashMap<&String, Time> = HashMap::new();
    for record in &history.records {
        match &record.event {
            Event::Damaged { node, .. } => {
                report.add_count("faults.Damage", 1);
                damaged_nodes.insert(node);
                unrepaired.insert(node, record.end);
            }
            Event::Verified { node }
            | Event::Fault {
                kind: Fault::EmptyDisk | Fault::OldDisk,
                node: Some(node),
            } => {
                unrepaired.remove(node);
            }
            Event::Fault {
                kind: Fault::FullDisk,
                node: Some(node),
            } => {
                full_disk_ends.insert(node, Time::MAX);
            }
            Event::Fault {
                kind: Fault::Recovery,
                node: Some(node),
            } => {
                full_disk_ends
                    .entry(node)
                    .and_modify(|end| *end = record.end.min(*end));
            }
            Event::Failure {
                node,
                request,
                code,
                message,
                is_retryable,
            } => {
                let is_expected = match code.as_str() {
                    // `weir verify` does not read the index, whose damage may be found after it has passed.
                    "damaged" => *is_retryable && damaged_nodes.contains(node),
                    // A leaf that lost its disk no longer knows its agents' branches, so they must choose new names.
                    "already_exists" => is_branch_older_than_disk(history, node, message),
                    "verification_failed" => unrepaired.contains_key(node),
                    "disk_full" => full_disk_ends
                        .get(node)
                        .is_some_and(|&end| record.start <= end),
                    _ => *is_retryable,
                };
                if is_expected {
                    report.add_count(&format!("expected_failures.{code}"), 1);
                } else {
                    let description =
                        format!("{node} at {}: {request}: {code}: {message}", record.end);
                    report.add_violation("interface.unexpected_failure", description);
                }
            }
            _ => {}
        }
    }
    for (node, time) in unrepaired {
        report.add_violation(
            "P2.not_repaired",
            format!("{node} did not pass `weir verify` after its damage at {time}"),
        );
    }
}
