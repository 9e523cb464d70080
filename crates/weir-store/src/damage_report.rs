//! The file by which a verification tells the store's own process which frames to scrub first.

use std::io;

use weir_format::codec::{Reader, write_varint};

use crate::disk::Disk;
use crate::log::LogCursor;

const REPORT_NAME: &str = "damage-report";
const TEMPORARY_REPORT_NAME: &str = "damage-report.new";

/// A frame with a damaged record, or the start of frames that are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DamagedFrame {
    pub start: LogCursor,
    /// Its length in the log file, or 0 if that is unknown.
    pub log_bytes: u32,
}

/// Replaces the report. It is only a hint, so it is not synced.
pub(crate) fn write_report(disk: &dyn Disk, frames: &[DamagedFrame]) -> io::Result<()> {
    let mut output = Vec::new();
    for frame in frames {
        frame.start.write_to(&mut output);
        write_varint(&mut output, frame.log_bytes.into());
    }
    output.extend_from_slice(&crc32fast::hash(&output).to_le_bytes());
    disk.create(TEMPORARY_REPORT_NAME)?
        .write_all_at(&output, 0)?;
    disk.rename(TEMPORARY_REPORT_NAME, REPORT_NAME)
}

/// Removes the report and returns its frames. A report that is absent or fails its checksum has none.
pub(crate) fn take_report(disk: &dyn Disk) -> io::Result<Vec<DamagedFrame>> {
    let file = match disk.open(REPORT_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    disk.remove(REPORT_NAME)?;
    let mut bytes = vec![0; file.get_size()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    let mut reader = match bytes.split_last_chunk() {
        Some((content, checksum)) if crc32fast::hash(content).to_le_bytes() == *checksum => {
            Reader::new(content)
        }
        _ => return Ok(Vec::new()),
    };
    let mut frames = Vec::new();
    while let Ok(start) = LogCursor::read_from(&mut reader)
        && let Ok(log_bytes) = reader.read_varint("frame length")
    {
        frames.push(DamagedFrame {
            start,
            log_bytes: log_bytes as u32,
        });
    }
    Ok(frames)
}
