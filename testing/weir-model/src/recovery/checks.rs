//! The checks of I12 and of the membership rules.

use stateright::{Checker, Model};

use super::RecoveryModel;
use super::goals::Goal;
use super::rule::{ReportQuorum, Rule, SoloRule};
use super::silent_voter_checks::check_silent_voter;
use super::symmetry::SymmetricModel;
use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;

const GROW_TO_THREE: &[u8] = &[0b011, 0b111];
/// The repeated configuration is the entry that follows every removal.
const SHRINK_TO_TWO: &[u8] = &[0b111, 0b011, 0b011];
/// A voter exits, becomes a learner, and is promoted when it returns.
const DEMOTE_AND_PROMOTE: &[u8] = &[0b111, 0b011, 0b011, 0b111];
const REPLACE_ONE_OF_THREE: &[u8] = &[0b0111, 0b1111, 0b1101, 0b1101];

pub(crate) fn run_checks(runner: &mut Runner) {
    check_simpler_rules(runner);
    check_mutants(runner);
    check_production_rule(runner);
    check_two_rounds(runner);
    check_silent_voter(runner);
    check_two_voters(runner);
    sample_large_models(runner);
    print_availability(runner);
}

fn check_simpler_rules(runner: &mut Runner) {
    use Goal::{Durability, FreshRead, Progress, UniqueLeader};
    let new = RecoveryModel::new;
    let one_dead = Progress { dead_count: 1 };
    for (name, model) in [
        (
            "plain/lost-entry",
            new(Rule::PLAIN, 3, 2, 1).with_goal(Durability),
        ),
        (
            "plain/two-leaders",
            new(Rule::PLAIN, 3, 1, 0).with_goal(UniqueLeader),
        ),
        (
            "votes-only/n3-lost-entry",
            new(Rule::VOTES_ONLY, 3, 2, 1).with_goal(Durability),
        ),
        (
            "votes-only/n3-stale-read",
            new(Rule::VOTES_ONLY, 3, 2, 2).with_goal(FreshRead),
        ),
        (
            "votes-only/n5-two-leaders",
            new(Rule::VOTES_ONLY, 5, 1, 0).with_goal(UniqueLeader),
        ),
        (
            "votes-only/n4-revived-campaign",
            new(Rule::VOTES_ONLY, 4, 2, 1).with_initial_leader(),
        ),
        (
            "votes-only/n3-dead-and-restart",
            new(Rule::VOTES_ONLY, 3, 1, 1)
                .with_initial_leader()
                .with_faults(0, 1)
                .with_goal(one_dead),
        ),
        (
            "votes-only/n3-unreachable-bound",
            new(Rule::VOTES_ONLY, 3, 1, 1)
                .with_initial_leader()
                .with_faults(0, 1)
                .with_goal(Goal::ProgressAfterReports),
        ),
        (
            "votes-only/n3-deadlock-with-all-up",
            new(Rule::VOTES_ONLY, 3, 1, 2)
                .with_initial_leader()
                .with_faults(1, 1)
                .with_goal(Progress { dead_count: 0 }),
        ),
        (
            "votes-only/n1-restart",
            new(Rule::VOTES_ONLY, 1, 1, 1)
                .with_faults(0, 1)
                .with_goal(Progress { dead_count: 0 }),
        ),
        (
            "half-reports/n5-two-leaders",
            new(Rule::HALF_REPORTS, 5, 1, 0).with_goal(UniqueLeader),
        ),
        (
            "half-reports/lost-membership",
            new(Rule::HALF_REPORTS, 3, 2, 2)
                .with_configurations(GROW_TO_THREE)
                .with_goal(Durability),
        ),
        (
            "viewstamped/n5-two-leaders",
            new(Rule::VIEWSTAMPED, 5, 2, 0).with_initial_leader(),
        ),
    ] {
        runner.check_model(&format!("quick/{name}"), Fails, model);
    }
    for (name, model) in [
        (
            "plain/no-rollback",
            new(Rule::PLAIN, 3, 3, 2).with_faults(0, 2),
        ),
        (
            "votes-only/n2",
            new(Rule::VOTES_ONLY, 2, 3, 3).with_faults(1, 1),
        ),
        (
            "half-reports/n4-one-rollback",
            new(Rule::HALF_REPORTS, 4, 2, 2),
        ),
    ] {
        runner.check_model(&format!("quick/{name}"), Holds, SymmetricModel(model));
    }
    runner.check_model(
        "full/half-reports/n5-lost-entry",
        Fails,
        new(Rule::HALF_REPORTS, 5, 2, 1)
            .with_initial_leader()
            .with_goal(Durability),
    );
    runner.check_model(
        "full/half-reports/n4-successive-rollbacks",
        Fails,
        new(Rule::HALF_REPORTS, 4, 2, 1)
            .with_initial_leader()
            .with_faults(2, 0),
    );
    runner.check_model(
        "full/half-reports/n3",
        Holds,
        SymmetricModel(new(Rule::HALF_REPORTS, 3, 2, 2).with_faults(2, 1)),
    );
}

/// Removes each clause of the production rule, and each of its assumptions, in turn.
fn check_mutants(runner: &mut Runner) {
    let mutate =
        |change: fn(&mut Rule)| RecoveryModel::new(Rule::PRODUCTION.with_change(change), 3, 2, 2);
    let half_rule = Rule::PRODUCTION.with_change(|rule| rule.report_quorum = ReportQuorum::Half);
    for (name, model) in [
        (
            "no-message-drop",
            mutate(|rule| rule.drops_messages_while_waiting = false),
        ),
        ("no-term-raise", mutate(|rule| rule.raises_term = false)),
        (
            "no-vote-term",
            mutate(|rule| {
                rule.checks_vote_term = false;
                rule.stores_vote = false;
            }),
        ),
        (
            "no-stored-vote",
            RecoveryModel {
                max_term: 1,
                max_entries: 0,
                ..mutate(|rule| rule.stores_vote = false).with_faults(2, 1)
            },
        ),
        ("no-vote-log", mutate(|rule| rule.checks_vote_log = false)),
        ("no-own-log", mutate(|rule| rule.checks_own_log = false)),
        ("no-nonce", mutate(|rule| rule.checks_nonce = false)),
        (
            "no-vote-nonce",
            RecoveryModel {
                max_entries: 0,
                ..mutate(|rule| rule.checks_vote_nonce = false).with_faults(2, 0)
            },
        ),
        (
            "no-repeated-request",
            mutate(|rule| rule.repeats_request = false)
                .with_initial_leader()
                .with_faults(1, 2)
                .with_goal(Goal::Progress { dead_count: 0 }),
        ),
        (
            "majority-reports",
            mutate(|rule| rule.report_quorum = ReportQuorum::MajorityWithSelf),
        ),
        ("half-reports", RecoveryModel::new(half_rule, 5, 1, 0)),
        (
            "own-voters",
            mutate(|rule| rule.uses_reported_voters = false).with_configurations(GROW_TO_THREE),
        ),
        (
            "removed-voters-exempt",
            RecoveryModel {
                keeps_applied_index: false,
                ..mutate(|rule| rule.counts_removed_voters = false)
                    .with_configurations(SHRINK_TO_TWO)
            },
        ),
        (
            "learners-exempt",
            mutate(|rule| rule.applies_to_learners = false).with_configurations(GROW_TO_THREE),
        ),
        (
            "single-voter-on-disk",
            mutate(|_| {}).with_configurations(&[0b01, 0b11]),
        ),
        (
            "waiver-beside-rollback",
            mutate(|_| {}).with_disk_loss().with_overlap(),
        ),
        (
            "overlapping-rollbacks",
            mutate(|_| {}).with_faults(2, 0).with_overlap(),
        ),
    ] {
        runner.check_model(&format!("quick/mutant/{name}"), Fails, model);
    }
    let rule = Rule::PRODUCTION.with_change(|rule| rule.waiver_needs_all_members = false);
    let model = RecoveryModel::new(rule, 4, 2, 2)
        .with_configurations(REPLACE_ONE_OF_THREE)
        .with_disk_loss();
    runner.check_model("full/mutant/waiver-without-all-members", Fails, model);
    let rule = Rule::PRODUCTION.with_change(|rule| rule.learner_needs_all_votes = false);
    let model = RecoveryModel::new(rule, 4, 2, 1).with_configurations(REPLACE_ONE_OF_THREE);
    runner.check_model("quick/mutant/learner-elected-by-majority", Fails, model);
}

fn check_production_rule(runner: &mut Runner) {
    // Columns: group, voters, terms, entries, rollbacks, restarts.
    for (group, voter_count, terms, entries, rollbacks, restarts) in [
        ("quick", 2, 3, 3, 2, 1),
        ("quick", 3, 2, 2, 1, 0),
        ("full", 3, 2, 2, 2, 1),
        ("quick", 4, 2, 2, 1, 0),
        ("quick", 5, 1, 1, 1, 0),
        ("full", 5, 2, 1, 1, 0),
        ("full", 3, 3, 3, 1, 0),
        ("full", 4, 2, 2, 2, 0),
        ("full", 5, 2, 2, 1, 0),
    ] {
        let name = format!(
            "{group}/production/n{voter_count}-t{terms}-e{entries}-rollbacks{rollbacks}-restarts{restarts}"
        );
        let model = RecoveryModel::new(Rule::PRODUCTION, voter_count, terms, entries)
            .with_faults(rollbacks, restarts);
        runner.check_model(&name, Holds, SymmetricModel(model));
    }
    let new = |voter_count, terms, entries| {
        RecoveryModel::new(Rule::PRODUCTION, voter_count, terms, entries)
    };
    for (name, model) in [
        ("grow-to-3", new(3, 2, 3).with_configurations(GROW_TO_THREE)),
        (
            "shrink-to-2",
            new(3, 2, 3).with_configurations(SHRINK_TO_TWO),
        ),
        (
            "demote-and-promote",
            new(3, 2, 4).with_configurations(DEMOTE_AND_PROMOTE),
        ),
        (
            "replace-1-of-2",
            new(3, 2, 4).with_configurations(&[0b011, 0b111, 0b101, 0b101]),
        ),
        (
            "shrink-to-3",
            new(4, 2, 2).with_configurations(&[0b1111, 0b0111, 0b0111]),
        ),
        (
            "waiver-with-restarts",
            new(3, 2, 3)
                .with_configurations(SHRINK_TO_TWO)
                .with_faults(0, 2)
                .with_disk_loss(),
        ),
        (
            "waiver-during-promotion",
            new(4, 2, 1)
                .with_configurations(&[0b0111, 0b1111])
                .with_faults(0, 2)
                .with_disk_loss(),
        ),
        (
            "waiver-of-removed-voter",
            new(4, 2, 2)
                .with_configurations(REPLACE_ONE_OF_THREE)
                .with_disk_loss(),
        ),
        (
            "grow-to-4",
            new(4, 2, 2).with_configurations(&[0b0111, 0b1111]),
        ),
    ] {
        runner.check_model(&format!("full/membership/{name}"), Holds, model);
    }
    for (name, model) in [
        (
            "progress/n3",
            new(3, 2, 2)
                .with_faults(1, 3)
                .with_goal(Goal::ConditionalProgress),
        ),
        (
            "progress/n5",
            new(5, 1, 2)
                .with_initial_leader()
                .with_faults(1, 1)
                .with_goal(Goal::ConditionalProgress),
        ),
        (
            "barrier-only/n3-overlap",
            RecoveryModel::new(Rule::BARRIER_ONLY, 3, 2, 3)
                .with_faults(2, 0)
                .with_overlap(),
        ),
        (
            "barrier-only/n5-overlap",
            RecoveryModel::new(Rule::BARRIER_ONLY, 5, 2, 2)
                .with_initial_leader()
                .with_faults(2, 0)
                .with_overlap(),
        ),
    ] {
        runner.check_model(&format!("full/{name}"), Holds, SymmetricModel(model));
    }
}

fn check_two_rounds(runner: &mut Runner) {
    let unlimited = Rule::TWO_ROUNDS.with_change(|rule| rule.limits_term_lead = false);
    runner.check_model(
        "quick/two-rounds/no-term-limit",
        Fails,
        SymmetricModel(RecoveryModel::new(unlimited, 5, 2, 0)),
    );
    // Columns: voters, terms, entries, rollbacks, restarts.
    for (voter_count, terms, entries, rollbacks, restarts) in [(5, 3, 1, 1, 0), (3, 4, 1, 2, 0)] {
        let name = format!(
            "full/two-rounds/n{voter_count}-t{terms}-e{entries}-rollbacks{rollbacks}-restarts{restarts}"
        );
        let model =
            RecoveryModel::new(Rule::TWO_ROUNDS, voter_count, terms, entries).with_initial_leader();
        runner.check_model(
            &name,
            Holds,
            SymmetricModel(model.with_faults(rollbacks, restarts)),
        );
    }
}

fn check_two_voters(runner: &mut Runner) {
    for (name, expected, [checks_pending_change, checks_recovery, adds_replacement], rollbacks) in [
        ("pending-change", Fails, [false, true, true], 0),
        ("not-recovered", Fails, [true, false, true], 1),
        ("single-voter", Fails, [true, true, false], 1),
        ("guarded", Holds, [true, true, true], 1),
    ] {
        // A single voter that waited for the removed one could never restart.
        let rule =
            Rule::PRODUCTION.with_change(|rule| rule.counts_removed_voters = adds_replacement);
        let max_term = if adds_replacement { 2 } else { 3 };
        let solo_rule = SoloRule {
            checks_pending_change,
            checks_removal: true,
            checks_recovery,
            adds_replacement,
        };
        let model = RecoveryModel::new(rule, 4, max_term, 2)
            .with_configurations(GROW_TO_THREE)
            .with_faults(rollbacks, 0)
            .with_goal(if expected == Holds {
                Goal::Safety
            } else {
                Goal::Durability
            })
            .with_solo_rule(solo_rule);
        let group = if expected == Holds { "full" } else { "quick" };
        runner.check_model(&format!("{group}/two-voters/{name}"), expected, model);
    }
    for (name, expected, checks_removal, node_count, restarts) in [
        ("quick/two-voters/unfinished-removal", Fails, false, 4, 0),
        ("full/two-voters/after-removal", Holds, true, 4, 0),
        (
            "full/two-voters/after-removal-with-restarts",
            Holds,
            true,
            3,
            2,
        ),
    ] {
        let solo_rule = SoloRule {
            checks_pending_change: true,
            checks_removal,
            checks_recovery: true,
            adds_replacement: true,
        };
        let model = RecoveryModel::new(Rule::PRODUCTION, node_count, 2, 3)
            .with_configurations(SHRINK_TO_TWO)
            .with_faults(0, restarts)
            .with_disk_loss()
            .with_solo_rule(solo_rule);
        runner.check_model(name, expected, model);
    }
}

fn sample_large_models(runner: &mut Runner) {
    let new = |rule, voter_count| RecoveryModel::new(rule, voter_count, 6, 6).with_faults(4, 3);
    let new_with_disk_loss = |configurations: &[u8]| {
        RecoveryModel::new(Rule::PRODUCTION, 4, 3, 4)
            .with_configurations(configurations)
            .with_faults(0, 2)
            .with_disk_loss()
    };
    let new_after_removal = |checks_removal| {
        new_with_disk_loss(SHRINK_TO_TWO).with_solo_rule(SoloRule {
            checks_pending_change: true,
            checks_removal,
            checks_recovery: true,
            adds_replacement: true,
        })
    };
    let growth = [0b00111, 0b01111, 0b11111, 0b11101, 0b11101];
    for (name, expected, model) in [
        ("half-reports-n5", Fails, new(Rule::HALF_REPORTS, 5)),
        ("production-n3", Holds, new(Rule::PRODUCTION, 3)),
        ("production-n5", Holds, new(Rule::PRODUCTION, 5)),
        ("two-rounds-n5", Holds, new(Rule::TWO_ROUNDS, 5)),
        (
            "production-3-4-5-4",
            Holds,
            new(Rule::PRODUCTION, 5).with_configurations(&growth),
        ),
        (
            "disk-loss/during-promotion",
            Holds,
            new_with_disk_loss(&[0b0111, 0b1111]),
        ),
        (
            "disk-loss/unfinished-removal",
            Fails,
            new_after_removal(false),
        ),
        ("disk-loss/after-removal", Holds, new_after_removal(true)),
    ] {
        runner.sample_model(&format!("random/{name}"), expected, 100_000_000, model);
    }
}

/// Prints the smallest number of simultaneous restarts that can stop commits while voters are dead.
fn print_availability(runner: &mut Runner) {
    if !runner.is_selected("availability") {
        return;
    }
    for (name, rule) in [
        ("plain", Rule::PLAIN),
        ("votes-only", Rule::VOTES_ONLY),
        ("production", Rule::PRODUCTION),
        ("finalized", Rule::FINALIZED),
        ("two-rounds", Rule::TWO_ROUNDS),
        ("barrier-only", Rule::BARRIER_ONLY),
    ] {
        for (voter_count, dead_count) in [
            (2, 0),
            (3, 0),
            (3, 1),
            (4, 0),
            (4, 1),
            (5, 0),
            (5, 1),
            (5, 2),
        ] {
            let can_block = |restarts: &u8| {
                let mut model = RecoveryModel::new(rule, voter_count, 1, 1)
                    .with_initial_leader()
                    .with_faults(0, *restarts)
                    .with_goal(Goal::Progress { dead_count });
                model.defers_recovery = true;
                let builder = SymmetricModel(model).checker().threads(runner.thread_count);
                !builder.spawn_dfs().join().discoveries().is_empty()
            };
            let restarts = (1..=voter_count as u8).find(can_block);
            println!(
                "availability/{name}: voters={voter_count} dead={dead_count} blocking_restarts={restarts:?}"
            );
            runner.summary.check_count += 1;
        }
    }
}
