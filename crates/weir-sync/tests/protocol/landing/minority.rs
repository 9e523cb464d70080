//! A leaf that prefers a hub of a minority that is cut off from the other hubs.

use weir_format::Id;
use weir_sync::{JobKind, NodeState, Request, Response, Scope};

use crate::support::{Cluster, seconds};

/// Returns the root commit and the two hubs to cut off. The leaf prefers the first.
fn start_cluster() -> (Cluster, Id, Vec<String>) {
    let (mut cluster, root) = Cluster::start_with_root(5);
    let (_, mut minority) = cluster.find_roles("hub-a");
    minority.truncate(2);
    cluster.start_leaf("leaf", &minority[0]);
    cluster.run_for(seconds(0.5));
    (cluster, root, minority)
}

fn split_hubs(cluster: &mut Cluster, minority: &[String]) {
    let mut majority = vec!["hub-a", "hub-b", "hub-c", "hub-d", "hub-e"];
    majority.retain(|hub| minority.iter().all(|name| name != hub));
    for hub in minority {
        cluster.partition(hub, &majority);
    }
}

#[test]
fn commit_that_only_a_minority_has_acknowledged_lands() {
    let (mut cluster, root, minority) = start_cluster();
    split_hubs(&mut cluster, &minority);
    let source = cluster.commit("leaf", "task", &[root]);
    cluster.push("leaf");
    assert_eq!(cluster.get_status("leaf").hub.unwrap(), minority[0]);
    let request_id = cluster.begin_landing("leaf", source);
    cluster.run_for(seconds(2.0));
    assert!(cluster.has_reply("leaf", request_id));
    cluster.finish_landing("leaf", request_id);
}

#[test]
fn leaf_that_starts_at_a_minority_confirms_tips() {
    let (mut cluster, root, minority) = start_cluster();
    split_hubs(&mut cluster, &minority);
    cluster.network.kill("leaf");
    cluster.run_for(seconds(7.0));
    cluster.start_leaf("leaf", &minority[0]);
    assert_eq!(cluster.confirm_tip("leaf"), Ok(Some(root)));
}

/// Starts a leaf in a site with 4 of 12 hubs, which reaches none of the others. Also returns the root commit.
fn start_leaf_in_partitioned_site(scope: Option<Scope>) -> (Cluster, Id) {
    let (mut cluster, root) = Cluster::start_with_root(12);
    let hubs = Vec::from_iter(('a'..='l').map(|letter| format!("hub-{letter}")));
    let remote_hubs = Vec::from_iter(hubs[..8].iter().map(String::as_str));
    for name in hubs[8..].iter().map(String::as_str).chain(["leaf"]) {
        cluster.partition(name, &remote_hubs);
    }
    cluster.run_for(seconds(10.0));
    cluster.start_leaf_with("leaf", "hub-i", |options| options.scope = scope);
    cluster.wait_for_state("leaf", NodeState::Serving);
    (cluster, root)
}

#[test]
fn only_the_first_read_of_a_leaf_in_a_partitioned_site_waits() {
    let (mut cluster, _) = start_leaf_in_partitioned_site(None);
    cluster.request("leaf", Request::Pull).unwrap();
    for _ in 0..150 {
        cluster.run_for(seconds(1.0));
        let start_time = cluster.network.now;
        cluster.request("leaf", Request::Pull).unwrap();
        assert!(cluster.network.now < start_time + seconds(0.5));
    }
}

#[test]
fn a_pull_in_a_partitioned_site_does_not_wait_for_the_silent_hubs() {
    for scope in [None, Some(Scope::default())] {
        let (mut cluster, _) = start_leaf_in_partitioned_site(scope);
        let start_time = cluster.network.now;
        cluster.request("leaf", Request::Pull).unwrap();
        let error = cluster.confirm_tip("leaf").unwrap_err();
        assert!(error.message.contains("no majority"), "{error}");
        assert!(cluster.network.now < start_time + seconds(0.9));
    }
}

#[test]
fn a_leaf_in_a_minority_reads_from_the_only_distant_hub_that_it_reaches() {
    for reachable_hub in ["hub-a", "hub-d", "hub-h"] {
        let (mut cluster, root) = start_leaf_in_partitioned_site(None);
        cluster.network.kill("leaf");
        cluster.heal_link(["leaf", reachable_hub]);
        let id = cluster.push_task(reachable_hub, root);
        cluster.network.get_node(reachable_hub).added_latency = seconds(0.1);
        cluster.start_leaf_with("leaf", "hub-i", |_| {});
        cluster.request("leaf", Request::Pull).unwrap();
        assert!(cluster.is_visible("leaf", id), "{reachable_hub}");
    }
}

#[test]
fn a_read_waits_for_slow_hubs_if_its_lagging_hub_reaches_a_majority() {
    let (mut cluster, root) = Cluster::start_with_root(3);
    let (leader, others) = cluster.find_roles("hub-a");
    cluster.network.get_node(&others[0]).hung_job_kind = Some(JobKind::StoreFlush);
    let id = cluster.push_task(&leader, root);
    cluster.run_for(seconds(3.0));
    cluster.partition("leaf", &[&leader, &others[1]]);
    cluster.start_leaf_with("leaf", &others[0], |options| {
        options.scope = Some(Scope::default())
    });
    let pull = cluster.begin_request("leaf", Request::Pull);
    cluster.run_for(seconds(3.0));
    cluster.network.blocked.clear();
    cluster.wait_for_reply("leaf", pull).unwrap();
    assert!(cluster.is_visible("leaf", id));
}

#[test]
fn requests_by_id_in_a_partitioned_site_wait_for_no_silent_hub() {
    let scope = Scope {
        branches: vec!["main".to_owned()],
        ..Scope::default()
    };
    let (mut cluster, root) = start_leaf_in_partitioned_site(Some(scope));
    let start_time = cluster.network.now;
    let branch = "task".to_owned();
    let by_name = cluster.begin_request("leaf", Request::FetchBranch { branch });
    let pull = cluster.begin_request("leaf", Request::Pull);
    let heads = [(); 2].map(|()| cluster.push_task("hub-j", root));
    cluster
        .request("leaf", Request::WaitUntilVisible { id: heads[0] })
        .unwrap();
    let bases = cluster.request("leaf", Request::FindMergeBases { heads });
    assert_eq!(bases, Ok(Response::MergeBases(vec![root])));
    cluster.commit("leaf", "own", &[heads[0]]);
    cluster.push("leaf");
    assert!(cluster.network.now < start_time + seconds(0.2));
    // Another hub may have newer heads, and has 0.7 s to answer.
    cluster.run_for(start_time + seconds(0.69) - cluster.network.now);
    assert!(!cluster.has_reply("leaf", by_name) && !cluster.has_reply("leaf", pull));
    cluster.wait_for_reply("leaf", by_name).unwrap();
    cluster.wait_for_reply("leaf", pull).unwrap();
}
