//! The large packs that the working trees of a leaf share, as hard links.
//!
//! Unlike alternates, links leave each `.git` whole when it is copied, moved or mounted alone, and let each tree prune
//! without knowing what the others use.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use foldhash::HashSet;
use weir_format::Id;
use weir_os::files::allow_absence;

use crate::pack::Pack;

/// Exclusive access to the directory of shared packs. It is held while a large pack is written, so that trees which
/// need the same one write it once.
pub(crate) struct SharedPacks {
    directory: PathBuf,
    _lock: File,
}

impl SharedPacks {
    pub(crate) fn lock(directory: &Path) -> io::Result<Self> {
        match fs::create_dir(directory) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let lock = File::open(directory)?;
        lock.lock()?;
        Ok(Self {
            directory: directory.to_owned(),
            _lock: lock,
        })
    }

    /// Returns the pack with the most of `needed_ids`, among those in which they are three quarters of the blobs.
    pub(crate) fn find_pack(&self, needed_ids: &HashSet<Id>) -> io::Result<Option<Pack>> {
        let (mut best_pack, mut best_count) = (None, 0);
        for path in Pack::list_paths(&self.directory)? {
            let Some(pack) = Pack::open(path)? else {
                continue;
            };
            let count = pack
                .blob_ids
                .iter()
                .filter(|(id, _)| needed_ids.contains(id))
                .count();
            if count > best_count && count * 4 >= pack.blob_ids.len() * 3 {
                (best_pack, best_count) = (Some(pack), count);
            }
        }
        Ok(best_pack)
    }

    /// Adds `pack`, and deletes the packs to which no tree has a link.
    pub(crate) fn add_pack(&self, pack: &Pack) -> io::Result<()> {
        for path in Pack::list_paths(&self.directory)? {
            let metadata = allow_absence(path.with_extension("pack").metadata())?;
            if metadata.is_none_or(|metadata| metadata.nlink() == 1) {
                Pack::delete(&path)?;
            }
        }
        pack.link_into(&self.directory).map(drop)
    }
}
