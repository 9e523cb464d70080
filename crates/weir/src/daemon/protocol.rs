//! The frames that a command-line client and the daemon exchange over the leaf's Unix socket.
//!
//! A frame is a tag byte, a little-endian `u32` length and a payload. A connection carries one command: the
//! client sends a [`Request`], and the daemon streams the command's output and then its exit status.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::time::Duration;

use weir_format::limits::MAX_COMMAND_FRAME_BYTES;

use crate::context::Environment;

/// How often the daemon shows a waiting client that it is alive.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The version of the program, which a client and its daemon must share.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

const HEADER_BYTES: usize = 5;

/// The type of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Tag {
    /// Client to daemon: an encoded [`Request`].
    Request = 0,
    /// Daemon to client: the command is running. The first one precedes any effect of the command.
    Heartbeat = 1,
    /// Daemon to client: bytes for stdout.
    Stdout = 2,
    /// Daemon to client: bytes for stderr.
    Stderr = 3,
    /// Daemon to client: a `u32` count of bytes to read. Client to daemon: the bytes, none at end of file.
    Stdin = 4,
    /// Daemon to client: the id of a manifest that the command has made durable.
    Committed = 5,
    /// Daemon to client: the exit status. The last frame.
    Exit = 6,
}

/// Returns the bytes of a frame.
pub fn encode_frame(tag: Tag, payload: &[u8]) -> Vec<u8> {
    [
        &[tag as u8][..],
        &(payload.len() as u32).to_le_bytes(),
        payload,
    ]
    .concat()
}

/// Writes one frame.
pub fn write_frame(mut stream: impl Write, tag: Tag, payload: &[u8]) -> io::Result<()> {
    stream.write_all(&encode_frame(tag, payload))
}

/// Reads one frame.
pub fn read_frame(mut stream: impl Read) -> io::Result<(Tag, Vec<u8>)> {
    use Tag::*;
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header)?;
    let [tag, length @ ..] = header;
    let length = u32::from_le_bytes(length) as usize;
    let tag = [Request, Heartbeat, Stdout, Stderr, Stdin, Committed, Exit]
        .get(usize::from(tag))
        .copied();
    let (Some(tag), ..=MAX_COMMAND_FRAME_BYTES) = (tag, length) else {
        return Err(build_malformed_error("frame header"));
    };
    let mut payload = vec![0; length];
    stream.read_exact(&mut payload)?;
    Ok((tag, payload))
}

/// Returns the error for a malformed `part` of the protocol.
pub fn build_malformed_error(part: &str) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("malformed {part} on the daemon's socket"),
    )
}

/// A command to run. The command line travels unparsed, so paths that are not UTF-8 arrive intact.
#[derive(Debug, PartialEq)]
pub struct Request {
    /// The client's [`VERSION`].
    pub version: String,
    /// The root of the working tree that the command runs in.
    pub tree_root: PathBuf,
    pub environment: Environment,
    pub command_line: Vec<OsString>,
}

impl Request {
    /// Joins the fields with NUL bytes, which no path, argument or environment variable contains.
    pub fn encode(&self) -> Vec<u8> {
        let environment = &self.environment;
        let mut fields: Vec<&[u8]> = vec![
            self.version.as_bytes(),
            self.tree_root.as_os_str().as_bytes(),
            environment.working_directory.as_os_str().as_bytes(),
            environment.author.as_bytes(),
            environment.token.as_deref().unwrap_or_default().as_bytes(),
            if environment.stderr_is_terminal {
                b"terminal"
            } else {
                b""
            },
        ];
        fields.extend(self.command_line.iter().map(|argument| argument.as_bytes()));
        fields.join(&0)
    }

    /// Reverses [`Request::encode`].
    pub fn decode(payload: &[u8]) -> io::Result<Self> {
        let fields: Vec<&[u8]> = payload.split(|byte| *byte == 0).collect();
        let [
            version,
            tree_root,
            working_directory,
            author,
            token,
            terminal,
            command_line @ ..,
        ] = &fields[..]
        else {
            return Err(build_malformed_error("request"));
        };
        let to_text = |field: &[u8]| String::from_utf8_lossy(field).into_owned();
        let to_os_string = |field: &[u8]| OsString::from_vec(field.to_vec());
        Ok(Request {
            version: to_text(version),
            tree_root: to_os_string(tree_root).into(),
            environment: Environment {
                working_directory: to_os_string(working_directory).into(),
                author: to_text(author),
                token: (!token.is_empty()).then(|| to_text(token)),
                stderr_is_terminal: !terminal.is_empty(),
            },
            command_line: command_line
                .iter()
                .map(|argument| to_os_string(argument))
                .collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_round_trips_empty_and_non_utf8_arguments() {
        let request = Request {
            version: VERSION.to_owned(),
            tree_root: "/tree".into(),
            environment: Environment {
                working_directory: OsString::from_vec(b"/tree/\xff".to_vec()).into(),
                author: "agent".to_owned(),
                token: None,
                stderr_is_terminal: true,
            },
            command_line: vec!["weir".into(), OsString::from_vec(vec![0xfe]), "".into()],
        };
        let (tag, payload) =
            read_frame(&encode_frame(Tag::Request, &request.encode())[..]).unwrap();
        assert_eq!(
            (tag, Request::decode(&payload).unwrap()),
            (Tag::Request, request)
        );
    }

    #[test]
    fn unknown_tag_and_oversized_frame_are_refused() {
        for header in [[9, 0, 0, 0, 0], [0, 255, 255, 255, 255]] {
            assert_eq!(
                read_frame(&header[..]).unwrap_err().kind(),
                io::ErrorKind::InvalidData
            );
        }
    }
}
