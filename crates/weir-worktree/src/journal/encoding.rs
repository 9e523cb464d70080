//! The bytes of a journal.

use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::limits::{MAX_BRANCH_BYTES, MAX_PATH_BYTES};
use weir_format::{Entry, FormatError, Id, Record, encode_records, parse_records};
use weir_history::{Change, Conflict, ConflictKind};

use super::{JournalRecord, PendingMerge, Phase, ReplacedPaths, Transition, TreeState};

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
        write_varint(output, self.cache_epoch);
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
    }

    pub(super) fn read_from(reader: &mut Reader<'_>) -> Result<Self> {
        let mut journal = Self {
            repaired_file_count: 0,
            conflict_records: Vec::new(),
            state: read_state(reader)?,
            transitions: read_list(reader, read_transition)?,
            cache_epoch: reader.read_varint("cache epoch")?,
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
        Ok(journal)
    }
}

fn write_extension(output: &mut Vec<u8>, transition: &Transition) {
    output.push(u8::from(
        transition.replaced_paths != ReplacedPaths::Unknown,
    ));
    if let ReplacedPaths::Listed(paths) = &transition.replaced_paths {
        write_list(output, &Vec::from_iter(paths), |output, path| {
            write_bytes(output, path)
        });
    }
    write_list(
        output,
        &Vec::from_iter(&transition.edits),
        |output, &(path, &file)| Entry { path, file }.write_to(output),
    );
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
    let edits = read_list(reader, |reader| {
        Entry::read_from(reader).map(|entry| (entry.path.to_vec(), entry.file))
    })?;
    transition.edits = edits.into_iter().collect();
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
    let read_branch = |reader: &mut Reader<'_>| {
        reader
            .read_text("branch", MAX_BRANCH_BYTES)
            .map(str::to_owned)
    };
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
        })
    };
    Ok(TreeState {
        id: read_optional_id(reader)?,
        branch: read_branch(reader)?,
        merge: read_list(reader, read_merge)?.pop(),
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
