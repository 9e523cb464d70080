//! A backup holds every push that was acknowledged before it started.

use std::collections::HashSet;

use super::Report;
use super::history::History;
use crate::record::{Event, Id};

pub(super) fn check_backups(history: &History, report: &mut Report) {
    for backup in &history.records {
        let Event::Backup { manifests } = &backup.event else {
            continue;
        };
        report.add_count("backups", 1);
        let manifests: HashSet<&Id> = manifests.iter().collect();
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
