//! Protected branches through the command line (P6).

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Agent, Cluster, collect_field, get_string, wait_until};

const SCOPED: &[&str] = &["--branch", "main", "--depth", "1"];

/// Returns a full leaf that has pushed the first commit of `main`, with the file `config`.
pub(crate) fn start_repository(cluster: &Cluster) -> Agent {
    let agent = cluster.clone_agent("founder", &[]);
    agent.write_file("config", "base\n");
    agent.commit_and_push("Start");
    agent
}

pub(crate) fn commit_task(agent: &Agent, branch: &str, path: &str, content: &str) -> String {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main", "--new-branch", branch]);
    agent.write_file(path, content);
    agent.commit_and_push(branch)
}

pub(crate) fn land_task(agent: &Agent, branch: &str, path: &str, content: &str) -> String {
    commit_task(agent, branch, path, content);
    get_string(&agent.run_json(&["land"]), "id")
}

pub(crate) fn list_main_files(agent: &Agent) -> Vec<String> {
    assert_eq!(agent.run_json(&["pull"])["tips_confirmed"], true);
    collect_field(&agent.run_json(&["files", "main"])["files"], "path")
}

fn list_main_heads(agent: &Agent) -> Value {
    agent.run_json(&["pull"]);
    agent.run_json(&["heads", "--open", "--branch", "main"])["leaves"].clone()
}

fn count_visible(agent: &Agent) -> u64 {
    agent.run_json(&["status"])["visible_count"]
        .as_u64()
        .unwrap()
}

#[test]
fn concurrent_landings_are_all_on_the_first_parent_chain_of_the_next_pull() {
    let cluster = Cluster::start(3);
    let founder = start_repository(&cluster);
    let land_tasks = |index: usize| {
        let options = [SCOPED, &[], &["--no-daemon"]][index % 3];
        let agent = cluster.clone_agent(&format!("agent-{index}"), options);
        let land = |round| {
            let name = format!("task-{index}-{round}");
            let id = land_task(&agent, &name, &name, "content");
            assert!(list_main_files(&founder).contains(&name));
            id
        };
        (0..4).map(land).collect::<Vec<_>>()
    };
    let landing_ids: BTreeSet<String> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..6)
            .map(|index| scope.spawn(move || land_tasks(index)))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    let get_ancestor = |count| {
        get_string(
            &founder.run_json(&["files", &format!("main~{count}")]),
            "id",
        )
    };
    assert_eq!(
        (0..24).map(get_ancestor).collect::<BTreeSet<_>>(),
        landing_ids
    );
    wait_until("every landed branch is closed", || {
        collect_field(&founder.run_json(&["heads", "--open"])["leaves"], "branch") == ["main"]
    });
}

#[test]
fn a_scoped_leaf_resolves_successive_conflicts_without_fetching_what_it_missed() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[SCOPED, &["--no-daemon"]].concat());
    commit_task(&agent, "task", "config", "agent\n");
    for index in 0..60 {
        land_task(
            &founder,
            &format!("other-{index}"),
            "config",
            &format!("{index}\n"),
        );
    }
    for _ in 0..2 {
        let outcome = agent.try_json(&["land"]);
        outcome.expect_error(3, "merge_conflict");
        assert_eq!(
            outcome.parse_json()["conflicts"],
            json!([{"path": "config", "kind": "content"}])
        );
    }
    assert!(count_visible(&agent) < 40, "120 manifests were missed");

    land_task(&founder, "again", "config", "again\n");
    agent.write_file("config", "first resolution\n");
    agent
        .try_json(&["commit", "--push"])
        .expect_error(3, "merge_conflict");
    land_task(&founder, "unrelated", "unrelated", "content");
    agent.write_file("config", "second resolution\n");
    // This commit runs offline.
    assert_eq!(agent.run_json(&["commit"])["branch"], "task");
    let landing = agent.run_json(&["commit", "--push"]);
    assert_eq!(landing["landed"], true);
    assert_eq!(
        agent.run_json(&["commit", "--push"])["landing_id"],
        landing["landing_id"]
    );
    assert_eq!(list_main_files(&founder), ["config", "unrelated"]);
    assert_eq!(
        founder.run(&["cat", "main", "config"]).expect_success(),
        "second resolution\n"
    );
}

#[test]
fn a_commit_on_main_is_a_fork_until_its_own_tree_pushes_it() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", SCOPED);
    let tip = land_task(&founder, "task", "landed", "content");
    agent.write_file("stale", "content");
    let fork = get_string(
        &agent.run_json(&["commit", "-m", "On an old checkout"]),
        "id",
    );
    founder.run_json(&["checkout", &fork]);
    assert!(founder.run_json(&["push"]).get("landed").is_none());
    let expected_heads = json!([
        {"id": tip, "branch": "main", "closed": false, "fork": false},
        {"id": fork, "branch": "main", "closed": false, "fork": true},
    ]);
    for leaf in [&founder, &agent] {
        assert_eq!(list_main_heads(leaf), expected_heads);
        assert_eq!(
            leaf.run_json(&["branch", "list"])["branches"],
            json!([{"name": "main", "tip": tip, "fork_count": 1}])
        );
    }
    let first_page = founder.run_json(&["heads", "--limit", "1"]);
    let second_page = founder.run_json(&[
        "heads",
        "--limit",
        "1",
        "--cursor",
        &get_string(&first_page, "next_cursor"),
    ]);
    assert_eq!(
        json!([first_page["leaves"][0], second_page["leaves"][0]]),
        expected_heads
    );
    founder.run_json(&["checkout", "main"]);
    assert_eq!(founder.run_json(&["merge", "--all-heads"])["id"], tip);

    assert_eq!(
        agent.run_json(&["status"])["unlanded"],
        json!([{"branch": "main", "id": fork}])
    );
    assert!(
        agent
            .run(&["checkout", "main"])
            .stderr
            .contains("has not landed")
    );
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    assert_eq!(agent.run_json(&["status"])["unlanded"], json!([]));
    for leaf in [&founder, &agent] {
        assert_eq!(list_main_files(leaf), ["config", "landed", "stale"]);
        assert_eq!(list_main_heads(leaf).as_array().unwrap().len(), 1);
    }
}

#[test]
fn a_direct_push_that_conflicts_or_is_unrelated_is_acknowledged_and_stays_a_fork() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let conflicting = cluster.clone_agent("conflicting", &[]);
    let unrelated = cluster.clone_agent("unrelated", &["--no-checkout"]);
    let tip = land_task(&founder, "task", "config", "landed\n");
    for agent in [conflicting, unrelated] {
        agent.write_file("config", "fork\n");
        let result = agent.run_json(&["commit", "-m", "Fork", "--push"]);
        assert_eq!(result["landed"], false);
        assert_eq!(result["acknowledged_by"].as_array().unwrap().len(), 2);
        assert_eq!(list_main_heads(&founder)[1]["id"], result["id"]);
        assert!(
            agent
                .run_json(&["close", "HEAD", "--push"])
                .get("landed")
                .is_none()
        );
        assert!(agent.run_json(&["push"]).get("landed").is_none());
        assert_eq!(
            collect_field(&list_main_heads(&founder), "id"),
            [tip.as_str()]
        );
    }
}

#[test]
fn a_tip_cannot_be_closed_and_an_absent_branch_takes_no_landing() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    agent
        .try_json(&["close", "main"])
        .expect_error(1, "invalid_state");
    commit_task(&agent, "task", "file", "content");
    agent
        .try_json(&["land", "--into", "master"])
        .expect_error(1, "not_found");
    agent.run_json(&["checkout", "--new-branch", "experiment"]);
    agent
        .try_json(&["close", "HEAD"])
        .expect_error(1, "invalid_state");
}

#[test]
fn work_continues_on_a_landed_branch() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", SCOPED);
    let source = commit_task(&founder, "task", "first", "content");
    let landing = founder.run_json(&["land", "--no-checkout"]);
    assert_eq!(landing["already_landed"], false);
    assert_eq!(founder.run_json(&["status"])["id"], source);
    wait_until("the branch is closed", || {
        founder.run_json(&["heads", "--branch", "task"])["leaves"][0]["closed"] == true
    });

    assert_eq!(
        cluster
            .clone_agent("late", &["--branch", "task"])
            .run_json(&["status"])["id"],
        source
    );
    assert_eq!(agent.run_json(&["checkout", "task"])["id"], source);
    agent.write_file("second", "content");
    agent.commit_and_push("Continue");
    let tip = agent.run_json(&["land"])["id"].clone();
    let repeated = founder.run_json(&["land"]);
    assert_eq!(repeated["already_landed"], true);
    assert_eq!(repeated["id"], landing["id"]);
    assert_eq!(founder.run_json(&["status"])["id"], tip);
    wait_until("the scoped leaf retires its landed head", || {
        agent.run_json(&["pull"]);
        collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch") == ["main"]
    });
}

#[test]
fn two_of_five_hubs_hand_off_but_neither_land_nor_confirm() {
    let cluster = Cluster::start(5);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", SCOPED);
    cluster.wait_for_status("hub-1", "every hub votes", |status| {
        status
            .node
            .consensus
            .as_ref()
            .is_some_and(|consensus| consensus.voters.len() == 5)
    });
    let paused_hubs = ["hub-3", "hub-4", "hub-5"];
    for name in paused_hubs {
        cluster.signal_hub(name, Signal::STOP);
    }
    assert_eq!(agent.run_json(&["pull"])["tips_confirmed"], false);
    founder.write_file("direct", "content");
    let direct = founder.run_json(&["commit", "-m", "Direct", "--push"]);
    assert_eq!(direct.get("landed"), Some(&Value::Null));
    let source = commit_task(&agent, "task", "task", "content");
    founder.run_json(&["checkout", &source]);
    agent
        .try_json(&["land", "--timeout", "2"])
        .expect_error(4, "outcome_unknown");

    for name in paused_hubs {
        cluster.signal_hub(name, Signal::CONT);
    }
    agent.run_json(&["land"]);
    wait_until("the direct push lands", || {
        founder.run_json(&["push"])["landed"] == true
    });
    assert_eq!(list_main_files(&agent), ["config", "direct", "task"]);
}

#[test]
fn a_later_line_in_a_union_file_is_not_taken_for_a_revert() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    land_task(
        &agent,
        "attributes",
        ".gitattributes",
        "config merge=union\n",
    );
    land_task(&agent, "first", "config", "base\nfirst\n");
    land_task(&agent, "second", "config", "base\nfirst\nsecond\n");
    agent.run_json(&["checkout", "first"]);
    agent.write_file("more", "content");
    agent.commit_and_push("Continue");
    agent.run_json(&["land"]);
    assert_eq!(agent.read_file("config"), "base\nfirst\nsecond\n");
}
