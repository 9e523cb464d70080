//! Protected branches through hubs (P6, I10 and I11).

mod admission;
mod disk_faults;
mod following;
mod forks;
mod gray_failures;
mod hub_faults;
mod leader_changes;
mod minority;
mod protection;
mod requests;
mod slow_links;
mod tips;
mod token_expiry;
mod unknown_branches;

use weir_format::{Id, Record};
use weir_protocol::{
    BranchRecord, BranchRequest, BranchResponse, LandingKind, LandingOutcome, LandingRequest,
};
use weir_store::HeadQuery;
use weir_sync::{Request, Response, SyncError, read_branch_record};

use crate::support::{Cluster, make_blob, make_manifest, seconds};

fn make_landing_request(source: Id) -> BranchRequest {
    BranchRequest::Land(LandingRequest {
        source,
        branch: "main".to_owned(),
        message: None,
        limits: Default::default(),
        requested_by: None,
        kind: LandingKind::Explicit,
    })
}

impl Cluster {
    /// Starts hubs that all show a root commit as the tip of `main`.
    pub(crate) fn start_with_root(hub_count: u8) -> (Self, Id) {
        let mut cluster = Self::start(hub_count);
        cluster.confirm_tip("hub-a").unwrap();
        cluster.run_for(seconds(0.5));
        let root = make_manifest("main", &[], None, &[]);
        cluster
            .push_to_hub("hub-a", std::slice::from_ref(&root))
            .unwrap();
        assert_eq!(cluster.land("hub-a", root.id), (root.id, false));
        cluster.run_for(seconds(0.5));
        (cluster, root.id)
    }

    /// Returns the leader as `hub` knows it, and the other hubs, voters first.
    fn find_roles(&mut self, hub: &str) -> (String, Vec<String>) {
        self.wait_until(|cluster| cluster.get_status(hub).consensus.unwrap().leader.is_some());
        let status = self.get_status(hub).consensus.unwrap();
        let leader = status.leader.unwrap();
        let mut others = [status.voters, status.learners].concat();
        others.retain(|other| *other != leader);
        (leader, others)
    }

    /// Returns the records of a commit on a new branch that adds a file of `length` bytes. The manifest is last.
    fn make_task(&mut self, parent: Id, length: usize) -> [Record; 2] {
        let number = self.network.allocate_number();
        let blob = make_blob(number, length);
        let manifest = make_manifest(
            &format!("task-{number}"),
            &[parent],
            Some(parent),
            &[blob.reference()],
        );
        [blob, manifest]
    }

    /// Pushes a small task, and lets it reach every connected hub.
    fn push_task(&mut self, hub: &str, parent: Id) -> Id {
        let records = self.make_task(parent, 100);
        self.push_to_hub(hub, &records).unwrap();
        self.run_for(seconds(0.01));
        records[1].id
    }

    fn begin_landing(&mut self, node: &str, source: Id) -> u64 {
        self.begin_request(node, Request::Branch(make_landing_request(source)))
    }

    /// Returns the `id` and `already_landed` of a successful landing.
    #[track_caller]
    fn finish_landing(&mut self, node: &str, request_id: u64) -> (Id, bool) {
        match self.wait_for_reply(node, request_id) {
            Ok(Response::Branch(BranchResponse::Landing(LandingOutcome::Landed {
                id,
                already_landed,
                ..
            }))) => (id, already_landed),
            result => panic!("the landing ended with {result:?}"),
        }
    }

    #[track_caller]
    fn land(&mut self, node: &str, source: Id) -> (Id, bool) {
        let request_id = self.begin_landing(node, source);
        self.finish_landing(node, request_id)
    }

    fn begin_confirmation(&mut self, node: &str) -> u64 {
        self.begin_request(node, Request::Branch(BranchRequest::ConfirmTips))
    }

    #[track_caller]
    fn finish_confirmation(
        &mut self,
        node: &str,
        request_id: u64,
    ) -> Result<Option<Id>, SyncError> {
        match self.wait_for_reply(node, request_id)? {
            Response::Branch(BranchResponse::ConfirmedTips(records)) => Ok(records[0].get_tip()),
            response => panic!("the confirmation ended with {response:?}"),
        }
    }

    #[track_caller]
    fn confirm_tip(&mut self, node: &str) -> Result<Option<Id>, SyncError> {
        let request_id = self.begin_confirmation(node);
        self.finish_confirmation(node, request_id)
    }

    fn get_shown_record(&self, node: &str) -> Option<BranchRecord> {
        read_branch_record(&self.get_store(node), "main").unwrap()
    }

    fn get_shown_tip(&self, node: &str) -> Option<Id> {
        self.get_shown_record(node)?.get_tip()
    }

    fn list_open_heads(&self, node: &str) -> Vec<Id> {
        let query = HeadQuery {
            open_only: true,
            ..HeadQuery::default()
        };
        self.get_store(node)
            .list_heads(query, usize::MAX)
            .unwrap()
            .iter()
            .map(|head| head.id)
            .collect()
    }

    fn list_parents(&self, node: &str, id: Id) -> Vec<Id> {
        self.get_store(node)
            .get_manifest_info(id)
            .unwrap()
            .unwrap()
            .parents
    }

    fn isolate(&mut self, hub: &str, others: &[String]) {
        self.partition(hub, &Vec::from_iter(others.iter().map(String::as_str)));
    }
}
