//! A new index as ranges of the old one and new entries. It is hashed and written from those, without a copy.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use gix_hash::ObjectId;
use gix_index::entry::Flags;
use sha1::{Digest, Sha1};
use weir_os::threads::run_concurrently;

use super::{Entry, Extension, FIXED_ENTRY_BYTES, HEADER_BYTES, Index, Replacement};
use crate::Result;
use crate::buffer::Buffer;

/// git reads each block on a thread of its own, and starts one for each 10,000 entries.
const ENTRIES_PER_BLOCK: usize = 10_000;
/// A longer write gets huge pages of the page cache, which a virtual machine's host has often taken back. 7 MB then take
/// up to 24 ms, and not 4.
const WRITE_BYTES: usize = 256 << 10;

enum Segment {
    /// A range of the old index.
    Old(Range<usize>),
    /// A range of [`SplicedIndex::new_bytes`].
    New(Range<usize>),
}

/// The header and the entries of an index.
pub(crate) struct SplicedIndex<'a> {
    pub old_index: &'a Index,
    /// The header, and then the entries of the replacements.
    new_bytes: Vec<u8>,
    segments: Vec<Segment>,
    entry_count: usize,
    byte_count: usize,
    /// Where each block of [`ENTRIES_PER_BLOCK`] starts.
    block_offsets: Vec<u32>,
    has_extended_flags: bool,
    /// As for [`Index`].
    pub irregular_indexes: Vec<usize>,
    /// As for [`Index`].
    pub max_change_time: u32,
    /// The path and the id of each `.gitignore`, in the order of the entries.
    pub ignore_files: Vec<(&'a [u8], ObjectId)>,
}

/// Returns those of the ascending `indexes` that are in `range`.
fn select_range<'a>(indexes: &'a [usize], range: &Range<usize>) -> &'a [usize] {
    let [first, last] =
        [range.start, range.end].map(|bound| indexes.partition_point(|&index| index < bound));
    &indexes[first..last]
}

impl Index {
    /// Returns these entries after `replacements`, which are sorted by path.
    pub(crate) fn splice<'a>(&'a self, replacements: &[Replacement<'a>]) -> SplicedIndex<'a> {
        let entry_lengths =
            (replacements.iter()).map(|row| FIXED_ENTRY_BYTES + 10 + row.path.len());
        let mut new_bytes = Vec::with_capacity(HEADER_BYTES + entry_lengths.sum::<usize>());
        new_bytes.extend(&self.content[..HEADER_BYTES]);
        let change_times = replacements.iter().map(|row| row.stat.ctime.secs);
        let mut new = SplicedIndex {
            old_index: self,
            new_bytes,
            segments: vec![Segment::New(0..HEADER_BYTES)],
            entry_count: 0,
            byte_count: HEADER_BYTES,
            block_offsets: Vec::new(),
            has_extended_flags: false,
            irregular_indexes: Vec::new(),
            max_change_time: change_times.fold(self.max_change_time, u32::max),
            ignore_files: Vec::new(),
        };
        let (mut next_index, mut encoding) = (0, Vec::new());
        for replacement in replacements {
            let replaced =
                self.find_entries_from(next_index.max(replacement.min_index), replacement.path);
            new.add_old_entries(next_index..replaced.start);
            next_index = replaced.end;
            if let Some(file) = replacement.file {
                replacement.encode(file, &mut encoding);
                new.add_new_entry(replacement.path, Entry(&encoding));
            }
        }
        new.add_old_entries(next_index..self.get_entry_count());
        new.new_bytes[7] = 2 + u8::from(new.has_extended_flags);
        new.new_bytes[8..HEADER_BYTES].copy_from_slice(&(new.entry_count as u32).to_be_bytes());
        new
    }
}

impl<'a> SplicedIndex<'a> {
    fn add_irregular_entry(&mut self, index: usize, entry: Entry<'_>) {
        self.irregular_indexes.push(index);
        self.has_extended_flags |= entry.get_flags().contains(Flags::EXTENDED);
    }

    fn add_new_entry(&mut self, path: &'a [u8], entry: Entry<'_>) {
        if self.entry_count.is_multiple_of(ENTRIES_PER_BLOCK) {
            self.block_offsets.push(self.byte_count as u32);
        }
        if entry.is_irregular() {
            self.add_irregular_entry(self.entry_count, entry);
        }
        if entry.is_ignore_file() {
            self.ignore_files.push((path, entry.get_file().id));
        }
        let start = self.new_bytes.len();
        self.new_bytes.extend(entry.0);
        match self.segments.last_mut() {
            Some(Segment::New(range)) => range.end = self.new_bytes.len(),
            _ => (self.segments).push(Segment::New(start..self.new_bytes.len())),
        }
        self.entry_count += 1;
        self.byte_count += entry.0.len();
    }

    fn add_old_entries(&mut self, range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        let old = self.old_index;
        let [start, end] = [range.start, range.end].map(|index| old.offsets[index] as usize);
        let skipped_count = self.entry_count.next_multiple_of(ENTRIES_PER_BLOCK) - self.entry_count;
        for index in (range.start + skipped_count..range.end).step_by(ENTRIES_PER_BLOCK) {
            let offset = old.offsets[index] as usize - start + self.byte_count;
            self.block_offsets.push(offset as u32);
        }
        for &index in select_range(&old.irregular_indexes, &range) {
            self.add_irregular_entry(index - range.start + self.entry_count, old.get_entry(index));
        }
        for &index in select_range(&old.ignore_file_indexes, &range) {
            let entry = old.get_entry(index);
            (self.ignore_files).push((entry.get_path(), entry.get_file().id));
        }
        self.segments.push(Segment::Old(start..end));
        self.entry_count += range.len();
        self.byte_count += end - start;
    }

    fn iterate_parts(&self) -> impl Iterator<Item = &[u8]> {
        self.segments.iter().map(|segment| match segment {
            Segment::Old(range) => &self.old_index.content[range.clone()],
            Segment::New(range) => &self.new_bytes[range.clone()],
        })
    }

    /// Returns a copy without extensions, unless an entry has an invalid mode.
    pub(crate) fn to_index(&self) -> io::Result<Option<Index>> {
        let mut content = Buffer::with_capacity(self.byte_count)?;
        self.iterate_parts().for_each(|part| content.extend(part));
        Ok(Index::parse(content))
    }

    /// Returns `extensions`, between the two with which git reads a large index on several threads.
    fn encode_extensions(&self, mut extensions: Vec<Extension>) -> Vec<u8> {
        let encode_header = |(signature, data): &Extension| {
            [*signature, (data.len() as u32).to_be_bytes()].concat()
        };
        if self.entry_count >= 2 * ENTRIES_PER_BLOCK {
            let mut table = 1_u32.to_be_bytes().to_vec();
            for (number, &offset) in self.block_offsets.iter().enumerate() {
                let count = ENTRIES_PER_BLOCK.min(self.entry_count - number * ENTRIES_PER_BLOCK);
                table.extend([offset, count as u32].map(u32::to_be_bytes).as_flattened());
            }
            extensions.insert(0, (*b"IEOT", table));
        }
        // The fsmonitor hook finds the extensions through EOIE too.
        if (extensions.iter()).any(|(signature, _)| matches!(signature, b"IEOT" | b"FSMN")) {
            let header_hash =
                Sha1::digest(Vec::from_iter(extensions.iter().flat_map(encode_header)));
            let offset = (self.byte_count as u32).to_be_bytes();
            extensions.push((*b"EOIE", [&offset[..], &header_hash].concat()));
        }
        let lengths = extensions.iter().map(|(_, data)| 8 + data.len());
        let mut content = Vec::with_capacity(lengths.sum::<usize>() + super::CHECKSUM_BYTES);
        for extension in &extensions {
            content.extend(encode_header(extension));
            content.extend(&extension.1);
        }
        content
    }

    fn write_entries(&self, mut file: &File) -> io::Result<()> {
        let mut write_slices = |mut slices: &mut [IoSlice<'_>]| {
            while !slices.is_empty() {
                match file.write_vectored(slices) {
                    Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                    Ok(length) => IoSlice::advance_slices(&mut slices, length),
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        // Each write starts at a multiple of its length, so the page cache needs few allocations.
        let (mut slices, mut free_bytes) = (Vec::new(), WRITE_BYTES);
        for mut part in self.iterate_parts() {
            while let Some(last_slice) = part.split_off(..free_bytes) {
                slices.push(IoSlice::new(last_slice));
                write_slices(&mut slices)?;
                slices.clear();
                free_bytes = WRITE_BYTES;
            }
            slices.extend((!part.is_empty()).then(|| IoSlice::new(part)));
            free_bytes -= part.len();
        }
        write_slices(&mut slices)
    }

    /// Writes the index to the empty `file`. Another thread hashes the entries while this one writes them and runs
    /// `build_extensions`.
    ///
    /// The checksum keeps a concurrent `git status` from putting back the index that it read earlier.
    pub(crate) fn write_to(
        &self,
        file: &File,
        build_extensions: impl FnOnce() -> Result<Vec<Extension>>,
    ) -> Result<()> {
        let ((extensions, result), hasher) = run_concurrently(
            || (build_extensions(), self.write_entries(file)),
            || self.iterate_parts().fold(Sha1::new(), Sha1::chain_update),
        );
        result?;
        let mut suffix = self.encode_extensions(extensions?);
        suffix.extend(hasher.chain_update(&suffix).finalize());
        Ok(file.write_all_at(&suffix, self.byte_count as u64)?)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gix_index::entry::{Mode, Stat};
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::tree::GitFile;

    #[test]
    fn spliced_file_equals_one_that_is_encoded_from_all_entries() {
        let random = &mut rand::rngs::StdRng::seed_from_u64(0);
        let paths = Vec::from_iter((0..30_000).map(|number| {
            let name = [".gitignore", "file", "x.gitignore"][number % 3];
            format!("{number:05}/{}{name}", "d/".repeat(number % 5))
        }));
        let create_replacement = |(&index, &version): (&usize, &u8)| Replacement {
            path: paths[index].as_bytes(),
            file: (version > 20).then_some(GitFile {
                mode: Mode::FILE,
                id: ObjectId::from([version; 20]),
            }),
            flags: Flags::from_bits_retain(u32::from(version == 255) * Flags::SKIP_WORKTREE.bits()),
            stat: Stat {
                ino: u32::from(version % 64),
                ..Stat::default()
            },
            min_index: 0,
        };
        let write_index = |index: &SplicedIndex<'_>| {
            let file = tempfile::NamedTempFile::new().unwrap();
            index.write_to(file.as_file(), || Ok(Vec::new())).unwrap();
            std::fs::read(file.path()).unwrap()
        };
        let empty_index = Index::create_empty().unwrap();
        let (mut old_index, mut versions) = (Index::create_empty().unwrap(), BTreeMap::new());
        for change_count in [90_000, 0, 1, 3, 500, 20_000] {
            let changes =
                (0..change_count).map(|_| (random.random_range(0..paths.len()), random.random()));
            let changes = BTreeMap::<usize, u8>::from_iter(changes);
            versions.extend(&changes);
            let actual = old_index.splice(&Vec::from_iter(changes.iter().map(create_replacement)));
            let expected =
                empty_index.splice(&Vec::from_iter(versions.iter().map(create_replacement)));
            assert!(write_index(&actual) == write_index(&expected));
            assert_eq!(actual.ignore_files, expected.ignore_files);

            let index = actual.to_index().unwrap().unwrap();
            assert_eq!(actual.irregular_indexes, index.irregular_indexes);
            let offsets = index.offsets[..index.get_entry_count()].iter().copied();
            assert_eq!(
                actual.block_offsets,
                Vec::from_iter(offsets.step_by(ENTRIES_PER_BLOCK))
            );
            let ignore_files = versions
                .iter()
                .filter(|&(index, &version)| index % 3 == 0 && version > 20);
            assert_eq!(actual.ignore_files.len(), ignore_files.count());
            assert!(write_index(&actual).starts_with(&index.content));
            old_index = index;
        }
    }
}
