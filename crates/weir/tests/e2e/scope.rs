//! Leaves that hold part of the repository.

use serde_json::json;

use crate::http::{Api, build_manifest};
use crate::support::proxy::Network;
use crate::support::{
    Agent, Cluster, CommandExt, build_command, collect_field, get_string, wait_until,
};

fn count_manifests(agent: &Agent) -> usize {
    agent.run_json(&["log", "--all"])["manifests"]
        .as_array()
        .unwrap()
        .len()
}

/// Forks `left` and `right`, and returns their tips. Each side edits its own line of `shared`, so only the
/// true ancestor gives a clean merge with both edits.
fn build_fork(author: &Agent, commit_count: usize) -> [String; 2] {
    let format_shared = |first: &str, last: &str| format!("{first}\n2\n3\n4\n5\n6\n7\n{last}\n");
    author.write_file("shared", format_shared("first", "last"));
    let root_id = author.commit_and_push("Root");
    [("left", "left", "last"), ("right", "first", "right")].map(|(branch, first, last)| {
        author.run_json(&["checkout", &root_id, "--new-branch", branch]);
        author.write_file("shared", format_shared(first, last));
        for index in 1..commit_count {
            author.write_file(branch, index.to_string());
            author.run_json(&["commit", "-m", "Step"]);
        }
        author.write_file(branch, "tip");
        author.commit_and_push("Tip")
    })
}

#[test]
fn branch_that_landed_twice_means_its_last_commit_on_a_leaf_that_lacks_those_between() {
    check_name_after_landings(&[(1, "2027-01-08T09:32:00Z"), (28, "2027-01-08T09:31:00Z")]);
}

#[test]
fn branch_that_landed_three_times_does_not_mean_its_second_commit() {
    check_name_after_landings(&[
        (1, "2027-01-08T09:33:00Z"),
        (1, "2027-01-08T09:31:00Z"),
        (28, "2027-01-08T09:32:00Z"),
    ]);
}

/// Lands a task after each of `parts`, which are a number of commits and their time, and resolves it on a shallow leaf.
fn check_name_after_landings(parts: &[(usize, &str)]) {
    let cluster = Cluster::start(2);
    let apis = ["hub-1", "hub-2"].map(|hub| Api::connect(&cluster, hub));
    let mut head = apis[0].push_manifest(&build_manifest(&[], "Root", json!([])));
    let agent = cluster.clone_agent("scoped", &["--branch", "main", "--depth", "1"]);
    for &(commit_count, time) in parts {
        for index in 0..commit_count {
            let entries =
                json!([{"path": "work", "mode": "file", "text": format!("{time} {index}")}]);
            let mut manifest = build_manifest(&[&head], "Step", entries);
            manifest["branch"] = "task".into();
            manifest["baseline"] = "auto".into();
            manifest["time"] = time.into();
            head = apis[0].push_manifest(&manifest);
        }
        let landing = json!({"source": head, "branch": "main"});
        apis[0].post_json("/v1/landings", &landing).expect_json();
        for api in &apis {
            wait_until("the task is closed", || {
                let revision = api.get("/v1/revision?name=task").parse_json();
                revision["id"] == head
                    && api.list_records("/v1/leaves?branch=task&open=true", "leaves") == json!([])
            });
        }
        assert_eq!(agent.run_json(&["show", "task"])["id"], head);
    }
}

#[test]
fn shallow_leaf_fetches_the_merge_base_or_says_that_history_is_missing() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let [left_id, right_id] = build_fork(&author, 500);
    let [online, offline] = ["online", "offline"].map(|name| {
        // A `.git` would fetch the checked-out branch's history.
        let agent = cluster.clone_agent(name, &["--depth", "1", "--no-git"]);
        agent.run_json(&["checkout", &left_id]);
        agent.run_json(&["wait", &right_id]);
        assert!(
            count_manifests(&agent) < 200,
            "the leaf holds the heads and their baselines"
        );
        agent
    });

    let merge_id = get_string(&online.run_json(&["merge", &right_id]), "id");
    assert_eq!(
        online.read_file("shared"),
        "left\n2\n3\n4\n5\n6\n7\nright\n"
    );
    author.run_json(&["checkout", &right_id, "--new-branch", "left"]);
    assert_eq!(
        author.run_json(&["merge", &left_id])["id"],
        merge_id.as_str(),
        "a full leaf merges alike"
    );

    offline.run_json(&["daemon", "stop"]);
    cluster.stop();
    let error = offline
        .try_json(&["merge", &right_id, "--timeout", "1"])
        .expect_error(4, "unavailable");
    assert!(
        get_string(&error, "message").contains("history is missing"),
        "{error}"
    );
    assert_eq!(
        offline.read_file("shared"),
        "left\n2\n3\n4\n5\n6\n7\nlast\n"
    );
    cluster.restart();
    assert_eq!(
        offline.run_json(&["merge", &right_id])["id"],
        merge_id.as_str()
    );
}

#[test]
fn scope_is_widened_by_branch_by_depth_and_by_waiting() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let [left_id, right_id] = build_fork(&author, 3);
    let list_branches =
        |agent: &Agent| collect_field(&agent.run_json(&["leaves"])["leaves"], "branch");

    let agent = cluster.clone_agent("agent", &["--branch", "left", "--depth", "1"]);
    assert_eq!(
        agent.run_json(&["status"])["id"],
        left_id.as_str(),
        "the only branch is checked out"
    );
    assert!(!list_branches(&agent).contains(&"right".to_owned()));
    agent.run_json(&["scope", "widen", "--branch", "r*"]);
    assert!(list_branches(&agent).contains(&"right".to_owned()));
    agent.run_json(&["scope", "widen", "--depth", "100"]);
    assert_eq!(count_manifests(&agent), 7);

    let pinned = cluster.clone_agent("pinned", &["--rev", &left_id]);
    assert_eq!(pinned.read_file("left"), "tip");
    pinned.run_json(&["checkout", &right_id]);
    assert_eq!(pinned.read_file("right"), "tip");
    pinned.run_json(&["verify"]);
}

#[test]
fn shallow_clone_has_exactly_the_files_of_its_manifest_while_the_branch_moves() {
    const FILE_COUNT: usize = 3000;
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let get_path = |index: usize| format!("{}/{index}", index % 30);
    (0..FILE_COUNT)
        .for_each(|index| author.write_file(get_path(index), index.to_string().repeat(500)));
    let first_id = author.commit_and_push("Add the files");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for index in 0..60 {
                author.write_file(format!("added/{index}"), "new");
                author.commit_and_push("Add a file");
            }
        });
        for (name, options) in [
            ("head", ["--depth", "1"]),
            ("deep", ["--depth", "3"]),
            ("old", ["--rev", &first_id]),
        ] {
            let agent = cluster.clone_agent(name, &options);
            // The stop syncs the new files, which takes as long as other processes keep the disk busy.
            agent.run_json(&["daemon", "stop", "--timeout", "600"]);
            // With its stat cache deleted, the tree compares every file's content with the manifest.
            std::fs::remove_file(agent.directory.join(".weir/worktree/index")).unwrap();
            let status = agent.run_json(&["status"]);
            assert_eq!(status["changes"], serde_json::json!([]), "{name}");
            assert!(name != "old" || status["id"] == first_id.as_str());
            assert_eq!(
                agent.read_file(get_path(FILE_COUNT - 1)),
                "2999".repeat(500)
            );
            assert!(!agent.directory.join(".weir/worktree/staging").exists());
        }
    });
}

#[test]
fn merge_is_retryable_while_the_hub_lacks_the_merge_base() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    network.isolate_hub("hub-3");
    let author = cluster.clone_agent("author", &["--hub", "hub-1"]);
    let [left_id, right_id] = build_fork(&author, 500);
    let agent = cluster.clone_agent("agent", &["--hub", "hub-1", "--depth", "1", "--no-daemon"]);
    agent.run_json(&["checkout", &left_id]);

    let config_path = agent
        .directory
        .join(".weir")
        .join(weir_node::LEAF_CONFIG_FILE);
    let mut config = weir_node::ClientConfig::load(&config_path).unwrap();
    config.preferred_hub = Some("hub-3".to_owned());
    config.save(&config_path).unwrap();
    ["hub-1", "hub-2"]
        .into_iter()
        .for_each(|name| cluster.kill_hub(name));
    let error = agent
        .try_json(&["merge", &right_id])
        .expect_error(4, "unknown_id");
    assert!(
        get_string(&error, "message").contains("history is missing"),
        "{error}"
    );
    assert_eq!(agent.read_file("shared"), "left\n2\n3\n4\n5\n6\n7\nlast\n");

    network.heal();
    cluster.restart();
    wait_until("the merge succeeds", || {
        let outcome = agent.try_json(&["merge", &right_id]);
        assert!(matches!(outcome.exit_status, Some(0 | 4)), "{outcome:?}");
        outcome.exit_status == Some(0)
    });
    assert_eq!(agent.read_file("shared"), "left\n2\n3\n4\n5\n6\n7\nright\n");
}

#[test]
fn land_merges_the_tip_of_a_target_outside_the_scope() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    author.write_file("root", "content");
    let root_id = author.commit_and_push("Root");
    author.run_json(&["checkout", "--new-branch", "topic"]);
    author.write_file("topic", "content");
    author.commit_and_push("Start a topic");
    // Each leaf shows no head of `main`, an outdated one, or only its own.
    for (name, options, branch) in [
        ("none", ["--branch", "topic"], "topic"),
        ("outdated", ["--rev", &root_id], "fix"),
        ("own", ["--branch", "topic"], "main"),
    ] {
        let agent = cluster.clone_agent(name, &options);
        author.run_json(&["checkout", "main"]);
        author.write_file("latest", name);
        author.commit_and_push("Advance main");
        if branch == "main" {
            agent.run_json(&["checkout", &root_id]);
        }
        agent.write_file(name, "content");
        agent.run_json(&["commit", "-m", "Add a file", "--branch", branch]);
        let id = get_string(&agent.run_json(&["land"]), "id");
        assert!(
            agent.directory.join("latest").exists(),
            "the leaf {name:?} did not merge the head of main"
        );
        assert_eq!(agent.read_file("latest"), name);
        author.run_json(&["pull"]);
        assert_eq!(
            collect_field(
                &author.run_json(&["leaves", "--branch", "main"])["leaves"],
                "id"
            ),
            [id]
        );
    }
}

#[test]
fn close_without_a_daemon_fetches_heads_outside_the_scope() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let [left_id, _] = build_fork(&author, 1);
    let agent = cluster.clone_agent("agent", &["--branch", "main", "--no-daemon"]);
    agent.run_json(&["close", &left_id]);

    // The head that the leaf holds is outdated.
    agent.run_json(&["checkout", "right"]);
    agent.run_json(&["checkout", "main"]);
    author.write_file("right", "newer");
    author.commit_and_push("Newer");
    agent.run_json(&["close", "right"]);
    agent.run_json(&["push"]);
    author.run_json(&["pull"]);
    let heads = author.run_json(&["heads", "--open"]);
    assert_eq!(collect_field(&heads["leaves"], "branch"), ["main"]);

    cluster.stop();
    agent.write_file("own", "own");
    agent.run_json(&["commit", "-m", "Own", "--branch", "own"]);
    agent.run_json(&["close", "own"]);
}

#[test]
fn revoked_token_fails_a_lookup_finally_and_leaves_local_work_possible() {
    let cluster = Cluster::start(2);
    build_fork(&cluster.clone_with_token("author", &[]), 1);
    let agent = Agent::new(cluster.get_root().join("agent"), "agent");
    build_command(["clone", "--branch", "main"])
        .arg(cluster.get_directory().join("author.toml"))
        .arg(&agent.directory)
        .run()
        .expect_success();
    let outcome = cluster.run_admin_command(&["token", "revoke", "author"]);
    outcome.expect_success();
    wait_until("the hubs refuse the token", || {
        agent.run(&["pull"]).exit_status == Some(1)
    });
    for branch in ["with-daemon", "without-daemon"] {
        for arguments in [["checkout", "left"], ["merge", "left"], ["tag", "v1"]] {
            let outcome = agent.try_json(&arguments);
            outcome.expect_error(1, "unauthenticated");
        }
        agent.run_json(&["checkout", "main", "--new-branch", branch]);
        agent.write_file("own", branch);
        agent.run_json(&["commit", "-m", "Own"]);
        agent.run_json(&["checkout", branch]);
        agent.run_json(&["close", branch]);
        agent.run_json(&["checkout", "main"]);
        agent.run_json(&["daemon", "stop"]);
    }
}
