//! `clone`.

use std::path::PathBuf;

use clap::Args;
use weir_console::context::CommandContext;
use weir_lib::location::Location;
use weir_lib::operations::clone::{CloneOptions, CloneResult, PopulateRequest, clone_leaf};
use weir_lib::text::format_count;
use weir_lib::{ApiResult, LocalPath};
use weir_node::ScopeConfig;

use super::options::ScopeOptions;
use crate::client::LeafClient;
use crate::daemon;

#[derive(Debug, Args)]
pub(crate) struct CloneArguments {
    /// The cluster's client.toml
    #[arg(value_name = "CLIENT_TOML")]
    client_config: PathBuf,
    /// The directory to create; it must be empty if it exists
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Prefer this hub while it is healthy
    #[arg(long = "hub", value_name = "NAME")]
    hub_name: Option<String>,
    #[command(flatten)]
    scope: ScopeOptions,
    /// Follow the feed of this leaf on the same machine instead of a hub's
    #[arg(long, value_name = "LEAF_DIRECTORY")]
    relay: Option<PathBuf>,
    /// Do not write the working tree's files
    #[arg(long)]
    no_checkout: bool,
    /// Serve the files from the store through FUSE, instead of writing them
    #[arg(long, conflicts_with = "no_daemon")]
    mount: bool,
    /// Do not leave a daemon running
    #[arg(long)]
    no_daemon: bool,
    /// Do not give the working tree a .git
    #[arg(long)]
    no_git: bool,
}

/// Runs `clone`. A clone that fails leaves nothing behind.
pub(crate) fn run_clone(arguments: CloneArguments, context: &CommandContext) -> ApiResult<()> {
    let id = (arguments.scope.revision.as_ref()).and_then(|text| text.parse().ok());
    let options = CloneOptions {
        client_config: arguments.client_config.into(),
        directory: arguments.directory.into(),
        hub_name: arguments.hub_name,
        scope: ScopeConfig {
            branches: arguments.scope.branches,
            depth: arguments.scope.depth,
            rev: id,
        },
        revision: arguments.scope.revision.filter(|_| id.is_none()),
        relay: arguments.relay.map(LocalPath),
        mount: arguments.mount,
    };
    let request = PopulateRequest {
        no_checkout: arguments.no_checkout,
        no_git: arguments.no_git,
    };
    let populate = |location: &Location| {
        if !arguments.no_daemon {
            daemon::start_daemon(location, context)?;
        }
        let result = LeafClient::new(location, context)?.run(&request)?;
        if !arguments.no_git {
            weir_gitdir::settings::inherit_from_template(&location.tree_root)?;
        }
        ApiResult::Ok(result)
    };
    let result = clone_leaf(&options, context, |location| {
        let result = populate(location);
        if result.is_err() {
            let _ = daemon::stop_daemon(location, &context.with_default_timeout());
        }
        result
    })?;
    context.print_output(&result, format_clone)
}

fn format_clone(result: &CloneResult) -> String {
    let manifests = format_count(result.visible_count, "manifest");
    let mut text = format!("Cloned {manifests} into {}.", result.directory.display());
    if let Some(id) = result.id {
        let files = format_count(result.changed_file_count, "file");
        text += &format!("\nChecked out {id:.12}: {files}.");
    }
    text
}
