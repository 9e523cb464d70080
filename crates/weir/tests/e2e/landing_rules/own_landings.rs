//! A commit on a protected branch is checked against the earlier landings of its tree.

use super::commit_file;
use crate::landing::{commit_task, land_task, list_main_files, start_repository};
use crate::support::{Agent, Cluster, get_string};

pub(super) fn revert_landing(agent: &Agent, landing_id: &str) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
    agent.run_json(&["revert", landing_id, "--land"]);
}

#[track_caller]
pub(super) fn assert_landing_is_refused(agent: &Agent, reverted_path: &str) {
    commit_file(agent, "dependent");
    let error = agent.try_json(&["land"]).expect_error(1, "invalid_state");
    let expected = format!("was reverted in {reverted_path}");
    assert!(get_string(&error, "message").contains(&expected), "{error}");
}

#[test]
fn revert_of_any_earlier_landing_refuses_only_the_tree_that_made_it() {
    let cluster = Cluster::start(2);
    let other = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let mut landing_ids = Vec::new();
    for path in ["first", "second", "third"] {
        // The tip moves, so each commit lands as a merge.
        land_task(&other, &format!("before-{path}"), "other", path);
        commit_file(&agent, path);
        if path == "second" {
            agent.run_json(&["pull"]);
            agent.run_json(&["merge", "main"]);
        }
        landing_ids.push(get_string(&agent.run_json(&["land"]), "id"));
    }
    let clone = cluster.clone_agent("bystander", &[]);
    let bystander = Agent::new(clone.directory.clone(), "agent");
    revert_landing(&other, &landing_ids[0]);
    commit_file(&bystander, "unrelated");
    bystander.run_json(&["land"]);
    assert_landing_is_refused(&agent, "first");

    agent.run_json(&["pull"]);
    agent.run_json(&["merge", "main", "--land"]);
    let expected = [
        "config",
        "dependent",
        "other",
        "second",
        "third",
        "unrelated",
    ];
    assert_eq!(list_main_files(&agent), expected);
}

#[test]
fn landing_of_a_task_counts_although_the_tree_moved_to_a_later_tip() {
    let cluster = Cluster::start(2);
    let other = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &["--branch", "main", "--depth", "1"]);
    agent.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&agent, "first");
    let landing_id = get_string(&agent.run_json(&["land", "--no-checkout"]), "id");
    land_task(&other, "later", "other", "text");
    assert_eq!(agent.run_json(&["land"])["already_landed"], true);
    revert_landing(&other, &landing_id);
    assert_landing_is_refused(&agent, "first");
}

#[test]
fn merges_of_fast_forwarded_tips_hide_no_earlier_landing() {
    for has_later_commit in [false, true] {
        let cluster = Cluster::start(2);
        let other = start_repository(&cluster);
        let agent = cluster.clone_agent("agent", &[]);
        let fast_forward_tip = |path: &str| {
            other.run_json(&["pull"]);
            other.run_json(&["checkout", "main"]);
            let id = commit_file(&other, path);
            assert_eq!(other.run_json(&["land"])["id"], id);
        };
        fast_forward_tip("before");
        commit_file(&agent, "library");
        let landing_id = get_string(&agent.run_json(&["land"]), "id");
        commit_file(&agent, "notes");
        for path in ["first-tip", "second-tip"] {
            fast_forward_tip(path);
            agent.run_json(&["pull"]);
            agent.run_json(&["merge", "main"]);
        }
        if has_later_commit {
            commit_file(&agent, "later");
        }
        agent.run_json(&["land"]);
        let bystander = cluster.clone_agent("bystander", &[]);
        revert_landing(&other, &landing_id);
        commit_file(&bystander, "unrelated");
        bystander.run_json(&["land"]);
        assert_landing_is_refused(&agent, "library");
    }
}

/// A clean merge names no landing, and here none of its parents is the tree's commit.
#[test]
fn merge_of_a_task_into_the_trees_landing_hides_no_earlier_landing() {
    for (merge_count, is_task_newer, lands_merges) in
        [(1, false, true), (2, true, true), (2, false, false)]
    {
        let cluster = Cluster::start(2);
        let other = start_repository(&cluster);
        let agent = cluster.clone_agent("agent", &[]);
        land_task(&other, "before", "other", "text");
        commit_file(&agent, "library");
        let landing_id = get_string(&agent.run_json(&["land"]), "id");
        for index in 0..merge_count {
            if is_task_newer {
                other.run_json(&["pull"]);
            }
            let name = format!("task-{index}");
            let task_id = commit_task(&other, &name, &name, "text");
            agent.run_json(&["merge", &task_id]);
            if lands_merges {
                agent.run_json(&["land"]);
            }
        }
        if !lands_merges {
            commit_file(&agent, "notes");
            agent.run_json(&["land"]);
        }
        let bystander = cluster.clone_agent("bystander", &[]);
        revert_landing(&other, &landing_id);
        commit_file(&bystander, "unrelated");
        bystander.run_json(&["land"]);
        assert_landing_is_refused(&agent, "library");
        agent.run_json(&["pull"]);
        agent.run_json(&["merge", "main", "--land"]);
    }
}

#[test]
fn landing_counts_after_more_landed_merges_than_a_commit_can_name() {
    let cluster = Cluster::start(2);
    let other = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "library");
    let landing_id = get_string(&agent.run_json(&["land"]), "id");
    for index in 0..=weir_format::ManifestHeader::MAX_CONTINUED_LANDING_COUNT {
        let name = format!("task-{index}");
        let task_id = commit_task(&other, &name, &name, "text");
        agent.run_json(&["merge", &task_id, "--land"]);
    }
    revert_landing(&other, &landing_id);
    assert_landing_is_refused(&agent, "library");
}

#[test]
fn merge_that_fast_forwards_hides_no_earlier_landing() {
    let cluster = Cluster::start(2);
    let other = start_repository(&cluster);
    let agents = ["agent", "informed"].map(|name| cluster.clone_agent(name, &[]));
    commit_file(&agents[0], "library");
    let landing_id = get_string(&agents[0].run_json(&["land"]), "id");
    commit_file(&agents[1], "tool");
    let tool_landing_id = get_string(&agents[1].run_json(&["land"]), "id");
    let merge_tip = |agent: &Agent| {
        agent.run_json(&["pull"]);
        agent.run_json(&["merge", "main"]);
    };
    merge_tip(&agents[0]);
    revert_landing(&other, &landing_id);
    assert_landing_is_refused(&agents[0], "library");

    // A tree that has merged the revert does not depend on the reverted work.
    revert_landing(&other, &tool_landing_id);
    merge_tip(&agents[1]);
    commit_file(&agents[1], "later");
    agents[1].run_json(&["land"]);
}
