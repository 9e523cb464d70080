//! These tests are inside the crate because they run it on a simulated system.

mod ambiguous_edits;
mod behavior;
mod crash;
mod detection;
pub(crate) mod faults;
mod fixture;
mod model;
mod operation;
mod silent_writes;
mod simulation;
mod staging;
