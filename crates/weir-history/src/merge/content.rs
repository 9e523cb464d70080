//! The line merges of one tree merge, and the content that they produce, most of which is never stored.

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_MERGE_THREAD_COUNT, MAX_TEXT_MERGE_BYTES};
use weir_format::{Artifact, Id, Kind, Reference};
use weir_os::threads::{get_core_count, map_on_threads};

use crate::text::{is_binary, mask_differences, merge_text};
use crate::{History, RecordSink, Result, hash_file};

/// Starting a thread costs about a third of a typical line merge, so each thread gets at least this many.
const MIN_FILES_PER_THREAD: usize = 2;
/// A merge keeps this much of the stored content that it reads. A version is an input at several levels of a base.
const MAX_INPUT_CACHE_BYTES: usize = 32 << 20;

/// The inputs of a line merge. Without a base, the base is empty.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ContentInputs {
    pub base: Option<Reference>,
    pub is_base_unknown: bool,
    pub sides: [Reference; 2],
}

/// The result of a line merge.
#[derive(Clone, Copy)]
pub(super) struct ContentOutput {
    pub content: Reference,
    pub has_conflicts: bool,
}

struct MergedContent {
    bytes: Bytes,
    /// The stored input that it differs from least.
    delta_base: Reference,
}

pub(super) struct ContentMerger<'a> {
    history: &'a History,
    /// `None` if an input is binary or too large.
    outputs: HashMap<ContentInputs, Option<ContentOutput>>,
    merged_contents: HashMap<Reference, MergedContent>,
    /// Stored content, and its total size.
    input_cache: Mutex<(HashMap<Reference, Bytes>, usize)>,
}

impl<'a> ContentMerger<'a> {
    pub fn new(history: &'a History) -> Self {
        Self {
            history,
            outputs: HashMap::default(),
            merged_contents: HashMap::default(),
            input_cache: Mutex::default(),
        }
    }

    /// Returns merged or stored content, unless it is over [`MAX_TEXT_MERGE_BYTES`].
    pub fn read_content(&self, content: Reference) -> Result<Option<Bytes>> {
        match self.merged_contents.get(&content) {
            Some(merged) => {
                Ok(Some(merged.bytes.clone()).filter(|bytes| bytes.len() <= MAX_TEXT_MERGE_BYTES))
            }
            None => self.read_stored_content(content),
        }
    }

    fn read_stored_content(&self, content: Reference) -> Result<Option<Bytes>> {
        if let Some(bytes) = self.input_cache.lock().0.get(&content) {
            return Ok(Some(bytes.clone()));
        }
        let bytes = self.history.read_content(content, MAX_TEXT_MERGE_BYTES)?;
        let (contents, byte_count) = &mut *self.input_cache.lock();
        if let Some(bytes) = bytes
            .as_ref()
            .filter(|bytes| *byte_count + bytes.len() <= MAX_INPUT_CACHE_BYTES)
        {
            *byte_count += bytes.len();
            contents.insert(content, bytes.clone());
        }
        Ok(bytes)
    }

    /// Merges by line, unless an input is binary or too large.
    pub fn merge_content(&mut self, inputs: ContentInputs) -> Result<Option<ContentOutput>> {
        self.merge_contents(vec![inputs])?;
        Ok(self.outputs[&inputs])
    }

    /// Runs the line merges that [`ContentMerger::merge_content`] will be asked for, in parallel.
    pub fn merge_contents(&mut self, mut jobs: Vec<ContentInputs>) -> Result<()> {
        jobs.retain(|inputs| !self.outputs.contains_key(inputs));
        let results = map_on_threads(&jobs, choose_thread_count(jobs.len()), |&inputs| {
            self.compute_merge(inputs)
        })?;
        for (inputs, result) in jobs.into_iter().zip(results) {
            self.outputs
                .insert(inputs, result.as_ref().map(|(output, _)| *output));
            self.merged_contents
                .extend(result.map(|(output, merged)| (output.content, merged)));
        }
        Ok(())
    }

    /// Sends those of `contents` that a merge produced to `sink`.
    pub fn write_contents(
        &self,
        contents: impl Iterator<Item = Reference>,
        sink: &dyn RecordSink,
    ) -> Result<()> {
        let jobs: Vec<_> = contents
            .filter_map(|content| self.merged_contents.get_key_value(&content))
            .collect();
        map_on_threads(
            &jobs,
            choose_thread_count(jobs.len()),
            |&(content, MergedContent { bytes, delta_base })| {
                if [content.kind, delta_base.kind] != [Kind::Blob; 2] {
                    return self
                        .history
                        .write_content(bytes.clone(), Some(*delta_base), sink)
                        .map(drop);
                }
                let artifact = Artifact::Blob {
                    id: content.id,
                    content: bytes.clone(),
                };
                let read_base = |id| {
                    Ok(self
                        .read_stored_content(Reference::blob(id))?
                        .unwrap_or_default())
                };
                self.history
                    .write_artifact(&artifact, Some(delta_base.id), read_base, sink)
            },
        )?;
        Ok(())
    }

    fn compute_merge(
        &self,
        ContentInputs {
            base,
            is_base_unknown,
            sides,
        }: ContentInputs,
    ) -> Result<Option<(ContentOutput, MergedContent)>> {
        let mut texts = [const { Bytes::new() }; 3];
        for (text, content) in texts.iter_mut().zip([base, Some(sides[0]), Some(sides[1])]) {
            match content.map_or(Ok(Some(Bytes::new())), |content| self.read_content(content))? {
                Some(bytes) if !is_binary(&bytes) => *text = bytes,
                _ => return Ok(None),
            }
        }
        let side_texts = [&*texts[1], &*texts[2]];
        let merged = if is_base_unknown {
            mask_differences(side_texts)
        } else {
            merge_text(&texts[0], side_texts)
        };
        let closer_side =
            sides[usize::from(merged.changed_line_counts[1] > merged.changed_line_counts[0])];
        let delta_base = self
            .merged_contents
            .get(&closer_side)
            .map_or(closer_side, |side| side.delta_base);
        let output = ContentOutput {
            content: match merged.content.len() {
                ..=MAX_BLOB_BYTES => Reference::blob(Id::compute(Kind::Blob, &merged.content)),
                _ => hash_file(merged.content.as_slice())?,
            },
            has_conflicts: merged.has_conflicts,
        };
        Ok(Some((
            output,
            MergedContent {
                bytes: merged.content.into(),
                delta_base,
            },
        )))
    }
}

fn choose_thread_count(file_count: usize) -> usize {
    (file_count / MIN_FILES_PER_THREAD)
        .min(MAX_MERGE_THREAD_COUNT)
        .min(get_core_count())
}
