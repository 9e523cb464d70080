//! The canonical artifacts of a file that arrives in pieces.

use bytes::Bytes;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_CHUNK_COUNT};
use weir_format::{Artifact, ChunkList, FormatError, Id, Kind, Reference, split_chunks};

/// Turns a file into one blob, or into chunks and their list. It takes its input by calls instead
/// of reading it, so that no thread has to wait for a slow sender.
#[derive(Default)]
pub struct FileSplitter {
    /// The bytes that follow the chunks taken so far. Append the file's next bytes here.
    pub buffer: Vec<u8>,
    chunk_ids: Vec<Id>,
}

impl FileSplitter {
    /// Starts a file with `buffer`.
    pub fn new(buffer: Vec<u8>) -> Self {
        FileSplitter {
            buffer,
            chunk_ids: Vec::new(),
        }
    }

    /// Removes and returns the chunks that no later input can change.
    pub fn take_chunks(&mut self) -> Result<Vec<Artifact>, FormatError> {
        self.take_chunks_until(MAX_BLOB_BYTES)
    }

    /// Returns the file's reference and its remaining artifacts, the last of which it names.
    pub fn finish(mut self) -> Result<(Reference, Vec<Artifact>), FormatError> {
        let mut artifacts = Vec::new();
        let artifact = if self.chunk_ids.is_empty() && self.buffer.len() <= MAX_BLOB_BYTES {
            Artifact::parse(Kind::Blob, self.buffer.into())?
        } else {
            artifacts = self.take_chunks_until(0)?;
            Artifact::ChunkList(ChunkList::build(&self.chunk_ids)?)
        };
        let reference = artifact.reference();
        artifacts.push(artifact);
        Ok((reference, artifacts))
    }

    fn take_chunks_until(
        &mut self,
        max_remaining_bytes: usize,
    ) -> Result<Vec<Artifact>, FormatError> {
        let mut chunks = Vec::new();
        let mut offset = 0;
        while self.buffer.len() - offset > max_remaining_bytes
            && let Some(content) = split_chunks(&self.buffer[offset..]).next()
        {
            offset += content.len();
            let chunk = Artifact::parse(Kind::Blob, Bytes::copy_from_slice(content))?;
            self.chunk_ids.push(chunk.reference().id);
            chunks.push(chunk);
        }
        self.buffer.drain(..offset);
        FormatError::check_limit("chunk count", self.chunk_ids.len() as u64, MAX_CHUNK_COUNT)?;
        Ok(chunks)
    }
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
            let expected = crate::hash_file(file).unwrap();
            assert_eq!(
                FileSplitter::new(file.to_vec()).finish().unwrap().0,
                expected
            );

            let mut splitter = FileSplitter::default();
            let mut artifacts = Vec::new();
            let mut rest = file;
            while !rest.is_empty() {
                let length = random.random_range(1..=MAX_BLOB_BYTES).min(rest.len());
                splitter.buffer.extend(rest.split_off(..length).unwrap());
                artifacts.extend(splitter.take_chunks().unwrap());
            }
            let (reference, last_artifacts) = splitter.finish().unwrap();
            assert_eq!(reference, expected, "for {} bytes", file.len());
            artifacts.extend(last_artifacts);
            artifacts.retain(|artifact| artifact.reference().kind == Kind::Blob);
            let chunks: Vec<_> = artifacts.iter().map(|blob| &blob.content()[..]).collect();
            assert!(chunks.concat() == file);
        }
    }
}
