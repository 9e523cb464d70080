//! Loopback proxies that slow down or cut the links between the processes of a test.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use weir_node::HubConfig;

use super::Cluster;

/// The rate of a link without a limit.
pub const UNLIMITED: u64 = u64::MAX;
/// The rate of a link that delivers nothing and closes nothing, as in a partition.
pub const BLOCKED: u64 = 0;

/// One direction of a link. The value is the bytes a second of each connection.
pub type Rate = Arc<AtomicU64>;

/// Forwards connections to one address, until it is dropped.
pub struct Proxy {
    pub address: String,
    state: Arc<ProxyState>,
}

struct ProxyState {
    request_rate: Rate,
    reply_rate: Rate,
    /// The request bytes after which replies are blocked.
    reply_cutoff_bytes: AtomicU64,
    request_bytes: AtomicU64,
    reply_bytes: AtomicU64,
    connection_count: AtomicU64,
    connection_filter: OnceLock<fn(usize) -> bool>,
    is_stopped: AtomicBool,
}

impl Proxy {
    /// Starts a proxy to `target_address` with both directions unlimited.
    pub fn start(target_address: &str) -> Self {
        Self::start_with_rates(
            target_address,
            Arc::new(UNLIMITED.into()),
            Arc::new(UNLIMITED.into()),
        )
    }

    fn start_with_rates(target_address: &str, request_rate: Rate, reply_rate: Rate) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state = Arc::new(ProxyState {
            request_rate,
            reply_rate,
            reply_cutoff_bytes: u64::MAX.into(),
            request_bytes: 0.into(),
            reply_bytes: 0.into(),
            connection_count: 0.into(),
            connection_filter: OnceLock::new(),
            is_stopped: false.into(),
        });
        let proxy = Self {
            address: listener.local_addr().unwrap().to_string(),
            state: state.clone(),
        };
        let target_address = target_address.to_owned();
        thread::spawn(move || {
            for (index, client) in listener
                .incoming()
                .flatten()
                .take_while(|_| !state.is_stopped.load(SeqCst))
                .enumerate()
            {
                state.connection_count.fetch_add(1, SeqCst);
                if state
                    .connection_filter
                    .get()
                    .is_some_and(|is_forwarded| !is_forwarded(index))
                {
                    continue;
                }
                let Ok(server) = TcpStream::connect(&target_address) else {
                    continue;
                };
                for (source, target, is_request) in
                    [(&client, &server, true), (&server, &client, false)]
                {
                    let (source, target, state) = (
                        source.try_clone().unwrap(),
                        target.try_clone().unwrap(),
                        state.clone(),
                    );
                    thread::spawn(move || state.forward_bytes(source, target, is_request));
                }
            }
        });
        proxy
    }

    /// Sets the rate of both directions.
    pub fn set_rate(&self, bytes_per_second: u64) {
        self.state.request_rate.store(bytes_per_second, SeqCst);
        self.state.reply_rate.store(bytes_per_second, SeqCst);
    }

    /// Closes each connection for whose index, from 0, `is_forwarded` is false.
    pub fn filter_connections(&self, is_forwarded: fn(usize) -> bool) {
        assert!(self.state.connection_filter.set(is_forwarded).is_ok());
    }

    pub fn count_connections(&self) -> u64 {
        self.state.connection_count.load(SeqCst)
    }

    pub fn count_reply_bytes(&self) -> u64 {
        self.state.reply_bytes.load(SeqCst)
    }

    /// Blocks every reply once clients have sent `byte_count` more bytes. Their requests still arrive.
    pub fn block_replies_after(&self, byte_count: u64) {
        self.state
            .reply_cutoff_bytes
            .store(self.state.request_bytes.load(SeqCst) + byte_count, SeqCst);
    }
}

impl ProxyState {
    fn forward_bytes(&self, mut source: TcpStream, mut target: TcpStream, is_request: bool) {
        let rate = if is_request {
            &self.request_rate
        } else {
            &self.reply_rate
        };
        let mut buffer = vec![0; 16 << 10];
        let _ = target.set_nodelay(true);
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            if !is_request {
                self.reply_bytes.fetch_add(length as u64, SeqCst);
            }
            if is_request
                && self.request_bytes.fetch_add(length as u64, SeqCst) + length as u64
                    >= self.reply_cutoff_bytes.load(SeqCst)
            {
                self.reply_rate.store(BLOCKED, SeqCst);
            }
            self.wait_until_unblocked(rate);
            let bytes_per_second = rate.load(SeqCst);
            if ![BLOCKED, UNLIMITED].contains(&bytes_per_second) {
                thread::sleep(Duration::from_secs_f64(
                    length as f64 / bytes_per_second as f64,
                ));
            }
            if self.is_stopped.load(SeqCst) || target.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        self.wait_until_unblocked(rate);
        let _ = target.shutdown(Shutdown::Write);
    }

    fn wait_until_unblocked(&self, rate: &Rate) {
        while rate.load(SeqCst) == BLOCKED && !self.is_stopped.load(SeqCst) {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.state.is_stopped.store(true, SeqCst);
        // Wakes the accepting thread.
        let _ = TcpStream::connect(&self.address);
    }
}

/// The links between a cluster's hubs. Clients still reach every hub directly.
pub struct Network {
    /// Indexed by the names of the sender and the receiver.
    rates: HashMap<(String, String), Rate>,
    _proxies: Vec<Proxy>,
}

impl Network {
    /// Restarts the hubs of `cluster` with a proxy between each two.
    pub fn interpose(cluster: &Cluster) -> Self {
        cluster.stop();
        let mut rates = HashMap::<_, Rate>::new();
        let mut get_rate = |sender: &str, receiver: &str| -> Rate {
            let rate = rates.entry((sender.to_owned(), receiver.to_owned()));
            rate.or_insert_with(|| Arc::new(UNLIMITED.into())).clone()
        };
        let mut proxies = Vec::new();
        for name in cluster.list_hub_names() {
            let path = cluster.get_hub_config(&name);
            let mut config = HubConfig::load(&path).unwrap();
            for peer in config.hubs.iter_mut().filter(|peer| peer.name != name) {
                let proxy = Proxy::start_with_rates(
                    &peer.address,
                    get_rate(&name, &peer.name),
                    get_rate(&peer.name, &name),
                );
                peer.address.clone_from(&proxy.address);
                proxies.push(proxy);
            }
            config.save(&path).unwrap();
        }
        cluster.restart();
        Self {
            rates,
            _proxies: proxies,
        }
    }

    /// Sets the rate of each direction for whose sender and receiver `is_selected` is true.
    pub fn set_rates(&self, bytes_per_second: u64, is_selected: impl Fn(&str, &str) -> bool) {
        for ((sender, receiver), rate) in &self.rates {
            if is_selected(sender, receiver) {
                rate.store(bytes_per_second, SeqCst);
            }
        }
    }

    /// Cuts the hub `name` off from its peers.
    pub fn isolate_hub(&self, name: &str) {
        self.set_rates(BLOCKED, |sender, receiver| {
            sender == name || receiver == name
        });
    }

    /// Removes every limit.
    pub fn heal(&self) {
        self.set_rates(UNLIMITED, |_, _| true);
    }
}
