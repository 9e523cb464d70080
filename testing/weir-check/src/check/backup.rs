//! A backup holds every push that was acknowledged before it started, unless both hubs of the push were down.

use std::collections::HashSet;

use super::Report;
use super::history::History;
use crate::record::{Event, Id};

pub(super) fn check_backups(history: &History, report: &mut Report) {
    for backup in &history.records {
        let Event::Backup { hubs, manifests } = &backup.event else {
            continue;
        };
        report.add_count("backups", 1);
        let manifests: HashSet<&Id> = manifests.iter().collect();
        let mut serving_hubs: HashSet<&String> = hubs.iter().collect();
        for record in &history.records {
            if let Event::Failure { node, .. }
            | Event::Fault {
                node: Some(node), ..
            } = &record.event
                && !history.is_before(record.end, backup.start)
                && !history.is_before(backup.end, record.start)
            {
                serving_hubs.remove(node);
            }
        }
        for record in history
            .records
            .iter()
            .take_while(|record| history.is_before(record.end, backup.start))
        {
            if let Event::Acknowledged {
                id,
                hubs,
                is_visible: true,
            } = &record.event
                && hubs
                    .iter()
                    .filter(|hub| !serving_hubs.contains(hub))
                    .count()
                    < 2
            {
                report.add_count("acknowledgements_compared_with_backups", 1);
                if !manifests.contains(id) {
                    let description = format!(
                        "the backup at {} lacks {id}, acknowledged by {hubs:?} at {}",
                        backup.start, record.end
                    );
                    report.add_violation("backup.incomplete", description);
                }
            }
        }
    }
}
