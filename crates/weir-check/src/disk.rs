//! Finds the manifests in a stopped hub's files, before it can fetch lost ones from its peers.
//!
//! The search relies only on the record and manifest encodings of docs/format.md, not on the log's framing.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::Result;

use crate::client::Cli;
use crate::record::{Event, Id, Recorder};

const MANIFEST_MAGIC: &[u8] = b"WM\x01";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
const RAW_MANIFEST_TAG: u8 = 2;
const ZSTD_MANIFEST_TAG: u8 = 18;
/// Raw, zstd and delta blobs; raw and zstd chunk lists.
const CONTENT_TAGS: [u8; 5] = [0, 16, 32, 1, 17];
const MAX_MANIFEST_BYTES: usize = 1 << 20;

/// A kind's tag and an id.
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

/// Parses a manifest record at the start of `bytes` whose payload starts at `payload_offset`, if its hash holds.
fn parse_record(bytes: &[u8], payload_offset: usize) -> Option<(Id, Vec<Reference>)> {
    let mut reader = Reader(bytes);
    let tag = reader.read_slice(1).filter(|tag| [RAW_MANIFEST_TAG, ZSTD_MANIFEST_TAG].contains(&tag[0]))?[0];
    let id = reader.read_id()?;
    let length = reader.read_varint().filter(|&length| length <= MAX_MANIFEST_BYTES)?;
    let payload = if tag == RAW_MANIFEST_TAG { reader.read_slice(length)? } else { reader.read_bytes()? };
    if bytes.len() - reader.0.len() - payload.len() != payload_offset {
        return None;
    }
    let manifest = if tag == RAW_MANIFEST_TAG {
        payload.to_vec()
    } else {
        zstd::bulk::decompress(payload, length).ok()?
    };
    (Id::from_bytes(&blake3::derive_key("weir manifest", &manifest)) == id).then_some(())?;
    Some((id, parse_entries(&manifest)?))
}

/// Returns the hash-valid manifests in `files`: those whose entries all have a record, and the others.
fn find_manifests(files: &[Vec<u8>]) -> (Vec<Id>, Vec<Id>) {
    let mut manifests = HashMap::new();
    for file in files {
        for offset in
            [MANIFEST_MAGIC, ZSTD_MAGIC].iter().flat_map(|magic| memchr::memmem::find_iter(file, magic))
        {
            // A tag, an id and one or two varints precede the payload.
            let parse_at =
                |header_length| parse_record(&file[offset.checked_sub(header_length)?..], header_length);
            manifests.extend((34..=39).find_map(parse_at));
        }
    }
    let mut absent: HashSet<Reference> = manifests.values().flatten().copied().collect();
    for window in files.iter().flat_map(|file| file.array_windows::<33>()) {
        let [tag, id @ ..] = window;
        if CONTENT_TAGS.contains(tag) && id[..8] != [0; 8] {
            absent.remove(&(tag & 1, Id::from_bytes(id)));
        }
    }
    let mut ids: Vec<Id> = manifests.keys().copied().collect();
    ids.sort_unstable();
    ids.into_iter().partition(|id| !manifests[id].iter().any(|entry| absent.contains(entry)))
}

/// Records the manifests in the log files of the stopped hub `node`.
pub fn record_disk(recorder: &Recorder, node: &str, data_directory: &Path) -> Result<()> {
    let start = recorder.get_time();
    let mut files = Vec::new();
    for entry in walkdir::WalkDir::new(data_directory) {
        let path = entry?.into_path();
        if path.extension().is_some_and(|extension| extension == "log") {
            files.push(std::fs::read(path)?);
        }
    }
    let (whole, incomplete) = find_manifests(&files);
    recorder.record_since(start, Event::Disk { node: node.to_owned(), whole, incomplete });
    Ok(())
}

/// Runs `weir verify` on a hub's data directory, and records the outcome.
pub fn verify_disk(recorder: &Recorder, binary: &Path, node: &str, data_directory: &Path) -> Result<()> {
    Cli::new(&binary.canonicalize()?, data_directory, node)
        .verify_store(recorder, &["--data-directory", "."]);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the records of the blob and the full manifest of the test vectors in docs/format.md.
    fn build_records() -> (Vec<u8>, Vec<u8>) {
        let blob_id = blake3::hash(b"hello\n");
        let header =
            b"WM\x01\0\0\0\x04main\x08agent-17\x80\xd8\x92\x99\xf3\xa2\xb2\x06\x05Add a\0\x01\x01a\x01";
        let manifest = [header.as_slice(), blob_id.as_bytes()].concat();
        let manifest_id = blake3::derive_key("weir manifest", &manifest);
        (
            [b"\0".as_slice(), blob_id.as_bytes(), b"\x06hello\n"].concat(),
            [[RAW_MANIFEST_TAG].as_slice(), &manifest_id, &[manifest.len() as u8], &manifest].concat(),
        )
    }

    #[test]
    fn search_distinguishes_whole_incomplete_and_damaged_manifests() {
        let (blob, mut manifest) = build_records();
        let ids = vec![Id(0xd5db04ef9e4022d3)];
        assert_eq!(find_manifests(&[blob.clone(), manifest.clone()]), (ids.clone(), vec![]));
        assert_eq!(find_manifests(&[manifest.clone()]), (vec![], ids));
        manifest[45] ^= 1;
        assert_eq!(find_manifests(&[blob, manifest]), (vec![], vec![]));
    }
}
