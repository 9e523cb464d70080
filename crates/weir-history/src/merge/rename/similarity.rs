//! The evidence that a deleted and an added file are one file: the similarity of their content and of their paths.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::text::{has_too_many_lines, is_binary};

/// Similarities are in parts per million. Only equal content has this one.
pub(super) const EQUAL_SIMILARITY: u32 = 1_000_000;
/// Two files can be a rename if they share this much of the larger one, as in git.
pub(super) const MIN_SIMILARITY: u32 = 500_000;
/// From this similarity on, a file of the same name is preferred to a more similar one, as in git.
const MIN_SAME_NAME_SIMILARITY: u32 = 750_000;
/// A difference in content similarity that outweighs the similarity of two paths with different names.
const DECISIVE_SIMILARITY_DIFFERENCE: u32 = 100_000;
/// Longer lines are compared in pieces of this size, so that an edit costs only part of one.
const MAX_SPAN_BYTES: usize = 64;

/// How well a deleted and an added file match.
#[derive(Clone, Copy)]
pub(super) struct Score {
    pub content_similarity: u32,
    pub has_same_name: bool,
    pub path_similarity: u32,
}

impl Score {
    /// Returns whether this pair is clearly likelier than `other`, with which it shares a file. Where content and
    /// paths contradict each other neither is, and the merge conflicts instead of editing the wrong file.
    pub(super) fn is_better_than(self, other: Self) -> bool {
        let content_order = self.content_similarity.cmp(&other.content_similarity);
        let path_order = (self.has_same_name, self.path_similarity)
            .cmp(&(other.has_same_name, other.path_similarity));
        match (content_order, path_order) {
            (Ordering::Less, Ordering::Greater) => {
                self.has_same_name
                    && self.content_similarity >= MIN_SAME_NAME_SIMILARITY
                    && other.content_similarity < EQUAL_SIMILARITY
            }
            (Ordering::Greater, Ordering::Less) => {
                !other.has_same_name
                    && (self.content_similarity == EQUAL_SIMILARITY
                        || self.content_similarity - other.content_similarity
                            >= DECISIVE_SIMILARITY_DIFFERENCE)
            }
            _ => content_order.then(path_order).is_gt(),
        }
    }
}

/// A file as a multiset of lines, or a path as a multiset of words.
pub(in crate::merge) struct Signature {
    length: usize,
    /// Each span's hash and length, sorted. A hash is only compared for equality, so its function can change.
    spans: Vec<(u64, usize)>,
}

impl Signature {
    /// In text, CRLF counts as LF, so that a file is recognized after its line ends were converted.
    pub(in crate::merge) fn new(content: &[u8]) -> Self {
        let describe_span = |span: &[u8]| (hash_span(span), span.len());
        if has_too_many_lines(content) {
            return Self::from_spans(content.chunks(MAX_SPAN_BYTES).map(describe_span).collect());
        }
        let is_text = !is_binary(content);
        let mut spans = Vec::new();
        let mut converted_line = Vec::new();
        for mut line in content.split_inclusive(|&byte| byte == b'\n') {
            if is_text && let Some(text) = line.strip_suffix(b"\r\n") {
                text.clone_into(&mut converted_line);
                converted_line.push(b'\n');
                line = &converted_line;
            }
            spans.extend(line.chunks(MAX_SPAN_BYTES).map(describe_span));
        }
        Self::from_spans(spans)
    }

    /// Each word of `path` has the same weight.
    pub(super) fn from_path(path: &[u8]) -> Self {
        let words = path.split(|byte| b"/._- ".contains(byte));
        Self::from_spans(words.map(|word| (hash_span(word), 1)).collect())
    }

    pub(in crate::merge) fn get_size_bytes(&self) -> usize {
        self.spans.capacity() * size_of::<(u64, usize)>()
    }

    fn from_spans(mut spans: Vec<(u64, usize)>) -> Self {
        spans.sort_unstable();
        Self {
            length: spans.iter().map(|(_, length)| length).sum(),
            spans,
        }
    }

    /// Returns false if the lengths alone rule out [`MIN_SIMILARITY`].
    pub(super) fn has_similar_length(&self, other: &Self) -> bool {
        self.to_similarity(other, self.length.min(other.length)) >= MIN_SIMILARITY
    }

    /// Returns the shared part of the larger signature. The result is less than [`EQUAL_SIMILARITY`].
    pub(super) fn compute_similarity(&self, other: &Self) -> u32 {
        let mut index = 0;
        let mut other_index = 0;
        let mut shared_length = 0;
        while let (Some(span), Some(other_span)) =
            (self.spans.get(index), other.spans.get(other_index))
        {
            let order = span.cmp(other_span);
            shared_length += if order == Ordering::Equal { span.1 } else { 0 };
            index += usize::from(order.is_le());
            other_index += usize::from(order.is_ge());
        }
        self.to_similarity(other, shared_length)
            .min(EQUAL_SIMILARITY - 1)
    }

    fn to_similarity(&self, other: &Self, shared_length: usize) -> u32 {
        (shared_length as u64 * u64::from(EQUAL_SIMILARITY)
            / self.length.max(other.length).max(1) as u64) as u32
    }
}

fn hash_span(span: &[u8]) -> u64 {
    FixedState::default().hash_one(span)
}
