//! Landings into a branch that the leader does not know.

use weir_format::Id;
use weir_protocol::{
    BranchRequest, BranchResponse, LandingKind, LandingOutcome, LandingRequest, RefusalReason,
};
use weir_sync::{ErrorCode, JobKind, Request, Response};

use crate::support::{Cluster, make_manifest, seconds};

fn make_request(source: Id, branch: &str) -> Request {
    Request::Branch(BranchRequest::Land(LandingRequest {
        source,
        branch: branch.to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Explicit,
    }))
}

#[test]
fn acknowledged_target_that_the_leader_lacks_takes_the_landing() {
    for hub_count in [3, 7] {
        let (mut cluster, root) = Cluster::start_with_root(hub_count);
        let (leader, others) = cluster.find_roles("hub-a");
        let hub = others.last().unwrap();
        let source = cluster.push_task(hub, root);
        cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::StoreFlush);
        let target = make_manifest("release", &[root], Some(root), &[]);
        cluster
            .push_to_hub(hub, std::slice::from_ref(&target))
            .unwrap();
        let request_id = cluster.begin_request(hub, make_request(source, "release"));
        cluster.run_for(seconds(0.3));
        assert!(!cluster.get_store(&leader).is_visible(target.id).unwrap());
        cluster.network.get_node(&leader).hung_job_kind = None;
        let (landing, _) = cluster.finish_landing(hub, request_id);
        assert_eq!(cluster.list_parents(hub, landing), [target.id, source]);
    }
}

#[test]
fn missing_target_is_refused_quickly_unless_two_unreachable_hubs_may_hold_it() {
    let (mut cluster, root) = Cluster::start_with_root(5);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    for follower in &followers[..2] {
        let start_time = cluster.network.now;
        let result = cluster.request(&leader, make_request(source, "mian"));
        let Ok(Response::Branch(BranchResponse::Landing(LandingOutcome::Refused {
            reason, ..
        }))) = result
        else {
            panic!("the landing ended with {result:?}");
        };
        assert_eq!(reason, RefusalReason::UnknownBranch);
        assert!(cluster.network.now - start_time < seconds(0.02));
        cluster.network.kill(follower);
    }
    let error = cluster
        .request(&leader, make_request(source, "mian"))
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    for follower in &followers[..2] {
        assert!(error.message.contains(follower), "{error}");
    }
}

#[test]
fn request_that_joins_a_landing_is_not_refused_on_vectors_older_than_itself() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let source = cluster.push_task(&leader, root);
    let first_request = cluster.begin_request(&leader, make_request(source, "release"));
    // The followers' vectors are held back until the second request has arrived.
    for follower in &followers {
        let direction = (follower.clone(), leader.clone());
        cluster.network.blocked.insert(direction);
    }
    cluster.run_for(seconds(0.02));
    let target = make_manifest("release", &[root], Some(root), &[]);
    cluster
        .push_to_hub(&followers[0], std::slice::from_ref(&target))
        .unwrap();
    assert!(!cluster.has_reply(&leader, first_request));
    let second_request = cluster.begin_request(&leader, make_request(source, "release"));
    cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::StoreFlush);
    cluster.network.blocked.clear();
    cluster.run_for(seconds(0.1));
    cluster.network.get_node(&leader).hung_job_kind = None;
    let (landing, _) = cluster.finish_landing(&leader, second_request);
    assert_eq!(cluster.list_parents(&leader, landing), [target.id, source]);
}
