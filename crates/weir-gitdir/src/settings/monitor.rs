//! Installs the fsmonitor hook, and the settings with which git uses it (journal/design/fsmonitor.md).

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use bstr::ByteSlice;
pub use weir_fsmonitor::protocol::SERVED_DIRECTORY_NAME;
use weir_fsmonitor::{PROGRAM, PROGRAM_VERSION};

use super::config_files::{Entry, list_entries};
use crate::MonitorSnapshot;
use crate::files::Files;

/// The settings are in a file of their own, which exists only while the hook is in use.
const SETTINGS_FILE: &str = "weir/fsmonitor.config";
const HOOK_FILE: &str = "weir/fsmonitor";
/// Has the [`PROGRAM_VERSION`] of the hook.
const VERSION_FILE: &str = "weir/fsmonitor.version";
/// The start of `config`, so that the user's settings win. A tree from `git worktree add` matches neither condition.
pub(crate) const MONITOR_INCLUDES: &str = "\
    [includeIf \"gitdir:**/.git\"]\n\tpath = weir/fsmonitor.config\n\
    [includeIf \"gitdir:**/.weir/git\"]\n\tpath = weir/fsmonitor.config\n";
/// No commit can hold a file at this path. A hook that cannot run fails without a message.
const HOOK_COMMAND: &str = "exec 2>/dev/null .git/weir/fsmonitor";
/// The only file of [`SERVED_DIRECTORY_NAME`], in which the tree's server sets `core.untrackedCache` for the process that reads it.
pub const SERVED_FILE_NAME: &str = "untracked-cache.config";

impl Entry {
    pub(super) fn includes_monitor_settings(&self) -> bool {
        self.is_include() && self.value.as_deref() == Some(SETTINGS_FILE.as_bytes())
    }
}

/// How git is configured for the hook.
#[derive(Clone, Copy, Default)]
pub(crate) struct MonitorUsage {
    pub has_hook: bool,
    /// False if the user has told git to ignore ctimes.
    pub has_change_times: bool,
    pub has_untracked_cache: bool,
}

impl MonitorUsage {
    /// Removes what the user's setting `entry` conflicts with.
    fn restrict(mut self, entry: &Entry) -> Self {
        let is_true = || entry.parse_boolean().unwrap_or(false);
        let has_value = |value: &str| entry.value.as_deref() == Some(value.as_bytes());
        match &*entry.key {
            "core.fsmonitor" if !has_value(HOOK_COMMAND) => self = Self::default(),
            "core.trustctime" => self.has_change_times &= is_true(),
            "core.checkstat" => self.has_change_times &= has_value("default"),
            "core.untrackedcache" => self.has_untracked_cache &= is_true(),
            _ => {}
        }
        self
    }
}

/// Makes git use the hook if there is a `snapshot`, as far as no setting of the user conflicts with that.
pub(crate) fn configure_monitor(
    files: &Files,
    tree_root: &Path,
    snapshot: Option<&MonitorSnapshot>,
) -> io::Result<MonitorUsage> {
    let mut usage = MonitorUsage::default();
    if let Some(snapshot) = snapshot
        && add_includes(files)?
        && let Ok(entries) = list_entries(tree_root)
    {
        let full_usage = MonitorUsage {
            has_hook: true,
            has_change_times: true,
            has_untracked_cache: snapshot.directories.is_some(),
        };
        usage = entries.iter().fold(full_usage, MonitorUsage::restrict);
    }
    let mut settings = String::new();
    if usage.has_hook {
        install_hook(files)?;
        // git takes FUSE for a network file system. The end of the entries spares the hook a read of them.
        settings = format!(
            "[fsmonitor]\n\tallowRemote = true\n\
             [index]\n\trecordEndOfIndexEntries = true\n\
             [core]\n\tfsmonitor = {HOOK_COMMAND}\n\tfsmonitorHookVersion = 2\n"
        );
    }
    if usage.has_change_times {
        // git may run with a global configuration that this process does not have.
        settings += "\ttrustCtime = true\n\tcheckStat = default\n";
    }
    if usage.has_untracked_cache {
        // git drops the cache unless the tree's server turns it on, so a copy of the tree has none. Both paths lead to
        // the root, whose `.git` is either a symlink or a mount point.
        let path = format!("{SERVED_DIRECTORY_NAME}/{SERVED_FILE_NAME}");
        settings += &format!(
            "\tuntrackedCache = false\n\
             [includeIf \"gitdir:**/.weir/git\"]\n\tpath = ../../../{path}\n\
             [includeIf \"gitdir:**/.git\"]\n\tpath = ../../{path}\n"
        );
    }
    files.update_optional_file(SETTINGS_FILE, settings.as_bytes())?;
    Ok(usage)
}

/// Gives the `config` of an earlier release [`MONITOR_INCLUDES`]. Returns false if it is a link, which may be shared.
fn add_includes(files: &Files) -> io::Result<bool> {
    let config = files.read_file("config")?.unwrap_or_default();
    if config.contains_str(SETTINGS_FILE) {
        return Ok(true);
    }
    if files.join("config").is_symlink() {
        return Ok(false);
    }
    let text = config.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&config);
    files.replace_file("config", &[MONITOR_INCLUDES.as_bytes(), text].concat())?;
    Ok(true)
}

fn install_hook(files: &Files) -> io::Result<()> {
    if let Ok(metadata) = files.join(HOOK_FILE).symlink_metadata()
        && metadata.len() == PROGRAM.len() as u64
        && metadata.permissions().mode() & 0o100 != 0
        && files.read_file(VERSION_FILE)?.as_deref() == Some(PROGRAM_VERSION.as_bytes())
    {
        return Ok(());
    }
    let (mut file, temporary_path) = files.create_temporary_file("file")?;
    file.write_all(PROGRAM)?;
    let mode = file.metadata()?.permissions().mode();
    file.set_permissions(PermissionsExt::from_mode(mode | (mode & 0o444) >> 2))?;
    file.sync_data()?;
    // A file that is open for writing cannot be executed.
    drop(file);
    fs::rename(temporary_path, files.join(HOOK_FILE))?;
    files.replace_without_sync(VERSION_FILE, PROGRAM_VERSION.as_bytes())
}
