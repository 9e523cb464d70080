//! A replacement of the store changes the result of no command that runs across it.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;

use super::growth::{count_replacements, set_growth_limit};
use super::{SCOPE, commit_file};
use crate::identities::support::Host;
use crate::support::hubs::generate_bytes;
use crate::support::{Agent, Cluster, collect_field, get_string, wait_until};

/// Returns a leaf of `hub-1` with `reclone_after`.
fn clone_growing_agent(cluster: &Cluster) -> Agent {
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    writer.write_file("file", "base");
    writer.commit_and_push("Start");
    let agent = cluster.clone_agent("agent", &[&SCOPE[..], &["--hub", "hub-1"]].concat());
    set_growth_limit(&agent, "1 MB");
    agent
}

fn force_replacement(agent: &Agent) {
    let path = agent.directory.with_extension("blob");
    std::fs::write(&path, generate_bytes("blob", 2_000_000)).unwrap();
    agent.run(&["blob", "put", path.to_str().unwrap(), "--timeout", "0.1"]);
    wait_until("the store is replaced", || count_replacements(agent) > 0);
}

/// Returns the result of `arguments`, which wait for the killed `hub-2` while `change_tree` runs and the store is replaced.
fn run_across_replacement(
    (cluster, agent): (&Cluster, &Agent),
    arguments: &[&str],
    change_tree: impl FnOnce(),
) -> Value {
    let arguments = [arguments, &["--timeout", "90"]].concat();
    std::thread::scope(|scope| {
        let command = scope.spawn(|| agent.run_json(&arguments));
        change_tree();
        force_replacement(agent);
        assert!(!command.is_finished());
        cluster.restart();
        command.join().unwrap()
    })
}

#[test]
fn a_waiting_commit_takes_no_later_edit() {
    for option in ["--push", "--land"] {
        let cluster = Cluster::start(2);
        let agent = clone_growing_agent(&cluster);
        cluster.kill_hub("hub-2");
        agent.write_file("file", "finished");
        let arguments = ["commit", "-m", "Change", option];
        let result = run_across_replacement((&cluster, &agent), &arguments, || {
            wait_until("the command has committed", || {
                agent.run_json(&["status"])["changes"][0].is_null()
            });
            // `--land` checks once more that the tree is clean.
            std::thread::sleep(std::time::Duration::from_secs(1));
            agent.write_file("draft", "unfinished");
        });
        assert_eq!(result["landed"], true, "{result}");
        let files = agent.run_json(&["files", "main"]);
        assert_eq!(collect_field(&files["files"], "path"), ["file"]);
        let status = agent.run_json(&["status"]);
        assert_eq!(collect_field(&status["changes"], "path"), ["draft"]);
    }
}

#[test]
fn a_waiting_push_lands_no_later_commit() {
    let cluster = Cluster::start(2);
    let agent = clone_growing_agent(&cluster);
    cluster.kill_hub("hub-2");
    let id = commit_file(&agent, "file", "finished");
    let result = run_across_replacement((&cluster, &agent), &["push"], || {
        // Nothing shows that the push has begun to wait.
        std::thread::sleep(std::time::Duration::from_secs(2));
        commit_file(&agent, "draft", "unfinished");
    });
    assert_eq!(collect_field(&result["landings"], "source"), [id]);
}

#[test]
fn a_waiting_tag_or_close_keeps_its_commit_after_a_checkout() {
    for arguments in [&["tag", "v1"][..], &["close", "HEAD", "--push"]] {
        let cluster = Cluster::start(2);
        let agent = clone_growing_agent(&cluster);
        let [other_id, id] = ["other", "task"].map(|name| {
            agent.run_json(&["checkout", "main", "--new-branch", name]);
            agent.write_file(name, name);
            agent.commit_and_push(name)
        });
        cluster.kill_hub("hub-2");
        let result = run_across_replacement((&cluster, &agent), arguments, || {
            wait_until("the command has recorded its commit", || {
                let entries = std::fs::read_dir(agent.directory.join(".weir")).unwrap();
                let mut targets = entries.flat_map(|entry| entry?.path().read_link());
                targets.any(|target| target.to_string_lossy().starts_with(&format!("{id}:{id}")))
            });
            std::thread::sleep(std::time::Duration::from_secs(1));
            agent.run_json(&["checkout", &other_id]);
        });
        assert!(result["id"] == id || result["branch"] == "task", "{result}");
    }
}

#[test]
fn a_waiting_landing_keeps_its_source_after_the_tree_has_started_another_task() {
    let cluster = Cluster::start(2);
    let agent = clone_growing_agent(&cluster);
    let checker = cluster.clone_with_token("checker", &["--check", "unit"]);
    let arguments = ["branch", "protect", "main", "--require-check", "unit"];
    cluster.run_admin_command(&arguments).expect_success();
    let push_task = |name: &str| {
        agent.run_json(&["checkout", "main", "--new-branch", name]);
        agent.write_file(name, name);
        agent.commit_and_push(name)
    };
    let first_id = push_task("first");
    let mut command = agent.build_command(&["land", "--wait", "--timeout", "90"]);
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut landing = command.spawn().unwrap();
    let mut notices = BufReader::new(landing.stderr.take().unwrap()).lines();
    assert!(notices.next().unwrap().unwrap().contains("waiting"));

    let second_id = push_task("second");
    force_replacement(&agent);
    for id in [&second_id, &first_id] {
        checker.run_json(&["check", "set", id, "unit", "passed"]);
    }
    assert!(landing.wait().unwrap().success());
    let files = agent.run_json(&["files", "main"]);
    assert_eq!(collect_field(&files["files"], "path"), ["file", "first"]);
    assert_eq!(get_string(&agent.run_json(&["status"]), "id"), second_id);
}

#[test]
fn the_removal_of_trees_fails_no_reclone() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let mut directories = Vec::new();
    for index in 0..12 {
        directories.push(host.add_sandbox(&format!("tree-{index}")).directory);
        let directory = host.cluster.get_root().join(format!("plain-{index}"));
        (host.leaf).run_json(&["worktree", "add", directory.to_str().unwrap()]);
        directories.push(directory);
    }
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let reclones = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                host.leaf.run_json(&["reclone"]);
            }
        });
        // A reclone lists the trees once its download has a store.
        let store_path = host.leaf.directory.join(".weir/reclone/store");
        let remove_tree = |directory: &std::path::Path| {
            wait_until("a reclone is downloading", || {
                store_path.exists() || reclones.is_finished()
            });
            let arguments = ["worktree", "remove", "--force", directory.to_str().unwrap()];
            host.leaf.try_json(&arguments)
        };
        let outcomes = Vec::from_iter(directories.iter().rev().map(|path| remove_tree(path)));
        is_done.store(true, Ordering::Relaxed);
        outcomes
            .into_iter()
            .for_each(|outcome| drop(outcome.expect_json()));
    });
}

#[test]
fn a_tree_whose_state_is_partly_deleted_by_its_removal_fails_no_reclone_or_list() {
    let cluster = Cluster::start(2);
    let agent = clone_growing_agent(&cluster);
    let tree = Agent::new(cluster.get_root().join("tree"), "tree");
    let directory = tree.directory.to_str().unwrap();
    agent.run_json(&["worktree", "add", directory]);
    agent.run_json(&["daemon", "stop"]);
    tree.write_file(".weir/removing", "");
    for entry in std::fs::read_dir(tree.directory.join(".weir/worktree")).unwrap() {
        // Directories remain.
        drop(std::fs::remove_file(entry.unwrap().path()));
    }
    agent.run_json(&["reclone"]);
    let trees = agent.run_json(&["worktree", "list"]);
    assert_eq!(collect_field(&trees["worktrees"], "directory").len(), 1);
    agent.run_json(&["worktree", "remove", directory]);
}
