//! Keeps the commits that no hub has acknowledged through `git clean -ffdx`, which deletes everything but `.git`.
//!
//! While a leaf has such commits, or a sandbox that may make some, its [`LinkLocation`] has hard links to the store's log. A
//! command that finds those and no `.weir` makes a leaf of them.
//!
//! `git clean` may run at any time, so the absence of a link's source is never a reason to delete that link.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::{DirEntryExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use weir_format::Id;
use weir_gitdir::GitDirectory;
use weir_node::{
    ClientConfig, Connectivity, LEAF_CONFIG_FILE, LEAF_DIRECTORY, LEAF_STORE_DIRECTORY, LeafHandle,
};
use weir_os::confinement::run_unconfined;
use weir_os::files::{allow_absence, create_directory, sync_directory};
use weir_sync::list_unresolvable_commits;
use weir_worktree::WorkingTree;

use super::Leaf;
use super::git_update::convert_git_error;
use super::link_location::{LinkLocation, is_trusted_directory};
use super::open_log::{OpenLog, get_log_path, parse_segment};
use super::sandboxes::{RECORD_EXTENSION, REMOVED_RECORD_EXTENSION, SANDBOX_DIRECTORY};
use crate::location::{SANDBOX_MARKER_FILE, is_trusted_user};
use crate::operations::DEFAULT_BRANCH;
use crate::secrets::exclude_from_commits;
use crate::tree_state::saved::STATE_DIRECTORY;
use crate::{ApiError, ApiResult, Context, ErrorCode, PathContext};

/// The links, in a [`LinkLocation`]. A lock on the location guards this and the next directory.
pub(super) const LINK_DIRECTORY: &str = "leaf";
/// The root in which a `.weir` is built before it is moved into place.
const STAGING_DIRECTORY: &str = "new-root";
/// Has the working tree's journal. It is linked if git's `HEAD` does not show what is checked out.
const TREE_STATE_DIRECTORY: &str = "worktree";
/// The log, and the commits that a `push` lands. A tree of 0.5.0 or earlier has those in the last three.
const LINKED_DIRECTORIES: [&str; 5] = [
    LEAF_STORE_DIRECTORY,
    STATE_DIRECTORY,
    "unlanded",
    "unlanded-imports",
    "offline-commits",
];

/// Makes the links current and durable, or deletes them if the hubs have every commit. It logs its error.
pub(crate) fn protect_unpushed_commits(leaf: &Leaf) -> ApiResult<()> {
    if leaf.write_access.is_err() {
        return Ok(());
    }
    let result = match leaf.is_sandboxed() {
        true => {
            let status = leaf.node.get_identity_status().unwrap_or_default();
            let segment = leaf.node.store().get_durable_segment();
            (leaf.segment_links).link_through(segment, status.unacknowledged_count > 0)
        }
        false => update_store_links(leaf),
    };
    result.inspect_err(
        |error| tracing::warn!(%error, "`git clean -ffdx` may delete unpushed commits"),
    )
}

/// Confirms the new manifest `id`, whose links have failed with `link_error`, only once the hubs have acknowledged it.
pub(crate) fn confirm_unlinked_commit(
    id: Id,
    link_error: &ApiError,
    leaf: &Leaf,
    context: &Context,
) -> ApiResult<()> {
    if leaf.node.get_status()?.unacknowledged_count == 0 {
        return Ok(());
    }
    let message = format!(
        "{id:.12} is committed, but `git clean -ffdx` would delete it, since the links to the store have failed: {link_error}"
    );
    if leaf.connectivity != Connectivity::Offline && leaf.push_manifest(id, context).is_ok() {
        return Ok(());
    }
    Err(ApiError::new(ErrorCode::InvalidState, message)
        .with_hint("run `weir push`, and commit with `--push` until that cause is removed")
        .with_detail("id", id))
}

/// Links the log's new segments for the commands of all sandboxes of one leaf.
pub(super) struct SegmentLinks {
    /// The host's `.weir`.
    leaf_directory: PathBuf,
    /// Only a process whose store is still in `leaf_directory` may change the links.
    open_log: Option<OpenLog>,
    /// This segment and all earlier ones have links.
    linked_segment: AtomicU32,
}

impl SegmentLinks {
    /// `open_log` is from before the store was opened, and is `None` if that has created the store.
    pub(super) fn new(leaf_directory: &Path, open_log: Option<OpenLog>) -> ApiResult<Self> {
        Ok(Self {
            leaf_directory: leaf_directory.to_owned(),
            open_log: match open_log {
                None => OpenLog::open(leaf_directory)?,
                open_log => open_log,
            },
            linked_segment: AtomicU32::new(0),
        })
    }

    fn has_open_log(&self, directory: &Path) -> io::Result<bool> {
        let store_directory = directory.join(LEAF_STORE_DIRECTORY);
        (self.open_log.as_ref()).map_or(Ok(false), |log| log.is_in(&store_directory))
    }

    /// Fails if the open store has been deleted. The links may then be its last copy, or belong to a restored leaf.
    fn require_open_store(&self) -> ApiResult<()> {
        let directory = &self.leaf_directory;
        match self.has_open_log(directory).with_path(directory)? {
            true => Ok(()),
            false => Err(self.create_deletion_error()),
        }
    }

    /// Fails unless `directory` has links to the open store's first log file and to that of `segment`.
    fn require_links(&self, directory: &Path, segment: u32) -> ApiResult<()> {
        let path = get_log_path(&directory.join(LEAF_STORE_DIRECTORY), segment.max(1));
        match self.has_open_log(directory).with_path(directory)? && path.exists() {
            true => Ok(()),
            false => Err(self.create_deletion_error()),
        }
    }

    fn create_deletion_error(&self) -> ApiError {
        let message = format!(
            "the store of {} has been deleted or replaced since this process opened it",
            self.leaf_directory.display()
        );
        ApiError::new(ErrorCode::InvalidState, message)
    }

    /// Returns once `segment`, whose files exist, and all earlier segments have links. The caller may be confined. If it
    /// `has_unpushed_write`, earlier calls do not count, since git may have made the repository after them.
    fn link_through(self: &Arc<Self>, segment: u32, has_unpushed_write: bool) -> ApiResult<()> {
        if has_unpushed_write || segment > self.linked_segment.load(Ordering::SeqCst) {
            let links = Arc::clone(self);
            run_unconfined(move || Ok(link_new_log_files(&links, segment)))??;
            self.linked_segment.fetch_max(segment, Ordering::SeqCst);
        }
        Ok(())
    }
}

/// Links the log files that have no link. It deletes no link, because `git clean` may be running.
fn link_new_log_files(links: &SegmentLinks, segment: u32) -> ApiResult<()> {
    let leaf_directory = &links.leaf_directory;
    let locations = LinkLocation::list_for_leaf(leaf_directory);
    let Some(location) = locations.first() else {
        return Ok(());
    };
    let directory = location.path.join(LINK_DIRECTORY);
    if !directory.join(LEAF_CONFIG_FILE).try_exists()? {
        return update_location(location, links, || segment, |_| true, || Ok(true));
    }
    let destination = directory.join(LEAF_STORE_DIRECTORY);
    let _lock = lock_directory(&location.path)?;
    links.require_open_store()?;
    let linked_names =
        BTreeSet::from_iter(list_entries(&destination)?.iter().map(DirEntry::file_name));
    let source = leaf_directory.join(LEAF_STORE_DIRECTORY);
    let mut names = Vec::from_iter(list_entries(&source)?.iter().map(DirEntry::file_name));
    names.retain(|name| !linked_names.contains(name));
    create_links(&names, &source, &destination).with_path(&destination)?;
    links.require_links(&directory, segment)
}

/// Durably links the files `names` of `source` into `destination`, unless they have been deleted.
fn create_links(names: &[OsString], source: &Path, destination: &Path) -> io::Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    let link_and_sync = || {
        create_directory(destination, 0o700)?;
        for name in names {
            allow_absence(fs::hard_link(source.join(name), destination.join(name)))?;
        }
        sync_directory(destination)
    };
    // The next call would not sync a link that exists.
    link_and_sync().inspect_err(|_| {
        for name in names.iter().filter(|name| source.join(name).exists()) {
            let _ = fs::remove_file(destination.join(name));
        }
    })
}

fn update_store_links(leaf: &Leaf) -> ApiResult<()> {
    let locations = LinkLocation::list_for_leaf(&leaf.directory);
    let Some((location, old_locations)) = locations.split_first() else {
        return Ok(());
    };
    let store = leaf.node.store();
    let has_tree = |name: &OsStr| (leaf.sandboxes.list().iter()).any(|tree| name == &*tree.name);
    let needs_links = || {
        let has_sandbox = !leaf.node.list_identities().is_empty();
        // A commit whose history the hubs lack leaves the outbox without an acknowledgement.
        Ok(has_sandbox
            || leaf.node.get_status()?.unacknowledged_count > 0
            || !list_unresolvable_commits(store).is_empty())
    };
    let get_segment = || store.get_durable_segment();
    update_location(
        location,
        &leaf.segment_links,
        get_segment,
        has_tree,
        needs_links,
    )?;
    // A restoration must not find outdated links.
    for old in old_locations
        .iter()
        .filter(|old| is_trusted_directory(&old.path))
    {
        delete_links(old).with_path(&old.path)?;
    }
    Ok(())
}

/// Fails if the leaf is in another's git repository that cannot hold the links, so that only a push protects a commit.
pub(crate) fn require_store_links(leaf: &Leaf) -> ApiResult<()> {
    let location = LinkLocation::list_for_leaf(&leaf.directory)
        .into_iter()
        .next();
    let Some(LinkLocation {
        path,
        is_external: true,
    }) = location
    else {
        return Ok(());
    };
    let directory = path.with_file_name("");
    let probe_path = path.with_extension(format!("{:016x}", rand::random::<u64>()));
    let result = create_directory(&directory, 0o700)
        .and_then(|()| fs::hard_link(leaf.directory.join(LEAF_CONFIG_FILE), &probe_path))
        .and_then(|()| fs::remove_file(&probe_path));
    result.map_err(|error| {
        let message = format!(
            "`git clean -ffdx` would delete an unpushed commit, since {} cannot hold links to the store: {error}",
            directory.display()
        );
        ApiError::new(ErrorCode::InvalidState, message)
            .with_hint("commit with `--push`, or move the leaf out of that git repository")
    })
}

/// `get_segment` returns the open store's last durable segment, and `has_tree` whether a sandbox has that name.
fn update_location(
    location: &LinkLocation,
    links: &SegmentLinks,
    get_segment: impl Fn() -> u32,
    has_tree: impl Fn(&OsStr) -> bool,
    needs_links: impl Fn() -> ApiResult<bool>,
) -> ApiResult<()> {
    let leaf_directory = &links.leaf_directory;
    if location.is_external && needs_links()? {
        create_directory(&location.path, 0o700).with_path(&location.path)?;
    }
    let directory = location.path.join(LINK_DIRECTORY);
    let Some(_lock) = lock_directory(&location.path).with_path(&directory)? else {
        return Ok(());
    };
    links.require_open_store()?;
    if !needs_links()? {
        return delete_links(location).with_path(&directory);
    }
    let segment = get_segment();
    let links_other_store = !links.has_open_log(&directory).with_path(&directory)?;
    let tree_state_directory = location.is_external.then_some(TREE_STATE_DIRECTORY);
    for name in LINKED_DIRECTORIES
        .into_iter()
        .chain([SANDBOX_DIRECTORY])
        .chain(tree_state_directory)
    {
        let is_obsolete = |file_name: &OsStr| match name {
            LEAF_STORE_DIRECTORY => {
                links_other_store
                    || parse_segment(file_name).is_some_and(|number| number > get_segment())
            }
            SANDBOX_DIRECTORY => !Path::new(file_name).file_stem().is_some_and(&has_tree),
            STATE_DIRECTORY | TREE_STATE_DIRECTORY => false,
            // The migration has moved these files into the state.
            _ => directory.join(STATE_DIRECTORY).exists(),
        };
        link_files(
            &leaf_directory.join(name),
            &directory.join(name),
            is_obsolete,
        )
        .with_path(&directory)?;
    }
    links.require_links(&directory, segment)?;
    // The configuration comes last, and so shows that the links are complete.
    if !directory
        .join(LEAF_CONFIG_FILE)
        .try_exists()
        .with_path(&directory)?
    {
        let mut config = ClientConfig::load(&leaf_directory.join(LEAF_CONFIG_FILE))?;
        config.token.clear();
        config.save(&directory.join(LEAF_CONFIG_FILE))?;
    }
    Ok(())
}

/// Gives `root` a `.weir` again, if it has none and the links exist.
pub(crate) fn restore_deleted_leaf(root: &Path) -> ApiResult<()> {
    let leaf_directory = root.join(LEAF_DIRECTORY);
    let is_deleted = || is_leaf_deleted(&leaf_directory);
    if !is_deleted().with_path(&leaf_directory)? {
        return Ok(());
    }
    // Another user's configuration could send the commits anywhere.
    let has_trusted_links = |location: &LinkLocation| {
        let path = location.path.join(LINK_DIRECTORY).join(LEAF_CONFIG_FILE);
        path.metadata()
            .is_ok_and(|metadata| is_trusted_user(metadata.uid()))
            && (!location.is_external || is_trusted_directory(&location.path))
    };
    let Some(location) = LinkLocation::list(root).into_iter().find(has_trusted_links) else {
        return Ok(());
    };
    let directory = location.path.join(LINK_DIRECTORY);
    let config_path = directory.join(LEAF_CONFIG_FILE);
    let lock = lock_directory(&location.path).with_path(&directory)?;
    if lock.is_none() || !is_deleted().with_path(&leaf_directory)? {
        return Ok(());
    }
    let staging_root = location.path.join(STAGING_DIRECTORY);
    let staged_directory = staging_root.join(LEAF_DIRECTORY);
    let [old_sandboxes, staged_sandboxes] =
        [&leaf_directory, &staged_directory].map(|path| path.join(SANDBOX_DIRECTORY));
    // An interrupted restoration may have moved mount points, which cannot be deleted.
    allow_absence(fs::rename(&staged_sandboxes, &old_sandboxes)).with_path(&staged_sandboxes)?;
    allow_absence(fs::remove_dir_all(&staging_root)).with_path(&staging_root)?;
    create_directory(&staged_directory, 0o700).with_path(&staged_directory)?;
    LeafHandle::create(&staged_directory, &ClientConfig::load(&config_path)?)?;
    exclude_from_commits(&staged_directory)?;
    for name in LINKED_DIRECTORIES {
        copy_files(&directory.join(name), &staged_directory.join(name)).with_path(&directory)?;
    }
    if location.is_external {
        WorkingTree::recreate(&staging_root, &directory.join(TREE_STATE_DIRECTORY))?;
    } else {
        // The new tree has nothing checked out, until its first command follows git.
        let branch = GitDirectory::forget_head(&root.join(".git"))
            .map_err(|error| convert_git_error(error, root))?;
        WorkingTree::create(
            &staging_root,
            branch.as_deref().unwrap_or(DEFAULT_BRANCH),
            Default::default(),
        )?;
    }
    remove_remnants(&leaf_directory)
        .and_then(|()| allow_absence(fs::rename(&old_sandboxes, &staged_sandboxes)))
        .and_then(|_| {
            copy_records_as_removed(&directory.join(SANDBOX_DIRECTORY), &staged_sandboxes)
        })
        .and_then(|()| fs::rename(&staged_directory, &leaf_directory))
        .and_then(|()| sync_directory(root))
        .and_then(|()| fs::remove_dir(&staging_root))
        .with_path(&leaf_directory)
}

/// Whether `leaf_directory` is absent, or has lost its configuration and log. git leaves the mount points of sandboxes,
/// and whatever the daemon changes during the deletion.
fn is_leaf_deleted(leaf_directory: &Path) -> io::Result<bool> {
    let Some(metadata) = allow_absence(leaf_directory.symlink_metadata())? else {
        return Ok(true);
    };
    if !metadata.is_dir() {
        return Ok(false);
    }
    // The other entries are those of a linked tree, of a sandbox's, and of one that is being created.
    let may_exist = |name| {
        !allow_absence(leaf_directory.join(name).symlink_metadata())
            .is_ok_and(|entry| entry.is_none())
    };
    if [LEAF_CONFIG_FILE, "leaf", SANDBOX_MARKER_FILE, "incomplete"]
        .into_iter()
        .any(may_exist)
    {
        return Ok(false);
    }
    let is_log = |entry: &DirEntry| entry.path().extension() == Some("log".as_ref());
    Ok(!(list_entries(&leaf_directory.join(LEAF_STORE_DIRECTORY))?.iter()).any(is_log))
}

/// Deletes what the daemon has written to `leaf_directory` during its deletion.
fn remove_remnants(leaf_directory: &Path) -> io::Result<()> {
    for entry in list_entries(leaf_directory)? {
        if entry.file_name() == SANDBOX_DIRECTORY {
            continue;
        }
        allow_absence(match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path()),
            false => fs::remove_file(entry.path()),
        })?;
    }
    Ok(())
}

/// git has deleted the sandboxes' files. These records make the daemon detach their mounts.
fn copy_records_as_removed(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in list_entries(source)? {
        create_directory(destination, 0o700)?;
        let path = (destination.join(entry.file_name())).with_extension(REMOVED_RECORD_EXTENSION);
        fs::copy(entry.path(), &path)?;
        File::open(path)?.sync_all()?;
        sync_directory(destination)?;
    }
    Ok(())
}

/// Returns `None` if `path` does not exist.
fn lock_directory(path: &Path) -> io::Result<Option<File>> {
    let file = allow_absence(File::open(path))?;
    file.as_ref().map(File::lock).transpose()?;
    Ok(file)
}

fn delete_links(location: &LinkLocation) -> io::Result<()> {
    let directory = location.path.join(LINK_DIRECTORY);
    allow_absence(fs::remove_file(directory.join(LEAF_CONFIG_FILE)))?;
    let path = if location.is_external {
        &location.path
    } else {
        &directory
    };
    allow_absence(fs::remove_dir_all(path)).map(drop)
}

/// Lists the entries of `directory`, apart from the store's index. A leaf rebuilds that from the log.
fn list_entries(directory: &Path) -> io::Result<Vec<DirEntry>> {
    let entries = allow_absence(fs::read_dir(directory))?
        .into_iter()
        .flatten();
    let mut entries = entries.collect::<io::Result<Vec<_>>>()?;
    if directory.ends_with(LEAF_STORE_DIRECTORY) {
        entries.retain(|entry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            name.ends_with(".log")
                || name.ends_with(".summary")
                || name.starts_with("weir-store-format")
        });
    } else if directory.ends_with(TREE_STATE_DIRECTORY) {
        entries.retain(|entry| entry.file_name().to_string_lossy().starts_with("journal-"));
    } else if directory.ends_with(SANDBOX_DIRECTORY) {
        entries.retain(|entry| entry.path().extension() == Some(RECORD_EXTENSION.as_ref()));
    }
    Ok(entries)
}

/// Makes `destination` hold a hard link to each entry of `source`. It keeps a link without a source unless that
/// `is_obsolete`.
fn link_files(
    source: &Path,
    destination: &Path,
    is_obsolete: impl Fn(&OsStr) -> bool,
) -> io::Result<()> {
    let identify = |entry: &DirEntry| (entry.file_name(), entry.ino());
    let mut missing = BTreeMap::from_iter(list_entries(source)?.iter().map(identify));
    for link in list_entries(destination)? {
        let name = link.file_name();
        match missing.get(&name) {
            Some(&inode) if inode == link.ino() => drop(missing.remove(&name)),
            None if !is_obsolete(&name) => {}
            _ => fs::remove_file(link.path())?,
        }
    }
    let names = Vec::from_iter(missing.into_keys());
    create_links(&names, source, destination)
}

/// Copies and does not move, since the deleted leaf's daemon may still append to the log.
fn copy_files(source: &Path, destination: &Path) -> io::Result<()> {
    let mut paths: Vec<PathBuf> = list_entries(source)?.iter().map(DirEntry::path).collect();
    // A summary must not have a frame that the copy of its log lacks.
    paths.sort_by(|left, right| right.cmp(left));
    create_directory(destination, 0o700)?;
    for path in paths {
        let new_path = destination.join(path.file_name().expect("an entry has a name"));
        if path.is_symlink() {
            symlink(path.read_link()?, new_path)?;
        } else {
            fs::copy(&path, &new_path)?;
            File::open(new_path)?.sync_all()?;
        }
    }
    sync_directory(destination)
}
