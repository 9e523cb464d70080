//! The merge bases that git finds among the commits that weir wrote.

use std::fs;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::json;

use super::cache::remove_record_version;
use super::{GitUser, land_task, read_from_main, start_project, start_task};
use crate::http::{Api, build_manifest};
use crate::support::{Agent, Cluster, get_string};

#[test]
fn rebase_onto_a_main_that_git_read_before_the_task_replays_no_landing() {
    let (cluster, alice) = start_project();
    land_task(&alice, "addition", &["obsolete.txt"]);
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    start_task(&alice, "deletion");
    fs::remove_file(alice.directory.join("obsolete.txt")).unwrap();
    alice.commit_and_push("Deletion");
    alice.run_json(&["land"]);

    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("status");
    bob.run_json(&["checkout", "task"]);
    bob.run_json(&["merge", "main"]);
    assert_eq!(
        bob.run_git("log --no-merges --format=%s main..HEAD"),
        "Task"
    );
    bob.run_git("rebase main");
    assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
}

#[test]
fn merge_of_a_main_that_git_read_before_the_task_does_not_start_from_a_tag() {
    let (cluster, alice) = start_project();
    let land_setting = |branch, content| {
        start_task(&alice, branch);
        alice.write_file("library.txt", content);
        alice.commit_and_push(branch);
        alice.run_json(&["land"]);
    };
    land_setting("initial", "off\n");
    alice.run_json(&["tag", "v1"]);
    land_setting("enable", "on\n");
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    land_setting("disable", "off\n");

    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("branch newest");
    bob.run_json(&["checkout", "task"]);
    bob.run_git("merge --no-edit newest");
    bob.run_json(&["commit"]);
    bob.run_json(&["land"]);
    assert_eq!(read_from_main(&alice, "library.txt"), "off\n");
}

/// Every commit has other files, so a tree identifies a merge base.
#[test]
fn git_and_weir_find_the_same_merge_bases_in_any_order_of_checkouts() {
    let seed_factor: u64 =
        std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..2 * seed_factor {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (cluster, alice) = start_project();
        let (mut ids, mut task_ids) = (Vec::new(), Vec::<String>::new());
        for step in 0..24 {
            let name = format!("step-{step}");
            // A task is continued, also after it has landed.
            match task_ids.choose(&mut random).filter(|_| random.random()) {
                Some(id) => drop(alice.run_json(&["checkout", id, "--new-branch", &name])),
                None => start_task(&alice, &name),
            }
            if random.random_ratio(1, 4) {
                alice.run_json(&["merge", "main"]);
            }
            alice.write_file(&name, "");
            task_ids.push(alice.commit_and_push(&name));
            if random.random() {
                ids.push(get_string(&alice.run_json(&["land"]), "id"));
            }
        }
        ids.extend(task_ids);

        let options = ["--branch", "main", "--depth", "1"];
        let bob = cluster.clone_agent("bob", &options[..seed as usize % 2 * 4]);
        let mut visits = Vec::new();
        for step in 0..24 {
            let id = ids.choose(&mut random).unwrap();
            if random.random_ratio(1, 6) {
                alice.run_json(&["tag", &format!("v{step}"), ids.choose(&mut random).unwrap()]);
                bob.run_json(&["pull"]);
            }
            bob.run_json(&["checkout", id]);
            bob.run_git(&format!("branch visit-{step}"));
            visits.push((id, format!("visit-{step}")));
            for _ in 0..4 {
                let [left, right] = [(); 2].map(|()| visits.choose(&mut random).unwrap());
                let list_files = |git_id| bob.run_git(&format!("ls-tree -r --name-only {git_id}"));
                let git_bases = bob.run_git(&format!("merge-base --all {} {}", left.1, right.1));
                let mut actual = Vec::from_iter(git_bases.split(' ').map(list_files));
                let bases = alice.run(&["merge-base", left.0, right.0]).expect_success();
                let mut expected = Vec::from_iter(bases.split_whitespace().map(|id| {
                    crate::support::collect_field(&alice.run_json(&["files", id])["files"], "path")
                        .join(" ")
                }));
                actual.sort();
                expected.sort();
                assert_eq!(
                    actual, expected,
                    "seed {seed}, step {step}: {left:?} {right:?}"
                );
            }
        }
        bob.run_git("gc --prune=now");
        bob.run_git("fsck --strict");
    }
}

#[test]
fn revert_of_a_gap_commit_in_git_undoes_no_other_landing() {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["library.txt"]);
    alice.run_json(&["tag", "v1"]);
    land_task(&alice, "second", &["other.txt"]);
    land_task(&alice, "third", &["library.txt"]);
    land_task(&alice, "last", &["last.txt"]);
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("revert --no-edit HEAD~1");
    for message in ["Kept", "Amended"] {
        let error = bob
            .try_json(&["commit", "-m", message])
            .expect_error(1, "invalid_state");
        assert!(
            get_string(&error, "message").contains("other.txt"),
            "{error}"
        );
        bob.run_git("commit --amend -m Undo");
    }
}

/// Returns alice and bob. In bob's `.git`, the gap commit `main~1` seems to add `other.txt` and to change
/// `library.txt`. The task has changed `source/main.txt`.
fn start_task_at_abridged_commit() -> (Cluster, Agent, Agent) {
    start_task_after_landings(&[("third", "library.txt"), ("last", "last.txt")])
}

/// Returns alice, and bob, whose `.git` has the landings before and after the one that added `other.txt`.
pub(super) fn start_task_after_omitted_landing() -> (Cluster, Agent, Agent) {
    start_task_after_landings(&[("third", "library.txt")])
}

/// `landings` has the branch and the path of each landing after that of `other.txt`.
fn start_task_after_landings(landings: &[(&str, &str)]) -> (Cluster, Agent, Agent) {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["library.txt"]);
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("status");
    land_task(&alice, "second", &["other.txt"]);
    for (branch, path) in landings {
        land_task(&alice, branch, &[path]);
    }
    start_task(&bob, "task");
    bob.write_file("source/main.txt", "task\n");
    bob.commit_and_push("Task");
    (cluster, alice, bob)
}

#[test]
fn merge_that_undoes_an_abridged_commit_is_not_taken_for_a_git_revert() {
    for (command, is_committed_in_git) in [("land", false), ("merge", false), ("merge", true)] {
        let (_cluster, alice, bob) = start_task_at_abridged_commit();
        fs::remove_file(alice.directory.join("other.txt")).unwrap();
        alice.write_file("library.txt", "fourth\n");
        alice.write_file("source/main.txt", "fourth\n");
        alice.commit_and_push("Fourth");
        bob.run_json(&["pull"]);
        let arguments = [command, "main"];
        bob.try_json(&arguments[..if command == "land" { 1 } else { 2 }])
            .expect_error(3, "merge_conflict");
        bob.write_file("source/main.txt", "resolved\n");
        if is_committed_in_git {
            bob.run_git("commit --all -m Resolved");
        }
        bob.commit_and_push("Resolved");
        if command != "land" {
            bob.run_json(&["land"]);
        }
        assert_eq!(read_from_main(&alice, "source/main.txt"), "resolved\n");
        assert_eq!(read_from_main(&alice, "library.txt"), "fourth\n");
    }
}

#[test]
fn git_revert_with_its_own_message_is_refused_after_a_git_merge() {
    let (_cluster, alice, bob) = start_task_at_abridged_commit();
    land_task(&alice, "fourth", &["newest.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", "main"]);
    bob.run_git("branch newest");
    bob.run_json(&["checkout", "task"]);
    bob.run_git("revert --no-commit HEAD~2");
    bob.run_git("commit -m Undo");
    bob.run_git("merge --no-edit newest");
    let error = bob.try_json(&["commit"]).expect_error(1, "invalid_state");
    assert!(
        get_string(&error, "message").contains("other.txt"),
        "{error}"
    );
}

#[test]
fn git_revert_in_a_merge_commit_or_in_the_index_of_a_merge_is_refused() {
    for command in ["commit --amend -m Undo", "revert --quit"] {
        let (cluster, alice) = start_project();
        land_task(&alice, "first", &["library.txt"]);
        let bob = cluster.clone_agent("bob", &[]);
        bob.run_git("status");
        start_task(&alice, "side");
        alice.write_file("side.txt", "side\n");
        alice.commit_and_push("Side");
        land_task(&alice, "second", &["other.txt"]);
        land_task(&alice, "third", &["library.txt"]);
        land_task(&alice, "last", &["last.txt"]);
        bob.run_json(&["pull"]);
        bob.run_json(&["checkout", "side"]);
        let side_id = bob.run_git("rev-parse HEAD");
        bob.run_json(&["checkout", "main"]);
        bob.run_git(&format!("merge --no-edit {side_id}"));
        bob.run_git("revert --no-commit HEAD~2");
        bob.run_git(command);
        let error = bob
            .try_json(&["commit", "-m", "Undo"])
            .expect_error(1, "invalid_state");
        assert!(
            get_string(&error, "message").contains("other.txt"),
            "{command}: {error}"
        );
    }
}

#[test]
fn git_revert_of_a_merged_landing_is_refused() {
    for command in [
        "commit --no-edit",
        "commit -m Undo",
        "commit --amend -m Undo",
    ] {
        let (_cluster, alice, bob) = start_task_at_abridged_commit();
        land_task(&alice, "fourth", &["kept.txt"]);
        land_task(&alice, "fifth", &["mistake.txt"]);
        land_task(&alice, "sixth", &["last.txt"]);
        bob.run_json(&["pull"]);
        bob.run_json(&["checkout", "main"]);
        bob.run_git("branch newest");
        bob.run_json(&["checkout", "task"]);
        bob.run_git("merge --no-edit newest");
        bob.run_git("revert --no-commit newest~1");
        bob.run_git(command);
        let error = bob
            .try_json(&["commit", "-m", "Undo"])
            .expect_error(1, "invalid_state");
        assert!(
            get_string(&error, "message").contains("kept.txt"),
            "{command}: {error}"
        );
    }
}

#[test]
fn pending_revert_that_undoes_an_abridged_commit_is_not_taken_for_a_git_revert() {
    for is_committed_in_git in [false, true] {
        let (cluster, alice) = start_project();
        land_task(&alice, "first", &["library.txt"]);
        let bob = cluster.clone_agent("bob", &[]);
        bob.run_git("status");
        land_task(&alice, "second", &["library.txt", "other.txt"]);
        let landing_id = get_string(&alice.run_json(&["status"]), "id");
        land_task(&alice, "third", &["library.txt"]);
        land_task(&alice, "last", &["last.txt"]);
        start_task(&bob, "task");
        bob.try_json(&["revert", &landing_id])
            .expect_error(3, "merge_conflict");
        bob.write_file("library.txt", "resolved\n");
        if is_committed_in_git {
            bob.run_git("commit --all -m Resolved");
        }
        bob.commit_and_push("Resolved");
        bob.run_json(&["land"]);
        assert_eq!(read_from_main(&alice, "library.txt"), "resolved\n");
    }
}

#[test]
fn first_parent_of_a_landing_is_on_main_and_not_the_task() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "base", &["library.txt"]);
    start_task(&bob, "task");
    bob.write_file("task.txt", "");
    bob.commit_and_push("Task");
    let fork_point = bob.run_git("rev-parse main");
    land_task(&alice, "other", &["other.txt"]);
    bob.run_json(&["land"]);
    assert_eq!(bob.run_git("diff --name-only HEAD^1"), "task.txt");
    assert_eq!(bob.run_git("rev-parse HEAD~2"), fork_point);
    assert_eq!(bob.run_git("log -1 --format=%s HEAD^2"), "Task");
    bob.run_git("revert --no-edit -m 2 HEAD");
    bob.try_json(&["commit", "-m", "Revert"])
        .expect_error(1, "invalid_state");
    bob.run_git("reset --hard HEAD~1");
    bob.run_git("revert --no-edit -m 1 HEAD");
    assert_eq!(super::list_changed_paths(&bob), ["task.txt"]);
    bob.run_json(&["commit", "-m", "Revert"]);
}

#[test]
fn rebase_onto_an_imported_commit_brings_no_deleted_file_back() {
    let cluster = Cluster::start(2);
    let project = Agent::new(cluster.get_root().join("project"), "project");
    project.write_file("kept.txt", "");
    project.write_file("obsolete.txt", "obsolete\n");
    for command_line in [
        "init --initial-branch=main",
        "commit --allow-empty -m Root",
        "add --all",
        "commit -m First",
    ] {
        project.run_git(command_line);
    }
    let alice = cluster.clone_agent("alice", &[]);
    alice.run_json(&["git", "import", "../project", "--push"]);
    start_task(&alice, "task");
    alice.write_file("task.txt", "task\n");
    alice.commit_and_push("Task");
    project.run_git("rm obsolete.txt");
    project.run_git("commit -m Second");
    alice.run_json(&["git", "import", "../project", "--push"]);

    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("branch newest");
    bob.run_json(&["checkout", "task"]);
    bob.run_git("rebase newest");
    assert_eq!(bob.run_git("diff --name-only newest"), "task.txt");
    bob.run_json(&["commit", "--dry-run"]);

    // After a merge in weir, `main` is a commit that has the task's fork point as a parent.
    bob.run_json(&["checkout", "task", "--force"]);
    bob.run_json(&["merge", "main"]);
    bob.run_git("rebase main");
    assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
    bob.run_git("fsck --strict");
}

#[test]
fn scoped_leaf_learns_from_a_hub_that_a_task_has_landed() {
    let (_cluster, bob, id) = super::start_scoped_leaf_with_landed_task();
    bob.run_json(&["checkout", &id]);
    assert_eq!(
        bob.run_git("merge-base newest HEAD"),
        bob.run_git("rev-parse HEAD")
    );
}

#[track_caller]
fn assert_commit_is_refused(agent: &Agent, path: &str) {
    for option in ["--dry-run", "-mRefused"] {
        let error = agent
            .try_json(&["commit", option])
            .expect_error(1, "invalid_state");
        // The message names only the first five.
        let paths = error["paths"].as_array().map_or(&[][..], Vec::as_slice);
        assert!(
            paths.iter().any(|other| other == path) || get_string(&error, "message").contains(path),
            "{error}"
        );
    }
}

#[test]
fn scoped_leaf_without_a_hub_gives_git_no_false_merge_base() {
    let (cluster, bob, id) = super::start_scoped_leaf_with_landed_task();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", &id]);
    assert_eq!(bob.try_git("merge-base newest HEAD").exit_status, Some(1));
    assert!(bob.try_git("merge newest").stderr.contains("unrelated"));
    let task_id = bob.run_git("rev-parse HEAD");
    bob.run_git("rebase --strategy-option=ours newest");
    bob.run_git(&format!("checkout {task_id} -- library.txt"));
    assert_commit_is_refused(&bob, "library.txt");

    bob.run_git(&format!("reset --hard {task_id}"));
    cluster.restart();
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("merge-base newest HEAD"), task_id);
}

#[test]
fn repeated_push_of_a_landed_task_gives_git_no_false_merge_base() {
    let (cluster, bob, id) = super::start_scoped_leaf_with_landed_task();
    bob.run_json(&["checkout", &format!("{id}~1")]);
    bob.run_git("branch fork-point");
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", &id]);
    assert_eq!(bob.run(&["--timeout", "1", "land"]).exit_status, Some(4));
    assert_eq!(bob.try_git("merge-base newest HEAD").exit_status, Some(1));
}

#[test]
fn scoped_leaf_without_a_hub_keeps_the_merge_base_that_it_has_learned() {
    let (cluster, bob, id) = super::start_scoped_leaf_with_landed_task();
    bob.run_json(&["checkout", &id, "--new-branch", "sequel"]);
    let base_id = bob.run_git("rev-parse HEAD");
    bob.write_file("task.txt", "pushed");
    bob.commit_and_push("Pushed");
    cluster.stop();
    bob.write_file("task.txt", "unpushed");
    bob.run_json(&["commit", "-m", "Unpushed"]);
    assert_eq!(bob.run_git("merge-base newest HEAD"), base_id);
}

#[test]
fn staged_edits_that_undo_only_some_of_an_abridged_commit_are_committed() {
    let (cluster, _alice, bob) = start_task_at_abridged_commit();
    bob.run_git("rm other.txt");
    bob.write_file("library.txt", "third\nextended\n");
    bob.run_git("add --all");
    bob.commit_and_push("Delete and extend");

    let carol = cluster.clone_agent("carol", &[]);
    fs::create_dir(carol.directory.join("package")).unwrap();
    carol.run_git("mv .gitignore library.txt last.txt other.txt source package");
    carol.commit_and_push("Move all files");
}

#[test]
fn rest_of_a_committed_git_revert_is_refused_after_a_file_is_put_back() {
    for command in [
        "commit -m Partial",
        "commit --amend -m Partial",
        "reset HEAD~1",
    ] {
        let (_cluster, _alice, bob) = start_task_at_abridged_commit();
        bob.run_git("revert --no-commit main~1");
        bob.run_git("commit -m Undo");
        bob.run_git("checkout main -- library.txt");
        bob.run_git(command);
        assert_commit_is_refused(&bob, "other.txt");
        bob.run_json(&["restore", "other.txt"]);
        bob.write_file("library.txt", "edited\n");
        bob.commit_and_push("Edit");
    }
}

#[test]
fn git_revert_in_the_commit_that_ends_a_cherry_pick_is_refused() {
    let (_cluster, alice, bob) = start_task_at_abridged_commit();
    start_task(&alice, "side");
    alice.write_file("source/main.txt", "side\n");
    let id = alice.commit_and_push("Side");
    bob.run_json(&["wait", &id]);
    bob.try_json(&["cherry-pick", &id])
        .expect_error(3, "merge_conflict");
    bob.write_file("source/main.txt", "resolved\n");
    bob.run_git("commit --all -m Resolved");
    bob.run_git("revert --no-commit main~1");
    bob.run_git("commit --amend -m Resolved");
    assert_commit_is_refused(&bob, "other.txt");
}

#[test]
fn git_revert_of_the_third_parent_of_a_merge_is_refused() {
    let (_cluster, alice, bob) = start_task_at_abridged_commit();
    start_task(&bob, "side");
    land_task(&alice, "fourth", &["kept.txt"]);
    land_task(&alice, "fifth", &["second-kept.txt"]);
    // weir sorts the merged parents by id, and the landing must be the last.
    for index in 0.. {
        let name = format!("attempt-{index}");
        bob.write_file("side.txt", &name);
        land_task(&alice, &name, &[&name]);
        if bob.commit_and_push(&name) < get_string(&alice.run_json(&["status"]), "id") {
            break;
        }
    }
    bob.run_git("branch second-parent");
    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", "main"]);
    bob.run_git("branch newest");
    bob.run_json(&["checkout", "task"]);
    bob.run_git("merge --no-edit second-parent newest");
    bob.run_git("revert --no-commit newest~1");
    bob.run_git("commit --amend -m Undo");
    assert_commit_is_refused(&bob, "kept.txt");
}

#[test]
fn imported_commit_on_main_is_no_ancestor_of_a_later_landing_beside_it() {
    let cluster = Cluster::start(2);
    let project = Agent::new(cluster.get_root().join("project"), "project");
    let commit_file = |name: &str| {
        project.write_file(name, name);
        for command_line in ["init --initial-branch=main", "add --all", "commit -m Add"] {
            project.run_git(command_line);
        }
    };
    commit_file("base.txt");
    let alice = cluster.clone_agent("alice", &[]);
    alice.run_json(&["git", "import", "../project", "--push"]);
    commit_file("fix.txt");
    land_task(&alice, "first", &["first.txt"]);
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    project.run_git("switch -c feature");
    commit_file("feature.txt");
    alice.run_json(&["git", "import", "../project", "--push"]);

    let bob = cluster.clone_agent("bob", &[]);
    bob.run_json(&["checkout", "feature"]);
    bob.run_git("branch their-feature");
    bob.run_json(&["checkout", "task"]);
    if bob.try_git("merge --no-edit their-feature").exit_status == Some(0) {
        assert_eq!(bob.read_file("fix.txt"), "fix.txt");
    }
    assert_eq!(
        bob.try_git("merge-base --is-ancestor their-feature~1 main")
            .exit_status,
        Some(1)
    );
}

#[test]
fn merge_of_another_protected_branch_starts_from_its_fork_point() {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["first.txt"]);
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("branch oldest");
    land_task(&alice, "flawed", &["flawed.txt"]);
    alice.write_file("VERSION", "1");
    alice.run_json(&["commit", "-m", "Release", "--branch", "release", "--push"]);
    alice.write_file("hotfix.txt", "");
    alice.run_json(&["commit", "-m", "Hotfix", "--branch", "hotfix"]);
    alice.run_json(&["land", "--into", "release"]);
    start_task(&alice, "deletion");
    fs::remove_file(alice.directory.join("flawed.txt")).unwrap();
    alice.commit_and_push("Deletion");
    alice.run_json(&["land"]);

    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", "release"]);
    bob.run_git("branch their-release");
    start_task(&bob, "task");
    // This many updates prune the packs.
    for index in 0..17 {
        let base_id = bob.run_git("merge-base HEAD their-release");
        assert_eq!(bob.run_git(&format!("show {base_id}:flawed.txt")), "flawed");
        bob.write_file("task.txt", index.to_string());
        bob.run_json(&["commit", "-m", "Task"]);
        if index == 0 {
            bob.run_git("multi-pack-index write");
        }
    }
    bob.run_git("fsck --strict");
}

#[test]
fn git_directory_of_an_earlier_release_gets_its_replacements() {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["first.txt"]);
    let first_id = get_string(&alice.run_json(&["status"]), "id");
    land_task(&alice, "second", &["second.txt"]);
    for command in [&["pull"][..], &["daemon", "start"]] {
        let bob = cluster.clone_agent(command[0], &["--no-daemon"]);
        bob.run_git("branch newest");
        bob.run_json(&["checkout", &first_id]);
        bob.run_git("replace --delete newest");
        remove_record_version(&bob);
        bob.run_json(command);
        bob.run_git("merge-base --is-ancestor HEAD newest");
    }
}

#[test]
fn merge_of_a_task_into_main_without_fast_forward_is_committed() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("task.txt", "task");
    alice.commit_and_push("Task");
    alice.run_git("switch main");
    alice.run_git("merge --no-ff --no-edit task");
    alice.commit_and_push("Merge the task");
    assert_eq!(read_from_main(&alice, "task.txt"), "task");
}

#[test]
fn landing_with_an_earlier_time_than_its_predecessor_stays_its_descendant() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("status");
    let base_id = get_string(&bob.run_json(&["status"]), "id");
    let api = Api::connect(&cluster, "hub-1");
    let write_commit = |parent: &str, branch: &str, time: jiff::Timestamp| {
        let entries = json!([{"path": branch, "mode": "file", "text": branch}]);
        let mut manifest = build_manifest(&[parent], branch, entries);
        (manifest["branch"], manifest["time"]) = (branch.into(), format!("{time:.6}").into());
        api.push_manifest(&manifest)
    };
    let land_source = |source: &str| {
        let request = json!({"source": source, "branch": "main"});
        get_string(&api.post_json("/v1/landings", &request).expect_json(), "id")
    };
    let old_time = jiff::Timestamp::UNIX_EPOCH;
    let second_source = write_commit(&base_id, "second", old_time);
    // A landing takes the time of a parent that is slightly ahead of the leader's clock.
    let future_time = jiff::Timestamp::now() + std::time::Duration::from_millis(500);
    let first_id = land_source(&write_commit(&base_id, "first", future_time));
    write_commit(&first_id, "main", old_time);
    land_source(&second_source);

    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", &first_id, "--new-branch", "task"]);
    bob.write_file("task.txt", "");
    bob.run_json(&["commit", "-m", "Task"]);
    bob.run_git("branch earlier-task");
    start_task(&bob, "later-task");
    bob.run_git("merge --no-edit earlier-task");
    assert_eq!(bob.run_git("diff --name-only refs/heads/main"), "task.txt");
}

/// Returns alice, and a landing that set `library.txt` to `former`. `main` has since been protected again at a fork that
/// conflicts with that landing, and has got another landing.
fn protect_main_again_at_fork() -> (Cluster, Agent, String) {
    let (cluster, alice) = start_project();
    let base_id = get_string(&alice.run_json(&["status"]), "id");
    land_task(&alice, "former", &["library.txt"]);
    let former_id = get_string(&alice.run_json(&["status"]), "id");
    let set_protection = |command| {
        cluster
            .run_admin_command(&["branch", command, "main"])
            .expect_success()
    };
    set_protection("unprotect");
    // The fork must be the newest head, and the next landing later by over the resolution of the leader's clock.
    std::thread::sleep(std::time::Duration::from_secs(4));
    alice.run_json(&["checkout", &base_id]);
    alice.write_file("library.txt", "fork\n");
    alice.commit_and_push("Fork");
    set_protection("protect");
    land_task(&alice, "later", &["later.txt"]);
    assert_eq!(read_from_main(&alice, "library.txt"), "fork\n");
    (cluster, alice, former_id)
}

#[test]
fn landing_of_an_earlier_protection_is_no_ancestor_of_a_later_landing() {
    let (cluster, alice, former_id) = protect_main_again_at_fork();
    let assert_merge_conflicts = |agent: &Agent, name: &str| {
        let outcome = agent.try_git(&format!("merge --no-edit {name}"));
        assert_eq!(outcome.exit_status, Some(1), "{}", outcome.stderr);
        assert_eq!(agent.run_git("show :1:library.txt"), "old");
        assert_eq!(agent.run_git("show :3:library.txt"), "former");
    };
    let scopes = [&[][..], &["--branch", "main", "--depth", "1"]];
    for (index, scope) in scopes.into_iter().enumerate() {
        // A commit that is written first is linked by a replacement, and one that is written later by a parent.
        for is_tip_written_first in [false, true] {
            let bob = cluster.clone_agent(&format!("bob-{index}-{is_tip_written_first}"), scope);
            if is_tip_written_first {
                bob.run_git("status");
            }
            bob.run_json(&["checkout", &former_id]);
            bob.run_git("branch former-tip");
            start_task(&bob, "task");
            assert_merge_conflicts(&bob, "former-tip");
        }
    }
    alice.run_json(&["tag", "v1", &former_id]);
    for (index, scope) in scopes.into_iter().enumerate() {
        let carol = cluster.clone_agent(&format!("carol-{index}"), scope);
        assert_eq!(carol.run_git("tag --merged HEAD"), "");
    }
}

/// Returns a scoped leaf that has checked out a former tip offline. Its git branch `newest` is the current tip.
fn check_out_former_tip_offline() -> (Cluster, Agent) {
    let (cluster, _alice, former_id) = protect_main_again_at_fork();
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    bob.run_json(&["wait", &former_id]);
    bob.run_git("branch newest");
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", &former_id]);
    (cluster, bob)
}

#[test]
fn scoped_leaf_without_a_hub_does_not_order_landings_by_their_headers() {
    let (_cluster, bob) = check_out_former_tip_offline();
    let outcome = bob.try_git("merge-base --is-ancestor HEAD newest");
    assert_eq!(
        outcome.exit_status,
        Some(1),
        "the former tip is an ancestor"
    );
}

#[test]
fn false_assumed_parent_is_removed_when_a_hub_answers() {
    let (cluster, bob) = check_out_former_tip_offline();
    // A second offline update must not take the first one's link for a verified one.
    bob.write_file("work.txt", "work");
    bob.run_json(&["--timeout", "2", "commit", "-m", "Work"]);
    cluster.restart();
    bob.run_json(&["pull"]);
    let base_id = bob.run_git("merge-base HEAD newest");
    assert_eq!(bob.run_git(&format!("show {base_id}:library.txt")), "old");
}

#[test]
fn false_parent_from_an_earlier_release_is_replaced() {
    let (cluster, _alice, former_id) = protect_main_again_at_fork();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let tip_id = get_string(&bob.run_json(&["status"]), "id");
    let tree_id = bob.run_git("rev-parse HEAD^{tree}");
    bob.run_json(&["checkout", &former_id]);
    let parent_id = bob.run_git("rev-parse HEAD");
    let git_id = bob.run_git(&format!("commit-tree {tree_id} -p HEAD -m Tip"));
    bob.run_git(&format!("branch newest {git_id}"));
    let encode_id = |text: &str| {
        let parse_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).unwrap();
        json!({"Sha1": Vec::from_iter((0..40).step_by(2).map(parse_byte))})
    };
    let path = ".git/weir/record.json";
    let mut record: serde_json::Value = serde_json::from_str(&bob.read_file(path)).unwrap();
    record["commits"].as_array_mut().unwrap().push(json!({
        "git_id": encode_id(&git_id),
        "manifest_id": tip_id,
        "parents": [encode_id(&parent_id)],
        "ancestry": {"Abridged": {"tagged_id": null}},
    }));
    bob.write_file(path, record.to_string());
    remove_record_version(&bob);
    for command in [&["pull"][..], &["checkout", "main"]] {
        bob.run_json(command);
        let base_id = bob.run_git(&format!("merge-base newest {parent_id}"));
        assert_eq!(bob.run_git(&format!("show {base_id}:library.txt")), "old");
    }
    bob.run_git("fsck --strict");
}

/// Returns a scoped leaf with the git branch `private`. It has pulled a tip without `obsolete.txt`, but not its history.
fn pull_past_deletion() -> (Cluster, Agent) {
    // The next landings must be later by over the resolution of the leader's clock.
    pull_past_deletion_after_delay(std::time::Duration::from_secs(4))
}

/// The tree does not know that the tip descends from its fork point, as if a daemon or another tree had pulled it.
fn pull_past_deletion_after_delay(delay: std::time::Duration) -> (Cluster, Agent) {
    let (cluster, bob) = pull_verified_tip_past_deletion(delay);
    let _ = fs::remove_dir_all(bob.directory.join(".weir/state"));
    (cluster, bob)
}

fn pull_verified_tip_past_deletion(delay: std::time::Duration) -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    land_task(&alice, "addition", &["obsolete.txt"]);
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1", "--no-daemon"]);
    bob.write_file("task.txt", "task");
    for command_line in [
        "switch -c private",
        "add --all",
        "commit -m Task",
        "switch main",
    ] {
        bob.run_git(command_line);
    }
    fs::remove_file(alice.directory.join("obsolete.txt")).unwrap();
    let deletion_id = alice.commit_and_push("Deletion");
    std::thread::sleep(delay);
    // A pull fetches the tip's chain of baselines, until a random draw collapses that.
    let paths = Vec::from_iter((0..50).map(|index| format!("many/{index}")));
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    for round in 0.. {
        let name = format!("after-{round}");
        land_task(&alice, &name, &paths);
        let options = ["--branch", "main", "--depth", "1", "--no-daemon"];
        if round >= 80 {
            let log = cluster
                .clone_agent(&name, &options)
                .run_json(&["log", "--all"]);
            if !crate::support::collect_field(&log["manifests"], "id").contains(&deletion_id) {
                break;
            }
        }
    }
    bob.run_json(&["pull"]);
    (cluster, bob)
}

#[test]
fn starting_daemon_verifies_the_parents_that_an_offline_command_could_not() {
    let (_cluster, bob) = pull_past_deletion();
    bob.run_json(&["checkout", "main"]);
    remove_record_version(&bob);
    bob.run_json(&["status"]);
    bob.run_json(&["daemon", "start"]);
    bob.run_git("merge-base --is-ancestor private~1 main");
}

#[test]
fn offline_rebase_of_a_named_branch_brings_no_deleted_file_back() {
    let (cluster, bob) = pull_past_deletion();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", "main"]);
    // As for two landings whose headers do not order them.
    bob.run_git("--no-replace-objects rebase main private");
    assert_commit_is_refused(&bob, "obsolete.txt");

    // The refusal outlasts the hubs' answer, and a move of the tree.
    cluster.restart();
    bob.run_git("switch main");
    start_task(&bob, "other");
    bob.run_git("switch private");
    assert_commit_is_refused(&bob, "obsolete.txt");
    bob.run_git("rm obsolete.txt");
    bob.commit_and_push("Task");
    assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
}

#[test]
fn git_replays_no_landing_across_an_unknown_link() {
    let (cluster, bob) = pull_past_deletion();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", "main"]);
    bob.run_git("switch -c updated");
    assert!(bob.try_git("merge private").stderr.contains("unrelated"));
    let outcome = bob.try_git("cherry-pick --no-commit main..private");
    assert_ne!(outcome.exit_status, Some(0));
    assert!(!bob.directory.join("obsolete.txt").exists());
    bob.run_git("cherry-pick --abort");
    bob.run_git("rebase main private");
    assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
    bob.run_git("fsck --strict");
    bob.run_json(&["--timeout", "2", "commit", "-m", "Task"]);
    cluster.restart();
    bob.run_json(&["pull"]);
    assert!(!bob.run_git("log").contains("unknown"));
}

#[test]
fn offline_scoped_leaf_replays_only_private_commits() {
    let (cluster, bob) = pull_verified_tip_past_deletion(std::time::Duration::ZERO);
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", "main"]);
    bob.run_git("switch -c updated");
    for command_line in ["cherry-pick main..private", "rebase main private"] {
        bob.run_git(command_line);
        assert_eq!(bob.run_git("diff --name-only main"), "task.txt");
    }
}

#[test]
fn cherry_pick_without_a_merge_base_brings_no_deleted_file_back() {
    let (cluster, bob) = pull_past_deletion();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", "main"]);
    bob.run_git("switch -c updated");
    bob.run_git("--no-replace-objects cherry-pick main..private");
    assert_commit_is_refused(&bob, "obsolete.txt");
}

#[test]
fn offline_rebase_across_close_landings_brings_no_deleted_file_back() {
    let (cluster, bob) = pull_past_deletion_after_delay(std::time::Duration::ZERO);
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", "main"]);
    bob.run_git("rebase main private");
    // On a slow machine the headers order the landings, and the rebase is right.
    if bob.run_git("diff --name-only main") != "task.txt" {
        assert_commit_is_refused(&bob, "obsolete.txt");
    }
}

#[test]
fn uncommitted_cherry_pick_without_a_merge_base_brings_no_deleted_file_back() {
    let (cluster, bob) = pull_past_deletion();
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", "main"]);
    bob.run_git("switch -c updated");
    bob.run_git("--no-replace-objects cherry-pick --no-commit main..private");
    let is_committed = bob.run(&["commit", "-m", "Task"]).exit_status == Some(0)
        && bob.run(&["cat", "HEAD", "obsolete.txt"]).exit_status == Some(0);
    assert!(!is_committed, "a deleted file is committed again");
}

#[test]
fn cherry_pick_of_the_root_commit_is_committed() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("feature", "feature");
    agent.commit_and_push("Root");
    let root_id = agent.run_git("rev-parse HEAD");
    agent.write_file("other", "other");
    fs::remove_file(agent.directory.join("feature")).unwrap();
    agent.commit_and_push("Deletion");
    agent.run_git(&format!("cherry-pick {root_id}"));
    let outcome = agent.run(&["commit", "-m", "Again"]);
    assert!(
        !outcome.stderr.contains("would undo"),
        "a copy of the root commit is refused"
    );
    outcome.expect_success();
}

#[test]
fn commit_asks_no_hub_about_a_verified_link() {
    let (cluster, bob) = pull_past_deletion();
    bob.run_json(&["daemon", "start"]);
    bob.run_json(&["pull"]);
    // Without the branch, only a replacement links the two fork points.
    let private_id = bob.run_git("rev-parse private");
    bob.run_git("branch -D private");
    start_task(&bob, "task");
    bob.run_git(&format!("branch private {private_id}"));
    let _ = fs::remove_dir_all(bob.directory.join(".weir/state"));
    bob.write_file("work.txt", "work");
    let signal_hubs = |signal| ["hub-1", "hub-2"].map(|name| cluster.signal_hub(name, signal));
    signal_hubs(Signal::STOP);
    let start_time = std::time::Instant::now();
    bob.run_json(&["commit", "-m", "Work"]);
    let duration = start_time.elapsed();
    signal_hubs(Signal::CONT);
    // A request for merge bases times out after 5 s.
    assert!(duration.as_secs() < 5, "the commit took {duration:?}");
}

#[test]
fn offline_rebase_of_a_pushed_task_is_refused_until_a_hub_answers() {
    let (cluster, bob, id) = super::start_scoped_leaf_with_task(false);
    cluster.stop();
    bob.run_json(&["--timeout", "2", "checkout", &id]);
    bob.run_git("rebase newest");
    assert_eq!(bob.run_git("diff --name-only newest"), "task.txt");
    bob.try_json(&["commit", "--dry-run"])
        .expect_error(1, "invalid_state");
    bob.run_json(&["commit", "--dry-run", "--allow", "task.txt"]);
    cluster.restart();
    bob.run_json(&["pull"]);
    bob.run_json(&["commit", "-m", "Rebased"]);
}
