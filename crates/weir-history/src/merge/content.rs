//! Everything that a merge computes from file content: line merges, rename signatures and attribute rules.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use weir_format::limits::{MAX_BLOB_BYTES, MAX_MERGE_THREAD_COUNT, MAX_TEXT_MERGE_BYTES};
use weir_format::{Artifact, Id, Kind, Record, Reference};
use weir_os::threads::{get_core_count, map_on_threads};

use super::attributes::{AttributeFiles, AttributeRules};
use super::rename::Signature;
use crate::text::{OverlapStyle, is_binary, merge_text};
use crate::{Change, History, RecordSink, Result, hash_file};

/// Starting a thread costs about a third of a typical line merge, so each thread gets at least this many.
const MIN_FILES_PER_THREAD: usize = 2;
/// A merge keeps this much of the stored content that it reads. A version is an input of several line merges.
const MAX_INPUT_CACHE_BYTES: usize = 32 << 20;
/// Past this much merged content, a replay discards its intermediate results.
const MAX_MERGED_CONTENT_BYTES: usize = 128 << 20;

/// What merges have computed from file content. Its keys are content ids, so it stays valid when a tip moves.
#[derive(Default)]
pub struct MergeCache {
    /// `None` if an input is binary or too large.
    outputs: HashMap<ContentInputs, Option<ContentOutput>>,
    /// Content that is not in the repository. Most of it is never stored.
    merged_contents: HashMap<Reference, MergedContent>,
    merged_byte_count: usize,
    /// Stored content, and its total size.
    inputs: Mutex<(HashMap<Reference, Bytes>, usize)>,
    signatures: HashMap<Reference, Arc<Signature>>,
    attribute_rules: HashMap<AttributeFiles, AttributeRules>,
    /// The encoded form of merged content.
    records: HashMap<Reference, Vec<Record>>,
    /// Each set of merge bases and path whose virtual base the edits of the heads have contradicted.
    contradicted_bases: HashSet<(Vec<Id>, Vec<u8>)>,
}

/// The inputs of a line merge. Without a base, the base is empty.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ContentInputs {
    pub base: Option<Reference>,
    pub sides: [Reference; 2],
    pub style: OverlapStyle,
}

/// The result of a line merge.
#[derive(Clone, Copy)]
pub(super) struct ContentOutput {
    pub content: Reference,
    pub has_conflicts: bool,
    pub has_shared_change: bool,
}

struct MergedContent {
    bytes: Bytes,
    /// The stored input that it differs from least.
    delta_base: Option<Reference>,
}

/// How a merge gets what its cache lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ContentAccess {
    /// It reads and merges files on several threads.
    Parallel,
    /// It reads and merges files on the calling thread.
    Serial,
}

pub(super) struct ContentMerger<'a> {
    pub history: &'a History,
    cache: &'a mut MergeCache,
    access: ContentAccess,
    /// The content that line merges have added to the cache since [`ContentMerger::keep_new_contents`].
    new_contents: Vec<Reference>,
}

impl<'a> ContentMerger<'a> {
    pub(super) fn contradicted_bases(&mut self) -> &mut HashSet<(Vec<Id>, Vec<u8>)> {
        &mut self.cache.contradicted_bases
    }

    pub(super) fn new(
        history: &'a History,
        cache: &'a mut MergeCache,
        access: ContentAccess,
    ) -> Self {
        Self {
            history,
            cache,
            access,
            new_contents: Vec::new(),
        }
    }

    /// Returns merged or stored content, unless it is over [`MAX_TEXT_MERGE_BYTES`].
    pub(super) fn read_content(&self, content: Reference) -> Result<Option<Bytes>> {
        if let Some(MergedContent { bytes, .. }) = self.cache.merged_contents.get(&content) {
            return Ok((bytes.len() <= MAX_TEXT_MERGE_BYTES).then(|| bytes.clone()));
        }
        if let Some(bytes) = self.cache.inputs.lock().0.get(&content) {
            return Ok(Some(bytes.clone()));
        }
        let bytes = self.history.read_content(content, MAX_TEXT_MERGE_BYTES)?;
        let (contents, byte_count) = &mut *self.cache.inputs.lock();
        if let Some(bytes) = &bytes
            && *byte_count + bytes.len() <= MAX_INPUT_CACHE_BYTES
        {
            *byte_count += bytes.len();
            contents.insert(content, bytes.clone());
        }
        Ok(bytes)
    }

    /// Makes `bytes` readable by the reference that it returns.
    pub(super) fn insert_content(&mut self, bytes: Bytes) -> Result<Reference> {
        let content = hash_content(&bytes)?;
        self.insert_merged_content(
            content,
            MergedContent {
                bytes,
                delta_base: None,
            },
        );
        Ok(content)
    }

    fn insert_merged_content(&mut self, content: Reference, merged: MergedContent) {
        if !self.cache.merged_contents.contains_key(&content) {
            self.cache.merged_byte_count += merged.bytes.len();
            self.cache.merged_contents.insert(content, merged);
            self.new_contents.push(content);
        }
    }

    /// Protects all content so far from [`ContentMerger::discard_new_contents`].
    pub(super) fn keep_new_contents(&mut self) {
        self.new_contents.clear();
    }

    /// If the cache is large, discards the new content for which `is_used` is false.
    pub(super) fn discard_new_contents(&mut self, is_used: impl Fn(Reference) -> bool) {
        if self.cache.merged_byte_count <= MAX_MERGED_CONTENT_BYTES {
            return;
        }
        for content in self
            .new_contents
            .extract_if(.., |content| !is_used(*content))
        {
            if let Some(merged) = self.cache.merged_contents.remove(&content) {
                self.cache.merged_byte_count -= merged.bytes.len();
            }
        }
    }

    pub(super) fn load_signature(&mut self, content: Reference) -> Result<Arc<Signature>> {
        if let Some(signature) = self.cache.signatures.get(&content) {
            return Ok(signature.clone());
        }
        let shared_cache = self.history.landing_cache.as_ref();
        let signature = match shared_cache.and_then(|cache| cache.find_signature(content)) {
            Some(signature) => signature,
            None => {
                let bytes = self.read_content(content)?.unwrap_or_default();
                let signature = Arc::new(Signature::new(&bytes));
                if let Some(cache) = shared_cache {
                    cache.insert_signature(content, signature.clone());
                }
                signature
            }
        };
        self.cache.signatures.insert(content, signature.clone());
        Ok(signature)
    }

    pub(super) fn load_attribute_rules(
        &mut self,
        files: &AttributeFiles,
    ) -> Result<&mut AttributeRules> {
        if !self.cache.attribute_rules.contains_key(files) {
            let rules = AttributeRules::parse(files, |content| {
                Ok(self.read_content(content)?.unwrap_or_default())
            })?;
            self.cache.attribute_rules.insert(files.clone(), rules);
        }
        Ok(self
            .cache
            .attribute_rules
            .get_mut(files)
            .expect("the rules are cached"))
    }

    /// Merges each of `inputs` by line. A result is `None` if a file is binary or too large.
    pub(super) fn merge_contents(
        &mut self,
        inputs: &[ContentInputs],
    ) -> Result<Vec<Option<ContentOutput>>> {
        let is_cached = |inputs: &ContentInputs| match self.cache.outputs.get(inputs) {
            Some(Some(output)) => self.cache.merged_contents.contains_key(&output.content),
            Some(None) => true,
            None => false,
        };
        let jobs: Vec<ContentInputs> = inputs
            .iter()
            .copied()
            .filter(|inputs| !is_cached(inputs))
            .collect();
        let results = map_on_threads(&jobs, self.choose_thread_count(jobs.len()), |&inputs| {
            self.compute_merge(inputs)
        })?;
        for (inputs, result) in jobs.into_iter().zip(results) {
            self.cache
                .outputs
                .insert(inputs, result.as_ref().map(|(output, _)| *output));
            if let Some((output, merged)) = result {
                self.insert_merged_content(output.content, merged);
            }
        }
        Ok(inputs
            .iter()
            .map(|inputs| self.cache.outputs[inputs])
            .collect())
    }

    /// Sends the content that merges produced for `changes` to `sink`.
    pub(super) fn write_contents(&self, changes: &[Change], sink: &dyn RecordSink) -> Result<()> {
        let contents = self.list_merged_contents(changes);
        map_on_threads(
            &contents,
            self.choose_thread_count(contents.len()),
            |&content| self.write_content(content, sink),
        )?;
        Ok(())
    }

    /// Returns the records that [`ContentMerger::write_contents`] would write.
    pub(super) fn encode_contents(&mut self, changes: &[Change]) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        for content in self.list_merged_contents(changes) {
            if !self.cache.records.contains_key(&content) {
                let buffer = RecordBuffer::default();
                self.write_content(content, &buffer)?;
                self.cache.records.insert(content, buffer.0.into_inner());
            }
            records.extend_from_slice(&self.cache.records[&content]);
        }
        Ok(records)
    }

    fn list_merged_contents(&self, changes: &[Change]) -> Vec<Reference> {
        let mut contents: Vec<Reference> = changes
            .iter()
            .filter_map(|change| Some(change.new?.content))
            .filter(|content| self.cache.merged_contents.contains_key(content))
            .collect();
        contents.sort_unstable();
        contents.dedup();
        contents
    }

    fn write_content(&self, content: Reference, sink: &dyn RecordSink) -> Result<()> {
        let MergedContent { bytes, delta_base } = &self.cache.merged_contents[&content];
        if content.kind != Kind::Blob {
            self.history
                .write_content(bytes.clone(), *delta_base, sink)?;
            return Ok(());
        }
        let artifact = Artifact::Blob {
            id: content.id,
            content: bytes.clone(),
        };
        let base_id = delta_base
            .filter(|base| base.kind == Kind::Blob)
            .map(|base| base.id);
        let read_base = |id| Ok(self.read_content(Reference::blob(id))?.unwrap_or_default());
        self.history
            .write_artifact(&artifact, base_id, read_base, sink)
    }

    fn compute_merge(
        &self,
        ContentInputs { base, sides, style }: ContentInputs,
    ) -> Result<Option<(ContentOutput, MergedContent)>> {
        let mut texts = [const { Bytes::new() }; 3];
        for (text, content) in texts.iter_mut().zip([base, Some(sides[0]), Some(sides[1])]) {
            let Some(content) = content else { continue };
            match self.read_content(content)? {
                Some(bytes) if !is_binary(&bytes) => *text = bytes,
                _ => return Ok(None),
            }
        }
        let merged = merge_text(&texts[0], [&texts[1], &texts[2]], style);
        let closer_side =
            sides[usize::from(merged.changed_line_counts[1] > merged.changed_line_counts[0])];
        let delta_base = match self.cache.merged_contents.get(&closer_side) {
            Some(side) => side.delta_base,
            None => Some(closer_side),
        };
        let output = ContentOutput {
            content: hash_content(&merged.content)?,
            has_conflicts: merged.has_conflicts,
            has_shared_change: merged.has_shared_change,
        };
        Ok(Some((
            output,
            MergedContent {
                bytes: merged.content.into(),
                delta_base,
            },
        )))
    }

    fn choose_thread_count(&self, file_count: usize) -> usize {
        match self.access {
            ContentAccess::Parallel => (file_count / MIN_FILES_PER_THREAD)
                .min(MAX_MERGE_THREAD_COUNT)
                .min(get_core_count()),
            ContentAccess::Serial => 1,
        }
    }
}

fn hash_content(bytes: &[u8]) -> Result<Reference> {
    if bytes.len() <= MAX_BLOB_BYTES {
        Ok(Reference::blob(Id::compute(Kind::Blob, bytes)))
    } else {
        hash_file(bytes)
    }
}

/// A sink that keeps its records in memory.
#[derive(Default)]
pub(super) struct RecordBuffer(pub(super) Mutex<Vec<Record>>);

impl RecordSink for RecordBuffer {
    fn write_record(&self, record: Record) -> Result<()> {
        self.0.lock().push(record);
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        Ok(())
    }
}
