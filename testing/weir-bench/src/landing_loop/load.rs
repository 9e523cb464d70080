//! The open loop: tasks start on schedule, each on the agent that has been idle longest.

use std::collections::VecDeque;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use rand::Rng;
use rand_distr::LogNormal;

use super::Arguments;
use super::agent::{Agent, Task};
use super::model::{Model, Region};
use super::report::Sample;
use crate::workload::{generate_arrivals, make_random};

pub(super) const MAX_GROUP_SIZE: usize = 3;
pub(super) const MAX_TASK_REGION_COUNT: usize = 100;
/// Tasks arrive in groups that change one region, so all but one of a group conflict. Of 950 groups, 30 have two tasks
/// and 10 have three: 1,000 tasks, of which 50 conflict.
const GROUPS_PER_TASK: f64 = 0.95;

fn draw_group_size(random: &mut impl Rng) -> usize {
    match random.random_range(0..95) {
        0 => MAX_GROUP_SIZE,
        1..4 => 2,
        _ => 1,
    }
}

/// Tasks that start together.
struct Group {
    scheduled_time: Instant,
    size: usize,
    region: Region,
    /// No task lands before all have committed.
    commit_barrier: Barrier,
}

pub(super) struct Load<'a> {
    arguments: &'a Arguments,
    model: &'a Mutex<Model>,
    idle_agents: Mutex<VecDeque<&'a Agent<'a>>>,
    agent_released: Condvar,
    samples: Mutex<Vec<Sample>>,
    violations: Mutex<Vec<String>>,
}

impl<'a> Load<'a> {
    pub(super) fn new(
        arguments: &'a Arguments,
        model: &'a Mutex<Model>,
        agents: &'a [Agent<'a>],
    ) -> Self {
        Self {
            arguments,
            model,
            idle_agents: Mutex::new(agents.iter().collect()),
            agent_released: Condvar::new(),
            samples: Mutex::default(),
            violations: Mutex::default(),
        }
    }

    /// Runs every task, or starts none after the first violation. Returns the samples and the violations.
    pub(super) fn run(self, start_time: Instant) -> (Vec<Sample>, Vec<String>) {
        let random = &mut make_random(self.arguments.seed, 0);
        let groups_per_second = self.arguments.rate as f64 * GROUPS_PER_TASK / 60.0;
        let arrivals = generate_arrivals(random, groups_per_second, self.arguments.duration as f64);
        thread::scope(|scope| {
            let mut next_task_number = 1;
            for arrival in arrivals {
                let scheduled_time = start_time + arrival;
                thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
                let agents = self.acquire_agents(draw_group_size(random));
                if !self.violations.lock().is_empty() {
                    break;
                }
                let (load, first_task_number) = (&self, next_task_number);
                next_task_number += agents.len() as u64;
                scope.spawn(move || load.run_group(agents, first_task_number, scheduled_time));
            }
        });
        (self.samples.into_inner(), self.violations.into_inner())
    }

    fn acquire_agents(&self, count: usize) -> Vec<&'a Agent<'a>> {
        let mut idle_agents = self.idle_agents.lock();
        self.agent_released
            .wait_while(&mut idle_agents, |agents| agents.len() < count);
        idle_agents.drain(..count).collect()
    }

    fn run_group(
        &self,
        agents: Vec<&'a Agent<'a>>,
        first_task_number: u64,
        scheduled_time: Instant,
    ) {
        let random = &mut make_random(self.arguments.seed, !first_task_number);
        let group = &Group {
            scheduled_time,
            size: agents.len(),
            region: self.model.lock().reserve_region(random),
            commit_barrier: Barrier::new(agents.len()),
        };
        thread::scope(|scope| {
            for (agent, task_number) in agents.into_iter().zip(first_task_number..) {
                scope.spawn(move || {
                    match self.run_task(agent, group, task_number) {
                        Ok(sample) => self.samples.lock().push(sample),
                        Err(error) => self.violations.lock().push(format!(
                            "task {task_number} of agent {}: {error:#}",
                            agent.index
                        )),
                    }
                    self.idle_agents.lock().push_back(agent);
                    self.agent_released.notify_one();
                });
            }
        });
        self.model.lock().release_region(group.region);
    }

    fn run_task(&self, agent: &Agent<'_>, group: &Group, task_number: u64) -> Result<Sample> {
        let random = &mut make_random(self.arguments.seed, task_number);
        // The median is 3, and the mean 5.
        let distribution = LogNormal::new(3_f64.ln(), 1.01).expect("sigma is positive");
        let region_count =
            (random.sample(distribution).round() as usize).min(MAX_TASK_REGION_COUNT);
        let mut regions = vec![group.region];
        regions.extend((1..region_count).map(|_| self.model.lock().reserve_region(random)));
        let task = Task {
            branch: format!("task-{task_number}"),
            regions,
            competitor_count: group.size - 1,
            changelog_line: task_number
                .is_multiple_of(5)
                .then(|| format!("- Task {task_number}\n")),
        };
        let commit = agent.commit_task(&task, random);
        group.commit_barrier.wait();
        let commit = commit?;
        let start_duration = commit.start_duration;
        let resolution_duration = Duration::from_secs(self.arguments.resolution_seconds);
        let landing = agent.land_task(&task, commit, resolution_duration, random)?;
        for &region in &task.regions[1..] {
            self.model.lock().release_region(region);
        }
        Ok(Sample {
            agent_index: agent.index,
            scheduled_time: group.scheduled_time,
            start_duration,
            has_changelog_line: task.changelog_line.is_some(),
            landing,
        })
    }
}
