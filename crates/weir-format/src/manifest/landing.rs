//! The header extensions of landings, and of the manifests that close landed sources.

use super::ManifestHeader;
use crate::codec::{Reader, write_varint};
use crate::{FormatError, Id};

/// The extension that holds the header lines of an imported git commit. Such a manifest has git's order of parents.
pub const GIT_HEADERS_EXTENSION: &str = "git-headers";
/// Marks the first parent as the mainline. The value is empty.
const MAINLINE_EXTENSION: &str = "mainline";
/// Holds a [`LandingTerm`] as two varints.
const LANDING_EXTENSION: &str = "landing";
/// Holds a [`LandingNumber`] as three varints.
const NUMBER_EXTENSION: &str = "landing-number";
/// Marks a closing manifest whose parent was landed. The value is empty.
const LANDED_EXTENSION: &str = "landed";
/// Holds one byte, 1 or 0, which overrides the default of [`ManifestHeader::is_continuation_of`].
const CONTINUES_EXTENSION: &str = "continues";
/// Holds the ids of [`ManifestHeader::list_continued_landings`].
const CONTINUED_LANDING_EXTENSION: &str = "continued-landing";
/// Holds the ids for which [`ManifestHeader::has_dropped_fork`] is true.
const DROPPED_FORKS_EXTENSION: &str = "dropped-forks";
/// How far a leader's clock, which it reads once a second in whole seconds, may be behind the true time. A landing takes
/// the time of a parent that is ahead of that clock by less.
pub const LANDING_CLOCK_RESOLUTION_MICROSECONDS: i64 = 2_000_000;

/// The leadership under which a landing manifest was proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LandingTerm {
    /// The consensus group.
    pub epoch: u64,
    /// The leader's term in that group.
    pub term: u64,
}

/// The position of a landing or of a branch's deletion among all that leaders have ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LandingNumber {
    /// The leadership that allocated it.
    pub term: LandingTerm,
    /// Increases within that leadership, across all branches.
    pub sequence: u64,
}

impl LandingNumber {
    /// Appends the epoch, the term and the sequence as varints.
    pub fn write_to(self, output: &mut Vec<u8>) {
        for value in [self.term.epoch, self.term.term, self.sequence] {
            write_varint(output, value);
        }
    }

    /// Reads what [`Self::write_to`] appends.
    pub fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            term: LandingTerm {
                epoch: reader.read_varint("epoch")?,
                term: reader.read_varint("term")?,
            },
            sequence: reader.read_varint("landing sequence")?,
        })
    }
}

impl ManifestHeader {
    /// Numbers a landing, the manifest that closes its source, or a deletion.
    pub fn set_landing_number(&mut self, number: LandingNumber) {
        let mut value = Vec::new();
        number.write_to(&mut value);
        self.extensions.insert(NUMBER_EXTENSION.to_owned(), value);
    }

    /// Returns the number that a leader of a finalized cluster gave this manifest.
    pub fn get_landing_number(&self) -> Option<LandingNumber> {
        LandingNumber::read_from(&mut Reader::new(self.extensions.get(NUMBER_EXTENSION)?)).ok()
    }

    /// The extension that holds the hexadecimal id of a commit that was imported from a git repository.
    pub const GIT_ID_EXTENSION: &str = "git-commit";

    /// Returns the SHA-1 or SHA-256 id of the git commit that this manifest was imported from.
    pub fn get_git_id(&self) -> Option<&str> {
        let git_id = str::from_utf8(self.extensions.get(Self::GIT_ID_EXTENSION)?).ok()?;
        let is_digit = |byte: u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        (matches!(git_id.len(), 40 | 64) && git_id.bytes().all(is_digit)).then_some(git_id)
    }

    /// Marks the first parent as the mainline.
    pub fn mark_mainline(&mut self) {
        self.extensions
            .insert(MAINLINE_EXTENSION.to_owned(), Vec::new());
    }

    /// Returns whether the first parent is the mainline. The parents of any other merge are sorted by id.
    pub fn has_ordered_parents(&self) -> bool {
        self.parents.len() < 2
            || self.extensions.contains_key(MAINLINE_EXTENSION)
            || self.extensions.contains_key(GIT_HEADERS_EXTENSION)
    }

    /// Makes this the header of a landing manifest, whose first parent is the previous tip.
    pub fn mark_landing(&mut self, LandingTerm { epoch, term }: LandingTerm) {
        let mut value = Vec::new();
        write_varint(&mut value, epoch);
        write_varint(&mut value, term);
        self.extensions.insert(LANDING_EXTENSION.to_owned(), value);
        self.mark_mainline();
    }

    /// Returns the epoch and term of a landing manifest, and `None` for any other manifest.
    pub fn get_landing_term(&self) -> Option<LandingTerm> {
        let mut reader = Reader::new(self.extensions.get(LANDING_EXTENSION)?);
        Some(LandingTerm {
            epoch: reader.read_varint("epoch").ok()?,
            term: reader.read_varint("term").ok()?,
        })
    }

    /// Returns whether an open head with this header is a leader's proposal, and so no fork of a branch whose tip
    /// has `tip_epoch`. A proposal commits or is closed. A landing of an earlier epoch is a lost tip, which is a fork.
    pub fn is_proposal(&self, tip_epoch: u64) -> bool {
        self.get_landing_term()
            .is_some_and(|landing| landing.epoch >= tip_epoch)
    }

    /// Returns whether this commit continues the work of its only `parent`, instead of starting new work at a tip.
    /// Unless its writer has recorded otherwise, it does if they have the same branch and author.
    pub fn is_continuation_of(&self, parent: &Self) -> bool {
        self.parents.len() == 1
            && self.branch == parent.branch
            && parent.get_landing_term().is_none()
            && (self.extensions.get(CONTINUES_EXTENSION))
                .map_or(self.author == parent.author, |value| *value != [0])
    }

    /// Records the result of [`Self::is_continuation_of`] for `parent`, unless that is the default or cannot differ.
    pub fn set_continuation(&mut self, parent: &Self, is_continuation: bool) {
        let default = self.is_continuation_of(parent);
        let value = vec![u8::from(is_continuation)];
        self.extensions
            .insert(CONTINUES_EXTENSION.to_owned(), value);
        if self.is_continuation_of(parent) == default {
            self.extensions.remove(CONTINUES_EXTENSION);
        }
    }

    /// Returns the landings of earlier work of the tree that made this commit, on which it builds, newest first.
    /// The source of the last one names those before it.
    pub fn list_continued_landings(&self) -> Vec<Id> {
        let value = self.extensions.get(CONTINUED_LANDING_EXTENSION);
        let (ids, _) = value.map_or(&[][..], Vec::as_slice).as_chunks();
        Vec::from_iter((ids.iter().take(Self::MAX_CONTINUED_LANDING_COUNT)).map(|&bytes| Id(bytes)))
    }

    /// The greatest length of [`Self::list_continued_landings`].
    pub const MAX_CONTINUED_LANDING_COUNT: usize = 32;

    /// Records the result of [`Self::list_continued_landings`], unless `landing_ids` is empty.
    pub fn set_continued_landings(&mut self, landing_ids: &[Id]) {
        if !landing_ids.is_empty() {
            let value = Vec::from_iter(landing_ids.iter().flat_map(|id| id.0));
            self.extensions
                .insert(CONTINUED_LANDING_EXTENSION.to_owned(), value);
        }
    }

    /// Records in a landing the forks of its branch that stay open, because its source has undone their changes.
    pub fn set_dropped_forks(&mut self, fork_ids: impl IntoIterator<Item = Id>) {
        let value = Vec::from_iter(fork_ids.into_iter().flat_map(|id| id.0));
        if !value.is_empty() {
            self.extensions
                .insert(DROPPED_FORKS_EXTENSION.to_owned(), value);
        }
    }

    /// Returns whether [`Self::set_dropped_forks`] has recorded `fork_id`.
    pub fn has_dropped_fork(&self, fork_id: Id) -> bool {
        let value = self.extensions.get(DROPPED_FORKS_EXTENSION);
        value.is_some_and(|value| value.chunks(fork_id.0.len()).any(|id| id == fork_id.0))
    }

    /// Marks a closing manifest as that of a landed source.
    pub fn mark_source_landed(&mut self) {
        self.extensions
            .insert(LANDED_EXTENSION.to_owned(), Vec::new());
    }

    /// Returns the landed source that this manifest closes. Work on the branch continues from that commit.
    pub fn get_landed_source(&self) -> Option<Id> {
        match self.parents[..] {
            [source] if self.closed && self.extensions.contains_key(LANDED_EXTENSION) => {
                Some(source)
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Manifest;

    fn make_header(parent_count: u8) -> ManifestHeader {
        ManifestHeader {
            parents: (0..parent_count).map(|index| Id([index; 32])).collect(),
            branch: "main".to_owned(),
            ..ManifestHeader::default()
        }
    }

    #[test]
    fn landing_keeps_its_term_and_its_order_of_parents() {
        let mut header = make_header(2);
        assert!(!header.has_ordered_parents());
        assert!(!header.is_proposal(0));
        let term = LandingTerm {
            epoch: 300,
            term: 7,
        };
        header.mark_landing(term);
        assert_eq!(header.extensions["landing"], [0xac, 0x02, 0x07]);
        let manifest = Manifest::build(&header, []).unwrap();
        assert_eq!(manifest.header().get_landing_term(), Some(term));
        assert!(manifest.header().has_ordered_parents());
        assert!(manifest.header().is_proposal(300));
        assert!(!manifest.header().is_proposal(301));
    }

    #[test]
    fn only_a_marked_closing_manifest_names_a_landed_source() {
        let mut header = make_header(1);
        header.closed = true;
        assert_eq!(header.get_landed_source(), None);
        header.mark_source_landed();
        assert_eq!(header.get_landed_source(), Some(Id([0; 32])));
        header.closed = false;
        assert_eq!(header.get_landed_source(), None);
    }
}
