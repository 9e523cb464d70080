//! After `weir pull` or `weir scope widen`, a leaf shows all in its scope that its hub showed at the call.

use super::Report;
use super::history::History;
use crate::record::Event;

/// Matches a branch name, or a prefix followed by `*`.
fn matches_glob(glob: &str, branch: &str) -> bool {
    glob.strip_suffix('*').map_or(glob == branch, |prefix| branch.starts_with(prefix))
}

pub fn check_pulls(history: &History, report: &mut Report) {
    for record in &history.records {
        let Event::Pulled { node, hub, glob } = &record.event else { continue };
        let (Some(leaf_history), Some(hub_history)) = (history.nodes.get(node), history.nodes.get(hub))
        else {
            continue;
        };
        report.add_count("pulls", 1);
        let absent = hub_history.first_shown.iter().find(|&(id, &shown)| {
            history.is_before(shown, record.start)
                && history.manifests.get(id).is_some_and(|manifest| matches_glob(glob, &manifest.branch))
                && leaf_history.first_shown.get(id).is_none_or(|&time| time > record.end)
                && !history.is_lost_with_disk(hub, *id, record.end)
        });
        if let Some((id, shown)) = absent {
            let description = format!(
                "{node} pulled {glob} at {}, without {id}, which {hub} showed at {shown}",
                record.start
            );
            report.add_violation("interface.incomplete_pull", description);
        }
    }
}
