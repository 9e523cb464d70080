//! What a token may do. Every interface asks [`Token::authorize`], or [`Limits::authorize`] where it has only the limits.

use serde::{Deserialize, Serialize};
use weir_format::codec::Reader;
use weir_format::limits::{MAX_NAME_BYTES, MAX_TOKEN_GLOB_BYTES};
use weir_format::{FormatError, ManifestHeader, escape_path};

use super::glob::{covers_branch_glob, covers_path_glob, matches_branch, matches_path};
use crate::codec::{read_names, write_names};
use crate::{ADMIN_TOKEN_NAME, Access, ErrorCode, SyncError, Token};

/// Begins the branches of the uploaded Git LFS objects. Each is a closed manifest without parents, which closes nothing.
pub const LFS_BRANCH_PREFIX: &str = "weir/lfs/";

/// One thing that a client does with a token.
#[derive(Clone, Copy, Debug)]
pub enum Action<'a> {
    /// Storing blobs or Git LFS objects, or asking for a landing whose details the leader checks.
    Write,
    /// Storing a commit on this branch that no hub holds.
    Commit(&'a str),
    /// Closing a head of this branch.
    Close(&'a str),
    /// Holding the lock with which git servers order their pushes to this branch.
    Lock(&'a str),
    /// Landing a source that is on this branch, which closes it.
    LandSource(&'a str),
    /// Making a tip that differs from the previous one in this path.
    LandPath(&'a [u8]),
    /// Landing another branch's commits without their change of this path.
    DropPath(&'a [u8]),
    /// Landing into this unprotected branch, which protects it.
    Protect(&'a str),
    /// Creating a tag.
    CreateTag,
    /// Recording a result of this check.
    SetCheck(&'a str),
    /// Changing a branch's protection or policy.
    SetPolicy,
}

impl<'a> Action<'a> {
    /// Returns the action of storing a new manifest with `header`.
    pub fn from_header(header: &'a ManifestHeader) -> Self {
        if header.closed
            && header.parents.is_empty()
            && header.branch.starts_with(LFS_BRANCH_PREFIX)
        {
            Self::Write
        } else if header.closed {
            Self::Close(&header.branch)
        } else {
            Self::Commit(&header.branch)
        }
    }
}

/// The branches and paths to which a token is confined. An empty list allows all.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Globs of the branches that it may commit on, close and land.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<String>,
    /// Globs of the paths that its landings may change.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub paths: Vec<String>,
}

impl Limits {
    /// Validates both lists of globs.
    pub fn new(branches: Vec<String>, paths: Vec<String>) -> Result<Self, FormatError> {
        let limits = Self { branches, paths };
        limits.validate()?;
        Ok(limits)
    }

    pub(super) fn validate(&self) -> Result<(), FormatError> {
        let globs = || self.branches.iter().chain(&self.paths);
        let total_bytes = globs().map(|glob| glob.len() as u64 + 1).sum();
        FormatError::check_limit("size of a token's globs", total_bytes, MAX_TOKEN_GLOB_BYTES)?;
        let refuse = |glob: &str, reason: &str| {
            Err(FormatError::malformed("glob", format!("{glob:?} {reason}")))
        };
        for glob in globs() {
            FormatError::check_limit("glob length", glob.len() as u64, MAX_NAME_BYTES)?;
            if glob.contains(char::is_control) {
                return refuse(glob, "has a control character");
            }
        }
        for glob in &self.branches {
            if glob.is_empty() || glob.contains([' ', '[']) {
                return refuse(
                    glob,
                    "is empty, or has a space or `[`; the wildcards are `*` and `?`",
                );
            }
        }
        for glob in &self.paths {
            let mut components = glob.strip_suffix('/').unwrap_or(glob).split('/');
            if components.any(|component| matches!(component, "" | "." | "..")) {
                return refuse(
                    glob,
                    "is not a path from the repository's root, such as docs/**",
                );
            }
        }
        Ok(())
    }

    /// Whether they confine nothing.
    pub fn is_empty(&self) -> bool {
        self.branches.is_empty() && self.paths.is_empty()
    }

    /// Fails with [`ErrorCode::PermissionDenied`] if they forbid `action` to the token `token_name`.
    pub fn authorize(&self, token_name: &str, action: Action<'_>) -> Result<(), SyncError> {
        let check_branch = |verb: &str, branch: &str| {
            let is_allowed = self.branches.is_empty()
                || self
                    .branches
                    .iter()
                    .any(|glob| matches_branch(glob, branch));
            let globs = || self.branches.join(", ");
            (!is_allowed)
                .then(|| format!("{verb} {branch}: it is limited to the branches {}", globs()))
        };
        let refusal = match action {
            _ if self.is_empty() => None,
            Action::Write | Action::SetCheck(_) => None,
            Action::Commit(branch) => check_branch("commit on", branch),
            Action::Close(branch) => check_branch("close", branch),
            Action::Lock(branch) => check_branch("push to", branch),
            Action::LandSource(branch) => check_branch("land, and so close, a commit of", branch)
                .map(|text| {
                    text + ". Start one of those from the target, merge the commit, and land that"
                }),
            Action::LandPath(path) | Action::DropPath(path) => {
                let text = String::from_utf8_lossy(path);
                let is_allowed = self.paths.is_empty()
                    || self.paths.iter().any(|glob| matches_path(glob, &text));
                (!is_allowed).then(|| {
                    let (path, globs) = (escape_path(path), self.paths.join(", "));
                    let verb = match action {
                        Action::DropPath(_) => "undo another branch's",
                        _ => "land a",
                    };
                    format!("{verb} change of {path}: it is limited to the paths {globs}")
                })
            }
            Action::Protect(branch) => Some(format!(
                "land into {branch}, which is not protected: a token with limits protects no branch, so run \
                 `weir branch protect {branch}` as the administrator"
            )),
            Action::CreateTag => Some("create a tag: a token with limits makes none".to_owned()),
            Action::SetPolicy => Some("change a branch's protection".to_owned()),
        };
        refusal.map_or(Ok(()), |text| Err(make_refusal(token_name, &text)))
    }

    /// Describes something that these limits allow and `outer` does not, if there may be any.
    pub(super) fn find_excess(&self, outer: &Self) -> Option<String> {
        let find_glob =
            |noun, inner: &[String], outer: &[String], covers: fn(&str, &str) -> bool| {
                let is_covered = |glob: &&String| outer.iter().any(|outer| covers(outer, glob));
                let excess = match inner {
                    _ if outer.is_empty() => return None,
                    [] => "*",
                    _ => inner.iter().find(|glob| !is_covered(glob))?,
                };
                Some(format!(
                    "the {noun} {excess}, which are not within {}",
                    outer.join(", ")
                ))
            };
        find_glob(
            "branches",
            &self.branches,
            &outer.branches,
            covers_branch_glob,
        )
        .or_else(|| find_glob("paths", &self.paths, &outer.paths, covers_path_glob))
    }

    pub(crate) fn write_to(&self, output: &mut Vec<u8>) {
        write_names(output, &self.branches);
        write_names(output, &self.paths);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        Self::new(
            read_names(reader, "branch glob")?,
            read_names(reader, "path glob")?,
        )
    }
}

impl Token {
    /// Fails with [`ErrorCode::PermissionDenied`] unless the token allows `action`.
    pub fn authorize(&self, action: Action<'_>) -> Result<(), SyncError> {
        let message = match action {
            Action::SetCheck(name) if self.checks.iter().any(|check| check == name) => {
                return Ok(());
            }
            Action::SetCheck(name) => {
                let text = format!(
                    "set the check {name}, which needs one from `weir token create --check {name}`"
                );
                return Err(make_refusal(&self.name, &text));
            }
            _ if self.access == Access::Read => format!("the token {:?} is read-only", self.name),
            Action::SetPolicy if self.name != ADMIN_TOKEN_NAME => {
                "only the administrator's token can change a branch's protection".to_owned()
            }
            _ => return self.limits.authorize(&self.name, action),
        };
        Err(SyncError::new(ErrorCode::PermissionDenied, message))
    }
}

fn make_refusal(token_name: &str, text: &str) -> SyncError {
    let message = format!("the token {token_name:?} may not {text}");
    SyncError::new(ErrorCode::PermissionDenied, message)
}
