//! Each test alters a correct history in one way, and expects the check that covers it to fail.

mod operations;
mod promises;

use std::collections::BTreeSet;

use super::*;
use crate::record::{Id, Manifest, Missing, Role};
use crate::tree::{Tree, format_storm_message};

const ROOT: Id = Id(0x01);
const CHILD: Id = Id(0x02);
const DEFERRED: Id = Id(0x04);
const BLOB: Id = Id(0x08);
const TREE: Id = Id(0x10);
const OTHER: Id = Id(0x20);
const NODES: [(&str, Role); 3] = [
    ("hub-1", Role::Hub),
    ("hub-2", Role::Hub),
    ("leaf", Role::FullLeaf),
];
const QUIET_TIME: Time = 100;

fn build_missing(ids: &[Id]) -> BTreeSet<Missing> {
    ids.iter()
        .map(|&id| Missing {
            id,
            kind: "blob".into(),
            path: Some("a".into()),
        })
        .collect()
}

fn build_manifest(id: Id, parents: &[Id], branch: &str, message: &str) -> Event {
    let (branch, message) = (branch.into(), message.into());
    Event::Manifest(Manifest {
        closed: false,
        id,
        parents: parents.into(),
        baseline: None,
        branch,
        message,
    })
}

fn build_listing(node: &str, added: &[Id], absent: &[Id]) -> Event {
    Event::Listing {
        node: node.into(),
        is_complete: true,
        added: added.into(),
        absent: absent.into(),
    }
}

fn build_acknowledgement(id: Id, hubs: &[&str], is_visible: bool) -> Event {
    Event::Acknowledged {
        id,
        hubs: hubs.iter().map(|&hub| hub.into()).collect(),
        is_visible,
    }
}

fn build_snapshot(node: &str, heads: Id, missing: &[Id]) -> Event {
    let deferred = (!missing.is_empty()).then(|| (DEFERRED, build_missing(missing)));
    Event::Snapshot {
        node: node.into(),
        heads,
        other_heads: BTreeMap::new(),
        deferred: deferred.into_iter().collect(),
    }
}

fn build_fault(kind: Fault, node: &str) -> Event {
    Event::Fault {
        kind,
        node: Some(node.into()),
    }
}

fn build_missing_list(missing: Option<&[Id]>) -> Event {
    Event::MissingList {
        node: "hub-1".into(),
        id: DEFERRED,
        missing: missing.map(build_missing),
    }
}

/// Returns a correct history: two check-ins and one deferred manifest, on two hubs and a leaf.
fn build_history() -> Vec<(Time, Event)> {
    let mut events = vec![
        (
            1,
            Event::Intent {
                message: "root".into(),
                tree: TREE,
            },
        ),
        (
            1,
            Event::Intent {
                message: "child".into(),
                tree: TREE,
            },
        ),
        (
            1,
            Event::Withheld {
                id: DEFERRED,
                missing: build_missing(&[BLOB]),
            },
        ),
        (10, build_acknowledgement(CHILD, &["hub-1", "hub-2"], true)),
        (
            10,
            build_acknowledgement(DEFERRED, &["hub-1", "hub-2"], false),
        ),
        (20, build_manifest(ROOT, &[], "main", "root")),
        (20, build_manifest(CHILD, &[ROOT], "main", "child")),
        (
            30,
            Event::Tree {
                node: "leaf".into(),
                id: CHILD,
                tree: TREE,
            },
        ),
        (30, build_missing_list(Some(&[BLOB]))),
        (
            40,
            Event::Disk {
                node: "hub-1".into(),
                whole: vec![ROOT, CHILD],
                incomplete: vec![DEFERRED],
            },
        ),
        (QUIET_TIME, Event::LoadStopped),
    ];
    for (node, role) in NODES {
        events.push((
            0,
            Event::Observer {
                node: node.into(),
                role,
            },
        ));
        events.push((20, build_listing(node, &[CHILD, ROOT], &[])));
        events.push((200, build_snapshot(node, CHILD, &[BLOB])));
    }
    events
}

fn check_with(additions: impl IntoIterator<Item = (Time, Event)>) -> Report {
    let events = build_history().into_iter().chain(additions);
    check_records(
        events
            .map(|(time, event)| Record {
                start: time,
                end: time,
                event,
            })
            .collect(),
        0,
    )
}

#[track_caller]
fn assert_violations(additions: impl IntoIterator<Item = (Time, Event)>, expected: &[&str]) {
    let report = check_with(additions);
    assert_eq!(
        report.violations.keys().copied().collect::<Vec<_>>(),
        expected,
        "{:#?}",
        report.violations
    );
}

/// Returns the events of a third check-in, which the nodes list at the given times.
fn build_third_commit(times: [Time; 3]) -> Vec<(Time, Event)> {
    let mut events = vec![
        (
            50,
            Event::Intent {
                message: "other".into(),
                tree: TREE,
            },
        ),
        (50, build_manifest(OTHER, &[CHILD], "main", "other")),
    ];
    for ((node, _), time) in NODES.into_iter().zip(times) {
        events.push((time, build_listing(node, &[OTHER], &[])));
        events.push((time.max(300), build_snapshot(node, OTHER, &[BLOB])));
    }
    events
}

#[test]
fn correct_history_passes() {
    assert_violations([], &[]);
    assert_eq!(check_with([]).convergence_milliseconds, Some(0));
}

#[test]
fn empty_history_fails() {
    assert!(
        check_records(Vec::new(), 0)
            .violations
            .contains_key("history.empty")
    );
}

#[test]
fn history_must_cover_each_node_and_machine_and_a_tree_and_a_disk() {
    let omissions: [fn(&Event) -> bool; 4] = [
        |event| {
            !matches!(
                event,
                Event::Acknowledged {
                    is_visible: false,
                    ..
                }
            )
        },
        |event| matches!(event, Event::Tree { .. }),
        |event| matches!(event, Event::Disk { .. }),
        |event| matches!(event, Event::Listing { node, .. } if node == "leaf"),
    ];
    for is_omitted in omissions {
        let events = build_history()
            .into_iter()
            .filter(|(_, event)| !is_omitted(event));
        let records = events.map(|(time, event)| Record {
            start: time,
            end: time,
            event,
        });
        assert!(
            check_records(records.collect(), 0)
                .violations
                .contains_key("history.incomplete")
        );
    }
    let build_machine = |index| (0, Event::LeafMachine { index, count: 2 });
    let list_gaps = |report: Report| report.violations["history.incomplete"].examples.clone();
    assert_eq!(
        list_gaps(check_with([build_machine(0), build_machine(1)])),
        ["no landing was checked"]
    );
    assert_eq!(
        list_gaps(check_with([build_machine(0)])),
        [
            "the records of machine 1 are absent",
            "no landing was checked"
        ]
    );
}

#[test]
fn retryable_failures_must_end_after_the_last_fault() {
    let build_failures = |start: Time| {
        (start..start + 11).map(|time| {
            (
                time,
                Event::Failure {
                    node: "leaf".into(),
                    request: "push".into(),
                    code: "timeout".into(),
                    message: String::new(),
                    is_retryable: true,
                },
            )
        })
    };
    assert_violations(build_failures(1000), &[]);
    assert_violations(build_failures(61_000), &["interface.endless_retries"]);
    let heal = (
        62_000,
        Event::Fault {
            kind: Fault::Heal,
            node: None,
        },
    );
    assert_violations(build_failures(61_000).chain([heal]), &[]);
}

/// Checks a history of `hub_count` hubs in which `node` fails `request` from `start` on, and the disks of `stopped_hubs` are read
/// together until 90,000.
fn has_endless_retries(
    hub_count: usize,
    stopped_hubs: &[&str],
    node: &str,
    request: &str,
    start: Time,
) -> bool {
    let failure = Event::Failure {
        node: node.into(),
        request: request.into(),
        code: "transport".into(),
        message: String::new(),
        is_retryable: true,
    };
    let failures = (start..start + 11).map(|time| (time, failure.clone()));
    let observers = (3..=hub_count).map(|number| {
        let (node, role) = (format!("hub-{number}"), Role::Hub);
        (0, Event::Observer { node, role })
    });
    let inspections = stopped_hubs.iter().map(|&hub| Record {
        start: 1000,
        end: 90_000,
        event: Event::Disk {
            node: hub.into(),
            whole: Vec::new(),
            incomplete: Vec::new(),
        },
    });
    let records = build_history()
        .into_iter()
        .chain(observers)
        .chain(failures)
        .map(|(time, event)| Record {
            start: time,
            end: time,
            event,
        });
    let report = check_records(records.chain(inspections).collect(), 0);
    report.violations.contains_key("interface.endless_retries")
}

#[test]
fn an_inspection_of_a_disk_explains_only_the_failures_of_its_hub() {
    assert!(!has_endless_retries(2, &["hub-1"], "hub-1", "push", 70_000));
    assert!(has_endless_retries(2, &["hub-1"], "hub-2", "push", 70_000));
    assert!(has_endless_retries(2, &["hub-1"], "hub-1", "push", 151_000));
}

#[test]
fn inspections_explain_the_failures_of_other_nodes_only_without_a_majority() {
    let stopped_hubs = ["hub-1", "hub-2"];
    assert!(!has_endless_retries(
        4,
        &stopped_hubs,
        "leaf",
        "land",
        70_000
    ));
    assert!(has_endless_retries(
        4,
        &stopped_hubs,
        "leaf",
        "land",
        151_000
    ));
    assert!(has_endless_retries(
        5,
        &stopped_hubs,
        "leaf",
        "land",
        70_000
    ));
}

#[test]
fn inspections_explain_failed_token_commands_only_while_two_hubs_are_stopped() {
    let has_violation = |hubs, time| has_endless_retries(5, hubs, "leaf", "token", time);
    assert!(!has_violation(&["hub-1", "hub-2"], 70_000));
    assert!(has_violation(&["hub-1", "hub-2"], 151_000));
    assert!(has_violation(&["hub-1"], 70_000));
}

#[test]
fn inspections_explain_failed_pushes_only_if_fewer_than_two_hubs_run() {
    let stopped_hubs = ["hub-1", "hub-2"];
    for request in ["push", "commit", "/v1/push", "/v1/manifests", "checkout"] {
        assert!(has_endless_retries(
            4,
            &stopped_hubs,
            "leaf",
            request,
            70_000
        ));
        assert!(!has_endless_retries(
            3,
            &stopped_hubs,
            "leaf",
            request,
            70_000
        ));
    }
}
