//! Line-based operations on file content: three-way merge and conflict markers.

use std::ops::Range;

use foldhash::HashSet;
use weir_format::codec::write_bytes;
use weir_format::limits::MAX_TEXT_LINE_COUNT;
use weir_format::{Id, Kind};

use crate::lines::{Hunk, LineComparer, Lines};

/// A NUL byte this close to the start makes a file binary, as in git.
const BINARY_PROBE_BYTES: usize = 8000;
/// The length of git's conflict markers.
const MIN_MARKER_LENGTH: usize = 7;
/// The repeated character and the label of each marker of a conflict.
const MARKERS: [(u8, &[u8]); 4] = [
    (b'<', b" ours"),
    (b'|', b" base"),
    (b'=', b""),
    (b'>', b" theirs"),
];
/// The start of a line that stands for a whole conflict in a virtual merge base.
const PLACEHOLDER_PREFIX: &str = "(the merge bases conflict here: ";
/// The most lines between two hunks that [`has_repeated_context`] examines (journal/clean-merge-in-wrong-order.md).
const MAX_AMBIGUOUS_GAP_LINE_COUNT: usize = 2;
/// How many lines beyond a hunk it searches, since a diff may split one edit into several hunks.
const CONTEXT_SEARCH_LINE_COUNT: usize = 4;

/// Returns whether `line` starts or ends a conflict, or starts its base section. The separator `=======` is not
/// included, since it also underlines headings. `line` may be indented, as an editor or a formatter leaves it.
pub fn is_conflict_marker(line: &[u8]) -> bool {
    let line = line.trim_ascii_start();
    !line.starts_with(b"=") && get_marker_length(line) >= MIN_MARKER_LENGTH
}

/// Returns the number of repeated marker characters if `line` has the form of a marker, and otherwise 0.
fn get_marker_length(line: &[u8]) -> usize {
    let Some(character @ (b'<' | b'|' | b'=' | b'>')) = line.first() else {
        return 0;
    };
    let length = line.iter().take_while(|&byte| byte == character).count();
    if line.get(length).is_none_or(u8::is_ascii_whitespace) {
        length
    } else {
        0
    }
}

pub(crate) fn is_binary(content: &[u8]) -> bool {
    content[..content.len().min(BINARY_PROBE_BYTES)].contains(&0) || has_too_many_lines(content)
}

pub(crate) fn has_too_many_lines(content: &[u8]) -> bool {
    content.len() > MAX_TEXT_LINE_COUNT
        && memchr::memchr_iter(b'\n', content).count() > MAX_TEXT_LINE_COUNT
}

/// Splits `content` into lines, each with its line feed. Only the last may lack one.
pub(crate) fn split_lines(content: &[u8]) -> Vec<&[u8]> {
    gix_imara_diff::sources::byte_lines(content).collect()
}

/// What a line merge writes where both sides changed the same lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OverlapStyle {
    /// A conflict with markers, for the user.
    Markers,
    /// A conflict as one line that identifies its base and its sides, in either order.
    Placeholder,
    /// The lines of both sides, the lesser block first, and no conflict.
    SortedUnion,
    /// Our lines and then theirs, and no conflict.
    OrderedUnion,
}

/// The result of [`merge_text`].
pub(crate) struct MergedText {
    pub content: Vec<u8>,
    /// With [`OverlapStyle::Placeholder`], this includes the placeholders that came from a side.
    pub has_conflicts: bool,
    /// Whether both sides made the same change somewhere.
    pub has_shared_change: bool,
    /// The lines that each side removed or added.
    pub changed_line_counts: [usize; 2],
}

/// Merges the changes from `base` to each of `sides`. Different changes that overlap or touch are a conflict, and with
/// [`OverlapStyle::Markers`] so are those whose order the texts do not decide.
pub(crate) fn merge_text(base: &[u8], sides: [&[u8]; 2], style: OverlapStyle) -> MergedText {
    let mut comparer = LineComparer::new(base);
    let [(left_lines, left_hunks), (right_lines, right_hunks)] =
        sides.map(|side| comparer.compare_text(side));
    let removes_lines = left_hunks
        .iter()
        .chain(&right_hunks)
        .any(|hunk| !hunk.old.is_empty());
    let base_lines = comparer.base;
    let side_lines = [left_lines, right_lines];
    let mut hunks = [left_hunks, right_hunks];
    if matches!(style, OverlapStyle::Markers) {
        for (hunks, lines) in hunks.iter_mut().zip(&side_lines) {
            join_hunks_across_runs(hunks, &base_lines, lines);
        }
    }
    let mut hunks = hunks.map(|hunks| hunks.into_iter().peekable());
    let mut merged = MergedText {
        content: Vec::with_capacity(sides[0].len().max(sides[1].len()) + base.len() / 8),
        has_conflicts: false,
        has_shared_change: false,
        changed_line_counts: [0; 2],
    };
    // A diff cannot align the lines that a placeholder hides, so beside one only a unique line separates two changes.
    let repeated_lines = if has_placeholder(base) {
        find_repeated_lines([base, sides[0], sides[1]])
    } else {
        HashSet::default()
    };
    let is_gap_ambiguous = |region: Range<usize>, next: &Range<usize>| {
        (region.end..next.start)
            .all(|index| repeated_lines.contains(base_lines.get_text(index..index + 1)))
            && has_placeholder(base_lines.get_text(region.start..next.end))
    };
    let mut base_position = 0;
    while let Some(start) = hunks
        .iter_mut()
        .filter_map(|hunks| Some(hunks.peek()?.old.start))
        .min()
    {
        // Grow a region of the base until no hunk touches its end. Each side's hunks in it become one.
        let mut end = start;
        let mut joined: [Option<Hunk>; 2] = [None, None];
        let mut last: Option<(usize, Hunk)> = None;
        let is_order_ambiguous = |last: &Option<(usize, Hunk)>, side: usize, hunk: &Hunk| {
            last.as_ref().is_some_and(|(last_side, last)| {
                let pair = [(last, &side_lines[*last_side]), (hunk, &side_lines[side])];
                matches!(style, OverlapStyle::Markers)
                    && *last_side != side
                    && (may_cross(&base_lines, pair) || has_repeated_context(&base_lines, pair))
            })
        };
        while let Some((side, hunk)) = (0..2).find_map(|side| {
            Some((
                side,
                hunks[side].next_if(|hunk| {
                    hunk.old.start <= end
                        || is_gap_ambiguous(start..end, &hunk.old)
                        || is_order_ambiguous(&last, side, hunk)
                })?,
            ))
        }) {
            if hunk.old.end >= end {
                end = hunk.old.end;
                last = Some((side, hunk.clone()));
            }
            merged.changed_line_counts[side] += hunk.old.len() + hunk.new.len();
            joined[side] = Some(match joined[side].take() {
                Some(first) => Hunk {
                    old: first.old.start..hunk.old.end,
                    new: first.new.start..hunk.new.end,
                },
                None => hunk,
            });
        }
        let [left, right] = [0, 1].map(|side| {
            let Hunk { old, new } = joined[side].as_ref()?;
            Some(
                side_lines[side]
                    .get_text(new.start - (old.start - start)..new.end + (end - old.end)),
            )
        });
        merged
            .content
            .extend_from_slice(base_lines.get_text(base_position..start));
        merged.has_shared_change |= left == right;
        match (left, right) {
            (Some(left), Some(right)) if left != right => {
                merged.append_overlap(base_lines.get_text(start..end), [left, right], style);
            }
            _ => merged
                .content
                .extend_from_slice(left.or(right).unwrap_or_default()),
        }
        base_position = end;
    }
    merged
        .content
        .extend_from_slice(base_lines.get_text(base_position..base_lines.count_lines()));
    match style {
        OverlapStyle::Markers => {}
        OverlapStyle::Placeholder => merged.has_conflicts |= has_placeholder(&merged.content),
        OverlapStyle::SortedUnion | OverlapStyle::OrderedUnion => {
            if removes_lines {
                merged.content = remove_duplicated_lines(&merged.content, base, sides);
            }
        }
    }
    merged
}

/// Joins the hunks of `side` between which lie only copies of a line that one of them also has there. A diff could
/// equally have kept other copies, so the other side's change among them has no certain position.
fn join_hunks_across_runs(hunks: &mut Vec<Hunk>, base: &Lines<'_>, side: &Lines<'_>) {
    let is_movable = |lines: &Lines<'_>, first: &Range<usize>, second: &Range<usize>| {
        let kept = lines.get_text(first.end..second.start);
        second.start - first.end > 1
            && (!first.is_empty() && kept == lines.get_text(first.end - 1..second.start - 1)
                || !second.is_empty() && kept == lines.get_text(first.end + 1..second.start + 1))
    };
    hunks.dedup_by(|second, first| {
        let is_joined =
            is_movable(base, &first.old, &second.old) || is_movable(side, &first.new, &second.new);
        if is_joined {
            first.old.end = second.old.end;
            first.new.end = second.new.end;
        }
        is_joined
    });
}

/// Returns whether one of two successive hunks of different sides could equally lie beyond the start of the other.
///
/// Among repeated lines, an insertion or a deletion gives the same text at several positions, and a diff picks one.
fn may_cross(base: &Lines<'_>, hunks: [(&Hunk, &Lines<'_>); 2]) -> bool {
    let [(first, _), (second, _)] = hunks;
    // Only two insertions have no order at one position.
    let distance = second.old.start - first.old.end
        + usize::from(!first.old.is_empty() || !second.old.is_empty());
    hunks.into_iter().enumerate().any(|(index, (hunk, side))| {
        let (lines, range) = match (hunk.old.is_empty(), hunk.new.is_empty()) {
            (true, _) => (side, &hunk.new),
            (_, true) => (base, &hunk.old),
            _ => return false,
        };
        let Some(start) = range.start.checked_sub(index * distance) else {
            return false;
        };
        let shifted_start = start + range.len();
        shifted_start + distance <= lines.count_lines()
            && lines.get_text(start..start + distance)
                == lines.get_text(shifted_start..shifted_start + distance)
    })
}

/// Returns whether one of two successive hunks of different sides also applies at a second position of the other side's
/// text: around its own hunk, that text repeats each line between the two, and the old lines with one of context.
fn has_repeated_context(base: &Lines<'_>, hunks: [(&Hunk, &Lines<'_>); 2]) -> bool {
    let [(first, first_side), (second, second_side)] = hunks;
    let gap = first.old.end..second.old.start;
    let is_repeated =
        |old: &Range<usize>, side: &Lines<'_>, new: &Range<usize>, [before, after]: [usize; 2]| {
            if old.start == 0 || old.end == base.count_lines() {
                return false;
            }
            let window = new.start.saturating_sub(before)..side.count_lines().min(new.end + after);
            let text = [b"\n", side.get_text(window)].concat();
            let context = old.start - 1..old.end + 1;
            let mut ranges = gap.clone().map(|index| index..index + 1).chain([context]);
            ranges.all(|range| {
                let lines = [b"\n", base.get_text(range)].concat();
                memchr::memmem::find(&text, &lines) != memchr::memmem::rfind(&text, &lines)
            })
        };
    let [before, after] = [first, second].map(|hunk| gap.len() + hunk.old.len() + 1);
    gap.len() <= MAX_AMBIGUOUS_GAP_LINE_COUNT
        && (is_repeated(
            &second.old,
            first_side,
            &first.new,
            [CONTEXT_SEARCH_LINE_COUNT, after],
        ) || is_repeated(
            &first.old,
            second_side,
            &second.new,
            [before, CONTEXT_SEARCH_LINE_COUNT],
        ))
}

/// Earlier unions may have ordered the same lines differently on each side, and a union of two such moves has a line
/// twice. Returns `content` without the second copy of each line of `base` that no input repeats.
fn remove_duplicated_lines(content: &[u8], base: &[u8], sides: [&[u8]; 2]) -> Vec<u8> {
    let repeated_lines = find_repeated_lines([base, sides[0], sides[1]]);
    let base_lines = HashSet::from_iter(split_lines(base));
    let mut seen_lines = HashSet::default();
    let mut lines = split_lines(content);
    lines.retain(|&line| {
        seen_lines.insert(line) || !base_lines.contains(line) || repeated_lines.contains(line)
    });
    lines.concat()
}

fn has_placeholder(text: &[u8]) -> bool {
    memchr::memmem::find_iter(text, PLACEHOLDER_PREFIX)
        .any(|offset| offset == 0 || text[offset - 1] == b'\n')
}

/// Returns the lines that one of `texts` has more than once.
fn find_repeated_lines(texts: [&[u8]; 3]) -> HashSet<&[u8]> {
    let mut repeated_lines = HashSet::default();
    for text in texts {
        let mut seen_lines = HashSet::default();
        repeated_lines.extend(
            split_lines(text)
                .into_iter()
                .filter(|&line| !seen_lines.insert(line)),
        );
    }
    repeated_lines
}

impl MergedText {
    fn append_lines(&mut self, lines: &[&[u8]]) {
        for line in lines {
            self.content.extend_from_slice(line);
        }
    }

    /// Terminates the last line, if it came from a file without a final line feed.
    fn terminate_line(&mut self, line_ending: &[u8]) {
        if self.content.last().is_some_and(|&byte| byte != b'\n') {
            self.content.extend_from_slice(line_ending);
        }
    }

    /// Appends a region that the sides changed differently. Their common first and last lines stay outside the
    /// conflict, as in git's `zdiff3` style.
    fn append_overlap(&mut self, base: &[u8], sides: [&[u8]; 2], style: OverlapStyle) {
        let [left, right] = sides.map(split_lines);
        let prefix_length = count_equal_lines(left.iter(), right.iter());
        let (prefix, left) = left.split_at(prefix_length);
        let right = &right[prefix_length..];
        let suffix_length = count_equal_lines(left.iter().rev(), right.iter().rev());
        let (left, suffix) = left.split_at(left.len() - suffix_length);
        let mut sides = [left, &right[..right.len() - suffix_length]];
        if matches!(style, OverlapStyle::Placeholder | OverlapStyle::SortedUnion) {
            sides.sort_unstable();
        }
        self.append_lines(prefix);
        let first_line = sides
            .into_iter()
            .flatten()
            .find(|line| line.ends_with(b"\n"));
        let uses_crlf = first_line
            .copied()
            .unwrap_or(&self.content)
            .ends_with(b"\r\n");
        let line_ending: &[u8] = if uses_crlf { b"\r\n" } else { b"\n" };
        match style {
            OverlapStyle::Markers => self.append_markers(base, sides, line_ending),
            OverlapStyle::Placeholder => self.append_placeholder(base, sides, line_ending),
            OverlapStyle::SortedUnion | OverlapStyle::OrderedUnion => {
                self.append_union(sides, line_ending)
            }
        }
        self.append_lines(suffix);
        self.has_conflicts |= matches!(style, OverlapStyle::Markers | OverlapStyle::Placeholder);
    }

    fn append_markers(&mut self, base: &[u8], [left, right]: [&[&[u8]]; 2], line_ending: &[u8]) {
        let base = split_lines(base);
        let sections = [left, &base, right, &[]];
        let inner_lengths: HashSet<usize> = sections
            .into_iter()
            .flatten()
            .map(|line| get_marker_length(line))
            .collect();
        let mut length = MIN_MARKER_LENGTH;
        while inner_lengths.contains(&length) {
            length += 2;
        }
        for ((character, label), lines) in MARKERS.into_iter().zip(sections) {
            self.terminate_line(line_ending);
            self.content.extend(std::iter::repeat_n(character, length));
            self.append_lines(&[label, line_ending]);
            self.append_lines(lines);
        }
    }

    /// The hash covers `base`, so that a conflict between two resolutions differs from the one that they resolved.
    fn append_placeholder(&mut self, base: &[u8], sides: [&[&[u8]]; 2], line_ending: &[u8]) {
        let mut identity = Vec::new();
        for text in [base, &sides[0].concat(), &sides[1].concat()] {
            write_bytes(&mut identity, text);
        }
        let hash = Id::compute(Kind::Blob, &identity).get_prefix();
        self.append_lines(&[
            format!("{PLACEHOLDER_PREFIX}{hash:016x})").as_bytes(),
            line_ending,
        ]);
    }

    fn append_union(&mut self, [first, second]: [&[&[u8]]; 2], line_ending: &[u8]) {
        self.append_lines(first);
        self.terminate_line(line_ending);
        self.append_lines(second);
    }
}

fn count_equal_lines<Line: PartialEq>(
    left: impl Iterator<Item = Line>,
    right: impl Iterator<Item = Line>,
) -> usize {
    left.zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}
