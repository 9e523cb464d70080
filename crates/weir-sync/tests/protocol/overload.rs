//! What hubs and leaves do when the hubs have more work than CPU.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_format::Id;
use weir_sync::{ErrorCode, Input, JobClass, NodeState, Request, Response, Scope, Tuning};

use crate::support::*;

const LEAVES: [&str; 2] = ["leaf-1", "leaf-2"];

/// Starts [`LEAVES`] on `hub-a`, and returns a chain of manifests that they lack. Only the query of its first and last
/// ones is long.
fn start_with_chain() -> (Cluster, Vec<Id>) {
    let tuning = Tuning {
        max_short_query_lookup_count: 100,
        ..Tuning::default()
    };
    let mut cluster = Cluster::start_with(3, tuning);
    let mut records = vec![make_manifest("task", &[], None, &[])];
    for index in 0..200 {
        records.push(make_manifest("task", &[records[index].id], None, &[]));
    }
    cluster.push_to_hub("hub-a", &records).unwrap();
    for leaf in LEAVES {
        cluster.start_leaf_with(leaf, "hub-a", |options| {
            options.scope = Some(Scope {
                branches: vec!["trunk".to_owned()],
                depth: Some(1),
                revisions: Vec::new(),
            });
        });
        assert_eq!(cluster.request(leaf, Request::Pull), Ok(Response::Done));
    }
    cluster.run_for(seconds(0.5));
    (cluster, records.iter().map(|record| record.id).collect())
}

/// Returns how many short and long queries all hubs have started.
fn count_query_jobs(cluster: &Cluster) -> [usize; 2] {
    [JobClass::Query, JobClass::LongQuery].map(|expected_class| {
        let classes = (cluster.network.nodes.values()).flat_map(|node| &node.job_classes);
        classes.filter(|&&class| class == expected_class).count()
    })
}

#[test]
fn equal_queries_share_one_walk_which_delays_no_short_query_and_moves_no_leaf() {
    let (mut cluster, ids) = start_with_chain();
    cluster.network.get_node("hub-a").hung_job_class = Some(JobClass::LongQuery);
    let dial_count = cluster.network.get_node(LEAVES[0]).dial_count;
    let mut requests = Vec::new();
    for heads in [[ids[0], ids[200]], [ids[200], ids[0]]].repeat(10) {
        for leaf in LEAVES {
            let request = Request::FindOptionalMergeBases { heads };
            requests.push((leaf, cluster.begin_request(leaf, request)));
        }
        cluster.run_for(seconds(0.5));
    }
    assert_eq!(count_query_jobs(&cluster), [1, 1]);
    assert_eq!(cluster.network.get_node(LEAVES[0]).dial_count, dial_count);
    let heads = [ids[0], ids[1]];
    let expected = Ok(Response::MergeBases(vec![ids[0]]));
    let result = cluster.request(LEAVES[0], Request::FindMergeBases { heads });
    assert_eq!(result, expected);

    cluster.network.get_node("hub-a").hung_job_class = None;
    for (leaf, request_id) in requests {
        assert_eq!(cluster.wait_for_reply(leaf, request_id), expected);
    }
    let heads = [ids[0], ids[200]];
    let result = cluster.request(LEAVES[1], Request::FindMergeBases { heads });
    assert_eq!((result, count_query_jobs(&cluster)), (expected, [2, 1]));
}

#[test]
fn an_overloaded_hub_refuses_only_optional_queries_and_the_leaf_backs_off() {
    let (mut cluster, ids) = start_with_chain();
    cluster.network.get_node("hub-a").overloaded_job_class = Some(JobClass::LongQuery);
    let heads = [ids[0], ids[200]];
    for _ in 0..100 {
        let result = cluster.request(LEAVES[0], Request::FindOptionalMergeBases { heads });
        assert_eq!(result.unwrap_err().code, ErrorCode::Overloaded);
        cluster.run_for(seconds(0.05));
    }
    let [short_count, refused_count] = count_query_jobs(&cluster);
    assert!(
        short_count == 1 && (3..=6).contains(&refused_count),
        "{short_count} and {refused_count} jobs"
    );

    // The required query joins a job that the hub is about to refuse.
    cluster.network.get_node("hub-a").hung_job_class = Some(JobClass::LongQuery);
    cluster.run_for(seconds(10.0));
    let optional_id = cluster.begin_request(LEAVES[0], Request::FindOptionalMergeBases { heads });
    cluster.run_for(seconds(0.1));
    let required_ids =
        LEAVES.map(|leaf| cluster.begin_request(leaf, Request::FindMergeBases { heads }));
    cluster.run_for(seconds(0.1));
    cluster.network.get_node("hub-a").hung_job_class = None;
    assert!(cluster.wait_for_reply(LEAVES[0], optional_id).is_err());
    for (leaf, request_id) in LEAVES.into_iter().zip(required_ids) {
        let result = cluster.wait_for_reply(leaf, request_id);
        assert_eq!(result, Ok(Response::MergeBases(vec![ids[0]])));
    }
}

#[test]
fn a_query_ends_with_its_last_request_or_its_connection() {
    for is_killed in [false, true] {
        let (mut cluster, ids) = start_with_chain();
        let dial_count = cluster.network.get_node(LEAVES[0]).dial_count;
        cluster.network.get_node("hub-a").hung_job_class = Some(JobClass::Query);
        // Without their withdrawal, these would exceed the hub's limit on unanswered requests.
        for &id in &ids[..if is_killed { 1 } else { 50 }] {
            let heads = [id, ids[200]];
            let request_id = cluster.begin_request(LEAVES[0], Request::FindMergeBases { heads });
            cluster.run_for(seconds(0.01));
            match is_killed {
                true => cluster.network.kill(LEAVES[0]),
                false => {
                    (cluster.network).give_input(LEAVES[0], Input::CancelRequest { request_id })
                }
            }
        }
        cluster.run_for(seconds(0.1));
        cluster.network.get_node("hub-a").hung_job_class = None;
        cluster.run_for(seconds(0.1));
        let expected_counts = [if is_killed { 1 } else { 50 }, 0];
        assert_eq!(count_query_jobs(&cluster), expected_counts);
        assert_eq!(cluster.network.get_node(LEAVES[0]).dial_count, dial_count);
    }
}

#[test]
fn a_query_that_joins_a_cancelled_job_is_answered() {
    let (mut cluster, ids) = start_with_chain();
    cluster.network.get_node("hub-a").hung_job_class = Some(JobClass::Query);
    let heads = [ids[0], ids[1]];
    let request_id = cluster.begin_request(LEAVES[0], Request::FindOptionalMergeBases { heads });
    cluster.run_for(seconds(0.1));
    (cluster.network).give_input(LEAVES[0], Input::CancelRequest { request_id });
    cluster.run_for(seconds(0.1));
    let request_id = cluster.begin_request(LEAVES[1], Request::FindOptionalMergeBases { heads });
    cluster.run_for(seconds(0.1));
    cluster.network.get_node("hub-a").hung_job_class = None;
    let result = cluster.wait_for_reply(LEAVES[1], request_id);
    assert_eq!(result, Ok(Response::MergeBases(vec![ids[0]])));
}

#[test]
fn a_leaf_asks_ever_less_often_about_a_manifest_that_no_hub_has() {
    let (mut cluster, ids) = start_with_chain();
    let heads = [ids[0], Id([7; 32])];
    cluster.begin_request(LEAVES[0], Request::FindOptionalMergeBases { heads });
    cluster.run_for(seconds(10.0));
    let [query_count, _] = count_query_jobs(&cluster);
    assert!((10..60).contains(&query_count), "{query_count} queries");
}

/// Pushes from a leaf on `hub-a` for 10 s while every flush takes 200 ms, and returns how often the leaf has moved.
fn count_moves_among_slow_hubs(busy_hubs: &[&str]) -> u64 {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("leaf", "hub-a");
    cluster.run_for(seconds(1.0));
    for hub in ["hub-a", "hub-b", "hub-c"] {
        cluster.network.get_node(hub).flush_time = seconds(0.2);
    }
    for _ in 0..40 {
        for hub in busy_hubs {
            cluster.network.give_input(hub, Input::Busy);
            for connection in cluster.network.list_connections(hub, "leaf") {
                (cluster.network).give_input(hub, Input::Delayed { connection });
            }
        }
        cluster.commit("leaf", "task", &[]);
        cluster.begin_request("leaf", Request::WaitUntilAcknowledged);
        cluster.run_for(seconds(0.25));
    }
    let move_count = cluster.get_status("leaf").counters.failover_count;
    cluster.push("leaf");
    move_count
}

#[test]
fn a_leaf_leaves_a_slow_hub_unless_the_other_is_as_busy() {
    assert_eq!(count_moves_among_slow_hubs(&["hub-a", "hub-b", "hub-c"]), 0);
    assert!(count_moves_among_slow_hubs(&["hub-a"]) > 0);
    assert!(count_moves_among_slow_hubs(&["hub-b", "hub-c"]) > 0);
}

#[test]
fn a_leaf_leaves_a_paused_hub_at_once_although_all_were_busy() {
    let mut cluster = Cluster::start(3);
    cluster.start_leaf("leaf", "hub-a");
    for hub in ["hub-a", "hub-b", "hub-c"] {
        cluster.network.give_input(hub, Input::Busy);
        for connection in cluster.network.list_connections(hub, "leaf") {
            (cluster.network).give_input(hub, Input::Delayed { connection });
        }
    }
    cluster.run_for(seconds(0.01));
    cluster.network.get_node("hub-a").is_paused = true;
    let start_time = cluster.network.now;
    cluster.commit("leaf", "task", &[]);
    cluster.push("leaf");
    let duration = cluster.network.now - start_time;
    assert!(duration < seconds(0.35), "{duration:?}");
}

/// What shared leaves did beside hubs that stall.
#[derive(Debug)]
struct StallOutcome {
    push_count: usize,
    /// Apart from each identity's first connection.
    dial_count: usize,
    /// The pushes that took over 100 ms.
    slow_push_count: usize,
}

/// Runs leaves of 30 identities for five minutes. A third of the hubs stall for up to 0.8 s every few seconds, as on
/// hosts that withhold CPU time, and each hub is busy half of the time.
fn run_beside_stalling_hubs(seed: u64) -> StallOutcome {
    const HUB_COUNT: usize = 6;
    const STEPS_PER_SECOND: usize = 50;
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut cluster = Cluster::start(HUB_COUNT as u8);
    let hubs = Vec::from_iter(cluster.hubs.iter().map(|hub| hub.name.clone()));
    let leaves = Vec::from_iter((0..HUB_COUNT).map(|index| format!("leaf-{index}")));
    let mut agents = Vec::new();
    let begin_push = |cluster: &mut Cluster, leaf: &str, identity| {
        let blob = make_blob(cluster.network.allocate_number(), 100);
        let records = cluster.get_store(leaf).verify_records(&[blob]).unwrap();
        let requests = [Request::Write { records }, Request::WaitUntilAcknowledged];
        requests.map(|request| {
            let request = Box::new(request);
            cluster.begin_request(leaf, Request::AsIdentity { identity, request })
        })[1]
    };
    for (leaf, hub) in leaves.iter().zip(&hubs) {
        cluster.start_leaf_with(leaf, hub, |options| options.scope = Some(Scope::default()));
        cluster.wait_for_state(leaf, NodeState::Serving);
        for _ in 0..30 {
            let token = WRITE_TOKEN.to_owned();
            let response = cluster.request(leaf, Request::AddIdentity { token });
            let Ok(Response::Identity(identity)) = response else {
                panic!("the request ended with {response:?}");
            };
            let request_id = begin_push(&mut cluster, leaf, identity);
            cluster.wait_for_reply(leaf, request_id).unwrap();
            agents.push((leaf, identity));
        }
    }
    let count_dials = |cluster: &Cluster| -> usize {
        (leaves.iter())
            .map(|leaf| cluster.network.nodes[leaf].dial_count)
            .sum()
    };
    let initial_dial_count = count_dials(&cluster);
    let (mut pending, mut push_count, mut slow_push_count) = (Vec::new(), 0, 0);
    let mut stall_end_steps = [0; HUB_COUNT];
    for step in 0..300 * STEPS_PER_SECOND {
        for (index, hub) in hubs.iter().enumerate() {
            if index % 3 == 0 && random.random_ratio(1, 4 * STEPS_PER_SECOND as u32) {
                stall_end_steps[index] = step + random.random_range(5..40);
            }
            let node = cluster.network.get_node(hub);
            node.is_paused = step < stall_end_steps[index];
            node.flush_time = seconds(if random.random_ratio(1, 10) {
                0.04
            } else {
                0.005
            });
            if !node.is_paused && random.random_ratio(2, 3 * STEPS_PER_SECOND as u32) {
                cluster.network.give_input(hub, Input::Busy);
            }
        }
        if random.random_ratio(5, STEPS_PER_SECOND as u32) {
            let (leaf, identity) = agents[random.random_range(0..agents.len())];
            pending.push((leaf, begin_push(&mut cluster, leaf, identity), step));
            push_count += 1;
        }
        cluster.run_for(seconds(1.0 / STEPS_PER_SECOND as f64));
        pending.retain(|&(leaf, request_id, start_step)| {
            let reply = cluster.network.get_node(leaf).replies.remove(&request_id);
            slow_push_count += usize::from(reply.is_none() && step == start_step + 4);
            reply.map(Result::unwrap).is_none()
        });
    }
    StallOutcome {
        push_count,
        dial_count: count_dials(&cluster) - initial_dial_count,
        slow_push_count,
    }
}

#[test]
fn identities_make_few_connections_beside_hubs_that_stall() {
    let outcome = run_beside_stalling_hubs(0);
    assert!(outcome.dial_count < outcome.push_count / 8, "{outcome:?}");
    assert!(
        outcome.slow_push_count < outcome.push_count / 100,
        "{outcome:?}"
    );
}

/// Returns how many hubs get a fetch that none of them answers within 20 s.
fn count_hubs_with_slow_fetch(busy_hubs: &[&str]) -> usize {
    let (mut cluster, ids) = start_with_chain();
    let hubs = ["hub-a", "hub-b", "hub-c"];
    for hub in hubs {
        let node = cluster.network.get_node(hub);
        node.hung_job_class = Some(JobClass::Transfer);
        node.job_classes.clear();
    }
    for step in 0..40 {
        for hub in busy_hubs {
            cluster.network.give_input(hub, Input::Busy);
            for connection in cluster.network.list_connections(hub, LEAVES[0]) {
                (cluster.network).give_input(hub, Input::Delayed { connection });
            }
        }
        if step == 0 {
            cluster.begin_request(LEAVES[0], Request::WaitUntilVisible { id: ids[200] });
        }
        cluster.run_for(seconds(0.5));
    }
    let has_job = |hub: &&str| !cluster.network.nodes[*hub].job_classes.is_empty();
    hubs.into_iter().filter(has_job).count()
}

#[test]
fn a_slow_fetch_is_repeated_on_other_hubs_unless_those_are_as_busy() {
    assert_eq!(count_hubs_with_slow_fetch(&["hub-a", "hub-b", "hub-c"]), 1);
    assert!(count_hubs_with_slow_fetch(&["hub-a"]) > 1);
    assert!(count_hubs_with_slow_fetch(&["hub-b", "hub-c"]) > 1);
}
