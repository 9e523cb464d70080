//! The throughput of the write path, and the latency of one flush.

use std::path::Path;
use std::sync::mpsc;
use std::time::Instant;

use crate::usage::{read_anonymous_megabytes, read_process_field};
use anyhow::{Result, anyhow, ensure};
use rand::RngCore;
use serde_json::{Value, json};
use weir_format::{Artifact, Encoding, Kind, Record};
use weir_store::{Store, StoreOptions, VerifiedRecords};

use super::pipeline::{append_batch, run_pipeline};
use super::{list_percentiles, open_store};

const PRODUCER_COUNT: u64 = 4;
const BATCH_BYTES: usize = 64 << 10;

/// Verifies `blob_count` new blobs, which do not compress.
fn create_batch(store: &Store, blob_count: u64, blob_bytes: usize) -> Result<VerifiedRecords> {
    let create_record = |_| {
        let mut content = vec![0; blob_bytes];
        rand::rng().fill_bytes(&mut content);
        let artifact = Artifact::parse(Kind::Blob, content.into())?;
        let (id, payload) = (artifact.reference().id, artifact.content().clone());
        Ok(Record {
            id,
            kind: Kind::Blob,
            encoding: Encoding::Raw,
            content_length: blob_bytes as u32,
            payload,
        })
    };
    Ok(store.verify_records(
        &(0..blob_count)
            .map(create_record)
            .collect::<Result<Vec<_>>>()?,
    )?)
}

pub(super) fn measure_ingest(
    directory: &Path,
    blob_count: u64,
    blob_bytes: usize,
) -> Result<Value> {
    let (mut writer, _) = open_store(directory, StoreOptions::for_hub())?;
    let old_blob_count = writer.store().get_status().blob_count;
    let batch_size = (BATCH_BYTES / blob_bytes).clamp(1, 100) as u64;
    let batch_count = blob_count / batch_size / PRODUCER_COUNT;
    let (sender, batches) = mpsc::sync_channel(64);
    let start_producer = |_| {
        let (store, sender) = (writer.store().clone(), sender.clone());
        std::thread::spawn(move || -> Result<()> {
            (0..batch_count)
                .try_for_each(|_| Ok(sender.send(create_batch(&store, batch_size, blob_bytes)?)?))
        })
    };
    let producers: Vec<_> = (0..PRODUCER_COUNT).map(start_producer).collect();
    drop(sender);
    let (elapsed, mut report) = run_pipeline(&mut writer, batches)?;
    producers
        .into_iter()
        .try_for_each(|thread| thread.join().map_err(|_| anyhow!("a producer panicked"))?)?;
    let blob_count = batch_count * batch_size * PRODUCER_COUNT;
    ensure!(writer.store().get_status().blob_count == old_blob_count + blob_count);
    let rate = blob_count as f64 / elapsed.as_secs_f64();
    report["blobs_per_second"] = json!(rate.round());
    report["mb_per_second"] = json!((rate * blob_bytes as f64 / 1e6).round());
    report["anonymous_rss_mb"] = json!(read_anonymous_megabytes("self")?);
    Ok(report)
}

pub(super) fn measure_flushes(
    directory: &Path,
    push_count: u64,
    is_prewritten: bool,
) -> Result<Value> {
    let mut options = StoreOptions::for_hub();
    if !is_prewritten {
        options.max_prewritten_bytes = 0;
    }
    let (mut writer, _) = open_store(directory, options)?;
    let (sender, results) = mpsc::channel();
    let mut samples = Vec::new();
    for push_index in 0..push_count {
        let batch = create_batch(writer.store(), 5, 256)?;
        let start_time = Instant::now();
        append_batch(&mut writer, push_index, batch)?;
        ensure!(writer.flush()?.artifacts.len() == 5);
        samples.push(start_time.elapsed().as_micros() as f64);
        results
            .try_iter()
            .try_for_each(|result| writer.finish_job(result))?;
        while let Some(job) = writer.poll_job() {
            let sender = sender.clone();
            std::thread::spawn(move || sender.send(job.run()).ok());
        }
    }
    drop(sender);
    results
        .iter()
        .try_for_each(|result| writer.finish_job(result))?;
    let written_bytes = read_process_field("self", "io", "write_bytes:")?;
    Ok(
        json!({ "flush_us": list_percentiles(samples), "written_bytes_per_push": written_bytes / push_count }),
    )
}
