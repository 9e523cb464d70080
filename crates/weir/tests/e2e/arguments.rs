//! Revisions, paths and files in the forms that users and their tools produce.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use serde_json::json;

use crate::support::{Cluster, CommandExt, build_command, collect_field, get_string};

#[test]
fn suffixes_name_ancestors_and_follow_the_branch_of_a_merge() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let commit = |path: &str| {
        agent.write_file(path, path);
        agent.commit_and_push(path)
    };
    let resolve = |text: &str| agent.try_json(&["files", text]);
    let (root_id, main_id) = (commit("root"), commit("main"));
    agent.run_json(&["checkout", "HEAD^", "--new-branch", "topic"]);
    let topic_id = commit("topic");
    agent.run_json(&["land"]);
    for (text, expected_id) in [
        ("HEAD~", &main_id),
        ("main~2", &root_id),
        ("HEAD~1^", &root_id),
        ("topic", &topic_id),
        ("topic~1", &root_id),
        (&format!("{main_id}~0"), &main_id),
    ] {
        assert_eq!(
            &get_string(&resolve(text).expect_json(), "id"),
            expected_id,
            "{text}"
        );
    }
    assert_eq!(
        agent
            .run(&["cat", "main~2", "root", "--hub", "hub-1"])
            .expect_success(),
        "root"
    );
    resolve("HEAD~3").expect_error(1, "not_found");

    let shallow = cluster.clone_agent("shallow", &["--depth", "1", "--branch", "main"]);
    assert_eq!(shallow.run_json(&["checkout", "HEAD~2"])["id"], root_id);

    agent.run_json(&["checkout", &root_id, "--new-branch", "forked"]);
    let [base_id, _] = ["base", "other"].map(commit);
    agent.run_json(&["checkout", &base_id]);
    agent.write_file("fork", "fork");
    agent.run_json(&["commit", "-m", "fork"]);
    agent.run_json(&["merge", "--all-heads"]);
    assert_eq!(
        resolve("HEAD^").expect_error(1, "ambiguous_revision")["candidates"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    for (text, expected_hint) in [
        ("origin/main", "remote"),
        ("main..HEAD", "ranges"),
        ("fork", "-- PATH"),
    ] {
        assert!(
            get_string(&resolve(text).expect_error(1, "not_found"), "hint").contains(expected_hint)
        );
    }
}

#[test]
fn no_branch_can_change_the_meaning_of_head() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    for arguments in [
        &["checkout", "--new-branch", "HEAD"][..],
        &["commit", "-m", "Add", "--branch", "HEAD", "--dry-run"],
        &["commit", "-m", "Add", "--branch", &"a".repeat(64)],
        &["land", "--into", "HEAD~1"],
    ] {
        agent.try_json(arguments).expect_error(1, "invalid_input");
    }
    let id = agent.commit_and_push("Add");
    let stream = b"commit refs/heads/HEAD\ncommitter A <a@example.com> 1 +0000\ndata 1\nm\n";
    agent
        .build_command(&["git", "import", "-", "--allow-missing-done"])
        .run_with_input(stream)
        .expect_success();
    assert!(
        collect_field(&agent.run_json(&["leaves"])["leaves"], "branch")
            .contains(&"HEAD".to_owned())
    );
    assert_eq!(agent.run_json(&["checkout", "HEAD", "--force"])["id"], id);
}

#[test]
fn printed_paths_and_cursors_are_accepted_as_arguments() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    for name in [&b"dir/\xff"[..], b"\"quoted\""] {
        agent.write_file(OsStr::from_bytes(name), "content");
    }
    for path in collect_field(&agent.run_json(&["status"])["changes"], "path") {
        let commit = agent.run_json(&["commit", "-m", "Add", &path]);
        assert_eq!(commit["changed_file_count"], 1);
        assert_eq!(
            collect_field(&agent.run_json(&["log", "--", &path])["manifests"], "id"),
            [get_string(&commit, "id")]
        );
    }
    // A cursor is base64url, so 1 in 64 starts with a hyphen.
    for command in [&["leaves"][..], &["log"], &["deferred"]] {
        agent
            .try_json(&[command, &["--cursor", "-sA"]].concat())
            .expect_error(1, "invalid_cursor");
    }
    let mut command = agent.build_command(&["--json", "cat", "main", "file"]);
    let error = command
        .current_dir(agent.directory.join("dir"))
        .run()
        .expect_error(1, "not_found");
    assert!(get_string(&error, "hint").contains("root"), "{error}");
}

#[test]
fn ignore_files_from_windows_tools_apply() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("secret.env", "secret");
    let text = "\u{feff}*.env\r\n.gitignore\r\n";
    for content in [
        text.as_bytes().to_vec(),
        text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ] {
        agent.write_file(".gitignore", content);
        assert_eq!(agent.run_json(&["status"])["changes"], json!([]));
    }
}

#[test]
fn wrong_directory_arguments_get_the_next_step() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    for (arguments, expected_text) in [
        (
            &["clone", "../cluster", "../new"][..],
            "cluster/client.toml",
        ),
        (
            &["clone", "https://example.com/repository.git", "../new"],
            "weir cluster up",
        ),
        (
            &["clone", "../cluster/client.toml", "file"],
            "new or empty directory",
        ),
        (&["worktree", "remove", ".."], "weir worktree list"),
        (&["-C", "file", "status"], "existing directory"),
        (
            &["git", "import", "https://example.com/repository.git"],
            "git clone",
        ),
        (
            &["git", "export", "git@example.com:repository.git"],
            "git push",
        ),
        (&["git", "export", "file"], "agent/file"),
        (&["diff", "--", "*.rs"], "not a pattern"),
        (&["log", "--all", "--", "fil?"], "not a pattern"),
        (&["commit", "-am", "Add"], "every change"),
        (&["push", "origin", "main"], "no remotes"),
    ] {
        let outcome = build_command(arguments).current_dir(&agent.directory).run();
        assert!(
            outcome.exit_status != Some(0) && outcome.stderr.contains(expected_text),
            "{outcome:?}"
        );
    }
}

#[test]
fn input_files_are_the_callers_and_never_the_daemons() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    let expected_ids = agent.run_json(&["blob", "put", "file"])["ids"].clone();
    for path in ["-", "/dev/stdin"] {
        let outcome = agent
            .build_command(&["--json", "blob", "put", path])
            .run_with_input(b"content");
        assert_eq!(outcome.expect_json()["ids"], expected_ids);
    }
    let mut import = agent.build_command(&["--json", "git", "import", "/dev/stdin"]);
    import
        .run_with_input(b"garbage\n")
        .expect_error(1, "invalid_input");
    for path in ["/dev/fd/2", "/dev/zero", "."] {
        agent
            .try_json(&["blob", "put", path])
            .expect_error(1, "invalid_input");
    }
}

#[test]
fn worktree_that_contains_another_leaf_is_removed_only_by_force() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["worktree", "add", "../outer"]);
    let inner = cluster.clone_agent("outer/vendor/inner", &["--no-daemon"]);
    inner.write_file("file", "unpushed");
    agent
        .try_json(&["worktree", "remove", "../outer"])
        .expect_error(1, "invalid_state");
    assert_eq!(inner.read_file("file"), "unpushed");
    agent.run_json(&["worktree", "remove", "../outer", "--force"]);
}

#[test]
fn deeply_nested_file_is_committed_and_ignore_rules_reach_it() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let prefix = "d/".repeat(500);
    agent.write_file("d/.gitignore", "*.log");
    for name in ["file", "ignored.log"] {
        agent.write_file(format!("{prefix}{name}"), "content");
    }
    let files = agent.run_json(&["files", &agent.commit_and_push("Add")]);
    assert_eq!(
        collect_field(&files["files"], "path"),
        ["d/.gitignore".to_owned(), format!("{prefix}file")]
    );
}

#[test]
fn message_is_its_paragraphs_and_a_blank_one_commits_nothing() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "first");
    agent.run_json(&["commit", "-m", "Subject", "-m", "", "-m", "Body"]);
    assert_eq!(agent.run_json(&["show"])["message"], "Subject\n\nBody");
    agent.write_file("other", "second");
    for command in [
        &["commit"][..],
        &["merge", "main"],
        &["land"],
        &["revert", "HEAD"],
    ] {
        agent
            .try_json(&[command, &["-m", " \n"]].concat())
            .expect_error(2, "usage");
    }
    assert_eq!(agent.run_json(&["status"])["visible_count"], 1);
}

#[test]
fn variables_read_from_files_are_trimmed_and_never_ignored() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "content");
    for name in ["WEIR_AUTHOR", "WEIR_TOKEN"] {
        let mut command = agent.build_command(&["--json", "commit", "-m", "Add"]);
        let error = command
            .env(name, OsStr::from_bytes(b"\xff\xfeR"))
            .run()
            .expect_error(2, "usage");
        assert!(get_string(&error, "message").contains(name));
    }
    let token = format!("\u{feff}{}\r", cluster.read_client_setting("token"));
    let mut command = agent.build_command(&["commit", "-m", "Add", "--push"]);
    command
        .env("WEIR_AUTHOR", "René\r")
        .env("WEIR_TOKEN", token)
        .run()
        .expect_success();
    assert_eq!(agent.run_json(&["show"])["author"], "René");
}

#[test]
fn show_compares_a_root_with_nothing_and_a_merge_with_its_own_branch() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let commit = |path: &str, branch: &str| {
        agent.write_file(path, "content\n");
        get_string(
            &agent.run_json(&[
                "commit",
                "-m",
                path,
                "-m",
                "Second paragraph",
                "--branch",
                branch,
            ]),
            "id",
        )
    };
    let (root_id, main_id) = (commit("root", "main"), commit("main", "main"));
    agent.run_json(&["checkout", &root_id]);
    commit("topic", "topic");
    agent.run_json(&["land"]);
    let list_names = |arguments: &[&str]| {
        agent
            .run(&[arguments, &["--name-only"]].concat())
            .expect_success()
    };
    assert_eq!(
        [list_names(&["show", &root_id]), list_names(&["show"])],
        ["root\n", "topic\n"]
    );
    assert_eq!(list_names(&["diff", &root_id]), "main\ntopic\n");
    let document = agent.run_json(&["show", "--name-only"]);
    assert_eq!(
        (&document["old_id"], document.get("diff")),
        (&json!(main_id), None)
    );
    let text = agent.run(&["show", &main_id]).expect_success();
    assert!(text.contains("    Second paragraph\n"), "{text}");
    assert!(
        text.ends_with(&agent.run(&["diff", &root_id, &main_id]).expect_success()),
        "{text}"
    );
}
