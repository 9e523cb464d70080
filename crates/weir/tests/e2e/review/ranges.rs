//! Ranges and cursors of `log`, on full and scoped leaves.

use std::time::Instant;

use serde_json::json;

use crate::http::{Api, build_manifest};
use crate::landing::{commit_task, start_repository};
use crate::support::{Agent, Cluster, Signal, collect_field, get_string};

fn commit_file(agent: &Agent, path: &str, message: &str) {
    agent.write_file(path, message);
    agent.run_json(&["commit", "-m", message]);
}

fn extend_main(agent: &Agent, prefix: &str, commit_count: usize) {
    for index in 0..commit_count {
        agent.write_file("counter", format!("{prefix} {index}"));
        agent.commit_and_push(&format!("{prefix} {index}"));
    }
}

fn list_messages(agent: &Agent, arguments: &[&str]) -> Vec<String> {
    let page = agent.run_json(&[&["log"], arguments].concat());
    collect_field(&page["manifests"], "message")
}

#[test]
fn range_with_unpushed_commits_lists_no_ancestor_of_its_first_side() {
    let cluster = Cluster::start(2);
    let full = start_repository(&cluster);
    extend_main(&full, "Early", 30);
    let options = ["--depth", "3", "--branch", "main", "--no-daemon"];
    let scoped = cluster.clone_agent("scoped", &options);
    scoped.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&scoped, "task", "Pushed");
    scoped.run_json(&["push"]);
    extend_main(&full, "Late", 80);
    scoped.run_json(&["pull"]);
    let mut expected = vec!["Pushed".to_owned()];
    for index in 0..5 {
        expected.insert(0, format!("Unpushed {index}"));
        commit_file(&scoped, "task", &expected[0]);
    }
    let page = scoped.run_json(&["log", "main..HEAD"]);
    assert_eq!(collect_field(&page["manifests"], "message"), expected);
    assert_eq!(page.get("truncated"), None);
    let arguments = ["main..HEAD", "--", "counter"];
    assert_eq!(list_messages(&scoped, &arguments), [""; 0]);
    let page = scoped.run_json(&["log", "HEAD..main"]);
    let messages = collect_field(&page["manifests"], "message");
    assert_eq!(messages[0], "Late 79");
    assert!(messages.iter().all(|message| message.starts_with("Late")));
    assert!(messages.len() == 80 || page["truncated"] == true);

    cluster.stop();
    let outcome = scoped.try_json(&["log", "main..HEAD"]);
    outcome.expect_error(4, "unavailable");
    assert_eq!(list_messages(&scoped, &["HEAD~2..HEAD"]), expected[..2]);
}

#[test]
fn cursor_continues_its_own_list_whatever_the_revision_means_by_then() {
    let cluster = Cluster::start(2);
    let full = start_repository(&cluster);
    extend_main(&full, "Early", 30);
    let scoped = cluster.clone_agent("scoped", &["--depth", "10", "--branch", "main"]);
    for (agent, revision) in [(&scoped, "main"), (&full, "main~6..main")] {
        let expected = list_messages(agent, &[revision]);
        let first_page = agent.run_json(&["log", revision, "--limit", "4"]);
        extend_main(&full, revision, 1);
        agent.run_json(&["pull"]);
        let cursor = format!("--cursor={}", get_string(&first_page, "next_cursor"));
        let messages = list_messages(agent, &["main", &cursor, "--limit", "4"]);
        assert_eq!(messages, expected[4..expected.len().min(8)]);
    }
}

#[test]
fn timeout_bounds_the_waits_for_all_hubs_together() {
    let cluster = Cluster::start(3);
    extend_main(&start_repository(&cluster), "Early", 30);
    let scoped = cluster.clone_agent("scoped", &["--depth", "1", "--branch", "main"]);
    for name in ["hub-1", "hub-2", "hub-3"] {
        cluster.signal_hub(name, Signal::STOP);
    }
    let start_time = Instant::now();
    let outcome = scoped.try_json(&["blame", "counter", "--timeout", "5"]);
    assert_eq!(outcome.parse_json()["error"]["retryable"], true);
    assert!(start_time.elapsed().as_secs() < 10);
}

#[test]
fn branch_does_not_replace_a_range_of_its_name() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    let api = Api::connect(&cluster, "hub-1");
    for name in ["main..HEAD", "main...HEAD", "no..range"] {
        let mut manifest = build_manifest(&[], name, json!([]));
        manifest["branch"] = name.into();
        agent.run_json(&["wait", &api.push_manifest(&manifest)]);
    }
    commit_task(&agent, "task", "task", "content");
    assert_eq!(list_messages(&agent, &["main..HEAD"]), ["task"]);
    let diff = agent.run_json(&["diff", "main...HEAD", "--name-only"]);
    assert_eq!(collect_field(&diff["files"], "path"), ["task"]);
    assert_eq!(list_messages(&agent, &["no..range"]), ["no..range"]);
    for name in ["main..task", "refs/heads/other", "refs/tags/other"] {
        let outcome = agent.try_json(&["checkout", "--new-branch", name]);
        outcome.expect_error(1, "invalid_input");
    }
}
