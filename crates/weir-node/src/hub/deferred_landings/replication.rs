//! Gives every hub the entries of the deferred landings, so that none depends on the hub that took its write.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_format::Id;
use weir_protocol::{DeferredLandingMessage as Message, ErrorCode, SyncError};
use weir_sync::{DeferredLandingEvent as Event, Request, Response};

use super::{encode_entries, read_entries, run_blocking};
use crate::error::NodeError;
use crate::hub::HubHandle;

/// How many manifests a newly connected peer gets in one message.
const PAGE_MANIFEST_COUNT: usize = 2048;
/// How many of its latest refusals a hub remembers.
pub(super) const MAX_REFUSAL_COUNT: usize = 4096;
const RESEND_INTERVAL: Duration = Duration::from_secs(2);

const REFUSALS_FILE_NAME: &str = "refused-landings";

pub(super) struct Replication {
    /// Its lock orders the writes of the file.
    refusals_path: Mutex<PathBuf>,
    /// The writes that wait for a second copy, by nonce.
    waiters: Mutex<HashMap<u64, oneshot::Sender<()>>>,
    /// A peer that was absent must not request these landings again: the policy may have changed since.
    refusals: Mutex<VecDeque<[Id; 2]>>,
}

/// For each peer that is being sent all entries, the nonce and the last manifest of the unanswered page.
type Transfers = HashMap<String, (u64, Id)>;

impl Replication {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let refusals_path = directory.join(REFUSALS_FILE_NAME);
        Ok(Self {
            waiters: Mutex::default(),
            refusals: Mutex::new(read_entries(&refusals_path)?.into()),
            refusals_path: Mutex::new(refusals_path),
        })
    }

    /// Sends `entries` to the connected peers, and returns once a member has stored them.
    pub(super) async fn replicate_entries(
        &self,
        hub: &HubHandle,
        entries: Vec<[Id; 2]>,
        timeout: Duration,
    ) -> Result<(), NodeError> {
        let (nonce, deadline) = (rand::random(), Instant::now() + timeout);
        let (sender, mut receiver) = oneshot::channel();
        {
            let mut waiters = self.waiters.lock();
            waiters.retain(|_, sender| !sender.is_closed());
            waiters.insert(nonce, sender);
        }
        let message = Message::Store { nonce, entries };
        while Instant::now() < deadline {
            send_message(hub, None, message.clone()).await?;
            if let Ok(result) = tokio::time::timeout(RESEND_INTERVAL, &mut receiver).await {
                return result.map_err(|_| NodeError::Stopped);
            }
        }
        let message = "no second hub has stored the request to land the deferred write";
        Err(SyncError::new(ErrorCode::Unavailable, message).into())
    }

    pub(super) async fn announce_refusal(
        &self,
        hub: &HubHandle,
        entry: [Id; 2],
    ) -> Result<(), NodeError> {
        run_blocking(hub, move |landings| {
            landings.replication.record_refusals(&[entry]);
            Ok(())
        })
        .await?;
        send_message(hub, None, Message::Refused(vec![entry])).await
    }

    pub(super) fn list_refusals(&self) -> Vec<[Id; 2]> {
        self.refusals.lock().clone().into()
    }

    /// Blocks on the disk.
    fn record_refusals(&self, entries: &[[Id; 2]]) {
        if entries.is_empty() {
            return;
        }
        let path = self.refusals_path.lock();
        let mut refusals = self.refusals.lock();
        refusals.extend(entries);
        let excess_count = refusals.len().saturating_sub(MAX_REFUSAL_COUNT);
        refusals.drain(..excess_count);
        let content = encode_entries(refusals.iter().copied());
        drop(refusals);
        if let Err(error) = crate::write_private_file(&path, &content) {
            tracing::warn!(%error, "the refusal of a deferred landing was not stored");
        }
    }

    /// Handles the connections and messages of the peers, until `hub` stops.
    pub(super) async fn serve_peers(&self, hub: &HubHandle) {
        let mut transfers = Transfers::new();
        let receive_events = || {
            hub.driver
                .run_request(Request::ReceiveDeferredLandings, Duration::MAX)
        };
        while let Ok(Response::DeferredLandings(events)) = receive_events().await {
            if let Err(error) = self.handle_events(hub, events, &mut transfers).await {
                tracing::warn!(%error, "the deferred landings of a peer were not stored");
            }
        }
    }

    async fn handle_events(
        &self,
        hub: &HubHandle,
        events: Vec<(String, Event)>,
        transfers: &mut Transfers,
    ) -> Result<(), NodeError> {
        // These share one fsync.
        let (mut new_entries, mut requests) = (Vec::new(), Vec::new());
        let mut refusals = Vec::new();
        for (peer, event) in events {
            match event {
                Event::Connected => {
                    let entries = self.list_refusals();
                    if !entries.is_empty() {
                        send_message(hub, Some(&peer), Message::Refused(entries)).await?;
                    }
                    send_page(hub, peer, Bound::Unbounded, transfers).await?;
                }
                Event::Received(Message::Store { nonce, entries }) => {
                    new_entries.extend(entries);
                    requests.push((peer, nonce));
                }
                Event::Received(Message::Stored { nonce }) => {
                    if let Some(&(page_nonce, last_id)) = transfers.get(&peer)
                        && page_nonce == nonce
                    {
                        send_page(hub, peer, Bound::Excluded(last_id), transfers).await?;
                    } else if hub.shared().get_membership().is_member(&peer)
                        && let Some(sender) = self.waiters.lock().remove(&nonce)
                    {
                        // The write may have timed out.
                        let _ = sender.send(());
                    }
                }
                Event::Received(Message::Refused(entries)) => refusals.extend(entries),
            }
        }
        run_blocking(hub, move |landings| {
            let replication = &landings.replication;
            let mut refused_entries = HashSet::<[Id; 2]>::from_iter(refusals.iter().copied());
            refused_entries.extend(replication.refusals.lock().iter());
            replication.record_refusals(&landings.remove_tokens(refusals));
            // A peer that was absent sends entries that have been refused since.
            new_entries.retain(|entry| !refused_entries.contains(entry));
            landings.store_entries(new_entries)
        })
        .await?;
        for (peer, nonce) in requests {
            send_message(hub, Some(&peer), Message::Stored { nonce }).await?;
        }
        Ok(())
    }
}

async fn send_page(
    hub: &HubHandle,
    peer: String,
    start: Bound<Id>,
    transfers: &mut Transfers,
) -> Result<(), NodeError> {
    let entries = run_blocking(hub, move |landings| {
        Ok(landings.list_entries(start, PAGE_MANIFEST_COUNT))
    })
    .await?;
    if let Some(&[last_id, _]) = entries.last() {
        let nonce = rand::random();
        send_message(hub, Some(&peer), Message::Store { nonce, entries }).await?;
        transfers.insert(peer, (nonce, last_id));
    }
    Ok(())
}

async fn send_message(
    hub: &HubHandle,
    peer: Option<&str>,
    message: Message,
) -> Result<(), NodeError> {
    let peer = peer.map(str::to_owned);
    let request = Request::SendDeferredLandings { peer, message };
    hub.driver
        .run_request(request, Duration::MAX)
        .await
        .map(drop)
}
