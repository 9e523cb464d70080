//! The landings that a push implies, when the leaf's view of the branch is out of date.

use serde_json::json;

use super::commit_file;
use crate::landing::{commit_task, list_main_files, start_repository};
use crate::support::{Agent, Cluster, Signal, collect_field, get_string, wait_until};

const SCOPE: [&str; 4] = ["--branch", "main", "--depth", "1"];

fn set_protection(cluster: &Cluster, command: &str, branch: &str) {
    cluster
        .run_admin_command(&["branch", command, branch])
        .expect_success();
}

fn list_unlanded_ids(agent: &Agent) -> Vec<String> {
    collect_field(&agent.run_json(&["status"])["unlanded"], "id")
}

/// Commits `path` on `main`, and has the hubs store it as a fork.
fn push_fork(agent: &Agent, path: &str) -> String {
    let id = commit_file(agent, path, &[]);
    // `pull` needs no daemon either, and `blob put` sends the writes before its own.
    let file = agent.directory.join(path);
    agent.run_json(&["blob", "put", file.to_str().unwrap()]);
    id
}

#[test]
fn push_does_not_land_a_fork_that_another_agent_has_closed() {
    let cluster = Cluster::start(3);
    let founder = start_repository(&cluster);
    for (name, options, is_continued) in [
        ("scoped", &SCOPE[..], false),
        ("offline", &["--no-daemon"], false),
        ("full", &[], true),
    ] {
        let agent = cluster.clone_agent(name, options);
        let mut id = push_fork(&agent, name);
        founder.run_json(&["checkout", &id]);
        if is_continued {
            id = commit_file(&founder, "continued", &[]);
        }
        founder.run_json(&["close", &id, "--push"]);
        assert_eq!(agent.run_json(&["push"]).get("landed"), None, "{name}");
        assert_eq!(list_unlanded_ids(&agent), [""; 0]);
        assert_eq!(list_main_files(&founder), ["config"]);
    }
}

#[test]
fn status_lists_a_commit_that_is_no_head_until_it_lands() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let id = push_fork(&agent, "draft");
    founder.run_json(&["checkout", &id]);
    agent.run_json(&["wait", &push_fork(&founder, "continued")]);
    assert_eq!(list_unlanded_ids(&agent), [id]);
    founder.run_json(&["push"]);
    agent.run_json(&["pull"]);
    assert_eq!(list_unlanded_ids(&agent), [""; 0]);
}

#[test]
fn push_does_not_protect_a_branch_again() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    commit_task(&founder, "release", "notes", "notes");
    set_protection(&cluster, "protect", "release");
    let agents = ["first", "second"].map(|name| {
        let agent = cluster.clone_agent(name, &["--no-daemon"]);
        agent.run_json(&["checkout", "release"]);
        commit_file(&agent, name, &[]);
        agent
    });
    set_protection(&cluster, "unprotect", "release");
    agents[0].run_json(&["pull"]);
    assert_eq!(list_unlanded_ids(&agents[0]), [""; 0]);
    assert_eq!(agents[0].run_json(&["push"]).get("landed"), None);
    agents[1].write_file("more", "more");
    let commit = agents[1].run_json(&["commit", "-m", "More", "--push"]);
    assert_eq!(commit.get("landed"), None);
    founder.run_json(&["pull"]);
    let branches = founder.run_json(&["branch", "list"]);
    assert_eq!(collect_field(&branches["branches"], "name"), ["main"]);
}

#[test]
fn commit_that_follows_a_protection_lands_on_a_scoped_leaf() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &SCOPE);
    for index in 0..8 {
        let branch = format!("release-{index}");
        commit_file(&agent, &branch, &["--branch", &branch, "--push"]);
        // A change of `main` starts the interval in which the hub sends a scoped leaf no further tip.
        commit_file(&founder, &branch, &["--push"]);
        set_protection(&cluster, "protect", &branch);
        agent.write_file(&branch, "second");
        let commit = agent.run_json(&["commit", "-m", "Second", "--push"]);
        assert_eq!(commit["landed"], true, "{branch}");
    }
}

#[test]
fn push_lands_a_commit_that_was_made_before_the_leaf_heard_of_the_protection() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let base_id = commit_task(&founder, "release", "notes", "base");
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["checkout", &base_id]);
    // The adoption leaves the older head a fork, as it does a commit that arrives after it.
    agent.write_file("notes", "agent");
    let id = agent.commit_and_push("Edit");
    assert_eq!(agent.run_json(&["push"]).get("landed"), None);
    founder.write_file("notes", "founder");
    founder.commit_and_push("Edit");
    set_protection(&cluster, "protect", "release");
    agent.run_json(&["pull"]);
    assert_eq!(list_unlanded_ids(&agent), [id]);
    founder.write_file("notes", "agent");
    founder.commit_and_push("Agree");
    assert_eq!(agent.run_json(&["push"])["landed"], true);
}

#[test]
fn land_names_hubs_that_show_the_landing() {
    let cluster = Cluster::start(5);
    start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &["--hub", "hub-5"]);
    let signal_majority = |signal| {
        for hub in ["hub-1", "hub-2", "hub-3"] {
            cluster.signal_hub(hub, signal);
        }
    };
    agent.run_json(&["checkout", "--new-branch", "task"]);
    signal_majority(Signal::STOP);
    commit_file(&agent, "task", &["--push"]);
    let landing = std::thread::scope(|scope| {
        let land = scope.spawn(|| agent.run_json(&["land", "--timeout", "120"]));
        // `hub-4` acknowledges the source once more, and is gone before the landing exists.
        agent
            .try_json(&["land", "--timeout", "2"])
            .expect_error(4, "outcome_unknown");
        cluster.kill_hub("hub-4");
        signal_majority(Signal::CONT);
        land.join().unwrap()
    });
    let hubs = landing["acknowledged_by"].as_array().unwrap();
    assert_eq!(hubs.len(), 2);
    assert!(!hubs.contains(&json!("hub-4")), "{landing}");
    for hub in hubs {
        let api = crate::http::Api::connect(&cluster, hub.as_str().unwrap());
        let target = format!("/v1/manifests/{}", get_string(&landing, "id"));
        api.get(&target).expect_json();
    }
}

#[test]
fn push_lands_a_fork_although_another_agent_has_closed_a_merge_of_it() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let id = push_fork(&agent, "ours");
    push_fork(&founder, "trial");
    founder.run_json(&["merge", &id]);
    founder.run_json(&["close", "HEAD", "--push"]);
    agent.run_json(&["pull"]);
    assert_eq!(list_unlanded_ids(&agent), [id]);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    assert_eq!(list_main_files(&founder), ["config", "ours"]);
}

#[test]
fn resolution_of_a_conflicted_land_does_not_protect_its_branch_again() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_task(&agent, "release", "config", "release");
    set_protection(&cluster, "protect", "release");
    commit_task(&agent, "task", "config", "task");
    let outcome = agent.try_json(&["land", "--into", "release"]);
    outcome.expect_error(3, "merge_conflict");
    set_protection(&cluster, "unprotect", "release");
    agent.write_file("config", "resolved");
    assert_eq!(agent.run_json(&["commit", "--push"]).get("landed"), None);
    agent.run_json(&["pull"]);
    let branches = agent.run_json(&["branch", "list"]);
    assert_eq!(collect_field(&branches["branches"], "name"), ["main"]);
}

#[test]
fn commit_on_another_branch_does_not_hide_a_head_whose_branch_is_protected() {
    let cluster = Cluster::start(2);
    commit_task(&start_repository(&cluster), "release", "notes", "notes");
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.run_json(&["checkout", "release"]);
    set_protection(&cluster, "protect", "release");
    let id = commit_file(&agent, "fix", &[]);
    agent.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&agent, "task", &[]);
    assert_eq!(agent.run_json(&["push"])["landing_id"], id);
}

#[test]
fn scoped_leaf_lists_a_commit_that_has_a_child_until_it_lands_or_is_closed() {
    for command in [&["push"][..], &["close", "HEAD", "--push"]] {
        let cluster = Cluster::start(2);
        let founder = start_repository(&cluster);
        let agent = cluster.clone_agent("agent", &SCOPE);
        agent.write_file("draft", "draft");
        let id = get_string(&agent.run_json(&["commit", "-m", "Draft"]), "id");
        founder.run_json(&["checkout", &id]);
        founder.write_file("draft", "continued");
        let child = founder.run_json(&["commit", "-m", "Continue"]);
        agent.run_json(&["wait", &get_string(&child, "id")]);
        agent.run_json(&["pull"]);
        assert_eq!(list_unlanded_ids(&agent), [id]);
        founder.run_json(command);
        agent.run_json(&["pull"]);
        assert_eq!(list_unlanded_ids(&agent), [""; 0], "{command:?}");
    }
}

#[test]
fn a_commit_lands_on_its_branch_although_another_protected_branch_has_continued_it() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "release", &["--branch", "release", "--push"]);
    set_protection(&cluster, "protect", "release");
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
    let fix_id = commit_file(&agent, "fix", &[]);
    agent.run_json(&["checkout", "release"]);
    let merge_id = get_string(&agent.run_json(&["merge", &fix_id]), "id");
    assert_eq!(list_unlanded_ids(&agent), [fix_id, merge_id]);
    agent.run_json(&["push"]);
    assert_eq!(list_main_files(&agent), ["config", "fix"]);
}

#[test]
fn status_of_a_scoped_leaf_shares_its_timeout_among_silent_hubs() {
    let cluster = Cluster::start(3);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &SCOPE);
    for name in ["a", "b", "c", "d"] {
        agent.run_json(&["checkout", "main"]);
        founder.run_json(&["checkout", &commit_file(&agent, name, &[])]);
        agent.run_json(&["wait", &commit_file(&founder, "continued", &[])]);
    }
    agent.run_json(&["pull"]);
    agent.run_json(&["daemon", "stop"]);
    let signal_hubs = |signal| {
        for hub in ["hub-1", "hub-2", "hub-3"] {
            cluster.signal_hub(hub, signal);
        }
    };
    signal_hubs(Signal::STOP);
    let start_time = std::time::Instant::now();
    let outcome = agent.try_json(&["status"]);
    let duration = start_time.elapsed();
    signal_hubs(Signal::CONT);
    assert_eq!(
        collect_field(&outcome.expect_json()["unlanded"], "id").len(),
        4
    );
    // One second for each commit and hub would be twelve.
    assert!(duration.as_secs() < 10, "{duration:?}");
}

#[test]
fn commit_that_survives_a_kill_of_the_daemon_is_unlanded() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    // The delay converges on the moment at which the commit is stored.
    let mut delay = std::time::Duration::from_millis(5);
    for round in 0..60 {
        let previous_id = agent.run_json(&["status"])["id"].take();
        agent.write_file("file", round.to_string());
        std::thread::scope(|scope| {
            scope.spawn(|| agent.run(&["commit", "-m", &round.to_string()]));
            std::thread::sleep(delay);
            agent.kill_daemon();
        });
        agent.run_json(&["daemon", "start"]);
        let id = get_string(&agent.run_json(&["status"]), "id");
        if previous_id == id {
            assert_eq!(list_unlanded_ids(&agent), [""; 0]);
            delay = delay.mul_f64(1.2).min(std::time::Duration::from_secs(1));
        } else {
            assert_eq!(list_unlanded_ids(&agent), [id]);
            wait_until("the commit has landed", || {
                agent.run_json(&["push"])["landed"] == true
            });
            delay = delay.div_f64(1.2);
        }
    }
}

#[test]
fn advice_after_a_conflicting_push_lands_on_the_branch_of_the_commit() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    commit_task(&founder, "release", "notes", "notes");
    set_protection(&cluster, "protect", "release");
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["checkout", "release"]);
    founder.write_file("notes", "founder");
    founder.commit_and_push("Founder");
    agent.write_file("notes", "agent");
    let output = agent
        .run(&["commit", "-m", "Agent", "--push"])
        .expect_success();
    assert!(output.contains("`weir land --into release`"), "{output}");
}
