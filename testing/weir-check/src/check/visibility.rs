//! P3: what a node has shown, it keeps showing. Also P2 for parents and baselines.

use std::collections::{HashMap, HashSet};

use super::Report;
use super::history::{History, NodeHistory};
use crate::record::{Event, Id, Time};

/// A node's listings, replayed.
struct Replay {
    listed: HashSet<Id>,
    /// The manifests that the node shows at some time, apart from those in the last complete listing.
    unconfirmed: HashMap<Id, Time>,
}

impl Replay {
    fn new(node: &NodeHistory) -> Self {
        Self {
            listed: HashSet::new(),
            unconfirmed: node.first_shown.clone(),
        }
    }
}

pub(super) fn check_visibility(history: &History, report: &mut Report) {
    let mut replays = HashMap::new();
    for record in &history.records {
        match &record.event {
            Event::Observer { node, .. } => {
                replays.insert(node, Replay::new(&history.nodes[node]));
            }
            Event::Listing {
                node,
                is_complete,
                added,
                absent,
            } => {
                let node_history = &history.nodes[node];
                let Replay {
                    listed,
                    unconfirmed,
                } = replays
                    .entry(node)
                    .or_insert_with(|| Replay::new(node_history));
                listed.extend(added);
                if !is_complete {
                    continue;
                }
                report.add_count("complete_listings", 1);
                let mut disappeared = absent.clone();
                for id in absent {
                    listed.remove(id);
                }
                unconfirmed.retain(|id, shown_time| {
                    if listed.contains(id) {
                        check_references(history, node, *id, listed, report);
                        return false;
                    }
                    let is_due = history.is_before(*shown_time, record.start);
                    disappeared.extend((is_due && !absent.contains(id)).then_some(*id));
                    !is_due
                });
                for id in disappeared
                    .into_iter()
                    .filter(|&id| !history.is_lost_with_disk(node, id, record.end))
                {
                    let shown_time = node_history
                        .first_shown
                        .get(&id)
                        .copied()
                        .unwrap_or_default();
                    let description = format!(
                        "{node} showed {id} at {shown_time}, but not at {}",
                        record.start
                    );
                    report.add_violation("P3.disappeared", description);
                }
            }
            Event::NotShown { node, id } => {
                let shown_time = history
                    .nodes
                    .get(node)
                    .and_then(|node| node.first_shown.get(id));
                if let Some(&shown_time) = shown_time
                    && history.is_before(shown_time, record.start)
                    && !history.is_lost_with_disk(node, *id, record.end)
                {
                    let description = format!(
                        "{node} showed {id} at {shown_time}, but refused it at {}",
                        record.start
                    );
                    report.add_violation("P3.refused", description);
                }
            }
            _ => {}
        }
    }
}

/// Requires a listed manifest's baseline and, unless the node is scoped, its parents.
fn check_references(
    history: &History,
    node: &str,
    id: Id,
    listed: &HashSet<Id>,
    report: &mut Report,
) {
    let Some(manifest) = history.manifests.get(&id) else {
        return;
    };
    let is_scoped = history.nodes[node]
        .role
        .is_some_and(|role| role.is_scoped());
    let parents = manifest.parents.iter().filter(|_| !is_scoped);
    if let Some(reference) = parents
        .chain(&manifest.baseline)
        .find(|id| !listed.contains(id))
    {
        report.add_violation(
            "P2.absent_reference",
            format!("{node} listed {id} without {reference}"),
        );
    }
}
