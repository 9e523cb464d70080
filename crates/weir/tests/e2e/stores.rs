//! Damaged and partly restored stores, and hub processes in unusual states.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use crate::support::hubs::{CheckIn, damage_stored_blob, generate_bytes};
use crate::support::{
    Cluster, CommandExt, Outcome, Signal, build_command, collect_field, get_string, report_skip,
};

const CREATE_BACKUP: &str = "backup create cluster/client.toml backup";
const RESTORE_BACKUP: &str = "backup restore backup --config cluster/hub-1.toml";

fn run_in_root(cluster: &Cluster, command_line: &str) -> Outcome {
    build_command(["--json"])
        .args(command_line.split(' '))
        .current_dir(cluster.get_root())
        .run()
}

/// Runs `script` in the cluster's root, with the binary as `$0`.
fn run_script(cluster: &Cluster, script: &str) -> Outcome {
    Command::new("sh")
        .args(["-c", script, env!("CARGO_BIN_EXE_weir")])
        .current_dir(cluster.get_root())
        .run()
}

/// Says that the test is skipped, if this user cannot create namespaces.
fn can_create_namespaces(cluster: &Cluster) -> bool {
    let probe = run_script(cluster, "unshare -rmpf --mount-proc true");
    if probe.exit_status != Some(0) {
        report_skip(&format!(
            "this user cannot create namespaces: {}",
            probe.stderr
        ));
    }
    probe.exit_status == Some(0)
}

fn flip_bit(bytes: &mut [u8]) {
    bytes[0] ^= 1;
}

#[test]
fn updating_a_backup_repairs_a_damaged_blob_and_a_lost_frame() {
    let cluster = Cluster::start(2);
    let mut check_ins = Vec::new();
    for seed in ["first", "second", "third"] {
        check_ins.push(cluster.push_check_in("hub-1", seed));
        run_in_root(&cluster, CREATE_BACKUP).expect_success();
    }
    let store = cluster.get_root().join("backup/store");
    for (index, content) in [&check_ins[0].files[0].1[..], &check_ins[1].id.0]
        .into_iter()
        .enumerate()
    {
        damage_stored_blob(&store, content, flip_bit);
        assert_eq!(
            run_in_root(&cluster, CREATE_BACKUP).expect_json()["visible_count"],
            3
        );
        let command_line = format!("{RESTORE_BACKUP} --data-directory restored-{index}");
        assert_eq!(
            run_in_root(&cluster, &command_line).expect_json()["visible_count"],
            3
        );
    }
}

#[test]
fn an_interrupted_restore_is_not_served_and_continues_from_an_updated_backup() {
    let cluster = Cluster::start(3);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("large", generate_bytes("large", 3 << 20));
    agent.commit_and_push("Add a large file");
    run_in_root(&cluster, CREATE_BACKUP).expect_success();
    cluster.kill_hub("hub-1");
    let data_directory = cluster.get_hub("hub-1").data_directory;
    fs::remove_dir_all(&data_directory).unwrap();

    let outcome = run_script(
        &cluster,
        &format!("ulimit -f 1000 && exec \"$0\" {RESTORE_BACKUP}"),
    );
    assert_ne!(outcome.exit_status, Some(0));
    let outcome = run_in_root(&cluster, "hub --config cluster/hub-1.toml");
    assert!(
        get_string(&outcome.parse_json()["error"], "message").contains("part of a backup"),
        "{outcome:?}"
    );

    let check_in = cluster.push_check_in("hub-2", "later");
    run_in_root(&cluster, CREATE_BACKUP).expect_success();
    assert_eq!(
        run_in_root(&cluster, RESTORE_BACKUP).expect_json()["visible_count"],
        2
    );
    let segment = fs::File::open(data_directory.join("0000000001.log")).unwrap();
    run_in_root(&cluster, RESTORE_BACKUP).expect_success();
    assert_eq!(
        segment.metadata().unwrap().nlink(),
        1,
        "a repeat does not copy a finished file again"
    );
    cluster.restart();
    cluster.assert_converged(&cluster.list_hub_names(), &[check_in]);
}

#[test]
fn a_restore_by_root_gives_every_file_to_the_user_of_the_hub() {
    if !rustix::process::geteuid().is_root() {
        report_skip("this user is not root");
        return;
    }
    let cluster = Cluster::start(2);
    cluster.push_check_in("hub-1", "saved");
    run_in_root(&cluster, CREATE_BACKUP).expect_success();
    // The user is the owner of the data directory, or else that of the configuration.
    for (directory, setup, expected_owner) in [
        ("owned", "mkdir owned && chown 4001:4002 owned", "4001:4002"),
        ("new", "chown 4003:4004 cluster/hub-1.toml", "4003:4004"),
    ] {
        run_script(&cluster, setup).expect_success();
        let command_line = format!("{RESTORE_BACKUP} --data-directory {directory}");
        assert_eq!(
            run_in_root(&cluster, &command_line).expect_json()["visible_count"],
            1
        );
        let script = format!("find {directory} -printf '%U:%G\\n' | sort -u");
        let owners = String::from_utf8(run_script(&cluster, &script).stdout).unwrap();
        assert_eq!(owners.trim(), expected_owner);
    }
}

#[test]
fn cluster_up_restarts_a_hub_that_dies_after_its_start() {
    let cluster = Cluster::start(2);
    cluster.signal_hub("hub-1", Signal::STOP);
    cluster.kill_hub("hub-2");
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.restart());
        // The command has by now found that the first hub has a process.
        cluster.wait_for_state("hub-2", weir_sync::NodeState::Recovering);
        cluster.signal_hub("hub-1", Signal::KILL);
    });
}

#[test]
fn cluster_down_fails_for_hubs_in_another_pid_namespace() {
    let cluster = Cluster::start(2);
    if can_create_namespaces(&cluster) {
        run_script(
            &cluster,
            "unshare -rmpf --mount-proc \"$0\" --json cluster down --directory cluster",
        )
        .expect_error(1, "invalid_state");
    }
}

#[test]
fn a_running_hub_repairs_the_damage_that_verify_reports() {
    let cluster = Cluster::start(2);
    let check_in = cluster.push_check_in("hub-1", "content");
    cluster.signal_hub("hub-1", Signal::STOP);
    let data_directory = cluster.get_hub("hub-1").data_directory;
    damage_stored_blob(&data_directory, &check_in.files[0].1, flip_bit);
    let verify = || run_in_root(&cluster, "verify --data-directory cluster/hub-1.data");
    verify().expect_error(1, "verification_failed");
    assert!(data_directory.join("damage-report").exists());
    cluster.signal_hub("hub-1", Signal::CONT);
    crate::support::wait_until("the hub has repaired it", || {
        verify().exit_status == Some(0)
    });
}

#[test]
fn a_manifest_that_a_hub_stores_once_stays_visible_after_damage_and_is_repaired_from_a_peer() {
    let cluster = Cluster::start(2);
    let data_directory = cluster.get_hub("hub-1").data_directory;
    crate::support::wait_until("hub-1 has marked its store as finalized", || {
        (data_directory.join("weir-store-format-2-finalized-at-0.6.0")).exists()
    });
    let check_in = cluster.push_check_in("hub-2", "a message that no outline has");
    cluster.assert_converged(&["hub-1", "hub-2"], std::slice::from_ref(&check_in));
    cluster.kill_hub("hub-1");
    let payload = &check_in.records.last().unwrap().payload[..];
    let has_payload = |entry: &fs::DirEntry| {
        let content = fs::read(entry.path()).unwrap_or_default();
        content
            .windows(payload.len())
            .any(|window| window == payload)
    };
    let entries = fs::read_dir(&data_directory).unwrap().map(Result::unwrap);
    assert_eq!(entries.filter(has_payload).count(), 1);
    damage_stored_blob(&data_directory, payload, flip_bit);
    cluster.restart();

    // With `--hub`, the leaf could fail over, and hub-1 would not read the manifest.
    let mut config = cluster.load_client_config();
    config.hubs.retain(|hub| hub.name == "hub-1");
    (config.scope.branches, config.scope.depth) = (vec!["main".to_owned()], Some(1));
    let agent = cluster.clone_with_config("agent", &config);
    for (path, expected) in &check_in.files {
        assert!(
            fs::read(agent.directory.join(path)).unwrap() == *expected,
            "{path}"
        );
    }
    cluster.wait_for_status("hub-1", "has repaired the manifest", |status| {
        status.damaged_count == 0 && status.node.counters.repaired_artifact_count == 1
    });
    cluster.assert_converged(&["hub-1", "hub-2"], &[check_in]);
}

#[test]
fn a_hub_takes_a_scrub_request_and_a_directory_without_a_store_gets_none() {
    let cluster = Cluster::start(2);
    cluster.signal_hub("hub-1", Signal::STOP);
    run_in_root(&cluster, "scrub --data-directory cluster/hub-1.data").expect_success();
    let request_path = cluster
        .get_hub("hub-1")
        .data_directory
        .join("scrub-request");
    assert!(request_path.exists());
    cluster.signal_hub("hub-1", Signal::CONT);
    crate::support::wait_until("the hub has taken the request", || !request_path.exists());
    let outcome = run_in_root(&cluster, "scrub --data-directory cluster");
    assert!(get_string(&outcome.parse_json()["error"], "message").contains("holds no store"));
    assert!(!cluster.get_root().join("cluster/scrub-request").exists());
}

#[test]
fn a_leaf_that_lost_a_frame_lists_its_whole_history_or_fails() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let mut ids = Vec::new();
    for seed in ["first", "second", "third"] {
        ids.push(cluster.push_check_in("hub-1", seed).id);
        agent.run_json(&["pull"]);
    }
    let expected_count = agent.run_json(&["status"])["visible_count"].clone();
    damage_stored_blob(&agent.directory.join(".weir/store"), &ids[1].0, flip_bit);
    cluster.stop();
    agent
        .try_json(&["log", "--all"])
        .expect_error(1, "invalid_state");
    cluster.restart();
    agent
        .try_json(&["log", "--all"])
        .expect_error(1, "invalid_state");
    agent.run_json(&["reclone"]);
    assert_eq!(
        agent.run_json(&["log", "--all"])["manifests"]
            .as_array()
            .unwrap()
            .len(),
        expected_count
    );
}

#[test]
fn a_damaged_unpushed_file_blocks_no_other_commit_and_a_commit_of_its_content_repairs_it() {
    for size in [4096, 5 << 20] {
        let cluster = Cluster::start(2);
        let agent = cluster.clone_agent("agent", &["--no-daemon"]);
        agent.write_file("base", "base");
        let base_id = agent.commit_and_push("Start");
        let content = generate_bytes("content", size);
        agent.write_file("data", &content);
        agent.run_json(&["checkout", "--new-branch", "damaged"]);
        agent.run_json(&["commit", "-m", "Add data"]);
        damage_stored_blob(
            &agent.directory.join(".weir/store"),
            &content[2000..2032],
            flip_bit,
        );

        agent.run_json(&["checkout", "--force", &base_id]);
        agent.write_file("unrelated", "unrelated");
        agent.run_json(&["commit", "-m", "Unrelated", "--branch", "task", "--push"]);
        agent.run_json(&["land"]);
        agent
            .try_json(&["push"])
            .expect_error(1, "verification_failed");
        agent.write_file("copy", &content);
        agent.commit_and_push("Add the content again");
        agent.run_json(&["push"]);
    }
}

#[test]
fn a_hub_that_starts_on_a_full_disk_says_so_and_serves_what_it_holds_by_id() {
    let cluster = Cluster::start(3);
    if !can_create_namespaces(&cluster) {
        return;
    }
    let held = cluster.push_check_in("hub-1", "held");
    cluster.assert_converged(&cluster.list_hub_names(), std::slice::from_ref(&held));
    cluster.kill_hub("hub-1");
    let large_blob = weir_format::Record::from_content(
        weir_format::Kind::Blob,
        generate_bytes("large", 1 << 20),
    );
    cluster.push("hub-2", &[large_blob.unwrap()], false);
    let script = "mkdir full && mount -t tmpfs -o size=20m tmpfs full && cp -r cluster/hub-1.data/* full && mkdir full/other &&
        ! cat /dev/zero > full/other/filler && exec \"$0\" hub --config cluster/hub-1.toml --data-directory full";
    let mut command = Command::new("unshare");
    command
        .args(["-rm", "sh", "-c", script, env!("CARGO_BIN_EXE_weir")])
        .current_dir(cluster.get_root());
    let _hub = crate::support::hubs::ChildProcess::spawn(&mut command);
    crate::support::wait_until("the hub reports its full disk", || {
        cluster
            .run_cluster_command(&["status"])
            .get_text()
            .contains("its disk is full")
    });

    let api = crate::http::Api::connect(&cluster, "hub-1");
    let (path, content) = &held.files[0];
    assert_eq!(
        api.get(&format!("/v1/manifests/{}/files/{path}", held.id))
            .expect_bytes(),
        *content
    );
    for target in [
        format!("/v1/manifests/{}", "0".repeat(64)),
        "/v1/timeline".to_owned(),
    ] {
        api.get(&target).expect_error(503, "recovering");
    }
}

#[test]
fn leaf_whose_last_frames_are_destroyed_in_both_files_notices_the_loss() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    run_script(&cluster, "cp -a agent/.weir/store snapshot").expect_success();
    let id = cluster.push_check_in("hub-1", "shown").id.to_string();
    agent.run_json(&["pull"]);
    cluster.stop();
    run_script(
        &cluster,
        "cp snapshot/*.log snapshot/*.summary agent/.weir/store",
    )
    .expect_success();
    run_in_root(&cluster, "verify --data-directory agent/.weir/store")
        .expect_error(1, "verification_failed");
    agent.try_json(&["heads"]).expect_error(1, "invalid_state");
    let status = agent.run(&["status"]).expect_success();
    assert!(status.contains("store is damaged"), "{status}");
    cluster.restart();
    agent.run_json(&["reclone"]);
    agent.run_json(&["show", &id]);
    agent.run_json(&["verify"]);
}

#[test]
fn backup_is_updated_although_the_index_page_of_a_tagged_commit_is_damaged() {
    let cluster = Cluster::start(2);
    let id = cluster.push_check_in("hub-1", "tagged").id;
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.run_json(&["tag", "v1", &id.to_string()]);
    // A leaf writes its first run after at most 16,384 index entries.
    let records = (0..3000).flat_map(|seed| CheckIn::generate(&seed.to_string(), 1).records);
    cluster.push("hub-1", &Vec::from_iter(records), true);
    for _ in 0..2 {
        run_in_root(&cluster, CREATE_BACKUP).expect_success();
    }
    let mut damaged_count = 0;
    for entry in fs::read_dir(cluster.get_root().join("backup/store")).unwrap() {
        let path = entry.unwrap().path();
        let mut content = fs::read(&path).unwrap();
        // The first key with this id is in the table Artifacts, and the second in Complete.
        let mut offsets =
            (0..content.len()).filter(|&offset| content[offset..].starts_with(&id.0[8..]));
        if path.extension() == Some("run".as_ref())
            && let Some(offset) = offsets.nth(1)
        {
            flip_bit(&mut content[offset..]);
            fs::write(path, content).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0);
    run_in_root(&cluster, CREATE_BACKUP);
    run_in_root(&cluster, CREATE_BACKUP).expect_success();
}

#[test]
fn status_asks_a_loopback_hub_that_runs_from_a_copy_of_its_configuration() {
    let cluster = Cluster::start(2);
    cluster.kill_hub("hub-1");
    let _hub = cluster.spawn_hub_variant("hub-1", &[("position_file", "../hub-1.position")]);
    cluster.wait_for_state("hub-1", weir_sync::NodeState::Serving);
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    assert_eq!(status["hubs"][0]["state"], "serving");
}

#[test]
fn scoped_leaf_recovers_from_the_loss_of_the_frame_with_its_tip() {
    const SUMMARY_OFFSET_FIELD: usize = 24;
    for has_newer_tip in [false, true] {
        let cluster = Cluster::start(2);
        let writer = cluster.clone_agent("writer", &[]);
        let land_file = |name: &str| {
            writer.write_file(name, generate_bytes(name, 100));
            writer.commit_and_push(&format!("Add {name}"))
        };
        land_file("first");
        let agent = cluster.clone_agent(
            "agent",
            &["--branch", "main", "--depth", "1", "--no-daemon"],
        );
        let mut tip = land_file("second");
        agent.run_json(&["pull"]);
        let paths = ["log", "summary"].map(|part| {
            agent
                .directory
                .join(format!(".weir/store/0000000001.{part}"))
        });
        let log = fs::read(&paths[0]).unwrap();
        let find_last = |text: &[u8], end: usize| {
            (0..end)
                .rfind(|&offset| log[offset..].starts_with(text))
                .unwrap()
        };
        let frame_offset = find_last(b"\xf5WF1", find_last(b"Add second", log.len()));
        let field = log[frame_offset + SUMMARY_OFFSET_FIELD..]
            .first_chunk()
            .unwrap();
        for (path, offset) in paths
            .iter()
            .zip([frame_offset, u32::from_le_bytes(*field) as usize])
        {
            let mut content = fs::read(path).unwrap();
            flip_bit(&mut content[offset..]);
            fs::write(path, content).unwrap();
        }
        if has_newer_tip {
            tip = land_file("third");
        }
        agent.run_json(&["reclone", "--timeout", "20"]);
        agent.run_json(&["checkout", &tip]);
    }
}

#[test]
fn push_fails_if_the_last_frame_had_an_unpushed_commit_and_is_destroyed() {
    let (_cluster, agent) = lose_unpushed_commit("task");
    agent
        .try_json(&["push", "--timeout", "10"])
        .expect_error(1, "invalid_state");
}

#[test]
fn each_push_reports_a_lost_commit_on_main() {
    let (_cluster, agent) = lose_unpushed_commit("main");
    for _ in 0..3 {
        agent
            .try_json(&["push", "--timeout", "10"])
            .expect_error(1, "invalid_state");
    }
}

fn lose_unpushed_commit(branch: &str) -> (Cluster, crate::support::Agent) {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("file", "pushed");
    agent.run_json(&["commit", "-m", "Pushed", "--branch", branch, "--push"]);
    run_script(&cluster, "cp -a agent/.weir/store snapshot").expect_success();
    agent.write_file("file", "lost");
    agent.run_json(&["commit", "-m", "Lost"]);
    run_script(
        &cluster,
        "cp snapshot/*.log snapshot/*.summary agent/.weir/store",
    )
    .expect_success();
    agent.try_json(&["push"]).expect_error(1, "invalid_state");
    agent.run_json(&["reclone"]);
    (cluster, agent)
}

#[test]
fn forced_checkout_leaves_a_lost_commit_and_saves_its_files() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    for path in ["deleted", "edited", "kept"] {
        agent.write_file(path, "base");
    }
    agent.commit_and_push("Base");
    run_script(
        &cluster,
        "cp -aL agent/.weir/store snapshot && rm agent/deleted",
    )
    .expect_success();
    for path in ["added/file", "edited"] {
        agent.write_file(path, "lost");
    }
    let commit = agent.run_json(&["commit", "-m", "Lost"]);
    run_script(
        &cluster,
        "cp snapshot/*.log snapshot/*.summary agent/.weir/store",
    )
    .expect_success();
    let output = agent.run(&["reclone"]).expect_success();
    let expected = format!(
        "agent has lost its commit {:.12}",
        get_string(&commit, "id")
    );
    assert!(output.contains(&expected), "{output}");
    agent.run_json(&["checkout", "main", "--force", "--timeout", "10"]);
    assert_eq!(
        agent.run_json(&["status"])["changes"],
        serde_json::json!([])
    );
    assert_eq!(
        run_script(&cluster, "git -C agent status --short").expect_success(),
        ""
    );
    let script = format!(
        "cp -r agent/.weir/lost-{:.12}/. agent",
        commit["id"].as_str().unwrap()
    );
    run_script(&cluster, &script).expect_success();
    agent.run_json(&["commit", "-m", "Again"]);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    for path in ["added/file", "edited"] {
        assert_eq!(agent.run(&["cat", "main", path]).expect_success(), "lost");
    }
}

#[test]
fn interrupted_creation_of_a_cluster_is_finished_by_its_repeat() {
    let cluster = Cluster::start(2);
    crate::support::run_git(&cluster.get_root().join("tree"), &["init"], b"");
    // Each limit, in blocks of 512 bytes, ends the command at its first larger file.
    for (parent, block_count) in (0..5).flat_map(|count| [(".", count), ("tree", count)]) {
        let command_line = format!(
            "cluster init --directory {parent}/new-{block_count} --hub a=127.0.0.1:1 b=127.0.0.1:2"
        );
        let script =
            format!("ulimit -c 0 && ulimit -f {block_count} && exec \"$0\" {command_line}");
        assert_ne!(run_script(&cluster, &script).exit_status, Some(0));
        let directory = cluster
            .get_root()
            .join(format!("{parent}/new-{block_count}"));
        assert!(directory.exists());
        let read_keys = || fs::read(directory.join("admin.toml")).ok();
        let first_keys = read_keys();
        run_in_root(&cluster, &command_line).expect_success();
        assert!(first_keys.is_none() || first_keys == read_keys());
        let client = weir_node::ClientConfig::load(&directory.join("client.toml")).unwrap();
        for name in ["a.toml", "b.toml"] {
            let hub = weir_node::HubConfig::load(&directory.join(name)).unwrap();
            let hash = weir_sync::hash_token(&client.token);
            assert!(hub.tokens.iter().any(|token| token.hash == hash));
        }
        run_in_root(&cluster, &command_line).expect_error(1, "already_exists");
    }

    cluster.stop();
    let script =
        "rm -r cluster && ulimit -c 0 && ulimit -f 4 && exec \"$0\" cluster up --directory cluster";
    assert_ne!(run_script(&cluster, script).exit_status, Some(0));
    cluster.restart();
    cluster.push_check_in("hub-1", "first");
}

/// Destroys both copies of each frame that `add_manifest` writes, and checks that the leaf then refuses to list
/// manifests. Returns the id from `add_manifest`, and the result of the leaf's reclone.
fn reclone_after_frame_loss(
    cluster: &Cluster,
    agent: &crate::support::Agent,
    add_manifest: impl FnOnce() -> String,
) -> (String, serde_json::Value) {
    run_script(cluster, "cp -aL agent/.weir/store snapshot").expect_success();
    let id = add_manifest();
    assert!(is_manifest_listed(agent, &id));
    let script = "cp snapshot/*.log snapshot/*.summary agent/.weir/store";
    run_script(cluster, script).expect_success();
    cluster.restart();
    for _ in 0..2 {
        agent
            .try_json(&["log", "--all"])
            .expect_error(1, "invalid_state");
    }
    (id, agent.run_json(&["reclone"]))
}

fn is_manifest_listed(agent: &crate::support::Agent, id: &str) -> bool {
    collect_field(&agent.run_json(&["log", "--all"])["manifests"], "id").contains(&id.to_owned())
}

#[test]
fn unpushed_commit_is_reported_after_the_loss_of_its_frame() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    cluster.stop();
    agent.write_file("file", "lost");
    let commit = || get_string(&agent.run_json(&["commit", "-m", "Lost"]), "id");
    let (id, result) = reclone_after_frame_loss(&cluster, &agent, commit);
    assert_eq!(collect_field(&result["lost_commits"], "id"), [id]);
    assert_eq!(agent.read_file("file"), "lost");
}

fn is_handoff_listed_after_frame_loss(clone_options: &[&str]) -> bool {
    let cluster = Cluster::start(2);
    let writer = cluster.clone_agent("writer", &["--no-daemon"]);
    writer.write_file("file", "base");
    writer.commit_and_push("Base");
    let agent = cluster.clone_agent("agent", clone_options);
    writer.write_file("file", "task");
    let commit = writer.run_json(&["commit", "-m", "Task", "--branch", "task", "--push"]);
    let (id, result) = reclone_after_frame_loss(&cluster, &agent, || {
        let id = get_string(&commit, "id");
        agent.run_json(&["wait", &id]);
        id
    });
    assert_eq!(result["lost_commits"], serde_json::json!([]));
    let is_listed = is_manifest_listed(&agent, &id);
    agent.run_json(&["wait", &id]);
    assert!(is_manifest_listed(&agent, &id));
    is_listed
}

#[test]
fn full_leaf_lists_a_handoff_after_the_loss_of_its_frame() {
    assert!(is_handoff_listed_after_frame_loss(&["--no-daemon"]));
}

#[test]
fn scoped_leaf_lists_nothing_after_the_loss_of_a_handoff_until_a_reclone_drops_it() {
    assert!(!is_handoff_listed_after_frame_loss(&[
        "--no-daemon",
        "--branch",
        "main"
    ]));
}
