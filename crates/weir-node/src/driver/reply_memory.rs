//! Bounds the sum of the replies that a hub has not sent yet.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::send_queue::SendQueue;

/// Beyond this, a transfer waits until its client has read its replies, and the clients that have stalled are disconnected.
pub(super) const PAUSE_THRESHOLD_BYTES: usize = 384 << 20;
/// Beyond this, every transfer to a client waits.
const FULL_PAUSE_THRESHOLD_BYTES: usize = 544 << 20;
/// Each step of the state machine renews the pause.
pub(super) const PAUSE_DURATION: Duration = Duration::from_millis(200);
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// Other replies never wait. Beyond this, clients are disconnected however recently they have read.
const MAX_UNSENT_BYTES: usize = 1 << 30;
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Closing a connection with a shorter queue frees too little.
const MIN_EVICTED_BYTES: usize = 16 << 10;

/// Returns the numbers of the clients that may start a transfer during the pause: those without a long queue in any lane.
pub(super) fn list_exempt_clients<'a>(
    unsent_bytes: usize,
    clients: impl Iterator<Item = (u64, &'a SendQueue)> + Clone,
) -> BTreeSet<u64> {
    if unsent_bytes > FULL_PAUSE_THRESHOLD_BYTES {
        return BTreeSet::new();
    }
    let mut numbers = BTreeSet::from_iter(clients.clone().map(|(number, _)| number));
    for (number, queue) in clients {
        if (queue.get_backlog()).is_some_and(|(bytes, _)| bytes >= MIN_EVICTED_BYTES) {
            numbers.remove(&number);
        }
    }
    numbers
}

/// Aborts the stalled ones of `client_queues`, and then those with the oldest progress until `unsent_bytes` would be
/// within [`MAX_UNSENT_BYTES`].
pub(super) fn evict_clients<'a>(
    now: Instant,
    mut unsent_bytes: usize,
    client_queues: impl Iterator<Item = &'a SendQueue>,
) {
    let mut backlogs = Vec::from_iter(client_queues.filter_map(|queue| {
        let (queued_bytes, progress_time) = queue.get_backlog()?;
        (queued_bytes >= MIN_EVICTED_BYTES).then_some((progress_time, queued_bytes, queue))
    }));
    backlogs.sort_unstable_by_key(|backlog| backlog.0);
    for (progress_time, queued_bytes, queue) in backlogs {
        if unsent_bytes <= MAX_UNSENT_BYTES && now < progress_time + STALL_TIMEOUT {
            return;
        }
        queue.abort(format!(
            "the client does not read, and {unsent_bytes} bytes of replies are unsent"
        ));
        unsent_bytes = unsent_bytes.saturating_sub(queued_bytes);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    #[test]
    fn only_clients_that_have_read_their_replies_are_exempt_from_the_pause() {
        let (empty, full) = (SendQueue::default(), SendQueue::default());
        full.push_frames(vec![0; 100_000].into());
        let clients = [(1, &full), (1, &empty), (2, &empty), (3, &full)];
        let list_clients = |bytes| Vec::from_iter(list_exempt_clients(bytes, clients.into_iter()));
        assert_eq!(list_clients(PAUSE_THRESHOLD_BYTES + 1), [2]);
        assert!(list_clients(FULL_PAUSE_THRESHOLD_BYTES + 1).is_empty());
    }

    #[tokio::test]
    async fn a_client_that_reads_is_disconnected_last() {
        let reply = Bytes::from(vec![0; 100_000]);
        let (mut queues, mut streams, mut tasks) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..5 {
            let ((stream, other_end), queue) = (duplex(100), SendQueue::default());
            queues.push(queue.clone());
            streams.push(other_end);
            queue.push_frames(reply.clone());
            tasks.push(tokio::spawn(async move {
                queue.send_frames(stream, |_| ()).await
            }));
            tokio::task::yield_now().await;
        }
        let read_time = Instant::now();
        streams[0].read_exact(&mut [0; 200]).await.unwrap();
        for (now, unsent_bytes, expected_indexes) in [
            (read_time, MAX_UNSENT_BYTES, &[][..]),
            (read_time, MAX_UNSENT_BYTES + 2 * reply.len(), &[1, 2]),
            (read_time + STALL_TIMEOUT, 0, &[1, 2, 3, 4]),
        ] {
            evict_clients(now, unsent_bytes, queues.iter());
            tokio::task::yield_now().await;
            let closed_indexes = (0..5).filter(|&index| tasks[index].is_finished());
            assert_eq!(Vec::from_iter(closed_indexes), expected_indexes);
        }
        let error = tasks.remove(1).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("does not read"), "{error}");
    }
}
