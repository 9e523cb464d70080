//! A history proves nothing about what it did not observe, so missing observations are violations too.

use std::collections::BTreeSet;

use super::Report;
use super::history::History;
use crate::record::Event;

/// Runs after the other checks, whose counts it reads.
pub(super) fn check_coverage(history: &History, report: &mut Report) {
    let mut gaps = Vec::new();
    for (name, node) in &history.nodes {
        if node.listing_starts.is_empty() && !node.is_removed {
            gaps.push(format!("no complete listing of {name} was recorded"));
        }
    }
    let (mut machine_indexes, mut machine_count) = (BTreeSet::new(), 0);
    for record in &history.records {
        if let Event::LeafMachine { index, count } = record.event {
            machine_indexes.insert(index);
            machine_count = machine_count.max(count);
        }
    }
    for index in (0..machine_count).filter(|index| !machine_indexes.contains(index)) {
        gaps.push(format!("the records of machine {index} are absent"));
    }
    let has_count = |name: &str| report.counts.get(name).is_some_and(|&count| count > 0);
    for (is_covered, subject) in [
        (has_count("complete_listings"), "node"),
        (has_count("compared_trees"), "tree"),
        (
            has_count("inspected_disks") || has_count("verified_stores"),
            "disk",
        ),
        (
            machine_count == 0 || has_count("landings") && has_count("confirmed_tips"),
            "landing",
        ),
    ] {
        if !is_covered {
            gaps.push(format!("no {subject} was checked"));
        }
    }
    for gap in gaps {
        report.add_violation("history.incomplete", gap);
    }
}
