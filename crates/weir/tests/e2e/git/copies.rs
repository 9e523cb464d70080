//! Merges and landings after two leaves have stored one git commit as two manifests.

use std::fs;

use crate::support::{Agent, Cluster, CommandExt, get_string, run_git};

const BASE_STREAM: &str = "commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\n\
    M 644 inline base\ndata 0\n\n";
const FEATURE_STREAM: &str = "commit refs/heads/feature\ncommitter A <a> 2 +0000\ndata 0\n\
    from refs/heads/main^0\nM 644 inline first\ndata 2\n1\n\n\
    commit refs/heads/feature\ncommitter A <a> 3 +0000\ndata 0\nM 644 inline second\ndata 2\n2\n\n";

/// Imports `main` of the new git repository `source`, and returns the agent that did so.
pub fn import_base(cluster: &Cluster) -> Agent {
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare"], b"");
    run_git(&source, &["fast-import"], BASE_STREAM.as_bytes());
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["git", "import", "../source", "--push"]);
    agent
}

/// Renames `feature` to `branch` in git, and returns a scoped leaf that has imported its `commit_count` commits again.
pub fn import_copies(cluster: &Cluster, branch: &str, commit_count: usize) -> Agent {
    let source = cluster.get_root().join("source");
    run_git(&source, &["branch", "-M", "feature", branch], b"");
    let importer = cluster.clone_agent("importer", &["--branch", "main"]);
    let report = importer.run_json(&["git", "import", "../source", "--push"]);
    assert_eq!(report["imported_count"], commit_count);
    importer.run_json(&["checkout", branch]);
    importer
}

/// Returns an agent on `feature`, whose commits add the files `first` and `second`, and a scoped leaf that has stored
/// copies of those commits on `branch`. They are made in git if `is_imported`, and otherwise exported.
fn start_repository(branch: &str, is_imported: bool) -> (Cluster, Agent, Agent) {
    let cluster = Cluster::start(2);
    let source = cluster.get_root().join("source");
    let agent = import_base(&cluster);
    if is_imported {
        run_git(&source, &["fast-import"], FEATURE_STREAM.as_bytes());
        agent.run_json(&["git", "import", "../source", "--push"]);
        agent.run_json(&["checkout", "feature"]);
    } else {
        agent.run_json(&["checkout", "main", "--new-branch", "feature"]);
        for path in ["first", "second"] {
            agent.write_file(path, path);
            agent.commit_and_push(path);
        }
        agent.run_json(&["git", "export", "../source"]);
    }
    let importer = import_copies(&cluster, branch, 2);
    (cluster, agent, importer)
}

pub fn push_deletion(agent: &Agent, path: &str) -> String {
    fs::remove_file(agent.directory.join(path)).unwrap();
    agent.commit_and_push("Delete a file")
}

fn list_present_files(agent: &Agent) -> Vec<&str> {
    let paths = ["base", "first", "second"].into_iter();
    Vec::from_iter(paths.filter(|path| agent.directory.join(path).exists()))
}

#[test]
fn landing_keeps_the_deletions_that_follow_each_copy() {
    for is_imported in [true, false] {
        let (_cluster, agent, importer) = start_repository("main", is_imported);
        push_deletion(&importer, "first");
        push_deletion(&agent, "second");
        agent.run_json(&["land"]);
        agent.run_json(&["checkout", "main"]);
        assert_eq!(list_present_files(&agent), ["base"]);
    }
}

#[test]
fn merge_on_a_full_or_scoped_leaf_keeps_the_deletions_that_follow_each_copy() {
    for is_imported in [true, false] {
        let (cluster, agent, importer) = start_repository("main", is_imported);
        let main_id = push_deletion(&importer, "first");
        let feature_id = push_deletion(&agent, "second");
        let shallow = cluster.clone_agent("shallow", &["--branch", "main", "--depth", "1"]);
        for (leaf, id) in [
            (&shallow, &feature_id),
            (&importer, &feature_id),
            (&agent, &main_id),
        ] {
            leaf.run_json(&["wait", id]);
            leaf.run_json(&["merge", id]);
            assert_eq!(list_present_files(leaf), ["base"]);
        }
    }
}

#[test]
fn tip_that_is_a_copy_is_the_base_of_a_merge_and_of_a_landing() {
    let (_cluster, agent, _importer) = start_repository("main", true);
    let expected = get_string(&agent.run_json(&["show", "feature"]), "id");
    push_deletion(&agent, "second");
    agent.run_json(&["pull"]);
    assert_eq!(
        agent.run_json(&["merge-base", "main", "feature"])["id"],
        expected
    );
    agent.run_json(&["land"]);
    agent.run_json(&["checkout", "main"]);
    assert_eq!(list_present_files(&agent), ["base", "first"]);
}

#[test]
fn task_that_continues_a_copy_of_reverted_work_is_refused() {
    let (_cluster, agent, importer) = start_repository("other", true);
    agent.run_json(&["land"]);
    agent.run_json(&["revert", "HEAD", "--push"]);
    importer.write_file("fix", "content");
    importer.commit_and_push("Fix the feature");
    let outcome = importer.run(&["land"]);
    assert_eq!(outcome.exit_status, Some(1));
    assert!(
        outcome.stderr.contains("was reverted"),
        "{}",
        outcome.stderr
    );
}

#[test]
fn import_of_a_working_tree_recognizes_its_abridged_commits() {
    let (_cluster, agent, importer) = start_repository("main", true);
    agent.run_json(&["pull"]);
    for (leaf, name) in [(&agent, "task"), (&importer, "landed")] {
        leaf.run_json(&["checkout", "main", "--new-branch", name]);
        leaf.write_file(name, name);
        leaf.commit_and_push(name);
    }
    importer.run_json(&["land"]);
    agent.run_json(&["pull"]);
    agent.run_json(&["merge", "main", "--push"]);
    let log = run_git(&agent.directory, &["log", "--format=raw"], b"");
    assert!(log.contains("\nweir-manifest "), "{log}");
    assert_eq!(agent.run_json(&["git", "import", "."])["imported_count"], 0);
}

#[test]
fn a_scoped_leaf_does_not_compare_every_pair_of_commits_with_one_time() {
    let cluster = Cluster::start(2);
    let import_branch = |agent: &Agent, branch: &str, commit_count| {
        let mut stream = String::new();
        for index in 0..commit_count {
            stream += &format!(
                "commit refs/heads/{branch}\ncommitter A <a> 1 +0000\ndata <<END\n{branch} {index}\nEND\n"
            );
            if index == 0 && branch != "main" {
                stream += "from refs/heads/main^0\n";
            }
            stream += "\n";
        }
        let mut command = agent.build_command(&["git", "import", "-", "--push"]);
        command.run_with_input(stream.as_bytes()).expect_success();
    };
    import_branch(&cluster.clone_agent("agent", &[]), "main", 300);
    let scoped = cluster.clone_agent("scoped", &["--branch", "main", "--depth", "1"]);
    for branch in ["left", "right"] {
        import_branch(&scoped, branch, 8000);
    }
    let start_time = std::time::Instant::now();
    scoped.run_json(&["merge-base", "left", "right"]);
    assert!(start_time.elapsed().as_secs() < 15);
}
