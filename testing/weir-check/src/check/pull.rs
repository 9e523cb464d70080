//! After `weir pull` or `weir scope widen`, a leaf shows all in its scope that its hub showed at the call.

use std::collections::HashMap;

use super::Report;
use super::history::History;
use crate::record::{Event, Id, Time};

/// Matches a branch name, or a prefix followed by `*`.
fn matches_glob(glob: &str, branch: &str) -> bool {
    glob.strip_suffix('*')
        .map_or(glob == branch, |prefix| branch.starts_with(prefix))
}

pub(super) fn check_pulls(history: &History, report: &mut Report) {
    // Each hub's manifests in the order in which it showed them, and how many of those a leaf's pulls have covered.
    let mut timelines: HashMap<&String, Vec<(Time, Id)>> = HashMap::new();
    let mut checked_counts: HashMap<_, usize> = HashMap::new();
    for record in &history.records {
        let Event::Pulled { node, hub, glob } = &record.event else {
            continue;
        };
        let (Some(leaf_history), Some(hub_history)) =
            (history.nodes.get(node), history.nodes.get(hub))
        else {
            continue;
        };
        report.add_count("pulls", 1);
        let timeline = timelines.entry(hub).or_insert_with(|| {
            let mut timeline: Vec<_> = hub_history
                .first_shown
                .iter()
                .map(|(&id, &time)| (time, id))
                .collect();
            timeline.sort_unstable();
            timeline
        });
        let end_index = timeline
            .partition_point(|&(shown_time, _)| history.is_before(shown_time, record.start));
        let start_index = checked_counts
            .insert((node, hub, glob), end_index)
            .unwrap_or(0)
            .min(end_index);
        let absent = timeline[start_index..end_index].iter().find(|(_, id)| {
            leaf_history
                .first_shown
                .get(id)
                .is_none_or(|&time| time > record.end)
                && history
                    .manifests
                    .get(id)
                    .is_some_and(|manifest| matches_glob(glob, &manifest.branch))
                && !history.is_lost_with_disk(hub, *id, record.end)
        });
        if let Some((shown_time, id)) = absent {
            let description = format!(
                "{node} pulled {glob} at {}, without {id}, which {hub} showed at {shown_time}",
                record.start
            );
            report.add_violation("interface.incomplete_pull", description);
        }
    }
}
