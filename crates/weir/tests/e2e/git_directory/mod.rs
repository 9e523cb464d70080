//! The `.git` of a working tree, as stock git sees and changes it.

mod ancestry;
pub(crate) mod cache;
mod cancellations;
mod concurrent_commits;
mod concurrent_renames;
mod configuration;
mod conflicts;
mod deletion;
mod differential;
mod fast_forwards;
mod foreign_files;
mod gaps;
mod guards;
mod heads;
mod hooks;
mod ignore_rules;
mod index;
mod isolation;
mod large_histories;
mod lfs;
mod locks;
mod migration;
mod model;
mod monitor;
mod omitted_history;
mod other_repositories;
mod pack_repair;
mod reads;
mod settings;
mod splicing;
mod submodules;
mod tags;
mod twin;
mod waits;
mod writes;

use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt, Outcome, collect_field, get_string};

/// Runs git in an agent's tree.
pub(crate) trait GitUser {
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
pub(crate) fn start_project() -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    alice.write_file(".gitignore", "*.log\n");
    alice.write_file("library.txt", "old\n");
    alice.write_file("source/main.txt", "old\n");
    alice.commit_and_push("Base");
    (cluster, alice)
}

pub(crate) fn start_task(agent: &Agent, branch: &str) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main", "--new-branch", branch]);
}

/// Lands a task that writes its branch's name to each of `paths`.
pub(crate) fn land_task(agent: &Agent, branch: &str, paths: &[&str]) {
    start_task(agent, branch);
    for path in paths {
        agent.write_file(path, format!("{branch}\n"));
    }
    agent.commit_and_push(branch);
    agent.run_json(&["land"]);
}

/// Leaves the agent's `.git` as a command does that is killed before its update. No daemon may be running.
fn leave_update_pending(agent: &Agent) {
    let path = agent.directory.join(".git");
    let mut directory = weir_gitdir::GitDirectory::open(&path).unwrap().unwrap();
    directory.invalidate().unwrap();
}

fn list_changed_paths(agent: &Agent) -> Vec<String> {
    collect_field(&agent.run_json(&["status"])["changes"], "path")
}

fn read_from_main(agent: &Agent, path: &str) -> String {
    agent.run_json(&["pull"]);
    agent.run(&["cat", "main", path]).expect_success()
}

/// Returns a scoped leaf whose git branch `newest` is the tip, and a task that has landed. The leaf has that task and
/// its fork point, but not the landings in between.
fn start_scoped_leaf_with_landed_task() -> (Cluster, Agent, String) {
    start_scoped_leaf_with_task(true)
}

fn start_scoped_leaf_with_task(should_land: bool) -> (Cluster, Agent, String) {
    let (cluster, alice) = start_project();
    land_task(&alice, "before", &["library.txt"]);
    let base_id = get_string(&alice.run_json(&["status"]), "id");
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    let id = alice.commit_and_push("Task");
    land_task(&alice, "between", &["library.txt"]);
    alice.run_json(&["checkout", &id]);
    let landing_id = should_land.then(|| get_string(&alice.run_json(&["land"]), "id"));
    // A clone has the chains of baselines of the tip and its parent, until a random draw collapses those.
    let paths = Vec::from_iter((0..50).map(|index| format!("many/{index}")));
    let mut clones = (0..200).map(|round| {
        let name = format!("after-{round}");
        land_task(
            &alice,
            &name,
            &Vec::from_iter(paths.iter().map(String::as_str)),
        );
        cluster.clone_agent(&name, &["--branch", "main", "--depth", "1", "--no-daemon"])
    });
    let list_ids =
        |agent: &Agent| collect_field(&agent.run_json(&["log", "--all"])["manifests"], "id");
    let bob = clones.find(|agent| list_ids(agent).len() == 2).unwrap();
    for id in [&base_id, &id] {
        bob.run_json(&["wait", id]);
    }
    assert!(landing_id.is_none_or(|id| !list_ids(&bob).contains(&id)));
    bob.run_git("branch newest");
    (cluster, bob, id)
}
