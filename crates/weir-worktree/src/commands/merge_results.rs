//! Tells the automatic result of a pending merge from its resolution.

use bytes::Bytes;
use weir_format::Mode;

use crate::disk::{Timestamp, hash_path};
use crate::open_tree::OpenTree;
use crate::{Error, Result, TreeContext};

/// What the pending merge left at a path that it changed.
pub struct MergedFile {
    /// The path.
    pub path: Vec<u8>,
    /// `None` if the merge deleted the file.
    pub mode: Option<Mode>,
    /// The content, unless the file still has it.
    pub content: Option<Bytes>,
}

/// Returns `None` unless a merge is pending and its result is known.
pub(crate) fn list_merged_files(
    tree: &OpenTree,
    context: TreeContext<'_>,
) -> Result<Option<Vec<MergedFile>>> {
    let Some(merge) = (tree.state().merge.as_ref()).filter(|merge| merge.files.is_some()) else {
        return Ok(None);
    };
    let history = context
        .history
        .with_local_blobs(tree.journal.conflict_records());
    let mut cursor = tree.disk.create_cursor();
    let mut files = Vec::new();
    for (path, result) in merge.iterate_results() {
        let mut content = None;
        if let Some(result) = result
            && hash_path(&mut cursor, path, Timestamp::MIN)?.is_none_or(|(file, _)| file != result)
        {
            content = history
                .read_content(result.content, usize::MAX)
                .map_err(|error| Error::from_content(path, error))?;
        }
        files.push(MergedFile {
            path: path.to_vec(),
            mode: result.map(|file| file.mode),
            content,
        });
    }
    Ok(Some(files))
}
