//! Bad input on a hub's port gets a clear error, stores nothing and stops nothing else.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use bytes::Bytes;
use weir_format::limits::{MAX_FRAME_BYTES, MAX_HELLO_BYTES};
use weir_format::{Artifact, Batch, Id, Kind, Lane, Origin, Record};
use weir_node::provision::{generate_cluster, generate_hub_config, generate_token};
use weir_node::tls::{WIRE_PROTOCOL, build_client_config, connect_to_hub};
use weir_node::{ClientConfig, HubConfig, NodeError, WireClient};
use weir_sync::{Access, AdminChange, AdminKey, ErrorCode, Hello, Message, NodeState, SyncError};

use crate::support::hubs::{CheckIn, ChildProcess, block_on, generate_bytes, push_records};
use crate::support::{Cluster, CommandExt, TEST_TIMEOUT, build_command};

fn build_hello(config: &ClientConfig) -> Hello {
    Hello::new(&config.repository, "test", Lane::Small, Some(&config.token))
}

fn build_frame(body: &[u8]) -> Bytes {
    [&(body.len() as u32).to_le_bytes(), body].concat().into()
}

fn build_header(body_length: usize) -> Bytes {
    (body_length as u32).to_le_bytes().to_vec().into()
}

/// Sends `frames` and returns the error that ends the connection.
async fn send_until_closed(mut client: WireClient, frames: &[Bytes]) -> NodeError {
    client.sender.send_frames(frames).await.unwrap();
    loop {
        match client.receiver.receive().await {
            Ok(message) => assert!(
                matches!(
                    message,
                    Message::Welcome { .. }
                        | Message::Progress(_)
                        | Message::HubChanges(_)
                        | Message::Branch(
                            weir_protocol::BranchMessage::Records(_)
                                | weir_protocol::BranchMessage::Epoch { .. }
                        )
                ),
                "{message:?}"
            ),
            Err(error) => return error,
        }
    }
}

#[track_caller]
fn get_refusal(error: NodeError) -> SyncError {
    match error {
        NodeError::Refused(refusal) => refusal,
        error => panic!("expected a refusal: {error}"),
    }
}

#[track_caller]
fn assert_refused(
    config: &ClientConfig,
    frames: &[Bytes],
    expected_code: ErrorCode,
    expected_text: &str,
) {
    let refusal = get_refusal(block_on(async {
        send_until_closed(
            WireClient::connect_without_hello(config, &config.hubs[0])
                .await
                .unwrap(),
            frames,
        )
        .await
    }));
    assert!(
        refusal.code == expected_code && refusal.message.contains(expected_text),
        "{refusal:?}"
    );
}

/// Asserts that nothing was stored, and that the cluster still acknowledges.
#[track_caller]
fn assert_unaffected(cluster: &Cluster) {
    let status = cluster.wait_for_state("hub-1", NodeState::Serving);
    assert_eq!(
        (
            status.blob_count,
            status.summary.visible_count,
            status.summary.deferred_count
        ),
        (0, 0, 0)
    );
    cluster.assert_converged(
        &["hub-1", "hub-2"],
        &[cluster.push_check_in("hub-1", "afterwards")],
    );
}

#[test]
fn malformed_and_oversized_frames_are_refused() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let hello = Message::Hello(build_hello(&config)).encode();
    let truncated_hello = build_frame(&hello[4..hello.len() - 1]);
    for (frames, expected_text) in [
        (
            vec![build_header(MAX_HELLO_BYTES + 1)],
            "over the limit of 4096",
        ),
        (vec![build_frame(b"")], "malformed"),
        (vec![truncated_hello], "malformed"),
        (
            vec![hello.clone(), build_header(MAX_FRAME_BYTES + 1)],
            "over the limit",
        ),
        (
            vec![hello.clone(), build_header(u32::MAX as usize)],
            "over the limit",
        ),
        (vec![hello.clone(), build_frame(&[0xee; 100])], "malformed"),
        (
            vec![hello.clone(), build_frame(&[0xee; 1 << 20])],
            "malformed",
        ),
    ] {
        assert_refused(&config, &frames, ErrorCode::InvalidInput, expected_text);
    }
    assert_unaffected(&cluster);
}

#[test]
fn plaintext_and_silent_connections_do_not_affect_others() {
    let cluster = Cluster::start(2);
    let address = cluster.load_client_config().hubs[0].address.clone();
    let _silent_connections: Vec<_> = (0..100)
        .map(|_| TcpStream::connect(&address).unwrap())
        .collect();
    let mut plaintext = TcpStream::connect(&address).unwrap();
    plaintext.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    plaintext
        .write_all(b"GET /v1/status HTTP/1.1\r\n\r\n")
        .unwrap();
    let mut reply = Vec::new();
    plaintext.read_to_end(&mut reply).unwrap();
    assert!(!reply.starts_with(b"HTTP"), "the hub answered without TLS");
    assert_unaffected(&cluster);
}

/// With 128 descriptors, a hub admits 64 clients and 32 concurrent handshakes.
fn spawn_limited_hub(cluster: &Cluster, name: &str) -> ChildProcess {
    let script = r#"ulimit -n 128 && exec "$0" hub --config "$1""#;
    let mut command = Command::new("sh");
    command
        .args(["-c", script, env!("CARGO_BIN_EXE_weir")])
        .arg(cluster.get_hub_config(name));
    ChildProcess::spawn(&mut command)
}

#[test]
fn token_that_fills_the_connection_limit_of_every_hub_is_revoked() {
    let cluster = Cluster::start(2);
    cluster.stop();
    let _hubs = ["hub-1", "hub-2"].map(|name| spawn_limited_hub(&cluster, name));
    cluster.run_cluster_command(&["wait"]).expect_success();
    let config = cluster.load_client_config();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let connect = |hub| runtime.block_on(WireClient::connect(&config, hub, "test", Lane::Small));
    let clients: Vec<_> = config.hubs.iter().cycle().take(140).map(connect).collect();
    assert!(clients[138..].iter().all(Result::is_err));
    let outcome = cluster.run_admin_command(&["token", "revoke", "default"]);
    assert_eq!(outcome.expect_json()["pending_hubs"], serde_json::json!([]));
}

#[test]
fn hub_at_its_connection_limits_refuses_clients_and_still_admits_its_peer() {
    let cluster = Cluster::start(2);
    cluster.kill_hub("hub-2");
    let _hub = spawn_limited_hub(&cluster, "hub-2");
    cluster.wait_for_state("hub-2", NodeState::Serving);
    let config = cluster.load_client_config();
    let hub = config.find_hub("hub-2").unwrap();

    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let results =
        (0..70).map(|_| runtime.block_on(WireClient::connect(&config, hub, "test", Lane::Small)));
    let (clients, refusals): (Vec<_>, Vec<_>) = results.partition(Result::is_ok);
    assert!(
        (1..=64).contains(&clients.len()),
        "{} clients were admitted",
        clients.len()
    );
    for error in refusals.into_iter().filter_map(Result::err) {
        assert_eq!(get_refusal(error).code, ErrorCode::Overloaded);
    }
    let _silent_connections: Vec<_> = (0..200)
        .map(|_| TcpStream::connect(&hub.address).unwrap())
        .collect();

    cluster.kill_hub("hub-1");
    let _peer = cluster.spawn_hub("hub-1");
    let check_in = cluster.push_check_in("hub-1", "at the limit");
    drop(clients);
    cluster.assert_converged(&["hub-1", "hub-2"], &[check_in]);
}

#[test]
fn subscriber_that_never_reads_delays_no_one() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let (mut client, _) = runtime
        .block_on(WireClient::connect(
            &config,
            &config.hubs[0],
            "test",
            Lane::Small,
        ))
        .unwrap();
    runtime
        .block_on(client.sender.send(&Message::Subscribe {
            vector: Default::default(),
        }))
        .unwrap();
    let agent = cluster.clone_agent("agent", &["--hub", "hub-1"]);
    // Three times the subscriber's credit window.
    let mut last_id = None;
    for round in 0..24 {
        let check_in = CheckIn::generate(&format!("round-{round}"), 500);
        cluster.push("hub-1", &check_in.records, true);
        last_id = Some(check_in.id.to_string());
    }
    agent.run_json(&["wait", &last_id.unwrap()]);
}

#[test]
fn clients_that_read_no_replies_are_disconnected_once_those_exceed_the_shared_limit() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let content = generate_bytes("reply", 1_000_000).into();
    let record = Record::from_artifact(&Artifact::parse(Kind::Blob, content).unwrap());
    cluster.push("hub-1", std::slice::from_ref(&record), false);
    block_on(async {
        // They request 1,500 MB in all, and each a tenth of what one connection may leave unread.
        let mut clients = Vec::new();
        for index in 0..50 {
            let name = format!("client-{index}");
            let connection = WireClient::connect(&config, &config.hubs[0], &name, Lane::Small);
            let (mut client, _) = connection.await.unwrap();
            for request_id in 0..30 {
                let references = vec![record.reference()];
                let fetch = Message::Fetch {
                    request_id,
                    references,
                };
                client.sender.send(&fetch).await.unwrap();
            }
            clients.push(client);
        }
        let heartbeat = Message::Progress(Default::default());
        for index in (0..clients.len()).cycle() {
            if clients[index].sender.send(&heartbeat).await.is_err() {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    });
    cluster.push_check_in("hub-1", "afterwards");
}

#[test]
fn wrong_token_repository_or_version_is_refused() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let encode = |hello| [Message::Hello(hello).encode()];
    let wrong_token = Hello {
        token: Some("weir_wrong".into()),
        ..build_hello(&config)
    };
    assert_refused(
        &config,
        &encode(wrong_token),
        ErrorCode::Unauthenticated,
        "token",
    );
    let wrong_repository = Hello {
        repository: "other".into(),
        ..build_hello(&config)
    };
    assert_refused(
        &config,
        &encode(wrong_repository),
        ErrorCode::WrongRepository,
        "another repository",
    );
    assert_refused(
        &config,
        &[build_frame(b"\0weir\x63")],
        ErrorCode::UnsupportedVersion,
        "version 99",
    );

    let mut clone = build_command(["--json", "clone"]);
    clone
        .arg(cluster.get_client_config())
        .arg(cluster.get_root().join("agent"))
        .env("WEIR_TOKEN", "weir_wrong");
    clone.run().expect_error(1, "unauthenticated");
    assert_unaffected(&cluster);
}

#[test]
fn invalid_artifacts_are_rejected_with_the_rest_of_their_push() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let mut wrong_hash = CheckIn::generate("wrong hash", 2).records;
    wrong_hash[1].id = Id([7; 32]);
    let mut wrong_signature = CheckIn::generate("wrong signature", 1).records;
    let change = AdminChange::AddToken(generate_token("other", Access::Write, None).0);
    wrong_signature.push(AdminKey::from_seed(&[1; 32]).sign_change(&change).unwrap());
    for (records, expected_code, expected_text) in [
        (wrong_hash, ErrorCode::InvalidInput, "hashes to"),
        (wrong_signature, ErrorCode::PermissionDenied, "not signed"),
    ] {
        let refusal =
            get_refusal(block_on(push_records(&config, "hub-1", &records, true)).unwrap_err());
        assert!(
            refusal.code == expected_code && refusal.message.contains(expected_text),
            "{refusal:?}"
        );
    }
    assert_unaffected(&cluster);
}

#[test]
fn client_cannot_act_as_a_hub() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let hub_hello = Hello {
        name: "hub-2".into(),
        token: None,
        ..build_hello(&config)
    };
    assert_refused(
        &config,
        &[Message::Hello(hub_hello).encode()],
        ErrorCode::Unauthenticated,
        "",
    );
    let hello = Message::Hello(Hello {
        name: "hub-2".into(),
        ..build_hello(&config)
    })
    .encode();
    let batch = Batch::from_records(
        Origin::from_random(1, Lane::Small),
        1,
        &CheckIn::generate("batch", 1).records,
    );
    for message in [
        Message::Confirmed(vec![0, 1, 2]),
        Message::Confirm(Vec::new()),
        Message::Batch(batch),
    ] {
        assert_refused(
            &config,
            &[hello.clone(), message.encode()],
            ErrorCode::PermissionDenied,
            "",
        );
    }
    assert_unaffected(&cluster);
}

#[test]
fn certificate_proves_only_its_own_hub_of_its_own_cluster() {
    let cluster = Cluster::start(2);
    let config = cluster.load_client_config();
    let (other_admin, other_client) = generate_cluster(config.hubs.clone()).unwrap();
    let error = block_on(push_records(&other_client, "hub-1", &[], false)).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("is not hub hub-1 of this cluster"),
        "{error}"
    );
    let mut swapped = config.clone();
    swapped.hubs[0].address = config.hubs[1].address.clone();
    let error = block_on(push_records(&swapped, "hub-1", &[], false)).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("is not hub hub-1 of this cluster"),
        "{error}"
    );

    let claim_name = |hub_config: HubConfig, name: &str| {
        let key = hub_config.get_certified_key();
        let tls_config =
            build_client_config(&config.ca_certificate, WIRE_PROTOCOL, Some(&key)).unwrap();
        let hello = Message::Hello(Hello {
            name: name.into(),
            token: None,
            ..build_hello(&config)
        });
        block_on(async {
            let mut client =
                WireClient::from_stream(connect_to_hub(tls_config, &config.hubs[0]).await.unwrap());
            client.sender.send(&hello).await?;
            client.receiver.receive().await
        })
        .unwrap_err()
    };
    let error = claim_name(generate_hub_config(&other_admin, "hub-2").unwrap(), "hub-2");
    assert!(matches!(error, NodeError::Io { .. }), "{error}");
    let error = claim_name(
        HubConfig::load(&cluster.get_hub_config("hub-1")).unwrap(),
        "hub-2",
    );
    assert_eq!(get_refusal(error).code, ErrorCode::Unauthenticated);
    assert_unaffected(&cluster);
}
