//! The search for credentials in what a client writes.

use std::collections::{BTreeSet, HashMap};

use weir_format::{Id, Manifest, Reference};
use weir_history::{CredentialScanner, check_header_credentials};
use weir_lib::{ApiError, ApiResult, ErrorCode, LocalQueries};

/// The content of a request in which a search without a path finds a credential.
#[derive(Default)]
pub(super) struct SuspectContent(HashMap<Reference, Vec<u8>>);

impl SuspectContent {
    pub(super) fn insert_if_suspect(&mut self, reference: Reference, content: &[u8]) {
        if !CredentialScanner::scan_content(b"", content).is_empty() {
            self.0.insert(reference, content.to_vec());
        }
    }

    /// Fails if this content, or a path, message or branch name of `manifests`, adds a credential.
    /// `entry_paths` are the paths that the client wrote, each with its content.
    pub(super) fn check_push(
        mut self,
        manifests: &[Manifest],
        entry_paths: &[(Vec<u8>, Reference)],
        queries: &LocalQueries,
    ) -> ApiResult<()> {
        let history = queries.history();
        let mut earlier_ids = BTreeSet::new();
        for header in manifests.iter().map(Manifest::header) {
            check_header_credentials(header)?;
            earlier_ids.extend(header.parents.iter().chain(&header.baseline));
        }
        let is_visible = |id: &Id| queries.require_visible(*id).is_ok();
        let parents = Vec::from_iter(earlier_ids.into_iter().filter(is_visible));
        for (path, reference) in entry_paths {
            history.check_path_credentials(path, &parents)?;
            if let Some(content) = self.0.remove(reference) {
                history.check_content_credentials(path, &content, *reference, &parents)?;
            }
        }
        for (reference, content) in self.0 {
            history.check_content_credentials(b"", &content, reference, &[])?;
        }
        Ok(())
    }
}

/// Names the override in an error that refuses a credential.
pub(super) fn add_override_hint(error: impl Into<ApiError>) -> ApiError {
    let error = error.into();
    if error.code != ErrorCode::CredentialsFound {
        return error;
    }
    error.with_hint(
        "every write is replicated permanently. Remove it, or pass `allow_credentials=true` if it is not secret",
    )
}
