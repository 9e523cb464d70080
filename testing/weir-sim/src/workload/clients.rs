//! API clients: they push the parts of a check-in in any order, to any hub, and sometimes never.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_format::{ManifestHeader, Reference};
use weir_sync::{Input, Request, Response, SyncError};

use super::agents::BRANCHES;
use super::commit::{encode_record, make_commit};
use super::{Push, WorkloadEvent, require_retryable};
use crate::checkers::DurabilityChecker;
use crate::cluster::Cluster;
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};
use crate::scenario::choose;
use crate::scheduler::Event;

#[derive(Default)]
pub(crate) struct Clients {
    /// The pushes that wait for a reply, by hub and request id.
    requests: BTreeMap<(NodeIndex, u64), Push>,
    /// The pushes that have not been acknowledged. Clients retry until they are.
    pending_push_count: usize,
}

fn schedule_retry(cluster: &mut Cluster, push: Push) {
    let event = Event::Workload(WorkloadEvent::ClientPush(push));
    cluster
        .scheduler
        .schedule_within(Duration::from_millis(400), event);
}

impl Clients {
    /// Whether every push has been acknowledged.
    pub(crate) fn is_idle(&self) -> bool {
        self.pending_push_count == 0
    }

    pub(super) fn handle_reply(
        &mut self,
        cluster: &mut Cluster,
        durability: &mut DurabilityChecker,
        node_index: NodeIndex,
        request_id: u64,
        result: &Result<Response, SyncError>,
    ) -> CheckResult {
        let Some(push) = self.requests.remove(&(node_index, request_id)) else {
            return Ok(());
        };
        if let Ok(Response::Acknowledged { hubs }) = result {
            self.pending_push_count -= 1;
            return durability.check_acknowledged_durability(cluster, &push, Some(hubs));
        }
        require_retryable(&cluster.nodes[node_index], &push, result)?;
        schedule_retry(cluster, push);
        Ok(())
    }

    pub(super) fn handle_timeout(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        request_id: u64,
    ) {
        if let Some(push) = self.requests.remove(&(node_index, request_id)) {
            cluster.queue_input(node_index, Input::CancelRequest { request_id });
            schedule_retry(cluster, push);
        }
    }

    /// Retries the pushes that a stopped hub did not answer.
    pub(super) fn handle_stop(&mut self, cluster: &mut Cluster, node_index: NodeIndex) {
        for (_, push) in self.requests.extract_if(.., |key, _| key.0 == node_index) {
            schedule_retry(cluster, push);
        }
    }

    /// The parent and the baseline are any manifests, even ones that no hub has or ever will.
    pub(super) fn run_commit(&mut self, cluster: &mut Cluster) {
        let random = &mut cluster.scheduler.random;
        let [parent, other] = [(); 2].map(|()| cluster.model.list_manifests().choose(random));
        let header = ManifestHeader {
            parents: parent.into_iter().collect(),
            baseline: choose(random, &[parent, other, None]),
            branch: choose(random, &BRANCHES).to_owned(),
            author: "client".to_owned(),
            ..Default::default()
        };
        let commit = make_commit(&mut cluster.model, random, header);
        let mut parts = [vec![commit.manifest], Vec::new(), Vec::new()];
        let part_count = random.random_range(1..=parts.len());
        for (content, _) in commit.contents {
            if random.random_ratio(19, 20) {
                parts[random.random_range(0..part_count)].push(content);
            }
        }
        for references in parts
            .into_iter()
            .filter(|references| !references.is_empty())
        {
            let delay = cluster.scheduler.draw_delay(
                cluster
                    .scenario
                    .duration
                    .saturating_sub(cluster.scheduler.now),
            );
            // Two clients often push the same artifacts at nearly the same time.
            for _ in 0..choose(&mut cluster.scheduler.random, &[1, 1, 2]) {
                let jitter = cluster.scheduler.draw_delay(Duration::from_millis(50));
                self.schedule_push(cluster, references.clone(), delay + jitter);
            }
        }
    }

    pub(crate) fn schedule_push(
        &mut self,
        cluster: &mut Cluster,
        references: Vec<Reference>,
        delay: Duration,
    ) {
        self.pending_push_count += 1;
        let push = Push {
            references,
            require_visible: false,
            start_time: cluster.scheduler.now,
        };
        cluster
            .scheduler
            .schedule(delay, Event::Workload(WorkloadEvent::ClientPush(push)));
    }

    pub(super) fn send_push(&mut self, cluster: &mut Cluster, mut push: Push) -> CheckResult {
        let hubs = cluster.select_nodes(|node| node.is_hub());
        let &node_index = hubs
            .choose(&mut cluster.scheduler.random)
            .expect("a hub remains");
        let node = &cluster.nodes[node_index];
        let Some(store) = node.get_store().filter(|_| node.is_responsive()) else {
            schedule_retry(cluster, push);
            return Ok(());
        };
        let records: Vec<_> = push
            .references
            .iter()
            .map(|&part| encode_record(&cluster.model, part, None))
            .collect();
        let verified = store.verify_records(&records);
        let is_accepted = verified.is_ok() || node.disk_faults.may_fail_reads();
        require!(
            is_accepted,
            Fault,
            "{} refused valid records: {verified:?}",
            node.name
        );
        let Ok(records) = verified else {
            schedule_retry(cluster, push);
            return Ok(());
        };
        push.start_time = cluster.scheduler.now;
        let request = Request::Push {
            records,
            require_visible: false,
            sender: "agents".to_owned(),
        };
        let request_id = cluster.send_request(node_index, request, &push);
        self.requests.insert((node_index, request_id), push);
        let timeout = WorkloadEvent::ClientTimeout {
            node_index,
            request_id,
        };
        cluster
            .scheduler
            .schedule_within(Duration::from_secs(2), Event::Workload(timeout));
        Ok(())
    }
}
