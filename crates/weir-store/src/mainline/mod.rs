//! For each ancestor of a protected branch's tip, the first mainline commit that contains it
//! (journal/design/stored-mainline-index.md).
//!
//! A chain is a sequence of manifests, each the first parent of the next. It starts at a root, or at a child of a commit
//! of another chain, its base. A mainline commit's position is its ordinal. Each manifest that a chain's commits contain,
//! and its base does not, has one label for that chain. These are facts about the graph, so none becomes wrong when a
//! tip moves back. A manifest is labelled after all its ancestors, so a commit with its own position is complete.
//!
//! The entries share [`Table::Ledgers`], under tags that no earlier release scans and that its merges of runs keep.

mod builder;

use std::collections::BTreeSet;

use weir_format::{GIT_HEADERS_EXTENSION, Id, Reference};

pub(crate) use self::builder::{MainlineJob, MainlineSchedule};
use crate::index::{END_KEY, Key, Table};
use crate::schema::{
    concatenate_key, decode_manifest_info, decode_numbers, make_reference_key, make_timeline_key,
};
use crate::{ManifestInfo, Store, StoreError};

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;

/// The first byte of a key. The ledgers' own keys have 0 and 1.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeyTag {
    /// The key has an ordinal and a chain, and the value a position.
    Label = 2,
    /// The key has a chain, which is the position of its first commit, and the value a [`Chain`].
    Chain = 3,
    /// The key has the second and the ordinal of a labelled manifest that was imported from git.
    ImportedTime = 4,
    /// The same for any other labelled manifest.
    NativeTime = 5,
}

impl KeyTag {
    /// The prefix has eight bytes, which is all that a run's fences hold. Ordinals and seconds fit in seven.
    fn make_prefix(self, number: u64) -> Key {
        concatenate_key(&[&[self as u8], &number.to_be_bytes()[1..]])
    }

    fn make_key(self, number: u64, suffix: u64) -> Key {
        concatenate_key(&[&self.make_prefix(number), &suffix.to_be_bytes()])
    }
}

#[derive(Clone, Copy, Debug)]
struct Label {
    chain: u64,
    position: u64,
}

struct Chain {
    /// The commit whose ancestors were labelled last. They may be incomplete.
    last_position: u64,
    base: Option<Label>,
}

/// An indexed mainline commit, as the set of itself and its ancestors.
#[derive(Clone, Debug, Default)]
pub struct Mainline {
    /// The last commit that it contains of each chain, newest first.
    ends: Vec<Label>,
}

/// The first commit of a [`Mainline`] that contains a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MainlinePosition {
    /// That commit's ordinal, which increases along the mainline.
    pub ordinal: u64,
    /// Whether the manifest is that commit.
    pub is_mainline_commit: bool,
}

impl Mainline {
    /// Returns the position of its newest commit.
    pub fn get_tip_position(&self) -> MainlinePosition {
        MainlinePosition {
            ordinal: self.ends.first().map_or(0, |end| end.position),
            is_mainline_commit: true,
        }
    }

    fn contains_label(&self, label: &Label) -> bool {
        (self.ends.iter()).any(|end| end.chain == label.chain && end.position >= label.position)
    }
}

impl Store {
    /// Returns the ancestors of `id`, if it is a mainline commit that the index has reached.
    pub fn find_mainline(&self, id: Id) -> Result<Option<Mainline>, StoreError> {
        match self.find_ordinal(id)? {
            Some(ordinal) => self.find_mainline_at(ordinal),
            None => Ok(None),
        }
    }

    /// Returns the first commit of `mainline` that is `id` or descends from it.
    pub fn find_mainline_position(
        &self,
        mainline: &Mainline,
        id: Id,
    ) -> Result<Option<MainlinePosition>, StoreError> {
        match self.find_ordinal(id)? {
            Some(ordinal) => self.find_position_at(mainline, ordinal),
            None => Ok(None),
        }
    }

    /// Returns whether the index has `id` as an ancestor of a present or former tip of any branch.
    pub fn is_in_any_mainline(&self, id: Id) -> Result<bool, StoreError> {
        match self.find_ordinal(id)? {
            Some(ordinal) => Ok(!self.list_labels(ordinal)?.is_empty()),
            None => Ok(false),
        }
    }

    /// Returns the id of the commit at `position`.
    pub fn get_mainline_commit(&self, position: MainlinePosition) -> Result<Id, StoreError> {
        Ok(self.read_timeline_entry(position.ordinal)?.0.id)
    }

    /// Returns the manifests in `mainline` that may be the same git commit as one of `commits`, each of which is an id
    /// with its time in microseconds. Two such manifests have the same second, and at least one was imported.
    pub fn list_possible_copies(
        &self,
        mainline: &Mainline,
        commits: impl IntoIterator<Item = (Id, i64)>,
    ) -> Result<Vec<ManifestInfo>, StoreError> {
        let mut prefixes = BTreeSet::new();
        for (id, time_microseconds) in commits {
            let second = get_second(time_microseconds);
            prefixes.insert((KeyTag::ImportedTime, second));
            if !prefixes.contains(&(KeyTag::NativeTime, second))
                && self.may_be_imported(id, time_microseconds)
            {
                prefixes.insert((KeyTag::NativeTime, second));
            }
        }
        let mut infos = Vec::new();
        for (tag, second) in prefixes {
            for ordinal in self.scan_mainline_keys(tag, second, |ordinal, _| ordinal)? {
                if self.find_position_at(mainline, ordinal)?.is_some() {
                    infos.push(self.read_info_at(ordinal)?);
                }
            }
        }
        Ok(infos)
    }

    /// git's times are whole seconds, which spares reading most manifests. An outline has no extensions, so it cannot
    /// tell. An unreadable manifest counts as imported.
    fn may_be_imported(&self, id: Id, time_microseconds: i64) -> bool {
        time_microseconds % MICROSECONDS_PER_SECOND == 0
            && (self.read_manifest(id).ok().flatten()).is_none_or(|manifest| {
                (manifest.header().extensions).contains_key(GIT_HEADERS_EXTENSION)
            })
    }

    fn find_mainline_at(&self, ordinal: u64) -> Result<Option<Mainline>, StoreError> {
        let labels = self.list_labels(ordinal)?;
        let mut next_end = labels.into_iter().find(|label| label.position == ordinal);
        let mut ends = Vec::new();
        while let Some(end) = next_end {
            ends.push(end);
            next_end = self.read_chain(end.chain)?.base;
        }
        Ok((!ends.is_empty()).then_some(Mainline { ends }))
    }

    /// As [`Store::find_mainline_position`], for the manifest with this `ordinal`.
    pub fn find_position_at(
        &self,
        mainline: &Mainline,
        ordinal: u64,
    ) -> Result<Option<MainlinePosition>, StoreError> {
        if ordinal > mainline.get_tip_position().ordinal {
            return Ok(None);
        }
        let labels = self.list_labels(ordinal)?;
        let label = labels.iter().find(|label| mainline.contains_label(label));
        Ok(label.map(|label| MainlinePosition {
            ordinal: label.position,
            is_mainline_commit: label.position == ordinal,
        }))
    }

    fn list_labels(&self, ordinal: u64) -> Result<Vec<Label>, StoreError> {
        self.scan_mainline_keys(KeyTag::Label, ordinal, |chain, value| {
            let [position] = decode_numbers(value);
            Label { chain, position }
        })
    }

    fn read_chain(&self, chain: u64) -> Result<Chain, StoreError> {
        let key = KeyTag::Chain.make_prefix(chain);
        let [last_position, chain, position] = self
            .get_value(Table::Ledgers, &key, decode_numbers)?
            .ok_or_else(|| self.discard_index(format!("the index lacks the chain {chain}")))?;
        Ok(Chain {
            last_position,
            base: (chain > 0).then_some(Label { chain, position }),
        })
    }

    /// Passes the suffix and the value of each key of `tag` and `number` to `decode`.
    fn scan_mainline_keys<T>(
        &self,
        tag: KeyTag,
        number: u64,
        decode: impl Fn(u64, &[u8]) -> T,
    ) -> Result<Vec<T>, StoreError> {
        let prefix = tag.make_prefix(number);
        let end = concatenate_key(&[&prefix, &END_KEY[..9]]);
        self.scan_table(Table::Ledgers, &prefix..&end, usize::MAX, |key, value| {
            let suffix = key[prefix.len()..].try_into().ok()?;
            Some(decode(u64::from_be_bytes(suffix), value))
        })
    }

    fn find_ordinal(&self, id: Id) -> Result<Option<u64>, StoreError> {
        let key = make_reference_key(Reference::manifest(id));
        self.get_value(Table::Complete, &key, |value| decode_numbers::<1>(value)[0])
    }

    fn read_info_at(&self, ordinal: u64) -> Result<ManifestInfo, StoreError> {
        self.complete_info(self.read_timeline_entry(ordinal)?)
    }

    fn read_timeline_entry(&self, ordinal: u64) -> Result<(ManifestInfo, bool), StoreError> {
        let key = make_timeline_key(ordinal);
        self.get_value(Table::Timeline, &key, |value| {
            decode_manifest_info(&key, value)
        })?
        .ok_or_else(|| self.discard_index(format!("the index lacks the ordinal {ordinal}")))
    }
}

fn get_second(time_microseconds: i64) -> u64 {
    time_microseconds.div_euclid(MICROSECONDS_PER_SECOND) as u64
}
