//! The [base](super::base_file) that a leaf offers to its new mounted trees.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use weir_format::{Id, Kind};
use weir_history::{History, HistoryError, Tree};
use weir_os::files::replace_file;
use weir_os::threads::{get_core_count, map_on_threads};

use super::base_file::{BaseFile, encode_base};
use super::protocol::{BaseOffer, ExpectedFile, FileChange, NewFile};

/// In the leaf's directory. Each repairs damage to the other in the trees that link them.
const FILE_NAMES: [&str; 2] = ["mount-base", "mount-base.copy"];
/// A new base is written if a tree would differ from it in more files than this, plus one in [`CHANGED_FILE_DIVISOR`].
const MIN_REPLACING_CHANGE_COUNT: usize = 256;
const CHANGED_FILE_DIVISOR: usize = 6;
const MAX_THREAD_COUNT: usize = 8;

pub(super) struct LeafBase {
    /// The lock is held while the files are read or replaced.
    paths: Mutex<[PathBuf; 2]>,
}

impl LeafBase {
    pub(super) fn new(leaf_directory: &Path) -> Self {
        Self {
            paths: Mutex::new(FILE_NAMES.map(|name| leaf_directory.join(name))),
        }
    }

    /// Returns the durable files of a base, and how the manifest `id` differs from it.
    pub(super) fn prepare_offer(
        &self,
        history: &History,
        id: Id,
        read_length: impl Fn(Id) -> Result<u64, HistoryError> + Sync,
    ) -> Result<([File; 2], BaseOffer), HistoryError> {
        let tree = history.load_tree(id)?;
        let paths = self.paths.lock();
        if let Some(offer) = reuse_base(&paths, history, &tree) {
            return Ok(offer);
        }
        let files = Vec::from_iter(tree.iterate_files());
        let thread_count = get_core_count()
            .min(MAX_THREAD_COUNT)
            .min(files.len() / 1000);
        let sizes = map_on_threads(&files, thread_count, |(_, file)| {
            let is_blob = file.content.kind == Kind::Blob;
            is_blob.then(|| read_length(file.content.id)).transpose()
        })?;
        let files = files.into_iter().zip(sizes);
        let bytes = encode_base(id, files.map(|((path, file), size)| (path, file, size)))?;
        for path in &*paths {
            let write = |file: &mut File| file.write_all(&bytes);
            replace_file(path, &path.with_extension("new"), 0o400, write)?;
        }
        reuse_base(&paths, history, &tree).ok_or(io::Error::from(io::ErrorKind::InvalidData).into())
    }
}

/// Returns `None` if the base is absent, damaged, of a manifest that the store no longer has, or far from `tree`.
fn reuse_base(
    paths: &[PathBuf; 2],
    history: &History,
    tree: &Tree,
) -> Option<([File; 2], BaseOffer)> {
    let files = [File::open(&paths[0]).ok()?, File::open(&paths[1]).ok()?];
    let base = BaseFile::open(&files[0]).ok()?;
    if BaseFile::open(&files[1]).ok()?.get_checksum() != base.get_checksum() {
        return None;
    }
    let changes = history.load_tree(base.get_manifest_id()).ok()?.diff(tree);
    if changes.len() > MIN_REPLACING_CHANGE_COUNT + base.count_files() / CHANGED_FILE_DIVISOR {
        return None;
    }
    let added_count = changes.iter().filter(|change| change.old.is_none()).count();
    let deleted_count = changes.iter().filter(|change| change.new.is_none()).count();
    let changes = changes.into_iter().map(|change| FileChange {
        path: change.path.into(),
        expected: change.old.map_or(ExpectedFile::Absent, ExpectedFile::File),
        new: change.new.map(NewFile::Stored),
    });
    let offer = BaseOffer {
        checksum: base.get_checksum(),
        file_count: base.count_files() + added_count - deleted_count,
        changes: changes.collect(),
    };
    Some((files, offer))
}
