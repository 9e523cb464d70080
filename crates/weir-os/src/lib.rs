//! The uses of threads and files that several weir crates share. It knows nothing about repositories.

pub mod files;
pub mod threads;
