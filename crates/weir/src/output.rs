//! Conventions for errors and for text shown on a terminal.

use std::borrow::Cow;

use serde_json::json;
use weir_api::{ApiError, ApiResult, ErrorCode};

use crate::context::Console;

/// Prints `result`'s error, if it has one, and returns the exit status.
pub fn report_outcome(result: ApiResult<()>, json: bool, console: &dyn Console) -> u8 {
    let Err(error) = result else { return 0 };
    // If the stream is closed, the exit status is all that can be reported.
    let _ = if json {
        console.write_stdout(format!("{}\n", build_error_document(&error)).as_bytes())
    } else {
        console.write_stderr(format_error(&error).as_bytes())
    };
    error.code.get_exit_status()
}

/// A conflicted merge is both a result and a failure, so its `id` and `conflicts` also appear at the top
/// level, where a clean merge has them.
fn build_error_document(error: &ApiError) -> serde_json::Value {
    match error.details.get("conflicts") {
        Some(conflicts) if error.code == ErrorCode::MergeConflict => {
            json!({ "id": null, "conflicts": conflicts, "error": error })
        }
        _ => json!({ "error": error }),
    }
}

fn format_error(error: &ApiError) -> String {
    let message_lines: Vec<_> = error.message.lines().map(escape_text).collect();
    let mut text = format!("error: {}\n", message_lines.join("\n"));
    if let Some(hint) = &error.hint {
        text += &format!("hint: {}\n", escape_text(hint));
    }
    text
}

/// Escapes control characters, so that another user's text cannot drive the terminal or forge a line.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if !text.chars().any(char::is_control) {
        return Cow::Borrowed(text);
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    Cow::Owned(escaped)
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
        assert_eq!(escape_text("é\u{1b}[2J\nx"), "é\\u{1b}[2J\\nx");
    }
}
