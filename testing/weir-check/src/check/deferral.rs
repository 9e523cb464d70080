//! P4 under load: a hub reports exactly what a deferred manifest lacks. The convergence check covers the
//! final lists of every node.

use std::collections::HashMap;

use super::Report;
use super::history::History;
use crate::record::{Event, Id, Missing, Time};

pub(super) fn check_deferral(history: &History, report: &mut Report) {
    report.add_count("incomplete_manifests", history.withheld.len());
    // One client sends and queries a chain, so its records are in program order.
    let mut holders: HashMap<Id, (Time, &Vec<String>)> = HashMap::new();
    let mut parent_blobs = HashMap::new();
    for record in &history.records {
        match &record.event {
            Event::Acknowledged { id, hubs, .. } | Event::Supplied { id, hubs }
                if hubs.len() == 2 =>
            {
                holders.insert(*id, (record.end, hubs));
            }
            Event::Supplying {
                id,
                blob: Some(blob),
            } => {
                parent_blobs.insert(id, blob);
            }
            Event::MissingList { node, id, missing } => {
                report.add_count("missing_lists", 1);
                let holds = |id| {
                    holders
                        .get(id)
                        .is_some_and(|(time, hubs)| *time <= record.start && hubs.contains(node))
                };
                let description = format!("{node} at {}: {id} lacks {missing:?}", record.start);
                let Some(missing) = missing else {
                    if holds(id) {
                        report.add_violation("P4.not_listed", description);
                    }
                    continue;
                };
                let unsent = history.get_unsent(*id, record.end);
                if !holds(id) {
                    // Part of the chain may be in transit, and then hides what it references.
                    continue;
                }
                report.add_count("exact_missing_lists", 1);
                let withheld = history.withheld.get(id).into_iter().flatten();
                let unconfirmed = withheld.filter(|reference| !holds(&reference.id));
                // A hub that has fetched a supplied parent by id lacks the parent's blob instead.
                let get_possible = |reference: &Missing| match parent_blobs.get(&reference.id) {
                    Some(&blob) if !missing.contains(reference) => blob.clone(),
                    _ => reference.clone(),
                };
                let possible = unconfirmed.map(get_possible).collect();
                if !unsent.is_subset(missing) || !missing.is_subset(&possible) {
                    let description =
                        format!("{description}; expected from {unsent:?} to {possible:?}");
                    report.add_violation("P4.wrong_missing_list", description);
                }
            }
            _ => {}
        }
    }
}
