//! Unified diffs in git's dialect.

use std::io::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use weir_format::{FileState, Mode};

use crate::lines::LineComparer;
use crate::text::{is_binary, split_lines};
use crate::{Change, Result};

const CONTEXT_LINE_COUNT: usize = 3;
const BASE85_DIGITS: &[u8; 85] =
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~";

/// Writes `change` as a patch that `git apply` takes, binary files included. `read_content` returns the whole content
/// of either side, from the repository or from a working tree.
pub fn write_patch(
    change: &Change,
    read_content: &dyn Fn(FileState) -> Result<Bytes>,
    output: &mut dyn Write,
) -> Result<()> {
    let Change { path, old, new } = change;
    if let (Some(old_file), Some(new_file)) = (old, new)
        && (old_file.mode == Mode::Symlink) != (new_file.mode == Mode::Symlink)
    {
        // git has no patch for a change of type.
        write_patch(
            &Change {
                new: None,
                ..change.clone()
            },
            read_content,
            output,
        )?;
        return write_patch(
            &Change {
                old: None,
                ..change.clone()
            },
            read_content,
            output,
        );
    }
    let names = [b"a/", b"b/"].map(|prefix| quote_path(&[prefix.as_slice(), path].concat()));
    writeln!(output, "diff --git {} {}", names[0], names[1])?;
    match [old, new].map(|file| file.map(|file| get_git_mode(file.mode))) {
        [None, Some(mode)] => writeln!(output, "new file mode {mode}")?,
        [Some(mode), None] => writeln!(output, "deleted file mode {mode}")?,
        [Some(old), Some(new)] if old != new => writeln!(output, "old mode {old}\nnew mode {new}")?,
        _ => {}
    }
    if old.map(|file| file.content) == new.map(|file| file.content) {
        return Ok(());
    }
    let old = old.map(read_content).transpose()?;
    let new = new.map(read_content).transpose()?;
    let contents = [old.as_deref(), new.as_deref()];
    if contents.into_iter().flatten().any(is_binary) {
        write_binary_patch(contents, output)?;
    } else if contents
        .into_iter()
        .flatten()
        .any(|content| !content.is_empty())
    {
        for ((marker, name), content) in ["---", "+++"].into_iter().zip(&names).zip(contents) {
            let name = if content.is_some() { name } else { "/dev/null" };
            writeln!(
                output,
                "{marker} {name}{}",
                if name.contains(' ') { "\t" } else { "" }
            )?;
        }
        write_hunks(contents.map(Option::unwrap_or_default), output)?;
    }
    Ok(())
}

/// Returns how many lines a patch from `old` to `new` adds and removes, or `None` if either is binary.
pub fn count_changed_lines(old: &[u8], new: &[u8]) -> Option<[usize; 2]> {
    if is_binary(old) || is_binary(new) {
        return None;
    }
    let hunks = LineComparer::new(old).compare_text(new).1;
    Some([
        hunks.iter().map(|hunk| hunk.new.len()).sum(),
        hunks.iter().map(|hunk| hunk.old.len()).sum(),
    ])
}

/// Returns `path` as git prints it: in double quotes with C escapes if it has unusual bytes.
pub fn quote_path(path: &[u8]) -> String {
    let mut text = String::new();
    for &byte in path {
        match byte {
            b'"' | b'\\' => text.extend(['\\', char::from(byte)]),
            b' '..=b'~' => text.push(char::from(byte)),
            _ => text += &format!("\\{byte:03o}"),
        }
    }
    if text.len() == path.len() {
        text
    } else {
        format!("\"{text}\"")
    }
}

/// Returns the octal digits by which git names `mode`.
pub fn get_git_mode(mode: Mode) -> &'static str {
    match mode {
        Mode::File => "100644",
        Mode::Executable => "100755",
        Mode::Symlink => "120000",
    }
}

fn write_hunks(contents: [&[u8]; 2], output: &mut dyn Write) -> io::Result<()> {
    let [old, new] = contents.map(split_lines);
    let hunks = LineComparer::new(contents[0]).compare_text(contents[1]).1;
    for group in
        hunks.chunk_by(|first, second| second.old.start - first.old.end <= 2 * CONTEXT_LINE_COUNT)
    {
        let first = &group[0];
        let last = &group[group.len() - 1];
        let leading_count = first.old.start.min(CONTEXT_LINE_COUNT);
        let trailing_count = (old.len() - last.old.end).min(CONTEXT_LINE_COUNT);
        let old_range = first.old.start - leading_count..last.old.end + trailing_count;
        let new_range = first.new.start - leading_count..last.new.end + trailing_count;
        writeln!(
            output,
            "@@ -{} +{} @@",
            format_range(&old_range),
            format_range(&new_range)
        )?;
        let mut position = old_range.start;
        for hunk in group {
            write_lines(b' ', &old[position..hunk.old.start], output)?;
            write_lines(b'-', &old[hunk.old.clone()], output)?;
            write_lines(b'+', &new[hunk.new.clone()], output)?;
            position = hunk.old.end;
        }
        write_lines(b' ', &old[position..old_range.end], output)?;
    }
    Ok(())
}

fn format_range(range: &Range<usize>) -> String {
    match range.len() {
        0 => format!("{},0", range.start),
        1 => range.end.to_string(),
        length => format!("{},{length}", range.start + 1),
    }
}

fn write_lines(marker: u8, lines: &[&[u8]], output: &mut dyn Write) -> io::Result<()> {
    for line in lines {
        output.write_all(&[marker])?;
        output.write_all(line)?;
        if !line.ends_with(b"\n") {
            output.write_all(b"\n\\ No newline at end of file\n")?;
        }
    }
    Ok(())
}

/// Writes the new content and, for `git apply --reverse`, the old. git requires the full blob ids with them.
fn write_binary_patch(contents: [Option<&[u8]>; 2], output: &mut dyn Write) -> io::Result<()> {
    let [old_id, new_id] =
        contents.map(|content| content.map_or("0".repeat(40), compute_git_blob_id));
    writeln!(output, "index {old_id}..{new_id}\nGIT binary patch")?;
    for content in contents.into_iter().rev().map(Option::unwrap_or_default) {
        writeln!(output, "literal {}", content.len())?;
        for bytes in miniz_oxide::deflate::compress_to_vec_zlib(content, 1).chunks(52) {
            let length = bytes.len() as u8;
            let mut line = vec![if length <= 26 {
                b'A' + length - 1
            } else {
                b'a' + length - 27
            }];
            for group in bytes.chunks(4) {
                let value = u32::from_be_bytes(std::array::from_fn(|index| {
                    *group.get(index).unwrap_or(&0)
                }));
                line.extend(
                    (0..5)
                        .rev()
                        .map(|power| BASE85_DIGITS[(value / 85_u32.pow(power) % 85) as usize]),
                );
            }
            line.push(b'\n');
            output.write_all(&line)?;
        }
        writeln!(output)?;
    }
    Ok(())
}

fn compute_git_blob_id(content: &[u8]) -> String {
    let mut hasher = sha1_smol::Sha1::from(format!("blob {}\0", content.len()));
    hasher.update(content);
    hasher.digest().to_string()
}
