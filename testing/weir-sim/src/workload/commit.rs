//! Builds check-ins and the records that carry them.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use weir_format::limits::MAX_DELTA_CHAIN_LENGTH;
use weir_format::{
    Artifact, ChunkList, Entry, FileState, Id, Kind, Manifest, ManifestHeader, Mode, Record,
    Reference,
};

use super::task_files::CONTENT_MARKER;
use crate::model::{Model, Tree};

/// Few paths, so that agents often change the same file.
const PATH_COUNT: usize = 8;

/// A manifest, and the content that it changed.
pub(super) struct Commit {
    pub manifest: Reference,
    /// Each blob or chunk list, chunks first, with the previous version of its path.
    pub contents: Vec<(Reference, Option<Reference>)>,
}

/// Changes one to three paths of `header`'s first parent.
pub(super) fn make_commit(
    model: &mut Model,
    random: &mut ChaCha8Rng,
    mut header: ManifestHeader,
) -> Commit {
    let mut tree = header
        .parents
        .first()
        .map(|&parent| model.get_tree(parent).clone())
        .unwrap_or_default();
    let mut contents = Vec::new();
    for path_number in rand::seq::index::sample(random, PATH_COUNT, 3)
        .iter()
        .take(random.random_range(1..=3))
    {
        let path = format!("src/file-{path_number}");
        let is_blob = |reference: &Reference| reference.kind == Kind::Blob;
        let mut base = tree.remove(&path).filter(is_blob);
        let content = match random.random_range(0..12) {
            0 => continue,
            // Old content makes duplicates, and lets two hubs hold two blobs as deltas on each other.
            1..=3
                if let Some(old) = model
                    .list_artifacts()
                    .iter()
                    .copied()
                    .filter(is_blob)
                    .filter(|&blob| {
                        model.get_artifact(blob).content().first() != Some(&CONTENT_MARKER)
                    })
                    .choose(random) =>
            {
                old
            }
            4 => {
                let chunks = [(); 3].map(|()| make_blob(model, random, None));
                contents.extend(chunks.map(|chunk| (chunk, None)));
                let chunk_list =
                    ChunkList::build(&chunks.map(|chunk| chunk.id)).expect("3 chunks are valid");
                model.add_artifact(Artifact::ChunkList(chunk_list))
            }
            5 if random.random_ratio(1, 20) => {
                for _ in 0..MAX_DELTA_CHAIN_LENGTH + 2 {
                    let edit = make_blob(model, random, base);
                    contents.push((edit, base.replace(edit)));
                }
                make_blob(model, random, base)
            }
            _ => make_blob(model, random, base),
        };
        contents.push((content, base));
        tree.insert(path, content);
    }
    header.closed = !header.parents.is_empty() && random.random_ratio(1, 8);
    header.message = format!("Change {}", model.list_artifacts().len());
    header.time_microseconds = random.random_range(0..1_000_000);
    Commit {
        manifest: add_manifest(model, header, tree),
        contents,
    }
}

/// Merges `parents` deterministically, so that agents with the same heads make the same manifest.
pub(super) fn make_merge(model: &mut Model, branch: &str, mut parents: Vec<Id>) -> Commit {
    parents.sort();
    let tree = parents
        .iter()
        .flat_map(|&parent| model.get_tree(parent).clone())
        .collect();
    let (baseline, branch) = (parents.first().copied(), branch.to_owned());
    let header = ManifestHeader {
        parents,
        baseline,
        branch,
        ..Default::default()
    };
    Commit {
        manifest: add_manifest(model, header, tree),
        contents: Vec::new(),
    }
}

/// Encodes an artifact, as a delta on `base` if there is one and that is smaller.
pub(super) fn encode_record(
    model: &Model,
    reference: Reference,
    base: Option<Reference>,
) -> Record {
    let artifact = model.get_artifact(reference);
    match base {
        Some(base) => {
            Record::from_artifact_with_base(artifact, base.id, model.get_artifact(base).content())
        }
        None => Record::from_artifact(artifact),
    }
}

/// Makes random content, or an edit of `previous`.
fn make_blob(model: &mut Model, random: &mut ChaCha8Rng, previous: Option<Reference>) -> Reference {
    let mut content = previous
        .map(|blob| model.get_artifact(blob).content().to_vec())
        .unwrap_or_default();
    let length = if content.len() >= 100 {
        6
    } else {
        *[0, 20, 110, 110, 300].choose(random).expect("not empty")
    };
    let offset = random.random_range(0..=content.len());
    content.splice(offset..offset, (0..length).map(|_| random.random::<u8>()));
    model.add_artifact(Artifact::parse(Kind::Blob, content.into()).expect("a small blob is valid"))
}

pub(super) fn add_manifest(model: &mut Model, header: ManifestHeader, tree: Tree) -> Reference {
    let empty_tree = Tree::new();
    let baseline_tree = header
        .baseline
        .map_or(&empty_tree, |baseline| model.get_tree(baseline));
    let changed = tree
        .iter()
        .filter(|&(path, content)| baseline_tree.get(path) != Some(content));
    let deleted = baseline_tree
        .keys()
        .filter(|&path| !tree.contains_key(path));
    let entries = changed
        .map(|(path, &content)| Entry {
            path: path.as_bytes(),
            file: Some(FileState {
                mode: Mode::File,
                content,
            }),
        })
        .chain(deleted.map(|path| Entry {
            path: path.as_bytes(),
            file: None,
        }));
    let manifest = Manifest::build(&header, entries).expect("the generated manifest is valid");
    model.add_manifest(manifest, tree)
}
