//! Chunk lists, which stand for files larger than one blob.

use bytes::Bytes;
use fastcdc::v2020::FastCDC;

use crate::codec::{Reader, write_varint};
use crate::limits::{MAX_BLOB_BYTES, MAX_CHUNK_COUNT};
use crate::{FormatError, Id, Kind};

const PREAMBLE: [u8; 3] = *b"WC\x01";
// The chunk sizes decide every large file's id. Changing one is a format change.
const MIN_CHUNK_BYTES: usize = 512 << 10;
const AVERAGE_CHUNK_BYTES: usize = 1 << 20;

/// The ids of the blobs whose concatenation is a file. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkList {
    id: Id,
    bytes: Bytes,
    chunk_count: usize,
}

impl ChunkList {
    /// Encodes `chunk_ids`, in file order.
    pub fn build(chunk_ids: &[Id]) -> Result<Self, FormatError> {
        let mut bytes = PREAMBLE.to_vec();
        write_varint(&mut bytes, chunk_ids.len() as u64);
        bytes.extend(chunk_ids.iter().flat_map(|id| id.0));
        Self::parse(bytes.into())
    }

    /// Validates and hashes an encoded chunk list.
    pub fn parse(bytes: Bytes) -> Result<Self, FormatError> {
        let mut reader = Reader::new(&bytes);
        reader.read_preamble(Kind::ChunkList, PREAMBLE)?;
        let chunk_count = reader.read_count("chunk count", MAX_CHUNK_COUNT)?;
        if chunk_count < 2 {
            return Err(FormatError::malformed(
                "chunk list",
                "it has fewer than 2 chunks",
            ));
        }
        reader.read_slice("chunk ids", chunk_count * 32)?;
        reader.finish("chunk list")?;
        Ok(Self {
            id: Id::compute(Kind::ChunkList, &bytes),
            bytes,
            chunk_count,
        })
    }

    /// The id of the chunk list, and so of the file.
    pub fn id(&self) -> Id {
        self.id
    }

    /// The canonical encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The chunks' blob ids, in file order. An id may repeat.
    pub fn chunk_ids(&self) -> impl ExactSizeIterator<Item = Id> + Clone + '_ {
        self.bytes[self.bytes.len() - self.chunk_count * 32..]
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Id)
    }
}

/// Splits a file of more than [`MAX_BLOB_BYTES`] into its canonical chunks.
/// A smaller file is one blob and must not be split.
/// A chunk's end depends only on the [`MAX_BLOB_BYTES`] that follow its start.
pub fn split_chunks(content: &[u8]) -> impl Iterator<Item = &[u8]> {
    FastCDC::new(
        content,
        MIN_CHUNK_BYTES,
        AVERAGE_CHUNK_BYTES,
        MAX_BLOB_BYTES,
    )
    .map(|chunk| &content[chunk.offset..][..chunk.length])
}
