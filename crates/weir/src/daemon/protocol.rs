//! The messages of the socket API, which docs/reference/socket-api.md specifies.
//!
//! A message is one line of JSON. One with a `byte_count` is followed by that many raw bytes. The
//! protocol passes no descriptors, so any pair of byte streams can carry it.

use std::io::{self, BufRead, Read};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use weir_format::{Id, Kind};
use weir_lib::progress::ProgressUpdate;
use weir_lib::{ApiError, LocalPath};

/// How often the daemon shows a waiting client that it is alive.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The version of the program. A command line restarts a daemon of an earlier one.
pub(crate) const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The most raw bytes after one message, which bounds the memory of `cat` and `git import`.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The most bytes of a file that a client returns. Each sandboxed tree adds about 2 KB to its host's mount table.
pub(crate) const MAX_PROOF_FILE_BYTES: usize = 32 << 20;
/// The operation that returns a [`DaemonStatus`].
pub(crate) const STATUS_OPERATION: &str = "daemon_status";
/// The operation that makes the daemon exit.
pub(crate) const STOP_OPERATION: &str = "stop_daemon";

/// An operation to run, and its caller.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Request {
    pub operation: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parameters: Option<Box<RawValue>>,
    /// The root of the working tree.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tree: Option<LocalPath>,
    /// Where relative paths start, if not at `tree`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub directory: Option<LocalPath>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// The [`hash_token`] of a token that the daemon may learn only if it has it already.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_hash: Option<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_seconds: Option<f64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub progress: bool,
    /// Whether the client deletes the operation's record, instead of the daemon.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_record: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caller: Option<weir_worktree::Caller>,
    /// The client's [`VERSION`], which the daemon must serve.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
}

/// What the daemon sends for a request whose result is a `T`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reply<T = ()> {
    /// The operation is running. The first heartbeat precedes all of its effects.
    Heartbeat {},
    Notice(String),
    Progress(Option<ProgressUpdate>),
    /// A part of the output stream follows.
    Output {
        byte_count: usize,
    },
    /// The operation has made this manifest durable.
    Committed(Id),
    /// The path of the operation's record, for a request with `keep_record`.
    Record(LocalPath),
    /// The operation continues when the client has sent a [`CallbackResult`].
    Callback(Callback),
    /// The last reply to a request that succeeded.
    Result(T),
    /// The last reply to a request that failed.
    Error(ApiError),
    /// The daemon closes the connection, and starts no further request on it.
    Closed {},
}

/// Work that the client does, with its own permissions and its own view of the file system.
#[derive(Debug, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub(crate) enum Callback {
    /// Open `path` as the input, in place of the previous one.
    OpenInput { path: LocalPath },
    /// Return the input's next bytes, or none at its end.
    ReadInput { max_byte_count: usize },
    /// Return the content of the file `path`.
    ReadFile { path: LocalPath },
    /// Create the empty file `path`, which the daemon then deletes.
    CreateFile { path: LocalPath },
    /// Create the empty directory `path`, which the daemon then deletes.
    CreateDirectory { path: LocalPath },
}

/// The client's answer to a [`Callback`].
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct CallbackResult {
    pub byte_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
}

/// The result of [`STATUS_OPERATION`] and [`STOP_OPERATION`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DaemonStatus {
    pub pid: u32,
    pub version: String,
}

/// Returns a digest of `token` that no hub accepts or stores.
pub(crate) fn hash_token(token: &str) -> Id {
    Id::compute(Kind::Blob, format!("weir daemon token\0{token}").as_bytes())
}

/// Returns the line of `message`, followed by `payload`.
pub(crate) fn encode_message(message: &impl Serialize, payload: &[u8]) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(message).expect("messages serialize to JSON");
    bytes.push(b'\n');
    bytes.extend_from_slice(payload);
    bytes
}

/// Reads one message. A line over `max_bytes` fails with `FileTooLarge`, and is read only in part.
/// A line that is not a `T` fails with `InvalidData`.
pub(crate) fn read_message<T: DeserializeOwned>(
    reader: &mut impl BufRead,
    max_bytes: usize,
) -> io::Result<T> {
    let mut line = Vec::new();
    reader.take(max_bytes as u64).read_until(b'\n', &mut line)?;
    if line.ends_with(b"\n") {
        serde_json::from_slice(&line).map_err(build_malformed_error)
    } else if line.len() == max_bytes {
        let message = format!("a message on the daemon's socket exceeds {max_bytes} bytes");
        Err(io::Error::new(io::ErrorKind::FileTooLarge, message))
    } else {
        Err(io::ErrorKind::UnexpectedEof.into())
    }
}

/// Reads the raw bytes that follow a message.
pub(crate) fn read_payload(
    reader: &mut impl Read,
    byte_count: usize,
    max_bytes: usize,
) -> io::Result<Vec<u8>> {
    if byte_count > max_bytes {
        return Err(build_malformed_error(format!(
            "byte_count {byte_count} exceeds {max_bytes}"
        )));
    }
    let mut payload = vec![0; byte_count];
    reader.read_exact(&mut payload)?;
    Ok(payload)
}

/// Returns the error for a message that breaks the protocol.
pub(crate) fn build_malformed_error(cause: impl std::fmt::Display) -> io::Error {
    let message = format!("malformed message on the daemon's socket: {cause}");
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    #[test]
    fn request_round_trips_empty_quoted_and_non_utf8_paths() {
        for bytes in [&b""[..], b"/tree/\xff\n", b"\"a\\xff\""] {
            let request = Request {
                directory: Some(OsStr::from_bytes(bytes).into()),
                ..Request::default()
            };
            let line = encode_message(&request, &[]);
            let decoded: Request = read_message(&mut &line[..], line.len()).unwrap();
            assert_eq!(decoded.directory, request.directory);
        }
    }

    #[test]
    fn unknown_truncated_and_oversized_messages_are_refused() {
        let read_error =
            |mut bytes: &[u8]| read_message::<Reply>(&mut bytes, 16).unwrap_err().kind();
        assert_eq!(read_error(b"{\"other\":1}\n"), io::ErrorKind::InvalidData);
        assert_eq!(
            read_error(b"{\"notice\":\"\"}"),
            io::ErrorKind::UnexpectedEof
        );
        assert_eq!(read_error(&[b' '; 17]), io::ErrorKind::FileTooLarge);
        let error = read_payload(&mut io::empty(), usize::MAX, MAX_PAYLOAD_BYTES).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}
