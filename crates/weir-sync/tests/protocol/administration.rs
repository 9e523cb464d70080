//! Membership and tokens.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use weir_sync::{
    Access, AdminChange, AdminKey, ErrorCode, HubAddress, Input, JobKind, Membership, Message,
    NodeState, Removal, Token, hash_token,
};

use crate::support::*;

pub(crate) fn make_token(secret: &str, expiry_time: Option<u64>) -> AdminChange {
    AdminChange::AddToken(Token {
        expiry_time,
        ..Token::new(secret, hash_token(secret), Access::Write)
    })
}

pub(crate) fn make_removal(name: &str) -> AdminChange {
    AdminChange::RemoveHub {
        name: name.to_owned(),
        removal: Removal::Revoked,
    }
}

pub(crate) fn make_drain(name: &str) -> AdminChange {
    AdminChange::RemoveHub {
        name: name.to_owned(),
        removal: Removal::Draining,
    }
}

pub(crate) fn apply_change(cluster: &mut Cluster, hub: &str, change: &AdminChange) {
    cluster
        .push_to_hub(hub, &[get_admin_key().sign_change(change).unwrap()])
        .unwrap();
}

#[test]
fn removal_wins_in_every_order() {
    let mut changes = [
        AdminChange::AddHub {
            hub: make_address("hub-x"),
            generation: 1,
        },
        AdminChange::AddHub {
            hub: make_address("hub-y"),
            generation: 1,
        },
        make_removal("hub-x"),
        make_token("kept", None),
        make_token("revoked", None),
        AdminChange::RevokeToken {
            hash: hash_token("revoked"),
        },
    ];
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for _ in 0..100 {
        changes.shuffle(&mut random);
        let mut membership = Membership::default();
        changes
            .iter()
            .for_each(|change| membership.apply_change(change.clone()));
        assert_eq!(membership.list_hubs(), [make_address("hub-y")]);
        assert!(
            membership.authenticate_token("kept", 0).is_ok()
                && membership.authenticate_token("revoked", 0).is_err()
        );
    }
}

#[test]
fn a_record_signed_with_another_key_is_refused() {
    let mut cluster = Cluster::start(2);
    let record = AdminKey::from_seed(&[8; 32])
        .sign_change(&make_token("forged", None))
        .unwrap();
    assert_eq!(
        cluster.push_to_hub("hub-a", &[record]).unwrap_err().code,
        ErrorCode::PermissionDenied
    );
}

#[test]
fn revocation_and_expiry_end_open_connections_and_survive_a_restart() {
    let mut cluster = Cluster::start(2);
    apply_change(&mut cluster, "hub-a", &make_token("first", None));
    apply_change(&mut cluster, "hub-a", &make_token("second", Some(100)));
    for secret in ["first", "second"] {
        assert!(matches!(
            cluster.connect_client(secret, "hub-b", secret),
            Message::Welcome { .. }
        ));
    }
    apply_change(
        &mut cluster,
        "hub-a",
        &AdminChange::RevokeToken {
            hash: hash_token("first"),
        },
    );
    cluster
        .network
        .give_input("hub-b", Input::WallClock { unix_time: 100 });
    for (client, expected) in [("first", "revoked"), ("second", "expired")] {
        let error = cluster.receive(client, |message| {
            if let Message::Refused(error) = message {
                Some(error)
            } else {
                None
            }
        });
        assert!(error.message.contains(expected), "{error}");
    }
    cluster.network.kill("hub-b");
    cluster.start_hub("hub-b");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    assert!(matches!(
        cluster.connect_client("first", "hub-b", "first"),
        Message::Refused(_)
    ));
}

#[test]
fn a_start_applies_each_of_the_records_that_several_threads_verify() {
    let mut cluster = Cluster::start(2);
    let secrets = Vec::from_iter((0..600).map(|index| format!("token-{index}")));
    let revocations = secrets.iter().step_by(7).map(|secret| {
        let hash = hash_token(secret);
        AdminChange::RevokeToken { hash }
    });
    let changes = (secrets.iter().map(|secret| make_token(secret, None))).chain(revocations);
    let key = get_admin_key();
    let records = Vec::from_iter(changes.map(|change| key.sign_change(&change).unwrap()));
    cluster.push_to_hub("hub-a", &records).unwrap();

    cluster.network.kill("hub-b");
    cluster.start_hub("hub-b");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    for (index, secret) in secrets.iter().enumerate() {
        let answer = cluster.connect_client(secret, "hub-b", secret);
        let is_accepted = matches!(answer, Message::Welcome { .. });
        assert_eq!(is_accepted, index % 7 != 0, "{secret}");
    }
}

#[test]
fn every_hub_can_be_replaced_while_a_leaf_learns_the_list() {
    let mut cluster = Cluster::start(2);
    let original_hubs = cluster.hubs.clone();
    cluster.start_leaf("writer", "hub-a");
    let first = cluster.commit("writer", "main", &[]);
    cluster.push("writer");
    for (new_hub, old_hub) in [("hub-c", "hub-a"), ("hub-d", "hub-b")] {
        cluster.network.add_node(new_hub);
        apply_change(
            &mut cluster,
            old_hub,
            &AdminChange::AddHub {
                hub: make_address(new_hub),
                generation: 1,
            },
        );
        cluster.hubs.push(make_address(new_hub));
        cluster.start_hub(new_hub);
        cluster.wait_for_state(new_hub, NodeState::Serving);
        apply_change(&mut cluster, new_hub, &make_removal(old_hub));
        cluster.wait_for_state(old_hub, NodeState::Removed);
        cluster.network.kill(old_hub);
        cluster.hubs.retain(|hub| hub.name != old_hub);
        cluster.run_for(seconds(1.0));
    }
    cluster.network.kill("writer");
    cluster.start_leaf_with("writer", "hub-a", |options| options.hubs = original_hubs);
    let second = cluster.commit("writer", "main", &[first]);
    cluster.push("writer");
    assert!(cluster.is_visible("hub-c", second) && cluster.is_visible("hub-d", second));
}

#[test]
fn a_removed_hub_drains_to_two_others() {
    let mut cluster = Cluster::start(3);
    cluster.network.get_node("hub-c").is_paused = true;
    let manifest = make_manifest("main", &[], None, &[]);
    cluster
        .push_to_hub("hub-a", std::slice::from_ref(&manifest))
        .unwrap();
    cluster.begin_hub_push(
        "hub-b",
        &[get_admin_key().sign_change(&make_removal("hub-a")).unwrap()],
    );
    cluster.run_for(seconds(2.0));
    assert_eq!(cluster.get_status("hub-a").state, NodeState::Draining);
    cluster.network.get_node("hub-c").is_paused = false;
    cluster.wait_for_state("hub-a", NodeState::Removed);
    assert!(cluster.is_visible("hub-c", manifest.id));
}

#[test]
fn an_operator_removes_the_peer_that_recovering_hubs_wait_for() {
    let mut cluster = Cluster::start(3);
    cluster.network.kill("hub-c");
    for hub in ["hub-a", "hub-b"] {
        cluster.restart_with_empty_disk(hub);
    }
    cluster.run_for(seconds(5.0));
    cluster.connect_client("operator", "hub-a", WRITE_TOKEN);
    let error = cluster
        .push_from_client("operator", &[make_blob(1, 10)], false)
        .unwrap_err();
    assert!(error.message.contains("hub-c"), "{error}");
    let removal = get_admin_key().sign_change(&make_removal("hub-c")).unwrap();
    // The hubs apply it, and then wait for the operator's start. That command retries.
    let start = AdminChange::RebuildGroup { min_epoch: 10_000 };
    let records = [removal, get_admin_key().sign_change(&start).unwrap()];
    let duration = cluster.wait_until(|cluster| {
        let result = cluster.push_from_client("operator", &records, false);
        result
            .inspect_err(|error| assert_eq!(error.code, ErrorCode::Unavailable, "{error}"))
            .is_ok()
    });
    assert!(duration < seconds(5.5), "{duration:?}");
    assert_eq!(cluster.get_status("hub-b").state, NodeState::Serving);
}

/// Starts to drain `removed` while it and `holder` have a manifest that `absent`, which is down, lacks. Then kills it.
fn kill_hub_during_drain([removed, holder, absent]: [&str; 3]) -> (Cluster, weir_format::Id) {
    let mut cluster = Cluster::start(3);
    cluster.network.kill(absent);
    let manifest = make_manifest("main", &[], None, &[]);
    cluster
        .push_to_hub(removed, std::slice::from_ref(&manifest))
        .unwrap();
    cluster.begin_hub_push(
        holder,
        &[get_admin_key().sign_change(&make_drain(removed)).unwrap()],
    );
    cluster.wait_for_state(removed, NodeState::Draining);
    cluster.network.kill(removed);
    (cluster, manifest.id)
}

#[test]
fn a_removed_hub_that_restarts_finishes_draining_and_is_refused_once_revoked() {
    for names @ [removed, holder, absent] in
        [["hub-a", "hub-b", "hub-c"], ["hub-c", "hub-a", "hub-b"]]
    {
        let (mut cluster, id) = kill_hub_during_drain(names);
        cluster.start_hub(removed);
        cluster.wait_for_state(removed, NodeState::Draining);
        cluster.start_hub(absent);
        cluster.wait_for_state(removed, NodeState::Removed);
        assert!(cluster.is_visible(absent, id));

        cluster.network.kill(removed);
        cluster.wait_for_state(holder, NodeState::Serving);
        apply_change(&mut cluster, holder, &make_removal(removed));
        cluster.start_hub(removed);
        cluster.run_for(seconds(5.0));
        assert!(
            cluster
                .get_status(removed)
                .peers
                .iter()
                .all(|peer| !peer.connected)
        );
    }
}

#[test]
fn a_hub_with_an_empty_disk_waits_for_a_draining_hub_that_is_down() {
    let (mut cluster, id) = kill_hub_during_drain(["hub-c", "hub-a", "hub-b"]);
    cluster.restart_with_empty_disk("hub-a");
    cluster.start_hub("hub-b");
    cluster.connect_client("operator", "hub-a", WRITE_TOKEN);
    let records =
        weir_format::encode_records(&[get_admin_key().sign_change(&make_drain("hub-c")).unwrap()]);
    cluster.send(
        "operator",
        &Message::Push {
            request_id: 1,
            require_visible: false,
            records,
        },
    );
    cluster.run_for(seconds(5.0));
    assert!(
        cluster
            .network
            .get_node("hub-a")
            .machine
            .as_ref()
            .unwrap()
            .shared()
            .get_membership()
            .is_draining("hub-c")
    );
    assert_eq!(cluster.get_status("hub-a").waiting_for, ["hub-c"]);
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-a", NodeState::Serving);
    assert!(cluster.is_visible("hub-a", id));
    cluster.wait_for_state("hub-c", NodeState::Removed);
}

#[test]
fn a_hub_that_was_down_during_its_removal_hears_of_it_and_drains() {
    let mut cluster = Cluster::start(3);
    cluster.network.kill("hub-c");
    apply_change(&mut cluster, "hub-a", &make_drain("hub-c"));
    cluster.run_for(seconds(1.0));
    // It has the last name, so it connects to nobody.
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-c", NodeState::Removed);
}

#[test]
fn a_draining_hub_connects_to_members_that_no_longer_have_its_address() {
    let (mut cluster, id) = kill_hub_during_drain(["hub-c", "hub-a", "hub-b"]);
    cluster.start_hub("hub-b");
    cluster.wait_for_state("hub-b", NodeState::Serving);
    let removed_hub = cluster.hubs.pop().unwrap();
    for hub in ["hub-a", "hub-b"] {
        cluster.network.kill(hub);
        cluster.start_hub(hub);
    }
    cluster.hubs.push(removed_hub);
    cluster.start_hub("hub-c");
    cluster.wait_for_state("hub-c", NodeState::Removed);
    assert!(cluster.is_visible("hub-b", id));
}

#[test]
fn a_recovering_hub_waits_for_a_revoked_peer_that_is_still_connected() {
    let mut cluster = Cluster::start(3);
    cluster.network.kill("hub-b");
    let blob = make_blob(1, 100_000);
    let manifest = make_manifest("main", &[], None, &[blob.reference()]);
    cluster
        .push_to_hub("hub-c", &[blob, manifest.clone()])
        .unwrap();
    cluster.replace_machine("hub-a");
    for hub in ["hub-a", "hub-b"] {
        cluster
            .network
            .bandwidths
            .insert(("hub-c".into(), hub.into()), 20e3);
        cluster.start_hub(hub);
    }
    cluster.wait_until(|cluster| cluster.get_status("hub-a").waiting_for == ["hub-c"]);
    cluster.run_for(seconds(0.5));
    cluster.begin_hub_push(
        "hub-a",
        &[get_admin_key().sign_change(&make_removal("hub-c")).unwrap()],
    );
    cluster.wait_until_recovered("hub-a");
    assert!(cluster.is_visible("hub-a", manifest.id));
}

#[test]
fn a_hub_whose_known_peers_were_all_replaced_learns_of_the_new_ones() {
    for is_disk_empty in [false, true] {
        let mut cluster = Cluster::start(3);
        let original_hubs = cluster.hubs.clone();
        cluster.network.kill("hub-a");
        for (old, new) in [("hub-b", "hub-d"), ("hub-c", "hub-e")] {
            cluster.hubs.push(make_address(new));
            cluster.network.add_node(new);
            apply_change(
                &mut cluster,
                old,
                &AdminChange::AddHub {
                    hub: make_address(new),
                    generation: 1,
                },
            );
        }
        cluster.start_hub("hub-d");
        cluster.start_hub("hub-e");
        cluster.run_for(seconds(2.0));
        let records = ["hub-b", "hub-c"]
            .map(|name| get_admin_key().sign_change(&make_removal(name)).unwrap());
        cluster.begin_hub_push("hub-d", &records);
        cluster.run_for(seconds(1.0));
        cluster.network.kill("hub-b");
        cluster.network.kill("hub-c");
        if is_disk_empty {
            cluster.replace_machine("hub-a");
        }
        cluster.hubs = original_hubs;
        cluster.start_hub("hub-a");
        cluster.wait_for_state("hub-a", NodeState::Serving);
        let peers = cluster.get_status("hub-a").peers;
        assert!(peers.iter().map(|peer| &peer.name).eq(["hub-d", "hub-e"]));
    }
}

#[test]
fn a_hub_that_cannot_write_applies_a_revocation_from_its_peers() {
    let mut cluster = Cluster::start(3);
    cluster.network.get_node("hub-c").hung_job_kind = Some(JobKind::StoreFlush);
    let hash = hash_token(WRITE_TOKEN);
    apply_change(&mut cluster, "hub-a", &AdminChange::RevokeToken { hash });
    cluster.run_for(seconds(0.1));
    let answer = cluster.connect_client("client", "hub-c", WRITE_TOKEN);
    assert!(
        matches!(&answer, Message::Refused(error) if error.message.contains("revoked")),
        "{answer:?}"
    );
}

#[test]
fn a_revocation_that_a_hub_could_not_store_survives_its_restart() {
    let mut cluster = Cluster::start(3);
    apply_change(&mut cluster, "hub-c", &make_token("leaked", None));
    cluster.network.get_node("hub-c").hung_job_kind = Some(JobKind::StoreFlush);
    let hash = hash_token("leaked");
    apply_change(&mut cluster, "hub-a", &AdminChange::RevokeToken { hash });
    cluster.run_for(seconds(0.5));
    cluster.network.kill("hub-c");
    cluster.partition("hub-c", &["hub-a", "hub-b"]);
    cluster.start_hub("hub-c");
    let answer = cluster.connect_client("client", "hub-c", "leaked");
    assert!(matches!(&answer, Message::Refused(_)), "{answer:?}");
}

#[test]
fn a_hub_whose_flush_hangs_refuses_a_new_token_retryably() {
    let mut cluster = Cluster::start(3);
    cluster.network.get_node("hub-c").hung_job_kind = Some(JobKind::StoreFlush);
    apply_change(&mut cluster, "hub-a", &make_token("new", None));
    // `token create` waits 2 s for each hub.
    for (name, delay_seconds) in [("early", 2.0), ("client", 4.0)] {
        cluster.run_for(seconds(delay_seconds));
        let answer = cluster.connect_client(name, "hub-c", "new");
        assert!(
            matches!(&answer, Message::Refused(error) if error.code.is_retryable()),
            "{answer:?}"
        );
    }
}

#[test]
fn a_hub_that_misses_a_new_token_refuses_it_retryably() {
    for state in [NodeState::DiskFull, NodeState::Isolated] {
        let mut cluster = Cluster::start(3);
        let disk = cluster.network.get_node("hub-c").disk.clone();
        match state {
            NodeState::DiskFull => disk.set_capacity(Some(disk.get_used_bytes())),
            _ => cluster.partition("hub-c", &["hub-a", "hub-b"]),
        }
        cluster
            .push_to_hub("hub-a", &[make_blob(1, 500_000)])
            .unwrap();
        cluster.wait_for_state("hub-c", state);
        apply_change(&mut cluster, "hub-a", &make_token("new", None));
        let answer = cluster.connect_client("client", "hub-c", "new");
        disk.set_capacity(None);
        assert!(
            matches!(&answer, Message::Refused(error) if error.code.is_retryable()),
            "{answer:?}"
        );
    }
}

#[test]
fn revoked_hubs_that_reach_a_member_never_serve() {
    for removed_hubs in [["hub-a", "hub-b"], ["hub-c", "hub-d"]] {
        let mut cluster = Cluster::start(4);
        removed_hubs
            .iter()
            .for_each(|hub| cluster.network.kill(hub));
        let member = if removed_hubs[0] == "hub-a" {
            "hub-c"
        } else {
            "hub-a"
        };
        for hub in removed_hubs {
            apply_change(&mut cluster, member, &make_removal(hub));
        }
        cluster.run_for(seconds(1.0));
        removed_hubs.iter().for_each(|hub| cluster.start_hub(hub));
        let end_time = cluster.network.now + seconds(10.0);
        cluster.wait_until(|cluster| {
            for hub in removed_hubs {
                let state = cluster.get_status(hub).state;
                assert!(!matches!(state, NodeState::Serving | NodeState::Isolated));
            }
            cluster.network.now >= end_time
        });
    }
}

#[test]
fn a_configured_address_outlasts_the_record_of_its_hub() {
    let gateway = HubAddress {
        address: "gateway:1".to_owned(),
        ..make_address("hub-a")
    };
    let mut membership = Membership::new(std::slice::from_ref(&gateway), &[]);
    let addition = AdminChange::AddHub {
        hub: make_address("hub-a"),
        generation: 1,
    };
    membership.apply_change(addition.clone());
    assert_eq!(membership.list_hubs(), [gateway]);
    assert_eq!(membership.list_hub_changes(), [addition]);
}
