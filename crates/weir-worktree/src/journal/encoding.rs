//! The bytes of a journal.

use std::collections::{BTreeMap, BTreeSet};

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_BRANCH_BYTES, MAX_PATH_BYTES};
use weir_format::{Entry, FileState, FormatError, Id, Record, encode_records, parse_records};
use weir_history::{Change, Conflict, ConflictKind};

use super::{
    JournalRecord, PendingMerge, Phase, ReplacedPaths, Transition, TreeState, WriteProgress,
};
use crate::disk::{CacheIdentity, Timestamp};
use crate::state_directory::UpdateTag;

type Result<T> = std::result::Result<T, FormatError>;

pub(crate) fn write_optional_id(output: &mut Vec<u8>, id: Option<Id>) {
    write_list(output, id.as_slice(), |output, id| output.extend(id.0));
}

pub(crate) fn read_optional_id(reader: &mut Reader<'_>) -> Result<Option<Id>> {
    Ok(read_list(reader, |reader| reader.read_id("manifest id"))?.pop())
}

impl JournalRecord {
    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        write_state(output, &self.state);
        write_list(output, &self.transitions, write_transition);
        write_varint(output, self.cache_identity.boot_hash);
        let (tag, previous) = match &self.phase {
            Phase::Finished => (0, None),
            Phase::Committing { previous } => (1, Some(previous)),
            Phase::Updating { previous } => (2, Some(previous)),
            Phase::Undoing => (3, None),
        };
        output.push(tag);
        if let Some(previous) = previous {
            write_state(output, previous);
        }
        write_varint(output, self.repaired_file_count as u64);
        write_bytes(output, &encode_records(&self.conflict_records));
        for transition in &self.transitions {
            write_extension(output, transition);
        }

        write_varint(output, self.cache_identity.superblock_id);
        output.push(self.has_failed_sync.into());
        write_files(output, &self.ambiguous_files);
        for transition in &self.transitions {
            write_progress(output, transition.progress);
        }
        for state in std::iter::once(&self.state).chain(previous) {
            write_state_extension(output, state);
        }
    }

    pub(super) fn read_from(reader: &mut Reader<'_>) -> Result<Self> {
        let mut journal = Self {
            state: read_state(reader)?,
            transitions: read_list(reader, read_transition)?,
            cache_identity: CacheIdentity {
                boot_hash: reader.read_varint("boot hash")?,
                superblock_id: 0,
            },
            phase: match reader.read_byte("phase")? {
                0 => Phase::Finished,
                1 => Phase::Committing {
                    previous: read_state(reader)?,
                },
                2 => Phase::Updating {
                    previous: read_state(reader)?,
                },
                3 => Phase::Undoing,
                tag => {
                    return Err(FormatError::malformed(
                        "phase",
                        format!("unknown tag {tag}"),
                    ));
                }
            },
            ..Self::default()
        };
        // A journal of the first release ends here.
        if !reader.is_empty() {
            journal.repaired_file_count = reader.read_varint("repaired file count")? as usize;
            journal.conflict_records = read_records(reader)?;
            journal
                .transitions
                .iter_mut()
                .try_for_each(|transition| read_extension(reader, transition))?;
        }
        // A journal of 0.3.0 ends here.
        if !reader.is_empty() {
            journal.read_second_extension(reader)?;
        } else if let Some(transition) = journal.transitions.last_mut() {
            match journal.phase {
                Phase::Updating { .. } => {
                    transition.progress = WriteProgress::Writing {
                        tag: UpdateTag::UNKNOWN,
                    }
                }
                Phase::Undoing => transition.progress = WriteProgress::Repairing,
                Phase::Finished | Phase::Committing { .. } => {}
            }
        }
        Ok(journal)
    }

    fn read_second_extension(&mut self, reader: &mut Reader<'_>) -> Result<()> {
        self.cache_identity.superblock_id = reader.read_varint("superblock id")?;
        self.has_failed_sync = reader.read_byte("failed sync")? != 0;
        self.ambiguous_files = read_files(reader)?;
        for transition in &mut self.transitions {
            transition.progress = read_progress(reader)?;
        }
        read_state_extension(reader, &mut self.state)?;
        if let Phase::Committing { previous } | Phase::Updating { previous } = &mut self.phase {
            read_state_extension(reader, previous)?;
        }
        Ok(())
    }
}

fn write_progress(output: &mut Vec<u8>, progress: WriteProgress) {
    let (variant, value) = match progress {
        WriteProgress::Writing { tag } => (0, tag.0.into()),
        WriteProgress::Reversed => (1, 0),
        WriteProgress::Repairing => (2, 0),
        WriteProgress::Finished { end_time } => (3, u64::try_from(end_time).unwrap_or(0)),
    };
    output.push(variant);
    write_varint(output, value);
}

fn read_progress(reader: &mut Reader<'_>) -> Result<WriteProgress> {
    let variant = reader.read_byte("progress")?;
    let value = reader.read_varint("progress")?;
    match variant {
        0 => Ok(WriteProgress::Writing {
            tag: UpdateTag(value as u32),
        }),
        1 => Ok(WriteProgress::Reversed),
        2 => Ok(WriteProgress::Repairing),
        3 => Ok(WriteProgress::Finished {
            end_time: Timestamp::from(value),
        }),
        _ => Err(FormatError::malformed(
            "progress",
            format!("unknown tag {variant}"),
        )),
    }
}

fn write_state_extension(output: &mut Vec<u8>, state: &TreeState) {
    write_list(output, state.landing_branch.as_slice(), |output, branch| {
        write_bytes(output, branch.as_bytes())
    });
    if let Some(merge) = &state.merge {
        write_list(output, merge.files.as_slice(), |output, files| {
            write_list(output, files, |output, &file| {
                Entry { path: b"", file }.write_to(output)
            });
        });
        write_paths(output, &merge.resolved_paths);
    }
}

fn read_state_extension(reader: &mut Reader<'_>, state: &mut TreeState) -> Result<()> {
    state.landing_branch = read_list(reader, read_branch)?.pop();
    if let Some(merge) = &mut state.merge {
        merge.files = read_list(reader, |reader| {
            read_list(reader, |reader| Ok(Entry::read_from(reader)?.file))
        })?
        .pop();
        merge.resolved_paths = read_list(reader, read_path)?.into_iter().collect();
    }
    Ok(())
}

fn write_paths(output: &mut Vec<u8>, paths: &BTreeSet<Vec<u8>>) {
    write_list(output, &Vec::from_iter(paths), |output, path| {
        write_bytes(output, path)
    });
}

fn write_files(output: &mut Vec<u8>, files: &BTreeMap<Vec<u8>, Option<FileState>>) {
    write_list(output, &Vec::from_iter(files), |output, &(path, &file)| {
        Entry { path, file }.write_to(output)
    });
}

fn read_files(reader: &mut Reader<'_>) -> Result<BTreeMap<Vec<u8>, Option<FileState>>> {
    let files = read_list(reader, |reader| {
        Entry::read_from(reader).map(|entry| (entry.path.to_vec(), entry.file))
    })?;
    Ok(files.into_iter().collect())
}

fn read_branch(reader: &mut Reader<'_>) -> Result<String> {
    Ok(reader.read_text("branch", MAX_BRANCH_BYTES)?.to_owned())
}

fn write_extension(output: &mut Vec<u8>, transition: &Transition) {
    output.push(u8::from(
        transition.replaced_paths != ReplacedPaths::Unknown,
    ));
    if let ReplacedPaths::Listed(paths) = &transition.replaced_paths {
        write_paths(output, paths);
    }
    write_files(output, &transition.edits);
    write_bytes(output, &encode_records(&transition.conflict_records));
}

fn read_records(reader: &mut Reader<'_>) -> Result<Vec<Record>> {
    parse_records(
        reader
            .read_bytes("conflict records", usize::MAX)?
            .to_vec()
            .into(),
    )
}

fn read_extension(reader: &mut Reader<'_>, transition: &mut Transition) -> Result<()> {
    if reader.read_byte("replaced paths")? != 0 {
        transition.replaced_paths =
            ReplacedPaths::Listed(read_list(reader, read_path)?.into_iter().collect());
    }
    transition.edits = read_files(reader)?;
    transition.conflict_records = read_records(reader)?;
    Ok(())
}

fn read_path(reader: &mut Reader<'_>) -> Result<Vec<u8>> {
    Ok(reader.read_bytes("path", MAX_PATH_BYTES)?.to_vec())
}

fn write_state(output: &mut Vec<u8>, state: &TreeState) {
    write_optional_id(output, state.id);
    write_bytes(output, state.branch.as_bytes());
    write_list(output, state.merge.as_slice(), |output, merge| {
        write_list(output, &merge.parents, |output, id| output.extend(id.0));
        write_list(output, &merge.conflicts, |output, conflict| {
            write_bytes(output, &conflict.path);
            write_bytes(output, conflict.kind.as_str().as_bytes());
        });
        write_list(output, &merge.paths, |output, path| {
            write_bytes(output, path)
        });
        write_bytes(output, merge.previous_branch.as_bytes());
    });
}

fn read_state(reader: &mut Reader<'_>) -> Result<TreeState> {
    let read_merge = |reader: &mut Reader<'_>| {
        Ok(PendingMerge {
            parents: read_list(reader, |reader| reader.read_id("parent"))?,
            conflicts: read_list(reader, |reader| {
                Ok(Conflict {
                    path: read_path(reader)?,
                    kind: read_conflict_kind(reader)?,
                })
            })?,
            paths: read_list(reader, read_path)?,
            previous_branch: read_branch(reader)?,
            files: None,
            resolved_paths: BTreeSet::new(),
        })
    };
    Ok(TreeState {
        id: read_optional_id(reader)?,
        branch: read_branch(reader)?,
        merge: read_list(reader, read_merge)?.pop(),
        landing_branch: None,
    })
}

fn read_conflict_kind(reader: &mut Reader<'_>) -> Result<ConflictKind> {
    use serde::de::value::{Error, StrDeserializer};
    let name = reader.read_text("conflict kind", usize::MAX)?;
    serde::Deserialize::deserialize(StrDeserializer::<Error>::new(name))
        .map_err(|error| FormatError::malformed("conflict kind", error))
}

fn write_transition(output: &mut Vec<u8>, transition: &Transition) {
    write_optional_id(output, transition.from);
    write_optional_id(output, transition.to);
    write_list(output, &transition.overrides, |output, change| {
        change.to_entry().write_to(output);
        Entry {
            path: b"",
            file: change.old,
        }
        .write_to(output);
    });
    write_list(output, &transition.discarded, |output, (path, file)| {
        Entry {
            path,
            file: Some(*file),
        }
        .write_to(output)
    });
}

fn read_transition(reader: &mut Reader<'_>) -> Result<Transition> {
    Ok(Transition {
        from: read_optional_id(reader)?,
        to: read_optional_id(reader)?,
        overrides: read_list(reader, |reader| {
            let (new, old) = (Entry::read_from(reader)?, Entry::read_from(reader)?);
            Ok(Change {
                path: new.path.to_vec(),
                old: old.file,
                new: new.file,
            })
        })?,
        discarded: read_list(reader, |reader| match Entry::read_from(reader)? {
            Entry {
                path,
                file: Some(file),
            } => Ok((path.to_vec(), file)),
            _ => Err(FormatError::malformed("discarded file", "it is a deletion")),
        })?,
        replaced_paths: ReplacedPaths::Unknown,
        ..Transition::default()
    })
}

fn write_list<Item>(
    output: &mut Vec<u8>,
    items: &[Item],
    write_item: impl Fn(&mut Vec<u8>, &Item),
) {
    write_varint(output, items.len() as u64);
    for item in items {
        write_item(output, item);
    }
}

fn read_list<Item>(
    reader: &mut Reader<'_>,
    read_item: impl Fn(&mut Reader<'_>) -> Result<Item>,
) -> Result<Vec<Item>> {
    (0..reader.read_count("item count", usize::MAX)?)
        .map(|_| read_item(reader))
        .collect()
}

#[cfg(test)]
mod tests {
    use weir_format::{Kind, Mode, Reference};

    use super::*;

    #[test]
    fn every_field_survives_encoding() {
        let id = Id::compute(Kind::Blob, b"content");
        let file = FileState {
            mode: Mode::Executable,
            content: Reference::blob(id),
        };
        let path = || b"a/b".to_vec();
        let state = TreeState {
            id: Some(id),
            branch: "task".into(),
            landing_branch: Some("main".into()),
            merge: Some(PendingMerge {
                parents: vec![id],
                conflicts: vec![Conflict {
                    path: path(),
                    kind: ConflictKind::Binary,
                }],
                paths: vec![path(), b"c".into()],
                files: Some(vec![Some(file), None]),
                resolved_paths: [path()].into(),
                previous_branch: "previous".into(),
            }),
        };
        let progress_values = [
            WriteProgress::Finished { end_time: 1 << 60 },
            WriteProgress::Repairing,
            WriteProgress::Reversed,
            WriteProgress::Writing { tag: UpdateTag(7) },
        ];
        let transitions = progress_values.map(|progress| Transition {
            to: Some(id),
            overrides: vec![Change {
                path: path(),
                old: None,
                new: Some(file),
            }],
            discarded: vec![(path(), file)],
            replaced_paths: ReplacedPaths::Listed([path()].into()),
            edits: [(path(), None)].into(),
            progress,
            ..Transition::default()
        });
        let record = JournalRecord {
            phase: Phase::Updating {
                previous: state.clone(),
            },
            state,
            transitions: transitions.into(),
            cache_identity: CacheIdentity {
                boot_hash: 3,
                superblock_id: 4,
            },
            has_failed_sync: true,
            ambiguous_files: [(path(), Some(file))].into(),
            repaired_file_count: 5,
            conflict_records: Vec::new(),
        };
        let mut bytes = Vec::new();
        record.write_to(&mut bytes);
        assert_eq!(
            JournalRecord::read_from(&mut Reader::new(&bytes)).unwrap(),
            record
        );
    }
}
