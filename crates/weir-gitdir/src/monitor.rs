//! Encodes the FSMN extension of the index, with which git examines only what the fsmonitor hook reports
//! (journal/design/fsmonitor.md).

mod untracked_cache;

use std::io;
use std::time::{Duration, SystemTime};

pub use self::untracked_cache::DirectorySnapshot;
use self::untracked_cache::encode_untracked_cache;
use crate::files::Files;
use crate::index::{Extension, SplicedIndex};
use crate::settings::configure_monitor;
use crate::{Scan, Target};

/// The state of the working tree from which the hook reports changes.
pub struct MonitorSnapshot {
    /// Names that state to the hook.
    pub token: String,
    /// Only a mounted tree has it, since git's untracked cache is not exact in another one.
    pub directories: Option<DirectorySnapshot>,
}

/// Sets git up for the hook if `scan` has a snapshot, and adds the extensions of the new `index` after TREE, which is
/// the first. Returns its mtime.
pub(crate) fn add_monitor_extensions(
    extensions: &mut Vec<Extension>,
    files: &Files,
    target: &Target<'_>,
    scan: &Scan,
    index: &SplicedIndex<'_>,
) -> io::Result<SystemTime> {
    let usage = configure_monitor(files, target.tree_root, scan.snapshot.as_ref())?;
    let Some(snapshot) = scan.snapshot.as_ref().filter(|_| usage.has_hook) else {
        return Ok(scan.time);
    };
    if let Some(directories) = &snapshot.directories
        && usage.has_untracked_cache
    {
        let data = encode_untracked_cache(files, target, directories, index, &extensions[0].1)?;
        extensions.push((*b"UNTR", data));
    }
    let bitmap = encode_bitmap(&index.irregular_indexes);
    let monitor_state = [
        &2_u32.to_be_bytes()[..],
        snapshot.token.as_bytes(),
        &[0],
        &(bitmap.len() as u32).to_be_bytes(),
        &bitmap,
    ];
    extensions.push((*b"FSMN", monitor_state.concat()));

    // git rewrites an index that has an mtime of the same second as an entry, since an edit in that second could leave
    // the stat data as it is. No edit can if every ctime is of an earlier second, as after a mounted tree's checkout.
    let next_second =
        SystemTime::UNIX_EPOCH + Duration::from_secs(u64::from(index.max_change_time) + 1);
    let is_unambiguous = usage.has_change_times && next_second <= scan.time;
    Ok(scan.time + Duration::from_secs(is_unambiguous.into()))
}

/// Returns an EWAH bitmap of the ascending `indexes`, as one run of literal words.
fn encode_bitmap(indexes: &[usize]) -> Vec<u8> {
    let bit_count = indexes.last().map_or(0, |index| index + 1);
    let literal_count = bit_count.div_ceil(64);
    let mut words = vec![0_u64; 1 + literal_count];
    words[0] = (literal_count as u64) << 33;
    for index in indexes {
        words[1 + index / 64] |= 1 << (index % 64);
    }
    let mut bytes = [bit_count, words.len()]
        .map(|count| (count as u32).to_be_bytes())
        .concat();
    bytes.extend(words.into_iter().flat_map(u64::to_be_bytes));
    // The position of the last word that starts a run.
    bytes.extend(0_u32.to_be_bytes());
    bytes
}
