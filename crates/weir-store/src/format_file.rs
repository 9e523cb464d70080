//! The file that marks a directory as a store. The version is in its name, where a flipped bit cannot reach it.

use crate::StoreError;
use crate::disk::Disk;
use crate::log::Part;

const PREFIX: &str = "weir-store-format-";
const VERSION: &str = "1";
/// The second version of a hub's store in a finalized cluster. 0.5.0 refuses it by name, so it ignores nothing there.
const FINALIZED_VERSION: &str = "2-finalized-at-0.6.0";
/// The further version of a store that 0.6.0 must not open: that of a hub that is finalized at 0.7.0, or of a leaf.
const EXCLUSIVE_VERSION: &str = "3-requires-0.7.0";

/// The file that exists in a directory while a restore fills it. No store opens there until it is removed.
pub const INCOMPLETE_RESTORE_NAME: &str = "weir-restore-incomplete";

/// Fails if a restore into `disk` was started and has not finished.
pub fn check_restore_finished(disk: &dyn Disk) -> Result<(), StoreError> {
    match disk.get_size(INCOMPLETE_RESTORE_NAME) {
        Ok(_) => Err(StoreError::UnsupportedFormat {
            reason: "the directory holds part of a backup; run the interrupted `weir backup restore` again".to_owned(),
        }),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(StoreError::from_io("open the store", &error)),
    }
}

/// Returns whether `disk` holds a store. A store of another version is an error.
pub(crate) fn check_format(disk: &dyn Disk) -> Result<bool, StoreError> {
    let names = disk
        .list()
        .map_err(|error| StoreError::from_io("list the store", &error))?;
    let reason = match names
        .iter()
        .filter_map(|name| name.strip_prefix(PREFIX))
        .max_by_key(|text| ![VERSION, FINALIZED_VERSION, EXCLUSIVE_VERSION].contains(text))
    {
        Some(VERSION | FINALIZED_VERSION | EXCLUSIVE_VERSION) => return Ok(true),
        Some(version) => {
            format!(
                "the store has version {version}, and this release of weir reads version {VERSION}"
            )
        }
        None if names.iter().any(|name| Part::parse_segment(name).is_some()) => {
            format!("the directory has log segments and no file {PREFIX}{VERSION}")
        }
        None => return Ok(false),
    };
    Err(StoreError::UnsupportedFormat { reason })
}

/// Durably marks `disk` as a store of the current version.
pub(crate) fn write_format(disk: &dyn Disk) -> Result<(), StoreError> {
    create_file(disk, VERSION).map_err(|error| StoreError::from_io("create the store", &error))
}

/// Whether `disk` has the file of [`write_finalized_format`].
pub(crate) fn has_finalized_format(disk: &dyn Disk) -> bool {
    disk.get_size(&format!("{PREFIX}{FINALIZED_VERSION}"))
        .is_ok()
}

/// Durably marks `disk` as a store that no release before 0.6.0 may open.
pub(crate) fn write_finalized_format(disk: &dyn Disk) -> Result<(), StoreError> {
    if has_finalized_format(disk) {
        return Ok(());
    }
    create_file(disk, FINALIZED_VERSION)
        .map_err(|error| StoreError::from_io("mark the store as finalized", &error))
}

/// Durably marks `disk` as a store that no earlier release may open.
pub(crate) fn write_exclusive_format(disk: &dyn Disk) -> Result<(), StoreError> {
    if disk
        .get_size(&format!("{PREFIX}{EXCLUSIVE_VERSION}"))
        .is_ok()
    {
        return Ok(());
    }
    create_file(disk, EXCLUSIVE_VERSION)
        .map_err(|error| StoreError::from_io("mark the store's version", &error))
}

fn create_file(disk: &dyn Disk, version: &str) -> std::io::Result<()> {
    disk.create(&format!("{PREFIX}{version}"))?;
    disk.sync_directory()
}

/// Fails unless `disk` holds a store of this format.
pub fn require_store(disk: &dyn Disk) -> Result<(), StoreError> {
    if !check_format(disk)? {
        return Err(StoreError::UnsupportedFormat {
            reason: "the directory holds no store".to_owned(),
        });
    }
    Ok(())
}
