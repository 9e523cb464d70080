//! Fills a cluster with one of three shapes of history.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::workload::{TextGenerator, make_random, sample_zipf};
use anyhow::Result;
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::{Rng, RngCore};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tokio::task::JoinSet;
use weir_format::{
    Artifact, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record,
};
use weir_node::{ClientConfig, NodeError, WireClient};

const HOT_FILE_COUNT: usize = 2000;
const HOT_FILE_BYTES: usize = 25_000;
const EDITED_FILE_COUNT: usize = 4;

/// What each push holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
pub(super) enum Shape {
    /// Four deltas on Zipf-distributed 25 KB source files that all hubs' agents edit; one push in each batch.
    Edits,
    /// 1 to 10 random files of 2 KiB; many pushes in each batch.
    Small,
    /// One random file of 4 MiB, in the bulk lane.
    Large,
}

impl Shape {
    /// The default number of pushes.
    pub(super) fn get_push_count(self) -> usize {
        match self {
            Self::Edits | Self::Small => 100_000,
            Self::Large => 300,
        }
    }

    fn get_agents_per_hub(self) -> usize {
        if self == Self::Small { 32 } else { 1 }
    }
}

/// The latest acknowledged content of each hot file.
type HotFiles = Mutex<Vec<Option<Artifact>>>;

/// An agent that commits to its own branch.
pub(super) struct Agent {
    client: WireClient,
    random: ChaCha8Rng,
    branch: String,
    head: Option<Id>,
}

impl Agent {
    /// Connects agent `number` to the hub with index `hub_index`.
    pub(super) async fn connect(
        config: &ClientConfig,
        hub_index: usize,
        lane: Lane,
        seed: u64,
        number: u64,
    ) -> Result<Self> {
        let (client, _) =
            WireClient::connect(config, &config.hubs[hub_index], "catch-up", lane).await?;
        Ok(Self {
            client,
            random: make_random(seed, number),
            branch: format!("agent-{number}"),
            head: None,
        })
    }

    /// Pushes a commit of `file_count` new random files.
    pub(super) async fn push_random_files(
        &mut self,
        file_count: usize,
        file_bytes: usize,
    ) -> Result<()> {
        let generate = |_| {
            let mut content = vec![0; file_bytes];
            self.random.fill_bytes(&mut content);
            Record::from_content(Kind::Blob, content)
        };
        let records = (0..file_count).map(generate).collect::<Result<_, _>>()?;
        self.push_commit(records).await
    }

    async fn push_edits(&mut self, text: &TextGenerator, hot_files: &HotFiles) -> Result<()> {
        let (mut records, mut edits) = (Vec::new(), Vec::new());
        for _ in 0..EDITED_FILE_COUNT {
            let index = sample_zipf(&mut self.random, HOT_FILE_COUNT);
            let base = hot_files.lock()[index].clone();
            let content = match &base {
                Some(base) => text.edit_text(
                    &mut self.random,
                    &base.content()[..base.content().len().min(HOT_FILE_BYTES)],
                ),
                None => text.generate_text(&mut self.random, HOT_FILE_BYTES),
            };
            let blob = Artifact::parse(Kind::Blob, content.into())?;
            records.push(match &base {
                Some(base) => {
                    Record::from_artifact_with_base(&blob, base.reference().id, base.content())
                }
                None => Record::from_artifact(&blob),
            });
            edits.push((index, blob));
        }
        self.push_commit(records).await?;
        for (index, blob) in edits {
            hot_files.lock()[index] = Some(blob);
        }
        Ok(())
    }

    async fn push_commit(&mut self, mut records: Vec<Record>) -> Result<()> {
        let paths: Vec<_> = (0..records.len())
            .map(|index| format!("src/file-{index}"))
            .collect();
        let entries = paths.iter().zip(&records).map(|(path, record)| Entry {
            path: path.as_bytes(),
            file: Some(FileState {
                mode: Mode::File,
                content: record.reference(),
            }),
        });
        let header = ManifestHeader {
            parents: self.head.into_iter().collect(),
            branch: self.branch.clone(),
            ..Default::default()
        };
        let manifest = Manifest::build(&header, entries)?;
        self.head = Some(manifest.id());
        records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
        loop {
            match self.client.push(&records, true).await {
                // The base was acknowledged by two other hubs, and is about to arrive at this one.
                Err(NodeError::Refused(error))
                    if error.code == weir_sync::ErrorCode::MissingBase => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }
}

/// Makes `push_count` pushes of `shape`, spread over every hub.
pub(super) async fn push_history(
    config: &ClientConfig,
    shape: Shape,
    push_count: usize,
    seed: u64,
) -> Result<()> {
    let shared = Arc::new((
        TextGenerator::new(seed),
        Mutex::new(vec![None; HOT_FILE_COUNT]),
        AtomicUsize::new(0),
    ));
    let lane = if shape == Shape::Large {
        Lane::Bulk
    } else {
        Lane::Small
    };
    let mut agents = JoinSet::<Result<()>>::new();
    for number in 0..config.hubs.len() * shape.get_agents_per_hub() {
        let mut agent = Agent::connect(
            config,
            number % config.hubs.len(),
            lane,
            seed,
            number as u64,
        )
        .await?;
        let shared = shared.clone();
        agents.spawn(async move {
            let (text, hot_files, started_count) = &*shared;
            while started_count.fetch_add(1, Ordering::Relaxed) < push_count {
                let file_count = agent.random.random_range(1..=10);
                match shape {
                    Shape::Edits => agent.push_edits(text, hot_files).await,
                    Shape::Small => agent.push_random_files(file_count, 2 << 10).await,
                    Shape::Large => agent.push_random_files(1, 4 << 20).await,
                }?;
            }
            Ok(())
        });
    }
    agents.join_all().await.into_iter().collect()
}
