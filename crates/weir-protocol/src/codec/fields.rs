//! The encodings of the field types that several messages have.

use weir_format::codec::{Reader, write_bytes, write_reference, write_varint};
use weir_format::limits::{MAX_ERROR_BYTES, MAX_MESSAGE_REFERENCE_COUNT, MAX_NAME_BYTES};
use weir_format::{FormatError, Id, Origin, Reference, VersionVector};

use crate::{BatchHash, BatchIdentity, Condition, ErrorCode, NodeState, SyncError};

pub(crate) type ReadResult<T> = Result<T, FormatError>;

pub(crate) fn read_choice<T: Copy>(
    reader: &mut Reader<'_>,
    field: &'static str,
    choices: &[T],
) -> ReadResult<T> {
    let tag = reader.read_byte(field)?;
    let choice = choices.get(usize::from(tag)).copied();
    choice.ok_or_else(|| FormatError::malformed(field, format!("unknown tag {tag}")))
}

pub(crate) fn read_flag(reader: &mut Reader<'_>) -> ReadResult<bool> {
    read_choice(reader, "flag", &[false, true])
}

pub(crate) fn read_state(reader: &mut Reader<'_>) -> ReadResult<NodeState> {
    use NodeState::*;
    read_choice(
        reader,
        "node state",
        &[
            Serving, Recovering, Isolated, DiskFull, Failed, Draining, Removed,
        ],
    )
}

pub(crate) fn read_name(reader: &mut Reader<'_>, field: &'static str) -> ReadResult<String> {
    reader.read_text(field, MAX_NAME_BYTES).map(str::to_owned)
}

pub(crate) fn write_names(output: &mut Vec<u8>, names: &[String]) {
    write_list(output, names, |output, name| {
        write_bytes(output, name.as_bytes())
    });
}

pub(crate) fn read_names(reader: &mut Reader<'_>, field: &'static str) -> ReadResult<Vec<String>> {
    read_list(reader, |reader| read_name(reader, field))
}

pub(crate) fn read_request_id(reader: &mut Reader<'_>) -> ReadResult<u64> {
    reader.read_varint("request id")
}

/// Keeps sequence numbers below 2^63, so that adding to them cannot overflow.
fn check_sequence(sequence: u64) -> ReadResult<u64> {
    FormatError::check_limit("sequence number", sequence, usize::MAX >> 1).map(|_| sequence)
}

pub(crate) fn read_sequence(reader: &mut Reader<'_>) -> ReadResult<u64> {
    check_sequence(reader.read_varint("sequence number")?)
}

fn check_origin(origin: Origin) -> ReadResult<Origin> {
    if !origin.is_replicated() {
        return Err(FormatError::malformed(
            "origin",
            format!("{origin} is not a hub's stream"),
        ));
    }
    Ok(origin)
}

pub(crate) fn read_origin(reader: &mut Reader<'_>) -> ReadResult<Origin> {
    check_origin(Origin::read_from(reader)?)
}

pub(crate) fn read_vector(reader: &mut Reader<'_>) -> ReadResult<VersionVector> {
    let vector = VersionVector::read_from(reader)?;
    vector.iter().try_for_each(|(origin, sequence)| {
        check_origin(origin).and(check_sequence(sequence)).map(drop)
    })?;
    Ok(vector)
}

pub(crate) fn write_position(output: &mut Vec<u8>, origin: Origin, sequence: u64) {
    origin.write_to(output);
    write_varint(output, sequence);
}

pub(crate) fn write_error(output: &mut Vec<u8>, error: &SyncError) {
    output.push(error.code as u8);
    write_bytes(
        output,
        &error.message.as_bytes()[..error.message.floor_char_boundary(MAX_ERROR_BYTES)],
    );
}

pub(crate) fn read_error(reader: &mut Reader<'_>) -> ReadResult<SyncError> {
    let code = read_choice(reader, "error code", &ErrorCode::ALL)?;
    Ok(SyncError::new(
        code,
        reader.read_text("error message", MAX_ERROR_BYTES)?,
    ))
}

pub(crate) fn write_option<T>(
    output: &mut Vec<u8>,
    item: Option<T>,
    write_item: impl Fn(T, &mut Vec<u8>),
) {
    output.push(item.is_some().into());
    if let Some(item) = item {
        write_item(item, output);
    }
}

pub(crate) fn read_option<T>(
    reader: &mut Reader<'_>,
    read_item: impl Fn(&mut Reader<'_>) -> ReadResult<T>,
) -> ReadResult<Option<T>> {
    read_flag(reader)?.then(|| read_item(reader)).transpose()
}

pub(crate) fn write_list<T>(
    output: &mut Vec<u8>,
    items: &[T],
    write_item: impl Fn(&mut Vec<u8>, &T),
) {
    write_varint(output, items.len() as u64);
    for item in items {
        write_item(output, item);
    }
}

pub(crate) fn read_list<T>(
    reader: &mut Reader<'_>,
    read_item: impl Fn(&mut Reader<'_>) -> ReadResult<T>,
) -> ReadResult<Vec<T>> {
    (0..reader.read_count("list length", MAX_MESSAGE_REFERENCE_COUNT)?)
        .map(|_| read_item(reader))
        .collect()
}

pub(crate) fn write_references(output: &mut Vec<u8>, references: &[Reference]) {
    write_list(output, references, |output, reference| {
        write_reference(output, *reference)
    });
}

pub(crate) fn read_references(reader: &mut Reader<'_>) -> ReadResult<Vec<Reference>> {
    read_list(reader, |reader| reader.read_reference("reference"))
}

pub(crate) fn write_ids(output: &mut Vec<u8>, ids: &[Id]) {
    write_list(output, ids, |output, id| output.extend_from_slice(&id.0));
}

pub(crate) fn read_ids(reader: &mut Reader<'_>) -> ReadResult<Vec<Id>> {
    read_list(reader, |reader| reader.read_id("id"))
}

pub(crate) fn write_condition(output: &mut Vec<u8>, condition: &Condition) {
    output.push(condition.batch.is_some().into());
    if let Some(batch) = condition.batch {
        write_position(output, batch.origin, batch.sequence);
        output.extend_from_slice(&batch.hash.0);
    }
    write_references(output, &condition.durable);
    write_ids(output, &condition.visible);
}

pub(crate) fn read_condition(reader: &mut Reader<'_>) -> ReadResult<Condition> {
    let batch = if read_flag(reader)? {
        Some(BatchIdentity {
            origin: read_origin(reader)?,
            sequence: read_sequence(reader)?,
            hash: BatchHash(reader.read_array("batch hash")?),
        })
    } else {
        None
    };
    Ok(Condition {
        batch,
        durable: read_references(reader)?,
        visible: read_ids(reader)?,
    })
}
