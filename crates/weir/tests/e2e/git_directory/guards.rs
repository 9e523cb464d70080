//! A guard that `git add` or `git commit` would apply is applied, or the commit fails.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use serde_json::{Value, json};

use super::hooks::write_hook;
use super::{GitUser, list_changed_paths, start_project};
use crate::support::socket::SocketClient;
use crate::support::{Agent, CommandExt, Outcome};

const SCANNER_SCRIPT: &str = "! git diff --cached | grep -q PASSWORD";

fn commit_through_socket(agent: &Agent, mut parameters: Value) -> Value {
    parameters["message"] = "Edit".into();
    let request = json!({"operation": "commit", "tree": agent.directory, "parameters": parameters});
    SocketClient::connect(agent).send_request(&request)
}

fn commit_with_path(agent: &Agent, path: impl Into<OsString>) -> Outcome {
    let mut command = agent.build_command(&["--json", "commit", "-m", "Edit"]);
    command.env("PATH", path.into()).run()
}

fn is_committed(agent: &Agent, path: &str) -> bool {
    agent.run(&["cat", "HEAD", path]).exit_status == Some(0)
}

/// Returns a `PATH` that starts with git 2.54 or later.
fn find_new_git_path() -> Option<String> {
    let Ok(program) = std::env::var("WEIR_TEST_NEW_GIT") else {
        assert!(
            std::env::var_os("CI").is_none(),
            "WEIR_TEST_NEW_GIT must name git 2.54 or later"
        );
        return None;
    };
    let directory = Path::new(&program).parent().unwrap().display();
    Some(format!("{directory}:{}", std::env::var("PATH").unwrap()))
}

#[test]
fn file_with_a_required_filter_is_refused_through_each_interface() {
    let (_cluster, agent) = start_project();
    agent.write_file(
        ".gitattributes",
        "[attr]secret filter=crypt\n*.bin filter=lfs\n",
    );
    agent.write_file("source/.gitattributes", "*.env secret\nopen.env !filter\n");
    agent.write_file("source/old.env", "ciphertext");
    agent.commit_and_push("Attributes");
    agent.run_git("config filter.crypt.required true");
    agent.run_git("config filter.lfs.required true");
    agent.write_file("source/new.env", "plain text");
    for options in [&[][..], &["--no-verify"], &["--dry-run"]] {
        let outcome = agent.try_json(&[&["commit", "-m", "Edit"], options].concat());
        outcome.expect_error(1, "invalid_state");
        assert!(outcome.get_text().contains("source/new.env"));
    }
    let reply = commit_through_socket(&agent, json!({"no_verify": true}));
    assert_eq!(reply["error"]["code"], "invalid_state");

    agent.write_file("source/old.env", "ciphertext");
    agent.write_file("source/open.env", "");
    agent.write_file("large.bin", "");
    let reply = commit_through_socket(&agent, json!({"allowed_paths": ["source/new.env"]}));
    assert_eq!(reply["result"]["changed_file_count"], 3, "{reply}");
}

#[test]
fn socket_commit_fails_where_a_hook_applies_unless_it_skips_it() {
    let (_cluster, agent) = start_project();
    for name in ["pre-commit", "prepare-commit-msg", "commit-msg"] {
        let path = format!(".git/hooks/{name}");
        write_hook(&agent, &path, "touch ../has-run; exit 1");
        agent.write_file("library.txt", name);
        assert_eq!(
            commit_through_socket(&agent, json!({}))["error"]["code"],
            "hook_failed"
        );
        assert!(!agent.directory.join("../has-run").exists());
        agent
            .try_json(&["commit", "-m", "Edit"])
            .expect_error(1, "hook_failed");
        assert!(commit_through_socket(&agent, json!({"no_verify": true}))["result"].is_object());
        for path in [&path, "../has-run"] {
            fs::remove_file(agent.directory.join(path)).unwrap();
        }
    }
}

#[test]
fn configured_hook_runs() {
    let Some(path) = find_new_git_path() else {
        return;
    };
    let (_cluster, agent) = start_project();
    write_hook(&agent, "../scanner", SCANNER_SCRIPT);
    agent.run_git("config hook.scanner.event pre-commit");
    agent.run_git("config hook.scanner.command ../scanner");
    agent.write_file("settings.txt", "PASSWORD=sample");
    commit_with_path(&agent, &path).expect_error(1, "hook_failed");
    assert_eq!(
        commit_through_socket(&agent, json!({}))["error"]["code"],
        "hook_failed"
    );
    agent.write_file("settings.txt", "");
    commit_with_path(&agent, &path).expect_success();
    agent.run_git("config hook.scanner.enabled false");
    agent.write_file("settings.txt", "PASSWORD=sample");
    assert!(commit_through_socket(&agent, json!({}))["result"].is_object());
}

#[test]
fn hook_of_a_repository_that_weir_did_not_make_runs() {
    let (cluster, _alice) = start_project();
    let agent = cluster.clone_agent("bob", &["--no-git"]);
    agent.run_git("init");
    write_hook(&agent, ".git/hooks/pre-commit", SCANNER_SCRIPT);
    agent.write_file("settings.txt", "PASSWORD=sample");
    agent
        .try_json(&["commit", "-m", "Edit"])
        .expect_error(1, "hook_failed");
    agent.write_file("settings.txt", "");
    agent.run_json(&["commit", "-m", "Edit"]);
}

/// Makes the tree ignore `*.env` if `condition` holds.
fn include_excludes(agent: &Agent, condition: &str) {
    agent.write_file("../excludes", "*.env\n");
    agent.write_file("../included", "[core]\nexcludesFile = ../excludes\n");
    agent.run_git(&format!("config includeIf.{condition}.path ../../included"));
    agent.write_file("local.env", "private");
    agent.write_file("library.txt", "edited");
}

#[test]
fn git_decides_a_condition_and_a_commit_that_cannot_ask_it_takes_no_new_file() {
    let (cluster, agent) = start_project();
    let link = cluster.get_root().join("projects");
    symlink(".", &link).unwrap();
    include_excludes(&agent, &format!("gitdir:{}/", link.display()));
    assert_eq!(
        commit_through_socket(&agent, json!({}))["error"]["code"],
        "invalid_state"
    );
    commit_with_path(&agent, "/nonexistent").expect_error(1, "invalid_state");
    let mut command = agent.build_command(&["commit", "-m", "Edit"]);
    command
        .env("PWD", link.join("alice"))
        .run()
        .expect_success();
    assert!(!is_committed(&agent, "local.env"));
    // Without that `PWD`, the condition is false.
    agent.run_json(&["commit", "-m", "Add"]);
    assert!(is_committed(&agent, "local.env"));
}

#[test]
fn condition_that_only_a_new_git_knows_applies() {
    let Some(path) = find_new_git_path() else {
        return;
    };
    let (_cluster, agent) = start_project();
    include_excludes(&agent, "worktree:**/alice");
    commit_with_path(&agent, path).expect_success();
    assert!(!is_committed(&agent, "local.env"));
}

#[test]
fn commit_with_plain_settings_runs_no_git_and_needs_none() {
    let (cluster, agent) = start_project();
    agent.write_file("../excludes", "*.pem\n");
    agent.write_file("../identity", "[user]\nname = Agent\n");
    agent.run_git("config includeIf.onbranch:main.path ../../identity");
    agent.run_git("config core.excludesFile ../excludes");
    agent.run_git("config core.ignoreCase true");
    write_hook(&agent, "../bin/git", ": >../has-run; exit 2");
    agent.write_file("KEY.PEM", "private");
    for (name, path) in [("first", "bin"), ("second", "nonexistent")] {
        agent.write_file(name, "");
        commit_with_path(&agent, cluster.get_root().join(path)).expect_success();
    }
    agent.write_file("third", "");
    assert!(commit_through_socket(&agent, json!({}))["result"].is_object());
    assert!(!is_committed(&agent, "KEY.PEM"));
    assert!(!agent.directory.join("../has-run").exists());
}

#[test]
fn excludes_file_below_the_prefix_of_git_applies() {
    let (cluster, agent) = start_project();
    agent.write_file("../excludes", "*.env\n");
    let (parents, root) = ("/..".repeat(16), cluster.get_root().display());
    agent.run_git(&format!(
        "config core.excludesFile %(prefix){parents}{root}/excludes"
    ));
    agent.write_file("local.env", "private");
    agent.write_file("new.txt", "");
    agent.run_json(&["commit", "-m", "Add"]);
    assert!(!is_committed(&agent, "local.env"));
}

#[test]
fn new_worktree_gets_the_hooks_excludes_and_settings_of_its_source() {
    let (cluster, alice) = start_project();
    alice.write_file(".git/info/exclude", "/.weir\n.env\n");
    // The new tree lacks this ignored file.
    write_hook(&alice, "scanner.log", SCANNER_SCRIPT);
    symlink(
        "../../scanner.log",
        alice.directory.join(".git/hooks/pre-commit"),
    )
    .unwrap();
    write_hook(
        &alice,
        ".git/hooks/commit-msg",
        "git config review.trailer >>\"$1\"",
    );
    alice.run_git("config review.trailer Checked");
    alice.run_json(&["worktree", "add", "../second"]);
    let agent = Agent::new(cluster.get_root().join("second"), "second");
    agent.write_file(".env", "PASSWORD=sample");
    agent.write_file("settings.txt", "PASSWORD=sample");
    assert_eq!(list_changed_paths(&agent), ["settings.txt"]);
    agent
        .try_json(&["commit", "-m", "Edit"])
        .expect_error(1, "hook_failed");
    agent.write_file("settings.txt", "");
    agent.run_json(&["commit", "-m", "Edit"]);
    assert_eq!(agent.run_git("log -1 --format=%B"), "Edit Checked");
}

#[test]
fn clone_and_git_init_apply_the_template_directory() {
    let (cluster, alice) = start_project();
    let root = cluster.get_root();
    write_hook(&alice, "../template/hooks/pre-commit", SCANNER_SCRIPT);
    alice.write_file("../template/info/exclude", ".env\n");
    let config = format!("[init]\ntemplateDir = {}/template\n", root.display());
    alice.write_file("../global", config);
    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    let bob = Agent::new(root.join("bob"), "bob");
    let client_path = cluster.get_client_config();
    let clone_arguments = [
        "clone",
        client_path.to_str().unwrap(),
        "../bob",
        "--no-daemon",
    ];
    for (agent, arguments) in [(&alice, &["git", "init"][..]), (&bob, &clone_arguments)] {
        let mut command = alice.build_command(arguments);
        command
            .env("GIT_CONFIG_GLOBAL", root.join("global"))
            .run()
            .expect_success();
        agent.write_file(".env", "");
        agent.write_file("settings.txt", "PASSWORD=sample");
        assert_eq!(list_changed_paths(agent), ["settings.txt"]);
        agent
            .try_json(&["commit", "-m", "Edit"])
            .expect_error(1, "hook_failed");
    }
}

#[test]
fn new_worktree_inherits_no_file_from_outside_its_source() {
    let (cluster, agent) = start_project();
    agent.write_file("../outside", "* private\n");
    let link = agent.directory.join(".git/info/attributes");
    fs::remove_file(&link).unwrap();
    symlink(cluster.get_root().join("outside"), link).unwrap();
    let outcome = agent.try_json(&["worktree", "add", "../second"]);
    assert_eq!(outcome.exit_status, Some(1));
    assert!(outcome.get_text().contains("outside the working tree"));
    assert!(!cluster.get_root().join("second").exists());
}

#[test]
fn settings_of_an_enclosing_git_command_apply_without_a_daemon() {
    let (cluster, _alice) = start_project();
    let agent = cluster.clone_agent("bob", &["--no-daemon"]);
    agent.write_file("../excludes", "*.env\n");
    agent.write_file("local.env", "private");
    fs::remove_file(agent.directory.join("library.txt")).unwrap();
    let mut command = agent.build_command(&["commit", "-m", "Delete"]);
    command.env("GIT_CONFIG_PARAMETERS", "'core.excludesFile'='../excludes'");
    command.run().expect_success();
    assert!(!is_committed(&agent, "local.env") && !is_committed(&agent, "library.txt"));
}

#[test]
fn socket_commit_under_a_condition_fails_only_for_a_file_that_the_condition_decides() {
    let (_cluster, agent) = start_project();
    agent.write_file("../common", "*.swp\n*.pem\n");
    agent.run_git("config core.excludesFile ../common");
    include_excludes(&agent, "gitdir:/nonexistent/");
    agent.write_file("../excludes", "*.swp\n*.env\n");
    agent.write_file("new.txt", "");
    agent.write_file("new.swp", "");
    // Only the conditional file ignores the first, and only the other file the second.
    for path in ["local.env", "local.pem"] {
        agent.write_file(path, "private");
        let reply = commit_through_socket(&agent, json!({}));
        assert_eq!(reply["error"]["code"], "invalid_state", "{reply}");
        fs::remove_file(agent.directory.join(path)).unwrap();
    }
    assert!(commit_through_socket(&agent, json!({}))["result"].is_object());
    assert!(is_committed(&agent, "new.txt") && !is_committed(&agent, "new.swp"));

    agent.write_file("../included", "[core]\nignoreCase = true\n");
    agent.write_file("second.txt", "");
    assert!(commit_through_socket(&agent, json!({}))["result"].is_object());
    agent.write_file("KEY.PEM", "private");
    let reply = commit_through_socket(&agent, json!({}));
    assert_eq!(reply["error"]["code"], "invalid_state", "{reply}");
}

#[test]
fn socket_commit_under_a_condition_fails_only_if_a_possible_directory_has_a_hook() {
    let (_cluster, agent) = start_project();
    agent.write_file("../included", "[core]\nhooksPath = ../hooks\n");
    agent.run_git("config includeIf.gitdir:/nonexistent/.path ../../included");
    write_hook(&agent, "../hooks/pre-push", "exit 1");
    agent.write_file("library.txt", "edited");
    for path in ["../hooks/commit-msg", ".git/hooks/pre-commit"] {
        write_hook(&agent, path, "exit 1");
        let reply = commit_through_socket(&agent, json!({}));
        assert_eq!(reply["error"]["code"], "hook_failed", "{reply}");
        fs::remove_file(agent.directory.join(path)).unwrap();
    }
    assert!(commit_through_socket(&agent, json!({}))["result"].is_object());
}

#[test]
fn empty_values_select_the_global_files_that_git_selects() {
    let (cluster, agent) = start_project();
    agent.write_file("../home/.config/git/ignore", "*.env\n");
    let commit_files = |name: &str| {
        agent.write_file(name, "");
        agent.write_file("local.env", "private");
        let mut command = agent.build_command(&["commit", "-m", "Add"]);
        command
            .env("HOME", cluster.get_root().join("home"))
            .env("XDG_CONFIG_HOME", "")
            .env_remove("GIT_CONFIG_GLOBAL");
        command.run().expect_success();
        is_committed(&agent, "local.env")
    };
    assert!(!commit_files("first"));
    agent.write_file("../home/.config/git/config", "[core]\nexcludesFile =\n");
    assert!(commit_files("second"));
}

#[test]
fn hook_without_an_interpreter_line_runs_in_the_shell() {
    let (_cluster, agent) = start_project();
    write_hook(&agent, ".git/hooks/commit-msg", "");
    let script = "echo checking; grep -q Ticket \"$1\"\n";
    fs::write(agent.directory.join(".git/hooks/commit-msg"), script).unwrap();
    agent.write_file("library.txt", "edited");
    agent
        .try_json(&["commit", "-m", "Edit"])
        .expect_error(1, "hook_failed");
    agent.run_json(&["commit", "-m", "Ticket"]);
}
