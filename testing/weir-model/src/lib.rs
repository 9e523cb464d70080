//! Bounded model checks of protected branches: promise P6, invariants I10 to I12, and the membership rules.
//!
//! Each check has an expected outcome. The production rules must hold, and each weaker variant must fail, which shows
//! that the model can find the fault. The tests of `weir-consensus` replay the counterexamples on the real code.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod cancellation;
mod epochs;
mod landing;
mod recovery;
mod removal;
mod runner;
mod tips;

use std::time::Duration;

pub use runner::Summary;

/// Runs the checks whose names start with one of `prefixes`, and prints each outcome with any counterexample.
/// An exhaustive search that takes longer than `timeout` is reported as unfinished.
pub fn run_checks(prefixes: &[String], thread_count: usize, timeout: Option<Duration>) -> Summary {
    let mut runner = runner::Runner::new(prefixes.to_vec(), thread_count, timeout);
    recovery::run_checks(&mut runner);
    landing::run_checks(&mut runner);
    tips::run_checks(&mut runner);
    epochs::run_checks(&mut runner);
    removal::run_checks(&mut runner);
    cancellation::run_checks(&mut runner);
    runner.summary
}
