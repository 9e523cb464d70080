//! The mapping between a git commit's metadata and a manifest's header.

use std::collections::BTreeMap;
use std::fmt::Display;

use bstr::ByteSlice;
use weir_format::limits::{
    MAX_AUTHOR_BYTES, MAX_MESSAGE_BYTES, MAX_TIME_MICROSECONDS, MIN_TIME_MICROSECONDS,
};
use weir_format::{Id, ManifestHeader};
use weir_history::{History, encode_submodules};
pub(crate) use weir_history::{REF_EXTENSION, RESTORED_EXTENSION};
pub(crate) use weir_history::{Submodules, is_git_id};

use crate::Result;

/// The commit's header lines after `tree` and `parent`, verbatim.
const HEADERS_EXTENSION: &str = weir_format::GIT_HEADERS_EXTENSION;
/// The commit's message, if it is not the manifest's.
const MESSAGE_EXTENSION: &str = "git-message";
/// The commit's id in hexadecimal, if it was read from a repository.
pub(crate) const ID_EXTENSION: &str = ManifestHeader::GIT_ID_EXTENSION;
/// The commit header that names the manifest of an abridged commit in a tree's `.git`. `git commit --amend` keeps it.
pub const MANIFEST_HEADER: &str = "weir-manifest";
/// The commit header that gives the roots and the abridged commits of a tree's `.git` ids that no other repository has.
pub const DIRECTORY_HEADER: &str = "weir-directory";

/// A git commit without its tree and parents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CommitText {
    /// Header lines from `author` on, each ending in a line feed. A continuation line starts with a space.
    pub headers: Vec<u8>,
    pub message: Vec<u8>,
}

impl CommitText {
    /// Splits a commit object.
    pub(crate) fn parse_object(object: &[u8]) -> Self {
        let (headers, message) = object.find(b"\n\n").map_or((object, &[][..]), |end| {
            (&object[..=end], &object[end + 2..])
        });
        let is_structural =
            |line: &&[u8]| line.starts_with(b"tree ") || line.starts_with(b"parent ");
        let headers = headers
            .lines_with_terminator()
            .skip_while(is_structural)
            .flatten()
            .copied()
            .collect();
        Self {
            headers,
            message: message.to_vec(),
        }
    }

    /// Returns what the manifest was imported from, or else what it is exported as.
    pub(crate) fn from_header(header: &ManifestHeader) -> Self {
        let mut message = header
            .extensions
            .get(MESSAGE_EXTENSION)
            .cloned()
            .unwrap_or(header.message.clone().into());
        if let Some(headers) = header.extensions.get(HEADERS_EXTENSION) {
            return Self {
                headers: headers.clone(),
                message,
            };
        }
        // git refuses a NUL byte in a message.
        message.retain(|&byte| byte != 0);
        if message.last().is_some_and(|&byte| byte != b'\n') {
            message.push(b'\n');
        }
        let identity = format_identity(&header.author, header.time_microseconds);
        Self {
            headers: format!("author {identity}\ncommitter {identity}\n").into(),
            message,
        }
    }

    /// Returns a manifest header that holds this commit, without parents or a branch.
    pub(crate) fn to_header(&self, submodules: &Submodules) -> ManifestHeader {
        let author = self.find_header("author").unwrap_or_default();
        let author = &author[..author.rfind_byte(b'>').map_or(author.len(), |end| end + 1)];
        let message = decode_text(&self.message, MAX_MESSAGE_BYTES);
        let mut extensions = BTreeMap::from([(HEADERS_EXTENSION.to_owned(), self.headers.clone())]);
        if message.as_bytes() != self.message {
            extensions.insert(MESSAGE_EXTENSION.to_owned(), self.message.clone());
        }
        if !submodules.is_empty() {
            extensions.extend([encode_submodules(submodules)]);
        }
        let author = decode_text(author.trim(), MAX_AUTHOR_BYTES);
        let time_microseconds = self.get_time_microseconds();
        ManifestHeader {
            author,
            time_microseconds,
            message,
            extensions,
            ..ManifestHeader::default()
        }
    }

    /// Returns the committer's time, within a manifest's range.
    pub(crate) fn get_time_microseconds(&self) -> i64 {
        let seconds = self
            .find_header("committer")
            .and_then(parse_identity_time)
            .unwrap_or(0);
        i64::try_from(seconds)
            .unwrap_or(i64::MAX)
            .saturating_mul(1_000_000)
            .clamp(MIN_TIME_MICROSECONDS, MAX_TIME_MICROSECONDS)
    }

    /// Returns the first line of the value of the header `name`.
    pub(crate) fn find_header(&self, name: &str) -> Option<&[u8]> {
        self.headers
            .split_str("\n")
            .find_map(|line| line.strip_prefix(name.as_bytes())?.strip_prefix(b" "))
    }

    /// Returns the manifest that the header [`MANIFEST_HEADER`] names.
    pub(crate) fn find_abridged_manifest(&self) -> Option<Id> {
        let value = self.find_header(MANIFEST_HEADER)?;
        value.to_str().ok()?.parse().ok()
    }

    /// Returns the text without its last header, if that is named `name`.
    pub(crate) fn strip_last_header(&self, name: &str) -> Option<Self> {
        let last_line = self.headers.lines_with_terminator().next_back()?;
        last_line
            .strip_prefix(name.as_bytes())?
            .strip_prefix(b" ")?;
        Some(Self {
            headers: self.headers[..self.headers.len() - last_line.len()].to_vec(),
            message: self.message.clone(),
        })
    }

    /// Appends a header whose value may have several lines.
    pub(crate) fn append_header(&mut self, name: &str, value: &[u8]) {
        self.headers
            .extend([name.as_bytes(), b" ", &value.replace("\n", "\n "), b"\n"].concat());
    }
}

/// Returns the commit object of the manifest with `header`, given the hexadecimal ids of its tree and parents in git.
pub fn encode_commit(
    header: &ManifestHeader,
    tree_id: &str,
    parent_ids: impl IntoIterator<Item = impl Display>,
) -> Vec<u8> {
    let mut structure = format!("tree {tree_id}\n");
    for parent_id in parent_ids {
        structure += &format!("parent {parent_id}\n");
    }
    let CommitText { headers, message } = CommitText::from_header(header);
    [structure.as_bytes(), &headers, b"\n", &message].concat()
}

/// Returns the tree of a commit object.
pub(crate) fn get_tree_id(object: &[u8]) -> String {
    object
        .lines()
        .next()
        .and_then(|line| line.strip_prefix(b"tree "))
        .unwrap_or_default()
        .to_str_lossy()
        .into()
}

/// Returns the distinct parents of a commit object.
pub(crate) fn list_parent_ids(object: &[u8]) -> Vec<String> {
    let mut parent_ids = Vec::new();
    for id in object
        .lines()
        .skip(1)
        .map_while(|line| line.strip_prefix(b"parent "))
    {
        let id = id.to_str_lossy().into_owned();
        if !parent_ids.contains(&id) {
            parent_ids.push(id);
        }
    }
    parent_ids
}

/// Returns the seconds of `NAME <EMAIL> SECONDS ZONE`, if `identity` has exactly the form that fast-import takes.
pub(crate) fn parse_identity_time(identity: &[u8]) -> Option<u64> {
    let (name, rest) = identity.split_once_str(" <")?;
    let (email, date) = rest.split_once_str("> ")?;
    let (seconds, zone) = date.split_once_str(" ")?;
    let is_number = |digits: &[u8]| !digits.is_empty() && digits.iter().all(u8::is_ascii_digit);
    let is_zone =
        matches!(zone, [b'+' | b'-', digits @ ..] if is_number(digits) && digits.len() < 19);
    let is_valid = [name, email]
        .iter()
        .all(|text| text.find_byteset(b"<>\0").is_none())
        && is_number(seconds)
        && is_zone;
    if !is_valid {
        return None;
    }
    seconds.to_str().ok()?.parse().ok()
}

/// Returns a git identity for a weir author, which is `NAME <EMAIL>` or any other text.
pub(crate) fn format_identity(author: &str, time_microseconds: i64) -> String {
    let (name, email) = author
        .strip_suffix('>')
        .and_then(|text| text.rsplit_once('<'))
        .unwrap_or((author, ""));
    let [name, email] = [name, email].map(|text| {
        text.replace(
            |character: char| character.is_control() || "<>".contains(character),
            "",
        )
    });
    format!(
        "{} <{email}> {} +0000",
        name.trim(),
        time_microseconds.max(0) / 1_000_000
    )
}

pub(crate) fn is_imported(header: &ManifestHeader) -> bool {
    header.extensions.contains_key(HEADERS_EXTENSION)
}

/// Returns whether an import or a git push wrote the manifest with `header`.
pub(crate) fn is_from_git(header: &ManifestHeader) -> bool {
    is_imported(header) || header.extensions.contains_key(REF_EXTENSION)
}

/// As [`History::skip_ref_manifests`], with this crate's error.
pub fn skip_ref_manifests(history: &History, id: Id) -> Result<Id> {
    Ok(history.skip_ref_manifests(id)?)
}

/// As [`History::list_git_parents`], with this crate's error.
pub fn list_git_parents(history: &History, header: &ManifestHeader) -> Result<Vec<Id>> {
    Ok(history.list_git_parents(header)?)
}

/// Decodes UTF-8, or else Latin-1, and cuts the text to `max_bytes`. The exact bytes are kept elsewhere.
fn decode_text(bytes: &[u8], max_bytes: usize) -> String {
    let mut text = bytes.to_str().map_or_else(
        |_| bytes.iter().copied().map(char::from).collect(),
        str::to_owned,
    );
    text.truncate(text.floor_char_boundary(max_bytes));
    text
}
