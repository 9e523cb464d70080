//! The fetches of a scoped leaf, which name what it has so that the reply can be deltas.

use weir_format::codec::{Reader, write_bytes, write_reference};
use weir_format::limits::{MAX_FETCH_REFERENCE_COUNT, MAX_PATH_BYTES};
use weir_format::{FormatError, Id, Reference};

use crate::codec::{read_flag, write_list};

/// The most manifests in [`DeltaFetch::known`].
const MAX_KNOWN_COUNT: usize = 4;

/// The body of [`crate::Message::FetchDeltas`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeltaFetch {
    /// Manifests that are visible on the sender, so it has their baselines and all blobs of those.
    pub known: Vec<Id>,
    /// The first four bytes of the ids of further such manifests. A false match costs the sender another fetch.
    pub recent_prefixes: Vec<u32>,
    /// What to send.
    pub target: DeltaTarget,
}

/// What a [`DeltaFetch`] asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DeltaTarget {
    /// A manifest, with as many of the baselines and blobs that the sender lacks as fit one reply.
    Manifest(Id),
    /// Artifacts, each with the path at which a base may be found, or an empty one.
    Files(Vec<(Reference, Vec<u8>)>),
}

impl DeltaFetch {
    /// The most [`Self::recent_prefixes`]: four minutes of a branch with 500 landings a minute.
    pub const MAX_RECENT_COUNT: usize = 2048;

    /// Returns the entry of [`Self::recent_prefixes`] for the manifest `id`.
    pub fn get_prefix(id: Id) -> u32 {
        (id.get_prefix() >> 32) as u32
    }

    /// Whether the sender names the manifest `id`, or one with its prefix.
    pub fn is_probably_known(&self, id: Id) -> bool {
        self.known.contains(&id) || self.recent_prefixes.contains(&Self::get_prefix(id))
    }

    /// Returns the references to which the searched count of the reply refers.
    pub fn list_references(&self) -> Vec<Reference> {
        match &self.target {
            DeltaTarget::Manifest(id) => vec![Reference::manifest(*id)],
            DeltaTarget::Files(files) => files.iter().map(|(reference, _)| *reference).collect(),
        }
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_list(output, &self.known, |output, id| {
            output.extend_from_slice(&id.0)
        });
        write_list(output, &self.recent_prefixes, |output, prefix| {
            output.extend_from_slice(&prefix.to_be_bytes())
        });
        match &self.target {
            DeltaTarget::Manifest(id) => {
                output.push(0);
                output.extend_from_slice(&id.0);
            }
            DeltaTarget::Files(files) => {
                output.push(1);
                write_list(output, files, |output, (reference, path)| {
                    write_reference(output, *reference);
                    write_bytes(output, path);
                });
            }
        }
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        let known = (0..reader.read_count("known manifest count", MAX_KNOWN_COUNT)?)
            .map(|_| reader.read_id("known manifest"))
            .collect::<Result<_, _>>()?;
        let recent_prefixes = (0..reader
            .read_count("recent manifest count", Self::MAX_RECENT_COUNT)?)
            .map(|_| reader.read_array("id prefix").map(u32::from_be_bytes))
            .collect::<Result<_, _>>()?;
        let target = if read_flag(reader)? {
            let mut files = Vec::new();
            for _ in 0..reader.read_count("fetch size", MAX_FETCH_REFERENCE_COUNT)? {
                files.push((
                    reader.read_reference("reference")?,
                    reader.read_bytes("path", MAX_PATH_BYTES)?.to_vec(),
                ));
            }
            DeltaTarget::Files(files)
        } else {
            DeltaTarget::Manifest(reader.read_id("manifest id")?)
        };
        Ok(Self {
            known,
            recent_prefixes,
            target,
        })
    }
}
