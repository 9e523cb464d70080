//! Random edits and commands over a small set of names, so that they collide often.

use std::fs;
use std::os::unix::fs::FileExt;

use rand::Rng;
use rand::seq::IndexedRandom;
use weir_format::path::is_within;
use weir_format::{Id, Mode};

use super::fixture::{Content, DESCRIPTION, Files, Fixture, remove_overlapping};
use crate::{CheckoutRequest, MergeCommit, MergeRequest, Result, commands};

/// `a.o` sorts between `a` and `a/`, and is the name that the ignore file matches.
const NAMES: [&str; 3] = ["a", "a.o", "b"];
pub(crate) const IGNORE_RULE: &[u8] = b"*.o\n";

/// Returns how many seeds a property test runs. `WEIR_SEED_FACTOR` multiplies it.
pub(crate) fn get_seed_count(default_count: u64) -> u64 {
    default_count * std::env::var("WEIR_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}

fn generate_path(random: &mut impl Rng) -> Vec<u8> {
    let depth = *[1, 2, 2, 3, 3, 3].choose(random).unwrap();
    (0..depth)
        .map(|_| *NAMES.choose(random).unwrap())
        .collect::<Vec<_>>()
        .join("/")
        .into_bytes()
}

/// Prefers a path that exists in `files`.
fn choose_path(random: &mut impl Rng, files: &Files) -> Vec<u8> {
    let paths: Vec<_> = files
        .keys()
        .filter(|path| !path.ends_with(b"ignore"))
        .collect();
    match paths.choose(random) {
        Some(&path) if random.random_bool(0.6) => path.clone(),
        _ => generate_path(random),
    }
}

fn generate_content(random: &mut impl Rng) -> Content {
    let mode = *[
        Mode::File,
        Mode::File,
        Mode::File,
        Mode::File,
        Mode::Executable,
        Mode::Symlink,
    ]
    .choose(random)
    .unwrap();
    if mode == Mode::Symlink {
        return (
            mode,
            format!("../missing-{:x}", random.random::<u64>()).into_bytes(),
        );
    }
    let line_count = *[1, 1, 3, 300, 600].choose(random).unwrap();
    (
        mode,
        (0..line_count)
            .flat_map(|_| format!("{:016x}\n", random.random::<u64>()).into_bytes())
            .collect(),
    )
}

/// Stores another agent's commit on a random manifest.
pub(crate) fn store_random_commit(random: &mut impl Rng, fixture: &Fixture) {
    let parent = fixture.repository.list_manifests().choose(random).copied();
    let mut files = fixture.read_manifest_files(parent);
    for _ in 0..random.random_range(1..6) {
        let path = choose_path(random, &files);
        remove_overlapping(&mut files, &path);
        if random.random_bool(0.8) {
            files.insert(path, generate_content(random));
        }
    }
    fixture.store_files(parent, &files);
}

/// Something that an agent does to the files.
#[derive(Debug)]
pub(crate) enum Edit {
    /// Overwrites the start of a regular file in place, keeping its size.
    Overwrite(Vec<u8>, u64),
    Put(Vec<u8>, Content),
    Remove(Vec<u8>),
    Rename(Vec<u8>, Vec<u8>),
}

impl Edit {
    pub(crate) fn generate(random: &mut impl Rng, files: &Files) -> Self {
        let path = choose_path(random, files);
        let ignore_path = ["", "a/", "b/"].choose(random).unwrap().to_string() + ".gitignore";
        match (random.random_range(0..12), files.get(&path)) {
            (0..4, Some((Mode::File, content))) if content.len() >= 16 => {
                Self::Overwrite(path, random.random())
            }
            (4, Some((Mode::File, content))) => {
                Self::Put(path, (Mode::Executable, content.clone()))
            }
            (5, _) => Self::Remove(path),
            (6, _) => Self::Rename(generate_path(random), generate_path(random)),
            (7, _) if files.contains_key(ignore_path.as_bytes()) => {
                Self::Remove(ignore_path.into())
            }
            (7, _) => Self::Put(ignore_path.into(), (Mode::File, IGNORE_RULE.to_vec())),
            _ => Self::Put(path, generate_content(random)),
        }
    }

    pub(crate) fn apply(&self, fixture: &Fixture) {
        match self {
            Self::Overwrite(path, value) => {
                let file = fs::File::options()
                    .write(true)
                    .open(fixture.get_path(path))
                    .unwrap();
                file.write_all_at(format!("{value:016x}").as_bytes(), 0)
                    .unwrap();
            }
            Self::Put(path, content) => fixture.put(path, content),
            Self::Remove(path) => fixture.remove(path),
            Self::Rename(from, to) => {
                let exists = fixture.read_disk().keys().any(|path| is_within(path, from));
                if exists && !is_within(from, to) && !is_within(to, from) {
                    fixture.prepare_path(to);
                    fs::rename(fixture.get_path(from), fixture.get_path(to)).unwrap();
                }
            }
        }
    }
}

#[derive(Debug)]
pub(crate) enum Command {
    Commit {
        paths: Vec<Vec<u8>>,
    },
    Checkout {
        id: Id,
        force: bool,
    },
    Merge {
        other: Id,
        should_commit: bool,
    },
    Revert {
        target: Id,
    },
    AbortMerge,
    Restore {
        paths: Vec<Vec<u8>>,
        source: Option<Id>,
    },
}

impl Command {
    pub(crate) fn generate(random: &mut impl Rng, fixture: &mut Fixture) -> Self {
        let state = fixture.get_state();
        let id = *fixture.repository.list_manifests().choose(random).unwrap();
        let files = fixture.read_disk();
        let paths = (0..random.random_range(1..3))
            .map(|_| choose_path(random, &files))
            .collect();
        match random.random_range(0..14) {
            _ if state.id.is_none() => Self::Checkout { id, force: true },
            0..6 if state.merge.is_some() => Self::AbortMerge,
            0..3 | 6 => Self::Commit { paths: Vec::new() },
            3 => Self::Commit { paths },
            4..9 => Self::Checkout {
                id,
                force: random.random_bool(0.3),
            },
            9..12 => Self::Merge {
                other: id,
                should_commit: random.random_bool(0.7),
            },
            12 => Self::Revert { target: id },
            _ => Self::Restore {
                paths,
                source: random.random_bool(0.5).then_some(id),
            },
        }
    }

    /// Whether the command is meant to destroy uncommitted work.
    pub(crate) fn is_destructive(&self) -> bool {
        matches!(
            self,
            Self::Checkout { force: true, .. } | Self::AbortMerge | Self::Restore { .. }
        )
    }

    pub(crate) fn run(&self, fixture: &mut Fixture) -> Result<()> {
        match *self {
            Self::Commit { ref paths } => fixture.commit(paths).map(drop),
            Self::Checkout { id, force } => fixture.run(|tree, context| {
                commands::checkout(
                    tree,
                    context,
                    CheckoutRequest {
                        id,
                        branch: None,
                        force,
                    },
                )
                .map(drop)
            }),
            Self::Merge {
                other,
                should_commit,
            } => {
                let commit = if should_commit {
                    MergeCommit::Deterministic
                } else {
                    MergeCommit::Pending
                };
                let request = MergeRequest {
                    others: &[other],
                    keep_all_parents: false,
                    branch: None,
                    landing_branch: None,
                    commit,
                };
                fixture.run(|tree, context| commands::merge(tree, context, request).map(drop))
            }
            Self::Revert { target } => fixture.run(|tree, context| {
                commands::pick_changes(
                    tree,
                    context,
                    target,
                    weir_history::PickDirection::Reverse,
                    Some(DESCRIPTION),
                )
                .map(drop)
            }),
            Self::AbortMerge => {
                fixture.run(|tree, context| commands::abort_merge(tree, context).map(drop))
            }
            Self::Restore { ref paths, source } => fixture
                .run(|tree, context| commands::restore(tree, context, paths, source).map(drop)),
        }
    }
}
