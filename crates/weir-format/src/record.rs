//! Records: the form in which an artifact is both stored and sent, so that it is encoded only once.

use std::cell::RefCell;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::codec::{Reader, get_varint_length, write_bytes, write_varint};
use crate::delta::{apply_delta, compose_deltas, encode_delta};
use crate::{Artifact, FormatError, Id, Kind, Reference};

const COMPRESSION_LEVEL: i32 = 1;
/// Below this size zstd's frame overhead cancels its gain.
const MIN_COMPRESSED_BYTES: usize = 128;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("zstd accepts the level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// How a record's payload yields the artifact's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// The payload is the content.
    Raw,
    /// The payload is the content, compressed with zstd.
    Zstd,
    /// A [`crate::delta`] on the content of the blob `base`. Only blobs have this encoding.
    Delta {
        /// The blob from which the delta copies.
        base: Id,
    },
}

/// An encoded artifact. Nothing about it is verified until [`Record::decode`] succeeds. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The id that the content must hash to.
    pub id: Id,
    /// The kind of the artifact.
    pub kind: Kind,
    /// How `payload` is decoded.
    pub encoding: Encoding,
    /// The size of the decoded content.
    pub content_length: u32,
    /// The encoded content.
    pub payload: Bytes,
}

impl Record {
    /// Validates, hashes and encodes `content`, without a base.
    pub fn from_content(kind: Kind, content: impl Into<Bytes>) -> Result<Self, FormatError> {
        Ok(Self::from_artifact(&Artifact::parse(kind, content.into())?))
    }

    /// Encodes `artifact` without a base, compressed if that saves at least a sixteenth.
    pub fn from_artifact(artifact: &Artifact) -> Self {
        let content = artifact.content();
        if content.len() >= MIN_COMPRESSED_BYTES {
            let compressed = COMPRESSOR
                .with_borrow_mut(|zstd| zstd.compress(content))
                .expect("the buffer fits zstd's bound");
            if compressed.len() <= content.len() - content.len() / 16 {
                return Self::new(
                    artifact,
                    Encoding::Zstd,
                    compressed.into_boxed_slice().into(),
                );
            }
        }
        Self::new(artifact, Encoding::Raw, content.clone())
    }

    /// Encodes `artifact` as a delta on the blob `base_id`, or without a base if that is smaller or if `artifact`
    /// is not a blob. The caller bounds the chain.
    pub fn from_artifact_with_base(artifact: &Artifact, base_id: Id, base_content: &[u8]) -> Self {
        let Artifact::Blob { id, content } = artifact else {
            return Self::from_artifact(artifact);
        };
        if *id == base_id {
            return Self::from_artifact(artifact);
        }
        let delta = Self::new(
            artifact,
            Encoding::Delta { base: base_id },
            encode_delta(base_content, content).into(),
        );
        // Source text compresses about 4:1, so a delta this small wins without trying zstd.
        if delta.get_encoded_length() < content.len() / 8 {
            return delta;
        }
        std::cmp::min_by_key(
            Self::from_artifact(artifact),
            delta,
            Self::get_encoded_length,
        )
    }

    fn new(artifact: &Artifact, encoding: Encoding, payload: Bytes) -> Self {
        let Reference { id, kind } = artifact.reference();
        Self {
            id,
            kind,
            encoding,
            content_length: artifact.content().len() as u32,
            payload,
        }
    }

    /// The kind and id that the record claims.
    pub fn reference(&self) -> Reference {
        Reference {
            id: self.id,
            kind: self.kind,
        }
    }

    /// The blob that a delta applies to.
    pub fn base(&self) -> Option<Id> {
        match self.encoding {
            Encoding::Delta { base } => Some(base),
            Encoding::Raw | Encoding::Zstd => None,
        }
    }

    /// Decodes and validates the artifact, and checks its hash against the id. `base_content` is the content of
    /// [`Record::base`], and is ignored if there is none.
    pub fn decode(&self, base_content: &[u8]) -> Result<Artifact, FormatError> {
        let artifact = Artifact::parse(self.kind, self.decode_unverified(base_content)?)?;
        match artifact.reference().id {
            actual if actual == self.id => Ok(artifact),
            actual => Err(FormatError::HashMismatch {
                expected: self.id,
                actual,
            }),
        }
    }

    /// Decodes the content without hashing it, for the inner links of a delta chain whose result is verified.
    pub fn decode_unverified(&self, base_content: &[u8]) -> Result<Bytes, FormatError> {
        let length = self.kind.check_size(self.content_length.into())?;
        let content: Bytes = match self.encoding {
            Encoding::Raw => self.payload.clone(),
            Encoding::Zstd => DECOMPRESSOR
                .with_borrow_mut(|zstd| zstd.decompress(&self.payload, length))
                .map_err(|error| FormatError::malformed("zstd payload", error))?
                .into(),
            Encoding::Delta { .. } => apply_delta(base_content, &self.payload, length)?.into(),
        };
        if content.len() != length {
            return Err(FormatError::malformed(
                "record",
                format!("it decodes to {} bytes, not {length}", content.len()),
            ));
        }
        Ok(content)
    }

    /// Returns how many bytes [`Record::write_to`] appends.
    pub fn get_encoded_length(&self) -> usize {
        let encoding_length = match self.encoding {
            Encoding::Raw => 0,
            Encoding::Zstd => get_varint_length(self.content_length.into()),
            Encoding::Delta { .. } => 32 + get_varint_length(self.content_length.into()),
        };
        33 + encoding_length + get_varint_length(self.payload.len() as u64) + self.payload.len()
    }

    /// Appends the record. The payload comes last.
    pub fn write_to(&self, output: &mut Vec<u8>) {
        let encoding_tag = match self.encoding {
            Encoding::Raw => 0,
            Encoding::Zstd => 1,
            Encoding::Delta { .. } => 2,
        };
        output.push(encoding_tag << 4 | self.kind as u8);
        output.extend_from_slice(&self.id.0);
        if let Some(base) = self.base() {
            output.extend_from_slice(&base.0);
        }
        if self.encoding != Encoding::Raw {
            write_varint(output, self.content_length.into());
        }
        write_bytes(output, &self.payload);
    }

    /// Removes one record from the front of `input`, without copying the payload. The encoding is canonical, so
    /// it removes [`Record::get_encoded_length`] bytes.
    pub fn read_from(input: &mut Bytes) -> Result<Self, FormatError> {
        let mut reader = Reader::new(input);
        let tag = reader.read_byte("record tag")?;
        let kind = Kind::try_from(tag & 0xf)?;
        let id = reader.read_id("record id")?;
        let encoding = match (tag >> 4, kind) {
            (0, _) => Encoding::Raw,
            (1, _) => Encoding::Zstd,
            (2, Kind::Blob) => Encoding::Delta {
                base: reader.read_id("delta base")?,
            },
            (tag, _) => {
                return Err(FormatError::malformed(
                    "record tag",
                    format!("a {kind} has no encoding {tag}"),
                ));
            }
        };
        if encoding == (Encoding::Delta { base: id }) {
            return Err(FormatError::malformed(
                "delta base",
                format!("the blob {id} is a delta on itself"),
            ));
        }
        let content_length = kind.check_size(reader.read_varint("content length")?)?;
        let payload = match encoding {
            Encoding::Raw => reader.read_slice("record payload", content_length)?,
            _ => reader.read_bytes("record payload length", kind.get_max_bytes())?,
        };
        let payload = input.slice_ref(payload);
        let record_length = input.len() - reader.get_remaining().len();
        bytes::Buf::advance(input, record_length);
        Ok(Self {
            id,
            kind,
            encoding,
            content_length: content_length as u32,
            payload,
        })
    }

    /// Returns the first of `deltas`, each of which is on the next, as one delta on `base`.
    pub fn compose_chain(deltas: &[Self], base: &Self) -> Option<Self> {
        let payloads = deltas
            .iter()
            .rev()
            .map(|delta| (&delta.payload[..], delta.content_length as usize));
        let payload = compose_deltas(base.content_length as usize, payloads)?.into();
        Some(Self {
            encoding: Encoding::Delta { base: base.id },
            payload,
            ..*deltas.first()?
        })
    }
}

/// Concatenates `records`, as in the body of a batch.
pub fn encode_records<'a>(records: impl IntoIterator<Item = &'a Record, IntoIter: Clone>) -> Bytes {
    let records = records.into_iter();
    let mut output = Vec::with_capacity(records.clone().map(Record::get_encoded_length).sum());
    for record in records {
        record.write_to(&mut output);
    }
    output.into()
}

/// Reverses [`encode_records`], without copying payloads.
pub fn parse_records(mut input: Bytes) -> Result<Vec<Record>, FormatError> {
    let mut records = Vec::new();
    while !input.is_empty() {
        records.push(Record::read_from(&mut input)?);
    }
    Ok(records)
}
