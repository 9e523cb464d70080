//! One push-only agent, which commits 1 to 10 random files of 2 KiB at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, RngCore};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, timeout_at};
use weir_format::limits::MAX_BASELINE_CHAIN_LENGTH;
use weir_format::{
    Encoding, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record,
};
use weir_node::{ClientConfig, WireClient};
use weir_sync::HubAddress;

use super::timer::PreciseTimer;
use crate::statistics::to_milliseconds;
use crate::workload::{generate_arrivals, make_random};

const FILE_BYTES: usize = 2048;
const MAX_FILE_COUNT: usize = 10;
/// A push that is not acknowledged this long after its scheduled start has failed.
const PUSH_TIMEOUT: Duration = Duration::from_secs(10);

/// The newest acknowledged manifest of the shared branch.
pub(super) type SharedTip = Mutex<Option<Id>>;

/// What one agent measured.
#[derive(Default)]
pub(super) struct AgentRecord {
    /// From each push's scheduled start; infinite for a failure.
    pub latencies_ms: Vec<f64>,
    pub first_error: Option<String>,
    pub pushed_bytes: usize,
    pub last_acknowledged: Vec<Record>,
}

/// A connection and a tree of at most [`MAX_FILE_COUNT`] files.
pub(super) struct Agent {
    client: WireClient,
    timer: PreciseTimer,
    name: String,
    random: ChaCha8Rng,
    shared_tip: Option<Arc<SharedTip>>,
    files: BTreeMap<String, FileState>,
    previous_id: Option<Id>,
    commit_count: usize,
}

impl Agent {
    /// Connects the agent at `index` to `hub`.
    pub(super) async fn connect(
        config: &ClientConfig,
        hub: &HubAddress,
        index: usize,
        seed: u64,
        shared_tip: Option<Arc<SharedTip>>,
    ) -> Result<Self> {
        let name = format!("agent-{index}");
        let (client, _) = WireClient::connect(config, hub, &name, Lane::Small).await?;
        let random = make_random(seed, index as u64);
        Ok(Self {
            client,
            timer: PreciseTimer::new()?,
            name,
            random,
            shared_tip,
            files: BTreeMap::new(),
            previous_id: None,
            commit_count: 0,
        })
    }

    /// Pushes at Poisson arrivals. After a failure, every later push counts as failed.
    pub(super) async fn run(
        mut self,
        started: Instant,
        rate_per_second: f64,
        duration_seconds: f64,
    ) -> AgentRecord {
        let mut record = AgentRecord::default();
        let arrivals = generate_arrivals(&mut self.random, rate_per_second, duration_seconds);
        for &offset in &arrivals {
            let scheduled = started + offset;
            let push = async {
                self.timer.sleep_until(scheduled).await?;
                self.push_commit().await
            };
            match timeout_at(scheduled + PUSH_TIMEOUT, push)
                .await
                .unwrap_or_else(|error| Err(error.into()))
            {
                Ok(records) => {
                    record
                        .latencies_ms
                        .push(to_milliseconds(scheduled.elapsed()));
                    record.pushed_bytes += records
                        .iter()
                        .map(Record::get_encoded_length)
                        .sum::<usize>();
                    record.last_acknowledged = records;
                }
                Err(error) => {
                    record.first_error = Some(format!("{error:#}"));
                    break;
                }
            }
        }
        record.latencies_ms.resize(arrivals.len(), f64::INFINITY);
        record
    }

    async fn push_commit(&mut self) -> Result<Vec<Record>> {
        let records = self.build_commit()?;
        let hubs = self.client.push(&records, true).await?;
        ensure!(hubs[0] != hubs[1], "the push was acknowledged by {hubs:?}");
        if let Some(shared_tip) = &self.shared_tip {
            *shared_tip.lock() = self.previous_id;
        }
        Ok(records)
    }

    fn build_commit(&mut self) -> Result<Vec<Record>> {
        let file_count = self.random.random_range(1..=MAX_FILE_COUNT);
        let mut records = Vec::new();
        for index in 0..file_count {
            let mut content = vec![0; FILE_BYTES];
            self.random.fill_bytes(&mut content);
            let record = make_raw_record(
                Kind::Blob,
                Id::compute(Kind::Blob, &content),
                content.into(),
            );
            self.files.insert(
                format!("{}/file-{index}", self.name),
                FileState {
                    mode: Mode::File,
                    content: record.reference(),
                },
            );
            records.push(record);
        }
        let baseline = self
            .previous_id
            .filter(|_| !self.commit_count.is_multiple_of(MAX_BASELINE_CHAIN_LENGTH));
        let (parent, branch) = match &self.shared_tip {
            Some(shared_tip) => (*shared_tip.lock(), "main".to_owned()),
            None => (self.previous_id, self.name.clone()),
        };
        let header = ManifestHeader {
            parents: parent.into_iter().collect(),
            baseline,
            branch,
            author: self.name.clone(),
            message: format!("Commit {}", self.commit_count),
            ..ManifestHeader::default()
        };
        let files = self.files.iter().take(if baseline.is_some() {
            file_count
        } else {
            MAX_FILE_COUNT
        });
        let manifest = Manifest::build(
            &header,
            files.map(|(path, &file)| Entry {
                path: path.as_bytes(),
                file: Some(file),
            }),
        )?;
        records.push(make_raw_record(
            Kind::Manifest,
            manifest.id(),
            manifest.bytes().clone(),
        ));
        self.previous_id = Some(manifest.id());
        self.commit_count += 1;
        Ok(records)
    }
}

/// Skips the attempt to compress, which random content would fail.
fn make_raw_record(kind: Kind, id: Id, payload: bytes::Bytes) -> Record {
    Record {
        id,
        kind,
        encoding: Encoding::Raw,
        content_length: payload.len() as u32,
        payload,
    }
}
