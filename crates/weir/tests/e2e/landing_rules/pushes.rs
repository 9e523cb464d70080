//! What `push` completes of earlier commands.

use super::commit_file;
use super::own_landings::{assert_landing_is_refused, revert_landing};
use super::repeats::run_during_pause;
use crate::landing::{commit_task, land_task, list_main_files, start_repository};
use crate::support::{Agent, Cluster, get_string};

#[test]
fn push_of_a_forks_close_succeeds_only_with_its_cancellation() {
    let cluster = Cluster::start(5);
    let agent = start_repository(&cluster);
    let other_tree = Agent::new(cluster.get_root().join("other"), "other");
    agent.run_json(&["worktree", "add", other_tree.directory.to_str().unwrap()]);
    let task = commit_task(&agent, "task", "task", "text");
    agent.run_json(&["checkout", "main"]);
    let fork = commit_file(&agent, "fork");
    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.kill_hub(hub);
    }
    agent.run_json(&["close", &task]);
    other_tree.run_json(&["push"]);
    agent.run_json(&["close", &fork]);
    for tree in [&agent, &other_tree] {
        let error = tree.try_json(&["push"]).expect_error(4, "outcome_unknown");
        assert!(
            get_string(&error, "message").contains("cancellation"),
            "{error}"
        );
    }
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    other_tree.run_json(&["push"]);
    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.kill_hub(hub);
    }
    agent.run_json(&["push"]);
}

#[test]
fn push_ends_the_attempt_whose_commit_it_lands() {
    let cluster = Cluster::start(2);
    let author = start_repository(&cluster);
    commit_task(&author, "feature", "one", "text");
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "own");
    let arguments = ["merge", "feature", "--land"];
    run_during_pause(&cluster, &agent, &arguments);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    author.write_file("two", "text");
    agent.run_json(&["wait", &author.commit_and_push("Two")]);
    agent.run_json(&arguments);
    assert_eq!(list_main_files(&agent), ["config", "one", "own", "two"]);
}

#[test]
fn landing_by_push_counts_after_a_later_one_has_moved_the_tree() {
    let cluster = Cluster::start(2);
    let other = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    land_task(&other, "before", "other", "text");
    commit_file(&agent, "first");
    let landing_id = get_string(&agent.run_json(&["push"]), "landing_id");
    commit_file(&agent, "second");
    agent.run_json(&["land"]);
    revert_landing(&other, &landing_id);
    assert_landing_is_refused(&agent, "first");
}
