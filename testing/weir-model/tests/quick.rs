//! The checks that take a few seconds.

fn assert_expected_outcomes(groups: &[&str], expected_count: usize) {
    let prefixes: Vec<_> = groups
        .iter()
        .map(|group| format!("quick/{group}/"))
        .collect();
    let summary = weir_model::run_checks(&prefixes, 2, None);
    assert_eq!(summary.unexpected_names, Vec::<String>::new());
    assert_eq!(summary.check_count, expected_count);
}

#[test]
fn test_production_rule_for_restarted_hubs_holds() {
    assert_expected_outcomes(&["production"], 4);
}

#[test]
fn test_rule_fails_without_any_one_clause_or_assumption() {
    assert_expected_outcomes(&["mutant"], 18);
}

#[test]
fn test_simpler_rules_fail_with_a_rollback() {
    assert_expected_outcomes(
        &[
            "plain",
            "votes-only",
            "half-reports",
            "viewstamped",
            "two-rounds",
        ],
        17,
    );
}

#[test]
fn test_two_rounds_waive_a_silent_voter_and_need_each_clause() {
    assert_expected_outcomes(&["silent-voter"], 6);
}

#[test]
fn test_rollback_of_a_removed_voter_counts_as_a_loss_of_data() {
    assert_expected_outcomes(&["removed-voter"], 2);
}

#[test]
fn test_one_of_two_voters_needs_each_condition_to_continue_alone() {
    assert_expected_outcomes(&["two-voters"], 4);
}

#[test]
fn test_landing_rules_hold_and_their_variants_fail() {
    assert_expected_outcomes(&["landing"], 8);
}

#[test]
fn test_tip_rules_hold_and_their_variants_fail() {
    assert_expected_outcomes(&["tips"], 6);
}

#[test]
fn test_rules_for_epochs_and_removals_hold_and_their_variants_fail() {
    assert_expected_outcomes(&["epochs", "removal"], 8);
}

#[test]
fn test_cancellation_is_answered_only_after_every_earlier_landing() {
    assert_expected_outcomes(&["cancellation"], 4);
}
