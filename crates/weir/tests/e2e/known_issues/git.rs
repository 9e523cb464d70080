//! Git LFS, submodules and a tree's `.git`.

use serde_json::json;

use crate::git_directory::{GitUser, start_project, start_scoped_leaf_with_landed_task};
use crate::http::{Api, build_manifest};
use crate::submodules::{format_submodule, import_commit, read_submodule, start_repository};
use crate::support::{Cluster, get_string, run_git};

#[test]
#[should_panic(expected = "known issue: a commit with an LFS file has another id in a tree's .git")]
fn a_commit_with_an_lfs_file_has_its_export_id_in_the_git_directory_of_a_tree() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    agent.commit_and_push("Add a model");
    agent.run_json(&["git", "export", "../exported"]);
    let read_id = |name: &str| run_git(&cluster.get_root().join(name), &["rev-parse", "main"], b"");
    assert_eq!(
        read_id("agent"),
        read_id("exported"),
        "known issue: a commit with an LFS file has another id in a tree's .git"
    );
}

#[test]
#[should_panic(expected = "known issue: a deferred HTTP merge drops one side's submodule")]
fn a_deferred_http_merge_with_a_conflict_of_submodules_does_not_replace_mains_commit() {
    let (cluster, agent) = start_repository(&format_submodule(1));
    let api = Api::connect(&cluster, "hub-1");
    let task_id = import_commit(&agent, "task", Some("main"), &format_submodule(2));
    let main_id = import_commit(&agent, "main", Some("main"), &format_submodule(3));
    let mut child = build_manifest(&[&task_id], "Write", json!([]));
    child["branch"] = "task".into();
    let child_id = get_string(
        &api.post_json("/v1/manifests?dry_run=true", &child)
            .expect_json(),
        "id",
    );
    let mut merge = build_manifest(&[&child_id, &main_id], "Merge", json!([]));
    merge["branch"] = "task".into();
    let merge_id = get_string(&api.post_json("/v1/manifests", &merge).parse_json(), "id");
    api.push_manifest(&child);
    agent.run_json(&["wait", &merge_id]);
    api.post_json(
        "/v1/landings",
        &json!({"source": merge_id, "branch": "main"}),
    );
    assert_eq!(
        read_submodule(&agent, "main"),
        Some(3),
        "known issue: a deferred HTTP merge drops one side's submodule"
    );
}

#[test]
#[should_panic(expected = "known issue: tar cannot read a .git in which git has never run")]
fn tar_reads_a_new_tree() {
    use crate::support::CommandExt;

    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    agent.commit_and_push("Start");
    let outcome = std::process::Command::new("tar")
        .args(["-cf", "../tree.tar", "--exclude=.weir", "."])
        .current_dir(&agent.directory)
        .run();
    assert_eq!(
        outcome.exit_status,
        Some(0),
        "known issue: tar cannot read a .git in which git has never run"
    );
}

#[test]
#[should_panic(
    expected = "known issue: git clean -ffdx in another repository deletes unpushed commits"
)]
fn unpushed_commit_survives_a_clean_in_a_repository_that_weir_did_not_make() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    bob.run_git("init");
    bob.write_file("library.txt", "unpushed\n");
    bob.run_json(&["commit", "-m", "Unpushed"]);
    bob.run_git("clean -ffdx");
    assert_eq!(
        bob.run(&["cat", "HEAD", "library.txt"]).exit_status,
        Some(0),
        "known issue: git clean -ffdx in another repository deletes unpushed commits"
    );
}

#[test]
#[should_panic(expected = "known issue: without a hub, git does not see that a task has landed")]
fn scoped_leaf_without_a_hub_gives_git_no_false_merge_base() {
    let (cluster, bob, id) = start_scoped_leaf_with_landed_task();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", &id]);
    let outcome = bob.try_git("merge-base newest HEAD");
    assert!(
        outcome.exit_status != Some(0)
            || outcome.get_text().trim() == bob.run_git("rev-parse HEAD"),
        "known issue: without a hub, git does not see that a task has landed"
    );
}

#[test]
#[should_panic(expected = "known issue: a merge drops a late conversion to a Git LFS pointer")]
fn a_merge_keeps_the_conversion_of_a_file_that_already_had_the_lfs_attribute() {
    let cluster = Cluster::start(2);
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare"], b"");
    let hash = "ed7002b439e9ac845f22357d822bac1444730fbdb6016d3ec9432297b9ec9f73";
    let object_directory = source.join("lfs/objects/ed/70");
    std::fs::create_dir_all(&object_directory).unwrap();
    std::fs::write(object_directory.join(hash), "content").unwrap();
    let pointer =
        format!("version https://git-lfs.github.com/spec/v1\noid sha256:{hash}\nsize 7\n");
    let mut stream = String::new();
    for (branch, parent, path, content) in [
        ("main", "", "model.bin", "content"),
        ("main", "", ".gitattributes", "*.bin filter=lfs\n"),
        ("task", "from refs/heads/main\n", "model.bin", &pointer),
        ("task", "", "notes", "notes"),
    ] {
        let length = content.len();
        stream += &format!(
            "commit refs/heads/{branch}\ncommitter A <a> 1 +0000\ndata 0\n{parent}M 644 inline {path}\ndata {length}\n{content}\n"
        );
    }
    run_git(&source, &["fast-import"], stream.as_bytes());
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["git", "import", "../source", "--push"]);
    agent.run_json(&["checkout", "main"]);
    agent.write_file("file", "content");
    agent.commit_and_push("Move main");
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    agent.run_json(&["pull"]);
    agent.run_json(&["git", "export", "../exported"]);
    let exported = cluster.get_root().join("exported");
    assert_eq!(
        run_git(&exported, &["show", "main:model.bin"], b""),
        pointer,
        "known issue: a merge drops a late conversion to a Git LFS pointer"
    );
}
