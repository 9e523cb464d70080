//! Latency histograms of the driver's stages, and a hub's Prometheus metrics. docs/reference/monitoring.md lists them.

use std::fmt;
use std::time::Instant;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use weir_consensus::Role;
use weir_store::{Store, StoreStatus};
use weir_sync::{NodeState, PeerStatus, Status, TokenActivity};

use crate::driver::get_unix_time;

const SERVING_HELP: &str = "Whether the hub acknowledges pushes";
const STALLED_HELP: &str =
    "Whether an fsync or a read has not returned for 5 seconds, or reads fail";

/// A step that the driver times.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stage {
    /// Accepting a TLS connection.
    Handshake,
    /// Decoding a frame, and reconstructing and hashing its records.
    Verify,
    /// A verified frame's wait for the state machine.
    Queue,
    /// One iteration of the state machine.
    StateMachine,
    /// One group commit.
    Flush,
    /// Encrypting and writing what is queued for one connection.
    Send,
    /// A checkpoint, index merge, scrub step or other job.
    BackgroundJob,
    /// One flush of a hub's tip log.
    TipLogFlush,
}

/// The label of each [`Stage`], in its order.
const STAGE_NAMES: [&str; 8] = [
    "handshake",
    "verify",
    "queue",
    "state_machine",
    "flush",
    "send",
    "background_job",
    "tip_log_flush",
];

/// What the driver measures itself. Clones share their values.
#[derive(Clone, Debug)]
pub(crate) struct StageMetrics {
    histograms: [Histogram; STAGE_NAMES.len()],
    pub failed_handshakes: Counter,
    pub connections_over_limit: Counter,
    pub fairness: crate::fairness::Counters,
    blocking_reads: Counter,
}

impl Default for StageMetrics {
    fn default() -> Self {
        Self {
            histograms: STAGE_NAMES.map(|_| Histogram::new(exponential_buckets(8e-6, 2.0, 21))),
            failed_handshakes: Counter::default(),
            connections_over_limit: Counter::default(),
            fairness: Default::default(),
            blocking_reads: Counter::default(),
        }
    }
}

impl StageMetrics {
    /// Counts reads for which the state machine's or a connection's thread waited (I13).
    pub(crate) fn count_blocking_reads(&self, read_count: u64) {
        if read_count > 0 {
            self.blocking_reads.inc_by(read_count);
        }
    }

    /// Records that `stage` ran from `start_time` until now.
    pub(crate) fn observe(&self, stage: Stage, start_time: Instant) {
        self.histograms[stage as usize].observe(start_time.elapsed().as_secs_f64());
    }
}

/// Returns the upper bound, in seconds, of entry `index` of [`weir_sync::Counters::acknowledgement_histogram`].
pub(crate) fn get_acknowledgement_bound(index: usize) -> f64 {
    (250u64 << index) as f64 / 1e6
}

/// Returns the metrics of a hub in the OpenMetrics text format.
pub(crate) fn render_metrics(
    status: Status,
    store: &Store,
    stages: &StageMetrics,
    (running_job_count, queued_job_count): (usize, usize),
    is_stalled: bool,
) -> String {
    let oldest_arrival_time = store
        .list_deferred(0, 1)
        .first()
        .map(|deferred| deferred.arrival.time_seconds);
    let mut registry = Registry::with_prefix("weir");
    registry.register_collector(Box::new(Snapshot {
        status,
        store: store.get_status(),
        oldest_deferred_age_seconds: oldest_arrival_time
            .map_or(0, |time| get_unix_time().saturating_sub(time)),
        stages: stages.clone(),
        running_job_count,
        queued_job_count,
        is_stalled,
    }));
    encode_registry(&registry)
}

/// Returns the metrics of a hub whose state machine is blocked, and so gives no status.
pub(crate) fn render_stall_metrics() -> String {
    let mut registry = Registry::with_prefix("weir");
    registry.register("serving", SERVING_HELP, ConstGauge::new(0i64));
    registry.register("stalled", STALLED_HELP, ConstGauge::new(1i64));
    encode_registry(&registry)
}

fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)
        .expect("writing to a string succeeds");
    text
}

#[derive(Debug)]
struct Snapshot {
    status: Status,
    store: StoreStatus,
    oldest_deferred_age_seconds: u64,
    stages: StageMetrics,
    running_job_count: usize,
    queued_job_count: usize,
    is_stalled: bool,
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_gauges(&mut encoder)?;
        self.encode_counters(&mut encoder)?;
        self.encode_landings(&mut encoder)?;
        self.encode_peers(&mut encoder)?;
        self.encode_releases(&mut encoder)?;
        self.encode_tokens(&mut encoder)?;
        self.encode_histograms(&mut encoder)
    }
}

impl Snapshot {
    fn encode_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let Self { status, store, .. } = self;
        let connected_peer_count = status.peers.iter().filter(|peer| peer.connected).count() as u64;
        for (name, help, value) in [
            (
                "serving",
                SERVING_HELP,
                (status.state == NodeState::Serving && !self.is_stalled).into(),
            ),
            ("stalled", STALLED_HELP, self.is_stalled.into()),
            (
                "recovering",
                "Whether the hub is catching up",
                (status.state == NodeState::Recovering).into(),
            ),
            (
                "finalized",
                "Whether the cluster is finalized at this hub's release",
                (status.finalized == Some(true)).into(),
            ),
            (
                "disk_full",
                "Whether writes are refused for lack of space",
                store.is_disk_full.into(),
            ),
            (
                "digest_alarm",
                "Whether a peer keeps showing other manifests although no batch arrives",
                status.digest_alarm.into(),
            ),
            (
                "peers",
                "Other members of the cluster",
                status.peers.len() as u64,
            ),
            (
                "connected_peers",
                "Peers that are responsive",
                connected_peer_count,
            ),
            ("clients", "Connected wire clients", status.client_count),
            (
                "subscribers",
                "Clients that follow the feed",
                status.subscriber_count,
            ),
            (
                "running_client_jobs",
                "Fetches, queries and verifications that have a thread",
                self.running_job_count as u64,
            ),
            (
                "queued_client_jobs",
                "Those that wait for one",
                self.queued_job_count as u64,
            ),
            (
                "unacknowledged_pushes",
                "Pushes that wait for two copies",
                status.unacknowledged_count,
            ),
            (
                "backlog_batches",
                "Batches that a peer has and this hub lacks",
                status.backlog_batch_count,
            ),
            ("blobs", "Stored blobs", store.blob_count),
            (
                "visible_manifests",
                "Visible manifests",
                store.visible_count,
            ),
            ("heads", "Heads, open and closed", store.head_count),
            (
                "deferred_manifests",
                "Manifests with missing references",
                store.deferred_count,
            ),
            (
                "deferred_oldest_age_seconds",
                "Age of the oldest deferral",
                self.oldest_deferred_age_seconds,
            ),
            (
                "damaged_artifacts",
                "Artifacts that await repair",
                store.damaged_count,
            ),
            (
                "log_position",
                "Durable entries of the log",
                store.durable_position,
            ),
            (
                "scrub_position",
                "Entries of the log that the scrub's current pass has checked",
                store.scrub_position,
            ),
            ("log_bytes", "Size of the log", store.log_bytes),
            ("index_bytes", "Size of the index", store.index_bytes),
        ] {
            let gauge = ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX));
            gauge.encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)?;
        }
        Ok(())
    }

    fn encode_counters(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (counters, stages) = (&self.status.counters, &self.stages);
        let refused_count = counters.refused_connection_count + stages.connections_over_limit.get();
        for (name, help, value) in [
            (
                "acknowledged_pushes",
                "Pushes that two hubs hold",
                counters.acknowledged_push_count,
            ),
            (
                "rejected_pushes",
                "Pushes that were refused",
                counters.rejected_push_count,
            ),
            (
                "refused_connections",
                "Connections that were refused",
                refused_count,
            ),
            (
                "throttled_requests",
                "Requests and jobs of clients over their share",
                stages.fairness.delayed_requests.get(),
            ),
            (
                "throttle_timeouts",
                "Requests of such clients that were refused",
                stages.fairness.refused_requests.get(),
            ),
            (
                "shed_queries",
                "Queries that were refused because the hub's queue was too long",
                stages.fairness.shed_queries.get(),
            ),
            (
                "failed_handshakes",
                "TLS handshakes that failed or timed out",
                stages.failed_handshakes.get(),
            ),
            (
                "received_batches",
                "Batches from peers",
                counters.received_batch_count,
            ),
            (
                "duplicate_batches",
                "Received batches that were already stored",
                counters.duplicate_batch_count,
            ),
            (
                "sent_batches",
                "Batches to peers and subscribers",
                counters.sent_batch_count,
            ),
            (
                "received_bytes",
                "Bytes of wire frames received",
                counters.received_bytes,
            ),
            (
                "sent_bytes",
                "Bytes of wire frames sent",
                counters.sent_bytes,
            ),
            ("flushes", "Group commits", counters.flush_count),
            (
                "blocking_reads",
                "Reads for which the state machine or a connection waited for the disk",
                stages.blocking_reads.get(),
            ),
            (
                "requested_references",
                "Missing artifacts requested by id",
                counters.requested_reference_count,
            ),
            (
                "fetched_artifacts",
                "Artifacts obtained by id",
                counters.fetched_artifact_count,
            ),
            (
                "scrub_passes",
                "Complete passes of the scrub over the log",
                self.store.scrub_pass_count,
            ),
        ] {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        Ok(())
    }

    fn encode_landings(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let Some(group) = &self.status.consensus else {
            return Ok(());
        };
        for (name, help, value) in [
            (
                "has_leader",
                "Whether the hub is in contact with a leader",
                group.leader.is_some().into(),
            ),
            (
                "is_leader",
                "Whether the hub orders the landings",
                (group.role == Role::Leader).into(),
            ),
            (
                "is_voter",
                "Whether the hub is a voter that has reached its lower bound",
                (group.has_reached_bound && matches!(group.role, Role::Leader | Role::Follower))
                    .into(),
            ),
            (
                "voters",
                "Voters of the consensus group",
                group.voters.len() as u64,
            ),
            (
                "consensus_term",
                "The Raft term, which each election raises",
                group.term,
            ),
            (
                "consensus_commit_index",
                "The last committed entry of the tip log",
                group.commit_index,
            ),
            (
                "needs_rebuild",
                "Whether too many voters have lost their logs",
                group.needs_rebuild.into(),
            ),
            (
                "tip_log_unwritable",
                "Whether the last flush of the tip log failed",
                group.flush_error.is_some().into(),
            ),
        ] {
            let gauge = ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX));
            gauge.encode(encoder.encode_descriptor(name, help, None, MetricType::Gauge)?)?;
        }
        let help = "Whether the hub waits for the peer before it can vote or form a group";
        let mut family =
            encoder.encode_descriptor("peer_awaited", help, None, MetricType::Gauge)?;
        for peer in &self.status.peers {
            ConstGauge::new(i64::from(group.awaited_hubs.contains(&peer.name)))
                .encode(family.encode_family(&[("peer", peer.name.as_str())])?)?;
        }
        let counters = &self.status.counters;
        let help = "Landings that this hub's clients requested";
        let mut family = encoder.encode_descriptor("landings", help, None, MetricType::Counter)?;
        for (outcome, count) in [
            ("landed", counters.successful_landing_count),
            ("conflicted", counters.conflicted_landing_count),
            ("refused", counters.refused_landing_count),
        ] {
            ConstCounter::new(count).encode(family.encode_family(&[("outcome", outcome)])?)?;
        }
        encode_latencies(
            encoder,
            "landing_seconds",
            "Time from the arrival of a request to its outcome, for landings that moved a tip",
            &counters.landing_histogram,
            counters.landing_microseconds,
        )
    }

    fn encode_peers(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let mut encode_family = |name, help, get_value: fn(&PeerStatus) -> f64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            self.status.peers.iter().try_for_each(|peer| {
                ConstGauge::new(get_value(peer))
                    .encode(family.encode_family(&[("peer", peer.name.as_str())])?)
            })
        };
        encode_family("peer_lag_batches", "Batches that the peer lacks", |peer| {
            peer.lag_batch_count as f64
        })?;
        encode_family(
            "peer_silence_seconds",
            "Time since the peer was heard",
            |peer| peer.silence_seconds,
        )
    }

    fn encode_releases(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let hubs = [(self.status.release, 1)].into();
        for (name, help, counts) in [
            ("release", "The release that the hub runs", &hubs),
            (
                "clients_by_release",
                "Connected wire clients, by the release that they run",
                &self.status.clients_by_release,
            ),
        ] {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (release, &count) in counts {
                ConstGauge::new(i64::try_from(count).unwrap_or(i64::MAX))
                    .encode(family.encode_family(&[("release", release.to_string())])?)?;
            }
        }
        Ok(())
    }

    fn encode_tokens(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let mut encode_family = |name, help, get_value: fn(&TokenActivity) -> f64| {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for token in &self.status.busiest_tokens {
                ConstGauge::new(get_value(token))
                    .encode(family.encode_family(&[("token", token.name.as_str())])?)?;
            }
            Ok(())
        };
        encode_family(
            "token_pushes_per_second",
            "Recent pushes of each of the busiest tokens",
            |token| token.pushes_per_second,
        )?;
        encode_family(
            "token_bytes_per_second",
            "New bytes in those pushes",
            |token| token.bytes_per_second,
        )?;
        encode_family(
            "token_landings_per_second",
            "Recent landing requests of each of the busiest tokens",
            |token| token.landings_per_second,
        )
    }

    fn encode_histograms(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let counters = &self.status.counters;
        encode_latencies(
            encoder,
            "push_acknowledgement_seconds",
            "Time from the arrival of a push to its acknowledgement",
            &counters.acknowledgement_histogram,
            counters.acknowledgement_microseconds,
        )?;
        let help = "Time spent in each stage of handling a frame";
        let mut family =
            encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        STAGE_NAMES
            .iter()
            .zip(&self.stages.histograms)
            .try_for_each(|(name, histogram)| {
                histogram.encode(family.encode_family(&[("stage", *name)])?)
            })
    }
}

/// Encodes a histogram of [`weir_sync::Counters`].
fn encode_latencies(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    counts: &[u64],
    sum_microseconds: u64,
) -> fmt::Result {
    let bounds = (0..counts.len() - 1).map(get_acknowledgement_bound);
    let buckets: Vec<_> = bounds
        .chain([f64::INFINITY])
        .zip(counts.iter().copied())
        .collect();
    encoder
        .encode_descriptor(name, help, None, MetricType::Histogram)?
        .encode_histogram::<NoLabelSet>(
            sum_microseconds as f64 / 1e6,
            counts.iter().sum(),
            &buckets,
            None,
        )
}
