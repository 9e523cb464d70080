//! The commits of a git server in a working tree's `.git`.

use super::{read_file, start_repository};
use crate::git_directory::{GitUser, land_task, start_task};

#[test]
fn landings_that_git_has_pulled_are_not_committed_as_the_tasks_changes() {
    let (cluster, alice, server, person) = start_repository(2);
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    land_task(&alice, "other", &["file"]);
    bob.run_git(&format!(
        "config http.sslCAInfo {}",
        server.certificate_path
    ));
    let url = server.format_url(&person.token);
    person.run_git(&["-C", "../bob", "pull", &url, "main"]);
    bob.write_file("task.txt", "task");
    let error = bob
        .try_json(&["commit", "-m", "Task"])
        .expect_error(1, "invalid_state");
    assert_eq!(error["paths"], serde_json::json!(["file"]));
    bob.run_git("reset --keep ORIG_HEAD");
    assert_eq!(
        bob.run_json(&["commit", "-m", "Task"])["changed_file_count"],
        1
    );
    bob.run_json(&["land"]);
    assert_eq!(read_file(&alice, "main", "file"), "other\n");
}

#[test]
fn commit_of_a_refused_push_is_not_main_in_a_tree() {
    let (cluster, _alice, _server, person) = start_repository(2);
    cluster
        .run_admin_command(&["branch", "protect", "main", "--allow-token", "default"])
        .expect_json();
    person.commit_file("unreviewed", "text");
    assert_ne!(
        person.try_git(&["push", "origin", "main"]).exit_status,
        Some(0)
    );
    person.run_git(&["push", "origin", "HEAD:refs/heads/proposal"]);
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_json(&["checkout", "proposal"]);
    for name in ["main", "origin/main"] {
        assert_eq!(
            bob.run_git(&format!("diff --name-only {name}")),
            "unreviewed"
        );
    }
    bob.run_git("fsck --strict");
}

#[test]
#[should_panic(expected = "known issue: landings in a pulled task are committed")]
fn landings_in_a_task_that_git_has_pulled_are_not_committed() {
    let (cluster, alice, server, person) = start_repository(2);
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    land_task(&alice, "other", &["file"]);
    start_task(&alice, "side");
    alice.write_file("side.txt", "side");
    alice.commit_and_push("Side");
    bob.run_git(&format!(
        "config http.sslCAInfo {}",
        server.certificate_path
    ));
    person.run_git(&[
        "-C",
        "../bob",
        "pull",
        &server.format_url(&person.token),
        "side",
    ]);
    assert_ne!(
        bob.run(&["commit", "-m", "Task", "file"]).exit_status,
        Some(0),
        "known issue: landings in a pulled task are committed"
    );
}
