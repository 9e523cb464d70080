//! Pushes the numbered blobs, the source tree, and a history of text edits and binary files.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use rand::Rng;
use tokio::task::JoinSet;
use weir_format::{Artifact, Id, Kind, Lane, Record};

use super::{
    COLD_FILE_BYTES, Files, INDEX_BLOB_BYTES, Repository, build_manifest, list_files,
    make_random_blob, push_records,
};
use crate::workload::{SourceTree, make_random};

const AGENT_COUNT: usize = 8;
/// One commit in this many merges the latest one, and one in that many adds a 2 MiB file.
const MERGE_INTERVAL: usize = 5;
const BULK_INTERVAL: usize = 200;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    repository: Repository,
    /// Commits of four files, about 140 KB each
    #[arg(long, default_value_t = 58_000)]
    commits: usize,
}

struct History {
    repository: Repository,
    tree: SourceTree,
    /// The latest acknowledged version of each source file.
    blobs: Mutex<Vec<Artifact>>,
    root: Id,
    latest_commit: Mutex<Id>,
}

pub(super) async fn fill_cluster(
    Arguments {
        repository,
        commits,
    }: Arguments,
) -> Result<serde_json::Value> {
    let start_time = Instant::now();
    let (tree, blobs) = repository.generate_tree()?;
    let mut client = repository.connect(0, Lane::Bulk).await?;
    for chunk in blobs.chunks(200) {
        push_records(
            &mut client,
            &Vec::from_iter(chunk.iter().map(Record::from_artifact)),
        )
        .await?;
    }
    let root = build_manifest("main", &[], None, &list_files(&tree, &blobs))?;
    push_records(&mut client, std::slice::from_ref(&root)).await?;
    push_numbered_blobs(&repository, repository.cold_files, COLD_FILE_BYTES).await?;
    push_numbered_blobs(&repository, repository.index_blobs, INDEX_BLOB_BYTES).await?;

    let history = Arc::new(History {
        repository,
        tree,
        blobs: Mutex::new(blobs),
        root: root.id,
        latest_commit: Mutex::new(root.id),
    });
    let agents = (0..AGENT_COUNT)
        .map(|index| push_commits(history.clone(), index, commits.div_ceil(AGENT_COUNT).max(1)));
    let mut parents = vec![root.id];
    for head in JoinSet::from_iter(agents).join_all().await {
        parents.push(head?);
    }
    let tip = build_manifest(
        "main",
        &parents,
        None,
        &list_files(&history.tree, &history.blobs.lock()),
    )?;
    push_records(
        &mut history.repository.connect(0, Lane::Bulk).await?,
        &[tip],
    )
    .await?;
    Ok(serde_json::json!({ "seconds": start_time.elapsed().as_secs() }))
}

async fn push_numbered_blobs(repository: &Repository, count: u64, length: usize) -> Result<()> {
    let push_size = 250_000 / (length as u64 + 38);
    let push_share = async move |repository: Repository, agent_index: usize| {
        let mut client = repository.connect(agent_index, Lane::Small).await?;
        for start in (0..count)
            .step_by(push_size as usize)
            .skip(agent_index)
            .step_by(AGENT_COUNT)
        {
            let records = (start..count.min(start + push_size))
                .map(|number| repository.make_numbered_blob(number, length));
            push_records(&mut client, &Vec::from_iter(records)).await?;
        }
        Ok(())
    };
    let agents = (0..AGENT_COUNT).map(|index| {
        let repository = repository.clone();
        async move { push_share(repository, index).await }
    });
    JoinSet::from_iter(agents)
        .join_all()
        .await
        .into_iter()
        .collect()
}

/// Returns the agent's last commit.
async fn push_commits(
    history: Arc<History>,
    agent_index: usize,
    commit_count: usize,
) -> Result<Id> {
    let History {
        repository,
        tree,
        root,
        ..
    } = &*history;
    let mut client = repository.connect(agent_index, Lane::Small).await?;
    let mut random = make_random(repository.seed, agent_index as u64);
    let mut head = *root;
    for commit_number in 1..=commit_count {
        let (mut changes, mut edits) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let key = if random.random() {
                tree.choose_popular_key(&mut random)
            } else {
                random.random_range(0..repository.files as u64)
            };
            let base = history.blobs.lock()[key as usize].clone();
            let blob = Artifact::parse(
                Kind::Blob,
                tree.text.edit_text(&mut random, base.content()).into(),
            )?;
            changes.push((
                tree.get_path(key),
                Record::from_artifact_with_base(&blob, base.reference().id, base.content()),
            ));
            edits.push((key, blob));
        }
        let is_bulk = commit_number % BULK_INTERVAL == 0;
        let length = if is_bulk {
            2 << 20
        } else {
            random.random_range(10_000..250_000)
        };
        changes.push((
            "asset.bin".to_owned(),
            make_random_blob(&mut random, length),
        ));
        let files: Files = changes
            .iter()
            .map(|(path, record)| (path.clone(), record.reference()))
            .collect();
        let mut parents = vec![head];
        if commit_number % MERGE_INTERVAL == 0 {
            parents.push(*history.latest_commit.lock());
            parents.dedup();
        }
        let manifest = build_manifest(
            &format!("task-{agent_index}"),
            &parents,
            Some(*root),
            &files,
        )?;
        head = manifest.id;
        let records: Vec<_> = changes
            .into_iter()
            .map(|(_, record)| record)
            .chain([manifest])
            .collect();
        if is_bulk {
            push_records(
                &mut repository.connect(agent_index, Lane::Bulk).await?,
                &records,
            )
            .await?;
        } else {
            push_records(&mut client, &records).await?;
        }
        for (key, blob) in edits {
            history.blobs.lock()[key as usize] = blob;
        }
        *history.latest_commit.lock() = head;
    }
    Ok(head)
}
