//! `clone`. The calling process creates the leaf; its daemon then fills the store and the working tree.

use std::path::Path;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use weir_format::Id;
use weir_node::{ClientConfig, LEAF_CONFIG_FILE, ScopeConfig};
use weir_worktree::mount::{check_mounting_is_permitted, is_mounted_tree};
use weir_worktree::{StagedCheckout, WorkingTree};

use super::branch::find_start_revision;
use super::checkout::update_tree;
use super::new_directory::NewDirectory;
use super::pull::{begin_confirmation, finish_confirmation};
use super::staging::{ExpectedManifest, Outputs, stage_during_download};
use super::{Access, DEFAULT_BRANCH, Operation};
use crate::context::Context;
use crate::error::PathContext;
use crate::history::hub_queries::resolve_without_leaf;
use crate::leaf::{Leaf, Session, StoredToken, create_git_directory};
use crate::location::Location;
use crate::{ApiError, ApiResult, ErrorCode, LocalPath};

/// A full replica needs this many times the bytes of a hub's log: the rest is for the index and the working tree.
const DISK_SPACE_FACTOR: f64 = 1.1;
/// A download that is done by now is not worth a connection to ask for the repository's size.
const DISK_CHECK_DELAY_SECONDS: f64 = 0.3;

/// The field of an error after which the partial download is kept.
const RESUMABLE_DETAIL: &str = "resumable";

/// The settings of a new leaf.
#[derive(Clone, Debug, Default)]
pub struct CloneOptions {
    /// The cluster's `client.toml`.
    pub client_config: LocalPath,
    /// The directory to create. It must be empty if it exists.
    pub directory: LocalPath,
    /// The hub to prefer while it is healthy.
    pub hub_name: Option<String>,
    /// What the leaf holds. The full scope means the default of `client.toml`.
    pub scope: ScopeConfig,
    /// A revision that a hub resolves to the `rev` of the scope.
    pub revision: Option<String>,
    /// A leaf on this machine whose feed to follow.
    pub relay: Option<LocalPath>,
    /// Whether the working tree is a mounted one.
    pub mount: bool,
}

/// Creates an empty leaf and calls `populate`, which runs a [`PopulateRequest`] on it. If that
/// fails it must have closed the leaf. Nothing is then left behind, unless the same call can resume
/// the download.
pub fn clone_leaf<T>(
    options: &CloneOptions,
    context: &Context,
    populate: impl FnOnce(&Location) -> ApiResult<T>,
) -> ApiResult<T> {
    let mut config = build_config(options, context)?;
    // A store keeps the scope that it began with, so only a clone of that scope may resume it.
    let mut purpose = config.repository.clone();
    if !config.scope.is_full() {
        purpose = format!("{} {purpose}", serde_json::json!(config.scope));
    }
    // The name may mean another manifest by the time that the clone is resumed.
    if let Some(revision) = &options.revision {
        purpose = format!("{revision} {purpose}");
        config.scope.rev = Some(resolve_without_leaf(revision, &config, context)?);
    }
    if options.mount {
        check_mounting_is_permitted()?;
        purpose.insert_str(0, "mounted ");
    }
    let directory = NewDirectory::claim(
        &context.resolve_path(&options.directory),
        purpose.as_bytes(),
    )?;
    let location = Location::from_clone_root(directory.root.clone());
    let result = create_leaf(&location, &config).and_then(|()| {
        if options.mount {
            directory.mount_tree()?;
        }
        populate(&location)
    });
    match result {
        Ok(output) => directory.finish().map(|()| output),
        Err(error) if error.details.contains_key(RESUMABLE_DETAIL) => {
            Err(error.with_hint("run the same command again; it continues where it stopped"))
        }
        Err(error) => {
            directory.discard();
            Err(error)
        }
    }
}

/// Returns `client.toml` with the options applied. Any scope option replaces the file's whole default scope.
fn build_config(options: &CloneOptions, context: &Context) -> ApiResult<ClientConfig> {
    let config_path = context.resolve_path(&options.client_config);
    let mut config = ClientConfig::load(&config_path).map_err(|error| {
        let nested_path = config_path.join("client.toml");
        ApiError::from(error).with_hint(if nested_path.is_file() {
            format!("pass {}", nested_path.display())
        } else {
            "pass the client.toml that `weir cluster up` or `weir cluster init` has written"
                .to_owned()
        })
    })?;
    if config.token.is_empty() && context.environment.token.is_none() {
        return Err(ApiError::new(
            ErrorCode::InvalidConfig,
            format!("{} has no `token`", config_path.display()),
        )
        .with_hint("add one to the file, or set WEIR_TOKEN"));
    }
    // The file's token may allow more than the one that replaces it.
    if let Some(token) = &context.environment.token
        && *token != config.token
    {
        config.token.clear();
    }
    if let Some(hub_name) = &options.hub_name {
        config.preferred_hub = Some(config.find_hub(hub_name)?.name.clone());
    }
    if !options.scope.is_full() || options.revision.is_some() {
        config.scope = options.scope.clone();
    }
    if let Some(relay) = &options.relay {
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
    if !WorkingTree::exists(&location.tree_root)? {
        WorkingTree::create(
            &location.tree_root,
            select_branch(&config.scope),
            Default::default(),
        )?;
    }
    StoredToken::create_leaf(&location.leaf_directory, config)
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

/// Fetches the repository into a new leaf, and checks it out.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PopulateRequest {
    /// Whether to leave the working tree without files.
    #[serde(default)]
    pub no_checkout: bool,
    /// Whether to leave the working tree without a `.git`.
    #[serde(default)]
    pub no_git: bool,
}

/// A new leaf.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloneResult {
    /// The working tree's root.
    pub directory: LocalPath,
    /// The checked-out manifest.
    pub id: Option<Id>,
    /// The files that were written.
    pub changed_file_count: usize,
    /// The visible manifests.
    pub visible_count: u64,
}

impl Operation for PopulateRequest {
    const NAME: &str = "populate";
    type Output = CloneResult;

    fn get_access(&self) -> Access {
        Access::Network
    }

    fn run(&self, session: &Session, context: &Context) -> ApiResult<CloneResult> {
        self.populate_leaf(session, context).map_err(|error| {
            let status = session.leaf.node.store().get_status();
            let has_progress = status.blob_count + status.visible_count + status.deferred_count > 0;
            if error.retryable && has_progress {
                error.with_detail(RESUMABLE_DETAIL, true)
            } else {
                error
            }
        })
    }
}

impl PopulateRequest {
    fn populate_leaf(&self, session: &Session, context: &Context) -> ApiResult<CloneResult> {
        let leaf = session.leaf;
        let scope = leaf.node.get_config().scope;
        let confirmation = begin_confirmation(session);
        let download = || download_scope(leaf, &scope, context);
        let outputs = Outputs {
            has_files: !is_mounted_tree(session.tree_root)?,
            has_git: !self.no_git,
        };
        let staged =
            if scope.is_full() || self.no_checkout || !outputs.has_files && !outputs.has_git {
                download().map(|()| None)?
            } else {
                let expected = scope.rev.map_or(
                    ExpectedManifest::HeadOf {
                        branch: select_branch(&scope),
                    },
                    ExpectedManifest::Revision,
                );
                stage_during_download(session, expected, outputs, download)?
            };
        finish_confirmation(confirmation, session, context)?;
        let id = match scope.rev {
            _ if self.no_checkout => None,
            Some(id) => Some(id),
            None => find_start_revision(select_branch(&scope), session, context)?,
        };
        let file_count = id
            .map(|id| check_out(id, staged, session, context))
            .transpose()?
            .unwrap_or(0);
        if !self.no_git {
            create_git_directory(session, context)?;
        }
        let visible_count = leaf.node.store().get_visible_count();
        Ok(CloneResult {
            directory: session.tree_root.into(),
            id,
            changed_file_count: file_count,
            visible_count,
        })
    }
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
