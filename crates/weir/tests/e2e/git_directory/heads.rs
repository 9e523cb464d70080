//! Private commits, detached and symbolic `HEAD`s, and the branch names that git chooses.

use std::fs;

use serde_json::json;

use super::{GitUser, list_changed_paths, read_from_main, start_project, start_task};
use crate::support::socket::SocketClient;
use crate::support::{Agent, Cluster, get_string};

/// The options of a leaf with a daemon, and of a scoped one without.
const LEAF_KINDS: [(&str, &[&str]); 2] = [
    ("full", &[]),
    ("scoped", &["--branch", "main", "--no-daemon"]),
];

/// Starts the task `name` with a pushed commit, whose id it returns, and a private one that edits `library.txt`.
fn start_task_with_private_commit(agent: &Agent, name: &str) -> String {
    start_task(agent, name);
    agent.write_file(name, "shared\n");
    let id = agent.commit_and_push("Shared");
    agent.write_file("library.txt", format!("{name} private\n"));
    agent.run_git("commit -am Private");
    id
}

#[track_caller]
fn assert_refused(agent: &Agent, command_line: &str, expected_code: &str, expected_hint: &str) {
    let arguments = Vec::from_iter(command_line.split(' '));
    let error = agent.try_json(&arguments).expect_error(1, expected_code);
    let hint = get_string(&error, "hint");
    assert!(hint.contains(expected_hint), "{command_line}: {hint}");
}

#[test]
fn commands_that_would_ignore_a_private_commit_fail() {
    let (cluster, _alice) = start_project();
    for (name, options) in LEAF_KINDS {
        let agent = cluster.clone_agent(name, options);
        let id = start_task_with_private_commit(&agent, name);
        let git_id = agent.run_git("rev-parse HEAD");
        agent.write_file("source/main.txt", "edit\n");
        let command_lines = [
            "checkout main --new-branch next",
            "checkout --new-branch next",
            "checkout HEAD~1",
            "merge main",
            "restore .",
            "restore library.txt --from HEAD",
            "revert HEAD",
            "cherry-pick main",
            "land",
            "tag v1",
            &format!("tag v1 {name}"),
            "check set HEAD test passed",
            "close HEAD",
            "worktree add ../copy HEAD",
            "commit -m Part source/main.txt",
            "push",
        ];
        for command_line in command_lines {
            assert_refused(&agent, command_line, "uncommitted_changes", "weir commit");
        }
        // The commit counts, and not the files.
        agent.run_git("restore --source HEAD~1 library.txt");
        assert_refused(&agent, "checkout main", "uncommitted_changes", "git reset");
        agent.run_git("restore library.txt");

        agent.run_json(&["checkout", name]);
        agent.run_json(&["restore", "source/main.txt"]);
        agent.run_json(&["tag", &format!("{name}-shared"), &id]);
        assert_eq!(agent.run_git("rev-parse HEAD"), git_id);
        agent.run_json(&["commit", "-m", "Private", "library.txt"]);
        agent.run_json(&["push"]);
        agent.run_json(&["land"]);
        assert_eq!(
            read_from_main(&agent, "library.txt"),
            format!("{name} private\n")
        );
    }
}

#[test]
fn socket_requests_that_would_ignore_a_private_commit_fail() {
    let (_cluster, alice) = start_project();
    start_task_with_private_commit(&alice, "task");
    let mut client = SocketClient::connect(&alice);
    for (operation, parameters) in [
        ("checkout", json!({ "revision": "main" })),
        ("push", json!({})),
        ("create_tag", json!({ "name": "v1" })),
    ] {
        let request =
            json!({ "operation": operation, "tree": alice.directory, "parameters": parameters });
        let reply = client.send_request(&request);
        assert_eq!(reply["error"]["code"], "uncommitted_changes", "{reply}");
    }
}

#[test]
fn push_sends_and_lands_what_weir_has_before_it_reports_a_private_commit() {
    let (_cluster, alice) = start_project();
    alice.write_file("shared", "text");
    alice.run_json(&["commit", "-m", "Shared"]);
    alice.write_file("library.txt", "private\n");
    alice.run_git("commit -am Private");
    let outcome = alice.try_json(&["push"]);
    let error = outcome.expect_error(1, "uncommitted_changes");
    assert_eq!(error["pushed"]["landed"], true);
    assert_eq!(read_from_main(&alice, "shared"), "text");
    assert_eq!(read_from_main(&alice, "library.txt"), "old\n");
}

#[test]
fn private_commits_without_a_net_change_stop_nothing_and_force_discards_others() {
    let (_cluster, alice) = start_project();
    start_task_with_private_commit(&alice, "undone");
    alice.run_git("revert --no-edit HEAD");
    alice.run_json(&["push"]);
    start_task_with_private_commit(&alice, "discarded");
    alice.run_json(&["checkout", "main", "--force"]);
    assert_eq!(alice.read_file("library.txt"), "old\n");
    alice.run_json(&["push"]);
}

#[test]
fn private_commits_of_a_branch_that_git_has_left_are_not_replaced_silently() {
    let (_cluster, alice) = start_project();
    start_task_with_private_commit(&alice, "task");
    alice.run_git("switch main");
    assert_refused(
        &alice,
        "checkout task",
        "uncommitted_changes",
        "git switch task",
    );
    alice.write_file("library.txt", "private on main\n");
    alice.run_git("commit -am Private");
    let git_id = alice.run_git("rev-parse HEAD");
    alice.run_git("switch task");
    let notices = alice.run(&["commit", "-m", "Task"]).stderr;
    let name = format!("refs/weir/replaced/{git_id}");
    assert!(notices.contains(&name), "{notices}");
    assert_eq!(alice.run_git(&format!("rev-parse {name}")), git_id);
}

#[test]
fn worktree_with_a_detached_private_commit_is_not_removed() {
    let (cluster, alice) = start_project();
    alice.run_json(&["worktree", "add", "../linked"]);
    let linked = Agent::new(cluster.get_root().join("linked"), "linked");
    linked.run_git("switch --detach");
    linked.write_file("library.txt", "private\n");
    linked.run_git("commit -am Private");
    linked.run_git("restore --source HEAD~1 library.txt");
    let command_line = "worktree remove ../linked";
    assert_refused(&alice, command_line, "uncommitted_changes", "weir commit");
}

/// Protects `release`, and then lands `feature.txt` on `main` only.
fn create_release_branch(cluster: &Cluster, agent: &Agent) {
    start_task(agent, "release");
    agent.write_file("VERSION", "1.0");
    agent.commit_and_push("Release");
    let outcome = cluster.run_admin_command(&["branch", "protect", "release"]);
    outcome.expect_success();
    agent.run_json(&["pull"]);
    agent.write_file("VERSION", "1.1");
    let commit = agent.run_json(&["commit", "-m", "Fix", "--push"]);
    assert_eq!(commit["landed"], true);
    agent.run_json(&["checkout", "main"]);
    agent.write_file("feature.txt", "unreleased");
    agent.commit_and_push("Feature");
}

#[test]
fn new_branch_does_not_join_a_protected_one() {
    let (cluster, alice) = start_project();
    create_release_branch(&cluster, &alice);
    let others = LEAF_KINDS.map(|(name, options)| cluster.clone_agent(name, options));
    // The first tree chose the name itself, before it was protected.
    for agent in [&alice].into_iter().chain(&others) {
        agent.write_file("NOTES", "notes");
        for command_line in [
            "checkout main --new-branch release",
            "checkout --new-branch release",
            "checkout main --new-branch main",
            "commit -m Notes --branch release --push",
        ] {
            assert_refused(agent, command_line, "already_exists", "land --into");
        }
        agent.run_git("checkout -b release");
        let command_line = "commit -m Notes --push";
        assert_refused(agent, command_line, "already_exists", "git branch -m");
        agent.run_git("branch -m release-notes");
        assert_eq!(agent.run_json(&["status"])["branch"], "release-notes");
    }
    let outcome = alice.try_json(&["cat", "release", "feature.txt"]);
    outcome.expect_error(1, "not_found");
}

#[test]
fn branch_that_was_named_before_its_protection_does_not_land_on_it() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    start_task(&bob, "release");
    create_release_branch(&cluster, &alice);
    bob.write_file("NOTES", "notes");
    let commit = bob.run_json(&["commit", "-m", "Notes", "--push"]);
    assert_eq!(commit["landed"], false);
    assert_eq!(bob.run_json(&["push"])["landed"], false);
    let outcome = bob.try_json(&["cat", "release", "NOTES"]);
    outcome.expect_error(1, "not_found");
    bob.run_json(&["land", "--into", "release"]);
    bob.run(&["cat", "release", "NOTES"]).expect_success();
}

#[test]
fn commit_on_a_detached_head_must_name_its_branch() {
    let (cluster, _alice) = start_project();
    for (name, options) in LEAF_KINDS {
        let agent = cluster.clone_agent(name, options);
        start_task(&agent, name);
        for part in ["1", "2"] {
            agent.write_file(part, name);
            agent.commit_and_push(part);
        }
        agent.run_git("checkout HEAD~1");
        assert_eq!(agent.run_json(&["status"])["detached"], true);
        for command_line in ["land", "merge main", "revert HEAD", "cherry-pick main"] {
            assert_refused(&agent, command_line, "invalid_state", "git switch");
        }
        agent.write_file("3", name);
        agent.run_json(&["pull"]);
        assert_refused(&agent, "commit -m 3 --dry-run", "invalid_state", "--branch");
        assert_refused(&agent, "commit -m 3 --push", "invalid_state", "--branch");
        assert_refused(
            &agent,
            "commit -m 3 --branch main",
            "already_exists",
            "land",
        );
        let branch = format!("{name}-experiment");
        agent.run_json(&["commit", "-m", "3", "--branch", &branch]);
        assert_eq!(agent.run_git("branch --show-current"), branch);

        agent.run_git("switch --detach");
        agent.run_json(&["checkout", &branch]);
        assert_eq!(agent.run_git("branch --show-current"), branch);
        assert!(agent.run_json(&["status"]).get("detached").is_none());
    }
}

#[test]
fn head_stays_detached_when_the_git_directory_is_deleted_or_rebuilt() {
    let (cluster, _alice) = start_project();
    for (name, options) in LEAF_KINDS {
        let agent = cluster.clone_agent(name, options);
        let git_path = agent.directory.join(".git");
        let assert_detached = || {
            assert_eq!(agent.run_json(&["status"])["detached"], true);
            assert_refused(&agent, "land", "invalid_state", "weir checkout");
            assert_refused(&agent, "commit -m 3", "invalid_state", "--branch");
        };
        let assert_attached = |branch: &str| {
            assert!(agent.run_json(&["status"]).get("detached").is_none());
            agent.run_json(&["git", "init"]);
            assert_eq!(agent.run_git("branch --show-current"), branch);
        };
        let detach_and_delete = |revision: &str| {
            agent.run_git(&format!("switch --detach {revision}"));
            assert_detached();
            fs::remove_dir_all(&git_path).unwrap();
            assert_detached();
        };
        start_task(&agent, name);
        for part in ["1", "2"] {
            agent.write_file(part, name);
            agent.commit_and_push(part);
        }
        detach_and_delete("HEAD~1");
        agent.run_json(&["git", "init"]);
        assert_detached();
        assert_eq!(agent.run_git("branch --show-current"), "");
        assert_eq!(agent.run_git("log -1 --format=%s"), "1");
        fs::remove_file(git_path.join("index")).unwrap();
        agent.run_json(&["git", "init"]);
        assert_detached();
        assert_eq!(agent.run_git("branch --show-current"), "");
        agent.run_json(&["checkout", name]);
        assert_attached(name);

        // Each way of naming a branch ends the state, also at the same commit.
        detach_and_delete("HEAD");
        agent.run_json(&["checkout", name]);
        assert_attached(name);
        agent.run_git("switch --detach");
        assert_detached();
        agent.run_git(&format!("switch {name}"));
        assert_attached(name);
        fs::remove_dir_all(&git_path).unwrap();
        assert_attached(name);
        detach_and_delete("HEAD~1");
        let branch = format!("{name}-experiment");
        agent.write_file("3", name);
        agent.run_json(&["commit", "-m", "3", "--branch", &branch]);
        assert_attached(&branch);
    }
}

#[test]
fn checkout_of_a_detached_head_does_not_put_a_draft_on_main() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "draft");
    alice.write_file("draft", "text");
    alice.commit_and_push("Draft");
    alice.run_git("switch main");
    alice.run_json(&["status"]);
    alice.run_git("switch --detach draft");
    assert_eq!(alice.run_json(&["checkout", "HEAD"])["branch"], "draft");
}

#[test]
fn symbolic_refs_are_resolved() {
    let (cluster, _alice) = start_project();
    for (name, options) in LEAF_KINDS {
        for prefers_symlinks in [false, true] {
            let task = format!("{name}-{prefers_symlinks}");
            let agent = cluster.clone_agent(&task, options);
            agent.run_git(&format!("config core.preferSymlinkRefs {prefers_symlinks}"));
            agent.run_git(&format!("checkout -b {task}"));
            agent.write_file("first.txt", "first");
            let commit = agent.run_json(&["commit", "-m", "First", "--push"]);
            assert_eq!(commit["branch"], task);

            agent.run_git("symbolic-ref refs/heads/master refs/heads/main");
            agent.run_git("checkout master");
            assert_eq!(agent.run_json(&["status"])["branch"], "main");
            assert!(list_changed_paths(&agent).is_empty());
            agent.run_json(&["checkout", &task]);
            assert_eq!(agent.run_git("branch --show-current"), task);
            assert_eq!(agent.run_git("status --porcelain"), "");
        }
    }
}

#[test]
fn reftable_is_refused_with_its_repair() {
    let (_cluster, alice) = start_project();
    let conditions = alice.run_git("config --get-regexp includeif");
    let outcome = alice.try_git("refs migrate --ref-format=reftable");
    if outcome.exit_status != Some(0) {
        return crate::support::report_skip("git before 2.46 cannot migrate refs");
    }
    alice.write_file("library.txt", "edited\n");
    let repair = "refs migrate --ref-format=files";
    for command_line in ["commit -m Edit", "checkout main --force", "push"] {
        assert_refused(&alice, command_line, "invalid_state", repair);
    }
    assert!(alice.run(&["status"]).stderr.contains("reftable"));
    assert_eq!(alice.run_git("status --porcelain"), "M library.txt");
    let error = alice.try_json(&["push"]).expect_error(1, "invalid_state");
    for command in get_string(&error, "hint").split('`').skip(1).step_by(2) {
        alice.run_git(command.strip_prefix("git ").unwrap());
    }
    assert_eq!(alice.run_git("config --get-regexp includeif"), conditions);
    alice.commit_and_push("Edit");
    assert_eq!(alice.run_git("status --porcelain"), "");
}

#[test]
fn first_parent_of_a_merge_on_main_is_the_previous_head_in_git() {
    let (_cluster, alice) = start_project();
    let [left, right] = ["left", "right"].map(|name| {
        alice.run_json(&["checkout", "main"]);
        alice.write_file(name, name);
        get_string(&alice.run_json(&["commit", "-m", name]), "id")
    });
    for (ours, theirs) in [(&left, &right), (&right, &left)] {
        for options in [&[][..], &["-m", "Merge"], &["--no-commit"]] {
            alice.run_json(&["checkout", ours]);
            let expected = alice.run_git("rev-parse HEAD");
            alice.run_json(&[&["merge", theirs], options].concat());
            if options == ["--no-commit"] {
                alice.run_json(&["commit"]);
            }
            assert_eq!(alice.run_git("rev-parse HEAD~1"), expected, "{options:?}");
        }
    }
}

#[test]
fn push_reports_a_private_commit_in_an_empty_repository() {
    let cluster = Cluster::start(2);
    for (name, options) in LEAF_KINDS {
        let agent = cluster.clone_agent(name, options);
        agent.write_file("first", "text");
        agent.run_git("add first");
        agent.run_git("commit -m First");
        assert_refused(
            &agent,
            "push",
            "uncommitted_changes",
            "git update-ref -d HEAD",
        );
        agent.run_git("update-ref -d HEAD");
        agent.run_json(&["push"]);
        assert_eq!(list_changed_paths(&agent), ["first"]);
    }
}

#[test]
fn private_merge_is_refused_only_if_weir_has_something_to_commit() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("task.txt", "text");
    alice.commit_and_push("Task");
    alice.run_git("switch -c other main");
    alice.run_git("merge --no-ff task");
    alice.run_json(&["push"]);
    alice.run_git("switch main");
    alice.run_git("merge --no-ff task");
    assert_refused(&alice, "push", "uncommitted_changes", "weir commit");
    alice.run_json(&["commit", "--land"]);
    assert_eq!(read_from_main(&alice, "task.txt"), "text");
}

#[test]
fn pushed_commit_that_git_has_dropped_is_a_head_until_it_is_closed() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("dropped", "text");
    alice.commit_and_push("First");
    alice.write_file("dropped", "mistake");
    let dropped_id = alice.commit_and_push("Mistake");
    alice.run_git("reset --hard HEAD~1");
    alice.write_file("other", "text");
    alice.commit_and_push("Second");
    let heads = alice.run_json(&["heads", "--branch", "task", "--open"]);
    assert!(heads.to_string().contains(&dropped_id), "{heads}");
    alice.run_json(&["close", &dropped_id, "--push"]);
    alice.run_json(&["merge", "--all-heads"]);
    assert_eq!(alice.read_file("dropped"), "text");
}
