//! Pushes of a connection whose landings are queueing at the leader.

use weir_protocol::BranchMessage;
use weir_sync::{ErrorCode, JobKind, Message};

use super::make_landing_request;
use crate::support::{Cluster, WRITE_TOKEN, seconds};

#[test]
fn only_a_connection_whose_backlog_of_landings_is_advancing_has_its_pushes_refused() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, others) = cluster.find_roles("hub-a");
    let sources = [(); 33].map(|()| cluster.push_task(&leader, root));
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
    for index in 1..32 {
        request_landing(&mut cluster, index);
    }
    assert_eq!(push(&mut cluster, "busy"), None);
    request_landing(&mut cluster, 32);
    assert_eq!(push(&mut cluster, "busy"), Some(ErrorCode::Overloaded));
    assert_eq!(push(&mut cluster, "other"), None);
    // The landings are stuck.
    cluster.run_for(seconds(2.0));
    assert_eq!(push(&mut cluster, "busy"), None);
    cluster.network.get_node(&leader).hung_job_kind = None;
    cluster.run_for(seconds(0.1));
    assert_eq!(push(&mut cluster, "busy"), None);
}
