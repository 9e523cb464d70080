//! A branch's policy, on every way in which a commit can enter the branch.

use weir_format::{Entry, Id, LandingTerm, Manifest, ManifestHeader};
use weir_protocol::{BranchState, CheckState, LandingOutcome, RefusalReason};

use crate::first_tip::write_child_newer_than;
use crate::ledgers::make_check_task;
use crate::support::Fixture;

#[track_caller]
fn get_refusal(fixture: &Fixture, ticket: u64) -> RefusalReason {
    match fixture.get_outcome(ticket) {
        LandingOutcome::Refused { reason, .. } => reason,
        outcome => panic!("unexpected outcome {outcome:?}"),
    }
}

#[track_caller]
fn expect_refusal(fixture: &mut Fixture, source: Id, expected: RefusalReason) {
    let ticket = fixture.land(source, "main");
    assert_eq!(get_refusal(fixture, ticket), expected);
}

#[test]
fn each_required_check_must_have_passed_on_the_source_itself() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    fixture.set_policy("main", &[], &["lint", "unit"]);
    let source = fixture.commit("task", &[root], &[("b", "b")]);
    let child = fixture.commit("task", &[source], &[("c", "c")]);
    let steps = [
        (RefusalReason::ChecksPending, "lint", CheckState::Failed),
        (RefusalReason::Forbidden, "lint", CheckState::Passed),
        (RefusalReason::ChecksPending, "optional", CheckState::Failed),
        (RefusalReason::ChecksPending, "unit", CheckState::Passed),
    ];
    for (nonce, (expected, name, state)) in (0..).zip(steps) {
        expect_refusal(&mut fixture, source, expected);
        fixture
            .run_ledger_task(make_check_task(source, name, state, nonce))
            .unwrap();
        fixture.elect_leader();
    }
    expect_refusal(&mut fixture, child, RefusalReason::ChecksPending);
    let id = fixture.land_cleanly(source);

    // A retry must learn that its source has landed, whatever has been recorded since.
    fixture
        .run_ledger_task(make_check_task(source, "unit", CheckState::Failed, 9))
        .unwrap();
    let ticket = fixture.land(source, "main");
    assert_eq!(fixture.get_landing(ticket), (id, true));
}

#[test]
fn a_policy_applies_to_a_landing_whose_merge_began_before_it() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    let source = fixture.commit("task", &[root], &[("b", "b")]);
    let ticket = fixture.submit(source, "main");
    fixture.set_policy("main", &["release"], &[]);
    assert_eq!(get_refusal(&fixture, ticket), RefusalReason::Forbidden);
    assert_eq!(fixture.get_tip("main"), root);
}

#[test]
fn a_refused_head_does_not_become_the_first_tip() {
    let mut fixture = Fixture::new();
    fixture.set_policy("main", &["release"], &[]);
    fixture.token_name = Some("agent");
    let refused = fixture.commit("main", &[], &[("refused", "a")]);
    expect_refusal(&mut fixture, refused, RefusalReason::Forbidden);
    fixture.adopting_branches.push("main".to_owned());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.records["main"].state, BranchState::AwaitingFirstTip);

    fixture.token_name = Some("release");
    let allowed = fixture.commit("main", &[], &[("allowed", "a")]);
    assert_eq!(fixture.land_cleanly(allowed), allowed);
}

#[test]
fn protection_lands_only_the_earlier_heads_that_its_policy_allows() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    for name in ["release-1", "agent", "release-2"] {
        fixture.token_name = Some(name);
        fixture.commit("stable", &[root], &[(name, "text")]);
    }
    fixture.set_policy("stable", &["release-*"], &[]);
    assert_eq!(
        fixture.list_paths("stable"),
        ["a", "release-1", "release-2"]
    );
}

#[test]
fn a_pushed_copy_of_a_deposed_proposal_does_not_land_its_source() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    fixture.set_policy("main", &["release"], &[]);
    fixture.token_name = Some("agent");
    let fork = fixture.commit("main", &[root], &[("b", "b")]);
    let mut header = ManifestHeader {
        parents: vec![root, fork],
        baseline: Some(fork),
        branch: "main".to_owned(),
        ..ManifestHeader::default()
    };
    header.mark_landing(LandingTerm { epoch: 1, term: 1 });
    fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.get_tip("main"), root);
    assert!(fixture.host.warnings[0].contains("\"agent\" may not land"));
}

/// Protects `main` again, with the required check `unit`, beside a former tip that has the file `landed` and the result `state`.
fn protect_beside_former_tip(state: CheckState, is_closed: bool) -> Fixture {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.token_name = Some("agent");
    let task = fixture.commit("task", &[root], &[("landed", "landed")]);
    let tip = fixture.land_cleanly(task);
    fixture
        .run_ledger_task(make_check_task(tip, "unit", state, 0))
        .unwrap();
    if is_closed {
        fixture.close_head(tip);
    }
    fixture.set_protection("main", false);
    let fork = fixture.commit("main", &[root], &[("fork", "fork")]);
    write_child_newer_than(&mut fixture, fork, tip);
    fixture.set_policy("main", &["agent"], &["unit"]);
    fixture
}

#[test]
fn a_former_tip_that_passes_a_new_policy_is_landed() {
    for is_closed in [false, true] {
        let fixture = protect_beside_former_tip(CheckState::Passed, is_closed);
        assert_eq!(fixture.list_paths("main"), ["base", "fork", "landed"]);
    }
}

#[test]
fn a_failed_check_of_a_former_tip_applies_to_its_child_until_that_has_a_result() {
    for is_closed in [false, true] {
        let mut fixture = protect_beside_former_tip(CheckState::Failed, is_closed);
        assert_eq!(fixture.list_paths("main"), ["base", "fork"]);
        let child = fixture.list_open_heads()[1];
        expect_refusal(&mut fixture, child, RefusalReason::Forbidden);
        fixture
            .run_ledger_task(make_check_task(child, "unit", CheckState::Passed, 1))
            .unwrap();
        fixture.land_cleanly(child);
    }
}

#[test]
fn a_change_with_the_header_of_a_restoring_manifest_needs_its_own_checks() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    fixture.set_policy("main", &[], &["unit"]);
    let fork = fixture.commit("main", &[root], &[("b", "b")]);
    fixture
        .run_ledger_task(make_check_task(fork, "unit", CheckState::Passed, 0))
        .unwrap();
    let header = ManifestHeader {
        parents: vec![fork],
        baseline: Some(fork),
        author: "weir".to_owned(),
        message: format!("Restore the fork {fork:.12}"),
        ..fixture.read_header(fork)
    };
    let deletion = Entry {
        path: b"a",
        file: None,
    };
    let child = fixture.write_manifest(Vec::new(), Manifest::build(&header, [deletion]).unwrap());
    expect_refusal(&mut fixture, child, RefusalReason::ChecksPending);
}

#[test]
fn a_revocation_applies_to_a_landing_whose_merge_began_before_it() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    fixture.token_name = Some("agent");
    // Concurrent landings are merged in jobs of their own.
    let tickets = ["b", "c"].map(|name| {
        let source = fixture.commit(name, &[root], &[(name, name)]);
        fixture.submit(source, "main")
    });
    fixture.poll();
    fixture.host.are_tokens_revoked = true;
    fixture.run_until_idle();
    for ticket in tickets {
        assert_eq!(get_refusal(&fixture, ticket), RefusalReason::Forbidden);
    }
    assert_eq!(fixture.get_tip("main"), root);
}

#[test]
fn an_adoption_lands_the_checked_heads_that_landings_of_an_earlier_epoch_retired() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    fixture.set_policy("main", &[], &["unit"]);
    let mut previous_tip = root;
    for (nonce, name, state) in [
        (0, "a", CheckState::Passed),
        (1, "b", CheckState::Failed),
        (2, "c", CheckState::Passed),
    ] {
        let head = fixture.commit("main", &[root], &[(name, name)]);
        fixture
            .run_ledger_task(make_check_task(head, "unit", state, nonce))
            .unwrap();
        let mut header = ManifestHeader {
            parents: vec![previous_tip, head],
            baseline: Some(head),
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        };
        header.mark_landing(LandingTerm { epoch: 0, term: 1 });
        previous_tip = fixture.write_manifest(Vec::new(), Manifest::build(&header, []).unwrap());
    }
    fixture.adopting_branches.push("main".to_owned());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_paths("main"), ["a", "base", "c"]);
}

#[test]
fn an_adoption_says_why_it_leaves_a_head_that_a_rotated_token_pushed_to_0_4_0() {
    let (mut fixture, root) = Fixture::with_root(&[("base", "base")]);
    // The name has one revoked token and a valid one. The fixture's batches record only the name, as those of 0.4.0 do.
    fixture.token_name = Some(crate::support::REVOKED_TOKEN_NAME);
    let head = fixture.commit("main", &[root], &[("head", "head")]);
    fixture.adopting_branches.push("main".to_owned());
    fixture.elect_leader();
    fixture.run_until_idle();
    assert_eq!(fixture.list_paths("main"), ["base"]);
    let cause = fixture.leader.describe_fork("main", head);
    assert!(cause.contains("an earlier token of that name"), "{cause}");
}
