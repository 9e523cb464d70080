//! Every source of git's configuration decides what a commit ignores.

use std::fs;

use super::{GitUser, start_project, start_task};
use crate::support::{Agent, Cluster, CommandExt};

fn start_project_with_excludes() -> (Cluster, Agent) {
    let (cluster, agent) = start_project();
    fs::write(cluster.get_root().join("excludes"), "*.env\n").unwrap();
    (cluster, agent)
}

fn is_committed(agent: &Agent, path: &str) -> bool {
    agent.run(&["cat", "HEAD", path]).exit_status == Some(0)
}

#[test]
fn excludes_file_of_the_environment_applies() {
    let (_cluster, agent) = start_project_with_excludes();
    agent.write_file("local.env", "private");
    agent.write_file("new.txt", "");
    let mut command = agent.build_command(&["commit", "-m", "Add"]);
    command.envs([
        ("GIT_CONFIG_COUNT", "1"),
        ("GIT_CONFIG_KEY_0", "core.excludesFile"),
        ("GIT_CONFIG_VALUE_0", "../excludes"),
    ]);
    command.run().expect_success();
    assert!(!is_committed(&agent, "local.env"));
}

#[test]
fn excludes_file_of_a_branch_applies_whether_or_not_git_has_run() {
    for has_git_run in [false, true] {
        let (cluster, agent) = start_project_with_excludes();
        let root = cluster.get_root();
        fs::write(
            root.join("included"),
            "[core]\nexcludesFile = ../excludes\n",
        )
        .unwrap();
        fs::write(
            root.join("global"),
            "[includeIf \"onbranch:task\"]\npath = included\n",
        )
        .unwrap();
        if has_git_run {
            agent.run_git("status");
        }
        for (branch, expected) in [("task", false), ("other", true)] {
            start_task(&agent, branch);
            agent.write_file("local.env", "private");
            agent.write_file("new.txt", "");
            let mut command = agent.build_command(&["commit", "-m", "Add"]);
            command.env("GIT_CONFIG_GLOBAL", root.join("global"));
            command.run().expect_success();
            assert_eq!(is_committed(&agent, "local.env"), expected);
        }
    }
}

#[test]
fn environment_settings_that_git_accepts_do_not_fail_a_commit() {
    let (_cluster, agent) = start_project_with_excludes();
    agent.write_file("local.env", "private");
    for count in [" 1", "2"] {
        agent.write_file("new.txt", count);
        let mut command = agent.build_command(&["commit", "-m", count]);
        command.envs([
            ("GIT_CONFIG_COUNT", count),
            ("GIT_CONFIG_KEY_0", "core.excludesFile"),
            ("GIT_CONFIG_VALUE_0", "../excludes"),
            ("GIT_CONFIG_KEY_1", "includeIf.gitdir:./.path"),
            ("GIT_CONFIG_VALUE_1", "/nonexistent"),
        ]);
        command.run().expect_success();
        assert!(!is_committed(&agent, "local.env"));
    }
}
