//! The thin client: it forwards a command to the leaf's daemon, without a runtime, TLS or a store.

use std::ffi::OsString;
use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use weir_api::{ApiError, ApiResult, ErrorCode};
use weir_format::Id;
use weir_node::connect_unix_socket;

use super::protocol::{
    self, HEARTBEAT_INTERVAL, Request, Tag, build_malformed_error, read_frame, write_frame,
};
use crate::context::Context;
use crate::location::{LeafLock, Location};
use crate::output::PathContext;

/// The least silence after which a daemon counts as paused, however small `--timeout` is.
const MIN_SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);
/// With `--json`, this much output is held back until the exit status has arrived, so that an error can take its place.
const MAX_HELD_OUTPUT_BYTES: usize = 16 << 20;
const MIN_LOCK_RETRY_INTERVAL: Duration = Duration::from_micros(500);
const MAX_LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Who runs a command.
pub enum Dispatch {
    /// The daemon ran it and printed its outcome.
    Finished { exit_status: u8 },
    /// No daemon is running, and this process now owns the leaf.
    Locked(LeafLock),
}

/// Runs `command_line` in the leaf's daemon, or takes the leaf's lock if there is no daemon.
///
/// It polls instead of blocking on the lock, because the holder may be a daemon that is about to listen.
pub fn forward_or_lock(
    location: &Location,
    context: &Context,
    command_line: &[OsString],
) -> ApiResult<Dispatch> {
    let deadline = Instant::now() + context.get_timeout();
    let mut retry_interval = MIN_LOCK_RETRY_INTERVAL;
    loop {
        if let Some(exit_status) = forward_command(location, context, command_line)? {
            return Ok(Dispatch::Finished { exit_status });
        }
        if let Some(lock) = LeafLock::try_acquire(&location.leaf_directory)? {
            return Ok(Dispatch::Locked(lock));
        }
        if Instant::now() >= deadline {
            let message = format!(
                "another command is still using {}",
                location.leaf_directory.display()
            );
            return Err(ApiError::new(ErrorCode::Timeout, message).with_hint(
                "run the command again; with `weir daemon start`, commands run concurrently",
            ));
        }
        std::thread::sleep(retry_interval);
        retry_interval = MAX_LOCK_RETRY_INTERVAL.min(retry_interval * 2);
    }
}

/// Runs `command_line` in the leaf's daemon and returns its exit status, or `None` if no daemon started it.
pub fn forward_command(
    location: &Location,
    context: &Context,
    command_line: &[OsString],
) -> ApiResult<Option<u8>> {
    let socket_path = location.get_socket_path();
    let stream = match connect_unix_socket(&socket_path) {
        Ok(stream) => stream,
        Err(error) if is_daemon_absent(&error) => return Ok(None),
        Err(error) => return Err(error).with_path(&socket_path),
    };
    let request = Request {
        version: protocol::VERSION.to_owned(),
        tree_root: location.tree_root.clone(),
        environment: context.environment.clone(),
        command_line: command_line.to_vec(),
    };
    let mut exchange = Exchange {
        is_started: false,
        committed_id: None,
    };
    let error = match exchange.run(&stream, &request, context) {
        Ok(exit_status) => return Ok(Some(exit_status)),
        Err(error) if is_daemon_absent(&error) && !exchange.is_started => return Ok(None),
        Err(error) if is_daemon_absent(&error) => ApiError::new(
            ErrorCode::Unavailable,
            "the daemon exited while it was running the command",
        )
        .with_hint("run `weir daemon start`, then the same command again"),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            let pid_path = location.get_pid_path();
            ApiError::new(ErrorCode::Timeout, "the daemon does not respond; it may be paused").with_hint(format!(
                "run the command again; if that fails too, kill the process in {} and run `weir daemon start`",
                pid_path.display()
            ))
        }
        Err(error) => error.into(),
    };
    Err(match exchange.committed_id {
        Some(id) => error.with_detail("id", id),
        None => error,
    })
}

fn is_daemon_absent(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(
        error.kind(),
        NotFound | ConnectionRefused | ConnectionReset | BrokenPipe | UnexpectedEof
    )
}

/// What the client has learned about its command, for the error if the connection fails.
struct Exchange {
    is_started: bool,
    committed_id: Option<Id>,
}

impl Exchange {
    fn run(&mut self, stream: &UnixStream, request: &Request, context: &Context) -> io::Result<u8> {
        let silence_timeout = Some(context.get_timeout().max(MIN_SILENCE_TIMEOUT));
        stream.set_write_timeout(silence_timeout)?;
        write_frame(stream, Tag::Request, &request.encode())?;
        stream.set_read_timeout(silence_timeout)?;
        let console = context.get_console();
        let mut reader = BufReader::new(stream);
        let mut held_output = Vec::new();
        loop {
            let (tag, payload) = read_frame(&mut reader)?;
            self.is_started = true;
            match (tag, &payload[..]) {
                (Tag::Heartbeat, _) => {}
                (Tag::Stdout, bytes) if context.json => {
                    held_output.extend_from_slice(bytes);
                    if held_output.len() > MAX_HELD_OUTPUT_BYTES {
                        console.write_stdout(&std::mem::take(&mut held_output))?;
                    }
                }
                (Tag::Stdout, bytes) => console.write_stdout(bytes)?,
                (Tag::Stderr, bytes) => drop(console.write_stderr(bytes)),
                (Tag::Stdin, &[a, b, c, d]) => {
                    let mut buffer = vec![0; u32::from_le_bytes([a, b, c, d]) as usize];
                    let byte_count = console.read_stdin(&mut buffer)?;
                    write_frame(stream, Tag::Stdin, &buffer[..byte_count])?;
                }
                (Tag::Committed, bytes) => self.committed_id = bytes.try_into().ok().map(Id),
                (Tag::Exit, &[exit_status]) => {
                    return console.write_stdout(&held_output).map(|()| exit_status);
                }
                _ => return Err(build_malformed_error("reply")),
            }
        }
    }
}
