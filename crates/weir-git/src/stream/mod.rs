//! The syntax of git's fast-import stream.

mod reader;

use bstr::ByteSlice;
use weir_format::Mode;

pub use self::reader::StreamReader;

/// What an `M` command puts at a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EntryMode {
    File(Mode),
    Submodule,
}

pub fn parse_mode(text: &[u8]) -> Result<EntryMode, String> {
    Ok(match text {
        b"100644" | b"644" => EntryMode::File(Mode::File),
        b"100755" | b"755" => EntryMode::File(Mode::Executable),
        b"120000" => EntryMode::File(Mode::Symlink),
        b"160000" => EntryMode::Submodule,
        _ => {
            return Err(format!(
                "the file mode {:?} is not supported",
                text.as_bstr()
            ));
        }
    })
}

/// Parses `:NUMBER`.
pub fn parse_mark(text: &[u8]) -> Option<u64> {
    text.strip_prefix(b":")?.to_str().ok()?.parse().ok()
}

/// Parses a path that may be in C-style quotes, and that is the whole of `text`.
pub fn parse_path(text: &[u8]) -> Result<Vec<u8>, String> {
    match text
        .strip_prefix(b"\"")
        .map_or(Ok((text.to_vec(), &[][..])), unquote_path)?
    {
        (path, []) => Ok(path),
        _ => Err(format!(
            "text follows the quoted path in {:?}",
            text.as_bstr()
        )),
    }
}

/// Parses the two paths of a copy or a rename. The first is quoted if it has a space.
pub fn parse_path_pair(text: &[u8]) -> Result<(Vec<u8>, Vec<u8>), String> {
    let (source, rest) = match text.strip_prefix(b"\"") {
        Some(quoted) => unquote_path(quoted)?,
        None => {
            let (source, rest) = text.split_at(text.find_byte(b' ').unwrap_or(text.len()));
            (source.to_vec(), rest)
        }
    };
    let target = rest
        .strip_prefix(b" ")
        .ok_or_else(|| format!("expected two paths in {:?}", text.as_bstr()))?;
    Ok((source, parse_path(target)?))
}

/// Decodes `text` up to its closing quote, and returns what follows that.
fn unquote_path(mut text: &[u8]) -> Result<(Vec<u8>, &[u8]), String> {
    let mut path = Vec::new();
    loop {
        let (byte, rest) = match text {
            [b'"', rest @ ..] => return Ok((path, rest)),
            [
                b'\\',
                high @ b'0'..=b'3',
                middle @ b'0'..=b'7',
                low @ b'0'..=b'7',
                rest @ ..,
            ] => ((high & 3) << 6 | (middle & 7) << 3 | low & 7, rest),
            [b'\\', escape, rest @ ..] => match b"abtnvfr\"\\".find_byte(*escape) {
                Some(index) => (b"\x07\x08\t\n\x0b\x0c\r\"\\"[index], rest),
                None => {
                    return Err(format!(
                        "a quoted path has the unknown escape \\{}",
                        escape.escape_ascii()
                    ));
                }
            },
            [byte, rest @ ..] => (*byte, rest),
            [] => return Err("a quoted path has no closing quote".to_owned()),
        };
        path.push(byte);
        text = rest;
    }
}
