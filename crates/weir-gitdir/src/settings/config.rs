//! The settings of git that decide what a commit takes (journal/design/git-guards.md).
//!
//! A setting is known if every file that git may read gives it unconditionally, or not at all. Only git decides the others.

use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use bstr::ByteSlice;

use super::config_files::{Entry, UNKNOWN_KEY, list_entries, read_location_variable};
use super::layout::find_common_directory;
use crate::error::convert_error;

pub(super) const PATH_KEYS: [&str; 4] = [
    "core.attributesfile",
    "core.excludesfile",
    "core.hookspath",
    "init.templatedir",
];
pub(super) const OTHER_KEYS: [&str; 4] = [
    "core.filemode",
    "core.ignorecase",
    "core.sparsecheckout",
    "extensions.objectformat",
];

/// git's configuration for one working tree and this process. A query fails if its answer is unknown.
pub struct GitConfig {
    pub(super) tree_root: PathBuf,
    pub(super) entries: Vec<Entry>,
    /// Why git has not decided the uncertain entries.
    unknown_cause: String,
}

impl GitConfig {
    /// Reads the files. It starts no process, so a daemon may call it.
    pub fn read(tree_root: &Path) -> io::Result<Self> {
        let mut entries = list_entries(tree_root)?;
        entries.retain(is_used);
        for entry in &mut entries {
            entry.is_certain &= !PATH_KEYS.contains(&&*entry.key) || entry.expand_path().is_some();
        }
        Ok(Self {
            tree_root: tree_root.to_owned(),
            entries,
            unknown_cause: "the daemon runs no git".to_owned(),
        })
    }

    /// As [`Self::read`], and asks git if a setting is unknown. Only the caller's own process may call it.
    pub fn resolve(tree_root: &Path) -> io::Result<Self> {
        let mut config = Self::read(tree_root)?;
        if config.entries.iter().any(|entry| !entry.is_certain) {
            match query_git(tree_root) {
                Ok(entries) => config.entries = entries,
                Err(error) => config.unknown_cause = format!("`git config` failed: {error}"),
            }
        }
        Ok(config)
    }

    /// Returns each path that git may choose for the global excludes. It need not exist.
    pub fn list_global_excludes(&self) -> io::Result<Vec<Option<PathBuf>>> {
        let entries = self.list_possible_entries("core.excludesfile")?.into_iter();
        Ok(Vec::from_iter(
            entries.map(|entry| self.locate_global_file(entry, "ignore")),
        ))
    }

    /// Whether `core.ignoreCase` is true.
    pub fn ignores_case(&self) -> io::Result<bool> {
        Ok(self.find_boolean("core.ignorecase")? == Some(true))
    }

    /// Whether git takes the executable bits from its index, and not from the files.
    pub fn ignores_file_modes(&self) -> io::Result<bool> {
        Ok(self.find_boolean("core.filemode")? == Some(false))
    }

    /// Whether the working tree is a sparse checkout.
    pub fn is_sparse_checkout(&self) -> io::Result<bool> {
        Ok(self.find_boolean("core.sparsecheckout")? == Some(true))
    }

    /// Whether the working tree's repository uses SHA-256.
    pub fn uses_sha256(&self) -> io::Result<bool> {
        let entry = self.find_entry("extensions.objectformat")?;
        let format = entry.and_then(|entry| entry.value.as_ref());
        Ok(format.is_some_and(|format| format.eq_ignore_ascii_case(b"sha256")))
    }

    /// Returns the file that `entry` names, which is none for an empty value, or else git's default file.
    pub(super) fn locate_global_file(
        &self,
        entry: Option<&Entry>,
        default_name: &str,
    ) -> Option<PathBuf> {
        match entry {
            Some(entry) => self.locate_path(entry),
            None => gix_path::env::xdg_config(default_name, &mut read_location_variable),
        }
    }

    pub(super) fn find_path(&self, key: &str) -> io::Result<Option<PathBuf>> {
        Ok(self
            .find_entry(key)?
            .and_then(|entry| self.locate_path(entry)))
    }

    pub(super) fn locate_path(&self, entry: &Entry) -> Option<PathBuf> {
        let path = entry.expand_path().filter(|path| path != "")?;
        Some(self.tree_root.join(path))
    }

    pub(super) fn find_boolean(&self, key: &str) -> io::Result<Option<bool>> {
        self.find_entry(key)?.map(Entry::parse_boolean).transpose()
    }

    pub(super) fn find_entry(&self, key: &str) -> io::Result<Option<&Entry>> {
        match self.list_possible_entries(key)?[..] {
            [entry] => Ok(entry),
            _ => Err(self.create_unknown_error(key)),
        }
    }

    /// Returns each entry of `key` that git may choose. `None` stands for its default.
    pub(super) fn list_possible_entries(&self, key: &str) -> io::Result<Vec<Option<&Entry>>> {
        let mut entries = Vec::new();
        for entry in self.entries.iter().rev() {
            if entry.key == UNKNOWN_KEY
                || entry.key == key && PATH_KEYS.contains(&key) && entry.expand_path().is_none()
            {
                return Err(self.create_unknown_error(key));
            }
            if entry.key == key {
                entries.push(Some(entry));
                if entry.is_certain {
                    return Ok(entries);
                }
            }
        }
        entries.push(None);
        Ok(entries)
    }

    pub(super) fn create_unknown_error(&self, key: &str) -> io::Error {
        let subject = match key {
            UNKNOWN_KEY => "its configuration",
            key => key,
        };
        convert_error(format!(
            "only git can evaluate {subject}, and {}",
            self.unknown_cause
        ))
    }
}

fn is_used(entry: &Entry) -> bool {
    let filter_name = entry.find_subsection("filter", "required");
    PATH_KEYS.contains(&&*entry.key)
        || OTHER_KEYS.contains(&&*entry.key)
        || entry.key == UNKNOWN_KEY
        || entry.key.starts_with("hook.")
        // weir stores the content of an LFS file, and converts it in exports.
        || filter_name.is_some_and(|name| name != "lfs")
}

fn query_git(tree_root: &Path) -> io::Result<Vec<Entry>> {
    let mut entries = run_git_config(tree_root, &["--list"])?;
    // Outside a valid repository, git lists the other files and succeeds.
    let is_version = |entry: &Entry| entry.key == "core.repositoryformatversion";
    if find_common_directory(tree_root)?.join("config").exists() && !entries.iter().any(is_version)
    {
        return Err(convert_error("git cannot open .git; run `weir status`"));
    }
    entries.retain(is_used);
    let is_path = |entry: &Entry| PATH_KEYS.contains(&&*entry.key);
    if (entries.iter()).any(|entry| is_path(entry) && entry.expand_path().is_none()) {
        let pattern = format!("^({})$", PATH_KEYS.join("|"));
        entries.retain(|entry| !is_path(entry));
        let arguments = ["--type=path", "--get-regexp", &pattern];
        entries.extend(run_git_config(tree_root, &arguments)?);
    }
    Ok(entries)
}

fn run_git_config(tree_root: &Path, arguments: &[&str]) -> io::Result<Vec<Entry>> {
    // git matches `gitdir:` with the inherited `PWD` too, if that names `tree_root`.
    let output = Command::new("git")
        .args(["--git-dir=.git", "config", "-z"])
        .args(arguments)
        .current_dir(tree_root)
        .env_remove("GIT_CONFIG")
        .stdin(Stdio::null())
        .output()?;
    // The status is 1 if no entry matches.
    if !matches!(output.status.code(), Some(0 | 1)) {
        return Err(convert_error(output.stderr.trim().as_bstr()));
    }
    let records = output.stdout.split_str("\0");
    let records = records.filter(|record| !record.is_empty());
    let entries = records.map(|record| match record.split_once_str("\n") {
        Some((key, value)) => Entry::new(key, Some(value.to_vec())),
        None => Entry::new(record, None),
    });
    Ok(entries.collect())
}
