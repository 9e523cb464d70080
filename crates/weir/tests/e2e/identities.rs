//! Trees with their own tokens, in bubblewrap sandboxes (I16).

mod accounting;
mod boundary;
mod git_files;
mod isolation;
mod secrets;
pub mod support;
mod withheld;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;

use serde_json::json;
use weir_format::Record;
use weir_node::NodeError;
use weir_sync::ErrorCode;

use self::support::Host;
use crate::deferral::build_chain;
use crate::support::hubs::{block_on, is_retryable, push_records};
use crate::support::{
    CommandExt, Signal, build_command, collect_field, get_string, is_process_running, send_signal,
    wait_until,
};

#[test]
fn sandboxes_hand_off_land_tag_and_check_under_their_own_tokens() {
    for clone_options in [&[][..], &["--branch=main", "--depth=1", "--mount"]] {
        let Some(host) = Host::start_with(clone_options) else {
            return;
        };
        let author = host.add_sandbox("author");
        let tester = host.add_sandbox_with("tester", &["--check", "unit"], Some(4321));
        assert_eq!(author.run_script("cat README; git status --short"), "one\n");
        author.run_json("checkout main --new-branch task");
        let first_id = author.commit_file("src/first", "1", "--push");

        tester.run_json(&format!("checkout {first_id}"));
        let script =
            "echo 2 >> src/first; mkdir new; echo 3 > new/file; git add new; git status --short";
        assert_eq!(tester.run_script(script), "A  new/file\n M src/first\n");
        let diff = tester.run_script("cd src; weir diff -- first /workspace/new ../README");
        assert!(diff.contains("+2") && diff.contains("+3"), "{diff}");
        let second_id = tester.commit_file("second", "2", "--push");
        tester.run_script("git clean -fdx; git gc --quiet; git fsck; git diff --exit-code HEAD");
        let owner = fs::metadata(tester.directory.join("README")).unwrap().uid();
        assert_eq!(owner, 4321);

        let check = format!("check set {second_id} unit passed");
        author.try_json(&check).expect_error(1, "forbidden");
        tester.run_json(&check);
        tester.run_json("land");
        author.run_json(&format!("tag v1 {second_id}"));
        assert_eq!(host.find_pusher(&first_id), "author");
        assert_eq!(host.find_pusher(&second_id), "tester");
        host.remote.run_json(&["pull"]);
        host.remote.run_json(&["checkout", "main"]);
        assert_eq!(host.remote.read_file("src/first"), "1\n2\n");
        let tags = host.remote.run_json(&["tag"]);
        assert_eq!(tags["tags"][0]["created_by"], "author", "{tags}");

        for sandbox in [&author, &tester] {
            host.remove_sandbox(sandbox, &[]).expect_success();
            assert!(!sandbox.directory.exists());
        }
        assert_eq!(
            (host.list_private_roots().len(), host.count_stored_tokens()),
            (0, 0)
        );
        wait_until("the removed trees are deleted", || {
            let entries = fs::read_dir(host.leaf.directory.join(".weir/removed-trees"));
            entries.unwrap().next().is_none()
        });
    }
}

#[test]
fn hooks_run_in_the_sandbox_and_a_repeated_command_is_a_new_one() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    sandbox.run_script(
        "mkdir -p .git/hooks; printf '#!/bin/sh\\necho $(id -u) $PWD >> $1\\n' > .git/hooks/commit-msg
         chmod +x .git/hooks/commit-msg; weir checkout main --new-branch task",
    );
    let id = sandbox.commit_file("file", "1", "");
    let log = sandbox.run_json("log --limit 1");
    assert_eq!(log["manifests"][0]["message"], "file\n4000 /workspace");
    (sandbox.try_json("commit -m file")).expect_error(1, "nothing_to_commit");
    assert_ne!(sandbox.commit_file("file", "2", ""), id);
}

#[test]
fn a_running_sandbox_outlives_its_daemon_and_its_server() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    sandbox.run_json("checkout main --new-branch task");
    let mut command =
        sandbox.build_command("while read line; do eval \"$line\" | tr -d '\\n'; echo; done");
    let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
    let mut input = child.stdin.take().unwrap();
    let mut output = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut read_result =
        || serde_json::from_str::<serde_json::Value>(&output.next().unwrap().unwrap()).unwrap();

    host.leaf.kill_daemon();
    writeln!(input, "weir --json --timeout 0.2 daemon start").unwrap();
    assert_eq!(read_result()["error"]["code"], "unavailable");
    assert_eq!(host.leaf.get_daemon_pid(), None);
    writeln!(input, "echo 1 > first; weir --json commit -m First --push").unwrap();
    host.leaf.run_json(&["daemon", "start"]);
    assert_eq!(host.find_pusher(&get_string(&read_result(), "id")), "agent");

    writeln!(input, "echo 2 > second; sync second; echo 0").unwrap();
    read_result();
    let pid_path = host.list_private_roots()[0].join(".weir/mount/server.pid");
    let pid = fs::read_to_string(pid_path)
        .unwrap()
        .trim()
        .parse()
        .unwrap();
    send_signal(pid, Signal::KILL);
    wait_until("the server has exited", || !is_process_running(pid));
    writeln!(input, "weir --json commit -m Second --push").unwrap();
    let id = get_string(&read_result(), "id");
    assert_eq!(host.find_pusher(&id), "agent");
    assert_eq!(
        host.remote.run(&["cat", &id, "second"]).expect_success(),
        "2\n"
    );

    host.leaf.run_json(&["reclone"]);
    writeln!(
        input,
        "cd /workspace; git diff --quiet && echo 3 > third && weir --json commit -m Third --push"
    )
    .unwrap();
    assert_eq!(host.find_pusher(&get_string(&read_result(), "id")), "agent");
    drop(input);
    assert!(child.wait().unwrap().success());
    host.remove_sandbox(&sandbox, &[]).expect_success();
    assert!(!sandbox.directory.exists());
}

#[test]
fn a_write_carries_the_content_of_another_outbox_and_waits_for_its_commits() {
    let Some(host) = Host::start() else { return };
    let refused = host.add_sandbox_with("refused", &["--read-only"], None);
    let other = host.add_sandbox("other");
    // The second file is stored in chunks.
    let write_files = "seq 100 > small; seq 3000000 > large";
    refused.run_script(&format!(
        "weir checkout main --new-branch first; {write_files}"
    ));
    let withheld_id = get_string(&refused.run_json("commit -m Withheld"), "id");
    refused.try_json("push").expect_error(1, "forbidden");

    for command in [
        "checkout",
        "merge",
        "cherry-pick",
        "revert",
        "close",
        "tag v1",
    ] {
        let outcome = other.try_json(&format!("--timeout 0.3 {command} {withheld_id}"));
        assert_eq!(
            outcome.exit_status,
            Some(4),
            "{command}: {}",
            outcome.get_text()
        );
        assert!(
            outcome.get_text().contains("has not pushed") && !outcome.get_text().contains("\"id\""),
            "{command}: {}",
            outcome.get_text()
        );
    }
    // A hub could otherwise fetch the content over the connection of `refused`.
    host.revoke_token("refused");
    wait_until("the hubs have closed the connection", || {
        refused.try_json("status").exit_status != Some(0)
    });
    other.run_script(&format!(
        "weir checkout main --new-branch second; {write_files}"
    ));
    let id = get_string(&other.run_json("commit -m Same --push"), "id");
    assert_eq!(host.find_pusher(&id), "other");
    let outcome = host
        .remote
        .try_json(&["--timeout=0.3", "wait", &withheld_id]);
    outcome.expect_error(4, "timeout");
}

#[test]
fn removal_drains_the_outbox_or_names_what_remains() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("first");
    sandbox.run_script("weir checkout main --new-branch task; echo 1 > file");
    (host.remove_sandbox(&sandbox, &[])).expect_error(1, "uncommitted_changes");
    host.cluster.stop();
    let id = sandbox.commit_file("file", "1", "");
    let error =
        (host.remove_sandbox(&sandbox, &["--timeout=0.3"])).expect_error(4, "outcome_unknown");
    assert_eq!(error["unpushed"], json!([id]));
    let list = host.leaf.run_json(&["worktree", "list"]);
    assert_eq!(list["worktrees"][1]["unacknowledged_count"], 1);
    let result = host.remove_sandbox(&sandbox, &["--force"]).expect_json();
    assert_eq!(result["unpushed"], json!([id]));

    host.leaf.kill_daemon();
    host.cluster.restart();
    host.leaf.run_json(&["daemon", "start"]);
    assert_eq!(host.find_pusher(&id), "first");
    wait_until("the token is deleted", || host.count_stored_tokens() == 0);
    let second = host.add_sandbox("second");
    let id = second.commit_file("file", "2", "--push");
    assert_eq!(host.find_pusher(&id), "second");
}

#[test]
fn reclone_keeps_the_commits_of_a_refused_token_in_its_outbox() {
    for clone_options in [&[][..], &["--branch=main", "--depth=1"]] {
        let Some(host) = Host::start_with(clone_options) else {
            return;
        };
        let [revoked, delayed] = [
            ("revoked", &["--read-only"][..]),
            ("delayed", &["--read-only"]),
        ]
        .map(|(name, options)| host.add_sandbox_with(name, options, None));
        delayed.run_script("weir checkout main --new-branch delayed; seq 2000 > file; weir commit -m First; seq 2001 > file; seq 3000000 > large");
        let delayed_id = get_string(&delayed.run_json("commit -m Second"), "id");
        let revoked_id = revoked.commit_file("file", "revoked", "--branch revoked");
        host.remove_sandbox(&revoked, &["--force"]).expect_success();
        host.revoke_token("revoked");
        for number in 0..3 {
            host.remote.write_file("README", number.to_string());
            host.remote.commit_and_push("Move the tip");
            host.leaf.run_json(&["pull"]);
            host.leaf.run_json(&["reclone"]);
        }
        assert_eq!(
            host.leaf
                .run(&["cat", &revoked_id, "file"])
                .expect_success(),
            "revoked\n"
        );
        let output = delayed.run_script(
            "cat README; tail -1 file; git status --short; weir diff HEAD~1 -- file | tail -1",
        );
        assert_eq!(output, "one\n2001\n+2001\n");
        for id in [&revoked_id, &delayed_id] {
            (host.remote.try_json(&["--timeout=0.3", "wait", id])).expect_error(4, "timeout");
        }

        // The hubs take the writes once the leaf has a token for them that may write.
        host.leaf.run_json(&["daemon", "stop"]);
        let stored_path = host.leaf.directory.join(".weir/identities/.git/2");
        fs::copy(host.create_token("renewed", &[]), stored_path).unwrap();
        host.leaf.run_json(&["daemon", "start"]);
        assert_eq!(host.find_pusher(&delayed_id), "renewed");
    }
}

#[test]
fn a_sandbox_is_removed_after_the_tree_that_holds_its_leaf_was_mounted_over_it() {
    let Some(host) = Host::start_with(&["--mount"]) else {
        return;
    };
    let sandbox = host.add_sandbox("agent");
    for subcommand in ["unmount", "mount"] {
        host.leaf.run_json(&["worktree", subcommand]);
        wait_until("the sandbox's tree is mounted again", || {
            sandbox.try_json("status").exit_status == Some(0)
        });
    }
    host.remove_sandbox(&sandbox, &[]).expect_success();
    assert!(host.list_private_roots().is_empty());
}

#[test]
fn a_sandbox_reads_its_files_in_a_leaf_that_was_restored_without_its_sockets() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    host.leaf.run_json(&["daemon", "stop"]);
    fs::remove_file(host.leaf.directory.join(".weir/content.sock")).unwrap();
    host.leaf.run_json(&["daemon", "start"]);
    assert_eq!(sandbox.run_script("cat README"), "one\n");
}

#[test]
fn a_sandbox_outlives_the_mount_of_the_tree_that_holds_its_leaf() {
    let Some(host) = Host::start_with(&["--mount"]) else {
        return;
    };
    let sandbox = host.add_sandbox("agent");
    sandbox.run_script("echo 1 > file; sync file");
    let pid = host
        .leaf
        .read_file(".weir/mount/server.pid")
        .trim()
        .parse()
        .unwrap();
    send_signal(pid, Signal::KILL);
    wait_until("the server has exited", || !is_process_running(pid));
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("the tree is mounted again", || {
        sandbox.try_json("status").exit_status == Some(0)
    });
    let id = get_string(
        &sandbox.run_json("commit -m File --branch task --push"),
        "id",
    );
    assert_eq!(
        host.remote.run(&["cat", &id, "file"]).expect_success(),
        "1\n"
    );
}

#[test]
fn a_bad_token_file_or_directory_leaves_nothing_behind() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let token_path = host.create_token("other", &[]);
    let add_tree = |directory: &str, token_path: &str| {
        (host.leaf).try_json(&[
            "worktree",
            "add",
            "--mount",
            directory,
            "--token-file",
            token_path,
        ])
    };
    let config_path = host.cluster.get_client_config();
    add_tree("../new", config_path.to_str().unwrap()).expect_error(1, "invalid_input");
    add_tree("../new", "absent").expect_error(1, "not_found");
    for directory in [
        "../trees",
        "../trees/agent",
        "../trees/agent/new",
        ".weir/new",
        "README",
    ] {
        add_tree(directory, &token_path).expect_error(1, "already_exists");
    }
    host.revoke_token("other");
    wait_until("the hubs refuse the token", || {
        let outcome = add_tree("../new", &token_path);
        // A tree is created if no hub has answered in time.
        host.leaf.run(&["worktree", "remove", "--force", "../new"]);
        outcome.parse_json()["error"]["code"] == "unauthenticated"
    });
    assert!(!host.cluster.get_root().join("new").exists());
    assert_eq!(
        (host.list_private_roots().len(), host.count_stored_tokens()),
        (1, 1)
    );
    let outcome = sandbox
        .build_command("WEIR_TOKEN=other weir --json push")
        .run();
    outcome.expect_error(1, "invalid_state");
}

#[test]
fn the_example_runs_a_task_in_a_sandbox_and_lands_it() {
    let Some(host) = Host::start() else { return };
    let issuer_path = host
        .cluster
        .get_directory()
        .join("platform.toml")
        .display()
        .to_string();
    for arguments in [
        &[
            "token",
            "create",
            "platform",
            "--issuer",
            "--output",
            &issuer_path,
        ][..],
        &["branch", "protect", "main"],
    ] {
        host.cluster.run_admin_command(arguments).expect_success();
    }
    let run_task = |script: &str| {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../examples/run_sandboxed_task.sh"
        );
        let mut command = std::process::Command::new(path);
        command.env("WEIR_BINARY", env!("CARGO_BIN_EXE_weir"));
        command
            .arg(&host.leaf.directory)
            .args([&issuer_path, "task", "sh", "-ec", script]);
        command.run()
    };
    let output =
        run_task("id -u > user; git status --short; weir commit -m Task --land").expect_success();
    assert!(output.contains("?? user"), "{output}");
    host.remote.run_json(&["pull"]);
    assert_eq!(
        host.remote.run(&["cat", "main", "user"]).expect_success(),
        "65534\n"
    );
    assert_eq!(host.count_stored_tokens(), 0);

    let outcome = run_task("echo 1 > uncommitted; weir commit -m Other --branch other");
    assert!(
        outcome.stderr.contains("may not commit on other"),
        "{}",
        outcome.stderr
    );
    assert_eq!(outcome.exit_status, Some(1), "{}", outcome.get_text());
    assert_eq!(host.count_stored_tokens(), 1);
}

/// Pushes manifests under the token `name` until every hub refuses one for its quota. Returns the blob that they lack.
fn exceed_quota(host: &Host, name: &str) -> Record {
    let mut config = host.cluster.load_client_config();
    let token_path = host.cluster.get_directory().join(format!("{name}.token"));
    config.token = fs::read_to_string(token_path).unwrap().trim().to_owned();
    let mut push_count = 0;
    for hub_name in host.cluster.list_hub_names() {
        wait_until("the hub applies the quota", || {
            push_count += 1;
            let (manifests, _) = build_chain(&format!("deferred-{push_count}"), 1);
            match block_on(push_records(&config, &hub_name, &manifests, false)) {
                Err(NodeError::Refused(error)) if error.code == ErrorCode::QuotaExceeded => true,
                Err(error) if !is_retryable(&error) => panic!("{error}"),
                _ => false,
            }
        });
    }
    build_chain("deferred", 1).1.remove(0)
}

/// `WEIR_TEST_SANDBOX_COUNT` sets the number of sandboxes.
#[test]
fn among_many_sandboxes_a_refused_token_and_a_killed_daemon_lose_no_commit() {
    const COMMIT_COUNT: usize = 4;
    const MAX_DEFERRED_COUNT: usize = 10;
    let Some(host) = Host::start() else { return };
    let count = std::env::var("WEIR_TEST_SANDBOX_COUNT").map_or(24, |text| text.parse().unwrap());
    let revoked = host.add_sandbox("revoked");
    let refused = host.add_sandbox_with("refused", &["--read-only"], None);
    let refused_id = refused.commit_file("file", "refused", "--branch refused");
    let exceeded = host.add_sandbox("exceeded");
    let sandboxes =
        Vec::from_iter((0..count).map(|index| host.add_sandbox(&format!("agent-{index}"))));
    host.cluster.stop();
    let revoked_id = revoked.commit_file("file", "revoked", "--branch revoked");
    host.leaf.run_json(&["daemon", "stop"]);
    let mut command = build_command(["cluster", "up", "--directory"]);
    command.env(
        "WEIR_TEST_MAX_DEFERRED_COUNT",
        MAX_DEFERRED_COUNT.to_string(),
    );
    (command.arg(host.cluster.get_directory()).run()).expect_success();
    host.revoke_token("revoked");
    let missing_blob = exceed_quota(&host, "exceeded");
    host.leaf.run_json(&["daemon", "start"]);
    let exceeded_id = exceeded.commit_file("file", "1", "--branch exceeded");

    // Every sandbox writes the same contents, so each finds some in another's outbox.
    let script = format!(
        "for number in $(seq {COMMIT_COUNT}); do
             echo $number > file; echo $BRANCH > name; echo $number >> history; sync history
             until weir --json commit -m $number --branch $BRANCH --push > /tmp/result; do
                 grep -q '\"retryable\": *true' /tmp/result || {{ cat /tmp/result >&2; exit 1; }}
             done
             grep -oE '\"id\": *\"[0-9a-f]+' /tmp/result | grep -oE '[0-9a-f]{{64}}'
         done"
    );
    let mut children = Vec::from_iter(sandboxes.iter().enumerate().map(|(index, sandbox)| {
        let mut command = sandbox.build_command(&format!("BRANCH=task-{index}; {script}"));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        (child, lines.map(Result::unwrap).peekable())
    }));
    children[count - 1].1.peek();
    host.leaf.kill_daemon();
    host.leaf.run_json(&["daemon", "start"]);

    for (index, (mut child, lines)) in children.into_iter().enumerate() {
        let ids = Vec::from_iter(lines);
        assert!(child.wait().unwrap().success());
        assert_eq!(ids.len(), COMMIT_COUNT);
        host.remote.run_json(&["wait", &ids[COMMIT_COUNT - 1]]);
        let history = (host.remote).run(&["cat", &ids[COMMIT_COUNT - 1], "history"]);
        assert_eq!(history.expect_success(), "1\n2\n3\n4\n");
        let limit = COMMIT_COUNT.to_string();
        let log = (host.remote).run_json(&["log", &ids[COMMIT_COUNT - 1], "--limit", &limit]);
        let mut logged_ids = collect_field(&log["manifests"], "id");
        logged_ids.reverse();
        assert_eq!(logged_ids, ids);
        let expected_names = vec![format!("agent-{index}"); COMMIT_COUNT];
        assert_eq!(
            collect_field(&log["manifests"], "pushed_by"),
            expected_names
        );
    }
    revoked.try_json("push").expect_error(1, "unauthenticated");
    revoked.try_json("log").expect_error(1, "unauthenticated");
    refused.try_json("push").expect_error(1, "forbidden");
    exceeded.try_json("push").expect_error(1, "quota_exceeded");
    (host
        .remote
        .try_json(&["--timeout=0.3", "wait", &exceeded_id]))
    .expect_error(4, "timeout");
    host.cluster.push("hub-1", &[missing_blob], false);
    wait_until("the token is within its quota", || {
        exceeded.try_json("push").exit_status == Some(0)
    });
    assert_eq!(host.find_pusher(&exceeded_id), "exceeded");
    for (sandbox, id, content) in [
        (revoked, revoked_id, "revoked\n"),
        (refused, refused_id, "refused\n"),
    ] {
        assert_eq!(
            host.remove_sandbox(&sandbox, &["--force"]).expect_json()["unpushed"],
            json!([id])
        );
        assert_eq!(
            host.leaf.run(&["cat", &id, "file"]).expect_success(),
            content
        );
        (host.remote.try_json(&["--timeout=0.3", "wait", &id])).expect_error(4, "timeout");
    }
}

#[test]
fn a_sandbox_is_not_mounted_over_files_in_its_directory() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    host.leaf.run_json(&["daemon", "stop"]);
    rustix::mount::unmount(&sandbox.directory, rustix::mount::UnmountFlags::DETACH).unwrap();
    let path = sandbox.directory.join("work");
    fs::write(&path, "work").unwrap();
    host.leaf.run_json(&["daemon", "start"]);
    wait_until("the daemon has refused to mount the tree", || {
        !path.exists() || (host.leaf.read_file(".weir/daemon.log")).contains("would hide files")
    });
    fs::remove_file(path).unwrap();
    wait_until("the tree is mounted again", || {
        sandbox.directory.join("README").exists()
    });
}
