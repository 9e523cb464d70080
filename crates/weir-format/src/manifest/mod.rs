//! Manifests: a check-in's header and its sorted entries, read in place from the canonical encoding.

mod entry;
mod header;
mod landing;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

pub use self::entry::{Entry, FileState, Mode};
pub use self::header::ManifestHeader;
pub use self::landing::{
    GIT_HEADERS_EXTENSION, LANDING_CLOCK_RESOLUTION_MICROSECONDS, LandingNumber, LandingTerm,
};
use crate::codec::{Reader, write_varint};
use crate::limits::MAX_MANIFEST_BYTES;
use crate::name::make_path_error;
use crate::{FormatError, Id, Kind, Reference, validate_path};

/// A valid, hashed manifest. Cloning is cheap.
///
/// Entries are in strictly increasing byte order of their paths, and no entry sets a path below another that is
/// set. They apply to the baseline's tree totally: setting `a/b` removes a file `a`, setting `a` removes everything
/// below `a/`, and a deletion removes the file at exactly that path, if there is one.
#[derive(Clone)]
pub struct Manifest(Arc<ParsedManifest>);

struct ParsedManifest {
    id: Id,
    header: ManifestHeader,
    bytes: Bytes,
    entry_offsets: Vec<u32>,
}

impl Manifest {
    /// Encodes and validates a manifest. `entries` may be in any order.
    pub fn build<'a>(
        header: &ManifestHeader,
        entries: impl IntoIterator<Item = Entry<'a>>,
    ) -> Result<Self, FormatError> {
        let mut entries: Vec<Entry<'a>> = entries.into_iter().collect();
        entries.sort_unstable_by_key(|entry| entry.path);
        let mut bytes = Vec::with_capacity(
            256 + entries
                .iter()
                .map(|entry| entry.path.len() + 35)
                .sum::<usize>(),
        );
        header.write_to(&mut bytes);
        write_varint(&mut bytes, entries.len() as u64);
        for entry in entries {
            entry.write_to(&mut bytes);
        }
        Self::parse(bytes.into())
    }

    /// Validates and hashes an encoded manifest. It keeps `bytes`, and with them the buffer that they are a slice of.
    pub fn parse(bytes: Bytes) -> Result<Self, FormatError> {
        Kind::Manifest.check_size(bytes.len() as u64)?;
        let mut reader = Reader::new(&bytes);
        let header = ManifestHeader::read_from(&mut reader)?;
        let entry_count = reader.read_count("entry count", MAX_MANIFEST_BYTES)?;
        let mut entry_offsets = Vec::with_capacity(entry_count.min(bytes.len() / 34));
        let mut order = EntryOrder::default();
        for _ in 0..entry_count {
            entry_offsets.push((bytes.len() - reader.get_remaining().len()) as u32);
            let entry = Entry::read_from(&mut reader)?;
            validate_path(entry.path)?;
            order.check_entry(entry)?;
        }
        reader.finish("manifest")?;
        let id = Id::compute(Kind::Manifest, &bytes);
        Ok(Self(Arc::new(ParsedManifest {
            id,
            header,
            bytes,
            entry_offsets,
        })))
    }

    /// The manifest's id.
    pub fn id(&self) -> Id {
        self.0.id
    }

    /// Parents, baseline, branch, author, time and message.
    pub fn header(&self) -> &ManifestHeader {
        &self.0.header
    }

    /// The canonical encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// The number of entries, deletions included.
    pub fn entry_count(&self) -> usize {
        self.0.entry_offsets.len()
    }

    /// Returns the entry at `index` in path order.
    pub fn get_entry(&self, index: usize) -> Option<Entry<'_>> {
        self.0
            .entry_offsets
            .get(index)
            .map(|&offset| self.read_entry(offset))
    }

    /// The entries in path order.
    pub fn entries(
        &self,
    ) -> impl ExactSizeIterator<Item = Entry<'_>> + DoubleEndedIterator + Clone {
        self.iterate_entries_from(0)
    }

    /// Iterates over the entries from `index`, which is at most the entry count.
    pub fn iterate_entries_from(
        &self,
        index: usize,
    ) -> impl ExactSizeIterator<Item = Entry<'_>> + DoubleEndedIterator + Clone {
        self.0.entry_offsets[index..]
            .iter()
            .map(|&offset| self.read_entry(offset))
    }

    /// Returns the index of the first entry whose path is not less than `path`.
    pub fn find_lower_bound(&self, path: &[u8]) -> usize {
        self.0
            .entry_offsets
            .partition_point(|&offset| self.read_path(offset) < path)
    }

    /// Returns this manifest's own entry for `path`. The baseline is not consulted.
    pub fn find_entry(&self, path: &[u8]) -> Option<Entry<'_>> {
        self.get_entry(self.find_lower_bound(path))
            .filter(|entry| entry.path == path)
    }

    /// Everything that must be closed before this manifest is visible: the parents, the baseline unless it is a
    /// parent, then the entries' content in path order. Content may repeat.
    pub fn references(&self) -> impl Iterator<Item = Reference> + Clone + '_ {
        let ManifestHeader {
            parents, baseline, ..
        } = self.header();
        let baseline = baseline.filter(|baseline| !parents.contains(baseline));
        let manifests = parents
            .iter()
            .copied()
            .chain(baseline)
            .map(Reference::manifest);
        manifests.chain(self.entries().filter_map(|entry| Some(entry.file?.content)))
    }

    /// Reads the path of an entry, without the rest of it if its length is one byte. Searches spend their time here.
    #[inline]
    fn read_path(&self, offset: u32) -> &[u8] {
        match &self.0.bytes[offset as usize..] {
            [length @ ..0x80, rest @ ..] => &rest[..usize::from(*length)],
            _ => self.read_entry(offset).path,
        }
    }

    #[inline]
    fn read_entry(&self, offset: u32) -> Entry<'_> {
        Entry::read_from(&mut Reader::new(&self.0.bytes[offset as usize..]))
            .expect("parse validated the entry")
    }
}

impl PartialEq for Manifest {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Manifest {}

impl fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Manifest({:?}, {} entries)",
            self.id(),
            self.entry_count()
        )
    }
}

/// Checks the order of entries, and that no file is set below another.
#[derive(Default)]
struct EntryOrder<'a> {
    previous_path: &'a [u8],
    /// The set paths that are byte prefixes of the last set path. `a.txt` sorts between `a` and `a/b`, so the
    /// previous path alone is not enough.
    prefix_paths: Vec<&'a [u8]>,
}

impl<'a> EntryOrder<'a> {
    fn check_entry(&mut self, Entry { path, file }: Entry<'a>) -> Result<(), FormatError> {
        if path <= self.previous_path {
            let reason = if path == self.previous_path {
                "it is listed twice"
            } else {
                "it is out of order"
            };
            return Err(make_path_error(path, reason));
        }
        self.previous_path = path;
        if file.is_some() {
            while self
                .prefix_paths
                .pop_if(|prefix| !path.starts_with(prefix))
                .is_some()
            {}
            if self
                .prefix_paths
                .last()
                .is_some_and(|prefix| path[prefix.len()] == b'/')
            {
                return Err(make_path_error(
                    path,
                    "the manifest also sets one of its directories as a file",
                ));
            }
            self.prefix_paths.push(path);
        }
        Ok(())
    }
}
