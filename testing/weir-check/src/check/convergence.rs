//! P5: all nodes come to show the same manifests and heads in time. Also P4 on their final deferred lists,
//! and that a subscriber to events receives those manifests, parents first.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::history::{History, NodeHistory};
use super::mainline::Mainline;
use super::{CONVERGENCE_LIMIT, Report};
use crate::record::{Event, Fault, Id, Missing, Role, Time};

type DeferredList = BTreeMap<Id, BTreeSet<Missing>>;

struct Snapshot<'a> {
    time: Time,
    heads: Id,
    other_heads: &'a BTreeMap<String, Id>,
    deferred: &'a DeferredList,
}

/// The state that the history implies for every full replica.
struct FinalState {
    visible: HashSet<Id>,
    heads: HashSet<Id>,
}

pub(super) fn check_convergence(history: &History, mainline: &Mainline, report: &mut Report) {
    let mut state = compute_final_state(history);
    // A tip is listed even if it is no head.
    state.heads.extend(mainline.ids.last());
    let last_fault_time = history.get_last_fault_time();
    let mut snapshots: HashMap<&String, Vec<Snapshot>> = HashMap::new();
    let mut streamed = None;
    for record in &history.records {
        match &record.event {
            Event::Streamed {
                hub,
                premature,
                received,
            } => {
                report.add_count("event_requests", 1);
                streamed = Some(*received);
                for id in premature {
                    let description = format!("{hub} at {}: sent {id} before a parent", record.end);
                    report.add_violation("events.out_of_order", description);
                }
            }
            Event::Snapshot {
                node,
                heads,
                other_heads,
                deferred,
            } => {
                let snapshot = Snapshot {
                    time: record.end,
                    heads: *heads,
                    other_heads,
                    deferred,
                };
                snapshots.entry(node).or_default().push(snapshot);
            }
            Event::Fault {
                kind: Fault::Heal, ..
            } => {
                report
                    .heal_milliseconds
                    .push(measure_heal(history, &state, record.end));
            }
            _ => {}
        }
    }
    let mut convergence_time = Some(last_fault_time);
    if streamed
        .is_some_and(|received| received != Id::compute_digest(state.visible.iter().copied()))
    {
        report.add_violation(
            "events.incomplete",
            "the subscriber's manifests are not the final set".to_owned(),
        );
        convergence_time = None;
    }
    for (name, node) in history.nodes.iter().filter(|(_, node)| !node.is_removed) {
        let snapshots = snapshots.get(name).map(Vec::as_slice).unwrap_or_default();
        match find_convergence(
            history,
            &state,
            node,
            snapshots,
            last_fault_time + CONVERGENCE_LIMIT,
        ) {
            Ok(time) => convergence_time = convergence_time.map(|latest| latest.max(time)),
            Err((check, description)) => {
                report.add_violation(check, format!("{name} {description}"));
                convergence_time = None;
            }
        }
    }
    report.convergence_milliseconds = convergence_time.map(|time| time - last_fault_time);
}

fn compute_final_state(history: &History) -> FinalState {
    let mut visible: HashSet<Id> = history.manifests.keys().copied().collect();
    for (name, node) in &history.nodes {
        // A removed hub hands over what it has, so it is not exempt.
        visible.extend(
            node.first_shown
                .keys()
                .filter(|&&id| !history.is_lost_with_disk(name, id, Time::MAX)),
        );
    }
    let is_complete = |id: &&Id| {
        history
            .withheld
            .get(id)
            .into_iter()
            .flatten()
            .all(|missing| history.supplied.contains_key(&missing.id))
    };
    visible.extend(history.first_acknowledged.keys().filter(is_complete));
    // A manifest that only a lost disk held is expected only if another node shows it.
    visible.retain(|&id| {
        let mut holders = history
            .nodes
            .iter()
            .filter(|(_, node)| node.first_shown.contains_key(&id));
        history.first_acknowledged.contains_key(&id)
            || holders.any(|(name, _)| !history.is_lost_with_disk(name, id, Time::MAX))
    });
    let mut heads = visible.clone();
    for manifest in visible.iter().filter_map(|id| history.manifests.get(id)) {
        for parent in manifest
            .parents
            .iter()
            .filter_map(|id| history.manifests.get(id))
        {
            if parent.branch == manifest.branch {
                heads.remove(&parent.id);
            }
        }
    }
    FinalState { visible, heads }
}

/// Returns when the node showed its part of the final state, or the check that it fails.
fn find_convergence(
    history: &History,
    state: &FinalState,
    node: &NodeHistory,
    snapshots: &[Snapshot],
    deadline: Time,
) -> Result<Time, (&'static str, String)> {
    let is_scoped = node.role.is_some_and(Role::is_scoped);
    let get_branch = |id: &Id| {
        history
            .manifests
            .get(id)
            .map_or("", |manifest| manifest.branch.as_str())
    };
    let is_in_scope = |id: &&Id| {
        node.role
            .is_none_or(|role| role.follows_branch(get_branch(id)))
            && !(is_scoped
                && history
                    .manifests
                    .get(id)
                    .is_some_and(|manifest| manifest.closed))
    };
    let is_required = |id: &&Id| match node.widened.get(get_branch(id)) {
        Some(&is_whole) => is_whole || state.heads.contains(id),
        None => {
            is_in_scope(id)
                && (!is_scoped || node.role == Some(Role::BranchLeaf) || state.heads.contains(id))
        }
    };
    let required: Vec<&Id> = state.visible.iter().filter(is_required).collect();
    let get_shown_time = |id: &Id| node.first_shown.get(id).copied().unwrap_or(Time::MAX);
    let late: Vec<_> = required
        .iter()
        .filter(|id| get_shown_time(id) > deadline)
        .collect();
    if let Some(example) = late.first() {
        return Err((
            "P5.manifests",
            format!(
                "lacked {} manifests at {deadline}, such as {example}",
                late.len()
            ),
        ));
    }
    let expected_heads = Id::compute_digest(state.heads.iter().filter(is_in_scope).copied());
    let Some(last) = snapshots.last() else {
        return Err(("P5.no_answer", "gave no snapshot after the load".to_owned()));
    };
    let is_shown_in_time = |is_correct: &dyn Fn(&Snapshot) -> bool| {
        is_correct(last)
            && snapshots
                .iter()
                .any(|snapshot| snapshot.time <= deadline && is_correct(snapshot))
    };
    if !is_shown_in_time(&|snapshot| snapshot.heads == expected_heads) {
        return Err((
            "P5.heads",
            format!("did not list the heads with digest {expected_heads} by {deadline}"),
        ));
    }
    for branch in node.widened.keys() {
        let expected = Id::compute_digest(
            state
                .heads
                .iter()
                .filter(|id| get_branch(id) == branch)
                .copied(),
        );
        if !is_shown_in_time(&|snapshot| {
            *snapshot.other_heads.get(branch).unwrap_or(&Id(0)) == expected
        }) {
            return Err((
                "P5.heads",
                format!("did not list the heads of the added {branch} by {deadline}"),
            ));
        }
    }
    check_final_deferred(history, state, is_scoped, last.deferred)
        .map_err(|text| ("P4.final_list", text))?;
    Ok(required
        .iter()
        .copied()
        .map(get_shown_time)
        .max()
        .unwrap_or_default())
}

/// Requires exact lists, and on a full replica an entry for each acknowledged manifest that is not visible.
fn check_final_deferred(
    history: &History,
    state: &FinalState,
    is_scoped: bool,
    deferred: &DeferredList,
) -> Result<(), String> {
    for (id, missing) in deferred {
        let expected = history.get_unsent(*id, Time::MAX);
        // The load may have stopped while a reference was being sent, with an unknown outcome.
        let is_possible = history
            .withheld
            .get(id)
            .is_some_and(|withheld| missing.is_subset(withheld));
        let is_supplied = |missing: &Missing| history.supplied.contains_key(&missing.id);
        let is_exact = is_possible
            && expected.is_subset(missing)
            && !missing.difference(&expected).any(is_supplied);
        if !is_exact || missing.is_empty() || state.visible.contains(id) {
            return Err(format!(
                "lists {id} as lacking {missing:?}, not {expected:?}"
            ));
        }
    }
    let mut required = history
        .first_acknowledged
        .keys()
        .filter(|id| !is_scoped && !state.visible.contains(id));
    required
        .find(|id| !deferred.contains_key(id))
        .map_or(Ok(()), |id| Err(format!("does not list {id} as deferred")))
}

/// Returns the time from a heal until every full replica showed all that any node had shown by then.
fn measure_heal(history: &History, state: &FinalState, heal_time: Time) -> Option<Time> {
    let visible_ids = history.nodes.values().flat_map(|node| &node.first_shown);
    let backlog =
        visible_ids.filter(|(id, time)| **time <= heal_time && state.visible.contains(id));
    let backlog: HashSet<Id> = backlog.map(|(id, _)| *id).collect();
    let mut latest = heal_time;
    for node in history.nodes.values() {
        let is_running = node
            .listing_starts
            .first()
            .is_some_and(|&start| start < heal_time)
            && node
                .listing_starts
                .last()
                .is_some_and(|&start| start > heal_time);
        if is_running && !node.role.is_some_and(Role::is_scoped) {
            for id in &backlog {
                latest = latest.max(*node.first_shown.get(id)?);
            }
        }
    }
    Some(latest - heal_time)
}
