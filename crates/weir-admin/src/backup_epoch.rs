//! The epoch to which a backup belongs.
//!
//! The branch records of a later epoch replace those of an earlier one, whether or not they descend from them. So only
//! `--accept-epoch` moves a backup on, and a file for each epoch keeps its last records.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use weir_format::codec::Reader;
use weir_format::{Origin, VersionVector};
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{IoContext, write_private_file};
use weir_os::files::allow_absence;
use weir_protocol::BranchRecord;
use weir_store::{Store, StoreError};
use weir_sync::{Status, list_shown_records, list_tags};

use super::directory::remove_file_durably;
use super::store_copy::list_files;

/// What 0.5.0 wrote instead of [`EpochFile::start_vector`].
const LEGACY_VECTOR_FILE: &str = "waived-vector";

/// The content of `epoch-N.json`.
#[derive(Default, Serialize, Deserialize)]
struct EpochFile {
    /// The backup's vector when it accepted the epoch. The hubs may have lost any of those batches.
    start_vector: Vec<(Origin, u64)>,
    /// The protected branches, for an operator to read.
    branches: Vec<Value>,
    /// The same of the tags.
    tags: Vec<Value>,
}

/// What the hubs must have, so that an update replaces nothing.
#[derive(Default)]
pub(super) struct Baseline {
    /// It is 0 until the backup has a branch record.
    pub epoch: u64,
    /// The backup's records of `epoch`.
    pub records: Vec<BranchRecord>,
    /// The part of the backup's vector that has advanced in `epoch`.
    pub vector: VersionVector,
}

impl Baseline {
    /// Reads the baseline of the backup in `directory`, and saves the records of its `store` in the file of its epoch.
    pub(super) fn update(directory: &Path, store: &Store) -> ApiResult<Self> {
        let mut records = list_shown_records(store)?;
        let stored_epoch = records.iter().map(|record| record.position.epoch).max();
        let Some(epoch) = find_accepted_epoch(directory)?.or(stored_epoch) else {
            return Ok(Self::default());
        };
        let mut file = read_epoch_file(directory, epoch)?;
        let mut start_vector = VersionVector::from_iter(file.start_vector);
        let legacy_vector = read_legacy_vector(directory)?;
        start_vector.merge(&legacy_vector.clone().unwrap_or_default());
        file.start_vector = start_vector.iter().collect();
        if stored_epoch == Some(epoch) {
            let branches = records
                .iter()
                .filter(|record| record.is_branch() && record.is_protected());
            file.branches = branches
                .map(|record| describe_branch(store, record))
                .collect::<ApiResult<_>>()?;
            match list_tags(store) {
                // The file has the tags of the last update, and the next one repairs the page.
                Err(StoreError::Damaged(_)) => {}
                result => {
                    let tags = result?.into_iter();
                    file.tags = Vec::from_iter(
                        tags.map(|tag| json!({ "name": tag.name, "target": tag.target })),
                    );
                }
            }
        }
        write_epoch_file(directory, epoch, &file)?;
        if legacy_vector.is_some() {
            remove_file_durably(&directory.join(LEGACY_VECTOR_FILE))?;
        }
        records.retain(|record| record.position.epoch == epoch);
        Ok(Self {
            epoch,
            records,
            vector: store.get_vector().get_changes_since(&start_vector),
        })
    }

    /// Moves the backup on to `epoch`, if it is not there yet. That must be the epoch of the serving hubs, `hub_epoch`.
    pub(super) fn accept_epoch(
        directory: &Path,
        store: &Store,
        epoch: u64,
        hub_epoch: u64,
    ) -> ApiResult<()> {
        let own_epoch = Self::update(directory, store)?.epoch;
        if epoch == own_epoch {
            return Ok(());
        }
        if epoch != hub_epoch {
            let message =
                format!("--accept-epoch is {epoch}, but the hubs are in epoch {hub_epoch}");
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint("`weir cluster status --json` gives the epoch"));
        }
        if epoch < own_epoch {
            let message =
                format!("the hubs' epoch {epoch} is earlier than the backup's {own_epoch}");
            return Err(ApiError::new(ErrorCode::InvalidState, message)
                .with_hint("restore this backup, or use a new directory"));
        }
        let file = EpochFile {
            start_vector: store.get_vector().iter().collect(),
            ..EpochFile::default()
        };
        write_epoch_file(directory, epoch, &file)
    }

    /// Fails if the records of `epoch` would replace the backup's.
    pub(super) fn check_epoch(&self, epoch: u64) -> ApiResult<()> {
        if self.epoch == 0 || epoch <= self.epoch {
            return Ok(());
        }
        let message = format!(
            "the backup belongs to epoch {}, and the hubs have started epoch {epoch}, which may lack some of its landings, policies and tags",
            self.epoch
        );
        Err(ApiError::new(ErrorCode::InvalidState, message).with_hint(format!(
            "to keep the hubs as they are, add `--accept-epoch {epoch}`; to go back to this backup, stop and empty every hub, and restore it"
        )))
    }
}

/// Returns the epoch of the records that the hub with `status` has, or is about to get.
pub(super) fn get_hub_epoch(status: &Status) -> u64 {
    status.consensus.as_ref().map_or(0, |group| {
        let stored_epochs = group.newest_record.iter().map(|&(epoch, _)| epoch);
        stored_epochs.fold(group.epoch, u64::max)
    })
}

fn describe_branch(store: &Store, record: &BranchRecord) -> ApiResult<Value> {
    let mut branch = json!({
        "name": record.branch,
        "tip": record.get_tip(),
        "allowed_tokens": record.policy.allowed_tokens(),
        "required_checks": record.policy.required_checks(),
    });
    let controls = weir_sync::read_controls(store, &record.branch)?;
    for (key, names) in [
        ("required_stack_checks", controls.stack_checks),
        ("tip_checks", controls.tip_checks),
    ] {
        if !names.is_empty() {
            branch[key] = json!(names);
        }
    }
    Ok(branch)
}

fn get_epoch_path(directory: &Path, epoch: u64) -> PathBuf {
    directory.join(format!("epoch-{epoch}.json"))
}

/// Returns the highest epoch that has a file. A backup from before 0.6.0 has none.
fn find_accepted_epoch(directory: &Path) -> ApiResult<Option<u64>> {
    let parse_name = |name: String| {
        name.strip_prefix("epoch-")?
            .strip_suffix(".json")?
            .parse()
            .ok()
    };
    Ok(list_files(directory)?
        .into_keys()
        .filter_map(parse_name)
        .max())
}

fn read_optional_file(path: &Path) -> ApiResult<Option<Vec<u8>>> {
    Ok(allow_absence(std::fs::read(path)).with_operation(|| format!("read {}", path.display()))?)
}

/// A damaged file counts as an empty one, which requires the most of the hubs.
fn read_epoch_file(directory: &Path, epoch: u64) -> ApiResult<EpochFile> {
    let content = read_optional_file(&get_epoch_path(directory, epoch))?;
    Ok(serde_json::from_slice(&content.unwrap_or_default()).unwrap_or_default())
}

fn write_epoch_file(directory: &Path, epoch: u64, file: &EpochFile) -> ApiResult<()> {
    let content = format!("{:#}\n", json!(file));
    Ok(write_private_file(
        &get_epoch_path(directory, epoch),
        content.as_bytes(),
    )?)
}

fn read_legacy_vector(directory: &Path) -> ApiResult<Option<VersionVector>> {
    let content = read_optional_file(&directory.join(LEGACY_VECTOR_FILE))?;
    Ok(content.and_then(|content| {
        let mut reader = Reader::new(&content);
        let vector = VersionVector::read_from(&mut reader).ok();
        vector.filter(|_| reader.is_empty())
    }))
}
