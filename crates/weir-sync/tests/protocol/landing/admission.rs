//! Pushes of a connection whose landings are queueing at the leader.

mod pushes;

use weir_format::encode_records;
use weir_protocol::BranchMessage;
use weir_sync::{
    ConnectionId, ErrorCode, FRAME_HEADER_BYTES, Inbound, JobKind, Message, ParsedFrame,
};

use super::make_landing_request;
use crate::support::{Cluster, WRITE_TOKEN, seconds};

fn count_backlogged_connections(cluster: &Cluster, hub: &str) -> usize {
    let machine = cluster.network.nodes[hub].machine.as_ref().unwrap();
    let connections = (0..1000).map(ConnectionId::Inbound);
    connections
        .filter(|&id| machine.shared().is_backlogged(id))
        .count()
}

#[test]
fn only_a_push_with_a_new_record_is_refused_before_its_verification() {
    let (mut cluster, root) = Cluster::start_with_root(2);
    let records = cluster.make_task(root, 100);
    let message = Message::Push {
        request_id: 1,
        require_visible: true,
        records: encode_records(&records),
    };
    let frame = ParsedFrame::parse(message.encode().slice(FRAME_HEADER_BYTES..));
    let store = cluster.get_store("hub-a");
    assert!(Inbound::refuse_new_push(&store, &frame).is_some());
    cluster.push_to_hub("hub-a", &records).unwrap();
    assert!(Inbound::refuse_new_push(&store, &frame).is_none());
}

#[test]
fn only_a_connection_whose_backlog_of_landings_is_advancing_has_its_pushes_refused() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, others) = cluster.find_roles("hub-a");
    let sources = [(); 17].map(|()| cluster.push_task(&leader, root));
    for client in ["busy", "other"] {
        cluster.connect_client(client, &others[0], WRITE_TOKEN);
    }
    let request_landing = |cluster: &mut Cluster, index: usize| {
        let request = BranchMessage::Request {
            request_id: index as u64,
            request: make_landing_request(sources[index]),
        };
        cluster.send("busy", &Message::Branch(request));
    };
    let push = |cluster: &mut Cluster, client| {
        let records = cluster.make_task(root, 100);
        let result = cluster.push_from_client(client, &records, true);
        result.err().map(|error| error.code)
    };
    request_landing(&mut cluster, 0);
    cluster.run_for(seconds(0.05));
    cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::Background);
    for index in 1..16 {
        request_landing(&mut cluster, index);
    }
    assert_eq!(push(&mut cluster, "busy"), None);
    request_landing(&mut cluster, 16);
    assert_eq!(push(&mut cluster, "busy"), Some(ErrorCode::Overloaded));
    assert_eq!(push(&mut cluster, "other"), None);
    assert_eq!(count_backlogged_connections(&cluster, &others[0]), 1);
    // The landings are stuck.
    cluster.run_for(seconds(2.0));
    assert_eq!(count_backlogged_connections(&cluster, &others[0]), 0);
    assert_eq!(push(&mut cluster, "busy"), None);
    cluster.network.get_node(&leader).hung_job_kind = None;
    cluster.run_for(seconds(0.1));
    assert_eq!(push(&mut cluster, "busy"), None);
}

#[test]
fn pushes_that_outrun_a_busy_leader_neither_starve_landings_nor_move_the_leadership() {
    const PUSH_BYTES: usize = 100_000;
    const LINK_RATE: f64 = 5e6;
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    for follower in &followers {
        let direction = (follower.clone(), leader.clone());
        cluster.network.bandwidths.insert(direction, LINK_RATE);
    }
    let (hub, mut request_ids, mut push_count) = (&followers[0], Vec::new(), 0);
    let (mut landing_id, mut landing_count) = (None, 0);
    // Up to four times the leader's rate, for 8 s.
    for _ in 0..160 {
        cluster.network.give_input(&leader, weir_sync::Input::Busy);
        push_count += (request_ids.extract_if(.., |id| cluster.has_reply(hub, *id))).count();
        if let Some(id) = landing_id.take_if(|id| cluster.has_reply(hub, *id)) {
            cluster.finish_landing(hub, id);
            landing_count += 1;
        }
        if landing_id.is_none() {
            let records = cluster.make_task(root, 100);
            request_ids.push(cluster.begin_hub_push(hub, &records));
            landing_id = Some(cluster.begin_landing(hub, records[1].id));
        }
        while request_ids.len() < 10 {
            let records = cluster.make_task(root, PUSH_BYTES);
            request_ids.push(cluster.begin_hub_push(hub, &records));
        }
        cluster.run_for(seconds(0.05));
    }
    assert!(landing_count >= 8, "{landing_count} landings");
    let link_share = (push_count * PUSH_BYTES) as f64 / (8.0 * LINK_RATE);
    assert!(link_share > 0.9, "the pushes used {link_share} of the link");
    assert_eq!(cluster.find_roles("hub-a").0, leader);
}

#[test]
fn a_leader_whose_steps_take_half_of_the_election_timeout_keeps_its_term() {
    let (mut cluster, _) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    for _ in 0..100 {
        cluster.network.get_node(&leader).is_paused = true;
        cluster.run_for(seconds(0.15));
        cluster.network.get_node(&leader).is_paused = false;
        cluster.network.give_input(&leader, weir_sync::Input::Busy);
        cluster.run_for(seconds(0.001));
        let status = cluster.get_status(&followers[0]).consensus.unwrap();
        assert_eq!(status.leader.as_ref(), Some(&leader));
    }
}
