//! Finds the manifests in a stopped hub's files, before it can fetch lost ones from its peers.
//!
//! The search relies only on the encodings of docs/internals/format.md, not on the log's framing. It rebuilds every blob
//! from its record and delta bases, and checks every hash.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use crate::check::CONVERGENCE_LIMIT;
use crate::client::Cli;
use crate::record::{Event, Id, Recorder};

const MANIFEST_MAGIC: &[u8] = b"WM\x01";
const CHUNK_LIST_MAGIC: &[u8] = b"WC\x01";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
const BLOB_KIND: u8 = 0;
const CHUNK_LIST_KIND: u8 = 1;
const MANIFEST_KIND: u8 = 2;
/// A record's tag is its kind, plus one of these unless it is raw.
const ZSTD_FLAG: u8 = 16;
const DELTA_FLAG: u8 = 32;
const MAX_CONTENT_BYTES: usize = 4 << 20;
/// The rate of a hub's scrub, from docs/internals/storage.md.
const SCRUB_BYTES_PER_SECOND: u64 = 2 << 20;

/// A kind and an id.
type Reference = (u8, Id);

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_slice(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn read_varint(&mut self) -> Option<usize> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_slice(1)?[0];
            value |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.read_varint()?;
        self.read_slice(length)
    }

    fn read_id(&mut self) -> Option<Id> {
        Some(Id::from_bytes(self.read_slice(32)?.try_into().ok()?))
    }
}

/// Returns the references of a manifest's entries.
fn parse_entries(manifest: &[u8]) -> Option<Vec<Reference>> {
    let mut reader = Reader(manifest.get(MANIFEST_MAGIC.len() + 1..)?);
    for _ in 0..reader.read_varint()? {
        reader.read_id()?;
    }
    if reader.read_varint()? == 1 {
        reader.read_id()?;
    }
    let (_branch, _author) = (reader.read_bytes()?, reader.read_bytes()?);
    let (_time, _message) = (reader.read_varint()?, reader.read_bytes()?);
    for _ in 0..reader.read_varint()? {
        let (_name, _value) = (reader.read_bytes()?, reader.read_bytes()?);
    }
    let mut references = Vec::new();
    for _ in 0..reader.read_varint()? {
        let (_path, mode) = (reader.read_bytes()?, reader.read_slice(1)?[0]);
        if mode != 0 {
            references.push((u8::from(mode > 4), reader.read_id()?));
        }
    }
    Some(references)
}

/// Applies the instructions of a delta to `base`.
fn apply_delta(base: &[u8], delta: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut content) = (Reader(delta), Vec::new());
    while !reader.0.is_empty() && content.len() <= MAX_CONTENT_BYTES {
        let instruction = reader.read_varint()?;
        content.extend_from_slice(match instruction % 2 {
            0 => reader.read_slice(instruction / 2)?,
            _ => base.get(reader.read_varint()?..)?.get(..instruction / 2)?,
        });
    }
    Some(content)
}

/// The artifacts that can be rebuilt from a store's log files.
#[derive(Default)]
struct Search<'a> {
    /// Every position that may start a record of a blob or a chunk list, in order of reference.
    candidates: Vec<(Reference, &'a [u8])>,
    contents: HashMap<Reference, Vec<u8>>,
    /// The blobs being rebuilt, since two may be stored as deltas on each other.
    visiting: HashSet<Reference>,
}

impl<'a> Search<'a> {
    fn new(files: &'a [Vec<u8>]) -> Self {
        let mut candidates = Vec::new();
        for file in files {
            for (offset, [tag, id @ ..]) in file.array_windows::<33>().enumerate() {
                let is_tag = tag & !(ZSTD_FLAG | CHUNK_LIST_KIND) == 0 || *tag == DELTA_FLAG;
                if is_tag && id[..8] != [0; 8] {
                    candidates.push(((tag & CHUNK_LIST_KIND, Id::from_bytes(id)), &file[offset..]));
                }
            }
        }
        candidates.sort_unstable_by_key(|candidate| candidate.0);
        Self {
            candidates,
            ..Self::default()
        }
    }

    /// Decodes the record at the start of `bytes`, if its hash holds.
    fn decode_record(&mut self, bytes: &[u8]) -> Option<(Id, Vec<u8>)> {
        let mut reader = Reader(bytes);
        let (tag, id) = (reader.read_slice(1)?[0], reader.read_id()?);
        let base = if tag == DELTA_FLAG {
            Some((BLOB_KIND, reader.read_id()?))
        } else {
            None
        };
        let length = reader
            .read_varint()
            .filter(|&length| length <= MAX_CONTENT_BYTES)?;
        let content = match base {
            Some(base) => apply_delta(self.find_content(base)?, reader.read_bytes()?)?,
            None if tag & ZSTD_FLAG == 0 => reader.read_slice(length)?.to_vec(),
            None => zstd::bulk::decompress(reader.read_bytes()?, length).ok()?,
        };
        let hash = match tag % ZSTD_FLAG {
            BLOB_KIND => blake3::hash(&content).into(),
            CHUNK_LIST_KIND => blake3::derive_key("weir chunk list", &content),
            _ => blake3::derive_key("weir manifest", &content),
        };
        (Id::from_bytes(&hash) == id).then_some((id, content))
    }

    fn find_content(&mut self, reference: Reference) -> Option<&[u8]> {
        if !self.contents.contains_key(&reference) && self.visiting.insert(reference) {
            let first_index = self
                .candidates
                .partition_point(|candidate| candidate.0 < reference);
            let end_index = self
                .candidates
                .partition_point(|candidate| candidate.0 <= reference);
            let record = (first_index..end_index)
                .find_map(|index| self.decode_record(self.candidates[index].1));
            self.contents
                .extend(record.map(|(_, content)| (reference, content)));
            self.visiting.remove(&reference);
        }
        self.contents.get(&reference).map(Vec::as_slice)
    }

    /// Returns whether a blob, or a chunk list and all its chunks, can be rebuilt.
    fn has_file(&mut self, reference: Reference) -> bool {
        let Some(content) = self.find_content(reference) else {
            return false;
        };
        if reference.0 == BLOB_KIND {
            return true;
        }
        let mut reader = Reader(content.strip_prefix(CHUNK_LIST_MAGIC).unwrap_or_default());
        let chunks: Option<Vec<Id>> = reader
            .read_varint()
            .and_then(|count| (0..count).map(|_| reader.read_id()).collect());
        chunks.is_some_and(|chunks| chunks.into_iter().all(|id| self.has_file((BLOB_KIND, id))))
    }
}

/// Returns the hash-valid manifests in `files`: those whose entries can all be rebuilt, and the others.
fn find_manifests(files: &[Vec<u8>]) -> (Vec<Id>, Vec<Id>) {
    let mut search = Search::new(files);
    let mut manifests = HashMap::new();
    for file in files {
        for (magic, tag) in [
            (MANIFEST_MAGIC, MANIFEST_KIND),
            (ZSTD_MAGIC, MANIFEST_KIND + ZSTD_FLAG),
        ] {
            for offset in memchr::memmem::find_iter(file, magic) {
                // A tag, an id and one or two varints precede the payload.
                let starts =
                    (34..=39).filter_map(|header_length| offset.checked_sub(header_length));
                let record = starts
                    .filter(|&start| file[start] == tag)
                    .find_map(|start| search.decode_record(&file[start..]));
                manifests.extend(
                    record.and_then(|(id, manifest)| Some((id, parse_entries(&manifest)?))),
                );
            }
        }
    }
    let mut ids: Vec<Id> = manifests.keys().copied().collect();
    ids.sort_unstable();
    ids.into_iter()
        .partition(|id| manifests[id].iter().all(|&entry| search.has_file(entry)))
}

/// Returns the files below `directory` that have this extension, in order of name.
pub(crate) fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in walkdir::WalkDir::new(directory).sort_by_file_name() {
        let path = entry?.into_path();
        if path.extension().is_some_and(|actual| actual == extension) {
            paths.push(path);
        }
    }
    Ok(paths)
}

/// Returns the manifests of the store in `directory`: those with all their own blobs, and the others.
pub(crate) fn read_manifests(directory: &Path) -> Result<(Vec<Id>, Vec<Id>)> {
    let files = list_files(directory, "log")?
        .into_iter()
        .map(std::fs::read)
        .collect::<Result<Vec<_>, _>>()?;
    Ok(find_manifests(&files))
}

/// Records the manifests in the log files of the stopped hub `node`.
pub fn record_disk(recorder: &Recorder, node: &str, data_directory: &Path) -> Result<()> {
    record_disks(recorder, &[(node, data_directory.to_owned())])
}

/// Like [`record_disk`], for the names and data directories of `hubs` that were stopped together. None is started before
/// the last is read, so each record spans all reads.
pub(crate) fn record_disks(recorder: &Recorder, hubs: &[(&str, PathBuf)]) -> Result<()> {
    let start = recorder.get_time();
    let mut events = Vec::new();
    for (node, data_directory) in hubs {
        let (whole, incomplete) = read_manifests(data_directory)?;
        events.push(Event::Disk {
            node: (*node).to_owned(),
            whole,
            incomplete,
        });
    }
    for event in events {
        recorder.record_since(start, event);
    }
    Ok(())
}

/// Runs `weir verify` on a hub's data directory, records each outcome, and returns whether it passed. A hub that
/// `is_damaged` gets the time of two scrub passes and of P5's limit to repair itself.
pub fn verify_disk(
    recorder: &Recorder,
    binary: &Path,
    node: &str,
    data_directory: &Path,
    is_damaged: bool,
) -> Result<bool> {
    let cli = Cli::new(&binary.canonicalize()?, data_directory, node);
    let log_files = list_files(data_directory, "log")?;
    let log_bytes: u64 = log_files
        .iter()
        .filter_map(|path| path.metadata().ok())
        .map(|file| file.len())
        .sum();
    let deadline =
        recorder.get_time() + CONVERGENCE_LIMIT + 2000 * log_bytes / SCRUB_BYTES_PER_SECOND;
    while !cli.verify_store(recorder, &["--data-directory", "."]) {
        if !is_damaged || recorder.get_time() > deadline {
            return Ok(false);
        }
        thread::sleep(Duration::from_millis(500));
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the records of the blob and the full manifest of the test vectors in docs/internals/format.md.
    fn build_records() -> (Vec<u8>, Vec<u8>) {
        let blob_id = blake3::hash(b"hello\n");
        let header =
            b"WM\x01\0\0\0\x04main\x08agent-17\x80\xd8\x92\x99\xf3\xa2\xb2\x06\x05Add a\0\x01\x01a\x01";
        let manifest = [header.as_slice(), blob_id.as_bytes()].concat();
        let manifest_id = blake3::derive_key("weir manifest", &manifest);
        (
            [b"\0".as_slice(), blob_id.as_bytes(), b"\x06hello\n"].concat(),
            [
                [MANIFEST_KIND].as_slice(),
                &manifest_id,
                &[manifest.len() as u8],
                &manifest,
            ]
            .concat(),
        )
    }

    #[test]
    fn search_distinguishes_whole_incomplete_and_damaged_manifests() {
        let (blob, mut manifest) = build_records();
        let ids = vec![Id(0xd5db04ef9e4022d3)];
        assert_eq!(
            find_manifests(&[blob.clone(), manifest.clone()]),
            (ids.clone(), vec![])
        );
        assert_eq!(find_manifests(&[manifest.clone()]), (vec![], ids));
        manifest[45] ^= 1;
        assert_eq!(find_manifests(&[blob, manifest]), (vec![], vec![]));
    }

    #[test]
    fn search_requires_a_blobs_hash_and_its_delta_base() {
        let (mut blob, manifest) = build_records();
        let base_id = blake3::hash(b"hello");
        let base = [b"\0".as_slice(), base_id.as_bytes(), b"\x05hello"].concat();
        // Copy 5 bytes from offset 0, and insert a line feed.
        let delta = [
            &[DELTA_FLAG],
            &blob[1..33],
            base_id.as_bytes(),
            b"\x06\x04\x0b\0\x02\n",
        ]
        .concat();
        let is_whole = |files: &[&[u8]]| {
            find_manifests(&[files.concat(), manifest.clone()])
                .1
                .is_empty()
        };
        assert!(is_whole(&[&base, &delta]));
        assert!(!is_whole(&[&delta]));
        blob[35] ^= 1;
        assert!(!is_whole(&[&blob]));
    }
}
