//! No command writes a key or a token where a commit of weir or git would take it.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use serde_json::json;

use crate::support::{Cluster, CommandExt, Outcome, build_command, collect_field, run_git};

fn run_weir(directory: &Path, command_line: &str) -> Outcome {
    build_command(["--json"])
        .args(command_line.split(' '))
        .current_dir(directory)
        .run()
}

/// Runs each command that writes a secret in `tree`, a working tree beside the cluster's directory.
fn check_secrets_are_refused_or_ignored(cluster: &Cluster, tree: &Path) {
    const INIT: &str = "cluster init --hub a=127.0.0.1:1 b=127.0.0.1:2 --directory";
    const CREATE: &str = "token create ci --directory ../cluster --output";
    fs::create_dir(tree.join("source")).unwrap();
    fs::copy(
        cluster.get_directory().join("admin.toml"),
        tree.join("source/admin.toml"),
    )
    .unwrap();
    symlink(tree, cluster.get_root().join("alias")).unwrap();
    for command_line in [
        format!("{CREATE} ci.toml"),
        format!("{CREATE} source/ci.toml"),
        format!("{CREATE} ../alias/ci.toml"),
        format!("{INIT} ."),
        "cluster add-hub hub-3=127.0.0.1:3 --directory source".to_owned(),
    ] {
        run_weir(tree, &command_line).expect_error(1, "invalid_input");
    }
    fs::remove_file(tree.join("source/admin.toml")).unwrap();
    let tokens = run_weir(tree, "token list --directory ../cluster").expect_json();
    assert_eq!(
        collect_field(&tokens["tokens"], "name"),
        ["admin", "default"]
    );

    const BACKUP: &str = "backup create ../cluster/client.toml";
    run_weir(tree, &format!("{BACKUP} new-backup")).expect_success();
    // A backup of version 0.3.0 has no ignore file until it is updated.
    run_weir(tree, &format!("{BACKUP} old-backup")).expect_success();
    fs::remove_file(tree.join("old-backup/.gitignore")).unwrap();
    run_weir(tree, &format!("{BACKUP} old-backup")).expect_success();

    run_weir(tree, &format!("{INIT} keys")).expect_success();
    run_weir(tree, &format!("{CREATE} keys/ci.toml")).expect_success();
    run_weir(
        tree,
        "token create outside --directory ../cluster --output ../outside.toml",
    )
    .expect_success();
}

#[test]
fn weir_working_tree_gets_no_secret_to_commit() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    check_secrets_are_refused_or_ignored(&cluster, &agent.directory);
    assert_eq!(agent.run_json(&["status"])["changes"], json!([]));
}

#[test]
fn git_working_tree_gets_no_secret_to_commit() {
    let cluster = Cluster::start(2);
    let tree = cluster.get_root().join("project");
    run_git(&tree, &["init", "--quiet"], b"");
    check_secrets_are_refused_or_ignored(&cluster, &tree);
    fs::write(tree.join(".gitignore"), "ignored.toml\n").unwrap();
    run_weir(
        &tree,
        "token create ignored --directory ../cluster --output ignored.toml",
    )
    .expect_success();
    run_weir(&tree, "clone ignored.toml leaf --no-daemon --no-git").expect_success();
    run_weir(&tree, "clone ignored.toml nested --no-daemon").expect_success();
    let arguments = ["status", "--porcelain", "--untracked-files"];
    assert_eq!(
        run_git(&tree, &arguments, b""),
        "?? .gitignore\n?? nested/\n"
    );
    assert_eq!(run_git(&tree.join("nested"), &arguments, b""), "");
}

#[test]
fn removal_of_a_hub_replaces_no_symlink_with_a_secret() {
    const NAMES: [&str; 2] = ["admin.toml", "client.toml"];
    let cluster = Cluster::start(3);
    for name in NAMES {
        let (link, target) = (
            cluster.get_directory().join(name),
            cluster.get_root().join(name),
        );
        fs::rename(&link, &target).unwrap();
        std::os::unix::fs::symlink(target, link).unwrap();
    }
    cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_success();
    for path in NAMES.map(|name| cluster.get_directory().join(name)) {
        assert!(path.is_symlink());
        assert!(!fs::read_to_string(path).unwrap().contains("hub-3"));
    }
}
