//! Reading and writing TOML configuration files.
//!
//! Files that passed through an editor, a shell redirection or a clipboard still load: byte order marks,
//! UTF-16, CRLF and indented PEM text are accepted. Errors never quote the file, which holds secrets.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use toml_edit::{DocumentMut, Item, Table};
use weir_format::limits::MAX_CONFIG_FILE_BYTES;
use weir_format::normalize_encoding;
use weir_sync::HubAddress;

use super::address::keep_known_addresses;
use crate::error::{IoContext, NodeError};
use crate::files::{rewrite_file, write_private_file};

/// Parses the file at `path` and passes the result to `validate`, whose error gets the path added.
pub(crate) fn load_toml<T: DeserializeOwned>(
    path: &Path,
    validate: impl FnOnce(&mut T) -> Result<(), NodeError>,
) -> Result<T, NodeError> {
    let build_error = |reason: String| NodeError::InvalidConfig {
        path: path.to_owned(),
        reason,
    };
    let text = read_text(path)?;
    let mut value =
        toml::from_str(&text).map_err(|error| match error.span().filter(|span| span.end > 0) {
            Some(span) => {
                let line_number = text
                    .bytes()
                    .take(span.start)
                    .filter(|&byte| byte == b'\n')
                    .count()
                    + 1;
                build_error(format!("line {line_number}: {}", error.message()))
            }
            None => build_error(error.message().to_owned()),
        })?;
    validate(&mut value).map_err(|error| build_error(error.to_string()))?;
    Ok(value)
}

/// Writes `value` with mode 0600 below the one-line `comment`.
pub(crate) fn save_toml<T: Serialize>(
    path: &Path,
    comment: &str,
    value: &T,
) -> Result<(), NodeError> {
    let text = toml::to_string(value).map_err(|error| NodeError::InvalidConfig {
        path: path.to_owned(),
        reason: error.to_string(),
    })?;
    write_private_file(path, format!("# {comment}\n{text}").as_bytes())
}

/// Makes `members` the `hubs` of the client or hub configuration at `path`. The rest of the file stays as it was
/// written, and so do the addresses of hubs that it already lists, which may lead through a gateway.
pub fn update_configured_hubs(path: &Path, members: &[HubAddress]) -> Result<(), NodeError> {
    #[derive(Deserialize)]
    struct Configured {
        hubs: Vec<HubAddress>,
    }
    let configured: Configured = load_toml(path, |_| Ok(()))?;
    let mut document = read_document(path)?;
    let build_table =
        |hub: HubAddress| Table::from_iter([("name", hub.name), ("address", hub.address)]);
    let hubs = keep_known_addresses(members.to_vec(), &configured.hubs);
    let preferred_hub = document.get("preferred_hub").and_then(Item::as_str);
    if preferred_hub.is_some_and(|name| hubs.iter().all(|hub| hub.name != name)) {
        document.remove("preferred_hub");
    }
    document["hubs"] = Item::ArrayOfTables(hubs.into_iter().map(build_table).collect());
    rewrite_file(path, document.to_string().as_bytes())
}

/// Removes `token` from the client configuration at `path`, if that has it. The rest of the file stays as it was written.
pub fn remove_configured_token(path: &Path, token: &str) -> Result<(), NodeError> {
    let mut document = read_document(path)?;
    if document.get("token").and_then(Item::as_str).map(str::trim) != Some(token) {
        return Ok(());
    }
    document.remove("token");
    rewrite_file(path, document.to_string().as_bytes())
}

fn read_document(path: &Path) -> Result<DocumentMut, NodeError> {
    read_text(path)?
        .parse()
        .map_err(|error: toml_edit::TomlError| NodeError::InvalidConfig {
            path: path.to_owned(),
            reason: error.message().to_owned(),
        })
}

/// Deserializes text without blank lines and without the whitespace around each line.
pub(crate) fn deserialize_pem<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<String, D::Error> {
    let text = String::deserialize(deserializer)?;
    Ok(text
        .lines()
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .flat_map(|line| [line, "\n"])
        .collect())
}

fn read_text(path: &Path) -> Result<String, NodeError> {
    let build_error = |reason: String| NodeError::InvalidConfig {
        path: path.to_owned(),
        reason,
    };
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| {
            file.take(MAX_CONFIG_FILE_BYTES as u64 + 1)
                .read_to_end(&mut bytes)
        })
        .with_operation(|| format!("read {}", path.display()))?;
    if bytes.len() > MAX_CONFIG_FILE_BYTES {
        return Err(build_error(format!(
            "it is larger than {MAX_CONFIG_FILE_BYTES} bytes"
        )));
    }
    String::from_utf8(normalize_encoding(&bytes).into_owned())
        .map_err(|_| build_error("it is not UTF-8 or UTF-16 text".into()))
}
