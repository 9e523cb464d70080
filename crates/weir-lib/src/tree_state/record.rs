//! What an operation remembers until its caller has seen its outcome, so that a retry has its effect
//! only once.
//!
//! Some operations change the meaning of their own parameters: after `revert HEAD`, `HEAD` is the
//! revert. And a leaf sends a commit to a hub while its own write runs, so after a failure the hubs
//! may have a commit that the leaf lacks; with the same time, the retry makes the same manifest.
//!
//! The process that runs an operation writes the record, and the caller deletes it. So an operation
//! that finds its record is a retry, whichever process was killed and when.

use std::fs;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde_json::{Value, json};
use weir_format::{Id, Kind};
use weir_node::LEAF_DIRECTORY;
use weir_os::files::{allow_absence, replace_file};
use weir_worktree::Description;

use crate::operations::Operation;
use crate::operations::check::SetCheckRequest;
use crate::operations::tag::CreateTagRequest;
use crate::{ApiError, ApiResult, Context, ErrorCode, PathContext, Session};

const LINK_PREFIX: &str = "operation-";
/// Starts the name of the record of an operation that `push` does not complete.
const REQUEST_LINK_PREFIX: &str = "request-";
/// XFS stores no longer target in a symlink.
const MAX_LINK_TARGET_BYTES: usize = 1023;

/// Returns the wall clock as a manifest's time.
pub fn get_time_microseconds() -> i64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_micros() as i64
}

/// The record of one request by one author in one working tree. It is a symlink whose target is an
/// encoded attempt, since one system call creates that whole. An attempt that is too long for that is in a file.
pub struct OperationRecord {
    link_path: PathBuf,
}

/// What an attempt has decided.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Attempt {
    /// The manifest that was checked out.
    pub start_id: Option<Id>,
    /// What the request's revisions meant, in their order.
    pub target_ids: Vec<Id>,
    /// The time of its commit.
    pub time_microseconds: i64,
    /// Whether the caller has been told that the commit exists, and that only its push remains.
    pub awaits_push: bool,
    /// The commit that it made or ended at.
    pub result_id: Option<Id>,
    /// Whether the tree has committed another manifest, or has run `land`, since `result_id`.
    pub has_later_commit: bool,
    /// The later tip that it checked out in place of the landing of `result_id`.
    pub checkout_id: Option<Id>,
    /// What it may do, if it is a `land --wait` that has sent a request.
    pub permissions: Option<LandingPermissions>,
}

/// What a `land --wait` may do beyond landing an open source on a protected branch. The command's start decides that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct LandingPermissions {
    pub may_land_closed_source: bool,
    pub may_protect_branch: bool,
}

impl OperationRecord {
    /// Locates the record of `request`. Another timeout does not make it another request.
    pub fn locate<R: Operation>(request: &R, tree_root: &Path, context: &Context) -> Self {
        let key = compute_key(request, &context.environment.author);
        let prefix = if ![SetCheckRequest::NAME, CreateTagRequest::NAME].contains(&R::NAME) {
            LINK_PREFIX
        } else {
            REQUEST_LINK_PREFIX
        };
        let name = format!("{prefix}{key:.16}");
        OperationRecord {
            link_path: tree_root.join(LEAF_DIRECTORY).join(name),
        }
    }

    /// Returns the record with the file name `name` in the tree at `tree_root`, unless no record has such a name.
    pub fn from_name(name: &str, tree_root: &Path) -> Option<Self> {
        let key = (name.strip_prefix(REQUEST_LINK_PREFIX)).or(name.strip_prefix(LINK_PREFIX))?;
        key.bytes()
            .all(|byte| byte.is_ascii_hexdigit())
            .then(|| OperationRecord {
                link_path: tree_root.join(LEAF_DIRECTORY).join(name),
            })
    }

    /// Returns the path of the record, which need not exist.
    pub fn get_path(&self) -> &Path {
        &self.link_path
    }

    /// Records that the caller has the outcome, which is a success or else `error_code`. After a
    /// final one, the same request is a new operation.
    pub fn acknowledge_outcome(&self, error_code: Option<ErrorCode>) -> ApiResult<()> {
        if Self::is_final_outcome(error_code) {
            return self.remove_attempt();
        }
        if error_code == Some(ErrorCode::OutcomeUnknown)
            && let Some(attempt) = self.read_attempt()?
        {
            self.write_attempt(&Attempt {
                awaits_push: true,
                ..attempt
            })?;
        }
        Ok(())
    }

    /// Returns whether acknowledging a success, or else `error_code`, may change the record.
    pub fn is_changed_by_outcome(error_code: Option<ErrorCode>) -> bool {
        Self::is_final_outcome(error_code) || error_code == Some(ErrorCode::OutcomeUnknown)
    }

    /// Returns whether acknowledging a success, or else `error_code`, deletes the record.
    pub fn is_final_outcome(error_code: Option<ErrorCode>) -> bool {
        matches!(error_code, None | Some(ErrorCode::MergeConflict))
    }

    /// Returns the records of a working tree whose operations a push completes.
    pub(crate) fn list_awaiting_push(tree_root: &Path) -> ApiResult<Vec<Self>> {
        let attempts = Self::list_attempts(tree_root)?.into_iter();
        Ok(attempts
            .filter_map(|(record, attempt)| attempt.awaits_push.then_some(record))
            .collect())
    }

    /// Notes in the record of each earlier merge, revert or cherry-pick that the tree commits `id`, or without one runs `land`.
    pub(crate) fn record_later_commit(id: Option<Id>, tree_root: &Path) -> ApiResult<()> {
        for (record, attempt) in Self::list_attempts(tree_root)? {
            if !attempt.target_ids.is_empty()
                && attempt
                    .result_id
                    .is_some_and(|result_id| Some(result_id) != id)
                && !attempt.has_later_commit
            {
                record.write_attempt(&Attempt {
                    has_later_commit: true,
                    ..attempt
                })?;
            }
        }
        Ok(())
    }

    /// Notes in the record of the merge, revert or cherry-pick which committed `result_id` that it checks out `checkout_id`.
    pub(crate) fn record_checkout(
        result_id: Id,
        checkout_id: Id,
        tree_root: &Path,
    ) -> ApiResult<()> {
        for (record, attempt) in Self::list_attempts(tree_root)? {
            if !attempt.target_ids.is_empty() && attempt.result_id == Some(result_id) {
                record.write_attempt(&Attempt {
                    checkout_id: Some(checkout_id),
                    ..attempt
                })?;
                record.sync_directory()?;
            }
        }
        Ok(())
    }

    /// Deletes the records of the attempts that committed one of `result_ids`.
    pub(crate) fn remove_attempts_of(result_ids: &[Id], tree_root: &Path) -> ApiResult<()> {
        for (record, attempt) in Self::list_attempts(tree_root)? {
            if attempt.result_id.is_some_and(|id| result_ids.contains(&id)) {
                record.remove_attempt()?;
            }
        }
        Ok(())
    }

    /// Adds `permissions` to the attempt, durably, so that its retry has the same.
    pub(crate) fn record_permissions(&self, permissions: LandingPermissions) -> ApiResult<()> {
        match self.read_attempt()? {
            Some(attempt) if attempt.permissions != Some(permissions) => {
                self.write_attempt(&Attempt {
                    permissions: Some(permissions),
                    ..attempt
                })?;
                self.sync_directory()
            }
            _ => Ok(()),
        }
    }

    fn list_attempts(tree_root: &Path) -> ApiResult<Vec<(Self, Attempt)>> {
        let directory = tree_root.join(LEAF_DIRECTORY);
        let mut attempts = Vec::new();
        for entry in fs::read_dir(&directory).with_path(&directory)? {
            let name = entry.with_path(&directory)?.file_name();
            let link_path = directory.join(&name);
            let record = OperationRecord { link_path };
            if name.as_encoded_bytes().starts_with(LINK_PREFIX.as_bytes())
                && let Some(attempt) = record.read_attempt()?
            {
                attempts.push((record, attempt));
            }
        }
        Ok(attempts)
    }

    /// Returns the earlier attempt whose final outcome the caller has not seen, if there is one.
    pub(crate) fn read_attempt(&self) -> ApiResult<Option<Attempt>> {
        let target = match fs::read_link(&self.link_path) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                fs::read_to_string(&self.link_path).map(PathBuf::from)
            }
            result => result,
        };
        let target = allow_absence(target).with_path(&self.link_path)?;
        // Only a record that was never fsynced can be malformed, and it may as well be absent.
        Ok(target.and_then(|target| Attempt::decode(target.to_str()?)))
    }

    /// Records an attempt from the checked-out manifest, and calls `make_change` with it. An error
    /// names the commit that the attempt may have published.
    pub(crate) fn run_attempt<T>(
        &self,
        target_ids: &[Id],
        session: &Session,
        context: &Context,
        make_change: impl FnOnce(&Attempt) -> ApiResult<T>,
    ) -> ApiResult<T> {
        context.get_caller().check_tree_access(session.tree_root)?;
        let start_id = session.get_current_id(context)?;
        // A daemon that was paused must not go on beside the retry of a caller that has timed out.
        session.leaf.check_caller(context)?;
        let attempt = match self.read_attempt()? {
            Some(earlier) if earlier.start_id == start_id && earlier.target_ids == target_ids => {
                earlier
            }
            _ => {
                let attempt = Attempt {
                    start_id,
                    target_ids: target_ids.to_vec(),
                    time_microseconds: get_time_microseconds(),
                    awaits_push: false,
                    result_id: None,
                    has_later_commit: false,
                    checkout_id: None,
                    permissions: None,
                };
                self.write_attempt(&attempt)?;
                attempt
            }
        };
        self.sync_attempt(&attempt)?;
        make_change(&attempt).or_else(|error| {
            if let Some(id) = session.sink.get_last_manifest_id() {
                return Err(describe_partial_failure(error, id));
            }
            self.end_attempt(error)
        })
    }

    /// Returns `error`, of an attempt that committed nothing, and deletes the record unless a retry should find it.
    pub(crate) fn end_attempt<T>(&self, error: ApiError) -> ApiResult<T> {
        if !error.retryable && !matches!(error.code, ErrorCode::Io | ErrorCode::DiskFull) {
            self.remove_attempt()?;
        }
        Err(error)
    }

    /// Adds the attempt's commit, so that a retry finds it wherever the working tree is by then.
    pub(crate) fn record_result(&self, id: Id) -> ApiResult<()> {
        let update = || match self.read_attempt()? {
            Some(attempt) if attempt.result_id != Some(id) => self.write_attempt(&Attempt {
                result_id: Some(id),
                ..attempt
            }),
            _ => Ok(()),
        };
        update().map_err(|error| describe_partial_failure(error, id))
    }

    /// Deletes the record.
    pub(crate) fn remove_attempt(&self) -> ApiResult<()> {
        let Some(attempt) = self.read_attempt()? else {
            return Ok(());
        };
        allow_absence(fs::remove_file(&self.link_path)).with_path(&self.link_path)?;
        self.sync_attempt(&attempt)
    }

    fn write_attempt(&self, attempt: &Attempt) -> ApiResult<()> {
        let text = attempt.encode();
        let suffix = get_time_microseconds().to_string();
        let new_path = self.link_path.with_extension(suffix);
        if text.len() > MAX_LINK_TARGET_BYTES {
            return replace_file(&self.link_path, &new_path, 0o600, |file| {
                file.write_all(text.as_bytes())
            })
            .with_path(&self.link_path);
        }
        match symlink(&text, &self.link_path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                symlink(&text, &new_path).with_path(&new_path)?;
                fs::rename(&new_path, &self.link_path).with_path(&self.link_path)
            }
            result => result.with_path(&self.link_path),
        }
    }

    /// Losing the record of a commit costs at most a duplicate, so it gets no fsync.
    fn sync_attempt(&self, attempt: &Attempt) -> ApiResult<()> {
        if attempt.target_ids.is_empty() {
            return Ok(());
        }
        self.sync_directory()
    }

    /// Makes the tree's records, and their deletions, durable.
    pub(crate) fn sync_directory(&self) -> ApiResult<()> {
        let directory = self.link_path.parent().expect("the record is in `.weir`");
        weir_os::files::sync_directory(directory).with_path(directory)
    }
}

impl Attempt {
    /// Returns the description of the attempt's commit.
    pub(crate) fn describe_commit<'a>(
        &self,
        message: &'a str,
        context: &'a Context,
    ) -> Description<'a> {
        Description {
            author: &context.environment.author,
            message,
            time_microseconds: self.time_microseconds,
        }
    }

    fn encode(&self) -> String {
        let [start_id, result_id, checkout_id] = [self.start_id, self.result_id, self.checkout_id]
            .map(|id| id.map(|id| id.to_string()).unwrap_or_default());
        let target_ids: Vec<_> = self.target_ids.iter().map(Id::to_string).collect();
        let permissions = self.permissions.map_or(String::new(), |permissions| {
            format!(
                "{}:{}",
                permissions.may_land_closed_source, permissions.may_protect_branch
            )
        });
        format!(
            "{start_id}:{}:{}:{}:{result_id}:{}:{checkout_id}:{permissions}",
            target_ids.join(","),
            self.time_microseconds,
            self.awaits_push,
            self.has_later_commit
        )
    }

    /// The record of an earlier version lacks the last fields.
    fn decode(text: &str) -> Option<Self> {
        let mut fields = text.split(':');
        Some(Attempt {
            start_id: fields.next()?.parse().ok(),
            target_ids: fields.next()?.split(',').flat_map(str::parse).collect(),
            time_microseconds: fields.next()?.parse().ok()?,
            awaits_push: fields.next()?.parse().ok()?,
            result_id: fields.next().and_then(|field| field.parse().ok()),
            has_later_commit: fields.next() == Some("true"),
            checkout_id: fields.next().and_then(|field| field.parse().ok()),
            permissions: (fields.next().zip(fields.next())).map(|(first, second)| {
                LandingPermissions {
                    may_land_closed_source: first == "true",
                    may_protect_branch: second == "true",
                }
            }),
        })
    }
}

/// Hashes the request as the socket API spells it. Parameters that are unset are left out, so the key
/// stays the same in a version that has more of them.
fn compute_key<R: Operation>(request: &R, author: &str) -> Id {
    let mut parameters = json!(request);
    if let Value::Object(fields) = &mut parameters {
        fields.retain(|_, value| ![json!(null), json!(false), json!([])].contains(value));
        fields.sort_keys();
    }
    let text = json!([author, R::NAME, parameters]).to_string();
    Id::compute(Kind::Blob, text.as_bytes())
}

fn describe_partial_failure(error: ApiError, id: Id) -> ApiError {
    error
        .with_context(format!(
            "{id:.12} may be published, but is not finished here"
        ))
        .with_hint("fix the cause and run the same command again, which finishes that commit")
        .with_detail("id", id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operations::revert::RevertRequest;

    #[test]
    fn record_without_a_result_field_is_read() {
        let id = Id::compute(Kind::Blob, b"");
        let expected_attempt = Attempt {
            start_id: None,
            target_ids: vec![id],
            time_microseconds: 7,
            awaits_push: true,
            result_id: None,
            has_later_commit: false,
            checkout_id: None,
            permissions: None,
        };
        let attempt = Attempt::decode(&format!(":{id}:7:true"));
        assert_eq!(attempt, Some(expected_attempt));
    }

    #[test]
    fn key_depends_only_on_the_documented_names_of_the_parameters_that_are_set() {
        let request = RevertRequest {
            revision: "HEAD".to_owned(),
            ..RevertRequest::default()
        };
        let expected_text = br#"["agent","revert",{"revision":"HEAD"}]"#;
        assert_eq!(
            compute_key(&request, "agent"),
            Id::compute(Kind::Blob, expected_text)
        );
    }
}
