//! Limits the connections that a leaf makes only because its hub is slow (journal/design/overload.md).
//!
//! If every hub is short of CPU, no other is faster, and each handshake and move adds to the load. All of a leaf's
//! tokens and fetches share one budget. Leaving a hub that is dead, silent or says that it is not serving is free.

use std::time::Duration;

use crate::Time;

/// The time in which a leaf earns one dial.
const DIAL_COST: Duration = Duration::from_secs(30);
/// The most dials that a leaf saves.
const MAX_DIAL_COUNT: u32 = 3;
/// How many answers earn one more dial, so that a busy leaf can hedge the same share of its requests.
const ANSWERS_PER_DIAL: u32 = 50;

/// A token bucket, which starts full.
#[derive(Default)]
pub(crate) struct DialBudget {
    /// When it was or will be full.
    full_time: Time,
}

impl DialBudget {
    /// How long a leaf without a dial in its budget waits for an answer before it tries another hub all the same.
    pub(crate) const EXHAUSTED_TIMEOUT: Duration = Duration::from_secs(2);

    pub(crate) fn has_dial(&self, now: Time) -> bool {
        self.full_time <= now + DIAL_COST * (MAX_DIAL_COUNT - 1)
    }

    pub(crate) fn charge_dial(&mut self, now: Time) {
        self.full_time =
            (self.full_time.max(now) + DIAL_COST).min(now + DIAL_COST * MAX_DIAL_COUNT);
    }

    pub(crate) fn record_answer(&mut self) {
        self.full_time = self.full_time.saturating_sub(DIAL_COST / ANSWERS_PER_DIAL);
    }
}
