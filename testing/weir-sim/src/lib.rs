//! A deterministic simulator that runs the production store and replication code over a simulated
//! network and disk, and checks P1 to P6. docs/internals/simulator.md describes its use and its fault model.
//!
//! A run is a function of its [`Scenario`] alone: one thread, virtual time, one seeded generator.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

mod checkers;
mod cluster;
mod faults;
mod group;
mod identities;
mod machine;
mod messages;
mod model;
mod network;
mod node;
mod operator;
mod report;
mod scenario;
mod scheduler;
mod scripts;
mod simulation;
mod workload;

pub use report::{Check, Report, Statistics, Violation};
pub use scenario::{CrashPoint, Scenario, ScenarioProfile, list_crash_scenarios};
pub use simulation::run_scenario;
