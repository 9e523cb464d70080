//! The queries with which a scoped leaf finds the manifests in its scope.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_BRANCH_BYTES, MAX_BRANCH_PATTERN_COUNT};
use weir_format::{FormatError, Id};
use wildmatch::WildMatch;

use crate::codec::{ReadResult, read_flag, read_list, write_ids, write_list};

/// Selects the branches that match a glob, and how much of their history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchRule {
    /// `*` matches any characters, and `?` matches one.
    pub pattern: String,
    /// The number of generations to hold, the manifest itself included, or [`BranchRule::UNLIMITED_DEPTH`].
    pub depth: u32,
}

impl BranchRule {
    /// The depth that stands for the whole history.
    pub const UNLIMITED_DEPTH: u32 = u32::MAX;

    /// Returns the depth at the parents of a manifest that is held to `depth`, unless they are past the horizon.
    pub fn get_parent_depth(depth: u32) -> Option<u32> {
        (depth > 1).then(|| depth - u32::from(depth != Self::UNLIMITED_DEPTH))
    }
}

/// Returns the greatest depth among the `rules` that match `branch`.
pub fn find_depth(rules: &[BranchRule], branch: &str) -> Option<u32> {
    // No glob matches the name of a ledger's record.
    weir_format::validate_branch(branch).ok()?;
    let is_match = |rule: &&BranchRule| match rule.pattern.as_str() {
        "*" => true,
        pattern if pattern.contains(['*', '?']) => WildMatch::new(pattern).matches(branch),
        name => name == branch,
    };
    rules.iter().filter(is_match).map(|rule| rule.depth).max()
}

/// The body of [`crate::Message::List`].
///
/// No query lists a landing manifest of a protected branch as a head: it is a tip, which the leaf
/// learns from a branch record, or it is a proposal that has not committed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListingQuery {
    /// One page of the open heads of some branches.
    Heads {
        /// The branches.
        rules: Vec<BranchRule>,
        /// The `last_id` of the previous page.
        after: Option<Id>,
    },
    /// The heads that some branches gained and lost. It replaces a timeline query that is waiting.
    Timeline {
        /// The branches.
        rules: Vec<BranchRule>,
        /// The hub's ordinal after which to start.
        cursor: u64,
        /// Whether the hub answers only once a manifest of those branches follows `cursor`.
        should_wait: bool,
        /// Heads of the leaf, on any branch, to list as retired if they are.
        unchecked_heads: Vec<Id>,
    },
    /// The open heads of one branch or, if it has none, its newest closed head.
    Branch {
        /// The name of the branch.
        branch: String,
        /// Heads of the leaf to list as retired if they are.
        unchecked_heads: Vec<Id>,
    },
    /// The nearest ancestors of some manifests.
    Ancestors {
        /// The manifests, each with the depth within which to search.
        roots: Vec<(Id, u32)>,
        /// The most ancestors to list.
        limit: u32,
    },
    /// The merge bases of two manifests. If one of the two is not visible, it is the `last_id`.
    MergeBases([Id; 2]),
    /// The tagged manifest from which `git describe` names a manifest. A hub may answer with
    /// [`crate::Message::QueryRefused`]. If it lacks one of the two ids, that is the `last_id`.
    NearestTag {
        /// The manifest, whose own tags do not count.
        id: Id,
        /// The newest page of the tags that count.
        tag_page: Id,
    },
}

/// The body of [`crate::Message::Listing`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// Visible manifests, each with the depth to which to hold it.
    pub entries: Vec<(Id, u32)>,
    /// Manifests that have a visible child on their branch, and so are not heads. For [`ListingQuery::Branch`], also
    /// the other unchecked closed heads, if the listed one is not the newest.
    pub retired_heads: Vec<Id>,
    /// For heads and the timeline: the ordinal from which to follow the timeline.
    pub cursor: u64,
    /// The last manifest that the hub examined, if the page ended before the list did.
    pub last_id: Option<Id>,
}

impl ListingQuery {
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Heads { rules, after } => {
                output.push(0);
                write_rules(output, rules);
                write_optional_id(output, *after);
            }
            Self::Timeline {
                rules,
                cursor,
                should_wait,
                unchecked_heads,
            } => {
                output.push(1);
                write_rules(output, rules);
                write_varint(output, *cursor);
                output.push((*should_wait).into());
                write_ids(output, unchecked_heads);
            }
            Self::Branch {
                branch,
                unchecked_heads,
            } => {
                output.push(2);
                write_bytes(output, branch.as_bytes());
                write_ids(output, unchecked_heads);
            }
            Self::Ancestors { roots, limit } => {
                output.push(3);
                write_entries(output, roots);
                write_varint(output, (*limit).into());
            }
            Self::MergeBases(heads) => {
                output.push(4);
                output.extend(heads.iter().flat_map(|id| id.0));
            }
            Self::NearestTag { id, tag_page } => {
                output.push(5);
                output.extend(id.0.iter().chain(&tag_page.0));
            }
        }
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> ReadResult<Self> {
        Ok(match reader.read_byte("query tag")? {
            0 => Self::Heads {
                rules: read_rules(reader)?,
                after: read_optional_id(reader)?,
            },
            1 => Self::Timeline {
                rules: read_rules(reader)?,
                cursor: reader.read_varint("cursor")?,
                should_wait: read_flag(reader)?,
                unchecked_heads: read_ids(reader)?,
            },
            2 => Self::Branch {
                branch: reader
                    .read_text("branch name", MAX_BRANCH_BYTES)?
                    .to_owned(),
                unchecked_heads: read_ids(reader)?,
            },
            3 => Self::Ancestors {
                roots: read_entries(reader)?,
                limit: read_u32(reader, "ancestor count")?,
            },
            4 => Self::MergeBases([reader.read_id("head")?, reader.read_id("head")?]),
            5 => Self::NearestTag {
                id: reader.read_id("manifest")?,
                tag_page: reader.read_id("tag page")?,
            },
            tag => {
                return Err(FormatError::malformed(
                    "query tag",
                    format!("unknown tag {tag}"),
                ));
            }
        })
    }
}

impl Listing {
    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_entries(output, &self.entries);
        write_ids(output, &self.retired_heads);
        write_varint(output, self.cursor);
        write_optional_id(output, self.last_id);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> ReadResult<Self> {
        Ok(Self {
            entries: read_entries(reader)?,
            retired_heads: read_ids(reader)?,
            cursor: reader.read_varint("cursor")?,
            last_id: read_optional_id(reader)?,
        })
    }
}

fn read_ids(reader: &mut Reader<'_>) -> ReadResult<Vec<Id>> {
    read_list(reader, |reader| reader.read_id("manifest id"))
}

fn read_u32(reader: &mut Reader<'_>, field: &'static str) -> ReadResult<u32> {
    FormatError::check_limit(field, reader.read_varint(field)?, u32::MAX as usize)
        .map(|value| value as u32)
}

fn write_optional_id(output: &mut Vec<u8>, id: Option<Id>) {
    output.push(id.is_some().into());
    output.extend(id.iter().flat_map(|id| id.0));
}

fn read_optional_id(reader: &mut Reader<'_>) -> ReadResult<Option<Id>> {
    read_flag(reader)?
        .then(|| reader.read_id("manifest id"))
        .transpose()
}

fn write_rules(output: &mut Vec<u8>, rules: &[BranchRule]) {
    write_list(output, rules, |output, rule| {
        write_bytes(output, rule.pattern.as_bytes());
        write_varint(output, rule.depth.into());
    });
}

fn read_rules(reader: &mut Reader<'_>) -> ReadResult<Vec<BranchRule>> {
    let read_rule = |reader: &mut Reader<'_>| {
        let pattern = reader
            .read_text("branch pattern", MAX_BRANCH_BYTES)?
            .to_owned();
        Ok(BranchRule {
            pattern,
            depth: read_u32(reader, "depth")?,
        })
    };
    (0..reader.read_count("branch pattern count", MAX_BRANCH_PATTERN_COUNT)?)
        .map(|_| read_rule(reader))
        .collect()
}

fn write_entries(output: &mut Vec<u8>, entries: &[(Id, u32)]) {
    write_list(output, entries, |output, &(id, depth)| {
        output.extend_from_slice(&id.0);
        write_varint(output, depth.into());
    });
}

fn read_entries(reader: &mut Reader<'_>) -> ReadResult<Vec<(Id, u32)>> {
    read_list(reader, |reader| {
        Ok((reader.read_id("manifest id")?, read_u32(reader, "depth")?))
    })
}
