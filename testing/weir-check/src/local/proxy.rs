//! A loopback proxy for the link from one hub to another, which a partition blocks.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Accepts connections until it is dropped. While it is blocked, it delivers nothing and closes nothing.
pub(super) struct Proxy {
    pub address: SocketAddr,
    is_blocked: Arc<AtomicBool>,
}

impl Proxy {
    pub(super) fn start(target: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let proxy = Self {
            address: listener.local_addr()?,
            is_blocked: Arc::default(),
        };
        let is_blocked = Arc::downgrade(&proxy.is_blocked);
        thread::spawn(move || {
            for client in listener
                .incoming()
                .flatten()
                .take_while(|_| is_blocked.strong_count() > 0)
            {
                let Ok(server) = TcpStream::connect(target) else {
                    continue;
                };
                let (client, server) = (Arc::new(client), Arc::new(server));
                for (source, target) in [(client.clone(), server.clone()), (server, client)] {
                    let is_blocked = is_blocked.clone();
                    thread::spawn(move || forward_bytes(&source, &target, &is_blocked));
                }
            }
        });
        Ok(proxy)
    }

    pub(super) fn set_blocked(&self, is_blocked: bool) {
        self.is_blocked.store(is_blocked, Ordering::SeqCst);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.is_blocked = Arc::default();
        // Wakes the accepting thread, which then finds its flag gone.
        let _ = TcpStream::connect(self.address);
    }
}

fn forward_bytes(mut source: &TcpStream, mut target: &TcpStream, is_blocked: &Weak<AtomicBool>) {
    let _ = target.set_nodelay(true);
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        while is_blocked
            .upgrade()
            .is_some_and(|flag| flag.load(Ordering::SeqCst))
        {
            thread::sleep(POLL_INTERVAL);
        }
        if length == 0 || target.write_all(&buffer[..length]).is_err() {
            let _ = target.shutdown(Shutdown::Both);
            return;
        }
    }
}
