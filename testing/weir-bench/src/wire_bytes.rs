//! Measures the bytes on the wire for commits that change three lines in each of five files.
//! A proxy counts TCP payload, so TLS, framing, acknowledgements and heartbeats are included.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, thread};

use crate::process::{LocalCluster, Weir, get_text};
use crate::workload::{SourceTree, make_random};
use anyhow::{Result, ensure};
use clap::Args;
use rand::Rng;
use serde_json::json;
use weir_node::ClientConfig;

const FILES_PER_COMMIT: usize = 5;

/// The options of this benchmark.
#[derive(Args)]
pub(crate) struct Arguments {
    /// Where to create the temporary cluster and leaves
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The number of files in the tree
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// The number of commits to average over
    #[arg(long, default_value_t = 1000)]
    commits: u64,
    /// Choose files uniformly instead of by the agent workload's Zipf distribution
    #[arg(long)]
    uniform: bool,
    /// The seed of the tree and the edits. The default is a fresh one
    #[arg(long, default_value_t = rand::random())]
    seed: u64,
}

/// The bytes that one leaf has sent and received.
#[derive(Default)]
struct Traffic([Arc<AtomicU64>; 2]);

impl Traffic {
    /// Returns the totals since the last call.
    fn take_totals(&self) -> [u64; 2] {
        self.0
            .each_ref()
            .map(|count| count.swap(0, Ordering::Relaxed))
    }

    /// Forwards a loopback port to `address` until the process exits, and returns the port's address.
    fn start_proxy(&self, address: String) -> io::Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let (proxy_address, counts) = (listener.local_addr()?.to_string(), self.0.clone());
        thread::spawn(move || -> io::Result<()> {
            loop {
                let (client, server) = (listener.accept()?.0, TcpStream::connect(&address)?);
                for (from, to, count) in [
                    (&client, &server, &counts[0]),
                    (&server, &client, &counts[1]),
                ] {
                    let (from, to, count) = (from.try_clone()?, to.try_clone()?, count.clone());
                    thread::spawn(move || forward_bytes(from, to, &count));
                }
            }
        });
        Ok(proxy_address)
    }
}

fn forward_bytes(mut from: TcpStream, mut to: TcpStream, count: &AtomicU64) -> io::Result<()> {
    to.set_nodelay(true)?;
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        count.fetch_add(length as u64, Ordering::Relaxed);
        to.write_all(&buffer[..length])?;
    }
    to.shutdown(Shutdown::Both)
}

/// Clones the leaf `root` through counting proxies.
fn clone_leaf(weir: &Weir, cluster: &LocalCluster, root: &Path) -> Result<Traffic> {
    let (traffic, mut config) = (
        Traffic::default(),
        ClientConfig::load(&cluster.get_client_config())?,
    );
    for hub in &mut config.hubs {
        hub.address = traffic.start_proxy(hub.address.clone())?;
    }
    let config_path = root.with_extension("toml");
    config.save(&config_path)?;
    weir.run(
        Path::new("."),
        &["clone".as_ref(), config_path.as_os_str(), root.as_os_str()],
    )?;
    Ok(traffic)
}

/// Runs the benchmark, and prints its results.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let (weir, directory) = (Weir::find()?, tempfile::tempdir_in(&arguments.directory)?);
    let cluster = LocalCluster::start(&weir, &directory.path().join("cluster"), 3)?;
    let [writer, reader] = ["writer", "reader"].map(|name| directory.path().join(name));
    let traffic = [
        clone_leaf(&weir, &cluster, &writer)?,
        clone_leaf(&weir, &cluster, &reader)?,
    ];
    let tree = SourceTree::new(arguments.seed, arguments.files);
    tree.write_files(&writer)?;
    weir.run(&writer, &["commit", "-m", "Add the tree", "--push"])?;
    [&writer, &reader]
        .iter()
        .try_for_each(|root| weir.run(root, &["pull"]).map(drop))?;
    for traffic in &traffic {
        traffic.take_totals();
    }

    let (mut random, mut last_id) = (make_random(arguments.seed, 1), String::new());
    for _ in 0..arguments.commits {
        let mut paths = std::collections::BTreeSet::new();
        while paths.len() < FILES_PER_COMMIT.min(arguments.files) {
            let key = match arguments.uniform {
                true => random.random_range(0..arguments.files as u64),
                false => tree.choose_popular_key(&mut random),
            };
            paths.insert(writer.join(tree.get_path(key)));
        }
        for path in paths {
            fs::write(&path, tree.text.edit_text(&mut random, &fs::read(&path)?))?;
        }
        let output = weir.run(
            &writer,
            &["commit", "-m", "Change three lines in five files", "--push"],
        )?;
        last_id = get_text(&output, "id")?.to_owned();
    }
    weir.run(&reader, &["wait", &last_id])?;
    let [
        [writer_sent, writer_received],
        [reader_sent, reader_received],
    ] = traffic.map(|traffic| {
        traffic
            .take_totals()
            .map(|total| total / arguments.commits.max(1))
    });

    weir.run(&reader, &["checkout", &last_id])?;
    for path in (0..arguments.files as u64).map(|key| tree.get_path(key)) {
        ensure!(
            fs::read(writer.join(&path))? == fs::read(reader.join(&path))?,
            "{path} differs on the reader"
        );
    }
    [&writer, &reader]
        .iter()
        .try_for_each(|root| weir.run(root, &["daemon", "stop"]).map(drop))?;
    let bytes_per_commit = json!({
        "writer_sent": writer_sent, "writer_received": writer_received,
        "reader_sent": reader_sent, "reader_received": reader_received,
    });
    println!(
        "{}",
        json!({ "seed": arguments.seed, "bytes_per_commit": bytes_per_commit })
    );
    Ok(())
}
