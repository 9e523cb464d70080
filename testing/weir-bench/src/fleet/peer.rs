//! The connections on which load generators tell each other of handoffs.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::net::sockopt;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long after the start time the slowest machine may start its load generator.
const MAX_START_DELAY: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A connection fails once the other host has not answered for this long.
const HOST_TIMEOUT_MS: u32 = 30_000;

/// Prepares a connected or accepted socket.
pub(super) fn configure_stream(stream: TcpStream) -> Result<TcpStream> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_user_timeout(&stream, HOST_TIMEOUT_MS)?;
    Ok(stream)
}

fn open_stream(address: &SocketAddr) -> Result<TcpStream> {
    configure_stream(TcpStream::connect_timeout(address, CONNECT_TIMEOUT)?)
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
    address: SocketAddr,
    idle_streams: Mutex<Vec<TcpStream>>,
}

impl Peer {
    /// Waits until the load generator at `address` listens, for a run that begins at `start_time`.
    pub(super) fn connect(address: &str, start_time: Instant) -> Result<Self> {
        let deadline = start_time + MAX_START_DELAY;
        let address = (address.to_socket_addrs()?.find(SocketAddr::is_ipv4))
            .with_context(|| format!("{address} has no IPv4 address"))?;
        loop {
            match open_stream(&address) {
                Ok(stream) => {
                    return Ok(Self {
                        address,
                        idle_streams: Mutex::new(vec![stream]),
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
        let idle_stream = self.idle_streams.lock().pop();
        let stream = idle_stream.map_or_else(|| open_stream(&self.address), Ok)?;
        let result = exchange(&stream)?;
        self.idle_streams.lock().push(stream);
        Ok(result)
    }
}
