//! Keeping keys and tokens out of commits, which are replicated and permanent.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use weir_os::files::{allow_absence, write_synced_file};

use crate::error::PathContext;
use crate::location::Location;
use crate::{ApiError, ApiResult, ErrorCode};

/// The file that [`exclude_from_commits`] writes.
pub const IGNORE_FILE: &str = ".gitignore";
const IGNORE_ALL_RULE: &str = "*\n";

/// Makes git and weir ignore all of `directory`, which holds secrets and may be inside someone's working tree.
pub fn exclude_from_commits(directory: &Path) -> ApiResult<()> {
    let path = directory.join(IGNORE_FILE);
    write_synced_file(&path, IGNORE_ALL_RULE.as_bytes()).with_path(&path)
}

/// Fails if a commit of weir or git could take a secret that is written to the absolute `path`.
pub fn check_secret_path(path: &Path) -> ApiResult<()> {
    let (Some(directory), Some(file_name)) = (path.parent(), path.file_name()) else {
        return Err(ApiError::new(
            ErrorCode::InvalidInput,
            format!("{} names no file", path.display()),
        ));
    };
    let directory = directory.canonicalize().with_path(directory)?;
    let tool = if is_committed_by_weir(&directory)? {
        "weir"
    } else if is_committed_by_git(&directory, Path::new(file_name)) {
        "git"
    } else {
        return Ok(());
    };
    let message = format!(
        "{} would hold a secret that the next {tool} commit could take",
        path.display()
    );
    Err(ApiError::new(ErrorCode::InvalidInput, message).with_hint(format!(
        "choose a directory outside the working tree, or one whose {IGNORE_FILE} is the single line `*`"
    )))
}

/// Only a directory that ignores itself is safe: any other ignore rule is tracked, so a checkout can remove it.
fn is_committed_by_weir(directory: &Path) -> ApiResult<bool> {
    for ancestor in directory.ancestors() {
        let read_file = |name: &str| {
            let path = ancestor.join(name);
            allow_absence(fs::read(&path)).with_path(&path)
        };
        let ignores_all = read_file(IGNORE_FILE)?
            .is_some_and(|rules| rules.trim_ascii() == IGNORE_ALL_RULE.trim().as_bytes());
        if ignores_all && read_file(".weirignore")?.is_none() {
            return Ok(false);
        }
        if Location::read(ancestor)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_committed_by_git(directory: &Path, file_name: &Path) -> bool {
    // git exits with 0 for an ignored path, and with 128 outside a working tree.
    const NOT_IGNORED_EXIT_STATUS: i32 = 1;
    let mut command = Command::new("git");
    // A sandbox may have written the repository's settings.
    command
        .args(["-c", "core.fsmonitor=false", "check-ignore", "--quiet"])
        .arg(Path::new(".").join(file_name))
        .current_dir(directory);
    let status = command.stdin(Stdio::null()).stderr(Stdio::null()).status();
    status.is_ok_and(|status| status.code() == Some(NOT_IGNORED_EXIT_STATUS))
}
