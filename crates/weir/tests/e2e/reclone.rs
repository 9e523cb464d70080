//! Replacing a leaf's store, and resuming downloads.

mod growth;
mod lost_frames;
mod lost_landings;
mod overlays;
pub mod restored_hubs;
mod running_commands;
mod slow_links;
mod stalled_clients;

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;

use crate::support::hubs::generate_bytes;
use crate::support::proxy::Proxy;
use crate::support::socket::SocketClient;
use crate::support::{
    Agent, Cluster, CommandExt, build_command, collect_field, get_string, wait_until,
};

const SCOPE: [&str; 4] = ["--depth", "1", "--branch", "main"];

fn commit_file(agent: &Agent, path: &str, content: impl AsRef<[u8]>) -> String {
    agent.write_file(path, content);
    get_string(&agent.run_json(&["commit", "-m", path]), "id")
}

#[test]
fn reclone_frees_old_content_and_keeps_the_scope_edits_and_unpushed_commits() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &[]);
    writer.write_file("file", "base");
    writer.commit_and_push("Start");
    for has_daemon in [true, false] {
        let name = format!("agent-{has_daemon}");
        let agent = cluster.clone_agent(&name, &SCOPE);
        agent.run_json(&["scope", "widen", "--branch", "release-*", "--depth", "3"]);
        if !has_daemon {
            agent.run_json(&["daemon", "stop"]);
        }
        writer.run_json(&["checkout", "--new-branch", &format!("draft-{name}")]);
        for index in 0..6 {
            writer.write_file(
                "large",
                generate_bytes(&format!("{name}-{index}"), 3_000_000),
            );
            agent.run_json(&["checkout", &writer.commit_and_push("Replace")]);
        }
        agent.run_json(&["pull"]);
        agent.run_json(&["worktree", "add", &format!("../{name}-linked")]);
        let linked = Agent::new(cluster.get_root().join(format!("{name}-linked")), "linked");
        let unlanded_id = commit_file(&linked, &name, "linked");
        linked.run_json(&["checkout", "main"]);
        agent.run_json(&["checkout", "main", "--new-branch", &name]);
        let ids = ["first", "second"].map(|content| commit_file(&agent, "task", content));
        agent.write_file("file", "edited");
        let before = agent.run_json(&["status"]);

        let result = agent.run_json(&["reclone"]);
        assert!(
            result["freed_bytes"].as_u64() > Some(12_000_000),
            "{result}"
        );
        let after = agent.run_json(&["status"]);
        for field in ["id", "branch", "changes", "scope"] {
            assert_eq!(after[field], before[field]);
        }
        assert_eq!(
            after["connection"]["daemon_pid"],
            before["connection"]["daemon_pid"]
        );
        let log = collect_field(&agent.run_json(&["log"])["manifests"], "id");
        assert_eq!([&log[1], &log[0]], ids.each_ref());
        agent.run_json(&["verify"]);
        assert_eq!(
            linked.run_json(&["push"])["landings"][0]["source"],
            unlanded_id
        );
        let id = agent.commit_and_push("Edit");
        writer.run_json(&["wait", &id]);
        assert_eq!(writer.run(&["cat", &id, "file"]).expect_success(), "edited");
    }
}

#[test]
fn merge_in_progress_is_restored_and_finished_after_a_reclone() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &[]);
    let write_files = |agent: &Agent, clean: &str, conflicted: &str| {
        agent.write_file("clean", clean.replace(' ', "\n"));
        agent.write_file("conflicted", conflicted);
        agent.commit_and_push(conflicted)
    };
    write_files(&writer, "1 2 3 4 5 ", "base\n");
    let agent = cluster.clone_agent("agent", &SCOPE);
    agent.run_json(&["checkout", "--new-branch", "task"]);
    write_files(&agent, "a 2 3 4 5 ", "ours\n");
    write_files(&writer, "1 2 3 4 e ", "theirs\n");
    agent.try_json(&["land"]).expect_error(3, "merge_conflict");
    writer.write_file("later", "content");
    writer.commit_and_push("Move the tip");

    agent.run_json(&["reclone"]);
    agent.write_file("clean", "mistake");
    agent.run_json(&["restore", "clean"]);
    agent.write_file("conflicted", "both\n");
    assert_eq!(agent.run_json(&["commit", "--push"])["landed"], true);
    writer.run_json(&["reclone"]);
    writer.run_json(&["pull"]);
    writer.run_json(&["checkout", "main"]);
    assert_eq!(writer.read_file("clean"), "a\n2\n3\n4\ne\n");
    assert_eq!(writer.read_file("conflicted"), "both\n");
}

#[test]
fn commits_on_an_open_connection_all_survive_concurrent_reclones() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &[]);
    writer.write_file("file", "base");
    writer.commit_and_push("Start");
    let agent = cluster.clone_agent("agent", &SCOPE);
    let is_done = AtomicBool::new(false);
    let ids = std::thread::scope(|scope| {
        let commits = scope.spawn(|| {
            let mut client = SocketClient::connect(&agent);
            let mut ids = Vec::new();
            while ids.len() < 200 && !is_done.load(Ordering::Relaxed) {
                agent.write_file("file", ids.len().to_string());
                let parameters = json!({ "message": "Count", "branch": "task" });
                let result = client.run_operation(&agent.directory, "commit", parameters);
                ids.insert(0, get_string(&result, "id"));
            }
            ids
        });
        for _ in 0..3 {
            agent.run_json(&["reclone"]);
        }
        is_done.store(true, Ordering::Relaxed);
        commits.join().unwrap()
    });
    writer.run_json(&["wait", &ids[0]]);
    for leaf in [&agent, &writer] {
        let log = collect_field(&leaf.run_json(&["log", &ids[0]])["manifests"], "id");
        assert_eq!(log[..ids.len()], ids);
    }
}

#[test]
fn reclone_without_hubs_changes_nothing_and_succeeds_later() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    cluster.stop();
    let id = commit_file(&agent, "file", "content");
    agent
        .try_json(&["reclone", "--timeout", "0.3"])
        .expect_error(4, "outcome_unknown");
    assert_eq!(agent.run_json(&["status"])["unacknowledged_count"], 1);
    cluster.restart();
    agent.run_json(&["reclone"]);
    assert_eq!(agent.run(&["cat", &id, "file"]).expect_success(), "content");
}

#[test]
fn clone_that_times_out_keeps_its_download_for_the_same_command() {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &[]);
    for index in 0..400 {
        writer.write_file(
            index.to_string(),
            generate_bytes(&index.to_string(), 50_000),
        );
    }
    writer.commit_and_push("Start");
    let mut config = cluster.load_client_config();
    config.hubs.truncate(1);
    let proxy = Proxy::start(&config.hubs[0].address);
    config.hubs[0].address.clone_from(&proxy.address);
    let config_path = cluster.get_root().join("slow.toml");
    config.save(&config_path).unwrap();
    // No single attempt can receive the 20 MB.
    proxy.set_rate(5_000_000);
    for (name, options) in [("full", &[][..]), ("scoped", &SCOPE)] {
        let agent = Agent::new(cluster.get_root().join(name), name);
        let run_clone = |options: &[&str]| {
            build_command(["--json", "--timeout", "3", "clone"])
                .args(options)
                .args([&config_path, &agent.directory])
                .run()
        };
        // On a busy machine an attempt can time out before it has stored anything.
        wait_until("a clone keeps its download", || {
            let is_resumable = run_clone(options).expect_error(4, "timeout")["resumable"] == true;
            assert_eq!(agent.directory.exists(), is_resumable);
            is_resumable
        });
        run_clone(&["--depth", "2"]).expect_error(1, "already_exists");
        wait_until("the clone is complete", || {
            run_clone(options).exit_status == Some(0)
        });
        assert_eq!(
            std::fs::read(agent.directory.join("399")).unwrap(),
            generate_bytes("399", 50_000)
        );
    }
}

#[test]
fn reclone_keeps_the_scope_after_a_widening_that_failed() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &SCOPE);
    agent
        .try_json(&["scope", "widen", "--rev", &"7".repeat(64)])
        .expect_error(4, "unknown_id");
    agent.run_json(&["reclone"]);
    assert_eq!(
        agent.run_json(&["status"])["scope"]["branches"],
        json!(["main"])
    );
}

#[test]
fn merge_of_three_heads_is_finished_offline_after_a_reclone() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &SCOPE);
    agent.write_file("file", "base\n");
    agent.commit_and_push("Start");
    for (branch, path) in [("left", "file"), ("right", "other")] {
        agent.run_json(&["checkout", "main", "--new-branch", branch]);
        for version in 0..3 {
            commit_file(&agent, path, format!("{branch} {version}\n"));
        }
    }
    // The tip's baselines must not reach the merge base.
    agent.run_json(&["checkout", "main"]);
    for version in 0..100 {
        commit_file(&agent, "counter", version.to_string());
    }
    agent.run_json(&["push"]);
    agent.run_json(&["checkout", "main", "--new-branch", "task"]);
    commit_file(&agent, "file", "ours\n");
    agent
        .try_json(&["merge", "left", "right"])
        .expect_error(3, "merge_conflict");
    agent.write_file("file", "resolved\n");
    agent.run_json(&["reclone"]);
    agent.run_json(&["daemon", "stop"]);
    let id = get_string(&agent.run_json(&["commit"]), "id");
    assert_eq!(
        agent.run(&["cat", &id, "other"]).expect_success(),
        "right 2\n"
    );
}

#[test]
fn tree_that_was_moved_before_a_reclone_fetches_its_commit() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &SCOPE);
    agent.write_file("file", "base");
    agent.commit_and_push("Start");
    agent.run_json(&["worktree", "add", "../linked"]);
    let [linked, moved] =
        ["linked", "moved"].map(|name| Agent::new(cluster.get_root().join(name), name));
    linked.run_json(&["checkout", "--new-branch", "task"]);
    let id = commit_file(&linked, "file", "committed");
    linked.write_file("file", "edited");
    std::fs::rename(&linked.directory, &moved.directory).unwrap();
    agent.run_json(&["reclone"]);
    let status = moved.run_json(&["status"]);
    assert_eq!(status["id"], id);
    assert_eq!(collect_field(&status["changes"], "path"), ["file"]);
}

#[test]
fn clone_and_reclone_succeed_after_the_preferred_hub_is_removed() {
    let cluster = Cluster::start(3);
    let mut config = cluster.load_client_config();
    config.preferred_hub = Some("hub-3".to_owned());
    config.save(&cluster.get_client_config()).unwrap();
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_success();
    agent.run_json(&["pull"]);
    agent.run_json(&["reclone"]);
    cluster.clone_agent("other", &["--no-daemon"]);
}

#[test]
fn wait_outlasts_the_default_timeout_while_the_files_arrive() {
    let cluster = Cluster::start(2);
    let mut config = cluster.load_client_config();
    config.hubs.truncate(1);
    let proxy = Proxy::start(&config.hubs[0].address);
    config.hubs[0].address.clone_from(&proxy.address);
    let config_path = cluster.get_root().join("slow.toml");
    config.save(&config_path).unwrap();
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    build_command(["clone", "--no-daemon"])
        .args(SCOPE)
        .args([&config_path, &agent.directory])
        .run()
        .expect_success();
    let writer = cluster.clone_agent("writer", &[]);
    writer.run_json(&["checkout", "--new-branch", "task"]);
    for name in (0..400).map(|index| index.to_string()) {
        writer.write_file(&name, generate_bytes(&name, 45_000));
    }
    let id = writer.commit_and_push("Start");
    // The 18 MB take 36 s.
    proxy.set_rate(500_000);
    agent.run_json(&["wait", &id]);
}

#[test]
fn clones_finish_although_one_tls_record_takes_longer_than_the_failover_timeout() {
    let cluster = Cluster::start(3);
    let writer = cluster.clone_agent("writer", &[]);
    for name in (0..40).map(|index| index.to_string()) {
        writer.write_file(&name, generate_bytes(&name, 4000));
    }
    writer.commit_and_push("Start");
    let mut config = cluster.load_client_config();
    let mut proxies = Vec::new();
    for hub in &mut config.hubs {
        let proxy = Proxy::start(&hub.address);
        proxy.set_rate(30_000);
        hub.address.clone_from(&proxy.address);
        proxies.push(proxy);
    }
    let config_path = cluster.get_root().join("slow.toml");
    config.save(&config_path).unwrap();
    for (name, options) in [("full", &[][..]), ("scoped", &SCOPE)] {
        let directory = cluster.get_root().join(name);
        build_command(["--timeout", "60", "clone", "--no-daemon"])
            .args(options)
            .args([&config_path, &directory])
            .run()
            .expect_success();
        assert!(directory.join("39").exists());
    }
}

#[test]
fn tree_that_was_moved_before_a_reclone_works_without_a_daemon() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &SCOPE);
    agent.write_file("file", "base");
    agent.commit_and_push("Start");
    agent.run_json(&["worktree", "add", "../linked"]);
    let [linked, moved] =
        ["linked", "moved"].map(|name| Agent::new(cluster.get_root().join(name), name));
    linked.run_json(&["checkout", "--new-branch", "task"]);
    linked.write_file("file", "committed");
    linked.commit_and_push("Edit");
    linked.write_file("file", "edited");
    agent.run_json(&["daemon", "stop"]);
    std::fs::rename(&linked.directory, &moved.directory).unwrap();
    agent.run_json(&["reclone"]);
    let patch = moved.run(&["diff"]).expect_success();
    assert!(patch.contains("-committed"), "{patch}");
}

#[test]
fn refused_landing_does_not_block_the_reclone_of_a_read_only_leaf() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("file", "root");
    let root_id = author.commit_and_push("Root");
    author.run_json(&["checkout", "--new-branch", "task"]);
    author.write_file("file", "task");
    author.commit_and_push("Task");
    let reader = cluster.clone_with_token("reader", &["--read-only"]);
    reader.run_json(&["checkout", "task"]);
    reader.try_json(&["land"]).expect_error(1, "forbidden");
    reader.run_json(&["reclone"]);
    reader.run_json(&["git", "export", "../export.git"]);
    let report = reader.run_json(&["git", "import", "../export.git"]);
    assert_eq!(report["imported_count"], 0);
    reader.run_json(&["reclone"]);

    reader.write_file("file", "own");
    reader.run_json(&["commit", "-m", "Own"]);
    for command in ["push", "reclone"] {
        reader.try_json(&[command]).expect_error(1, "forbidden");
    }
    author.run_json(&["pull"]);
    assert_eq!(author.run_json(&["show", "main"])["id"], root_id);
}
