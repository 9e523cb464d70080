//! Histories that were imported from a repository of SHA-256.

use std::time::{Duration, Instant};

use weir_history::convert_submodule_id;

use super::copies::push_deletion;
use crate::git_directory::{GitUser, land_task, start_task};
use crate::support::{Agent, Cluster, CommandExt, Outcome, Signal, get_string, run_git};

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

/// Imports a child of the source's `main` on `branch`, which sets `lib` to commit 2.
fn import_upgrade(cluster: &Cluster, agent: &Agent, branch: &str) {
    let stream = format!(
        "commit refs/heads/{branch}\ncommitter A <a> 3 +0000\ndata 0\nfrom refs/heads/main^0\n\
         M 160000 {:064} lib\nM 644 inline caller\ndata 0\n",
        2
    );
    run_git(
        &cluster.get_root().join("source"),
        &["fast-import"],
        stream.as_bytes(),
    );
    agent.run_json(&["git", "import", "../source", "--push"]);
}

fn read_main_submodule(cluster: &Cluster, agent: &Agent) -> usize {
    agent.run_json(&["git", "export", "../exported"]);
    let id = run_git(
        &cluster.get_root().join("exported"),
        &["rev-parse", "main:lib"],
        b"",
    );
    id.trim().parse().unwrap()
}

/// Returns an agent on `task`, which upgrades `lib`, after `git rebase` onto a newer `main`.
fn rebase_upgrade() -> (Cluster, Agent) {
    let (cluster, agent) = import_repository();
    import_upgrade(&cluster, &agent, "task");
    land_task(&agent, "other", &["other"]);
    agent.run_git("branch newest");
    agent.run_json(&["checkout", "task"]);
    agent.run_git("rebase newest");
    (cluster, agent)
}

#[test]
fn rebased_task_keeps_its_upgrade() {
    let (cluster, agent) = rebase_upgrade();
    agent
        .try_json(&["commit", "-m", "Rebased"])
        .expect_error(1, "invalid_state");
    agent.run_json(&["commit", "-m", "Rebased", "--allow", "lib"]);
    agent.run_json(&["land"]);
    assert_eq!(read_main_submodule(&cluster, &agent), 2);
}

#[test]
fn imported_rebase_keeps_its_upgrade() {
    let (cluster, agent) = rebase_upgrade();
    agent.run_git("branch --move rebased");
    let scoped = cluster.clone_agent("scoped", &["--branch", "main"]);
    scoped
        .try_json(&["git", "import", "../agent"])
        .expect_error(1, "invalid_input");
    let importer = cluster.clone_agent("importer", &[]);
    importer.run_json(&["git", "import", "../agent", "--push"]);
    importer.run_json(&["checkout", "rebased"]);
    importer.run_json(&["land"]);
    assert_eq!(read_main_submodule(&cluster, &importer), 2);
}

/// Returns an agent on `task`, whose git branch `newest` is a `main` that has upgraded `lib` since the task started.
fn start_task_before_upgrade() -> (Cluster, Agent) {
    let (cluster, importer) = import_repository();
    let agent = cluster.clone_agent("merger", &["--no-daemon"]);
    start_task(&agent, "task");
    agent.write_file("work", "");
    agent.commit_and_push("Work");
    import_upgrade(&cluster, &importer, "main");
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
    agent.run_git("branch newest");
    agent.run_json(&["checkout", "task"]);
    (cluster, agent)
}

#[test]
fn imported_private_merge_has_the_submodule_that_git_chose() {
    for (options, expected) in [("--no-ff", 2), ("--strategy=ours", 1)] {
        let (cluster, agent) = start_task_before_upgrade();
        agent.write_file("private", "");
        agent.run_git("add private");
        agent.run_git("commit -m Private");
        agent.run_git(&format!("merge --no-edit {options} newest"));
        agent.run_json(&["git", "import", ".", "--allow-divergence", "--push"]);
        let lander = cluster.clone_agent("lander", &[]);
        lander.run_json(&["checkout", "task"]);
        lander.run_json(&["land"]);
        assert_eq!(read_main_submodule(&cluster, &lander), expected);
    }
}

#[test]
fn git_merge_takes_an_upgrade() {
    let (cluster, agent) = start_task_before_upgrade();
    agent.run_git("merge --no-edit newest");
    agent.run_git("add --all");
    agent.run_json(&["commit", "-m", "Merge"]);
    agent.run_json(&["land"]);
    assert_eq!(read_main_submodule(&cluster, &agent), 2);
}

#[test]
fn git_merge_leaves_an_upgrade_out() {
    let (cluster, agent) = start_task_before_upgrade();
    agent.run_git("merge --no-edit --strategy=ours newest");
    agent
        .try_json(&["commit", "-m", "Merge"])
        .expect_error(1, "invalid_state");
    agent.run_json(&["commit", "-m", "Merge", "--allow", "lib"]);
    agent.run_json(&["land"]);
    assert_eq!(read_main_submodule(&cluster, &agent), 1);
}

#[test]
fn alias_from_another_tree_is_not_committed() {
    let (cluster, _agent) = rebase_upgrade();
    let other = cluster.clone_agent("other", &[]);
    other.run_git("fetch ../agent task");
    other.run_git("cherry-pick FETCH_HEAD");
    let outcome = other.try_json(&["commit", "-m", "Picked", "--allow", "lib"]);
    outcome.expect_error(1, "invalid_state");
    let hint = get_string(&outcome.parse_json()["error"], "hint");
    assert!(hint.contains("git has only an alias"), "{hint}");
}

/// Imports a chain of commits on `branch`, each of which sets `lib` to one of `git_ids`.
fn import_submodule_ids(
    agent: &Agent,
    branch: &str,
    git_ids: &[&str],
    options: &[&str],
) -> Outcome {
    let commits = git_ids.iter().enumerate().map(|(index, git_id)| {
        format!(
            "commit refs/heads/{branch}\ncommitter {branch} <a> {index} +0000\ndata 0\nM 160000 {git_id} lib\n\n"
        )
    });
    let mut command = agent.build_command(&[
        "--json",
        "git",
        "import",
        "-",
        "--allow-missing-done",
        "--push",
    ]);
    command
        .args(options)
        .run_with_input(String::from_iter(commits).as_bytes())
}

#[test]
fn import_resolves_the_alias_of_an_earlier_commit_of_either_hash_function() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    for (id_length, alias_length) in [(40, 64), (64, 40)] {
        let [old_id, new_id] = ["1", "2"].map(|digit| digit.repeat(id_length));
        let [source, branch] = ["source", "task"].map(|name| format!("{name}-{id_length}"));
        import_submodule_ids(&agent, &source, &[&old_id, &new_id], &[]).expect_json();
        let alias = convert_submodule_id(&old_id, alias_length);
        import_submodule_ids(&agent, &branch, &[&alias], &[]).expect_json();
        let stream = agent
            .run(&["git", "export", "--branch", &branch])
            .expect_success();
        assert!(
            stream.contains(&format!("M 160000 {old_id} lib\n")),
            "{stream}"
        );
    }
}

#[test]
fn import_resolves_the_alias_in_a_commit_of_a_closed_branch() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let git_id = "1".repeat(64);
    import_submodule_ids(&agent, "task", &[&git_id], &[]).expect_json();
    agent.run_json(&["close", "task"]);
    let alias = convert_submodule_id(&git_id, 40);
    let report = import_submodule_ids(&agent, "task", &[&alias], &[]).expect_json();
    assert_eq!(report["imported_count"], 0);
}

#[test]
fn unknown_alias_is_imported_if_it_is_allowed_or_inherited() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let alias = convert_submodule_id(&"1".repeat(64), 40);
    import_submodule_ids(&agent, "task", &[&alias], &[]).expect_error(1, "invalid_input");
    import_submodule_ids(&agent, "task", &[&alias], &["--allow-abridged-commits"]).expect_json();
    let report = import_submodule_ids(&agent, "task", &[&alias, &alias], &[]).expect_json();
    assert_eq!(report["imported_count"], 1);
}

#[test]
fn truncated_id_of_a_submodule_is_not_committed() {
    for path in ["lib", "added"] {
        let (_cluster, agent) = import_repository();
        start_task(&agent, "task");
        if path == "added" {
            agent.run_git("init --object-format=sha256 added");
            agent.write_file(".gitmodules", "[submodule \"added\"]\npath = added\n");
        }
        agent.run_git(&format!(
            "update-index --add --cacheinfo 160000,{:040},{path}",
            2
        ));
        let outcome = agent.try_json(&["commit", "-m", "Upgrade", "--allow", path]);
        let message = outcome.parse_json()["error"]["message"].to_string();
        assert!(
            message.contains("only a part of the SHA-256 id"),
            "{path}: {message}"
        );
    }
}

#[test]
fn side_branch_leaves_the_git_ids_of_a_main_that_began_in_weir() {
    check_git_id_of_main_after_import(true, "vendor", false);
}

#[test]
fn side_branches_of_both_hash_functions_leave_the_git_ids_of_main() {
    check_git_id_of_main_after_import(true, "vendor", true);
}

#[test]
fn imported_fork_leaves_the_git_ids_of_main() {
    check_git_id_of_main_after_import(true, "main", false);
}

#[test]
fn side_branch_from_a_leaf_without_main_leaves_its_git_ids() {
    check_git_id_of_main_after_import(false, "vendor", false);
}

fn check_git_id_of_main_after_import(has_importer_main: bool, branch: &str, has_sha1_branch: bool) {
    let cluster = Cluster::start(2);
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare", "--object-format=sha256"], b"");
    let stream = format!(
        "commit refs/heads/{branch}\ncommitter A <a> 1 +0000\ndata 0\nM 160000 {:064} lib\n",
        1
    );
    run_git(&source, &["fast-import"], stream.as_bytes());
    let importer = cluster.clone_agent("importer", &["--no-daemon"]);
    if !has_importer_main {
        importer.run_json(&["git", "import", "../source"]);
    }
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "");
    agent.commit_and_push("Start");
    let export_main = |name: &str| {
        agent.run_json(&["git", "export", &format!("../{name}")]);
        run_git(&cluster.get_root().join(name), &["rev-parse", "main"], b"")
    };
    if has_sha1_branch {
        let source = cluster.get_root().join("sha1");
        run_git(&source, &["init", "--bare", "--object-format=sha1"], b"");
        // Its id sorts after that of the SHA-256 root.
        let stream = b"commit refs/heads/pages\ncommitter A <a> 1 +0000\ndata 0\n";
        run_git(&source, &["fast-import"], stream);
        importer.run_json(&["git", "import", "../sha1", "--push"]);
    }
    let expected = export_main("before");
    assert_eq!(expected.trim().len(), 40, "main began in weir");
    importer.run_json(&["pull"]);
    importer.run_json(&["git", "import", "../source"]);
    importer.run_json(&["push"]);
    agent.run_json(&["pull"]);
    assert_eq!(
        export_main("after"),
        expected,
        "a SHA-256 side branch changes the git ids of main"
    );
}

#[test]
fn handoff_does_not_wait_for_a_paused_hub_to_resolve_the_id() {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("base", "");
    agent.commit_and_push("Base");
    let scoped = cluster.clone_agent("scoped", &["--branch", "main", "--depth", "1"]);
    // An import has the same id in every cluster, so the id is known before any daemon can push it.
    let stream = "commit refs/heads/task\ncommitter A <a> 1 +0000\ndata 0\n";
    let stream_path = cluster.get_root().join("stream");
    std::fs::write(&stream_path, stream).unwrap();
    let import_arguments = [
        "git",
        "import",
        stream_path.to_str().unwrap(),
        "--allow-missing-done",
        "--push",
    ];
    let other_cluster = Cluster::start(2);
    let other = other_cluster.clone_agent("other", &[]);
    other.run_json(&import_arguments);
    let id = get_string(&other.run_json(&["show", "task"]), "id");
    scoped.run_json(&["pull"]);
    let hub = get_string(&scoped.run_json(&["status"])["connection"], "hub");
    cluster.signal_hub(&hub, Signal::STOP);
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| scoped.run_json(&["checkout", &id, "--timeout", "180"]));
        std::thread::sleep(Duration::from_millis(1500));
        agent.run_json(&import_arguments);
    });
    cluster.signal_hub(&hub, Signal::CONT);
    // A blocking question to the paused hub takes a third of the timeout.
    assert!(start_time.elapsed() < Duration::from_secs(55));
}
