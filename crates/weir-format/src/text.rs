//! Text files as editors and shells save them.

use std::borrow::Cow;

/// Removes a UTF-8 byte order mark, and converts UTF-16 that has one to UTF-8. Any other input is returned as it is,
/// malformed UTF-16 included.
pub fn normalize_encoding(bytes: &[u8]) -> Cow<'_, [u8]> {
    let (body, decode_unit): (_, fn([u8; 2]) -> u16) = match bytes {
        [0xff, 0xfe, body @ ..] => (body, u16::from_le_bytes),
        [0xfe, 0xff, body @ ..] => (body, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, body @ ..] | body => return Cow::Borrowed(body),
    };
    let (units, remainder) = body.as_chunks::<2>();
    match char::decode_utf16(units.iter().copied().map(decode_unit)).collect::<Result<String, _>>()
    {
        Ok(text) if remainder.is_empty() => Cow::Owned(text.into_bytes()),
        _ => Cow::Borrowed(bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marked_encodings_become_utf8_and_other_bytes_stay() {
        for input in [
            &b"\xef\xbb\xbf\xc3\xa9\n"[..],
            b"\xff\xfe\xe9\0\n\0",
            b"\xfe\xff\0\xe9\0\n",
        ] {
            assert_eq!(normalize_encoding(input), "é\n".as_bytes());
        }
        for input in [&b""[..], b"\xe9", b"\xff\xfea", b"\xff\xfe\x00\xd8"] {
            assert_eq!(normalize_encoding(input), input);
        }
    }
}
