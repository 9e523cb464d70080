//! Logs and sets of nodes, packed into integers so that states hash quickly.

/// A bit mask of node indexes.
pub(crate) type NodeSet = u8;

pub(super) fn contains_node(set: NodeSet, node: usize) -> bool {
    set >> node & 1 == 1
}

pub(super) fn has_majority(set: NodeSet, voters: NodeSet) -> bool {
    (set & voters).count_ones() > voters.count_ones() / 2
}

/// The term and index of a log entry, in the order of Raft's election restriction.
pub(super) type Position = (u8, u8);

/// One byte for each entry, lowest first: its term in bits 0 to 2, and any new voters above them.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Log(pub(super) u64);

impl Log {
    pub(super) fn len(&self) -> u8 {
        8 - self.0.leading_zeros() as u8 / 8
    }

    pub(super) fn get_entry(&self, index: u8) -> u8 {
        (self.0 << 8 >> (8 * index)) as u8
    }

    pub(super) fn get_term(&self, index: u8) -> u8 {
        self.get_entry(index) & 7
    }

    pub(super) fn get_voters(&self, index: u8) -> NodeSet {
        self.get_entry(index) >> 3
    }

    pub(super) fn get_last_position(&self) -> Position {
        (self.get_term(self.len()), self.len())
    }

    pub(super) fn get_prefix(self, length: u8) -> Log {
        Log(self.0 & ((1 << (8 * length)) - 1))
    }

    pub(super) fn starts_with(&self, prefix: &Log) -> bool {
        self.get_prefix(prefix.len()) == *prefix
    }

    pub(super) fn push_entry(&mut self, term: u8, voters: NodeSet) {
        self.0 |= u64::from(term | voters << 3) << (8 * self.len());
    }

    pub(super) fn list_membership_indexes(self) -> impl DoubleEndedIterator<Item = u8> {
        (1..=self.len()).filter(move |index| self.get_voters(*index) != 0)
    }

    /// A membership entry is sent with a commit index that covers the previous membership entry.
    pub(super) fn get_implied_applied_index(self) -> u8 {
        self.list_membership_indexes().nth_back(1).unwrap_or(0)
    }
}
