//! The checks of the two rounds that let a restarted hub go on without one silent voter.

use super::RecoveryModel;
use super::goals::Goal;
use super::rule::Rule;
use super::symmetry::SymmetricModel;
use crate::runner::Outcome::{Fails, Holds};
use crate::runner::Runner;

pub(super) fn check_silent_voter(runner: &mut Runner) {
    check_mutants(runner);
    check_fixed_voters(runner);
    check_changing_voters(runner);
    check_removed_voters(runner);
    for (name, expected, rule) in [
        ("progress", Holds, Rule::FINALIZED),
        ("no-progress-before-finalization", Fails, Rule::PRODUCTION),
    ] {
        let mut model = RecoveryModel::new(rule, 5, 1, 1)
            .with_initial_leader()
            .with_faults(0, 4)
            .with_goal(Goal::Progress { dead_count: 1 });
        model.defers_recovery = true;
        let name = format!("quick/silent-voter/{name}");
        runner.check_model(&name, expected, SymmetricModel(model));
    }
}

fn check_mutants(runner: &mut Runner) {
    let mutate = |change: fn(&mut Rule), node_count, max_term, max_entries| {
        let rule = Rule::FINALIZED.with_change(change);
        RecoveryModel::new(rule, node_count, max_term, max_entries)
    };
    let allow_three: fn(&mut Rule) = |rule| rule.min_voters_for_two_rounds = Some(3);
    for (name, model) in [
        (
            "one-round",
            mutate(|rule| rule.needs_second_round = false, 5, 1, 0),
        ),
        (
            "no-term-limit",
            mutate(|rule| rule.limits_term_lead = false, 5, 2, 0),
        ),
        (
            "three-voters",
            mutate(allow_three, 3, 3, 1).with_initial_leader(),
        ),
    ] {
        let name = format!("quick/silent-voter/mutant/{name}");
        runner.check_model(&name, Fails, SymmetricModel(model));
    }
}

fn check_fixed_voters(runner: &mut Runner) {
    // Columns: group, voters, terms, entries, rollbacks, restarts.
    for (group, voter_count, terms, entries, rollbacks, restarts) in [
        ("quick", 4, 2, 1, 1, 0),
        ("full", 4, 3, 2, 1, 0),
        ("full", 4, 3, 1, 2, 0),
        ("full", 4, 3, 1, 1, 1),
        ("full", 5, 3, 1, 1, 0),
    ] {
        let name = format!(
            "{group}/silent-voter/n{voter_count}-t{terms}-e{entries}-rollbacks{rollbacks}-restarts{restarts}"
        );
        let model = RecoveryModel::new(Rule::FINALIZED, voter_count, terms, entries)
            .with_initial_leader()
            .with_faults(rollbacks, restarts);
        runner.check_model(&name, Holds, SymmetricModel(model));
    }
}

fn check_changing_voters(runner: &mut Runner) {
    // A second round takes term 2, so the first leader after it has term 3.
    for (name, node_count, entries, configurations) in [
        ("3-4", 4, 1, &[0b0111, 0b1111][..]),
        ("4-3", 4, 1, &[0b1111, 0b0111]),
        ("3-4", 4, 2, &[0b0111, 0b1111]),
        ("4-3", 4, 2, &[0b1111, 0b0111, 0b0111]),
        ("4-5", 5, 1, &[0b01111, 0b11111]),
        ("5-4", 5, 1, &[0b11111, 0b01111]),
        ("5-4-without-leader", 5, 1, &[0b11111, 0b11110]),
    ] {
        let model = RecoveryModel::new(Rule::FINALIZED, node_count, 3, entries)
            .with_configurations(configurations);
        runner.check_model(
            &format!("full/silent-voter/e{entries}-{name}"),
            Holds,
            SymmetricModel(model),
        );
    }
    for (name, configurations) in [
        ("5", &[0b11111][..]),
        ("3-4-5-4", &[0b00111, 0b01111, 0b11111, 0b11101, 0b11101]),
        ("5-4-5", &[0b11111, 0b01111, 0b01111, 0b11111]),
        ("5-4-3", &[0b11111, 0b01111, 0b01111, 0b00111, 0b00111]),
    ] {
        let model = RecoveryModel::new(Rule::FINALIZED, 5, 6, 6)
            .with_faults(3, 4)
            .with_configurations(configurations);
        let name = format!("random/silent-voter/{name}");
        runner.sample_model(&name, Holds, 100_000_000, model);
    }
}

/// A removed voter is rolled back, and gets no entries again. Then a member is rolled back to the same configuration.
fn check_removed_voters(runner: &mut Runner) {
    // Columns: group, name, rule, nodes, terms, entries, configurations.
    for (group, name, rule, node_count, terms, entries, configurations) in [
        (
            "quick",
            "3-2",
            Rule::PRODUCTION,
            3,
            2,
            1,
            &[0b111, 0b011][..],
        ),
        (
            "full",
            "2-3-2",
            Rule::PRODUCTION,
            3,
            2,
            2,
            &[0b101, 0b111, 0b011],
        ),
    ] {
        for (suffix, expected, ignores_removed_nodes) in [
            ("overlap", Fails, true),
            ("one-hub-at-a-time", Holds, false),
        ] {
            let mut model = RecoveryModel::new(rule, node_count, terms, entries)
                .with_goal(Goal::Durability)
                .with_faults(2, 0)
                .with_configurations(configurations);
            model.ignores_removed_nodes = ignores_removed_nodes;
            let name = format!("{group}/removed-voter/{name}/{suffix}");
            runner.check_model(&name, expected, SymmetricModel(model));
        }
    }
}
