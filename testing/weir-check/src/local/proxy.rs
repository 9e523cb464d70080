//! A loopback proxy for a link to a hub, which a fault blocks or slows.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Accepts connections until it is dropped. While it is blocked, it delivers nothing and closes nothing.
pub(super) struct Proxy {
    pub address: SocketAddr,
    /// The bytes per second in each direction of each connection.
    rate: Arc<AtomicU64>,
}

impl Proxy {
    pub(super) fn start(target: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let proxy = Self {
            address: listener.local_addr()?,
            rate: Arc::new(u64::MAX.into()),
        };
        let rate = Arc::downgrade(&proxy.rate);
        thread::spawn(move || {
            for client in listener
                .incoming()
                .flatten()
                .take_while(|_| rate.strong_count() > 0)
            {
                let Ok(server) = TcpStream::connect(target) else {
                    continue;
                };
                let (client, server) = (Arc::new(client), Arc::new(server));
                for (source, target) in [(client.clone(), server.clone()), (server, client)] {
                    let rate = rate.clone();
                    thread::spawn(move || forward_bytes(&source, &target, &rate));
                }
            }
        });
        Ok(proxy)
    }

    pub(super) fn set_blocked(&self, is_blocked: bool) {
        self.set_rate(if is_blocked { 0 } else { u64::MAX });
    }

    pub(super) fn set_rate(&self, bytes_per_second: u64) {
        self.rate.store(bytes_per_second, Ordering::SeqCst);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.rate = Arc::default();
        // Wakes the accepting thread, which then finds `rate` gone.
        let _ = TcpStream::connect(self.address);
    }
}

fn forward_bytes(mut source: &TcpStream, mut target: &TcpStream, rate: &Weak<AtomicU64>) {
    let get_rate = || {
        rate.upgrade()
            .map_or(u64::MAX, |rate| rate.load(Ordering::SeqCst))
    };
    let _ = target.set_nodelay(true);
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        let delay_microseconds = (length as u64 * 1_000_000).checked_div(get_rate());
        thread::sleep(Duration::from_micros(delay_microseconds.unwrap_or(0)));
        while get_rate() == 0 {
            thread::sleep(POLL_INTERVAL);
        }
        if length == 0 || target.write_all(&buffer[..length]).is_err() {
            let _ = target.shutdown(Shutdown::Both);
            return;
        }
    }
}
