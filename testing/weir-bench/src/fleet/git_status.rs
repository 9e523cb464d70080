//! What git reports in an agent's tree.

use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::process::{build_git_command, read_output};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GitStatus {
    pub(super) branch: String,
    /// The lines of `git status --porcelain`, such as ` M PATH`.
    pub(super) entries: Vec<String>,
}

/// Runs `git status` in `root`.
pub(super) fn read_git_status(root: &Path) -> Result<GitStatus> {
    let output = read_output(build_git_command(root).args(["status", "--porcelain", "--branch"]))?;
    let mut status = GitStatus::default();
    for line in String::from_utf8_lossy(&output).lines() {
        match line.strip_prefix("## ") {
            Some(header) => status.branch.extend(header.split("...").next()),
            None => status.entries.push(line.to_owned()),
        }
    }
    Ok(status)
}

/// Returns the content of `path` in git's `HEAD`, or `None` if git cannot read it.
pub(super) fn read_head_file(root: &Path, path: &str) -> Result<Option<Vec<u8>>> {
    let output = build_git_command(root)
        .args(["cat-file", "blob", &format!("HEAD:{path}")])
        .output()?;
    Ok(output.status.success().then_some(output.stdout))
}
