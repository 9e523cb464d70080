//! A commit with a Git LFS file has the id of an export, while git sees the content.

use std::fs;

use super::{GitUser, list_changed_paths, start_task};
use crate::support::{Agent, Cluster, get_string};

const CONTENT_HASH: &str = "ed7002b439e9ac845f22357d822bac1444730fbdb6016d3ec9432297b9ec9f73";

fn start_project_with_model() -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    agent.commit_and_push("Add a model");
    (cluster, agent)
}

#[track_caller]
fn assert_export_id(agent: &Agent, branch: &str) {
    agent.run_json(&["git", "export", "../exported"]);
    assert_eq!(
        agent.run_git("rev-parse HEAD"),
        agent.run_git(&format!("-C ../exported rev-parse {branch}"))
    );
    // This drops the stat data, so git compares each file's content.
    agent.run_git("read-tree HEAD");
    assert_eq!(agent.run_git("status --short"), "");
}

#[test]
fn commit_with_an_lfs_file_has_its_export_id_and_git_sees_the_content() {
    let (cluster, agent) = start_project_with_model();
    assert_export_id(&agent, "main");
    start_task(&agent, "side");
    agent.write_file("models/other.bin", "other");
    agent.commit_and_push("Add another");
    start_task(&agent, "task");
    agent.write_file("model.bin", "second");
    agent.commit_and_push("Change the model");
    assert_export_id(&agent, "task");
    agent.run_json(&["merge", "side"]);
    assert_export_id(&agent, "task");
    agent.write_file(".gitattributes", "models/* filter=lfs\n");
    let id = agent.commit_and_push("Store the model in git");
    assert_export_id(&agent, "task");

    agent.run_git("gc --prune=now");
    agent.run_git("fsck --strict");
    agent.run_git("reset --hard main");
    assert_eq!(agent.read_file("model.bin"), "content");
    assert!(list_changed_paths(&agent).is_empty());

    let other = cluster.clone_agent("other", &[]);
    other.run_json(&["checkout", &id]);
    assert_export_id(&other, "task");
}

#[test]
fn imported_commit_has_its_original_id_with_the_pointers_of_its_ancestors() {
    for has_unfiltered_file in [false, true] {
        let cluster = Cluster::start(2);
        let source = Agent::new(cluster.get_root().join("source"), "source");
        source.write_file(".gitattributes", "*.bin filter=lfs\n");
        source.run_git("init --initial-branch=main");
        source.write_file(format!(".git/lfs/objects/ed/70/{CONTENT_HASH}"), "content");
        let version = "version https://git-lfs.github.com/spec/v1";
        source.write_file(
            "model.bin",
            format!("{version}\noid sha256:{CONTENT_HASH}\nsize 7\n"),
        );
        if has_unfiltered_file {
            source.write_file("unfiltered.bin", "unfiltered");
        }
        source.run_git("add --all");
        source.run_git("commit -m First");
        source.run_git("commit --allow-empty -m Second");
        let agent = cluster.clone_agent("agent", &[]);
        agent.run_json(&["git", "import", "../source", "--push"]);
        start_task(&agent, "task");
        assert_eq!(
            agent.run_git("rev-parse HEAD"),
            source.run_git("rev-parse HEAD")
        );
        assert_eq!(agent.run_git("status --short"), "");
        assert_eq!(agent.run_git("show HEAD:model.bin"), "content");
        agent.write_file("notes", "");
        agent.commit_and_push("Add notes");
        assert_export_id(&agent, "task");
        agent.run_git("fsck --strict");
    }
}

#[test]
fn pointer_that_a_tool_without_replacements_checked_out_is_not_committed() {
    let (_cluster, agent) = start_project_with_model();
    agent.run_git("--no-replace-objects reset --hard");
    agent.write_file("notes", "");
    let error = agent
        .try_json(&["commit", "-m", "Add notes"])
        .expect_error(1, "invalid_state");
    assert!(
        get_string(&error, "message").contains("model.bin"),
        "{error}"
    );
    agent.run_json(&["restore", "model.bin"]);
    agent.commit_and_push("Add notes");
    assert_eq!(agent.run_git("show HEAD:model.bin"), "content");
}

#[test]
fn pruning_keeps_the_content_and_the_lfs_objects_of_reachable_commits() {
    let (_cluster, agent) = start_project_with_model();
    start_task(&agent, "first");
    agent.write_file("model.bin", "kept");
    agent.commit_and_push("Change the model");
    agent.run_git("branch kept");
    let task_count = 20;
    for index in 0..task_count {
        let name = format!("task-{index}");
        start_task(&agent, &name);
        agent.write_file("model.bin", &name);
        agent.commit_and_push(&name);
    }
    assert_eq!(agent.run_git("show kept:model.bin"), "kept");
    agent.run_git("fsck --strict");
    assert_eq!(
        agent.read_file(format!(".git/lfs/objects/ed/70/{CONTENT_HASH}")),
        "content"
    );
    let mut paths = vec![agent.directory.join(".git/lfs/objects")];
    for _ in 0..3 {
        let entries = paths.iter().flat_map(|path| fs::read_dir(path).unwrap());
        paths = entries.map(|entry| entry.unwrap().path()).collect();
    }
    assert!(paths.len() < task_count, "{paths:?}");
}
