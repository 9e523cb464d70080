//! Tags: names of manifests that never move.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_NAME_BYTES, MAX_TAG_ANNOTATION_BYTES, MAX_TAG_REQUEST_BYTES};
use weir_format::{FormatError, Id, validate_tag_name};

use crate::BranchRequest;
use crate::codec::{read_list, read_name};

/// The most encoded bytes of a tag beside its name and its annotation.
const MAX_FIXED_BYTES: usize = 64 + MAX_NAME_BYTES;

/// A tag. The first one of a name is permanent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag {
    /// A name that [`validate_tag_name`] accepts.
    pub name: String,
    /// The manifest that the name means.
    pub target: Id,
    /// The content of an imported git tag object. It is empty for any other tag.
    pub annotation: Vec<u8>,
    /// The name of the token that created the tag. A hub sets it, whatever its client has sent.
    pub created_by: String,
    /// Seconds since the Unix epoch. The leader sets it.
    pub time: u64,
}

/// What became of one tag of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TagOutcome {
    /// The tag is new.
    Created,
    /// The tag existed with the same target, and keeps its annotation.
    Unchanged,
    /// The name is that of a tag with this other target.
    Taken(Id),
    /// The name is that of a protected branch, or is one that [`is_remote_branch_name`] matches.
    ProtectedBranch,
    /// git cannot hold the name beside another tag, as with `v1` and `v1/rc`.
    PrefixConflict,
    /// The name is that of a branch with an open head.
    OpenBranch,
}

impl Tag {
    /// Returns a tag to request.
    pub fn new(name: String, target: Id, annotation: Vec<u8>) -> Result<Self, FormatError> {
        validate_tag_name(&name)?;
        FormatError::check_limit(
            "tag annotation size",
            annotation.len() as u64,
            MAX_TAG_ANNOTATION_BYTES,
        )?;
        Ok(Self {
            name,
            target,
            annotation,
            created_by: String::new(),
            time: 0,
        })
    }

    /// Returns an upper bound of the size of the tag's ledger entry, whose key repeats the name.
    pub fn get_max_bytes(&self) -> usize {
        MAX_FIXED_BYTES + 2 * self.name.len() + self.annotation.len()
    }

    /// Appends the encoding, which the wire and the ledger share.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_bytes(output, self.name.as_bytes());
        output.extend_from_slice(&self.target.0);
        write_bytes(output, &self.annotation);
        write_bytes(output, self.created_by.as_bytes());
        write_varint(output, self.time);
    }

    /// Reads what [`Self::write_to`] wrote.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let name = read_name(reader, "tag name length")?;
        let target = reader.read_id("tag target")?;
        let annotation = reader.read_bytes("tag annotation size", MAX_TAG_ANNOTATION_BYTES)?;
        Ok(Self {
            created_by: read_name(reader, "token name")?,
            time: reader.read_varint("tag time")?,
            ..Self::new(name, target, annotation.to_vec())?
        })
    }
}

impl TagOutcome {
    pub(crate) fn write_to(self, output: &mut Vec<u8>) {
        match self {
            Self::Created => output.push(0),
            Self::Unchanged => output.push(1),
            Self::Taken(id) => {
                output.push(2);
                output.extend_from_slice(&id.0);
            }
            Self::ProtectedBranch => output.push(3),
            Self::PrefixConflict => output.push(4),
            Self::OpenBranch => output.push(5),
        }
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        match reader.read_byte("tag outcome")? {
            0 => Ok(Self::Created),
            1 => Ok(Self::Unchanged),
            2 => Ok(Self::Taken(reader.read_id("tag target")?)),
            3 => Ok(Self::ProtectedBranch),
            4 => Ok(Self::PrefixConflict),
            5 => Ok(Self::OpenBranch),
            value => Err(FormatError::malformed(
                "tag outcome",
                format!("unknown value {value}"),
            )),
        }
    }
}

/// Returns whether the tag `name` has the form `REMOTE/BRANCH` for `main`, `HEAD` or a branch that `is_protected`. git
/// prefers such a tag to the remote-tracking branch, so its commit would avoid the branch's policy.
pub fn is_remote_branch_name(name: &str, is_protected: impl Fn(&str) -> bool) -> bool {
    name.match_indices('/')
        .map(|(index, _)| &name[index + 1..])
        .any(|branch| matches!(branch, "main" | "HEAD") || is_protected(branch))
}

/// Returns [`BranchRequest::CreateTags`] requests within the size limit that hold `tags`, in order.
pub fn split_tag_requests(tags: Vec<Tag>) -> Vec<BranchRequest> {
    let mut groups: Vec<Vec<Tag>> = Vec::new();
    let mut group_bytes = 0;
    for tag in tags {
        group_bytes += tag.get_max_bytes();
        match groups.last_mut() {
            Some(group) if group_bytes <= MAX_TAG_REQUEST_BYTES => group.push(tag),
            _ => {
                group_bytes = tag.get_max_bytes();
                groups.push(vec![tag]);
            }
        }
    }
    groups.into_iter().map(BranchRequest::CreateTags).collect()
}

/// Reads the tags of one request.
pub(crate) fn read_requested_tags(reader: &mut Reader<'_>) -> Result<Vec<Tag>, FormatError> {
    let tags = read_list(reader, Tag::read_from)?;
    let byte_count: usize = tags.iter().map(Tag::get_max_bytes).sum();
    FormatError::check_limit("tag request size", byte_count as u64, MAX_TAG_REQUEST_BYTES)?;
    Ok(tags)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reencode_request(request: &BranchRequest) -> Result<BranchRequest, FormatError> {
        let mut encoding = Vec::new();
        request.write_to(&mut encoding);
        BranchRequest::read_from(&mut Reader::new(&encoding))
    }

    #[test]
    fn split_requests_are_within_the_limit_and_keep_every_tag() {
        let make_tag =
            |index: usize| Tag::new(format!("v{index}"), Id([1; 32]), vec![0; index * 64]).unwrap();
        let expected: Vec<Tag> = (0..=1024).step_by(16).map(make_tag).collect();
        assert!(reencode_request(&BranchRequest::CreateTags(expected.clone())).is_err());
        let mut actual = Vec::new();
        for request in split_tag_requests(expected.clone()) {
            let Ok(BranchRequest::CreateTags(tags)) = reencode_request(&request) else {
                panic!("the request is invalid");
            };
            actual.extend(tags);
        }
        assert_eq!(actual, expected);
    }

    #[test]
    fn a_name_must_be_a_git_ref_and_no_other_revision() {
        for name in ["v1.0", "release/2027-01", "2024", "größe"] {
            assert_eq!(validate_tag_name(name), Ok(()));
        }
        let id = "a".repeat(64);
        for name in [
            "",
            "a b",
            "v1^",
            "v~1",
            "a..b",
            "a/",
            ".a",
            "a.lock",
            "HEAD",
            "origin",
            "origin/main",
            "heads/main",
            "remotes/origin/main",
            "tags/v1",
            "refs/heads/a",
            &id,
        ] {
            assert!(validate_tag_name(name).is_err(), "{name}");
        }
    }
}
