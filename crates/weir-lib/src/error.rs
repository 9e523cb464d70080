//! The error that users see, with a stable code.

use std::path::Path;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A result whose error is an [`ApiError`].
pub type ApiResult<T> = Result<T, ApiError>;

/// Declares [`ErrorCode`] from one table, so that a code cannot lack a name or a status.
macro_rules! error_codes {
    ($($(#[$doc:meta])* $variant:ident = $name:literal, $http_status:literal, $exit_status:literal;)*) => {
        /// The machine-readable cause of an error. The names are stable: scripts match on them.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum ErrorCode {
            $($(#[$doc])* #[serde(rename = $name)] $variant,)*
        }

        impl ErrorCode {
            /// Returns the name that appears in JSON.
            pub fn as_str(self) -> &'static str {
                match self { $(ErrorCode::$variant => $name,)* }
            }

            /// Returns the HTTP status of a response with this code.
            pub fn get_http_status(self) -> u16 {
                match self { $(ErrorCode::$variant => $http_status,)* }
            }

            /// Returns the exit status of a command that fails with this code.
            pub fn get_exit_status(self) -> u8 {
                match self { $(ErrorCode::$variant => $exit_status,)* }
            }
        }
    };
}

/// The exit status that means "not yet", which is always safe to retry.
const RETRYABLE_EXIT_STATUS: u8 = 4;

error_codes! {
    /// The command line is malformed.
    Usage = "usage", 400, 2;
    /// A parameter, request body or input file is malformed.
    InvalidInput = "invalid_input", 400, 1;
    /// A path is absolute, or has an empty or reserved component.
    InvalidPath = "invalid_path", 400, 1;
    /// A configuration file is unreadable or inconsistent.
    InvalidConfig = "invalid_config", 400, 1;
    /// Content does not hash to the id that came with it.
    HashMismatch = "hash_mismatch", 400, 1;
    /// An id prefix matches several manifests.
    AmbiguousRevision = "ambiguous_revision", 400, 1;
    /// The token is absent, unknown, expired or revoked.
    Unauthenticated = "unauthenticated", 401, 1;
    /// The token, or a branch's policy, does not allow the operation.
    Forbidden = "forbidden", 403, 1;
    /// No such branch, path, hub or route.
    NotFound = "not_found", 404, 1;
    /// The directory is not inside a working tree.
    NotARepository = "not_a_repository", 404, 1;
    /// This node does not hold the id. It may still be in transit from another node.
    UnknownId = "unknown_id", 404, 4;
    /// The route does not take this HTTP method.
    MethodNotAllowed = "method_not_allowed", 405, 1;
    /// The manifest is deferred: some of its references are missing.
    NotVisible = "not_visible", 409, 4;
    /// A check that the branch requires has no result on the source yet.
    ChecksPending = "checks_pending", 409, 4;
    /// Another token has paused the branch's landings.
    BranchPaused = "branch_paused", 409, 4;
    /// The thing to be created exists.
    AlreadyExists = "already_exists", 409, 1;
    /// A merge has conflicts, or some of them are not resolved.
    MergeConflict = "merge_conflict", 409, 3;
    /// The operation would overwrite uncommitted or untracked work.
    UncommittedChanges = "uncommitted_changes", 409, 1;
    /// A commit would publish a token or a private key.
    CredentialsFound = "credentials_found", 409, 1;
    /// A git hook refused the commit.
    HookFailed = "hook_failed", 409, 1;
    /// The working tree has no changes.
    NothingToCommit = "nothing_to_commit", 409, 1;
    /// The operation does not apply in the current state, such as `merge --abort` without a merge.
    InvalidState = "invalid_state", 409, 1;
    /// The operation needs history beyond this leaf's scope.
    HistoryMissing = "history_missing", 409, 1;
    /// The peer belongs to another repository, or uses another format or protocol version.
    Incompatible = "incompatible", 409, 1;
    /// The cursor was issued by another node or for another query.
    InvalidCursor = "invalid_cursor", 400, 1;
    /// The input exceeds a fixed limit.
    LimitExceeded = "limit_exceeded", 413, 1;
    /// The token has too many deferred manifests.
    QuotaExceeded = "quota_exceeded", 429, 1;
    /// `verify` found a violation.
    VerificationFailed = "verification_failed", 500, 1;
    /// An operating system call failed.
    Io = "io", 500, 1;
    /// A bug.
    Internal = "internal", 500, 1;
    /// A stored copy failed its hash check and is being fetched again.
    Damaged = "damaged", 503, 4;
    /// The hub is catching up, and answers nothing until it has.
    Recovering = "recovering", 503, 4;
    /// The node is unreachable, overloaded, stopping or without peers.
    Unavailable = "unavailable", 503, 4;
    /// A wait ended before its condition held.
    Timeout = "timeout", 504, 4;
    /// A push was sent but not acknowledged in time. It may have been stored.
    OutcomeUnknown = "outcome_unknown", 504, 4;
    /// The disk has no space for the write.
    DiskFull = "disk_full", 507, 1;
}

/// An error as the CLI prints it and the HTTP API returns it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApiError {
    /// The stable cause.
    pub code: ErrorCode,
    /// What happened, with the values involved.
    pub message: String,
    /// What to do next.
    pub hint: Option<String>,
    /// Whether the same request may succeed later, unchanged.
    #[serde(default)]
    pub retryable: bool,
    /// Further fields of the JSON object, such as `id`, `missing` or `conflicts`.
    #[serde(flatten)]
    pub details: Map<String, Value>,
}

impl ApiError {
    /// Creates an error without a hint. `retryable` follows from `code`.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        ApiError {
            code,
            message: message.into(),
            hint: None,
            retryable: code.get_exit_status() == RETRYABLE_EXIT_STATUS,
            details: Map::new(),
        }
    }

    /// Sets the hint.
    #[must_use]
    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }

    /// Adds the field `name` to the JSON object.
    #[must_use]
    pub fn with_detail(mut self, name: &str, value: impl Serialize) -> Self {
        let value = serde_json::to_value(value).expect("error details serialize to JSON");
        self.details.insert(name.to_owned(), value);
        self
    }

    /// Writes `new_path` wherever the message or the hint has `old_path`.
    #[must_use]
    pub fn replace_path(mut self, old_path: &Path, new_path: &Path) -> Self {
        for text in [&mut self.message].into_iter().chain(&mut self.hint) {
            *text = text.replace(&*old_path.to_string_lossy(), &new_path.to_string_lossy());
        }
        self
    }

    /// Prefixes the message with `context`, such as the path that was being read.
    #[must_use]
    pub fn with_context(mut self, context: impl fmt::Display) -> Self {
        self.message = format!("{context}: {}", self.message);
        self
    }
}

impl fmt::Display for ApiError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for ApiError {}

/// The JSON document of a failure: `{"error": {...}}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorDocument {
    /// The failure.
    pub error: ApiError,
}

/// Names the file in an I/O error.
pub trait PathContext<T> {
    /// Converts the error, and prefixes its message with `path`.
    fn with_path(self, path: &Path) -> ApiResult<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> ApiResult<T> {
        self.map_err(|error| ApiError::from(error).with_context(path.display()))
    }
}

/// Returns whether `error` says that a path does not exist. No other I/O error means absence.
pub fn is_absent(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
    )
}
