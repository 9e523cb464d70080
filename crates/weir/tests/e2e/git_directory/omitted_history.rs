//! git attributes no omitted commit's change to another commit or author.

use super::{GitUser, land_task, list_changed_paths, start_project};
use crate::support::{Agent, Cluster, collect_field};

const SCOPE: [&str; 5] = ["--branch", "main", "--depth", "1", "--no-daemon"];

/// Returns a cluster whose `main` has the tag `v1`, and then landings of `first`, `second` and `third`.
fn land_after_tag() -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    alice.run_json(&["tag", "v1"]);
    for name in ["first", "second", "third"] {
        land_task(&alice, name, &[name]);
    }
    (cluster, alice)
}

fn read_blamed_author(agent: &Agent, path: &str) -> String {
    let output = agent.run_git(&format!("blame --porcelain {path}"));
    output
        .split(' ')
        .skip_while(|&word| word != "author")
        .nth(1)
        .unwrap()
        .to_owned()
}

#[test]
fn blame_names_no_real_author_for_an_omitted_commit() {
    let (cluster, _alice) = land_after_tag();
    for (name, options) in [("full", &[][..]), ("scoped", &SCOPE)] {
        let agent = cluster.clone_agent(name, options);
        let authors = ["library.txt", "first", "second", "third"]
            .map(|path| read_blamed_author(&agent, path));
        assert_eq!(authors, ["alice", "weir", "weir", "alice"]);
        assert!(agent.run_git("log -1 --format=%s HEAD~1").contains("omits"));
        agent.run_git("fsck --strict");
    }
}

#[test]
fn revert_of_the_oldest_landing_undoes_only_that() {
    let (cluster, alice) = start_project();
    for name in ["first", "second"] {
        land_task(&alice, name, &[name]);
    }
    for (name, options) in [("full", &[][..]), ("scoped", &SCOPE)] {
        let agent = cluster.clone_agent(name, options);
        agent.run_git("revert --no-edit HEAD");
        assert_eq!(list_changed_paths(&agent), ["second"]);
        agent.run_json(&["commit", "-m", "Undo"]);
    }
}

#[test]
fn landing_is_empty_until_its_parent_can_be_fetched() {
    let (cluster, alice) = land_after_tag();
    // A clone has the tip's chain of baselines, until a random draw collapses that.
    let paths = Vec::from_iter((0..50).map(|index| format!("many/{index}")));
    let mut clones = (0..200).map(|round| {
        let name = format!("after-{round}");
        land_task(
            &alice,
            &name,
            &Vec::from_iter(paths.iter().map(String::as_str)),
        );
        cluster.clone_agent(&name, &[&SCOPE[..], &["--no-git"]].concat())
    });
    let list_ids =
        |agent: &Agent| collect_field(&agent.run_json(&["log", "--all"])["manifests"], "id");
    let bob = clones.find(|agent| list_ids(agent).len() == 1).unwrap();
    cluster.stop();
    bob.run_json(&["--timeout", "1", "git", "init"]);
    assert_eq!(bob.run_git("diff --name-only HEAD~1"), "");
    assert_eq!(read_blamed_author(&bob, "first"), "weir");
    bob.try_git("revert --no-edit HEAD");
    assert_eq!(list_changed_paths(&bob), [""; 0]);
    // A gap commit that is checked out becomes an ordinary one, and the landing needs another.
    bob.run_git("switch -c task HEAD~1");
    bob.run_git("branch gap");
    bob.write_file("task.txt", "");
    bob.run_json(&["--timeout", "1", "commit", "-m", "Task"]);
    assert_eq!(bob.run_git("log -1 --format=%an gap"), "alice");
    assert_eq!(read_blamed_author(&bob, "first"), "weir");
    bob.run_git("fsck --strict");

    cluster.restart();
    bob.run_json(&["pull"]);
    assert_eq!(
        bob.run_git("diff --name-only main~1 main")
            .split(' ')
            .count(),
        paths.len()
    );
}

#[test]
fn describe_counts_only_the_commits_in_the_git_directory() {
    let (cluster, _alice) = land_after_tag();
    let bob = cluster.clone_agent("bob", &[]);
    assert!(bob.run_git("describe --tags").starts_with("v1-2-"));
    // libgit2 reads no replacements either.
    assert!(
        bob.run_git("--no-replace-objects describe --tags")
            .starts_with("v1-1-")
    );
}

#[test]
fn older_commit_that_is_written_later_is_an_ancestor_only_through_a_replacement() {
    let (cluster, _alice) = land_after_tag();
    let bob = cluster.clone_agent("bob", &[]);
    bob.run_git("branch newest");
    bob.run_json(&["checkout", "main~2"]);
    assert_eq!(
        bob.run_git("merge-base HEAD newest"),
        bob.run_git("rev-parse HEAD")
    );
    let base_id = bob.run_git("--no-replace-objects merge-base HEAD newest");
    assert_eq!(base_id, bob.run_git("rev-parse v1"));
}
