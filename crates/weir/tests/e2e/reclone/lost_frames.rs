//! A leaf that has lost a frame of its log, and its reclone.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};

use super::restored_hubs::{create_backup, restore_hubs};
use super::{SCOPE, commit_file};
use crate::identities::support::Host;
use crate::support::{Agent, Cluster, wait_until};

/// Returns the result of `write`, and a function that zeroes both copies of every frame that it appended.
fn record_frames(agent: &Agent, write: impl FnOnce() -> String) -> (String, impl FnOnce()) {
    let store = agent.directory.join(".weir/store");
    let read_files = || {
        let paths = fs::read_dir(&store)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let paths = paths.filter(|path| {
            path.extension()
                .is_some_and(|part| part == "log" || part == "summary")
        });
        BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let old_contents = read_files();
    let id = write();
    let new_contents = read_files();
    let destroy_frames = move || {
        for (path, new) in &new_contents {
            let old = old_contents.get(path).map_or(&[][..], Vec::as_slice);
            let mut content = fs::read(path).unwrap();
            for (offset, &byte) in new.iter().enumerate() {
                if old.get(offset).copied().unwrap_or(0) != byte {
                    content[offset] = 0;
                }
            }
            fs::write(path, content).unwrap();
        }
    };
    (id, destroy_frames)
}

fn add_tree(cluster: &Cluster, agent: &Agent, name: &str) -> Agent {
    agent.run_json(&["worktree", "add", &format!("../{name}")]);
    Agent::new(cluster.get_root().join(name), name)
}

fn start_leaf(options: &[&str]) -> (Cluster, Agent, String) {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    writer.write_file("file", "base");
    let base_id = writer.commit_and_push("Base");
    let agent = cluster.clone_agent("agent", &[options, &["--no-daemon"]].concat());
    (cluster, agent, base_id)
}

fn assert_leaf_is_damaged(agent: &Agent, base_id: &str) {
    let commands: [&[&str]; 9] = [
        &["log", "--all"],
        &["heads"],
        &["branch", "list"],
        &["land"],
        &["pull"],
        &["push"],
        &["commit", "-m", "Refused"],
        &["cat", "main", "file"],
        &["cat", &base_id[..12], "file"],
    ];
    for command in commands {
        let outcome = agent.run(command);
        assert_eq!(outcome.exit_status, Some(1), "{command:?}");
        assert!(
            outcome.stderr.contains("`weir reclone`"),
            "{command:?}: {}",
            outcome.stderr
        );
    }
    assert_eq!(
        agent.run(&["cat", base_id, "file"]).expect_success(),
        "base"
    );
    agent.run_json(&["files", base_id]);
    agent.run_json(&["show", base_id]);
}

fn describe_loss(id: &str, tree: Option<&Agent>, is_checked_out: bool) -> Value {
    let root = tree.map(|tree| tree.directory.canonicalize().unwrap());
    json!({"id": id, "tree": root, "checked_out": is_checked_out})
}

fn assert_losses(result: &Value, mut expected: Vec<Value>) {
    expected.sort_by_key(|loss| loss["id"].to_string());
    assert_eq!(result["lost_commits"], json!(expected));
}

#[test]
fn reclone_keeps_the_surviving_commits_and_names_the_tree_that_lost_its_commit() {
    for (options, has_daemon) in [
        (&[][..], false),
        (&[], true),
        (&SCOPE, false),
        (&SCOPE, true),
    ] {
        let (cluster, agent, base_id) = start_leaf(options);
        let [earlier, victim] = ["earlier", "victim"].map(|name| add_tree(&cluster, &agent, name));
        victim.run_json(&["checkout", "--new-branch", "task"]);
        let earlier_id = commit_file(&earlier, "earlier", "earlier");
        let (_, destroy_frames) = record_frames(&agent, || commit_file(&victim, "lost", "lost"));
        let child_id = commit_file(&victim, "child", "child");
        let later_id = commit_file(&agent, "later", "later");
        agent.write_file("file", "edited");
        destroy_frames();
        if has_daemon {
            agent.run_json(&["daemon", "start"]);
        }
        assert_leaf_is_damaged(&agent, &base_id);

        let result = agent.run_json(&["reclone"]);
        assert_losses(&result, vec![describe_loss(&child_id, Some(&victim), true)]);
        assert_eq!(agent.read_file("file"), "edited");
        assert_eq!(victim.read_file("lost"), "lost");
        assert_eq!(agent.run_json(&["status"])["id"], later_id);
        assert_eq!(earlier.run_json(&["status"])["id"], earlier_id);
        agent.run_json(&["restore", "file"]);
        for (tree, path) in [(&earlier, "earlier"), (&agent, "later")] {
            assert_eq!(tree.run_json(&["push"])["landed"], true);
            assert_eq!(tree.run(&["cat", "main", path]).expect_success(), path);
        }
        victim.run_json(&["checkout", "main", "--force", "--timeout", "10"]);
        let saved_path = format!(".weir/lost-{child_id:.12}/lost");
        assert_eq!(victim.read_file(&saved_path), "lost");
        assert_losses(&agent.run_json(&["reclone"]), Vec::new());
        agent.run_json(&["verify"]);
    }
}

#[test]
fn lost_commit_that_its_tree_has_left_is_reported_and_blocks_no_push() {
    let (cluster, agent, base_id) = start_leaf(&[]);
    // The checkout would push the commit.
    cluster.stop();
    let (id, destroy_frames) = record_frames(&agent, || commit_file(&agent, "lost", "lost"));
    agent.run_json(&["checkout", &base_id]);
    destroy_frames();
    cluster.restart();
    assert_leaf_is_damaged(&agent, &base_id);
    let result = agent.run_json(&["reclone"]);
    assert_losses(&result, vec![describe_loss(&id, Some(&agent), false)]);
    agent.write_file("next", "next");
    agent.commit_and_push("Next");
    agent.run_json(&["push"]);
}

#[test]
fn tree_at_a_fetched_commit_gets_it_back() {
    let (cluster, agent, base_id) = start_leaf(&SCOPE);
    let author = cluster.clone_agent("author", &["--no-daemon"]);
    author.run_json(&["checkout", "--new-branch", "task"]);
    author.write_file("file", "task");
    let id = author.commit_and_push("Task");
    let (_, destroy_frames) =
        record_frames(&agent, || agent.run_json(&["checkout", &id]).to_string());
    destroy_frames();
    assert_leaf_is_damaged(&agent, &base_id);
    assert_losses(&agent.run_json(&["reclone"]), Vec::new());
    cluster.stop();
    let status = agent.run_json(&["status"]);
    assert_eq!(
        (&status["id"], &status["changes"]),
        (&json!(id), &json!([]))
    );
}

#[test]
fn loss_before_the_checkpoint_is_reported_once_the_scrub_has_found_it() {
    let (cluster, agent, base_id) = start_leaf(&[]);
    let victim = add_tree(&cluster, &agent, "victim");
    let (id, destroy_frames) = record_frames(&agent, || commit_file(&victim, "lost", "lost"));
    // A leaf writes a checkpoint after at most 16,384 index entries.
    for index in 0..20_000 {
        agent.write_file(format!("many/{index}"), index.to_string());
    }
    agent.run_json(&["commit", "-m", "Many"]);
    assert!(agent.directory.join(".weir/store/checkpoint").exists());
    destroy_frames();
    agent
        .try_json(&["verify"])
        .expect_error(1, "verification_failed");
    agent.run_json(&["daemon", "start"]);
    wait_until("the leaf finds the loss", || {
        agent.run_json(&["status"])["connection"]["state"] == "recovering"
    });
    assert_leaf_is_damaged(&agent, &base_id);
    let result = agent.run_json(&["reclone"]);
    assert_losses(&result, vec![describe_loss(&id, Some(&victim), true)]);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
}

#[test]
fn widening_whose_frame_is_lost_survives_the_reclone() {
    let (_cluster, agent, base_id) = start_leaf(&SCOPE);
    let (scope, destroy_frames) = record_frames(&agent, || {
        agent.run_json(&["scope", "widen", "--branch", "release-*", "--depth", "3"]);
        agent.run_json(&["status"])["scope"].to_string()
    });
    commit_file(&agent, "later", "later");
    destroy_frames();
    assert_leaf_is_damaged(&agent, &base_id);
    assert!(
        !agent.run_json(&["status"])["scope"]
            .to_string()
            .contains("release")
    );
    agent.run_json(&["reclone"]);
    assert_eq!(agent.run_json(&["status"])["scope"].to_string(), scope);
}

#[test]
fn reclone_keeps_a_surviving_commit_of_a_sandbox_that_restored_hubs_have_lost() {
    for clone_options in [&[][..], &SCOPE] {
        let Some(host) = Host::start_with(clone_options) else {
            return;
        };
        let token_path = host.create_token("host", &[]);
        let sandbox = host.add_sandbox("removed");
        create_backup(&host.cluster);
        let id = sandbox.commit_file("task", "kept", "--branch task --push");
        host.remove_sandbox(&sandbox, &[]).expect_success();
        for agent in [&host.remote, &host.leaf] {
            agent.run_json(&["daemon", "stop"]);
        }
        restore_hubs(&host.cluster);
        let (_, destroy_frames) =
            record_frames(&host.leaf, || commit_file(&host.leaf, "lost", "1"));
        destroy_frames();
        (host.leaf.try_json(&["heads"])).expect_error(1, "invalid_state");

        host.leaf.run_json(&["reclone"]);
        host.leaf.run_json(&["checkout", "--force", "main"]);
        let error = (host.leaf.try_json(&["push"])).expect_error(1, "invalid_state");
        assert_eq!(error["unpushed"], json!([id]), "{error}");
        host.leaf.run_json(&["push", "--token-file", &token_path]);
        let outcome = host.remote.run(&["cat", &id, "task", "--hub=hub-1"]);
        assert_eq!(outcome.expect_success(), "kept\n");
    }
}

#[test]
fn reclone_reports_the_destroyed_commits_of_sandboxes() {
    for clone_options in [&[][..], &SCOPE] {
        let Some(host) = Host::start_with(clone_options) else {
            return;
        };
        let [removed, present] = ["removed", "present"].map(|name| host.add_sandbox(name));
        create_backup(&host.cluster);
        let (_, destroy_frames) = record_frames(&host.leaf, || {
            present.commit_file("other", "first", "--branch other --push");
            removed.commit_file("task", "first", "--branch task --push")
        });
        let removed_id = removed.commit_file("task", "second", "--push");
        let present_id = present.commit_file("other", "second", "--push");
        host.remove_sandbox(&removed, &[]).expect_success();
        for agent in [&host.remote, &host.leaf] {
            agent.run_json(&["daemon", "stop"]);
        }
        restore_hubs(&host.cluster);
        destroy_frames();
        for entry in fs::read_dir(host.leaf.directory.join(".weir/store")).unwrap() {
            let entry = entry.unwrap();
            let name = entry.file_name().into_string().unwrap();
            if name.starts_with("index") || name.starts_with("check") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
        (host.leaf.try_json(&["heads"])).expect_error(1, "invalid_state");

        let result = host.leaf.run_json(&["reclone"]);
        let commits = result["lost_commits"].as_array().unwrap();
        for expected in [
            json!({"id": removed_id, "tree": null, "checked_out": false}),
            json!({"id": present_id, "tree": present.directory, "checked_out": true}),
        ] {
            assert!(commits.contains(&expected), "{expected} is not in {result}");
        }
    }
}
