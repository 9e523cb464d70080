//! A commit takes the changes of submodules from git's index.

use super::{GitUser, land_task, start_task};
use crate::submodules::{format_submodule, read_submodule, start_repository};
use crate::support::Agent;

fn stage_submodule(agent: &Agent, number: usize) {
    agent.run_git(&format!(
        "update-index --add --cacheinfo 160000,{number:040},lib"
    ));
}

#[test]
fn rebased_upgrade_of_a_submodule_lands() {
    let (_cluster, agent) = start_repository(&format_submodule(1));
    land_task(&agent, "first", &["first.txt"]);
    start_task(&agent, "upgrade");
    stage_submodule(&agent, 2);
    agent.commit_and_push("Upgrade");
    land_task(&agent, "second", &["second.txt"]);
    assert_eq!(read_submodule(&agent, "main"), Some(1));
    agent.run_json(&["checkout", "upgrade"]);
    agent.run_json(&["merge", "main"]);
    agent.run_git("rebase main");
    agent.run_json(&["checkout", "--new-branch", "rebased"]);
    agent.commit_and_push("Upgrade");
    agent.run_json(&["land"]);
    assert_eq!(read_submodule(&agent, "main"), Some(2));
}

#[test]
fn soft_reset_does_not_undo_a_landed_upgrade_of_a_submodule() {
    for has_own_upgrade in [false, true] {
        let (_cluster, agent) = start_repository(&format_submodule(1));
        start_task(&agent, "task");
        agent.write_file("task.txt", "");
        if has_own_upgrade {
            stage_submodule(&agent, 3);
        }
        agent.commit_and_push("Task");
        start_task(&agent, "upgrade");
        stage_submodule(&agent, 2);
        agent.commit_and_push("Upgrade");
        agent.run_json(&["land"]);
        agent.run_git("branch newest");
        agent.run_json(&["checkout", "task"]);
        agent.run_git("reset --soft newest");
        let outcome = agent.try_json(&["commit", "-m", "Squashed"]);
        if has_own_upgrade {
            outcome.expect_error(1, "invalid_state");
            agent.run_json(&["commit", "-m", "Squashed", "--allow", "lib"]);
        }
        agent.run_json(&["land"]);
        let expected = if has_own_upgrade { 3 } else { 2 };
        assert_eq!(read_submodule(&agent, "main"), Some(expected));
    }
}

#[test]
fn submodule_is_removed_only_with_a_change_of_gitmodules() {
    let commands = format!(
        "M 644 inline .gitmodules\ndata 2\n#\n{}",
        format_submodule(1)
    );
    let (_cluster, agent) = start_repository(&commands);
    agent.run_json(&["checkout", "main"]);
    for (path, expected) in [("file", Some(1)), (".gitmodules", None)] {
        agent.run_git("update-index --force-remove lib");
        agent.run_git(&format!("rm {path}"));
        agent.commit_and_push("Remove");
        assert_eq!(read_submodule(&agent, "main"), expected);
    }
}
