//! A leaf accounts for every write that it holds, whichever token has made it.

use serde_json::{Value, json};

use super::support::{Host, Sandbox};
use crate::reclone::restored_hubs::{create_backup, restore_hubs};
use crate::support::{CommandExt, collect_field, get_string, is_process_running, wait_until};

const SCOPE: [&str; 2] = ["--branch=main", "--depth=1"];

fn count_unacknowledged_writes(host: &Host) -> Value {
    host.leaf.run_json(&["status"])["unacknowledged_count"].clone()
}

/// Pushes a commit of the file `branch` as the start of that branch, and returns its id.
fn push_task(sandbox: &Sandbox, branch: &str) -> String {
    sandbox.commit_file(branch, "task", &format!("--branch {branch} --push"))
}

/// Runs `push` in the leaf, which must fail and name exactly `ids`.
#[track_caller]
fn expect_unpushed(host: &Host, ids: &[&String]) -> Value {
    let error = (host.leaf.try_json(&["push"])).expect_error(1, "invalid_state");
    let mut ids = ids.to_vec();
    ids.sort();
    assert_eq!(error["unpushed"], json!(ids), "{error}");
    error
}

/// Returns whether a hub shows the manifest `id`.
fn is_on_hub(host: &Host, id: &str) -> bool {
    let arguments = ["--timeout=1", "log", id, "--hub=hub-1", "--limit=1"];
    host.remote.try_json(&arguments).exit_status == Some(0)
}

/// Gives the leaf the write token `writer`.
fn set_write_token(host: &Host) {
    let token = std::fs::read_to_string(host.create_token("writer", &[])).unwrap();
    host.leaf.run_json(&["daemon", "stop"]);
    let config = host.leaf.read_file(".weir/config.toml");
    host.leaf.write_file(
        ".weir/config.toml",
        format!("token = {:?}\n{config}", token.trim()),
    );
    host.leaf.run_json(&["daemon", "start"]);
}

/// Lets a tree push two commits, removes it, and restores the hubs from before them. Returns their ids.
fn lose_removed_tree_commits(host: &Host, has_descendant: bool) -> Vec<String> {
    let sandbox = host.add_sandbox("removed");
    create_backup(&host.cluster);
    let mut ids = vec![push_task(&sandbox, "task")];
    ids.push(sandbox.commit_file("second", "2", "--push"));
    host.remove_sandbox(&sandbox, &[]).expect_success();
    if has_descendant {
        host.remote.run_json(&["checkout", &ids[1]]);
        host.remote.write_file("descendant", "3");
        ids.push(host.remote.commit_and_push("Descendant"));
        host.leaf.run_json(&["wait", &ids[2]]);
    }
    host.remote.run_json(&["daemon", "stop"]);
    host.leaf.run_json(&["daemon", "stop"]);
    restore_hubs(&host.cluster);
    ids
}

#[test]
fn the_reclone_of_a_full_leaf_keeps_lost_sandbox_commits_and_does_not_push_them() {
    for has_write_token in [true, false] {
        let Some(host) = Host::start() else { return };
        if has_write_token {
            set_write_token(&host);
        }
        let token_path = host.create_token("host", &[]);
        let ids = lose_removed_tree_commits(&host, true);
        // Without a daemon, the hubs fetch nothing from the leaf by themselves.
        for _ in 0..2 {
            host.leaf.run_json(&["reclone"]);
        }
        assert!(!is_on_hub(&host, &ids[0]));
        let outcome = host.leaf.run(&["cat", &ids[2], "task"]);
        assert_eq!(outcome.expect_success(), "task\n");
        expect_unpushed(&host, &[&ids[0], &ids[1]]);
        host.leaf.run_json(&["push", "--token-file", &token_path]);
        // `host.remote` remembers the pusher from before the restore.
        let log = (host.remote).run_json(&["log", &ids[1], "--hub=hub-1", "--limit=1"]);
        assert!(log.to_string().contains(r#""pushed_by":"host""#), "{log}");
    }
}

#[test]
fn a_full_leaf_discards_the_lost_commits_of_a_removed_tree() {
    for has_write_token in [false, true] {
        let Some(host) = Host::start() else { return };
        if has_write_token {
            set_write_token(&host);
        }
        let ids = lose_removed_tree_commits(&host, false);
        expect_unpushed(&host, &[&ids[0], &ids[1]]);
        host.leaf.run_json(&["reclone", "--discard-removed"]);
        host.leaf.run_json(&["push"]);
        assert!(!is_on_hub(&host, &ids[0]));
        let outcome = host.leaf.try_json(&["--timeout=0.3", "wait", &ids[0]]);
        outcome.expect_error(4, "timeout");
    }
}

#[test]
fn an_acknowledged_close_stays_in_effect_after_a_kill_and_a_revocation() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let [author, other] = ["author", "other"].map(|name| host.add_sandbox(name));
    let id = push_task(&author, "task");
    author.run_json("close task --push");
    // The acknowledgement becomes durable only with the next periodic flush.
    host.leaf.kill_daemon();
    host.revoke_token("author");
    host.leaf.run_json(&["daemon", "start"]);
    other.run_json("pull");
    wait_until("the head is closed", || {
        let heads = other.run_json("heads --open --branch task");
        !heads.to_string().contains(&id)
    });
}

#[test]
fn the_push_and_status_of_a_leaf_cover_its_sandboxes_and_those_of_a_sandbox_do_not() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let [author, other] = ["author", "other"].map(|name| host.add_sandbox(name));
    host.cluster.stop();
    let id = author.commit_file("file", "1", "--branch task");
    assert_eq!(count_unacknowledged_writes(&host), 1);
    assert_eq!(other.run_json("status")["unacknowledged_count"], 0);
    let error = (host.leaf.try_json(&["--timeout=0.5", "push"])).expect_error(4, "outcome_unknown");
    assert_eq!(error["unpushed"], json!([id]));
    other.run_json("push");

    host.cluster.restart();
    host.leaf.run_json(&["push"]);
    assert!(is_on_hub(&host, &id));
    // A refused token whose commits the hubs have fails nothing.
    host.revoke_token("author");
    host.leaf.run_json(&["daemon", "stop"]);
    host.leaf.run_json(&["daemon", "start"]);
    host.leaf.run_json(&["push"]);
}

#[test]
fn the_refused_commits_of_removed_trees_are_named_and_can_be_sent_or_discarded() {
    for clone_options in [&[][..], &SCOPE] {
        let Some(host) = Host::start_with(clone_options) else {
            return;
        };
        let [saved_id, discarded_id] = ["saved", "discarded"].map(|name| {
            let sandbox = host.add_sandbox_with(name, &["--read-only"], None);
            let id = sandbox.commit_file("file", name, &format!("--branch {name}"));
            host.remove_sandbox(&sandbox, &["--force"]).expect_success();
            id
        });
        let live = host.add_sandbox_with("live", &["--read-only"], None);
        let live_id = live.commit_file("file", "live", "--branch live");
        host.leaf.run_json(&["reclone"]);
        assert_eq!(count_unacknowledged_writes(&host), 3);
        let error = expect_unpushed(&host, &[&saved_id, &discarded_id, &live_id]);
        let hint = get_string(&error, "hint");
        assert!(
            hint.contains("set-token") && hint.contains("--discard-removed"),
            "{hint}"
        );
        // The name of a branch that no hub has is free.
        let other = host.add_sandbox("other");
        other.run_json("checkout main --new-branch discarded");
        let outcome = other.try_json("push --token-file /dev/null");
        outcome.expect_error(1, "forbidden");

        let token_path = host.create_token("host", &[]);
        let outcome = (host.leaf).try_json(&["push", "--token-file", &token_path, &saved_id[..12]]);
        assert_eq!(
            outcome.expect_error(1, "invalid_state")["unpushed"]
                .as_array()
                .unwrap()
                .len(),
            2
        );
        assert_eq!(host.find_pusher(&saved_id), "host");
        host.leaf.run_json(&["reclone", "--discard-removed"]);
        expect_unpushed(&host, &[&live_id]);
        let directory = live.directory.to_str().unwrap();
        (host.leaf).run_json(&[
            "worktree",
            "set-token",
            directory,
            "--token-file",
            &token_path,
        ]);
        host.leaf.run_json(&["push"]);
        assert!(is_on_hub(&host, &live_id) && !is_on_hub(&host, &discarded_id));
        assert_eq!(count_unacknowledged_writes(&host), 0);
        wait_until("the removed trees' tokens are deleted", || {
            host.count_stored_tokens() == 2
        });
    }
}

#[test]
fn a_sandbox_sends_its_commits_from_before_two_reclones_to_restored_hubs() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let sandboxes = ["first", "second"].map(|name| host.add_sandbox(name));
    create_backup(&host.cluster);
    let first_id = push_task(&sandboxes[0], "first");
    let second_id = push_task(&sandboxes[1], "second");
    for _ in 0..2 {
        host.leaf.run_json(&["reclone"]);
    }
    restore_hubs(&host.cluster);
    sandboxes[0].run_json("push");
    assert!(is_on_hub(&host, &first_id));
    host.leaf.run_json(&["push"]);
    assert!(is_on_hub(&host, &second_id));
}

#[test]
fn the_lost_commits_of_a_removed_tree_are_named_kept_by_reclones_and_sent_under_a_given_token() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let [removed, next_path] = ["removed", "next"].map(|name| host.create_token(name, &[]));
    let token_path = host.create_token("host", &[]);
    create_backup(&host.cluster);
    let add_tree = |token_path: &str| {
        (host.leaf).run_json(&[
            "worktree",
            "add",
            "--mount",
            "../tree",
            "--token-file",
            token_path,
        ]);
        Sandbox {
            directory: host.cluster.get_root().join("tree"),
            uid: None,
            mounts: Vec::new(),
        }
    };
    let sandbox = add_tree(&removed);
    let first_id = push_task(&sandbox, "task");
    let second_id = sandbox.commit_file("second", "2", "--land");
    host.remove_sandbox(&sandbox, &[]).expect_success();
    // This tree gets the number of the removed one's identity.
    let next = add_tree(&next_path);
    host.leaf.run_json(&["push"]);
    next.run_json(&format!("checkout {first_id}~1"));

    restore_hubs(&host.cluster);
    host.leaf.run_json(&["pull"]);
    next.run_json("push");
    let error = (host.leaf.try_json(&["push"])).expect_error(1, "invalid_state");
    assert!(
        error["unpushed"]
            .as_array()
            .unwrap()
            .contains(&json!(second_id)),
        "{error}"
    );
    assert_ne!(count_unacknowledged_writes(&host), 0);
    for _ in 0..2 {
        host.leaf.run_json(&["reclone"]);
    }
    expect_unpushed(&host, &[&first_id, &second_id]);
    assert!(!is_on_hub(&host, &first_id));

    host.leaf.run_json(&["push", "--token-file", &token_path]);
    let arguments = ["cat", &second_id, "task", "--hub=hub-2"];
    assert_eq!(host.remote.run(&arguments).expect_success(), "task\n");
    assert_eq!(count_unacknowledged_writes(&host), 0);
}

#[test]
fn a_refused_commit_does_not_keep_a_full_leaf_from_repairing_restored_hubs() {
    let Some(host) = Host::start() else { return };
    let refused = host.add_sandbox_with("refused", &["--read-only"], None);
    let refused_id = refused.commit_file("file", "refused", "--branch refused");
    set_write_token(&host);
    create_backup(&host.cluster);
    host.remote.write_file("other", "1");
    let id = host.remote.commit_and_push("Other");
    host.leaf.run_json(&["wait", &id]);
    host.remote.run_json(&["daemon", "stop"]);

    restore_hubs(&host.cluster);
    let reader = host.cluster.clone_agent("reader", &["--no-checkout"]);
    reader.run_json(&["--timeout=90", "wait", &id]);
    assert!(!is_on_hub(&host, &refused_id));
}

#[test]
fn the_push_of_a_confined_token_ends_if_the_hubs_have_lost_a_parent_that_it_may_not_supply() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let sandbox = host.add_sandbox_with("agent", &["--branch", "task*"], None);
    create_backup(&host.cluster);
    host.remote.write_file("other", "1");
    host.remote.commit_and_push("Other");
    host.remote.run_json(&["daemon", "stop"]);
    sandbox.run_script("weir pull; weir checkout main");
    let lost_id = push_task(&sandbox, "task");

    restore_hubs(&host.cluster);
    (sandbox.try_json("--timeout=60 push")).expect_error(1, "history_missing");
    sandbox.run_script("weir pull; weir checkout main");
    push_task(&sandbox, "task2");
    sandbox.run_json("push");

    // The outbox has dropped the commit, and still no hub shows it.
    assert!(!is_on_hub(&host, &lost_id));
    for _ in 0..2 {
        expect_unpushed(&host, &[&lost_id]);
    }
    assert_eq!(count_unacknowledged_writes(&host), 1);
    host.remove_sandbox(&sandbox, &[]).expect_success();
    let token_path = host.create_token("host", &[]);
    host.leaf.run_json(&["push", "--token-file", &token_path]);
    assert!(is_on_hub(&host, &lost_id));
}

#[test]
fn a_close_that_the_hubs_refuse_changes_no_head_and_no_landing_of_another_tree() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let reader = host.add_sandbox_with("reader", &["--read-only"], None);
    let [first, second] = ["first", "second"].map(|name| host.add_sandbox(name));
    let close_in_reader = |id: &str| {
        reader.run_json(&format!("wait {id}"));
        (reader.try_json(&format!("close {id} --push"))).expect_error(1, "forbidden");
    };
    push_task(&first, "team");
    second.run_json("checkout team");
    second.commit_file("second", "2", "--push");
    let first_id = first.commit_file("first", "1", "--push");
    close_in_reader(&first_id);
    assert_eq!(second.run_json("checkout team")["id"], first_id);
    second.run_json("merge --all-heads");
    second.run_script("test -e first -a -e second");
    second.run_json("checkout main");

    let fork_id = second.commit_file("fork", "3", "");
    close_in_reader(&fork_id);
    let heads = second.run_json("heads --branch main");
    assert_eq!(heads["leaves"][1]["id"], fork_id, "{heads}");
    assert_eq!(second.run_json("status")["unlanded"][0]["id"], fork_id);
    assert_eq!(second.run_json("push")["landed"], true);
}

#[test]
fn a_close_that_the_hubs_refuse_hides_no_head_from_a_listing_or_an_export() {
    let Some(host) = Host::start() else { return };
    let reader = host.add_sandbox_with("reader", &["--read-only"], None);
    let author = host.add_sandbox("author");
    let id = push_task(&author, "task");
    (reader.try_json(&format!("close {id} --push"))).expect_error(1, "forbidden");

    for option in ["--long", "--path=task", "--open --long --limit=1"] {
        let heads = author.run_json(&format!("heads --branch task {option}"));
        assert_eq!(collect_field(&heads["leaves"], "id"), [&*id], "{option}");
    }
    let heads = author.run_json("heads --branch task --path=README");
    assert_eq!(heads["leaves"], json!([]));
    let report = host.leaf.run_json(&["git", "export", "../exported"]);
    let expected_ref = json!({"ref": "refs/heads/task", "id": id});
    let refs = report["refs"].as_array().unwrap();
    assert!(refs.contains(&expected_ref), "{report}");
}

#[test]
fn a_clean_of_the_leafs_tree_keeps_the_unpushed_commits_of_its_sandboxes() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox_with("refused", &["--read-only"], None);
    // The log file is then like one that was started after the last command of the leaf's tree.
    let list_log_links = || {
        let entries = std::fs::read_dir(host.leaf.directory.join(".git/weir/leaf/store"));
        let paths = entries.unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.filter(|path| path.extension() == Some("log".as_ref())))
    };
    for path in list_log_links() {
        std::fs::remove_file(path).unwrap();
    }
    let id = sandbox.commit_file("file", "unpushed", "--branch task");
    assert!(!list_log_links().is_empty());

    let old_pid = host.leaf.get_daemon_pid().unwrap();
    // git fails on the sandbox's mount points, after it has deleted everything else.
    let mut command = std::process::Command::new("git");
    (command
        .args(["clean", "-ffdx"])
        .current_dir(&host.leaf.directory))
    .run();
    assert!(!host.leaf.directory.join(".weir/config.toml").exists());
    // The daemon may write such a file while git deletes the others.
    host.leaf.write_file(".weir/store/remnant", "");
    wait_until("the deleted leaf's daemon has exited", || {
        !is_process_running(old_pid)
    });

    expect_unpushed(&host, &[&id]);
    let token_path = host.create_token("host", &[]);
    host.leaf.run_json(&["push", "--token-file", &token_path]);
    assert_eq!(host.find_pusher(&id), "host");
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("the sandbox's mounts are detached", || {
        let mounts = std::fs::read_to_string("/proc/self/mountinfo").unwrap();
        !mounts.contains(host.cluster.get_root().to_str().unwrap())
    });
}

#[test]
fn a_sandboxs_commit_in_a_new_log_segment_is_linked_before_it_is_confirmed() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox_with("refused", &["--read-only"], None);
    let find_log_name = |message: &str| {
        let entries = std::fs::read_dir(host.leaf.directory.join(".git/weir/leaf/store")).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        let path = paths.find(|path| {
            path.extension() == Some("log".as_ref())
                && String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains(message)
        });
        path.map(|path| path.file_name().unwrap().to_owned())
    };
    let mut ids = Vec::new();
    let mut log_names = std::collections::BTreeSet::new();
    while log_names.len() < 3 {
        assert!(ids.len() < 200, "the commits are all in {log_names:?}");
        let message = format!("unpushed-{:03}", ids.len());
        sandbox.run_script(&format!("head -c 20000 /dev/urandom > file{}", ids.len()));
        let report = sandbox.run_json(&format!("commit -m {message} --branch task"));
        let linked_name = find_log_name(&message);
        log_names.insert(linked_name.unwrap_or_else(|| panic!("no link has {message}")));
        ids.push(get_string(&report, "id"));
    }

    host.leaf.run_json(&["daemon", "stop"]);
    let mut command = std::process::Command::new("git");
    (command
        .args(["clean", "-ffdx"])
        .current_dir(&host.leaf.directory))
    .run();
    assert!(!host.leaf.directory.join(".weir/config.toml").exists());
    for id in &ids {
        host.leaf.run_json(&["show", id]);
    }
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("the sandbox's mounts are detached", || {
        let mounts = std::fs::read_to_string("/proc/self/mountinfo").unwrap();
        !mounts.contains(host.cluster.get_root().to_str().unwrap())
    });
}

#[test]
fn a_tree_reports_a_lost_landing_whose_commit_a_reclone_has_dropped() {
    let Some(host) = Host::start() else { return };
    let agent = host.cluster.clone_agent("agent", &SCOPE);
    host.remote.write_file("one", "1");
    host.remote.commit_and_push("One");
    host.remote.run_json(&["daemon", "stop"]);
    host.leaf.run_json(&["daemon", "stop"]);
    create_backup(&host.cluster);
    agent.write_file("two", "2");
    let id = agent.commit_and_push("Two");
    agent.run_json(&["checkout", "main"]);
    // Until the tree is synced, its journal keeps the commit.
    agent.run_json(&["daemon", "stop"]);
    agent.run_json(&["reclone"]);
    agent.run_json(&["daemon", "start"]);

    restore_hubs(&host.cluster);
    agent.run_json(&["pull"]);
    assert_eq!(agent.run_json(&["status"])["unlanded"][0]["id"], id);
    let error = agent.try_json(&["push"]).expect_error(1, "history_missing");
    assert_eq!(error["lost"], json!([id]));
    agent.run_json(&["push"]);
}

#[test]
fn a_full_leaf_discards_the_lost_ancestors_that_a_sandbox_made_before_a_reclone() {
    let Some(host) = Host::start() else { return };
    set_write_token(&host);
    let sandbox = host.add_sandbox("removed");
    create_backup(&host.cluster);
    let first_id = push_task(&sandbox, "task");
    sandbox.commit_file("second", "2", "--push");
    host.remove_sandbox(&sandbox, &[]).expect_success();
    host.leaf.run_json(&["reclone"]);
    host.remote.run_json(&["daemon", "stop"]);
    host.leaf.run_json(&["daemon", "stop"]);
    restore_hubs(&host.cluster);

    host.leaf.run_json(&["reclone", "--discard-removed"]);
    let outcome = host.leaf.try_json(&["--timeout=0.3", "wait", &first_id]);
    outcome.expect_error(4, "timeout");
    host.leaf.run_json(&["reclone"]);
    assert!(!is_on_hub(&host, &first_id));
}

#[test]
fn the_status_of_a_leaf_counts_the_lost_commits_of_a_sandbox_without_a_push() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    lose_removed_tree_commits(&host, false);
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("status counts both commits", || {
        count_unacknowledged_writes(&host) == 2
    });
}

#[test]
fn a_kill_loses_no_acknowledgement_of_a_confirmed_close() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let [author, other] = ["author", "other"].map(|name| host.add_sandbox(name));
    let id = push_task(&author, "task");
    author.run_json("close task --push");
    host.leaf.kill_daemon();
    host.cluster.stop();
    host.leaf.run_json(&["daemon", "start"]);
    assert_eq!(count_unacknowledged_writes(&host), 0);
    let heads = other.run_json("heads --open --branch task");
    assert!(!heads.to_string().contains(&id), "{heads}");
}

#[test]
fn the_push_of_a_leaf_and_the_removal_of_a_tree_cancel_the_forks_that_a_sandbox_has_closed() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let sandbox = host.add_sandbox("agent");
    let close_fork = |path: &str| {
        let id = sandbox.commit_file(path, "fork", "");
        sandbox.run_script(&format!("weir close {id}; weir checkout main"));
        wait_until("the close is acknowledged", || {
            sandbox.run_json("status")["unacknowledged_count"] == 0
        });
        id
    };
    let id = close_fork("first");
    host.revoke_token("agent");
    let outcomes = [
        host.leaf.try_json(&["push"]),
        host.remove_sandbox(&sandbox, &[]),
    ];
    for outcome in outcomes {
        let error = outcome.expect_error(1, "invalid_state");
        assert!(get_string(&error, "message").contains(&id[..12]), "{error}");
    }
    let token_path = host.create_token("next", &[]);
    let directory = sandbox.directory.to_str().unwrap();
    (host.leaf).run_json(&[
        "worktree",
        "set-token",
        directory,
        "--token-file",
        &token_path,
    ]);
    host.leaf.run_json(&["push"]);
    // A pending cancellation would need a majority of the hubs.
    host.cluster.kill_hub("hub-2");
    host.remove_sandbox(&sandbox, &["--timeout=10"])
        .expect_success();
}

#[test]
fn a_clean_keeps_the_commits_of_a_sandbox_that_is_older_than_the_leafs_git_repository() {
    let Some(host) = Host::start_with(&["--no-git", "--no-checkout"]) else {
        return;
    };
    let sandbox = host.add_sandbox_with("refused", &["--read-only"], None);
    sandbox.commit_file("first", "unpushed", "--branch task");
    let run_git = |arguments: &[&str]| {
        let mut command = std::process::Command::new("git");
        command
            .args(arguments)
            .current_dir(&host.leaf.directory)
            .run()
    };
    run_git(&["init"]).expect_success();
    let id = sandbox.commit_file("second", "unpushed", "");
    host.leaf.kill_daemon();
    run_git(&["clean", "-ffdx"]);
    assert!(!host.leaf.directory.join(".weir/config.toml").exists());
    host.leaf.run_json(&["show", &id]);
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("the sandbox's mounts are detached", || {
        let mounts = std::fs::read_to_string("/proc/self/mountinfo").unwrap();
        !mounts.contains(host.cluster.get_root().to_str().unwrap())
    });
}

#[test]
fn the_status_of_a_leaf_counts_no_stored_commit_of_a_revoked_token_after_a_kill() {
    let Some(host) = Host::start_with(&SCOPE) else {
        return;
    };
    let author = host.add_sandbox("author");
    let run_script = |script: &str| {
        host.leaf.run_json(&["daemon", "stop"]);
        let mut command = std::process::Command::new("sh");
        command.args(["-ec", script]);
        (command.current_dir(&host.leaf.directory).run()).expect_success();
    };
    host.cluster.stop();
    author.commit_file("file", "1", "--branch task");
    run_script("cp -a .weir/store ../saved-store");
    host.cluster.restart();
    host.leaf.run_json(&["daemon", "start"]);
    author.run_json("push");
    // The store is then as after a kill just before the acknowledgement was durable.
    run_script("rm -r .weir/store; mv ../saved-store .weir/store");
    host.revoke_token("author");
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("status counts no write", || {
        count_unacknowledged_writes(&host) == 0
    });
}
