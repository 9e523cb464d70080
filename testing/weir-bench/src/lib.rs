//! weir's benchmarks, and what they share: seeded workloads, percentiles, and drivers for the `weir` binary.

pub mod catch_up;
pub mod command_line;
mod connection;
pub mod deferred_designs;
pub mod deferred_hub;
pub mod feed_replay;
pub mod fleet;
pub mod handoff;
pub mod history;
pub mod http;
pub mod landing_loop;
pub mod landing_throughput;
pub mod process;
pub mod small_push;
pub mod statistics;
pub mod store_scale;
pub mod tip_log;
pub mod usage;
pub mod wire_bytes;
pub mod working_loop;
pub mod workload;
