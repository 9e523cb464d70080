//! Open-loop pushes that read nothing, beside work that reads the hubs' disks.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use serde_json::json;
use tokio::task::JoinSet;
use weir_format::{Artifact, Id, Kind, Lane, Record};
use weir_node::ClientConfig;

use super::{
    COLD_FILE_BYTES, Files, INDEX_BLOB_BYTES, Repository, build_manifest, list_files,
    make_random_blob, push_records,
};
use crate::connection::Connection;
use crate::statistics::{summarize_samples, to_milliseconds};
use crate::workload::{generate_arrivals, make_random};

const AGENT_COUNT: usize = 64;
const EDITED_FILE_COUNT: usize = 4;
/// The time for the agents to connect, and that from their start to the large manifest's.
const START_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    repository: Repository,
    /// In seconds
    #[arg(long, default_value_t = 30.0)]
    duration: f64,
    /// The others' pushes a second, each of one new 2 KiB file
    #[arg(long, default_value_t = 83.0)]
    rate: f64,
    /// Further pushes a second, each of deltas on four cold files
    #[arg(long, default_value_t = 0.0)]
    edit_rate: f64,
    /// Also push one manifest of --files stored blobs
    #[arg(long)]
    manifest: Option<LargeManifest>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LargeManifest {
    /// A child of the first commit that moves every file
    Rename,
    /// Random index blobs, without a parent
    Unrelated,
}

struct Sample {
    manifest: Id,
    scheduled_time: Instant,
    latency: Duration,
}

pub(super) async fn run_load(arguments: Arguments) -> Result<serde_json::Value> {
    let repository = &arguments.repository;
    let manifest = arguments
        .manifest
        .map(|kind| build_large_manifest(repository, kind))
        .transpose()?;
    let start_time = Instant::now() + START_DELAY;
    let start_agents = |rate: f64, edit_count| {
        JoinSet::from_iter((0..AGENT_COUNT).map(|index| {
            let offsets = generate_arrivals(
                &mut rand::rng(),
                rate / AGENT_COUNT as f64,
                arguments.duration,
            );
            let times = offsets
                .into_iter()
                .map(|offset| start_time + offset)
                .collect();
            run_agent(repository.clone(), index, times, edit_count)
        }))
    };
    let (others, editors) = (
        start_agents(arguments.rate, 0),
        start_agents(arguments.edit_rate, EDITED_FILE_COUNT),
    );

    let mut report = json!({});
    let mut window = start_time..start_time + Duration::from_secs_f64(arguments.duration);
    if let Some(manifest) = manifest {
        window.start += START_DELAY;
        tokio::time::sleep_until(window.start.into()).await;
        while let Err(error) = push_records(
            &mut repository.connect(0, Lane::Bulk).await?,
            std::slice::from_ref(&manifest),
        )
        .await
        {
            // A hub closes the connection of a client that has sent nothing for 30 s.
            ensure!(window.start.elapsed() < Duration::from_secs(300), error);
        }
        report["manifest_ms"] = json!(window.start.elapsed().as_millis());
        window.end = Instant::now() + START_DELAY;
    }
    let mut manifest_ids = Vec::new();
    for (name, agents) in [("others_ms", others), ("edits_ms", editors)] {
        let mut samples = Vec::new();
        for result in agents.join_all().await {
            samples.extend(result?);
        }
        manifest_ids.extend(samples.iter().map(|sample| sample.manifest));
        samples.retain(|sample| window.contains(&sample.scheduled_time));
        if !samples.is_empty() {
            report[name] = json!(summarize_samples(
                samples.iter().map(|sample| to_milliseconds(sample.latency))
            ));
        }
    }
    check_manifests(repository, &manifest_ids).await?;
    Ok(report)
}

fn build_large_manifest(repository: &Repository, kind: LargeManifest) -> Result<Record> {
    let name = format!("large-{}", rand::random::<u32>());
    match kind {
        LargeManifest::Rename => {
            let (tree, blobs) = repository.generate_tree()?;
            let files = list_files(&tree, &blobs);
            let root = build_manifest("main", &[], None, &files)?;
            let files = files
                .into_iter()
                .map(|(path, content)| (format!("{name}/{path}"), content));
            build_manifest(&name, &[root.id], None, &files.collect())
        }
        LargeManifest::Unrelated => {
            let files = (0..repository.files).map(|index| {
                let blob = repository.make_numbered_blob(
                    rand::random_range(0..repository.index_blobs),
                    INDEX_BLOB_BYTES,
                );
                (format!("{name}/{index}"), blob.reference())
            });
            build_manifest(&name, &[], None, &files.collect())
        }
    }
}

async fn run_agent(
    repository: Repository,
    agent_index: usize,
    times: Vec<Instant>,
    edit_count: usize,
) -> Result<Vec<Sample>> {
    let mut client = repository.connect(agent_index, Lane::Small).await?;
    let mut random = make_random(rand::random(), 0);
    let branch = format!("agent-{}", random.random::<u32>());
    let mut samples: Vec<Sample> = Vec::new();
    for scheduled_time in times {
        let mut records = vec![make_random_blob(&mut random, 2048)];
        for _ in 0..edit_count {
            let base = repository.make_numbered_blob(
                random.random_range(0..repository.cold_files),
                COLD_FILE_BYTES,
            );
            let blob = Artifact::parse(
                Kind::Blob,
                [&base.payload[..], &random.random::<[u8; 32]>()]
                    .concat()
                    .into(),
            )?;
            records.push(Record::from_artifact_with_base(
                &blob,
                base.id,
                &base.payload,
            ));
        }
        let files: Files = records
            .iter()
            .enumerate()
            .map(|(index, record)| (format!("file-{index}"), record.reference()))
            .collect();
        let parent = samples.last().map(|sample| sample.manifest);
        let manifest = build_manifest(&branch, parent.as_slice(), None, &files)?;
        records.push(manifest.clone());
        tokio::time::sleep_until(scheduled_time.into()).await;
        push_records(&mut client, &records).await?;
        samples.push(Sample {
            manifest: manifest.id,
            scheduled_time,
            latency: scheduled_time.elapsed(),
        });
    }
    Ok(samples)
}

/// Fails unless the first hub returns every acknowledged manifest intact.
async fn check_manifests(repository: &Repository, ids: &[Id]) -> Result<()> {
    // The hub may not have been among the two that acknowledged the last push.
    tokio::time::sleep(START_DELAY).await;
    let config = ClientConfig::load(&repository.client_config)?;
    let connection = Connection::open(&config, &config.hubs[0]).await?;
    for expected_ids in ids.chunks(256) {
        let mut actual_ids = Vec::new();
        for record in connection.fetch_manifests(expected_ids).await? {
            actual_ids.push(record.decode(&[])?.reference().id);
        }
        ensure!(
            actual_ids == expected_ids,
            "the hub lacks an acknowledged manifest"
        );
    }
    Ok(())
}
