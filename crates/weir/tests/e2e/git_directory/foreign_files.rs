//! What git and other tools put into `.git` neither fails nor slows its updates.

use std::fs::{self, File};
use std::process::Command;

use super::cache::{TREE_PACKS, list_packs};
use super::{GitUser, start_project, start_task};
use crate::support::{Agent, Cluster, CommandExt};

/// More commits than one pruning needs.
const COMMIT_COUNT: usize = 20;

fn start_task_without_daemon() -> (Cluster, Agent) {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    start_task(&bob, "task");
    (cluster, bob)
}

#[track_caller]
fn commit_repeatedly(agent: &Agent, commit_count: usize) {
    for index in 0..commit_count {
        let content = format!("{index}/{commit_count}");
        agent.write_file("library.txt", &content);
        agent.run_json(&["commit", "-m", "Edit"]);
        assert_eq!(agent.run_git("show HEAD:library.txt"), content);
    }
}

/// Writes a root commit with `headers`, as the ref `name`, and returns its id.
fn write_root_commit(agent: &Agent, name: &str, headers: &str) -> String {
    let tree_id = agent.run_git("hash-object -w -t tree /dev/null");
    let committer = "committer Old <old@example.com> 1100000000 +0000";
    let object = format!("tree {tree_id}\n{headers}\n{committer}\n\nOld\n");
    agent.write_file(".git/object", object);
    let id = agent.run_git("hash-object -w -t commit --literally .git/object");
    agent.run_git(&format!("update-ref {name} {id}"));
    id
}

#[test]
fn malformed_commit_on_a_ref_does_not_stop_updates() {
    let (_cluster, bob) = start_task_without_daemon();
    let author = "author Old old@example.com 1100000000 +0000";
    write_root_commit(&bob, "refs/remotes/upstream/main", author);
    write_root_commit(&bob, "refs/tags/old", &format!("{author}\n{author}"));
    commit_repeatedly(&bob, COMMIT_COUNT);
    assert!(list_packs(&bob.directory.join(TREE_PACKS)).len() < COMMIT_COUNT / 2);
}

#[test]
fn damaged_commit_on_a_ref_does_not_stop_updates() {
    let (_cluster, bob) = start_task_without_daemon();
    let id = write_root_commit(&bob, "refs/tags/old", "author Old <old> 1 +0000");
    let path = format!(".git/objects/{}/{}", &id[..2], &id[2..]);
    fs::remove_file(bob.directory.join(&path)).unwrap();
    bob.write_file(path, "no zlib stream");
    commit_repeatedly(&bob, COMMIT_COUNT);
}

#[test]
fn large_file_of_another_tool_does_not_stop_updates() {
    let (_cluster, bob) = start_task_without_daemon();
    for path in [".git/annex/objects/data", ".git/backup.bundle"] {
        bob.write_file(path, "");
        let file = File::options().write(true).open(bob.directory.join(path));
        file.unwrap().set_len(1100 << 20).unwrap();
    }
    commit_repeatedly(&bob, COMMIT_COUNT);
    assert!(list_packs(&bob.directory.join(TREE_PACKS)).len() < COMMIT_COUNT / 2);
}

/// Reading a FIFO fails, so an update that walks to the root commit cannot finish its walk.
#[test]
fn update_walks_only_the_new_commits_of_a_fetched_history() {
    let (_cluster, bob) = start_task_without_daemon();
    let name = "refs/remotes/upstream/main";
    let root_id = write_root_commit(&bob, name, "author Old <old> 1 +0000");
    let add_commit = || {
        let id = bob.run_git(&format!("commit-tree -p {name} -m New {name}^{{tree}}"));
        bob.run_git(&format!("update-ref {name} {id}"));
        id
    };
    add_commit();
    commit_repeatedly(&bob, 1);
    let tip_id = add_commit();
    let path = format!(".git/objects/{}/{}", &root_id[..2], &root_id[2..]);
    fs::remove_file(bob.directory.join(&path)).unwrap();
    let mut command = Command::new("mkfifo");
    (command.arg(bob.directory.join(path)).run()).expect_success();
    commit_repeatedly(&bob, 2);
    let record: serde_json::Value =
        serde_json::from_str(&bob.read_file(".git/weir/record.json")).unwrap();
    let expected_id = serde_json::to_value(tip_id.parse::<weir_gitdir::ObjectId>().unwrap());
    let unrelated_ids = record["unrelated_ids"].as_array().unwrap();
    assert!(unrelated_ids.contains(&expected_id.unwrap()));
}

#[test]
fn pruning_deletes_an_incremental_multi_pack_index() {
    let (_cluster, bob) = start_task_without_daemon();
    commit_repeatedly(&bob, 2);
    // Before git 2.47, only the directory can be made.
    if bob
        .try_git("multi-pack-index write --incremental")
        .exit_status
        != Some(0)
    {
        bob.write_file(".git/objects/pack/multi-pack-index.d/layer", "");
    }
    commit_repeatedly(&bob, COMMIT_COUNT);
    bob.run_git("fsck --strict");
    assert!(!(bob.directory.join(TREE_PACKS).join("multi-pack-index.d")).exists());
}
