//! Text for messages. Other users' text must not be able to control the terminal that shows it.

use std::borrow::Cow;
use std::io::Write;

/// Returns whether `character` can move the cursor, start an escape sequence or reorder the text around it.
fn is_terminal_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Escapes control characters, including line breaks, so that a field cannot forge a line of output.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if !text.chars().any(is_terminal_control) {
        return Cow::Borrowed(text);
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_terminal_control(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    Cow::Owned(escaped)
}

/// Escapes the control characters of output for a terminal, except tabs and line endings. The form is `\uXXXX`,
/// so a JSON document keeps its meaning.
pub fn escape_stream(bytes: &[u8]) -> Vec<u8> {
    let mut escaped = Vec::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        let text = chunk.valid();
        for (index, character) in text.char_indices() {
            let is_layout = matches!(character, '\n' | '\t') || text[index..].starts_with("\r\n");
            let _ = if is_terminal_control(character) && !is_layout {
                write!(escaped, "\\u{:04x}", u32::from(character))
            } else {
                write!(escaped, "{character}")
            };
        }
        escaped.extend(chunk.invalid());
    }
    escaped
}

/// Formats `count` with `noun` in the singular or the regular plural.
pub fn format_count(count: impl TryInto<u64>, noun: &str) -> String {
    let count = count.try_into().unwrap_or(u64::MAX);
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_text_neutralizes_terminal_sequences_and_keeps_other_text() {
        assert_eq!(
            escape_text("é\u{1b}[2J\n\u{202e}x"),
            "é\\u{1b}[2J\\n\\u{202e}x"
        );
    }

    #[test]
    fn escape_stream_keeps_layout_and_the_meaning_of_json() {
        assert_eq!(
            escape_stream(b"\xff\ta\r\n\rb\x1b\n"),
            b"\xff\ta\r\n\\u000db\\u001b\n"
        );
        let text = "é\u{9b}\u{202e}\u{7f}\u{1b}";
        let escaped = escape_stream(&serde_json::to_vec(text).unwrap());
        assert_eq!(serde_json::from_slice::<String>(&escaped).unwrap(), text);
    }
}
