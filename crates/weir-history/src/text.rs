//! Line-based operations on file content: three-way merge and conflict markers.

use crate::lines::{Hunk, LineComparer};

/// A NUL byte this close to the start makes a file binary, as in git.
const BINARY_PROBE_BYTES: usize = 8000;

/// Stands for lines of a virtual base that were not computed.
const UNKNOWN_LINE: &[u8] = b"??????? unknown lines of a virtual merge base\n";

pub(crate) fn is_binary(content: &[u8]) -> bool {
    content[..content.len().min(BINARY_PROBE_BYTES)].contains(&0)
}

/// Splits `content` into lines, each with its line feed. Only the last may lack one.
pub(crate) fn split_lines(content: &[u8]) -> Vec<&[u8]> {
    imara_diff::sources::byte_lines(content).collect()
}

/// The result of [`merge_text`].
pub(crate) struct MergedText {
    pub content: Vec<u8>,
    pub has_conflicts: bool,
    /// The lines that each side removed or added.
    pub changed_line_counts: [usize; 2],
}

/// Merges the changes from `base` to each of `sides`. Different changes that overlap or touch are a conflict.
pub(crate) fn merge_text(base: &[u8], sides: [&[u8]; 2]) -> MergedText {
    let mut comparer = LineComparer::new(base);
    let [(left_lines, left_hunks), (right_lines, right_hunks)] =
        sides.map(|side| comparer.compare_text(side));
    let (base_lines, side_lines) = (comparer.base, [left_lines, right_lines]);
    let mut hunks = [left_hunks, right_hunks].map(|hunks| hunks.into_iter().peekable());
    let mut merged = MergedText {
        content: Vec::with_capacity(sides[0].len().max(sides[1].len()) + base.len() / 8),
        has_conflicts: false,
        changed_line_counts: [0; 2],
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
        while let Some((side, hunk)) =
            (0..2).find_map(|side| Some((side, hunks[side].next_if(|hunk| hunk.old.start <= end)?)))
        {
            end = end.max(hunk.old.end);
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
        match (left, right) {
            (Some(left), Some(right)) if left != right => merged.append_conflict(
                &[base_lines.get_text(start..end)],
                &split_lines(left),
                &split_lines(right),
            ),
            _ => merged
                .content
                .extend_from_slice(left.or(right).unwrap_or_default()),
        }
        base_position = end;
    }
    merged
        .content
        .extend_from_slice(base_lines.get_text(base_position..base_lines.count_lines()));
    merged
}

/// Merges without a base: wherever `sides` differ, the result has one line that no real file has.
///
/// Used as a base, it merges cleanly only what every possible true base would, and conflicts show that line.
pub(crate) fn mask_differences(sides: [&[u8]; 2]) -> MergedText {
    let mut comparer = LineComparer::new(sides[0]);
    let (hunks, left) = (comparer.compare_text(sides[1]).1, comparer.base);
    let mut merged = MergedText {
        content: Vec::new(),
        has_conflicts: true,
        changed_line_counts: [0; 2],
    };
    let mut position = 0;
    for hunk in hunks {
        merged.append_lines(&[left.get_text(position..hunk.old.start), UNKNOWN_LINE]);
        position = hunk.old.end;
    }
    merged.append_lines(&[left.get_text(position..left.count_lines())]);
    merged
}

impl MergedText {
    fn append_lines(&mut self, lines: &[&[u8]]) {
        lines
            .iter()
            .for_each(|line| self.content.extend_from_slice(line));
    }

    /// Appends a conflict in git's `zdiff3` style: with the base, and with the sides' common ends outside it.
    fn append_conflict(&mut self, base: &[&[u8]], left: &[&[u8]], right: &[&[u8]]) {
        let prefix_length = left
            .iter()
            .zip(right)
            .take_while(|(left, right)| left == right)
            .count();
        let (prefix, left, right) = (
            &left[..prefix_length],
            &left[prefix_length..],
            &right[prefix_length..],
        );
        let suffix_length = left
            .iter()
            .rev()
            .zip(right.iter().rev())
            .take_while(|(left, right)| left == right)
            .count();
        let (left, suffix) = left.split_at(left.len() - suffix_length);
        let right = &right[..right.len() - suffix_length];
        let uses_crlf = left
            .iter()
            .chain(right)
            .next()
            .is_some_and(|line| line.ends_with(b"\r\n"));
        let line_ending: &[u8] = if uses_crlf { b"\r\n" } else { b"\n" };
        self.append_lines(prefix);
        let sections = [
            ("<<<<<<< ours", left),
            ("||||||| base", base),
            ("=======", right),
            (">>>>>>> theirs", suffix),
        ];
        for (marker, lines) in sections {
            if self.content.last().is_some_and(|&byte| byte != b'\n') {
                self.content.extend_from_slice(line_ending);
            }
            self.append_lines(&[marker.as_bytes(), line_ending]);
            self.append_lines(lines);
        }
        self.has_conflicts = true;
    }
}
