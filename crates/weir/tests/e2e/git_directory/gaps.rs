//! The commit that stands for the omitted history before a landing.

use super::ancestry::start_task_after_omitted_landing;
use super::{GitUser, land_task, list_changed_paths, read_from_main, start_project, start_task};
use crate::support::{Agent, collect_field, wait_until};

#[test]
fn rest_of_an_uncommitted_git_revert_undoes_no_other_landing() {
    let (_cluster, _alice, bob) = start_task_after_omitted_landing();
    bob.run_git("revert --no-commit main");
    bob.run_git("checkout main -- library.txt");
    bob.run_git("commit --allow-empty -m Undo");
    bob.try_json(&["commit", "-m", "Undo"]);
    assert_eq!(
        bob.run(&["cat", "HEAD", "other.txt"]).exit_status,
        Some(0),
        "the rest of an uncommitted git revert undoes another landing"
    );
}

#[test]
fn git_cherry_pick_of_a_landing_takes_no_other_landing() {
    let (_cluster, alice, bob) = start_task_after_omitted_landing();
    land_task(&alice, "fourth", &["fourth.txt"]);
    land_task(&alice, "fifth", &["fifth.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", "main"]);
    bob.run_git("branch newest");
    bob.run_json(&["checkout", "task"]);
    bob.run_git("cherry-pick newest");
    bob.try_json(&["commit", "-m", "Picked"]);
    assert_ne!(
        bob.run(&["cat", "HEAD", "fourth.txt"]).exit_status,
        Some(0),
        "git cherry-pick of a landing takes an earlier one too"
    );
}

#[test]
fn git_reverts_only_the_last_landing_also_after_packs_are_pruned() {
    let (cluster, alice, bob) = start_task_after_omitted_landing();
    let carol = cluster.clone_agent(
        "carol",
        &["--branch", "main", "--depth", "1", "--no-daemon"],
    );
    for round in 0..20 {
        land_task(&alice, &format!("kept-{round}"), &["other.txt"]);
        land_task(&alice, &format!("mistake-{round}"), &["library.txt"]);
        for (name, agent) in [("bob", &bob), ("carol", &carol)] {
            start_task(agent, &format!("{name}-{round}"));
            assert_eq!(agent.run_git("diff --name-only main~1"), "library.txt");
            agent.run_git("fsck --strict");
            agent.run_git("branch --force previous");
        }
    }
    carol.run_git("revert --no-edit main");
    carol.commit_and_push("Undo");
    carol.run_json(&["land"]);
    assert_eq!(read_from_main(&alice, "library.txt"), "mistake-18\n");
    assert_eq!(read_from_main(&alice, "other.txt"), "kept-19\n");
}

#[test]
fn task_can_start_at_a_gap_commit() {
    let (_cluster, alice, bob) = start_task_after_omitted_landing();
    bob.run_git("branch newest main");
    bob.run_git("switch -c earlier main~1");
    let base_id = bob.run_git("rev-parse HEAD");
    assert_eq!(list_changed_paths(&bob), [""; 0]);
    bob.write_file("other.txt", "edited\n");
    bob.commit_and_push("Edit");
    assert_eq!(bob.run_git("merge-base HEAD newest"), base_id);
    bob.run_json(&["land"]);
    assert_eq!(read_from_main(&alice, "other.txt"), "edited\n");
    assert_eq!(read_from_main(&alice, "library.txt"), "third\n");
}

#[test]
fn git_revert_of_the_landing_of_a_commit_on_main_keeps_earlier_landings() {
    let (cluster, alice) = super::start_project();
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("status");
    land_task(&alice, "other", &["other.txt"]);
    bob.write_file("mistake.txt", "mistake\n");
    bob.commit_and_push("Mistake");
    bob.run_json(&["checkout", "main"]);
    bob.run_git("revert --no-edit -m 1 HEAD");
    assert_eq!(list_changed_paths(&bob), ["mistake.txt"]);
}

#[test]
fn previous_tip_is_the_first_parent_also_if_git_has_a_branch_on_it() {
    let (cluster, alice) = super::start_project();
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("status");
    land_task(&alice, "other", &["other.txt"]);
    bob.write_file("mistake.txt", "mistake\n");
    bob.commit_and_push("Mistake");
    bob.run_json(&["checkout", "main"]);
    bob.run_git("branch previous HEAD~1");
    start_task(&bob, "undo");
    assert_eq!(bob.run_git("diff --name-only HEAD~1"), "mistake.txt");
}

#[test]
fn deletion_of_the_file_that_a_gap_commit_adds_is_committed() {
    let (_cluster, _alice, bob) = start_task_after_omitted_landing();
    bob.run_git("rm other.txt");
    bob.commit_and_push("Delete");
}

#[test]
fn pruning_keeps_the_previous_tip() {
    let (_cluster, alice) = super::start_project();
    alice.run_git("branch release");
    for round in 0..30 {
        let name = format!("task-{round}");
        land_task(&alice, &name, &[&name]);
        assert_eq!(alice.run_git("diff --name-only HEAD~1"), name);
    }
}

#[test]
fn checkout_fetches_the_parent_of_a_landing_before_it_writes_a_file() {
    let (cluster, alice) = start_project();
    let list_ids =
        |agent: &Agent| collect_field(&agent.run_json(&["log", "--all"])["manifests"], "id");
    let bob = cluster.clone_agent(
        "bob",
        &["--branch", "unrelated", "--depth", "1", "--no-checkout"],
    );
    // A landing's parent comes with it as a baseline, until a random draw collapses the chain.
    let paths = Vec::from_iter((0..50).map(|index| format!("many/{index}")));
    let is_collapsed = (0..200).any(|round| {
        let name = format!("task-{round}");
        land_task(
            &alice,
            &name,
            &Vec::from_iter(paths.iter().map(String::as_str)),
        );
        let options = [
            "--branch",
            "main",
            "--depth",
            "1",
            "--no-daemon",
            "--no-git",
        ];
        list_ids(&cluster.clone_agent(&name, &options)).len() == 1
    });
    assert!(is_collapsed);
    let log = alice.run_json(&["log", "--first-parent", "--limit", "2"]);
    let ids = collect_field(&log["manifests"], "id");
    // The checkout fails, so the update of `.git` needs no history.
    bob.write_file("library.txt", "untracked");
    assert_ne!(bob.try_json(&["checkout", &ids[0]]).exit_status, Some(0));
    wait_until("the leaf has the parent", || {
        list_ids(&bob).contains(&ids[1])
    });
}
