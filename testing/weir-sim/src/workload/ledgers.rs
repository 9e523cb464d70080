//! Clients that create tags, and clients that set a check on one commit and land it under a policy.
//!
//! A client sends one request at a time, to random nodes until it is answered. No two have the same commit, so each
//! knows the result that its check must have, although copies of its earlier requests may still be in transit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_format::Id;
use weir_protocol::{
    BranchRequest, BranchResponse, CheckState, LandingKind, LandingOutcome, LandingRequest, Policy,
    RefusalReason, Tag,
};
use weir_sync::{Input, Request, Response};

use super::{WorkloadEvent, require_retryable, schedule_client_timeout};
use crate::checkers::{Checkers, KnownTips};
use crate::cluster::{Cluster, Observation};
use crate::node::NodeIndex;
use crate::report::{CheckResult, require};
use crate::scenario::choose;
use crate::scheduler::Event;

const GATED_BRANCH: &str = "release";
const CHECK_NAME: &str = "unit";
/// The name of the token of every leaf. Only a request to a hub's own API can name another.
const ALLOWED_TOKEN: &str = "agents";
const TAG_NAME_COUNT: usize = 12;

#[derive(Debug, Default)]
struct Client {
    requests: VecDeque<BranchRequest>,
    /// The result that the client has last set.
    expected_state: Option<CheckState>,
}

#[derive(Default)]
pub(crate) struct LedgerClients {
    /// The first one protects [`GATED_BRANCH`].
    clients: Vec<Client>,
    checked_ids: BTreeSet<Id>,
    /// By node and request id: the client's index, and the tips that were known at the request.
    requests: BTreeMap<(NodeIndex, u64), (usize, KnownTips)>,
}

fn schedule_request(cluster: &mut Cluster, client_index: usize, max_delay_milliseconds: u64) {
    let event = Event::Workload(WorkloadEvent::AdvanceLedgerClient(client_index));
    cluster
        .scheduler
        .schedule_within(Duration::from_millis(max_delay_milliseconds), event);
}

fn is_token_allowed(request: &LandingRequest) -> bool {
    request.requested_by.as_deref() == Some(ALLOWED_TOKEN)
}

impl LedgerClients {
    pub(crate) fn check_finished(&self) -> CheckResult {
        let client = self
            .clients
            .iter()
            .find(|client| !client.requests.is_empty());
        require!(client.is_none(), Liveness, "{client:?} does not finish");
        Ok(())
    }

    pub(super) fn start_client(&mut self, cluster: &mut Cluster, checkers: &Checkers) {
        let (model, random) = (&cluster.model, &mut cluster.scheduler.random);
        let acknowledged = || checkers.durability.visible.iter().copied();
        let is_unchecked_task = |id: &Id| {
            model.get_manifest(*id).header().branch.starts_with("task-")
                && !self.checked_ids.contains(id)
        };
        let mut requests = VecDeque::new();
        if self.clients.is_empty() {
            let policy = Policy::new(vec![ALLOWED_TOKEN.into()], vec![CHECK_NAME.into()])
                .expect("the policy is valid");
            requests.push_back(BranchRequest::SetProtection {
                branch: GATED_BRANCH.to_owned(),
                policy: Some(policy),
            });
        } else if self.clients[0].requests.is_empty()
            && random.random()
            && let Some(source) = acknowledged().filter(is_unchecked_task).choose(random)
        {
            self.checked_ids.insert(source);
            for nonce in 0..8 {
                let state = choose(random, &[CheckState::Failed, CheckState::Passed]);
                let result = weir_protocol::CheckResult::new(CHECK_NAME.to_owned(), state, nonce)
                    .expect("the name is valid");
                requests.push_back(match random.random_range(0..5) {
                    0 | 1 => BranchRequest::SetCheck(source, result),
                    2 => BranchRequest::ListChecks(source),
                    _ => BranchRequest::Land(LandingRequest {
                        source,
                        branch: GATED_BRANCH.to_owned(),
                        message: None,
                        kind: LandingKind::Explicit,
                        limits: Default::default(),
                        requested_by: Some(
                            choose(random, &[ALLOWED_TOKEN, ALLOWED_TOKEN, "other"]).to_owned(),
                        ),
                    }),
                });
            }
        } else {
            let mut tags = Vec::new();
            for target in acknowledged().choose_multiple(random, 2) {
                let name = format!("v{}", random.random_range(0..TAG_NAME_COUNT));
                tags.push(Tag::new(name, target, Vec::new()).expect("the name is valid"));
            }
            requests.push_back(BranchRequest::CreateTags(tags));
        }
        schedule_request(cluster, self.clients.len(), 0);
        self.clients.push(Client {
            requests,
            ..Client::default()
        });
    }

    pub(super) fn send_request(
        &mut self,
        cluster: &mut Cluster,
        checkers: &Checkers,
        client_index: usize,
    ) {
        let Some(request) = self.clients[client_index].requests.front() else {
            return;
        };
        let needs_hub = match request {
            BranchRequest::SetProtection { .. } => true,
            BranchRequest::Land(request) => !is_token_allowed(request),
            _ => false,
        };
        let nodes = cluster.select_nodes(|node| node.is_hub() || !needs_hub);
        let node_index = choose(&mut cluster.scheduler.random, &nodes);
        if cluster.nodes[node_index].get_store().is_none() {
            return schedule_request(cluster, client_index, 400);
        }
        let request_id =
            cluster.send_request(node_index, Request::Branch(request.clone()), request);
        schedule_client_timeout(cluster, node_index, request_id);
        self.requests.insert(
            (node_index, request_id),
            (client_index, checkers.branches.get_known_tips()),
        );
    }

    pub(super) fn handle_timeout(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        request_id: u64,
    ) {
        if let Some((client_index, _)) = self.requests.remove(&(node_index, request_id)) {
            cluster.queue_input(node_index, Input::CancelRequest { request_id });
            schedule_request(cluster, client_index, 0);
        }
    }

    pub(super) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        if matches!(observation, Observation::Stopped) {
            for (_, (client_index, _)) in self.requests.extract_if(.., |key, _| key.0 == node_index)
            {
                schedule_request(cluster, client_index, 400);
            }
        }
        if let Observation::Reply { request_id, result } = observation
            && let Some((client_index, known_tips)) =
                self.requests.remove(&(node_index, *request_id))
        {
            let client = &mut self.clients[client_index];
            if let Ok(Response::Branch(response)) = result {
                client.check_response(cluster, checkers, node_index, &known_tips, response)?;
                schedule_request(cluster, client_index, 0);
            } else {
                require_retryable(&cluster.nodes[node_index], client, result)?;
                schedule_request(cluster, client_index, 400);
            }
        }
        Ok(())
    }
}

impl Client {
    /// Removes the first request, and checks its `response`.
    fn check_response(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        node_index: NodeIndex,
        known_tips: &KnownTips,
        response: &BranchResponse,
    ) -> CheckResult {
        let request = self.requests.pop_front().expect("a request is pending");
        if let BranchRequest::SetCheck(_, result) = &request {
            self.expected_state = Some(result.state);
        }
        match (&request, response) {
            (BranchRequest::SetProtection { .. }, BranchResponse::ConfirmedTips(records)) => {
                checkers
                    .branches
                    .check_confirmation(cluster, known_tips, records)?
            }
            (BranchRequest::CreateTags(tags), BranchResponse::Tags { outcomes, .. }) => {
                for (index, tag) in tags.iter().enumerate() {
                    checkers.tags.check_outcome(
                        &cluster.nodes[node_index],
                        tag,
                        outcomes[index],
                    )?;
                    cluster.statistics.count("tags requested");
                }
            }
            (
                BranchRequest::SetCheck(..) | BranchRequest::ListChecks(_),
                BranchResponse::Checks { results, .. },
            ) => {
                let states = results.iter().map(|result| result.state);
                require!(
                    states.eq(self.expected_state),
                    Ledger,
                    "{request:?} of {self:?} got {results:?}"
                );
                cluster.statistics.count("check results compared");
            }
            (BranchRequest::Land(request), BranchResponse::Landing(outcome)) => {
                if self.check_policy_decision(request, outcome)? {
                    checkers.branches.check_outcome(
                        cluster,
                        known_tips,
                        request.source,
                        GATED_BRANCH,
                        outcome,
                    )?;
                    cluster.statistics.count("landings: allowed by a policy");
                } else {
                    cluster.statistics.count("landings: refused by a policy");
                }
            }
            _ => panic!("{request:?} was answered with {response:?}"),
        }
        Ok(())
    }

    /// Returns whether the policy has allowed the landing.
    fn check_policy_decision(
        &self,
        request: &LandingRequest,
        outcome: &LandingOutcome,
    ) -> CheckResult<bool> {
        let expected = match (is_token_allowed(request), self.expected_state) {
            (false, _) | (_, Some(CheckState::Failed)) => Some(RefusalReason::Forbidden),
            (true, None | Some(CheckState::Pending)) => Some(RefusalReason::ChecksPending),
            (true, Some(CheckState::Passed)) => None,
        };
        let actual = match *outcome {
            LandingOutcome::Refused {
                reason: reason @ (RefusalReason::Forbidden | RefusalReason::ChecksPending),
                ..
            } => Some(reason),
            // The commit may also have landed as an ancestor of another client's.
            LandingOutcome::Landed {
                already_landed: true,
                ..
            } => return Ok(true),
            _ => None,
        };
        require!(
            actual == expected,
            Ledger,
            "{request:?} of {self:?} got {outcome:?}"
        );
        Ok(actual.is_none())
    }
}
