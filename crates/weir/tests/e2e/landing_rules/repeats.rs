//! A command with `--land` that finds the record of an earlier one.

use crate::landing::{land_task, list_main_files, start_repository};
use crate::support::{Agent, Cluster, get_string};

/// Runs `arguments` while `main` is paused, and returns the commit that it leaves unlanded.
pub(super) fn run_during_pause(cluster: &Cluster, agent: &Agent, arguments: &[&str]) -> String {
    cluster
        .run_admin_command(&["branch", "pause", "main"])
        .expect_json();
    let error = agent.try_json(arguments).expect_error(4, "branch_paused");
    cluster
        .run_admin_command(&["branch", "resume", "main"])
        .expect_json();
    get_string(&error, "id")
}

fn check_out_tip(agent: &Agent) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
}

#[test]
fn command_on_a_later_tip_does_not_return_the_old_attempt() {
    let cluster = Cluster::start(2);
    let author = start_repository(&cluster);
    land_task(&author, "first", "first", "text");
    let agent = cluster.clone_agent("agent", &[]);
    let arguments = ["revert", "main", "--land"];
    let revert = run_during_pause(&cluster, &agent, &arguments);
    author.run_json(&["checkout", &revert]);
    author.run_json(&["land"]);
    land_task(&author, "second", "second", "text");
    check_out_tip(&agent);
    let error = agent.try_json(&arguments).expect_error(1, "invalid_state");
    assert_eq!(error["id"], revert);
    agent.run_json(&arguments);
    assert_eq!(list_main_files(&agent), ["config"]);
}

#[test]
fn command_on_a_later_tip_finishes_the_attempt_if_its_revision_is_unchanged() {
    let cluster = Cluster::start(2);
    let author = start_repository(&cluster);
    let landing = land_task(&author, "first", "first", "text");
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["checkout", "--new-branch", "undo"]);
    let arguments = ["revert", &landing, "--land"];
    let revert = run_during_pause(&cluster, &agent, &arguments);
    author.run_json(&["checkout", &revert]);
    author.run_json(&["land"]);
    land_task(&author, "second", "second", "text");
    check_out_tip(&agent);
    assert_eq!(agent.run_json(&arguments)["id"], revert);
}
