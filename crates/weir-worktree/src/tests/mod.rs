//! These tests are inside the crate because they use its fault injection points.

mod ambiguous_edits;
mod behavior;
mod crash;
mod detection;
pub mod faults;
mod fixture;
mod model;
mod operation;
mod silent_writes;
mod simulation;
mod staging;
