//! Pushes to hubs whose data is far larger than their memory. docs/performance/cold-disks.md has the procedure.

mod fill;
mod load;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::RngCore;
use weir_format::{
    Artifact, Encoding, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record,
    Reference,
};
use weir_node::{ClientConfig, NodeError, WireClient};

use crate::workload::{SourceTree, make_random};

/// The size of the blobs that make the index large, and of those that cold edits change.
const INDEX_BLOB_BYTES: usize = 12;
const COLD_FILE_BYTES: usize = 4096;
const MAX_ATTEMPT_COUNT: usize = 600;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Push the repository to an empty cluster
    Fill(fill::Arguments),
    /// Time small pushes to a filled cluster, beside cold edits or a large manifest
    Load(load::Arguments),
}

/// What both commands must agree on.
#[derive(clap::Args, Clone)]
struct Repository {
    client_config: PathBuf,
    /// The files of the source tree
    #[arg(long, default_value_t = 60_000)]
    files: usize,
    /// Blobs of 12 bytes, which give the index its full size
    #[arg(long, default_value_t = 40_000_000)]
    index_blobs: u64,
    /// Blobs of 4 KiB: so many that edits seldom find one cached
    #[arg(long, default_value_t = 400_000)]
    cold_files: u64,
    /// Push through this many hubs, from the first
    #[arg(long, default_value_t = 2)]
    hubs: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

type Files = BTreeMap<String, Reference>;

impl Repository {
    async fn connect(&self, client_index: usize, lane: Lane) -> Result<WireClient> {
        let config = ClientConfig::load(&self.client_config)?;
        let hub = &config.hubs[client_index % self.hubs.clamp(1, config.hubs.len())];
        Ok(WireClient::connect(&config, hub, "agent", lane).await?.0)
    }

    fn make_numbered_blob(&self, number: u64, length: usize) -> Record {
        make_random_blob(&mut make_random(self.seed ^ length as u64, number), length)
    }

    /// Returns the source tree, and its initial blobs by key.
    fn generate_tree(&self) -> Result<(SourceTree, Vec<Artifact>)> {
        let tree = SourceTree::new(self.seed, self.files);
        let blobs = (0..self.files as u64)
            .map(|key| Artifact::parse(Kind::Blob, tree.generate_content(key).into()));
        let blobs = blobs.collect::<Result<_, _>>()?;
        Ok((tree, blobs))
    }
}

fn list_files(tree: &SourceTree, blobs: &[Artifact]) -> Files {
    (0..)
        .zip(blobs)
        .map(|(key, blob)| (tree.get_path(key), blob.reference()))
        .collect()
}

fn make_random_blob(random: &mut impl RngCore, length: usize) -> Record {
    let mut content = vec![0; length];
    random.fill_bytes(&mut content);
    Record {
        id: Id::compute(Kind::Blob, &content),
        kind: Kind::Blob,
        encoding: Encoding::Raw,
        content_length: length as u32,
        payload: content.into(),
    }
}

fn build_manifest(
    branch: &str,
    parents: &[Id],
    baseline: Option<Id>,
    files: &Files,
) -> Result<Record> {
    let header = ManifestHeader {
        parents: parents.to_vec(),
        baseline,
        branch: branch.into(),
        ..Default::default()
    };
    let entries = files.iter().map(|(path, &content)| Entry {
        path: path.as_bytes(),
        file: Some(FileState {
            mode: Mode::File,
            content,
        }),
    });
    Ok(Record::from_artifact(&Artifact::Manifest(Manifest::build(
        &header, entries,
    )?)))
}

async fn push_records(client: &mut WireClient, records: &[Record]) -> Result<()> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        match client.push(records, true).await {
            Err(NodeError::Refused(error)) if error.code.is_retryable() => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            result => {
                let [first, second] = result?;
                ensure!(first != second, "{first} acknowledged a push alone");
                return Ok(());
            }
        }
    }
    bail!("a push was refused {MAX_ATTEMPT_COUNT} times")
}

pub(crate) fn run(command: Command) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let report = match command {
        Command::Fill(arguments) => runtime.block_on(fill::fill_cluster(arguments))?,
        Command::Load(arguments) => runtime.block_on(load::run_load(arguments))?,
    };
    println!("{report}");
    Ok(())
}
