//! Where a leaf keeps the links to its store that `git clean` must not reach.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use weir_gitdir::GitDirectory;
use weir_os::files::allow_absence;

/// In an external location, a symlink to the root of its tree.
const ROOT_LINK: &str = "root";
/// How long an external location stays after its last use, if its tree has been deleted or moved.
const ORPHAN_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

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
        // The name survives a move of the repository, and differs for a new one that gets the same inodes.
        let birth_time = git_metadata
            .created()
            .ok()?
            .duration_since(UNIX_EPOCH)
            .ok()?;
        let name = format!("{}-{}", root.metadata().ok()?.ino(), birth_time.as_nanos());
        let state_directory = std::env::var_os("XDG_STATE_HOME")
            .map(PathBuf::from)
            .filter(|path| path.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(Self {
            path: state_directory.join("weir/unpushed").join(name),
            is_external: true,
        })
    }

    /// Creates the external location of `root`, and deletes the expired ones of other trees.
    pub(super) fn create_external(&self, root: &Path) -> io::Result<()> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.path)?;
        let link_path = self.path.join(ROOT_LINK);
        allow_absence(fs::remove_file(&link_path))?;
        match symlink(root, link_path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        for entry in self.path.with_file_name("").read_dir()? {
            let path = entry?.path();
            let modified_time = path.metadata().and_then(|metadata| metadata.modified());
            if modified_time
                .is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ORPHAN_RETENTION))
                && let Ok(root) = path.join(ROOT_LINK).read_link()
                && Self::find(&root).is_none_or(|location| location.path != path)
            {
                allow_absence(fs::remove_dir_all(path))?;
            }
        }
        Ok(())
    }
}
