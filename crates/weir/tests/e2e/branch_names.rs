//! What a branch name means, on full and scoped leaves.

use crate::support::{Agent, Cluster, CommandExt};

const SCOPED: &[&str] = &["--branch", "main", "--depth", "1"];

fn commit_file(agent: &Agent, path: &str, content: &str) -> String {
    agent.write_file(path, content);
    agent.commit_and_push(content)
}

#[test]
fn a_name_with_another_trees_open_work_is_refused() {
    let cluster = Cluster::start(2);
    let owner = cluster.clone_agent("owner", &[]);
    commit_file(&owner, "base", "content");
    owner.run_json(&["checkout", "--new-branch", "fix"]);
    let unfinished_id = commit_file(&owner, "unfinished", "content");
    for (name, options) in [("full", &[][..]), ("scoped", SCOPED)] {
        let agent = cluster.clone_agent(name, options);
        agent.write_file(name, "content");
        for arguments in [
            &["checkout", "main", "--new-branch", "fix"][..],
            &["checkout", "--new-branch", "fix"],
            &["commit", "-m", "Join", "--branch", "fix"],
        ] {
            agent.try_json(arguments).expect_error(1, "already_exists");
        }
        // Work that contains the branch may continue it.
        agent.run_json(&["checkout", &unfinished_id, "--new-branch", name]);
        agent.commit_and_push("On top");
        agent.run_json(&["checkout", "--new-branch", "fix"]);
    }
    owner.run_json(&["checkout", "main", "--new-branch", "fix"]);
}

#[test]
fn a_scoped_leaf_asks_a_hub_about_a_branch_outside_its_scope() {
    let cluster = Cluster::start(2);
    let reviewer = cluster.clone_agent("reviewer", &[]);
    commit_file(&reviewer, "base", "content");
    let agent = cluster.clone_agent("agent", SCOPED);
    agent.run_json(&["checkout", "--new-branch", "task"]);
    reviewer.run_json(&["checkout", &commit_file(&agent, "file", "draft")]);
    commit_file(&reviewer, "file", "reviewed");
    agent.run_json(&["merge", "--all-heads"]);
    assert_eq!(agent.read_file("file"), "reviewed");
    let id = commit_file(&reviewer, "file", "reviewed again");
    assert_eq!(agent.run_json(&["files", "task"])["id"], id);
    agent
        .try_json(&["files", "absent"])
        .expect_error(1, "not_found");

    agent
        .try_json(&[
            "clone",
            "../cluster/client.toml",
            "../typo",
            "--branch",
            "absent",
        ])
        .expect_error(1, "not_found");

    cluster.stop();
    agent
        .try_json(&["merge", "--all-heads"])
        .expect_error(4, "unavailable");
    agent
        .try_json(&["files", "absent"])
        .expect_error(4, "unavailable");
    assert_eq!(agent.run_json(&["files", &id[..12]])["id"], id);
    agent.run_json(&["checkout", "main", "--new-branch", "offline"]);
}

#[test]
fn an_imported_branch_does_not_silently_replace_an_id_prefix() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let prefix = &commit_file(&agent, "base", "content")[..8];
    let stream =
        format!("commit refs/heads/{prefix}\ncommitter A <a@example.com> 1 +0000\ndata 1\nm\n");
    agent
        .build_command(&["git", "import", "-", "--allow-missing-done"])
        .run_with_input(stream.as_bytes())
        .expect_success();
    agent
        .try_json(&["files", prefix])
        .expect_error(1, "ambiguous_revision");
}
