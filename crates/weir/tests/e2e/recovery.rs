//! Hubs that crash, or come back with an empty, old, damaged or failing disk.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use weir_lib::ErrorCode;
use weir_sync::NodeState;

use crate::support::hubs::{
    BackgroundLoad, CheckIn, block_on, damage_stored_blob, is_retryable, push_records,
};
use crate::support::{Cluster, CommandExt, Signal, build_command, send_signal, wait_until};

const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];

fn copy_directory(source: &Path, target: &Path) {
    Command::new("cp")
        .arg("-a")
        .args([source, target])
        .run()
        .expect_success();
}

/// Asserts that hub-1 waits for `peers`, which include hub-2, and neither answers nor acknowledges meanwhile (I9).
fn assert_waits_for_absent_peers(cluster: &Cluster, check_in: &CheckIn, peers: &[&str]) {
    // A hub that does not need them would have gone on by then.
    let minimum_age = 2.0 * weir_sync::Tuning::default().recovery_timeout.as_secs_f64();
    let status = cluster.wait_for_status("hub-1", "has waited", |status| {
        assert_eq!(status.node.state, NodeState::Recovering);
        status.node.state_age_seconds > minimum_age && status.node.waiting_for == peers
    });
    assert!(status.node.detail.unwrap().contains("hub-2"));
    let error = check_in
        .check_served_by(&cluster.connect_http("hub-1").unwrap())
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::Recovering);
    let records = CheckIn::generate("refused", 1).records;
    let error = block_on(push_records(
        &cluster.load_client_config(),
        "hub-1",
        &records,
        true,
    ))
    .unwrap_err();
    assert!(is_retryable(&error), "{error}");
}

#[test]
fn check_in_survives_the_origin_hub_killed_right_after_its_acknowledgement() {
    let cluster = Cluster::start(3);
    let mut check_ins = Vec::new();
    for (round, origin) in HUBS.into_iter().cycle().take(6).enumerate() {
        let check_in = CheckIn::generate(&format!("round-{round}"), 20);
        let hubs = cluster.push(origin, &check_in.records, true);
        cluster.kill_hub(origin);
        let second_hub = hubs.iter().find(|name| *name != origin).unwrap();
        check_in
            .check_served_by(&cluster.connect_http(second_hub).unwrap())
            .unwrap();
        check_ins.push(check_in);
        cluster.assert_converged(
            &HUBS
                .into_iter()
                .filter(|name| *name != origin)
                .collect::<Vec<_>>(),
            &check_ins,
        );
        cluster.restart();
    }
    cluster.assert_converged(&HUBS, &check_ins);
}

#[test]
fn hub_with_an_empty_disk_waits_for_the_only_other_copy() {
    let cluster = Cluster::start(3);
    cluster.kill_hub("hub-3");
    let check_in = cluster.push_check_in("hub-1", "on hub-1 and hub-2");
    cluster.stop();
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
    fs::remove_file(cluster.get_directory().join("hub-1.position")).ok();
    let _hubs = ["hub-1", "hub-3"].map(|name| cluster.spawn_hub(name));
    assert_waits_for_absent_peers(&cluster, &check_in, &["hub-2"]);
    let _hub = cluster.spawn_hub("hub-2");
    cluster.assert_converged(&HUBS, &[check_in]);
}

#[test]
fn hub_with_an_old_disk_notices_the_rollback_from_its_position_file() {
    assert_rollback_is_noticed(|_| ());
}

#[test]
fn hub_with_an_old_disk_takes_an_empty_position_file_for_a_loss() {
    assert_rollback_is_noticed(|path| fs::write(path, "").unwrap());
}

#[test]
fn hub_with_an_old_disk_takes_an_absent_position_file_for_a_loss() {
    assert_rollback_is_noticed(|path| fs::remove_file(path).unwrap());
}

#[test]
fn hub_logs_the_path_of_its_absent_position_file() {
    let cluster = Cluster::start(2);
    let directory = cluster.get_directory();
    let read_log = || fs::read_to_string(directory.join("hub-1.log")).unwrap();
    let expected_text = "hub-1.position is absent";
    assert!(!read_log().contains(expected_text));
    cluster.stop();
    fs::remove_file(directory.join("hub-1.position")).unwrap();
    cluster.restart();
    wait_until("hub-1 names the file", || {
        read_log().contains(expected_text)
    });
}

fn assert_rollback_is_noticed(change_position_file: fn(&Path)) {
    let cluster = Cluster::start(3);
    let old_check_in = cluster.push_check_in("hub-1", "old");
    cluster.assert_converged(&HUBS, std::slice::from_ref(&old_check_in));
    cluster.stop();
    let (data_directory, snapshot) = (
        cluster.get_hub("hub-1").data_directory,
        cluster.get_root().join("snapshot"),
    );
    copy_directory(&data_directory, &snapshot);
    let hubs = ["hub-1", "hub-2"].map(|name| cluster.spawn_hub(name));
    let check_in = cluster.push_check_in("hub-1", "on hub-1 and hub-2");
    cluster.stop();
    drop(hubs);
    change_position_file(&cluster.get_directory().join("hub-1.position"));
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(snapshot, &data_directory).unwrap();
    let _hubs = ["hub-1", "hub-3"].map(|name| cluster.spawn_hub(name));
    assert_waits_for_absent_peers(&cluster, &check_in, &["hub-2"]);
    let _hub = cluster.spawn_hub("hub-2");
    cluster.assert_converged(&HUBS, &[old_check_in, check_in]);
}

/// The hub is killed at the acknowledgement, usually before the next replacement of its position file.
#[test]
fn hub_notices_the_rollback_of_the_push_that_it_acknowledged_last() {
    let cluster = Cluster::start(3);
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.kill_hub("hub-3");
    let old_check_in = cluster.push_check_in("hub-1", "old");
    let data_directory = cluster.get_hub("hub-1").data_directory;
    let snapshot = cluster.get_root().join("snapshot");
    cluster.signal_hub("hub-1", Signal::STOP);
    copy_directory(&data_directory, &snapshot);
    cluster.signal_hub("hub-1", Signal::CONT);
    let check_in = cluster.push_check_in("hub-1", "after the snapshot");
    cluster.kill_hub("hub-1");
    cluster.kill_hub("hub-2");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(snapshot, &data_directory).unwrap();
    let _hubs = ["hub-1", "hub-3"].map(|name| cluster.spawn_hub(name));
    assert_waits_for_absent_peers(&cluster, &check_in, &["hub-2"]);
    let _hub = cluster.spawn_hub("hub-2");
    cluster.assert_converged(&HUBS, &[old_check_in, check_in]);
}

#[test]
fn hub_that_is_rolled_back_with_its_position_file_answers_only_after_a_peer() {
    let cluster = Cluster::start(3);
    cluster.stop();
    let snapshot = cluster.get_root().join("snapshot");
    copy_directory(&cluster.get_directory(), &snapshot);
    cluster.restart();
    let check_in = cluster.push_check_in("hub-1", "after the snapshot");
    cluster.stop();
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
    for name in ["hub-1.data", "hub-1.position"] {
        fs::rename(snapshot.join(name), cluster.get_directory().join(name)).unwrap();
    }
    let _hub = cluster.spawn_hub("hub-1");
    assert_waits_for_absent_peers(&cluster, &check_in, &HUBS[1..]);
    let _hubs = ["hub-2", "hub-3"].map(|name| cluster.spawn_hub(name));
    cluster.assert_converged(&HUBS, &[check_in]);
}

/// The paused hub is the snapshot, and a copy of it runs on meanwhile.
#[test]
fn hub_that_resumes_from_a_memory_snapshot_restarts_in_the_same_process() {
    let cluster = Cluster::start(2);
    let mut check_ins = vec![cluster.push_check_in("hub-1", "before the snapshot")];
    cluster.signal_hub("hub-1", Signal::STOP);
    fs::create_dir(cluster.get_directory().join("copy")).unwrap();
    copy_directory(
        &cluster.get_hub("hub-1").data_directory,
        &cluster.get_directory().join("copy/data"),
    );
    let changes = [
        ("listen", "127.0.0.1:0"),
        ("data_directory", "copy/data"),
        ("position_file", "copy/position"),
    ];
    let copy = cluster.spawn_hub_variant("hub-1", &changes);
    // The first may still reach the paused hub's socket, and the second cannot.
    check_ins.extend(["first", "second"].map(|seed| cluster.push_check_in("hub-2", seed)));
    cluster.wait_for_status("hub-2", "has heard that the copy has it", |status| {
        status.node.peers[0].lag_batch_count == 0
    });
    drop(copy);
    cluster.signal_hub("hub-1", Signal::CONT);
    let log_path = cluster.get_directory().join("hub-1.log");
    wait_until("hub-1 has started again after the rollback", || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.split_once("rolled back while it ran")
            .is_some_and(|(_, rest)| rest.contains("the hub is serving"))
    });
    check_ins.push(cluster.push_check_in("hub-1", "after the restart"));
    cluster.assert_converged(&HUBS[..2], &check_ins);
}

#[test]
fn replacing_its_dead_peers_releases_the_last_hub() {
    for hub_count in [2, 3] {
        let cluster = Cluster::start(hub_count);
        let check_in = cluster.push_check_in("hub-1", "before");
        HUBS[..hub_count]
            .iter()
            .for_each(|name| cluster.kill_hub(name));
        let _hub = cluster.spawn_hub("hub-1");
        assert_waits_for_absent_peers(&cluster, &check_in, &HUBS[1..hub_count]);
        if hub_count == 3 {
            let command = ["remove-hub", "hub-3", "--force", "--timeout", "3"];
            // No second hub can acknowledge the removal yet, but hub-1 applies it.
            assert_eq!(
                cluster.run_cluster_command(&command).parse_json()["error"]["retryable"],
                true
            );
        }
        cluster
            .run_cluster_command(&["replace-hub", "hub-2", "hub-4"])
            .expect_error(4, "recovering");
        cluster
            .run_cluster_command(&["replace-hub", "hub-2", "hub-4", "--force"])
            .expect_success();
        cluster.assert_converged(
            &["hub-1", "hub-4"],
            &[check_in, cluster.push_check_in("hub-1", "after")],
        );
    }
}

#[test]
fn removing_the_absent_peer_releases_a_hub_with_an_empty_disk() {
    let cluster = Cluster::start(3);
    let check_in = cluster.push_check_in("hub-1", "everywhere");
    cluster.assert_converged(&HUBS, std::slice::from_ref(&check_in));
    cluster.kill_hub("hub-1");
    cluster.kill_hub("hub-2");
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
    let _hub = cluster.spawn_hub("hub-1");
    assert_waits_for_absent_peers(&cluster, &check_in, &["hub-2"]);
    cluster
        .run_cluster_command(&["remove-hub", "hub-3"])
        .expect_error(4, "recovering");
    cluster
        .run_cluster_command(&["remove-hub", "hub-2"])
        .expect_error(4, "recovering");
    cluster
        .run_cluster_command(&["remove-hub", "hub-2", "--force"])
        .expect_success();
    cluster.assert_converged(
        &["hub-1", "hub-3"],
        &[check_in, cluster.push_check_in("hub-1", "afterwards")],
    );
}

#[test]
fn cluster_killed_under_load_restarts_with_one_hub_dead() {
    let cluster = Cluster::start(3);
    let load = BackgroundLoad::start(&cluster);
    HUBS.iter()
        .for_each(|name| cluster.signal_hub(name, Signal::STOP));
    HUBS.iter().for_each(|name| cluster.kill_hub(name));
    let _hubs = ["hub-2", "hub-3"].map(|name| cluster.spawn_hub(name));
    load.wait_for_progress();
    cluster.assert_converged(&["hub-2", "hub-3"], &load.finish());
}

#[test]
fn data_directory_of_another_cluster_is_refused() {
    let [cluster, other_cluster] = [2, 2].map(Cluster::start);
    other_cluster.push_check_in("hub-1", "foreign");
    other_cluster.stop();
    cluster.kill_hub("hub-1");
    let mut command = build_command(["--json", "hub", "--config"]);
    command.arg(cluster.get_hub_config("hub-1"));
    command
        .arg("--data-directory")
        .arg(other_cluster.get_hub("hub-1").data_directory);
    command.run().expect_error(1, "incompatible");
    assert_eq!(
        cluster
            .wait_for_state("hub-2", NodeState::Isolated)
            .blob_count,
        0
    );
}

#[test]
fn sigterm_stops_a_hub_cleanly_under_load() {
    let cluster = Cluster::start(3);
    cluster.kill_hub("hub-1");
    let mut hub = cluster.spawn_hub("hub-1");
    cluster.wait_for_state("hub-1", NodeState::Serving);
    let mut duplicate = build_command(["--json", "hub", "--config"]);
    duplicate
        .arg(cluster.get_hub_config("hub-1"))
        .run()
        .expect_error(1, "already_exists");
    let load = BackgroundLoad::start(&cluster);
    send_signal(hub.0.id(), Signal::TERM);
    assert!(hub.0.wait().unwrap().success());
    load.wait_for_progress();
    cluster.restart();
    cluster.assert_converged(&HUBS, &load.finish());
}

/// A file size limit of zero makes every write of the hub fail with `EFBIG`.
#[test]
fn hub_whose_writes_fail_confirms_nothing_and_recovers_in_the_same_process() {
    let cluster = Cluster::start(2);
    cluster.kill_hub("hub-2");
    let mut hub = cluster.spawn_hub("hub-2");
    let mut check_ins = vec![cluster.push_check_in("hub-1", "before")];
    let set_file_size_limit = |current| {
        prlimit(
            Some(Pid::from_child(&hub.0)),
            Resource::Fsize,
            Rlimit {
                current,
                maximum: None,
            },
        )
        .unwrap();
    };
    set_file_size_limit(Some(0));
    let check_in = CheckIn::generate("during", 2);
    let config = cluster.load_client_config();
    let push = push_records(&config, "hub-1", &check_in.records, true);
    let result =
        block_on(async { tokio::time::timeout(std::time::Duration::from_secs(2), push).await });
    assert!(!matches!(result, Ok(Ok(_))), "acknowledged with one copy");
    set_file_size_limit(None);
    cluster.push("hub-1", &check_in.records, true);
    check_ins.push(check_in);
    cluster.assert_converged(&["hub-1", "hub-2"], &check_ins);
    assert!(hub.0.try_wait().unwrap().is_none());
}

#[test]
fn damaged_blobs_are_never_served_and_are_repaired_from_a_peer() {
    let cluster = Cluster::start(3);
    let check_ins = [
        cluster.push_check_in("hub-1", "damaged"),
        cluster.push_check_in("hub-1", "later"),
    ];
    cluster.assert_converged(&HUBS, &check_ins);
    cluster.kill_hub("hub-3");
    let data_directory = cluster.get_hub("hub-3").data_directory;
    damage_stored_blob(&data_directory, &check_ins[0].files[0].1, |bytes| {
        bytes.fill(0)
    });
    damage_stored_blob(&data_directory, &check_ins[0].files[1].1, |bytes| {
        bytes[500] ^= 1
    });
    cluster.restart();

    let agent = cluster.clone_agent("agent", &["--hub", "hub-3"]);
    agent.run_json(&["checkout", &check_ins[0].id.to_string()]);
    for (path, expected) in &check_ins[0].files {
        assert!(
            fs::read(agent.directory.join(path)).unwrap() == *expected,
            "{path}"
        );
    }
    wait_until("hub-3 serves the check-in", || {
        let result = check_ins[0].check_served_by(&cluster.connect_http("hub-3").unwrap());
        result
            .inspect_err(|error| assert!(error.retryable, "{error}"))
            .is_ok()
    });
    cluster.wait_for_status("hub-3", "has repaired both blobs", |status| {
        status.damaged_count == 0 && status.node.counters.fetched_artifact_count >= 2
    });
    assert!(
        fs::read_to_string(cluster.get_directory().join("hub-3.log"))
            .unwrap()
            .contains("damaged")
    );
    cluster.assert_converged(&HUBS, &check_ins);
}

#[test]
fn query_client_reconnects_after_the_hub_has_closed_its_connection() {
    let cluster = Cluster::start(2);
    let check_in = cluster.push_check_in("hub-1", "before");
    let client = cluster.connect_http("hub-1").unwrap();
    check_in.check_served_by(&client).unwrap();
    cluster.kill_hub("hub-1");
    assert!(client.get_status().unwrap_err().retryable);
    cluster.restart();
    check_in.check_served_by(&client).unwrap();
}
