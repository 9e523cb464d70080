//! The edits that agents make, and the ways in which they reach the file system.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result};
use memmap2::MmapMut;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};
use rand_chacha::ChaCha8Rng;

use crate::tree::{Mode, SOURCE_FILE_COUNT, Tree, generate_text, get_source_path};

const LARGE_FILE: &str = "data/large.bin";
/// Over 4 MiB, so that it is stored as a chunk list.
const LARGE_FILE_BYTES: usize = 5 << 20;

/// A way to change a file that is harder to detect than an ordinary write.
#[derive(Clone, Copy, Debug)]
pub(super) enum WriteMethod {
    KeepModificationTime,
    Rename,
    HardLink,
    Mapping,
}

impl WriteMethod {
    pub(super) const ALL: [Self; 4] = [
        Self::KeepModificationTime,
        Self::Rename,
        Self::HardLink,
        Self::Mapping,
    ];
}

/// Changes a few lines of up to three files, and sometimes adds, deletes, renames or retypes one.
pub(super) fn edit_tree(
    previous: &Tree,
    random: &mut ChaCha8Rng,
    large_file_interval: u32,
) -> Tree {
    let mut tree = previous.clone();
    tree.0
        .retain(|path, _| path.starts_with("src/") || path.starts_with("extra/"));
    for _ in 0..random.random_range(1..=3) {
        let path = get_source_path(random.random_range(0..SOURCE_FILE_COUNT));
        let (_, content) = tree.0.entry(path).or_insert((Mode::File, Vec::new()));
        let start = random.random_range(0..=content.len());
        let text = generate_text(random, 2).into_bytes();
        content.splice(start..content.len().min(start + text.len()), text);
    }
    let [path, other_path] = [(); 2].map(|()| format!("extra/file {}", random.random_range(0..6)));
    match random.random_range(0..12) {
        0 => tree.set_file(path, generate_text(random, 20)),
        1 => tree.set_file(path, String::new()),
        2 => {
            let script = generate_text(random, 2).into_bytes();
            tree.0.insert(path, (Mode::Executable, script));
        }
        3 => {
            tree.0.insert(path, (Mode::Symlink, b"../src".to_vec()));
        }
        4 => {
            tree.0.remove(&path);
        }
        5 => {
            if let Some(file) = tree.0.remove(&path) {
                tree.0.insert(other_path, file);
            }
        }
        _ => {}
    }
    if random.random_ratio(1, large_file_interval) {
        let mut content = vec![0; LARGE_FILE_BYTES];
        random.fill_bytes(&mut content);
        tree.0.insert(LARGE_FILE.to_owned(), (Mode::File, content));
    }
    tree
}

/// Changes one byte of a source file in `tree` and in `directory`. A returned mapping is to outlive the commit.
pub(super) fn overwrite_byte(
    tree: &mut Tree,
    directory: &Path,
    methods: &[WriteMethod],
    random: &mut ChaCha8Rng,
) -> Result<Option<(WriteMethod, Option<MmapMut>)>> {
    use WriteMethod::*;
    let path = get_source_path(random.random_range(0..SOURCE_FILE_COUNT));
    let Some((_, content)) = tree.0.get_mut(&path) else {
        return Ok(None);
    };
    let offset = random.random_range(0..content.len());
    content[offset] ^= 1;
    // A link or a rename cannot cross the boundary of a mount.
    let outside_path = if directory.metadata()?.dev() != directory.join("..").metadata()?.dev() {
        directory.join("outside")
    } else {
        directory.with_extension("outside")
    };
    let path = directory.join(path);
    let _ = fs::remove_file(&outside_path);
    let open_file = |path: &Path| File::options().read(true).write(true).open(path);
    let method = *methods.choose(random).expect("methods has elements");
    let mut mapping = None;
    match method {
        KeepModificationTime => {
            let file = open_file(&path)?;
            let modification_time = file.metadata()?.modified()?;
            file.write_all_at(&content[offset..=offset], offset as u64)?;
            file.set_modified(modification_time)?;
        }
        Rename => {
            fs::write(&outside_path, content)?;
            fs::rename(outside_path, path)?;
        }
        HardLink => {
            fs::hard_link(path, &outside_path)?;
            open_file(&outside_path)?.write_all_at(&content[offset..=offset], offset as u64)?;
            if outside_path.starts_with(directory) {
                fs::remove_file(outside_path)?;
            }
        }
        Mapping => {
            mapping = Some(store_through_mapping(
                &open_file(&path)?,
                offset,
                content[offset],
            )?)
        }
    }
    Ok(Some((method, mapping)))
}

/// Stores `byte` at `offset` of `file` through a new mapping. The kernel makes the store, from a pipe, so that a dead
/// mount causes an error and no SIGBUS.
pub(super) fn store_through_mapping(file: &File, offset: usize, byte: u8) -> Result<MmapMut> {
    // SAFETY: only this agent's commands change the file, and none runs during the store.
    let mut mapping = unsafe { MmapMut::map_mut(file)? };
    let (mut reader, mut writer) = io::pipe()?;
    writer.write_all(&[byte])?;
    reader.read_exact(
        mapping
            .get_mut(offset..=offset)
            .context("the file has been truncated")?,
    )?;
    Ok(mapping)
}
