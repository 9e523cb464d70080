//! Outbound TCP connections. The addresses of a name are tried concurrently (RFC 8305), and the
//! proxy variables of the environment apply.

mod saved_addresses;

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::proxy::{SocksV5, Tunnel};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{SetOnce, watch};
use tower_service::Service;

pub(crate) use self::saved_addresses::restore_addresses;

/// The delay after which the next address is tried as well, as RFC 8305 recommends.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The result of a lookup is reused for this many times the lookup's duration. So a slow one serves
/// the next attempt, and a fast one hides no change of address.
const LOOKUP_REUSE_FACTOR: u32 = 8;
/// A lookup that takes longer than this is replaced by the last good one, if there is any.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);

type AddressesByHost = BTreeMap<String, Vec<SocketAddr>>;

/// The result of each host's last successful lookup. It outlasts an outage of the resolver, and TLS rejects a server
/// that has taken over one of its addresses.
static GOOD_ADDRESSES: LazyLock<watch::Sender<AddressesByHost>> = LazyLock::new(Default::default);
/// The latest lookup of each host. It may take longer than the attempt that started it.
static LOOKUPS: Mutex<BTreeMap<String, Arc<SetOnce<Lookup>>>> = Mutex::new(BTreeMap::new());

/// Connects to `address`, which is `HOST:PORT`. With `allows_proxy` it uses `HTTPS_PROXY` or
/// `ALL_PROXY`, unless the host is in `NO_PROXY` or is this machine.
pub(crate) async fn connect_tcp(address: &str, allows_proxy: bool) -> io::Result<TcpStream> {
    let uri = parse_address(address)?;
    let mut connector = HttpConnector::new_with_resolver(Resolver);
    connector.enforce_http(false);
    connector.set_connection_attempt_delay(Some(CONNECTION_ATTEMPT_DELAY));
    if allows_proxy && let Some(proxy) = find_proxy(&uri) {
        return connect_through_proxy(uri, &proxy, connector)
            .await
            .map_err(|error| {
                let proxy = proxy.uri();
                io::Error::other(format!(
                    "proxy {proxy}: {error} (NO_PROXY lists the hosts to reach directly)"
                ))
            });
    }
    Ok(connector
        .call(uri)
        .await
        .map_err(convert_error)?
        .into_inner())
}

/// Looks up the host of `address`, so that a client can still connect to it if the resolver fails later.
pub(crate) async fn prefetch_address(address: &str) {
    if let Ok(uri) = parse_address(address)
        && address.parse::<SocketAddr>().is_err()
        && find_proxy(&uri).is_none()
        && let Some(host) = uri.host()
    {
        // The next connection reports any error.
        let _ = resolve_host(host.to_owned(), query_addresses).await;
    }
}

fn parse_address(address: &str) -> io::Result<Uri> {
    format!("https://{address}")
        .parse()
        .map_err(io::Error::other)
}

fn find_proxy(uri: &Uri) -> Option<Intercept> {
    Matcher::from_env()
        .intercept(uri)
        .filter(|_| !uri.host().is_some_and(is_loopback))
}

async fn connect_through_proxy(
    uri: Uri,
    proxy: &Intercept,
    connector: HttpConnector<Resolver>,
) -> io::Result<TcpStream> {
    let stream = match proxy.uri().scheme_str() {
        Some("http") => {
            let mut tunnel = Tunnel::new(proxy.uri().clone(), connector);
            if let Some(credentials) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(credentials.clone());
            }
            tunnel.call(uri).await.map_err(convert_error)?
        }
        Some("socks5" | "socks5h") => {
            let mut tunnel = SocksV5::new(proxy.uri().clone(), connector);
            if let Some((user, password)) = proxy.raw_auth() {
                tunnel = tunnel.with_auth(user.to_owned(), password.to_owned());
            }
            tunnel.call(uri).await.map_err(convert_error)?
        }
        _ => {
            return Err(io::Error::other(
                "its scheme is not http, socks5 or socks5h",
            ));
        }
    };
    Ok(stream.into_inner())
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

/// Returns the innermost cause of `error`, since the outer ones name only a phase.
fn convert_error(error: impl Error + 'static) -> io::Error {
    let mut cause: &(dyn Error + 'static) = &error;
    while let Some(source) = cause.source() {
        cause = source;
    }
    let kind = cause
        .downcast_ref()
        .map_or(io::ErrorKind::Other, io::Error::kind);
    io::Error::new(kind, cause.to_string())
}

struct Lookup {
    addresses: Result<Vec<SocketAddr>, String>,
    expiry_time: Instant,
}

/// Joins the lookup of `host` that is running or recent, or else calls `query_addresses`. If that fails or is slow,
/// returns the last good addresses.
async fn resolve_host(
    host: String,
    query_addresses: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let lookup = {
        let mut lookups = LOOKUPS.lock();
        let start_time = Instant::now();
        lookups.retain(|_, lookup| {
            lookup
                .get()
                .is_none_or(|done| done.expiry_time > start_time)
        });
        if !lookups.contains_key(&host) {
            let lookup = Arc::new(SetOnce::new());
            std::thread::Builder::new().name("resolver".into()).spawn({
                let host = host.clone();
                let lookup = lookup.clone();
                move || {
                    let addresses = query_addresses(&host).map_err(|error| error.to_string());
                    if let Ok(addresses) = &addresses {
                        GOOD_ADDRESSES
                            .send_modify(|good| drop(good.insert(host, addresses.clone())));
                    }
                    let expiry_time = Instant::now() + start_time.elapsed() * LOOKUP_REUSE_FACTOR;
                    let _ = lookup.set(Lookup {
                        addresses,
                        expiry_time,
                    });
                }
            })?;
            lookups.insert(host.clone(), lookup);
        }
        lookups[&host].clone()
    };
    let _ = tokio::time::timeout(LOOKUP_TIMEOUT, lookup.wait()).await;
    let good_addresses = GOOD_ADDRESSES.borrow().get(&host).cloned();
    match good_addresses {
        Some(addresses) => Ok(addresses),
        None => lookup
            .wait()
            .await
            .addresses
            .clone()
            .map_err(io::Error::other),
    }
}

fn query_addresses(host: &str) -> io::Result<Vec<SocketAddr>> {
    Ok((host, 0).to_socket_addrs()?.collect())
}

#[derive(Clone)]
struct Resolver;

impl Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let addresses = resolve_host(name.to_string(), query_addresses);
        Box::pin(async { Ok(addresses.await?.into_iter()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn lookup_that_outlasts_one_attempt_serves_the_next() {
        let host = "slow.test".to_owned();
        let (sender, receiver) = std::sync::mpsc::channel();
        let first = resolve_host(host.clone(), move |_| Ok(receiver.recv().unwrap()));
        let timeout = Duration::from_millis(10);
        tokio::time::timeout(timeout, first).await.unwrap_err();

        let expected_addresses = vec![SocketAddr::from(([127, 0, 0, 1], 0))];
        let second = resolve_host(host, |_| Err(io::Error::other("a second lookup")));
        let finish_lookup = async { sender.send(expected_addresses.clone()).unwrap() };
        let (addresses, ()) = tokio::join!(biased; second, finish_lookup);
        assert_eq!(addresses.unwrap(), expected_addresses);
    }

    #[tokio::test]
    async fn last_good_addresses_outlast_a_failing_or_hung_resolver_until_it_gives_others() {
        let host = || "outage.test".to_owned();
        let [old, new] = [1, 2].map(|byte| vec![SocketAddr::from(([127, 0, 0, byte], 0))]);
        let result = old.clone();
        resolve_host(host(), |_| Ok(result)).await.unwrap();

        LOOKUPS.lock().remove(&host());
        let failed = resolve_host(host(), |_| Err(io::Error::other("no resolver")));
        assert_eq!(failed.await.unwrap(), old);

        LOOKUPS.lock().remove(&host());
        let (sender, receiver) = std::sync::mpsc::channel();
        let hung = resolve_host(host(), move |_| Ok(receiver.recv().unwrap()));
        assert_eq!(hung.await.unwrap(), old);

        let lookup = LOOKUPS.lock()[&host()].clone();
        sender.send(new.clone()).unwrap();
        lookup.wait().await;
        let failed = resolve_host(host(), |_| Err(io::Error::other("no resolver")));
        assert_eq!(failed.await.unwrap(), new);
    }
}
