//! Drives a writer as a node does: flushes and background jobs run on other threads.

use std::collections::VecDeque;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use crate::statistics::to_milliseconds;
use crate::usage::get_thread_cpu_time;
use anyhow::Result;
use serde_json::{Value, json};
use weir_format::{Lane, Origin};
use weir_store::{Arrival, FlushJob, FlushResult, JobResult, StoreWriter, VerifiedRecords};

use super::list_percentiles;

const ORIGIN_COUNT: u64 = 12;
const MAX_STAGED_BYTES: usize = 8 << 20;
const MAX_STAGED_RECORD_COUNT: usize = 8192;

enum Completion {
    Flush(FlushResult),
    Job(Box<JobResult>),
}

/// Appends `batch` to the stream that `batch_index` selects, and returns its log position.
pub(super) fn append_batch(
    writer: &mut StoreWriter,
    batch_index: u64,
    batch: VerifiedRecords,
) -> Result<u64> {
    let origin = Origin::from_random(2 * (batch_index % ORIGIN_COUNT), Lane::Small);
    Ok(writer.append(
        origin,
        writer.get_last_sequence(origin) + 1,
        batch,
        Arrival::default(),
    )?)
}

/// Makes all `batches` durable. Reports the time until the last was, and the latency from append to publication.
pub(super) fn run_pipeline(
    writer: &mut StoreWriter,
    batches: Receiver<VerifiedRecords>,
) -> Result<(Duration, Value)> {
    let (completion_sender, completions) = mpsc::channel();
    let (flush_sender, flush_jobs) = mpsc::channel::<FlushJob>();
    let flush_results = completion_sender.clone();
    std::thread::spawn(move || {
        flush_jobs
            .iter()
            .try_for_each(|job| flush_results.send(Completion::Flush(job.run())).ok())
    });
    let start_time = Instant::now();
    let mut elapsed = Duration::ZERO;
    let mut pending: VecDeque<(u64, usize, Instant)> = VecDeque::new();
    let (mut latencies, start_cpu_time) = (Vec::new(), get_thread_cpu_time());
    let (mut batch_index, mut pending_record_count, mut job_count, mut is_exhausted) =
        (0, 0, 0, false);
    while !is_exhausted || !pending.is_empty() || job_count > 0 {
        let is_full = writer.get_staged_bytes() >= MAX_STAGED_BYTES
            || pending_record_count >= MAX_STAGED_RECORD_COUNT;
        let completion = if is_full || is_exhausted {
            Some(completions.recv()?)
        } else {
            completions.try_recv().ok()
        };
        let batch = completion
            .is_none()
            .then(|| batches.recv_timeout(Duration::from_micros(100)));
        let step_start_time = Instant::now();
        match (completion, batch) {
            (Some(Completion::Flush(result)), _) => {
                let position = writer.finish_flush(result)?.durable_position;
                while let Some((_, record_count, time)) =
                    pending.pop_front_if(|(staged, ..)| *staged <= position)
                {
                    pending_record_count -= record_count;
                    latencies.push(to_milliseconds(time.elapsed()));
                }
                elapsed = start_time.elapsed();
            }
            (Some(Completion::Job(result)), _) => {
                job_count -= 1;
                writer.finish_job(*result)?;
            }
            (_, Some(Ok(batch))) => {
                let record_count = batch.records().len();
                pending.push_back((
                    append_batch(writer, batch_index, batch)?,
                    record_count,
                    step_start_time,
                ));
                pending_record_count += record_count;
                batch_index += 1;
            }
            (_, error) => is_exhausted = matches!(error, Some(Err(RecvTimeoutError::Disconnected))),
        }
        while writer.can_promote() {
            writer.promote()?;
        }
        writer
            .begin_flush()
            .map(|job| flush_sender.send(job))
            .transpose()?;
        while let Some(job) = writer.poll_job() {
            job_count += 1;
            let results = completion_sender.clone();
            std::thread::spawn(move || results.send(Completion::Job(Box::new(job.run()))).ok());
        }
    }
    let report = json!({
        "seconds": elapsed.as_secs_f64(),
        "writer_cpu_seconds": (get_thread_cpu_time() - start_cpu_time).as_secs_f64(),
        "durable_latency_ms": list_percentiles(latencies),
    });
    Ok((elapsed, report))
}
