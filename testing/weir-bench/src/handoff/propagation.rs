//! Propagation: the time from a commit being durable on its sender until it is visible on its receiver.
//!
//! A leaf's own commit is visible as soon as it is durable, so both instants are lines of the daemons' logs when
//! `WEIR_LOG_LEVEL` is `debug`. They are converted to the first machine's clock.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::peer::{Peer, Request, receive_message, send_message};

const PROBE_COUNT: usize = 30;

/// One side of a handoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Role {
    Sender,
    Receiver,
}

/// A manifest that the leaf at `leaf_root` sent or received.
pub(super) struct Transfer {
    pub leaf_root: PathBuf,
    pub id: String,
    pub role: Role,
}

/// When a manifest became visible on one side of its handoff, by the first machine's clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct Visibility {
    pub id: String,
    pub role: Role,
    pub unix_seconds: f64,
}

/// One comparison of this machine's clock with the first machine's.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockOffset {
    local_seconds: f64,
    /// What to add to this machine's clock.
    offset_seconds: f64,
    /// Half the probe's round trip, which bounds the error of `offset_seconds`.
    pub error_seconds: f64,
}

/// Reads the wall clock.
pub(super) fn get_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .expect("the clock is after 1970")
        .as_secs_f64()
}

/// Asks `reference` for its clock several times, and keeps the answer with the shortest round trip.
pub(super) fn measure_clock_offset(reference: &Peer) -> Result<ClockOffset> {
    let send_probe = |_| {
        reference.use_stream(|stream| {
            let start_seconds = get_unix_seconds();
            send_message(stream, &Request::ReadClock)?;
            let reference_seconds: f64 = receive_message(stream)?;
            let error_seconds = (get_unix_seconds() - start_seconds) / 2.0;
            let local_seconds = start_seconds + error_seconds;
            Ok(ClockOffset {
                local_seconds,
                offset_seconds: reference_seconds - local_seconds,
                error_seconds,
            })
        })
    };
    let probes: Vec<ClockOffset> = (0..PROBE_COUNT).map(send_probe).collect::<Result<_>>()?;
    let best = probes
        .into_iter()
        .min_by(|left, right| left.error_seconds.total_cmp(&right.error_seconds));
    Ok(best.expect("PROBE_COUNT is positive"))
}

/// Assumes that the offset drifts at a constant rate between the two measurements.
fn convert_time([first, last]: [ClockOffset; 2], local_seconds: f64) -> f64 {
    let fraction =
        (local_seconds - first.local_seconds) / (last.local_seconds - first.local_seconds);
    local_seconds + first.offset_seconds + fraction * (last.offset_seconds - first.offset_seconds)
}

/// Looks up each of `transfers` in its leaf's log. `offsets` were measured before and after them.
pub(super) fn read_visibilities(
    mut transfers: Vec<Transfer>,
    offsets: [ClockOffset; 2],
) -> Result<Vec<Visibility>> {
    transfers.sort_by(|left, right| left.leaf_root.cmp(&right.leaf_root));
    let mut visibilities = Vec::new();
    for group in transfers.chunk_by(|left, right| left.leaf_root == right.leaf_root) {
        let times = read_log(&group[0].leaf_root.join(".weir/daemon.log"))?;
        visibilities.extend(group.iter().filter_map(|transfer| {
            let unix_seconds = convert_time(offsets, *times.get(&transfer.id)?);
            Some(Visibility {
                id: transfer.id.clone(),
                role: transfer.role,
                unix_seconds,
            })
        }));
    }
    Ok(visibilities)
}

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

/// Returns the propagation time in milliseconds for each sent commit. One that never reached its
/// receiver's log counts as infinite.
pub(super) fn compute_propagation_ms<'a>(
    visibilities: impl Iterator<Item = &'a Visibility>,
) -> Vec<f64> {
    let mut times: HashMap<(&str, Role), f64> = HashMap::new();
    for visibility in visibilities {
        // A merge that fast-forwards hands the same commit to another receiver. The slower one counts.
        let time = times
            .entry((&visibility.id, visibility.role))
            .or_insert(f64::MIN);
        *time = time.max(visibility.unix_seconds);
    }
    let sent = times.iter().filter(|((_, role), _)| *role == Role::Sender);
    sent.map(|(&(id, _), start)| {
        (times.get(&(id, Role::Receiver)).unwrap_or(&f64::INFINITY) - start) * 1000.0
    })
    .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn propagation_is_corrected_for_offset_and_drift() {
        let directory = tempfile::tempdir().unwrap();
        let read_machine = |name: &str, role, log: &str, offsets: [f64; 2]| {
            let leaf_root = directory.path().join(name);
            fs::create_dir_all(leaf_root.join(".weir")).unwrap();
            fs::write(leaf_root.join(".weir/daemon.log"), log).unwrap();
            let transfers = ["a", "b"].map(|id| Transfer {
                leaf_root: leaf_root.clone(),
                id: id.into(),
                role,
            });
            let offsets =
                [(0.0, offsets[0]), (20.0, offsets[1])].map(|(local_seconds, offset_seconds)| {
                    ClockOffset {
                        local_seconds,
                        offset_seconds,
                        error_seconds: 0.0,
                    }
                });
            read_visibilities(transfers.into(), offsets).unwrap()
        };
        let sender_log = "1970-01-01T00:00:12.000000Z DEBUG manifest a is visible\n\
                          1970-01-01T00:00:13.000000Z DEBUG manifest b is visible\n";
        let receiver_log = "1970-01-01T00:00:09.000000Z  INFO connected\n\
                            1970-01-01T00:00:10.000000Z DEBUG manifest a is visible\n";
        let mut visibilities = read_machine("sender", Role::Sender, sender_log, [0.0, 0.0]);
        visibilities.extend(read_machine(
            "receiver",
            Role::Receiver,
            receiver_log,
            [2.0, 2.5],
        ));
        let mut milliseconds = compute_propagation_ms(visibilities.iter());
        milliseconds.sort_by(f64::total_cmp);
        assert_eq!(milliseconds, [250.0, f64::INFINITY]);
    }
}
