//! The checker's own model of a tree, and the trees whose content is fixed by the workload.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::record::Id;

/// The number of agents that fork in one storm.
pub(crate) const STORM_WIDTH: usize = 16;
/// The prefix of every storm's branch name.
pub(crate) const STORM_PREFIX: &str = "storm-";
/// The file in which each agent of a storm changes a line of its own.
pub(crate) const STORM_FILE: &str = "storm/shared.txt";
/// The number of files in the root manifest.
pub(crate) const SOURCE_FILE_COUNT: usize = 24;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    File,
    Executable,
    Symlink,
}

impl Mode {
    fn from_permissions(permissions: u32) -> Self {
        if permissions & 0o100 == 0 {
            Self::File
        } else {
            Self::Executable
        }
    }
}

/// Whether the working tree in `directory` was made with `--mount`.
pub(crate) fn is_mounted_tree(directory: &Path) -> bool {
    directory.join(".weir/mount").exists()
}

/// Paths with their modes and content.
#[derive(Clone, Default)]
pub(crate) struct Tree(pub BTreeMap<String, (Mode, Vec<u8>)>);

impl Tree {
    /// Builds the tree of the root manifest.
    pub(crate) fn build_root() -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut tree = Self::default();
        for index in 0..SOURCE_FILE_COUNT {
            tree.set_file(get_source_path(index), generate_text(&mut random, 40));
        }
        tree
    }

    /// Builds a storm's tree with the changes of the agents whose bits are set in `slots`.
    pub(crate) fn build_storm(branch: &str, slots: u32) -> Self {
        let mut tree = Self::build_root();
        let mut shared = String::new();
        for slot in 0..STORM_WIDTH {
            let is_changed = slots >> slot & 1 == 1;
            shared += &format!(
                "{branch} section {slot}\nbefore {slot}\nchanged {slot}: {is_changed}\nafter {slot}\n"
            );
            if is_changed {
                tree.set_file(format!("storm/{slot}.txt"), format!("{branch} {slot}\n"));
            }
        }
        tree.set_file(STORM_FILE.to_owned(), shared);
        tree
    }

    /// Reads a working tree, without `.weir`.
    pub(crate) fn read_directory(directory: &Path) -> Result<Self> {
        let mut tree = Self::default();
        for entry in walkdir::WalkDir::new(directory)
            .into_iter()
            .filter_entry(|entry| {
                entry.file_name() != ".weir" && (entry.depth() != 1 || entry.file_name() != ".git")
            })
        {
            let entry = entry?;
            let file = if entry.file_type().is_symlink() {
                (
                    Mode::Symlink,
                    fs::read_link(entry.path())?.into_os_string().into_vec(),
                )
            } else if entry.file_type().is_file() {
                (
                    Mode::from_permissions(fs::metadata(entry.path())?.permissions().mode()),
                    fs::read(entry.path())?,
                )
            } else {
                continue;
            };
            tree.0.insert(
                entry
                    .path()
                    .strip_prefix(directory)?
                    .to_string_lossy()
                    .into_owned(),
                file,
            );
        }
        Ok(tree)
    }

    /// Reads a tar archive.
    pub(crate) fn read_archive(archive: &[u8]) -> Result<Self> {
        let mut tree = Self::default();
        for entry in tar::Archive::new(archive).entries()? {
            let mut entry = entry?;
            let file = if let Some(target) = entry.link_name_bytes() {
                (Mode::Symlink, target.into_owned())
            } else if entry.header().entry_type().is_file() {
                let mut content = Vec::new();
                entry.read_to_end(&mut content)?;
                (Mode::from_permissions(entry.header().mode()?), content)
            } else {
                continue;
            };
            tree.0.insert(
                String::from_utf8_lossy(&entry.path_bytes()).into_owned(),
                file,
            );
        }
        Ok(tree)
    }

    /// Adds or replaces a text file.
    pub(crate) fn set_file(&mut self, path: String, text: String) {
        self.0.insert(path, (Mode::File, text.into_bytes()));
    }

    /// Changes `directory`, which holds `previous`, to hold this tree.
    pub(crate) fn write_changes(&self, previous: &Self, directory: &Path) -> Result<()> {
        for (path, (mode, _)) in &previous.0 {
            let new_mode = self.0.get(path).map(|file| file.0);
            if new_mode.is_none_or(|new_mode| new_mode == Mode::Symlink || *mode == Mode::Symlink) {
                fs::remove_file(directory.join(path))?;
            }
        }
        for (path, file @ (mode, content)) in &self.0 {
            let target = directory.join(path);
            if *mode != Mode::Symlink && previous.0.get(path) == Some(file) {
                continue;
            }
            fs::create_dir_all(target.parent().unwrap_or(directory))?;
            if *mode == Mode::Symlink {
                std::os::unix::fs::symlink(&*String::from_utf8_lossy(content), target)?;
            } else {
                fs::write(&target, content)?;
                let permissions = if *mode == Mode::Executable {
                    0o755
                } else {
                    0o644
                };
                fs::set_permissions(target, fs::Permissions::from_mode(permissions))?;
            }
        }
        Ok(())
    }

    /// Hashes every path, mode and byte.
    pub(crate) fn compute_digest(&self) -> Id {
        let mut hasher = blake3::Hasher::new();
        for (path, (mode, content)) in &self.0 {
            hasher.update(path.as_bytes()).update(&[0, *mode as u8]);
            hasher
                .update(&(content.len() as u64).to_le_bytes())
                .update(content);
        }
        Id::from_bytes(hasher.finalize().as_bytes())
    }
}

/// Returns the path of a file of the root manifest.
pub(crate) fn get_source_path(index: usize) -> String {
    format!("src/module_{}/file_{index}.rs", index % 4)
}

/// Generates lines that occur nowhere else.
pub(crate) fn generate_text(random: &mut impl Rng, line_count: usize) -> String {
    (0..line_count)
        .map(|_| {
            format!(
                "let value_{:x} = compute({});\n",
                random.random::<u64>(),
                random.random::<u32>()
            )
        })
        .collect()
}

/// Returns the commit message of a storm's agent.
pub(crate) fn format_storm_message(slot: usize) -> String {
    format!("slot {slot}")
}

/// Inverts [`format_storm_message`].
pub(crate) fn parse_storm_message(message: &str) -> Option<usize> {
    message.strip_prefix("slot ")?.parse().ok()
}
