//! `main@passed` follows the check results, a pause stops the other tokens' landings, and a forbidden one never happens.

use std::collections::{BTreeMap, BTreeSet};

use super::history::History;
use super::landing::Progress;
use super::mainline::Mainline;
use super::{CONVERGENCE_LIMIT, Report};
use crate::record::{Event, Id, Role};

pub(super) fn check_policy(history: &History, mainline: &Mainline, report: &mut Report) {
    check_passed_tips(history, mainline, report);
    check_pauses(history, mainline, report);
    for record in &history.records {
        if let Event::ForbiddenLanding { source } = record.event {
            report.add_count("forbidden_landings", 1);
            if let Some(id) = mainline.find_landing(source) {
                report.add_violation(
                    "token.forbidden_landing",
                    format!("{source} is in main through {id}"),
                );
            }
        }
    }
}

/// One client sets the results, one at a time, so they define a sequence of passed tips. Each node's answers must follow
/// that sequence, and a confirmed one must reflect every acknowledged result.
fn check_passed_tips(history: &History, mainline: &Mainline, report: &mut Report) {
    let mut passed_tips = BTreeSet::new();
    // The passed tip before the first result, and after each one that has been sent.
    let mut states: Vec<Option<Id>> = vec![None];
    let mut acknowledged = Progress::default();
    let mut shown: BTreeMap<&String, Progress> = BTreeMap::new();
    let mut last_answers = BTreeMap::new();
    let deadline = history.get_last_fault_time() + CONVERGENCE_LIMIT;
    for record in &history.records {
        match &record.event {
            &Event::TipCheckSetting { id, has_passed } => {
                let tip = (mainline.get_index(id), id);
                if has_passed {
                    passed_tips.insert(tip);
                } else {
                    passed_tips.remove(&tip);
                }
                states.push(passed_tips.last().map(|&(_, id)| id));
            }
            Event::TipCheckSet => {
                report.add_count("tip_check_results", 1);
                acknowledged.advance(record.end, Some(states.len() - 1));
            }
            Event::PassedTip {
                node,
                id,
                is_confirmed,
            } => {
                report.add_count("passed_tips", usize::from(id.is_some()));
                if record.end <= deadline {
                    last_answers.insert(node, *id);
                }
                let progress = shown.entry(node).or_default();
                let min_shown = progress.get_index_before(history, record.start);
                let min_acknowledged = acknowledged
                    .get_index_before(history, record.start)
                    .filter(|_| *is_confirmed);
                let find_state = |min_index: Option<usize>| {
                    (min_index.unwrap_or(0)..states.len()).find(|&index| states[index] == *id)
                };
                let min_index = min_shown.max(min_acknowledged);
                let index = find_state(min_index);
                progress.advance(record.end, index);
                let check = match index {
                    Some(_) => continue,
                    None if find_state(min_shown).is_some() => "passed.stale_pull",
                    None if find_state(None).is_some() => "passed.went_back",
                    None => "passed.never_passed",
                };
                let expected = states[min_index.unwrap_or(0)];
                let description = format!(
                    "{node} at {}: main@passed is {id:?}, expected {expected:?} or a later result's",
                    record.start
                );
                report.add_violation(check, description);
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
    let final_states = &states[acknowledged.get_last().unwrap_or(0)..];
    for (name, node) in &history.nodes {
        let id = last_answers.get(name).copied().flatten();
        if !node.is_removed
            && node.role.is_some_and(Role::follows_main)
            && !final_states.contains(&id)
        {
            let description =
                format!("{name} has main@passed {id:?} at {deadline}, not {final_states:?}");
            report.add_violation("P5.passed_tip", description);
            report.convergence_milliseconds = None;
        }
    }
}

/// Until a pause ends, no client learns of a tip after that of the pause, apart from the pausing token's own landing.
fn check_pauses(history: &History, mainline: &Mainline, report: &mut Report) {
    let mut committed = Progress::default();
    for record in &history.records {
        match record.event {
            Event::Landed { id, .. } | Event::Tip { id: Some(id), .. } => {
                committed.advance(record.end, mainline.get_index(id));
            }
            Event::Paused { tip, own_landing } => {
                report.add_count("pauses", 1);
                let max_index = (mainline.get_index(tip))
                    .map(|index| index + usize::from(own_landing.is_some()));
                let index = committed.get_index_before(history, record.end);
                if index > max_index {
                    let description = format!(
                        "main was paused at {tip} until {}, and reached the index {index:?}, expected at most {max_index:?}",
                        record.end
                    );
                    report.add_violation("pause.tip_moved", description);
                }
            }
            _ => {}
        }
    }
}
