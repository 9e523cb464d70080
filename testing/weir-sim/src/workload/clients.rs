//! API clients: they push the parts of a check-in in any order, to any hub, and sometimes never.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use weir_format::{ManifestHeader, Reference};
use weir_sync::Request;

use super::agents::BRANCHES;
use super::commit::{encode_record, make_commit};
use super::{PendingRequest, Push, WorkloadEvent};
use crate::report::{CheckResult, require};
use crate::scenario::choose;
use crate::scheduler::Event;
use crate::simulation::Simulation;

impl Simulation<'_> {
    /// The parent and the baseline are any manifests, even ones that no hub has or ever will.
    pub(super) fn run_client_commit(&mut self) {
        let random = &mut self.scheduler.random;
        let [parent, other] = [(); 2].map(|()| self.model.list_manifests().choose(random));
        let header = ManifestHeader {
            parents: parent.into_iter().collect(),
            baseline: choose(random, &[parent, other, None]),
            branch: choose(random, &BRANCHES).to_owned(),
            author: "client".to_owned(),
            ..Default::default()
        };
        let commit = make_commit(&mut self.model, random, header);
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
            let delay = self
                .scheduler
                .draw_delay(self.scenario.duration.saturating_sub(self.scheduler.now));
            // Two clients often push the same artifacts at nearly the same time.
            for _ in 0..choose(&mut self.scheduler.random, &[1, 1, 2]) {
                let jitter = self.scheduler.draw_delay(Duration::from_millis(50));
                self.schedule_client_push(references.clone(), delay + jitter);
            }
        }
    }

    pub fn schedule_client_push(&mut self, references: Vec<Reference>, delay: Duration) {
        self.workload.pending_push_count += 1;
        let push = Push {
            references,
            require_visible: false,
            start_time: self.scheduler.now,
        };
        self.scheduler
            .schedule(delay, Event::Workload(WorkloadEvent::ClientPush(push)));
    }

    pub(super) fn send_client_push(&mut self, mut push: Push) -> CheckResult {
        let hubs = self.select_nodes(|node| node.is_hub());
        let &node_index = hubs
            .choose(&mut self.scheduler.random)
            .expect("a hub remains");
        let node = &self.nodes[node_index];
        let Some(store) = node.get_store().filter(|_| node.is_responsive()) else {
            self.abandon_request(PendingRequest::ClientPush(push));
            return Ok(());
        };
        let records: Vec<_> = push
            .references
            .iter()
            .map(|&part| encode_record(&self.model, part, None))
            .collect();
        let verified = store.verify_records(&records);
        let is_accepted = verified.is_ok() || node.disk_faults.is_unreliable;
        require!(
            is_accepted,
            Fault,
            "{} refused valid records: {verified:?}",
            node.name
        );
        let Ok(records) = verified else {
            self.abandon_request(PendingRequest::ClientPush(push));
            return Ok(());
        };
        push.start_time = self.scheduler.now;
        let request = Request::Push {
            records,
            require_visible: false,
            sender: "agents".to_owned(),
        };
        let request_id = self.send_request(node_index, request, PendingRequest::ClientPush(push));
        let timeout = WorkloadEvent::ClientTimeout {
            node_index,
            request_id,
        };
        self.scheduler
            .schedule_within(Duration::from_secs(2), Event::Workload(timeout));
        Ok(())
    }
}
