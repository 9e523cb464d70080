//! I16: a commit leaves a leaf only under the token of the tree that made it.

use std::collections::{BTreeMap, HashSet};

use super::Report;
use super::history::History;
use crate::record::Event;

/// Checks the commits with a unique message. Several trees may make one merge, and any token may request a landing.
pub(super) fn check_pushers(history: &History, report: &mut Report) {
    let messages =
        HashSet::<_>::from_iter(
            history
                .records
                .iter()
                .filter_map(|record| match &record.event {
                    Event::Intent { message, .. } | Event::LandingIntent { message, .. } => {
                        Some(message)
                    }
                    _ => None,
                }),
        );
    // A hub may fetch a commit before it gets the name, so only its last answer must have one.
    let mut has_pusher = BTreeMap::<_, bool>::new();
    for record in &history.records {
        if let Event::Pusher {
            node,
            id,
            author,
            pushed_by,
        } = &record.event
            && (history.manifests.get(id))
                .is_some_and(|manifest| messages.contains(&manifest.message))
        {
            report.add_count("compared_pushers", 1);
            has_pusher.insert((node, id), pushed_by.is_some());
            if pushed_by.as_ref().is_some_and(|name| name != author) {
                let description = format!("{node} lists {id} of {author} with {pushed_by:?}");
                report.add_violation("I16.wrong_pusher", description);
            }
        }
    }
    // A removed hub takes no final snapshot.
    let final_nodes =
        HashSet::<_>::from_iter(
            history
                .records
                .iter()
                .filter_map(|record| match &record.event {
                    Event::Snapshot { node, .. } => Some(node),
                    _ => None,
                }),
        );
    for ((node, id), has_pusher) in has_pusher {
        if !has_pusher && final_nodes.contains(node) {
            report.add_violation("I16.no_pusher", format!("{node} names no token for {id}"));
        }
    }
}
