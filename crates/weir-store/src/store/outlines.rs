//! Outlines: what the summary keeps of a manifest whose files were all stored before it.
//!
//! Such a manifest closes with its parents and its baseline. So the gate and the index need no second copy of its
//! entries, which only the log then holds, like a blob. Scoped leaves write outlines of what they fetch
//! (journal/design/leaf-growth.md), and hubs of every batch (journal/design/outlines-on-hubs.md).

use weir_format::{Artifact, FormatError, Id, Kind, Manifest, ManifestHeader, Reference};

use super::{SKIPPED_ENTRIES_METADATA_KEY, Store};
use crate::StoreError;
use crate::log::{Extent, Part};
use crate::schema::{ArtifactLocation, SummaryCopy};

/// Returns a manifest with no entries, and those fields of `header` that the gate and the index use.
pub(crate) fn build_outline(header: &ManifestHeader) -> Result<Manifest, FormatError> {
    let header = ManifestHeader {
        parents: header.parents.clone(),
        baseline: header.baseline,
        closed: header.closed,
        branch: header.branch.clone(),
        time_microseconds: header.time_microseconds,
        ..ManifestHeader::default()
    };
    Manifest::build(&header, [])
}

impl Store {
    /// Whether an outline that is published now proves that its files are stored. A skipped frame may have held one.
    pub(crate) fn trusts_outlines(&self) -> bool {
        self.get_metadata(SKIPPED_ENTRIES_METADATA_KEY).is_none()
    }

    /// Reads the form of an artifact from which the gate takes its references.
    pub(crate) fn read_outline_or_artifact(
        &self,
        reference: Reference,
    ) -> Result<Option<Artifact>, StoreError> {
        match reference.kind {
            Kind::Manifest => Ok(self
                .read_outline_or_manifest(reference.id)?
                .map(Artifact::Manifest)),
            _ => self.read_artifact(reference),
        }
    }

    /// Reads the outline of the manifest `id` if it has one, and otherwise the manifest. It needs only one intact file.
    pub(crate) fn read_outline_or_manifest(&self, id: Id) -> Result<Option<Manifest>, StoreError> {
        let Some(ArtifactLocation {
            extent: Extent { segment, .. },
            copy: Some(SummaryCopy::Outline { offset, length }),
        }) = self.find_location(Reference::manifest(id))?
        else {
            return self.read_manifest(id);
        };
        let extent = Extent {
            segment,
            offset,
            length,
        };
        if let Ok(mut bytes) = self.shared.segments.read(Part::Summary, extent)
            && let Ok(record) = weir_format::Record::read_from(&mut bytes)
            && let Ok(Artifact::Manifest(outline)) = record.decode(&[])
        {
            return Ok(Some(outline));
        }
        let manifest = self.read_manifest(id)?;
        Ok(manifest
            .map(|manifest| build_outline(manifest.header()))
            .transpose()?)
    }
}
