//! Aliases: the ids that stand for submodules' commits in a git repository with the other hash function.
//!
//! git never reads a submodule's commit to merge, rebase or compare trees, so any id of the right length serves.

use weir_format::{Id, Kind};

/// The length of a SHA-1 id, in hexadecimal digits.
pub const SHA1_ID_LENGTH: usize = 40;
/// The length of a SHA-256 id, in hexadecimal digits.
pub const SHA256_ID_LENGTH: usize = 64;
/// `weir-sub` in hexadecimal. A hash of the real id follows it.
const ALIAS_PREFIX: &str = "776569722d737562";

/// Returns `git_id` if it has `id_length` digits, and otherwise its alias of that length.
pub fn convert_submodule_id(git_id: &str, id_length: usize) -> String {
    if git_id.len() == id_length {
        return git_id.to_owned();
    }
    let digit_count = id_length - ALIAS_PREFIX.len();
    let hash = Id::compute(Kind::Blob, git_id.as_bytes());
    format!("{ALIAS_PREFIX}{hash:.digit_count$}")
}

/// Returns whether `git_id` is an alias.
pub fn is_submodule_alias(git_id: &str) -> bool {
    git_id.starts_with(ALIAS_PREFIX)
}
