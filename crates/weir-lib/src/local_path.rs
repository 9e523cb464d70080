//! A path in a request or a result.

use std::ffi::OsStr;
use std::ops::Deref;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_format::{escape_path, unescape_path};

use crate::{ApiError, ApiResult, ErrorCode};

/// A path on the caller's machine. In JSON it has the form of [`escape_path`], which loses no byte.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalPath(pub PathBuf);

impl<P: Into<PathBuf>> From<P> for LocalPath {
    fn from(path: P) -> Self {
        LocalPath(path.into())
    }
}

impl Deref for LocalPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

impl Serialize for LocalPath {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&escape_path(self.as_os_str().as_bytes()))
    }
}

impl<'de> Deserialize<'de> for LocalPath {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        Ok(OsStr::from_bytes(&unescape_path(&text)).into())
    }
}

/// Fails, with `hint`, if `argument` is a URL or git's short form of one. A command would otherwise use or create a
/// directory such as `s3:`.
pub fn refuse_url(argument: &Path, hint: &str) -> ApiResult<()> {
    let text = argument.to_string_lossy();
    if text.contains("://") || (text.starts_with("git@") && text.contains(':')) {
        let message = format!("{text} is a URL, not a local path");
        return Err(ApiError::new(ErrorCode::InvalidInput, message).with_hint(hint));
    }
    Ok(())
}
