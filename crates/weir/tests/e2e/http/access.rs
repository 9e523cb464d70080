//! Tokens, and what a hub answers when it is not serving.

use std::fs;

use serde_json::json;

use super::events::EventStream;
use super::{Api, build_manifest, hash_blob};
use crate::support::{Cluster, CommandExt, build_command, get_string, wait_until};

fn run_token_command(cluster: &Cluster, arguments: &[&str]) -> serde_json::Value {
    let mut command = build_command(["--json", "token"]);
    command
        .args(arguments)
        .arg("--directory")
        .arg(cluster.get_directory())
        .run()
        .expect_json()
}

#[test]
fn a_read_token_cannot_write_and_a_revoked_one_loses_its_event_stream() {
    let cluster = Cluster::start(2);
    let writer = Api::connect(&cluster, "hub-1");
    writer
        .with_authorization("Bearer wrong")
        .get("/v1/timeline")
        .expect_error(401, "unauthenticated");
    let secret = get_string(
        &run_token_command(&cluster, &["create", "reader", "--read-only"]),
        "token",
    );
    let reader = writer.with_authorization(&format!("bearer {secret}"));
    wait_until("the hub knows the token", || {
        reader.get("/v1/timeline").status == 200
    });

    let blob_target = format!("/v1/blobs/{}", hash_blob("{}"));
    for (method, target) in [
        ("POST", "/v1/blobs"),
        ("PUT", &blob_target),
        ("POST", "/v1/manifests"),
        ("POST", "/v1/push"),
        ("GET", "/v1/membership"),
    ] {
        reader
            .send(method, target, b"{}")
            .expect_error(403, "forbidden");
    }
    assert_eq!(reader.get("/v1/status").expect_json()["blob_count"], 0);

    let mut events = EventStream::open(&reader, "", "");
    run_token_command(&cluster, &["revoke", "reader"]);
    wait_until("the hub refuses the token", || {
        reader.get("/v1/timeline").status == 401
    });
    writer.push_manifest(&build_manifest(&[], "After the revocation", json!([])));
    assert!(events.read_event().is_none());
}

#[test]
fn a_hub_without_peers_answers_reads_and_acknowledges_nothing() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let manifest = build_manifest(&[], "Before", json!([]));
    let id = api.push_manifest(&manifest);
    cluster.kill_hub("hub-2");
    wait_until("the hub is isolated", || api.get("/healthz").status == 503);
    assert_eq!(
        api.send("POST", "/v1/blobs", b"alone")
            .expect_error(503, "unavailable")["retryable"],
        true
    );
    api.post_json("/v1/manifests", &manifest)
        .expect_error(503, "unavailable");
    api.get(&format!("/v1/manifests/{id}")).expect_json();
}

#[test]
fn a_hub_that_lost_its_disk_answers_only_status_until_it_has_caught_up() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let id = api.push_manifest(&build_manifest(&[], "Acknowledged", json!([])));
    cluster.stop();
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();

    let _hub = cluster.spawn_hub("hub-1");
    let api = Api::connect(&cluster, "hub-1");
    wait_until("the hub listens", || {
        api.start_request("GET", "/healthz", &[], ()).is_ok()
    });
    let manifest_target = format!("/v1/manifests/{id}");
    for target in [
        "/healthz",
        "/v1/timeline",
        "/v1/leaves",
        "/v1/deferred",
        "/v1/events",
        &manifest_target,
    ] {
        assert_eq!(
            api.get(target).expect_error(503, "recovering")["retryable"],
            true
        );
    }
    api.send("POST", "/v1/blobs", b"")
        .expect_error(503, "recovering");
    let status = api.get("/v1/status").expect_json();
    assert_eq!(
        (&status["state"], &status["waiting_for"]),
        (&json!("recovering"), &json!(["hub-2"]))
    );
    assert!(
        String::from_utf8(api.get("/metrics").expect_bytes())
            .unwrap()
            .contains("weir_recovering 1\n")
    );
    assert!(
        String::from_utf8(api.get("/").expect_bytes())
            .unwrap()
            .contains("catching up")
    );

    cluster.restart();
    wait_until("the hub has caught up", || {
        api.get("/healthz").status == 200
    });
    api.get(&manifest_target).expect_json();
}

#[test]
fn a_recovering_hub_gives_no_final_answer_about_a_read_only_token() {
    let cluster = Cluster::start(2);
    cluster.stop();
    fs::remove_dir_all(cluster.get_hub("hub-1").data_directory).unwrap();
    let config_path = cluster.get_hub_config("hub-1");
    fs::write(
        &config_path,
        fs::read_to_string(&config_path)
            .unwrap()
            .replace("\"write\"", "\"read\""),
    )
    .unwrap();
    let _hub = cluster.spawn_hub("hub-1");
    cluster.wait_for_state("hub-1", weir_sync::NodeState::Recovering);
    Api::connect(&cluster, "hub-1")
        .send("POST", "/v1/blobs", b"")
        .expect_error(503, "recovering");
}
