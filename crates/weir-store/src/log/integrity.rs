//! Checks that log files are as they were written, in one sequential pass and constant memory.
//!
//! Every record was hash-checked before its frame was written, so intact frames without a gap are a sound log.
//! Anything else may still be sound, since damage can have been repaired. [`crate::verify_log`] decides then.

use std::io::{self, BufRead};
use std::ops::Range;

use super::frame::{FrameHeader, HEADER_BYTES};
use super::{LogCursor, LogScanner, Part, Segments};
use crate::checkpoint::{CHECKPOINT_NAME, Checkpoint};
use crate::disk::Disk;
use crate::{LogPosition, StoreError};

/// The frames of a log file that holds nothing else but zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IntactFrames {
    /// The log position before the first frame, and that after the last.
    pub positions: Range<LogPosition>,
    /// The size of the frames.
    pub byte_count: u64,
}

impl IntactFrames {
    /// Whether `name` is that of a log file. These names sort in log order.
    pub fn is_log_file(name: &str) -> bool {
        parse_log_name(name).is_some()
    }

    /// Reads the log file `name` from `input`. Returns `None` at the first byte that is damaged.
    pub fn read_from(name: &str, input: &mut impl BufRead) -> io::Result<Option<Self>> {
        let segment = parse_log_name(name).expect("the caller passes a log file");
        let mut frames = Self::default();
        loop {
            let mut bytes = Vec::with_capacity(HEADER_BYTES);
            visit_bytes(input, HEADER_BYTES, |part| bytes.extend_from_slice(part))?;
            let Some(header) = FrameHeader::parse(&bytes, segment, Part::Log, frames.byte_count)
            else {
                let mut bits = 0;
                let mut add_bits =
                    |part: &[u8]| bits = part.iter().fold(bits, |bits, byte| bits | byte);
                add_bits(&bytes);
                visit_bytes(input, usize::MAX, add_bits)?;
                return Ok((bits == 0).then_some(frames));
            };
            let frame_bytes = header.get_extent(Part::Log).length;
            let payload_bytes = frame_bytes as usize - HEADER_BYTES;
            let mut hasher = crc32fast::Hasher::new();
            let read_bytes = visit_bytes(input, payload_bytes, |part| hasher.update(part))?;
            let frame = Self {
                positions: header.start.position..header.get_end().position,
                byte_count: frame_bytes.into(),
            };
            match frames.join(&frame) {
                Some(joined)
                    if read_bytes == payload_bytes
                        && hasher.finalize() == header.get_checksum(Part::Log) =>
                {
                    frames = joined
                }
                _ => return Ok(None),
            }
        }
    }

    /// Whether `files`, in order, are a whole log of at least `min_bytes`.
    pub fn is_whole_log(files: impl IntoIterator<Item = Option<Self>>, min_bytes: u64) -> bool {
        files
            .into_iter()
            .try_fold(Self::default(), |log, file| log.join(&file?))
            .is_some_and(|log| log.positions.start == 0 && log.byte_count >= min_bytes)
    }

    /// Removes the checkpoint and the last summaries on `disk` if they extend past the whole log `files`, as in a copy
    /// that overlapped a write. The next start rebuilds them. The caller syncs the directory.
    pub fn remove_newer_index(disk: &dyn Disk, files: &[Option<Self>]) -> Result<(), StoreError> {
        let make_error =
            |error| StoreError::from_io("remove an index that is newer than its log", &error);
        let mut names = disk.list().map_err(make_error)?;
        names.sort();
        let (last_segment, positions) = names
            .iter()
            .filter_map(|name| parse_log_name(name))
            .zip(files.iter().flatten())
            .filter(|(_, frames)| frames.byte_count > 0)
            .last()
            .map_or((LogCursor::START.segment, 0..0), |(segment, frames)| {
                (segment, frames.positions.clone())
            });
        let segments = Segments::new(disk);
        let start = LogCursor::at_segment_start(last_segment, positions.start);
        let mut scanner = LogScanner::new(&segments, start);
        while scanner.read_next()?.is_some() {}
        let has_newer_summary = scanner.cursor.position > positions.end;
        let has_newer_checkpoint = Checkpoint::read(disk)
            .is_some_and(|checkpoint| checkpoint.checkpoint_state.cursor.position > positions.end);
        if !has_newer_summary && !has_newer_checkpoint {
            return Ok(());
        }
        names.retain(|name| {
            name == CHECKPOINT_NAME
                || Part::parse_segment(name).is_some_and(|segment| {
                    segment >= last_segment && Part::Summary.format_name(segment) == *name
                })
        });
        names
            .iter()
            .try_for_each(|name| disk.remove(name))
            .map_err(make_error)
    }

    /// Returns `None` if there is a gap before `next`.
    fn join(&self, next: &Self) -> Option<Self> {
        match (self.byte_count, next.byte_count) {
            (0, _) => Some(next.clone()),
            (_, 0) => Some(self.clone()),
            _ => (self.positions.end == next.positions.start).then(|| Self {
                positions: self.positions.start..next.positions.end,
                byte_count: self.byte_count + next.byte_count,
            }),
        }
    }
}

fn parse_log_name(name: &str) -> Option<u32> {
    Part::parse_segment(name).filter(|&segment| Part::Log.format_name(segment) == name)
}

/// Passes the next `limit` bytes to `visit`, and returns how many there were.
fn visit_bytes(
    input: &mut impl BufRead,
    limit: usize,
    mut visit: impl FnMut(&[u8]),
) -> io::Result<usize> {
    let mut total_bytes = 0;
    while total_bytes < limit {
        let buffer = input.fill_buf()?;
        let length = buffer.len().min(limit - total_bytes);
        if length == 0 {
            break;
        }
        visit(&buffer[..length]);
        input.consume(length);
        total_bytes += length;
    }
    Ok(total_bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use weir_format::{Kind, Origin, Record};

    use super::*;
    use crate::disk::MemoryDisk;
    use crate::{Arrival, StoreOptions, StoreWriter};

    #[test]
    fn every_flipped_byte_truncation_and_missing_file_is_found() {
        let disk = MemoryDisk::new(0);
        let options = StoreOptions {
            max_segment_bytes: 300,
            max_prewritten_bytes: 0,
            ..StoreOptions::for_simulation()
        };
        let (mut writer, _) = StoreWriter::open(Arc::new(disk.clone()), options).unwrap();
        for index in 0..9 {
            let record = Record::from_content(Kind::Blob, format!("blob {index}")).unwrap();
            let records = writer.store().verify_records(&[record]).unwrap();
            writer
                .append(Origin::LOCAL, 0, records, Arrival::default())
                .unwrap();
            writer.flush().unwrap();
        }
        let mut names = disk.list().unwrap();
        names.retain(|name| IntactFrames::is_log_file(name));
        assert_eq!(names.len(), 3);
        let is_whole_after = |changed_name: &String, change: &dyn Fn(&mut Vec<u8>)| {
            let files = names.iter().map(|name| {
                let mut content = disk.read_file(name).unwrap();
                if name == changed_name {
                    change(&mut content);
                }
                IntactFrames::read_from(name, &mut io::BufReader::with_capacity(7, &content[..]))
                    .unwrap()
            });
            IntactFrames::is_whole_log(files, writer.store().get_status().log_bytes)
        };
        for name in &names {
            assert!(is_whole_after(name, &|content| content.extend([0; 100])));
            for offset in 0..disk.get_size(name).unwrap() as usize {
                assert!(
                    !is_whole_after(name, &|content| content[offset] ^= 4),
                    "{name} {offset}"
                );
                assert!(
                    !is_whole_after(name, &|content| content.truncate(offset)),
                    "{name} {offset}"
                );
            }
        }
    }
}
