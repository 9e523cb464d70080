//! The part of a manifest before its entries.

use std::collections::{BTreeMap, BTreeSet};

use crate::codec::{Reader, write_bytes, write_signed, write_varint};
use crate::limits::{
    MAX_AUTHOR_BYTES, MAX_BRANCH_BYTES, MAX_EXTENSION_COUNT, MAX_EXTENSION_NAME_BYTES,
    MAX_EXTENSION_VALUE_BYTES, MAX_MESSAGE_BYTES, MAX_PARENT_COUNT, MAX_TIME_MICROSECONDS,
    MIN_TIME_MICROSECONDS,
};
use crate::{FormatError, Id, Kind, validate_branch};

const PREAMBLE: [u8; 3] = *b"WM\x01";

/// Everything in a manifest except its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ManifestHeader {
    /// Distinct ids, in the author's order.
    pub parents: Vec<Id>,
    /// The manifest whose tree the entries change. Without one, the entries are the whole tree.
    pub baseline: Option<Id>,
    /// Whether this manifest is a closed head: it retires its parents and is not meant to be merged.
    pub closed: bool,
    /// The branch of which this manifest is a head, until it has a child there.
    pub branch: String,
    /// Free text, which nothing verifies.
    pub author: String,
    /// Microseconds since the Unix epoch, by the author's clock.
    pub time_microseconds: i64,
    /// The commit message.
    pub message: String,
    /// Opaque named values, such as the headers of an imported git commit.
    pub extensions: BTreeMap<String, Vec<u8>>,
}

impl ManifestHeader {
    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&PREAMBLE);
        output.push(u8::from(self.closed));
        write_varint(output, self.parents.len() as u64);
        output.extend(self.parents.iter().flat_map(|parent| parent.0));
        match self.baseline {
            None => output.push(0),
            Some(baseline) => match self.parents.iter().position(|&parent| parent == baseline) {
                Some(parent_index) => write_varint(output, parent_index as u64 + 2),
                None => {
                    output.push(1);
                    output.extend_from_slice(&baseline.0);
                }
            },
        }
        write_bytes(output, self.branch.as_bytes());
        write_bytes(output, self.author.as_bytes());
        write_signed(output, self.time_microseconds);
        write_bytes(output, self.message.as_bytes());
        write_varint(output, self.extensions.len() as u64);
        for (name, value) in &self.extensions {
            write_bytes(output, name.as_bytes());
            write_bytes(output, value);
        }
    }

    /// Reads the header at the start of an encoded manifest, without checking the entries or the hash.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        reader.read_preamble(Kind::Manifest, PREAMBLE)?;
        let closed = match reader.read_byte("manifest flags")? {
            flags @ 0..=1 => flags == 1,
            flags => {
                return Err(FormatError::malformed(
                    "manifest flags",
                    format!("unknown value {flags}"),
                ));
            }
        };
        let parents = read_parents(reader)?;
        let baseline = read_baseline(reader, &parents)?;
        let branch = reader
            .read_text("branch name length", MAX_BRANCH_BYTES)?
            .to_owned();
        validate_branch(&branch)?;
        let author = reader
            .read_text("author length", MAX_AUTHOR_BYTES)?
            .to_owned();
        let time_microseconds = reader.read_signed("time")?;
        if !(MIN_TIME_MICROSECONDS..=MAX_TIME_MICROSECONDS).contains(&time_microseconds) {
            let reason = format!("{time_microseconds} microseconds is outside the years 1 to 9998");
            return Err(FormatError::malformed("time", reason));
        }
        let message = reader
            .read_text("message length", MAX_MESSAGE_BYTES)?
            .to_owned();
        let extensions = read_extensions(reader)?;
        Ok(Self {
            parents,
            baseline,
            closed,
            branch,
            author,
            time_microseconds,
            message,
            extensions,
        })
    }
}

fn read_parents(reader: &mut Reader<'_>) -> Result<Vec<Id>, FormatError> {
    let parent_count = reader.read_count("parent count", MAX_PARENT_COUNT)?;
    let parents = (0..parent_count)
        .map(|_| reader.read_id("parent"))
        .collect::<Result<Vec<_>, _>>()?;
    let mut seen_parents = BTreeSet::new();
    if parent_count > 1
        && let Some(parent) = parents.iter().find(|&parent| !seen_parents.insert(parent))
    {
        return Err(FormatError::malformed(
            "parents",
            format!("{parent} is listed twice"),
        ));
    }
    Ok(parents)
}

fn read_baseline(reader: &mut Reader<'_>, parents: &[Id]) -> Result<Option<Id>, FormatError> {
    match reader.read_varint("baseline")? {
        0 => Ok(None),
        1 => match reader.read_id("baseline")? {
            baseline if parents.contains(&baseline) => Err(FormatError::malformed(
                "baseline",
                "a baseline that is a parent must be given by its index",
            )),
            baseline => Ok(Some(baseline)),
        },
        selector => match parents.get((selector - 2) as usize) {
            Some(&parent) => Ok(Some(parent)),
            None => Err(FormatError::malformed(
                "baseline",
                format!("there is no parent {}", selector - 2),
            )),
        },
    }
}

fn read_extensions(reader: &mut Reader<'_>) -> Result<BTreeMap<String, Vec<u8>>, FormatError> {
    let mut extensions = BTreeMap::new();
    let mut previous_name = "";
    for _ in 0..reader.read_count("extension count", MAX_EXTENSION_COUNT)? {
        let name = reader.read_text("extension name length", MAX_EXTENSION_NAME_BYTES)?;
        if name <= previous_name {
            let reason = format!("the name {name:?} is empty, repeated or out of order");
            return Err(FormatError::malformed("extensions", reason));
        }
        let value = reader.read_bytes("extension value length", MAX_EXTENSION_VALUE_BYTES)?;
        extensions.insert(name.to_owned(), value.to_vec());
        previous_name = name;
    }
    Ok(extensions)
}
