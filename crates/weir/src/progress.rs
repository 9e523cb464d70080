//! A progress line on the caller's terminal.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::context::{Console, Context};

/// Work that ends sooner than this draws nothing.
const INITIAL_DELAY: Duration = Duration::from_millis(300);
const REDRAW_INTERVAL: Duration = Duration::from_millis(100);
const BAR_WIDTH: u64 = 24;
const CLEAR_LINE: &str = "\r\x1b[K";

/// Shows how far one stage has come, if stderr is a terminal. Dropping it clears the line.
pub struct Progress {
    label: &'static str,
    terminal: Option<Arc<dyn Console>>,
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
            terminal: context
                .environment
                .stderr_is_terminal
                .then(|| context.get_console().clone()),
            state: Mutex::new(DrawState {
                next_draw_time: Instant::now() + INITIAL_DELAY,
                is_drawn: false,
            }),
        }
    }

    /// Reports `done_count` of `total_count` units; a `total_count` of 0 means unknown. Callable from any
    /// thread, at any rate.
    pub fn update(&self, done_count: u64, total_count: u64) {
        let Some(terminal) = &self.terminal else {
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
            let line = format_line(self.label, done_count, total_count);
            let _ = terminal.write_stderr(format!("{CLEAR_LINE}{line}").as_bytes());
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(terminal) = self
            .terminal
            .as_ref()
            .filter(|_| self.state.get_mut().is_drawn)
        {
            let _ = terminal.write_stderr(CLEAR_LINE.as_bytes());
        }
    }
}

fn format_line(label: &str, done_count: u64, total_count: u64) -> String {
    if total_count == 0 {
        return format!("{label}: {done_count}");
    }
    let bar = "#".repeat((done_count.min(total_count) * BAR_WIDTH / total_count) as usize);
    format!(
        "{label} [{bar:<width$}] {done_count}/{total_count}",
        width = BAR_WIDTH as usize
    )
}
