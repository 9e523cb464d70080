//! Alters the bytes of a stopped node's store, as a failing disk would.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::disk::{list_files, read_manifests};
use crate::record::{Event, Id, Recorder};
use crate::tree::Tree;

const BLOCK_BYTES: usize = 4096;
/// The distance from a blob record's id to a byte of its payload.
const PAYLOAD_OFFSET: usize = 100;

/// What to alter.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Damage {
    /// A bit of each blob of the root manifest, which most trees contain and most deltas build on
    RootBlobs,
    /// A random bit of the log
    LogBit,
    /// A block of the log, which is zeroed
    LogBlock,
    /// A block of a summary, which is zeroed
    SummaryBlock,
    /// A bit of the checkpoint, or of a run
    IndexBit,
}

/// Flips a bit in the payload of every record of the root manifest's blobs.
fn damage_root_blobs(directory: &Path) -> Result<()> {
    for path in list_files(directory, "log")? {
        let mut bytes = fs::read(&path)?;
        for (_, content) in Tree::build_root().0.values() {
            // The tag of a zstd blob, then its id.
            let header = [[16].as_slice(), blake3::hash(content).as_bytes()].concat();
            for offset in memchr::memmem::find_iter(&bytes, &header).collect::<Vec<_>>() {
                // The same bytes occur as a delta's base id, after an id that ends in 16.
                let is_record = bytes.get(offset + header.len()..).is_some_and(|rest| {
                    memchr::memmem::find(&rest[..rest.len().min(8)], b"\x28\xb5\x2f\xfd").is_some()
                });
                if is_record && let Some(byte) = bytes.get_mut(offset + PAYLOAD_OFFSET) {
                    *byte ^= 1;
                }
            }
        }
        fs::write(path, bytes)?;
    }
    Ok(())
}

/// Alters the first half of one of `paths`, not counting pre-written zeros. Damage to the newest frame cannot be
/// told from a torn write, which is a documented limit.
fn damage_file(paths: &[PathBuf], zeroes_block: bool, random: &mut impl Rng) -> Result<()> {
    let mut files = Vec::new();
    for path in paths {
        files.push((
            path,
            fs::read(path)?
                .iter()
                .rposition(|&byte| byte != 0)
                .unwrap_or_default()
                / 2,
        ));
    }
    let Ok(&(path, length)) = files.choose_weighted(random, |file| file.1) else {
        return Ok(());
    };
    let (mut bytes, offset) = (fs::read(path)?, random.random_range(0..length));
    if zeroes_block {
        bytes[offset / BLOCK_BYTES * BLOCK_BYTES..length]
            .iter_mut()
            .take(BLOCK_BYTES)
            .for_each(|byte| *byte = 0);
    } else {
        bytes[offset] ^= 1 << random.random_range(0..8);
    }
    Ok(fs::write(path, bytes)?)
}

/// Damages the store of the stopped `node`, and records which manifests its files no longer have.
pub fn damage_store(
    recorder: &Recorder,
    node: &str,
    directory: &Path,
    damage: Damage,
    random: &mut impl Rng,
) -> Result<()> {
    let read_ids =
        || read_manifests(directory).map(|(whole, incomplete)| whole.into_iter().chain(incomplete));
    let previous_ids: HashSet<Id> = read_ids()?.collect();
    match damage {
        Damage::RootBlobs => damage_root_blobs(directory)?,
        Damage::LogBit => damage_file(&list_files(directory, "log")?, false, random)?,
        Damage::LogBlock => damage_file(&list_files(directory, "log")?, true, random)?,
        Damage::SummaryBlock => damage_file(&list_files(directory, "summary")?, true, random)?,
        Damage::IndexBit => {
            let mut paths = list_files(directory, "run")?;
            paths.extend(Some(directory.join("checkpoint")).filter(|path| path.exists()));
            damage_file(&paths, false, random)?;
        }
    }
    let manifests = previous_ids
        .difference(&read_ids()?.collect())
        .copied()
        .collect();
    recorder.record_event(Event::Damaged {
        node: node.to_owned(),
        manifests,
    });
    Ok(())
}
