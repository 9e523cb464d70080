//! The syntax of git's fast-import stream.

mod reader;

use bstr::ByteSlice;
use weir_format::Mode;

pub(crate) use self::reader::StreamReader;

/// What an `M` command puts at a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryMode {
    File(Mode),
    Submodule,
}

pub(crate) fn parse_mode(text: &[u8]) -> Result<EntryMode, String> {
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
pub(crate) fn parse_mark(text: &[u8]) -> Option<u64> {
    text.strip_prefix(b":")?.to_str().ok()?.parse().ok()
}

/// Parses a path that may be in C-style quotes, and that is the whole of `text`.
pub(crate) fn parse_path(text: &[u8]) -> Result<Vec<u8>, String> {
    match unquote_path(text)? {
        (path, []) => Ok(path),
        _ => Err(format!(
            "text follows the quoted path in {:?}",
            text.as_bstr()
        )),
    }
}

/// Parses the two paths of a copy or a rename. The first is quoted if it has a space.
pub(crate) fn parse_path_pair(text: &[u8]) -> Result<(Vec<u8>, Vec<u8>), String> {
    let (source, rest) = if text.starts_with(b"\"") {
        unquote_path(text)?
    } else {
        let (source, rest) = text.split_at(text.find_byte(b' ').unwrap_or(text.len()));
        (source.to_vec(), rest)
    };
    let target = rest
        .strip_prefix(b" ")
        .ok_or_else(|| format!("expected two paths in {:?}", text.as_bstr()))?;
    Ok((source, parse_path(target)?))
}

/// Decodes the path at the start of `text`, and returns what follows it. An unquoted path is the whole of `text`.
fn unquote_path(text: &[u8]) -> Result<(Vec<u8>, &[u8]), String> {
    match gix_quote::ansi_c::undo(text.as_bstr()) {
        Ok((path, length)) => Ok((path.into_owned().into(), &text[length..])),
        Err(_) => Err(format!(
            "the path {:?} has an unknown escape or no closing quote",
            text.as_bstr()
        )),
    }
}
