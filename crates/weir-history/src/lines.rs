//! Texts as sequences of line tokens, and the diff of two of them.

use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, Interner, NoSliderHeuristic, Token};
use weir_format::delta::count_common_prefix;

/// The histogram diff can scan the whole text once for each matching run. Past this many scanned lines, about 50 ms,
/// Myers' diff is used. The limit is a count because a time would make merges nondeterministic (journal/line-diff.md).
const MAX_HISTOGRAM_SCAN_COUNT: usize = 1 << 23;
/// With at most this many runs, the histogram diff is used for a text of any length.
const MAX_LINEAR_RUN_COUNT: usize = 32;

/// The lines `old` of one text are replaced by the lines `new` of another.
pub(crate) struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

/// A text's lines, each with its line feed. Only the last may lack one. Equal lines have equal tokens.
pub(crate) struct Lines<'a> {
    text: &'a [u8],
    /// The start of each line, and the end of the last.
    offsets: Vec<usize>,
    tokens: Vec<Token>,
    /// How often the text resumes at a line of the base, after a change.
    run_count: usize,
}

impl<'a> Lines<'a> {
    pub fn count_lines(&self) -> usize {
        self.tokens.len()
    }

    /// Returns the bytes of the lines in `range`.
    pub fn get_text(&self, range: Range<usize>) -> &'a [u8] {
        &self.text[self.offsets[range.start]..self.offsets[range.end]]
    }
}

/// Compares texts with one base, whose lines are hashed once.
pub(crate) struct LineComparer<'a> {
    pub base: Lines<'a>,
    interner: Interner<&'a [u8]>,
    /// The index of the last line of `base` with each token.
    line_indexes: Vec<usize>,
}

impl<'a> LineComparer<'a> {
    pub fn new(text: &'a [u8]) -> Self {
        let mut offsets = Vec::with_capacity(memchr::memchr_iter(b'\n', text).count() + 2);
        offsets.push(0);
        offsets.extend(memchr::memchr_iter(b'\n', text).map(|offset| offset + 1));
        offsets.extend((offsets.last() != Some(&text.len())).then_some(text.len()));
        let mut interner = Interner::new(offsets.len());
        let tokens: Vec<Token> = offsets
            .windows(2)
            .map(|line| interner.intern(&text[line[0]..line[1]]))
            .collect();
        let mut line_indexes = vec![0; interner.num_tokens() as usize];
        for (index, token) in tokens.iter().enumerate() {
            line_indexes[token.0 as usize] = index;
        }
        Self {
            base: Lines {
                text,
                offsets,
                tokens,
                run_count: 0,
            },
            interner,
            line_indexes,
        }
    }

    /// Returns the lines of `text`, and its diff from the base. That is the histogram diff, which `git merge` also
    /// uses, unless it would take quadratic time.
    pub fn compare_text(&mut self, text: &'a [u8]) -> (Lines<'a>, Vec<Hunk>) {
        let lines = self.split_text(text);
        let scan_count = lines.run_count * lines.count_lines().max(self.base.count_lines());
        let algorithm =
            if lines.run_count <= MAX_LINEAR_RUN_COUNT || scan_count <= MAX_HISTOGRAM_SCAN_COUNT {
                Algorithm::Histogram
            } else {
                Algorithm::Myers
            };
        let mut diff = Diff::default();
        diff.compute_with(
            algorithm,
            &self.base.tokens,
            &lines.tokens,
            self.interner.num_tokens(),
        );
        diff.postprocess_with(&self.base.tokens, &lines.tokens, NoSliderHeuristic);
        let widen = |range: Range<u32>| range.start as usize..range.end as usize;
        let hunks = diff
            .hunks()
            .map(|hunk| Hunk {
                old: widen(hunk.before),
                new: widen(hunk.after),
            })
            .collect();
        (lines, hunks)
    }

    /// Only the lines near a change are searched for and hashed. A run that continues as in the base is compared as
    /// bytes, and takes its tokens from there.
    fn split_text(&mut self, text: &'a [u8]) -> Lines<'a> {
        let base = &self.base;
        let capacity = base.offsets.len() + 16;
        let mut lines = Lines {
            text,
            offsets: Vec::with_capacity(capacity),
            tokens: Vec::with_capacity(capacity),
            run_count: 0,
        };
        lines.offsets.push(0);
        // The line of the base that probably comes next.
        let (mut offset, mut base_index) = (0, 0);
        while offset < text.len() {
            let base_offset = base.offsets[base_index];
            let run_end =
                base_offset + count_common_prefix(&base.text[base_offset..], &text[offset..]);
            // The last line of the base is left out, since without a line feed it may be the start of a longer one.
            let line_ends = base
                .offsets
                .get(base_index + 1..base.count_lines())
                .unwrap_or_default();
            let run_length = line_ends.partition_point(|&end| end <= run_end);
            lines.offsets.extend(
                line_ends[..run_length]
                    .iter()
                    .map(|end| end - base_offset + offset),
            );
            lines
                .tokens
                .extend_from_slice(&base.tokens[base_index..base_index + run_length]);
            base_index += run_length;
            offset += base.offsets[base_index] - base_offset;
            if offset < text.len() {
                let end = memchr::memchr(b'\n', &text[offset..])
                    .map_or(text.len(), |length| offset + length + 1);
                let token = self.interner.intern(&text[offset..end]);
                lines.offsets.push(end);
                lines.tokens.push(token);
                offset = end;
                if let Some(index) = self.line_indexes.get(token.0 as usize) {
                    base_index = index + 1;
                    lines.run_count += 1;
                }
            }
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn tokens_equal_those_of_hashing_every_line() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let base: Vec<u8> = (0..random.random_range(0..80))
                .map(|_| *b"ab\n".choose(&mut random).unwrap())
                .collect();
            let mut text = base.clone();
            for _ in 0..random.random_range(0..4) {
                let start = random.random_range(0..=text.len());
                let end = text.len().min(start + random.random_range(0..4));
                text.splice(
                    start..end,
                    [&b""[..], b"a", b"\n", b"c\nb"]
                        .choose(&mut random)
                        .unwrap()
                        .iter()
                        .copied(),
                );
            }
            let mut comparer = LineComparer::new(&base);
            let lines = comparer.split_text(&text);
            for lines in [&lines, &comparer.base] {
                let actual: Vec<_> = (0..lines.count_lines())
                    .map(|index| (lines.get_text(index..index + 1), lines.tokens[index]))
                    .collect();
                let expected = lines
                    .text
                    .split_inclusive(|&byte| byte == b'\n')
                    .map(|line| (line, comparer.interner.intern(line)));
                assert_eq!(actual, expected.collect::<Vec<_>>());
            }
        }
    }
}
