//! What weir's benchmarks share: seeded workloads, percentiles, and drivers for the `weir` binary.

pub mod handoff;
pub mod process;
pub mod small_push;
pub mod statistics;
pub mod usage;
pub mod workload;
