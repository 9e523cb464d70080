//! `clone`. The calling process creates the leaf; its daemon then fills the store and the working tree.

use std::ffi::OsString;
use std::path::Path;
use std::time::Instant;

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;
use weir_node::{ClientConfig, Connectivity, LEAF_CONFIG_FILE, LeafHandle, ScopeConfig};
use weir_worktree::{StagedCheckout, WorkingTree};

use super::checkout::update_tree;
use super::new_directory::NewDirectory;
use super::staging::{ExpectedManifest, stage_during_download};
use super::{DEFAULT_BRANCH, run_on_leaf};
use crate::arguments::CloneArguments;
use crate::context::Context;
use crate::daemon;
use crate::leaf::{Leaf, Session};
use crate::location::Location;
use crate::output::{PathContext, escape_local_path, format_count};

/// A full replica needs this many times the bytes of a hub's log: the rest is for the index and the working tree.
const DISK_SPACE_FACTOR: f64 = 1.1;
/// A download that is done by now is not worth a connection to ask for the repository's size.
const DISK_CHECK_DELAY_SECONDS: f64 = 0.3;

/// Runs `clone` and returns the exit status. A clone that fails leaves nothing behind.
pub fn run_clone(
    arguments: &CloneArguments,
    context: &Context,
    command_line: &[OsString],
) -> ApiResult<u8> {
    let config = build_config(arguments, context)?;
    let directory = NewDirectory::claim(
        &context.resolve_path(&arguments.directory),
        config.repository.as_bytes(),
    )?;
    let location = Location::from_clone_root(directory.root.clone());
    let result = create_leaf(&location, &config).and_then(|()| {
        if !arguments.no_daemon {
            daemon::start_daemon(&location, context)?;
        }
        run_on_leaf(
            &location,
            Connectivity::Client,
            context,
            command_line,
            |session| populate_leaf(arguments, session, context),
        )
    });
    if matches!(result, Ok(0)) {
        directory.finish()?;
    } else {
        let _ = daemon::stop_daemon(&location, &context.with_default_timeout());
        directory.discard();
    }
    result
}

/// Returns `client.toml` with the options applied. Any scope option replaces the file's whole default scope.
fn build_config(arguments: &CloneArguments, context: &Context) -> ApiResult<ClientConfig> {
    let config_path = context.resolve_path(&arguments.client_config);
    let mut config = ClientConfig::load(&config_path).map_err(|error| {
        let nested_path = config_path.join("client.toml");
        ApiError::from(error).with_hint(match nested_path.is_file() {
            true => format!("pass {}", nested_path.display()),
            false => {
                "pass the client.toml that `weir cluster up` or `weir cluster init` has written"
                    .to_owned()
            }
        })
    })?;
    if config.token.is_empty() && context.environment.token.is_none() {
        return Err(ApiError::new(
            ErrorCode::InvalidConfig,
            format!("{} has no `token`", config_path.display()),
        )
        .with_hint("add one to the file, or set WEIR_TOKEN"));
    }
    if let Some(hub_name) = &arguments.hub_name {
        config.preferred_hub = Some(config.find_hub(hub_name)?.name.clone());
    }
    let options = &arguments.scope;
    let scope = ScopeConfig {
        branches: options.branches.clone(),
        depth: options.depth,
        rev: options.revision,
    };
    if !scope.is_full() {
        config.scope = scope;
    }
    if let Some(relay) = &arguments.relay {
        let relay = Location::find(
            &context
                .resolve_path(relay)
                .canonicalize()
                .with_path(relay)?,
        )?;
        if ClientConfig::load(&relay.leaf_directory.join(LEAF_CONFIG_FILE))?.repository
            != config.repository
        {
            let message = format!(
                "the relay {} is a leaf of another repository",
                relay.tree_root.display()
            );
            return Err(ApiError::new(ErrorCode::Incompatible, message)
                .with_hint("clone without `--relay`"));
        }
        config.relay = Some(relay.get_clone_root().to_owned());
    }
    Ok(config)
}

fn create_leaf(location: &Location, config: &ClientConfig) -> ApiResult<()> {
    if !WorkingTree::exists(&location.tree_root) {
        WorkingTree::create(
            &location.tree_root,
            select_branch(&config.scope),
            Default::default(),
        )?;
    }
    Ok(LeafHandle::create(&location.leaf_directory, config)?)
}

/// Returns `main`, unless the scope names other branches: then the first that is not a pattern.
fn select_branch(scope: &ScopeConfig) -> &str {
    let names = scope
        .branches
        .iter()
        .map(String::as_str)
        .filter(|name| !name.contains(['*', '?']));
    names
        .min_by_key(|name| *name != DEFAULT_BRANCH)
        .unwrap_or(DEFAULT_BRANCH)
}

/// Fetches the repository into a new leaf, checks it out, and prints the result.
pub fn populate_leaf(
    arguments: &CloneArguments,
    session: &Session,
    context: &Context,
) -> ApiResult<()> {
    let leaf = session.leaf;
    let scope = leaf.node.get_config().scope;
    let download = || download_scope(leaf, &scope, context);
    let staged = if scope.is_full() || arguments.no_checkout {
        download().map(|()| None)?
    } else {
        let expected = scope.rev.map_or(
            ExpectedManifest::HeadOf {
                branch: select_branch(&scope),
            },
            ExpectedManifest::Revision,
        );
        stage_during_download(session, expected, download)?
    };
    let id = match scope.rev {
        Some(id) => Some(id),
        None => leaf
            .queries
            .find_branch_head(select_branch(&scope))?
            .map(|head| head.id),
    };
    let id = id.filter(|_| !arguments.no_checkout);
    let file_count = id
        .map(|id| check_out(id, staged, session, context))
        .transpose()?
        .unwrap_or(0);
    let visible_count = leaf.node.store().get_visible_count();
    let document = json!({
        "directory": escape_local_path(session.tree_root),
        "id": id,
        "changed_file_count": file_count,
        "visible_count": visible_count,
    });
    context.print_result(&document, || {
        let checkout = id.map(|id| {
            format!(
                "\nChecked out {id:.12}: {}.",
                format_count(file_count, "file")
            )
        });
        let manifests = format_count(visible_count, "manifest");
        format!(
            "Cloned {manifests} into {}.{}",
            session.tree_root.display(),
            checkout.unwrap_or_default()
        )
    })
}

fn download_scope(leaf: &Leaf, scope: &ScopeConfig, context: &Context) -> ApiResult<()> {
    let start_time = Instant::now();
    let mut is_size_checked = !scope.is_full();
    leaf.pull(context, || {
        if !is_size_checked && start_time.elapsed().as_secs_f64() >= DISK_CHECK_DELAY_SECONDS {
            is_size_checked = check_repository_size(leaf, context)?;
        }
        Ok(())
    })
    .or_else(|error| {
        // A small disk fills up before the check is due, and the check's error has the sizes and the remedy.
        if error.code == ErrorCode::DiskFull && !is_size_checked {
            check_repository_size(leaf, context)?;
        }
        Err(error)
    })?;
    scope
        .rev
        .map_or(Ok(()), |id| leaf.wait_until_visible(id, context))
}

/// Checks out `id` and returns its file count. `staged` is another manifest if the branch moved during the download.
fn check_out(
    id: Id,
    staged: Option<StagedCheckout>,
    session: &Session,
    context: &Context,
) -> ApiResult<usize> {
    let adopt = |staged| {
        session.use_tree(context, "Moving files", |tree, tree_context| {
            tree.adopt_checkout(tree_context, staged)
        })
    };
    let Some(staged_file_count) = staged.map(adopt).transpose()?.flatten() else {
        return update_tree(id, None, false, session, context);
    };
    if session.get_current_id(context)? == Some(id) {
        return Ok(staged_file_count);
    }
    update_tree(id, None, false, session, context)?;
    Ok(session
        .leaf
        .queries
        .history()
        .load_tree(id)?
        .iterate_files()
        .count())
}

/// Fails if the hub's log cannot fit on the leaf's disk. Returns whether the leaf has a hub to ask yet.
fn check_repository_size(leaf: &Leaf, context: &Context) -> ApiResult<bool> {
    let Some(hub_name) = leaf.node.get_status()?.hub else {
        return Ok(false);
    };
    // Without an answer the clone goes on, and fails if the disk does fill up.
    if let Ok(hub_status) = leaf
        .connect_to_hub(&hub_name, context)
        .and_then(|hub| hub.get_status())
    {
        let file_system = rustix::fs::statvfs(&leaf.directory).map_err(std::io::Error::from)?;
        let available_bytes =
            file_system.f_bavail * file_system.f_frsize + leaf.node.store().get_status().log_bytes;
        check_capacity(hub_status.log_bytes, available_bytes, &leaf.directory)?;
    }
    Ok(true)
}

fn check_capacity(log_bytes: u64, available_bytes: u64, directory: &Path) -> ApiResult<()> {
    let required_bytes = (log_bytes as f64 * DISK_SPACE_FACTOR) as u64;
    if required_bytes <= available_bytes {
        return Ok(());
    }
    let message = format!(
        "a full replica needs {} MB, and the disk of {} has {} MB",
        required_bytes / 1_000_000,
        directory.display(),
        available_bytes / 1_000_000
    );
    Err(ApiError::new(ErrorCode::DiskFull, message).with_hint(
        "clone with `--depth 1 --branch main`, or share a leaf with `weir worktree add`",
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repository_larger_than_the_disk_is_refused_with_both_sizes() {
        let error =
            check_capacity(2_000_000_000_000, 50_000_000_000, Path::new("/leaf")).unwrap_err();
        assert_eq!(
            error.message,
            "a full replica needs 2200000 MB, and the disk of /leaf has 50000 MB"
        );
        assert!(check_capacity(100, 200, Path::new("/leaf")).is_ok());
    }
}
