//! A backup is whole, and a restored cluster shows nothing that the backup lacked.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use weir_lib::HubClient;
use weir_node::{AdminConfig, LeafHandle};
use weir_sync::{NodeState, Removal, list_branch_records, list_stored_tags, list_tags};

use crate::support::hubs::generate_bytes;
use crate::support::proxy::{BLOCKED, Network, Proxy};
use crate::support::{
    Agent, Cluster, CommandExt, Outcome, TEST_TIMEOUT, build_command, collect_field, get_string,
    wait_until,
};

pub fn run_backup(cluster: &Cluster, arguments: &[&str]) -> Outcome {
    let mut command = build_command(["--json", "backup"]);
    command
        .args(arguments)
        .current_dir(cluster.get_root())
        .run()
}

pub fn create_backup(cluster: &Cluster) -> Outcome {
    run_backup(cluster, &["create", "cluster/client.toml", "backup"])
}

/// Updates the backup, and accepts the hubs' epoch.
pub fn accept_epoch(cluster: &Cluster, directory: &str) -> Outcome {
    let status = cluster.run_cluster_command(&["status"]).expect_json();
    let epoch = status["consensus"]["epoch"].to_string();
    run_backup(
        cluster,
        &[
            "create",
            "cluster/client.toml",
            directory,
            "--accept-epoch",
            &epoch,
        ],
    )
}

/// Writes `slow.toml`, which reaches only the first of two hubs, through the returned proxy.
pub fn write_slow_config(cluster: &Cluster, bytes_per_second: u64) -> Proxy {
    let mut config = cluster.load_client_config();
    let proxy = Proxy::start(&config.hubs[0].address);
    proxy.set_rate(bytes_per_second);
    config.hubs[0].address.clone_from(&proxy.address);
    config.hubs[1].address = "127.0.0.1:1".to_owned();
    config.save(&cluster.get_root().join("slow.toml")).unwrap();
    proxy
}

pub fn remove_disks(cluster: &Cluster, keeps_position_files: bool) {
    cluster.stop();
    for name in cluster.list_hub_names() {
        fs::remove_dir_all(cluster.get_hub(&name).data_directory).unwrap();
        if !keeps_position_files {
            fs::remove_file(cluster.get_directory().join(format!("{name}.position"))).unwrap();
        }
    }
}

/// Follows the runbook for the loss of every hub, on new machines.
pub fn restore_cluster(cluster: &Cluster) {
    remove_disks(cluster, false);
    run_backup(
        cluster,
        &["restore", "backup", "--config", "cluster/hub-1.toml"],
    )
    .expect_success();
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
}

#[test]
fn cluster_is_restored_after_the_loss_of_every_hub_configuration() {
    let cluster = Cluster::start(2);
    let check_in = cluster.push_check_in("hub-1", "saved");
    create_backup(&cluster).expect_success();
    cluster.stop();
    for hub in cluster.load_client_config().hubs {
        let config_path = cluster.get_hub_config(&hub.name);
        fs::remove_file(&config_path).unwrap();
        for address in ["127.0.0.1:1", &hub.address] {
            cluster
                .run_admin_command(&["cluster", "add-hub", &format!("{}={address}", hub.name)])
                .expect_error(4, "unavailable");
            assert_eq!(config_path.exists(), address == hub.address);
        }
    }
    restore_cluster(&cluster);
    cluster.assert_converged(&cluster.list_hub_names(), &[check_in]);
}

#[test]
fn backup_without_its_last_frames_is_not_restored_although_it_has_every_manifest() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    cluster.push_check_in("hub-1", "saved");
    create_backup(&cluster).expect_success();
    Command::new("cp")
        .args(["-a", "backup", "copy"])
        .current_dir(root)
        .run()
        .expect_success();
    cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_success();
    let summary = create_backup(&cluster).expect_json();

    let mut earlier_release_summary = summary.clone();
    earlier_release_summary
        .as_object_mut()
        .unwrap()
        .remove("log_position");
    for summary in [summary, earlier_release_summary] {
        fs::write(root.join("copy/backup.json"), Value::to_string(&summary)).unwrap();
        let options = [
            "--config",
            "cluster/hub-1.toml",
            "--data-directory",
            "restored",
        ];
        run_backup(&cluster, &[&["restore", "copy"], &options[..]].concat())
            .expect_error(1, "verification_failed");
        assert_eq!(fs::read_dir(root.join("restored")).unwrap().count(), 0);
    }
}

#[test]
fn copy_of_a_backup_with_the_index_of_its_next_update_restores_its_log() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let commit_file = |name| {
        agent.write_file(name, name);
        agent.run_json(&["commit", "-m", name, "--push"])["id"].clone()
    };
    let expected_tip = commit_file("first");
    create_backup(&cluster).expect_success();
    let backup = cluster.get_root().join("backup");
    let earlier_files: Vec<_> = fs::read_dir(backup.join("store"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "log"))
        .chain([backup.join("backup.json")])
        .map(|path| (fs::read(&path).unwrap(), path))
        .collect();
    commit_file("second");
    agent.run_json(&["daemon", "stop"]);
    create_backup(&cluster).expect_success();
    for (content, path) in earlier_files {
        fs::write(path, content).unwrap();
    }
    restore_cluster(&cluster);
    let reader = cluster.clone_agent("reader", &[]);
    assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
    assert_eq!(reader.run_json(&["status"])["id"], expected_tip);
}

#[test]
fn backup_has_the_pushes_of_both_sides_of_a_partition() {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    cluster.run_cluster_command(&["wait"]).expect_success();
    let minority = ["hub-4", "hub-5"];
    network.set_rates(BLOCKED, |sender, receiver| {
        minority.contains(&sender) != minority.contains(&receiver)
    });
    for name in minority {
        cluster.wait_for_status(name, "has lost the majority", |status| {
            status
                .node
                .peers
                .iter()
                .filter(|peer| peer.connected)
                .count()
                == 1
        });
    }
    for name in ["hub-1", "hub-4"] {
        let agent = cluster.clone_pinned_agent(name, name);
        agent.write_file(name, name);
        agent.run_json(&["commit", "-m", "Add a file", "--branch", name, "--push"]);
    }
    assert_eq!(create_backup(&cluster).expect_json()["visible_count"], 2);
}

#[test]
fn backup_fails_while_both_holders_of_a_push_are_down() {
    let cluster = Cluster::start(4);
    let [holders, others] = [["hub-1", "hub-2"], ["hub-3", "hub-4"]];
    others.iter().for_each(|name| cluster.kill_hub(name));
    cluster.push_check_in("hub-1", "on two hubs");
    holders.iter().for_each(|name| cluster.kill_hub(name));
    let _others = others.map(|name| cluster.spawn_hub(name));
    for name in others {
        cluster.wait_for_state(name, NodeState::Serving);
    }
    let error = create_backup(&cluster).expect_error(4, "unavailable");
    assert!(error.to_string().contains("hub-1, hub-2"), "{error}");
    assert!(!cluster.get_root().join("backup/backup.json").exists());

    let _holder = cluster.spawn_hub("hub-2");
    cluster.wait_for_state("hub-2", NodeState::Serving);
    assert_eq!(create_backup(&cluster).expect_json()["visible_count"], 1);
}

#[test]
fn removal_that_came_after_the_backup_is_repeated_after_the_restore() {
    let cluster = Cluster::start(4);
    create_backup(&cluster).expect_success();
    for name in ["hub-3", "hub-4"] {
        cluster
            .run_cluster_command(&["remove-hub", name])
            .expect_success();
    }
    // Another copy of the directory has no record of the removals.
    fs::remove_dir_all(cluster.get_directory().join("removed-hubs")).unwrap();
    restore_cluster(&cluster);
    let remove_hub =
        |arguments: &[&str]| cluster.run_cluster_command(&[&["remove-hub"], arguments].concat());
    remove_hub(&["hub-3"]).expect_success();
    fs::remove_file(cluster.get_hub_config("hub-4")).unwrap();
    remove_hub(&["hub-4"]).expect_error(1, "not_found");
    remove_hub(&["hub-4", "--force"]).expect_success();
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let hub = HubClient::connect(&admin.client, "hub-2", TEST_TIMEOUT).unwrap();
    let membership = hub.get_membership().unwrap();
    for name in ["hub-3", "hub-4"] {
        assert_eq!(membership.get_removal(name), Some(Removal::Revoked));
    }
}

#[test]
fn backup_has_the_commit_of_a_tag_that_was_made_while_it_ran() {
    const FILE_BYTES: usize = 3 << 20;
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    let agent = cluster.clone_agent("agent", &[]);
    let commit_file = |name: &str| {
        agent.write_file(name, generate_bytes(name, FILE_BYTES));
        get_string(&agent.run_json(&["commit", "-m", name, "--push"]), "id")
    };
    agent.run_json(&["checkout", "--new-branch", "task"]);
    let first_id = commit_file("first").parse().unwrap();
    let _proxy = write_slow_config(&cluster, FILE_BYTES as u64 / 3);

    std::thread::scope(|scope| {
        let backup = scope.spawn(|| run_backup(&cluster, &["create", "slow.toml", "backup"]));
        wait_until("the backup has begun", || {
            root.join("backup/store").exists()
        });
        agent.run_json(&["tag", "v2", &commit_file("second")]);
        // The backup has then begun its last pull from this hub.
        wait_until("the backup has the first commit", || {
            LeafHandle::open_read_only(&root.join("backup"), None)
                .is_ok_and(|leaf| leaf.store().is_visible(first_id) == Ok(true))
        });
        agent.run_json(&["tag", "v3", &commit_file("third")]);
        backup.join().unwrap().expect_success();
    });
    let leaf = LeafHandle::open_read_only(&root.join("backup"), None).unwrap();
    for tag in list_tags(leaf.store()).unwrap() {
        assert!(leaf.store().is_visible(tag.target).unwrap(), "{tag:?}");
    }
}

#[test]
fn leaves_forget_a_protection_and_a_tag_that_the_restore_has_lost() {
    let cluster = Cluster::start(2);
    let full = cluster.clone_agent("full", &[]);
    full.write_file("README", "hello\n");
    let id = full.commit_and_push("Start");
    create_backup(&cluster).expect_success();
    cluster
        .run_admin_command(&["branch", "protect", "release"])
        .expect_success();
    full.run_json(&["tag", "lost", &id]);
    let scoped = cluster.clone_agent("scoped", &["--depth", "1"]);
    let list_names = |agent: &Agent| {
        [
            collect_field(&agent.run_json(&["branch", "list"])["branches"], "name"),
            collect_field(&agent.run_json(&["tag", "--list"])["tags"], "name"),
        ]
        .concat()
    };
    let pull_names = |agent: &Agent| {
        assert_eq!(agent.run_json(&["pull"])["tips_confirmed"], true);
        list_names(agent)
    };
    for agent in [&full, &scoped] {
        assert_eq!(pull_names(agent), ["main", "release", "lost"]);
    }
    full.kill_daemon();

    restore_cluster(&cluster);
    assert_eq!(pull_names(&full), ["main"]);
    wait_until("the idle leaf has heard of it", || {
        list_names(&scoped) == ["main"]
    });
    full.run_json(&["tag", "new", &id]);
    cluster
        .run_cluster_command(&["rebuild", "--force"])
        .expect_success();
    for agent in [&full, &scoped] {
        assert_eq!(pull_names(agent), ["main", "new"]);
    }
}

#[test]
fn hubs_that_start_empty_replace_neither_the_backup_nor_its_restored_tips() {
    for keeps_position_files in [true, false] {
        let cluster = Cluster::start(2);
        let agent = cluster.clone_agent("agent", &[]);
        agent.write_file("README", "hello\n");
        let tip = agent.commit_and_push("Start");
        drop(agent);
        cluster
            .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
            .expect_success();
        create_backup(&cluster).expect_success();
        remove_disks(&cluster, keeps_position_files);
        let _hubs = ["hub-1", "hub-2"].map(|name| cluster.spawn_hub(name));
        wait_until("the hubs wait for a command", || {
            cluster.run_cluster_command(&["status"]).expect_json()["consensus"]["needs_bootstrap"]
                == true
        });
        assert_eq!(create_backup(&cluster).exit_status, Some(4));

        cluster.kill_hub("hub-1");
        fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
        run_backup(
            &cluster,
            &["restore", "backup", "--config", "cluster/hub-1.toml"],
        )
        .expect_success();
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
        let reader = cluster.clone_agent("reader", &[]);
        assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
        let main = reader.run_json(&["branch", "list"])["branches"][0].take();
        assert_eq!(
            (&main["tip"], &main["required_checks"]),
            (&json!(tip), &json!(["unit"]))
        );
        accept_epoch(&cluster, "backup").expect_success();
    }
}

#[test]
fn backup_from_before_two_restores_seeds_a_hub_and_is_updated() {
    let cluster = Cluster::start(2);
    let root = cluster.get_root();
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    for name in ["monthly", "daily"] {
        agent.write_file(name, name);
        agent.commit_and_push(name);
        create_backup(&cluster).expect_success();
        restore_cluster(&cluster);
        fs::rename(root.join("backup"), root.join(name)).unwrap();
    }
    run_backup(
        &cluster,
        &[
            "restore",
            "monthly",
            "--config",
            "cluster/hub-2.toml",
            "--data-directory",
            "seed",
        ],
    )
    .expect_success();
    accept_epoch(&cluster, "monthly").expect_success();
    cluster.kill_hub("hub-2");
    let data_directory = cluster.get_hub("hub-2").data_directory;
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(root.join("seed"), data_directory).unwrap();
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
}

#[test]
fn hubs_that_are_all_rolled_back_replace_no_tip_of_the_backup() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let land_file = |name: &str| {
        agent.write_file(name, name);
        agent.commit_and_push(name);
    };
    let run_script = |script: &str| run_while_stopped(&cluster, script);
    land_file("kept");
    run_script("mkdir snapshot && cp -a cluster/*.data snapshot");
    land_file("lost");
    create_backup(&cluster).expect_success();
    run_script("rm -r cluster/*.data && cp -a snapshot/*.data cluster");
    create_backup(&cluster).expect_error(1, "invalid_state");
    wait_until("the position files reveal the lost landing", || {
        cluster.run_cluster_command(&["status"]).expect_json()["consensus"]["needs_rebuild"] == true
    });
    cluster.run_cluster_command(&["rebuild"]).expect_success();
    accept_epoch(&cluster, "backup").expect_success();
}

#[test]
fn backup_is_updated_from_both_sides_of_a_partition() {
    let cluster = Cluster::start(4);
    let network = Network::interpose(&cluster);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("README", "hello\n");
    let id = agent.commit_and_push("Start");
    agent.run_json(&["tag", "release", &id]);
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    let is_first_side = |name: &str| ["hub-1", "hub-2"].contains(&name);
    network.set_rates(BLOCKED, |sender, receiver| {
        is_first_side(sender) != is_first_side(receiver)
    });
    for round in 1..=2 {
        for name in ["hub-1", "hub-3"] {
            cluster.push_check_in(name, &format!("{name} {round}"));
        }
        let summary = create_backup(&cluster).expect_json();
        assert_eq!(summary["visible_count"], 1 + 2 * round);
    }
}

/// Stops the hubs, runs the shell `script` in the cluster's root, and starts them.
pub fn run_while_stopped(cluster: &Cluster, script: &str) {
    cluster.stop();
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .current_dir(cluster.get_root())
        .run()
        .expect_success();
    cluster.restart();
}

#[test]
fn rolled_back_majority_replaces_no_tip_although_an_isolated_hub_has_every_batch() {
    const LANDING_COUNT: usize = 10;
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let land_files = |name: &str, count: usize| {
        let agent = cluster.clone_agent(name, &["--no-daemon", "--hub", "hub-1"]);
        for index in 0..count {
            agent.write_file(name, index.to_string());
            agent.commit_and_push(name);
        }
    };
    let list_records = || {
        let leaf = LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
        list_branch_records(leaf.store()).unwrap()
    };
    land_files("kept", 1);
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    run_while_stopped(
        &cluster,
        "mkdir snapshot && cp -a cluster/hub-[12].data cluster/hub-[12].position snapshot",
    );
    land_files("lost", 1);
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    create_backup(&cluster).expect_success();
    let expected_records = list_records();

    network.isolate_hub("hub-3");
    let majority = ["hub-1", "hub-2"];
    majority.iter().for_each(|name| cluster.kill_hub(name));
    Command::new("sh")
        .args([
            "-c",
            "rm -r cluster/hub-[12].data && cp -a snapshot/* cluster",
        ])
        .current_dir(cluster.get_root())
        .run()
        .expect_success();
    let _majority = majority.map(|name| cluster.spawn_hub(name));
    for name in majority {
        cluster.wait_for_state(name, NodeState::Serving);
    }
    land_files("later", LANDING_COUNT);
    // The isolated hub has the backup's data, so the refusal is not final.
    create_backup(&cluster).expect_error(4, "unavailable");
    assert_eq!(list_records(), expected_records);
}

#[test]
fn hubs_that_are_rolled_back_with_their_position_files_replace_no_policy_of_the_backup() {
    const LANDING_COUNT: usize = 10;
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let land_file = |name: &str| {
        agent.write_file(name, name);
        agent.commit_and_push(name);
    };
    let has_policy = || {
        let leaf = LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
        let records = list_branch_records(leaf.store()).unwrap();
        records.iter().any(|record| !record.policy.is_empty())
    };
    land_file("base");
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    run_while_stopped(
        &cluster,
        "mkdir snapshot && cp -a cluster/*.data cluster/*.position snapshot",
    );
    cluster
        .run_admin_command(&["branch", "protect", "main", "--require-check", "unit"])
        .expect_success();
    create_backup(&cluster).expect_success();
    assert!(has_policy());

    run_while_stopped(&cluster, "rm -r cluster/*.data && cp -a snapshot/* cluster");
    for index in 0..LANDING_COUNT {
        land_file(&format!("later-{index}"));
    }
    assert_eq!(
        create_backup(&cluster).parse_json()["error"]["code"],
        "invalid_state"
    );
    assert!(has_policy());

    // This leaves the summary as 0.4.0 would have.
    run_while_stopped(&cluster, "sed -i /log_position/d backup/backup.json");
    create_backup(&cluster).expect_error(1, "invalid_state");
    assert!(has_policy());
}

#[test]
fn hubs_that_are_rolled_back_with_their_position_files_replace_no_fast_forward_of_the_backup() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    let other = cluster.clone_agent("other", &["--no-daemon"]);
    agent.write_file("base", "base");
    agent.commit_and_push("Base");
    other.run_json(&["pull"]);
    other.run_json(&["checkout", "main"]);
    agent.write_file("lost", "lost");
    let id = get_string(&agent.run_json(&["commit", "-m", "Lost"]), "id");
    let allow_token = |pattern| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
            .expect_success();
    };
    allow_token("nobody");
    assert_eq!(
        agent.try_json(&["land"]).parse_json()["error"]["code"],
        "forbidden"
    );
    allow_token("*");
    cluster.assert_converged(&cluster.list_hub_names(), &[]);
    run_while_stopped(
        &cluster,
        "mkdir snapshot && cp -a cluster/*.data cluster/*.position snapshot",
    );
    agent.run_json(&["land"]);
    create_backup(&cluster).expect_success();
    let read_tip = || {
        let leaf = LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
        list_branch_records(leaf.store()).unwrap()[0]
            .get_tip()
            .unwrap()
            .to_string()
    };
    assert_eq!(read_tip(), id);

    run_while_stopped(&cluster, "rm -r cluster/*.data && cp -a snapshot/* cluster");
    for index in 0..10 {
        other.write_file("later", index.to_string());
        other.commit_and_push("Later");
    }
    assert_eq!(
        create_backup(&cluster).parse_json()["error"]["code"],
        "invalid_state"
    );
    assert_eq!(read_tip(), id);
}

#[test]
fn backup_whose_update_timed_out_restores_no_tag_without_its_commit() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("small", "small");
    agent.run_json(&["tag", "first", &agent.commit_and_push("Add a small file")]);
    create_backup(&cluster).expect_success();
    agent.write_file("large", generate_bytes("large", 16 << 20));
    agent.run_json(&["tag", "release", &agent.commit_and_push("Add a large file")]);
    let _proxy = write_slow_config(&cluster, 100_000);
    let open_backup =
        || LeafHandle::open_read_only(&cluster.get_root().join("backup"), None).unwrap();
    wait_until("the backup has received the tag", || {
        let outcome = run_backup(
            &cluster,
            &["create", "slow.toml", "backup", "--timeout", "2"],
        );
        assert_ne!(outcome.exit_status, Some(0));
        list_stored_tags(open_backup().store()).unwrap().len() == 2
    });
    let options = [
        "--config",
        "cluster/hub-1.toml",
        "--data-directory",
        "restored",
    ];
    run_backup(&cluster, &[&["restore", "backup"], &options[..]].concat()).expect_success();
    create_backup(&cluster).expect_success();
    assert_eq!(list_tags(open_backup().store()).unwrap().len(), 2);

    run_while_stopped(
        &cluster,
        "rm -r cluster/*.data cluster/*.position && mv restored cluster/hub-1.data",
    );
    let reader = cluster.clone_agent("reader", &["--no-daemon"]);
    // This fails if `first` is absent, or if the name `release` is taken.
    reader.run_json(&["tag", "release", "first"]);
}

const MAIN_SCOPE: [&str; 4] = ["--branch", "main", "--depth", "1"];

fn start_cluster_with_commit() -> Cluster {
    let cluster = Cluster::start(2);
    let founder = cluster.clone_agent("founder", &["--no-daemon"]);
    founder.write_file("base", "content");
    founder.commit_and_push("Start");
    cluster
}

fn wait_for_open_head(observer: &Agent, id: &String) {
    wait_until("the observer lists the head", || {
        observer.run_json(&["pull"]);
        collect_field(&observer.run_json(&["heads", "--open"])["leaves"], "id").contains(id)
    });
}

#[test]
fn scoped_leaf_lists_the_source_of_a_lost_landing_that_it_holds() {
    let cluster = start_cluster_with_commit();
    let author = cluster.clone_agent("author", &MAIN_SCOPE);
    let other = cluster.clone_agent("other", &MAIN_SCOPE);
    other.write_file("other", "content");
    other.commit_and_push("Other");
    create_backup(&cluster);
    author.write_file("work", "content");
    let source_id = author.commit_and_push("Work");
    let observer = cluster.clone_agent("observer", &MAIN_SCOPE);
    for agent in [&author, &other] {
        agent.run_json(&["daemon", "stop"]);
    }
    restore_cluster(&cluster);
    observer.run_json(&["pull"]);
    // Without its log of landings, the tree pushes the source and does not land it again.
    std::fs::remove_dir_all(author.directory.join(".weir/landed")).unwrap();
    author.run_json(&["push"]);
    wait_for_open_head(&observer, &source_id);
}

#[test]
fn scoped_leaves_list_the_heads_that_return_just_after_a_restore() {
    let cluster = start_cluster_with_commit();
    create_backup(&cluster);
    let authors = [1, 2, 3, 4].map(|index| {
        let author = cluster.clone_agent(&format!("author-{index}"), &MAIN_SCOPE);
        author.run_json(&["checkout", "--new-branch", &format!("task-{index}")]);
        author.write_file("work", "content");
        (author.commit_and_push("Work"), author)
    });
    let observers = [1, 2, 3, 4]
        .map(|index| cluster.clone_agent(&format!("observer-{index}"), &["--depth", "1"]));
    restore_cluster(&cluster);
    // The daemons reconnect by themselves, and no request makes an observer flush.
    std::thread::sleep(std::time::Duration::from_secs(3));
    for (id, author) in &authors {
        author.run_json(&["push"]);
        for observer in &observers {
            wait_for_open_head(observer, id);
        }
    }
}

#[test]
fn verification_finds_no_damage_while_its_store_is_exchanged_as_by_a_reclone() {
    use rustix::fs::{CWD, RenameFlags, renameat_with};

    let cluster = Cluster::start(2);
    for index in 0..20 {
        cluster.push_check_in("hub-1", &index.to_string());
    }
    create_backup(&cluster).expect_success();
    cluster.stop();
    let root = cluster.get_root();
    let sources = [
        root.join("backup/store"),
        cluster.get_hub("hub-1").data_directory,
    ];
    let copies = Vec::from_iter((0..500).map(|index| {
        let copy = root.join(format!("copy-{index}"));
        fs::create_dir(&copy).unwrap();
        for entry in fs::read_dir(&sources[index % 2])
            .unwrap()
            .map(Result::unwrap)
        {
            if entry.path().is_file() {
                fs::hard_link(entry.path(), copy.join(entry.file_name())).unwrap();
            }
        }
        copy
    }));
    std::thread::scope(|scope| {
        let exchanges = scope.spawn(|| {
            for copy in &copies[1..] {
                renameat_with(CWD, copy, CWD, &copies[0], RenameFlags::EXCHANGE).unwrap();
                std::thread::sleep(std::time::Duration::from_micros(200));
            }
        });
        while !exchanges.is_finished() {
            build_command(["verify", "--data-directory"])
                .arg(&copies[0])
                .run()
                .expect_success();
        }
    });
}

#[test]
fn pull_confirms_no_tip_of_a_lost_group_whose_epoch_is_ahead_of_the_clock() {
    const FUTURE_EPOCH: u64 = 1 << 50;
    for keeps_position_files in [true, false] {
        let cluster = Cluster::start(2);
        let reader = cluster.clone_agent("reader", &["--no-daemon"]);
        reader.write_file("base", "base");
        reader.commit_and_push("Base");
        create_backup(&cluster).expect_success();
        let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
        let rebuild = weir_sync::AdminChange::RebuildGroup {
            min_epoch: FUTURE_EPOCH,
        };
        let key = weir_sync::AdminKey::from_seed(&admin.admin_private_key);
        cluster.push("hub-1", &[key.sign_change(&rebuild).unwrap()], false);
        cluster.run_cluster_command(&["wait"]).expect_success();
        reader.write_file("lost", "lost");
        reader.commit_and_push("Lost");

        remove_disks(&cluster, keeps_position_files);
        run_backup(
            &cluster,
            &["restore", "backup", "--config", "cluster/hub-1.toml"],
        )
        .expect_success();
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
        let writer = cluster.clone_agent("writer", &["--no-daemon"]);
        writer.write_file("new", "new");
        let tip = writer.commit_and_push("New");
        let is_confirmed = reader.run_json(&["pull"])["tips_confirmed"] == true;
        let is_shown = reader.run_json(&["branch", "list"])["branches"][0]["tip"] == tip;
        assert_eq!([is_confirmed, is_shown], [keeps_position_files; 2]);
        if !keeps_position_files {
            let notice = reader.try_json(&["pull"]).stderr;
            let (_, command) = notice.split_once("`weir cluster ").unwrap();
            let arguments = Vec::from_iter(command.split('`').next().unwrap().split(' '));
            cluster.run_cluster_command(&arguments).expect_success();
            assert_eq!(reader.run_json(&["pull"])["tips_confirmed"], true);
            assert_eq!(
                reader.run_json(&["branch", "list"])["branches"][0]["tip"],
                tip
            );
        }
    }
}

/// Makes a backup that reaches hub-1 only on the connections whose indexes `is_forwarded` selects.
fn create_backup_with_filter(cluster: &Cluster, is_forwarded: fn(usize) -> bool) -> Value {
    let mut config = cluster.load_client_config();
    let proxy = Proxy::start(&config.hubs[0].address);
    proxy.filter_connections(is_forwarded);
    config.hubs[0].address.clone_from(&proxy.address);
    config.save(&cluster.get_root().join("proxy.toml")).unwrap();
    run_backup(cluster, &["create", "proxy.toml", "backup"]).expect_json()
}

#[test]
fn backup_is_retried_if_a_second_hub_is_briefly_unreachable() {
    let cluster = Cluster::start(3);
    cluster.push_check_in("hub-1", "saved");
    cluster.kill_hub("hub-3");
    let result = create_backup_with_filter(&cluster, |index| index >= 2);
    assert_eq!(result["visible_count"], 1);
}

#[test]
fn backup_omits_one_hub_that_fails_after_it_has_reported_its_status() {
    let cluster = Cluster::start(3);
    cluster.push_check_in("hub-1", "saved");
    let result = create_backup_with_filter(&cluster, |index| index < 2);
    assert_eq!(result["visible_count"], 1);
}
