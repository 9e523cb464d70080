//! Runs [`weir_consensus::Consensus`] on simulated disks and a simulated network.

mod cluster;
mod content;
mod elections;
mod formation;
mod log_file;
mod membership;
mod random;
mod rollbacks;
mod silent_voters;
