//! Settings and limits.

use std::time::Duration;

/// The fewest voters of any configuration. A hub rolled back to a configuration of itself alone would elect itself.
pub const MIN_VOTER_COUNT: usize = 2;
/// The most voters. Further hubs are learners.
pub const MAX_VOTER_COUNT: usize = 5;

/// The identity and settings of one start of a hub.
#[derive(Clone, Debug)]
pub struct Options {
    /// The hub's name.
    pub name: String,
    /// The source of nonces and Raft ids. It must differ at every start (I12).
    pub seed: u64,
    /// Timeouts and sizes.
    pub tuning: Tuning,
}

/// Timeouts and sizes. Safety depends on none of them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The unit of Raft's timers: heartbeats are 3 ticks apart, and an election starts after 12 to 17.
    pub tick_interval: Duration,
    /// How long a voter may be unreachable or unable to lead before a learner replaces it.
    pub voter_timeout: Duration,
    /// How long a leader's flush may take before it transfers its leadership to a far faster voter.
    pub flush_timeout: Duration,
    /// The applied entries that stay in memory. A follower that lacks older ones gets a snapshot.
    pub compaction_entry_count: usize,
    /// The space for appends in a log file. A full file is replaced by one that starts with a snapshot.
    pub log_file_bytes: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(25),
            voter_timeout: Duration::from_secs(10),
            flush_timeout: Duration::from_millis(600),
            compaction_entry_count: 4096,
            log_file_bytes: 256 << 10,
        }
    }
}

impl Tuning {
    /// Returns how long a message shows that its sender is reachable.
    pub(crate) fn get_contact_timeout(&self) -> Duration {
        self.tick_interval * 40
    }
}
