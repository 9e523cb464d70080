//! The restart and the queries of a generated store. Times are microseconds, as [p50, p99, max].

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use crate::usage::{get_thread_cpu_time, read_anonymous_megabytes, read_process_field};
use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde_json::{Value, json};
use weir_format::{Id, Kind, Reference};
use weir_history::History;
use weir_store::{HeadQuery, Presence, Store, StoreOptions};

use super::history::{BLOBS_PER_MANIFEST, PATH_COUNT, make_blob_content, make_path};
use super::{list_percentiles, open_store};

const PAGE_SIZE: usize = 100;
/// The files of a checkout.
const BLOB_READ_COUNT: usize = 60_000;
const LOOKUP_COUNT: usize = 10_000;

pub(super) fn evict_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let file = File::open(entry?.path())?;
        file.sync_data()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn time_calls(call_count: usize, mut call: impl FnMut() -> Result<()>) -> Result<Value> {
    let time_call = |_| {
        let start_time = Instant::now();
        call().map(|()| start_time.elapsed().as_secs_f64() * 1e6)
    };
    Ok(json!(
        list_percentiles((0..call_count).map(time_call).collect::<Result<Vec<_>>>()?)
            .map(|time| (time * 10.0).round() / 10.0)
    ))
}

pub(super) fn measure_queries(directory: &Path, is_cold: bool) -> Result<Value> {
    if is_cold {
        evict_files(directory)?;
    }
    let start_time = Instant::now();
    let (writer, recovery) = open_store(directory, StoreOptions::for_hub())?;
    let mut report = json!({
        "open_ms": start_time.elapsed().as_millis(),
        "open_cpu_ms": get_thread_cpu_time().as_millis(),
        "open_read_mb": read_process_field("self", "io", "read_bytes:")? / 1_000_000,
        "replayed_entry_count": recovery.replayed_entry_count,
        "is_index_rebuilt": recovery.is_index_rebuilt,
    });
    let store = writer.store();
    measure_visible_index(store, &mut report)?;
    measure_history(store, &mut report)?;
    measure_blobs(store, &mut report)?;
    report["anonymous_rss_mb"] = json!(read_anonymous_megabytes("self")?);
    report["read_mb"] = json!(read_process_field("self", "io", "read_bytes:")? / 1_000_000);
    Ok(report)
}

pub(super) fn measure_lookups(
    directory: &Path,
    index_memory_mb: Option<usize>,
    is_cold: bool,
) -> Result<Value> {
    if is_cold {
        evict_files(directory)?;
    }
    let mut options = StoreOptions::for_hub();
    options.index_memory_bytes =
        index_memory_mb.map_or(options.index_memory_bytes, |megabytes| megabytes << 20);
    let read_device_bytes = || read_process_field("self", "io", "read_bytes:");
    let start_time = Instant::now();
    let (writer, _) = open_store(directory, options)?;
    let (open_ms, open_bytes) = (start_time.elapsed().as_millis(), read_device_bytes()?);
    let (store, mut random) = (writer.store(), rand::rng());
    let absent_times = time_calls(LOOKUP_COUNT, || {
        ensure!(store.get_presence(Reference::blob(Id(random.random())))? == Presence::Absent);
        Ok(())
    })?;
    let absent_page_count = (read_device_bytes()? - open_bytes) / 4096;
    let present_times = time_calls(LOOKUP_COUNT, || {
        let page =
            store.list_timeline_after(random.random_range(0..store.get_visible_count()), 1)?;
        ensure!(store.get_presence(Reference::manifest(page[0].id))? == Presence::Durable);
        Ok(())
    })?;
    let status = store.get_status();
    Ok(json!({
        "blob_count": status.blob_count,
        "run_count": status.index_run_count,
        "open_ms": open_ms,
        "open_read_mb": open_bytes / 1_000_000,
        "absent_id": absent_times,
        "reads_per_absent_id": absent_page_count as f64 / LOOKUP_COUNT as f64,
        "manifest_by_ordinal_and_id": present_times,
        "anonymous_rss_mb": read_anonymous_megabytes("self")?,
    }))
}

fn measure_visible_index(store: &Store, report: &mut Value) -> Result<()> {
    let (mut random, manifest_count) = (rand::rng(), store.get_visible_count());
    report["timeline_page"] = time_calls(200, || {
        let end = random.random_range(PAGE_SIZE as u64..manifest_count) + 1;
        let page = store.list_timeline_before(end, PAGE_SIZE)?;
        ensure!(
            page.iter()
                .map(|info| info.ordinal)
                .eq((end - PAGE_SIZE as u64..end).rev())
        );
        Ok(())
    })?;
    let mut after = None;
    report["heads_page"] = time_calls(200, || {
        let page = store.list_heads(
            HeadQuery {
                after,
                ..HeadQuery::default()
            },
            PAGE_SIZE,
        )?;
        ensure!(page.is_sorted_by_key(|head| &head.branch));
        after = page.get(PAGE_SIZE - 1).map(|head| head.id);
        Ok(())
    })?;
    report["branch_head"] = time_calls(200, || {
        let branch = format!("agent-{}", random.random_range(0..manifest_count / 200));
        let heads = store.list_heads(
            HeadQuery {
                branch: Some(&branch),
                ..HeadQuery::default()
            },
            1,
        )?;
        ensure!(
            heads.first().is_some_and(|head| head.branch == branch),
            "{branch} has no head"
        );
        Ok(())
    })?;
    Ok(())
}

fn measure_history(store: &Store, report: &mut Value) -> Result<()> {
    let (mut random, manifest_count) = (rand::rng(), store.get_visible_count());
    // Each query has a new manifest cache, and starts at a random point of the history.
    let find_main_manifest = |ordinal: u64| -> Result<Id> {
        let page = store.list_timeline_after(ordinal, PAGE_SIZE)?;
        Ok(page
            .iter()
            .find(|info| info.branch == "main")
            .context("no merge is in the page")?
            .id)
    };
    let ordinals = manifest_count / 2..manifest_count - 2000;
    report["path_history_of_10"] = time_calls(50, || {
        let head = find_main_manifest(random.random_range(ordinals.clone()))?;
        let paths = vec![make_path(random.random_range(0..PATH_COUNT)).into_bytes()];
        let log = History::new(Arc::new(store.clone())).iterate_path_log(&[head], paths.clone())?;
        let manifests = log.take(10).collect::<Result<Vec<_>, _>>()?;
        ensure!(
            manifests.len() == 10
                && manifests
                    .iter()
                    .all(|manifest| manifest.find_entry(&paths[0]).is_some())
        );
        Ok(())
    })?;
    report["merge_base_at_1000"] = time_calls(50, || {
        let ordinal = random.random_range(ordinals.clone());
        let (ancestor, descendant) = (
            find_main_manifest(ordinal)?,
            find_main_manifest(ordinal + 1000)?,
        );
        ensure!(
            History::new(Arc::new(store.clone())).find_merge_bases(ancestor, descendant)?
                == [ancestor]
        );
        Ok(())
    })?;
    Ok(())
}

fn measure_blobs(store: &Store, report: &mut Value) -> Result<()> {
    let (mut random, blob_count) = (rand::rng(), store.get_visible_count() * BLOBS_PER_MANIFEST);
    report["absent_lookup"] = time_calls(BLOB_READ_COUNT, || {
        ensure!(store.get_presence(Reference::blob(Id(random.random())))? == Presence::Absent);
        Ok(())
    })?;
    let start_time = Instant::now();
    report["blob_read"] = time_calls(BLOB_READ_COUNT, || {
        let content = make_blob_content(random.random_range(0..blob_count));
        ensure!(
            store.read_blob(Id::compute(Kind::Blob, content.as_bytes()))? == Some(content.into())
        );
        Ok(())
    })?;
    report["blob_reads_ms"] = json!(start_time.elapsed().as_millis());
    report["present_lookup"] = time_calls(BLOB_READ_COUNT / 10, || {
        let id = Id::compute(
            Kind::Blob,
            make_blob_content(random.random_range(0..blob_count)).as_bytes(),
        );
        ensure!(store.get_presence(Reference::blob(id))? == Presence::Durable);
        Ok(())
    })?;
    Ok(())
}
