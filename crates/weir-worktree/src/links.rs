//! The symlinks between a leaf and the working trees that `worktree add` gave it.
//!
//! Each direction has an absolute link, which survives a move of its own side, and a relative one, which survives a
//! move or a copy of both.
//!
//! | Link | Target |
//! |---|---|
//! | `TREE/.weir/leaf` | `LEAF` |
//! | `TREE/.weir/registration` | `LEAF/worktrees/NAME`, relatively. That entry shows that it is the same leaf |
//! | `LEAF/worktrees/NAME` | `TREE` |
//! | `LEAF/worktrees/NAME.relative` | `TREE`, relatively |

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Component, Path, PathBuf};

use weir_format::{Id, Kind};
use weir_os::files::allow_absence;
use weir_os::mount_table::MountTable;

use crate::error::IoContext;
use crate::mount::{UncoveredDirectory, is_server_paused};
use crate::{Result, TreeState, WorkingTree};

/// The stored state of each tree whose server does not answer, by its root.
type PausedTrees = BTreeMap<PathBuf, TreeState>;

pub(crate) const LEAF_LINK: &str = ".weir/leaf";
pub(crate) const REGISTRATION_LINK: &str = ".weir/registration";
const REGISTRY_DIRECTORY: &str = "worktrees";
const RELATIVE_EXTENSION: &str = "relative";

/// Returns the directory of the leaf that the tree at the canonical path `root` is linked to, if it is linked.
pub fn find_linked_leaf(root: &Path) -> Result<Option<PathBuf>> {
    let Some(leaf_directory) = resolve_link(&root.join(LEAF_LINK))? else {
        return Ok(None);
    };
    if let Some(entry) = resolve_link(&root.join(REGISTRATION_LINK))?
        && let Some(moved_directory) = entry.ancestors().nth(2)
        && moved_directory != leaf_directory
        && resolve_link(&entry)?.is_some()
    {
        return Ok(Some(moved_directory.to_owned()));
    }
    Ok(Some(leaf_directory))
}

/// The linked working trees of one leaf. All paths are canonical.
pub struct TreeRegistry<'a> {
    leaf_directory: &'a Path,
}

impl<'a> TreeRegistry<'a> {
    /// Returns the registry of the leaf whose metadata is in `leaf_directory`.
    pub fn new(leaf_directory: &'a Path) -> Self {
        Self { leaf_directory }
    }

    /// Creates the links between the tree at `root` and the leaf that do not exist.
    pub fn link_tree(&self, root: &Path) -> Result<()> {
        self.link_unlisted_tree(root)?;
        create_relative_link(&self.get_entry_path(root), &root.join(REGISTRATION_LINK))?;
        self.register_tree(root)
    }

    /// Lets the tree at `root` find the leaf, which does not list it.
    pub fn link_unlisted_tree(&self, root: &Path) -> Result<()> {
        let link = root.join(LEAF_LINK);
        if root.starts_with(self.leaf_directory) {
            create_relative_link(self.leaf_directory, &link)
        } else {
            create_link(self.leaf_directory, &link)
        }
    }

    /// Lists the tree at `root`, which may have been moved or copied there.
    fn register_tree(&self, root: &Path) -> Result<()> {
        let entry = self.get_entry_path(root);
        if resolve_link(&entry)?.is_some() {
            return Ok(());
        }
        let directory = self.leaf_directory.join(REGISTRY_DIRECTORY);
        fs::create_dir_all(&directory).at_path("create", &directory)?;
        create_relative_link(root, &entry.with_extension(RELATIVE_EXTENSION))?;
        create_link(root, &entry)
    }

    /// Returns whether a tree has been registered at `root`, whatever is there now.
    pub fn is_registered(&self, root: &Path) -> Result<bool> {
        Ok(resolve_link(&self.get_entry_path(root))?.is_some())
    }

    /// As [`Self::is_registered`], also if the tree is gone. It does not use `root`, whose server may be paused.
    pub fn has_entry(&self, root: &Path) -> bool {
        self.get_entry_path(root).is_symlink()
    }

    /// Forgets the tree that was at `root`. An entry that stays costs only time.
    pub fn unregister_tree(&self, root: &Path) {
        let entry = self.get_entry_path(root);
        for path in [entry.with_extension(RELATIVE_EXTENSION), entry] {
            let _ = fs::remove_file(path);
        }
    }

    /// Returns whether the tree at `root` is linked to this leaf.
    pub fn is_linked(&self, root: &Path) -> Result<bool> {
        Ok(find_linked_leaf(root)?.as_deref() == Some(self.leaf_directory))
    }

    /// Returns a link to each registered tree, without using those trees.
    pub fn list_entries(&self) -> Result<Vec<PathBuf>> {
        let directory = self.leaf_directory.join(REGISTRY_DIRECTORY);
        let entries =
            allow_absence(fs::read_dir(&directory)).at_path("list directory", &directory)?;
        let paths = entries.into_iter().flatten().map(|entry| Ok(entry?.path()));
        paths
            .collect::<std::io::Result<_>>()
            .at_path("list directory", &directory)
    }

    /// Returns the roots of the registered trees that still exist.
    pub fn list_roots(&self) -> Result<BTreeSet<PathBuf>> {
        self.list_roots_except(&BTreeMap::new())
    }

    /// As [`Self::list_roots`], without a lookup in any of `paused_trees`.
    pub fn list_roots_except(&self, paused_trees: &PausedTrees) -> Result<BTreeSet<PathBuf>> {
        let mut roots = BTreeSet::new();
        for entry in self.list_entries()? {
            if let Some(root) = resolve_link(&entry)?
                && !paused_trees.contains_key(&root)
                && self.is_linked(&root)?
                && WorkingTree::exists(&root)?
            {
                roots.insert(root);
            }
        }
        Ok(roots)
    }

    /// Finds the mounted trees whose servers do not answer, without a request through their mounts. The trees in such a
    /// tree are included, with an empty state.
    pub fn find_paused_trees(&self) -> Result<PausedTrees> {
        let text = fs::read("/proc/thread-self/mountinfo").unwrap_or_default();
        let table = MountTable::parse(&text);
        let mut roots = BTreeSet::new();
        for entry in self.list_entries()? {
            roots.extend(resolve_link(&entry)?);
        }
        let is_mounted = |root| {
            table
                .as_ref()
                .is_some_and(|table| table.count_mounts_at(root) > 0)
        };
        let (mut trees, mut views) = (PausedTrees::new(), BTreeMap::new());
        for root in &roots {
            // An outer tree precedes those in it.
            if root.ancestors().any(|path| trees.contains_key(path)) {
                trees.insert(root.clone(), TreeState::default());
                continue;
            }
            // The caller reports the error of a tree that cannot be examined, when it uses that.
            if is_mounted(root)
                && let (Some(parent), Some(name)) = (root.parent(), root.file_name())
                && let Ok(view) =
                    (views.entry(parent)).or_insert_with(|| UncoveredDirectory::open(parent))
                && let uncovered_root = view.get_path().join(name)
                && matches!(is_server_paused(&uncovered_root), Ok(true))
            {
                let state = WorkingTree::read_stored_state(&uncovered_root);
                trees.insert(root.clone(), state.ok().flatten().unwrap_or_default());
            }
        }
        Ok(trees)
    }

    /// Returns whether the removal of `root`, which [`Self::list_roots`] has listed, has begun or ended since.
    pub fn has_removal_begun(&self, root: &Path) -> Result<bool> {
        // A running removal can fail the first check, by deleting a directory that it lists.
        Ok(
            matches!(crate::is_partly_removed(root), Ok(true))
                || !self.list_roots()?.contains(root),
        )
    }

    fn get_entry_path(&self, root: &Path) -> PathBuf {
        let name = format!(
            "{:.32}",
            Id::compute(Kind::Blob, root.as_os_str().as_bytes())
        );
        self.leaf_directory.join(REGISTRY_DIRECTORY).join(name)
    }
}

/// Returns the absolute target of `link`, whose directory is canonical, if the link exists.
fn resolve_link(link: &Path) -> Result<Option<PathBuf>> {
    let Some(target) = allow_absence(fs::read_link(link)).at_path("read symlink", link)? else {
        return Ok(None);
    };
    let mut path = link.to_owned();
    path.pop();
    for component in target.components() {
        if component == Component::ParentDir {
            path.pop();
        } else {
            path.push(component);
        }
    }
    Ok(Some(path))
}

fn create_relative_link(target: &Path, link: &Path) -> Result<()> {
    let directory = link.parent().expect("the link is in a directory");
    let common_count = directory
        .components()
        .zip(target.components())
        .take_while(|(left, right)| left == right)
        .count();
    let parents = directory
        .components()
        .skip(common_count)
        .map(|_| Component::ParentDir);
    create_link(
        &parents
            .chain(target.components().skip(common_count))
            .collect::<PathBuf>(),
        link,
    )
}

/// An existing link was made by an earlier attempt.
fn create_link(target: &Path, link: &Path) -> Result<()> {
    match symlink(target, link) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result.at_path("create symlink", link),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_finds_its_leaf_after_a_move_of_both_or_of_itself() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |path: &str| directory.path().join(path);
        fs::create_dir_all(get_path("old/leaf/.weir")).unwrap();
        WorkingTree::create(&get_path("old/tree"), "main", Default::default()).unwrap();
        TreeRegistry::new(&get_path("old/leaf/.weir"))
            .link_tree(&get_path("old/tree"))
            .unwrap();

        fs::rename(get_path("old"), get_path("new")).unwrap();
        let roots = TreeRegistry::new(&get_path("new/leaf/.weir")).list_roots();
        assert_eq!(roots.unwrap(), [get_path("new/tree")].into());
        fs::rename(get_path("new"), get_path("old")).unwrap();

        // Another leaf at the same relative path is not taken for its own.
        fs::create_dir_all(get_path("other/leaf/.weir/worktrees")).unwrap();
        fs::rename(get_path("old/tree"), get_path("other/tree")).unwrap();
        assert_eq!(
            find_linked_leaf(&get_path("other/tree")).unwrap(),
            Some(get_path("old/leaf/.weir"))
        );
    }
}
