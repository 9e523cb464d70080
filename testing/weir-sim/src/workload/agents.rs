//! Agents: they work on what their leaf shows, and write to its outbox.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_format::{Id, ManifestHeader, Reference};
use weir_store::{HeadQuery, Presence, Store};
use weir_sync::{ErrorCode, NodeState, Request, Scope};

use super::commit::{Commit, encode_record, make_commit, make_merge};
use super::{Push, require_retryable};
use crate::checkers::{
    Checkers, PullExpectation, VisibilityChecker, check_announced, check_local_write,
};
use crate::cluster::{Cluster, Observation};
use crate::model::Model;
use crate::node::{Node, NodeIndex, Role};
use crate::report::CheckResult;
use crate::scenario::{LeafKind, choose};

pub(super) const BRANCHES: [&str; 4] = ["main", "main", "topic-a", "topic-b"];

/// A leader's manifest on a damaged disk may be unknown to `model`, and is then left out.
fn list_head_ids(model: &Model, store: &Store, branch: Option<&str>) -> Vec<Id> {
    let heads = store.list_heads(
        HeadQuery {
            branch,
            ..HeadQuery::default()
        },
        usize::MAX,
    );
    heads
        .unwrap_or_default()
        .into_iter()
        .map(|head| head.id)
        .filter(|&id| model.contains(Reference::manifest(id)))
        .collect()
}

fn choose_leaf(cluster: &mut Cluster) -> Option<(NodeIndex, Store)> {
    let leaves = cluster
        .select_nodes(|node| !node.is_hub() && node.process.is_some() && node.is_responsive());
    let &node_index = leaves.choose(&mut cluster.scheduler.random)?;
    Some((node_index, cluster.nodes[node_index].get_store()?))
}

/// Returns the parent of `head` if it is a visible single parent, so that forks become siblings.
fn find_fork_point(cluster: &Cluster, store: &Store, head: Id) -> Id {
    match cluster.model.get_manifest(head).header().parents[..] {
        [parent] if store.is_visible(parent) == Ok(true) => parent,
        _ => head,
    }
}

/// Whether the leaf has lost a frame, and says so. It then refuses `weir push` and `weir pull`, and only `weir reclone`
/// waits for the acknowledgement of the writes that survive.
fn reports_lost_frame(node: &Node) -> bool {
    node.disk_faults.has_lost_frame && node.get_state() == Some(NodeState::Recovering)
}

/// Whether the leaf reports a lost frame, and lacks the manifest of `push`, which is its last reference.
fn is_write_lost(node: &Node, push: &Push) -> bool {
    reports_lost_frame(node)
        && (node.get_store().zip(push.references.last()))
            .is_some_and(|(store, &manifest)| store.get_presence(manifest) == Ok(Presence::Absent))
}

#[derive(Debug)]
enum PendingRequest {
    Write(Push),
    /// Covers this many of the leaf's unacknowledged writes.
    Acknowledgement {
        write_count: usize,
    },
    Wait(Id),
    /// A pull of the scopes that the leaf had.
    Pull(Vec<Scope>, PullExpectation),
    Widening(Scope, PullExpectation),
}

/// What the agents of one leaf remember.
#[derive(Default)]
struct LeafState {
    requests: BTreeMap<u64, PendingRequest>,
    /// The durable writes that no acknowledgement has covered yet.
    unacknowledged: Vec<Push>,
    /// The scopes that the leaf has confirmed it added to its first.
    widenings: Vec<Scope>,
}

#[derive(Default)]
pub(crate) struct Agents {
    leaves: BTreeMap<NodeIndex, LeafState>,
}

impl Agents {
    /// Whether every write has been acknowledged.
    pub(crate) fn is_idle(&self) -> bool {
        self.leaves
            .values()
            .all(|leaf| leaf.unacknowledged.is_empty())
    }

    /// Returns the first scope of `node` and each confirmed widening. A full replica has none.
    pub(crate) fn list_scopes(&self, node: &Node) -> Vec<Scope> {
        let Role::Leaf(LeafKind::Scoped(scope)) = &node.role else {
            return Vec::new();
        };
        let mut scopes = vec![scope.clone()];
        if let Some(leaf) = self.leaves.get(&node.index) {
            scopes.extend_from_slice(&leaf.widenings);
        }
        scopes
    }

    pub(super) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        if matches!(
            observation,
            Observation::DiskReplaced { .. } | Observation::LastFrameLost | Observation::Added
        ) {
            for request in self
                .leaves
                .values_mut()
                .flat_map(|leaf| leaf.requests.values_mut())
            {
                if let PendingRequest::Pull(_, expectation)
                | PendingRequest::Widening(_, expectation) = request
                {
                    expectation.retain_shown(cluster, &checkers.visibility);
                }
            }
        }
        let Some(leaf) = self.leaves.get_mut(&node_index) else {
            return Ok(());
        };
        match observation {
            Observation::Started => self.request_acknowledgement(cluster, node_index),
            Observation::Stopped => leaf.requests.clear(),
            Observation::DiskReplaced { .. } => *leaf = LeafState::default(),
            Observation::Reply { request_id, result } => {
                let Some(request) = leaf.requests.remove(request_id) else {
                    return Ok(());
                };
                match (request, result) {
                    (PendingRequest::Write(push), Ok(_)) => {
                        check_local_write(cluster, node_index, &push)?;
                        leaf.unacknowledged.push(push);
                    }
                    (PendingRequest::Acknowledgement { write_count }, Ok(_)) => {
                        for push in leaf.unacknowledged.drain(..write_count) {
                            if !is_write_lost(&cluster.nodes[node_index], &push) {
                                checkers
                                    .durability
                                    .check_acknowledged_durability(cluster, &push, None)?;
                            }
                        }
                    }
                    (PendingRequest::Acknowledgement { .. }, Err(error))
                        if error.code == ErrorCode::DamagedWrite
                            && reports_lost_frame(&cluster.nodes[node_index]) => {}
                    (PendingRequest::Widening(scope, expectation), Ok(_)) => {
                        leaf.widenings.push(scope.clone());
                        expectation.check_leaf(
                            cluster,
                            &checkers.visibility,
                            node_index,
                            &[scope],
                        )?;
                    }
                    (PendingRequest::Pull(mut scopes, expectation), Ok(_)) => {
                        // The frame may have held a widening.
                        if reports_lost_frame(&cluster.nodes[node_index]) {
                            scopes.truncate(1);
                        }
                        expectation.check_leaf(
                            cluster,
                            &checkers.visibility,
                            node_index,
                            &scopes,
                        )?
                    }
                    (PendingRequest::Wait(id), Ok(_)) => {
                        check_announced(cluster, node_index, &[id])?
                    }
                    (request, Err(_)) => {
                        require_retryable(&cluster.nodes[node_index], &request, result)?
                    }
                }
                self.request_acknowledgement(cluster, node_index);
            }
            _ => {}
        }
        Ok(())
    }

    fn send_request(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        request: Request,
        pending: PendingRequest,
    ) {
        let request_id = cluster.send_request(node_index, request, &pending);
        self.leaves
            .entry(node_index)
            .or_default()
            .requests
            .insert(request_id, pending);
    }

    /// Waits for the acknowledgement of a leaf's durable writes, unless a wait is in progress.
    fn request_acknowledgement(&mut self, cluster: &mut Cluster, node_index: NodeIndex) {
        let leaf = &self.leaves[&node_index];
        let write_count = leaf.unacknowledged.len();
        let is_waiting = leaf
            .requests
            .values()
            .any(|request| matches!(request, PendingRequest::Acknowledgement { .. }));
        if write_count > 0 && !is_waiting {
            let pending = PendingRequest::Acknowledgement { write_count };
            self.send_request(cluster, node_index, Request::WaitUntilAcknowledged, pending);
        }
    }

    /// In a storm, every agent of a leaf forks the same head of `main`.
    pub(super) fn run_commit(
        &mut self,
        cluster: &mut Cluster,
        visibility: &VisibilityChecker,
        is_storm: bool,
    ) {
        let Some((node_index, store)) = choose_leaf(cluster) else {
            return;
        };
        let random = &mut cluster.scheduler.random;
        let heads = list_head_ids(&cluster.model, &store, None);
        let (branch, parent) = if is_storm {
            let head = heads.iter().min();
            (
                "main",
                head.map(|&head| find_fork_point(cluster, &store, head)),
            )
        } else {
            (choose(random, &BRANCHES), heads.choose(random).copied())
        };
        let random = &mut cluster.scheduler.random;
        let baseline = match random.random_range(0..8) {
            0 => None,
            1 => visibility
                .get_visible_ids(node_index)
                .iter()
                .copied()
                .choose(random),
            _ => parent,
        };
        let (parents, author) = (
            parent.into_iter().collect(),
            cluster.nodes[node_index].name.clone(),
        );
        let header = ManifestHeader {
            parents,
            baseline,
            branch: branch.into(),
            author,
            ..Default::default()
        };
        let commit = make_commit(&mut cluster.model, random, header);
        self.write_commit(cluster, node_index, &store, commit);
    }

    pub(super) fn run_merge(&mut self, cluster: &mut Cluster) {
        let Some((node_index, store)) = choose_leaf(cluster) else {
            return;
        };
        let heads = list_head_ids(&cluster.model, &store, Some("main"));
        if heads.len() > 1 {
            cluster.statistics.count("merges");
            let commit = make_merge(&mut cluster.model, "main", heads);
            self.write_commit(cluster, node_index, &store, commit);
        }
    }

    pub(super) fn run_query(&mut self, cluster: &mut Cluster, visibility: &VisibilityChecker) {
        let Some((node_index, _)) = choose_leaf(cluster) else {
            return;
        };
        let expectation = PullExpectation::new(cluster, visibility);
        let (node, random) = (&cluster.nodes[node_index], &mut cluster.scheduler.random);
        let (request, pending) = if node.is_scoped() && random.random_bool(0.15) {
            cluster.statistics.count("scope widenings");
            let scope = Scope {
                depth: choose(random, &[Some(2), Some(5), None]),
                ..Scope::default()
            };
            let pending = PendingRequest::Widening(scope.clone(), expectation);
            (Request::WidenScope { scope }, pending)
        } else if random.random_bool(0.35)
            && let Some(id) = cluster.model.list_manifests().choose(random)
        {
            (Request::WaitUntilVisible { id }, PendingRequest::Wait(id))
        } else {
            (
                Request::Pull,
                PendingRequest::Pull(self.list_scopes(node), expectation),
            )
        };
        self.send_request(cluster, node_index, request, pending);
    }

    /// Writes the manifest and the content that the leaf lacks. An agent whose leaf cannot read a
    /// delta base gives up the commit.
    fn write_commit(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        store: &Store,
        commit: Commit,
    ) {
        let is_absent = |reference| store.get_presence(reference) == Ok(Presence::Absent);
        let mut records = Vec::new();
        for &(content, base) in &commit.contents {
            if is_absent(content) || cluster.scheduler.random.random_bool(0.3) {
                records.push(encode_record(&cluster.model, content, base));
            }
        }
        records.push(encode_record(&cluster.model, commit.manifest, None));
        let Ok(verified) = store.verify_records(&records) else {
            return;
        };
        for record in &records {
            if record.base().is_some() {
                cluster.statistics.count("blob deltas");
            }
        }
        let references = commit
            .contents
            .iter()
            .map(|content| content.0)
            .chain([commit.manifest])
            .collect();
        let push = Push {
            references,
            require_visible: true,
            start_time: cluster.scheduler.now,
        };
        self.send_request(
            cluster,
            node_index,
            Request::Write { records: verified },
            PendingRequest::Write(push),
        );
    }
}
