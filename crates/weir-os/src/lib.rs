//! The uses of threads and files that several weir crates share. It knows nothing about repositories.

#![warn(missing_docs, unreachable_pub, clippy::needless_for_each)]

pub mod confinement;
pub mod file_system_sync;
pub mod files;
pub mod lease;
pub mod memory;
pub mod mount_table;
pub mod process;
pub mod tcp;
pub mod threads;
pub mod unix_socket;
