//! Branches from git that the previous release has closed, because `main` merged them.

use super::PreviousRelease;
use super::finalization::{HUB_NAMES, upgrade_hubs};
use crate::git_server::{Person, Server};
use crate::support::{collect_field, wait_until};

#[test]
fn merged_branch_that_was_closed_returns_with_its_next_import_or_push() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "");
    agent.commit_and_push("Start");
    let server = Server::start(&cluster, "server");
    let secret = cluster.read_client_setting("token");
    let person = Person::clone_with_secret(&cluster, &server, "person", &secret, &[]);
    let branches = ["deleted", "forced", "full", "pushed", "scoped"];
    for branch in branches {
        person.run_git(&["checkout", "-b", branch, "main"]);
        person.run_git(&["commit", "--allow-empty", "-m", branch]);
        person.run_git(&["push", "origin", branch]);
    }
    person.run_git(&["checkout", "main"]);
    person.run_git(&[&["merge", "--no-ff", "--no-edit"], &branches[..]].concat());
    person.run_git(&["push", "origin", "main"]);
    let list_open_branches = || {
        agent.run_json(&["pull"]);
        let mut names = collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch");
        names.sort();
        names
    };
    wait_until("the branches are closed", || {
        list_open_branches() == ["main"]
    });
    upgrade_hubs(&cluster, &HUB_NAMES);

    person.run_git(&["push", "origin", "pushed", ":deleted"]);
    // Only the refusal shows git the commit that it may replace.
    let arguments = ["push", "origin", "+main~1:refs/heads/forced"];
    assert_ne!(person.try_git(&arguments).exit_status, Some(0));
    person.run_git(&arguments);
    for (branch, options) in [
        ("full", &[][..]),
        ("scoped", &["--branch", "main", "--depth", "1"]),
    ] {
        let source = format!("../{branch}.git");
        person.run_git(&["clone", "--bare", "--single-branch", ".", &source]);
        person.run_git(&["push", &source, branch]);
        cluster
            .clone_agent(branch, options)
            .run_json(&["git", "import", &source, "--push"]);
    }
    assert_eq!(
        list_open_branches(),
        ["forced", "full", "main", "pushed", "scoped"]
    );
}

#[test]
fn branch_that_was_closed_by_its_push_to_main_returns_with_its_next_import_or_push() {
    let Some(previous) = PreviousRelease::find() else {
        return;
    };
    let cluster = previous.start_cluster();
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "");
    agent.commit_and_push("Start");
    let server = Server::start(&cluster, "server");
    let secret = cluster.read_client_setting("token");
    let person = Person::clone_with_secret(&cluster, &server, "person", &secret, &[]);
    for branch in ["imported", "old-server", "pushed"] {
        person.run_git(&["checkout", "-b", branch, "main"]);
        person.run_git(&["commit", "--allow-empty", "-m", branch]);
        person.run_git(&["push", "origin", branch]);
        if branch == "old-server" {
            // This landing equals that of a git server of the previous release.
            agent.run_json(&["pull"]);
            agent.run_json(&["checkout", branch]);
            agent.run_json(&["land"]);
        } else {
            person.run_git(&["push", "origin", "HEAD:main"]);
        }
    }
    person.run_git(&["checkout", "main"]);
    person.run_git(&["pull", "--ff-only"]);
    let list_open_branches = || {
        agent.run_json(&["pull"]);
        let mut names = collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "branch");
        names.sort();
        names
    };
    wait_until("the branches are closed", || {
        list_open_branches() == ["main"]
    });
    upgrade_hubs(&cluster, &HUB_NAMES);

    person.run_git(&["push", "origin", "pushed"]);
    assert_eq!(list_open_branches(), ["main", "pushed"]);
    agent.run_json(&["git", "import", "../person", "--push"]);
    assert_eq!(
        list_open_branches(),
        ["imported", "main", "old-server", "pushed"]
    );
}
