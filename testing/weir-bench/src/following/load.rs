//! The fleet's tasks, from wire clients.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rand::Rng;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};
use weir_format::Kind;
use weir_protocol::LandingOutcome;

use super::Arguments;
use super::followers::Followers;
use crate::connection::Connection;
use crate::landing_throughput::model::Model;
use crate::landing_throughput::task::{Task, TaskGenerator};
use crate::workload::{generate_arrivals, make_random};

// With these, a minute has the fleet workload's 500 landings, 4,500 handoffs and about as many pulls.
const LANDINGS_PER_SECOND: f64 = 500.0 / 60.0;
const TASKS_PER_LANDING: f64 = 4.5;
pub(super) const COMMITS_PER_TASK: usize = 2;
/// The mean time from one push of a task to its next.
const MEAN_PUSH_INTERVAL_SECONDS: f64 = 20.0;

pub(super) struct Load {
    pub(super) arguments: Arguments,
    pub(super) generator: TaskGenerator,
    pub(super) model: Arc<RwLock<Model>>,
    pub(super) connections: Vec<Connection>,
    pub(super) followers: Arc<Followers>,
    /// The landings since the last report.
    pub(super) landing_count: Arc<AtomicU64>,
    pub(super) answers: mpsc::Sender<(Task, LandingOutcome)>,
}

impl Load {
    pub(super) async fn run_tasks(self: Arc<Self>) -> Result<()> {
        let arguments = &self.arguments;
        let tasks_per_landing = if arguments.only_landings {
            1.0
        } else {
            TASKS_PER_LANDING
        };
        let rate = LANDINGS_PER_SECOND * tasks_per_landing * arguments.speed;
        let seconds = f64::from(arguments.periods) * arguments.period_seconds / arguments.speed;
        let mut random = make_random(arguments.seed, u64::MAX);
        let start_time = Instant::now();
        let end_time = start_time + Duration::from_secs_f64(seconds);
        let mut tasks = JoinSet::new();
        for (index, offset) in (0..).zip(generate_arrivals(&mut random, rate, seconds)) {
            sleep_until(start_time + offset).await;
            let should_land = random.random_bool(1.0 / tasks_per_landing);
            tasks.spawn(self.clone().run_task(index, should_land, end_time));
            while let Some(result) = tasks.try_join_next() {
                result??;
            }
        }
        tasks.join_all().await.into_iter().collect()
    }

    /// The task is abandoned at `end_time`.
    async fn run_task(
        self: Arc<Self>,
        index: u64,
        should_land: bool,
        end_time: Instant,
    ) -> Result<()> {
        let mut random = make_random(self.arguments.seed, index);
        let connection = &self.connections[index as usize % self.connections.len()];
        if let Some(follower_index) = self.choose_follower(&mut random) {
            let followers = self.followers.clone();
            spawn_blocking(move || followers.begin_task(follower_index)).await??;
        } else {
            connection.confirm_tips().await?;
        }
        let (load, mut task_random) = (self.clone(), make_random(random.random(), 0));
        let (task, records) =
            spawn_blocking(move || load.generator.create_task(&mut task_random, &load.model))
                .await??;
        for commit in records.split_inclusive(|record| record.kind == Kind::Manifest) {
            connection.push(commit).await?;
            if let Some(follower_index) = self.choose_follower(&mut random) {
                let (followers, id) = (self.followers.clone(), commit[commit.len() - 1].id);
                spawn_blocking(move || followers.receive_handoff(follower_index, id)).await??;
            }
            let seconds = MEAN_PUSH_INTERVAL_SECONDS * random.sample::<f64, _>(rand_distr::Exp1);
            let push_time =
                Instant::now() + Duration::from_secs_f64(seconds / self.arguments.speed);
            if push_time > end_time {
                return Ok(());
            }
            sleep_until(push_time).await;
        }
        if should_land {
            let outcome = connection.land(task.source).await?;
            let has_landed = matches!(outcome, LandingOutcome::Landed { .. });
            self.landing_count
                .fetch_add(has_landed.into(), Ordering::Relaxed);
            ensure!(
                self.answers.send((task, outcome)).is_ok(),
                "the checker has failed"
            );
        }
        Ok(())
    }

    /// Draws an agent, and returns its index if it is a follower.
    fn choose_follower(&self, random: &mut impl Rng) -> Option<usize> {
        let index = random.random_range(0..self.arguments.agents);
        (index < self.arguments.followers).then_some(index)
    }
}
