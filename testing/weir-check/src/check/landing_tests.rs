//! Each test alters a correct history of landings in one way, and expects the check that covers it to fail.

use super::check_records;
use crate::landing_files::{LandingFiles, SHARED_PATH, format_slot_key};
use crate::record::{Event, Id, Manifest, Record, Role, Time};

const FIRST_TIP: Id = Id(1);
/// Children of the first tip. The first and the third change one slot.
const SOURCES: [Id; 3] = [Id(2), Id(3), Id(4)];
/// The landings of the first two sources.
const LANDINGS: [Id; 2] = [Id(5), Id(6)];
const OTHER: Id = Id(7);

fn build_files(slots: &[(usize, Id)]) -> LandingFiles {
    LandingFiles(
        slots
            .iter()
            .map(|(index, id)| (format_slot_key(*index), id.to_string()))
            .collect(),
    )
}

fn build_manifest(id: Id, parents: &[Id], branch: &str) -> Event {
    Event::Manifest(Manifest {
        id,
        parents: parents.into(),
        baseline: None,
        branch: branch.into(),
        message: id.to_string(),
        closed: false,
    })
}

fn build_tip(node: &str, id: Id, is_confirmed: bool) -> Event {
    Event::Tip {
        node: node.into(),
        id: Some(id),
        is_confirmed,
    }
}

fn build_tree(id: Id, slots: &[(usize, Id)]) -> Event {
    Event::Tree {
        node: "hub".into(),
        id,
        tree: build_files(slots).build_tree().compute_digest(),
    }
}

fn build_conflict(source: Id, path: &str) -> Event {
    Event::Conflicted {
        source,
        paths: Some([path.to_owned()].into()),
    }
}

fn build_history() -> Vec<Event> {
    let build_intent = |id: Id, slots: &[_]| Event::LandingIntent {
        message: id.to_string(),
        files: build_files(slots),
    };
    let mut events = vec![
        Event::Observer {
            node: "hub".into(),
            role: Role::Hub,
        },
        build_intent(FIRST_TIP, &[]),
        build_manifest(FIRST_TIP, &[], "main"),
    ];
    for (source, slot) in SOURCES.into_iter().zip([0, 1, 0]) {
        events.extend([
            build_intent(source, &[(slot, source)]),
            build_manifest(source, &[FIRST_TIP], "task"),
        ]);
    }
    events.extend([
        build_manifest(LANDINGS[0], &[FIRST_TIP, SOURCES[0]], "main"),
        build_manifest(LANDINGS[1], &[LANDINGS[0], SOURCES[1]], "main"),
        Event::Landed {
            source: SOURCES[1],
            id: LANDINGS[1],
        },
        build_conflict(SOURCES[2], SHARED_PATH),
        build_tip("hub", LANDINGS[1], true),
        build_tree(LANDINGS[1], &[(0, SOURCES[0]), (1, SOURCES[1])]),
    ]);
    events
}

/// Compares the violations that `additions` cause. The history has no listings, so it fails other checks by itself.
#[track_caller]
fn assert_violations(additions: impl IntoIterator<Item = Event>, expected: &[&str]) {
    let build_record = |(event, time): (Event, Time)| Record {
        start: time,
        end: time,
        event,
    };
    let events = build_history().into_iter().chain(additions);
    let mut violations = check_records(events.zip(0..).map(build_record).collect(), 0).violations;
    violations.retain(|check, _| !check.starts_with("history.") && *check != "P5.no_answer");
    assert_eq!(
        Vec::from_iter(violations.keys().copied()),
        expected,
        "{violations:#?}"
    );
}

#[test]
fn correct_landings_pass() {
    assert_violations([], &[]);
}

#[test]
fn acknowledged_landing_must_be_in_main_under_its_id() {
    assert_violations(
        [Event::Landed {
            source: SOURCES[2],
            id: OTHER,
        }],
        &["P6.lost_landing"],
    );
    assert_violations(
        [Event::Landed {
            source: SOURCES[0],
            id: LANDINGS[1],
        }],
        &["P6.wrong_landing"],
    );
}

#[test]
fn tips_form_one_chain() {
    let sibling = build_manifest(OTHER, &[FIRST_TIP, SOURCES[1]], "main");
    assert_violations(
        [sibling, build_tip("leaf", OTHER, false)],
        &["P6.divergent_tip"],
    );
}

#[test]
fn only_an_unconfirmed_tip_may_be_old_and_no_node_goes_back() {
    assert_violations([build_tip("leaf", LANDINGS[0], false)], &[]);
    assert_violations([build_tip("leaf", LANDINGS[0], true)], &["P6.stale_pull"]);
    assert_violations(
        [build_tip("hub", LANDINGS[0], false)],
        &["P6.tip_went_back"],
    );
}

#[test]
fn tips_must_converge() {
    let observer = Event::Observer {
        node: "leaf".into(),
        role: Role::MainLeaf,
    };
    assert_violations(
        [observer, build_tip("leaf", LANDINGS[0], false)],
        &["P5.manifests", "P5.tips"],
    );
}

#[test]
fn landing_must_have_the_changes_of_both_parents() {
    assert_violations(
        [build_tree(LANDINGS[1], &[(1, SOURCES[1])])],
        &["P2.wrong_content"],
    );
}

#[test]
fn conflicts_are_exactly_those_of_the_model() {
    assert_violations(
        [build_conflict(SOURCES[1], SHARED_PATH)],
        &["P6.false_conflict"],
    );
    assert_violations(
        [build_conflict(SOURCES[2], "other")],
        &["P6.false_conflict"],
    );
    assert_violations(
        [build_manifest(OTHER, &[LANDINGS[1], SOURCES[2]], "main")],
        &["P2.never_committed", "P6.missed_conflict"],
    );
}

#[test]
fn revert_undoes_its_landing_alone() {
    let build_revert = |slots: &[_]| {
        [
            Event::Reverting {
                branch: "revert".into(),
                id: LANDINGS[0],
            },
            build_manifest(OTHER, &[LANDINGS[1]], "revert"),
            build_tree(OTHER, slots),
        ]
    };
    assert_violations(build_revert(&[(1, SOURCES[1])]), &[]);
    assert_violations(build_revert(&[]), &["P2.wrong_content"]);
    assert_violations(
        [Event::RevertConflicted {
            id: LANDINGS[0],
            head: LANDINGS[1],
        }],
        &["P6.false_conflict"],
    );
}

#[test]
fn acknowledged_closing_must_exist() {
    assert_violations(
        [Event::Closed {
            id: SOURCES[2],
            closing_id: OTHER,
        }],
        &["interface.not_closed"],
    );
}

#[test]
fn restoring_manifest_copies_a_fork_that_a_landing_retired() {
    let [fork, proposal, restoring, closing] = [8, 9, 10, 11].map(|prefix| Id(prefix << 56));
    let build_header = |id, parents: &[Id], message: &str| Manifest {
        id,
        parents: parents.into(),
        baseline: None,
        branch: "main".into(),
        message: message.into(),
        closed: id == closing,
    };
    let assert_with = |alter: fn(&mut [Manifest; 3]), additions: &[Event], expected: &[&str]| {
        let mut manifests = [
            build_header(fork, &[FIRST_TIP], "fork"),
            build_header(proposal, &[LANDINGS[0], fork], "proposal"),
            build_header(restoring, &[fork], "Restore the fork 080000000000"),
        ];
        alter(&mut manifests);
        let mut events = Vec::from(manifests.map(Event::Manifest));
        events.extend(["fork", "merge"].map(|message| Event::LandingIntent {
            message: message.into(),
            files: build_files(&[(2, fork)]),
        }));
        events.extend_from_slice(additions);
        assert_violations(events, expected);
    };
    let copies = [
        Event::Manifest(build_header(closing, &[restoring], "close")),
        build_tree(restoring, &[(2, fork)]),
        build_tree(closing, &[(2, fork)]),
    ];
    assert_with(|_| {}, &copies, &[]);
    assert_with(|_| {}, &[build_tree(restoring, &[])], &["P2.wrong_content"]);
    let alterations: [fn(&mut [Manifest; 3]); 7] = [
        |[fork, ..]| fork.branch = "task".into(),
        |[_, proposal, _]| proposal.parents[1] = SOURCES[1],
        |[_, proposal, _]| proposal.message = "merge".into(),
        |[_, proposal, _]| proposal.branch = "task".into(),
        |[.., restoring]| restoring.branch = "task".into(),
        |[.., restoring]| restoring.parents.extend(LANDINGS),
        |[.., restoring]| restoring.message = "Restore the fork 090000000000".into(),
    ];
    for alter in alterations {
        assert_with(alter, &[], &["P2.never_committed"]);
    }
}

fn build_result(id: Id, has_passed: bool) -> [Event; 2] {
    [
        Event::TipCheckSetting { id, has_passed },
        Event::TipCheckSet,
    ]
}

fn build_passed_tip(node: &str, id: Id, is_confirmed: bool) -> Event {
    Event::PassedTip {
        node: node.into(),
        id: Some(id),
        is_confirmed,
    }
}

/// Both landings pass, and the hub shows the second. Then come `additions`.
#[track_caller]
fn assert_violations_after_results(additions: impl IntoIterator<Item = Event>, expected: &[&str]) {
    let results = LANDINGS.into_iter().flat_map(|id| build_result(id, true));
    let events = results.chain([build_passed_tip("hub", LANDINGS[1], false)]);
    assert_violations(events.chain(additions), expected);
}

#[test]
fn the_passed_tip_is_a_tip_that_has_passed() {
    assert_violations_after_results([build_passed_tip("leaf", LANDINGS[0], false)], &[]);
    assert_violations_after_results(
        [build_passed_tip("leaf", FIRST_TIP, false)],
        &["passed.never_passed"],
    );
}

#[test]
fn the_passed_tip_goes_back_only_with_its_result() {
    let old_answer = || build_passed_tip("hub", LANDINGS[0], false);
    assert_violations_after_results([old_answer()], &["P5.passed_tip", "passed.went_back"]);
    let failure = || build_result(LANDINGS[1], false).into_iter();
    assert_violations_after_results(failure().chain([old_answer()]), &[]);
    assert_violations_after_results(failure(), &["P5.passed_tip"]);
}

#[test]
fn a_confirmed_passed_tip_reflects_each_acknowledged_result() {
    assert_violations_after_results(
        [build_passed_tip("leaf", LANDINGS[0], true)],
        &["passed.stale_pull"],
    );
}

#[test]
fn only_the_pausing_token_moves_a_paused_tip() {
    let build_pause = |tip, own_landing| [Event::Paused { tip, own_landing }];
    assert_violations(build_pause(LANDINGS[1], None), &[]);
    assert_violations(build_pause(LANDINGS[0], Some(LANDINGS[1])), &[]);
    assert_violations(build_pause(LANDINGS[0], None), &["pause.tip_moved"]);
    assert_violations(
        build_pause(FIRST_TIP, Some(LANDINGS[1])),
        &["pause.tip_moved"],
    );
}

#[test]
fn a_forbidden_source_stays_out_of_main() {
    let build_request = |source| [Event::ForbiddenLanding { source }];
    assert_violations(build_request(SOURCES[2]), &[]);
    assert_violations(build_request(SOURCES[0]), &["token.forbidden_landing"]);
}
