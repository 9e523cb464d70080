//! Tasks: each commits on a protected branch's tip, pushes, lands, resolves its conflicts, and then confirms the tips.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_format::{Id, ManifestHeader, Reference};
use weir_protocol::{
    BranchRequest, BranchResponse, ErrorCode, LandingKind, LandingOutcome, LandingRequest,
};
use weir_store::Store;
use weir_sync::{Input, Request, Response, SyncError, Time};

use super::commit::{add_manifest, encode_record};
use super::task_files::{
    SHARED_PATH, SLOT_COUNT, TASK_DIRECTORY, add_text, format_slots, read_slots,
};
use super::{Agents, Push, WorkloadEvent, require_retryable, schedule_client_timeout};
use crate::checkers::{Checkers, KnownTips, check_announced, check_confirmed_tips_are_shown};
use crate::cluster::{Cluster, Observation};
use crate::model::Model;
use crate::node::{Node, NodeIndex};
use crate::report::CheckResult;
use crate::scenario::choose;
use crate::scheduler::Event;

/// The index of a task in the order of creation.
pub(crate) type TaskIndex = usize;

/// The conflicts after which an agent abandons its task.
const MAX_CONFLICT_COUNT: usize = 3;

/// The request that a task sends next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// On a leaf: waits for this parent of the source.
    AwaitParent(Id),
    /// Writes the source to a leaf, or pushes it to a hub.
    Store,
    /// On a leaf: waits until two hubs have the source.
    AwaitAcknowledgement,
    Land,
    ConfirmTips,
    Done,
}

/// Where a task sends its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Node(NodeIndex),
    /// Each request goes to a random hub, and often times out early.
    AnyHub,
}

#[derive(Clone, Debug)]
pub(crate) struct Task {
    pub source: Id,
    /// An earlier commit of the task, which is stored with `source`.
    stacked_parent: Option<Id>,
    /// For a cancellation, `source` is the closing manifest.
    kind: LandingKind,
    pub target_branch: &'static str,
    pub route: Route,
    pub step: Step,
    /// The task is done once this step has succeeded.
    pub last_step: Step,
    conflict_count: usize,
    /// When the source was last sent.
    store_time: Time,
    /// The last answer to a landing.
    pub outcome: Option<LandingOutcome>,
}

impl Task {
    /// Describes the `steps` of landing `source` on `main`, from the first to the last.
    pub(crate) fn new(source: Id, route: Route, [step, last_step]: [Step; 2]) -> Self {
        Self {
            source,
            stacked_parent: None,
            kind: LandingKind::Explicit,
            target_branch: "main",
            route,
            step,
            last_step,
            conflict_count: 0,
            store_time: Time::ZERO,
            outcome: None,
        }
    }
}

struct PendingRequest {
    task_index: TaskIndex,
    known_tips: KnownTips,
}

#[derive(Default)]
pub(crate) struct Tasks {
    tasks: Vec<Task>,
    /// By node and request id.
    requests: BTreeMap<(NodeIndex, u64), PendingRequest>,
}

/// Commits a new file, and a new value of the shared file's `slot`, on the first of `parents`. The commit also has the
/// task files of the other parents.
pub(crate) fn make_task_commit(
    model: &mut Model,
    parents: Vec<Id>,
    branch: &str,
    slot: Option<usize>,
) -> Id {
    let number = model.list_artifacts().len();
    let baseline = parents.first().copied();
    let mut tree = baseline
        .map(|id| model.get_tree(id).clone())
        .unwrap_or_default();
    for &parent in &parents {
        let files = model.get_tree(parent).clone().into_iter();
        tree.extend(files.filter(|(path, _)| path.starts_with(TASK_DIRECTORY)));
    }
    tree.insert(
        format!("{TASK_DIRECTORY}{number}"),
        add_text(model, format!("# task {number}\n")),
    );
    let slots = baseline.and_then(|id| read_slots(model, id));
    if slot.is_some() || slots.is_none() {
        let mut slots = slots.unwrap_or_default();
        if let Some(index) = slot {
            slots[index] = number as u64 + 1;
        }
        tree.insert(
            SHARED_PATH.to_owned(),
            add_text(model, format_slots(&slots)),
        );
    }
    let header = ManifestHeader {
        parents,
        baseline,
        branch: branch.to_owned(),
        author: format!("agent-{number}"),
        time_microseconds: 500_000 + number as i64,
        ..Default::default()
    };
    add_manifest(model, header, tree).id
}

/// Returns the manifest with which a client closes `fork`.
fn make_closing_commit(model: &mut Model, fork: Id) -> Id {
    let header = ManifestHeader {
        parents: vec![fork],
        baseline: Some(fork),
        closed: true,
        ..model.get_manifest(fork).header().clone()
    };
    let tree = model.get_tree(fork).clone();
    add_manifest(model, header, tree).id
}

/// Returns, for each commit that `task` stores, the content that it lists and then its manifest.
fn list_source_artifacts(model: &Model, task: &Task) -> Vec<Reference> {
    let ids = task.stacked_parent.into_iter().chain([task.source]);
    ids.flat_map(|id| {
        let manifest = Reference::manifest(id);
        let references = model.get_artifact(manifest).references();
        references
            .filter(move |reference| reference.kind != manifest.kind)
            .chain([manifest])
    })
    .collect()
}

fn schedule_step(cluster: &mut Cluster, task_index: TaskIndex, max_delay: Duration) {
    let event = Event::Workload(WorkloadEvent::AdvanceTask(task_index));
    cluster.scheduler.schedule_within(max_delay, event);
}

impl Tasks {
    /// Returns a task that is not done.
    pub(crate) fn find_unfinished(&self) -> Option<&Task> {
        self.tasks.iter().find(|task| task.step != Step::Done)
    }

    pub(crate) fn get_task(&self, task_index: TaskIndex) -> &Task {
        &self.tasks[task_index]
    }

    pub(crate) fn add_task(&mut self, cluster: &mut Cluster, task: Task) -> TaskIndex {
        self.tasks.push(task);
        schedule_step(cluster, self.tasks.len() - 1, Duration::ZERO);
        self.tasks.len() - 1
    }

    /// Starts a task on a random node, mostly from the tip that the node shows.
    pub(super) fn start_random_task(&mut self, cluster: &mut Cluster, checkers: &Checkers) {
        let nodes = cluster.select_nodes(|_| true);
        let (model, random) = (&mut cluster.model, &mut cluster.scheduler.random);
        let node_index = choose(random, &nodes);
        let target_branch = if random.random_ratio(1, 8) {
            "topic-a"
        } else {
            "main"
        };
        let acknowledged = checkers.durability.visible.iter().copied();
        let untipped_parent = acknowledged
            .filter(|&id| model.get_manifest(id).header().branch == target_branch)
            .choose(random);
        let mut parent = checkers
            .tips
            .get_shown_tip(node_index, target_branch)
            .or(checkers.branches.get_known_tips().get_tip(target_branch))
            .or(untipped_parent);
        let mut branch = format!("task-{}", self.tasks.len());
        let is_landed = |task: &&Task| {
            task.kind == LandingKind::Explicit
                && matches!(task.outcome, Some(LandingOutcome::Landed { .. }))
        };
        if parent.is_none() || random.random_ratio(1, 5) {
            target_branch.clone_into(&mut branch);
        } else if random.random_ratio(1, 8)
            && let Some(task) = self.tasks.iter().filter(is_landed).choose(random)
        {
            // Work continues on a branch that has landed.
            parent = Some(task.source);
            branch.clone_from(&model.get_manifest(task.source).header().branch);
        }
        let slot = random
            .random_bool(0.7)
            .then(|| random.random_range(0..SLOT_COUNT));
        // The earlier commit is a part of a stack, or makes the task a push of several commits.
        let stacked_parent = parent.filter(|_| random.random_ratio(1, 5)).map(|parent| {
            let part_branch = format!("part-{}", self.tasks.len());
            let parent_branch = choose(random, &[&branch, &part_branch]);
            make_task_commit(model, vec![parent], parent_branch, None)
        });
        let parents = Vec::from_iter(stacked_parent.or(parent));
        let source = make_task_commit(model, parents, &branch, slot);
        let (route, step) = if cluster.nodes[node_index].is_hub() {
            (Route::AnyHub, Step::Store)
        } else {
            (
                Route::Node(node_index),
                parent.map_or(Step::Store, Step::AwaitParent),
            )
        };
        self.add_task(
            cluster,
            Task {
                stacked_parent,
                target_branch,
                ..Task::new(source, route, [step, Step::ConfirmTips])
            },
        );
    }

    /// Pushes a fork of `main` and requests its delayed landing, while another client closes and cancels it.
    pub(super) fn start_cancellation(&mut self, cluster: &mut Cluster, checkers: &mut Checkers) {
        let Some(tip) = checkers.branches.get_known_tips().get_tip("main") else {
            return;
        };
        let fork = make_task_commit(&mut cluster.model, vec![tip], "main", None);
        let closing_id = make_closing_commit(&mut cluster.model, fork);
        checkers.branches.cancellations.add_fork(fork);
        for (source, stacked_parent, kind, max_delay_milliseconds) in [
            (fork, None, LandingKind::Delayed, 20),
            (closing_id, Some(fork), LandingKind::Cancellation, 1000),
        ] {
            self.tasks.push(Task {
                stacked_parent,
                kind,
                ..Task::new(source, Route::AnyHub, [Step::Store, Step::Land])
            });
            let max_delay = Duration::from_millis(max_delay_milliseconds);
            schedule_step(cluster, self.tasks.len() - 1, max_delay);
        }
    }

    /// Sends the request of a task's step.
    pub(super) fn advance_task(
        &mut self,
        cluster: &mut Cluster,
        checkers: &Checkers,
        task_index: TaskIndex,
    ) {
        let task = &mut self.tasks[task_index];
        if task.step == Step::Store {
            task.store_time = cluster.scheduler.now;
        }
        let node_index = match task.route {
            Route::Node(node_index) => node_index,
            Route::AnyHub => {
                let hubs = cluster.select_nodes(Node::is_hub);
                choose(&mut cluster.scheduler.random, &hubs)
            }
        };
        let store = cluster.nodes[node_index].get_store();
        let Some(request) =
            store.and_then(|store| build_request(cluster, node_index, &store, task))
        else {
            return self.retry_step(cluster, node_index, task_index);
        };
        let request_id = cluster.send_request(
            node_index,
            request,
            &(task.step, task.source, task.target_branch),
        );
        if task.route == Route::AnyHub {
            schedule_client_timeout(cluster, node_index, request_id);
        }
        let pending = PendingRequest {
            task_index,
            known_tips: checkers.branches.get_known_tips(),
        };
        self.requests.insert((node_index, request_id), pending);
    }

    /// A task whose leaf fails before the source is acknowledged goes on through the hubs, since the leaf may lose it.
    fn retry_step(&mut self, cluster: &mut Cluster, node_index: NodeIndex, task_index: TaskIndex) {
        let task = &mut self.tasks[task_index];
        if !cluster.nodes[node_index].is_hub()
            && !matches!(task.step, Step::Land | Step::ConfirmTips)
        {
            task.route = Route::AnyHub;
            task.step = Step::Store;
        }
        schedule_step(cluster, task_index, Duration::from_millis(400));
    }

    pub(super) fn handle_timeout(
        &mut self,
        cluster: &mut Cluster,
        node_index: NodeIndex,
        request_id: u64,
    ) {
        if let Some(pending) = self.requests.remove(&(node_index, request_id)) {
            cluster.queue_input(node_index, Input::CancelRequest { request_id });
            self.retry_step(cluster, node_index, pending.task_index);
        }
    }

    pub(super) fn handle_observation(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        agents: &Agents,
        node_index: NodeIndex,
        observation: &Observation,
    ) -> CheckResult {
        match observation {
            Observation::Stopped => {
                let requests: Vec<_> = self
                    .requests
                    .extract_if(.., |key, _| key.0 == node_index)
                    .collect();
                for (_, pending) in requests {
                    self.retry_step(cluster, node_index, pending.task_index);
                }
            }
            Observation::Reply { request_id, result } => {
                if let Some(pending) = self.requests.remove(&(node_index, *request_id)) {
                    if let Ok(Response::Branch(BranchResponse::ConfirmedTips(records))) = result {
                        checkers.branches.check_confirmation(
                            cluster,
                            &pending.known_tips,
                            records,
                        )?;
                        let first_scope = agents
                            .list_scopes(&cluster.nodes[node_index])
                            .into_iter()
                            .next();
                        check_confirmed_tips_are_shown(
                            &cluster.nodes[node_index],
                            first_scope.as_ref(),
                            records,
                        )?;
                    }
                    self.handle_reply(cluster, checkers, node_index, &pending, result)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_reply(
        &mut self,
        cluster: &mut Cluster,
        checkers: &mut Checkers,
        node_index: NodeIndex,
        pending: &PendingRequest,
        result: &Result<Response, SyncError>,
    ) -> CheckResult {
        let task = &mut self.tasks[pending.task_index];
        let is_on_hub = cluster.nodes[node_index].is_hub();
        let next_step = match (task.step, result) {
            (Step::AwaitParent(parent), Ok(_)) => {
                check_announced(cluster, node_index, &[parent])?;
                Step::Store
            }
            (Step::Store, Ok(_)) if !is_on_hub => Step::AwaitAcknowledgement,
            (Step::Store | Step::AwaitAcknowledgement, Ok(Response::Acknowledged { .. })) => {
                let push = Push {
                    references: list_source_artifacts(&cluster.model, task),
                    require_visible: true,
                    start_time: task.store_time,
                };
                checkers
                    .durability
                    .check_acknowledged_durability(cluster, &push, None)?;
                Step::Land
            }
            (Step::Land, Ok(Response::Branch(BranchResponse::Landing(outcome)))) => {
                let is_cancellation = task.kind == LandingKind::Cancellation;
                let source = task.stacked_parent.filter(|_| is_cancellation);
                let source = source.unwrap_or(task.source);
                checkers.branches.check_outcome(
                    cluster,
                    &pending.known_tips,
                    source,
                    task.target_branch,
                    outcome,
                )?;
                if is_cancellation {
                    let cancellations = &mut checkers.branches.cancellations;
                    cancellations.add_answer(cluster, source, outcome)?;
                }
                task.outcome = Some(outcome.clone());
                handle_outcome(cluster, task, outcome)
            }
            // The hub does not know of the finalization yet.
            (Step::Land, Err(error))
                if task.kind == LandingKind::Cancellation
                    && error.code == ErrorCode::UnsupportedVersion =>
            {
                self.retry_step(cluster, node_index, pending.task_index);
                return Ok(());
            }
            (Step::ConfirmTips, Ok(Response::Branch(BranchResponse::ConfirmedTips(_)))) => {
                Step::Done
            }
            _ => {
                require_retryable(&cluster.nodes[node_index], task, result)?;
                self.retry_step(cluster, node_index, pending.task_index);
                return Ok(());
            }
        };
        if task.step == task.last_step {
            task.step = Step::Done;
            return Ok(());
        }
        task.step = next_step;
        if next_step == Step::Land
            && task.last_step == Step::ConfirmTips
            && cluster.scheduler.random.random_ratio(1, 4)
        {
            // A second client requests the same landing.
            let duplicate = Task {
                route: Route::AnyHub,
                last_step: Step::Land,
                ..task.clone()
            };
            self.add_task(cluster, duplicate);
        }
        self.advance_task(cluster, checkers, pending.task_index);
        Ok(())
    }
}

/// Returns `None` if the node's disk fails while the records are verified.
fn build_request(
    cluster: &Cluster,
    node_index: NodeIndex,
    store: &Store,
    task: &Task,
) -> Option<Request> {
    Some(match task.step {
        Step::AwaitParent(id) => Request::WaitUntilVisible { id },
        Step::Store => {
            let references = list_source_artifacts(&cluster.model, task).into_iter();
            let records: Vec<_> = references
                .map(|reference| encode_record(&cluster.model, reference, None))
                .collect();
            let records = store.verify_records(&records).ok()?;
            if cluster.nodes[node_index].is_hub() {
                Request::Push {
                    records,
                    require_visible: true,
                    sender: "agents".to_owned(),
                }
            } else {
                Request::Write { records }
            }
        }
        Step::AwaitAcknowledgement => Request::WaitUntilManifestAcknowledged { id: task.source },
        Step::Land => Request::Branch(BranchRequest::Land(LandingRequest {
            source: task.source,
            branch: task.target_branch.to_owned(),
            message: None,
            limits: Default::default(),
            requested_by: None,
            kind: task.kind,
        })),
        Step::ConfirmTips => Request::Branch(BranchRequest::ConfirmTips),
        Step::Done => unreachable!("a finished task sends nothing"),
    })
}

/// Resolves a conflict with a merge of the tip, or moves the task to any node for its confirmation. Returns the next step.
fn handle_outcome(cluster: &mut Cluster, task: &mut Task, outcome: &LandingOutcome) -> Step {
    if let Some((tip, _)) = outcome.find_conflicts()
        && task.last_step != Step::Land
        && task.conflict_count < MAX_CONFLICT_COUNT
    {
        let branch = cluster
            .model
            .get_manifest(task.source)
            .header()
            .branch
            .clone();
        let slot = cluster.scheduler.random.random_range(0..SLOT_COUNT);
        task.source = make_task_commit(
            &mut cluster.model,
            vec![tip, task.source],
            &branch,
            Some(slot),
        );
        task.stacked_parent = None;
        task.conflict_count += 1;
        return if task.route == Route::AnyHub {
            Step::Store
        } else {
            Step::AwaitParent(tip)
        };
    }
    let nodes = cluster.select_nodes(|_| true);
    let node_index = choose(&mut cluster.scheduler.random, &nodes);
    task.route = if cluster.nodes[node_index].is_hub() {
        Route::AnyHub
    } else {
        Route::Node(node_index)
    };
    Step::ConfirmTips
}
