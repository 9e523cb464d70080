//! File system access that never follows a symlink below the root.

mod cursor;
mod read;
mod stat;

pub use cursor::{DirectoryCursor, Lookup, list_directory, open_directory};
pub use read::{hash_path, open_file, read_path};
pub use stat::{FileStat, Fingerprint, Timestamp, stat_at};
