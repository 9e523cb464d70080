//! Installs the fsmonitor hook, and the settings with which git uses it (journal/design/fsmonitor.md).

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use bstr::ByteSlice;

use super::config_files::{Entry, list_entries};
use crate::files::Files;

/// The settings are in a file of their own, which exists only while the hook is in use.
const SETTINGS_FILE: &str = "weir/fsmonitor.config";
const HOOK_FILE: &str = "weir/fsmonitor";
/// The start of `config`, so that the user's settings win. A tree from `git worktree add` matches neither condition.
pub(crate) const MONITOR_INCLUDES: &str = "\
    [includeIf \"gitdir:**/.git\"]\n\tpath = weir/fsmonitor.config\n\
    [includeIf \"gitdir:**/.weir/git\"]\n\tpath = weir/fsmonitor.config\n";
/// No commit can hold a file at this path. A hook that cannot run fails without a message.
const HOOK_COMMAND: &str = "exec 2>/dev/null .git/weir/fsmonitor";

impl Entry {
    pub(super) fn includes_monitor_settings(&self) -> bool {
        self.is_include() && self.value.as_deref() == Some(SETTINGS_FILE.as_bytes())
    }
}

/// Makes git use the hook if `has_server`, unless the user has set a monitor or turned the untracked cache off.
/// Returns whether git uses it.
pub(crate) fn configure_monitor(
    files: &Files,
    tree_root: &Path,
    has_server: bool,
) -> io::Result<bool> {
    let is_used = has_server && is_monitor_permitted(tree_root) && add_includes(files)?;
    let mut settings = String::new();
    if is_used {
        install_hook(files)?;
        // git takes FUSE for a network file system.
        settings = format!(
            "[core]\n\tfsmonitor = {HOOK_COMMAND}\n\tfsmonitorHookVersion = 2\n\tuntrackedCache = true\n\
             [fsmonitor]\n\tallowRemote = true\n"
        );
    }
    files.update_optional_file(SETTINGS_FILE, settings.as_bytes())?;
    Ok(is_used)
}

fn is_monitor_permitted(tree_root: &Path) -> bool {
    let is_opposed = |entry: &Entry| match &*entry.key {
        "core.fsmonitor" => entry.value.as_deref() != Some(HOOK_COMMAND.as_bytes()),
        "core.untrackedcache" => !entry.parse_boolean().unwrap_or(false),
        _ => false,
    };
    list_entries(tree_root).is_ok_and(|entries| !entries.iter().any(is_opposed))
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
    let program = weir_fsmonitor::PROGRAM;
    let is_current = files
        .join(HOOK_FILE)
        .symlink_metadata()
        .is_ok_and(|metadata| {
            metadata.len() == program.len() as u64 && metadata.permissions().mode() & 0o100 != 0
        });
    if is_current && files.read_file(HOOK_FILE)?.as_deref() == Some(program) {
        return Ok(());
    }
    let (mut file, temporary_path) = files.create_temporary_file("file")?;
    file.write_all(program)?;
    let mode = file.metadata()?.permissions().mode();
    file.set_permissions(PermissionsExt::from_mode(mode | (mode & 0o444) >> 2))?;
    file.sync_data()?;
    // A file that is open for writing cannot be executed.
    drop(file);
    fs::rename(temporary_path, files.join(HOOK_FILE))
}
