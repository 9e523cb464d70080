//! Tokens, and what a hub answers when it is not serving.

use std::io::{Read, Write};
use std::{fs, io, thread};

use rand::{RngCore, SeedableRng};
use serde_json::json;
use ureq::SendBody;

use super::client::Reply;
use super::events::EventStream;
use super::{Api, build_manifest, hash_blob};
use crate::support::proxy::{BLOCKED, Network};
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

/// Creates the write token `leaked`, and returns a client of it once the hub of `api` knows it.
fn connect_with_new_token(cluster: &Cluster, api: &Api) -> Api {
    let secret = get_string(&run_token_command(cluster, &["create", "leaked"]), "token");
    let client = api.with_authorization(&format!("Bearer {secret}"));
    wait_until("the hub knows the token", || {
        client.get("/v1/timeline").status == 200
    });
    client
}

#[test]
fn a_write_that_was_opened_before_a_revocation_has_no_effect() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let leaked = connect_with_new_token(&cluster, &api);
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let mut task = build_manifest(&[&root], "Task", json!([]));
    task["branch"] = "task".into();
    let task_id = api.push_manifest(&task);
    let child = build_manifest(&[&root], "Child", json!([]));
    let timeline = api.get("/v1/timeline").expect_json();

    // More than the socket buffers hold, so the hub has accepted the headers once it is written.
    let padding = vec![b' '; 24 << 20];
    let documents = [
        ("/v1/push", json!({"manifests": [child]})),
        ("/v1/manifests", child),
        ("/v1/landings", json!({"source": task_id, "branch": "main"})),
        ("/v1/blobs", json!("content")),
    ];
    let requests = documents.map(|(target, document)| {
        let (reader, mut writer) = io::pipe().unwrap();
        let leaked = leaked.clone();
        let response = thread::spawn(move || {
            leaked.start_request("POST", target, &[], SendBody::from_owned_reader(reader))
        });
        writer.write_all(&padding).unwrap();
        (target, document, writer, response)
    });
    run_token_command(&cluster, &["revoke", "leaked"]);

    for (target, document, mut writer, response) in requests {
        // The hub may have closed the connection.
        let _ = writer.write_all(document.to_string().as_bytes());
        drop(writer);
        if let Ok(response) = response.join().unwrap() {
            assert_eq!(Reply::read_from(response).status, 401, "{target}");
        }
    }
    assert_eq!(api.get("/v1/timeline").expect_json(), timeline);
}

#[test]
fn an_idle_event_stream_ends_when_its_token_is_revoked() {
    let cluster = Cluster::start(2);
    let leaked = connect_with_new_token(&cluster, &Api::connect(&cluster, "hub-1"));
    let mut events = EventStream::open(&leaked, "", "");
    run_token_command(&cluster, &["revoke", "leaked"]);
    let start_time = std::time::Instant::now();
    assert!(events.read_event().is_none());
    // The first keep-alive comment is due after 15 s.
    assert!(start_time.elapsed().as_secs() < 7);
}

#[test]
fn a_request_that_reaches_the_leader_after_a_revocation_has_no_effect() {
    check_requests_after_revocation(false);
}

#[test]
fn a_new_token_of_the_same_name_does_not_authorize_a_forwarded_request() {
    check_requests_after_revocation(true);
}

fn check_requests_after_revocation(is_name_reused: bool) {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let status = cluster.run_cluster_command(&["wait"]).expect_json();
    let leader = get_string(&status["consensus"], "leader");
    let follower = if leader == "hub-3" { "hub-2" } else { "hub-3" };
    let api = Api::connect(&cluster, follower);
    let leaked = connect_with_new_token(&cluster, &api);
    let root = api.push_manifest(&build_manifest(&[], "Root", json!([])));
    let build_requests = |name: &str| {
        let entries = json!([{"path": name, "mode": "file", "text": name}]);
        let mut task = build_manifest(&[&root], name, entries);
        task["branch"] = format!("task/{name}").into();
        let id = api.push_manifest(&task);
        [
            ("/v1/landings", json!({"source": id, "branch": "main"})),
            ("/v1/tags", json!({"name": name, "id": id})),
        ]
    };
    let requests = build_requests("leaked");
    network.set_rates(BLOCKED, |sender, receiver| {
        sender == follower && receiver == leader
    });
    thread::scope(|scope| {
        for (target, document) in &requests {
            scope.spawn(|| leaked.post_json(target, document));
        }
        thread::sleep(std::time::Duration::from_millis(100));
        run_token_command(&cluster, &["revoke", "leaked"]);
    });
    let rotated = is_name_reused.then(|| connect_with_new_token(&cluster, &api));
    let list_effects = |api: &Api| {
        let tip = get_string(&api.get("/v1/revision?name=main").expect_json(), "id");
        [&format!("/v1/manifests/{tip}/files"), "/v1/tags"]
            .map(|target| api.get(target).expect_json().to_string().contains("leaked"))
    };
    let expected_effects = list_effects(&Api::connect(&cluster, &leader));
    network.heal();
    let send_requests = |api: &Api, name: &str| {
        for (target, document) in build_requests(name) {
            wait_until("the leader has answered", || {
                api.post_json(target, &document).status == 200
            });
        }
    };
    // These follow the delayed requests on their connection.
    send_requests(&api, "later");
    assert_eq!(list_effects(&api), expected_effects);
    let rotated = rotated.unwrap_or_else(|| connect_with_new_token(&cluster, &api));
    send_requests(&rotated, "rotated");
}

#[test]
fn a_read_that_was_opened_before_a_revocation_ends() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let leaked = connect_with_new_token(&cluster, &api);
    let manifest = build_manifest(&[], "After the revocation", json!([]));
    let dry_run = api.post_json("/v1/manifests?dry_run=true", &manifest);
    let id = get_string(&dry_run.expect_json(), "id");
    let waiting_client = leaked.clone();
    let waiting_read =
        thread::spawn(move || waiting_client.get(&format!("/v1/manifests/{id}?wait_seconds=50")));
    let mut content = vec![0; 48 << 20];
    rand_chacha::ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut content);
    let blob_id = get_string(&api.send("POST", "/v1/blobs", &content).expect_json(), "id");
    let mut download = leaked
        .start_request("GET", &format!("/v1/blobs/{blob_id}"), &[], ())
        .unwrap();
    assert_eq!(download.status(), 200);

    run_token_command(&cluster, &["revoke", "leaked"]);
    api.push_manifest(&manifest);
    let reply = waiting_read.join().unwrap();
    reply.expect_error(401, "unauthenticated");
    let mut reader = download.body_mut().as_reader();
    assert!(reader.read_to_end(&mut Vec::new()).is_err());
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

#[test]
fn a_revocation_closes_the_connections_whose_responses_are_not_read() {
    let cluster = Cluster::start(2);
    let api = Api::connect(&cluster, "hub-1");
    let leaked = connect_with_new_token(&cluster, &api);
    let content = crate::support::hubs::generate_bytes("large", 48 << 20);
    let blob_id = get_string(&api.send("POST", "/v1/blobs", &content).expect_json(), "id");
    let target = format!("/v1/blobs/{blob_id}");
    let _downloads = [(); 20].map(|()| leaked.start_request("GET", &target, &[], ()).unwrap());
    let directory = format!("/proc/{}/fd", cluster.get_hub("hub-1").pid.unwrap());
    let count_descriptors = || {
        // The socket buffers fill meanwhile, or the hub checks the token again.
        thread::sleep(std::time::Duration::from_secs(5));
        fs::read_dir(&directory).unwrap().count()
    };
    let open_count = count_descriptors();
    run_token_command(&cluster, &["revoke", "leaked"]);
    assert!(
        count_descriptors() + 20 <= open_count,
        "unread responses outlive their token"
    );
}
