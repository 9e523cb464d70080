//! File system access that never follows a symlink below the root.

mod cursor;
mod read;
mod stat;
mod subtree;
mod writers;

pub use cursor::{DirectoryCursor, Lookup, list_directory, open_directory};
pub use read::{hash_path, open_file, open_for_reading, read_path};
pub use stat::{FileStat, Fingerprint, Timestamp, stat_at};
pub use subtree::list_subtree;
pub use writers::{check_file_system_is_local, has_writer};
