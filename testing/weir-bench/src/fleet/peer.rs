//! The connections on which load generators tell each other of handoffs.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// How long the slowest machine may take to start its load generator.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const READ_TIMEOUT: Duration = Duration::from_secs(600);

/// Prepares a connected or accepted socket.
pub(super) fn configure_stream(stream: TcpStream) -> Result<TcpStream> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(READ_TIMEOUT))?;
    Ok(stream)
}

/// Writes one length-prefixed message.
pub(super) fn send_message(mut stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    let body = postcard::to_vec(message)?;
    Ok(stream.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?)
}

/// Reads what [`send_message`] wrote.
pub(super) fn receive_message<T: DeserializeOwned>(mut stream: &TcpStream) -> Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = Vec::new();
    stream
        .take(u32::from_le_bytes(length).into())
        .read_to_end(&mut body)?;
    Ok(postcard::from_bytes(&body)?)
}

/// The connections to one load generator. They stay open until this is dropped, which tells it that this machine
/// has finished.
pub(super) struct Peer {
    address: String,
    /// They are used in turn, so that none is idle for `READ_TIMEOUT`.
    idle_streams: Mutex<VecDeque<TcpStream>>,
}

impl Peer {
    /// Waits until the load generator at `address` listens.
    pub(super) fn connect(address: &str) -> Result<Self> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        loop {
            match TcpStream::connect(address) {
                Ok(stream) => {
                    return Ok(Self {
                        address: address.to_owned(),
                        idle_streams: Mutex::new([configure_stream(stream)?].into()),
                    });
                }
                Err(_) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(100))
                }
                Err(error) => {
                    return Err(error).context(format!("no load generator listens at {address}"));
                }
            }
        }
    }

    /// Runs `exchange` on a connection that nothing else uses meanwhile.
    pub(super) fn use_stream<T>(
        &self,
        exchange: impl FnOnce(&TcpStream) -> Result<T>,
    ) -> Result<T> {
        let idle_stream = self.idle_streams.lock().pop_front();
        let stream =
            idle_stream.map_or_else(|| configure_stream(TcpStream::connect(&self.address)?), Ok)?;
        let result = exchange(&stream)?;
        self.idle_streams.lock().push_back(stream);
        Ok(result)
    }
}
