//! The replicated state, and the commands in log entries that change it.

use std::collections::{BTreeMap, BTreeSet};

use raft::prelude::{ConfState, Entry, EntryType};
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_BRANCH_BYTES, MAX_NAME_BYTES};
use weir_format::{FormatError, Id};
use weir_protocol::{BranchRecord, read_branch_records, write_branch_records};

use crate::MIN_VOTER_COUNT;

/// A random name for one log of one hub. A hub that loses its log never uses the id again.
pub(crate) type RaftId = u64;

/// Hub names by Raft id. A name has two ids while the id of a lost log is being replaced.
pub(crate) type Nodes = BTreeMap<RaftId, String>;

/// The position of an entry, in the order of Raft's election restriction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition {
    pub(crate) term: u64,
    pub(crate) index: u64,
}

/// The nodes of a group. It takes effect when its entry is applied.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Configuration {
    pub(crate) voters: Nodes,
    pub(crate) learners: Nodes,
}

/// The content of a log entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    /// The empty entry that the library appends for a new leader.
    BeginTerm,
    /// Gives the hub that asked with `nonce` its lower bound (I12).
    Barrier {
        nonce: u64,
    },
    Configure(Configuration),
    SetBranches {
        records: Vec<BranchRecord>,
        /// The branches whose adoption ends with this entry.
        adopted_branches: BTreeSet<String>,
    },
}

/// The result of applying the log up to `position`. A snapshot is its encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReplicatedState {
    pub(crate) position: LogPosition,
    pub(crate) configuration: Configuration,
    /// The voters of the configuration before `configuration`.
    pub(crate) previous_voters: Nodes,
    pub(crate) records: BTreeMap<String, BranchRecord>,
}

impl LogPosition {
    pub(crate) fn write_to(self, output: &mut Vec<u8>) {
        write_varint(output, self.term);
        write_varint(output, self.index);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            term: read_counter(reader, "term")?,
            index: read_counter(reader, "log index")?,
        })
    }
}

impl Configuration {
    pub(crate) fn get_name(&self, id: RaftId) -> Option<&str> {
        let name = self.voters.get(&id).or_else(|| self.learners.get(&id));
        name.map(String::as_str)
    }

    pub(crate) fn contains(&self, id: RaftId) -> bool {
        self.get_name(id).is_some()
    }

    pub(crate) fn to_conf_state(&self) -> ConfState {
        ConfState::from((self.voters.keys().copied(), self.learners.keys().copied()))
    }

    fn write_to(&self, output: &mut Vec<u8>) {
        write_nodes(output, &self.voters);
        write_nodes(output, &self.learners);
    }

    fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let voters = read_nodes(reader)?;
        let learners = read_nodes(reader)?;
        if voters.len() < MIN_VOTER_COUNT || learners.keys().any(|id| voters.contains_key(id)) {
            let reason = format!("invalid voters {voters:?} with learners {learners:?}");
            return Err(FormatError::malformed("configuration", reason));
        }
        Ok(Self { voters, learners })
    }
}

impl Command {
    /// Returns an entry without a term or index.
    pub(crate) fn to_entry(&self) -> Entry {
        let mut data = Vec::new();
        let mut entry = Entry::default();
        match self {
            Self::BeginTerm => {}
            Self::Barrier { nonce } => {
                data.push(0);
                write_varint(&mut data, *nonce);
            }
            Self::Configure(configuration) => {
                // The library never parses the data. The type keeps it from campaigning before it applies the entry.
                entry.entry_type = EntryType::EntryConfChange;
                data.push(1);
                configuration.write_to(&mut data);
            }
            Self::SetBranches {
                records,
                adopted_branches,
            } => {
                data.push(2);
                write_branch_records(&mut data, records.iter());
                write_branches(&mut data, adopted_branches);
            }
        }
        entry.data = data.into();
        entry
    }

    /// Returns the command of an entry from [`Self::to_entry`] or [`read_entries`].
    pub(crate) fn from_entry(entry: &Entry) -> Self {
        Self::decode(&entry.data).expect("entries are validated before they reach the log")
    }

    fn decode(data: &[u8]) -> Result<Self, FormatError> {
        let Some((tag, fields)) = data.split_first() else {
            return Ok(Self::BeginTerm);
        };
        let reader = &mut Reader::new(fields);
        let command = match tag {
            0 => Self::Barrier {
                nonce: reader.read_varint("nonce")?,
            },
            1 => Self::Configure(Configuration::read_from(reader)?),
            2 => Self::SetBranches {
                records: read_branch_records(reader)?,
                adopted_branches: read_branches(reader)?,
            },
            _ => return Err(make_tag_error("command", *tag)),
        };
        reader.finish("command")?;
        Ok(command)
    }
}

impl ReplicatedState {
    /// Applies the entry after `position`, and returns its command.
    pub(crate) fn apply_entry(&mut self, entry: &Entry) -> Command {
        assert_eq!(entry.index, self.position.index + 1);
        self.position = LogPosition {
            term: entry.term,
            index: entry.index,
        };
        let mut command = Command::from_entry(entry);
        match &mut command {
            Command::BeginTerm | Command::Barrier { .. } => {}
            Command::Configure(configuration) => {
                let previous = std::mem::replace(&mut self.configuration, configuration.clone());
                self.previous_voters = previous.voters;
            }
            Command::SetBranches {
                records,
                adopted_branches,
            } => {
                for record in records {
                    let is_adopted = adopted_branches.contains(&record.branch)
                        || self.records.get(&record.branch).is_some_and(|previous| {
                            previous.is_protected() && !previous.is_adopting
                        });
                    record.is_adopting = record.is_protected() && !is_adopted;
                    record.former_tip = (self.records.get(&record.branch))
                        .and_then(BranchRecord::get_tip)
                        .filter(|_| !record.is_protected())
                        .map(Box::new);
                    self.set_record(record.clone());
                }
            }
        }
        command
    }

    pub(crate) fn set_record(&mut self, record: BranchRecord) {
        self.records.insert(record.branch.clone(), record);
    }

    pub(crate) fn list_records(&self) -> Vec<BranchRecord> {
        self.records.values().cloned().collect()
    }

    pub(crate) fn list_adopting_branches(&self) -> BTreeSet<String> {
        let records = self.records.values().filter(|record| record.is_adopting);
        records.map(|record| record.branch.clone()).collect()
    }

    /// Returns the tips of the branches and the heads of the ledgers.
    pub(crate) fn list_tips(&self) -> Vec<Id> {
        let records = self.records.values();
        records.filter_map(BranchRecord::get_content_id).collect()
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        self.position.write_to(output);
        if self.position.index > 0 {
            self.configuration.write_to(output);
            write_nodes(output, &self.previous_voters);
            write_branch_records(output, self.records.values());
            write_branches(output, &self.list_adopting_branches());
        }
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let position = LogPosition::read_from(reader)?;
        if position.index == 0 {
            return Ok(Self::default());
        }
        let mut state = Self {
            position,
            configuration: Configuration::read_from(reader)?,
            previous_voters: read_nodes(reader)?,
            records: read_branch_records(reader)?
                .into_iter()
                .map(|record| (record.branch.clone(), record))
                .collect(),
        };
        // The records that 0.4.0 wrote have no flag.
        let adopting_branches = read_branches(reader)?;
        for record in state.records.values_mut() {
            record.is_adopting = adopting_branches.contains(&record.branch);
        }
        Ok(state)
    }
}

pub(crate) fn has_name(nodes: &Nodes, name: &str) -> bool {
    nodes.values().any(|node_name| node_name == name)
}

/// Returns the distinct names of `nodes`, sorted.
pub(crate) fn list_names(nodes: &Nodes) -> Vec<String> {
    let mut names: Vec<String> = nodes.values().cloned().collect();
    names.sort();
    names.dedup();
    names
}

/// Writes consecutive entries without their indexes.
pub(crate) fn write_entries<'a>(
    output: &mut Vec<u8>,
    entries: impl ExactSizeIterator<Item = &'a Entry>,
) {
    write_varint(output, entries.len() as u64);
    for entry in entries {
        write_varint(output, entry.term);
        write_bytes(output, &entry.data);
    }
}

/// Reads and validates the entries that follow `previous_index`.
pub(crate) fn read_entries(
    reader: &mut Reader<'_>,
    previous_index: u64,
) -> Result<Vec<Entry>, FormatError> {
    let mut entries = Vec::new();
    for number in 1..=reader.read_varint("entry count")? {
        let term = read_counter(reader, "entry term")?;
        if term == 0 {
            return Err(FormatError::malformed("entry term", "it is 0"));
        }
        let command = Command::decode(reader.read_bytes("entry length", usize::MAX)?)?;
        entries.push(Entry {
            term,
            index: previous_index + number,
            ..command.to_entry()
        });
    }
    Ok(entries)
}

pub(crate) fn write_nodes(output: &mut Vec<u8>, nodes: &Nodes) {
    write_varint(output, nodes.len() as u64);
    for (&id, name) in nodes {
        write_varint(output, id);
        write_bytes(output, name.as_bytes());
    }
}

pub(crate) fn read_nodes(reader: &mut Reader<'_>) -> Result<Nodes, FormatError> {
    let mut nodes = Nodes::new();
    for _ in 0..reader.read_varint("node count")? {
        let id = read_raft_id(reader)?;
        nodes.insert(id, reader.read_text("hub name", MAX_NAME_BYTES)?.to_owned());
    }
    Ok(nodes)
}

fn write_branches(output: &mut Vec<u8>, branches: &BTreeSet<String>) {
    write_varint(output, branches.len() as u64);
    for branch in branches {
        write_bytes(output, branch.as_bytes());
    }
}

fn read_branches(reader: &mut Reader<'_>) -> Result<BTreeSet<String>, FormatError> {
    (0..reader.read_varint("branch count")?)
        .map(|_| {
            Ok(reader
                .read_text("branch name", MAX_BRANCH_BYTES)?
                .to_owned())
        })
        .collect()
}

pub(crate) fn read_raft_id(reader: &mut Reader<'_>) -> Result<RaftId, FormatError> {
    match reader.read_varint("Raft id")? {
        raft::INVALID_ID => Err(FormatError::malformed("Raft id", "it is 0")),
        id => Ok(id),
    }
}

/// Reads an epoch, term or index, which must be small enough that no increment overflows.
pub(crate) fn read_counter(
    reader: &mut Reader<'_>,
    field: &'static str,
) -> Result<u64, FormatError> {
    let value = reader.read_varint(field)?;
    if value > u64::MAX / 2 {
        return Err(FormatError::malformed(
            field,
            format!("{value} is too large"),
        ));
    }
    Ok(value)
}

pub(crate) fn make_tag_error(field: &'static str, tag: u8) -> FormatError {
    FormatError::malformed(field, format!("unknown value {tag}"))
}
