//! The rules for paths and branch names, and the text form of a path.

use std::borrow::Cow;

use bstr::{ByteSlice, ByteVec};

use crate::limits::{
    MAX_BRANCH_BYTES, MAX_CHECK_NAME_BYTES, MAX_IGNORE_FILE_BYTES, MAX_PATH_BYTES,
    MAX_PATH_COMPONENT_BYTES,
};
use crate::path::{IGNORE_FILE_NAMES, is_reserved, split_path};
use crate::{FormatError, Mode};

/// Checks that `path` may appear in a manifest.
pub fn validate_path(path: &[u8]) -> Result<(), FormatError> {
    FormatError::check_limit("path length", path.len() as u64, MAX_PATH_BYTES)?;
    let reason = if path.starts_with(b"/") {
        Some("it is absolute")
    } else if path.contains(&0) {
        Some("it contains a NUL byte")
    } else {
        path.split(|&byte| byte == b'/')
            .find_map(find_component_defect)
    };
    reason.map_or(Ok(()), |reason| Err(make_path_error(path, reason)))
}

fn find_component_defect(component: &[u8]) -> Option<&'static str> {
    match component {
        b"" => Some("it has an empty component"),
        b"." | b".." => Some("it has a `.` or `..` component"),
        _ if is_reserved(component) => Some("it has a `.weir` or `.git` component"),
        _ if component.len() > MAX_PATH_COMPONENT_BYTES => {
            Some("it has a component of over 255 bytes")
        }
        _ => None,
    }
}

pub(crate) fn make_path_error(path: &[u8], reason: &'static str) -> FormatError {
    FormatError::InvalidPath {
        path: escape_path(path).into_owned(),
        reason,
    }
}

/// Checks that `branch` may appear in a manifest.
pub fn validate_branch(branch: &str) -> Result<(), FormatError> {
    FormatError::check_limit("branch name length", branch.len() as u64, MAX_BRANCH_BYTES)?;
    let reason = if branch.is_empty() {
        "it is empty"
    } else if branch
        .bytes()
        .any(|byte| byte == b' ' || byte.is_ascii_control())
    {
        "it contains a space or a control character"
    } else {
        return Ok(());
    };
    Err(FormatError::InvalidBranch {
        branch: branch.to_owned(),
        reason,
    })
}

/// As [`validate_branch`], for an argument that selects one branch. A glob would silently select none.
pub fn validate_literal_branch(branch: &str) -> Result<(), FormatError> {
    validate_branch(branch)?;
    if !branch.contains(['*', '?', '[']) {
        return Ok(());
    }
    Err(FormatError::InvalidBranch {
        branch: branch.to_owned(),
        reason: "it contains `*`, `?` or `[`, and globs are not supported; name each branch",
    })
}

/// Checks that `name` may name a tag: git accepts it below `refs/tags/`, and as a revision it can mean the tag.
pub fn validate_tag_name(name: &str) -> Result<(), FormatError> {
    FormatError::check_limit("tag name length", name.len() as u64, MAX_BRANCH_BYTES)?;
    let is_special = |byte: u8| byte.is_ascii_control() || b" ~^:?*[\\".contains(&byte);
    let is_invalid_component =
        |part: &str| part.is_empty() || part.starts_with('.') || part.ends_with(".lock");
    let reason = if name.bytes().any(is_special) {
        "it contains a space, a control character or one of ~^:?*[\\"
    } else if name.contains("..") || name.contains("@{") || name.ends_with('.') {
        "it contains `..` or `@{`, or ends with `.`"
    } else if name.split('/').any(is_invalid_component) {
        "a component is empty, starts with `.` or ends with `.lock`"
    } else if name == "HEAD" || name.starts_with("refs/") || name.parse::<crate::Id>().is_ok() {
        "as a revision it has another meaning"
    } else if matches!(
        name.split('/').next(),
        Some("origin" | "upstream" | "heads" | "remotes" | "tags")
    ) {
        "git would prefer it to a branch or another tag"
    } else {
        return Ok(());
    };
    Err(FormatError::InvalidName {
        noun: "tag",
        name: name.to_owned(),
        reason,
    })
}

/// Checks that `name` may name a check. Such a name needs no escaping in a URL or a shell.
pub fn validate_check_name(name: &str) -> Result<(), FormatError> {
    FormatError::check_limit("check name length", name.len() as u64, MAX_CHECK_NAME_BYTES)?;
    if name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte))
    {
        return Ok(());
    }
    Err(FormatError::InvalidName {
        noun: "check",
        name: name.to_owned(),
        reason: "expected an ASCII letter or digit, followed by letters, digits and any of -_.:",
    })
}

/// Whether [`validate_file_content`] can refuse a file at `path` with `mode`.
pub fn has_restricted_content(path: &[u8], mode: Mode) -> bool {
    mode == Mode::Symlink || IGNORE_FILE_NAMES.contains(&split_path(path).1)
}

/// Checks that a working tree can use a file at `path` with `mode` and `content`.
pub fn validate_file_content(path: &[u8], mode: Mode, content: &[u8]) -> Result<(), FormatError> {
    if mode == Mode::Symlink {
        validate_symlink_target(path, content)?;
    } else if has_restricted_content(path, mode) {
        FormatError::check_limit(
            "ignore file size",
            content.len() as u64,
            MAX_IGNORE_FILE_BYTES,
        )?;
    }
    Ok(())
}

/// Checks that Linux can create a symlink at `path` that points to `target`.
pub fn validate_symlink_target(path: &[u8], target: &[u8]) -> Result<(), FormatError> {
    FormatError::check_limit("symlink target length", target.len() as u64, MAX_PATH_BYTES)?;
    if target.is_empty() || target.contains(&0) {
        return Err(make_path_error(
            path,
            "it is a symlink whose target is empty or contains a NUL byte",
        ));
    }
    Ok(())
}

/// Returns the text form of `path`, for JSON. UTF-8 is unchanged unless it starts with `"`. Any other path is put in
/// double quotes, with `\xNN` for bytes that are not UTF-8 and `\\` for a backslash.
pub fn escape_path(path: &[u8]) -> Cow<'_, str> {
    match std::str::from_utf8(path) {
        Ok(text) if !text.starts_with('"') => Cow::Borrowed(text),
        _ => Cow::Owned(format!("\"{}\"", path.escape_bytes())),
    }
}

/// Reverses [`escape_path`].
pub fn unescape_path(text: &str) -> Cow<'_, [u8]> {
    match text
        .strip_prefix('"')
        .and_then(|text| text.strip_suffix('"'))
    {
        Some(quoted) => Cow::Owned(Vec::unescape_bytes(quoted)),
        None => Cow::Borrowed(text.as_bytes()),
    }
}
