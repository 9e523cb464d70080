//! Keeps the last good addresses of a leaf's hubs in a file, so that they also outlast a restart during an outage of the
//! resolver.

use std::path::{Path, PathBuf};

use super::{AddressesByHost, GOOD_ADDRESSES};
use crate::files::write_private_file;

const FILE_NAME: &str = "hub-addresses.toml";

/// The file is only a cache, so a damaged one counts as empty.
fn read_addresses(path: &Path) -> AddressesByHost {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    toml::from_str(&text).unwrap_or_default()
}

/// Loads the addresses that are saved in `directory`, and starts a task that saves each change.
pub(crate) fn restore_addresses(directory: &Path) {
    let path = directory.join(FILE_NAME);
    let saved = read_addresses(&path);
    GOOD_ADDRESSES.send_modify(|addresses| {
        for (host, saved_addresses) in saved.clone() {
            addresses.entry(host).or_insert(saved_addresses);
        }
    });
    tokio::spawn(save_changes(path, saved));
}

async fn save_changes(path: PathBuf, mut saved: AddressesByHost) {
    let mut receiver = GOOD_ADDRESSES.subscribe();
    loop {
        // A resolver may rotate its answers, which is no change.
        let mut addresses = receiver.borrow_and_update().clone();
        for host_addresses in addresses.values_mut() {
            host_addresses.sort_unstable();
        }
        if addresses != saved {
            let (path, text) = (path.clone(), toml::to_string(&addresses));
            let text = text.expect("addresses serialize");
            let write =
                tokio::task::spawn_blocking(move || write_private_file(&path, text.as_bytes()));
            if let Ok(Err(error)) = write.await {
                tracing::warn!(%error, "cannot save the hubs' addresses");
            }
            saved = addresses;
        }
        if receiver.changed().await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;
    use std::time::Duration;

    use super::super::resolve_host;
    use super::*;

    #[tokio::test]
    async fn a_lookup_is_saved_and_a_saved_address_serves_while_the_resolver_fails() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        std::fs::write(&path, r#""saved.test" = ["127.0.0.3:0"]"#).unwrap();
        restore_addresses(directory.path());
        let [saved, new] = [3, 4].map(|byte| vec![SocketAddr::from(([127, 0, 0, byte], 0))]);
        let fail_lookup = |_: &str| Err(std::io::Error::other("no resolver"));
        let result = resolve_host("saved.test".to_owned(), fail_lookup).await;
        assert_eq!(result.unwrap(), saved);

        let answer = new.clone();
        let result = resolve_host("new.test".to_owned(), |_| Ok(answer)).await;
        assert_eq!(result.unwrap(), new);
        let wait_for_file = async {
            while read_addresses(&path).get("new.test") != Some(&new) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let timeout = Duration::from_secs(60);
        tokio::time::timeout(timeout, wait_for_file).await.unwrap();
    }
}
