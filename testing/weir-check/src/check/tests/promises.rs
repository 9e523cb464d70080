//! The checks of P1 to P5, and of I16.

use super::*;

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
fn i16_requires_the_token_of_the_commits_own_tree() {
    let build_pusher = |author: &str, pushed_by: Option<&str>| {
        let event = Event::Pusher {
            node: "hub-1".into(),
            id: CHILD,
            author: author.into(),
            pushed_by: pushed_by.map(String::from),
        };
        [(50, event)]
    };
    let [named, unnamed] = [Some("tree-1"), None].map(|name| build_pusher("tree-1", name));
    assert_violations([unnamed.clone(), named.clone()].concat(), &[]);
    assert_violations(
        [named.clone(), unnamed.clone()].concat(),
        &["I16.no_pusher"],
    );
    let mut named_elsewhere = named;
    if let Event::Pusher { node, .. } = &mut named_elsewhere[0].1 {
        *node = "hub-2".into();
    }
    assert_violations([unnamed, named_elsewhere].concat(), &["I16.no_pusher"]);
    assert_violations(build_pusher("tree-1", None), &["I16.no_pusher"]);
    for (author, pushed_by) in [
        ("tree-1", Some("tree-2")),
        ("tree-1", Some("leaf")),
        ("leaf", Some("tree-1")),
    ] {
        assert_violations(build_pusher(author, pushed_by), &["I16.wrong_pusher"]);
    }
}
