//! `git import` and `git export` against a running cluster. The crate weir-git tests the conversion in depth.

pub mod copies;
mod durability;
mod legacy_exports;
mod outdated_leaves;
mod sha256;
mod unlanded_imports;

use std::path::Path;

use crate::support::{Cluster, CommandExt, run_git, write_executable};

/// Imports `stream` into a new git repository, and returns the id of `main`.
fn create_repository(directory: &Path, stream: &[u8]) -> String {
    run_git(directory, &["init", "--quiet", "--bare"], b"");
    run_git(directory, &["fast-import", "--quiet"], stream);
    run_git(directory, &["rev-parse", "main"], b"")
}

/// Each commit rewrites a file of 100 KB, so that delta chains span several writes of the leaf.
fn build_stream() -> String {
    let format_commit = |number: usize| {
        let content = format!("version {number:03}\n{}", "unchanged\n".repeat(10_000));
        let header =
            format!("commit refs/heads/main\ncommitter A <a@example.com> {number} +0100\ndata 0\n");
        format!(
            "{header}M 644 inline file\ndata {}\n{content}\n",
            content.len()
        )
    };
    (1..=100).map(format_commit).collect()
}

#[test]
fn a_cut_import_shows_nothing_and_a_repeated_one_reaches_another_agent_once() {
    let cluster = Cluster::start(3);
    let [importer, reader] = ["importer", "reader"].map(|name| cluster.clone_agent(name, &[]));
    let stream = build_stream();
    let import = |stream: &str| {
        importer
            .build_command(&[
                "--json",
                "git",
                "import",
                "-",
                "--allow-missing-done",
                "--push",
            ])
            .run_with_input(stream.as_bytes())
    };

    import(&stream[..stream.len() * 3 / 5 + 5_000]).expect_error(1, "invalid_input");
    assert_eq!(importer.run_json(&["status"])["visible_count"], 0);
    assert_eq!(import(&stream).expect_json()["imported_count"], 100);
    let digest = importer.run_json(&["status"])["visible_digest"].clone();
    let report = import(&stream).expect_json();
    assert_eq!(
        (&report["imported_count"], &report["existing_count"]),
        (&0.into(), &100.into())
    );

    reader.run_json(&["wait", report["branches"][0]["id"].as_str().unwrap()]);
    reader.run_json(&["checkout", "main"]);
    assert!(reader.read_file("file").starts_with("version 100\n"));
    assert_eq!(reader.run_json(&["status"])["visible_digest"], digest);
    let exported = reader.run(&["git", "export"]).stdout;
    assert_eq!(
        reader.run_json(&["git", "export"])["stream"]
            .as_str()
            .map(str::as_bytes),
        Some(&*exported)
    );
    let root = cluster.get_root();
    assert_eq!(
        create_repository(&root.join("copy"), &exported),
        create_repository(&root.join("original"), stream.as_bytes())
    );
}

#[test]
fn an_agents_commit_on_imported_history_fast_forwards_the_git_repository() {
    let cluster = Cluster::start(3);
    let (agent, directory) = (
        cluster.clone_agent("agent", &[]),
        cluster.get_root().join("original"),
    );
    let original_id = create_repository(
        &directory,
        (build_stream() + "reset refs/tags/v1\nfrom refs/heads/main\n").as_bytes(),
    );
    let path = directory.to_str().unwrap();
    let outcome = agent.run(&["git", "import", path]);
    assert!(
        outcome.expect_success().starts_with("imported 100 commits") && outcome.stderr.is_empty()
    );
    agent.run_json(&["push"]);
    assert_eq!(
        agent.run_json(&["show", "v1"])["id"],
        agent.run_json(&["show", original_id.trim()])["id"]
    );

    agent.run_json(&["checkout", "main"]);
    agent.write_file("new", "from weir\n");
    agent.commit_and_push("Add a file");
    agent.run_json(&["tag", "v2"]);
    assert_eq!(agent.run_json(&["git", "export", path])["commit_count"], 1);
    assert_eq!(
        run_git(&directory, &["rev-parse", "main^"], b""),
        original_id
    );
    assert_eq!(
        run_git(&directory, &["show", "main:new"], b""),
        "from weir\n"
    );
    assert_eq!(run_git(&directory, &["show", "v2:new"], b""), "from weir\n");
    assert_eq!(
        agent.run_json(&["git", "import", path])["imported_count"],
        0
    );

    agent
        .try_json(&["git", "import", cluster.get_root().to_str().unwrap()])
        .expect_error(1, "invalid_input");
    agent
        .try_json(&["git", "export", "--branch", "absent"])
        .expect_error(1, "not_found");
}

#[test]
fn killed_git_process_is_retryable() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let mock_path = cluster.get_root().join("git");
    write_executable(&mock_path, "#!/bin/sh\nkill -KILL $$\n");
    for arguments in [
        ["--json", "git", "import", ".."],
        ["--json", "git", "export", "../exported"],
    ] {
        agent
            .build_command(&arguments)
            .env("PATH", cluster.get_root())
            .run()
            .expect_error(4, "unavailable");
    }
}

#[test]
fn shallow_leaf_exports_only_after_it_has_the_whole_history() {
    let cluster = Cluster::start(2);
    let author = cluster.clone_agent("author", &[]);
    let arguments = ["git", "import", "-", "--allow-missing-done", "--push"];
    author
        .build_command(&arguments)
        .run_with_input(build_stream().as_bytes())
        .expect_success();
    let agent = cluster.clone_agent("agent", &["--depth", "1"]);
    agent
        .try_json(&["git", "export", "../exported"])
        .expect_error(1, "history_missing");
    agent.run_json(&["scope", "widen", "--depth", "1000000"]);
    assert_eq!(
        agent.run_json(&["git", "export", "../exported"])["commit_count"],
        100
    );
}

#[test]
fn an_export_right_after_a_landing_has_it() {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &[]);
    let directory = cluster.get_root().join("exported");
    agent.write_file("file", "base");
    agent.commit_and_push("base");
    for name in ["first", "second", "third", "fourth", "fifth"] {
        agent.run_json(&["checkout", "main", "--new-branch", name]);
        agent.write_file("file", name);
        agent.commit_and_push(name);
        agent.run_json(&["land", "--no-checkout"]);
        agent.run_json(&["git", "export", directory.to_str().unwrap()]);
        assert_eq!(run_git(&directory, &["show", "main:file"], b""), name);
    }
}

#[test]
fn a_scoped_leaf_imports_a_new_commit_beside_a_tag_outside_its_scope() {
    let cluster = Cluster::start(2);
    let directory = cluster.get_root().join("original");
    let format_commit = |number: usize, parent: &str| {
        format!(
            "commit refs/heads/main\ncommitter A <a> {number} +0000\ndata 0\n{parent}M 644 inline file\ndata 3\n{number:03}\n"
        )
    };
    let stream: String = (1..=300).map(|number| format_commit(number, "")).collect();
    create_repository(&directory, stream.as_bytes());
    run_git(&directory, &["tag", "old", "main~290"], b"");
    let arguments = ["git", "import", directory.to_str().unwrap(), "--push"];
    cluster.clone_agent("author", &[]).run_json(&arguments);

    // A `.git` would fetch the tag's commit.
    let agent = cluster.clone_agent("agent", &["--depth", "1", "--branch", "main", "--no-git"]);
    let stream = format_commit(301, "from refs/heads/main^0\n");
    run_git(&directory, &["fast-import", "--quiet"], stream.as_bytes());
    let report = agent.run_json(&arguments);
    assert_eq!(report["imported_count"], 1);
    assert_eq!(report["warnings"][0]["name"], "refs/tags/old");
    assert_eq!(agent.run_json(&["cat", "main", "file"])["content"], "301");
    let old_git_id = run_git(&directory, &["rev-parse", "main~100"], b"");
    assert_eq!(
        agent.run_json(&["cat", old_git_id.trim(), "file"])["content"],
        "201"
    );
}

#[test]
fn a_submodule_that_both_sides_changed_conflicts_until_it_is_resolved() {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &[]);
    let directory = cluster.get_root().join("exported");
    let branches = ["first", "second", "third"];
    let mut stream = String::new();
    for (number, branch) in (1..).zip(["main"].into_iter().chain(branches)) {
        let parent = if number > 1 { "from :1\n" } else { "" };
        stream += &format!(
            "commit refs/heads/{branch}\nmark :{number}\ncommitter A <a> {number} +0000\ndata 0\n{parent}M 160000 {number:040} library\n"
        );
    }
    agent
        .build_command(&["git", "import", "-", "--allow-missing-done", "--push"])
        .run_with_input(stream.as_bytes())
        .expect_success();
    for branch in branches {
        agent.run_json(&["checkout", branch]);
        agent.write_file(branch, branch);
        agent.commit_and_push(branch);
    }
    let assert_exported_commit = |branch: &str, number: usize| {
        let report = agent.run_json(&["git", "export", directory.to_str().unwrap()]);
        assert_eq!(report["warnings"], serde_json::json!([]));
        let commit = run_git(
            &directory,
            &["rev-parse", &format!("{branch}:library")],
            b"",
        );
        assert_eq!(commit, format!("{number:040}\n"));
    };
    let resolve_conflict = |arguments: &[&str]| {
        agent.try_json(arguments).expect_error(3, "merge_conflict");
        agent
            .try_json(&["commit", "-m", "Merge"])
            .expect_error(3, "merge_conflict");
        let result = agent.run_json(&["resolve", "library"]);
        assert_eq!(result["resolved_paths"][0], "library");
        agent.commit_and_push("Merge");
    };
    agent.run_json(&["checkout", "first"]);
    agent.run_json(&["land"]);
    assert_exported_commit("main", 2);

    agent.run_json(&["checkout", "second"]);
    resolve_conflict(&["land"]);
    agent.run_json(&["land"]);
    assert_exported_commit("main", 3);

    agent.run_json(&["checkout", "third"]);
    resolve_conflict(&["merge", "main"]);
    assert_exported_commit("third", 4);
}

#[test]
fn files_that_span_several_batches_pass_through_the_daemon_unchanged() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let mut stream = "commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\n".to_owned();
    for index in 0..1_500 {
        // These exceed a batch's size and its count, and include empty and equal files.
        let line_count = if index < 100 { 10_000 } else { index % 10 };
        let content = format!("{index:04}\n").repeat(line_count);
        stream += &format!(
            "M 644 inline {index:04}\ndata {}\n{content}\n",
            content.len()
        );
    }
    assert!(agent.get_daemon_pid().is_some());
    agent
        .build_command(&["git", "import", "-", "--allow-missing-done", "--push"])
        .run_with_input(stream.as_bytes())
        .expect_success();
    let exported = agent.run(&["git", "export"]).stdout;
    let root = cluster.get_root();
    assert_eq!(
        create_repository(&root.join("copy"), &exported),
        create_repository(&root.join("original"), stream.as_bytes())
    );
}

#[test]
fn annotated_tags_keep_their_ids_through_a_repository_and_a_stream() {
    let stream = "commit refs/heads/main\nmark :1\ncommitter A <a> 1 +0000\ndata 0\n\
        tag v1\nfrom :1\ntagger B <b> 2 +0100\ndata 8\nRelease\nreset refs/tags/plain\nfrom :1\n";
    for source in ["-", "../original"] {
        let cluster = Cluster::start(2);
        let agent = cluster.clone_agent("agent", &[]);
        let root = cluster.get_root();
        create_repository(&root.join("original"), stream.as_bytes());
        let mut command =
            agent.build_command(&["git", "import", source, "--allow-missing-done", "--push"]);
        command.run_with_input(stream.as_bytes()).expect_success();
        agent.run_json(&["git", "export", "../exported"]);
        create_repository(
            &root.join("streamed"),
            &agent.run(&["git", "export"]).stdout,
        );
        let list_refs = |name: &str| run_git(&root.join(name), &["for-each-ref"], b"");
        assert_eq!(list_refs("exported"), list_refs("original"));
        assert_eq!(list_refs("streamed"), list_refs("original"));
    }
}

#[test]
fn a_merge_keeps_the_conversion_of_a_file_that_already_had_the_lfs_attribute() {
    let cluster = Cluster::start(2);
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare"], b"");
    let hash = "ed7002b439e9ac845f22357d822bac1444730fbdb6016d3ec9432297b9ec9f73";
    let object_directory = source.join("lfs/objects/ed/70");
    std::fs::create_dir_all(&object_directory).unwrap();
    std::fs::write(object_directory.join(hash), "content").unwrap();
    let pointer =
        format!("version https://git-lfs.github.com/spec/v1\noid sha256:{hash}\nsize 7\n");
    let mut stream = String::new();
    for (branch, parent, path, content) in [
        ("main", "", "model.bin", "content"),
        ("main", "", ".gitattributes", "*.bin filter=lfs\n"),
        ("task", "from refs/heads/main\n", "model.bin", &pointer),
        ("task", "", "notes", "notes"),
    ] {
        let length = content.len();
        stream += &format!(
            "commit refs/heads/{branch}\ncommitter A <a> 1 +0000\ndata 0\n{parent}M 644 inline {path}\ndata {length}\n{content}\n"
        );
    }
    run_git(&source, &["fast-import"], stream.as_bytes());
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&["git", "import", "../source", "--push"]);
    agent.run_json(&["checkout", "main"]);
    agent.write_file("file", "content");
    agent.commit_and_push("Move main");
    agent.run_json(&["checkout", "task"]);
    agent.run_json(&["land"]);
    agent.run_json(&["pull"]);
    agent.run_json(&["git", "export", "../exported"]);
    let exported = cluster.get_root().join("exported");
    assert_eq!(
        run_git(&exported, &["show", "main:model.bin"], b""),
        pointer
    );
}

#[test]
fn export_that_cannot_start_git_for_lack_of_descriptors_fails_with_io() {
    let (_cluster, agent) = crate::git_directory::start_project();
    let mut failure_count = 0;
    for limit in 6..20 {
        let script = format!("ulimit -n {limit}; exec \"$0\" --json git export ../export-{limit}");
        let mut command = std::process::Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_weir")]);
        let outcome = command
            .current_dir(&agent.directory)
            .env_remove("WEIR_TOKEN")
            .run();
        if outcome.get_text().contains("cannot start git") {
            outcome.expect_error(1, "io");
            failure_count += 1;
        }
    }
    assert!(failure_count > 0);
}

#[test]
fn export_works_if_git_allows_only_explicit_bare_repositories() {
    let (cluster, agent) = crate::git_directory::start_project();
    let config_path = cluster.get_root().join("gitconfig");
    std::fs::write(&config_path, "[safe]\nbareRepository = explicit\n").unwrap();
    let mut command = agent.build_command(&["git", "export", "../exported"]);
    assert!(
        command
            .env("GIT_CONFIG_GLOBAL", config_path)
            .output()
            .unwrap()
            .status
            .success()
    );
}
