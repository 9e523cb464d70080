//! These tests are inside the crate because they run it on a simulated system.

mod ambiguous_edits;
mod behavior;
mod conflicts;
mod crash;
mod detection;
mod fanotify;
pub(crate) mod faults;
mod fixture;
mod ignore_rules;
mod lost_writes;
mod model;
pub(crate) mod mounted;
mod operation;
mod other_processes;
mod renames;
mod silent_writes;
mod simulation;
mod staging;
