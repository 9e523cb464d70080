//! Passed tips, pauses and stack checks.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_format::Id;
use weir_landing::Answer;
use weir_protocol::{CheckState, Companion, LandingOutcome, PauseRequest, RefusalReason};

use crate::ledgers::make_check_task;
use crate::support::Fixture;

fn get_passed_tip(fixture: &Fixture) -> Option<Id> {
    let name = Companion::PassedTip.get_record_name("main");
    fixture.records.get(&name)?.get_tip()
}

fn set_check(fixture: &mut Fixture, id: Id, state: CheckState) {
    fixture.time_microseconds += 1;
    let task = make_check_task(id, "review", state, fixture.time_microseconds as u64);
    fixture.run_ledger_task(task).unwrap();
}

fn get_refusal(fixture: &Fixture, ticket: u64) -> Option<RefusalReason> {
    match fixture.host.answers[&ticket] {
        Ok(Answer::Landing(LandingOutcome::Refused { reason, .. })) => Some(reason),
        _ => None,
    }
}

fn try_landing(fixture: &mut Fixture, source: Id) -> Option<RefusalReason> {
    let ticket = fixture.land(source, "main");
    get_refusal(fixture, ticket)
}

fn submit_pause(fixture: &mut Fixture, token_name: &str, check: &str, is_paused: bool) -> u64 {
    fixture.submit_pause(PauseRequest {
        branch: "main".to_owned(),
        is_paused,
        requested_by: token_name.to_owned(),
        token_checks: vec![check.to_owned()],
    })
}

fn try_pause(
    fixture: &mut Fixture,
    token_name: &str,
    check: &str,
    is_paused: bool,
) -> Option<RefusalReason> {
    let ticket = submit_pause(fixture, token_name, check, is_paused);
    fixture.drain();
    get_refusal(fixture, ticket)
}

#[test]
fn the_passed_tip_is_the_newest_tip_whose_checks_have_passed_after_any_sequence_of_events() {
    let mut distinct_count = 0;
    for seed in 0..40 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut fixture, root) = Fixture::with_root(&[("root", "root")]);
        fixture.host.is_finalized = true;
        fixture.token_name = Some("agent");
        let (mut tips, mut commits, mut unlanded) = (vec![root], vec![root], Vec::new());
        let mut results = BTreeMap::new();
        let mut tip_checks: &[&str] = &["unit"];
        fixture.set_controls(tip_checks, &[]);
        let mut previous = None;
        for step in 0..80 {
            match random.random_range(0..12) {
                // One on `main` lands as a fast-forward unless the tip moves first, perhaps with its results.
                0..=2 => {
                    let task = format!("task-{step}");
                    let branch = *["main", &task].choose(&mut random).unwrap();
                    let id = fixture.commit(
                        branch,
                        &[fixture.get_tip("main")],
                        &[(&format!("{step}"), "text")],
                    );
                    commits.push(id);
                    unlanded.push(id);
                }
                3 | 4 if !unlanded.is_empty() => {
                    let tip = fixture.land_cleanly(unlanded.pop().unwrap());
                    tips.push(tip);
                    commits.push(tip);
                }
                5 if random.random_bool(0.4) => {
                    tip_checks = [&["unit"][..], &["lint", "unit"], &["lint"], &[]]
                        .choose(&mut random)
                        .unwrap();
                    fixture.set_controls(tip_checks, &[]);
                }
                6 => {
                    // Its page is stored and proposed, and never commits.
                    fixture.submit_ledger_task(make_check_task(
                        *tips.last().unwrap(),
                        "unit",
                        CheckState::Passed,
                        u64::MAX,
                    ));
                    fixture.propose_all();
                    fixture.elect_leader();
                    fixture.run_until_idle();
                }
                _ => {
                    for index in 0..random.random_range(1..4) {
                        let candidates =
                            &commits[commits.len().saturating_sub(random.random_range(1..9))..];
                        let id = *candidates.choose(&mut random).unwrap();
                        let name = *["lint", "unit"].choose(&mut random).unwrap();
                        let states = [
                            CheckState::Passed,
                            CheckState::Passed,
                            CheckState::Failed,
                            CheckState::Pending,
                        ];
                        let state = *states.choose(&mut random).unwrap();
                        fixture.submit_ledger_task(make_check_task(
                            id,
                            name,
                            state,
                            step * 4 + index,
                        ));
                        results.insert((id, name), state);
                    }
                    // No time passes, so only the entry of the page itself can move the passed tip.
                    fixture.propose_all();
                    assert!(fixture.commit_entry());
                }
            }
            let has_passed = |id: Id| {
                tip_checks
                    .iter()
                    .all(|&name| results.get(&(id, name)) == Some(&CheckState::Passed))
            };
            let expected = tips
                .iter()
                .copied()
                .rfind(|&id| !tip_checks.is_empty() && has_passed(id));
            assert_eq!(
                get_passed_tip(&fixture),
                expected,
                "seed {seed}, step {step}"
            );
            distinct_count += usize::from(std::mem::replace(&mut previous, expected) != expected);
        }
        fixture.set_protection("main", false);
        assert_eq!(get_passed_tip(&fixture), None);
    }
    assert!(distinct_count > 200, "{distinct_count}");
}

#[test]
fn a_pause_stops_the_landings_of_other_tokens_under_every_leader_and_policy() {
    let (mut fixture, root) = Fixture::with_root(&[("a", "a")]);
    fixture.token_name = Some("agent");
    fixture.set_controls(&["unit"], &[]);
    assert_eq!(
        try_pause(&mut fixture, "linter", "lint", true),
        Some(RefusalReason::Forbidden)
    );

    // Its merge runs as a job of its own, and returns after the pause.
    let source = fixture.commit("task", &[root], &[("b", "b")]);
    let ticket = fixture.submit(source, "main");
    assert_eq!(try_pause(&mut fixture, "runner", "unit", true), None);
    assert_eq!(
        get_refusal(&fixture, ticket),
        Some(RefusalReason::BranchPaused)
    );
    fixture.elect_leader();
    fixture.set_controls(&["unit", "lint"], &[]);
    assert_eq!(
        try_landing(&mut fixture, source),
        Some(RefusalReason::BranchPaused)
    );
    assert_eq!(try_pause(&mut fixture, "runner", "unit", true), None);
    assert_eq!(
        try_pause(&mut fixture, "linter", "lint", true),
        Some(RefusalReason::BranchPaused)
    );
    assert_eq!(
        try_pause(&mut fixture, "agent", "other", false),
        Some(RefusalReason::Forbidden)
    );

    fixture.token_name = Some("runner");
    let fix = fixture.commit("fix", &[root], &[("c", "c")]);
    fixture.land_cleanly(fix);
    assert_eq!(try_pause(&mut fixture, "admin", "other", true), None);
    assert_eq!(
        try_landing(&mut fixture, source),
        Some(RefusalReason::BranchPaused)
    );
    assert_eq!(try_pause(&mut fixture, "linter", "lint", false), None);
    fixture.token_name = Some("agent");
    fixture.land_cleanly(source);
}

#[test]
fn a_stack_lands_only_once_its_check_has_passed_on_each_part() {
    for has_tip in [true, false] {
        let mut fixture = Fixture::new();
        fixture.token_name = Some("agent");
        let mut parents = Vec::new();
        if has_tip {
            parents.push(fixture.commit("main", &[], &[("root", "root")]));
            fixture.land_cleanly(parents[0]);
        }
        fixture.set_controls(&[], &["review"]);
        let unreviewed = fixture.commit("part-1", &parents, &[("a", "draft")]);
        let bottom = fixture.commit("part-1", &[unreviewed], &[("a", "a")]);
        let middle = fixture.commit("part-2", &[bottom], &[("b", "b")]);
        let top = fixture.commit("part-3", &[middle], &[("c", "c")]);
        for (id, state, expected) in [
            (top, CheckState::Passed, Some(RefusalReason::ChecksPending)),
            (bottom, CheckState::Failed, Some(RefusalReason::Forbidden)),
            (middle, CheckState::Passed, Some(RefusalReason::Forbidden)),
            (
                bottom,
                CheckState::Pending,
                Some(RefusalReason::ChecksPending),
            ),
            (bottom, CheckState::Passed, None),
        ] {
            set_check(&mut fixture, id, state);
            assert_eq!(try_landing(&mut fixture, top), expected);
            fixture.elect_leader();
        }
    }
}
