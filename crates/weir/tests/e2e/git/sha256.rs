//! Histories that were imported from a repository of SHA-256.

use super::copies::push_deletion;
use crate::git_directory::{GitUser, land_task};
use crate::support::{Agent, Cluster, run_git};

/// Imports `main`, which has the submodule `lib`, and `feature`, which adds the file `feature`.
fn import_repository() -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare", "--object-format=sha256"], b"");
    let stream = format!(
        "commit refs/heads/main\nmark :1\ncommitter A <a> 1 +0000\ndata 0\nM 160000 {:064} lib\n\n\
         commit refs/heads/feature\ncommitter A <a> 2 +0000\ndata 0\nfrom :1\nM 644 inline feature\ndata 0\n",
        1
    );
    run_git(&source, &["fast-import"], stream.as_bytes());
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["git", "import", "../source", "--push"]);
    (cluster, agent)
}

#[test]
fn import_of_a_tree_adds_only_its_private_commit_and_keeps_the_submodule() {
    let (cluster, agent) = import_repository();
    land_task(&agent, "task", &["obsolete"]);
    push_deletion(&cluster.clone_agent("other", &[]), "obsolete");
    agent.write_file("private", "");
    agent.run_git("add private");
    agent.run_git("commit -m Private");
    agent.run_json(&["pull"]);
    let report = agent.run_json(&["git", "import", ".", "--push"]);
    assert_eq!(report["imported_count"], 1);
    agent.run_json(&["git", "export", "../exported"]);
    let exported = cluster.get_root().join("exported");
    let listing = run_git(&exported, &["ls-tree", "--name-only", "main"], b"");
    assert_eq!(listing.trim(), "lib\nprivate");
}

#[test]
fn scoped_leaf_fetches_a_commit_by_its_git_id() {
    let (cluster, _agent) = import_repository();
    let git_id = run_git(
        &cluster.get_root().join("source"),
        &["rev-parse", "feature"],
        b"",
    );
    let git_id = git_id.trim();
    for arguments in [&["checkout", git_id][..], &["cat", git_id, "feature"]] {
        let leaf = cluster.clone_agent(arguments[0], &["--branch", "main", "--depth", "1"]);
        leaf.run_json(arguments);
    }
}
