//! A manifest as a patch on manifests that its receiver has.
//!
//! A large manifest replaces a chain of smaller ones, so nearly all its entries are those of that chain.

use bytes::Bytes;
use weir_format::codec::{Reader, write_bytes, write_varint};
use weir_format::delta::{apply_delta, encode_delta};
use weir_format::limits::{MAX_BASELINE_CHAIN_LENGTH, MAX_MANIFEST_BYTES};
use weir_format::{FormatError, Id, Manifest};

use crate::codec::write_list;

/// An encoded manifest. Cloning does not copy its delta.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestPatch {
    /// The manifest that results.
    pub id: Id,
    /// The manifests whose entries form the delta's base. The first that has a path supplies its entry.
    pub bases: Vec<Id>,
    /// The length of the manifest.
    pub length: usize,
    /// A delta from the encoded entries of `bases`, in path order, to the manifest.
    pub delta: Bytes,
}

fn overlay_entries(bases: &[Manifest]) -> Vec<u8> {
    let mut entries: Vec<_> = bases.iter().flat_map(Manifest::entries).collect();
    // The stable sort merges the sorted runs, and keeps the first manifest's entry first.
    entries.sort_by_key(|entry| entry.path);
    entries.dedup_by_key(|entry| entry.path);
    let mut bytes = Vec::new();
    for entry in entries {
        entry.write_to(&mut bytes);
    }
    bytes
}

impl ManifestPatch {
    /// The most bases of a patch.
    pub const MAX_BASE_COUNT: usize = MAX_BASELINE_CHAIN_LENGTH + 1;

    /// Encodes `manifest` as a patch on `bases`.
    pub fn new(manifest: &Manifest, bases: &[Manifest]) -> Self {
        Self {
            id: manifest.id(),
            bases: bases.iter().map(Manifest::id).collect(),
            length: manifest.bytes().len(),
            delta: encode_delta(&overlay_entries(bases), manifest.bytes()).into(),
        }
    }

    /// Rebuilds the manifest from the manifests that [`Self::bases`] names, and checks its id.
    pub fn apply(&self, bases: &[Manifest]) -> Result<Manifest, FormatError> {
        let manifest = Manifest::parse(
            apply_delta(&overlay_entries(bases), &self.delta, self.length)?.into(),
        )?;
        if manifest.id() != self.id {
            return Err(FormatError::malformed(
                "manifest patch",
                format!("it yields {}, expected {}", manifest.id(), self.id),
            ));
        }
        Ok(manifest)
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.id.0);
        write_list(output, &self.bases, |output, id| {
            output.extend_from_slice(&id.0)
        });
        write_varint(output, self.length as u64);
        write_bytes(output, &self.delta);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Ok(Self {
            id: reader.read_id("manifest id")?,
            bases: (0..reader.read_count("base count", Self::MAX_BASE_COUNT)?)
                .map(|_| reader.read_id("base id"))
                .collect::<Result<_, _>>()?,
            length: FormatError::check_limit(
                "manifest size",
                reader.read_varint("manifest size")?,
                MAX_MANIFEST_BYTES,
            )?,
            delta: Bytes::copy_from_slice(reader.read_bytes("delta", MAX_MANIFEST_BYTES)?),
        })
    }
}

#[cfg(test)]
mod tests {
    use weir_format::{Entry, FileState, Kind, ManifestHeader, Mode, Reference};

    use super::*;

    /// Builds a manifest of files that are given by their index and version.
    fn build_manifest(files: impl Iterator<Item = (usize, usize)>) -> Manifest {
        let files: Vec<_> = files
            .map(|(index, version)| {
                (
                    format!("src/module-{}/file-{index}.rs", index / 100),
                    version,
                )
            })
            .collect();
        let entries = files.iter().map(|(path, version)| {
            let content = Reference::blob(Id::compute(
                Kind::Blob,
                format!("{path} {version}").as_bytes(),
            ));
            Entry {
                path: path.as_bytes(),
                file: Some(FileState {
                    mode: Mode::File,
                    content,
                }),
            }
        });
        Manifest::build(
            &ManifestHeader {
                branch: "main".into(),
                ..Default::default()
            },
            entries,
        )
        .unwrap()
    }

    #[test]
    fn a_full_manifest_costs_only_the_entries_that_its_bases_lack() {
        let indexes = 0..60_000;
        let bases = [
            build_manifest(indexes.clone().step_by(2).map(|index| (index, 0))),
            build_manifest(indexes.clone().map(|index| (index, 1))),
        ];
        let expected = build_manifest(
            indexes.map(|index| (index, if index % 3000 == 0 { 2 } else { index % 2 })),
        );

        let patch = ManifestPatch::new(&expected, &bases);
        assert!(patch.delta.len() < 3000, "{}", patch.delta.len());
        assert_eq!(patch.apply(&bases).unwrap().bytes(), expected.bytes());
        assert!(patch.apply(&bases[1..]).is_err());
    }
}
