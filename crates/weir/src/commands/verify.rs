//! `verify` and `scrub`.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde_json::json;
use weir_console::context::CommandContext;
use weir_console::output::{PathContext, format_count};
use weir_format::Id;
use weir_lib::location::Location;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{LEAF_DIRECTORY, locate_leaf_store};
use weir_store::disk::FileDisk;

/// The most violations in the error's message. Its `violations` field has all of them.
const LISTED_VIOLATION_COUNT: usize = 20;

/// Runs `verify`. It reads only the log, so it needs no lock and works on a store that does not open.
pub(crate) fn run_verify(data_directory: Option<&Path>, context: &CommandContext) -> ApiResult<()> {
    let store_directory = &find_store_directory(data_directory, context)?;
    let disk = FileDisk::open_read_only(store_directory).with_path(store_directory)?;
    weir_store::check_restore_finished(&disk)?;
    // `weir reclone` exchanges the directory, after which a scan mixes the files of two stores.
    let report = loop {
        let directory = File::open(store_directory).with_path(store_directory)?;
        let result = weir_store::verify_log(&disk);
        let scanned_inode = directory.metadata().with_path(store_directory)?.ino();
        if scanned_inode == store_directory.metadata().with_path(store_directory)?.ino() {
            break result?;
        }
    };
    if !report.violations.is_empty() {
        let request_repair =
            || ApiResult::Ok(report.request_repair(&FileDisk::open(store_directory)?)?);
        let hint = match request_repair() {
            Ok(()) => "the store's node fetches good copies once it runs and is connected; verify again after that".to_owned(),
            Err(error) => format!("the store's node was not told of the damage: {error}"),
        };
        let mut lines = vec![format!(
            "found {}",
            format_count(report.violations.len(), "violation")
        )];
        lines.extend(
            report
                .violations
                .iter()
                .take(LISTED_VIOLATION_COUNT)
                .map(|line| format!("  {line}")),
        );
        return Err(
            ApiError::new(ErrorCode::VerificationFailed, lines.join("\n"))
                .with_hint(hint)
                .with_detail("violations", report.violations),
        );
    }
    let document = json!({
        "artifact_count": report.artifact_count,
        "visible_count": report.visible_count,
        "visible_digest": Id(report.visible_digest),
        "deferred_count": report.deferred_count,
        "violations": report.violations,
    });
    context.print_result(&document, || {
        format!(
            "Verified {}: {} visible, {} deferred, no violation.",
            format_count(report.artifact_count, "artifact"),
            format_count(report.visible_count, "manifest"),
            report.deferred_count
        )
    })
}

/// Runs `scrub`. It only leaves a request, so it returns before the pass starts.
pub(crate) fn run_scrub(data_directory: Option<&Path>, context: &CommandContext) -> ApiResult<()> {
    let directory = find_store_directory(data_directory, context)?;
    let read_only_disk = FileDisk::open_read_only(&directory).with_path(&directory)?;
    weir_store::check_restore_finished(&read_only_disk)?;
    // Opening a directory for writing closes it to other users.
    weir_store::require_store(&read_only_disk)?;
    weir_store::request_scrub_pass(&FileDisk::open(&directory).with_path(&directory)?)?;
    context.print_result(&json!({ "requested": true }), || {
        "Requested a pass of the scrub, which the store's node runs in the background.".to_owned()
    })
}

/// Returns the store of `data_directory`, or else of the current leaf.
fn find_store_directory(
    data_directory: Option<&Path>,
    context: &CommandContext,
) -> ApiResult<PathBuf> {
    let directory = match data_directory {
        Some(directory) => context.resolve_path(directory),
        None => {
            Location::find_leaf(&context.environment.working_directory, "verify")?.leaf_directory
        }
    };
    let candidates = [
        locate_leaf_store(&directory.join(LEAF_DIRECTORY)),
        locate_leaf_store(&directory),
        directory,
    ];
    for candidate in &candidates {
        match candidate.metadata() {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
            result => {
                if result.with_path(candidate)?.is_dir() {
                    return Ok(candidate.clone());
                }
            }
        }
    }
    Err(ApiError::new(
        ErrorCode::NotFound,
        format!("{} is not a directory", candidates[2].display()),
    )
    .with_hint("`weir cluster status` lists each hub's data directory"))
}
