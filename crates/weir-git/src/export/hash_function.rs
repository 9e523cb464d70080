//! The hash function of a new git repository (journal/bugs/git-bridge/sha256-side-branch-changes-ids-of-main.md).

use weir_format::{Manifest, ManifestHeader};
use weir_history::{RecordSink, SHA256_ID_LENGTH};

use super::refs;
use crate::{Bridge, Result};

/// Has a closed manifest if `main` existed before the first import of a SHA-256 repository.
const MARKER_BRANCH: &str = "weir/keep-hash-function";

impl Bridge<'_> {
    /// Writes the manifest of [`MARKER_BRANCH`] if `new_manifests` would change the git ids of `main`.
    pub(crate) fn keep_hash_function(
        &self,
        new_manifests: &[Manifest],
        sink: &dyn RecordSink,
    ) -> Result<()> {
        let mut headers = new_manifests.iter().map(Manifest::header);
        let is_sha256_root = |header: &ManifestHeader| {
            header.parents.is_empty() && header.get_git_id().map(str::len) == Some(SHA256_ID_LENGTH)
        };
        if headers.any(is_sha256_root)
            && (self.store.list_imported_roots()?.iter()).all(|root| root.len() != SHA256_ID_LENGTH)
            && !self.store.list_heads(Some("main"), false)?.is_empty()
        {
            let header = ManifestHeader {
                closed: true,
                branch: MARKER_BRANCH.to_owned(),
                author: "weir".to_owned(),
                message: "Keep the hash function of main".to_owned(),
                ..ManifestHeader::default()
            };
            sink.write_manifest(&Manifest::build(&header, [])?)?;
        }
        Ok(())
    }

    /// Returns whether the history was imported from a repository of SHA-256. If both hash functions were imported, or
    /// `main` preceded the import, the oldest imported commit on the mainline of `main` decides.
    pub(crate) fn uses_sha256(&self) -> Result<bool> {
        let roots = self.store.list_imported_roots()?;
        let mut id_length = roots.first().map(String::len);
        let is_kept = !self
            .store
            .list_heads(Some(MARKER_BRANCH), false)?
            .is_empty();
        id_length = id_length.filter(|_| !is_kept);
        if is_kept || roots.iter().any(|root| Some(root.len()) != id_length) {
            let heads = refs::list_branch_heads(self, &[])?;
            let mut next_id = heads.get("main").map(|heads| heads[0]);
            while let Some(id) = next_id
                && self.is_visible(id)?
            {
                let manifest = self.history.read_manifest(id)?;
                id_length = manifest.header().get_git_id().map(str::len).or(id_length);
                next_id = manifest.header().parents.first().copied();
            }
        }
        Ok(id_length == Some(SHA256_ID_LENGTH))
    }
}
