//! Finds the conflict markers that keep a pending merge from being committed.

use std::io::{BufRead, BufReader, Read};

use weir_format::limits::MAX_TEXT_MERGE_BYTES;
use weir_history::{Conflict, ConflictKind};

use crate::disk::open_file;
use crate::error::IoContext;
use crate::open_tree::OpenTree;
use crate::{Context, Error, PendingMerge, Result};

/// Fails if a conflicted file has more marker lines than in every parent. A file may document conflict markers.
pub(super) fn check_conflict_markers(
    tree: &OpenTree,
    context: Context<'_>,
    merge: &PendingMerge,
) -> Result<()> {
    let mut cursor = tree.disk.create_cursor();
    let mut marked_paths = Vec::new();
    let has_markers = |kind| matches!(kind, ConflictKind::Content | ConflictKind::AddAdd);
    for Conflict { path, .. } in merge
        .conflicts
        .iter()
        .filter(|conflict| has_markers(conflict.kind))
    {
        let Some(file) = open_file(&mut cursor, path)? else {
            continue;
        };
        let marker_count = count_marker_lines(file).in_operation("read", path)?;
        let mut allowed_count = 0;
        for &parent in &merge.parents {
            if marker_count > allowed_count
                && let Some(file) = context.history.load_tree(parent)?.find_file(path)
                && let Some(content) = context
                    .history
                    .read_content(file.content, MAX_TEXT_MERGE_BYTES)?
            {
                allowed_count =
                    allowed_count.max(count_marker_lines(&*content).in_operation("read", path)?);
            }
        }
        if marker_count > allowed_count {
            marked_paths.push(path.clone());
        }
    }
    if marked_paths.is_empty() {
        Ok(())
    } else {
        Err(Error::ConflictMarkers(marked_paths))
    }
}

/// `=======` is not counted, since it also underlines headings.
fn count_marker_lines(source: impl Read) -> std::io::Result<usize> {
    const MARKERS: [&[u8]; 3] = [b"<<<<<<< ", b"||||||| ", b">>>>>>> "];
    let mut reader = BufReader::new(source);
    let mut marker_count = 0;
    let mut line_start = Vec::new();
    while reader
        .by_ref()
        .take(MARKERS[0].len() as u64)
        .read_until(b'\n', &mut line_start)?
        > 0
    {
        marker_count += usize::from(MARKERS.contains(&line_start.as_slice()));
        if !line_start.ends_with(b"\n") {
            reader.skip_until(b'\n')?;
        }
        line_start.clear();
    }
    Ok(marker_count)
}
