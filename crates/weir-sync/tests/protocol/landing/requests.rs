//! Requests in a cluster whose leader stays.

use weir_format::Id;
use weir_protocol::{BranchMessage, BranchRequest};
use weir_sync::{ErrorCode, Message, Request};

use super::make_landing_request;
use crate::support::{Cluster, READ_TOKEN, WRITE_TOKEN, seconds};

#[test]
fn concurrent_landings_through_voters_learners_and_a_leaf_form_one_chain() {
    let (mut cluster, root) = Cluster::start_with_root(7);
    cluster.start_leaf("leaf", "hub-g");
    let mut nodes: Vec<String> = cluster.hubs.iter().map(|hub| hub.name.clone()).collect();
    nodes.push("leaf".to_owned());
    let sources: Vec<Id> = nodes
        .iter()
        .map(|_| cluster.push_task("hub-a", root))
        .collect();
    let request_ids: Vec<u64> = nodes
        .iter()
        .zip(&sources)
        .map(|(node, &source)| cluster.begin_landing(node, source))
        .collect();
    // Seven hops of 1 ms, and a few jobs of 0.5 ms.
    cluster.run_for(seconds(0.011));
    let mut landings = Vec::new();
    for (node, request_id) in nodes.iter().zip(request_ids) {
        assert!(cluster.has_reply(node, request_id), "{node}");
        landings.push(cluster.finish_landing(node, request_id));
    }

    let tip = cluster.confirm_tip("leaf").unwrap().unwrap();
    let mut id = tip;
    for _ in &sources {
        let parents = cluster.list_parents("leaf", id);
        let index = sources
            .iter()
            .position(|&source| source == parents[1])
            .unwrap();
        assert_eq!(landings[index], (id, false));
        id = parents[0];
    }
    assert_eq!(id, root);
    cluster.run_for(seconds(0.5));
    for node in &nodes {
        assert_eq!(cluster.get_shown_tip(node), Some(tip));
        assert_eq!(cluster.list_open_heads(node), [tip]);
    }
    assert_eq!(
        cluster
            .get_status("hub-g")
            .counters
            .successful_landing_count,
        2
    );
}

#[test]
fn concurrent_requests_for_one_source_share_one_landing() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let source = cluster.push_task("hub-a", root);
    let requests = ["hub-a", "hub-b", "hub-c"].map(|hub| (hub, cluster.begin_landing(hub, source)));
    let mut landings = requests.map(|(hub, request_id)| cluster.finish_landing(hub, request_id));
    landings.sort();
    let tip = cluster.get_shown_tip("hub-a").unwrap();
    assert_eq!(landings, [(tip, false), (tip, true), (tip, true)]);
}

#[test]
fn read_token_confirms_tips_and_cannot_land_or_announce_them() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let source = cluster.push_task("hub-a", root);
    for (token, request, expected) in [
        (READ_TOKEN, BranchRequest::ConfirmTips, Ok(())),
        (
            READ_TOKEN,
            make_landing_request(source),
            Err(ErrorCode::PermissionDenied),
        ),
        (
            WRITE_TOKEN,
            make_landing_request(Id([9; 32])),
            Err(ErrorCode::NotFound),
        ),
    ] {
        cluster.connect_client("client", "hub-b", token);
        cluster.send(
            "client",
            &Message::Branch(BranchMessage::Request {
                request_id: 7,
                request,
            }),
        );
        let result = cluster.receive("client", |message| match message {
            Message::Branch(BranchMessage::Response { request_id: 7, .. }) => Some(Ok(())),
            Message::Branch(BranchMessage::Rejected {
                request_id: 7,
                error,
            }) => Some(Err(error.code)),
            _ => None,
        });
        assert_eq!(result, expected);
    }
    let mut record = cluster.get_shown_record("hub-b").unwrap();
    record.position.index += 100;
    record.state = weir_protocol::BranchState::Tip(source);
    for message in [
        Message::Branch(BranchMessage::Records(vec![record])),
        Message::Ordering(vec![6, 0].into()),
    ] {
        cluster.connect_client("client", "hub-b", WRITE_TOKEN);
        cluster.send("client", &message);
        cluster.receive("client", |message| {
            matches!(message, Message::Refused(_)).then_some(())
        });
    }
    cluster.run_for(seconds(0.5));
    assert_eq!(cluster.get_shown_tip("hub-b"), Some(root));
}

#[test]
fn source_in_transit_does_not_delay_other_landings() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let small_source = cluster.push_task(&leader, root);
    for follower in &followers {
        cluster
            .network
            .bandwidths
            .insert((leader.clone(), follower.clone()), 2e6);
    }
    let records = cluster.make_task(root, 4 << 20);
    cluster.begin_hub_push(&leader, &records);
    cluster.wait_until_visible(&leader, records[1].id);
    let large_request = cluster.begin_landing(&leader, records[1].id);
    cluster.run_for(seconds(0.1));

    let start_time = cluster.network.now;
    let (small_landing, _) = cluster.land(&leader, small_source);
    assert!(cluster.network.now - start_time < seconds(0.05));
    let (large_landing, _) = cluster.finish_landing(&leader, large_request);
    assert_eq!(
        cluster.list_parents(&leader, large_landing),
        [small_landing, records[1].id]
    );
}

#[test]
fn minority_learns_within_a_second_that_it_cannot_confirm_and_still_acknowledges_pushes() {
    for includes_leader in [false, true] {
        let (mut cluster, root) = Cluster::start_with_root(6);
        let (leader, mut majority) = cluster.find_roles("hub-a");
        let learner = majority.pop().unwrap();
        majority.insert(if includes_leader { 4 } else { 0 }, leader);
        let minority = [majority.pop().unwrap(), learner];
        for hub in &minority {
            cluster.isolate(hub, &majority);
        }
        for hub in &minority {
            let start_time = cluster.network.now;
            let error = cluster.confirm_tip(hub).unwrap_err();
            assert!(cluster.network.now - start_time < seconds(1.0));
            assert_eq!(error.code, ErrorCode::Unavailable);
            assert!(error.message.contains(&majority[0]), "{error}");
        }

        let source = cluster.push_task(&minority[0], root);
        let result = cluster.request(&minority[0], Request::Branch(make_landing_request(source)));
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        cluster.network.blocked.clear();
        cluster.run_for(seconds(0.01));
        assert!(!cluster.land(&minority[1], source).1);
    }
}

#[test]
fn a_scoped_leaf_leaves_a_hub_that_cannot_read_its_tags() {
    use weir_store::disk::Disk;

    let (mut cluster, root) = Cluster::start_with_root(3);
    let tag = weir_protocol::Tag {
        name: "v1".to_owned(),
        target: root,
        annotation: Vec::new(),
        created_by: "writer".to_owned(),
        time: 0,
    };
    cluster
        .request("hub-a", Request::Branch(BranchRequest::CreateTag(tag)))
        .unwrap();
    cluster.run_for(seconds(1.0));
    let disk = &cluster.network.get_node("hub-c").disk;
    for name in disk.list().unwrap() {
        disk.make_unreadable(&name, 0..usize::MAX).unwrap();
    }
    cluster.start_leaf_with("scoped", "hub-c", |options| {
        // A listing of `main` would fail too, and move the leaf.
        options.scope = Some(weir_sync::Scope {
            branches: vec!["absent".to_owned()],
            ..Default::default()
        })
    });
    cluster.run_for(seconds(5.0));
    assert_eq!(
        weir_sync::list_tags(&cluster.get_store("scoped"))
            .unwrap()
            .len(),
        1
    );
}
