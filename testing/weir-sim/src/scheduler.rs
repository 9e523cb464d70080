//! Virtual time, the event queue and the run's only source of randomness.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use weir_sync::{Input, Job, Time};

use crate::faults::FaultEvent;
use crate::network::Direction;
use crate::node::NodeIndex;
use crate::workload::WorkloadEvent;

#[derive(Debug)]
pub(crate) enum Event {
    /// An event of one process, which is dropped if that process has ended.
    Process {
        node_index: NodeIndex,
        process_number: u64,
        event: ProcessEvent,
    },
    /// The next packet of a direction is due.
    Packet(Direction),
    Start(NodeIndex),
    Workload(WorkloadEvent),
    Fault(FaultEvent),
    /// The operator adds or removes a hub.
    ChangeMembership,
    /// Time for a check of a random node's deferred set.
    Audit,
}

#[derive(Debug)]
pub(crate) enum ProcessEvent {
    Poll,
    RunJob(Box<Job>),
    Input(Box<Input>),
}

pub(crate) struct Scheduler {
    pub now: Time,
    pub random: ChaCha8Rng,
    /// Keyed by time, then by order of insertion.
    events: BTreeMap<(Time, u64), Event>,
    inserted_count: u64,
}

impl Scheduler {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            now: Time::ZERO,
            random: ChaCha8Rng::seed_from_u64(seed),
            events: BTreeMap::new(),
            inserted_count: 0,
        }
    }

    pub(crate) fn schedule(&mut self, delay: Duration, event: Event) {
        self.inserted_count += 1;
        self.events
            .insert((self.now + delay, self.inserted_count), event);
    }

    /// Schedules `event` at a uniformly random time within `max_delay`.
    pub(crate) fn schedule_within(&mut self, max_delay: Duration, event: Event) {
        let delay = max_delay.mul_f64(self.random.random());
        self.schedule(delay, event);
    }

    /// Returns a delay of up to `max_delay` that is usually much shorter.
    pub(crate) fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        let fraction: f64 = self.random.random();
        Duration::from_micros(10) + max_delay.mul_f64(fraction * fraction * fraction)
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that comes first.
    pub(crate) fn pop_until(&mut self, deadline: Time) -> Option<Event> {
        let entry = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }
}
