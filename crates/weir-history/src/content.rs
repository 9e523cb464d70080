//! Reading and writing file content: blobs, chunk lists and blob deltas.

use std::io::{Read, Write};

use bytes::Bytes;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_DELTA_CHAIN_LENGTH, MAX_IGNORE_FILE_BYTES};
use weir_format::{
    Artifact, FileState, FormatError, Id, Kind, Record, Reference, has_restricted_content,
    validate_file_content,
};

use crate::{FileSplitter, History, HistoryError, RecordSink, Result};

/// A file's content as hash-checked pieces of at most [`MAX_BLOB_BYTES`], each read when it is requested.
pub struct ContentChunks {
    history: History,
    chunk_ids: std::vec::IntoIter<Id>,
}

impl Iterator for ContentChunks {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        self.chunk_ids.next().map(|id| self.history.read_blob(id))
    }
}

/// Returns the reference that [`History::write_file`] would return for `source`, and stores nothing.
pub fn hash_file(source: impl Read) -> Result<Reference> {
    split_file(source, |_| Ok(()))
}

/// Passes the artifacts of a file to `visit`, a chunk list after its chunks, and returns the file's reference.
fn split_file(
    mut source: impl Read,
    mut visit: impl FnMut(&Artifact) -> Result<()>,
) -> Result<Reference> {
    const WINDOW_BYTES: usize = 2 * MAX_BLOB_BYTES;
    let mut splitter = FileSplitter::new(Vec::with_capacity(16 << 10));
    loop {
        let mut window = source.by_ref().take(WINDOW_BYTES as u64);
        if window.read_to_end(&mut splitter.buffer)? < WINDOW_BYTES {
            break;
        }
        for chunk in splitter.take_chunks()? {
            visit(&chunk)?;
        }
    }
    let (reference, artifacts) = splitter.finish()?;
    for artifact in artifacts {
        visit(&artifact)?;
    }
    Ok(reference)
}

impl History {
    /// Returns the content of the blob `id`.
    pub fn read_blob(&self, id: Id) -> Result<Bytes> {
        Ok(self
            .repository()
            .read_artifact(Reference::blob(id))?
            .content()
            .clone())
    }

    /// As [`History::read_blob`], for a caller that has a copy of the blob `base_id`. If `id` is stored as deltas on
    /// that, nothing is decompressed. `read_base` is called only then, and what it returns need not be right.
    pub fn read_blob_with_base(
        &self,
        id: Id,
        base_id: Id,
        read_base: impl FnOnce() -> Option<Bytes>,
    ) -> Result<Bytes> {
        match self.apply_stored_deltas(id, base_id, read_base) {
            Some(content) => Ok(content),
            // This also reports and records whatever damage or I/O error ended the attempt.
            None => self.read_blob(id),
        }
    }

    fn apply_stored_deltas(
        &self,
        id: Id,
        base_id: Id,
        read_base: impl FnOnce() -> Option<Bytes>,
    ) -> Option<Bytes> {
        let read_delta = |id| self.repository().read_blob_delta(id).ok()?;
        let target = read_delta(id).filter(|record| record.id == id)?;
        let mut deltas = Vec::new();
        let mut next_id = target.base()?;
        while next_id != base_id {
            if deltas.len() == MAX_DELTA_CHAIN_LENGTH {
                return None;
            }
            let delta = read_delta(next_id)?;
            next_id = delta.base()?;
            deltas.push(delta);
        }
        let mut content = read_base()?;
        for delta in deltas.iter().rev() {
            content = delta.decode_unverified(&content).ok()?;
        }
        Some(target.decode(&content).ok()?.content().clone())
    }

    /// Streams the blob or chunk list `content`, in bounded memory.
    pub fn read_chunks(&self, content: Reference) -> Result<ContentChunks> {
        Ok(ContentChunks {
            history: self.clone(),
            chunk_ids: self.list_chunk_ids(content)?.into_iter(),
        })
    }

    /// Writes the whole of `content` to `output`, and returns its length.
    pub fn copy_content(&self, content: Reference, output: &mut dyn Write) -> Result<u64> {
        self.read_chunks(content)?.try_fold(0, |length, chunk| {
            let chunk = chunk?;
            output.write_all(&chunk)?;
            Ok(length + chunk.len() as u64)
        })
    }

    /// Returns the whole of `content`, or `None` if it is a chunk list of more than `max_bytes`.
    pub fn read_content(&self, content: Reference, max_bytes: usize) -> Result<Option<Bytes>> {
        if content.kind == Kind::Blob {
            return self.read_blob(content.id).map(Some);
        }
        let mut buffer = Vec::new();
        for chunk in self.read_chunks(content)? {
            buffer.extend_from_slice(&chunk?);
            if buffer.len() > max_bytes {
                return Ok(None);
            }
        }
        Ok(Some(buffer.into()))
    }

    /// Fails with [`HistoryError::Format`] if no working tree can use `file` at `path`. It reads only symlinks and
    /// ignore files.
    pub fn validate_file(&self, path: &[u8], file: FileState) -> Result<()> {
        if !has_restricted_content(path, file.mode) {
            return Ok(());
        }
        let limit = MAX_IGNORE_FILE_BYTES as u64;
        let content = self
            .read_content(file.content, MAX_IGNORE_FILE_BYTES)?
            .ok_or(FormatError::LimitExceeded {
                field: "the size of the part that was read",
                actual: limit + 1,
                limit,
            })?;
        Ok(validate_file_content(path, file.mode, &content)?)
    }

    /// Returns whether a file of the commit `id` fails [`Self::validate_file`].
    pub fn has_invalid_file(&self, id: Id) -> Result<bool> {
        for (path, file) in self.load_tree(id)?.iterate_files() {
            match self.validate_file(path, file) {
                Err(HistoryError::Format(_)) => return Ok(true),
                result => result?,
            }
        }
        Ok(false)
    }

    /// Returns the length of `content`. It reads every chunk, since a chunk list holds no lengths.
    pub fn compute_content_length(&self, content: Reference) -> Result<u64> {
        self.copy_content(content, &mut std::io::sink())
    }

    /// Sends the artifacts of the file `source` that the repository lacks to `sink`, in bounded memory.
    /// `previous` is the stored content that the path had before, and serves as the delta base.
    pub fn write_file(
        &self,
        source: impl Read,
        previous: Option<Reference>,
        sink: &dyn RecordSink,
    ) -> Result<Reference> {
        let previous_ids = previous.map(|content| self.list_chunk_ids(content));
        let previous_ids = previous_ids
            .map_or(Ok(None), ignore_unreadable)?
            .unwrap_or_default();
        // A changed chunk most likely replaces the one that followed the last unchanged chunk.
        let mut base_index = 0;
        split_file(source, |artifact| {
            let id = artifact.reference().id;
            let unchanged_offset = previous_ids
                .iter()
                .skip(base_index)
                .take(64)
                .position(|&old| old == id);
            let base_id = previous_ids.get(base_index).copied();
            base_index += unchanged_offset.unwrap_or(0) + 1;
            self.write_artifact(artifact, base_id, |id| self.read_blob(id), sink)
        })
    }

    /// As [`History::write_file`], for content that is already in memory.
    pub fn write_content(
        &self,
        content: Bytes,
        previous: Option<Reference>,
        sink: &dyn RecordSink,
    ) -> Result<Reference> {
        if content.len() > MAX_BLOB_BYTES {
            return self.write_file(&*content, previous, sink);
        }
        let artifact = Artifact::parse(Kind::Blob, content)?;
        let base_id = previous
            .filter(|previous| previous.kind == Kind::Blob)
            .map(|previous| previous.id);
        self.write_artifact(&artifact, base_id, |id| self.read_blob(id), sink)?;
        Ok(artifact.reference())
    }

    /// Chain length needs no check here: each store keeps a whole copy where its own chain gets too long (I2).
    pub(crate) fn write_artifact(
        &self,
        artifact: &Artifact,
        base_id: Option<Id>,
        read_base: impl FnOnce(Id) -> Result<Bytes>,
        sink: &dyn RecordSink,
    ) -> Result<()> {
        if self.repository().contains_artifact(artifact.reference())? {
            return Ok(());
        }
        let base = base_id.map_or(Ok(None), |id| ignore_unreadable(read_base(id)))?;
        sink.write_record(match base_id.zip(base) {
            Some((base_id, base)) => Record::from_artifact_with_base(artifact, base_id, &base),
            None => Record::from_artifact(artifact),
        })
    }

    fn list_chunk_ids(&self, content: Reference) -> Result<Vec<Id>> {
        if content.kind == Kind::Blob {
            return Ok(vec![content.id]);
        }
        match self.repository().read_artifact(content)? {
            Artifact::ChunkList(chunk_list) => Ok(chunk_list.chunk_ids().collect()),
            _ => Err(HistoryError::Missing(Reference::chunk_list(content.id))),
        }
    }
}

/// A delta base is optional, so one that is missing or damaged must not fail the write.
fn ignore_unreadable<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(HistoryError::Missing(_) | HistoryError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{GraphNode, Repository};

    /// Has deltas, and no content.
    struct DeltaRepository(Vec<Record>);

    impl Repository for DeltaRepository {
        fn read_artifact(&self, reference: Reference) -> Result<Artifact> {
            Err(HistoryError::Missing(reference))
        }

        fn read_blob_delta(&self, id: Id) -> Result<Option<Record>> {
            Ok(self.0.iter().find(|record| record.id == id).cloned())
        }

        fn contains_artifact(&self, _reference: Reference) -> Result<bool> {
            Ok(false)
        }

        fn get_graph_node(&self, _id: Id) -> Result<Option<GraphNode>> {
            Ok(None)
        }
    }

    #[test]
    fn a_blob_is_built_on_the_callers_copy_only_if_that_gives_the_right_hash() {
        let versions = [1, 2, 3].map(|count| {
            let text = (0..500 + count).map(|line| format!("line {line}\n"));
            Artifact::parse(Kind::Blob, String::from_iter(text).into()).unwrap()
        });
        let ids = versions.each_ref().map(|version| version.reference().id);
        let deltas = [1, 2].map(|index| {
            Record::from_artifact_with_base(
                &versions[index],
                ids[index - 1],
                versions[index - 1].content(),
            )
        });
        let history = History::new(Arc::new(DeltaRepository(deltas.into())));
        let read_version = |index: usize, base_index: usize, copy_index: usize| {
            history.read_blob_with_base(ids[index], ids[base_index], || {
                Some(versions[copy_index].content().clone())
            })
        };
        assert_eq!(read_version(2, 0, 0).unwrap(), versions[2].content());
        assert_eq!(read_version(2, 1, 1).unwrap(), versions[2].content());
        // A wrong copy, and a base that is no ancestor, lead to an ordinary read.
        assert!(matches!(
            read_version(2, 1, 0),
            Err(HistoryError::Missing(_))
        ));
        assert!(matches!(
            read_version(1, 2, 2),
            Err(HistoryError::Missing(_))
        ));
    }
}
