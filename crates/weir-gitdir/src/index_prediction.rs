//! Predicts the entries of the index after a commit from the files, since the store does not show the commit yet.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use gix_index::entry::{Flags, Stat};

use crate::files::Files;
use crate::index::{Index, Replacement};
use crate::index_update::convert_stat;
use crate::resets::hash_file;

/// Reading more files, or more bytes in all, could take longer than writing the index.
pub(crate) const MAX_DRAFT_FILE_COUNT: usize = 32;
const MAX_DRAFT_CONTENT_BYTES: u64 = 1 << 20;

/// Gives `index` a draft in which the sorted `paths` have the present files of `tree_root`, unless those are too large.
pub(crate) fn write_commit_draft(
    files: &Files,
    tree_root: &Path,
    index: &Index,
    paths: &[Vec<u8>],
) -> io::Result<()> {
    let (mut replacements, mut content_bytes) = (Vec::new(), 0);
    for path in paths {
        let full_path = tree_root.join(OsStr::from_bytes(path));
        let (mut file, mut stat) = (None, Stat::default());
        // A deleted file's parent can be a file now.
        if let Ok(raw_stat) = rustix::fs::lstat(&full_path) {
            content_bytes += raw_stat.st_size as u64;
            if content_bytes > MAX_DRAFT_CONTENT_BYTES {
                return Ok(());
            }
            (file, stat) = (hash_file(&full_path)?, convert_stat(raw_stat));
        }
        // The update keeps an entry that git has staged, unless it has no stat data.
        let is_irregular =
            || (index.iterate_irregular_entries()).any(|entry| entry.get_path() == path);
        if file != index.find_file(path) || is_irregular() {
            replacements.push(Replacement {
                path,
                file,
                flags: Flags::empty(),
                stat,
                min_index: 0,
            });
        }
    }
    index.write_draft(files, &replacements)
}
