//! Agents: they work on what their leaf shows, and write to its outbox.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_format::{Id, ManifestHeader};
use weir_store::{HeadQuery, Presence, Store};
use weir_sync::{Request, Scope};

use super::commit::{Commit, encode_record, make_commit, make_merge};
use super::{PendingRequest, Push};
use crate::node::NodeIndex;
use crate::scenario::choose;
use crate::simulation::Simulation;

pub(super) const BRANCHES: [&str; 4] = ["main", "main", "topic-a", "topic-b"];

fn list_head_ids(store: &Store, branch: Option<&str>) -> Vec<Id> {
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
        .collect()
}

impl Simulation<'_> {
    fn choose_leaf(&mut self) -> Option<(NodeIndex, Store)> {
        let leaves = self
            .select_nodes(|node| !node.is_hub() && node.process.is_some() && node.is_responsive());
        let &node_index = leaves.choose(&mut self.scheduler.random)?;
        Some((node_index, self.nodes[node_index].get_store()?))
    }

    /// In a storm, every agent of a leaf forks the same head of `main`.
    pub(super) fn run_agent_commit(&mut self, is_storm: bool) {
        let Some((node_index, store)) = self.choose_leaf() else {
            return;
        };
        let random = &mut self.scheduler.random;
        let heads = list_head_ids(&store, None);
        let (branch, parent) = match is_storm {
            true => (
                "main",
                heads
                    .iter()
                    .min()
                    .map(|&head| self.find_fork_point(&store, head)),
            ),
            false => (choose(random, &BRANCHES), heads.choose(random).copied()),
        };
        let random = &mut self.scheduler.random;
        let baseline = match random.random_range(0..8) {
            0 => None,
            1 => self.nodes[node_index]
                .visible_ids
                .iter()
                .copied()
                .choose(random),
            _ => parent,
        };
        let (parents, author) = (
            parent.into_iter().collect(),
            self.nodes[node_index].name.clone(),
        );
        let header = ManifestHeader {
            parents,
            baseline,
            branch: branch.into(),
            author,
            ..Default::default()
        };
        let commit = make_commit(&mut self.model, random, header);
        self.write_commit(node_index, &store, commit);
    }

    /// Returns the parent of `head` if it is a visible single parent, so that forks become siblings.
    fn find_fork_point(&self, store: &Store, head: Id) -> Id {
        match self.model.get_manifest(head).header().parents[..] {
            [parent] if store.is_visible(parent) == Ok(true) => parent,
            _ => head,
        }
    }

    pub(super) fn run_agent_merge(&mut self) {
        let Some((node_index, store)) = self.choose_leaf() else {
            return;
        };
        let heads = list_head_ids(&store, Some("main"));
        if heads.len() > 1 {
            self.statistics.count("merges");
            let commit = make_merge(&mut self.model, "main", heads);
            self.write_commit(node_index, &store, commit);
        }
    }

    pub(super) fn run_agent_query(&mut self) {
        let Some((node_index, _)) = self.choose_leaf() else {
            return;
        };
        let random = &mut self.scheduler.random;
        let (request, ids) = match self.model.list_manifests().choose(random) {
            _ if self.nodes[node_index].is_scoped() && random.random_bool(0.3) => {
                self.statistics.count("scope widenings");
                let depth = choose(random, &[Some(2), Some(5), None]);
                let scope = Scope {
                    depth,
                    ..Scope::default()
                };
                self.send_request(
                    node_index,
                    Request::WidenScope {
                        scope: scope.clone(),
                    },
                    PendingRequest::Widening(scope),
                );
                return;
            }
            Some(id) if random.random_bool(0.7) => (Request::WaitUntilVisible { id }, vec![id]),
            _ if self.nodes[node_index].is_scoped() => (Request::Pull, Vec::new()),
            _ => (Request::Pull, self.list_visible_on_every_hub()),
        };
        self.send_request(node_index, request, PendingRequest::Query(ids));
    }

    /// Returns what a pull must bring from any hub, provided that none can lose it or join meanwhile.
    fn list_visible_on_every_hub(&self) -> Vec<Id> {
        let is_shown = |id: &Id| {
            self.nodes
                .iter()
                .all(|node| !node.is_hub() || node.visible_ids.contains(id))
        };
        self.model
            .list_manifests()
            .filter(|id| !self.scenario.may_lose_data && is_shown(id))
            .collect()
    }

    /// Writes the manifest and the content that the leaf lacks. An agent whose leaf cannot read a
    /// delta base gives up the commit.
    fn write_commit(&mut self, node_index: NodeIndex, store: &Store, commit: Commit) {
        let is_absent = |reference| store.get_presence(reference) == Ok(Presence::Absent);
        let mut records = Vec::new();
        for &(content, base) in &commit.contents {
            if is_absent(content) || self.scheduler.random.random_bool(0.3) {
                records.push(encode_record(&self.model, content, base));
            }
        }
        records.push(encode_record(&self.model, commit.manifest, None));
        let Ok(verified) = store.verify_records(&records) else {
            return;
        };
        records
            .iter()
            .filter(|record| record.base().is_some())
            .for_each(|_| self.statistics.count("blob deltas"));
        let references = commit
            .contents
            .iter()
            .map(|content| content.0)
            .chain([commit.manifest])
            .collect();
        let push = Push {
            references,
            require_visible: true,
            start_time: self.scheduler.now,
        };
        self.send_request(
            node_index,
            Request::Write { records: verified },
            PendingRequest::Write(push),
        );
    }

    /// Waits for the acknowledgement of a leaf's durable writes, unless a wait is in progress.
    pub fn request_acknowledgement(&mut self, node_index: NodeIndex) {
        let write_count = self.nodes[node_index].unacknowledged.len();
        let mut requests = self.get_process(node_index).requests.values();
        if write_count > 0
            && !requests.any(|request| matches!(request, PendingRequest::Acknowledgement { .. }))
        {
            let pending = PendingRequest::Acknowledgement { write_count };
            self.send_request(node_index, Request::WaitUntilAcknowledged, pending);
        }
    }
}
