//! Working trees that have a token of their own.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::check::CONVERGENCE_LIMIT;
use crate::client::{Cli, get_field};

/// Starts the name of each such token. That name is also the author of the tree's commits.
pub(crate) const TREE_TOKEN_PREFIX: &str = "tree-";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the name of the token of the tree in `directory`.
pub(crate) fn get_token_name(directory: &Path) -> String {
    let name = directory.file_name().unwrap_or_default();
    format!("{TREE_TOKEN_PREFIX}{}", name.display())
}

/// The file outlasts the loss of the leaf's disk.
pub(crate) fn get_token_path(directory: &Path) -> PathBuf {
    directory.with_extension("token")
}

/// Creates the token of the tree in `directory`, unless it has one. `operator` runs in the cluster's directory.
pub(crate) fn create_token(operator: &Cli, directory: &Path) -> Result<()> {
    if get_token_path(directory).exists() {
        return Ok(());
    }
    let name = get_token_name(directory);
    let document = operator.run_with_retries(&["token", "create", &name, "--directory", "."])?;
    let token: String = get_field(&document, "token").map_err(|failure| anyhow!("{failure:?}"))?;
    Ok(fs::write(get_token_path(directory), token)?)
}

/// Adds the tree in `directory` at `revision`. The leaf of `cli` must have a daemon.
pub(crate) fn add_tree(cli: &Cli, directory: &Path, revision: &str) -> Result<()> {
    let [root, token_path] =
        [directory, &get_token_path(directory)].map(|path| path.display().to_string());
    let arguments = ["worktree", "add", "--mount", "--token-file", &token_path];
    cli.run_with_retries(&[&arguments[..], &[&root, revision]].concat())
        .map(drop)
}

/// Gives the tree in `directory` the token that its file has now.
pub(crate) fn set_token(cli: &Cli, directory: &Path) -> Result<()> {
    let [root, token_path] =
        [directory, &get_token_path(directory)].map(|path| path.display().to_string());
    cli.run_with_retries(&["worktree", "set-token", &root, "--token-file", &token_path])
        .map(drop)
}

/// Returns once a daemon has mounted the tree in `directory`.
pub(crate) fn wait_until_mounted(directory: &Path) -> Result<()> {
    let deadline = Instant::now() + Duration::from_millis(CONVERGENCE_LIMIT);
    while !directory.join(".weir/daemon.sock").exists() {
        ensure!(
            Instant::now() < deadline,
            "no daemon has mounted {} within {CONVERGENCE_LIMIT} ms",
            directory.display()
        );
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Returns the directories in which the leaf's daemon uses its trees that have a token.
pub(crate) fn list_private_roots(cli: &Cli) -> Result<Vec<PathBuf>> {
    let mut roots = Vec::new();
    for entry in fs::read_dir(cli.directory.join(".weir/sandboxes"))
        .into_iter()
        .flatten()
    {
        roots.extend(Some(entry?.path().join("tree")).filter(|root| root.exists()));
    }
    Ok(roots)
}

/// Removes the mounts of the leaf's trees at `directories`, as a restart of the machine does. The daemon has stopped.
pub(crate) fn unmount_trees(cli: &Cli, directories: &[PathBuf]) -> Result<()> {
    for root in list_private_roots(cli)? {
        cli.run_with_retries(&["-C", &root.display().to_string(), "worktree", "unmount"])?;
    }
    for directory in directories {
        while unmount(directory, UnmountFlags::DETACH).is_ok() {}
    }
    Ok(())
}
