//! The data that released versions wrote opens whole. `tests/fixtures/README.md` describes the archives.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use toml::Table;

use crate::support::{
    Agent, Cluster, CommandExt, build_command, can_mount_trees, collect_field, get_string, run_git,
    wait_until,
};

const HUB_NAMES: [&str; 2] = ["hub-1", "hub-2"];
const LEAF_NAMES: [&str; 3] = ["leaf", "scoped", "merging"];
/// The configuration keys that an archive lacks, or that must match those that it lacks.
const REPLACED_KEYS: [&str; 9] = [
    "token",
    "tokens",
    "admin_private_key",
    "ca_private_key",
    "ca_certificate",
    "certificate",
    "private_key",
    "listen",
    "hubs",
];

fn read_table(path: &Path) -> Table {
    fs::read_to_string(path).unwrap().parse().unwrap()
}

fn replace_credentials(config: &mut Table, generated: &Table) {
    for (key, value) in config {
        if REPLACED_KEYS.contains(&key.as_str()) {
            *value = generated[key].clone();
        } else if key == "client" {
            replace_credentials(
                value.as_table_mut().unwrap(),
                generated[key].as_table().unwrap(),
            );
        }
    }
}

/// Returns a stopped cluster whose directory and leaves are those of `version`, with new credentials and ports.
pub(crate) fn unpack_release(version: &str, leaf_names: &[&str]) -> Cluster {
    let cluster = Cluster::start(HUB_NAMES.len());
    cluster.stop();
    let (root, generated) = (cluster.get_root(), cluster.get_root().join("generated"));
    fs::rename(cluster.get_directory(), &generated).unwrap();
    let archive =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{version}.tar.zst"));
    tar::Archive::new(zstd::Decoder::new(fs::File::open(archive).unwrap()).unwrap())
        .unpack(root)
        .unwrap();

    let cluster_files = ["admin.toml", "client.toml", "hub-1.toml", "hub-2.toml"];
    let cluster_files = cluster_files.map(|name| (cluster.get_directory().join(name), name));
    let leaf_files = leaf_names
        .iter()
        .map(|name| (root.join(name).join(".weir/config.toml"), "client.toml"));
    let backup_file =
        Some((root.join("backup/config.toml"), "client.toml")).filter(|(path, _)| path.exists());
    for (path, generated_name) in cluster_files
        .into_iter()
        .chain(leaf_files)
        .chain(backup_file)
    {
        let mut config = read_table(&path);
        replace_credentials(&mut config, &read_table(&generated.join(generated_name)));
        fs::write(path, config.to_string()).unwrap();
    }
    // Since 0.6.0 a leaf's token is in a file of its own.
    for name in leaf_names {
        for file in [".git/weir/token", ".weir/secret/.git/token"] {
            let path = root.join(name).join(file);
            if path.exists() {
                let config = read_table(&generated.join("client.toml"));
                fs::write(path, config["token"].as_str().unwrap()).unwrap();
            }
        }
    }
    cluster
}

/// Starts the hubs. The stored admin records have the archive's key, which cannot sign. So hubs without a tip log first
/// run with the new key, which `cluster up` needs to start their group.
fn start_hubs(cluster: &Cluster) {
    let get_log_path = |name| {
        cluster
            .get_directory()
            .join(format!("{name}.data/consensus/tip-log"))
    };
    if !HUB_NAMES.iter().any(|name| get_log_path(name).exists()) {
        let generated = read_table(&cluster.get_root().join("generated/hub-1.toml"));
        let configs = HUB_NAMES.map(|name| {
            let path = cluster.get_hub_config(name);
            let original = read_table(&path);
            let mut config = original.clone();
            config["admin_public_key"] = generated["admin_public_key"].clone();
            fs::write(&path, config.to_string()).unwrap();
            (path, original)
        });
        cluster.restart();
        cluster.stop();
        for (path, original) in configs {
            fs::write(path, original.to_string()).unwrap();
        }
    }
    cluster.restart();
}

fn read_expected(cluster: &Cluster, name: &str) -> Value {
    serde_json::from_slice(
        &fs::read(cluster.get_root().join(format!("expected/{name}.json"))).unwrap(),
    )
    .unwrap()
}

/// Asserts that `actual` has every field of `expected`, except those that depend on time or on a connection.
#[track_caller]
fn assert_contains(actual: &Value, expected: &Value, location: &str) {
    const VOLATILE_FIELDS: [&str; 4] = ["connection", "age_seconds", "attempt_count", "asked"];
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, value) in fields
                .iter()
                .filter(|(name, _)| !VOLATILE_FIELDS.contains(&name.as_str()))
            {
                assert_contains(&actual[name], value, &format!("{location}.{name}"));
            }
        }
        (Value::Array(items), Value::Array(expected_items))
            if items.len() == expected_items.len() =>
        {
            for (index, (item, expected_item)) in items.iter().zip(expected_items).enumerate() {
                assert_contains(item, expected_item, &format!("{location}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{location}"),
    }
}

/// Sorts a log by id, since each node orders concurrent manifests in its own way.
fn sort_manifests(mut log: Value) -> Value {
    log["manifests"]
        .as_array_mut()
        .unwrap()
        .sort_by_key(|manifest| get_string(manifest, "id"));
    log
}

fn verify_hub(cluster: &Cluster, name: &str) -> Value {
    let data_directory = cluster.get_directory().join(format!("{name}.data"));
    build_command(["--json", "verify", "--data-directory"])
        .arg(data_directory)
        .run()
        .expect_json()
}

/// Compares what the node that `hub_option` selects holds with what the leaf `name` held.
#[track_caller]
fn assert_same_repository(cluster: &Cluster, agent: &Agent, hub_option: &[&str], name: &str) {
    let run_query = |arguments: &[&str]| agent.run_json(&[arguments, hub_option].concat());
    let expected_log = sort_manifests(read_expected(cluster, &format!("{name}-log")));
    assert_contains(
        &sort_manifests(run_query(&["log", "--all"])),
        &expected_log,
        name,
    );
    let expected_files = read_expected(cluster, &format!("{name}-files"));
    assert_contains(
        &run_query(&["files", &get_string(&expected_files, "id")]),
        &expected_files,
        name,
    );
    assert_contains(
        &run_query(&["leaves"]),
        &read_expected(cluster, &format!("{name}-leaves")),
        name,
    );
    let mut expected_deferred = read_expected(cluster, &format!("{name}-deferred"));
    if !hub_option.is_empty() {
        let entries = expected_deferred["deferred"].as_array_mut().unwrap();
        for entry in entries {
            entry.as_object_mut().unwrap().remove("pushed_by");
        }
    }
    assert_contains(&run_query(&["deferred"]), &expected_deferred, name);
}

#[test]
fn data_of_version_0_1_0_opens_whole_and_stays_usable() {
    check_release("0.1.0");
}

#[test]
fn data_of_version_0_2_0_opens_whole_and_stays_usable() {
    check_release("0.2.0");
}

#[test]
fn data_of_version_0_3_0_opens_whole_and_stays_usable() {
    check_release("0.3.0");
}

#[test]
fn data_of_version_0_4_0_opens_whole_and_stays_usable() {
    check_release("0.4.0");
}

#[test]
fn data_of_version_0_5_0_opens_whole_and_stays_usable() {
    check_release("0.5.0");
}

#[test]
fn data_of_version_0_6_0_opens_whole_and_stays_usable() {
    check_release("0.6.0");
}

fn check_release(version: &str) {
    let cluster = unpack_release(version, &LEAF_NAMES);
    let agents = LEAF_NAMES.map(|name| Agent::new(cluster.get_root().join(name), name));
    let [leaf, scoped, merging] = &agents;
    // The daemon of these archives' `leaf` was killed before its flush, and in another boot that is a power loss.
    let has_unsynced_transition = ["0.1.0", "0.4.0"].contains(&version);

    // Each node is first read without the others, so that no peer can supply what it fails to open.
    for name in HUB_NAMES {
        assert_contains(
            &verify_hub(&cluster, name),
            &read_expected(&cluster, &format!("{name}-verify")),
            name,
        );
    }
    for (agent, name) in agents.iter().zip(LEAF_NAMES) {
        let mut expected_status = read_expected(&cluster, &format!("{name}-status"));
        if name == "leaf" && has_unsynced_transition {
            expected_status["warnings"] =
                serde_json::json!([{"kind": "possibly_damaged", "path": "script"}]);
        }
        assert_contains(&agent.run_json(&["status"]), &expected_status, name);
        assert_same_repository(&cluster, agent, &[], name);
        agent.run_json(&["verify"]);
    }
    let chunked_content = "a line of a file that is split into chunks\n".repeat(125_000);
    for (name, peer) in HUB_NAMES.into_iter().zip(HUB_NAMES.into_iter().rev()) {
        // Each hub forms a group with its empty peer, and two groups with landings never join. So this runs on copies.
        let [data_directory, position_file] = ["data", "position"].map(|suffix| {
            let copy = format!("copy-{name}.{suffix}");
            std::process::Command::new("cp")
                .args(["-a", &format!("{name}.{suffix}"), &copy])
                .current_dir(cluster.get_directory())
                .run()
                .expect_success();
            copy
        });
        let _hub = cluster.spawn_hub_variant(
            name,
            &[
                ("data_directory", &data_directory),
                ("position_file", &position_file),
            ],
        );
        let detail = cluster
            .wait_for_status(name, "has started", |_| true)
            .node
            .detail
            .unwrap();
        assert!(
            detail.contains("must catch up with one of"),
            "it has found a loss: {detail}"
        );
        // A hub answers only after a peer has, and this one has nothing to supply.
        let [data_directory, position_file] =
            ["data", "position"].map(|suffix| format!("empty-{peer}.{suffix}"));
        let _peer = cluster.spawn_hub_variant(
            peer,
            &[
                ("data_directory", &data_directory),
                ("position_file", &position_file),
            ],
        );
        cluster.wait_for_state(name, weir_sync::NodeState::Serving);
        assert_same_repository(&cluster, merging, &["--hub", name], "merging");
        for path in ["chunked", "source/text"] {
            assert!(
                leaf.run(&["cat", "main", path, "--hub", name])
                    .expect_success()
                    == leaf.read_file(path)
            );
        }
    }
    assert!(leaf.read_file("chunked") == chunked_content);

    start_hubs(&cluster);
    let mut list_tokens = build_command(["--json", "token", "list", "--directory"]);
    let tokens = list_tokens.arg(cluster.get_directory()).run().expect_json()["tokens"].take();
    assert_eq!(
        collect_field(&tokens, "name"),
        ["admin", "default", "reader", "revoked"]
    );
    assert_eq!(
        collect_field(&tokens, "state"),
        ["active", "active", "active", "revoked"]
    );

    assert_eq!(
        leaf.run_json(&["push"])["acknowledged_by"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    let mut arguments = vec!["commit", "-m", "Commit the old edit", "--push"];
    if has_unsynced_transition {
        leaf.try_json(&arguments).expect_error(1, "invalid_state");
        arguments.extend(["--allow", "script"]);
    }
    let edit_id = leaf.run_json(&arguments)["id"].as_str().unwrap().to_owned();
    scoped.run_json(&["checkout", &edit_id]);
    assert_eq!(scoped.read_file("unpushed"), "unpushed\n");
    assert_eq!(scoped.read_file("script"), "#!/bin/sh\nuncommitted\n");
    scoped.run_json(&["scope", "widen", "--depth", "100"]);
    // Token names come with batches, which a scoped leaf does not receive.
    let mut expected_manifests = leaf.run_json(&["log"])["manifests"].take();
    for manifest in expected_manifests.as_array_mut().unwrap() {
        manifest["pushed_by"] = serde_json::Value::Null;
    }
    assert_eq!(scoped.run_json(&["log"])["manifests"], expected_manifests);

    merging
        .try_json(&["commit"])
        .expect_error(3, "merge_conflict");
    merging.write_file("source/text", "resolved\n");
    leaf.run_json(&[
        "checkout",
        &merging.commit_and_push("Resolve the old conflict"),
    ]);
    assert_eq!(
        leaf.run_json(&["log", "--limit", "1"])["manifests"][0]["parents"]
            .as_array()
            .unwrap()
            .len(),
        2
    );

    for entry in read_expected(&cluster, "leaf-deferred")["deferred"]
        .as_array()
        .unwrap()
    {
        let content = ["before-checkpoint\n", "after-checkpoint\n"]
            .into_iter()
            .find(|text| {
                json!(weir_format::Id::compute(
                    weir_format::Kind::Blob,
                    text.as_bytes()
                )) == entry["missing"][0]["id"]
            })
            .unwrap();
        merging
            .build_command(&["blob", "put", "-"])
            .run_with_input(content.as_bytes())
            .expect_success();
        leaf.run_json(&["checkout", &get_string(entry, "id")]);
        assert_eq!(leaf.read_file("late"), content);
    }
    assert_eq!(leaf.run_json(&["status"])["deferred_count"], 0);
    cluster.stop();
    assert_eq!(
        verify_hub(&cluster, "hub-1")["visible_digest"],
        leaf.run_json(&["verify"])["visible_digest"]
    );
}

/// Asserts that the tip of `main` has the heads of the archive `0.3.0-unprotected`, and that the one which
/// conflicts is its only fork.
#[track_caller]
fn assert_heads_are_landed(cluster: &Cluster, agent: &Agent) {
    wait_until("only the conflicting head is a fork", || {
        assert_eq!(agent.run_json(&["pull"])["tips_confirmed"], true);
        agent.run_json(&["branch", "list"])["branches"][0]["fork_count"] == 1
    });
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
    assert_eq!(
        ["first", "second", "contested"].map(|path| agent.read_file(path)),
        ["first\n", "second\n", "newer\n"]
    );
    let heads = agent.run_json(&["leaves", "--branch", "main", "--open"]);
    assert_eq!(
        heads["leaves"][1]["id"],
        read_expected(cluster, "main-heads")["leaves"][1]["id"]
    );
}

#[test]
fn unfinished_work_on_an_unprotected_main_lands_after_the_upgrade() {
    let leaf_names = [
        "scoped-unpushed-land",
        "full-unpushed-land",
        "scoped-conflicted-land",
        "full-conflicted-land",
        "scoped-unpushed-commit",
        "full-unpushed-commit",
        "scoped-conflicted-merge",
        "full-conflicted-merge",
    ];
    let cluster = unpack_release("0.3.0-unprotected", &leaf_names);
    for name in HUB_NAMES {
        assert_contains(
            &verify_hub(&cluster, name),
            &read_expected(&cluster, &format!("{name}-verify")),
            name,
        );
    }
    let agents = leaf_names.map(|name| Agent::new(cluster.get_root().join(name), name));
    for (agent, name) in agents.iter().zip(leaf_names) {
        assert_contains(
            &agent.run_json(&["status"]),
            &read_expected(&cluster, &format!("{name}-status")),
            name,
        );
        assert_contains(
            &sort_manifests(agent.run_json(&["log", "--all"])),
            &sort_manifests(read_expected(&cluster, &format!("{name}-log"))),
            name,
        );
        agent.run_json(&["verify"]);
    }

    start_hubs(&cluster);
    let reader = cluster.clone_agent("reader", &[]);
    assert_eq!(reader.read_file("contested"), "newer\n");
    let mut expected_files = Vec::new();
    for (agent, name) in agents.iter().zip(leaf_names) {
        let (kind, state) = name.split_once('-').unwrap();
        let mut content = format!("{name}\n");
        if state.starts_with("conflicted") {
            agent
                .try_json(&["commit"])
                .expect_error(3, "merge_conflict");
            content += "resolved\n";
            agent.write_file(name, &content);
        }
        match state {
            "unpushed-land" => assert_eq!(agent.run_json(&["land"])["branch"], "main"),
            "conflicted-land" => assert_eq!(agent.run_json(&["commit", "--push"])["landed"], true),
            "unpushed-commit" => {
                assert_eq!(
                    agent.run_json(&["commit", "-m", "Commit the old edit", "--push"])["landed"],
                    true
                );
                expected_files.push((format!("{kind}-uncommitted"), "uncommitted\n".to_owned()));
            }
            _ => {
                agent.commit_and_push("Resolve the old conflict");
                agent.run_json(&["land"]);
            }
        }
        expected_files.push((name.to_owned(), content));
    }
    assert_heads_are_landed(&cluster, &reader);
    for agent in agents.iter().chain([&reader]) {
        agent.run_json(&["pull"]);
        agent.run_json(&["checkout", "main"]);
        for (path, content) in &expected_files {
            assert_eq!(agent.read_file(path), *content);
        }
    }
}

#[test]
fn backup_of_an_unprotected_main_restores_a_cluster_that_lands() {
    let cluster = restore_backup("0.3.0-unprotected");
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("task", "task\n");
    agent.run_json(&["commit", "-m", "Add a file", "--branch", "task"]);
    agent.run_json(&["land"]);
    assert_heads_are_landed(&cluster, &agent);
    assert_eq!(agent.read_file("task"), "task\n");
}

/// Returns a running cluster that has only the backup of the archive `version`.
fn restore_backup(version: &str) -> Cluster {
    let cluster = unpack_release(version, &[]);
    let directory = cluster.get_directory();
    for name in HUB_NAMES {
        fs::remove_dir_all(directory.join(format!("{name}.data"))).unwrap();
        fs::remove_file(directory.join(format!("{name}.position"))).unwrap();
    }
    build_command(["backup", "restore"])
        .arg(cluster.get_root().join("backup"))
        .arg("--config")
        .arg(directory.join("hub-1.toml"))
        .run()
        .expect_success();
    assert_eq!(
        verify_hub(&cluster, "hub-1")["visible_digest"],
        read_expected(&cluster, "hub-1-verify")["visible_digest"]
    );

    start_hubs(&cluster);
    cluster
}

/// Asserts that the hubs have the tips, the policy, the check and the tag of an archive `VERSION-protected`.
#[track_caller]
fn assert_same_branch_records(cluster: &Cluster) {
    let reader = cluster.clone_agent("reader", &[]);
    assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
    for (name, arguments) in [
        ("branches", &["branch", "list"][..]),
        ("tags", &["tag", "--list"]),
        ("checks", &["check", "list", "release"]),
    ] {
        assert_contains(
            &reader.run_json(arguments),
            &read_expected(cluster, name),
            name,
        );
    }
}

#[test]
fn backup_of_version_0_4_0_restores_tips_policies_checks_and_tags() {
    assert_same_branch_records(&restore_backup("0.4.0-protected"));
}

#[test]
fn backup_of_version_0_5_0_restores_a_cluster_that_is_not_finalized() {
    let cluster = restore_backup("0.5.0-protected");
    assert_same_branch_records(&cluster);
    assert_eq!(
        cluster.run_cluster_command(&["status"]).expect_json()["finalized"],
        false
    );
}

#[test]
fn unfinished_work_of_version_0_4_0_lands_after_the_upgrade() {
    check_unfinished_work("0.4.0-protected");
}

#[test]
fn unfinished_work_of_version_0_5_0_lands_after_the_upgrade() {
    check_unfinished_work("0.5.0-protected");
}

#[test]
fn backup_of_version_0_6_0_restores_tips_policies_checks_and_tags() {
    assert_same_branch_records(&restore_backup("0.6.0-protected"));
}

#[test]
fn unfinished_work_of_version_0_6_0_lands_after_the_upgrade() {
    check_unfinished_work("0.6.0-protected");
}

fn check_unfinished_work(archive: &str) {
    if !can_mount_trees() {
        return;
    }
    let leaf_names = ["full", "scoped", "mounted", "conflicted"];
    let cluster = unpack_release(archive, &leaf_names);
    let agents = leaf_names.map(|name| Agent::new(cluster.get_root().join(name), name));
    for (agent, name) in agents.iter().zip(leaf_names) {
        assert_contains(
            &agent.run_json(&["status"]),
            &read_expected(&cluster, &format!("{name}-status")),
            name,
        );
        assert_contains(
            &sort_manifests(agent.run_json(&["log", "--all"])),
            &sort_manifests(read_expected(&cluster, &format!("{name}-log"))),
            name,
        );
        agent.run_json(&["verify"]);
    }

    start_hubs(&cluster);
    assert_same_branch_records(&cluster);
    let [full, .., conflicted] = &agents;
    conflicted.write_file("contested", "resolved\n");
    assert_eq!(conflicted.run_json(&["commit", "--push"])["landed"], true);
    for (agent, name) in agents[..3].iter().zip(leaf_names) {
        agent.run_json(&["commit", "-m", "Commit the old edit"]);
        agent.run_json(&["land"]);
        assert_eq!(agent.read_file("build/deep/output"), format!("{name}\n"));
    }
    for agent in &agents {
        agent.run_json(&["pull"]);
        agent.run_json(&["checkout", "main"]);
        assert_eq!(agent.read_file("contested"), "resolved\n");
        for name in &leaf_names[..3] {
            for state in ["unpushed", "uncommitted"] {
                assert_eq!(
                    agent.read_file(format!("{name}-{state}")),
                    format!("{name}\n")
                );
            }
        }
        assert_eq!(run_git(&agent.directory, &["status", "--short"], b""), "");
    }
    let subjects = run_git(
        &full.directory,
        &["log", "-2", "--format=%s", "private"],
        b"",
    );
    assert_eq!(subjects.trim(), "Private\nCommit while the hubs are down");
}

#[test]
fn unpushed_commit_on_main_lands_after_the_upgrade_however_many_writes_followed_it() {
    let name = "full-unpushed-land";
    let cluster = unpack_release("0.3.0-unprotected", &[name]);
    let agent = Agent::new(cluster.get_root().join(name), name);
    agent.run_json(&["checkout", "--new-branch", "later"]);
    for index in 0..260 {
        agent.write_file("counter", index.to_string());
        agent.run_json(&["commit", "-m", "Count"]);
    }
    // The next command migrates the leaf again, as if the old release had made these commits.
    std::fs::remove_dir_all(agent.directory.join(".weir/state")).unwrap();
    start_hubs(&cluster);
    let reader = cluster.clone_agent("reader", &[]);
    assert_heads_are_landed(&cluster, &reader);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    assert!(crate::landing::list_main_files(&reader).contains(&name.to_owned()));
}
