//! Changes of protection and check results, when messages are delayed or the leader lags.

use weir_format::{Id, Kind, Manifest, ManifestHeader, Record};
use weir_protocol::{
    BranchRequest, BranchResponse, CheckResult, CheckState, LandingKind, LandingOutcome,
    LandingRequest, Policy, RefusalReason,
};
use weir_sync::{JobKind, Request, Response, read_branch_record};

use crate::support::{Cluster, make_manifest, seconds};

fn make_protection_request(branch: &str, check_name: &str) -> BranchRequest {
    BranchRequest::SetProtection {
        branch: branch.to_owned(),
        policy: Some(Policy::new(Vec::new(), vec![check_name.to_owned()]).unwrap()),
    }
}

/// Has a follower give up `stale` while it is in transit, completes `newer` at the leader, and then delivers `stale`.
/// The follower has run `stale` for `head_start_steps` tenths of a millisecond when it is cut off.
fn deliver_after_newer_request(
    cluster: &mut Cluster,
    [stale, newer]: [BranchRequest; 2],
    head_start_steps: u32,
) -> String {
    let (leader, followers) = cluster.find_roles("hub-a");
    let request_id = cluster.begin_request(&followers[0], Request::Branch(stale));
    cluster.run_for(seconds(0.0001) * head_start_steps);
    cluster.isolate(&followers[0], &[leader.clone(), followers[1].clone()]);
    // The request fails, unless it was answered before the partition.
    let _ = cluster.wait_for_reply(&followers[0], request_id);
    cluster.request(&leader, Request::Branch(newer)).unwrap();
    cluster.network.blocked.clear();
    cluster.run_for(seconds(1.0));
    leader
}

#[test]
fn abandoned_check_result_does_not_replace_a_later_one() {
    for head_start_steps in 0..30 {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let requests = [CheckState::Passed, CheckState::Failed].map(|state| {
            let result = CheckResult::new("unit".to_owned(), state, state as u64).unwrap();
            BranchRequest::SetCheck(root, result)
        });
        let leader = deliver_after_newer_request(&mut cluster, requests, head_start_steps);
        let response = cluster.request(&leader, Request::Branch(BranchRequest::ListChecks(root)));
        let Ok(Response::Branch(BranchResponse::Checks { results, .. })) = response else {
            panic!("the list ended with {response:?}");
        };
        assert_eq!(results[0].state, CheckState::Failed, "{head_start_steps}");
    }
}

#[test]
fn abandoned_policy_does_not_replace_a_later_one() {
    for head_start_steps in 0..30 {
        let (mut cluster, _) = Cluster::start_with_root(3);
        let requests = ["old", "new"].map(|name| make_protection_request("main", name));
        let leader = deliver_after_newer_request(&mut cluster, requests, head_start_steps);
        let record = cluster.get_shown_record(&leader).unwrap();
        assert_eq!(record.policy.required_checks(), ["new"]);
    }
}

#[test]
fn abandoned_landing_does_not_undo_a_later_unprotect() {
    for head_start_steps in 0..30 {
        let (mut cluster, root) = start_finalized_cluster(3);
        let source = cluster.push_task("hub-a", root);
        cluster.run_for(seconds(0.1));
        let landing = BranchRequest::Land(LandingRequest {
            source,
            branch: "main".to_owned(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Explicit,
        });
        let unprotection = BranchRequest::SetProtection {
            branch: "main".to_owned(),
            policy: None,
        };
        let requests = [landing.clone(), unprotection];
        let leader = deliver_after_newer_request(&mut cluster, requests, head_start_steps);
        let record = cluster.get_shown_record(&leader).unwrap();
        assert!(!record.is_protected(), "{head_start_steps}");
        cluster.request(&leader, Request::Branch(landing)).unwrap();
        assert!(cluster.get_shown_record(&leader).unwrap().is_protected());
    }
}

#[test]
fn first_tip_contains_an_acknowledged_head_that_the_leader_lacks() {
    for is_landing in [false, true] {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        let hub = &followers[0];
        let source = cluster.push_task(hub, root);
        let older = make_manifest("release", &[root], Some(root), &[]);
        let newest = make_manifest("release", &[older.id], Some(older.id), &[]);
        let newest_id = newest.id;
        cluster.push_to_hub(hub, &[older]).unwrap();
        cluster.run_for(seconds(0.1));
        cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::StoreFlush);
        cluster.push_to_hub(hub, &[newest]).unwrap();
        let request = match is_landing {
            true => BranchRequest::Land(LandingRequest {
                source,
                branch: "release".to_owned(),
                message: None,
                limits: Default::default(),
                requested_by: None,
                kind: LandingKind::Explicit,
            }),
            false => make_protection_request("release", "unit"),
        };
        let request_id = cluster.begin_request(hub, Request::Branch(request));
        cluster.run_for(seconds(0.3));
        cluster.network.get_node(&leader).hung_job_kind = None;
        cluster.wait_for_reply(hub, request_id).unwrap();
        let record = read_branch_record(&cluster.get_store(hub), "release").unwrap();
        let mut first_tip = record.unwrap().get_tip().unwrap();
        if is_landing {
            first_tip = cluster.list_parents(hub, first_tip)[0];
        }
        assert_eq!(first_tip, newest_id);
    }
}

/// Pushes a task that every hub receives. Returns its closing manifest, and the request for its delayed landing.
fn prepare_close(cluster: &mut Cluster, hub: &str, root: Id) -> (Record, Request) {
    let source = cluster.push_task(hub, root);
    cluster.run_for(seconds(0.1));
    let info = cluster.get_store(hub).get_manifest_info(source).unwrap();
    let header = ManifestHeader {
        parents: vec![source],
        baseline: Some(source),
        closed: true,
        branch: info.unwrap().branch,
        ..ManifestHeader::default()
    };
    let manifest = Manifest::build(&header, []).unwrap();
    let closing = Record::from_content(Kind::Manifest, manifest.bytes().clone()).unwrap();
    let request = BranchRequest::Land(LandingRequest {
        source,
        branch: "main".to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Delayed,
    });
    (closing, Request::Branch(request))
}

#[test]
fn delayed_landing_is_refused_for_an_acknowledged_close_that_the_leader_lacks() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let hub = &followers[0];
    let (closing, request) = prepare_close(&mut cluster, hub, root);
    let closing_id = closing.id;
    cluster.network.get_node(&leader).hung_job_kind = Some(JobKind::StoreFlush);
    cluster.push_to_hub(hub, &[closing]).unwrap();
    let request_id = cluster.begin_request(hub, request);
    cluster.run_for(seconds(0.3));
    assert!(!cluster.get_store(&leader).is_visible(closing_id).unwrap());
    cluster.network.get_node(&leader).hung_job_kind = None;
    match cluster.wait_for_reply(hub, request_id) {
        Ok(Response::Branch(BranchResponse::Landing(LandingOutcome::Refused {
            reason, ..
        }))) => {
            assert_eq!(reason, RefusalReason::Abandoned)
        }
        result => panic!("the landing ended with {result:?}"),
    }
}

fn start_finalized_cluster(hub_count: u8) -> (Cluster, Id) {
    let (mut cluster, root) = Cluster::start_with_root(hub_count);
    let release = weir_protocol::Release::FORMAT;
    crate::administration::apply_change(
        &mut cluster,
        "hub-a",
        &weir_sync::AdminChange::Finalize { release },
    );
    cluster.run_for(seconds(1.0));
    (cluster, root)
}

fn make_cancellation(closing_id: Id) -> Request {
    Request::Branch(BranchRequest::Land(LandingRequest {
        source: closing_id,
        branch: "main".to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Cancellation,
    }))
}

/// Returns whether `result` says that the source has landed, or `None` if its outcome is unknown.
fn is_landed(result: Result<Response, weir_sync::SyncError>) -> Option<bool> {
    match result.ok()? {
        Response::Branch(BranchResponse::Landing(LandingOutcome::Landed { .. })) => Some(true),
        Response::Branch(BranchResponse::Landing(LandingOutcome::Refused {
            reason: RefusalReason::Abandoned,
            ..
        })) => Some(false),
        response => panic!("the request ended with {response:?}"),
    }
}

#[test]
fn close_that_only_a_minority_holds_is_not_reported_as_a_cancellation() {
    let (mut cluster, root) = start_finalized_cluster(5);
    let (leader, followers) = cluster.find_roles("hub-a");
    let (closing, landing) = prepare_close(&mut cluster, &leader, root);
    let cancellation = make_cancellation(closing.id);
    for hub in &followers[..2] {
        cluster.partition(hub, &[&leader, &followers[2], &followers[3]]);
    }
    cluster.push_to_hub(&followers[0], &[closing]).unwrap();
    let error = cluster.request(&followers[0], cancellation).unwrap_err();
    assert!(error.code.is_retryable(), "{error}");
    for hub in &followers[..2] {
        cluster.network.kill(hub);
    }
    cluster.run_for(seconds(10.0));
    // The living hubs cannot tell this run from one without a close.
    assert_eq!(is_landed(cluster.request(&leader, landing)), Some(true));
}

#[test]
fn cancellation_and_concurrent_delayed_landing_agree_also_after_a_failover() {
    let mut outcomes = std::collections::BTreeSet::new();
    for head_start_steps in 0..20 {
        let (mut cluster, root) = start_finalized_cluster(5);
        let (leader, followers) = cluster.find_roles("hub-a");
        let (closing, _) = prepare_close(&mut cluster, &leader, root);
        let source = Manifest::parse(closing.decode(&[]).unwrap().content().clone())
            .unwrap()
            .header()
            .parents[0];
        let make_landing = || {
            Request::Branch(BranchRequest::Land(LandingRequest {
                source,
                branch: "main".to_owned(),
                message: None,
                limits: Default::default(),
                requested_by: None,
                kind: LandingKind::Delayed,
            }))
        };
        let cancellation = make_cancellation(closing.id);
        let landing_id =
            (head_start_steps > 0).then(|| cluster.begin_request(&followers[0], make_landing()));
        cluster.run_for(seconds(0.0005) * head_start_steps);
        cluster.push_to_hub(&followers[1], &[closing]).unwrap();
        let has_landed = is_landed(cluster.request(&followers[1], cancellation)).unwrap();
        outcomes.insert(has_landed);
        if let Some(request_id) = landing_id {
            assert_eq!(
                is_landed(cluster.wait_for_reply(&followers[0], request_id)),
                Some(has_landed)
            );
        }
        cluster.network.kill(&leader);
        cluster.network.kill(&followers[1]);
        cluster.run_for(seconds(5.0));
        assert_eq!(
            is_landed(cluster.request(&followers[0], make_landing())),
            Some(has_landed)
        );
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn cancellation_is_refused_until_the_cluster_is_finalized() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let error = cluster
        .request("hub-a", make_cancellation(root))
        .unwrap_err();
    assert_eq!(error.code, weir_protocol::ErrorCode::UnsupportedVersion);
    assert!(error.message.contains("`weir cluster finalize`"), "{error}");
}

/// Only the leader and two followers have the closing manifest and the entry when two hubs fail.
#[test]
fn confirmed_cancellation_survives_the_loss_of_two_of_five_hubs() {
    for indexes in [[0, 1], [0, 4], [3, 4]] {
        let (mut cluster, root) = start_finalized_cluster(5);
        let (leader, followers) = cluster.find_roles("hub-a");
        let (closing, landing) = prepare_close(&mut cluster, &leader, root);
        let cancellation = make_cancellation(closing.id);
        for hub in &followers[2..] {
            cluster.partition(hub, &[&leader, &followers[0], &followers[1]]);
        }
        cluster.push_to_hub(&followers[0], &[closing]).unwrap();
        let result = cluster.request(&followers[0], cancellation);
        assert_eq!(is_landed(result), Some(false));
        let mut hubs = [followers, vec![leader]].concat();
        for index in indexes.into_iter().rev() {
            cluster.network.kill(&hubs.remove(index));
        }
        cluster.network.blocked.clear();
        cluster.run_for(seconds(10.0));
        assert_eq!(is_landed(cluster.request(&hubs[1], landing)), Some(false));
    }
}

#[test]
fn only_an_explicit_landing_protects_its_branch() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let commit = make_manifest("release", &[root], Some(root), &[]);
    let source = commit.id;
    cluster.push_to_hub("hub-a", &[commit]).unwrap();
    for kind in [
        LandingKind::Implied,
        LandingKind::Delayed,
        LandingKind::Explicit,
    ] {
        let request = BranchRequest::Land(LandingRequest {
            source,
            branch: "release".to_owned(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind,
        });
        let response = cluster.request("hub-a", Request::Branch(request));
        let Ok(Response::Branch(BranchResponse::Landing(outcome))) = response else {
            panic!("the landing ended with {response:?}");
        };
        cluster.run_for(seconds(1.0));
        let record = read_branch_record(&cluster.get_store("hub-a"), "release").unwrap();
        assert_eq!(record.is_some(), kind == LandingKind::Explicit, "{kind:?}");
        assert_eq!(outcome.is_unneeded(), record.is_none(), "{outcome:?}");
    }
}

/// Lands a task with a delayed request, and returns whether that took less than half a second.
fn is_delayed_landing_prompt(cluster: &mut Cluster, hub: &str, root: Id) -> bool {
    let request = BranchRequest::Land(LandingRequest {
        source: cluster.push_task(hub, root),
        branch: "main".to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Delayed,
    });
    let deadline = cluster.network.now + seconds(0.5);
    let request_id = cluster.begin_request(hub, Request::Branch(request));
    cluster.finish_landing(hub, request_id);
    cluster.network.now < deadline
}

#[test]
fn delayed_landing_does_not_wait_for_dead_hubs() {
    let (mut cluster, root) = Cluster::start_with_root(5);
    let (leader, followers) = cluster.find_roles("hub-a");
    for hub in &followers[..2] {
        cluster.network.kill(hub);
    }
    cluster.run_for(seconds(1.0));
    assert!(is_delayed_landing_prompt(&mut cluster, &leader, root));
}

#[test]
fn delayed_landings_wait_at_most_once_for_a_recovering_hub() {
    let (mut cluster, root) = Cluster::start_with_root(5);
    let (leader, followers) = cluster.find_roles("hub-a");
    cluster.network.kill(&followers[0]);
    cluster.restart_with_empty_disk(&followers[1]);
    cluster.run_for(seconds(1.0));
    is_delayed_landing_prompt(&mut cluster, &leader, root);
    assert!(is_delayed_landing_prompt(&mut cluster, &leader, root));
    let state = cluster.get_status(&followers[1]).state;
    assert_eq!(state, weir_sync::NodeState::Recovering);
}

#[test]
fn delayed_landing_does_not_wait_for_a_bulk_push() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    for hub in &followers {
        let direction = (hub.clone(), leader.clone());
        cluster.network.bandwidths.insert(direction, 1e6);
    }
    for _ in 0..10 {
        let [blob, _] = cluster.make_task(root, 2 << 20);
        cluster.push_to_hub(&followers[0], &[blob]).unwrap();
    }
    assert!(is_delayed_landing_prompt(&mut cluster, &leader, root));
}

#[test]
fn delayed_landing_into_an_unprotected_branch_is_refused_while_two_hubs_are_down() {
    let (mut cluster, root) = Cluster::start_with_root(5);
    let (leader, followers) = cluster.find_roles("hub-a");
    let request = BranchRequest::Land(LandingRequest {
        source: cluster.push_task(&leader, root),
        branch: "release".to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Delayed,
    });
    for hub in &followers[..2] {
        cluster.network.kill(hub);
    }
    match cluster.request(&leader, Request::Branch(request)) {
        Ok(Response::Branch(BranchResponse::Landing(outcome))) => assert!(outcome.is_unneeded()),
        result => panic!("the landing ended with {result:?}"),
    }
}

#[test]
fn request_for_a_deferred_write_is_not_sent_again_to_a_new_leader() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, followers) = cluster.find_roles("hub-a");
    let hub = &followers[0];
    let (_, request) = prepare_close(&mut cluster, hub, root);
    cluster.isolate(&leader, &followers);
    let error = cluster.request(hub, request).unwrap_err();
    assert_eq!(error.code, weir_protocol::ErrorCode::Unavailable);
    cluster.run_for(seconds(3.0));
    assert_eq!(cluster.get_shown_record(hub).unwrap().get_tip(), Some(root));
}

#[test]
fn record_of_an_unprotected_branch_has_its_last_tip() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (_, followers) = cluster.find_roles("hub-a");
    for (policy, expected) in [(None, Some(root)), (Some(Policy::default()), None)] {
        let branch = "main".to_owned();
        let request = Request::Branch(BranchRequest::SetProtection { branch, policy });
        cluster.request(&followers[0], request).unwrap();
        let record = cluster.get_shown_record(&followers[0]).unwrap();
        assert_eq!(record.former_tip, expected.map(Box::new));
    }
}
