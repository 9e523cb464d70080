//! The clients that write and read, and the state that they share in one process.

pub(crate) mod agent;
pub(crate) mod api;
pub(crate) mod backup;
mod conflict;
pub(crate) mod duplicate;
mod edit;
pub(crate) mod events;
pub(crate) mod handoff;
pub(crate) mod landing;
pub(crate) mod token;

use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::client::{Response, get_field};
use crate::record::{Event, Id, Recorder, Time};

/// The stage of a run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Clients write.
    Loading,
    /// Nothing is written, and observers take snapshots.
    Settling,
    /// Every client returns.
    Finished,
}

/// What the clients of one process share.
pub struct Session {
    /// The history of this process.
    pub recorder: Recorder,
    seed: u64,
    phase: Mutex<Phase>,
}

impl Session {
    /// Starts in [`Phase::Loading`].
    pub fn new(recorder: Recorder, seed: u64) -> Self {
        Self {
            recorder,
            seed,
            phase: Mutex::new(Phase::Loading),
        }
    }

    /// Returns the current stage.
    pub fn get_phase(&self) -> Phase {
        *self.phase.lock()
    }

    /// Moves every client to `phase`.
    pub fn set_phase(&self, phase: Phase) {
        *self.phase.lock() = phase;
    }

    /// Returns whether writers may begin another request.
    pub fn is_loading(&self) -> bool {
        self.get_phase() == Phase::Loading
    }

    /// Creates the random generator of the client called `name`.
    pub fn create_random(&self, name: &str) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(*blake3::hash(format!("{} {name}", self.seed).as_bytes()).as_bytes())
    }

    /// Sleeps until `time` or the end of the load, and returns whether the load continues.
    pub fn sleep_until(&self, time: Time) -> bool {
        while self.is_loading() && self.recorder.get_time() < time {
            thread::sleep(Duration::from_millis(
                time.saturating_sub(self.recorder.get_time()).min(50),
            ));
        }
        self.is_loading()
    }

    /// Records the acknowledgement in `response` of the manifest `id`.
    fn record_acknowledgement(
        &self,
        start: Time,
        id: Id,
        response: &serde_json::Value,
        is_visible: bool,
    ) -> Response<()> {
        let hubs = get_field(response, "acknowledged_by")?;
        self.recorder.record_since(
            start,
            Event::Acknowledged {
                id,
                hubs,
                is_visible,
            },
        );
        Ok(())
    }
}
