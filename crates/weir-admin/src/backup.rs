//! `weir backup`: online, incremental backups, and restoring one into a hub.
//!
//! A backup is a full leaf without a working tree. It follows the ordinary feed, so it needs only a read
//! token, verifies every hash as it copies, and never stops a hub. Leaves and hubs have the same store format.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::Subcommand;
use serde_json::json;
use weir_console::context::CommandContext;
use weir_console::output::{escape_local_path, format_count};
use weir_format::{Kind, Reference};
use weir_lib::progress::{Progress, ProgressDeadline};
use weir_lib::{ApiError, ApiResult, ErrorCode, VisibleSummary};
use weir_node::{
    ClientConfig, Connectivity, IoContext, LEAF_CONFIG_FILE, LEAF_STORE_DIRECTORY, LeafHandle,
    ScopeConfig, lock_directory, write_private_file,
};
use weir_store::disk::FileDisk;
use weir_store::{IntactFrames, LogPosition, Store, StoreStatus, VerifyReport, verify_log};
use weir_sync::{AdminChange, Membership, Release, Request, TransferMeter};

use super::backup_epoch::{Baseline, get_hub_epoch};
use super::backup_pull::{
    PROGRESS_INTERVAL, find_serving_hubs, open_backup, pull_while_progressing,
    retry_while_unavailable, update_backup,
};
use super::directory::{is_present, wait_for_directory_lock};
use super::hub::HubArguments;
use super::store_copy::{StoreCopy, check_log_files, create_not_empty_error, list_files};

/// Exists once a backup has finished. It holds the result of the latest `backup create`.
const SUMMARY_FILE: &str = "backup.json";

/// How often a restore prints its rate.
const NOTICE_INTERVAL: Duration = Duration::from_secs(30);

/// What a restore needs of [`SUMMARY_FILE`].
#[derive(serde::Deserialize)]
struct BackupSummary {
    visible_count: u64,
    deferred_count: u64,
    log_bytes: u64,
    /// It is 0 in the backups of earlier releases.
    #[serde(default)]
    log_position: LogPosition,
}

impl From<&StoreStatus> for BackupSummary {
    fn from(status: &StoreStatus) -> Self {
        Self {
            visible_count: status.visible_count,
            deferred_count: status.deferred_count,
            log_bytes: status.log_bytes,
            log_position: status.durable_position,
        }
    }
}

// The subcommands of `backup`.
#[derive(Debug, Subcommand)]
pub enum BackupCommand {
    /// Copy the repository from a running cluster, or update an earlier backup; verify and repair it
    Create {
        /// The cluster's client.toml; a read token is enough
        #[arg(value_name = "CLIENT_TOML")]
        client_config: PathBuf,
        /// The backup's directory
        #[arg(value_name = "DIR")]
        backup_directory: PathBuf,
        /// Update the backup from the later epoch N, which a rebuild or restore has started; saves its tips first
        #[arg(long, value_name = "N")]
        accept_epoch: Option<u64>,
    },
    /// Copy a backup into the empty data directory of a stopped hub, and verify it; a repeat continues
    Restore {
        /// The backup's directory
        #[arg(value_name = "DIR")]
        backup_directory: PathBuf,
        #[command(flatten)]
        hub: HubArguments,
    },
}

pub(super) fn run_backup_command(
    command: BackupCommand,
    context: &CommandContext,
) -> ApiResult<()> {
    match command {
        BackupCommand::Create {
            client_config,
            backup_directory,
            accept_epoch,
        } => {
            refuse_remote_path(&backup_directory)?;
            let config = ClientConfig::load(&context.resolve_path(&client_config))?;
            create_backup(
                config,
                &context.resolve_path(&backup_directory),
                accept_epoch,
                context,
            )
        }
        BackupCommand::Restore {
            backup_directory,
            hub,
        } => restore_backup(&context.resolve_path(&backup_directory), &hub, context),
    }
}

/// Fails if `directory` has the form `HOST:/PATH` or `USER@HOST:PATH`, by which scp and rsync name another machine.
fn refuse_remote_path(directory: &Path) -> ApiResult<()> {
    let text = directory.to_string_lossy();
    let is_remote = text.split_once(':').is_some_and(|(host, path)| {
        !host.contains('/') && (host.contains('@') || path.starts_with('/'))
    });
    if is_remote {
        let message = format!("{text} names another machine, and weir writes no remote storage");
        return Err(
            ApiError::new(ErrorCode::InvalidInput, message).with_hint(format!(
                "name a local directory; for one with this name, pass ./{text}"
            )),
        );
    }
    Ok(())
}

fn create_backup(
    mut config: ClientConfig,
    directory: &Path,
    accepted_epoch: Option<u64>,
    context: &CommandContext,
) -> ApiResult<()> {
    config.token = context.environment.token.clone().unwrap_or(config.token);
    let statuses = retry_while_unavailable(context, || find_serving_hubs(&config, &config.hubs))?;
    let _lock = wait_for_directory_lock(directory, context)?;
    if is_present(&directory.join(LEAF_CONFIG_FILE))? {
        check_repository(directory, &config.repository)?;
    } else {
        // An interrupted attempt may have left the configuration's temporary file.
        let is_leftover =
            |name: &String| name.starts_with(LEAF_CONFIG_FILE) && name.ends_with(".tmp");
        if !list_files(directory)?.keys().all(is_leftover) {
            return Err(create_not_empty_error(directory));
        }
    }
    config = ClientConfig {
        relay: None,
        scope: ScopeConfig::default(),
        ..config
    };
    if let Some(epoch) = accepted_epoch
        && let Some(leaf) = open_backup(directory, &config)?
    {
        let release = read_finalized_release(leaf.store())?;
        if let Some(hub) = statuses.iter().find(|hub| hub.release < release) {
            let message = format!(
                "the backup is finalized at weir {release}, so it could not be restored into {}, which runs {}",
                hub.name, hub.release
            );
            return Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(
                "update the backup that the hubs were restored from, or use a new directory",
            ));
        }
        let hub_epoch = statuses.iter().map(get_hub_epoch).max().unwrap_or(0);
        Baseline::accept_epoch(directory, leaf.store(), epoch, hub_epoch)?;
    }
    let run_update =
        || retry_while_unavailable(context, || update_backup(directory, &config, context));
    let mut backup = run_update()?;
    let log_files = check_log_files(&directory.join(LEAF_STORE_DIRECTORY))?;
    if backup.status.damaged_count > 0
        || backup.tag_damage.is_some()
        || !IntactFrames::is_whole_log(log_files, backup.status.log_bytes)
    {
        let summary = BackupSummary::from(&backup.status);
        verify_and_repair(directory, &config.token, &summary, backup.epoch, context)?;
        backup = run_update()?;
    }
    if let Some(error) = backup.tag_damage {
        return Err(error.into());
    }
    let (store_status, hub_names) = (backup.status, backup.hub_names);
    let mut document = json!(VisibleSummary::from(&store_status));
    document["log_bytes"] = json!(store_status.log_bytes);
    document["log_position"] = json!(store_status.durable_position);
    document["epoch"] = json!(backup.epoch);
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

/// Returns the release at which the admin records in `store` finalize a cluster. It passes over damaged ones.
fn read_finalized_release(store: &Store) -> ApiResult<Release> {
    let mut membership = Membership::default();
    for id in store.list_admin_ids()? {
        let kind = Kind::Admin;
        if let Ok(Some(artifact)) = store.read_artifact(Reference { id, kind }) {
            membership.apply_change(AdminChange::decode_unverified(artifact.content())?);
        }
    }
    Ok(membership.get_finalized_release())
}

/// Rehashes the backup, and fetches again whatever is damaged.
fn verify_and_repair(
    directory: &Path,
    token: &str,
    summary: &BackupSummary,
    epoch: u64,
    context: &CommandContext,
) -> ApiResult<()> {
    let disk = FileDisk::open(directory.join(LEAF_STORE_DIRECTORY))?;
    let mut previous_count = usize::MAX;
    loop {
        let report = verify_log(&disk)?;
        let Err(error) = check_report(&report, summary) else {
            return Ok(());
        };
        if report.violations.len() >= previous_count {
            return Err(
                error.with_hint("the hubs did not repair it; create a backup in a new directory")
            );
        }
        previous_count = report.violations.len();
        report.request_repair(&disk)?;
        let leaf = LeafHandle::open(directory, Connectivity::Backup { epoch }, Some(token))?;
        wait_for_repairs(&leaf, context);
        pull_while_progressing(&leaf, context)?;
        leaf.begin_request(Request::Flush)
            .wait(context.get_timeout())?;
    }
}

/// Returns once nothing is listed as damaged or lost, or the repairs have stalled.
fn wait_for_repairs(leaf: &LeafHandle, context: &CommandContext) {
    let store = leaf.store();
    let mut least_count = u64::MAX;
    let mut deadline = ProgressDeadline::start(context.get_timeout(), context);
    while least_count > 0 && !deadline.get_remaining_time().is_zero() {
        std::thread::sleep(PROGRESS_INTERVAL);
        let count = store.get_status().damaged_count
            + store.list_lost_batches(usize::MAX).len() as u64
            + u64::from(store.has_unresolved_loss());
        if count < least_count {
            least_count = count;
            deadline.record_progress();
        }
        deadline.record_frame_progress(leaf);
    }
}

/// Fails unless `report` is that of a sound backup with at least what `summary` counts.
fn check_report(report: &VerifyReport, summary: &BackupSummary) -> ApiResult<()> {
    let sizes = [
        (
            "manifests",
            Some(report.visible_count),
            summary.visible_count,
        ),
        ("bytes", report.log_bytes, summary.log_bytes),
        ("entries", Some(report.log_position), summary.log_position),
    ];
    let mut shortfalls = sizes.into_iter().filter_map(|(unit, actual, expected)| {
        let actual = actual.filter(|&actual| actual < expected)?;
        Some(format!(
            "its log has {actual} {unit}, and should have {expected}"
        ))
    });
    let Some(violation) = report.violations.first().cloned().or(shortfalls.next()) else {
        return Ok(());
    };
    Err(ApiError::new(
        ErrorCode::VerificationFailed,
        format!("the backup is damaged: {violation}"),
    ))
}

fn read_summary(directory: &Path) -> ApiResult<BackupSummary> {
    let path = directory.join(SUMMARY_FILE);
    let content = fs::read(&path).with_operation(|| format!("read {}", path.display()))?;
    serde_json::from_slice(&content).map_err(|error| {
        ApiError::new(
            ErrorCode::VerificationFailed,
            format!("the backup is damaged: {SUMMARY_FILE}: {error}"),
        )
    })
}

fn restore_backup(directory: &Path, hub: &HubArguments, context: &CommandContext) -> ApiResult<()> {
    let config = hub.load_config(context)?;
    if !is_present(&directory.join(SUMMARY_FILE))? {
        let message = format!(
            "{} is not a finished backup: it has no {SUMMARY_FILE}",
            directory.display()
        );
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    check_repository(directory, &config.repository)?;
    let destination = &config.data_directory;
    let _backup_lock = wait_for_directory_lock(directory, context)?;
    let _destination_lock = lock_directory(destination, Duration::ZERO)
        .map_err(|error| ApiError::from(error).with_hint("stop the hub first"))?;
    let mut summary = read_summary(directory)?;
    give_to_hub_user(destination, &hub.get_config_path(context))
        .with_operation(|| format!("change the owner of {}", destination.display()))?;
    let copy = StoreCopy::begin(&directory.join(LEAF_STORE_DIRECTORY), destination)?;
    let log_files = copy.copy_files(create_restore_reporter(context))?;
    if IntactFrames::is_whole_log(log_files.clone(), summary.log_bytes) {
        IntactFrames::remove_newer_index(copy.get_disk(), &log_files)?;
    } else {
        let report = verify_log(copy.get_disk())?;
        if let Err(error) = check_report(&report, &summary) {
            copy.discard()?;
            return Err(error);
        }
        (summary.visible_count, summary.deferred_count) =
            (report.visible_count, report.deferred_count);
    }
    copy.finish()?;
    let document = json!({
        "data_directory": escape_local_path(destination),
        "visible_count": summary.visible_count,
        "deferred_count": summary.deferred_count,
    });
    context.print_result(&document, || {
        let manifests = format_count(summary.visible_count, "manifest");
        format!(
            "Restored {manifests} to {}. Start the hub; it gets the rest from its peers. If every hub was lost, then run \
             `weir cluster bootstrap`.",
            destination.display()
        )
    })
}

/// Returns a callback for the copied and the remaining bytes, which prints the progress at intervals.
fn create_restore_reporter(context: &CommandContext) -> impl FnMut(u64, u64) + Send {
    let progress = Progress::start(context, "Copying megabytes");
    let (start_time, mut next_notice_time) = (Instant::now(), NOTICE_INTERVAL);
    let mut meter = TransferMeter::default();
    move |done_bytes, remaining_bytes| {
        let now = start_time.elapsed();
        let transfer = meter.record_progress(now, done_bytes, remaining_bytes);
        if now >= next_notice_time {
            next_notice_time = now + NOTICE_INTERVAL;
            context.print_notice(&format!("Restored {transfer}"));
        }
        progress.update(
            done_bytes / 1_000_000,
            (done_bytes + remaining_bytes) / 1_000_000,
        );
    }
}

/// If root owns `directory`, gives it to the owner of the hub's configuration, which only the hub's user can read.
fn give_to_hub_user(directory: &Path, config_path: &Path) -> std::io::Result<()> {
    let config_metadata = fs::metadata(config_path)?;
    if rustix::process::geteuid().is_root()
        && config_metadata.uid() != 0
        && fs::metadata(directory)?.uid() == 0
    {
        chown(
            directory,
            Some(config_metadata.uid()),
            Some(config_metadata.gid()),
        )?;
    }
    Ok(())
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
