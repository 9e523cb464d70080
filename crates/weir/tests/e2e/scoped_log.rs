//! `log` on a leaf that holds part of the history.

use crate::support::{Agent, Cluster, collect_field};

const COMMIT_COUNT: usize = 30;

fn create_history(cluster: &Cluster) -> Agent {
    let agent = cluster.clone_agent("full", &[]);
    agent.write_file("config", "timeout = 10");
    agent.commit_and_push("Add the configuration");
    for index in 1..COMMIT_COUNT {
        agent.write_file("counter", index.to_string());
        agent.commit_and_push(&format!("Count to {index}"));
    }
    agent
}

/// Returns the messages of `weir log ARGUMENTS`, read in pages of four.
fn list_messages(agent: &Agent, arguments: &[&str]) -> Vec<String> {
    let read_page =
        |options: &[&str]| agent.run_json(&[&["log", "--limit", "4"], options, arguments].concat());
    let mut page = read_page(&[]);
    let mut messages = collect_field(&page["manifests"], "message");
    while let Some(cursor) = page["next_cursor"].as_str() {
        page = read_page(&[&format!("--cursor={cursor}")]);
        messages.extend(collect_field(&page["manifests"], "message"));
    }
    messages
}

#[test]
fn a_leaf_that_was_widened_in_steps_lists_what_a_full_leaf_does() {
    let cluster = Cluster::start(2);
    let expected = list_messages(&create_history(&cluster), &[]);
    assert_eq!(expected.len(), COMMIT_COUNT);
    let scoped = cluster.clone_agent("scoped", &["--depth", "1", "--branch", "main"]);
    for depth in ["3", "10", "100"] {
        assert_eq!(scoped.run_json(&["log"])["truncated"], true);
        scoped.run_json(&["scope", "widen", "--depth", depth]);
    }
    assert!(scoped.run_json(&["log"]).get("truncated").is_none());
    for has_daemon in [true, false] {
        if !has_daemon {
            scoped.run_json(&["daemon", "stop"]);
        }
        assert_eq!(list_messages(&scoped, &[]), expected);
        assert_eq!(list_messages(&scoped, &["--all"]), expected);
    }
}

#[test]
fn the_history_of_a_path_comes_from_a_hub_or_has_only_commits_that_changed_it() {
    let cluster = Cluster::start(2);
    let full = create_history(&cluster);
    // A `.git` would fetch the commits that were made directly on `main`.
    let scoped = cluster.clone_agent("scoped", &["--depth", "7", "--branch", "main", "--no-git"]);
    assert_eq!(
        list_messages(&scoped, &["--", "config"]),
        ["Add the configuration"]
    );
    let expected = list_messages(&full, &["--", "counter"]);
    assert_eq!(list_messages(&scoped, &["--", "counter"]), expected);

    cluster.stop();
    let actual = list_messages(&scoped, &["--", "counter"]);
    assert!(
        actual.len() >= 6 && expected.starts_with(&actual),
        "{actual:?}"
    );
    assert_eq!(
        scoped.run_json(&["log", "--", "counter"])["truncated"],
        true
    );
    assert!(
        list_messages(&scoped, &["--", "config"])
            .iter()
            .all(|message| message == "Add the configuration")
    );
}
