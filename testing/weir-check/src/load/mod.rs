//! The clients that write and read, and the state that they share in one process.

pub(crate) mod agent;
pub(crate) mod api;
pub(crate) mod backup;
pub(crate) mod confined;
mod conflict;
pub(crate) mod duplicate;
mod edit;
pub(crate) mod events;
pub(crate) mod handoff;
pub(crate) mod landing;
pub(crate) mod shared_tree;
pub(crate) mod tip_checks;
pub(crate) mod token;

use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::client::{Hub, Node, Response, get_field};
use crate::record::{Event, Id, Recorder, Time};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The stage of a run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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

    /// Repeats a request until it has a final answer, and records the retryable failures. `send` also returns the node
    /// that it asked. Returns `None` once the session has reached `last_phase`.
    pub(crate) fn send_until_answered<T>(
        &self,
        last_phase: Phase,
        request: &str,
        mut send: impl FnMut() -> (String, Response<T>),
    ) -> Option<Response<T>> {
        while self.get_phase() < last_phase {
            let start = self.recorder.get_time();
            match send() {
                (node, Err(failure)) if failure.is_retryable => {
                    failure.record_as(&self.recorder, start, &node, request);
                    thread::sleep(RETRY_DELAY);
                }
                (_, response) => return Some(response),
            }
        }
        None
    }

    /// Like [`Self::send_until_answered`], with a random one of `hubs` for each attempt.
    fn send_to_hubs<T>(
        &self,
        last_phase: Phase,
        request: &str,
        hubs: &[Hub],
        send: impl Fn(&Hub) -> Response<T>,
    ) -> Option<Response<T>> {
        self.send_until_answered(last_phase, request, || {
            let hub = hubs.choose(&mut rand::rng()).expect("the cluster has hubs");
            (hub.name.clone(), send(hub))
        })
    }

    /// Returns the value of a `response` that must be a success, and otherwise records the failure of `client`.
    fn expect_success<T>(&self, client: &str, request: &str, response: Response<T>) -> Option<T> {
        let recorder = &self.recorder;
        response
            .inspect_err(|failure| {
                failure.record_as(recorder, recorder.get_time(), client, request)
            })
            .ok()
    }

    /// Records the tip and the passed tip of `main` on `node`.
    pub(crate) fn record_tips(
        &self,
        start: Time,
        node: &dyn Node,
        is_confirmed: bool,
    ) -> Response<()> {
        let main = &node.list_branches()?["branches"][0];
        let name = || node.get_name().to_owned();
        for event in [
            Event::Tip {
                node: name(),
                id: get_field(main, "tip")?,
                is_confirmed,
            },
            Event::PassedTip {
                node: name(),
                id: get_field(main, "passed_tip")?,
                is_confirmed,
            },
        ] {
            self.recorder.record_since(start, event);
        }
        Ok(())
    }

    /// Records the acknowledgement in `response` of the manifest `id`.
    fn record_acknowledgement(
        &self,
        start: Time,
        id: Id,
        response: &Value,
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
