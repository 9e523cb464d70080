//! The encoding of [`Message`]: a frame is a little-endian `u32` length, a tag byte and the fields.

mod decoder;
mod encoder;
mod fields;

use bytes::Bytes;
use weir_format::{Batch, FormatError};

pub(crate) use self::fields::*;
use crate::{Message, SyncError};

/// The size of the length that precedes each frame body.
pub const FRAME_HEADER_BYTES: usize = 4;

/// Returns the body length that `header` announces, or an error if it exceeds `max_body_bytes`.
pub fn parse_frame_header(
    header: [u8; FRAME_HEADER_BYTES],
    max_body_bytes: usize,
) -> Result<usize, SyncError> {
    Ok(FormatError::check_limit(
        "frame size",
        u32::from_le_bytes(header).into(),
        max_body_bytes,
    )?)
}

/// Appends the part of a batch's frame that precedes its body, so that the body need not be copied.
/// A log holds a lost batch as one without records or pusher, which is sent as [`Message::LostBatch`].
pub fn write_batch_header(output: &mut Vec<u8>, batch: &Batch) {
    let message = if batch.body.is_empty() && batch.pushed_by.is_none() {
        Message::LostBatch {
            origin: batch.origin,
            sequence: batch.sequence,
        }
    } else {
        Message::Batch(batch.clone())
    };
    message.write_header(output);
}

impl Message {
    /// Returns the whole frame: header and body.
    pub fn encode(&self) -> Bytes {
        let mut frame = Vec::with_capacity(64 + self.get_records().map_or(0, Bytes::len));
        self.write_frame(&mut frame);
        frame.into()
    }

    /// Returns the frame in parts, without copying its records.
    pub fn encode_parts(&self) -> Vec<Bytes> {
        let mut header = Vec::new();
        self.write_header(&mut header);
        let mut parts = vec![header.into()];
        parts.extend(
            self.get_records()
                .filter(|records| !records.is_empty())
                .cloned(),
        );
        parts
    }

    /// Appends the whole frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        self.write_header(output);
        output.extend_from_slice(self.get_records().map_or(&[], |records| records));
    }

    /// Appends the frame without its records, which come last and need no length of their own.
    fn write_header(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        encoder::write_fields(self, output);
        let body_length = (output.len() - start - FRAME_HEADER_BYTES
            + self.get_records().map_or(0, Bytes::len)) as u32;
        output[start..start + FRAME_HEADER_BYTES].copy_from_slice(&body_length.to_le_bytes());
    }

    /// Returns the concatenated records that the message carries, if it carries any.
    pub fn get_records(&self) -> Option<&Bytes> {
        match self {
            Self::Batch(Batch { body: records, .. })
            | Self::Push { records, .. }
            | Self::Artifacts { records, .. }
            | Self::AttributedArtifacts { records, .. }
            | Self::PatchedArtifacts { records, .. } => Some(records),
            _ => None,
        }
    }

    /// Decodes a frame body, without copying records. It does not parse or verify them.
    pub fn decode(body: &Bytes) -> Result<Self, SyncError> {
        decoder::decode_message(body)
    }
}
