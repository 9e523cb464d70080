//! Texts as sequences of line tokens, and the diff of two of them.

use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, InternedInput, Interner, NoSliderHeuristic, Token};
use weir_format::delta::count_common_prefix;

/// The histogram diff can scan the whole text once for each matching run. Past this many scanned lines, about 50 ms,
/// Myers' diff is used. The limit is a count because a time would make merges nondeterministic (journal/design/line-diff.md).
const MAX_HISTOGRAM_SCAN_COUNT: usize = 1 << 23;
/// With at most this many runs, the histogram diff is used for a text of any length.
const MAX_LINEAR_RUN_COUNT: usize = 32;
/// Myers' diff is superlinear too, so it runs on segments of about this many lines of both texts together.
const SEGMENT_LINE_COUNT: usize = 4096;
/// The most bytes of two texts together that [`compare_as_git_blame`] gives to Myers' diff whole.
const MAX_UNSEGMENTED_BYTES: usize = 1 << 20;

/// The lines `old` of one text are replaced by the lines `new` of another.
#[derive(Clone)]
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
    pub(crate) fn count_lines(&self) -> usize {
        self.tokens.len()
    }

    /// Returns the bytes of the lines in `range`.
    pub(crate) fn get_text(&self, range: Range<usize>) -> &'a [u8] {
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
    pub(crate) fn new(text: &'a [u8]) -> Self {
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
    pub(crate) fn compare_text(&mut self, text: &'a [u8]) -> (Lines<'a>, Vec<Hunk>) {
        let lines = self.split_text(text);
        let scan_count = lines.run_count * lines.count_lines().max(self.base.count_lines());
        let token_count = self.interner.num_tokens();
        let texts = [self.base.tokens.as_slice(), &lines.tokens];
        let hunks =
            if lines.run_count <= MAX_LINEAR_RUN_COUNT || scan_count <= MAX_HISTOGRAM_SCAN_COUNT {
                compute_hunks(Algorithm::Histogram, texts, token_count, [0, 0])
            } else {
                compute_hunks_in_segments(texts, token_count)
            };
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
        let mut offset = 0;
        let mut base_index = 0;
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

/// Returns the diff that `git blame` uses, Myers' with the indent heuristic, unless the texts are too long for it.
pub(crate) fn compare_as_git_blame(old: &[u8], new: &[u8]) -> Vec<Hunk> {
    if old.len() + new.len() > MAX_UNSEGMENTED_BYTES {
        return LineComparer::new(old).compare_text(new).1;
    }
    let input = InternedInput::new(old, new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_lines(&input);
    list_hunks(&diff, [0, 0])
}

/// Diffs two texts that begin at the lines `starts`.
fn compute_hunks(
    algorithm: Algorithm,
    [old, new]: [&[Token]; 2],
    token_count: u32,
    starts: [usize; 2],
) -> Vec<Hunk> {
    let mut diff = Diff::default();
    diff.compute_with(algorithm, old, new, token_count);
    diff.postprocess_with(old, new, NoSliderHeuristic);
    list_hunks(&diff, starts)
}

fn list_hunks(diff: &Diff, starts: [usize; 2]) -> Vec<Hunk> {
    let shift_range =
        |range: Range<u32>, start: usize| start + range.start as usize..start + range.end as usize;
    diff.hunks()
        .map(|hunk| Hunk {
            old: shift_range(hunk.before, starts[0]),
            new: shift_range(hunk.after, starts[1]),
        })
        .collect()
}

/// Splits `texts` at lines that each has once, and runs Myers' diff between them.
fn compute_hunks_in_segments(texts: [&[Token]; 2], token_count: u32) -> Vec<Hunk> {
    let lengths = texts.map(<[Token]>::len);
    let mut hunks = Vec::new();
    let mut starts = [0, 0];
    for ends in match_unique_lines(texts, token_count)
        .into_iter()
        .chain([lengths])
    {
        let segments = [0, 1].map(|side| &texts[side][starts[side]..ends[side]]);
        if segments[0].len() + segments[1].len() < SEGMENT_LINE_COUNT && ends != lengths {
            continue;
        }
        // The diff allocates for each possible token, so a segment gets tokens of its own.
        let mut interner = Interner::new(SEGMENT_LINE_COUNT);
        let [old, new]: [Vec<Token>; 2] = segments.map(|segment| {
            segment
                .iter()
                .map(|token| interner.intern(token.0))
                .collect()
        });
        hunks.extend(compute_hunks(
            Algorithm::Myers,
            [&old, &new],
            interner.num_tokens(),
            starts,
        ));
        starts = ends.map(|end| end + 1);
    }
    hunks
}

/// Returns the longest increasing sequence of the index pairs of lines that each of `texts` has exactly once.
fn match_unique_lines(texts: [&[Token]; 2], token_count: u32) -> Vec<[usize; 2]> {
    let mut counts = vec![[0_u32; 2]; token_count as usize];
    let mut new_indexes = vec![0; token_count as usize];
    for (side, text) in texts.iter().enumerate() {
        for (index, token) in text.iter().enumerate() {
            counts[token.0 as usize][side] += 1;
            new_indexes[token.0 as usize] = index;
        }
    }
    // Each pair with its predecessor, and for each length the pair that ends a sequence of that length earliest.
    let mut pairs: Vec<([usize; 2], Option<usize>)> = Vec::new();
    let mut last_pairs: Vec<usize> = Vec::new();
    for (old_index, token) in texts[0].iter().enumerate() {
        if counts[token.0 as usize] != [1, 1] {
            continue;
        }
        let new_index = new_indexes[token.0 as usize];
        let length = last_pairs.partition_point(|&pair| pairs[pair].0[1] < new_index);
        let predecessor = last_pairs[..length].last().copied();
        last_pairs.resize(last_pairs.len().max(length + 1), 0);
        last_pairs[length] = pairs.len();
        pairs.push(([old_index, new_index], predecessor));
    }
    let sequence = std::iter::successors(last_pairs.last().copied(), |&pair| pairs[pair].1);
    let mut matches: Vec<[usize; 2]> = sequence.map(|pair| pairs[pair].0).collect();
    matches.reverse();
    matches
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn hunks_of_segments_turn_the_old_text_into_the_new() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for token_count in [3, 3_000, 20_000, 1_000_000] {
            let old: Vec<Token> = (0..20_000)
                .map(|_| Token(random.random_range(0..token_count)))
                .collect();
            let mut new = old.clone();
            for _ in 0..500 {
                let start = random.random_range(0..new.len() - 100);
                new[start..start + 100].rotate_left(random.random_range(0..100));
                new.remove(start);
            }
            let mut patched = old.clone();
            for hunk in compute_hunks_in_segments([&old, &new], token_count)
                .into_iter()
                .rev()
            {
                patched.splice(hunk.old, new[hunk.new].iter().copied());
            }
            assert!(patched == new);
        }
    }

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
