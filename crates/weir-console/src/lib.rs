//! What every command's process shares: its global options, standard streams, log, signals and allocator.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

pub mod console;
pub mod context;
pub mod logging;
pub mod memory;
pub mod options;
pub mod output;
pub mod process;
pub mod spool;
