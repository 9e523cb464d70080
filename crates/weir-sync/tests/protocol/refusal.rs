//! Bad input gets a clear error, stores nothing and stops nothing else.

use bytes::Bytes;
use weir_format::{Batch, Lane, Origin, VersionVector, encode_records};
use weir_store::Presence;
use weir_sync::{Capabilities, ErrorCode, Hello, Message, NodeState, PeerState, Request, Welcome};

use crate::support::*;

fn get_refusal_code(message: Message) -> Option<ErrorCode> {
    if let Message::Refused(error) = message {
        Some(error.code)
    } else {
        None
    }
}

#[test]
fn a_bad_hello_is_refused_with_its_cause() {
    let mut cluster = Cluster::start(2);
    let foreign = Hello {
        repository: "other".to_owned(),
        ..make_hello("client", Some(WRITE_TOKEN))
    };
    for (hello, expected_code) in [
        (foreign, ErrorCode::WrongRepository),
        (
            make_hello("client", Some("wrong")),
            ErrorCode::Unauthenticated,
        ),
        (make_hello("hub-b", None), ErrorCode::Unauthenticated),
    ] {
        assert_eq!(
            get_refusal_code(cluster.connect_client_with("client", "hub-a", hello)),
            Some(expected_code)
        );
    }
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Serving);
}

#[test]
fn a_client_cannot_act_as_a_hub() {
    let mut cluster = Cluster::start(2);
    let (origin, blob) = (Origin::from_random(1, Lane::Small), make_blob(1, 100));
    let empty = VersionVector::default();
    let state = PeerState {
        state: NodeState::Serving,
        origins: [origin; 2],
        durable: empty.clone(),
        remembered: empty,
    };
    for message in [
        Message::Batch(Batch::from_records(origin, 1, std::slice::from_ref(&blob))),
        Message::Artifacts {
            request_id: 1,
            searched_count: 1,
            records: encode_records([&blob]),
        },
        Message::Confirmed(vec![1]),
        Message::Confirm(Vec::new()),
        Message::Synchronize(state),
        Message::SubscribeOrigin { origin, after: 0 },
        Message::VisibleList {
            next_cursor: 0,
            ids: vec![blob.id],
        },
        Message::Welcome(Welcome {
            capabilities: Capabilities::SUPPORTED,
            name: "hub-b".to_owned(),
            state: NodeState::Serving,
            ..Welcome::default()
        }),
    ] {
        cluster.connect_client_with("client", "hub-a", make_hello("hub-b", Some(WRITE_TOKEN)));
        cluster.send("client", &message);
        assert_eq!(
            cluster.receive("client", get_refusal_code),
            ErrorCode::PermissionDenied,
            "{message:?}"
        );
    }
    assert_eq!(
        cluster.get_store("hub-a").get_presence(blob.reference()),
        Ok(Presence::Absent)
    );
}

#[test]
fn a_read_token_cannot_write() {
    let mut cluster = Cluster::start(2);
    let (missing, extra) = (make_blob(1, 100), make_blob(2, 100));
    cluster
        .push_to_hub(
            "hub-a",
            &[make_manifest("main", &[], None, &[missing.reference()])],
        )
        .unwrap();
    cluster.connect_client("client", "hub-a", READ_TOKEN);
    let request_id = cluster.receive("client", |message| match message {
        Message::Fetch { request_id, .. } => Some(request_id),
        _ => None,
    });
    let error = cluster
        .push_from_client("client", std::slice::from_ref(&extra), false)
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    cluster.send(
        "client",
        &Message::Artifacts {
            request_id,
            searched_count: 1,
            records: encode_records([&extra]),
        },
    );
    assert_eq!(
        cluster.receive("client", get_refusal_code),
        ErrorCode::InvalidInput
    );
    assert_eq!(
        cluster.get_store("hub-a").get_presence(extra.reference()),
        Ok(Presence::Absent)
    );
}

#[test]
fn a_leaf_reports_a_refusal_that_is_not_retryable() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf_with("stranger", "hub-a", |options| {
        options.token = "wrong".to_owned()
    });
    assert_eq!(
        cluster.request("stranger", Request::Pull).unwrap_err().code,
        ErrorCode::Unauthenticated
    );
    cluster.start_leaf_with("reader", "hub-a", |options| {
        options.token = READ_TOKEN.to_owned()
    });
    cluster.commit("reader", "main", &[]);
    for _ in 0..2 {
        let error = cluster
            .request("reader", Request::WaitUntilAcknowledged)
            .unwrap_err();
        assert_eq!(error.code, ErrorCode::PermissionDenied);
    }
}

#[test]
fn a_wrong_hash_rejects_the_whole_push_and_a_malformed_frame_ends_the_connection() {
    let mut cluster = Cluster::start(2);
    cluster.connect_client("client", "hub-a", WRITE_TOKEN);
    let (good, mut bad) = (make_blob(1, 100), make_blob(2, 100));
    bad.id.0[0] ^= 1;
    let error = cluster
        .push_from_client("client", &[good.clone(), bad], false)
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidInput);
    assert_eq!(
        cluster.get_store("hub-a").get_presence(good.reference()),
        Ok(Presence::Absent)
    );
    cluster.push_from_client("client", &[good], false).unwrap();
    cluster.send_bytes("client", Bytes::from_static(&[1, 0, 0, 0, 255]));
    assert_eq!(
        cluster.receive("client", get_refusal_code),
        ErrorCode::InvalidInput
    );
}
