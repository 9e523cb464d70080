//! The `.git` of a working tree, as stock git sees and changes it.

mod ancestry;
mod cache;
mod deletion;
mod differential;
mod hooks;
mod index;
mod model;
mod reads;
mod writes;

use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt, Outcome, collect_field};

/// Runs git in an agent's tree.
trait GitUser {
    fn try_git(&self, command_line: &str) -> Outcome;

    /// Returns the words of the output, joined by spaces.
    #[track_caller]
    fn run_git(&self, command_line: &str) -> String {
        Vec::from_iter(
            self.try_git(command_line)
                .expect_success()
                .split_whitespace(),
        )
        .join(" ")
    }
}

impl GitUser for Agent {
    fn try_git(&self, command_line: &str) -> Outcome {
        Command::new("git")
            .args([
                "-c",
                "user.name=Agent",
                "-c",
                "user.email=agent@example.com",
            ])
            .args(command_line.split(' '))
            .envs([
                ("GIT_CONFIG_GLOBAL", "/dev/null"),
                ("GIT_CONFIG_NOSYSTEM", "1"),
            ])
            .current_dir(&self.directory)
            .run()
    }
}

/// Returns a cluster whose `main` has `library.txt`, `source/main.txt` and a `.gitignore`, and its author.
fn start_project() -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    alice.write_file(".gitignore", "*.log\n");
    alice.write_file("library.txt", "old\n");
    alice.write_file("source/main.txt", "old\n");
    alice.commit_and_push("Base");
    (cluster, alice)
}

fn start_task(agent: &Agent, branch: &str) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main", "--new-branch", branch]);
}

/// Lands a task that writes its branch's name to each of `paths`.
fn land_task(agent: &Agent, branch: &str, paths: &[&str]) {
    start_task(agent, branch);
    for path in paths {
        agent.write_file(path, format!("{branch}\n"));
    }
    agent.commit_and_push(branch);
    agent.run_json(&["land"]);
}

fn list_changed_paths(agent: &Agent) -> Vec<String> {
    collect_field(&agent.run_json(&["status"])["changes"], "path")
}

fn read_from_main(agent: &Agent, path: &str) -> String {
    agent.run_json(&["pull"]);
    agent.run(&["cat", "main", path]).expect_success()
}
