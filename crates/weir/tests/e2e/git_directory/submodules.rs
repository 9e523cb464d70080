//! What git leaves in its index does not delete a submodule, or undo a change of one, and is not dropped.

use super::{GitUser, land_task, start_task};
use crate::submodules::{format_submodule, import_commit, read_submodule, start_repository};
use crate::support::{Agent, Cluster};

fn stage_submodule(agent: &Agent, number: usize) {
    agent.run_git(&format!(
        "update-index --add --cacheinfo 160000,{number:040},lib"
    ));
}

fn start_repository_with_gitmodules() -> (Cluster, Agent) {
    let (cluster, agent) = start_repository(&format!(
        "M 644 inline .gitmodules\ndata 2\n#\n{}",
        format_submodule(1)
    ));
    agent.run_json(&["checkout", "main"]);
    (cluster, agent)
}

#[test]
fn git_add_all_with_an_edit_of_gitmodules_deletes_no_submodule() {
    let (_cluster, agent) = start_repository_with_gitmodules();
    stage_submodule(&agent, 2);
    agent.run_git("reset");
    agent.write_file(".gitmodules", "# edited\n");
    agent.run_git("add --all");
    agent.commit_and_push("Edit");
    assert_eq!(read_submodule(&agent, "main"), Some(1));
}

#[test]
fn commit_after_a_restore_deletes_no_submodule() {
    let (_cluster, agent) = start_repository_with_gitmodules();
    agent.run_git("update-index --force-remove lib");
    agent.run_git("rm .gitmodules");
    agent.run_json(&["restore", "."]);
    agent.write_file("new.txt", "");
    agent.commit_and_push("Add a file");
    assert_eq!(read_submodule(&agent, "main"), Some(1));
}

#[test]
fn commit_after_an_aborted_merge_changes_no_submodule() {
    let (_cluster, agent) = start_repository_with_gitmodules();
    start_task(&agent, "task");
    agent.write_file("file", "task\n");
    agent.commit_and_push("Task");
    land_task(&agent, "other", &["file"]);
    agent.run_json(&["checkout", "task"]);
    assert_eq!(agent.try_json(&["merge", "main"]).exit_status, Some(3));
    stage_submodule(&agent, 2);
    agent.run_json(&["merge", "--abort"]);
    agent.write_file("new.txt", "");
    agent.commit_and_push("Add a file");
    assert_eq!(read_submodule(&agent, "task"), Some(1));
}

/// Returns the hint of the refusal.
fn expect_refusal(agent: &Agent, arguments: &[&str]) -> String {
    let outcome = agent.run(arguments);
    assert_eq!(outcome.exit_status, Some(1), "{arguments:?}");
    assert!(outcome.stderr.contains("submodule"), "{}", outcome.stderr);
    outcome.stderr
}

#[test]
fn upgrade_of_a_submodule_in_a_private_commit_lands() {
    let (_cluster, agent) = start_repository_with_gitmodules();
    start_task(&agent, "upgrade");
    agent.write_file("new.txt", "");
    agent.run_git("add new.txt");
    stage_submodule(&agent, 2);
    agent.run_git("commit -m Upgrade");
    expect_refusal(&agent, &["commit", "-m", "Upgrade"]);
    agent.run_json(&["commit", "-m", "Upgrade", "--allow", "lib"]);
    agent.run_json(&["land"]);
    assert_eq!(read_submodule(&agent, "main"), Some(2));
}

/// Returns an agent on a task that applies the stream `commands`. git's branch `newest` has a later landing.
fn start_imported_task(commands: &str) -> (Cluster, Agent) {
    let (cluster, agent) = start_repository_with_gitmodules();
    import_commit(&agent, "task", Some("main"), commands);
    land_task(&agent, "other", &["other"]);
    agent.run_git("branch newest");
    agent.run_json(&["checkout", "task"]);
    (cluster, agent)
}

#[test]
fn no_command_drops_the_submodule_change_of_a_rebased_task() {
    for (commands, expected) in [(format_submodule(2), Some(2)), ("D lib\n".to_owned(), None)] {
        let (_cluster, agent) = start_imported_task(&commands);
        agent.run_git("rebase newest");
        expect_refusal(&agent, &["commit", "-m", "Rebased"]);
        expect_refusal(&agent, &["checkout", "main"]);
        expect_refusal(&agent, &["land"]);
        for _ in 0..2 {
            agent.run_json(&["commit", "-m", "Rebased", "--allow", "lib", "--push"]);
        }
        agent.run_json(&["land"]);
        assert_eq!(read_submodule(&agent, "main"), expected);
    }
}

#[test]
fn outdated_submodule_after_a_soft_reset_is_refused_until_the_hint_drops_it() {
    let (_cluster, agent) = start_imported_task(&format_submodule(2));
    agent.run_git("branch upgraded");
    agent.run_json(&["checkout", "task~1", "--new-branch", "squash"]);
    agent.write_file("new.txt", "");
    agent.run_git("reset --soft upgraded");
    let message = expect_refusal(&agent, &["commit", "-m", "Squashed"]);
    let command = message
        .split('`')
        .find_map(|text| text.strip_prefix("git "));
    agent.run_git(&command.unwrap().replace("PATH", "lib"));
    agent.commit_and_push("Squashed");
    assert_eq!(read_submodule(&agent, "squash"), Some(2));
}

#[test]
fn git_merge_of_an_upgrade_needs_no_confirmation() {
    let (_cluster, agent) = start_imported_task(&format_submodule(2));
    agent.run_git("branch upgraded");
    start_task(&agent, "merged");
    agent.run_git("merge --no-edit upgraded");
    agent.commit_and_push("Merge");
    assert_eq!(read_submodule(&agent, "merged"), Some(2));
}

#[test]
fn nested_repository_is_a_submodule_only_if_gitmodules_declares_it() {
    let (_cluster, agent) = start_repository("M 644 inline .weirignore\ndata 4\nlib\n");
    agent.run_json(&["checkout", "main"]);
    agent.write_file("lib/code", "");
    for command in [
        "init lib",
        "-C lib add code",
        "-C lib commit -m Code",
        "add --all",
    ] {
        agent.run_git(command);
    }
    agent.write_file("new.txt", "");
    agent.commit_and_push("Add a file");
    assert_eq!(read_submodule(&agent, "main"), None);

    agent.write_file(".gitmodules", "[submodule \"lib\"]\npath = lib\n");
    stage_submodule(&agent, 2);
    expect_refusal(&agent, &["commit", "-m", "Add"]);
    let arguments = ["commit", "-m", "Add", "--allow", "lib", "--push"];
    agent.write_file(".weirignore", "");
    expect_refusal(&agent, &arguments);
    agent.write_file(".weirignore", "lib\n");
    agent.run_json(&arguments);
    assert_eq!(read_submodule(&agent, "main"), Some(2));
}

#[test]
fn upgrade_that_a_git_merge_leaves_out_is_not_committed() {
    let (_cluster, agent) = start_imported_task(&format_submodule(2));
    agent.run_git("branch upgraded");
    start_task(&agent, "merged");
    agent.run_git("merge --no-edit --strategy=ours upgraded");
    expect_refusal(&agent, &["commit", "-m", "Merge"]);
    agent.run_json(&["commit", "-m", "Merge", "--allow", "lib"]);
    assert_eq!(read_submodule(&agent, "merged"), Some(1));
}

#[test]
fn hint_restores_the_upgrade_that_a_git_merge_left_out() {
    let (_cluster, agent) = start_imported_task(&format_submodule(2));
    agent.run_git("branch upgraded");
    start_task(&agent, "merged");
    agent.run_git("merge --no-commit --strategy=ours upgraded");
    let message = expect_refusal(&agent, &["commit", "-m", "Merge"]);
    let command = message
        .split('`')
        .find_map(|text| text.strip_prefix("git "));
    agent.run_git(&command.unwrap().replace("PATH", "lib"));
    agent.commit_and_push("Merge");
    assert_eq!(read_submodule(&agent, "merged"), Some(2));
}

#[test]
fn weir_merge_of_an_upgrade_needs_no_confirmation_after_git_has_committed_it() {
    let commands = format!("M 644 inline file\ndata 7\ntheirs\n{}", format_submodule(2));
    let (_cluster, agent) = start_imported_task(&commands);
    start_task(&agent, "merged");
    agent.write_file("file", "ours\n");
    agent.commit_and_push("Edit");
    assert_eq!(agent.try_json(&["merge", "task"]).exit_status, Some(3));
    agent.write_file("file", "resolved\n");
    agent.run_git("commit --all -m Merge");
    agent.commit_and_push("Merge");
    assert_eq!(read_submodule(&agent, "merged"), Some(2));
}

#[test]
fn git_merge_of_an_addition_or_a_deletion_needs_no_confirmation() {
    let addition = format!("M 160000 {:040} added\n", 3);
    for (commands, expected) in [(&*addition, Some(1)), ("D lib\n", None)] {
        let (_cluster, agent) = start_imported_task(commands);
        agent.run_git("branch changed");
        start_task(&agent, "merged");
        agent.run_git("merge --no-commit changed");
        agent.run_git("add --all");
        agent.commit_and_push("Merge");
        assert_eq!(read_submodule(&agent, "merged"), expected);
    }
}

fn commit_weir_merge_of_an_upgrade_with_git() -> (Cluster, Agent) {
    let commands = format!("M 644 inline file\ndata 7\ntheirs\n{}", format_submodule(2));
    let (cluster, agent) = start_imported_task(&commands);
    start_task(&agent, "merged");
    agent.write_file("file", "ours\n");
    agent.commit_and_push("Edit");
    assert_eq!(agent.try_json(&["merge", "task"]).exit_status, Some(3));
    agent.write_file("file", "resolved\n");
    agent.run_git("commit --all -m Merge");
    (cluster, agent)
}

#[test]
fn weir_merge_keeps_an_upgrade_after_a_git_merge_of_a_private_branch() {
    let (_cluster, agent) = commit_weir_merge_of_an_upgrade_with_git();
    agent.run_git("switch -c experiment");
    agent.run_git("commit --allow-empty -m Fix");
    agent.run_git("switch merged");
    agent.run_git("merge experiment");
    agent.commit_and_push("Merge");
    assert_eq!(read_submodule(&agent, "merged"), Some(2));
}

#[test]
fn weir_merge_keeps_an_upgrade_after_a_git_switch_and_back() {
    let (_cluster, agent) = commit_weir_merge_of_an_upgrade_with_git();
    agent.run_git("switch --detach HEAD~1");
    agent.run_json(&["status"]);
    agent.run_git("switch merged");
    agent.commit_and_push("Merge");
    assert_eq!(read_submodule(&agent, "merged"), Some(2));
}

#[test]
fn git_merge_that_replaces_a_weir_merge_and_omits_an_upgrade_is_refused() {
    let (_cluster, agent) = commit_weir_merge_of_an_upgrade_with_git();
    agent.run_git("branch upgraded HEAD^2");
    agent.run_git("reset --hard HEAD~1");
    agent.run_git("merge --no-edit --strategy=ours upgraded");
    expect_refusal(&agent, &["commit", "-m", "Merge"]);
}

/// Returns an agent whose weir merge of the branch `upgraded`, which upgrades the submodule, git has aborted.
fn abort_weir_merge_of_an_upgrade_with_git() -> (Cluster, Agent) {
    let (cluster, agent) = start_imported_task(&format_submodule(2));
    agent.write_file("both", "theirs\n");
    let id = agent.commit_and_push("Theirs");
    agent.run_git("branch upgraded");
    start_task(&agent, "merged");
    agent.write_file("both", "ours\n");
    agent.commit_and_push("Ours");
    assert_eq!(agent.try_json(&["merge", &id]).exit_status, Some(3));
    agent.run_git("merge --abort");
    (cluster, agent)
}

#[test]
fn upgrade_that_git_leaves_out_after_aborting_a_weir_merge_is_not_committed() {
    let (_cluster, agent) = abort_weir_merge_of_an_upgrade_with_git();
    agent.run_git("merge --no-commit --strategy=ours upgraded");
    expect_refusal(&agent, &["commit", "-m", "Merge"]);
    agent.run_json(&["commit", "-m", "Merge", "--allow", "lib"]);
    assert_eq!(read_submodule(&agent, "merged"), Some(1));
}

#[test]
fn upgrade_that_git_leaves_out_of_a_repeated_merge_and_commits_is_not_committed() {
    let (_cluster, agent) = abort_weir_merge_of_an_upgrade_with_git();
    agent.run_git("merge --no-commit --strategy=ours upgraded");
    agent.run_git("commit --no-edit");
    expect_refusal(&agent, &["commit", "-m", "Merge"]);
    agent.run_json(&["commit", "-m", "Merge", "--allow", "lib"]);
    assert_eq!(read_submodule(&agent, "merged"), Some(1));
}

#[test]
fn weir_merge_is_refused_after_a_hook_of_git_has_reset_its_upgrade() {
    let commands = format!("M 644 inline file\ndata 7\ntheirs\n{}", format_submodule(2));
    let (_cluster, agent) = start_imported_task(&commands);
    start_task(&agent, "merged");
    agent.write_file("file", "ours\n");
    agent.commit_and_push("Edit");
    assert_eq!(agent.try_json(&["merge", "task"]).exit_status, Some(3));
    let merge_head = agent.read_file(".git/MERGE_HEAD");
    agent.run_git("reset --hard");
    agent.write_file(".git/MERGE_HEAD", merge_head);
    agent.write_file("file", "resolved\n");
    agent.run_git("commit --all -m Merge");
    // The index equals that of a merge which leaves the upgrade out on purpose.
    expect_refusal(&agent, &["commit", "-m", "Merge"]);
    agent.run_git(&format!(
        "update-index --add --cacheinfo 160000 {:040} lib",
        2
    ));
    agent.commit_and_push("Merge");
    assert_eq!(read_submodule(&agent, "merged"), Some(2));
}
