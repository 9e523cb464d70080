//! Lists every entry that git may read for a working tree. It evaluates no condition and starts no process.

use std::cell::RefCell;
use std::env;
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use bstr::ByteSlice;
use gix_config::Source;
use gix_config::file::Metadata;
use gix_config::path::interpolate;

use super::config::{OTHER_KEYS, PATH_KEYS};
use super::layout::{find_common_directory, find_git_directory, read_optional_file};
use crate::error::convert_error;
use crate::input::{add_path, charge_memory};

/// git's own limit.
const MAX_INCLUDE_DEPTH: usize = 10;
/// The memory for each byte of a file whose lines have two bytes.
const CONFIG_BYTE_COST: u64 = 128;
/// The key of an uncertain entry that stands for any number of unknown ones.
pub(super) const UNKNOWN_KEY: &str = "";

#[derive(PartialEq, Eq)]
pub(super) struct Entry {
    /// As `git config --list` prints it: only the subsection has capitals.
    pub key: String,
    /// `None` if the line has no `=`.
    pub value: Option<Vec<u8>>,
    /// False if only git can tell whether the entry applies.
    pub is_certain: bool,
}

impl Entry {
    pub(super) fn new(key: &[u8], value: Option<Vec<u8>>) -> Self {
        let mut key = key.to_str_lossy().into_owned();
        let (start, end) = (key.find('.').unwrap_or(0), key.rfind('.').unwrap_or(0));
        key[..start].make_ascii_lowercase();
        key[end..].make_ascii_lowercase();
        Self {
            key,
            value,
            is_certain: true,
        }
    }

    fn new_unknown() -> Self {
        Self {
            is_certain: false,
            ..Self::new(UNKNOWN_KEY.as_bytes(), None)
        }
    }

    /// Returns `SUBSECTION` if the key is `section.SUBSECTION.name`.
    pub(super) fn find_subsection(&self, section: &str, name: &str) -> Option<&str> {
        let rest = self.key.strip_prefix(section)?.strip_suffix(name)?;
        rest.strip_prefix('.')?.strip_suffix('.')
    }

    pub(super) fn is_include(&self) -> bool {
        self.key == "include.path" || self.find_subsection("includeif", "path").is_some()
    }

    pub(super) fn parse_boolean(&self) -> io::Result<bool> {
        let parse = |value: &Vec<u8>| gix_config::Boolean::try_from(value.as_bstr());
        let result = self.value.as_ref().map(parse).transpose();
        let boolean = result.map_err(|error| convert_error(format!("{}: {error}", self.key)))?;
        Ok(boolean.is_none_or(|boolean| boolean.0))
    }

    /// Returns `None` for `%(prefix)`, `:(optional)` and whatever else only git can expand.
    pub(super) fn expand_path(&self) -> Option<PathBuf> {
        let value = self.value.as_ref()?;
        if value.is_empty() {
            return Some(PathBuf::new());
        }
        if matches!(value.get(..2), Some(b"%(" | b":(")) {
            return None;
        }
        let home_directory = gix_path::env::home_dir();
        let context = interpolate::Context {
            home_dir: home_directory.as_deref(),
            ..Default::default()
        };
        let path = gix_config::Path::from(bstr::BString::from(value.clone()));
        let path = path.interpolate(context).ok()?;
        Some(SANDBOX_ROOTS.with_borrow(|roots| {
            let translate = |[caller_root, own_root]: &[PathBuf; 2]| {
                Some(own_root.join(path.strip_prefix(caller_root).ok()?))
            };
            roots
                .as_ref()
                .and_then(translate)
                .unwrap_or_else(|| path.clone())
        }))
    }
}

thread_local! {
    /// The arguments of [`set_sandbox_root`].
    static SANDBOX_ROOTS: RefCell<Option<[PathBuf; 2]>> = const { RefCell::new(None) };
}

/// Makes this thread, which is confined to the tree at `own_root`, look there for each path in git's settings that is below
/// `caller_root`, where its sandbox sees that tree.
pub fn set_sandbox_root(caller_root: &Path, own_root: &Path) {
    SANDBOX_ROOTS.set(Some([caller_root, own_root].map(Path::to_owned)));
}

pub(super) fn parse_entries(text: &[u8]) -> io::Result<Vec<Entry>> {
    charge_memory(text.len() as u64 * CONFIG_BYTE_COST)?;
    let file = gix_config::File::from_bytes_no_includes(text, Metadata::api(), Default::default());
    let mut entries = Vec::new();
    for section in file.map_err(convert_error)?.sections() {
        let header = section.header();
        let prefix = match header.subsection_name() {
            Some(subsection) => format!("{}.{subsection}", header.name()),
            None => header.name().to_string(),
        };
        for (name, value) in section.body() {
            charge_memory(prefix.len() as u64)?;
            let is_implicit = value.is_empty() && section.value_implicit(&name) == Some(None);
            let value = (!is_implicit).then(|| value.into());
            entries.push(Entry::new(format!("{prefix}.{name}").as_bytes(), value));
        }
    }
    Ok(entries)
}

/// Returns a variable that locates git's files. git takes an empty `XDG_CONFIG_HOME` as unset, and gitoxide does not.
pub(super) fn read_location_variable(name: &str) -> Option<OsString> {
    gix_path::env::var(name).filter(|value| name != "XDG_CONFIG_HOME" || !value.is_empty())
}

/// Returns the directory above the `bin` with the first `git` on the `PATH`.
pub(super) fn find_git_prefix() -> Option<PathBuf> {
    let path = env::split_paths(&env::var_os("PATH")?)
        .map(|directory| directory.join("git"))
        .find(|path| path.is_file())?;
    Some(path.canonicalize().ok()?.parent()?.parent()?.to_owned())
}

/// Returns the entries in the order in which git reads them, with those of every included file but weir's own.
pub(super) fn list_entries(tree_root: &Path) -> io::Result<Vec<Entry>> {
    let locate = |source: Source| source.storage_location(&mut read_location_variable);
    let mut files = Vec::new();
    if let Some(path) = locate(Source::System) {
        // By default, a git outside `/usr` reads its own `etc`. A wrapper or a build option changes that.
        let prefix = find_git_prefix()
            .filter(|prefix| prefix != "/usr" && env::var_os("GIT_CONFIG_SYSTEM").is_none());
        files.push((path, prefix.is_none()));
        files.extend(prefix.map(|prefix| (prefix.join("etc/gitconfig"), true)));
    }
    let paths = [
        locate(Source::Git),
        locate(Source::User),
        Some(find_common_directory(tree_root)?.join("config")),
        Some(find_git_directory(tree_root)?.join("config.worktree")),
    ];
    files.extend(paths.into_iter().flatten().map(|path| (path, true)));
    let mut entries = Vec::new();
    for (path, is_certain) in files {
        append_file(&mut entries, &path, is_certain, 0)?;
    }
    append_entries(
        &mut entries,
        list_environment_entries()?,
        tree_root,
        true,
        0,
    )?;
    Ok(entries)
}

fn append_file(
    entries: &mut Vec<Entry>,
    path: &Path,
    is_certain: bool,
    depth: usize,
) -> io::Result<()> {
    let Some(text) = read_optional_file(path)? else {
        return Ok(());
    };
    let directory = path.parent().unwrap_or(path);
    match parse_entries(&text) {
        Ok(new) if depth <= MAX_INCLUDE_DEPTH => {
            append_entries(entries, new, directory, is_certain, depth)
                .map_err(|error| add_path(&error, path))?;
        }
        Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
            return Err(add_path(&error, path));
        }
        _ => entries.push(Entry::new_unknown()),
    }
    Ok(())
}

fn append_entries(
    entries: &mut Vec<Entry>,
    new_entries: Vec<Entry>,
    directory: &Path,
    is_certain: bool,
    depth: usize,
) -> io::Result<()> {
    for mut entry in new_entries {
        entry.is_certain &= is_certain;
        if entry.includes_monitor_settings() {
            continue;
        }
        if !entry.is_include() {
            entries.push(entry);
        } else if let Some(path) = entry.expand_path() {
            let is_certain = is_certain && entry.key == "include.path";
            append_file(entries, &directory.join(path), is_certain, depth + 1)?;
        } else {
            entries.push(Entry::new_unknown());
        }
    }
    Ok(())
}

fn list_environment_entries() -> io::Result<Vec<Entry>> {
    let text = env::var("GIT_CONFIG_COUNT").unwrap_or_default();
    let count: usize = match &*text {
        "" => 0,
        text => text.trim_start().parse().map_err(|_| {
            convert_error(format!(
                "GIT_CONFIG_COUNT is {text:?}, which is not a count"
            ))
        })?,
    };
    let read_variable = |name: String| {
        let value = env::var_os(&name).map(OsStringExt::into_vec);
        value.ok_or_else(|| convert_error(format!("{name} is not set")))
    };
    let mut entries = Vec::new();
    for index in 0..count {
        let key = read_variable(format!("GIT_CONFIG_KEY_{index}"))?;
        let value = read_variable(format!("GIT_CONFIG_VALUE_{index}"))?;
        entries.push(Entry::new(&key, Some(value)));
    }
    // `git -c` passes its settings in a private format, in which a key is verbatim.
    let parameters = env::var_os("GIT_CONFIG_PARAMETERS").unwrap_or_default();
    let parameters = parameters.into_vec().to_ascii_lowercase();
    let mut key_prefixes = PATH_KEYS
        .iter()
        .chain(&OTHER_KEYS)
        .chain(&["filter.", "hook.", "include"]);
    if key_prefixes.any(|key| parameters.contains_str(key)) {
        entries.push(Entry::new_unknown());
    }
    Ok(entries)
}
