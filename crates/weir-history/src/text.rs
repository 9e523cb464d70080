//! Line-based operations on file content.

/// Returns whether `content` has a conflict's opening marker line with a closing marker line after it.
pub fn has_conflict_markers(content: &[u8]) -> bool {
    let mut lines = content.split(|&byte| byte == b'\n');
    lines.any(|line| line.starts_with(b"<<<<<<< ")) && lines.any(|line| line.starts_with(b">>>>>>> "))
}
