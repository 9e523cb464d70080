//! A deferred write to a protected branch lands once it is visible, unless it has been refused.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use weir_lib::HubClient;
use weir_node::{AdminConfig, HubConfig, get_unix_time};

use super::landings::{build_commit, compute_id, get_main};
use super::{Api, build_manifest, hash_blob};
use crate::backups::run_while_stopped;
use crate::stalls::inject_fault;
use crate::support::hubs::generate_bytes;
use crate::support::proxy::{BLOCKED, Network};
use crate::support::{Cluster, TEST_TIMEOUT, get_string, wait_until};

#[test]
fn a_deferred_write_lands_once_it_is_visible_even_after_a_restart() {
    let cluster = Cluster::start(3);
    let mut parent =
        Api::connect(&cluster, "hub-1").push_manifest(&build_commit("main", &[], "file", "root"));
    for (content, restarts) in [("first", false), ("second", true)] {
        let entries = json!([{"path": "file", "mode": "file", "id": hash_blob(content)}]);
        let manifest = build_manifest(&[&parent], content, entries);
        let result = Api::connect(&cluster, "hub-1")
            .post_json("/v1/manifests", &manifest)
            .expect_json();
        assert_eq!(
            (&result["state"], result.get("landed")),
            (&json!("deferred"), Some(&Value::Null))
        );
        if restarts {
            cluster.kill_hub("hub-1");
        }
        Api::connect(&cluster, "hub-2")
            .send("POST", "/v1/blobs", content.as_bytes())
            .expect_json();
        cluster.restart();
        let api = Api::connect(&cluster, "hub-1");
        wait_until("the write has landed", || {
            get_main(&api)["tip"] == result["id"]
        });
        parent = get_string(&result, "id");
    }
}

#[test]
fn a_deferred_write_lands_although_a_later_child_conflicts() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_commit("main", &[], "shared", "root"));
    api.push_manifest(&build_commit("main", &[&root], "shared", "tip"));
    let build_deferred = |path: &str| {
        let entries = json!([{"path": path, "mode": "file", "id": hash_blob("late")}]);
        build_manifest(&[&root], path, entries)
    };
    // Only the newest manifest of one request lands.
    let together = build_deferred("together");
    let child = build_commit("main", &[&compute_id(&api, &together)], "shared", "child");
    api.post_json("/v1/push", &json!({"manifests": [together, child]}))
        .expect_json();
    let separate = api.push_manifest(&build_deferred("separate"));
    let child = build_commit("main", &[&separate], "shared", "child");
    api.push_manifest(&child);
    // A repeat together with the child does not withdraw the first request.
    api.post_json(
        "/v1/push",
        &json!({"manifests": [build_deferred("separate"), child]}),
    )
    .expect_json();
    api.send("POST", "/v1/blobs", b"late").expect_json();

    let get_file_status = |path: &str| {
        let tip = get_string(&get_main(&api), "tip");
        api.get(&format!("/v1/manifests/{tip}/files/{path}")).status
    };
    wait_until("the write has landed", || {
        get_file_status("separate") == 200
    });
    assert_eq!(get_file_status("together"), 404);
}

#[test]
fn a_deferred_write_lands_while_a_child_of_the_same_push_stays_deferred() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_commit("main", &[], "file", "root"));
    let build_deferred = |parent: &str, text: &str| {
        let entries = json!([{"path": "file", "mode": "file", "id": hash_blob(text)}]);
        build_manifest(&[parent], text, entries)
    };
    let parent = build_deferred(&root, "late");
    let parent_id = compute_id(&api, &parent);
    let child = build_deferred(&parent_id, "never");
    api.post_json("/v1/push", &json!({"manifests": [parent, child]}))
        .expect_json();
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_until("the parent has landed", || {
        get_main(&api)["tip"] == parent_id
    });
}

/// Writes a root and a child that lacks the blob `late` through hub-1, and returns the ids of both.
fn write_deferred_commit(cluster: &Cluster) -> [String; 2] {
    let api = Api::connect(cluster, "hub-1");
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let entries = json!([{"path": "file", "mode": "file", "id": hash_blob("late")}]);
    let id = api.push_manifest(&build_manifest(&[&root], "Deferred", entries));
    [root, id]
}

#[test]
fn a_deferred_write_lands_after_its_hub_is_removed() {
    let cluster = Cluster::start(3);
    let [_, id] = write_deferred_commit(&cluster);
    cluster
        .run_cluster_command(&["remove-hub", "hub-1"])
        .expect_success();
    cluster.run_cluster_command(&["wait"]).expect_success();
    let api = Api::connect(&cluster, "hub-2");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_until("the write has landed", || get_main(&api)["tip"] == id);
}

#[test]
fn a_deferred_write_lands_after_each_hub_in_turn_has_lost_its_disk() {
    let cluster = Cluster::start(3);
    let [root, id] = write_deferred_commit(&cluster);
    // These make the entries span several messages.
    let entries = json!([{"path": "file", "mode": "file", "id": hash_blob("never")}]);
    let manifests =
        (0..5000).map(|index| build_manifest(&[&root], &index.to_string(), entries.clone()));
    Api::connect(&cluster, "hub-1")
        .post_json(
            "/v1/push",
            &json!({"manifests": Value::from_iter(manifests)}),
        )
        .expect_json();
    for name in cluster.list_hub_names() {
        let directory = cluster.get_directory().join(format!("{name}.data"));
        cluster.kill_hub(&name);
        std::fs::remove_dir_all(&directory).unwrap();
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
        wait_until(
            "the hub has two entries of 64 bytes for each manifest",
            || {
                std::fs::metadata(directory.join("deferred-landings"))
                    .is_ok_and(|metadata| metadata.len() == 5001 * 2 * 64)
            },
        );
    }
    let api = Api::connect(&cluster, "hub-2");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_until("the write has landed", || get_main(&api)["tip"] == id);
}

#[test]
fn a_hub_that_was_down_does_not_land_a_deferred_write_that_was_refused() {
    let cluster = Cluster::start(3);
    let [root, id] = write_deferred_commit(&cluster);
    let directory = cluster.get_directory();
    let allow_token = |pattern| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
            .expect_success();
    };
    let wait_for_fork = |name: &str| {
        wait_until("the hub has left the write as a fork", || {
            let log = std::fs::read_to_string(directory.join(format!("{name}.log"))).unwrap();
            log.contains(&format!("{id} is visible now, and stays a fork"))
        });
    };
    wait_until("hub-3 has the entries", || {
        std::fs::metadata(directory.join("hub-3.data/deferred-landings"))
            .is_ok_and(|metadata| metadata.len() > 0)
    });
    allow_token("nobody");
    cluster.kill_hub("hub-3");
    let api = Api::connect(&cluster, "hub-1");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_for_fork("hub-1");
    wait_for_fork("hub-2");
    allow_token("*");
    cluster.stop();
    cluster.restart();
    wait_for_fork("hub-3");
    assert_eq!(get_main(&api)["tip"], root);
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_a_returning_hub_waits_for_the_refusals_of_slow_peers() {
    assert_refusals_of_slow_peers_apply(&["hub-1", "hub-2"], &["hub-3"]);
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_two_returning_hubs_wait_for_the_refusals_of_slow_peers() {
    assert_refusals_of_slow_peers_apply(&["hub-1", "hub-2", "hub-5"], &["hub-3", "hub-4"]);
}

/// `peers` includes hub-1, and `absent_hubs` hub-3.
fn assert_refusals_of_slow_peers_apply(peers: &[&str], absent_hubs: &[&str]) {
    let cluster = Cluster::start(peers.len() + absent_hubs.len());
    cluster.run_cluster_command(&["wait"]).expect_success();
    let [root, _] = write_deferred_commit(&cluster);
    let get_path = |name| cluster.get_directory().join(format!("{name}.data"));
    let allow_token = |pattern| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
            .expect_success();
    };
    let has_entries = || {
        std::fs::metadata(get_path("hub-3").join("deferred-landings"))
            .is_ok_and(|metadata| metadata.len() > 0)
    };
    wait_until("hub-3 has the entries", has_entries);
    allow_token("nobody");
    for name in absent_hubs {
        cluster.kill_hub(name);
    }
    // A hub sends no refusal while it replaces their file.
    let tracers = Vec::from_iter(
        peers
            .iter()
            .map(|name| inject_fault(&cluster, name, "/^rename", "delay_enter=60s")),
    );
    std::thread::sleep(Duration::from_secs(1));
    let api = Api::connect(&cluster, "hub-1");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    for &name in peers {
        wait_until("the hub is storing its refusal", || {
            let mut entries = std::fs::read_dir(get_path(name)).unwrap().flatten();
            entries.any(|entry| {
                entry
                    .file_name()
                    .to_string_lossy()
                    .contains("refused-landings")
            })
        });
    }
    allow_token("*");
    cluster.restart();
    // Longer than the interval between the hub's attempts to land.
    std::thread::sleep(Duration::from_secs(3));
    drop(tracers);
    wait_until("hub-3 has finished the write", || !has_entries());
    assert_eq!(get_main(&Api::connect(&cluster, "hub-3"))["tip"], root);
}

/// Has a policy refuse `write_count` deferred writes while hub-3 is down, and removes it. Returns the tip of `main`.
fn refuse_writes_without_third_hub(cluster: &Cluster, write_count: usize) -> String {
    let api = Api::connect(cluster, "hub-1");
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let allow_token = |pattern| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
            .expect_success();
    };
    allow_token("nobody");
    // Each blob makes a group of writes visible, so that each wait is short.
    const GROUP_SIZE: usize = 500;
    let manifests = Value::from_iter((0..write_count).map(|index| {
        let blob_id = hash_blob((index / GROUP_SIZE).to_string());
        let entries = json!([{"path": "file", "mode": "file", "id": blob_id}]);
        build_manifest(&[&root], &index.to_string(), entries)
    }));
    api.post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json();
    wait_until("hub-3 has the entries", || {
        count_entries(cluster, "hub-3.data/deferred-landings") == 2 * write_count
    });
    cluster.kill_hub("hub-3");
    for group_index in 0..write_count.div_ceil(GROUP_SIZE) {
        api.send("POST", "/v1/blobs", group_index.to_string().as_bytes())
            .expect_json();
        for name in ["hub-1", "hub-2"] {
            wait_until("the hub has left the group as forks", || {
                let log =
                    std::fs::read_to_string(cluster.get_directory().join(format!("{name}.log")));
                log.unwrap().matches("stays a fork").count()
                    >= write_count.min((group_index + 1) * GROUP_SIZE)
            });
        }
    }
    allow_token("*");
    root
}

fn count_entries(cluster: &Cluster, path: &str) -> usize {
    std::fs::metadata(cluster.get_directory().join(path))
        .map_or(0, |metadata| metadata.len() as usize / 64)
}

fn wait_for_deferred_landings(cluster: &Cluster) {
    for name in cluster.list_hub_names() {
        wait_until("the hub has no entry", || {
            count_entries(cluster, &format!("{name}.data/deferred-landings")) == 0
        });
    }
}

/// Starts the stopped hubs, and returns the tip of `main` once no hub has a landing to request.
fn finish_deferred_landings(cluster: &Cluster) -> Value {
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    wait_for_deferred_landings(cluster);
    get_main(&Api::connect(cluster, "hub-1"))["tip"].clone()
}

#[test]
fn refusals_are_kept_until_a_hub_that_was_down_has_them() {
    let cluster = Cluster::start(3);
    let root = refuse_writes_without_third_hub(&cluster, 8200);
    assert_eq!(finish_deferred_landings(&cluster), root);
    for name in cluster.list_hub_names() {
        wait_until("the hub has dropped the older refusals", || {
            count_entries(&cluster, &format!("{name}.data/refused-landings")) < 8192
        });
    }
}

#[test]
fn a_hub_that_was_down_lands_no_part_of_a_refused_deferred_push() {
    const LINE_COUNT: usize = 30;
    let cluster = Cluster::start(3);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_commit("main", &[], "file", "root"));
    let tip = api.push_manifest(&build_commit("main", &[&root], "file", "tip"));
    let build_deferred = |index: usize, content: &str| {
        let entries =
            json!([{"path": index.to_string(), "mode": "file", "id": hash_blob(content)}]);
        let mut manifest = build_manifest(&[&root], content, entries);
        manifest["baseline"] = json!(root);
        manifest
    };
    // These make the entries span two messages.
    let mut manifests = Vec::from_iter((0..4000).map(|index| build_deferred(index, "never")));
    for index in 0..LINE_COUNT {
        let parent = build_deferred(index, "late");
        let child = build_commit("main", &[&compute_id(&api, &parent)], "file", "conflict");
        manifests.extend([parent, child]);
    }
    api.post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json();
    let directory = cluster.get_directory();
    wait_until("hub-3 has the entries", || {
        std::fs::metadata(directory.join("hub-3.data/deferred-landings"))
            .is_ok_and(|metadata| metadata.len() == manifests.len() as u64 * 2 * 64)
    });
    let wait_for_forks = |name: &str| {
        wait_until("the hub has left each line as a fork", || {
            let log = std::fs::read_to_string(directory.join(format!("{name}.log"))).unwrap();
            log.matches("stays a fork").count() >= LINE_COUNT
        });
    };
    cluster.kill_hub("hub-3");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_for_forks("hub-1");
    cluster.restart();
    wait_for_forks("hub-3");
    cluster.run_cluster_command(&["wait"]).expect_success();
    assert_eq!(get_main(&api)["tip"], tip);
}

#[test]
fn one_refusal_among_many_deferred_writes_rewrites_no_entries_and_outlives_a_restart() {
    let cluster = Cluster::start(2);
    let [root, id] = write_deferred_commit(&cluster);
    let api = Api::connect(&cluster, "hub-1");
    let entries = json!([{"path": "file", "mode": "file", "id": hash_blob("never")}]);
    for index in 0..4 {
        api.push_manifest(&build_manifest(
            &[&root],
            &index.to_string(),
            entries.clone(),
        ));
    }
    let allow_token = |pattern| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
            .expect_success();
    };
    let directory = cluster.get_directory();
    let wait_for_forks = |count: usize| {
        for name in ["hub-1.log", "hub-2.log"] {
            wait_until("the hub has left the write as a fork", || {
                let log = std::fs::read_to_string(directory.join(name)).unwrap();
                log.matches(&format!("{id} is visible now")).count() >= count
            });
        }
    };
    allow_token("nobody");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_for_forks(1);
    allow_token("*");
    cluster.stop();
    let metadata = std::fs::metadata(directory.join("hub-1.data/deferred-landings")).unwrap();
    assert_eq!(metadata.len(), 5 * 2 * 64);
    cluster.restart();
    wait_for_forks(2);
    assert_eq!(get_main(&Api::connect(&cluster, "hub-1"))["tip"], root);
}

#[test]
fn a_restart_does_not_land_a_deferred_write_again_on_a_new_branch_of_its_name() {
    let cluster = Cluster::start(2);
    let [root, id] = write_deferred_commit(&cluster);
    let api = Api::connect(&cluster, "hub-1");
    // Two of these stay deferred until the restart, so no hub rewrites its file.
    let [second_id, last_id, ..] = ["second", "last", "absent"].map(|text| {
        let entries = json!([{"path": text, "mode": "file", "id": hash_blob(text)}]);
        api.push_manifest(&build_manifest(&[&root], text, entries))
    });
    let has_landed = |api: &Api, id: &str| {
        let reply = api.get(&format!("/v1/merge-base?a=main&b={id}"));
        reply.status == 200 && reply.expect_json()["id"] == id
    };
    for (text, id) in [("late", &id), ("second", &second_id)] {
        api.send("POST", "/v1/blobs", text.as_bytes()).expect_json();
        wait_until("the write has landed", || has_landed(&api, id));
    }
    for name in cluster.list_hub_names() {
        let path = cluster
            .get_directory()
            .join(format!("{name}.data/deferred-landings"));
        wait_until("the hub has added an entry for each landing", || {
            std::fs::metadata(&path).unwrap().len() == (4 * 2 + 2) * 64
        });
    }

    replace_main(&cluster, &api, &root);
    cluster.stop();
    cluster.restart();
    let api = Api::connect(&cluster, "hub-1");
    api.send("POST", "/v1/blobs", b"last").expect_json();
    wait_until("the last write has landed", || has_landed(&api, &last_id));
    assert!(!has_landed(&api, &id));
}

/// Closes the tip of `main`, and protects a new branch of that name, which starts at `root`.
fn replace_main(cluster: &Cluster, api: &Api, root: &str) -> String {
    let mut closing = build_manifest(&[&get_string(&get_main(api), "tip")], "close", json!([]));
    closing["closed"] = true.into();
    let set_protection = |command| {
        cluster
            .run_admin_command(&["branch", command, "main"])
            .expect_success();
    };
    set_protection("unprotect");
    api.push_manifest(&closing);
    let tip = api.push_manifest(&build_commit("main", &[root], "new", "new"));
    set_protection("protect");
    tip
}

#[test]
fn a_hub_that_was_down_does_not_land_a_deferred_write_again_on_a_new_branch_of_its_name() {
    let cluster = Cluster::start(3);
    let [root, id] = write_deferred_commit(&cluster);
    let path = cluster.get_directory().join("hub-3.data/deferred-landings");
    let has_entries = || std::fs::metadata(&path).is_ok_and(|metadata| metadata.len() > 0);
    wait_until("hub-3 has the entries", has_entries);
    cluster.kill_hub("hub-3");
    let has_landed = || {
        let target = format!("/v1/landing-status?source={id}&branch=main");
        Api::connect(&cluster, "hub-1").get(&target).expect_json()["status"] == "landed"
    };
    let api = Api::connect(&cluster, "hub-1");
    // The write lands as a merge, so closing the tip does not close it.
    let other = build_commit("main", &[&root], "other", "other");
    wait_until("another commit has landed", || {
        api.post_json("/v1/manifests", &other).parse_json()["landed"] == true
    });
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_until("the write has landed", has_landed);
    let expected_tip = replace_main(&cluster, &api, &root);
    cluster.restart();
    wait_until("hub-3 has finished the write", || !has_entries());
    assert_eq!(
        get_main(&Api::connect(&cluster, "hub-3"))["tip"],
        expected_tip
    );
}

#[test]
fn a_deferred_write_to_an_unprotected_branch_blocks_no_other_while_two_hubs_are_down() {
    let cluster = Cluster::start(5);
    let [root, id] = write_deferred_commit(&cluster);
    let api = Api::connect(&cluster, "hub-1");
    let set_protection = |command| {
        cluster
            .run_admin_command(&["branch", command, "release"])
            .expect_success();
    };
    let release = api.push_manifest(&build_commit("release", &[&root], "file", "release"));
    set_protection("protect");
    let entries = json!([{"path": "file", "mode": "file", "id": hash_blob("first")}]);
    let mut manifest = build_manifest(&[&release], "Deferred", entries);
    manifest["branch"] = "release".into();
    api.push_manifest(&manifest);
    set_protection("unprotect");
    cluster.kill_hub("hub-4");
    cluster.kill_hub("hub-5");
    for text in ["first", "late"] {
        api.send("POST", "/v1/blobs", text.as_bytes()).expect_json();
    }
    wait_until("the write has landed", || get_main(&api)["tip"] == id);
}

#[test]
fn a_rolled_back_hub_does_not_land_a_deferred_write_whose_refusal_its_peers_have_dropped() {
    for restored_names in [&["hub-3.data"][..], &["hub-3.data", "hub-3.position"]] {
        let cluster = Cluster::start(3);
        let (directory, snapshot) = (cluster.get_directory(), cluster.get_root());
        let copy_files = |source: &Path, destination: &Path| {
            let mut command = Command::new("cp");
            command.arg("-a").args(restored_names).arg(destination);
            assert!(command.current_dir(source).status().unwrap().success());
        };
        let allow_token = |pattern| {
            cluster
                .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
                .expect_success();
        };
        let [root, _] = write_deferred_commit(&cluster);
        let api = Api::connect(&cluster, "hub-1");
        // With a second refused write, each hub rewrites its file.
        let [_, pending_id] = ["late", "last"].map(|text| {
            let entries = json!([{"path": text, "mode": "file", "id": hash_blob(text)}]);
            api.push_manifest(&build_manifest(&[&root], text, entries))
        });
        let wait_for_entries = |entry_count| {
            for name in cluster.list_hub_names() {
                wait_until("the hub has the entries", || {
                    count_entries(&cluster, &format!("{name}.data/deferred-landings"))
                        == entry_count
                });
            }
        };
        wait_for_entries(6);
        allow_token("nobody");
        cluster.kill_hub("hub-3");
        copy_files(&directory, snapshot);
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
        api.send("POST", "/v1/blobs", b"late").expect_json();
        wait_for_entries(2);
        allow_token("*");
        cluster.run_cluster_command(&["wait"]).expect_success();
        cluster.stop();
        // The files as they are after many later refusals.
        for name in ["hub-1", "hub-2"] {
            let path = directory.join(format!("{name}.data/refused-landings"));
            std::fs::write(path, generate_bytes("refusals", 4096 * 64)).unwrap();
        }
        std::fs::remove_dir_all(directory.join("hub-3.data")).unwrap();
        copy_files(snapshot, &directory);
        cluster.restart();
        let api = Api::connect(&cluster, "hub-1");
        api.send("POST", "/v1/blobs", b"last").expect_json();
        wait_until("a write has landed", || get_main(&api)["tip"] != root);
        assert_eq!(
            finish_deferred_landings(&cluster),
            pending_id,
            "{restored_names:?}"
        );
    }
}

#[test]
fn two_rolled_back_hubs_send_each_other_no_deferred_write_whose_refusal_is_dropped() {
    let cluster = Cluster::start(5);
    run_while_stopped(&cluster, "cp -a cluster/hub-4.data .");
    cluster.run_cluster_command(&["wait"]).expect_success();
    let allow_token = |pattern| {
        cluster
            .run_admin_command(&["branch", "protect", "main", "--allow-token", pattern])
            .expect_success();
    };
    let [root, _] = write_deferred_commit(&cluster);
    let wait_for_entries = |entry_count| {
        for name in cluster.list_hub_names() {
            wait_until("the hub has the entries", || {
                count_entries(&cluster, &format!("{name}.data/deferred-landings")) == entry_count
            });
        }
    };
    wait_for_entries(2);
    allow_token("nobody");
    run_while_stopped(&cluster, "cp -a cluster/hub-5.data .");
    cluster.run_cluster_command(&["wait"]).expect_success();
    let api = Api::connect(&cluster, "hub-1");
    api.send("POST", "/v1/blobs", b"late").expect_json();
    wait_for_entries(0);
    allow_token("*");
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.stop();
    let directory = cluster.get_directory();
    for name in ["hub-1", "hub-2", "hub-3"] {
        // The file as it is after many later refusals.
        let path = directory.join(format!("{name}.data/refused-landings"));
        std::fs::write(path, generate_bytes("refusals", 4096 * 64)).unwrap();
    }
    for name in ["hub-4.data", "hub-5.data"] {
        std::fs::remove_dir_all(directory.join(name)).unwrap();
        std::fs::rename(cluster.get_root().join(name), directory.join(name)).unwrap();
    }
    let _hubs = ["hub-4", "hub-5"].map(|name| cluster.spawn_hub(name));
    let admin = AdminConfig::load(&directory.join("admin.toml")).unwrap();
    wait_until("the two hubs are connected", || {
        HubClient::connect(&admin.client, "hub-4", TEST_TIMEOUT)
            .and_then(|hub| hub.get_status())
            .is_ok_and(|status| status.node.peers.iter().any(|peer| peer.connected))
    });
    assert_eq!(finish_deferred_landings(&cluster), root);
}

#[test]
fn a_rolled_back_hub_sends_its_deferred_landings_once_the_absent_peer_is_removed() {
    let cluster = Cluster::start(4);
    let api = Api::connect(&cluster, "hub-1");
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    cluster.run_cluster_command(&["wait"]).expect_success();
    cluster.kill_hub("hub-3");
    cluster.kill_hub("hub-4");
    let entries = json!([{"path": "file", "mode": "file", "id": hash_blob("late")}]);
    api.push_manifest(&build_manifest(&[&root], "Deferred", entries));
    cluster.stop();
    std::fs::remove_file(cluster.get_directory().join("hub-1.position")).unwrap();
    let _hubs = ["hub-1", "hub-3", "hub-4"].map(|name| cluster.spawn_hub(name));
    cluster.wait_for_status("hub-1", "waits only for hub-2", |status| {
        status.node.waiting_for == ["hub-2"]
    });
    cluster
        .run_cluster_command(&["remove-hub", "hub-2", "--force"])
        .expect_success();
    wait_until("hub-3 has the entries", || {
        count_entries(&cluster, "hub-3.data/deferred-landings") == 2
    });
}

#[test]
fn a_deferred_write_lands_only_if_it_became_visible_before_its_token_expired() {
    let cluster = Cluster::start(5);
    let network = Network::interpose(&cluster);
    let restart_with_expiry_time = |unix_time| {
        for name in cluster.list_hub_names() {
            let path = cluster.get_hub_config(&name);
            let mut config = HubConfig::load(&path).unwrap();
            for token in config
                .tokens
                .iter_mut()
                .filter(|token| token.name != "admin")
            {
                token.expiry_time = Some(unix_time);
            }
            config.save(&path).unwrap();
        }
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
    };
    let [root, id] = write_deferred_commit(&cluster);
    let entries = json!([{"path": "last", "mode": "file", "id": hash_blob("last")}]);
    Api::connect(&cluster, "hub-1").push_manifest(&build_manifest(&[&root], "Last", entries));
    cluster.stop();
    restart_with_expiry_time(get_unix_time() + 86_400);
    network.set_rates(BLOCKED, |sender, receiver| sender.max(receiver) > "hub-2");
    let api = Api::connect(&cluster, "hub-1");
    wait_until("the blob is stored", || {
        api.send("POST", "/v1/blobs", b"late").status == 200
    });
    for name in ["hub-1", "hub-2"] {
        wait_until("the hub has stored the time", || {
            count_entries(&cluster, &format!("{name}.data/deferred-landings")) > 4
        });
    }
    let expiry_time = get_unix_time() + 1;
    cluster.stop();
    network.heal();
    wait_until("the token has expired", || get_unix_time() >= expiry_time);
    restart_with_expiry_time(expiry_time);
    let admin = AdminConfig::load(&cluster.get_directory().join("admin.toml")).unwrap();
    let api = Api::connect(&cluster, "hub-1")
        .with_authorization(&format!("Bearer {}", admin.client.token));
    api.send("POST", "/v1/blobs", b"last").expect_json();
    wait_for_deferred_landings(&cluster);
    assert_eq!(get_main(&api)["tip"], id);
}
