//! The CPU time of a leaf's store for one feed batch: four small edits of Zipf-chosen 25 KB files, and a manifest.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::Duration;

use crate::usage::{get_thread_cpu_time, read_process_field};
use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Zipf};
use serde_json::{Value, json};
use weir_format::{
    Artifact, Entry, FileState, Kind, Manifest, ManifestHeader, Mode, Record, encode_records,
};
use weir_store::StoreOptions;

use super::open_store;
use super::pipeline::append_batch;

const FILE_COUNT: u64 = 2000;
const FILE_BYTES: usize = 25_000;
const EDITS_PER_BATCH: usize = 4;

/// Returns words from a small vocabulary, which compress about as source text does.
fn generate_text(random: &mut ChaCha8Rng, byte_count: usize) -> Vec<u8> {
    let words = std::iter::repeat_with(|| format!("identifier_{} ", random.random_range(0..4000)));
    words
        .flat_map(String::into_bytes)
        .take(byte_count)
        .collect()
}

pub(super) fn measure_feed(
    directory: &Path,
    batch_count: u64,
    base_cache_bytes: Option<usize>,
) -> Result<Value> {
    let mut options = StoreOptions::for_leaf();
    options.base_cache_bytes = base_cache_bytes.unwrap_or(options.base_cache_bytes);
    let (mut writer, _) = open_store(directory, options)?;
    let mut random = ChaCha8Rng::from_os_rng();
    let mut files = HashMap::new();
    for file_index in 1..=FILE_COUNT {
        let blob = Artifact::parse(Kind::Blob, generate_text(&mut random, FILE_BYTES).into())?;
        let batch = writer
            .store()
            .verify_records(&[Record::from_artifact(&blob)])?;
        append_batch(&mut writer, 0, batch)?;
        files.insert(file_index, blob);
    }
    writer.flush()?;
    let (distribution, mut tip) = (Zipf::new(FILE_COUNT as f64, 1.0)?, None);
    let old_written_bytes = read_process_field("self", "io", "write_bytes:")?;
    let mut cpu_times = [Duration::ZERO; 3];
    for batch_index in 0..batch_count {
        let (mut records, mut states) = (Vec::new(), BTreeMap::new());
        for _ in 0..EDITS_PER_BATCH {
            let file_index = distribution.sample(&mut random) as u64;
            let base = &files[&file_index];
            let (mut content, offset) = (
                base.content().to_vec(),
                random.random_range(0..FILE_BYTES - 80),
            );
            content.splice(offset..offset + 80, generate_text(&mut random, 80));
            let blob = Artifact::parse(Kind::Blob, content.into())?;
            records.push(Record::from_artifact_with_base(
                &blob,
                base.reference().id,
                base.content(),
            ));
            states.insert(
                format!("src/{file_index}.rs"),
                FileState {
                    mode: Mode::File,
                    content: blob.reference(),
                },
            );
            files.insert(file_index, blob);
        }
        let header = ManifestHeader {
            parents: Vec::from_iter(tip),
            baseline: tip,
            branch: "main".into(),
            ..Default::default()
        };
        let entries = states.iter().map(|(path, &file)| Entry {
            path: path.as_bytes(),
            file: Some(file),
        });
        let manifest = Manifest::build(&header, entries)?;
        tip = Some(manifest.id());
        records.push(Record::from_artifact(&Artifact::Manifest(manifest)));
        let body = encode_records(&records);

        let start_time = get_thread_cpu_time();
        let batch = writer.store().verify_body(body)?;
        let verified_time = get_thread_cpu_time();
        append_batch(&mut writer, batch_index, batch)?;
        ensure!(writer.flush()?.visible == Vec::from_iter(tip));
        let flushed_time = get_thread_cpu_time();
        writer.run_jobs()?;
        cpu_times[0] += verified_time - start_time;
        cpu_times[1] += flushed_time - verified_time;
        cpu_times[2] += get_thread_cpu_time() - flushed_time;
    }
    let [verify, flush, jobs] = cpu_times.map(|time| time.as_micros() as u64 / batch_count);
    let written_bytes =
        (read_process_field("self", "io", "write_bytes:")? - old_written_bytes) / batch_count;
    Ok(
        json!({ "cpu_us_per_batch": { "verify": verify, "flush": flush, "jobs": jobs }, "written_bytes_per_batch": written_bytes }),
    )
}
