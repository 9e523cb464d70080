//! A short run of the black-box history checker, with each kind of fault once.

use weir_check::local::{LocalOptions, run_local};
use weir_check::machine::LeafOptions;

use crate::identities::support::can_run_sandboxes;
use crate::support::can_mount_trees;

#[test]
fn every_promise_holds_under_faults() {
    check_promises(false);
}

#[test]
fn every_promise_holds_under_faults_with_mounted_trees() {
    if can_mount_trees() {
        check_promises(true);
    }
}

fn check_promises(has_mounted_trees: bool) {
    let has_tree_tokens = has_mounted_trees && can_run_sandboxes();
    let directory = tempfile::tempdir().unwrap();
    let leaves = LeafOptions {
        binary: env!("CARGO_BIN_EXE_weir").into(),
        directory: directory.path().to_owned(),
        machine_index: 0,
        machine_count: 1,
        leaf_count: 6,
        worktree_count: 4,
        commits_per_minute: 300,
        large_file_interval: 50,
        has_mounted_trees,
        has_tree_tokens,
    };
    let result = run_local(LocalOptions {
        leaves,
        has_shared_leaf: has_tree_tokens,
        hub_count: 4,
        warm_up_seconds: 1,
        round_count: 1,
        max_fault_seconds: None,
        seed: 1,
    });
    let report = match result {
        Ok(report) if report.violations.is_empty() => report,
        _ => panic!("the history is in {:?}: {result:#?}", directory.keep()),
    };
    for count in [
        "shared_commits",
        "reclones",
        "responses.GitStatus",
        "responses.TreeContent",
    ] {
        assert_eq!(
            report.counts.contains_key(count),
            has_tree_tokens,
            "{count}"
        );
    }
    for count in [
        "compared_trees",
        "inspected_disks",
        "exact_missing_lists",
        "verified_stores",
        "token_requests",
        "backups",
        "landings",
        "landing_conflicts",
        "confirmed_tips",
        "reverts",
        "closed_heads",
        "event_requests",
        "compared_pushers",
        "passed_tips",
        "pauses",
        "forbidden_landings",
        "responses.ConfinedAccess",
        "responses.AcknowledgedBlob",
        "responses.LandingNeedsMajority",
        "responses.ConfirmationNeedsMajority",
        "responses.PulledHead",
    ] {
        assert!(
            report.counts.get(count).is_some_and(|&count| count > 0),
            "{count} is zero: {report:#?}"
        );
    }
}
