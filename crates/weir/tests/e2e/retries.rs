//! Repeating a command that has ended with exit status 4, after it has taken effect.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Agent, Cluster, collect_field, get_string, wait_until, write_executable};

/// Runs a command to its end in the daemon, but loses the daemon's last reply, the outcome. The caller sees
/// what it would if the daemon were killed just before that.
fn run_and_lose_outcome(agent: &Agent, arguments: &[&str]) {
    let [socket_path, moved_path] =
        [".weir/daemon.sock", ".weir/moved.sock"].map(|path| agent.directory.join(path));
    fs::rename(&socket_path, &moved_path).unwrap();
    let listener = UnixListener::bind(&socket_path).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let client = listener.accept().unwrap().0;
            let daemon = UnixStream::connect(&moved_path).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| std::io::copy(&mut &client, &mut &daemon));
                for line in BufReader::new(&daemon).lines().map(Result::unwrap) {
                    if line.starts_with(r#"{"result""#) || line.starts_with(r#"{"error""#) {
                        break;
                    }
                    writeln!(&client, "{line}").unwrap();
                }
                client.shutdown(Shutdown::Both).unwrap();
            });
        });
        agent.try_json(arguments).expect_error(4, "unavailable");
    });
    fs::rename(&moved_path, &socket_path).unwrap();
}

/// Loses a command's outcome twice and kills the daemon. Asserts that the next run succeeds and commits nothing more.
fn retry_lost_command(agent: &Agent, arguments: &[&str]) -> Value {
    let count_manifests = || {
        // The leader closes a landed branch by itself, a little later.
        let manifests = &agent.run_json(&["log", "--all"])["manifests"];
        manifests
            .as_array()
            .unwrap()
            .iter()
            .filter(|manifest| manifest["closed"] == false || manifest["author"] != "weir")
            .count()
    };
    let expected_count = count_manifests() + 1;
    run_and_lose_outcome(agent, arguments);
    run_and_lose_outcome(agent, arguments);
    agent.kill_daemon();
    let document = agent.run_json(arguments);
    assert_eq!(count_manifests(), expected_count, "{arguments:?}");
    agent.run_json(&["daemon", "start"]);
    document
}

fn commit_file(agent: &Agent, path: &str, content: &str) -> String {
    agent.write_file(path, content);
    agent.commit_and_push(&format!("Write {content}"))
}

#[test]
fn retried_commit_returns_its_id_once() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    let arguments = ["commit", "-m", "Add"];
    assert_eq!(
        retry_lost_command(&agent, &arguments)["id"],
        agent.run_json(&["status"])["id"]
    );
    for _ in 0..2 {
        agent
            .try_json(&arguments)
            .expect_error(1, "nothing_to_commit");
    }
}

#[test]
fn retried_revert_returns_its_commit_and_a_later_one_undoes_it() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&agent, "file", "good");
    for arguments in [
        &["revert", "HEAD"][..],
        &["revert", "task"],
        &["revert", "HEAD", "-m", "Undo"],
    ] {
        commit_file(&agent, "file", "bad");
        let document = retry_lost_command(&agent, arguments);
        assert_eq!(document["id"], agent.run_json(&["status"])["id"]);
        assert_eq!(
            (
                agent.read_file("file").as_str(),
                &document["changed_file_count"]
            ),
            ("good", &1.into())
        );
        for expected_content in ["bad", "good"] {
            agent.run_json(arguments);
            assert_eq!(agent.read_file("file"), expected_content);
        }
    }
    let id = commit_file(&agent, "file", "bad");
    retry_lost_command(&agent, &["revert", &id]);
    agent
        .try_json(&["revert", &id])
        .expect_error(1, "nothing_to_commit");

    // After the next commit, the same command may be a retry or a revert of that commit.
    run_and_lose_outcome(&agent, &["revert", "HEAD"]);
    commit_file(&agent, "other", "new");
    let outcome = agent.try_json(&["revert", "HEAD"]);
    outcome.expect_error(1, "invalid_state");
    assert_eq!(agent.read_file("other"), "new");
    agent.run_json(&["revert", "HEAD"]);
    assert!(!agent.directory.join("other").exists());
}

#[test]
fn retried_checkout_of_an_ancestor_goes_back_once() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let ids = ["first", "second", "third"].map(|content| commit_file(&agent, "file", content));
    run_and_lose_outcome(&agent, &["checkout", "HEAD~1"]);
    assert_eq!(agent.run_json(&["checkout", "HEAD~1"])["id"], ids[1]);
    assert_eq!(agent.run_json(&["checkout", "HEAD~1"])["id"], ids[0]);
}

#[test]
fn retried_close_leaves_a_newer_head_open() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&alice, "file", "root");
    bob.run_json(&["checkout", &root_id, "--new-branch", "topic"]);
    alice.run_json(&["wait", &commit_file(&bob, "file", "first")]);
    run_and_lose_outcome(&alice, &["close", "topic", "--push"]);
    let newer_id = commit_file(&bob, "file", "second");
    alice.run_json(&["wait", &newer_id]);
    let list_open_heads = || {
        collect_field(
            &alice.run_json(&["leaves", "--open", "--branch", "topic"])["leaves"],
            "id",
        )
    };
    alice.run_json(&["close", "topic", "--push"]);
    assert_eq!(list_open_heads(), [newer_id]);
    alice.run_json(&["close", "topic", "--push"]);
    assert_eq!(list_open_heads(), [""; 0]);
}

#[test]
fn retried_merge_and_land_commit_once() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "file", "root");
    let commands = [
        &["land"][..],
        &["land", "-m", "Land"],
        &["merge", "main", "--push"],
        &["merge", "main", "-m", "Merge"],
    ];
    for (index, arguments) in commands.into_iter().enumerate() {
        let start_id = get_string(&agent.run_json(&["checkout", "main"]), "id");
        commit_file(&agent, "ours", &index.to_string());
        agent.run_json(&[
            "checkout",
            &start_id,
            "--new-branch",
            &format!("topic-{index}"),
        ]);
        commit_file(&agent, "theirs", &index.to_string());
        assert_eq!(
            retry_lost_command(&agent, arguments)["id"],
            agent.run_json(&["status"])["id"]
        );
    }
}

#[test]
fn retry_reports_the_conflicts_that_the_first_attempt_left() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let root_id = commit_file(&agent, "file", "root");
    let main_id = commit_file(&agent, "file", "main");
    agent.run_json(&["checkout", &root_id, "--new-branch", "topic"]);
    commit_file(&agent, "file", "topic");
    for arguments in [&["land"][..], &["merge", "main"], &["revert", &main_id]] {
        run_and_lose_outcome(&agent, arguments);
        let error = agent.try_json(arguments).expect_error(3, "merge_conflict");
        assert_eq!(collect_field(&error["conflicts"], "path"), ["file"]);
        agent.run_json(&["merge", "--abort"]);
    }
}

#[test]
fn close_after_one_that_timed_out_never_succeeds_with_a_head_left_open() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&alice, "file", "root");
    for branch in ["pushed", "not-pushed"] {
        bob.run_json(&["checkout", &root_id, "--new-branch", branch]);
        alice.run_json(&["wait", &commit_file(&bob, "file", "first")]);
        let arguments = ["close", branch, "--push"];
        cluster.stop();
        alice
            .try_json(&["close", branch, "--push", "--timeout", "0.2"])
            .expect_error(4, "outcome_unknown");
        cluster.restart();
        alice.run_json(&["wait", &commit_file(&bob, "file", "second")]);
        let count_open_heads = || {
            let heads = alice.run_json(&["leaves", "--open", "--branch", branch]);
            collect_field(&heads["leaves"], "id").len()
        };
        if branch == "pushed" {
            alice.run_json(&["push"]);
        } else {
            alice.try_json(&arguments).expect_error(1, "invalid_state");
        }
        assert_eq!(count_open_heads(), 1);
        alice.run_json(&arguments);
        assert_eq!(count_open_heads(), 0);
    }
}

#[test]
fn revert_whose_push_timed_out_is_finished_by_the_same_command() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "file", "good");
    commit_file(&agent, "file", "bad");
    cluster.stop();
    let error = agent
        .try_json(&["revert", "HEAD", "--push", "--timeout", "0.2"])
        .expect_error(4, "outcome_unknown");
    cluster.restart();
    let document = agent.run_json(&["revert", "HEAD", "--push"]);
    assert_eq!(document["id"], error["id"]);
    assert_eq!(document["acknowledged_by"].as_array().unwrap().len(), 2);
    assert_eq!(agent.read_file("file"), "good");
}

/// Lands a new file from a new branch, and returns the landing.
fn land_file(agent: &Agent, name: &str) -> String {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main", "--new-branch", name]);
    commit_file(agent, name, name);
    get_string(&agent.run_json(&["land"]), "id")
}

fn list_paths(agent: &Agent, revision: &str) -> Vec<String> {
    agent.run_json(&["pull"]);
    collect_field(&agent.run_json(&["files", revision])["files"], "path")
}

#[test]
fn retried_revert_returns_its_commit_after_the_tree_and_the_branch_have_moved() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    commit_file(&alice, "root", "root");
    let mut expected_paths = vec!["root".to_owned()];
    for revision in ["main", "HEAD"] {
        for update in ["merge", "checkout"] {
            land_file(&alice, "wrong");
            let arguments = ["revert", revision, "--push"];
            run_and_lose_outcome(&alice, &arguments);
            let revert_id = alice.run_json(&["status"])["id"].take();
            let name = format!("work-{}", expected_paths.len());
            land_file(&bob, &name);
            expected_paths.push(name);
            alice.run_json(&["pull"]);
            alice.run_json(&[update, "main"]);
            assert_eq!(alice.run_json(&arguments)["id"], revert_id);
            assert_eq!(list_paths(&bob, "main"), expected_paths);
        }
    }
}

#[test]
fn revert_that_may_be_a_retry_or_a_new_command_fails_once() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    commit_file(&alice, "root", "root");
    land_file(&alice, "wrong");
    run_and_lose_outcome(&alice, &["revert", "main"]);
    let revert_id = alice.run_json(&["status"])["id"].take();
    let landing_id = land_file(&bob, "work");
    alice.run_json(&["pull"]);
    alice.run_json(&["checkout", "main", "--new-branch", "other"]);
    let outcome = alice.try_json(&["revert", "main"]);
    assert_eq!(outcome.expect_error(1, "invalid_state")["id"], revert_id);
    assert_eq!(alice.run_json(&["status"])["id"], landing_id);
    alice.run_json(&["revert", "main"]);
    assert_eq!(list_paths(&alice, "HEAD"), ["root", "wrong"]);
}

#[test]
fn retried_merge_takes_the_heads_of_the_first_attempt() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&alice, "root", "root");
    bob.run_json(&["checkout", &root_id, "--new-branch", "task"]);
    alice.run_json(&["wait", &commit_file(&bob, "reviewed", "1")]);
    // More ids than a symlink holds.
    let arguments = [&["merge", "--push"][..], &["task"; 70]].concat();
    run_and_lose_outcome(&alice, &arguments);
    let merge_id = alice.run_json(&["status"])["id"].take();
    alice.run_json(&["wait", &commit_file(&bob, "unfinished", "1")]);
    run_and_lose_outcome(&alice, &arguments);
    land_file(&bob, "work");
    alice.run_json(&["pull"]);
    alice.run_json(&["merge", "main"]);
    assert_eq!(alice.run_json(&arguments)["id"], merge_id);
    assert_eq!(list_paths(&bob, "main"), ["reviewed", "root", "work"]);
    alice.run_json(&arguments);
    assert!(list_paths(&bob, "main").contains(&"unfinished".to_owned()));
}

#[test]
fn retried_merge_does_not_report_the_conflicts_of_another_merge() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let root_id = commit_file(&agent, "file", "root");
    for branch in ["first", "second", "third"] {
        agent.run_json(&["checkout", &root_id, "--new-branch", branch]);
        commit_file(&agent, "file", branch);
    }
    for arguments in [&["merge", "first"][..], &["cherry-pick", "first"]] {
        run_and_lose_outcome(&agent, arguments);
        agent.run_json(&["merge", "--abort"]);
        let outcome = agent.try_json(&["merge", "second"]);
        outcome.expect_error(3, "merge_conflict");
        agent.try_json(arguments).expect_error(1, "invalid_state");
        agent.run_json(&["merge", "--abort"]);
    }
}

#[test]
fn retried_abort_succeeds_once() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let root_id = commit_file(&agent, "file", "root");
    let [_, id] = ["theirs", "ours"].map(|branch| {
        agent.run_json(&["checkout", &root_id, "--new-branch", branch]);
        commit_file(&agent, "file", branch)
    });
    let outcome = agent.try_json(&["merge", "theirs"]);
    outcome.expect_error(3, "merge_conflict");
    let arguments = ["merge", "--abort"];
    run_and_lose_outcome(&agent, &arguments);
    run_and_lose_outcome(&agent, &arguments);
    agent.kill_daemon();
    assert_eq!(agent.run_json(&arguments)["id"], id);
    assert_eq!(agent.read_file("file"), "ours");
    for _ in 0..2 {
        agent.try_json(&arguments).expect_error(1, "invalid_state");
    }
}

#[test]
fn retried_land_returns_the_landing_of_its_own_source() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    commit_file(&alice, "root", "root");
    alice.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&alice, "task", "task");
    run_and_lose_outcome(&alice, &["land"]);
    let landing_id = alice.run_json(&["status"])["id"].take();
    for name in ["second", "third"] {
        land_file(&bob, name);
        run_and_lose_outcome(&alice, &["land"]);
    }
    let tip_id = land_file(&bob, "fourth");
    assert_eq!(alice.run_json(&["land"])["id"], landing_id);
    assert_eq!(alice.run_json(&["land"])["id"], tip_id);

    // A `land` that is never retried has no effect on that of the next task.
    run_and_lose_outcome(&alice, &["land"]);
    let next_id = land_file(&alice, "next");
    assert_eq!(alice.run_json(&["show", "main"])["id"], next_id);
}

#[test]
fn retried_close_and_commit_are_recognized_after_the_tree_has_moved() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&alice, "root", "root");
    bob.run_json(&["checkout", &root_id, "--new-branch", "topic"]);
    alice.run_json(&["wait", &commit_file(&bob, "file", "first")]);
    run_and_lose_outcome(&alice, &["close", "topic"]);
    alice.write_file("own", "own");
    let arguments = ["commit", "-m", "Add", "--push"];
    run_and_lose_outcome(&alice, &arguments);
    let commit_id = alice.run_json(&["status"])["id"].take();
    let head_id = commit_file(&bob, "file", "second");
    land_file(&bob, "work");
    alice.run_json(&["pull"]);
    alice.run_json(&["merge", "main"]);
    assert_eq!(alice.run_json(&arguments)["id"], commit_id);
    let outcome = alice.try_json(&["close", "topic"]);
    outcome.expect_error(1, "invalid_state");
    let heads = alice.run_json(&["heads", "--open", "--branch", "topic"]);
    assert_eq!(collect_field(&heads["leaves"], "id"), [head_id]);
}

#[test]
fn retried_commit_is_recognized_although_a_hook_edited_its_message() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "file", "root");
    let hook_path = agent.directory.join(".git/hooks/commit-msg");
    write_executable(&hook_path, "#!/bin/sh\necho \"Change-Id: $$\" >> \"$1\"\n");
    agent.write_file("file", "fix");
    let arguments = ["commit", "-m", "Fix", "--push"];
    cluster.stop();
    let error = agent
        .try_json(&[&arguments[..], &["--timeout", "0.2"]].concat())
        .expect_error(4, "outcome_unknown");
    cluster.restart();
    for _ in 0..2 {
        let document = agent.run_json(&arguments);
        assert_eq!(document["id"], error["id"]);
        assert_eq!(document["landed"], true);
    }
    let outcome = agent.try_json(&["commit", "-m", "Other", "--push"]);
    outcome.expect_error(1, "nothing_to_commit");
}

#[test]
fn land_does_not_finish_an_attempt_whose_source_has_been_closed() {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "root", "root");
    agent.run_json(&["checkout", "--new-branch", "task"]);
    commit_file(&agent, "task", "task");
    cluster.stop();
    let outcome = agent.try_json(&["land", "--timeout", "1"]);
    outcome.expect_error(4, "outcome_unknown");
    agent.run_json(&["daemon", "stop"]);
    cluster.restart();
    agent.run_json(&["close", "task", "--push"]);
    agent.run_json(&["checkout", "main"]);
    let id = commit_file(&agent, "later", "later");
    agent.try_json(&["land"]).expect_error(1, "invalid_state");
    assert_eq!(agent.run_json(&["land"])["id"], id);
    assert_eq!(crate::landing::list_main_files(&agent), ["later", "root"]);
}

#[test]
fn revert_does_not_return_an_earlier_commit_whose_changes_have_been_undone() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "root", "root");
    let id = commit_file(&agent, "feature", "feature");
    let arguments = ["revert", &id, "--push"];
    run_and_lose_outcome(&agent, &arguments);
    agent.run_json(&["cherry-pick", &id, "--push"]);
    commit_file(&agent, "later", "later");
    agent.try_json(&arguments).expect_error(1, "invalid_state");
    agent.run_json(&arguments);
    assert_eq!(crate::landing::list_main_files(&agent), ["later", "root"]);
}

#[test]
fn retried_check_and_tag_take_the_commit_of_the_first_attempt() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "root", "root");
    agent.run_json(&["checkout", "--new-branch", "task"]);
    let tested_id = commit_file(&agent, "file", "tested");
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    runner.run_json(&["wait", &tested_id]);
    let commands = [
        &["check", "set", "task", "unit", "passed"][..],
        &["tag", "tested", "task"],
    ];
    cluster.stop();
    for command in commands {
        let outcome = runner.run(&[&["--timeout", "1"], command].concat());
        assert_eq!(outcome.exit_status, Some(4));
    }
    cluster.run_cluster_command(&["up"]).expect_success();
    let untested_id = commit_file(&agent, "file", "untested");
    runner.run_json(&["wait", &untested_id]);
    runner.run_json(&["push"]);
    for command in commands {
        assert_eq!(runner.run_json(command)["id"], tested_id);
    }
    assert_eq!(runner.run_json(commands[0])["id"], untested_id);

    // After a checkout, the command may equally be a new one.
    let command = ["check", "set", "HEAD", "unit", "failed"];
    run_and_lose_outcome(&runner, &command);
    runner.run_json(&["checkout", &untested_id]);
    runner.try_json(&command).expect_error(1, "invalid_state");
    assert_eq!(runner.run_json(&command)["id"], untested_id);
}

#[test]
fn retried_revert_does_not_report_the_conflicts_of_another_revert() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let [_, first, second, _] = ["0", "1", "2", "3"].map(|text| commit_file(&agent, "file", text));
    run_and_lose_outcome(&agent, &["revert", &first]);
    agent.run_json(&["merge", "--abort"]);
    agent
        .try_json(&["revert", &second])
        .expect_error(3, "merge_conflict");
    agent
        .try_json(&["revert", &first])
        .expect_error(1, "invalid_state");
}

#[test]
fn a_refused_tag_leaves_no_attempt_to_finish() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let tagged_id = commit_file(&agent, "file", "first");
    agent.run_json(&["tag", "v1"]);
    commit_file(&agent, "file", "second");
    let outcome = agent.try_json(&["tag", "v1"]);
    assert_eq!(outcome.expect_error(1, "already_exists")["id"], tagged_id);
    agent.run_json(&["checkout", &tagged_id]);
    assert_eq!(agent.run_json(&["tag", "v1"])["already_tagged"], true);
}

#[test]
fn commit_of_a_merge_with_reordered_parents_is_repeated() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let commit_file = |content: &str| {
        agent.write_file("file", content);
        agent.commit_and_push(content)
    };
    commit_file("base");
    // The mainline must be the parent with the greater id.
    let handoff_id = (0..)
        .find_map(|round| {
            let branch = format!("handoff-{round}");
            agent.run_json(&["checkout", "--new-branch", &branch]);
            let handoff_id = commit_file(&branch);
            agent.run_json(&["checkout", "main"]);
            (handoff_id < commit_file(&format!("main-{round}"))).then_some(handoff_id)
        })
        .unwrap();
    agent.run_json(&["checkout", "--new-branch", "task"]);
    agent
        .try_json(&["merge", &handoff_id])
        .expect_error(3, "merge_conflict");
    agent.write_file("file", "resolved");
    let [first, second] = [(); 2].map(|()| agent.run_json(&["commit", "--push"]));
    assert_eq!(first["id"], second["id"]);
}

#[test]
fn revert_after_further_work_does_not_return_an_earlier_commit() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "root", "root");
    for (revision, is_committed_before) in [("HEAD", false), ("main", true)] {
        let start_task = || {
            agent.run_json(&[
                "checkout",
                "main",
                "--new-branch",
                &format!("task-{revision}"),
            ]);
            commit_file(&agent, "bad", "bad");
        };
        if is_committed_before {
            start_task();
        }
        land_file(&agent, &format!("wrong-{revision}"));
        let arguments = ["revert", revision, "--push"];
        run_and_lose_outcome(&agent, &arguments);
        if is_committed_before {
            agent.run_json(&["checkout", &format!("task-{revision}")]);
        } else {
            start_task();
        }
        agent.run_json(&["land"]);
        agent.try_json(&arguments).expect_error(1, "invalid_state");
        agent.run_json(&arguments);
        assert_eq!(list_paths(&agent, "main"), ["root"]);
    }
}

#[test]
fn merge_after_another_merge_does_not_return_an_earlier_commit() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&bob, "root", "root");
    alice.run_json(&["checkout", &root_id, "--new-branch", "task"]);
    commit_file(&alice, "task", "task");
    bob.run_json(&["checkout", &root_id, "--new-branch", "helper"]);
    let helper_id = commit_file(&bob, "helper", "helper");
    land_file(&bob, "first");
    alice.run_json(&["pull"]);
    let arguments = ["merge", "main", "--push"];
    run_and_lose_outcome(&alice, &arguments);
    land_file(&bob, "second");
    alice.run_json(&["pull"]);
    alice.run_json(&["merge", &helper_id]);
    alice.try_json(&arguments).expect_error(1, "invalid_state");
    alice.run_json(&arguments);
    assert_eq!(alice.read_file("second"), "second");
}

#[test]
fn merge_that_timed_out_is_not_completed_by_a_later_commit_or_checkout() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&bob, "root", "root");
    let [first_id, second_id] = ["first", "second"].map(|name| {
        bob.run_json(&["checkout", &root_id, "--new-branch", name]);
        commit_file(&bob, name, name)
    });
    alice.run_json(&["wait", &second_id]);
    let merge = ["merge", &first_id, &second_id];
    let lock_path = alice.directory.join(".git/index.lock");
    for (branch, arguments) in [
        ("committed", &["commit", "-m", "Edit"][..]),
        ("moved", &["checkout", &first_id, "--force"]),
    ] {
        alice.run_json(&["checkout", &root_id, "--new-branch", branch]);
        fs::write(&lock_path, "").unwrap();
        let outcome = alice.try_json(&[&merge[..], &["--timeout", "1"]].concat());
        outcome.expect_error(4, "timeout");
        fs::remove_file(&lock_path).unwrap();
        alice.write_file("root", "edited");
        alice.run_json(arguments);
        alice.run_json(&merge);
        assert!(alice.directory.join("second").exists(), "{branch}");
    }
}

/// Runs `land`, and `start_next_task` while that waits for the hubs. Returns the exit status of `land`.
fn land_slowly(cluster: &Cluster, agent: &Agent, start_next_task: impl FnOnce()) -> Option<i32> {
    let hub_names = ["hub-1", "hub-2"];
    for name in hub_names {
        crate::policy::pause_hub(cluster, name);
    }
    std::thread::scope(|scope| {
        let land = scope.spawn(|| agent.run(&["land", "--timeout", "120"]).exit_status);
        wait_until("`land` has chosen its source", || {
            let mut entries = fs::read_dir(agent.directory.join(".weir"))
                .unwrap()
                .flatten();
            entries.any(|entry| {
                entry
                    .file_name()
                    .to_string_lossy()
                    .starts_with("operation-")
            })
        });
        start_next_task();
        for name in hub_names {
            cluster.signal_hub(name, Signal::CONT);
        }
        land.join().unwrap()
    })
}

#[test]
fn slow_land_leaves_the_tree_at_its_next_task() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    commit_file(&agent, "root", "root");
    agent.run_json(&["checkout", "--new-branch", "first"]);
    commit_file(&agent, "first", "first");
    let exit_status = land_slowly(&cluster, &agent, || {
        agent.run_json(&["checkout", "--new-branch", "second"]);
        agent.write_file("second", "second");
        agent.run_json(&["commit", "-m", "Second"]);
    });
    assert_eq!(exit_status, Some(0));
    assert_eq!(agent.run_json(&["status"])["branch"], "second");
    assert_eq!(agent.read_file("second"), "second");
    assert_eq!(list_paths(&agent, "main"), ["first", "root"]);
}

#[test]
fn slow_land_that_conflicts_merges_nothing_into_the_next_task() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let root_id = commit_file(&agent, "file", "root");
    commit_file(&agent, "file", "other");
    agent.run_json(&["checkout", &root_id, "--new-branch", "first"]);
    commit_file(&agent, "file", "first");
    let exit_status = land_slowly(&cluster, &agent, || {
        agent.run_json(&["checkout", "--new-branch", "second"]);
    });
    assert_eq!(exit_status, Some(1));
    assert_eq!(agent.read_file("file"), "first");
}

#[test]
fn slow_push_of_a_resolution_that_conflicts_merges_nothing_into_the_next_task() {
    let cluster = Cluster::start(2);
    let [agent, other] = ["agent", "other"].map(|name| cluster.clone_agent(name, &[]));
    let root_id = commit_file(&other, "file", "root");
    commit_file(&other, "file", "other");
    agent.run_json(&["wait", &root_id]);
    agent.run_json(&["checkout", &root_id, "--new-branch", "first"]);
    commit_file(&agent, "file", "first");
    agent.try_json(&["land"]).expect_error(3, "merge_conflict");
    agent.write_file("file", "resolved");
    commit_file(&other, "file", "again");
    let hub_names = ["hub-1", "hub-2"];
    for name in hub_names {
        crate::policy::pause_hub(&cluster, name);
    }
    let exit_status = std::thread::scope(|scope| {
        let commit = scope.spawn(|| agent.run(&["commit", "--push", "--timeout", "120"]));
        wait_until("the resolution awaits its landing", || {
            let status = agent.run_json(&["status"]);
            status["unlanded"][0]["id"] == status["id"]
        });
        agent.run_json(&["checkout", "--new-branch", "second"]);
        for name in hub_names {
            cluster.signal_hub(name, Signal::CONT);
        }
        commit.join().unwrap().exit_status
    });
    assert_eq!(agent.read_file("file"), "resolved");
    assert_eq!(exit_status, Some(1));
}

#[test]
fn revert_does_not_return_an_earlier_commit_that_land_has_completed() {
    let cluster = Cluster::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.clone_agent(name, &[]));
    commit_file(&alice, "root", "root");
    commit_file(&alice, "wrong", "wrong");
    let arguments = ["revert", "HEAD", "--push"];
    run_and_lose_outcome(&alice, &arguments);
    alice.run_json(&["land"]);
    land_file(&bob, "bad");
    alice.run_json(&["pull"]);
    alice.run_json(&["checkout", "main"]);
    alice.try_json(&arguments).expect_error(1, "invalid_state");
    alice.run_json(&arguments);
    assert_eq!(list_paths(&alice, "main"), ["root"]);
}
