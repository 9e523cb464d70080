//! Conventions for errors and for the fields of results.

use std::ffi::OsString;
use std::path::Path;

use serde::Serialize;
use serde_json::{Map, Value, json};
use weir_lib::text::escape_text;
pub use weir_lib::text::format_count;
use weir_lib::{ApiError, ErrorCode};
pub use weir_lib::{PathContext, to_microseconds};

use crate::console::{write_stderr, write_stdout};

/// How an error is printed.
#[derive(Clone, Copy, PartialEq)]
pub enum ErrorFormat {
    /// `error:` and `hint:` lines on stderr.
    Text,
    /// A document on stdout.
    Json,
    /// The end of a document whose array has been printed in part.
    JsonAfterArray,
}

impl ErrorFormat {
    /// Selects the format for a command line that cannot be parsed.
    pub fn from_command_line(command_line: &[OsString]) -> Self {
        let mut options = command_line.iter().take_while(|argument| *argument != "--");
        if options.any(|argument| argument == "--json") {
            Self::Json
        } else {
            Self::Text
        }
    }
}

/// Prints `error` and returns its exit status.
pub fn report_error(error: &ApiError, format: ErrorFormat) -> u8 {
    let document = format!("{}\n", build_error_document(error));
    // If the stream is closed, the exit status is all that can be reported.
    let _ = match format {
        ErrorFormat::Text => {
            write_stderr(&format_error(error));
            Ok(())
        }
        ErrorFormat::Json => write_stdout(document.as_bytes()),
        ErrorFormat::JsonAfterArray => write_stdout(format!("],{}", &document[1..]).as_bytes()),
    };
    error.code.get_exit_status()
}

/// A conflicted merge is both a result and a failure, so its `id` and `conflicts` also appear at the top
/// level, where a clean merge has them.
fn build_error_document(error: &ApiError) -> Value {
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

/// Returns the fields of `record`, which must serialize as a JSON object.
pub fn to_json_object(record: &impl Serialize) -> Map<String, Value> {
    serde_json::from_value(json!(record)).expect("the record is a JSON object")
}

/// Returns the name that the unit variant `value` has in JSON.
pub fn format_variant(value: impl Serialize) -> String {
    json!(value).as_str().unwrap_or_default().to_owned()
}

/// Returns the JSON form of a path on this machine, which loses no byte. serde fails on one that is not UTF-8.
pub fn escape_local_path(path: &Path) -> String {
    weir_format::escape_path(path.as_os_str().as_encoded_bytes()).into_owned()
}

/// Formats one line for each of the busiest `tokens`, below a heading. The result is empty if there is none.
pub fn format_busiest_tokens(tokens: &[weir_sync::TokenActivity]) -> String {
    let mut text = String::new();
    if !tokens.is_empty() {
        text += "Busiest tokens, by the minute:\n";
    }
    for token in tokens {
        text += &format!(
            "  {:7.0} pushes  {:9.1} MB  {:6.0} landings  {}\n",
            token.pushes_per_second * 60.0,
            token.bytes_per_second * 60.0 / 1e6,
            token.landings_per_second * 60.0,
            weir_lib::text::escape_text(&token.name)
        );
    }
    text
}
