//! What one landing consists of, which branch names select its target, and how it is cancelled.

mod cancellations;
mod delayed_requests;
mod lost_ledgers;
mod own_landings;
mod pushes;
mod repeats;
mod scoped_heads;
mod waits;

use crate::landing::{commit_task, list_main_files, start_repository};
use crate::stalls::inject_fault;
use crate::support::{Agent, Cluster, collect_field, get_string};

fn commit_file(agent: &Agent, path: &str) -> String {
    agent.write_file(path, path);
    get_string(&agent.run_json(&["commit", "-m", path]), "id")
}

#[test]
fn revert_of_a_landing_id_undoes_every_commit_of_the_push() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "first");
    commit_file(&agent, "second");
    let landing_id = get_string(&agent.run_json(&["push"]), "landing_id");
    agent.run_json(&["revert", &landing_id, "--push"]);
    assert_eq!(list_main_files(&agent), ["config"]);
}

#[test]
fn reverted_fast_forward_refuses_only_the_tree_that_made_it() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "first");
    let first_id = get_string(&agent.run_json(&["push"]), "landing_id");
    let second_id = commit_file(&agent, "second");
    assert_eq!(agent.run_json(&["push"])["landing_id"], second_id);
    let reverter = cluster.clone_agent("reverter", &[]);
    let clone = cluster.clone_agent("bystander", &[]);
    let bystander = Agent::new(clone.directory.clone(), "founder");
    reverter.run_json(&["revert", &first_id, "--land"]);

    // These two trees have the same author, token and parent.
    commit_file(&bystander, "unrelated");
    bystander.run_json(&["land"]);
    commit_file(&agent, "third");
    let outcome = agent.try_json(&["land"]);
    outcome.expect_error(1, "invalid_state");
    assert!(outcome.get_text().contains("was reverted in first"));
    assert_eq!(
        list_main_files(&bystander),
        ["config", "second", "unrelated"]
    );

    agent.run_json(&["merge", "main", "--land"]);
    assert_eq!(
        list_main_files(&agent),
        ["config", "second", "third", "unrelated"]
    );
}

#[test]
fn push_lands_the_resolution_of_a_conflict_with_an_unprotected_branch() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    for (branch, has_separate_push) in [("stable", false), ("release", true)] {
        commit_task(&agent, branch, "version", "1");
        commit_task(&agent, &format!("fix-{branch}"), "version", "2");
        let outcome = agent.try_json(&["land", "--into", branch]);
        outcome.expect_error(3, "merge_conflict");
        agent.write_file("version", "3");
        let result = if has_separate_push {
            agent.run_json(&["commit", "-m", "Resolve"]);
            let status = agent.run_json(&["status"]);
            assert_eq!(collect_field(&status["unlanded"], "branch"), [branch]);
            agent.run_json(&["push"])
        } else {
            agent.run_json(&["commit", "-m", "Resolve", "--push"])
        };
        assert_eq!(result["landed"], true, "{result}");
        agent.run_json(&["checkout", branch]);
        assert_eq!(agent.read_file("version"), "3");
    }
}

#[test]
fn glob_is_refused_as_the_name_of_a_branch() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_task(&agent, "stable/1", "version", "1");
    for outcome in [
        cluster.run_admin_command(&["branch", "protect", "stable/*"]),
        cluster.run_admin_command(&["branch", "unprotect", "stable/*"]),
        agent.try_json(&["heads", "--branch", "stable/*"]),
        agent.try_json(&["land", "--into", "stable/?"]),
    ] {
        assert_ne!(outcome.exit_status, Some(0));
        let text = outcome.get_text() + &outcome.stderr;
        assert!(text.contains("globs are not supported"), "{text}");
    }
    let branches = agent.run_json(&["branch", "list"]);
    assert_eq!(collect_field(&branches["branches"], "name"), ["main"]);
}

#[test]
fn close_of_a_fork_reports_its_cancellation_only_with_a_majority() {
    let cluster = Cluster::start(5);
    let agent = start_repository(&cluster);
    let fork = commit_file(&agent, "fork");
    assert_eq!(
        agent.run_json(&["close", &fork, "--push"])["cancelled"],
        true
    );
    agent.run_json(&["checkout", "main"]);
    let fork = commit_file(&agent, "other");
    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.kill_hub(hub);
    }
    let outcome = agent.try_json(&["close", &fork, "--push"]);
    assert_eq!(outcome.exit_status, Some(4), "{}", outcome.stderr);
    let text = outcome.get_text() + &outcome.stderr;
    assert!(
        text.replace(' ', "").contains(r#""cancelled":null"#),
        "{text}"
    );
}

#[test]
fn protect_lists_each_head_that_stays_a_fork_with_its_reason() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    let base = commit_task(&agent, "release", "version", "0");
    let heads = [("other", "1"), ("version", "1"), ("version", "2")].map(|(path, content)| {
        agent.run_json(&["checkout", &base]);
        agent.write_file(path, content);
        agent.commit_and_push(content)
    });
    let result = cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_json();
    assert_eq!(collect_field(&result["forks"], "id"), heads[1..2]);
    let reason = get_string(&result["forks"][0], "reason");
    assert!(
        reason.contains("conflicts") && reason.contains("version"),
        "{reason}"
    );
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_protect_lists_forks_by_its_tip_on_slow_disks() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    let branches = ["release-1", "release-2", "release-3"];
    let heads = branches.map(|branch| {
        agent.run_json(&["checkout", "main"]);
        let base = commit_task(&agent, branch, "version", "0");
        ["1", "2"].map(|content| {
            agent.run_json(&["checkout", &base]);
            agent.write_file("version", content);
            agent.commit_and_push(content)
        })
    });
    // A hub shows a record one flush after it has returned that record to the command.
    let _tracers =
        ["hub-1", "hub-2"].map(|hub| inject_fault(&cluster, hub, "fdatasync", "delay_enter=150ms"));
    for (branch, [fork, tip]) in branches.into_iter().zip(heads) {
        let result = cluster
            .run_admin_command(&["branch", "protect", branch])
            .expect_json();
        assert_eq!(result["tip"], tip, "{result}");
        assert_eq!(result["forks"][0]["id"], fork, "{result}");
        assert_eq!(collect_field(&result["forks"], "id"), [fork], "{result}");
    }
}
