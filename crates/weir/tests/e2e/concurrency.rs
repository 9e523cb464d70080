//! Many agents at once.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use weir_lib::location::LeafLock;

use crate::support::hubs::ChildProcess;
use crate::support::{Agent, Cluster, Signal, collect_field, get_string, send_signal, wait_until};

fn run_in_parallel<T: Send>(count: usize, task: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let task = &task;
        let threads: Vec<_> = (0..count)
            .map(|index| scope.spawn(move || task(index)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}

fn add_worktree(cluster: &Cluster, leaf: &Agent, name: &str) -> Agent {
    let agent = Agent::new(cluster.get_root().join(name), name);
    leaf.run_json(&["worktree", "add", agent.directory.to_str().unwrap()]);
    agent
}

fn check_shared_leaf(clone_options: &[&str], worktree_count: usize, commit_count: usize) {
    let cluster = Cluster::start(3);
    let leaf = cluster.clone_agent("leaf", clone_options);
    let ids = run_in_parallel(worktree_count, |index| {
        let agent = add_worktree(&cluster, &leaf, &format!("agent-{index}"));
        agent.run_json(&["checkout", "--new-branch", &format!("task-{index}")]);
        let commit = |round| {
            agent.write_file(format!("file-{index}"), format!("{round}"));
            agent.commit_and_push(&format!("Round {round}"))
        };
        (0..commit_count).map(commit).collect::<Vec<_>>()
    });
    let observer = cluster.clone_agent("observer", &["--no-checkout"]);
    let expected_ids: BTreeSet<String> = ids.into_iter().flatten().collect();
    assert_eq!(expected_ids.len(), worktree_count * commit_count);
    wait_until("every commit has arrived", || {
        BTreeSet::from_iter(collect_field(
            &observer.run_json(&["log", "--all"])["manifests"],
            "id",
        )) == expected_ids
    });
    assert_eq!(
        leaf.run_json(&["worktree", "list"])["worktrees"]
            .as_array()
            .unwrap()
            .len(),
        worktree_count + 1
    );
}

#[test]
fn sixteen_worktrees_share_one_daemon() {
    check_shared_leaf(&[], 16, 20);
}

#[test]
fn worktrees_share_one_leaf_without_a_daemon() {
    check_shared_leaf(&["--no-daemon"], 6, 3);
}

#[test]
fn one_of_several_concurrent_creations_of_a_directory_succeeds() {
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.write_file("file", "content");
    leaf.commit_and_push("Add a file");
    let agent = Agent::new(cluster.get_root().join("contended"), "agent");
    let config = cluster.get_client_config();
    let outcomes = run_in_parallel(8, |index| match index % 2 {
        0 => leaf.try_json(&["worktree", "add", "../contended"]),
        _ => leaf.try_json(&["clone", config.to_str().unwrap(), "../contended"]),
    });
    let failures: Vec<_> = outcomes
        .iter()
        .filter(|outcome| outcome.exit_status != Some(0))
        .collect();
    assert_eq!(failures.len(), 7);
    failures
        .iter()
        .for_each(|outcome| drop(outcome.expect_error(1, "already_exists")));
    assert_eq!(agent.read_file("file"), "content");
    assert_eq!(
        agent.run_json(&["status"])["changes"],
        serde_json::json!([])
    );
}

#[test]
fn fifty_pushes_to_one_branch_fork_and_merge() {
    const AGENT_COUNT: usize = 50;
    let cluster = Cluster::start(3);
    let merger = cluster.clone_agent("merger", &[]);
    (0..AGENT_COUNT).for_each(|index| merger.write_file(format!("file-{index}"), "old"));
    merger.run_json(&["checkout", "--new-branch", "shared"]);
    let parent_id = merger.commit_and_push("Start");
    let leaves = run_in_parallel(5, |index| {
        cluster.clone_agent(&format!("leaf-{index}"), &["--no-checkout"])
    });
    let agents = run_in_parallel(AGENT_COUNT, |index| {
        let agent = add_worktree(
            &cluster,
            &leaves[index % leaves.len()],
            &format!("agent-{index}"),
        );
        agent.run_json(&["checkout", &parent_id]);
        agent.write_file(format!("file-{index}"), format!("new {index}"));
        agent
    });
    let ids = run_in_parallel(AGENT_COUNT, |index| {
        std::thread::sleep(Duration::from_millis(if index == 0 { 200 } else { 0 }));
        agents[index].commit_and_push("Change one file")
    });

    ids.iter()
        .for_each(|id| drop(merger.run_json(&["wait", id])));
    let heads = collect_field(
        &merger.run_json(&["leaves", "--branch", "shared"])["leaves"],
        "id",
    );
    assert_eq!(BTreeSet::from_iter(heads), BTreeSet::from_iter(ids));
    assert_eq!(
        merger.run_json(&["files", "shared"])["head_count"],
        AGENT_COUNT
    );
    let merge_id = get_string(&merger.run_json(&["merge", "--all-heads", "--push"]), "id");
    (0..AGENT_COUNT).for_each(|index| {
        assert_eq!(
            merger.read_file(format!("file-{index}")),
            format!("new {index}")
        )
    });
    assert_eq!(
        collect_field(&merger.run_json(&["leaves"])["leaves"], "id"),
        [merge_id]
    );
}

#[test]
fn retried_commits_arrive_while_the_daemon_is_stopped_killed_and_started() {
    const AGENT_COUNT: usize = 4;
    const RESTART_COUNT: usize = 12;
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    let agents = run_in_parallel(AGENT_COUNT, |index| {
        add_worktree(&cluster, &leaf, &format!("agent-{index}"))
    });
    let is_finished = AtomicBool::new(false);
    let commits = std::thread::scope(|scope| {
        let workers = scope.spawn(|| {
            run_in_parallel(AGENT_COUNT, |index| {
                commit_until(&agents[index], &is_finished)
            })
        });
        let mut outcomes = Vec::new();
        for round in 0..RESTART_COUNT {
            std::thread::sleep(Duration::from_millis(17 * round as u64));
            match round % 3 {
                0 => outcomes.push(leaf.try_json(&["daemon", "stop"])),
                _ => leaf.kill_daemon(),
            }
            outcomes.push(leaf.try_json(&["daemon", "start"]));
        }
        is_finished.store(true, Ordering::Relaxed);
        outcomes
            .iter()
            .for_each(|outcome| drop(outcome.expect_success()));
        workers.join().unwrap()
    });
    let observer = cluster.clone_agent("observer", &["--no-checkout"]);
    for (id, content) in commits.iter().flatten() {
        observer.run_json(&["wait", id]);
        assert_eq!(
            &observer.run(&["cat", id, "file"]).expect_success(),
            content
        );
    }
    let visible_count = observer.run_json(&["status"])["visible_count"].clone();
    assert_eq!(
        visible_count,
        commits.iter().flatten().count(),
        "no retry made a second commit"
    );
}

#[test]
fn later_commands_do_not_take_the_leaf_before_a_waiting_daemon_start() {
    check_priority_of_daemon_command("start");
}

#[test]
fn later_commands_do_not_take_the_leaf_before_a_waiting_daemon_stop() {
    check_priority_of_daemon_command("stop");
}

fn check_priority_of_daemon_command(subcommand: &str) {
    let cluster = Cluster::start(2);
    let leaf = cluster.clone_agent("leaf", &[]);
    leaf.run_json(&["daemon", "stop"]);
    let leaf_directory = leaf.directory.join(".weir");
    let leaf_lock = LeafLock::try_acquire(&leaf_directory).unwrap().unwrap();
    let mut waiter = ChildProcess::spawn(&mut leaf.build_command(&["daemon", subcommand]));
    wait_until("the command waits for the leaf", || {
        File::open(leaf_directory.join("upgrade.lock"))
            .is_ok_and(|file| file.try_lock_shared().is_err())
    });
    send_signal(waiter.0.id(), Signal::STOP);
    drop(leaf_lock);
    leaf.try_json(&["status", "--timeout", "0.2"])
        .expect_error(4, "timeout");
    send_signal(waiter.0.id(), Signal::CONT);
    leaf.run_json(&["status"]);
    assert!(waiter.0.wait().unwrap().success());
}

/// Commits and pushes until `is_finished`, repeating a command while it ends with exit status 4. Returns each id with
/// its content.
fn commit_until(agent: &Agent, is_finished: &AtomicBool) -> Vec<(String, String)> {
    let mut commits = Vec::new();
    while !is_finished.load(Ordering::Relaxed) {
        let content = format!("{} {}", agent.directory.display(), commits.len());
        agent.write_file("file", &content);
        wait_until("the commit is acknowledged", || {
            let outcome = agent.try_json(&["commit", "-m", &content, "--push"]);
            if outcome.exit_status != Some(4) {
                commits.push((get_string(&outcome.expect_json(), "id"), content.clone()));
            }
            outcome.exit_status != Some(4)
        });
    }
    commits
}
