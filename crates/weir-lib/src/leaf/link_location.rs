//! Where a leaf keeps the links to its store that `git clean` must not reach.

use std::fs::{self, DirBuilder, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use weir_gitdir::GitDirectory;
use weir_node::LEAF_STORE_DIRECTORY;
use weir_os::files::allow_absence;

use super::store_links::LINK_DIRECTORY;
use crate::secrets::{IGNORE_FILE, exclude_from_commits};

/// In an external location, a symlink to the root of its tree.
const ROOT_LINK: &str = "root";
/// How long an external location stays after its last use, if its tree and its store are gone. The tree may only have
/// been moved and cleaned.
const ORPHAN_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);
/// How long every such location stays.
const MIN_ORPHAN_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// How many stay for longer, since each can hold a whole store. Those that were used last are kept.
const MAX_ORPHAN_COUNT: usize = 4;

/// A directory for the links of one leaf. It need not exist if it `is_external`.
pub(super) struct LinkLocation {
    pub path: PathBuf,
    /// Whether it is in the user's state directory, since weir never changes a `.git` that it did not make.
    pub is_external: bool,
}

impl LinkLocation {
    /// Returns `None` if `root` is in no git repository, or its `.git` is inside `.weir`, as a mounted tree's is.
    pub(super) fn find(root: &Path) -> Option<Self> {
        let git_directory = root.join(".git");
        if GitDirectory::exists(&git_directory).unwrap_or(false) {
            return (!git_directory.is_symlink()).then(|| Self {
                path: git_directory.join("weir"),
                is_external: false,
            });
        }
        let mut directories = root.ancestors();
        let git_metadata = directories.find_map(|path| path.join(".git").metadata().ok())?;
        let root_metadata = root.metadata().ok()?;
        // The name survives a move of the repository, and differs for a new directory or `.git` that gets the same inode.
        let name = format!(
            "{}-{}-{}",
            root_metadata.ino(),
            get_birth_nanoseconds(&root_metadata)?,
            get_birth_nanoseconds(&git_metadata)?
        );
        let state_directory = std::env::var_os("XDG_STATE_HOME")
            .map(PathBuf::from)
            .filter(|path| path.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(Self {
            path: state_directory.join("weir/unpushed").join(name),
            is_external: true,
        })
    }

    /// Creates the external location of `root`, and deletes the expired or excess ones of trees that are gone.
    pub(super) fn create_external(&self, root: &Path) -> io::Result<()> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.path)?;
        // The state directory may be inside a working tree. Rewriting the rule would hide it from a concurrent scan.
        let parent_directory = self.path.with_file_name("");
        let ignore_metadata = allow_absence(parent_directory.join(IGNORE_FILE).metadata())?;
        if ignore_metadata.is_none_or(|metadata| metadata.len() == 0) {
            exclude_from_commits(&parent_directory).map_err(io::Error::other)?;
        }
        let link_path = self.path.join(ROOT_LINK);
        allow_absence(fs::remove_file(&link_path))?;
        match symlink(root, link_path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let mut orphans = Vec::new();
        for entry in parent_directory.read_dir()? {
            let path = entry?.path();
            if let Ok(root) = path.join(ROOT_LINK).read_link()
                && Self::find(&root).is_none_or(|location| location.path != path)
                && !has_live_store(&path)
                && let Ok(time) = path.metadata().and_then(|metadata| metadata.modified())
            {
                orphans.push((time.elapsed().unwrap_or_default(), path));
            }
        }
        orphans.sort();
        for (index, (age, path)) in orphans.into_iter().enumerate() {
            if index >= MAX_ORPHAN_COUNT && age > MIN_ORPHAN_RETENTION || age > ORPHAN_RETENTION {
                allow_absence(fs::remove_dir_all(path))?;
            }
        }
        Ok(())
    }
}

/// Whether a store still has a file that the location at `path` links, as that of a moved tree does.
fn has_live_store(path: &Path) -> bool {
    let entries = path
        .join(LINK_DIRECTORY)
        .join(LEAF_STORE_DIRECTORY)
        .read_dir();
    entries.is_ok_and(|entries| {
        entries.flatten().any(|entry| {
            entry
                .metadata()
                .is_ok_and(|file| file.is_file() && file.nlink() > 1)
        })
    })
}

fn get_birth_nanoseconds(metadata: &Metadata) -> Option<u128> {
    let birth_time = metadata.created().ok()?;
    Some(birth_time.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}
