//! Working trees under mounts, permissions and limits, and beside git.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::json;

use crate::support::{Agent, Cluster, CommandExt, Outcome, collect_field, run_git};

/// Runs a shell script in the tree of `agent`, under the command `wrapper`. `$WEIR` is the executable.
pub fn run_script(agent: &Agent, wrapper: &[&str], script: &str) -> Outcome {
    let mut command = Command::new("env");
    command.args(wrapper).args(["sh", "-ec", script]);
    command
        .current_dir(&agent.directory)
        .env("WEIR", env!("CARGO_BIN_EXE_weir"))
        .run()
}

pub const MOUNT_NAMESPACE: [&str; 2] = ["unshare", "-rm"];
/// A user namespace in which the process is not root, and so overrides no permission.
const NO_CAPABILITIES: [&str; 3] = ["unshare", "--map-user=1000", "--map-group=1000"];

/// Returns a cluster, and a leaf without a daemon whose commit has `files`.
pub fn create_leaf(files: &[(&str, &str)]) -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("parent/leaf", &["--no-daemon"]);
    for (path, text) in files {
        agent.write_file(path, text);
    }
    agent.commit_and_push("Add files");
    (cluster, agent)
}

#[test]
fn files_that_a_sandbox_masks_are_not_committed_and_those_on_a_volume_are() {
    let paths = [
        "device",
        "emptied",
        "hidden/file",
        "volume/deleted",
        "volume/kept",
    ];
    let (_cluster, agent) = create_leaf(&paths.map(|path| (path, "base")));
    let script = "touch ../empty
        mount --bind /dev/null device
        mount --bind ../empty emptied
        mount -t tmpfs tmpfs hidden
        mount --bind volume volume
        rm volume/deleted
        $WEIR commit -m Delete >&2
        $WEIR status --json";
    let status = run_script(&agent, &MOUNT_NAMESPACE, script).expect_json();
    assert_eq!(
        collect_field(&status["warnings"], "path"),
        ["device", "emptied", "hidden"]
    );
    assert_eq!(agent.run_json(&["status"])["changes"], json!([]));
}

#[test]
fn a_tree_in_the_lower_layer_of_an_overlay_is_used_and_removed() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    agent.run_json(&["worktree", "add", "../lower/tree"]);
    let script = "mkdir ../layers
        mount -t tmpfs tmpfs ../layers
        mkdir ../layers/upper ../layers/work
        mount -t overlay -o userxattr,lowerdir=../lower,upperdir=../layers/upper,workdir=../layers/work none ../lower
        echo edit >../lower/tree/file
        $WEIR -C ../lower/tree commit -m Edit --branch task
        $WEIR worktree remove ../lower/tree
        test ! -e ../lower/tree";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_success();
}

#[test]
fn a_removal_never_deletes_the_content_of_a_mount() {
    let (_cluster, agent) = create_leaf(&[(".gitignore", "cache")]);
    agent.run_json(&["worktree", "add", "../tree"]);
    agent.write_file("../volume/file", "kept");
    let script = "mkdir ../tree/cache
        mount --bind ../volume ../tree/cache
        $WEIR worktree remove ../tree --force --json";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_error(1, "invalid_state");
    assert_eq!(agent.read_file("../volume/file"), "kept");
}

#[test]
fn an_unreadable_directory_is_skipped_only_if_it_is_untracked() {
    let (_cluster, agent) = create_leaf(&[("tracked/file", "base")]);
    agent.write_file("untracked/file", "");
    let read_status = |directory: &str| {
        let set_mode = |mode| {
            fs::set_permissions(
                agent.directory.join(directory),
                fs::Permissions::from_mode(mode),
            )
            .unwrap()
        };
        set_mode(0);
        let outcome = run_script(&agent, &NO_CAPABILITIES, "$WEIR status --json");
        set_mode(0o755);
        outcome
    };
    assert_eq!(
        read_status("untracked").expect_json()["warnings"],
        json!([{ "path": "untracked", "kind": "unreadable" }])
    );
    assert_eq!(read_status("tracked").exit_status, Some(1));
}

#[test]
fn a_tree_with_a_read_only_directory_is_removed() {
    let (_cluster, agent) = create_leaf(&[(".gitignore", "cache")]);
    agent.run_json(&["worktree", "add", "../tree"]);
    agent.write_file("../tree/cache/module/file", "");
    let script = "chmod -R a-w ../tree/cache; $WEIR worktree remove ../tree; test ! -e ../tree";
    run_script(&agent, &NO_CAPABILITIES, script).expect_success();
}

#[test]
fn a_daemon_serves_more_trees_than_its_descriptor_limit_could_keep_open() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    run_script(&agent, &[], "ulimit -n 160; $WEIR daemon start").expect_success();
    for index in 0..30 {
        agent.run_json(&["worktree", "add", &format!("../tree-{index}")]);
        agent.write_file(format!("../tree-{index}/file"), "edit");
    }
    for index in 0..30 {
        let status = agent.run_json(&["-C", &format!("../tree-{index}"), "status"]);
        assert_eq!(collect_field(&status["changes"], "path"), ["file"]);
    }
}

#[test]
fn a_tree_that_is_copied_or_moved_with_its_leaf_uses_that_leaf() {
    let (cluster, agent) = create_leaf(&[("file", "base")]);
    agent.run_json(&["worktree", "add", "../tree"]);
    run_script(&agent, &[], "cd ../..; cp -a parent copy; mv parent moved").expect_success();
    for name in ["copy", "moved"] {
        let parent = cluster.get_root().canonicalize().unwrap().join(name);
        let list = Agent::new(parent.join("tree"), name).run_json(&["worktree", "list"]);
        let expected = ["leaf", "tree"].map(|tree| parent.join(tree).display().to_string());
        assert_eq!(collect_field(&list["worktrees"], "directory"), expected);
    }
}

#[test]
fn git_neither_adds_nor_cleans_the_metadata_and_its_excludes_apply() {
    let (cluster, agent) = create_leaf(&[("file", "base")]);
    let run_in_tree = |arguments: &[&str]| run_git(&agent.directory, arguments, b"");
    run_in_tree(&["init"]);
    run_in_tree(&["add", "-A"]);
    assert_eq!(run_in_tree(&["ls-files"]), "file\n");
    run_in_tree(&["clean", "-fdx"]);
    run_in_tree(&["clean", "-fdX"]);

    agent.run_json(&["daemon", "start"]);
    let home = cluster.get_root();
    fs::write(
        home.join(".gitconfig"),
        "[core]\nexcludesFile = ~/excludes\n",
    )
    .unwrap();
    fs::write(home.join("excludes"), "*.env\n").unwrap();
    agent.write_file("secret.env", "");
    agent.write_file("new", "");
    let mut command = agent.build_command(&["--json", "status"]);
    let status = command
        .env("HOME", home)
        .env_remove("GIT_CONFIG_GLOBAL")
        .run()
        .expect_json();
    assert_eq!(collect_field(&status["changes"], "path"), ["new"]);
}

#[test]
fn the_configuration_files_of_a_cluster_are_committed_only_if_they_are_allowed() {
    let (cluster, agent) = create_leaf(&[("tests/file", "base")]);
    let paths = ["tests/admin.toml", "tests/client.toml", "tests/hub-1.toml"];
    for path in paths {
        let source = cluster
            .get_directory()
            .join(path.strip_prefix("tests/").unwrap());
        fs::copy(source, agent.directory.join(path)).unwrap();
    }
    for arguments in [["commit", "--dry-run"], ["commit", "-mAdd"]] {
        let error = agent
            .try_json(&arguments)
            .expect_error(1, "credentials_found");
        assert_eq!(error["paths"], json!(paths));
    }
    assert_eq!(
        agent.run_json(&["commit", "-mAdd", "--allow", "tests"])["changed_file_count"],
        3
    );
}

#[test]
fn leaves_that_were_copied_with_hard_links_are_independent() {
    let (cluster, agent) = create_leaf(&[("file", "base")]);
    run_script(&agent, &[], "cp -al . ../../copy").expect_success();
    let copy = Agent::new(cluster.get_root().join("copy"), "copy");
    for (tree, name) in [(&agent, "first"), (&copy, "second")] {
        tree.write_file(name, name);
        tree.run_json(&["commit", "-m", name]);
        let log = tree.run_json(&["log", "--all"]);
        assert_eq!(
            collect_field(&log["manifests"], "message"),
            [name, "Add files"]
        );
        tree.run_json(&["verify"]);
    }
}

#[test]
fn checkout_into_a_masked_directory_is_refused() {
    // A small update examines each directory, and a large one only those of the mount table.
    for file_count in [1, 100] {
        let (_cluster, agent) = create_leaf(&[("hidden/file", "base")]);
        for index in 0..file_count {
            agent.write_file(format!("hidden/added-{index}"), "new");
        }
        agent.commit_and_push("Add");
        agent.run_json(&["checkout", "HEAD~1"]);
        let script = "mount -t tmpfs tmpfs hidden
            $WEIR checkout main --json";
        run_script(&agent, &MOUNT_NAMESPACE, script).expect_error(1, "invalid_state");
        assert_eq!(agent.run_json(&["status"])["changes"], json!([]));
    }
}

#[test]
fn hook_runs_in_a_sandbox_with_a_read_only_git_directory() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    agent.run_json(&["daemon", "start"]);
    agent.write_file("file", "edited");
    crate::support::write_executable(
        &agent.directory.join(".git/hooks/pre-commit"),
        "#!/bin/sh\ngit diff --cached | grep edited\n",
    );
    let script = "mount --bind -o ro .git .git
        $WEIR commit -m Edit";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_success();
}

#[test]
fn masked_ignore_file_applies_as_it_is_checked_out() {
    let (_cluster, agent) = create_leaf(&[(".gitignore", "*.log"), ("deep/.weirignore", "cache")]);
    for path in ["deep/build.log", "deep/cache/file", "deep/new"] {
        agent.write_file(path, "text");
    }
    for arguments in ["--dry-run deep", "--dry-run"] {
        let script = format!(
            "touch ../empty
            mount --bind /dev/null .gitignore
            mount --bind ../empty deep/.weirignore
            $WEIR commit --json {arguments}"
        );
        let preview = run_script(&agent, &MOUNT_NAMESPACE, &script).expect_json();
        assert_eq!(collect_field(&preview["changes"], "path"), ["deep/new"]);
    }
}

#[test]
fn new_files_below_unreadable_rules_are_committed_only_if_they_are_allowed() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    agent.write_file(".git/info/exclude", "/.weir\nprivate\n");
    for path in ["file", "new", "private"] {
        agent.write_file(path, "text");
    }
    let script = "chmod 0 .git/info
        $WEIR commit -m Add --json";
    run_script(&agent, &NO_CAPABILITIES, script).expect_error(1, "invalid_state");
    let script = "$WEIR commit -m Add --json file --allow new
        chmod 755 .git/info";
    let commit = run_script(&agent, &NO_CAPABILITIES, script).expect_json();
    assert_eq!(commit["changed_file_count"], 2);

    agent.write_file("cache/.gitignore", "*");
    agent.write_file("cache/file", "text");
    let script = "mount --bind /dev/null cache/.gitignore
        $WEIR commit -m Add --json";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_error(1, "invalid_state");
}

#[test]
fn checkout_into_a_mask_without_tracked_files_is_refused() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    agent.write_file("hidden/added", "new");
    agent.commit_and_push("Add");
    agent.run_json(&["checkout", "HEAD~1"]);
    let script = "mkdir hidden
        mount -t tmpfs tmpfs hidden
        $WEIR checkout main --json";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_error(1, "invalid_state");
    let script = "mount --bind hidden hidden
        $WEIR checkout main";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_success();
}

#[test]
fn emptied_volume_is_restored_only_whole() {
    let (_cluster, agent) = create_leaf(&[("data/first", "base"), ("data/second", "base")]);
    let script = "mkdir ../volume
        mount --bind ../volume data
        $WEIR restore data/first
        test ! -e data/first
        $WEIR restore data";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_success();
    assert_eq!(agent.read_file("../volume/second"), "base");
}

#[test]
fn excluded_file_is_not_committed_if_the_git_directory_is_masked() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    for setup in [
        "mkdir ../directory; touch ../file",
        "rm -rf .git; git init -q",
    ] {
        run_script(&agent, &[], setup).expect_success();
        agent.write_file(".git/info/exclude", "/.weir\nprivate\n");
        for path in ["file", "private"] {
            agent.write_file(path, setup);
        }
        let preview = agent.run_json(&["commit", "--dry-run"]);
        assert_eq!(collect_field(&preview["changes"], "path"), ["file"]);
        for mask in [
            "directory .git",
            "directory .git/info",
            "file .git/info/exclude",
        ] {
            let script = format!(
                "mount --bind ../{mask}
                $WEIR commit --dry-run file >&2
                $WEIR commit -m Edit --json"
            );
            let error =
                run_script(&agent, &MOUNT_NAMESPACE, &script).expect_error(1, "invalid_state");
            assert_eq!(error["paths"], json!([".git/info/exclude"]), "{mask}");
        }
    }
}

#[test]
fn files_outside_the_sparse_checkout_of_a_masked_git_directory_are_not_deleted() {
    let (_cluster, agent) = create_leaf(&[("hidden/file", "base")]);
    let script = "git sparse-checkout set other
        mount -t tmpfs tmpfs .git
        $WEIR commit -m Edit --json";
    let error = run_script(&agent, &MOUNT_NAMESPACE, script).expect_error(1, "invalid_state");
    assert_eq!(error["paths"], json!(["hidden/file"]));
}

#[test]
fn mask_of_an_absent_git_directory_refuses_nothing() {
    let (cluster, _agent) = create_leaf(&[("file", "base")]);
    let agent = cluster.clone_agent("plain", &["--no-daemon", "--no-git"]);
    let script = "mkdir .git
        mount -t tmpfs tmpfs .git
        mv file new
        $WEIR commit -m Move";
    run_script(&agent, &MOUNT_NAMESPACE, script).expect_success();
}

#[test]
fn new_file_is_refused_if_the_global_excludes_exist_and_are_unreadable() {
    let (_cluster, agent) = create_leaf(&[("file", "base")]);
    agent.write_file("../config/git/ignore", "private\n");
    agent.write_file("private", "text");
    let preview_commit = |wrapper: &[&str], setup: &str| {
        let script = format!(
            "export HOME=$PWD/.. XDG_CONFIG_HOME=$PWD/../config
            trap 'chmod 755 ../config' EXIT
            {setup}
            $WEIR commit --dry-run --json"
        );
        run_script(&agent, wrapper, &script)
    };
    for outcome in [
        preview_commit(
            &MOUNT_NAMESPACE,
            "mount --bind /dev/null ../config/git/ignore",
        ),
        preview_commit(&NO_CAPABILITIES, "chmod 0 ../config/git/ignore"),
        preview_commit(&NO_CAPABILITIES, "chmod 0 ../config"),
    ] {
        let error = outcome.expect_error(1, "invalid_state");
        assert_eq!(error["paths"], json!(["core.excludesFile"]));
    }
}
