//! An import decides from what the hubs have, and not from its leaf's part of that.

use std::path::PathBuf;

use crate::support::{Agent, Cluster, collect_field, get_string, run_git, wait_until};

const LEAF_OPTIONS: [&[&str]; 4] = [
    &[],
    &["--no-daemon"],
    &["--branch", "main", "--depth", "1"],
    &["--branch", "main", "--depth", "1", "--no-daemon"],
];

fn create_source(cluster: &Cluster) -> PathBuf {
    let source = cluster.get_root().join("source");
    run_git(&source, &["init", "--bare"], b"");
    source
}

/// Moves `main` of the source to a new child of `parent` that adds the file `path`.
fn commit_in_source(cluster: &Cluster, parent: Option<&str>, path: &str) {
    let source = cluster.get_root().join("source");
    let from_line = parent.map_or(String::new(), |parent| {
        format!(
            "from {}\n",
            run_git(&source, &["rev-parse", parent], b"").trim()
        )
    });
    let stream = format!(
        "commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\n{from_line}M 644 inline {path}\ndata 0\n"
    );
    run_git(&source, &["fast-import", "--force"], stream.as_bytes());
}

fn list_main_files(agent: &Agent) -> Vec<String> {
    agent.run_json(&["pull"]);
    collect_field(&agent.run_json(&["files", "main"])["files"], "path")
}

#[test]
fn import_makes_no_copy_of_a_commit_that_its_leaf_lacks() {
    for options in LEAF_OPTIONS {
        let cluster = Cluster::start(2);
        let source = create_source(&cluster);
        commit_in_source(&cluster, None, "base");
        let importer = cluster.clone_agent("importer", options);
        let agent = cluster.clone_agent("agent", &[]);
        run_git(&source, &["branch", "task", "main"], b"");
        agent.run_json(&["git", "import", "../source", "--push"]);
        // The task starts at a manifest that only stands for the ref.
        agent.run_json(&["checkout", "task"]);
        for path in ["first", "second"] {
            agent.write_file(path, "");
            agent.commit_and_push(path);
        }
        agent.run_json(&["git", "export", "../exported"]);
        run_git(
            &cluster.get_root().join("exported"),
            &["branch", "--move", "task", "renamed"],
            b"",
        );
        let report = importer.run_json(&["git", "import", "../exported", "--push"]);
        assert_eq!(report["imported_count"], 0, "{options:?}");
    }
}

#[test]
fn import_without_a_hub_stores_nothing() {
    let cluster = Cluster::start(2);
    create_source(&cluster);
    commit_in_source(&cluster, None, "base");
    let importer = cluster.clone_agent("importer", &["--no-daemon"]);
    cluster.stop();
    let outcome = importer.run(&["--timeout", "1", "git", "import", "../source"]);
    assert_eq!(outcome.exit_status, Some(4), "{}", outcome.stderr);
    assert_eq!(
        importer.run_json(&["heads"])["leaves"],
        serde_json::json!([])
    );
}

#[test]
fn import_of_a_force_pushed_main_is_refused_until_it_is_allowed() {
    let import_arguments = ["git", "import", "../source", "--push"];
    for options in LEAF_OPTIONS {
        let cluster = Cluster::start(2);
        let source = create_source(&cluster);
        commit_in_source(&cluster, None, "base");
        commit_in_source(&cluster, Some("main"), "dropped");
        let agent = cluster.clone_agent("agent", &[]);
        agent.run_json(&import_arguments);
        agent.run_json(&["checkout", "main"]);
        for path in ["first", "second"] {
            agent.write_file(path, "");
            agent.commit_and_push(path);
        }
        let importer = cluster.clone_agent("importer", options);
        importer.run_json(&import_arguments);

        run_git(&source, &["branch", "--force", "main", "main~1"], b"");
        importer
            .try_json(&import_arguments)
            .expect_error(1, "invalid_state");
        commit_in_source(&cluster, Some("main"), "replacement");
        let outcome = importer.try_json(&import_arguments);
        outcome.expect_error(1, "invalid_state");
        assert_eq!(
            list_main_files(&agent),
            ["base", "dropped", "first", "second"]
        );

        importer.run_json(&[&import_arguments[..], &["--allow-divergence"]].concat());
        agent.run_json(&["pull"]);
        agent.run_json(&["checkout", "main"]);
        let dropped_id = get_string(&outcome.parse_json()["error"], "id");
        agent.run_json(&["revert", &dropped_id, "--push"]);
        // Later imports continue the accepted one.
        commit_in_source(&cluster, Some("main"), "third");
        importer.run_json(&import_arguments);
        assert_eq!(
            list_main_files(&agent),
            ["base", "first", "replacement", "second", "third"]
        );
    }
}

#[test]
fn steps_of_the_hint_keep_the_changes_that_an_amended_commit_still_has() {
    let import_arguments = ["git", "import", "../source", "--push"];
    let cluster = Cluster::start(2);
    let source = create_source(&cluster);
    commit_in_source(&cluster, None, "base");
    commit_in_source(&cluster, Some("main"), "kept");
    let agent = cluster.clone_agent("agent", &[]);
    agent.run_json(&import_arguments);
    agent.run_json(&["checkout", "main"]);
    let arguments = [
        "commit-tree",
        "-m",
        "Amended",
        "-p",
        "main~1",
        "main^{tree}",
    ];
    run_git(&source, &["config", "user.name", "A"], b"");
    run_git(&source, &["config", "user.email", "a"], b"");
    let amended_id = run_git(&source, &arguments, b"");
    run_git(
        &source,
        &["branch", "--force", "main", amended_id.trim()],
        b"",
    );

    let error = agent
        .try_json(&import_arguments)
        .expect_error(1, "invalid_state");
    let (hint, dropped_id) = (get_string(&error, "hint"), get_string(&error, "id"));
    let mut steps = [
        ("weir revert", vec!["revert", &dropped_id, "--push"]),
        (
            "--allow-divergence",
            [&import_arguments[..], &["--allow-divergence"]].concat(),
        ),
    ];
    steps.sort_by_key(|(text, _)| hint.find(text).expect("the hint names each step"));
    for (_, arguments) in steps {
        agent.run_json(&arguments);
        agent.run_json(&["checkout", "main"]);
    }
    assert_eq!(list_main_files(&agent), ["base", "kept"]);
}

#[test]
fn export_to_a_hyphen_writes_the_stream_and_creates_no_directory() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "");
    agent.commit_and_push("Start");
    let stream = agent.run(&["git", "export", "-"]).get_text();
    assert!(stream.ends_with("done\n"), "{stream}");
    assert!(!agent.directory.join("-").exists());
}

#[test]
fn force_push_is_refused_also_before_the_earlier_import_has_landed() {
    let cluster = Cluster::start(2);
    create_source(&cluster);
    commit_in_source(&cluster, None, "base");
    commit_in_source(&cluster, Some("main"), "dropped");
    let importer = cluster.clone_agent("importer", &[]);
    importer.run_json(&["git", "import", "../source"]);
    commit_in_source(&cluster, Some("main~1"), "replacement");
    importer
        .try_json(&["git", "import", "../source"])
        .expect_error(1, "invalid_state");
}

#[test]
fn object_format_option_decides_for_a_new_repository_and_must_match_an_existing_one() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("file", "");
    agent.commit_and_push("Start");
    let export_as =
        |format| agent.try_json(&["git", "export", "../exported", "--object-format", format]);
    export_as("sha256").expect_json();
    let git_id = run_git(
        &cluster.get_root().join("exported"),
        &["rev-parse", "main"],
        b"",
    );
    assert_eq!(git_id.trim().len(), 64);
    export_as("sha1").expect_error(1, "invalid_input");
}

#[test]
fn force_push_is_refused_after_an_import_has_landed_through_a_resolution_or_a_task() {
    for task in [None, Some("task")] {
        let cluster = Cluster::start(2);
        let source = create_source(&cluster);
        commit_in_source(&cluster, None, "base");
        let agent = cluster.clone_agent("agent", &[]);
        let import_arguments = ["git", "import", "../source", "--push"];
        agent.run_json(&import_arguments);
        // This task starts at the first import, and lands after the second.
        let old_agent = cluster.clone_agent("old", &[]);
        old_agent.write_file("old", "");
        old_agent.run_json(&["commit", "-m", "Old", "--branch", "old"]);
        agent.run_json(&["checkout", "main"]);
        agent.write_file("dropped", "conflict");
        agent.commit_and_push("Conflict");
        let stream = b"commit refs/heads/main\ncommitter A <a> 1 +0000\ndata 0\nfrom main^0\nM 644 inline dropped\ndata 4\ngit\n";
        run_git(&source, &["fast-import"], stream);
        let report = agent.try_json(&import_arguments).parse_json();
        let import_id = get_string(&report["branches"][0], "id");
        agent.run_json(&["checkout", &import_id]);
        if let Some(task) = task {
            agent.write_file("task", "");
            agent.run_json(&["commit", "-m", "Task", "--branch", task]);
        }
        assert_eq!(agent.run(&["land"]).exit_status, Some(3));
        agent.write_file("dropped", "git\n");
        agent.run_json(&["commit", "--land"]);
        old_agent.run_json(&["land"]);

        let importer = cluster.clone_agent("importer", &[]);
        importer.run_json(&import_arguments);
        run_git(&source, &["branch", "--force", "main", "main~1"], b"");
        let error = importer
            .try_json(&import_arguments)
            .expect_error(1, "invalid_state");
        assert_eq!(error["id"], import_id);
    }
}

#[test]
fn scoped_import_keeps_new_refs_of_commits_outside_its_scope() {
    for options in &LEAF_OPTIONS[2..] {
        let cluster = Cluster::start(2);
        let source = create_source(&cluster);
        let format_commit = |number| {
            format!(
                "commit refs/heads/main\ncommitter A <a> {number} +0000\ndata 0\nM 644 inline file\ndata 3\n{number:03}\n"
            )
        };
        run_git(
            &source,
            &["fast-import"],
            String::from_iter((1..=300).map(format_commit)).as_bytes(),
        );
        let agent = cluster.clone_agent("agent", &[]);
        let import_arguments = ["git", "import", "../source", "--push"];
        agent.run_json(&import_arguments);
        let importer = cluster.clone_agent("importer", options);
        run_git(&source, &["tag", "v1", "main~200"], b"");
        run_git(&source, &["branch", "release", "main~180"], b"");
        for _ in 0..2 {
            let report = importer.run_json(&import_arguments);
            assert_eq!(report["warnings"], serde_json::json!([]));
        }
        agent.run_json(&["pull"]);
        for (name, expected) in [("v1", "100"), ("release", "120")] {
            assert_eq!(agent.run_json(&["cat", name, "file"])["content"], expected);
        }
    }
}

#[test]
fn import_of_an_unchanged_source_changes_no_head_on_any_leaf() {
    let cluster = Cluster::start(2);
    let source = create_source(&cluster);
    commit_in_source(&cluster, None, "base");
    for branch in ["landed", "continued", "open"] {
        let stream = format!(
            "commit refs/heads/{branch}\ncommitter A <a> 2 +0000\ndata 0\nfrom main^0\nM 644 inline {branch}\ndata 0\n"
        );
        run_git(&source, &["fast-import"], stream.as_bytes());
    }
    let agent = cluster.clone_agent("agent", &[]);
    let import_arguments = ["git", "import", "../source", "--push"];
    agent.run_json(&import_arguments);
    agent.run_json(&["checkout", "landed"]);
    agent.run_json(&["land"]);
    agent.run_json(&["checkout", "continued"]);
    agent.write_file("more", "");
    agent.commit_and_push("Continue");
    let list_heads = || {
        agent.run_json(&["pull"]);
        collect_field(&agent.run_json(&["heads", "--open"])["leaves"], "id")
    };
    wait_until("the landed branch is closed", || list_heads().len() == 3);
    let expected = list_heads();
    for (index, options) in LEAF_OPTIONS.into_iter().enumerate() {
        cluster
            .clone_agent(&format!("importer-{index}"), options)
            .run_json(&import_arguments);
        assert_eq!(list_heads(), expected, "{options:?}");
    }
}
