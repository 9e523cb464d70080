//! `weir backup`: online, incremental backups, and restoring one into a hub.
//!
//! A backup is a full leaf without a working tree. It follows the ordinary feed, so it needs only a read
//! token, verifies every hash as it copies, and never stops a hub. Leaves and hubs have the same store format.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::Subcommand;
use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode, VisibleSummary};
use weir_http::HubClient;
use weir_node::{
    ClientConfig, Connectivity, HubConfig, IoContext, LEAF_CONFIG_FILE, LEAF_STORE_DIRECTORY,
    LeafHandle, NodeError, ScopeConfig, lock_directory, write_private_file,
};
use weir_store::disk::FileDisk;
use weir_sync::{HubAddress, NodeState, Request};

use super::hub::HubArguments;
use super::status::{PROBE_TIMEOUT, map_hubs};
use crate::context::Context;
use crate::output::{escape_local_path, format_count};
use crate::progress::Progress;

/// Exists once a backup has finished. It holds the result of the latest `backup create`.
const SUMMARY_FILE: &str = "backup.json";
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

// The subcommands of `backup`.
#[derive(Debug, Subcommand)]
pub enum BackupCommand {
    /// Copy the repository from a running cluster, or update an earlier backup with what is new
    Create {
        /// The cluster's client.toml; a read token is enough
        #[arg(value_name = "CLIENT_TOML")]
        client_config: PathBuf,
        /// The backup's directory
        #[arg(value_name = "DIR")]
        backup_directory: PathBuf,
    },
    /// Copy a backup into the empty data directory of a stopped hub, and verify it
    Restore {
        /// The backup's directory
        #[arg(value_name = "DIR")]
        backup_directory: PathBuf,
        #[command(flatten)]
        hub: HubArguments,
    },
}

pub(super) fn run_backup_command(command: BackupCommand, context: &Context) -> ApiResult<()> {
    match command {
        BackupCommand::Create {
            client_config,
            backup_directory,
        } => {
            let config = ClientConfig::load(&context.resolve_path(&client_config))?;
            create_backup(config, &context.resolve_path(&backup_directory), context)
        }
        BackupCommand::Restore {
            backup_directory,
            hub,
        } => restore_backup(
            &context.resolve_path(&backup_directory),
            &hub.load_config(context)?,
            context,
        ),
    }
}

/// An acknowledged push is on two hubs, which need not include any given one, so this pulls from each, including
/// those that have joined since `config` was written.
fn create_backup(mut config: ClientConfig, directory: &Path, context: &Context) -> ApiResult<()> {
    config.token = context.environment.token.clone().unwrap_or(config.token);
    let mut hub_names = find_serving_hubs(&config, &config.hubs)?;
    let mut asked_hubs = config.hubs.clone();
    let _lock = lock_directory(directory, context.get_timeout())?;
    if directory.join(LEAF_CONFIG_FILE).exists() {
        check_repository(directory, &config.repository)?;
    } else {
        check_empty(directory)?;
    }
    config = ClientConfig {
        relay: None,
        scope: ScopeConfig::default(),
        ..config
    };
    let (mut store_status, mut pulled_count) = (Default::default(), 0);
    while let Some(name) = hub_names.get(pulled_count) {
        let (preferred_hub, hubs) = (Some(name.clone()), asked_hubs.clone());
        LeafHandle::create(
            directory,
            &ClientConfig {
                token: String::new(),
                preferred_hub,
                hubs,
                ..config.clone()
            },
        )?;
        let leaf = LeafHandle::open(directory, Connectivity::Client, Some(&config.token))?;
        pull_while_progressing(&leaf, context)?;
        store_status = leaf.store().get_status();
        pulled_count += 1;

        let mut new_hubs = leaf.get_config().hubs;
        new_hubs.retain(|hub| asked_hubs.iter().all(|asked| asked.name != hub.name));
        hub_names.extend(find_serving_hubs(&config, &new_hubs).unwrap_or_default());
        // A new hub may have the address of a removed one.
        asked_hubs.retain(|asked| new_hubs.iter().all(|hub| hub.address != asked.address));
        asked_hubs.extend(new_hubs);
    }
    let mut document = json!(VisibleSummary::from(&store_status));
    document["log_bytes"] = json!(store_status.log_bytes);
    document["hubs"] = json!(hub_names);
    document["time"] = json!(format!("{:.0}", jiff::Timestamp::now()));
    write_private_file(
        &directory.join(SUMMARY_FILE),
        format!("{document:#}\n").as_bytes(),
    )?;
    context.print_result(&document, || {
        let manifests = format_count(store_status.visible_count, "manifest");
        format!(
            "{} holds {manifests}, from {}",
            directory.display(),
            hub_names.join(", ")
        )
    })
}

/// Fails if none of `hubs` serves.
fn find_serving_hubs(config: &ClientConfig, hubs: &[HubAddress]) -> ApiResult<Vec<String>> {
    let results = map_hubs(hubs, |hub| {
        HubClient::connect_to_address(config, hub.clone(), PROBE_TIMEOUT)?.get_status()
    });
    let serving = results
        .iter()
        .flatten()
        .filter(|status| status.node.state == NodeState::Serving);
    let names: Vec<_> = serving.map(|status| status.node.name.clone()).collect();
    if names.is_empty() {
        let error = results.into_iter().find_map(Result::err);
        return Err(
            error.unwrap_or_else(|| ApiError::new(ErrorCode::Unavailable, "no hub is serving"))
        );
    }
    Ok(names)
}

/// The default timeout bounds a stall, and an explicit one the whole command.
fn pull_while_progressing(leaf: &LeafHandle, context: &Context) -> ApiResult<()> {
    let progress = Progress::start(context, "Copying megabytes");
    let mut request = leaf.begin_request(Request::Pull);
    let (mut log_bytes, mut deadline) = (0, Instant::now() + context.get_timeout());
    loop {
        let detail = match request.wait(PROGRESS_INTERVAL) {
            Err(NodeError::Timeout { detail, .. }) => detail,
            result => return Ok(result.map(drop)?),
        };
        if std::mem::replace(&mut log_bytes, leaf.store().get_status().log_bytes) != log_bytes {
            deadline = Instant::now() + context.get_timeout();
        }
        progress.update(log_bytes / 1_000_000, 0);
        if Instant::now() >= deadline {
            let cause = detail
                .map(|detail| format!(": {detail}"))
                .unwrap_or_default();
            return Err(
                ApiError::new(ErrorCode::Timeout, format!("the backup timed out{cause}"))
                    .with_hint("run the same command again; it continues where it stopped"),
            );
        }
    }
}

fn restore_backup(directory: &Path, config: &HubConfig, context: &Context) -> ApiResult<()> {
    if !directory.join(SUMMARY_FILE).exists() {
        let message = format!(
            "{} is not a finished backup: it has no {SUMMARY_FILE}",
            directory.display()
        );
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    check_repository(directory, &config.repository)?;
    let destination = &config.data_directory;
    let _backup_lock = lock_directory(directory, context.get_timeout())?;
    let _destination_lock = lock_directory(destination, Duration::ZERO)
        .map_err(|error| ApiError::from(error).with_hint("stop the hub first"))?;
    check_empty(destination)?;
    let files = list_files(&directory.join(LEAF_STORE_DIRECTORY))?;
    let report = copy_and_verify(&files, directory, destination, context).inspect_err(|_| {
        files
            .iter()
            .for_each(|file| drop(fs::remove_file(destination.join(file))));
    })?;
    let document = json!({
        "data_directory": escape_local_path(destination),
        "visible_count": report.visible_count,
        "deferred_count": report.deferred_count,
    });
    context.print_result(&document, || {
        let manifests = format_count(report.visible_count, "manifest");
        format!(
            "Restored {manifests} to {}. Start the hub; it gets the rest from its peers.",
            destination.display()
        )
    })
}

fn copy_and_verify(
    files: &[PathBuf],
    backup_directory: &Path,
    destination: &Path,
    context: &Context,
) -> ApiResult<weir_store::VerifyReport> {
    let progress = Progress::start(context, "Copying files");
    for (index, file) in files.iter().enumerate() {
        progress.update(index as u64, files.len() as u64);
        let (source, target) = (
            backup_directory.join(LEAF_STORE_DIRECTORY).join(file),
            destination.join(file),
        );
        let copy = || {
            let mut target_file = File::create_new(&target)?;
            std::io::copy(&mut File::open(&source)?, &mut target_file)?;
            target_file.sync_all()
        };
        copy().with_operation(|| format!("copy {} to {}", source.display(), target.display()))?;
    }
    weir_os::files::sync_directory(destination)?;
    let report = weir_store::verify_log(&FileDisk::open(destination)?)?;
    let summary: serde_json::Value =
        serde_json::from_slice(&fs::read(backup_directory.join(SUMMARY_FILE))?).unwrap_or_default();
    let expected_count = summary["visible_count"].as_u64().unwrap_or(u64::MAX);
    let violation = report.violations.first().cloned().or_else(|| {
        (report.visible_count < expected_count).then(|| {
            format!(
                "its log has {} manifests, fewer than {SUMMARY_FILE} states",
                report.visible_count
            )
        })
    });
    match violation {
        Some(violation) => Err(ApiError::new(
            ErrorCode::VerificationFailed,
            format!("the backup is damaged: {violation}"),
        )),
        None => Ok(report),
    }
}

fn check_repository(directory: &Path, expected_repository: &str) -> ApiResult<()> {
    let repository = ClientConfig::load(&directory.join(LEAF_CONFIG_FILE))?.repository;
    if repository != expected_repository {
        let message = format!(
            "{} is a backup of repository {repository}, not {expected_repository}",
            directory.display()
        );
        return Err(ApiError::new(ErrorCode::Incompatible, message));
    }
    Ok(())
}

fn check_empty(directory: &Path) -> ApiResult<()> {
    if list_files(directory)?.is_empty() {
        return Ok(());
    }
    Err(ApiError::new(
        ErrorCode::AlreadyExists,
        format!("{} is not empty", directory.display()),
    )
    .with_hint("move its content away, or choose another directory"))
}

/// Returns the names in `directory`, without the `lost+found` of a mount point.
fn list_files(directory: &Path) -> ApiResult<Vec<PathBuf>> {
    let list = || {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().into()))
            .collect::<std::io::Result<_>>()
    };
    let mut names: Vec<PathBuf> =
        list().with_operation(|| format!("list {}", directory.display()))?;
    names.retain(|name| name != Path::new("lost+found"));
    Ok(names)
}
