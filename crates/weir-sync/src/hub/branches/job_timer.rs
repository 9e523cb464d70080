//! Times the leader's jobs. One that never ends, as with a hung read, blocks its branch until another hub leads.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;
use crate::replica::Replica;

/// The first timeout of a process. It doubles at each expiry, so that a job that is only slow ends on some leader.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(60);

/// The start time of each running job of one leadership, by job number.
pub(super) type RunningJobs = BTreeMap<u64, Time>;

pub(super) struct JobTimer {
    timeout: Duration,
    overdue_number: Option<u64>,
}

impl Default for JobTimer {
    fn default() -> Self {
        Self {
            timeout: INITIAL_TIMEOUT,
            overdue_number: None,
        }
    }
}

impl JobTimer {
    /// Returns whether one of `jobs` is overdue.
    pub(super) fn check_jobs(&mut self, replica: &mut Replica, jobs: &RunningJobs) -> bool {
        let Some((&number, &start_time)) = jobs.first_key_value() else {
            return false;
        };
        if self.overdue_number != Some(number) && replica.get_age(start_time) >= self.timeout {
            replica.log_warning(format!(
                "giving up the leadership: a landing job has not finished for {} seconds",
                self.timeout.as_secs()
            ));
            self.overdue_number = Some(number);
            self.timeout *= 2;
        }
        self.overdue_number == Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::fixture::{advance_clock, create_hub_replica};

    #[test]
    fn a_job_stays_overdue_until_it_ends_and_the_next_gets_twice_the_time() {
        let (mut replica, mut timer) = (create_hub_replica(), JobTimer::default());
        for (number, timeout) in [(1, INITIAL_TIMEOUT), (2, 2 * INITIAL_TIMEOUT)] {
            let jobs = RunningJobs::from([(number, replica.now)]);
            for expected in [false, true, true] {
                advance_clock(&mut replica, timeout * 3 / 4);
                assert_eq!(timer.check_jobs(&mut replica, &jobs), expected);
            }
            assert!(!timer.check_jobs(&mut replica, &RunningJobs::new()));
        }
    }
}
