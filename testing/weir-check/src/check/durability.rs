//! P1: an acknowledged push is on the disks of two hubs, and survives.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::Report;
use super::history::History;
use crate::record::{Event, Id, Time};

struct Disk {
    time: Time,
    whole: HashSet<Id>,
    incomplete: HashSet<Id>,
}

pub(super) fn check_durability(history: &History, report: &mut Report) {
    let disks = collect_disks(history);
    report.add_count("inspected_disks", disks.values().map(Vec::len).sum());
    for record in &history.records {
        let (Event::Acknowledged { id, hubs, .. } | Event::Supplied { id, hubs }) = &record.event
        else {
            continue;
        };
        let mut holders: BTreeSet<&String> = hubs.iter().collect();
        if holders.len() < 2 {
            report.add_violation(
                "P1.fewer_than_two_hubs",
                format!("{id} was acknowledged by {hubs:?}"),
            );
            continue;
        }
        let Event::Acknowledged { is_visible, .. } = record.event else {
            continue;
        };
        for hub in hubs {
            // The hub was down during the inspection, so it confirmed before it stopped.
            let later_disks = disks
                .get(hub)
                .into_iter()
                .flatten()
                .filter(|disk| history.is_before(record.end, disk.time));
            for (index, disk) in later_disks.enumerate() {
                report.add_count(
                    "acknowledgements_compared_with_disks",
                    usize::from(index == 0),
                );
                if !disk.whole.contains(id) && (is_visible || !disk.incomplete.contains(id)) {
                    holders.remove(hub);
                }
            }
        }
        if holders.len() < 2 {
            let description = format!(
                "{id}, acknowledged by {hubs:?} at {}, stayed only on {holders:?}",
                record.end
            );
            report.add_violation("P1.not_on_disk", description);
        }
        if history.get_unsent(*id, Time::MAX).is_empty()
            && is_visible
            && !history.manifests.contains_key(id)
        {
            report.add_violation(
                "P1.lost",
                format!("no hub ever listed {id}, acknowledged by {hubs:?}"),
            );
        }
    }
    for (hub, disk) in disks
        .iter()
        .flat_map(|(hub, disks)| disks.iter().map(move |disk| (*hub, disk)))
    {
        for (id, &shown_time) in history
            .nodes
            .get(hub)
            .into_iter()
            .flat_map(|node| &node.first_shown)
        {
            let is_required = history.is_before(shown_time, disk.time) && !disk.whole.contains(id);
            if is_required && !history.is_lost_with_disk(hub, *id, disk.time) {
                let description = format!(
                    "{hub} showed {id} at {shown_time}, but its disk lacked it at {}",
                    disk.time
                );
                report.add_violation("P3.not_on_disk", description);
            }
        }
    }
}

/// Returns each hub's inspections, except those of a replaced disk on which the hub had not answered yet. From
/// injected damage until `weir verify` passes, any blob and the overwritten manifests count as present.
fn collect_disks(history: &History) -> HashMap<&String, Vec<Disk>> {
    let mut disks: HashMap<_, Vec<_>> = HashMap::new();
    let mut overwritten: HashMap<&String, Vec<Id>> = HashMap::new();
    for record in &history.records {
        match &record.event {
            Event::Damaged { node, manifests } => {
                overwritten.entry(node).or_default().extend(manifests)
            }
            Event::Verified { node } => {
                overwritten.remove(node);
            }
            _ => {}
        }
        let Event::Disk {
            node,
            whole,
            incomplete,
        } = &record.event
        else {
            continue;
        };
        let is_catching_up = history.nodes.get(node).is_some_and(|node| {
            let last_loss = node.disk_losses.iter().rfind(|&&loss| loss <= record.start);
            last_loss.is_some_and(|&loss| {
                !node
                    .listing_starts
                    .iter()
                    .any(|start| (loss..record.start).contains(start))
            })
        });
        if !is_catching_up {
            let exempt_ids = overwritten
                .get(node)
                .into_iter()
                .flat_map(|ids| ids.iter().chain(incomplete));
            let whole = whole.iter().chain(exempt_ids).copied().collect();
            let incomplete = incomplete.iter().copied().collect();
            disks.entry(node).or_default().push(Disk {
                time: record.end,
                whole,
                incomplete,
            });
        }
    }
    disks
}
