//! An operator who updates a backup under load, and reads its files.

use std::path::Path;

use anyhow::Result;

use super::Session;
use crate::client::Cli;
use crate::disk::read_manifests;
use crate::record::{Event, Time};

const BACKUP_TIMEOUT_SECONDS: u64 = 10;
const MIN_INTERVAL_MILLISECONDS: Time = 2000;
/// Backups are spaced by this multiple of the time to search one, which bounds the load and the history.
const SEARCH_SPACING: Time = 20;

/// Updates the backup in `directory` until the load stops.
pub(crate) fn run_backups(
    session: &Session,
    operator: &Cli,
    client_config: &Path,
    directory: &Path,
) -> Result<()> {
    let recorder = &session.recorder;
    let mut interval = MIN_INTERVAL_MILLISECONDS;
    while session.sleep_until(recorder.get_time() + interval) {
        let start = recorder.get_time();
        let paths = [client_config, directory].map(Path::to_string_lossy);
        match operator.run_command(
            BACKUP_TIMEOUT_SECONDS,
            &["backup", "create", &paths[0], &paths[1]],
        ) {
            Ok(_) => {
                let search_start = recorder.get_time();
                let (manifests, _) = read_manifests(directory)?;
                interval = MIN_INTERVAL_MILLISECONDS
                    .max((recorder.get_time() - search_start) * SEARCH_SPACING);
                recorder.record_since(start, Event::Backup { manifests });
            }
            Err(failure) => failure.record_as(recorder, start, &operator.node, "backup"),
        }
    }
    Ok(())
}
