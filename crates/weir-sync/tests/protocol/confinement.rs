//! Confined and issued tokens, on hubs that hear of a manifest or a revocation late.

use weir_format::encode_records;
use weir_protocol::{BranchMessage, BranchRequest, Issuer, LandingKind, LandingRequest};
use weir_sync::{Access, AdminChange, ErrorCode, Message, Release, Token, hash_token};

use crate::administration::apply_change;
use crate::support::*;

/// Starts hubs with the issuer `platform`, which is limited to `agents/*`, and connects `platform/7` to `hub` as `client`.
fn start_with_client(hub_count: u8, hub: &str) -> (Cluster, Issuer) {
    let mut cluster = Cluster::start(hub_count);
    let (mut token, mut secret) = (
        Token::new("platform", hash_token(""), Access::Write),
        "weir_0".to_owned(),
    );
    token.limits.branches.push("agents/*".into());
    token.bind_secret(&mut secret, true).unwrap();
    apply_change(
        &mut cluster,
        "hub-a",
        &AdminChange::Finalize {
            release: Release::FORMAT,
        },
    );
    apply_change(&mut cluster, "hub-a", &AdminChange::AddToken(token));
    cluster.run_for(seconds(1.0));
    let issuer = Issuer::from_secret(&secret).unwrap();
    let secret = issuer
        .issue_token(&issuer.build_token("7", u64::MAX))
        .unwrap();
    assert!(matches!(
        cluster.connect_client("client", hub, &secret),
        Message::Welcome(_)
    ));
    (cluster, issuer)
}

#[test]
fn a_foreign_manifest_is_acknowledged_if_it_was_in_transit_and_refused_otherwise() {
    let (mut cluster, _) = start_with_client(3, "hub-c");
    let [held, absent] = ["held", "absent"].map(|branch| [make_manifest(branch, &[], None, &[])]);
    cluster.partition("hub-c", &["hub-a", "hub-b"]);
    cluster.push_to_hub("hub-a", &held).unwrap();
    let push = Message::Push {
        request_id: 1,
        require_visible: true,
        records: encode_records(&held),
    };
    cluster.send("client", &push);
    cluster.run_for(seconds(0.1));
    assert!(!cluster.is_visible("hub-c", held[0].id));
    cluster.network.blocked.clear();
    let refusal = cluster.receive("client", |message| match message {
        Message::Acknowledged { .. } => Some(None),
        Message::Rejected { error, .. } => Some(Some(error)),
        _ => None,
    });
    assert_eq!(refusal, None);

    let error = cluster
        .push_from_client("client", &absent, true)
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    assert!(!cluster.is_visible("hub-c", absent[0].id));
}

#[test]
fn a_confined_supplier_limits_a_fetched_commit_but_is_not_reported_as_its_pusher() {
    let (mut cluster, _) = start_with_client(2, "hub-a");
    let parent = make_manifest("agents/8/task", &[], None, &[]);
    let child = make_manifest("agents/7/task", &[parent.id], None, &[]);
    cluster.push_from_client("client", &[child], false).unwrap();
    cluster.connect_client("owner", "hub-a", WRITE_TOKEN);
    let [supplier_request_id, owner_request_id] = ["client", "owner"].map(|client| {
        cluster.receive(client, |message| match message {
            Message::Fetch { request_id, .. } => Some(request_id),
            _ => None,
        })
    });
    let supplier_reply = Message::Artifacts {
        request_id: supplier_request_id,
        searched_count: 1,
        records: encode_records([&parent]),
    };
    let owner_reply = Message::AttributedArtifacts {
        request_id: owner_request_id,
        searched_count: 1,
        pushers: vec![(parent.id, String::new())],
        records: encode_records([&parent]),
    };
    for (client, reply, limiting_name, reported_name) in [
        ("client", supplier_reply, "platform/7", None),
        ("owner", owner_reply, "writer", Some("writer")),
    ] {
        cluster.send(client, &reply);
        cluster.run_for(seconds(0.1));
        for hub in ["hub-a", "hub-b"] {
            let store = cluster.get_store(hub);
            let name = store.find_pusher(parent.id).unwrap();
            assert_eq!(name.as_deref(), Some(limiting_name), "{hub}");
            let name = store.find_reported_pusher(parent.id).unwrap();
            assert_eq!(name.as_deref(), reported_name, "{hub}");
        }
    }
}

#[test]
fn the_leader_lands_nothing_for_an_issued_token_that_was_revoked_during_the_request() {
    for revokes_issuer in [false, true] {
        let (mut cluster, issuer) = start_with_client(3, "hub-c");
        let root = make_manifest("main", &[], None, &[]);
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(&root))
            .unwrap();
        let mut request = LandingRequest {
            source: root.id,
            branch: "main".into(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Explicit,
        };
        cluster
            .request(
                "hub-a",
                weir_sync::Request::Branch(BranchRequest::Land(request.clone())),
            )
            .unwrap();
        // The request waits at the leader until its source exists.
        let source = make_manifest("agents/7", &[root.id], None, &[]);
        request.source = source.id;
        let request = BranchRequest::Land(request);
        cluster.send(
            "client",
            &Message::Branch(BranchMessage::Request {
                request_id: 1,
                request,
            }),
        );
        cluster.run_for(seconds(0.1));
        cluster.partition("hub-c", &["hub-a", "hub-b"]);
        let issuer_hash = issuer.token().hash;
        let revocation = match revokes_issuer {
            true => AdminChange::RevokeToken { hash: issuer_hash },
            false => AdminChange::RevokeIssuedName {
                issuer_hash,
                name: "platform/7".into(),
            },
        };
        apply_change(&mut cluster, "hub-a", &revocation);
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(&source))
            .unwrap();
        cluster.run_for(seconds(1.0));
        cluster.network.blocked.clear();
        cluster.run_for(seconds(5.0));
        assert!(
            cluster.get_store("hub-a").is_head(source.id).unwrap(),
            "the source has landed"
        );
    }
}
