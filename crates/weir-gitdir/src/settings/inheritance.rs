//! Gives a new `.git` the hooks, rules and settings that git's would have.
//!
//! They are copied, since the source may be deleted, or be invisible in the new tree's sandbox.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use bstr::ByteSlice;
use weir_os::files::{allow_absence, sync_directory};

use super::GitConfig;
use super::config_files::{Entry, find_git_prefix, parse_entries};
use super::layout::{find_common_directory, read_optional_file};
use crate::error::convert_error;
use crate::files::copy_file;
use crate::input::add_path;

/// Their entries describe one repository's storage and refs.
const PRIVATE_SECTIONS: [&str; 6] = [
    "branch",
    "core",
    "extensions",
    "index",
    "remote",
    "submodule",
];
const INHERITED_CORE_KEYS: [&str; 7] = [
    "core.attributesfile",
    "core.excludesfile",
    "core.fsmonitor",
    "core.hookspath",
    "core.ignorecase",
    "core.untrackedcache",
    "core.whitespace",
];
/// The other sections that a sandbox gets. Any that is not listed may hold a credential, as `http`, `url` and `credential` do.
const SANDBOX_SECTIONS: [&str; 35] = [
    "add",
    "advice",
    "am",
    "apply",
    "author",
    "blame",
    "checkout",
    "clean",
    "color",
    "column",
    "commit",
    "committer",
    "core",
    "diff",
    "filter",
    "format",
    "gc",
    "grep",
    "hook",
    "hooks",
    "i18n",
    "include",
    "includeif",
    "interactive",
    "log",
    "merge",
    "notes",
    "pretty",
    "pull",
    "rebase",
    "rerere",
    "stash",
    "status",
    "tag",
    "user",
];

/// A sandbox gets neither the keys nor the `gpg` section, so git would fail with these.
const SIGNATURE_KEYS: [&str; 4] = [
    "commit.gpgsign",
    "merge.verifysignatures",
    "tag.forcesignannotated",
    "tag.gpgsign",
];

/// Who can read the `.git` that inherits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TreeReader {
    /// Whoever can read the source.
    Host,
    /// A sandbox, which gets no setting that may hold a credential.
    Sandbox,
}

/// Copies what the git working tree at `source_root` shares with its worktrees to the one at `tree_root`.
pub fn inherit_from_tree(
    source_root: &Path,
    tree_root: &Path,
    reader: TreeReader,
) -> io::Result<()> {
    let source = find_common_directory(source_root)?;
    // A daemon may see files that its caller may not.
    let real_root = source_root.canonicalize()?;
    for name in ["", "config", "info/attributes", "info/exclude"] {
        let path = source.join(name);
        if allow_absence(path.canonicalize())?.is_some_and(|path| !path.starts_with(&real_root)) {
            let message = "it is outside the working tree, so the new tree cannot inherit it; replace the link with a copy, or pass `--no-git`";
            return Err(add_path(&io::Error::other(message), &path));
        }
    }
    copy_shared_files(&source, tree_root, reader)
}

/// Copies git's template directory to the git working tree at `tree_root`. It may run git.
pub fn inherit_from_template(tree_root: &Path) -> io::Result<()> {
    let directory = match std::env::var_os("GIT_TEMPLATE_DIR") {
        Some(path) => Some(PathBuf::from(path)).filter(|path| path != ""),
        None => (GitConfig::resolve(tree_root)?.find_path("init.templatedir")?)
            .or_else(|| Some(find_git_prefix()?.join("share/git-core/templates"))),
    };
    directory.map_or(Ok(()), |directory| {
        copy_shared_files(
            &std::path::absolute(directory)?,
            tree_root,
            TreeReader::Host,
        )
    })
}

/// A repeat adds nothing.
fn copy_shared_files(source: &Path, tree_root: &Path, reader: TreeReader) -> io::Result<()> {
    let target = find_common_directory(tree_root)?;
    let copy_files = || {
        let hooks_path = target.join("hooks");
        if source.join("hooks").is_symlink() {
            // This fails unless it is the empty directory of a new `.git`.
            let _ = fs::remove_dir(&hooks_path);
        }
        copy_hooks(&source.join("hooks"), &hooks_path)?;
        for name in ["info/exclude", "info/attributes"] {
            let text = read_optional_file(&source.join(name))?.unwrap_or_default();
            let old_text = read_optional_file(&target.join(name))?.unwrap_or_default();
            let is_new_rule = |line: &[u8]| {
                !matches!(line, [] | [b'#', ..]) && old_text.lines().all(|old| old != line)
            };
            if text.lines().any(is_new_rule) {
                append_text(&target.join(name), &text)?;
            }
        }
        copy_settings(source, &target, reader)
    };
    copy_files().map_err(|error| add_path(&error, source))
}

/// It follows no symlink, and replaces no file.
fn copy_hooks(source: &Path, target: &Path) -> io::Result<()> {
    let Some(metadata) = allow_absence(source.symlink_metadata())? else {
        return Ok(());
    };
    if metadata.is_dir() {
        fs::create_dir_all(target)?;
        for entry in source.read_dir()? {
            let name = entry?.file_name();
            if !name.as_encoded_bytes().ends_with(b".sample") {
                copy_hooks(&source.join(&name), &target.join(&name))?;
            }
        }
        return Ok(());
    }
    if target.symlink_metadata().is_ok() {
        return Ok(());
    }
    let directories = [source, target].map(|path| path.parent().expect("a hook has a directory"));
    if metadata.is_symlink() {
        symlink(relocate_path(source.read_link()?, directories), target)?;
    } else if metadata.is_file() {
        let temporary_path = target.with_added_extension("new");
        copy_file(source, &temporary_path)?.sync_all()?;
        fs::rename(temporary_path, target)?;
    }
    sync_directory(directories[1])
}

/// A relative `path` stays if it names a file in the new tree too, and otherwise names the source's file.
fn relocate_path(path: PathBuf, [source, target]: [&Path; 2]) -> PathBuf {
    if target.join(&path).exists() || !source.join(&path).exists() {
        path
    } else {
        source.join(path)
    }
}

fn copy_settings(source: &Path, target: &Path, reader: TreeReader) -> io::Result<()> {
    let read_entries = |directory: &Path| {
        parse_entries(&read_optional_file(&directory.join("config"))?.unwrap_or_default())
    };
    let old_entries = read_entries(target)?;
    let mut config = gix_config::File::default();
    for mut entry in read_entries(source)? {
        if entry.includes_monitor_settings() {
            continue;
        }
        if entry.is_include()
            && let Some(path) = entry.expand_path().filter(|path| path.is_relative())
        {
            let path = relocate_path(path, [source, target]);
            entry.value = Some(path.into_os_string().into_vec());
        }
        if is_inherited(&entry, reader)
            && !old_entries.contains(&entry)
            && let Some(key) = gix_config::KeyRef::parse_unvalidated(entry.key.as_str().into())
        {
            config
                .new_section(key.section_name, key.subsection_name.map(ToOwned::to_owned))
                .map_err(convert_error)?
                .push(key.value_name, entry.value.as_deref().map(Into::into))
                .map_err(convert_error)?;
        }
    }
    match config.to_bstring() {
        text if text.is_empty() => Ok(()),
        text => append_text(&target.join("config"), &text),
    }
}

fn is_inherited(entry: &Entry, reader: TreeReader) -> bool {
    let section = entry.key.split('.').next().unwrap_or_default();
    (!PRIVATE_SECTIONS.contains(&section) || INHERITED_CORE_KEYS.contains(&&*entry.key))
        && (reader == TreeReader::Host
            || SANDBOX_SECTIONS.contains(&section) && !SIGNATURE_KEYS.contains(&&*entry.key))
}

fn append_text(path: &Path, text: &[u8]) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(&[b"\n", text].concat())?;
    file.sync_all()?;
    sync_directory(path.parent().expect("the file has a directory"))
}
