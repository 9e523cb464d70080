//! Times the HTTP API of a three-hub loopback cluster on small and large inputs, and checks the answers.
//! Prints one line for each operation: its name, then its times in milliseconds as JSON.

mod client;

use std::io::{self, BufRead, BufReader};
use std::time::Instant;

use crate::process::{LocalCluster, Weir, get_text};
use crate::statistics::{summarize_samples, to_milliseconds};
use crate::workload::{SourceTree, make_random};
use anyhow::{Context, Result, ensure};
use clap::Args;
use rand::RngCore;
use serde_json::{Value, json};
use weir_format::{Id, Kind};
use weir_node::ClientConfig;

use self::client::Client;

/// Not `main`, on which each manifest would be landed, and so would not stay a head.
const BRANCH: &str = "task";
const BATCH_SIZE: usize = 5000;
const CONCURRENT_CLIENT_COUNT: usize = 64;

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    #[arg(long, default_value_t = 1000)]
    request_count: usize,
    #[arg(long, default_value_t = 60_000)]
    file_count: usize,
    #[arg(long, default_value_t = 1000)]
    upload_megabytes: usize,
    /// The number of manifests in the timeline, and of deferred ones
    #[arg(long, default_value_t = 200_000)]
    manifest_count: usize,
    #[arg(long, default_value_t = rand::random())]
    seed: u64,
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::start(&Weir::find()?, directory.path(), 3)?;
    let config = ClientConfig::load(&cluster.get_client_config())?;
    let (client, tree) = (
        Client::new(&config, 0)?,
        SourceTree::new(arguments.seed, arguments.file_count),
    );
    let root_id = measure_tree(&client, &tree)?;
    measure_small_requests(&config, &tree, &root_id, &arguments)?;
    measure_concurrent_check_ins(&config, &tree, &root_id, &arguments)?;
    measure_large_file(&client, &arguments)?;
    measure_lists(&client, &root_id, arguments.manifest_count)
}

/// Runs `operation` for each of `inputs`, which are prepared outside the timing, and prints the times.
fn measure<I, T>(
    name: &str,
    inputs: impl IntoIterator<Item = I>,
    mut operation: impl FnMut(I) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut samples, mut results) = (Vec::new(), Vec::new());
    for input in inputs {
        let start_time = Instant::now();
        results.push(operation(input).context(name.to_owned())?);
        samples.push(to_milliseconds(start_time.elapsed()));
    }
    let (total, summary) = (
        samples.iter().sum::<f64>().round(),
        summarize_samples(samples),
    );
    println!(
        "{name} {}",
        json!({"n": summary.count, "p50": summary.p50, "p99": summary.p99, "sum": total})
    );
    Ok(results)
}

fn build_manifest(parent: Option<&str>, message: &str, entries: Value) -> Value {
    json!({
        "parents": Vec::from_iter(parent), "baseline": parent, "branch": BRANCH, "author": "benchmark",
        "time": "2027-01-08T09:30:00Z", "message": message, "entries": entries,
    })
}

/// Returns the body of a check-in that replaces five files with new 2 KiB texts.
fn build_check_in(tree: &SourceTree, parent: &str, seed: u64, index: usize) -> Result<Vec<u8>> {
    let random = &mut make_random(seed, index as u64);
    let first_key = tree.choose_popular_key(random);
    let entries = (first_key..first_key + 5).map(|key| {
        let text = String::from_utf8(tree.text.generate_text(random, 2048))?;
        Ok(json!({"path": tree.get_path(key), "mode": "file", "text": text}))
    });
    Ok(
        build_manifest(Some(parent), "Edit", entries.collect::<Result<_>>()?)
            .to_string()
            .into(),
    )
}

fn post_visible_manifest(client: &Client, body: &[u8]) -> Result<String> {
    let result = client.post("/v1/manifests", body)?;
    ensure!(result["state"] == "visible", "{result}");
    Ok(get_text(&result, "id")?.to_owned())
}

/// Times each page of a list, and checks the number of records.
fn measure_pages(
    name: &str,
    client: &Client,
    target: &str,
    key: &str,
    min_count: usize,
) -> Result<()> {
    let cursor = std::cell::RefCell::new(Some(String::new()));
    let counts = measure(name, std::iter::from_fn(|| cursor.take()), |parameter| {
        let page = client.get_json(&format!("{target}{parameter}"))?;
        cursor.replace(
            page["next_cursor"]
                .as_str()
                .map(|cursor| format!("&cursor={cursor}")),
        );
        Ok(page[key].as_array().context("no records")?.len())
    })?;
    ensure!(
        counts.iter().sum::<usize>() >= min_count,
        "{name} listed fewer than {min_count} records"
    );
    Ok(())
}

fn measure_tree(client: &Client, tree: &SourceTree) -> Result<String> {
    let keys: Vec<u64> = (0..tree.get_file_count() as u64).collect();
    let (mut entries, mut content_bytes) = (Vec::new(), 0);
    let bodies = keys.chunks(BATCH_SIZE).map(|keys| {
        let blobs = keys.iter().map(|&key| {
            let content = tree.generate_content(key);
            content_bytes += content.len() as u64;
            entries.push(
                json!({"path": tree.get_path(key), "mode": "file", "id": Id::compute(Kind::Blob, &content)}),
            );
            json!({"text": String::from_utf8_lossy(&content)})
        });
        json!({"blobs": blobs.collect::<Value>()}).to_string()
    });
    measure("push_5000_blobs", bodies, |body| {
        client.post("/v1/push", body.as_bytes())
    })?;
    let bodies =
        (0..5).map(|index| build_manifest(None, &index.to_string(), json!(entries)).to_string());
    let id = measure("post_full_manifest", bodies, |body| {
        post_visible_manifest(client, body.as_bytes())
    })?
    .remove(0);

    measure_pages(
        "files_page",
        client,
        &format!("/v1/manifests/{id}/files?limit=1000"),
        "files",
        keys.len(),
    )?;
    measure("archive", 0..3, |_| {
        let length = io::copy(
            &mut client.send("GET", &format!("/v1/manifests/{id}/archive"), ())?,
            &mut io::sink(),
        )?;
        ensure!(
            length > content_bytes,
            "the archive has {length} bytes for {content_bytes} of content"
        );
        Ok(())
    })?;
    Ok(id)
}

fn measure_small_requests(
    config: &ClientConfig,
    tree: &SourceTree,
    root_id: &str,
    arguments: &Arguments,
) -> Result<()> {
    let (client, indexes) = (Client::new(config, 0)?, 0..arguments.request_count);
    measure("healthz_new_connection", indexes.clone(), |_| {
        Client::new(config, 0)?.get_json("/healthz")
    })?;
    measure("healthz", indexes.clone(), |_| client.get_json("/healthz"))?;
    measure("status", indexes.clone(), |_| client.get_json("/v1/status"))?;

    let random = &mut make_random(arguments.seed, u64::MAX);
    let files = indexes
        .clone()
        .map(|_| tree.choose_popular_key(random))
        .map(|key| (key, tree.generate_content(key)));
    measure("get_file", files, |(key, expected)| {
        ensure!(
            client.get_bytes(&format!(
                "/v1/manifests/{root_id}/files/{}",
                tree.get_path(key)
            ))? == expected
        );
        Ok(())
    })?;
    measure(
        "post_blob",
        indexes
            .clone()
            .map(|_| tree.text.generate_text(random, 2048)),
        |content| {
            ensure!(
                client.post("/v1/blobs", &content)?["id"]
                    == json!(Id::compute(Kind::Blob, &content))
            );
            Ok(())
        },
    )?;
    let build_bodies = |seed| {
        indexes
            .clone()
            .map(move |index| build_check_in(tree, root_id, seed, index))
    };
    let ids = measure("post_check_in", build_bodies(arguments.seed ^ 1), |body| {
        post_visible_manifest(&client, &body?)
    })?;

    let other_client = Client::new(config, 1)?;
    other_client.get_json(&format!(
        "/v1/manifests/{}?wait_seconds=30",
        ids.last().context("no requests")?
    ))?;
    let mut event_lines = BufReader::new(other_client.send("GET", "/v1/events", ())?).lines();
    measure(
        "check_in_until_event_on_other_hub",
        build_bodies(arguments.seed ^ 2),
        |body| {
            let prefix = format!(
                "data: {{\"id\":\"{}\"",
                post_visible_manifest(&client, &body?)?
            );
            event_lines
                .by_ref()
                .map_while(Result::ok)
                .find(|line| line.starts_with(&prefix))
                .context("the stream ended")
        },
    )?;
    Ok(())
}

/// A closed loop: each client sends its next check-in when the previous one is acknowledged.
fn measure_concurrent_check_ins(
    config: &ClientConfig,
    tree: &SourceTree,
    root_id: &str,
    arguments: &Arguments,
) -> Result<()> {
    let count_per_client = arguments.request_count.div_ceil(4);
    let bodies = (0..CONCURRENT_CLIENT_COUNT * count_per_client)
        .map(|index| build_check_in(tree, root_id, arguments.seed ^ 3, index))
        .collect::<Result<Vec<_>>>()?;
    let run_client = |(hub_index, bodies): (usize, &[Vec<u8>])| {
        let client = Client::new(config, hub_index)?;
        bodies
            .iter()
            .try_for_each(|body| post_visible_manifest(&client, body).map(drop))
    };
    measure(
        &format!(
            "{}_check_ins_by_{CONCURRENT_CLIENT_COUNT}_clients",
            bodies.len()
        ),
        [()],
        |()| {
            std::thread::scope(|scope| {
                let shares = bodies.chunks(count_per_client).enumerate();
                let threads: Vec<_> = shares
                    .map(|share| scope.spawn(move || run_client(share)))
                    .collect();
                threads
                    .into_iter()
                    .try_for_each(|thread| thread.join().expect("the client does not panic"))
            })
        },
    )?;
    Ok(())
}

fn measure_large_file(client: &Client, arguments: &Arguments) -> Result<()> {
    let mut content = vec![0; arguments.upload_megabytes * 1_000_000];
    make_random(arguments.seed, u64::MAX - 1).fill_bytes(&mut content);
    let result = measure("upload_large_file", [()], |()| {
        client.post("/v1/blobs", &content)
    })?
    .remove(0);
    let target = format!("/v1/blobs/{}", get_text(&result, "id")?);
    measure(
        "download_large_file",
        [blake3::hash(&content); 3],
        |expected| {
            ensure!(
                blake3::Hasher::new()
                    .update_reader(client.send("GET", &target, ())?)?
                    .finalize()
                    == expected
            );
            Ok(())
        },
    )?;
    Ok(())
}

fn measure_lists(client: &Client, root_id: &str, manifest_count: usize) -> Result<()> {
    let indexes: Vec<usize> = (0..manifest_count).collect();
    let push_manifests = |name, expected_state: &str, build_entries: &dyn Fn(usize) -> Value| {
        let bodies = indexes.chunks(BATCH_SIZE).map(|indexes| {
            let build = |&index: &usize| {
                build_manifest(Some(root_id), &index.to_string(), build_entries(index))
            };
            json!({"manifests": indexes.iter().map(build).collect::<Value>()}).to_string()
        });
        measure(name, bodies, |body| {
            let result = client.post("/v1/push", body.as_bytes())?;
            let manifests = result["manifests"].as_array().context("no manifests")?;
            ensure!(
                manifests
                    .iter()
                    .all(|manifest| manifest["state"] == expected_state)
            );
            Ok(())
        })
    };
    push_manifests("push_5000_manifests", "visible", &|_| json!([]))?;
    measure_pages(
        "timeline_page",
        client,
        "/v1/timeline?limit=1000",
        "manifests",
        manifest_count,
    )?;
    measure_pages(
        "leaves_page",
        client,
        "/v1/leaves?limit=1000",
        "leaves",
        manifest_count,
    )?;
    measure("resolve_branch_with_all_heads", 0..10, |_| {
        client.get_json(&format!("/v1/revision?name={BRANCH}"))
    })?;
    push_manifests(
        "push_5000_deferred",
        "deferred",
        &|index| json!([{"path": "absent", "mode": "file", "id": Id::compute(Kind::Blob, &index.to_le_bytes())}]),
    )?;
    measure_pages(
        "deferred_page",
        client,
        "/v1/deferred?limit=1000",
        "deferred",
        manifest_count,
    )?;
    measure("status_page", 0..100, |_| client.get_bytes("/"))?;
    Ok(())
}
