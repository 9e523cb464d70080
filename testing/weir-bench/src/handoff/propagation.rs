//! Propagation: the time from a commit being durable on its sender until it is visible on its receiver.
//!
//! A leaf's own commit is visible as soon as it is durable, so both instants are lines of the daemons' logs when
//! `WEIR_LOG_LEVEL` is `debug`.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

use super::fleet::Fleet;

/// A commit that was handed off.
pub(super) struct Transfer {
    pub id: String,
    pub sender_index: usize,
    pub receiver_index: usize,
}

/// Returns the milliseconds of each transfer that its sender has logged. One that its receiver has not is infinite.
pub(super) fn measure_propagation(fleet: &Fleet, transfers: &[Transfer]) -> Result<Vec<f64>> {
    let mut logs = Vec::new();
    for index in 0..fleet.options.agents {
        logs.push(read_log(&fleet.get_root(index).join(".weir/daemon.log"))?);
    }
    let mut durations_ms = Vec::new();
    for transfer in transfers {
        if let Some(start) = logs[transfer.sender_index].get(&transfer.id) {
            let end = logs[transfer.receiver_index].get(&transfer.id);
            durations_ms.push((end.unwrap_or(&f64::INFINITY) - start) * 1000.0);
        }
    }
    Ok(durations_ms)
}

/// Returns the Unix time at which each manifest became visible.
fn read_log(path: &Path) -> Result<HashMap<String, f64>> {
    let log =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(log.lines().filter_map(parse_log_line).collect())
}

fn parse_log_line(line: &str) -> Option<(String, f64)> {
    let (time, id) = line
        .strip_suffix(" is visible")?
        .split_once(" DEBUG manifest ")?;
    Some((
        id.to_owned(),
        time.parse::<jiff::Timestamp>()
            .ok()?
            .as_duration()
            .as_secs_f64(),
    ))
}
