//! What git leaves in its index does not delete a submodule, or undo a change of one.

use super::{GitUser, land_task, start_task};
use crate::submodules::{format_submodule, read_submodule, start_repository};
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

#[test]
#[should_panic(expected = "known issue: a commit drops a submodule change that only git has")]
fn upgrade_of_a_submodule_in_a_private_commit_lands() {
    let (_cluster, agent) = start_repository_with_gitmodules();
    start_task(&agent, "upgrade");
    agent.write_file("new.txt", "");
    agent.run_git("add new.txt");
    stage_submodule(&agent, 2);
    agent.run_git("commit -m Upgrade");
    agent.commit_and_push("Upgrade");
    agent.run_json(&["land"]);
    assert_eq!(
        read_submodule(&agent, "main"),
        Some(2),
        "known issue: a commit drops a submodule change that only git has"
    );
}
