//! Merges and landings after two leaves have stored one git commit as two manifests.

use std::fs;
use std::sync::Arc;

use weir_format::{Record, Reference};
use weir_git::{Bridge, ImportOptions, ImportReport};
use weir_history::{History, StoreSink};
use weir_lib::StoreCatalog;
use weir_store::disk::MemoryDisk;
use weir_store::{StoreOptions, StoreWriter};

use crate::git_directory::{GitUser, land_task, start_task};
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

/// Renames `feature` to `branch` in git, and returns a scoped leaf that is at a copy of its last commit.
fn import_copies(cluster: &Cluster, branch: &str) -> Agent {
    let source = cluster.get_root().join("source");
    run_git(&source, &["branch", "-M", "feature", branch], b"");
    store_concurrent_import(cluster, branch, |bridge, sink| {
        bridge.import_repository(&source, &ImportOptions::default(), sink)
    })
}

/// Gives the hubs the manifests of an import that saw no other commit, as if it had run before they arrived. Returns a
/// scoped leaf that is at their head on `branch`, which has landed if that is `main`.
fn store_concurrent_import(
    cluster: &Cluster,
    branch: &str,
    import: impl FnOnce(Bridge<'_>, &StoreSink) -> weir_git::Result<ImportReport>,
) -> Agent {
    let (writer, _) =
        StoreWriter::open(Arc::new(MemoryDisk::new(0)), StoreOptions::for_leaf()).unwrap();
    let store = writer.store().clone();
    let history = History::new(Arc::new(store.clone()));
    let bridge = Bridge {
        store: &StoreCatalog::new(store.clone()),
        history: &history,
        report_progress: &|_| Ok(()),
    };
    let report = import(bridge, &StoreSink::new(writer)).unwrap();
    let mut references = Vec::new();
    for info in store.list_timeline_after(0, 100).unwrap() {
        references.extend(history.read_manifest(info.id).unwrap().references());
        references.push(Reference::manifest(info.id));
    }
    let read_record = |&reference: &Reference| {
        Record::from_artifact(&store.read_artifact(reference).unwrap().unwrap())
    };
    cluster.push(
        "hub-1",
        &Vec::from_iter(references.iter().map(read_record)),
        true,
    );
    let head = report.branches.iter().find(|head| head.branch == branch);
    let importer = cluster.clone_agent("importer", &["--branch", "main"]);
    importer.run_json(&["checkout", &head.unwrap().id.to_string()]);
    if branch == "main" {
        importer.run_json(&["land"]);
    }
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
    let importer = import_copies(&cluster, branch);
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
        let mut command =
            agent.build_command(&["git", "import", "-", "--allow-missing-done", "--push"]);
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

/// Returns an agent on `feature`, which was imported without a commit of its own and has since gained the files `first`
/// and `second`, and a scoped leaf that has stored copies of those commits on `branch`, one generation lower.
fn start_task_at_empty_branch(branch: &str) -> (Cluster, Agent, Agent) {
    let cluster = Cluster::start(2);
    let agent = import_base(&cluster);
    let source = cluster.get_root().join("source");
    run_git(&source, &["branch", "feature", "main"], b"");
    agent.run_json(&["git", "import", "../source", "--push"]);
    agent.run_json(&["checkout", "feature"]);
    for path in ["first", "second"] {
        agent.write_file(path, path);
        agent.commit_and_push(path);
    }
    agent.run_json(&["git", "export", "../source"]);
    let importer = import_copies(&cluster, branch);
    (cluster, agent, importer)
}

#[test]
fn landing_recognizes_the_copy_of_a_commit_that_continues_an_empty_imported_branch() {
    let (_cluster, agent, _importer) = start_task_at_empty_branch("main");
    push_deletion(&agent, "first");
    agent.run_json(&["land"]);
    agent.run_json(&["checkout", "main"]);
    assert_eq!(list_present_files(&agent), ["base", "second"]);
}

#[test]
fn landing_of_a_copy_recognizes_the_commit_that_continues_an_empty_imported_branch() {
    let (_cluster, agent, importer) = start_task_at_empty_branch("other");
    agent.run_json(&["land"]);
    push_deletion(&importer, "first");
    importer.run_json(&["land"]);
    importer.run_json(&["checkout", "main"]);
    assert_eq!(list_present_files(&importer), ["base", "second"]);
}

#[test]
fn merge_recognizes_the_copy_of_a_commit_that_continues_an_empty_imported_branch() {
    let (_cluster, agent, importer) = start_task_at_empty_branch("main");
    let main_id = push_deletion(&importer, "first");
    let feature_id = push_deletion(&agent, "second");
    for (leaf, id) in [(&importer, &feature_id), (&agent, &main_id)] {
        leaf.run_json(&["wait", id]);
        leaf.run_json(&["merge", id]);
        assert_eq!(list_present_files(leaf), ["base"]);
    }
}

/// Returns an agent whose task has merged the landing of `flawed.txt`, which a later landing has deleted, and a leaf
/// without a daemon that has none of this.
fn start_task_with_abridged_landing() -> (Cluster, Agent, Agent) {
    let cluster = Cluster::start(2);
    let alice = import_base(&cluster);
    let bob = cluster.clone_agent("bob", &[]);
    let importer = cluster.clone_agent("importer", &["--no-daemon"]);
    start_task(&bob, "task");
    bob.write_file("task.txt", "task");
    bob.commit_and_push("Task");
    land_task(&alice, "first", &["first.txt"]);
    land_task(&alice, "flawed", &["flawed.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["merge", "main", "--push"]);
    start_task(&alice, "deletion");
    push_deletion(&alice, "flawed.txt");
    alice.run_json(&["land"]);
    (cluster, bob, importer)
}

#[test]
fn import_of_a_tree_on_a_leaf_that_lacks_its_landing_keeps_a_later_deletion() {
    let (_cluster, _bob, importer) = start_task_with_abridged_landing();
    let report = importer.run_json(&["git", "import", "../bob", "--push"]);
    assert_eq!(report["imported_count"], 0);
    importer.run_json(&["pull"]);
    importer.run_json(&["checkout", "main"]);
    assert!(!importer.directory.join("flawed.txt").exists());
}

#[test]
fn import_refuses_an_abridged_commit_that_was_amended() {
    let (_cluster, bob, _importer) = start_task_with_abridged_landing();
    bob.run_git("switch main");
    bob.run_git("commit --amend -m Amended");
    bob.try_json(&["git", "import", "."])
        .expect_error(1, "invalid_input");
}

#[test]
fn another_repository_imports_abridged_commits_if_they_are_allowed() {
    let (_cluster, bob, _importer) = start_task_with_abridged_landing();
    let other_cluster = Cluster::start(2);
    let agent = other_cluster.clone_agent("agent", &[]);
    let source = bob.directory.to_str().unwrap();
    agent.run_json(&[
        "git",
        "import",
        source,
        "--allow-abridged-commits",
        "--push",
    ]);
    agent.run_json(&["checkout", "task"]);
    assert_eq!(agent.read_file("task.txt"), "task");
}

#[test]
fn commits_with_one_time_message_and_tree_but_other_parents_are_no_copies() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    for (branch, parent, path, text) in [
        ("main", None, "flag", "0"),
        ("task", Some("main"), "flag", "2"),
        ("main", Some("main"), "flag", "1"),
        ("main", Some("main"), "flag", "0"),
        ("task", Some("task"), "flag", "1"),
        ("task", Some("task"), "work", "1"),
    ] {
        let commands = format!("M 644 inline {path}\ndata 1\n{text}\n");
        crate::submodules::import_commit(&agent, branch, parent, &commands);
    }
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    assert_eq!(agent.run_json(&["cat", "main", "flag"])["content"], "1");
}

#[test]
fn commits_of_one_generation_whose_parents_have_other_times_are_no_copies() {
    assert_eq!(land_similar_commits(11), "1");
}

#[test]
fn commits_whose_different_parents_have_one_time_are_no_copies() {
    assert_eq!(land_similar_commits(12), "1");
}

#[test]
fn long_histories_that_differ_only_at_the_start_are_no_copies() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let format_commit = |branch: &str, seconds: u32, parent: &str, flag: u32| {
        format!(
            "commit refs/heads/{branch}\ncommitter A <a> {seconds} +0000\ndata 0\n{parent}\
             M 644 inline flag\ndata 1\n{flag}\n"
        )
    };
    // Both branches start at one commit, which a scoped leaf can take for its horizon.
    let mut stream = format_commit("main", 1, "", 0) + &format_commit("main", 2, "", 0);
    for (branch, parent, flag) in [("task", "from refs/heads/main\n", 2), ("main", "", 3)] {
        stream += &format_commit(branch, 3, parent, flag);
        stream.extend((4..200).map(|seconds| format_commit(branch, seconds, "", 1)));
    }
    stream += &format_commit("main", 200, "", 0);
    std::fs::write(cluster.get_root().join("stream"), stream).unwrap();
    agent.run_json(&[
        "git",
        "import",
        "../stream",
        "--allow-missing-done",
        "--push",
    ]);
    let expected = get_string(&agent.run_json(&["show", "main~198"]), "id");
    let options = ["--branch", "main", "--branch", "task", "--depth", "199"];
    for leaf in [&agent, &cluster.clone_agent("scoped", &options)] {
        let base = leaf.run_json(&["merge-base", "main", "task"]);
        assert_eq!(base["id"], expected);
    }
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    assert_eq!(agent.run_json(&["cat", "main", "flag"])["content"], "1");
}

#[test]
fn merges_from_a_stream_are_copies() {
    let cluster = Cluster::start(2);
    let agent = import_base(&cluster);
    let source = cluster.get_root().join("source");
    run_git(&source, &["clone", "--bare", ".", "../base"], b"");
    agent.run_json(&["checkout", "main", "--new-branch", "side"]);
    agent.write_file("first", "first");
    agent.commit_and_push("First");
    agent.run_json(&["checkout", "main", "--new-branch", "feature"]);
    agent.write_file("second", "second");
    agent.commit_and_push("Second");
    agent.run_json(&["merge", "side", "--push"]);
    agent.run_json(&["git", "export", "../source", "--branch", "feature"]);
    run_git(&source, &["branch", "-M", "feature", "main"], b"");
    let stream = run_git(&source, &["fast-export", "main"], b"") + "\ndone\n";
    store_concurrent_import(&cluster, "main", |bridge, sink| {
        let base = bridge.import_repository(
            &cluster.get_root().join("base"),
            &ImportOptions::default(),
            sink,
        );
        base.and(bridge.import_stream(&mut stream.as_bytes(), &ImportOptions::default(), sink))
    });
    push_deletion(&agent, "first");
    agent.run_json(&["pull"]);
    let base = agent.run_json(&["merge-base", "main", "feature"]);
    assert_eq!(base["id"], agent.run_json(&["show", "feature~1"])["id"]);
    agent.run_json(&["land"]);
    agent.run_json(&["checkout", "main"]);
    assert_eq!(list_present_files(&agent), ["base", "second"]);
}

/// Lands a task with a commit that equals one of `main` but for its parent. Returns the resulting file `flag`.
fn land_similar_commits(main_parent_seconds: u32) -> String {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let commits = [
        ("main", 10, "", "flag", 0),
        ("task", 12, "from refs/heads/main\n", "flag", 2),
        ("task", 13, "", "flag", 1),
        ("task", 15, "", "work", 1),
        ("main", main_parent_seconds, "", "flag", 3),
        ("main", 13, "", "flag", 1),
        ("main", 14, "", "flag", 0),
    ]
    .map(|(branch, seconds, parent, path, content)| {
        format!(
            "commit refs/heads/{branch}\ncommitter A <a> {seconds} +0000\ndata 0\n{parent}\
             M 644 inline {path}\ndata 1\n{content}\n"
        )
    });
    std::fs::write(cluster.get_root().join("stream"), commits.concat()).unwrap();
    agent.run_json(&[
        "git",
        "import",
        "../stream",
        "--allow-missing-done",
        "--push",
    ]);
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    get_string(&agent.run_json(&["cat", "main", "flag"]), "content")
}
