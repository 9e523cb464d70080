//! Rate-limited progress updates for the caller.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::context::{Caller, Context};

/// Work that ends sooner than this draws nothing.
const INITIAL_DELAY: Duration = Duration::from_millis(300);
const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// How far one stage of an operation has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressUpdate {
    /// The stage, such as "Writing files".
    pub label: String,
    /// The finished units of work.
    pub done_count: u64,
    /// All units of work, or 0 if their number is unknown.
    pub total_count: u64,
}

/// Reports one stage, if the caller shows progress. Dropping it ends the stage.
pub struct Progress {
    label: &'static str,
    caller: Option<Arc<dyn Caller>>,
    state: Mutex<DrawState>,
}

struct DrawState {
    next_draw_time: Instant,
    is_drawn: bool,
}

impl Progress {
    /// Starts a stage that is described by `label`, such as "Writing files".
    pub fn start(context: &Context, label: &'static str) -> Self {
        Progress {
            label,
            caller: context
                .environment
                .shows_progress
                .then(|| context.get_caller().clone()),
            state: Mutex::new(DrawState {
                next_draw_time: Instant::now() + INITIAL_DELAY,
                is_drawn: false,
            }),
        }
    }

    /// Reports `done_count` of `total_count` units; a `total_count` of 0 means unknown. Callable from any
    /// thread, at any rate.
    pub fn update(&self, done_count: u64, total_count: u64) {
        let Some(caller) = &self.caller else {
            return;
        };
        let Some(mut state) = self.state.try_lock() else {
            return;
        };
        let now = Instant::now();
        if now >= state.next_draw_time {
            *state = DrawState {
                next_draw_time: now + REDRAW_INTERVAL,
                is_drawn: true,
            };
            caller.report_progress(Some(&ProgressUpdate {
                label: self.label.to_owned(),
                done_count,
                total_count,
            }));
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(caller) = &self.caller
            && self.state.get_mut().is_drawn
        {
            caller.report_progress(None);
        }
    }
}

/// A result can need several frames: a push, its repeat at another hub, and its copy on the feed. The limit keeps repeated
/// or unrelated frames from prolonging a wait without bound.
const MAX_SLOW_FRAME_COUNT: u32 = 4;

/// The end of a wait for a transfer. An explicit timeout bounds the whole wait, and the default one
/// only the time without progress.
pub struct ProgressDeadline {
    timeout: Duration,
    deadline: Instant,
    /// The slow frames that began before this time count as progress.
    frame_start_limit: Instant,
    /// How often `frame_start_limit` has moved since the last other progress.
    slow_frame_count: u32,
    latest_deadline: Instant,
}

impl ProgressDeadline {
    /// Starts a wait of `timeout`, which is at most that of `context`.
    pub fn start(timeout: Duration, context: &Context) -> Self {
        const MAX_EXTENDED_WAIT: Duration = Duration::from_secs(24 * 3600);
        let deadline = Instant::now() + timeout;
        let extension = match context.explicit_timeout {
            Some(_) => Duration::ZERO,
            None => MAX_EXTENDED_WAIT,
        };
        ProgressDeadline {
            timeout,
            deadline,
            frame_start_limit: deadline,
            slow_frame_count: 0,
            latest_deadline: deadline + extension,
        }
    }

    /// Records that the transfer has advanced.
    pub fn record_progress(&mut self) {
        self.deadline = self.latest_deadline.min(Instant::now() + self.timeout);
        (self.frame_start_limit, self.slow_frame_count) = (self.deadline, 0);
    }

    /// Counts the bytes of the slow frames of `node` as progress, if they began within the timeout of the last
    /// [`Self::record_progress`], or are among the next few.
    pub fn record_frame_progress(&mut self, node: &weir_node::LeafHandle) {
        let now = Instant::now();
        let latest_time = node.find_frame_progress_time(now);
        let mut progress_time = node.find_frame_progress_time(self.frame_start_limit);
        if now > self.frame_start_limit
            && latest_time > progress_time
            && self.slow_frame_count < MAX_SLOW_FRAME_COUNT
        {
            self.slow_frame_count += 1;
            (self.frame_start_limit, progress_time) = (now, latest_time);
        }
        if let Some(time) = progress_time {
            self.deadline = (time + self.timeout).clamp(self.deadline, self.latest_deadline);
        }
    }

    /// Returns the time until the deadline, which is zero once it has passed.
    pub fn get_remaining_time(&self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }
}
