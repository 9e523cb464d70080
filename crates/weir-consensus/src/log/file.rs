//! The format of the log file: frames with checksums, followed by zeros.
//!
//! The first frame has the hub's identity, a snapshot and an update. Each later frame has one update, which is the
//! hard state and the entries that replace those after some index. A flush writes exactly one frame, so an invalid
//! frame that a valid one follows is damage, and no torn write.

use std::io;

use weir_format::FormatError;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::MAX_NAME_BYTES;
use weir_store::disk::Disk;
use weir_store::read_unless_damaged;

use super::Log;
use crate::state::{ReplicatedState, read_counter, read_entries, read_raft_id, write_entries};

/// The name of the log file.
pub const LOG_FILE_NAME: &str = "tip-log";

const FORMAT_VERSION: u8 = 1;
/// The only frame of the file that `backup restore` wrote instead of a log, up to 0.5.0.
const RESTORED_PAYLOAD: &[u8] = &[FORMAT_VERSION];
/// The payload's length, the payload's checksum, and a checksum of those two and the frame's offset.
const HEADER_BYTES: usize = 12;

pub(crate) enum LoadedLog {
    Absent,
    /// The file cannot be used, for the given reason. The hub must join under a new Raft id.
    Invalid(String),
    Valid(Box<Log>),
}

/// Reads the log of the hub `name`.
///
/// Damage to the last frame looks like a torn write, and yields an earlier state of the log. I12 makes that safe.
pub(crate) fn load_log(disk: &dyn Disk, name: &str) -> io::Result<LoadedLog> {
    let file = match disk.open(LOG_FILE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(LoadedLog::Absent),
        result => result?,
    };
    let mut content = vec![0; file.get_size()? as usize];
    if read_unless_damaged(|| file.read_exact_at(&mut content, 0))?.is_none() {
        return Ok(LoadedLog::Invalid("the disk cannot read it".to_owned()));
    }
    let first_payload = read_frame(&content, 0);
    if first_payload == Some(RESTORED_PAYLOAD) {
        return Ok(LoadedLog::Absent);
    }
    if let Some(&[version, ..]) = first_payload
        && version != FORMAT_VERSION
    {
        return Err(io::Error::other(format!(
            "{LOG_FILE_NAME} has format version {version}, and this program reads only {FORMAT_VERSION}"
        )));
    }
    Ok(match decode_file(&content, name) {
        Ok(log) => LoadedLog::Valid(Box::new(log)),
        Err(error) => LoadedLog::Invalid(error.to_string()),
    })
}

/// Returns the frame that starts a file with all of `log` but its applied entries.
pub(super) fn encode_first_frame(log: &Log, name: &str) -> Vec<u8> {
    let mut payload = vec![FORMAT_VERSION];
    write_bytes(&mut payload, name.as_bytes());
    write_varint(&mut payload, log.epoch);
    write_varint(&mut payload, log.raft_id);
    log.state.write_to(&mut payload);
    write_update(&mut payload, log, log.state.position.index);
    encode_frame(&payload, 0)
}

/// Returns the frame at `offset` that stores the hard state and the entries after `previous_index`.
pub(super) fn encode_update_frame(log: &Log, previous_index: u64, offset: usize) -> Vec<u8> {
    let mut payload = Vec::new();
    write_update(&mut payload, log, previous_index);
    encode_frame(&payload, offset)
}

fn decode_file(content: &[u8], name: &str) -> Result<Log, FormatError> {
    let make_damage_error =
        |offset| FormatError::malformed("frame", format!("wrong checksum at offset {offset}"));
    let payload = read_frame(content, 0).ok_or_else(|| make_damage_error(0))?;
    let reader = &mut Reader::new(&payload[1..]);
    let owner = reader.read_text("hub name", MAX_NAME_BYTES)?;
    if owner != name {
        let reason = format!("the log belongs to {owner}");
        return Err(FormatError::malformed("hub name", reason));
    }
    let epoch = read_counter(reader, "epoch")?;
    let raft_id = read_raft_id(reader)?;
    let mut log = Log::new(epoch, raft_id, ReplicatedState::read_from(reader)?);
    apply_update(reader, &mut log)?;

    let mut offset = HEADER_BYTES + payload.len();
    while let Some(payload) = read_frame(content, offset) {
        apply_update(&mut Reader::new(payload), &mut log)?;
        offset += HEADER_BYTES + payload.len();
    }
    if (offset..content.len()).any(|later_offset| read_frame(content, later_offset).is_some()) {
        return Err(make_damage_error(offset));
    }
    Ok(log)
}

fn write_update(output: &mut Vec<u8>, log: &Log, previous_index: u64) {
    write_varint(output, log.hard_state.term);
    write_varint(output, log.hard_state.vote);
    write_varint(output, log.hard_state.commit);
    write_varint(output, previous_index);
    write_entries(output, log.list_entries_after(previous_index));
}

fn apply_update(reader: &mut Reader<'_>, log: &mut Log) -> Result<(), FormatError> {
    let check_index = |field, index, log: &Log| {
        let range = log.state.position.index..=log.get_last_index();
        if range.contains(&index) {
            return Ok(());
        }
        Err(FormatError::malformed(
            field,
            format!("{index} is not in {range:?}"),
        ))
    };
    log.hard_state.term = read_counter(reader, "term")?;
    log.hard_state.vote = reader.read_varint("vote")?;
    log.hard_state.commit = reader.read_varint("commit index")?;
    let previous_index = reader.read_varint("previous index")?;
    check_index("previous index", previous_index, log)?;
    log.replace_entries(previous_index, read_entries(reader, previous_index)?);
    check_index("commit index", log.hard_state.commit, log)?;
    reader.finish("frame")
}

fn encode_frame(payload: &[u8], offset: usize) -> Vec<u8> {
    let length = u32::try_from(payload.len()).expect("a frame is smaller than 4 GiB");
    let checksum = crc32fast::hash(payload);
    let header = [length, checksum, hash_header(length, checksum, offset)];
    [header.map(u32::to_le_bytes).as_flattened(), payload].concat()
}

/// Returns the payload of the frame at `offset`, if a valid one starts there. No payload is empty.
fn read_frame(content: &[u8], offset: usize) -> Option<&[u8]> {
    let (header, rest) = content[offset..].split_first_chunk::<HEADER_BYTES>()?;
    let [length, checksum, header_checksum] =
        std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
    if length == 0 || header_checksum != hash_header(length, checksum, offset) {
        return None;
    }
    let payload = rest.get(..length as usize)?;
    (crc32fast::hash(payload) == checksum).then_some(payload)
}

fn hash_header(length: u32, checksum: u32, offset: usize) -> u32 {
    let fields = [u64::from(length), u64::from(checksum), offset as u64];
    crc32fast::hash(fields.map(u64::to_le_bytes).as_flattened())
}
