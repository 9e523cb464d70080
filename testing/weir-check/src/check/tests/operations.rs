//! The checks of faults, scopes, pulls, backups, tokens and subscriptions.

use super::*;

#[test]
fn a_failure_must_be_retryable() {
    assert_violations(
        [(50, build_failure("leaf", "io", false))],
        &["interface.unexpected_failure"],
    );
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
fn a_backup_has_each_push_even_if_its_hubs_were_down() {
    let build_backup = |manifests: &[Id]| {
        let manifests = manifests.into();
        (50, Event::Backup { manifests })
    };
    assert_violations([build_backup(&[ROOT, CHILD])], &[]);
    assert_violations([build_backup(&[ROOT])], &["backup.incomplete"]);
    let failures = ["hub-1", "hub-2"].map(|hub| (50, build_failure(hub, "transport", true)));
    assert_violations(
        failures.into_iter().chain([build_backup(&[ROOT])]),
        &["backup.incomplete"],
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
        (
            Expectation::LandingNeedsMajority,
            "P6.landed_without_majority",
        ),
        (
            Expectation::ConfirmationNeedsMajority,
            "P6.confirmed_without_majority",
        ),
        (Expectation::PulledHead, "interface.incomplete_pull"),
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

#[test]
fn a_branch_is_in_use_only_if_the_leaf_has_since_lost_its_disk() {
    for (commit_time, has_lost_disk, is_expected) in
        [(50, true, true), (70, true, false), (50, false, false)]
    {
        let intent = Event::Intent {
            message: "agent-1 edit".into(),
            tree: TREE,
        };
        let mut failure = build_failure("leaf", "already_exists", false);
        if let Event::Failure { message, .. } = &mut failure {
            *message = r#"the branch "agent-1" is in use"#.into();
        }
        let loss = has_lost_disk.then(|| (60, build_fault(Fault::EmptyDisk, "leaf")));
        let report = check_with(
            [(commit_time, intent), (80, failure)]
                .into_iter()
                .chain(loss),
        );
        let is_reported = report
            .violations
            .contains_key("interface.unexpected_failure");
        assert_eq!(is_reported, !is_expected, "{commit_time}, {has_lost_disk}");
    }
}

#[test]
fn each_commit_of_the_shared_leaf_reaches_the_hubs() {
    assert_violations([(50, Event::SharedCommit { id: CHILD })], &[]);
    assert_violations(
        [(50, Event::SharedCommit { id: OTHER })],
        &["P5.lost_commit"],
    );
}

#[test]
fn each_checkout_of_the_shared_leaf_has_its_content() {
    let build_checkout = |tree| {
        let node = "shared".into();
        [(
            50,
            Event::SharedCheckout {
                node,
                id: CHILD,
                tree,
            },
        )]
    };
    assert_violations(build_checkout(TREE), &[]);
    assert_violations(build_checkout(OTHER), &["P2.wrong_content"]);
}

#[test]
fn git_the_files_and_a_confined_token_get_the_expected_response() {
    for (expectation, check) in [
        (Expectation::GitStatus, "I14.wrong_status"),
        (Expectation::TreeContent, "I15.wrong_tree"),
        (Expectation::ConfinedAccess, "token.not_confined"),
    ] {
        let build_response = |actual: &str| {
            let (node, expected, actual) = ("shared".into(), "right".into(), actual.into());
            [(
                50,
                Event::Response {
                    node,
                    expectation,
                    expected,
                    actual,
                },
            )]
        };
        assert_violations(build_response("right"), &[]);
        assert_violations(build_response("wrong"), &[check]);
    }
}
