//! Each test alters a correct history in one way, and expects the check that covers it to fail.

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

#[test]
fn p1_requires_two_distinct_hubs() {
    assert_violations(
        [(50, build_acknowledgement(CHILD, &["hub-1", "hub-1"], true))],
        &["P1.fewer_than_two_hubs"],
    );
}

#[test]
fn p1_requires_the_whole_push_on_each_named_disk() {
    let build_disk = |whole: &[Id], incomplete: &[Id]| {
        [(
            15,
            Event::Disk {
                node: "hub-2".into(),
                whole: whole.into(),
                incomplete: incomplete.into(),
            },
        )]
    };
    assert_violations(build_disk(&[CHILD], &[DEFERRED]), &[]);
    assert_violations(build_disk(&[CHILD], &[]), &["P1.not_on_disk"]);
    assert_violations(
        build_disk(&[], &[CHILD, DEFERRED]),
        &["P1.not_on_disk", "P3.not_on_disk"],
    );
}

#[test]
fn p1_requires_that_an_acknowledged_push_survives() {
    let acknowledgement = build_acknowledgement(OTHER, &["hub-1", "hub-2"], true);
    assert_violations(
        [(50, acknowledgement)],
        &["P1.lost", "P5.heads", "P5.manifests"],
    );
}

#[test]
fn p2_requires_the_committed_content() {
    assert_violations(
        [(
            50,
            Event::Tree {
                node: "hub-1".into(),
                id: CHILD,
                tree: OTHER,
            },
        )],
        &["P2.wrong_content"],
    );
    assert_violations(
        [(50, build_manifest(CHILD, &[ROOT], "main", "unknown"))],
        &["P2.never_committed", "history.incomplete"],
    );
    assert_violations(
        [(50, build_manifest(CHILD, &[ROOT], "main", "root"))],
        &["interface.duplicate_commit"],
    );
}

#[test]
fn p2_requires_every_ancestors_change_in_a_merge() {
    let has_wrong_content = |slots| {
        let tree = Tree::build_storm("storm-1", slots).compute_digest();
        let report = check_with([
            (
                50,
                build_manifest(Id(0x100), &[ROOT], "storm-1", &format_storm_message(0)),
            ),
            (
                50,
                build_manifest(Id(0x200), &[ROOT], "storm-1", &format_storm_message(2)),
            ),
            (
                50,
                build_manifest(OTHER, &[Id(0x100), Id(0x200)], "storm-1", "Merge"),
            ),
            (
                50,
                Event::Tree {
                    node: "leaf".into(),
                    id: OTHER,
                    tree,
                },
            ),
        ]);
        report.violations.contains_key("P2.wrong_content")
    };
    assert_eq!(
        [0b101, 0b100, 0b111].map(has_wrong_content),
        [false, true, true]
    );
}

#[test]
fn p2_requires_references_before_visibility() {
    let report = check_with([(50, build_listing("leaf", &[DEFERRED], &[]))]);
    assert!(
        report
            .violations
            .contains_key("P2.visible_while_incomplete")
    );
    assert_violations(
        [(15, build_listing("leaf", &[CHILD], &[]))],
        &["P2.absent_reference"],
    );
}

#[test]
fn p3_requires_every_later_answer_to_include_a_manifest() {
    assert_violations(
        [(50, build_listing("leaf", &[], &[CHILD]))],
        &["P3.disappeared"],
    );
    assert_violations(
        [(
            50,
            Event::NotShown {
                node: "leaf".into(),
                id: CHILD,
            },
        )],
        &["P3.refused"],
    );
    assert_violations(
        [(
            15,
            Event::NotShown {
                node: "leaf".into(),
                id: CHILD,
            },
        )],
        &[],
    );
    assert_violations(
        [(15, build_listing("hub-2", &[ROOT], &[]))],
        &["P3.disappeared"],
    );
}

#[test]
fn p3_holds_across_an_observers_restart() {
    let restart = (
        50,
        Event::Observer {
            node: "leaf".into(),
            role: Role::FullLeaf,
        },
    );
    assert_violations(
        [restart, (60, build_listing("leaf", &[ROOT], &[]))],
        &["P3.disappeared"],
    );
}

#[test]
fn p3_exempts_only_the_sole_copy_on_a_lost_disk() {
    let lose_disk = |id| {
        let fault = Event::Fault {
            kind: Fault::EmptyDisk,
            node: Some("hub-1".into()),
        };
        [(60, fault), (70, build_listing("hub-1", &[], &[id]))]
    };
    assert_violations(lose_disk(CHILD), &["P3.disappeared"]);
    assert_violations(
        [(50, build_listing("hub-1", &[OTHER], &[]))]
            .into_iter()
            .chain(lose_disk(OTHER)),
        &[],
    );
}

#[test]
fn p3_exempts_a_deferred_manifest_only_until_its_references_have_a_second_copy() {
    let has_disappeared = |additions: &[(Time, Event)]| {
        let withheld = Event::Withheld {
            id: DEFERRED,
            missing: build_missing(&[BLOB, OTHER]),
        };
        let events = [
            (2, withheld),
            (50, build_listing("hub-1", &[DEFERRED], &[])),
            (60, build_fault(Fault::OldDisk, "hub-1")),
            (70, build_listing("hub-1", &[], &[DEFERRED])),
        ];
        let report = check_with(events.iter().chain(additions).cloned());
        report.violations.contains_key("P3.disappeared")
    };
    let build_supplied = |time, id| {
        let hubs = vec!["hub-1".into(), "hub-2".into()];
        (time, Event::Supplied { id, hubs })
    };
    assert!(!has_disappeared(&[]));
    assert!(!has_disappeared(&[build_supplied(45, BLOB)]));
    for (time, expected) in [(59, true), (61, false)] {
        let supplies = [build_supplied(45, BLOB), build_supplied(time, OTHER)];
        assert_eq!(has_disappeared(&supplies), expected);
        let listing = build_listing("hub-2", &[DEFERRED], &[]);
        assert_eq!(has_disappeared(&[(time, listing)]), expected);
        let acknowledgement = build_acknowledgement(DEFERRED, &["hub-1", "hub-2", "hub-3"], true);
        assert_eq!(has_disappeared(&[(time, acknowledgement)]), expected);
    }
}

#[test]
fn p4_requires_exact_missing_lists() {
    assert_violations([(50, build_missing_list(None))], &["P4.not_listed"]);
    assert_violations(
        [(50, build_missing_list(Some(&[OTHER])))],
        &["P4.wrong_missing_list"],
    );
    assert_violations(
        [(50, build_missing_list(Some(&[BLOB, OTHER])))],
        &["P4.wrong_missing_list"],
    );
    assert_violations(
        [(300, build_snapshot("leaf", CHILD, &[]))],
        &["P4.final_list"],
    );
    assert_violations(
        [(300, build_snapshot("leaf", CHILD, &[BLOB, OTHER]))],
        &["P4.final_list"],
    );
}

#[test]
fn p4_allows_a_sent_parent_or_its_blob_until_the_hub_confirms_them() {
    // BLOB stands for the withheld parent, and OTHER for the blob that is sent with it.
    let is_accepted = |missing: &[Id], query_time| {
        let hubs = vec!["hub-1".into(), "hub-2".into()];
        let report = check_with([
            (
                50,
                Event::Supplying {
                    id: BLOB,
                    blob: build_missing(&[OTHER]).pop_first(),
                },
            ),
            (70, Event::Supplied { id: BLOB, hubs }),
            (query_time, build_missing_list(Some(missing))),
        ]);
        !report.violations.contains_key("P4.wrong_missing_list")
    };
    assert_eq!(
        [45, 60, 80].map(|time| is_accepted(&[BLOB], time)),
        [true, true, false]
    );
    assert_eq!(
        [45, 60, 80].map(|time| is_accepted(&[OTHER], time)),
        [false, true, false]
    );
    assert_eq!(
        [45, 60, 80].map(|time| is_accepted(&[BLOB, OTHER], time)),
        [false; 3]
    );
}

#[test]
fn p5_requires_every_manifest_within_the_limit() {
    let deadline = QUIET_TIME + CONVERGENCE_LIMIT;
    assert_violations(build_third_commit([50, 50, deadline]), &[]);
    assert_violations(
        build_third_commit([50, 50, deadline + 1]),
        &["P5.manifests"],
    );
    assert_violations(
        [(
            50,
            Event::Committed {
                node: "leaf".into(),
                id: OTHER,
            },
        )],
        &["P5.heads", "P5.manifests"],
    );
}

#[test]
fn p5_requires_every_nodes_heads() {
    assert_violations(
        [(300, build_snapshot("hub-2", ROOT, &[BLOB]))],
        &["P5.heads"],
    );
    let observer = Event::Observer {
        node: "silent".into(),
        role: Role::ShallowLeaf,
    };
    assert_violations([(0, observer)], &["P5.no_answer", "history.incomplete"]);
}

#[test]
fn heal_time_is_that_of_the_slowest_node() {
    let heal = (
        60,
        Event::Fault {
            kind: Fault::Heal,
            node: None,
        },
    );
    let report = check_with(build_third_commit([50, 70, 90]).into_iter().chain([heal]));
    assert_eq!(report.heal_milliseconds, [Some(30)]);
}

#[test]
fn a_failure_must_be_retryable() {
    assert_violations(
        [(50, build_failure("leaf", "io", false))],
        &["interface.unexpected_failure"],
    );
}

fn build_fault(kind: Fault, node: &str) -> Event {
    Event::Fault {
        kind,
        node: Some(node.into()),
    }
}

fn build_failure(node: &str, code: &str, is_retryable: bool) -> Event {
    let [node, request, code, message] = [node, "commit", code, ""].map(String::from);
    Event::Failure {
        node,
        request,
        code,
        message,
        is_retryable,
    }
}

#[test]
fn damage_is_reported_only_where_it_was_injected_and_is_repaired() {
    let damage = (
        50,
        Event::Damaged {
            node: "hub-1".into(),
            manifests: vec![CHILD],
        },
    );
    let repair = (
        70,
        Event::Verified {
            node: "hub-1".into(),
        },
    );
    let assert_with =
        |event, expected| assert_violations([damage.clone(), repair.clone(), event], expected);
    assert_violations([damage.clone()], &["P2.not_repaired"]);
    assert_with((60, build_failure("hub-1", "damaged", true)), &[]);
    assert_with(
        (60, build_failure("hub-2", "damaged", true)),
        &["interface.unexpected_failure"],
    );
    assert_with(
        (60, build_failure("hub-1", "verification_failed", false)),
        &[],
    );
    assert_with(
        (80, build_failure("hub-1", "verification_failed", false)),
        &["interface.unexpected_failure"],
    );
    let disk = Event::Disk {
        node: "hub-1".into(),
        whole: Vec::new(),
        incomplete: vec![ROOT, DEFERRED],
    };
    assert_with((60, disk.clone()), &[]);
    assert_with((80, disk), &["P1.not_on_disk", "P3.not_on_disk"]);
}

#[test]
fn a_full_disk_is_reported_only_while_it_is_full() {
    let assert_at = |time, expected| {
        let failure = (time, build_failure("leaf", "disk_full", false));
        let faults = [
            (50, build_fault(Fault::FullDisk, "leaf")),
            (70, build_fault(Fault::Recovery, "leaf")),
        ];
        assert_violations(faults.into_iter().chain([failure]), expected);
    };
    assert_at(40, &["interface.unexpected_failure"]);
    assert_at(60, &[]);
    assert_at(80, &["interface.unexpected_failure"]);
}

#[test]
fn a_leaf_keeps_what_its_saved_disk_showed_and_catches_up() {
    let assert_with = |kind, listings: [&[Id]; 2], expected| {
        let events = [
            (45, build_fault(Fault::SaveDisk, "leaf")),
            (50, build_fault(kind, "leaf")),
            (
                55,
                Event::Observer {
                    node: "leaf".into(),
                    role: Role::FullLeaf,
                },
            ),
            (60, build_listing("leaf", listings[0], &[])),
            (70, build_listing("leaf", listings[1], &[])),
        ];
        assert_violations(events, expected);
    };
    assert_with(Fault::OldDisk, [&[ROOT, CHILD], &[]], &[]);
    assert_with(Fault::OldDisk, [&[ROOT], &[CHILD]], &["P3.disappeared"]);
    assert_with(Fault::EmptyDisk, [&[ROOT], &[CHILD]], &[]);
    assert_with(Fault::EmptyDisk, [&[ROOT], &[]], &["P5.manifests"]);
}

#[test]
fn a_scoped_leaf_needs_baselines_but_not_parents() {
    let has_absent_reference = |baseline| {
        let (branch, message) = ("main".into(), "child".into());
        let report = check_with([
            (
                0,
                Event::Observer {
                    node: "scoped".into(),
                    role: Role::ShallowLeaf,
                },
            ),
            (
                50,
                Event::Manifest(Manifest {
                    closed: false,
                    id: CHILD,
                    parents: vec![ROOT],
                    baseline,
                    branch,
                    message,
                }),
            ),
            (50, build_listing("scoped", &[CHILD], &[])),
        ]);
        report.violations.contains_key("P2.absent_reference")
    };
    assert_eq!([None, Some(ROOT)].map(has_absent_reference), [false, true]);
}

#[test]
fn a_widened_scope_gets_the_branch_and_its_heads() {
    let assert_with = |is_whole, listed: &[Id], head, expected| {
        let (node, other_heads) = (
            "scoped".to_owned(),
            BTreeMap::from([("main".to_owned(), head)]),
        );
        let events = [
            (
                0,
                Event::Observer {
                    node: node.clone(),
                    role: Role::WidenedLeaf,
                },
            ),
            (
                50,
                Event::Widened {
                    node: node.clone(),
                    branch: "main".into(),
                    is_whole,
                },
            ),
            (60, build_listing(&node, listed, &[])),
            (
                200,
                Event::Snapshot {
                    node,
                    heads: Id(0),
                    other_heads,
                    deferred: BTreeMap::new(),
                },
            ),
        ];
        assert_violations(events, expected);
    };
    assert_with(true, &[ROOT, CHILD], CHILD, &[]);
    assert_with(true, &[CHILD], CHILD, &["P5.manifests"]);
    assert_with(false, &[CHILD], CHILD, &[]);
    assert_with(false, &[ROOT], ROOT, &["P5.manifests"]);
    assert_with(false, &[ROOT, CHILD], ROOT, &["P5.heads"]);
}

#[test]
fn a_pull_brings_all_that_the_hub_showed_in_the_scope() {
    let assert_with = |glob: &str, pull_time, expected| {
        let pull = Event::Pulled {
            node: "leaf".into(),
            hub: "hub-1".into(),
            glob: glob.into(),
        };
        assert_violations(
            build_third_commit([50, 50, 70])
                .into_iter()
                .chain([(pull_time, pull)]),
            expected,
        );
    };
    assert_with("*", 80, &[]);
    assert_with("*", 60, &["interface.incomplete_pull"]);
    assert_with("main", 60, &["interface.incomplete_pull"]);
    assert_with("storm-*", 60, &[]);
}

#[test]
fn a_backup_has_each_push_unless_both_its_hubs_were_down() {
    let build_backup = |hubs: &[&str], manifests: &[Id]| {
        (
            50,
            Event::Backup {
                hubs: hubs.iter().map(|&hub| hub.into()).collect(),
                manifests: manifests.into(),
            },
        )
    };
    assert_violations([build_backup(&["hub-1"], &[ROOT, CHILD])], &[]);
    assert_violations([build_backup(&["hub-1"], &[ROOT])], &["backup.incomplete"]);
    assert_violations([build_backup(&["hub-3"], &[ROOT])], &[]);
    assert_violations(
        [
            build_backup(&["hub-1"], &[ROOT]),
            (50, build_failure("hub-1", "transport", true)),
        ],
        &[],
    );
}

#[test]
fn a_token_has_its_access_from_creation_to_revocation() {
    let assert_with = |requests: &[(Time, &str, bool, Option<&str>)], expected| {
        let name = || "token".to_owned();
        let changes = [
            (
                40,
                Event::TokenCreated {
                    name: name(),
                    is_read_only: true,
                    pending_hubs: Vec::new(),
                },
            ),
            (60, Event::TokenRevoking { name: name() }),
            (
                70,
                Event::TokenRevoked {
                    name: name(),
                    pending_hubs: vec!["hub-2".into()],
                },
            ),
        ];
        let requests = requests.iter().map(|&(time, node, is_write, refusal)| {
            (
                time,
                Event::TokenUsed {
                    node: node.into(),
                    name: name(),
                    is_write,
                    refusal: refusal.map(String::from),
                },
            )
        });
        assert_violations(changes.into_iter().chain(requests), expected);
    };
    let rejection = Some("unauthenticated");
    assert_with(
        &[
            (50, "hub-1", false, None),
            (50, "hub-1", true, Some("forbidden")),
        ],
        &[],
    );
    assert_with(
        &[(65, "hub-1", false, rejection), (80, "hub-2", false, None)],
        &[],
    );
    assert_with(&[(50, "hub-1", true, None)], &["token.wrong_access"]);
    assert_with(
        &[(50, "hub-1", false, rejection)],
        &["token.refused_while_valid"],
    );
    assert_with(
        &[(80, "hub-1", false, None)],
        &["token.served_after_revocation"],
    );
    assert_with(
        &[(80, "hub-2", false, rejection), (90, "hub-2", false, None)],
        &["token.served_after_revocation"],
    );
    assert_with(&[(200, "hub-2", false, None)], &["token.never_revoked"]);
}

#[test]
fn a_response_must_have_its_expected_value() {
    for (expectation, check) in [
        (Expectation::AcknowledgedBlob, "P1.not_served"),
        (Expectation::FileContent, "P2.wrong_content"),
        (Expectation::MergeConflict, "merge.wrong_conflict"),
    ] {
        let build_response = |actual: &str| {
            [(
                50,
                Event::Response {
                    node: "leaf".into(),
                    expectation,
                    expected: "a".into(),
                    actual: actual.into(),
                },
            )]
        };
        assert_violations(build_response("a"), &[]);
        assert_violations(build_response("b"), &[check]);
    }
}

#[test]
fn a_subscriber_receives_every_manifest_after_its_parents() {
    let build_events = |premature: &[Id], received: &[Id]| {
        let (premature, received) = (
            premature.into(),
            Id::compute_digest(received.iter().copied()),
        );
        [(
            200,
            Event::Streamed {
                hub: "hub-1".into(),
                premature,
                received,
            },
        )]
    };
    assert_violations(build_events(&[], &[ROOT, CHILD]), &[]);
    assert_violations(
        build_events(&[CHILD], &[ROOT, CHILD]),
        &["events.out_of_order"],
    );
    assert_violations(build_events(&[], &[ROOT]), &["events.incomplete"]);
}
