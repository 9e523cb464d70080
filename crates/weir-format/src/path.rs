//! Operations on repository paths.
//!
//! A *path* has no leading or trailing slash, and the empty path is the root. A *directory prefix* is a directory's
//! path with a trailing slash, or empty for the root, so that a prefix followed by a name is a path.

/// The ignore files of a directory. A rule in a later one takes precedence.
pub const IGNORE_FILE_NAMES: [&[u8]; 2] = [b".gitignore", b".weirignore"];

/// Splits `path` into its directory prefix and its name.
pub fn split_path(path: &[u8]) -> (&[u8], &[u8]) {
    path.split_at(
        path.iter()
            .rposition(|&byte| byte == b'/')
            .map_or(0, |index| index + 1),
    )
}

/// Returns the directory prefix of the directory at `path`.
pub fn to_prefix(path: &[u8]) -> Vec<u8> {
    if path.is_empty() {
        Vec::new()
    } else {
        [path, b"/"].concat()
    }
}

/// Returns the path of the directory with `prefix`.
pub fn to_path(prefix: &[u8]) -> &[u8] {
    prefix.strip_suffix(b"/").unwrap_or(prefix)
}

/// Iterates over the paths of the directories above `path`, from the top down, without the root.
pub fn iterate_ancestors(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    path.iter()
        .enumerate()
        .filter(|&(_, &byte)| byte == b'/')
        .map(|(index, _)| &path[..index])
}

/// Whether `path` is `ancestor` or lies below it.
pub fn is_within(path: &[u8], ancestor: &[u8]) -> bool {
    ancestor.is_empty()
        || path
            .strip_prefix(ancestor)
            .is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
}

/// Whether `name` is reserved for metadata, so that no manifest can hold it.
pub fn is_reserved(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(b".weir") || name.eq_ignore_ascii_case(b".git")
}
