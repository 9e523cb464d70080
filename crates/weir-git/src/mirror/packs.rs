//! Merging the packs of a mirror, which gets one for each export.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use bstr::ByteSlice;
use parking_lot::RwLock;
use weir_os::files::allow_absence;

use crate::Result;
use crate::process::{GitRepository, join_lines};
use crate::sync::sync_paths;

/// With more packs than this, they are merged.
const MAX_PACK_COUNT: usize = 48;
/// The deltas of a pack up to this size are computed again when it is merged.
const MAX_SMALL_PACK_BYTES: u64 = 8 << 20;

/// Removes the temporary files that git leaves if it fails or is killed while it writes a pack.
#[derive(Default)]
pub(super) struct PackWriters {
    /// Shared by the running writers.
    lock: RwLock<()>,
    has_failure: AtomicBool,
}

impl PackWriters {
    /// Calls `write`. After a failure, the next writer that ends while no other runs removes the files.
    pub(super) fn run_writer<T>(
        &self,
        repository: &GitRepository<'_>,
        write: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let guard = self.lock.read();
        let result = write();
        self.has_failure.fetch_or(result.is_err(), Ordering::SeqCst);
        drop(guard);
        if self.has_failure.load(Ordering::SeqCst)
            && let Some(_guard) = self.lock.try_write()
            && remove_temporary_files(repository).is_ok()
        {
            self.has_failure.store(false, Ordering::SeqCst);
        }
        result
    }
}

/// No process may be writing a pack.
pub(super) fn remove_temporary_files(repository: &GitRepository<'_>) -> Result<()> {
    for (directory, prefix) in [
        ("objects/pack", "tmp_"),
        ("objects/pack", ".tmp-"),
        (".", "fast_import_crash_"),
    ] {
        for entry in fs::read_dir(repository.0.join(directory))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(prefix) {
                allow_absence(fs::remove_file(entry.path()))?;
            }
        }
    }
    Ok(())
}

/// Keeps the number of packs logarithmic. It prunes no object.
pub(super) fn merge_packs(repository: &GitRepository<'_>) -> Result<()> {
    let directory = repository.0.join("objects/pack");
    let mut packs = list_packs(&directory)?;
    if packs.len() <= MAX_PACK_COUNT {
        return Ok(());
    }
    // fast-import stores each version of a file whole, and `git repack` tries no delta within one pack.
    packs.retain(|&(_, byte_count)| byte_count <= MAX_SMALL_PACK_BYTES);
    let arguments = [
        "pack-objects",
        "--quiet",
        "--stdin-packs",
        "--no-reuse-delta",
        "--delta-base-offset",
        "--non-empty",
        "--threads=2",
        "objects/pack/pack",
    ];
    let hashes = repository.run(&arguments, &join_lines(packs.iter().map(|(name, _)| name)))?;
    sync_paths([&directory])?;
    for (name, _) in packs {
        if !hashes
            .lines()
            .any(|hash| name.as_bytes().contains_str(hash))
        {
            for extension in ["idx", "pack", "rev", "bitmap"] {
                allow_absence(fs::remove_file(
                    directory.join(&name).with_extension(extension),
                ))?;
            }
        }
    }
    repository.run(
        &["repack", "--quiet", "-d", "--geometric=2", "--threads=2"],
        b"",
    )?;
    Ok(())
}

/// Removes the files of a killed `git fast-import`, on which the next one with the same pack would fail. Returns
/// whether the repository has a pack.
pub(super) fn remove_keep_files(repository: &GitRepository<'_>) -> Result<bool> {
    let mut has_pack = false;
    for entry in fs::read_dir(repository.0.join("objects/pack"))? {
        let path = entry?.path();
        has_pack |= path.extension() == Some("idx".as_ref());
        if path.extension() == Some("keep".as_ref()) {
            allow_absence(fs::remove_file(path))?;
        }
    }
    Ok(has_pack)
}

/// Returns the file name and the size of each complete pack.
fn list_packs(directory: &Path) -> Result<Vec<(String, u64)>> {
    let mut packs = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("pack-")
            && name.ends_with(".pack")
            && entry.path().with_extension("idx").try_exists()?
        {
            packs.push((name, entry.metadata()?.len()));
        }
    }
    Ok(packs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_packs_keep_objects_that_no_ref_reaches() {
        let directory = tempfile::tempdir().unwrap();
        let repository = GitRepository(directory.path());
        repository.run(&["init", "--quiet", "--bare"], b"").unwrap();
        for index in 0..=MAX_PACK_COUNT {
            let stream = format!("blob\ndata 4\n{index:04}\n");
            repository
                .run(
                    &["-c", "fastimport.unpackLimit=0", "fast-import"],
                    stream.as_bytes(),
                )
                .unwrap();
        }
        let list_objects = || {
            repository
                .run(&["cat-file", "--batch", "--batch-all-objects"], b"")
                .unwrap()
        };
        let expected = list_objects();
        merge_packs(&repository).unwrap();
        assert_eq!(
            list_packs(&directory.path().join("objects/pack"))
                .unwrap()
                .len(),
            1
        );
        assert_eq!(list_objects(), expected);
    }
}
