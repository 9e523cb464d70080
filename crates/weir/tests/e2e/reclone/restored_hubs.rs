//! Leaves that outlive a restore of every hub from a backup.

use std::fs;
use std::time::{Duration, Instant};

use super::{SCOPE, commit_file};
use crate::support::hubs::generate_bytes;
use crate::support::proxy::{Proxy, UNLIMITED};
use crate::support::{
    Agent, Cluster, CommandExt, TEST_TIMEOUT, build_command, collect_field, run_git, wait_until,
};

/// Starts a cluster with one commit on `main`.
pub(super) fn start_cluster() -> Cluster {
    let cluster = Cluster::start(2);
    let founder = cluster.clone_agent("founder", &SCOPE);
    founder.write_file("base", "content");
    founder.commit_and_push("Start");
    founder.run_json(&["daemon", "stop"]);
    cluster
}

fn run_backup_command(cluster: &Cluster, arguments: &[&str]) {
    build_command(["backup"])
        .args(arguments)
        .current_dir(cluster.get_root())
        .run()
        .expect_success();
}

pub fn create_backup(cluster: &Cluster) {
    run_backup_command(cluster, &["create", "cluster/client.toml", "backup"]);
}

pub fn restore_hubs(cluster: &Cluster) {
    cluster.stop();
    for name in cluster.list_hub_names() {
        fs::remove_dir_all(cluster.get_hub(&name).data_directory).unwrap();
    }
    run_backup_command(
        cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    );
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
}

/// Pushes one commit on the new branch `name`, which starts at the tip.
fn push_task(agent: &Agent, name: &str) -> String {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main", "--new-branch", name]);
    agent.write_file(name, name);
    agent.commit_and_push(name)
}

fn list_open_heads(agent: &Agent, options: &[&str]) -> Vec<String> {
    let result = agent.run_json(&[&["heads", "--open"], options].concat());
    collect_field(&result["leaves"], "id")
}

#[test]
fn push_sends_the_commits_from_before_two_reclones_again() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let agents = [("scoped", &SCOPE[..]), ("full", &[])].map(|(name, options)| {
        let agent = cluster.clone_agent(name, options);
        push_task(&agent, name);
        agent.write_file("later", name);
        let id = agent.commit_and_push("Continue");
        agent.run_json(&["reclone"]);
        agent.run_json(&["reclone"]);
        agent.run_json(&["daemon", "stop"]);
        (agent, id, name)
    });
    restore_hubs(&cluster);
    for (agent, id, name) in agents {
        agent.run_json(&["push"]);
        let outcome = agent.run(&["cat", &id, name, "--hub", "hub-1"]);
        assert_eq!(outcome.expect_success(), name);
    }
}

#[test]
fn full_leaf_is_recloned_once_the_hubs_have_its_manifests_again() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let id = push_task(&agent, "task");
    agent.run_json(&["pull"]);
    restore_hubs(&cluster);
    agent.run_json(&["pull"]);
    agent.run_json(&["reclone"]);
    assert_eq!(agent.run(&["cat", &id, "task"]).expect_success(), "task");
}

#[test]
fn reclone_without_a_daemon_pushes_the_lost_commits_of_other_agents() {
    assert_reclone_pushes_lost_commits(&["--no-daemon"]);
}

#[test]
fn reclone_during_pushes_pushes_the_lost_commits_of_other_agents() {
    assert_reclone_pushes_lost_commits(&[]);
}

#[test]
fn reclone_of_a_relayed_leaf_pushes_the_lost_commits_of_other_agents() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let author = cluster.clone_agent("author", &SCOPE);
    let id = push_task(&author, "task");
    author.run_json(&["daemon", "stop"]);
    let relay = cluster.clone_agent("relay", &[]);
    let relay_path = relay.directory.to_str().unwrap();
    let agent = cluster.clone_agent("agent", &["--relay", relay_path]);
    restore_hubs(&cluster);
    relay.run_json(&["pull"]);
    agent.run_json(&["pull"]);
    agent.run_json(&["reclone"]);
    let outcome = agent.run(&["cat", &id, "task", "--hub", "hub-1", "--timeout", "15"]);
    assert_eq!(outcome.expect_success(), "task");
    wait_until("the new store takes the relay's feed", || {
        agent.run_json(&["status"])["connection"]["uses_relay"] == true
    });
    let next_id = push_task(&relay, "next");
    assert_eq!(agent.run_json(&["checkout", &next_id])["id"], next_id);
}

fn assert_reclone_pushes_lost_commits(clone_options: &[&str]) {
    let cluster = start_cluster();
    create_backup(&cluster);
    let author = cluster.clone_agent("author", &SCOPE);
    push_task(&author, "landed");
    author.run_json(&["land"]);
    push_task(&author, "task");
    let content: String = (0..500_000).map(|line| format!("{line}\n")).collect();
    author.write_file("directory/large", &content);
    let id = author.commit_and_push("Continue");
    author.run_json(&["daemon", "stop"]);
    let agent = cluster.clone_agent("agent", clone_options);
    restore_hubs(&cluster);

    // Continuous pushes keep the hubs from reconciling their visible set with the leaf's.
    let writer = cluster.clone_agent("writer", &SCOPE);
    push_task(&writer, "load");
    std::thread::scope(|scope| {
        let reclone = scope.spawn(|| {
            agent.run_json(&["pull"]);
            agent.run_json(&["reclone"]);
        });
        for index in (0..).take_while(|_| !reclone.is_finished()) {
            writer.write_file("load", format!("{index}"));
            writer.commit_and_push("Continue");
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    for options in [&[][..], &["--hub", "hub-1"], &["--hub", "hub-2"]] {
        let outcome = agent.run(&[&["cat", &id, "directory/large"], options].concat());
        assert!(outcome.expect_success() == content, "{options:?}");
    }
    assert_eq!(agent.run_json(&["status"])["unacknowledged_count"], 0);
}

#[test]
fn read_only_leaf_keeps_its_store_until_the_hubs_have_its_manifests_again() {
    let cluster = start_cluster();
    let reader = cluster.clone_with_token("reader", &["--read-only"]);
    create_backup(&cluster);
    let author = cluster.clone_agent("author", &SCOPE);
    let id = push_task(&author, "task");
    author.run_json(&["daemon", "stop"]);
    reader.run_json(&["wait", &id]);
    restore_hubs(&cluster);
    reader.run_json(&["pull"]);
    let error = reader.try_json(&["reclone"]).expect_error(4, "unavailable");
    assert!(error.to_string().contains("write token"), "{error}");
    author.run_json(&["push"]);
    reader.run_json(&["reclone"]);
    assert_eq!(reader.run(&["cat", &id, "task"]).expect_success(), "task");
}

#[test]
fn commit_on_lost_history_fails_finally_and_blocks_no_later_work() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let other = cluster.clone_agent("other", &SCOPE);
    let lost_ids = ["first", "second"].map(|name| {
        let id = push_task(&other, name);
        other.run_json(&["land"]);
        id
    });
    other.run_json(&["daemon", "stop"]);
    let agent = cluster.clone_agent("agent", &SCOPE);
    let id = push_task(&agent, "task");
    restore_hubs(&cluster);

    // The second push finds an empty outbox, and must not take that for success.
    for _ in 0..2 {
        let error = agent.try_json(&["push"]).expect_error(1, "history_missing");
        assert!(error.to_string().contains(&id), "{error}");
    }
    // An isolated hub cannot show that a commit is lost, so only then may the error be retryable.
    let mut outcome = agent.try_json(&["reclone"]);
    let deadline = Instant::now() + TEST_TIMEOUT;
    while outcome.get_text().contains("has lost its peers") && Instant::now() < deadline {
        outcome.expect_error(4, "timeout");
        outcome = agent.try_json(&["reclone"]);
    }
    outcome.expect_error(1, "history_missing");
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main", "--new-branch", "again"]);
    agent.run_json(&["daemon", "stop"]);
    commit_file(&agent, "again", "content");
    agent.run_json(&["close", "task"]);
    agent.run_json(&["push"]);

    // The hubs have kept the commit, and show it once its history is back.
    other.run_json(&["push"]);
    for id in lost_ids.iter().chain([&id]) {
        other.run_json(&["wait", id]);
    }
    agent.run_json(&["reclone"]);
}

#[test]
fn reclone_that_times_out_after_a_restore_reports_no_commit_as_lost() {
    let cluster = start_cluster();
    let mut config = cluster.load_client_config();
    let proxies = Vec::from_iter(config.hubs.iter_mut().map(|hub| {
        let proxy = Proxy::start(&hub.address);
        hub.address.clone_from(&proxy.address);
        proxy
    }));
    config.scope.branches = vec!["main".to_owned()];
    config.scope.depth = Some(1);
    let agent = cluster.clone_with_config("agent", &config);
    agent.run_json(&["checkout", "main", "--new-branch", "task"]);
    agent.write_file("large", generate_bytes("large", 900_000));
    agent.commit_and_push("Add a file");
    create_backup(&cluster);
    restore_hubs(&cluster);
    agent.run_json(&["pull"]);
    proxies.iter().for_each(|proxy| proxy.set_rate(100_000));
    let outcome = agent.try_json(&["reclone", "--timeout", "4"]);
    assert_eq!(outcome.exit_status, Some(4));
    proxies.iter().for_each(|proxy| proxy.set_rate(UNLIMITED));
    agent.run_json(&["reclone"]);
}

#[test]
fn scoped_leaves_list_the_open_heads_of_the_restored_hubs() {
    let cluster = start_cluster();
    let writer = cluster.clone_agent("writer", &SCOPE);
    let landed_id = push_task(&writer, "landed");
    let continued_id = push_task(&writer, "continued");
    let follower = cluster.clone_agent("follower", &["--depth", "1"]);
    let reader = cluster.clone_agent("reader", &SCOPE);
    create_backup(&cluster);
    writer.write_file("later", "content");
    let lost_child_id = writer.commit_and_push("Continue");
    let lost_id = push_task(&writer, "lost");
    writer.run_json(&["checkout", "landed"]);
    writer.run_json(&["land"]);
    writer.run_json(&["daemon", "stop"]);
    reader.run_json(&["checkout", "continued"]);
    reader.run_json(&["checkout", "main"]);
    wait_until("the follower has retired the landed head", || {
        follower.run_json(&["pull"]);
        let heads = list_open_heads(&follower, &[]);
        !heads.contains(&landed_id) && heads.contains(&lost_id) && heads.contains(&lost_child_id)
    });
    restore_hubs(&cluster);

    let wait_for_equal_heads = || {
        wait_until("the follower lists the heads of the hubs", || {
            follower.run_json(&["pull"]);
            list_open_heads(&follower, &[]) == list_open_heads(&follower, &["--hub", "hub-1"])
        })
    };
    wait_for_equal_heads();
    assert_eq!(follower.run_json(&["checkout", "landed"])["id"], landed_id);
    reader.run_json(&["pull"]);
    assert_eq!(
        reader.run_json(&["checkout", "continued"])["id"],
        continued_id
    );

    writer.run_json(&["push"]);
    wait_for_equal_heads();
    assert!(list_open_heads(&follower, &[]).contains(&lost_id));
    assert_eq!(
        reader.run_json(&["checkout", "continued"])["id"],
        lost_child_id
    );
}

#[test]
fn leaves_are_recloned_after_the_hubs_lost_a_protection_and_a_widened_revision() {
    let cluster = start_cluster();
    let writer = cluster.clone_agent("writer", &SCOPE);
    push_task(&writer, "release");
    create_backup(&cluster);
    push_task(&writer, "fix");
    writer.run_json(&["land", "--into", "release"]);
    let lost_id = push_task(&writer, "lost");
    writer.run_json(&["daemon", "stop"]);
    let follower = cluster.clone_agent("follower", &["--depth", "1"]);
    let reader = cluster.clone_agent("reader", &SCOPE);
    reader.run_json(&["scope", "widen", "--rev", &lost_id]);
    let pinned = cluster.clone_agent("pinned", &["--depth", "1", "--rev", &lost_id]);
    let both = cluster.clone_agent("both", &[&SCOPE[..], &["--rev", &lost_id]].concat());
    both.run_json(&["checkout", "main"]);
    restore_hubs(&cluster);
    for agent in [follower, reader, both] {
        agent.run_json(&["pull"]);
        agent.run_json(&["reclone"]);
    }
    pinned.run_json(&["pull"]);
    pinned
        .try_json(&["reclone"])
        .expect_error(1, "history_missing");
}

#[test]
fn tag_pushes_a_fetched_commit_that_the_hubs_have_lost() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let [author, tagger] = ["author", "tagger"].map(|name| cluster.clone_agent(name, &SCOPE));
    let id = push_task(&author, "task");
    author.run_json(&["daemon", "stop"]);
    tagger.run_json(&["checkout", &id]);
    restore_hubs(&cluster);
    assert_eq!(tagger.run_json(&["tag", "v1", &id])["id"], id);
}

#[test]
fn tag_with_a_short_timeout_keeps_time_to_push_a_lost_commit() {
    let cluster = start_cluster();
    create_backup(&cluster);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    push_task(&agent, "task");
    restore_hubs(&cluster);
    // A loaded machine may need several attempts. If the wait takes the whole timeout, none succeeds.
    assert!((0..8).any(|_| agent.run(&["tag", "v1", "--timeout", "3"]).exit_status == Some(0)));
}

#[test]
fn import_pushes_the_commits_that_the_leaf_got_from_its_feed() {
    assert_lost_import_is_pushed(&["git", "import", "../source", "--push"]);
}

#[test]
fn push_after_an_import_sends_the_commits_that_the_leaf_got_from_its_feed() {
    assert_lost_import_is_pushed(&["git", "import", "../source"]);
}

fn assert_lost_import_is_pushed(import_arguments: &[&str]) {
    let cluster = start_cluster();
    create_backup(&cluster);
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare"], b"");
    let stream = b"commit refs/heads/task\ncommitter A <a> 1 +0000\ndata 0\n";
    run_git(&source, &["fast-import"], stream);
    let arguments = ["git", "import", "../source", "--push"];
    let importer = cluster.clone_agent("importer", &["--no-daemon"]);
    let expected = collect_field(&importer.run_json(&arguments)["branches"], "id");
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    restore_hubs(&cluster);
    assert_eq!(agent.run_json(import_arguments)["imported_count"], 0);
    if !import_arguments.contains(&"--push") {
        agent.run_json(&["push"]);
    }
    for hub in ["hub-1", "hub-2"] {
        wait_until("the hub has the imported head", || {
            list_open_heads(&agent, &["--hub", hub]).contains(&expected[0])
        });
    }
}
