//! The checksummed frame that holds each record of the journal and the index.

use weir_format::codec::Reader;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Returns `body` after its length and its checksum, and the checksum. A file chains its frames through `seed`.
pub(crate) fn encode_frame(body: &[u8], seed: u64) -> (Vec<u8>, u64) {
    let checksum = xxh3_64_with_seed(body, seed);
    (
        [
            &(body.len() as u64).to_le_bytes(),
            &checksum.to_le_bytes(),
            body,
        ]
        .concat(),
        checksum,
    )
}

/// Reads a frame's body and checksum. Returns `None` if the frame is truncated or damaged.
pub(crate) fn read_frame<'a>(reader: &mut Reader<'a>, seed: u64) -> Option<(&'a [u8], u64)> {
    let length = u64::from_le_bytes(reader.read_array("frame length").ok()?);
    let checksum = u64::from_le_bytes(reader.read_array("frame checksum").ok()?);
    let body = reader
        .read_slice("frame body", usize::try_from(length).ok()?)
        .ok()?;
    (xxh3_64_with_seed(body, seed) == checksum).then_some((body, checksum))
}
