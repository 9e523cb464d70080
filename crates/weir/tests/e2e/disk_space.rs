//! Clones on file systems that the test mounts: one that is too small, and others inside the tree.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::support::hubs::{ChildProcess, generate_bytes};
use crate::support::{Cluster, CommandExt, Outcome, get_string, report_skip};

/// Runs the shell `script` in a private mount namespace, in a tmpfs of `size` at `directory`.
fn run_on_tmpfs(directory: &Path, size: &str, script: &str, cluster: &Cluster) -> Outcome {
    let script = format!("mount -t tmpfs -o size={size} tmpfs \"$0\" && cd \"$0\" && {script}");
    let mut command = Command::new("env");
    command
        .args(["unshare", "--map-root-user", "--mount", "sh", "-c", &script])
        .arg(directory);
    command
        .env("WEIR", env!("CARGO_BIN_EXE_weir"))
        .env("CONFIG", cluster.get_client_config());
    command.env_remove("WEIR_TOKEN").run()
}

/// Returns `None`, and says that the test is skipped, if this user cannot mount a tmpfs.
fn create_mount_point(cluster: &Cluster) -> Option<PathBuf> {
    let directory = cluster.get_root().join("tmpfs");
    std::fs::create_dir(&directory).unwrap();
    let probe = run_on_tmpfs(&directory, "1m", "true", cluster);
    if probe.exit_status != Some(0) {
        report_skip(&format!("this user cannot mount a tmpfs: {}", probe.stderr));
        return None;
    }
    Some(directory)
}

#[test]
fn clone_that_cannot_fit_is_refused_and_leaves_nothing_and_a_scoped_one_fits() {
    let cluster = Cluster::start(2);
    let Some(directory) = create_mount_point(&cluster) else {
        return;
    };
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    agent.commit_and_push("Start");
    agent.write_file("large.bin", generate_bytes("large", 32 << 20));
    agent.run_json(&["commit", "-m", "Large", "--branch", "large", "--push"]);

    let run_clone = |size, options: &str| {
        let script = format!(
            "{{ \"$WEIR\" --json clone \"$CONFIG\" leaf {options}; status=$?; ls >&2; exit $status; }}"
        );
        run_on_tmpfs(&directory, size, &script, &cluster)
    };
    for (size, options) in [("12m", ""), ("12m", "--no-daemon"), ("30m", "")] {
        let outcome = run_clone(size, options);
        let error = outcome.expect_error(1, "disk_full");
        assert!(
            get_string(&error, "message").contains("a full replica needs 3"),
            "{error}"
        );
        assert!(
            get_string(&error, "hint").contains("--depth 1 --branch main"),
            "{error}"
        );
        assert_eq!(outcome.stderr, "", "the tmpfs is empty");
    }
    let document = run_clone("12m", "--no-daemon --depth 1 --branch main").expect_json();
    assert_eq!(document["changed_file_count"], 1);
}

#[test]
fn file_that_a_mount_replaces_is_reported_as_modified() {
    let cluster = Cluster::start(2);
    let Some(directory) = create_mount_point(&cluster) else {
        return;
    };
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("directory/file", "old");
    agent.commit_and_push("Start");
    let script = r#"mkdir other && echo new > other/file && "$WEIR" clone "$CONFIG" leaf >&2 && cd leaf &&
        "$WEIR" status >&2 && sleep 0.1 && mount --bind ../other directory && "$WEIR" --json status;
        "$WEIR" daemon stop >&2"#;
    let status = run_on_tmpfs(&directory, "200m", script, &cluster).expect_json();
    assert_eq!(status["changes"][0]["path"], "directory/file");
}

#[test]
fn commit_works_again_after_a_full_disk_interrupted_the_invalidation_of_git() {
    let cluster = Cluster::start(2);
    let Some(directory) = create_mount_point(&cluster) else {
        return;
    };
    let script = r#""$WEIR" clone "$CONFIG" leaf >&2 && cd leaf && echo 0 > file && "$WEIR" commit -m Start --push >&2 || exit 9
        trap '"$WEIR" daemon stop >&2' EXIT
        for page_count in 1 2 3; do
            git status >&2 && echo $page_count > file || exit 8
            cat /dev/zero > ../filler; truncate -s -$((page_count * 4096)) ../filler
            "$WEIR" commit -m Full >&2
            rm ../filler; echo more >> file
            "$WEIR" commit -m Free >&2 || exit 7
        done"#;
    run_on_tmpfs(&directory, "200m", script, &cluster).expect_success();
}

#[test]
fn daemon_starts_on_a_full_disk() {
    let cluster = Cluster::start(2);
    let Some(directory) = create_mount_point(&cluster) else {
        return;
    };
    let script = r#""$WEIR" clone "$CONFIG" leaf >&2 && cd leaf && echo 0 > file && "$WEIR" commit -m Start --push >&2 || exit 9
        trap '"$WEIR" daemon stop >&2' EXIT
        "$WEIR" daemon stop >&2; cat /dev/zero > ../filler
        "$WEIR" daemon start >&2 && "$WEIR" log >&2 || exit 8
        rm ../filler; echo 1 > file
        "$WEIR" commit -m Free --push >&2 && "$WEIR" --json status"#;
    let status = run_on_tmpfs(&directory, "200m", script, &cluster).expect_json();
    assert!(status["connection"]["daemon_pid"].is_u64(), "{status}");
}

#[test]
fn cluster_wait_asks_a_hub_whose_pid_file_is_unreadable() {
    let cluster = Cluster::start(2);
    let config = weir_node::HubConfig::load(&cluster.get_hub_config("hub-1")).unwrap();
    let pid_path = config.position_file.with_file_name("hub-1.pid");
    let saved_path = pid_path.with_extension("saved");
    std::fs::rename(&pid_path, &saved_path).unwrap();
    std::os::unix::fs::symlink(&pid_path, &pid_path).unwrap();
    let outcomes = ["wait", "status"].map(|name| cluster.run_cluster_command(&[name]));
    std::fs::rename(&saved_path, &pid_path).unwrap();
    for outcome in outcomes {
        outcome.expect_success();
    }
}

#[test]
fn deletion_after_a_killed_daemon_needs_no_confirmation_on_overlayfs() {
    let cluster = Cluster::start(2);
    let Some(directory) = create_mount_point(&cluster) else {
        return;
    };
    let script = r#"mkdir lower upper work merged &&
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged && cd merged &&
        "$WEIR" clone "$CONFIG" leaf >&2 && cd leaf && echo content > file && "$WEIR" commit -m Add >&2 &&
        kill -KILL $(cat .weir/daemon.pid) && flock .weir/daemon.lock rm file && "$WEIR" --json commit -m Delete"#;
    let commit = run_on_tmpfs(&directory, "200m", script, &cluster).expect_json();
    assert_eq!(commit["changed_file_count"], 1);
}

#[test]
fn hub_with_a_full_disk_is_removed_and_does_not_count_as_a_remaining_one() {
    let cluster = Cluster::start(3);
    let Some(directory) = create_mount_point(&cluster) else {
        return;
    };
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.kill_hub("hub-3");
    let script = r#"mount -t tmpfs -o size=3m tmpfs "$0" && exec "$1" hub --config "$2" --data-directory "$0""#;
    let _hub = ChildProcess::spawn(
        Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", script])
            .arg(directory)
            .arg(env!("CARGO_BIN_EXE_weir"))
            .arg(cluster.get_hub_config("hub-3")),
    );
    cluster.run_cluster_command(&["wait"]).expect_success();
    let agent = cluster.clone_agent("agent", &["--no-daemon", "--hub", "hub-1"]);
    agent.write_file("large", generate_bytes("large", 6 << 20));
    agent.run_json(&["commit", "-m", "Large", "--branch", "large", "--push"]);
    cluster.wait_for_state("hub-3", weir_sync::NodeState::DiskFull);
    let revocation = cluster.run_admin_command(&["token", "revoke", "default"]);
    assert_eq!(
        revocation.expect_json()["pending_hubs"]
            .as_array()
            .unwrap()
            .last(),
        Some(&"hub-3".into())
    );
    cluster
        .run_cluster_command(&["remove-hub", "hub-1", "--timeout", "10"])
        .expect_error(4, "unavailable");
    cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_success();
}
