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
use crate::location::is_trusted_user;
use crate::secrets::{IGNORE_FILE, exclude_from_commits};

/// Starts the name of a location beside the repository, for when the state directory cannot hold the links.
const SIBLING_PREFIX: &str = ".weir-unpushed-";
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
    /// Whether it is outside `.git`, since weir never changes one that it did not make.
    pub is_external: bool,
    /// Whether it is among the repository's files, which `git clean` deletes.
    pub is_in_repository: bool,
}

impl LinkLocation {
    /// Lists the locations of `root`, best first. There is none if `root` is in no git repository, or its `.git` is inside
    /// `.weir`, as a mounted tree's is.
    pub(super) fn list(root: &Path) -> Vec<Self> {
        let git_directory = root.join(".git");
        // An error is reported by the first use of the location.
        if GitDirectory::exists(&git_directory).unwrap_or(true) {
            return Vec::from_iter((!git_directory.is_symlink()).then(|| Self {
                path: git_directory.join("weir"),
                is_external: false,
                is_in_repository: false,
            }));
        }
        let repository = root.ancestors().find(|path| path.join(".git").exists());
        let Some((repository, name)) =
            repository.and_then(|path| Some((path, build_location_name(root, path)?)))
        else {
            return Vec::new();
        };
        let state_directory = std::env::var_os("XDG_STATE_HOME")
            .map(PathBuf::from)
            .filter(|path| path.is_absolute())
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let paths = [
            state_directory.map(|path| path.join("weir/unpushed").join(&name)),
            repository
                .parent()
                .map(|path| path.join(format!("{SIBLING_PREFIX}{name}"))),
        ];
        let locations = paths.into_iter().flatten().map(|path| Self {
            is_in_repository: path.starts_with(repository),
            is_external: true,
            path,
        });
        locations.collect()
    }

    /// Creates the external location of `root`, and deletes the expired or excess ones of trees that are gone.
    pub(super) fn create_external(&self, root: &Path) -> io::Result<()> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&self.path)?;
        // Other users may be able to write beside the repository.
        if !is_trusted_directory(&self.path) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        // The location may be inside a working tree. Rewriting the rule would hide it from a concurrent scan.
        let parent_directory = self.path.with_file_name("");
        let is_sibling = has_sibling_name(&self.path);
        let ignored_directory = if is_sibling {
            &self.path
        } else {
            &parent_directory
        };
        let ignore_metadata = allow_absence(ignored_directory.join(IGNORE_FILE).metadata())?;
        if ignore_metadata.is_none_or(|metadata| metadata.len() == 0) {
            exclude_from_commits(ignored_directory).map_err(io::Error::other)?;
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
            if has_sibling_name(&path) == is_sibling
                && is_trusted_directory(&path)
                && let Ok(root) = path.join(ROOT_LINK).read_link()
                && Self::list(&root)
                    .iter()
                    .all(|location| location.path != path)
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

/// The name survives a move of the repository, and differs for a new directory or `.git` that gets the same inode.
fn build_location_name(root: &Path, repository: &Path) -> Option<String> {
    let root_metadata = root.metadata().ok()?;
    Some(format!(
        "{}-{}-{}",
        root_metadata.ino(),
        get_birth_nanoseconds(&root_metadata)?,
        get_birth_nanoseconds(&repository.join(".git").metadata().ok()?)?
    ))
}

fn has_sibling_name(path: &Path) -> bool {
    path.file_name()
        .is_some_and(|name| name.to_string_lossy().starts_with(SIBLING_PREFIX))
}

pub(super) fn is_trusted_directory(path: &Path) -> bool {
    path.symlink_metadata()
        .is_ok_and(|metadata| metadata.is_dir() && is_trusted_user(metadata.uid()))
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
