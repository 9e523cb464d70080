//! Faults may cost time, but need no repair: every failure is retryable, or reports the fault that caused it.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Report;
use super::history::History;
use crate::record::{Event, Fault, Time};

pub fn check_failures(history: &History, report: &mut Report) {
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
