//! Tags and check results.

use weir_format::Id;
use weir_landing::{Answer, LedgerTask};
use weir_protocol::{
    CheckResult, CheckState, ErrorCode, LandingOutcome, LockAction, LockOutcome, LockRequest, Tag,
    TagOutcome,
};

use crate::support::Fixture;

fn make_tag_task(tags: &[(&str, Id)]) -> LedgerTask {
    let make_tag = |&(name, id): &(&str, Id)| Tag::new(name.to_owned(), id, Vec::new()).unwrap();
    LedgerTask::CreateTags(tags.iter().map(make_tag).collect())
}

pub fn make_check_task(id: Id, name: &str, state: CheckState, nonce: u64) -> LedgerTask {
    LedgerTask::SetCheck(id, CheckResult::new(name.to_owned(), state, nonce).unwrap())
}

fn list_states(fixture: &mut Fixture, id: Id) -> Vec<CheckState> {
    match fixture.run_ledger_task(LedgerTask::ListChecks(id)) {
        Ok(Answer::Checks(_, results)) => results.iter().map(|result| result.state).collect(),
        answer => panic!("unexpected answer {answer:?}"),
    }
}

#[test]
fn the_first_tag_of_a_name_is_permanent() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    let other = fixture.commit("task", &[root], &[("b", "b")]);
    let first = fixture.submit_ledger_task(make_tag_task(&[("v1", root), ("main", root)]));
    let second = fixture.submit_ledger_task(make_tag_task(&[("v1", other)]));
    fixture.propose_all();
    assert!(
        !fixture.host.answers.contains_key(&second),
        "the page has not committed"
    );
    fixture.drain();
    let expected = vec![TagOutcome::Created, TagOutcome::ProtectedBranch];
    assert_eq!(fixture.host.answers[&first], Ok(Answer::Tags(expected)));
    assert_eq!(
        fixture.host.answers[&second],
        Ok(Answer::Tags(vec![TagOutcome::Taken(root)]))
    );

    fixture.elect_leader();
    let answer = fixture.run_ledger_task(make_tag_task(&[("v1", root), ("v1", other)]));
    assert_eq!(
        answer,
        Ok(Answer::Tags(vec![
            TagOutcome::Unchanged,
            TagOutcome::Taken(root)
        ]))
    );
}

#[test]
fn a_branch_with_the_name_of_a_tag_does_not_become_protected() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    fixture
        .run_ledger_task(make_tag_task(&[("v1", root)]))
        .unwrap();
    let head = fixture.commit("v1", &[root], &[("b", "b")]);
    for ticket in [fixture.land(head, "v1"), fixture.set_policy("v1", &[], &[])] {
        assert!(matches!(
            fixture.get_outcome(ticket),
            LandingOutcome::Refused { .. }
        ));
    }
    assert!(!fixture.records.contains_key("v1"));
}

#[test]
fn the_stored_pages_of_a_deposed_leader_have_no_effect() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    let other = fixture.commit("task", &[root], &[("b", "b")]);
    fixture.submit_ledger_task(make_tag_task(&[("v1", root)]));
    fixture.submit_ledger_task(make_check_task(other, "unit", CheckState::Passed, 1));
    fixture.propose_all();
    assert_eq!(fixture.host.entries.len(), 2);
    fixture.elect_leader();

    fixture
        .run_ledger_task(make_tag_task(&[("v0", root)]))
        .unwrap();
    fixture
        .run_ledger_task(make_check_task(root, "unit", CheckState::Passed, 2))
        .unwrap();
    assert_eq!(
        fixture.run_ledger_task(make_tag_task(&[("v1", other)])),
        Ok(Answer::Tags(vec![TagOutcome::Created]))
    );
    assert_eq!(list_states(&mut fixture, other), []);
}

#[test]
fn a_delayed_copy_of_a_request_does_not_replace_a_later_result() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    let passed = make_check_task(root, "unit", CheckState::Passed, 1);
    let failed = make_check_task(root, "unit", CheckState::Failed, 2);
    for task in [passed.clone(), failed, passed] {
        fixture.run_ledger_task(task).unwrap();
    }
    assert_eq!(list_states(&mut fixture, root), [CheckState::Failed]);
}

#[test]
fn a_page_that_cannot_be_stored_fails_its_requests_as_retryable() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    let task = make_tag_task(&[("v1", root)]);
    fixture.host.is_disk_full = true;
    assert!(
        fixture
            .run_ledger_task(task.clone())
            .unwrap_err()
            .code
            .is_retryable()
    );
    fixture.host.is_disk_full = false;
    assert_eq!(
        fixture.run_ledger_task(task),
        Ok(Answer::Tags(vec![TagOutcome::Created]))
    );
}

#[test]
fn results_past_the_limit_of_one_manifest_are_refused() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    for nonce in 0..weir_format::limits::MAX_CHECK_RESULT_COUNT as u64 {
        fixture.submit_ledger_task(make_check_task(root, "unit", CheckState::Failed, nonce));
    }
    let answer =
        fixture.run_ledger_task(make_check_task(root, "unit", CheckState::Passed, u64::MAX));
    assert_eq!(answer.unwrap_err().code, ErrorCode::InvalidInput);
    assert_eq!(
        fixture
            .host
            .answers
            .values()
            .filter(|answer| answer.is_err())
            .count(),
        1
    );
}

fn run_lock_task(
    fixture: &mut Fixture,
    owner: u64,
    action: LockAction,
    head: Option<Id>,
) -> LockOutcome {
    let request = LockRequest {
        owner,
        action,
        branches: vec![("task".to_owned(), head)],
    };
    match fixture.run_ledger_task(LedgerTask::Lock(request)) {
        Ok(Answer::Lock(outcome)) => outcome,
        answer => panic!("unexpected answer {answer:?}"),
    }
}

#[test]
fn a_branch_lock_has_one_owner_across_leaders_and_passes_on_the_last_head() {
    use LockAction::{Acquire, Release, Renew};
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    let head = fixture.commit("task", &[root], &[("b", "b")]);
    let taken = LockOutcome::Taken("task".to_owned());
    for (owner, action, written_head, expected) in [
        (1, Acquire, None, LockOutcome::Applied(vec![])),
        (2, Acquire, None, taken.clone()),
        (2, Release, None, taken.clone()),
        (1, Renew, None, LockOutcome::Applied(vec![])),
        (1, Release, Some(head), LockOutcome::Applied(vec![])),
        // Delayed copies of the first owner's requests change nothing.
        (1, Acquire, None, taken.clone()),
        (2, Acquire, None, LockOutcome::Applied(vec![head])),
        (1, Release, Some(head), LockOutcome::Applied(vec![])),
        (3, Acquire, None, taken.clone()),
        (2, Release, None, LockOutcome::Applied(vec![])),
        (3, Acquire, None, LockOutcome::Applied(vec![head])),
    ] {
        let outcome = run_lock_task(&mut fixture, owner, action, written_head);
        assert_eq!(outcome, expected, "{action:?} by {owner}");
        fixture.elect_leader();
    }
}

#[test]
fn new_leader_with_a_skewed_clock_passes_on_a_head_that_it_lacks() {
    use LockAction::{Acquire, Release};
    let (mut fixture, _) = Fixture::with_root(&[("a", "a")]);
    let head = Id([1; 32]);
    run_lock_task(&mut fixture, 1, Acquire, None);
    run_lock_task(&mut fixture, 1, Release, Some(head));
    fixture.elect_leader();
    fixture.host.clock_offset_seconds = 3600;
    let outcome = run_lock_task(&mut fixture, 2, Acquire, None);
    assert_eq!(outcome, LockOutcome::Applied(vec![head]));

    // A head that is still absent after the replication bound was lost in a restore.
    run_lock_task(&mut fixture, 2, Release, None);
    fixture.now += std::time::Duration::from_secs(61);
    let outcome = run_lock_task(&mut fixture, 3, Acquire, None);
    assert_eq!(outcome, LockOutcome::Applied(vec![]));
}

#[test]
fn one_of_a_concurrent_tag_and_protection_of_one_name_succeeds() {
    for is_tag_first in [false, true] {
        for step_count in 0..4 {
            let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
            for submits_tag in [is_tag_first, !is_tag_first] {
                if submits_tag {
                    let tag = Tag::new("v1".to_owned(), root, Vec::new()).unwrap();
                    fixture.submit_ledger_task(LedgerTask::CreateTags(vec![tag]));
                } else {
                    let policy = Some(Default::default());
                    fixture.leader.set_protection(1000, "v1", policy);
                }
                let steps = [Fixture::poll, Fixture::run_jobs, Fixture::propose_all];
                for step in &steps[..step_count] {
                    step(&mut fixture);
                }
            }
            fixture.run_until_idle();
            let created = Ok(Answer::Tags(vec![TagOutcome::Created]));
            let is_tagged = fixture
                .host
                .answers
                .values()
                .any(|answer| *answer == created);
            assert_ne!(is_tagged, fixture.records.contains_key("v1"));
        }
    }
}
