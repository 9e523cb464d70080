//! Limits the connections that a leaf makes because its hub is slow (journal/design/overload.md).
//!
//! If every hub is short of CPU, no other is faster, and each handshake and move adds to the load. All of a leaf's
//! identities and fetches share one budget. Leaving a hub that has failed costs none of it.

use std::time::Duration;

use super::compute_backoff;
use crate::Time;

/// The time in which a leaf earns one dial.
const DIAL_COST: Duration = Duration::from_secs(30);
/// The most dials that a leaf saves, and the most that it owes.
const MAX_SAVED_COUNT: u32 = 3;
const MAX_OWED_COUNT: u32 = 4;
/// How many answers earn one more dial, so that a busy leaf can hedge the same share of its requests.
const ANSWERS_PER_DIAL: u32 = 50;
/// The delay of a leaf that has no dial and owes none.
const MIN_DELAY: Duration = Duration::from_millis(500);
/// For how long after one identity has left a hub the others may follow for free.
const DEPARTURE_LIFETIME: Duration = Duration::from_secs(5);

/// A token bucket, which starts full.
#[derive(Default)]
pub(crate) struct DialBudget {
    /// When it was or will be full.
    full_time: Time,
    /// The hub that an identity has last left, and when.
    departure: Option<(String, Time)>,
}

impl DialBudget {
    pub(crate) fn has_dial(&self, now: Time) -> bool {
        self.full_time <= now + DIAL_COST * (MAX_SAVED_COUNT - 1)
    }

    /// Returns how long a hub must stay suspect before the leaf dials another. Each dial that it owes doubles that.
    pub(crate) fn get_delay(&self, now: Time) -> Duration {
        if self.has_dial(now) {
            return Duration::ZERO;
        }
        let debt = self
            .full_time
            .saturating_sub(now + DIAL_COST * MAX_SAVED_COUNT);
        let owed_count = debt.div_duration_f64(DIAL_COST).ceil() as u32;
        compute_backoff(MIN_DELAY, owed_count, Duration::MAX)
    }

    pub(crate) fn charge_dial(&mut self, now: Time) {
        let max_time = now + DIAL_COST * (MAX_SAVED_COUNT + MAX_OWED_COUNT);
        self.full_time = (self.full_time.max(now) + DIAL_COST).min(max_time);
    }

    /// Whether an identity has just found a better hub than `hub`.
    pub(crate) fn has_left(&self, now: Time, hub: &str) -> bool {
        let departure = self.departure.as_ref();
        departure.is_some_and(|(name, time)| name == hub && now < *time + DEPARTURE_LIFETIME)
    }

    /// Charges the second connection of a move away from `hub`, unless that would make a debt.
    pub(crate) fn charge_move(&mut self, now: Time, hub: &str) {
        if !self.has_left(now, hub) {
            self.departure = Some((hub.to_owned(), now));
            if self.has_dial(now) {
                self.charge_dial(now);
            }
        }
    }

    pub(crate) fn record_answer(&mut self) {
        self.full_time = self.full_time.saturating_sub(DIAL_COST / ANSWERS_PER_DIAL);
    }
}
