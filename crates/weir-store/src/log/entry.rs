//! The entries of a frame, in their two encodings: whole in the log, and without blob content in the summary.

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::{Encoding, FormatError, Id, Kind, ManifestHeader, Origin, Record, Reference};

use super::Extent;
use crate::store::build_outline;
use crate::{Arrival, ScopeRecord};

const BATCH_TAG: u8 = 0;
const NOTE_TAG: u8 = 1;
const EXEMPT_PARENT_TAG: u8 = 2;
const SUPPRESS_HEAD_TAG: u8 = 3;
const RESTORE_HEAD_TAG: u8 = 4;
const RETIRE_HEAD_TAG: u8 = 5;
const PARTIAL_BATCH_TAG: u8 = 6;
/// Precedes a batch's own tag, with the name of the token that pushed it.
const PUSHER_TAG: u8 = 7;
const OUTLINED_BATCH_TAG: u8 = 8;
const REOPEN_HEAD_TAG: u8 = 9;

const WHOLE_BLOB_TAG: u8 = 0;
const DELTA_BLOB_TAG: u8 = 1;
const RECORD_COPY_TAG: u8 = 2;
const OUTLINE_TAG: u8 = 3;

/// One unit of the log. `Body` is a batch's records: [`Bytes`] in the log, a [`BatchSummary`] in the summary.
#[derive(Clone, Debug)]
pub(crate) enum Entry<Body> {
    Batch {
        origin: Origin,
        sequence: u64,
        arrival: Arrival,
        body: Body,
        /// The blobs of the batch that `body` leaves out, because the log already had them.
        omitted_ids: Vec<Id>,
        /// Whether the summary has only outlines of its manifests.
        is_outlined: bool,
    },
    Metadata {
        key: String,
        value: Bytes,
    },
    Scope(ScopeRecord),
}

/// The location, checksum and record list of a batch's body.
#[derive(Clone, Debug)]
pub(crate) struct BatchSummary {
    pub extent: Extent,
    pub checksum: u32,
    pub records: Vec<RecordSummary>,
}

/// What the summary keeps of one record.
#[derive(Clone, Debug)]
pub(crate) struct RecordSummary {
    pub reference: Reference,
    pub is_delta: bool,
    pub extent: Extent,
    /// For every kind but blobs, the second copy or the outline, with its offset in the summary file.
    pub copy: Option<(u32, Record)>,
}

impl RecordSummary {
    pub(crate) fn is_outlined(&self) -> bool {
        (self.copy.as_ref()).is_some_and(|(_, copy)| copy.id != self.reference.id)
    }
}

impl<Body> Entry<Body> {
    fn write_with(&self, output: &mut Vec<u8>, write_body: impl FnOnce(&Body, &mut Vec<u8>)) {
        let mut write_ids = |tag, ids: &[&Id]| {
            output.push(tag);
            output.extend(ids.iter().flat_map(|id| id.0));
        };
        match self {
            Self::Scope(ScopeRecord::ExemptParent { manifest, parent }) => {
                write_ids(EXEMPT_PARENT_TAG, &[manifest, parent]);
            }
            Self::Scope(ScopeRecord::SuppressHead(id)) => write_ids(SUPPRESS_HEAD_TAG, &[id]),
            Self::Scope(ScopeRecord::RestoreHead(id)) => write_ids(RESTORE_HEAD_TAG, &[id]),
            Self::Scope(ScopeRecord::RetireHead(id)) => write_ids(RETIRE_HEAD_TAG, &[id]),
            Self::Scope(ScopeRecord::ReopenHead(id)) => write_ids(REOPEN_HEAD_TAG, &[id]),
            Self::Metadata { key, value } => {
                output.push(NOTE_TAG);
                write_bytes(output, key.as_bytes());
                write_bytes(output, value);
            }
            Self::Batch {
                origin,
                sequence,
                arrival,
                body,
                omitted_ids,
                is_outlined,
            } => {
                if let Some(name) = &arrival.pushed_by {
                    output.push(PUSHER_TAG);
                    write_bytes(output, name.as_bytes());
                }
                if *is_outlined {
                    assert!(omitted_ids.is_empty(), "an outlined batch omits no blob");
                    output.push(OUTLINED_BATCH_TAG);
                } else if omitted_ids.is_empty() {
                    output.push(BATCH_TAG);
                } else {
                    output.push(PARTIAL_BATCH_TAG);
                    write_varint(output, omitted_ids.len() as u64);
                    output.extend(omitted_ids.iter().flat_map(|id| id.0));
                }
                origin.write_to(output);
                write_varint(output, *sequence);
                write_varint(output, arrival.time_seconds);
                write_bytes(output, arrival.sender.as_bytes());
                write_body(body, output);
            }
        }
    }

    fn read_with(
        reader: &mut Reader<'_>,
        read_body: impl FnOnce(&mut Reader<'_>) -> Result<Body, FormatError>,
    ) -> Result<Self, FormatError> {
        let mut tag = reader.read_byte("entry tag")?;
        let mut pushed_by = None;
        if tag == PUSHER_TAG {
            pushed_by = Some(reader.read_text("token name", usize::MAX)?.into());
            tag = reader.read_byte("entry tag")?;
        }
        Ok(match tag {
            tag @ (BATCH_TAG | PARTIAL_BATCH_TAG | OUTLINED_BATCH_TAG) => Self::Batch {
                is_outlined: tag == OUTLINED_BATCH_TAG,
                omitted_ids: if tag == PARTIAL_BATCH_TAG {
                    read_ids(reader)?
                } else {
                    Vec::new()
                },
                origin: Origin::read_from(reader)?,
                sequence: reader.read_varint("sequence number")?,
                arrival: Arrival {
                    time_seconds: reader.read_varint("arrival time")?,
                    sender: reader.read_text("sender", usize::MAX)?.into(),
                    pushed_by,
                },
                body: read_body(reader)?,
            },
            NOTE_TAG => Self::Metadata {
                key: reader.read_text("note key", usize::MAX)?.to_owned(),
                value: Bytes::copy_from_slice(reader.read_bytes("note value", usize::MAX)?),
            },
            EXEMPT_PARENT_TAG => Self::Scope(ScopeRecord::ExemptParent {
                manifest: reader.read_id("manifest id")?,
                parent: reader.read_id("parent id")?,
            }),
            SUPPRESS_HEAD_TAG => {
                Self::Scope(ScopeRecord::SuppressHead(reader.read_id("manifest id")?))
            }
            RETIRE_HEAD_TAG => Self::Scope(ScopeRecord::RetireHead(reader.read_id("manifest id")?)),
            REOPEN_HEAD_TAG => Self::Scope(ScopeRecord::ReopenHead(reader.read_id("manifest id")?)),
            RESTORE_HEAD_TAG => {
                Self::Scope(ScopeRecord::RestoreHead(reader.read_id("manifest id")?))
            }
            tag => {
                return Err(FormatError::malformed(
                    "entry tag",
                    format!("unknown value {tag}"),
                ));
            }
        })
    }
}

fn read_ids(reader: &mut Reader<'_>) -> Result<Vec<Id>, FormatError> {
    (0..reader.read_count("id count", usize::MAX)?)
        .map(|_| reader.read_id("blob id"))
        .collect()
}

impl Entry<BatchSummary> {
    /// Returns the records of a batch, and none for any other entry.
    pub(crate) fn get_records(&self) -> &[RecordSummary] {
        match self {
            Self::Batch { body, .. } => &body.records,
            Self::Metadata { .. } | Self::Scope(_) => &[],
        }
    }
}

impl Entry<Bytes> {
    /// Returns about how many bytes the entry takes in the log.
    pub(crate) fn estimate_size(&self) -> usize {
        match self {
            Self::Batch {
                arrival,
                body,
                omitted_ids,
                ..
            } => {
                32 + size_of_val(&omitted_ids[..])
                    + arrival.sender.len()
                    + arrival.pushed_by.as_ref().map_or(0, |name| 3 + name.len())
                    + body.len()
            }
            Self::Metadata { key, value } => 8 + key.len() + value.len(),
            Self::Scope(_) => 65,
        }
    }

    pub(super) fn write_to(&self, output: &mut Vec<u8>) {
        self.write_with(output, |body, output| write_bytes(output, body));
    }
}

/// Derives the summary of the entries in `payload`, which starts at `payload_offset` of its log file.
pub(super) fn summarize_payload(
    payload: &Bytes,
    payload_offset: u32,
) -> Result<Vec<u8>, FormatError> {
    let mut summary = Vec::new();
    let mut reader = Reader::new(payload);
    while !reader.is_empty() {
        let entry = Entry::read_with(&mut reader, |reader| {
            let body = payload.slice_ref(reader.read_bytes("batch body", usize::MAX)?);
            let offset =
                payload_offset as usize + payload.len() - reader.get_remaining().len() - body.len();
            Ok((
                offset,
                crc32fast::hash(&body),
                weir_format::parse_records(body)?,
            ))
        })?;
        let is_outlined = matches!(
            entry,
            Entry::Batch {
                is_outlined: true,
                ..
            }
        );
        let mut result = Ok(());
        entry.write_with(&mut summary, |(offset, checksum, records), output| {
            write_varint(output, *offset as u64);
            output.extend_from_slice(&checksum.to_le_bytes());
            write_varint(output, records.len() as u64);
            result = (records.iter())
                .try_for_each(|record| write_record_summary(record, is_outlined, output));
        });
        result?;
    }
    Ok(summary)
}

fn write_record_summary(
    record: &Record,
    is_outlined: bool,
    output: &mut Vec<u8>,
) -> Result<(), FormatError> {
    write_varint(output, record.get_encoded_length() as u64);
    if record.kind == Kind::Blob {
        output.push(if record.base().is_some() {
            DELTA_BLOB_TAG
        } else {
            WHOLE_BLOB_TAG
        });
        output.extend_from_slice(&record.id.0);
    } else if is_outlined
        && record.kind == Kind::Manifest
        && let outline = build_outline(&ManifestHeader::read_from(&mut Reader::new(
            &record.decode_unverified(&[])?,
        ))?)?
        && outline.id() != record.id
    {
        output.push(OUTLINE_TAG);
        output.extend_from_slice(&record.id.0);
        // A summary must be reproducible from its frame, which a compressor does not promise.
        let copy = Record {
            id: outline.id(),
            kind: Kind::Manifest,
            encoding: Encoding::Raw,
            content_length: outline.bytes().len() as u32,
            payload: outline.bytes().clone(),
        };
        copy.write_to(output);
    } else {
        output.push(RECORD_COPY_TAG);
        record.write_to(output);
    }
    Ok(())
}

/// Parses what [`summarize_payload`] returned. `summary` starts at `summary_offset` of the summary file of `segment`.
pub(super) fn parse_summary(
    summary: &Bytes,
    segment: u32,
    summary_offset: u32,
) -> Result<Vec<Entry<BatchSummary>>, FormatError> {
    let read_record = |reader: &mut Reader<'_>, offset: u32| {
        let extent = Extent {
            segment,
            offset,
            length: reader.read_varint("record length")? as u32,
        };
        let tag = reader.read_byte("record summary tag")?;
        if matches!(tag, WHOLE_BLOB_TAG | DELTA_BLOB_TAG) {
            let reference = Reference::blob(reader.read_id("blob id")?);
            return Ok(RecordSummary {
                reference,
                is_delta: tag == DELTA_BLOB_TAG,
                extent,
                copy: None,
            });
        }
        let outlined_id = (tag == OUTLINE_TAG)
            .then(|| reader.read_id("manifest id"))
            .transpose()?;
        let copy_offset = summary_offset + (summary.len() - reader.get_remaining().len()) as u32;
        let record = Record::read_from(&mut summary.slice_ref(reader.get_remaining()))?;
        reader.read_slice("record", record.get_encoded_length())?;
        let reference = outlined_id.map_or(record.reference(), Reference::manifest);
        Ok::<_, FormatError>(RecordSummary {
            reference,
            is_delta: false,
            extent,
            copy: Some((copy_offset, record)),
        })
    };
    let read_body = |reader: &mut Reader<'_>| {
        let mut extent = Extent {
            segment,
            offset: reader.read_varint("batch offset")? as u32,
            length: 0,
        };
        let checksum = u32::from_le_bytes(reader.read_array("batch checksum")?);
        let record_count = reader.read_count("record count", usize::MAX)?;
        let mut records = Vec::with_capacity(record_count);
        for _ in 0..record_count {
            let record = read_record(reader, extent.offset + extent.length)?;
            extent.length += record.extent.length;
            records.push(record);
        }
        Ok(BatchSummary {
            extent,
            checksum,
            records,
        })
    };
    let mut reader = Reader::new(summary);
    let mut entries = Vec::new();
    while !reader.is_empty() {
        entries.push(Entry::read_with(&mut reader, read_body)?);
    }
    Ok(entries)
}
