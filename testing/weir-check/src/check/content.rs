//! P2: a visible manifest is whole, and has the content that was committed.

use std::collections::{HashMap, HashSet};

use super::Report;
use super::history::History;
use super::mainline::Mainline;
use crate::record::{Event, Id, Manifest};
use crate::tree::{STORM_PREFIX, Tree, parse_storm_message};

pub(super) fn check_content(history: &History, mainline: &Mainline, report: &mut Report) {
    let expected_trees = compute_expected_trees(history, mainline, report);
    let mut compared = HashSet::new();
    for record in &history.records {
        let (Event::Tree { node, id, tree } | Event::SharedCheckout { node, id, tree }) =
            &record.event
        else {
            continue;
        };
        // The convergence check reports a manifest that no hub listed.
        let Some(expected) = expected_trees.get(id) else {
            continue;
        };
        compared.insert(id);
        report.add_count("compared_trees", 1);
        if tree != expected {
            let Manifest {
                branch, message, ..
            } = &history.manifests[id];
            let description = format!(
                "{node} at {}: {id} ({branch}: {message}) is {tree}, not {expected}",
                record.end
            );
            report.add_violation("P2.wrong_content", description);
        }
    }
    report.add_count("manifests_with_compared_tree", compared.len());
    for (name, node) in &history.nodes {
        for id in history.withheld.keys() {
            let Some(&shown_time) = node.first_shown.get(id) else {
                continue;
            };
            let is_early = |id| {
                history
                    .supply_starts
                    .get(id)
                    .is_none_or(|&start| history.is_before(shown_time, start))
            };
            if let Some(missing) = history.withheld[id]
                .iter()
                .find(|missing| is_early(&missing.id))
            {
                let description = format!(
                    "{name} showed {id} at {shown_time}, before {} was sent",
                    missing.id
                );
                report.add_violation("P2.visible_while_incomplete", description);
            }
        }
    }
}

/// Derives each manifest's tree from its author's intent, or for a storm from its ancestors.
fn compute_expected_trees(
    history: &History,
    mainline: &Mainline,
    report: &mut Report,
) -> HashMap<Id, Id> {
    let mut intents = HashMap::new();
    for record in &history.records {
        if let Event::Intent { message, tree } = &record.event {
            intents.insert(message, *tree);
        } else if let Event::LandingIntent { message, files } = &record.event {
            intents.insert(message, files.build_tree().compute_digest());
        }
    }
    let (mut trees, mut ids_by_message, mut slots_by_id) =
        (HashMap::new(), HashMap::new(), HashMap::new());
    for Manifest {
        id,
        branch,
        message,
        ..
    } in history
        .manifests
        .values()
        .filter(|manifest| !manifest.closed)
    {
        if branch.starts_with(STORM_PREFIX) {
            let slots = compute_storm_slots(history, *id, &mut slots_by_id);
            trees.insert(*id, Tree::build_storm(branch, slots).compute_digest());
        } else if let Some(tree) = intents.get(message) {
            trees.insert(*id, *tree);
            if let Some(other) = ids_by_message.insert(message, id) {
                report.add_violation(
                    "interface.duplicate_commit",
                    format!("{message:?} is both {id} and {other}"),
                );
            }
        } else if let Some(files) = mainline.files.get(id) {
            trees.insert(*id, files.build_tree().compute_digest());
        } else {
            report.add_violation(
                "P2.never_committed",
                format!("no client committed {id} ({branch}: {message})"),
            );
        }
    }
    for manifest in history
        .manifests
        .values()
        .filter(|manifest| manifest.closed)
    {
        if let [parent] = manifest.parents[..]
            && let Some(&tree) = trees.get(&parent)
        {
            trees.insert(manifest.id, tree);
        } else {
            report.add_violation(
                "P2.never_committed",
                format!("{} closes no commit", manifest.id),
            );
        }
    }
    trees
}

/// Returns a bit for each agent that has a commit among `id` and its ancestors. A storm's graph is shallow.
fn compute_storm_slots(history: &History, id: Id, slots_by_id: &mut HashMap<Id, u32>) -> u32 {
    if let Some(&slots) = slots_by_id.get(&id) {
        return slots;
    }
    let manifest = history
        .manifests
        .get(&id)
        .filter(|manifest| manifest.branch.starts_with(STORM_PREFIX));
    let Some(manifest) = manifest else { return 0 };
    let mut slots = parse_storm_message(&manifest.message).map_or(0, |slot| 1 << slot);
    for &parent in &manifest.parents {
        slots |= compute_storm_slots(history, parent, slots_by_id);
    }
    slots_by_id.insert(id, slots);
    slots
}
