//! Leaves with several identities (I16).

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use weir_format::{Id, Record};
use weir_protocol::{BranchRequest, BranchResponse, LandingKind, LandingOutcome, LandingRequest};
use weir_sync::{
    AdminChange, ErrorCode, Identity, NodeState, Request, Response, SyncError, Tuning, hash_token,
};

use crate::administration::{apply_change, make_token};
use crate::support::*;

const LEAF: &str = "leaf";
const HUBS: [&str; 3] = ["hub-a", "hub-b", "hub-c"];

/// A cluster, and one leaf whose own token can only read.
struct SharedLeaf {
    cluster: Cluster,
    /// Each token's secret is its name.
    tokens: BTreeMap<Identity, String>,
}

impl SharedLeaf {
    fn start(tuning: Tuning) -> Self {
        let mut leaf = Self {
            cluster: Cluster::start_with(3, tuning),
            tokens: BTreeMap::new(),
        };
        leaf.restart();
        leaf.cluster.wait_for_state(LEAF, NodeState::Serving);
        leaf
    }

    fn restart(&mut self) {
        self.cluster.network.add_node(LEAF);
        self.cluster.network.kill(LEAF);
        let mut leaf = (self.cluster).open_leaf(LEAF, "hub-a", |options| {
            options.token = READ_TOKEN.to_owned()
        });
        for (&identity, token) in &self.tokens {
            leaf.restore_identity(identity, token.clone());
        }
        self.cluster.network.get_node(LEAF).machine = Some(Box::new(leaf));
    }

    fn add_identity(&mut self, name: &str) -> Identity {
        apply_change(&mut self.cluster, "hub-a", &make_token(name, None));
        let token = name.to_owned();
        let response = self.cluster.request(LEAF, Request::AddIdentity { token });
        let Ok(Response::Identity(identity)) = response else {
            panic!("the request ended with {response:?}");
        };
        self.cluster.request(LEAF, Request::Flush).unwrap();
        self.tokens.insert(identity, name.to_owned());
        identity
    }

    fn revoke_token(&mut self, identity: Identity) {
        let hash = hash_token(&self.tokens[&identity]);
        apply_change(
            &mut self.cluster,
            "hub-a",
            &AdminChange::RevokeToken { hash },
        );
        self.cluster.run_for(seconds(1.0));
    }

    fn begin_request(&mut self, identity: Identity, request: Request) -> u64 {
        let request = Box::new(request);
        (self.cluster).begin_request(LEAF, Request::AsIdentity { identity, request })
    }

    fn request(&mut self, identity: Identity, request: Request) -> Result<Response, SyncError> {
        let request_id = self.begin_request(identity, request);
        self.cluster.wait_for_reply(LEAF, request_id)
    }

    fn write(&mut self, identity: Identity, records: &[Record]) {
        let store = self.cluster.get_store(LEAF);
        let records = store.verify_records(records).unwrap();
        self.request(identity, Request::Write { records }).unwrap();
    }

    fn commit(&mut self, identity: Identity, branch: &str, parents: &[Id]) -> Id {
        let blob = make_blob(self.cluster.network.allocate_number(), 200);
        let manifest = make_manifest(branch, parents, None, &[blob.reference()]);
        self.write(identity, &[blob, manifest.clone()]);
        manifest.id
    }

    fn push(&mut self, identity: Identity) -> Result<(), ErrorCode> {
        let result = self.request(identity, Request::WaitUntilAcknowledged);
        result.map(drop).map_err(|error| error.code)
    }

    fn find_pusher(&mut self, id: Id) -> Option<String> {
        self.cluster.wait_until_visible("hub-c", id);
        self.cluster.get_store("hub-c").find_pusher(id).unwrap()
    }

    fn is_on_any_hub(&self, id: Id) -> bool {
        HUBS.iter().any(|hub| self.cluster.is_visible(hub, id))
    }

    fn count_hub_clients(&self) -> u64 {
        let counts = HUBS.map(|hub| self.cluster.get_status(hub).client_count);
        counts.iter().sum()
    }
}

#[test]
fn pushes_and_landings_use_the_token_of_their_identity() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let [first, second] = ["first", "second"].map(|name| leaf.add_identity(name));
    let ids = [first, second].map(|identity| leaf.commit(identity, "task", &[]));
    for (identity, id, name) in [(first, ids[0], "first"), (second, ids[1], "second")] {
        assert_eq!(leaf.push(identity), Ok(()));
        assert_eq!(leaf.find_pusher(id).as_deref(), Some(name));
    }
    let build_landing = || {
        Request::Branch(BranchRequest::Land(LandingRequest {
            source: ids[0],
            branch: "main".to_owned(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: LandingKind::Explicit,
        }))
    };
    let error = leaf.cluster.request(LEAF, build_landing()).unwrap_err();
    assert_eq!(error.code, ErrorCode::PermissionDenied);
    assert!(matches!(
        leaf.request(first, build_landing()),
        Ok(Response::Branch(BranchResponse::Landing(
            LandingOutcome::Landed { .. }
        )))
    ));
}

#[test]
fn a_revoked_token_suspends_only_its_outbox_and_no_other_token_carries_its_writes() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let [revoked, other] = ["revoked", "other"].map(|name| leaf.add_identity(name));
    leaf.revoke_token(revoked);
    let withheld_id = leaf.commit(revoked, "first", &[]);
    assert_eq!(leaf.push(revoked), Err(ErrorCode::Unauthenticated));
    for _ in 0..2 {
        let id = leaf.commit(other, "second", &[]);
        assert_eq!(leaf.push(other), Ok(()));
        assert_eq!(leaf.find_pusher(id).as_deref(), Some("other"));

        // The hub asks every connection of the leaf for the parent.
        leaf.cluster.connect_client("client", "hub-a", WRITE_TOKEN);
        let child = make_manifest("third", &[withheld_id, id], None, &[]);
        (leaf.cluster.push_from_client("client", &[child], false)).unwrap();
        let wait_id = leaf.begin_request(other, Request::WaitUntilPublished { id: withheld_id });
        leaf.cluster.run_for(seconds(40.0));
        assert!(!leaf.cluster.has_reply(LEAF, wait_id));
        assert!(!leaf.is_on_any_hub(withheld_id));
        leaf.restart();
    }
    assert_eq!(
        leaf.request(revoked, Request::ListUnacknowledgedCommits),
        Ok(Response::Commits(vec![withheld_id]))
    );
    let request = Request::RemoveIdentity { identity: revoked };
    assert!(leaf.cluster.request(LEAF, request).is_err());
}

#[test]
fn a_token_over_its_quota_delays_no_other() {
    let mut leaf = SharedLeaf::start(Tuning {
        max_deferred_count_per_token: 2,
        ..Tuning::default()
    });
    let [exceeded, other] = ["exceeded", "other"].map(|name| leaf.add_identity(name));
    let absent_blob = make_blob(0, 100);
    let manifests =
        ["a", "b", "c"].map(|branch| make_manifest(branch, &[], None, &[absent_blob.reference()]));
    leaf.cluster.connect_client("client", "hub-a", "exceeded");
    (leaf.cluster.push_from_client("client", &manifests, false)).unwrap();
    leaf.cluster.run_for(seconds(2.0));

    let delayed_id = leaf.commit(exceeded, "first", &[]);
    assert_eq!(leaf.push(exceeded), Err(ErrorCode::QuotaExceeded));
    leaf.commit(other, "second", &[]);
    assert_eq!(leaf.push(other), Ok(()));
    assert!(!leaf.is_on_any_hub(delayed_id));

    leaf.write(other, &[absent_blob]);
    assert_eq!(leaf.find_pusher(delayed_id).as_deref(), Some("exceeded"));
}

#[test]
fn a_manifest_whose_acknowledgement_was_lost_is_published_although_its_token_is_revoked() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let [revoked, other] = ["revoked", "other"].map(|name| leaf.add_identity(name));
    leaf.revoke_token(revoked);
    let manifest = [make_manifest("task", &[], None, &[])];
    leaf.write(revoked, &manifest);
    let wait_id = leaf.begin_request(other, Request::WaitUntilPublished { id: manifest[0].id });
    leaf.cluster.run_for(seconds(2.0));
    assert!(!leaf.cluster.has_reply(LEAF, wait_id));
    leaf.cluster.push_to_hub("hub-b", &manifest).unwrap();
    assert_eq!(
        leaf.cluster.wait_for_reply(LEAF, wait_id),
        Ok(Response::Done)
    );
}

#[test]
fn the_next_token_of_a_number_does_not_push_the_writes_that_the_hubs_have_lost() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let identity = leaf.add_identity("first");
    leaf.commit(identity, "first", &[]);
    assert_eq!(leaf.push(identity), Ok(()));
    (leaf
        .cluster
        .request(LEAF, Request::RemoveIdentity { identity }))
    .unwrap();
    assert_eq!(leaf.push(identity), Err(ErrorCode::InvalidInput));

    for hub in HUBS {
        leaf.cluster.replace_machine(hub);
    }
    for hub in HUBS {
        leaf.cluster.start_hub(hub);
    }
    leaf.cluster.bootstrap_group(10_000);
    leaf.cluster.run_for(seconds(5.0));
    assert_eq!(leaf.add_identity("second"), identity);
    for _ in 0..2 {
        let pushed_count = leaf
            .cluster
            .get_status(LEAF)
            .counters
            .acknowledged_push_count;
        leaf.commit(identity, "second", &[]);
        assert_eq!(leaf.push(identity), Ok(()));
        let counters = leaf.cluster.get_status(LEAF).counters;
        assert_eq!(counters.acknowledged_push_count, pushed_count + 1);
        leaf.cluster.request(LEAF, Request::Flush).unwrap();
        leaf.restart();
    }
}

#[test]
fn a_thousand_identities_push_and_disconnect_when_idle() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let identities = Vec::from_iter((0..1000).map(|index| leaf.add_identity(&format!("t{index}"))));
    assert_eq!(leaf.count_hub_clients(), 1);
    let ids =
        Vec::from_iter((identities.iter()).map(|&identity| leaf.commit(identity, "task", &[])));
    for (index, id) in ids.into_iter().enumerate() {
        assert_eq!(leaf.find_pusher(id), Some(format!("t{index}")));
    }
    assert_eq!(leaf.count_hub_clients(), 1001);
    leaf.cluster.run_for(seconds(140.0));
    assert_eq!(leaf.count_hub_clients(), 1);
}

#[test]
fn under_random_faults_every_commit_arrives_under_its_own_token_or_stays_in_its_outbox() {
    for seed in 0..20 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut leaf = SharedLeaf::start(Tuning::default());
        let identities =
            Vec::from_iter((0..5).map(|index| leaf.add_identity(&format!("t{index}"))));
        let mut commits: Vec<(Identity, Id)> = Vec::new();
        let mut revocation_index = 0;
        for step in 0..80 {
            if step == 40 {
                leaf.cluster.network.blocked.clear();
                leaf.cluster.run_for(seconds(3.0));
                leaf.revoke_token(identities[0]);
                revocation_index = commits.len();
            }
            let hub = HUBS[random.random_range(0..3)];
            match random.random_range(0..12) {
                0 => leaf.restart(),
                1 => {
                    leaf.cluster.network.kill(hub);
                    leaf.cluster.start_hub(hub);
                }
                2 => leaf.cluster.partition(LEAF, &[hub]),
                3 => leaf.cluster.network.blocked.clear(),
                _ => {
                    let identity = identities[random.random_range(0..5)];
                    let parent = commits.iter().rfind(|(owner, _)| *owner == identity);
                    let parents = Vec::from_iter(parent.map(|&(_, id)| id));
                    commits.push((identity, leaf.commit(identity, "task", &parents)));
                }
            }
            let pause = [0.0, 0.002, 0.3][random.random_range(0..3)];
            leaf.cluster.run_for(seconds(pause));
        }
        leaf.cluster.network.blocked.clear();
        for &identity in &identities[1..] {
            assert_eq!(leaf.push(identity), Ok(()), "seed {seed}");
        }
        leaf.cluster.run_for(seconds(30.0));
        let listing = leaf.request(identities[0], Request::ListUnacknowledgedCommits);
        let Ok(Response::Commits(remaining_ids)) = listing else {
            panic!("the request ended with {listing:?}");
        };
        for (index, &(identity, id)) in commits.iter().enumerate() {
            if leaf.is_on_any_hub(id) {
                assert!(
                    identity != identities[0] || index < revocation_index,
                    "seed {seed}"
                );
                let expected_name = Some(leaf.tokens[&identity].clone());
                assert_eq!(leaf.find_pusher(id), expected_name, "seed {seed}");
            } else {
                assert!(remaining_ids.contains(&id), "seed {seed}");
            }
        }
    }
}

#[test]
fn all_identities_leave_a_paused_hub_on_one_budget_for_dials() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let identities =
        Vec::from_iter((0..13).map(|index| leaf.add_identity(&format!("agent-{index}"))));
    for is_paused in [false, true] {
        leaf.cluster.network.get_node("hub-a").is_paused = is_paused;
        let start_time = leaf.cluster.network.now;
        let mut request_ids = Vec::new();
        for &identity in &identities {
            leaf.commit(identity, "task", &[]);
            request_ids.push(leaf.begin_request(identity, Request::WaitUntilAcknowledged));
        }
        for request_id in request_ids {
            leaf.cluster.wait_for_reply(LEAF, request_id).unwrap();
        }
        let duration = leaf.cluster.network.now - start_time;
        assert!(duration < seconds(0.1), "{duration:?}");
    }
}

#[test]
fn a_connected_identity_fails_over_to_hubs_that_were_added_later() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let identity = leaf.add_identity("agent");
    let first = leaf.commit(identity, "task", &[]);
    assert_eq!(leaf.push(identity), Ok(()));
    let cluster = &mut leaf.cluster;
    for name in ["hub-d", "hub-e"] {
        let hub = make_address(name);
        cluster.network.add_node(name);
        cluster.hubs.push(hub.clone());
        let addition = AdminChange::AddHub { hub, generation: 1 };
        apply_change(cluster, "hub-a", &addition);
        cluster.start_hub(name);
        cluster.wait_for_state(name, NodeState::Serving);
    }
    cluster.run_for(seconds(1.0));
    let second = leaf.commit(identity, "task", &[first]);
    for hub in HUBS {
        leaf.cluster.network.kill(hub);
    }
    let request_id = leaf.begin_request(identity, Request::WaitUntilAcknowledged);
    leaf.cluster.run_for(seconds(20.0));
    assert!(leaf.cluster.has_reply(LEAF, request_id));
    assert!(leaf.cluster.is_visible("hub-d", second));
}

/// Returns a leaf with 30 identities, each of which has pushed a commit to hub-a.
fn start_connected_identities() -> (SharedLeaf, Vec<Identity>) {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let identities =
        Vec::from_iter((0..30).map(|index| leaf.add_identity(&format!("agent-{index}"))));
    for &identity in &identities {
        leaf.commit(identity, "task", &[]);
        assert_eq!(leaf.push(identity), Ok(()));
    }
    leaf.cluster.run_for(seconds(3.0));
    (leaf, identities)
}

/// Returns the bytes that hub-a sends to the leaf, and the messages that the leaf sends, while `work` runs.
fn measure_traffic(leaf: &mut SharedLeaf, work: impl FnOnce(&mut SharedLeaf)) -> (usize, usize) {
    leaf.cluster.network.traffic.clear();
    leaf.cluster.network.get_node(LEAF).send_count = 0;
    work(leaf);
    let link = ("hub-a".to_owned(), LEAF.to_owned());
    let byte_count = leaf.cluster.network.traffic[&link];
    (byte_count, leaf.cluster.network.get_node(LEAF).send_count)
}

/// Returns the bytes from hub-a during `work`, for a leaf without identities and for one with 30 idle ones.
fn compare_received_bytes(work: impl Fn(&mut SharedLeaf)) -> [usize; 2] {
    let (mut leaf, _) = start_connected_identities();
    let mut single_leaf = SharedLeaf::start(Tuning::default());
    single_leaf.cluster.run_for(seconds(3.0));
    let byte_counts = [&mut single_leaf, &mut leaf].map(|leaf| measure_traffic(leaf, &work).0);
    eprintln!("received bytes without and with identities: {byte_counts:?}");
    byte_counts
}

#[test]
fn an_idle_identity_keeps_one_connection_with_few_heartbeats() {
    let [single_bytes, shared_bytes] =
        compare_received_bytes(|leaf| leaf.cluster.run_for(seconds(60.0)));
    assert!(shared_bytes < single_bytes * 3 / 2);

    let (mut leaf, _) = start_connected_identities();
    let (_, message_count) = measure_traffic(&mut leaf, |leaf| leaf.cluster.run_for(seconds(60.0)));
    let dial_count = leaf.cluster.network.get_node(LEAF).dial_count;
    eprintln!("sent messages: {message_count}, dials: {dial_count}");
    assert!(message_count < 30 * 6);
    assert_eq!((dial_count, leaf.count_hub_clients()), (2 + 30, 1 + 30));
}

#[test]
fn landings_are_not_announced_to_each_identity() {
    let [single_bytes, shared_bytes] = compare_received_bytes(|leaf| {
        let identity = leaf.add_identity("lander");
        let mut parents = Vec::new();
        for _ in 0..50 {
            let source = leaf.commit(identity, "landed-task", &parents);
            assert_eq!(leaf.push(identity), Ok(()));
            let request = BranchRequest::Land(LandingRequest {
                source,
                branch: "main".to_owned(),
                message: None,
                limits: Default::default(),
                requested_by: None,
                kind: LandingKind::Explicit,
            });
            leaf.request(identity, Request::Branch(request)).unwrap();
            leaf.cluster.run_for(seconds(0.2));
            parents = vec![source];
        }
    });
    assert!(shared_bytes < single_bytes * 3 / 2);
}

#[test]
fn identities_ping_a_slow_hub_less_often_the_longer_they_wait() {
    let (mut leaf, identities) = start_connected_identities();
    for hub in HUBS {
        leaf.cluster.network.get_node(hub).flush_time = seconds(20.0);
    }
    for &identity in &identities {
        leaf.commit(identity, "slow-task", &[]);
    }
    let (_, message_count) = measure_traffic(&mut leaf, |leaf| leaf.cluster.run_for(seconds(5.0)));
    eprintln!("sent messages: {message_count}");
    assert!(message_count < 30 * 35);
}

#[test]
fn an_unanswered_ping_is_repeated_with_backoff() {
    let (mut leaf, identities) = start_connected_identities();
    for hub in HUBS {
        leaf.cluster.network.get_node(hub).is_paused = true;
    }
    for &identity in &identities {
        leaf.commit(identity, "paused-task", &[]);
    }
    leaf.cluster.network.get_node(LEAF).send_count = 0;
    leaf.cluster.run_for(seconds(2.0));
    let message_count = leaf.cluster.network.get_node(LEAF).send_count;
    eprintln!("sent messages: {message_count}");
    assert!(message_count < 30 * 15);
}

#[test]
fn an_idle_identity_leaves_a_hub_that_has_lost_its_peers_at_its_next_push() {
    let (mut leaf, identities) = start_connected_identities();
    for peer in ["hub-b", "hub-c"] {
        for (from, to) in [("hub-a", peer), (peer, "hub-a")] {
            let link = (from.to_owned(), to.to_owned());
            leaf.cluster.network.blocked.insert(link);
        }
    }
    // After this time the leaf no longer avoids hub-a, so the identity must notice the fault itself.
    leaf.cluster.run_for(seconds(40.0));
    let start_time = leaf.cluster.network.now;
    leaf.commit(identities[0], "later-task", &[]);
    assert_eq!(leaf.push(identities[0]), Ok(()));
    assert!(leaf.cluster.network.now - start_time < seconds(0.2));
}

#[test]
fn an_identity_connects_its_bulk_lane_for_a_large_push() {
    let (mut leaf, identities) = start_connected_identities();
    let blob = make_blob(1 << 40, 2 << 20);
    leaf.write(identities[0], std::slice::from_ref(&blob));
    assert_eq!(leaf.push(identities[0]), Ok(()));
    assert_eq!(leaf.cluster.network.get_node(LEAF).dial_count, 2 + 30 + 1);
}

#[test]
fn identities_return_to_the_hub_of_their_leaf_after_its_restart() {
    let mut leaf = SharedLeaf::start(Tuning::default());
    let identities = ["first", "second", "third"].map(|name| leaf.add_identity(name));
    let push_from_all = |leaf: &mut SharedLeaf| {
        for identity in identities {
            leaf.commit(identity, "task", &[]);
            leaf.push(identity).unwrap();
        }
    };
    push_from_all(&mut leaf);
    leaf.cluster.network.kill("hub-a");
    push_from_all(&mut leaf);
    leaf.cluster.start_hub("hub-a");
    for _ in 0..6 {
        leaf.cluster.run_for(seconds(30.0));
        push_from_all(&mut leaf);
    }
    let client_counts = HUBS.map(|hub| leaf.cluster.get_status(hub).client_count);
    assert_eq!(client_counts, [4, 0, 0]);
}
