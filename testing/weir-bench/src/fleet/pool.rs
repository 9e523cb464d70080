//! The agents of a machine that are not busy.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use super::agent::Agent;

/// A push or a handoff that finds no free agent for this long has failed.
const AGENT_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct AgentPool<'a> {
    free_agents: Mutex<Vec<Agent<'a>>>,
    release: Condvar,
}

impl<'a> AgentPool<'a> {
    pub(super) fn new(agents: Vec<Agent<'a>>) -> Self {
        Self {
            free_agents: Mutex::new(agents),
            release: Condvar::new(),
        }
    }

    /// Removes the agents that are not busy.
    pub(super) fn take_agents(&self) -> Vec<Agent<'a>> {
        std::mem::take(&mut self.free_agents.lock())
    }

    /// Runs `work` with a free agent for which `is_eligible` holds. The agents' weights are rank^-0.5.
    pub(super) fn use_agent<R: Rng, T>(
        &self,
        random: &mut R,
        is_eligible: impl Fn(&Agent<'a>) -> bool,
        work: impl FnOnce(&mut Agent<'a>, &mut R) -> Result<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + AGENT_TIMEOUT;
        let get_weight = |agent: &Agent<'a>| {
            if is_eligible(agent) {
                (agent.index as f64 + 1.0).powf(-0.5)
            } else {
                0.0
            }
        };
        let mut agents = self.free_agents.lock();
        let mut agent = loop {
            if let Ok(weights) = WeightedIndex::new(agents.iter().map(get_weight)) {
                break agents.swap_remove(random.sample(weights));
            }
            ensure!(
                !self.release.wait_until(&mut agents, deadline).timed_out(),
                "no agent was free for {AGENT_TIMEOUT:?}"
            );
        };
        drop(agents);
        let result = work(&mut agent, random);
        agent.has_failed = result.is_err();
        self.free_agents.lock().push(agent);
        self.release.notify_all();
        result
    }
}
