//! A shared leaf loses no commit, although its processes are killed and its store is replaced.

use super::Report;
use super::history::History;
use crate::record::Event;

pub(super) fn check_shared_leaf(history: &History, report: &mut Report) {
    for record in &history.records {
        match record.event {
            Event::SharedCommit { id } => {
                report.add_count("shared_commits", 1);
                if !history.manifests.contains_key(&id) {
                    let description =
                        format!("no hub lists {id}, which was committed at {}", record.end);
                    report.add_violation("P5.lost_commit", description);
                    report.convergence_milliseconds = None;
                }
            }
            Event::Recloned => report.add_count("reclones", 1),
            Event::SharedLeafFault(kind) => report.add_count(&format!("faults.{kind:?}"), 1),
            _ => {}
        }
    }
}
