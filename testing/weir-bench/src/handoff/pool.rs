//! Hands out the agents of one machine, each to one operation at a time.

use parking_lot::{Condvar, Mutex};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::agent::Head;

/// The shared state of one machine's agents, by index.
pub(super) struct AgentPool {
    heads: Mutex<Vec<Head>>,
    idle_indices: Mutex<Vec<usize>>,
    released: Condvar,
}

/// Exclusive use of one agent, until dropped.
pub(super) struct Lease<'a> {
    pool: &'a AgentPool,
    pub index: usize,
}

impl AgentPool {
    /// Makes `agent_count` idle agents at `head`.
    pub(super) fn new(agent_count: usize, head: Head) -> Self {
        let idle_indices = Mutex::new((0..agent_count).collect());
        Self {
            heads: Mutex::new(vec![head; agent_count]),
            idle_indices,
            released: Condvar::new(),
        }
    }

    /// Chooses among the idle agents by `get_weight`, and waits while none has a positive weight.
    pub(super) fn lease_agent(
        &self,
        random: &mut impl Rng,
        get_weight: impl Fn(usize) -> f64,
    ) -> Lease<'_> {
        let mut idle_indices = self.idle_indices.lock();
        loop {
            if let Ok(&index) = idle_indices.choose_weighted(random, |&index| get_weight(index)) {
                idle_indices.retain(|&idle_index| idle_index != index);
                return Lease { pool: self, index };
            }
            self.released.wait(&mut idle_indices);
        }
    }

    /// Returns the last acknowledged head of the agent at `index`.
    pub(super) fn get_head(&self, index: usize) -> Head {
        self.heads.lock()[index].clone()
    }
}

impl Lease<'_> {
    /// Records the agent's new head.
    pub(super) fn set_head(&self, head: Head) {
        self.pool.heads.lock()[self.index] = head;
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.pool.idle_indices.lock().push(self.index);
        self.pool.released.notify_all();
    }
}
