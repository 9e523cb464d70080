//! P6 and I11: `main` has one tip, which only moves forward and keeps every acknowledged landing.

use std::collections::BTreeMap;

use super::history::History;
use super::mainline::Mainline;
use super::{CONVERGENCE_LIMIT, Report};
use crate::record::{Event, Record, Role, Time};

/// The times at which some sequence of answers reached a new index.
#[derive(Default)]
pub(super) struct Progress(Vec<(Time, usize)>);

impl Progress {
    /// P3's limit: a hub that lost its disk at `time` gets back at least what every other hub had `shown`.
    pub(super) fn after_disk_loss(
        history: &History,
        shown: &BTreeMap<&String, Self>,
        time: Time,
    ) -> Self {
        let running_hubs = history.nodes.iter().filter(|(_, node)| {
            node.role == Some(Role::Hub)
                && node
                    .listing_starts
                    .last()
                    .is_some_and(|&start| start > time)
        });
        let indexes = running_hubs
            .filter_map(|(name, _)| shown.get(name))
            .map(Self::get_last);
        let mut progress = Self::default();
        progress.advance(time, indexes.min().flatten());
        progress
    }

    pub(super) fn advance(&mut self, time: Time, index: Option<usize>) {
        if let Some(index) = index
            && Some(index) > self.get_last()
        {
            self.0.push((time, index));
        }
    }

    pub(super) fn get_last(&self) -> Option<usize> {
        self.0.last().map(|&(_, index)| index)
    }

    pub(super) fn get_index_before(&self, history: &History, time: Time) -> Option<usize> {
        let count = self
            .0
            .partition_point(|&(end, _)| history.is_before(end, time));
        self.0[..count].last().map(|&(_, index)| index)
    }
}

pub(super) fn check_landings(history: &History, mainline: &Mainline, report: &mut Report) {
    let confirmations = check_tips(history, mainline, report);
    for record in &history.records {
        check_outcome(history, mainline, &confirmations, record, report);
    }
}

/// Returns the start and the index of each confirmation, sorted.
fn check_tips(
    history: &History,
    mainline: &Mainline,
    report: &mut Report,
) -> Vec<(Time, Option<usize>)> {
    let mut confirmations = Vec::new();
    let mut committed = Progress::default();
    let mut shown: BTreeMap<&String, Progress> = BTreeMap::new();
    for record in &history.records {
        match &record.event {
            Event::Landed { id, .. } => committed.advance(record.end, mainline.get_index(*id)),
            Event::Tip {
                node,
                id,
                is_confirmed,
            } => {
                report.add_count(
                    if *is_confirmed {
                        "confirmed_tips"
                    } else {
                        "shown_tips"
                    },
                    1,
                );
                let index = id.and_then(|id| mainline.get_index(id));
                let progress = shown.entry(node).or_default();
                let describe = |expected| {
                    format!(
                        "{node} at {}: the tip {id:?} has the index {index:?}, expected at least {expected:?}",
                        record.start
                    )
                };
                let (min_shown, min_committed) = (
                    progress.get_index_before(history, record.start),
                    committed.get_index_before(history, record.start),
                );
                if id.is_some() && index.is_none() {
                    report.add_violation("P6.divergent_tip", describe(min_shown));
                } else if *is_confirmed && index < min_committed {
                    report.add_violation("P6.stale_pull", describe(min_committed));
                } else if index < min_shown {
                    report.add_violation("P6.tip_went_back", describe(min_shown));
                }
                if *is_confirmed {
                    confirmations.push((record.start, index));
                }
                progress.advance(record.end, index);
                committed.advance(record.end, index);
            }
            Event::Fault {
                kind,
                node: Some(node),
            } if kind.is_disk_loss() => {
                let progress = Progress::after_disk_loss(history, &shown, record.end);
                shown.insert(node, progress);
            }
            _ => {}
        }
    }
    let deadline = history.get_last_fault_time() + CONVERGENCE_LIMIT;
    for (name, node) in &history.nodes {
        let index = shown
            .get(name)
            .and_then(|progress| progress.get_index_before(history, deadline));
        if !node.is_removed
            && node.role.is_some_and(Role::follows_main)
            && index != committed.get_last()
        {
            report.add_violation(
                "P5.tips",
                format!(
                    "{name} did not show the tip {:?} by {deadline}",
                    mainline.ids.last()
                ),
            );
            report.convergence_milliseconds = None;
        }
    }
    confirmations.sort_unstable();
    confirmations
}

fn check_outcome(
    history: &History,
    mainline: &Mainline,
    confirmations: &[(Time, Option<usize>)],
    record: &Record,
    report: &mut Report,
) {
    match record.event {
        Event::Landed { source, id } => {
            report.add_count("landings", 1);
            let expected = mainline.find_landing(source);
            if expected != Some(id) {
                let check = if expected.is_none() {
                    "P6.lost_landing"
                } else {
                    "P6.wrong_landing"
                };
                report.add_violation(check, format!("{source} was acknowledged as {id} at {}, and is in main through {expected:?}", record.end));
            }
        }
        Event::Conflicted { source, ref paths } => {
            report.add_count("landing_conflicts", 1);
            // The conflicts were found against a committed tip, so every later pull confirms that one or a newer one.
            let earlier_count =
                confirmations.partition_point(|&(start, _)| !history.is_before(record.end, start));
            let max_index = confirmations
                .get(earlier_count)
                .map_or(Some(usize::MAX), |&(_, index)| index);
            let tips = mainline.list_tips_since_base(source).iter();
            let is_real = tips.take_while(|&&tip| mainline.get_index(tip) <= max_index).any(|&tip| {
                matches!(mainline.merge_source(tip, source), Some(Err(expected)) if paths.as_ref().is_none_or(|paths| *paths == expected))
            });
            if !is_real {
                report.add_violation(
                    "P6.false_conflict",
                    format!(
                        "{source} was told of conflicts on {paths:?} at {}",
                        record.end
                    ),
                );
            }
        }
        Event::RevertConflicted { id, head } => {
            report.add_count("revert_conflicts", 1);
            if !matches!(mainline.revert(id, head), Some(Err(_))) {
                report.add_violation(
                    "P6.false_conflict",
                    format!("reverting {id} on {head} conflicted at {}", record.end),
                );
            }
        }
        Event::Closed { id, closing_id } => {
            report.add_count("closed_heads", 1);
            let is_closed = history
                .manifests
                .get(&closing_id)
                .is_some_and(|manifest| manifest.closed && manifest.parents == [id]);
            if !is_closed || mainline.find_landing(id).is_some() {
                report.add_violation(
                    "interface.not_closed",
                    format!("{closing_id} does not close {id}, or that is in main"),
                );
            }
        }
        _ => {}
    }
}
