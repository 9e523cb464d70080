//! The outcome of a run.

use std::collections::BTreeMap;
use std::fmt;

use weir_sync::Time;

/// The property that a run violated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Check {
    /// An acknowledged artifact is durable on two hubs.
    P1,
    /// A visible manifest has all its references, durable and hash-valid.
    P2,
    /// A visible manifest stays visible.
    P3,
    /// A deferred manifest is listed with exactly its missing references.
    P4,
    /// All nodes agree within 60 seconds of healing.
    P5,
    /// A protected branch has one tip, which keeps every acknowledged landing.
    P6,
    /// A hub stores an entry of the tip log only once its manifest is visible there.
    I10,
    /// A node never shows an older tip than before.
    I11,
    /// A tag never moves, a check has its last acknowledged result, and no landing avoids a policy.
    Ledger,
    /// A hub's state machine does not wait for its disk.
    I13,
    /// A write leaves a leaf only under the token that made it.
    I16,
    /// A working majority elects a leader, and answers every request.
    Liveness,
    /// A pull brings all that the hub had in the leaf's scope.
    Pull,
    /// The code panicked, looped, or failed without an injected cause.
    Fault,
}

/// The first violation of a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The violated property.
    pub check: Check,
    /// What was found, with the nodes and ids to search for in a trace.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.check, self.message)
    }
}

pub(crate) type CheckResult<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of `$check` unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $check:ident, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Violation { check: $crate::Check::$check, message: format!($($message)+) });
        }
    };
}
pub(crate) use require;

/// Counts of faults, operations and checks, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics(pub BTreeMap<&'static str, u64>);

impl Statistics {
    pub(crate) fn count(&mut self, name: &'static str) {
        *self.0.entry(name).or_default() += 1;
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (name, count) in &other.0 {
            *self.0.entry(name).or_default() += count;
        }
    }
}

/// What one run did and found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The violation that ended the run, if any.
    pub violation: Option<Violation>,
    /// A hash of every frame and its time. It is equal for two runs of one scenario.
    pub trace_hash: u64,
    /// The virtual time at which the run ended.
    pub end_time: Time,
    /// The virtual time from the end of the faults until P5 held.
    pub convergence_time: Time,
    /// The writes and fsyncs of each node's disk.
    pub mutation_counts: Vec<u64>,
    /// The counts of the run.
    pub statistics: Statistics,
}
