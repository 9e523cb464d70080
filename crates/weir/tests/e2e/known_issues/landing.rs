//! Known issues of landings and their reports.

use crate::landing::{list_main_files, start_repository};
use crate::support::{Agent, Cluster, get_string};

fn commit_file(agent: &Agent, path: &str) -> String {
    agent.write_file(path, path);
    get_string(&agent.run_json(&["commit", "-m", path]), "id")
}

#[test]
#[should_panic(expected = "known issue: the revert keeps a commit of the landing")]
fn revert_of_a_landing_id_undoes_every_commit_of_a_fast_forward() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_file(&agent, "first");
    commit_file(&agent, "second");
    let landing_id = get_string(&agent.run_json(&["push"]), "landing_id");
    agent.run_json(&["revert", &landing_id, "--push"]);
    assert_eq!(
        list_main_files(&agent),
        ["config"],
        "known issue: the revert keeps a commit of the landing"
    );
}

#[test]
#[should_panic(expected = "known issue: a landed branch means its abandoned child")]
fn landed_branch_does_not_mean_a_child_that_was_open_at_the_landing() {
    let (_cluster, agent) = crate::git_directory::start_project();
    crate::git_directory::start_task(&agent, "task");
    let [landed_id, abandoned_id] = ["landed", "abandoned"].map(|text| {
        agent.write_file("work", text);
        agent.commit_and_push(text)
    });
    agent.run_json(&["checkout", &landed_id]);
    agent.run_json(&["land"]);
    // Sources are closed in order, so the leader has then inspected the first.
    crate::git_directory::land_task(&agent, "later", &["later"]);
    crate::support::wait_until("the later source is closed", || {
        agent.run_json(&["pull"]);
        let report = agent.run_json(&["leaves", "--branch", "later", "--open"]);
        report["leaves"].as_array().unwrap().is_empty()
    });
    agent.run_json(&["close", &abandoned_id, "--push"]);
    assert_eq!(
        agent.run_json(&["cat", "task", "work"])["content"],
        "landed",
        "known issue: a landed branch means its abandoned child"
    );
}
