//! The daemon's end of one client's connection.

use std::io;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendFlags, send};
use weir_format::Id;

use super::protocol::{Request, Tag, build_malformed_error, encode_frame, read_frame, write_frame};
use crate::context::Console;

/// The payload size of stream frames, which bounds the memory of `cat` and `git import`.
const STREAM_FRAME_BYTES: usize = 256 << 10;
/// A client sends its request as soon as it has connected.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Relays a command's standard streams to its client.
pub struct Connection {
    stream: UnixStream,
    /// Whether the command has started. Holding the lock keeps frames whole.
    is_started: Mutex<bool>,
}

impl Connection {
    /// Wraps an accepted socket.
    pub fn new(stream: UnixStream) -> Self {
        Connection {
            stream,
            is_started: Mutex::new(false),
        }
    }

    /// Reads the client's request and tells the client that it has started. This fails if the client has
    /// timed out meanwhile, so a daemon that was paused runs no stale command.
    pub fn start_request(&self) -> io::Result<Request> {
        self.stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        let (Tag::Request, payload) = read_frame(&self.stream)? else {
            return Err(build_malformed_error("request"));
        };
        let request = Request::decode(&payload)?;
        self.send_frame(Tag::Heartbeat, &[])?;
        Ok(request)
    }

    /// Sends one frame, and blocks while the client is not reading.
    pub fn send_frame(&self, tag: Tag, payload: &[u8]) -> io::Result<()> {
        let mut is_started = self.is_started.lock();
        *is_started = true;
        write_frame(&self.stream, tag, payload)
    }

    /// Sends a heartbeat unless that would block, in which case the client has other frames to read.
    pub fn send_heartbeat(&self) {
        if let Some(_guard) = self.is_started.try_lock().filter(|is_started| **is_started) {
            // A frame this small is sent whole or not at all.
            let _ = send(
                &self.stream,
                &encode_frame(Tag::Heartbeat, &[]),
                SendFlags::DONTWAIT,
            );
        }
    }

    fn send_stream(&self, tag: Tag, bytes: &[u8]) -> io::Result<()> {
        bytes
            .chunks(STREAM_FRAME_BYTES)
            .try_for_each(|chunk| self.send_frame(tag, chunk))
    }
}

impl Console for Connection {
    fn write_stdout(&self, bytes: &[u8]) -> io::Result<()> {
        self.send_stream(Tag::Stdout, bytes)
    }

    fn write_stderr(&self, bytes: &[u8]) -> io::Result<()> {
        self.send_stream(Tag::Stderr, bytes)
    }

    fn read_stdin(&self, buffer: &mut [u8]) -> io::Result<usize> {
        // The client's stdin may be a slow producer.
        self.stream.set_read_timeout(None)?;
        self.send_frame(
            Tag::Stdin,
            &(buffer.len().min(STREAM_FRAME_BYTES) as u32).to_le_bytes(),
        )?;
        match read_frame(&self.stream)? {
            (Tag::Stdin, bytes) if bytes.len() <= buffer.len() => {
                buffer[..bytes.len()].copy_from_slice(&bytes);
                Ok(bytes.len())
            }
            _ => Err(build_malformed_error("input")),
        }
    }

    fn announce_commit(&self, id: Id) {
        let _ = self.send_frame(Tag::Committed, &id.0);
    }

    fn is_disconnected(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.stream, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
    }
}
