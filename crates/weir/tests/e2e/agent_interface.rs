//! What a program that drives the command line relies on: JSON, exit statuses and bounded waits.

use std::process::Command;

use crate::support::{Agent, Cluster, CommandExt, Outcome, Signal, get_string, run_on_terminal};

const UNKNOWN_ID: &str = "1111111111111111111111111111111111111111111111111111111111111111";

fn split(command_line: &str) -> Vec<&str> {
    command_line.split(' ').collect()
}

#[test]
fn every_command_prints_one_document_on_success_and_on_failure() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "first\n");
    let id = agent.commit_and_push("First");
    agent.write_file("file", "second\n");

    // The command that succeeds and a field of its result; the one that fails, its exit status and code.
    let cases = [
        (
            "status",
            "visible_digest",
            "status --hub hub-9",
            1,
            "not_found",
        ),
        (
            "status --hub hub-1",
            "visible_digest",
            "status extra",
            2,
            "usage",
        ),
        ("diff", "files", "diff absent", 1, "not_found"),
        ("commit --dry-run", "changes", "commit", 2, "usage"),
        (
            "commit -m Second",
            "id",
            "commit -m Third",
            1,
            "nothing_to_commit",
        ),
        (
            "push",
            "acknowledged_by",
            "-C .. push",
            1,
            "not_a_repository",
        ),
        ("pull", "visible_count", "-C absent pull", 1, "not_found"),
        (
            &format!("wait {id}"),
            "id",
            &format!("wait {UNKNOWN_ID} --timeout 0"),
            4,
            "timeout",
        ),
        (
            "checkout main",
            "id",
            &format!("checkout {UNKNOWN_ID} --timeout 0"),
            4,
            "timeout",
        ),
        (
            "checkout --new-branch topic",
            "id",
            "checkout --new-branch \t",
            1,
            "invalid_input",
        ),
        (
            "merge main",
            "conflicts",
            "merge --abort",
            1,
            "invalid_state",
        ),
        ("revert HEAD", "id", "revert absent", 1, "not_found"),
        (
            "restore file",
            "id",
            "restore ../outside",
            1,
            "invalid_path",
        ),
        (
            "land",
            "acknowledged_by",
            "land --into \t",
            1,
            "invalid_input",
        ),
        (
            "close topic",
            "id",
            &format!("close {id}"),
            1,
            "invalid_state",
        ),
        ("log", "manifests", "log absent", 1, "not_found"),
        (
            "log --all --hub hub-2",
            "manifests",
            "log --limit 0",
            2,
            "usage",
        ),
        ("show", "diff", "show absent", 1, "not_found"),
        (
            "leaves",
            "leaves",
            "leaves --cursor nonsense",
            1,
            "invalid_cursor",
        ),
        (
            "files main",
            "files",
            &format!("files {UNKNOWN_ID}"),
            4,
            "unknown_id",
        ),
        (
            "cat main file",
            "content",
            "cat main absent",
            1,
            "not_found",
        ),
        (
            "deferred",
            "deferred",
            &format!("deferred {UNKNOWN_ID}"),
            4,
            "unknown_id",
        ),
        ("blob put file", "ids", "blob put absent", 1, "not_found"),
        (
            "worktree add ../second",
            "id",
            "worktree add ../second",
            1,
            "already_exists",
        ),
        (
            "worktree list",
            "worktrees",
            "worktree list extra",
            2,
            "usage",
        ),
        (
            "worktree remove ../second",
            "directory",
            "worktree remove ../second",
            1,
            "not_found",
        ),
        (
            "scope widen --depth 5",
            "visible_count",
            "scope widen",
            2,
            "usage",
        ),
        (
            "verify",
            "visible_count",
            "verify --data-directory absent",
            1,
            "not_found",
        ),
        ("daemon start", "pid", "daemon run", 1, "already_exists"),
        (
            "daemon stop",
            "running",
            "-C .. daemon stop",
            1,
            "not_a_repository",
        ),
        (
            "clone ../cluster/client.toml ../new --no-daemon",
            "id",
            "clone file ../other",
            1,
            "invalid_config",
        ),
        (
            "git export ../exported",
            "commit_count",
            "git export --branch absent",
            1,
            "not_found",
        ),
        (
            "git import ../exported",
            "imported_count",
            "git import file",
            1,
            "invalid_input",
        ),
        (
            "cluster up --directory ../cluster",
            "hubs",
            "cluster up --directory ../cluster --hubs 5",
            1,
            "invalid_state",
        ),
        (
            "cluster status --directory ../cluster",
            "hubs",
            "cluster status --directory absent",
            1,
            "not_found",
        ),
        (
            "token create ci --directory ../cluster",
            "token",
            "token create ci --directory ../cluster",
            1,
            "already_exists",
        ),
        (
            "token list --directory ../cluster",
            "tokens",
            "hub --config file",
            1,
            "invalid_config",
        ),
        (
            "token revoke ci --directory ../cluster",
            "name",
            "token revoke absent --directory ../cluster",
            1,
            "not_found",
        ),
        (
            "backup create ../cluster/client.toml ../backup",
            "visible_count",
            "backup create file ../other",
            1,
            "invalid_config",
        ),
        (
            "cluster down --directory ../cluster",
            "hubs",
            "cluster down --directory absent",
            1,
            "not_found",
        ),
        (
            "completions bash",
            "script",
            "completions unknown",
            2,
            "usage",
        ),
    ];
    for (command_line, field, failing_command_line, exit_status, code) in cases {
        let document = agent.run_json(&split(command_line));
        assert!(
            !document[field].is_null(),
            "`{command_line}` has no {field}: {document}"
        );
        let error = agent
            .try_json(&split(failing_command_line))
            .expect_error(exit_status, code);
        assert_eq!(error["retryable"], exit_status == 4, "{error}");
        assert!(
            error["message"].is_string() && error.get("hint").is_some(),
            "{error}"
        );
    }
}

#[test]
fn list_longer_than_a_page_is_one_document_and_resumes_from_a_cursor() {
    let file_count = weir_format::limits::MAX_PAGE_SIZE + 5;
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    (0..file_count).for_each(|index| agent.write_file(format!("{index:06}"), ""));
    agent.run_json(&["commit", "-m", "Many files"]);
    assert_eq!(
        agent.run_json(&["files", "main"])["files"]
            .as_array()
            .unwrap()
            .len(),
        file_count
    );
    assert_eq!(
        agent
            .run(&["files", "main"])
            .expect_success()
            .lines()
            .count(),
        file_count
    );
    let cursor = get_string(
        &agent.run_json(&["files", "main", "--limit", "3"]),
        "next_cursor",
    );
    assert_eq!(
        agent.run_json(&["files", "main", "--limit", "1", "--cursor", &cursor])["files"][0]["path"],
        "000003"
    );
}

/// Runs a command whose editor and pager would never exit. Its stdin is a terminal that nobody types on, or
/// is empty.
fn run_with_blocking_tools(
    agent: &Agent,
    command_line: &str,
    uses_terminal: bool,
) -> (Outcome, String) {
    let mut command: Command = agent.build_command(&split(command_line));
    command.envs(["EDITOR", "VISUAL", "PAGER"].map(|name| (name, "sleep 1000")));
    if !uses_terminal {
        let outcome = command.run();
        let text = outcome.get_text() + &outcome.stderr;
        return (outcome, text);
    }
    run_on_terminal(command)
}

#[test]
fn nothing_prompts_and_every_failure_says_what_to_run() {
    let cluster = Cluster::start(2);
    for uses_terminal in [false, true] {
        let agent = cluster.clone_agent(&format!("agent-{uses_terminal}"), &[]);
        let check = |command_line: &str, expected_exit_status: i32, expected_text: &str| {
            let (outcome, text) = run_with_blocking_tools(&agent, command_line, uses_terminal);
            assert_eq!(
                outcome.exit_status,
                Some(expected_exit_status),
                "{command_line}: {text}"
            );
            assert!(text.contains(expected_text), "{command_line}: {text}");
        };
        agent.write_file("file", format!("base {uses_terminal}\n"));
        check("commit", 2, "weir commit -m");
        let base_id = agent.commit_and_push("Base");
        agent.write_file("file", "theirs\n");
        let other_id = agent.commit_and_push("Theirs");
        agent.run_json(&["checkout", &base_id]);
        agent.write_file("file", "ours\n");
        agent.commit_and_push("Ours");

        check(&format!("merge {other_id}"), 3, "weir commit");
        agent.write_file("file", "resolved\n");
        cluster.signal_hub("hub-1", Signal::STOP);
        check("commit", 0, "Committed");
        check("log", 0, "Merge");
        check("push --timeout 0.5", 4, "weir push");
        cluster.signal_hub("hub-1", Signal::CONT);
        check("push", 0, "hub-1");
    }
}

#[test]
fn long_wait_shows_progress_only_on_a_terminal_and_clears_it() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let command_line = format!("wait {UNKNOWN_ID} --timeout 2");
    let [(_, piped_text), (_, terminal_text)] = [false, true]
        .map(|uses_terminal| run_with_blocking_tools(&agent, &command_line, uses_terminal));
    assert!(piped_text.starts_with("error: "), "{piped_text:?}");
    assert!(
        terminal_text.contains("Waiting for") && terminal_text.contains("\r\x1b[Kerror: "),
        "{terminal_text:?}"
    );
}

#[test]
fn committed_text_cannot_control_a_terminal_and_reaches_a_pipe_unchanged() {
    const TEXT: &str = "a\x1b]0;title\x07\u{9b}2J\u{202e}b";
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", TEXT);
    agent
        .build_command(&["commit", "-m", TEXT])
        .env("WEIR_AUTHOR", TEXT)
        .run()
        .expect_success();
    for command_line in ["log", "show", "show --json", "cat HEAD file"] {
        let (_, text) = run_on_terminal(agent.build_command(&split(command_line)));
        assert!(
            text.contains("title") && !text.contains(['\x07', '\u{9b}', '\u{202e}']),
            "{text:?}"
        );
    }
    assert_eq!(agent.run(&["cat", "HEAD", "file"]).expect_success(), TEXT);
}
