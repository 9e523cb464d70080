//! The canonical records of a file that arrives in pieces.

use bytes::{Buf, Bytes, BytesMut};
use weir_api::ApiResult;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_CHUNK_COUNT};
use weir_format::{Artifact, ChunkList, FormatError, Id, Kind, Record, Reference, split_chunks};

/// Splits a file exactly as [`split_chunks`] does, but takes its input by calls instead of reading it, so that no
/// thread waits for a slow client.
#[derive(Default)]
pub struct FileEncoder {
    /// The bytes that follow the chunks in `chunk_ids`.
    buffer: BytesMut,
    chunk_ids: Vec<Id>,
}

impl FileEncoder {
    /// Appends the next bytes of the file, and returns how many bytes are buffered.
    pub fn append(&mut self, piece: &[u8]) -> usize {
        self.buffer.extend_from_slice(piece);
        self.buffer.len()
    }

    /// Removes and returns the chunks that no later input can change. A chunk's end depends only on the
    /// [`MAX_BLOB_BYTES`] that follow its start.
    pub fn take_chunks(&mut self) -> ApiResult<Vec<Bytes>> {
        self.take_chunks_until(MAX_BLOB_BYTES)
    }

    /// Returns the file's reference and its remaining records. The last is the record of that reference.
    pub fn finish(mut self) -> ApiResult<(Reference, Vec<Record>)> {
        let mut records = Vec::new();
        let artifact = if self.chunk_ids.is_empty() && self.buffer.len() <= MAX_BLOB_BYTES {
            Artifact::parse(Kind::Blob, self.buffer.freeze())?
        } else {
            records = encode_chunks(self.take_chunks_until(0)?)?;
            Artifact::ChunkList(ChunkList::build(&self.chunk_ids)?)
        };
        records.push(Record::from_artifact(&artifact));
        Ok((artifact.reference(), records))
    }

    fn take_chunks_until(&mut self, max_remaining_bytes: usize) -> ApiResult<Vec<Bytes>> {
        let mut chunks = Vec::new();
        let mut remaining_bytes = self.buffer.len();
        let mut splitter = split_chunks(&self.buffer[..]);
        while remaining_bytes > max_remaining_bytes
            && let Some(chunk) = splitter.next().transpose()?
        {
            remaining_bytes -= chunk.len();
            self.chunk_ids.push(Id::compute(Kind::Blob, &chunk));
            chunks.push(chunk);
        }
        drop(splitter);
        self.buffer.advance(self.buffer.len() - remaining_bytes);
        FormatError::check_limit("chunk count", self.chunk_ids.len() as u64, MAX_CHUNK_COUNT)?;
        Ok(chunks)
    }
}

/// Hashes and compresses `chunks`.
pub fn encode_chunks(chunks: Vec<Bytes>) -> ApiResult<Vec<Record>> {
    chunks
        .into_iter()
        .map(|chunk| Ok(Record::from_content(Kind::Blob, chunk)?))
        .collect()
}

/// Returns the reference and the records of a whole file.
pub fn encode_file(content: &[u8]) -> ApiResult<(Reference, Vec<Record>)> {
    FileEncoder {
        buffer: content.into(),
        chunk_ids: Vec::new(),
    }
    .finish()
}

#[cfg(test)]
mod tests {
    use rand::{Rng, RngCore, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_division_into_pieces_gives_the_id_that_a_commit_gives() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut content = vec![0; 6 * MAX_BLOB_BYTES];
        random.fill_bytes(&mut content);
        // Zeros have no chunk boundary, so these chunks end at the maximum size.
        content[2 * MAX_BLOB_BYTES..9 * MAX_BLOB_BYTES / 2].fill(0);
        let lengths = [0, MAX_BLOB_BYTES, MAX_BLOB_BYTES + 1, 4 * MAX_BLOB_BYTES];
        let zeros = &content[2 * MAX_BLOB_BYTES..4 * MAX_BLOB_BYTES];
        for file in lengths
            .map(|length| &content[..length])
            .into_iter()
            .chain([zeros, &content])
        {
            let expected = weir_history::hash_file(file).unwrap();
            assert_eq!(encode_file(file).unwrap().0, expected);

            let (mut encoder, mut records, mut rest) = (FileEncoder::default(), Vec::new(), file);
            while !rest.is_empty() {
                let length = random.random_range(1..=MAX_BLOB_BYTES).min(rest.len());
                encoder.append(rest.split_off(..length).unwrap());
                records.extend(encode_chunks(encoder.take_chunks().unwrap()).unwrap());
            }
            let (reference, last_records) = encoder.finish().unwrap();
            assert_eq!(reference, expected, "for {} bytes", file.len());
            records.extend(last_records);
            let blobs = records.iter().filter(|record| record.kind == Kind::Blob);
            let chunks: Vec<_> = blobs
                .map(|record| record.decode_unverified(&[]).unwrap())
                .collect();
            assert!(chunks.concat() == file);
        }
    }
}
