//! The migration of the state that 0.5.0 kept in separate files of a tree's `.weir`.

use std::fs;
use std::os::unix::fs::symlink;

use serde_json::json;

use crate::git_directory::{GitUser, land_task, start_project};
use crate::support::{Agent, collect_field, get_string};

/// Writes the files that 0.5.0 has for the commit `unlanded_id` on `main`, and a conflicted revert on top of it.
fn write_separate_files(agent: &Agent, unlanded_id: &str) {
    let directory = agent.directory.join(".weir/unlanded");
    fs::create_dir(&directory).unwrap();
    symlink("main", directory.join(unlanded_id)).unwrap();
    let pick = json!({ "parent": unlanded_id, "author": null, "message": "Saved", "target": null });
    agent.write_file(".weir/pick-description", pick.to_string());
    agent.write_file(".weir/own-branches", "task\n");
}

#[test]
fn unlanded_commit_and_pending_revert_survive_an_interrupted_migration() {
    let (cluster, alice) = start_project();
    for is_torn in [false, true] {
        land_task(&alice, &format!("first-{is_torn}"), &["library.txt"]);
        land_task(&alice, &format!("second-{is_torn}"), &["library.txt"]);
        let bob = cluster.clone_agent(&format!("bob-{is_torn}"), &["--no-daemon"]);
        let list_unlanded_ids = || collect_field(&bob.run_json(&["status"])["unlanded"], "id");
        bob.write_file("work", is_torn.to_string());
        let id = get_string(&bob.run_json(&["commit", "-m", "Work"]), "id");
        let outcome = bob.try_json(&["revert", "main~1"]);
        outcome.expect_error(3, "merge_conflict");
        fs::remove_dir_all(bob.directory.join(".weir/state")).unwrap();
        write_separate_files(&bob, &id);
        if is_torn {
            bob.write_file(".weir/state/0", "0123\n{\"version");
        }
        assert_eq!(list_unlanded_ids(), [&*id]);

        bob.write_file("library.txt", "resolved\n");
        let resolution_id = get_string(&bob.run_json(&["commit"]), "id");
        assert_eq!(
            bob.run_json(&["log", "-n", "1"])["manifests"][0]["message"],
            "Saved"
        );
        for name in ["unlanded", "pick-description", "own-branches"] {
            assert!(!bob.directory.join(".weir").join(name).exists(), "{name}");
        }
        // As if the process had been killed before it deleted them.
        write_separate_files(&bob, &id);
        assert_eq!(list_unlanded_ids(), [resolution_id]);
        assert_eq!(bob.run_json(&["push"])["landed"], true);
        assert!(list_unlanded_ids().is_empty());
    }
}

#[test]
fn commit_on_a_branch_that_turns_out_to_be_protected_lands_after_many_other_tasks() {
    let (cluster, alice) = start_project();
    alice.write_file("version", "1");
    alice.run_json(&["commit", "-m", "Release", "--branch", "release", "--push"]);
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.run_json(&["checkout", "release"]);
    let arguments = ["branch", "protect", "release"];
    cluster.run_admin_command(&arguments).expect_success();
    cluster.stop();
    bob.write_file("fix", "text");
    let id = get_string(&bob.run_json(&["commit", "-m", "Fix"]), "id");
    for index in 0..70 {
        bob.run_git(&format!("switch --create task-{index} main"));
        bob.write_file("task", index.to_string());
        bob.run_json(&["commit", "-m", "Task"]);
    }
    cluster.restart();
    bob.run_json(&["pull"]);
    let result = bob.run_json(&["push"]);
    assert_eq!(result["landings"][0]["source"], id, "{result}");
    assert_eq!(result["landed"], true);
}

#[test]
fn damage_to_one_copy_loses_no_unlanded_commit_and_damage_to_both_is_reported() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let paths = ["0", "1"].map(|name| bob.directory.join(".weir/state").join(name));
    for index in 0..2 {
        bob.write_file("work", index.to_string());
        let id = get_string(&bob.run_json(&["commit", "-m", "Work"]), "id");
        for path in &paths {
            let content = fs::read(path).unwrap();
            fs::write(path, "damaged").unwrap();
            let unlanded_ids = collect_field(&bob.run_json(&["status"])["unlanded"], "id");
            assert_eq!(unlanded_ids, [&*id], "{path:?}");
            fs::write(path, content).unwrap();
        }
    }

    for path in &paths {
        fs::write(path, "damaged").unwrap();
    }
    for command in ["status", "push"] {
        let outcome = bob.try_json(&[command]);
        outcome.expect_error(1, "invalid_state");
        assert!(outcome.get_text().contains(".weir/state"), "{command}");
    }
    fs::remove_dir_all(bob.directory.join(".weir/state")).unwrap();
    bob.run_json(&["land"]);
    assert_eq!(cluster.clone_agent("carol", &[]).read_file("work"), "1");
}
