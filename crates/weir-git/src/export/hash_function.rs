//! The hash function of a new git repository (journal/bugs/git-bridge/sha256-side-branch-changes-ids-of-main.md).

use weir_history::SHA256_ID_LENGTH;

use super::refs;
use crate::process::GitRepository;
use crate::{Bridge, GitError, Result};

/// The hash function of a git repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum ObjectFormat {
    /// git's default.
    Sha1,
    /// SHA-256.
    Sha256,
}

impl ObjectFormat {
    /// Fails if `repository` has another hash function.
    pub(crate) fn check_repository(self, repository: &GitRepository<'_>) -> Result<()> {
        let expected: &str = self.into();
        let actual = repository.run(&["rev-parse", "--show-object-format"], b"")?;
        if actual.trim_ascii() != expected.as_bytes() {
            return Err(GitError::OtherObjectFormat(expected));
        }
        Ok(())
    }
}

impl Bridge<'_> {
    /// Returns the hash function of the root of the mainline of `main`, which no later import changes. Without `main`,
    /// it is SHA-256 if all imported roots have that.
    pub(crate) fn choose_object_format(&self) -> Result<ObjectFormat> {
        let is_sha256_id = |git_id: &str| git_id.len() == SHA256_ID_LENGTH;
        let roots = self.store.list_imported_roots()?;
        if !roots.iter().any(|root| is_sha256_id(root)) {
            return Ok(ObjectFormat::Sha1);
        }
        let mut uses_sha256 = roots.iter().all(|root| is_sha256_id(root));
        let heads = refs::list_branch_heads(self, &[])?;
        let mut next_id = heads.get("main").map(|heads| heads[0]);
        while let Some(id) = next_id
            && self.is_visible(id)?
        {
            let manifest = self.history.read_manifest(id)?;
            uses_sha256 = manifest.header().get_git_id().is_some_and(is_sha256_id);
            next_id = self.history.find_first_parent(manifest.header())?;
        }
        Ok(if uses_sha256 {
            ObjectFormat::Sha256
        } else {
            ObjectFormat::Sha1
        })
    }
}
