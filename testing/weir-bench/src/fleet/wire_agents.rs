//! The fleet's tasks from wire clients, which need no leaf and no working tree, and so can run at any rate.
//!
//! A task that lands has five commits and its landing. Each other push begins a task that is then abandoned.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout_at};
use weir_format::{Id, Record};
use weir_history::Change;
use weir_protocol::LandingOutcome;

use super::checker::Model;
use super::record::{Recorder, Schedule};
use super::task::{Task, TaskPlan, generate_branch_name};
use crate::connection::Connection;
use crate::landing_throughput::task::{commit, to_artifact};
use crate::workload::make_random;
use crate::workload::tasks::{TaskTree, list_changes};

const LANDED_COMMIT_COUNT: usize = 5;
/// The wire clients land no greater share of their pushes.
const MAX_LANDING_SHARE: f64 = 0.1;
/// From a task's fork to its first push, and from each push to the next.
const PUSH_INTERVAL: Duration = Duration::from_millis(50);
/// The first large landing comes after this part of their period: 90 s at 500 landings a minute, so that a short run
/// has one.
const LARGE_LANDING_PHASE: f64 = 0.375;
/// A large task that conflicts is replaced, up to this many attempts in all.
const LARGE_LANDING_ATTEMPT_COUNT: usize = 5;
/// A request without an answer for this long fails a run that has no deadline.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct WireAgents {
    pub(super) tree: &'static TaskTree,
    pub(super) model: RwLock<Model<'static>>,
    pub(super) recorder: Recorder,
    pub(super) max_task_file_count: usize,
    pub(super) large_landing_share: f64,
    /// The sources and landings that have been acknowledged since the model last advanced.
    pub(super) new_landings: Mutex<Vec<[Id; 2]>>,
}

/// A task that has not been pushed yet.
pub(super) struct GeneratedTask {
    pub(super) task: Task,
    pub(super) source: Id,
    /// The records of each commit.
    pub(super) commits: Vec<Vec<Record>>,
}

impl WireAgents {
    /// Starts tasks in an open loop for `duration_seconds`, and returns once all have ended.
    pub(super) async fn run_tasks(
        self: Arc<Self>,
        connections: Vec<Connection>,
        pushes_per_second: f64,
        landing_share: f64,
        duration_seconds: f64,
        schedule: Schedule,
        seed: u64,
    ) -> Result<()> {
        let landing_share = landing_share.min(MAX_LANDING_SHARE);
        let tasks_per_push = 1.0 - landing_share * LANDED_COMMIT_COUNT as f64;
        let tasks_per_landing = (tasks_per_push / landing_share).round() as usize;
        let rate = pushes_per_second * tasks_per_push;
        let arrivals = (schedule.steps).generate_arrivals(
            &mut make_random(seed, u64::MAX),
            rate,
            duration_seconds,
        );
        let deadline = self.recorder.get_deadline(&schedule);
        let mut tasks = JoinSet::new();
        for (index, offset) in arrivals.into_iter().enumerate() {
            let time = self.recorder.start_time + offset;
            sleep_until(time.into()).await;
            let mut random = make_random(seed, index as u64);
            let connection = connections[random.random_range(0..connections.len())].clone();
            let agents = self.clone();
            let task = async move {
                let should_land = landing_share > 0.0 && index.is_multiple_of(tasks_per_landing);
                if should_land && agents.is_large_landing(index / tasks_per_landing) {
                    return agents.run_large_task(&connection, &mut random).await;
                }
                agents
                    .run_task(&connection, should_land, time, &mut random)
                    .await
            };
            let task = timeout_at(
                deadline.unwrap_or(Instant::now() + REQUEST_TIMEOUT).into(),
                task,
            );
            let agents = self.clone();
            tasks.spawn(async move {
                match task.await {
                    Err(_) if deadline.is_some() => {
                        let error = anyhow!("it had not ended after --drain-seconds");
                        agents.record_request::<()>("wire.acknowledged_ms", time, Err(error));
                        Ok(())
                    }
                    result => result.context("a task did not end")?,
                }
            });
            while let Some(result) = tasks.try_join_next() {
                result??;
            }
        }
        while let Some(result) = tasks.join_next().await {
            result??;
        }
        Ok(())
    }

    fn is_large_landing(&self, landing_index: usize) -> bool {
        let count_large_landings =
            |index: usize| (index as f64 * self.large_landing_share - LARGE_LANDING_PHASE).floor();
        count_large_landings(landing_index + 1) > count_large_landings(landing_index)
    }

    async fn run_large_task(&self, connection: &Connection, random: &mut impl Rng) -> Result<()> {
        for _ in 0..LARGE_LANDING_ATTEMPT_COUNT {
            let plan = TaskPlan::generate_large(self.tree, random);
            let generated = tokio::task::block_in_place(|| self.build_commits(plan, 1, random))?;
            let file_count = generated.task.list_keys().len();
            let time = Instant::now();
            let land = async {
                connection.push(&generated.commits[0]).await?;
                self.land_task(connection, generated.task, generated.source)
                    .await
            };
            let result = land.await;
            let has_landed = matches!(result, Ok(true));
            self.record_request("wire.large_landing_ms", time, result);
            if has_landed {
                self.recorder
                    .add_sample("large_landing_file_count", time, file_count as f64);
                break;
            }
        }
        Ok(())
    }

    /// A request that fails is recorded, and ends its task.
    async fn run_task(
        &self,
        connection: &Connection,
        should_land: bool,
        mut time: Instant,
        random: &mut impl Rng,
    ) -> Result<()> {
        let commit_count = if should_land { LANDED_COMMIT_COUNT } else { 1 };
        let GeneratedTask {
            task,
            source,
            commits,
        } = self.generate_task(commit_count, random)?;
        for records in commits {
            time += PUSH_INTERVAL;
            sleep_until(time.into()).await;
            if !self.record_request(
                "wire.acknowledged_ms",
                time,
                connection.push(&records).await,
            ) {
                return Ok(());
            }
        }
        if should_land {
            time += PUSH_INTERVAL;
            sleep_until(time.into()).await;
            let result = self.land_task(connection, task, source).await;
            self.record_request("wire.landed_ms", time, result);
        }
        Ok(())
    }

    /// Returns whether the request that was scheduled at `time` has succeeded.
    fn record_request<T>(&self, name: &str, time: Instant, result: Result<T>) -> bool {
        self.recorder.add_latency(name, time, &result);
        if let Err(error) = &result {
            self.recorder.add_failure(name, error);
        }
        result.is_ok()
    }

    /// Lands the pushed `source`, and records the outcome for the checker. Returns false if it conflicts.
    pub(super) async fn land_task(
        &self,
        connection: &Connection,
        task: Task,
        source: Id,
    ) -> Result<bool> {
        match connection.land(source).await? {
            LandingOutcome::Landed { id, .. } => {
                self.new_landings.lock().push([source, id]);
                self.recorder.add_landing(source, id);
                Ok(true)
            }
            LandingOutcome::Conflicted { record, .. } => {
                let tip = record.get_tip().context("a conflict names no tip")?;
                self.recorder.lock().conflicts.push((task, tip));
                Ok(false)
            }
            outcome => bail!("{source} got {outcome:?}"),
        }
    }

    /// Forks a task of `commit_count` commits from the model's tip.
    pub(super) fn generate_task(
        &self,
        commit_count: usize,
        random: &mut impl Rng,
    ) -> Result<GeneratedTask> {
        let plan = TaskPlan::generate(self.tree, self.max_task_file_count, random);
        self.build_commits(plan, commit_count, random)
    }

    fn build_commits(
        &self,
        plan: TaskPlan,
        commit_count: usize,
        random: &mut impl Rng,
    ) -> Result<GeneratedTask> {
        let model = self.model.read();
        let mut tree = model.tree.clone();
        let (mut task, base_files) = plan.build_task(
            tree.id().context("main has no tip")?,
            generate_branch_name(random),
            |key| Ok(model.files.get(&key).cloned()),
            random,
        )?;
        drop(model);

        let mut files = base_files.clone();
        let mut commits = Vec::new();
        for _ in 0..commit_count {
            let chosen_index = random.random_range(0..task.edits.len());
            for (index, edit) in task.edits.iter_mut().enumerate() {
                if index == chosen_index || random.random_bool(0.5) {
                    edit.seed = random.random();
                }
            }
            let results = task.apply(self.tree, &base_files);
            let changes = list_changes(&files, &results);
            let mut records = Vec::new();
            for (key, result) in results {
                let old_file = files.remove(&key);
                let Some(file) = result else { continue };
                let artifact = to_artifact(&file);
                match old_file {
                    Some(old) if old.id == file.id => {}
                    Some(old) => records.push(Record::from_artifact_with_base(
                        &artifact,
                        old.id,
                        &old.content,
                    )),
                    None => records.push(Record::from_artifact(&artifact)),
                }
                files.insert(key, file);
            }
            let entries = changes.iter().map(Change::to_entry);
            tree = commit(
                &tree,
                &task.branch,
                serde_json::to_string(&task)?,
                entries,
                &mut records,
            )?;
            commits.push(records);
        }
        let source = tree.id().context("the task has no commit")?;
        Ok(GeneratedTask {
            task,
            source,
            commits,
        })
    }
}
