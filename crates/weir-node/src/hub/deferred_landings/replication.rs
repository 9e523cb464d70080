//! Gives every hub the entries of the deferred landings, so that none depends on the hub that took its write.

use std::collections::{HashMap, HashSet};
use std::ops::Bound;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;
use weir_format::Id;
use weir_protocol::{DeferredLandingMessage as Message, ErrorCode, NodeState, SyncError};
use weir_sync::{DeferredLandingEvent as Event, Request, Response};

use super::refusals::RETAINED_REFUSAL_COUNT;
use super::run_blocking;
use crate::error::NodeError;
use crate::hub::HubHandle;

/// How many manifests a newly connected peer gets in one message.
const PAGE_MANIFEST_COUNT: usize = 2048;
/// How many refusals it gets in one message.
const PAGE_REFUSAL_COUNT: usize = 65_536;
const RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// How often the transfers that a rolled-back hub withholds are checked.
const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The wait for refusals, after which the voters are read again.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Replication {
    /// By nonce, the requests that wait for the names of the members that answer.
    waiters: Mutex<HashMap<u64, mpsc::UnboundedSender<String>>>,
}

/// An empty [`Message::Store`]. A peer that answers it has stored the refusals that preceded it on its connection.
struct RefusalBarrier {
    nonce: u64,
    /// How many of its oldest refusals this hub drops once every peer has answered.
    refusal_count: usize,
    answered_peers: HashSet<String>,
}

/// For each peer that is being sent all entries, the nonce of the unanswered page and the start of the next.
type Transfers = HashMap<String, (u64, Bound<Id>)>;

/// The transfers whose peer has sent its refusals, and that have not sent their first entries.
#[derive(Default)]
struct ReadyTransfers {
    peers: HashSet<String>,
    /// The peers whose refusals this process has received.
    answered_peers: HashSet<String>,
}

impl ReadyTransfers {
    /// Removes and returns `peers`, unless `hub` is rolled back and lacks the refusals of a peer, which may outdate its entries.
    fn take_peers(&mut self, hub: &HubHandle) -> HashSet<String> {
        let shared = hub.shared();
        let is_absent = |name: &String| name != hub.name() && !self.answered_peers.contains(name);
        if shared.is_rolled_back()
            && shared.get_state() == NodeState::Recovering
            && shared
                .get_membership()
                .list_peers()
                .any(|peer| is_absent(&peer.name))
        {
            return HashSet::new();
        }
        std::mem::take(&mut self.peers)
    }
}

impl Replication {
    /// Sends `entries` to the connected peers, and returns once a member has stored them.
    pub(super) async fn replicate_entries(
        &self,
        hub: &HubHandle,
        entries: Vec<[Id; 2]>,
        timeout: Duration,
    ) -> Result<(), NodeError> {
        self.send_entries(hub, entries, &[], timeout).await
    }

    /// Returns once this hub has the refusals of a peer and of a majority of the voters, which precede their answers.
    /// Any two majorities share a hub, and one was up for each refusal.
    pub(super) async fn receive_refusals(&self, hub: &HubHandle) -> Result<(), NodeError> {
        let group = hub.get_status().await?.consensus;
        let voters = group.map(|group| group.voters).unwrap_or_default();
        if voters.is_empty() {
            let message = "the hub does not know the voters yet";
            return Err(SyncError::new(ErrorCode::Unavailable, message).into());
        }
        self.send_entries(hub, Vec::new(), &voters, REFUSAL_TIMEOUT)
            .await
    }

    /// Returns once a member has stored `entries`, and so has a majority of `voters`, if any. This hub counts as having done so.
    async fn send_entries(
        &self,
        hub: &HubHandle,
        entries: Vec<[Id; 2]>,
        voters: &[String],
        timeout: Duration,
    ) -> Result<(), NodeError> {
        let (nonce, deadline) = (rand::random(), Instant::now() + timeout);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        {
            let mut waiters = self.waiters.lock();
            waiters.retain(|_, sender| !sender.is_closed());
            waiters.insert(nonce, sender);
        }
        let message = Message::Store { nonce, entries };
        let mut silent_voters = Vec::from_iter(voters.iter().filter(|name| *name != hub.name()));
        while Instant::now() < deadline {
            send_message(hub, None, message.clone()).await?;
            let resend_time = Instant::now() + RESEND_INTERVAL;
            while let Ok(member) = tokio::time::timeout_at(resend_time, receiver.recv()).await {
                let member = member.ok_or(NodeError::Stopped)?;
                silent_voters.retain(|name| **name != member);
                if voters.is_empty() || 2 * silent_voters.len() < voters.len() {
                    return Ok(());
                }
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
            landings.add_own_refusal(entry);
            Ok(())
        })
        .await?;
        send_message(hub, None, Message::Refused(vec![entry])).await
    }

    /// Handles the connections and messages of the peers, until `hub` stops.
    pub(super) async fn serve_peers(&self, hub: &HubHandle) {
        let (mut transfers, mut barrier) = (Transfers::new(), None);
        let mut ready = ReadyTransfers::default();
        let receive_events = || {
            hub.driver
                .run_request(Request::ReceiveDeferredLandings, Duration::MAX)
        };
        let mut request = Box::pin(receive_events());
        loop {
            let events = tokio::select! {
                result = &mut request => {
                    let Ok(Response::DeferredLandings(events)) = result else {
                        return;
                    };
                    request = Box::pin(receive_events());
                    events
                }
                // The removal of an absent peer releases the transfers too, and causes no event.
                () = tokio::time::sleep(READY_POLL_INTERVAL), if !ready.peers.is_empty() => Vec::new(),
            };
            if let Err(error) = self
                .handle_events(hub, events, &mut transfers, &mut ready, &mut barrier)
                .await
            {
                tracing::warn!(%error, "the deferred landings of a peer were not stored");
            }
        }
    }

    async fn handle_events(
        &self,
        hub: &HubHandle,
        events: Vec<(String, Event)>,
        transfers: &mut Transfers,
        ready: &mut ReadyTransfers,
        barrier: &mut Option<RefusalBarrier>,
    ) -> Result<(), NodeError> {
        // These share one fsync.
        let (mut new_entries, mut requests) = (Vec::new(), Vec::new());
        let (mut refusals, mut answered_waiters) = (Vec::new(), Vec::new());
        for (peer, event) in events {
            match event {
                Event::Connected => {
                    *barrier = None;
                    ready.peers.remove(&peer);
                    let entries =
                        run_blocking(hub, |landings| Ok(landings.list_refusals())).await?;
                    for page in entries.chunks(PAGE_REFUSAL_COUNT) {
                        send_message(hub, Some(&peer), Message::Refused(page.to_vec())).await?;
                    }
                    // The first page is empty. The peer's refusals precede its answer, and may outdate this hub's entries.
                    let (nonce, entries) = (rand::random(), Vec::new());
                    send_message(hub, Some(&peer), Message::Store { nonce, entries }).await?;
                    transfers.insert(peer, (nonce, Bound::Unbounded));
                }
                Event::Received(Message::Store { nonce, entries }) => {
                    new_entries.extend(entries);
                    requests.push((peer, nonce));
                }
                Event::Received(Message::Stored { nonce }) => {
                    if let Some(&(page_nonce, start)) = transfers.get(&peer)
                        && page_nonce == nonce
                    {
                        if start == Bound::Unbounded {
                            ready.answered_peers.insert(peer.clone());
                            ready.peers.insert(peer);
                        } else {
                            send_page(hub, peer, start, transfers).await?;
                        }
                    } else if let Some(barrier) = barrier
                        && barrier.nonce == nonce
                    {
                        barrier.answered_peers.insert(peer);
                    } else if hub.shared().get_membership().is_member(&peer)
                        && let Some(sender) = self.waiters.lock().get(&nonce)
                    {
                        answered_waiters.push((sender.clone(), peer));
                    }
                }
                Event::Received(Message::Refused(entries)) => {
                    refusals.extend_from_slice(&entries);
                    if hub.shared().is_rolled_back()
                        && let Err(error) = run_blocking(hub, move |landings| {
                            landings.discard_outdated_manifests(&entries)
                        })
                        .await
                    {
                        tracing::warn!(%error, "outdated deferred landings are still in their file");
                    }
                }
            }
        }
        let refusal_count = run_blocking(hub, move |landings| {
            // The landing loop must not wait for the fsync to skip these.
            landings.remove_tokens(refusals.clone());
            let mut known_refusals = landings.refusals.lock();
            known_refusals.add_entries(&landings.disk, &refusals);
            // A peer that was absent sends entries that have been refused since.
            new_entries.retain(|entry| !known_refusals.contains(entry));
            let refusal_count = known_refusals.get_entries().len();
            drop(known_refusals);
            landings.store_entries(new_entries).map(|()| refusal_count)
        })
        .await?;
        for (sender, peer) in answered_waiters {
            // The write may have timed out.
            let _ = sender.send(peer);
        }
        for (peer, nonce) in requests {
            send_message(hub, Some(&peer), Message::Stored { nonce }).await?;
        }
        for peer in ready.take_peers(hub) {
            send_page(hub, peer, Bound::Unbounded, transfers).await?;
        }
        advance_barrier(hub, barrier, refusal_count).await
    }
}

/// Sends a barrier once `refusal_count` is twice the retained number, and drops the excess once every peer has answered.
async fn advance_barrier(
    hub: &HubHandle,
    barrier: &mut Option<RefusalBarrier>,
    mut refusal_count: usize,
) -> Result<(), NodeError> {
    let membership = hub.shared().get_membership();
    let is_answered = |barrier: &mut RefusalBarrier| {
        let mut peers = membership.list_peers();
        peers.all(|peer| peer.name == hub.name() || barrier.answered_peers.contains(&peer.name))
    };
    if let Some(answered) = barrier.take_if(is_answered) {
        refusal_count -= answered.refusal_count;
        run_blocking(hub, move |landings| {
            landings.drop_refusals(answered.refusal_count)
        })
        .await?;
    }
    if barrier.is_none() && refusal_count >= 2 * RETAINED_REFUSAL_COUNT {
        let (nonce, entries) = (rand::random(), Vec::new());
        *barrier = Some(RefusalBarrier {
            nonce,
            refusal_count: refusal_count - RETAINED_REFUSAL_COUNT,
            answered_peers: HashSet::new(),
        });
        send_message(hub, None, Message::Store { nonce, entries }).await?;
    }
    Ok(())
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
        transfers.insert(peer, (nonce, Bound::Excluded(last_id)));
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
