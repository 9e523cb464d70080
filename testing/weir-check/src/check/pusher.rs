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
    // A hub that has fetched a commit by itself names no token, but that commit must have been pushed to another.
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
            *has_pusher.entry(id).or_default() |= pushed_by.is_some();
            if pushed_by.as_ref().is_some_and(|name| name != author) {
                let description = format!("{node} lists {id} of {author} with {pushed_by:?}");
                report.add_violation("I16.wrong_pusher", description);
            }
        }
    }
    for (id, _) in has_pusher.iter().filter(|(_, has_pusher)| !**has_pusher) {
        report.add_violation("I16.no_pusher", format!("no hub names a token for {id}"));
    }
}
