//! Which of weir's packs a git directory has.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use weir_os::files::{allow_absence, sync_directory};

use crate::files::Files;
use crate::pack::{PACK_DIRECTORY, Pack};
use crate::shallow::disable_local_clones;
use crate::shared::SharedState;

/// An update that leaves more private packs than this has them pruned.
pub(crate) const MAX_PRIVATE_PACK_COUNT: usize = 15;

/// The name of [`Files::alternate_path`], in the `.weir` that a sandbox sees.
pub const ALTERNATE_DIRECTORY: &str = "git-packs";
/// Where a sandbox's `.git` has a read-only mount of that directory, so that a copy of the `.git` is whole.
pub const LINK_MOUNT_DIRECTORY: &str = "weir-objects";
const ALTERNATES_FILE: &str = "objects/info/alternates";

/// Returns the directories with the packs of `files`. The last has the links.
pub(crate) fn list_pack_directories(files: &Files) -> Vec<PathBuf> {
    let alternate_path = files.alternate_path.as_ref().map(|path| path.join("pack"));
    Vec::from_iter(
        [files.join(PACK_DIRECTORY)]
            .into_iter()
            .chain(alternate_path),
    )
}

/// Returns the path of each kept pack, by name. A name from the record, which the tree's user can write, is never joined to a path.
pub(crate) fn locate_packs(files: &Files) -> io::Result<BTreeMap<String, PathBuf>> {
    let mut paths = BTreeMap::new();
    for directory in list_pack_directories(files) {
        for name in Pack::list_names(&directory)? {
            paths.insert(name.clone(), directory.join(name));
        }
    }
    Ok(paths)
}

/// Creates the directories of [`list_pack_directories`], and makes git read them.
pub(crate) fn create_pack_directories(files: &Files) -> io::Result<()> {
    files.create_directory(PACK_DIRECTORY)?;
    let Some(path) = &files.alternate_path else {
        return Ok(());
    };
    files.create_directory_at(path)?;
    files.create_directory_at(&path.join("pack"))?;
    let mut line = format!("../{LINK_MOUNT_DIRECTORY}\n");
    // A running sandbox of 0.6.0 would not get that mount.
    if !files.join(LINK_MOUNT_DIRECTORY).is_dir() {
        line = format!("../../.weir/{ALTERNATE_DIRECTORY}\n");
    }
    let text = files.read_file(ALTERNATES_FILE)?.unwrap_or_default();
    if !text
        .split_inclusive(|&byte| byte == b'\n')
        .any(|other| other == line.as_bytes())
    {
        files.create_directory("objects/info")?;
        files.replace_file(ALTERNATES_FILE, &[line.as_bytes(), &text].concat())?;
    }
    disable_local_clones(files)
}

/// A part of the record. The packs hold every object that the record's commits reach.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct PackSet {
    /// The packs with all trees and commits, oldest first, and the links that the leaf no longer has.
    #[serde(rename = "pack_names")]
    pub private_names: Vec<String>,
    /// The links to the leaf's shared packs, as those were at the last update that needed a blob.
    #[serde(rename = "linked_pack_names")]
    pub linked_names: Vec<String>,
    /// Earlier links, all of whose blobs are in `linked_names`. They may have been deleted.
    #[serde(rename = "merged_pack_names")]
    pub merged_names: Vec<String>,
    /// Whether a link has become private since the record's commits were last pruned.
    pub has_obsolete_link: bool,
    /// Whether commits have been pruned, and their objects have not.
    pub has_unused_objects: bool,
}

impl PackSet {
    /// Iterates over the packs that the directory needs.
    pub(crate) fn iterate_names(&self) -> impl Iterator<Item = &str> {
        self.private_names
            .iter()
            .chain(&self.linked_names)
            .map(String::as_str)
    }

    /// A pack may have been deleted, or missed by a copy of the directory during an update.
    pub(crate) fn has_lost_pack(&self, files: &Files) -> io::Result<bool> {
        let paths = locate_packs(files)?;
        Ok(self.iterate_names().any(|name| !paths.contains_key(name)))
    }

    /// Makes the packs and their names durable.
    pub(crate) fn sync_packs(&self, files: &Files) -> io::Result<()> {
        let paths = locate_packs(files)?;
        for name in self.iterate_names() {
            Pack::sync(paths.get(name).ok_or(io::ErrorKind::NotFound)?)?;
        }
        let mut directories = list_pack_directories(files).into_iter();
        directories.try_for_each(|path| allow_absence(sync_directory(&path)).map(drop))
    }

    pub(crate) fn remove_lost_packs(&mut self, paths: &BTreeMap<String, PathBuf>) {
        for names in [
            &mut self.private_names,
            &mut self.linked_names,
            &mut self.merged_names,
        ] {
            names.retain(|name| paths.contains_key(name));
        }
    }

    /// Deletes weir's damaged packs. Unless `may_follow_power_loss`, only the ends of each are read.
    pub(crate) fn delete_damaged_packs(
        &self,
        files: &Files,
        may_follow_power_loss: bool,
    ) -> io::Result<()> {
        let check_pack = |name: &str, path: &Path| -> io::Result<()> {
            // The record may be older than the pack. Any other kept pack is the user's.
            if (may_follow_power_loss || Pack::is_truncated(path)?)
                && (self.iterate_names().any(|own| own == name)
                    || Pack::has_blob_map(path)?
                    || may_follow_power_loss && Pack::is_unwritten(path)?)
            {
                Pack::delete_if_damaged(path)?;
            }
            Ok(())
        };
        for (name, path) in locate_packs(files)? {
            allow_absence(check_pack(&name, &path))?;
        }
        Ok(())
    }

    pub(crate) fn add_private_pack(&mut self, name: &str) {
        self.merged_names.retain(|merged| merged != name);
        if !self.iterate_names().any(|own| own == name) {
            self.private_names.push(name.to_owned());
        }
    }

    /// Records that the directory has all packs of `state`.
    pub(crate) fn replace_links(&mut self, state: &SharedState) {
        let mut new_names =
            Vec::from_iter(state.packs.iter().map(|pack| pack.get_name().to_owned()));
        // A shared pack of 0.5.0 also has the trees of the directory that wrote it.
        new_names.retain(|name| !self.private_names.contains(name));
        self.merged_names.retain(|name| !new_names.contains(name));
        for name in std::mem::replace(&mut self.linked_names, new_names) {
            if self.linked_names.contains(&name) {
                continue;
            }
            if state.merged_names.contains(&name) {
                self.merged_names.push(name);
            } else {
                self.private_names.insert(0, name);
                self.has_obsolete_link = true;
            }
        }
    }

    /// Whether the record's unused commits should be dropped, so that their objects can be.
    pub(crate) fn needs_pruning(&self) -> bool {
        self.has_obsolete_link || self.private_names.len() > MAX_PRIVATE_PACK_COUNT
    }
}
