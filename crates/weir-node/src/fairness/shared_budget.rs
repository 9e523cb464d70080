//! The time and the threads of a hub that all clients beyond their allowance share.

use std::time::{Duration, Instant};

/// The budget is the time of one core in this many.
const CORES_PER_SHARED_CORE: u32 = 4;
/// The budget applies for this long after a light client's last request. Without one, nobody gains from a delay.
const ENFORCEMENT_DURATION: Duration = Duration::from_secs(2);
/// Work starts while the debt is below this, which exceeds the timer's resolution.
const MAX_BURST_DURATION: Duration = Duration::from_millis(2);
/// No job delays the next ones for longer than this.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(1);
/// A job loses its slot after this long, so that those which wait for a slow disk do not stop all others.
const SLOT_TIMEOUT: Duration = Duration::from_millis(250);

pub(super) struct SharedBudget {
    core_count: usize,
    /// When the work so far is paid for.
    zero_time: Instant,
    /// The number and the start time of each job that has a slot, oldest first.
    slots: Vec<(u64, Instant)>,
    taken_slot_count: u64,
    /// The last two clients to be admitted with most of their allowance unused, and when. The later one is first.
    light_clients: [Option<(u64, Instant)>; 2],
}

impl SharedBudget {
    pub(super) fn new(now: Instant, core_count: usize) -> Self {
        Self {
            core_count,
            zero_time: now,
            slots: Vec::new(),
            taken_slot_count: 0,
            light_clients: [None; 2],
        }
    }

    pub(super) fn record_light_client(&mut self, now: Instant, client_number: u64) {
        if self.light_clients[0].is_some_and(|(number, _)| number != client_number) {
            self.light_clients.swap(0, 1);
        }
        self.light_clients[0] = Some((client_number, now));
    }

    /// Whether a light client other than `client_number` is active.
    pub(super) fn is_enforced(&self, now: Instant, client_number: u64) -> bool {
        let mut clients = self.light_clients.iter().flatten();
        clients.any(|&(number, time)| number != client_number && now < time + ENFORCEMENT_DURATION)
    }

    pub(super) fn charge_time(&mut self, now: Instant, client_number: u64, cost: Duration) {
        if self.is_enforced(now, client_number) {
            let duration = cost * CORES_PER_SHARED_CORE / self.core_count as u32;
            self.zero_time = (self.zero_time.max(now) + duration).min(now + MAX_DEBT_DURATION);
        }
    }

    /// Fails with the time at which more work may start.
    pub(super) fn check_balance(&self, now: Instant) -> Result<(), Instant> {
        let start_time = self.zero_time - MAX_BURST_DURATION;
        if start_time <= now {
            Ok(())
        } else {
            Err(start_time)
        }
    }

    /// Returns the number of a slot, or fails with the time at which one is free at the latest.
    pub(super) fn take_slot(&mut self, now: Instant) -> Result<u64, Instant> {
        self.slots
            .retain(|&(_, start_time)| now < start_time + SLOT_TIMEOUT);
        if self.slots.len() >= self.core_count.div_ceil(2) {
            return Err(self.slots[0].1 + SLOT_TIMEOUT);
        }
        self.taken_slot_count += 1;
        self.slots.push((self.taken_slot_count, now));
        Ok(self.taken_slot_count)
    }

    pub(super) fn release_slot(&mut self, slot: u64) {
        self.slots.retain(|&(number, _)| number != slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_limited_only_while_another_is_light() {
        let now = Instant::now();
        let mut budget = SharedBudget::new(now, 8);
        let cost = Duration::from_millis(100);
        budget.record_light_client(now, 1);
        budget.charge_time(now, 1, cost);
        assert_eq!(budget.check_balance(now), Ok(()));
        for client_number in [2, 1, 1] {
            budget.record_light_client(now, client_number);
        }
        budget.charge_time(now, 1, cost);
        assert_eq!(
            budget.check_balance(now),
            Err(now + cost / 2 - MAX_BURST_DURATION)
        );
        assert!(!budget.is_enforced(now + ENFORCEMENT_DURATION, 1));
    }

    #[test]
    fn a_slot_is_free_once_its_job_ends_or_takes_too_long() {
        let now = Instant::now();
        let mut budget = SharedBudget::new(now, 2);
        let slot = budget.take_slot(now).unwrap();
        assert_eq!(budget.take_slot(now), Err(now + SLOT_TIMEOUT));
        budget.release_slot(slot);
        budget.take_slot(now).unwrap();
        budget.take_slot(now + SLOT_TIMEOUT).unwrap();
    }
}
