//! Reads git's objects, loose or packed (gitformat-pack(5)). gitoxide's reader maps files, and a truncation of one would end
//! the process.

use std::borrow::Cow;
use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::io;
use std::io::ErrorKind::{NotFound, UnexpectedEof};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use bstr::ByteSlice;
use foldhash::HashSet;
use gix_hash::ObjectId;
use gix_object::Kind;
use gix_pack::data::entry::Header;
use weir_os::files::allow_absence;

use crate::HASH_KIND;
use crate::error::convert_error;
use crate::files::Files;
use crate::input::{
    PARSED_BYTE_COST, add_path, charge_memory, open_regular_file, read_array, read_file,
    refund_after,
};
use crate::pack::{apply_delta, inflate_stream, read_entry};

const ID_BYTES: usize = HASH_KIND.len_in_bytes();
const FANOUT_BYTES: usize = 256 * 4;
/// A lookup reads this many rows of a pack's index with one call.
const ROWS_PER_READ: u64 = 256;
/// The files of further packs are opened for each read.
const MAX_OPEN_PACK_COUNT: usize = 32;
/// A pack's index is read whole once it has had one lookup for this many bytes, when those have cost about as much.
const INDEX_BYTES_PER_LOOKUP: u64 = 4096;
/// The memory for whole indexes, which no [`crate::ReadBudget`] is charged for.
const MAX_LOADED_INDEX_BYTES: u64 = 4 << 20;
/// git writes chains of up to 4,095 deltas. A longer one is a cycle.
const MAX_DELTA_COUNT: usize = 4096;
/// git follows five levels of alternates, of any width.
const MAX_DIRECTORY_COUNT: usize = 64;

/// The object directories of a repository, and the packs that have been found in them.
pub(crate) struct ObjectDatabase {
    directories: Vec<PathBuf>,
    /// The one with the latest hit is first.
    packs: Vec<Rc<IndexedPack>>,
    /// The sum of the lengths of each [`IndexedPack::loaded_index`].
    loaded_bytes: u64,
}

/// A pack, with the start of its index.
struct IndexedPack {
    index_path: PathBuf,
    is_version_2: bool,
    /// For each byte, the count of ids that start with at most that byte.
    fanout: [u8; FANOUT_BYTES],
    /// The index and the pack.
    files: Option<Rc<[File; 2]>>,
    /// Their lengths.
    byte_counts: [u64; 2],
    lookup_count: Cell<u64>,
    loaded_index: OnceCell<Vec<u8>>,
}

enum Location {
    Loose(PathBuf),
    /// With the offset of the entry.
    Packed(Rc<IndexedPack>, Rc<[File; 2]>, u64),
}

impl IndexedPack {
    fn open(index_path: PathBuf, keeps_files: bool) -> io::Result<Self> {
        charge_memory(2 * FANOUT_BYTES as u64)?;
        let files = open_pack_files(&index_path)?;
        let is_version_2 = read_array(&files[0], 0)? == *b"\xfftOc\0\0\0\x02";
        Ok(Self {
            fanout: read_array(&files[0], 8 * u64::from(is_version_2))?,
            byte_counts: [files[0].metadata()?.len(), files[1].metadata()?.len()],
            lookup_count: Cell::new(0),
            loaded_index: OnceCell::new(),
            files: keeps_files.then_some(files),
            index_path,
            is_version_2,
        })
    }

    /// Counts a lookup, and reads the whole index if that is due and `loaded_bytes` stays within its limit.
    fn count_lookup(&self, loaded_bytes: &mut u64) -> io::Result<()> {
        self.lookup_count.update(|count| count + 1);
        let length = self.byte_counts[0];
        if self.lookup_count.get() == length / INDEX_BYTES_PER_LOOKUP + 2
            && length <= MAX_LOADED_INDEX_BYTES - *loaded_bytes
            && let Some(files) = &self.files
        {
            let mut content = vec![0; length as usize];
            files[0].read_exact_at(&mut content, 0)?;
            self.loaded_index.get_or_init(|| content);
            *loaded_bytes += length;
        }
        Ok(())
    }

    /// Returns `length` bytes at `offset` of the index, whose file is `file`.
    fn read_index(&self, file: &File, offset: u64, length: usize) -> io::Result<Cow<'_, [u8]>> {
        if let Some(content) = self.loaded_index.get() {
            let bytes = (content.get(offset as usize..)).and_then(|rest| rest.get(..length));
            return Ok(bytes.ok_or(UnexpectedEof)?.into());
        }
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset)
            .map(|()| bytes.into())
    }

    fn count_ids_up_to(&self, first_byte: u8) -> u64 {
        u32::from_be_bytes(self.fanout.as_chunks().0[usize::from(first_byte)]).into()
    }

    fn find_entry(self: &Rc<Self>, id: ObjectId) -> io::Result<Option<Location>> {
        let previous_byte = id.first_byte().checked_sub(1);
        let mut start = previous_byte.map_or(0, |byte| self.count_ids_up_to(byte));
        let mut end = self.count_ids_up_to(id.first_byte());
        if start >= end {
            return Ok(None);
        }
        let files = (self.files.clone()).map_or_else(|| open_pack_files(&self.index_path), Ok)?;
        let read_index = |offset, length| self.read_index(&files[0], offset, length);
        // In version 1, each id follows its offset.
        let (table_offset, row_bytes) = match self.is_version_2 {
            true => (8 + FANOUT_BYTES as u64, ID_BYTES),
            false => (4 + FANOUT_BYTES as u64, 4 + ID_BYTES),
        };
        let locate_id = |row: u64| table_offset + row * row_bytes as u64;
        while end - start > ROWS_PER_READ {
            let middle = start.midpoint(end);
            match read_index(locate_id(middle), ID_BYTES)?[..] <= *id.as_slice() {
                true => start = middle,
                false => end = middle,
            }
        }
        let rows = read_index(locate_id(start), (end - start) as usize * row_bytes)?;
        let Some(position) =
            (rows.chunks(row_bytes)).position(|row| row.starts_with(id.as_slice()))
        else {
            return Ok(None);
        };
        let (row, row_count) = (start + position as u64, self.count_ids_up_to(u8::MAX));
        let read_number = |offset, length| -> io::Result<u64> {
            let bytes = read_index(offset, length)?;
            Ok((bytes.iter()).fold(0, |number, &byte| number << 8 | u64::from(byte)))
        };
        let offset = if self.is_version_2 {
            // The checksums, the offsets and the large offsets follow the ids.
            let offsets_start = locate_id(row_count) + 4 * row_count;
            let offset = read_number(offsets_start + 4 * row, 4)?;
            match offset.checked_sub(1 << 31) {
                Some(large_row) => {
                    let position = offsets_start + 4 * row_count + 8 * large_row;
                    read_number(position, 8)?
                }
                None => offset,
            }
        } else {
            read_number(locate_id(row) - 4, 4)?
        };
        Ok(Some(Location::Packed(self.clone(), files, offset)))
    }

    /// Returns the object at `offset`. The base of a stored delta is in the same pack.
    fn read_object(self: &Rc<Self>, file: &File, mut offset: u64) -> io::Result<(Kind, Vec<u8>)> {
        let (byte_count, mut deltas) = (self.byte_counts[1], Vec::<Vec<u8>>::new());
        while deltas.len() < MAX_DELTA_COUNT {
            let (header, mut data) = read_entry(file, byte_count, offset)?;
            let base_offset = match header {
                Header::OfsDelta { base_distance } => offset.checked_sub(base_distance),
                Header::RefDelta { base_id } => match self.find_entry(base_id)? {
                    Some(Location::Packed(_, _, offset)) => Some(offset),
                    _ => None,
                },
                _ => {
                    for delta in deltas.iter().rev() {
                        data = refund_after(|| {
                            charge_memory(data.len() as u64)?;
                            apply_delta(&data, delta)
                        })?;
                    }
                    return Ok((header.as_kind().expect("it is no delta"), data));
                }
            };
            offset = base_offset.ok_or_else(|| io::Error::other("a delta's base is missing"))?;
            deltas.push(data);
        }
        Err(io::Error::other("its deltas form a cycle"))
    }
}

fn open_pack_files(index_path: &Path) -> io::Result<Rc<[File; 2]>> {
    let pack_file = open_regular_file(&index_path.with_extension("pack"))?;
    Ok(Rc::new([open_regular_file(index_path)?, pack_file]))
}

fn read_loose_object(path: &Path) -> io::Result<(Kind, Vec<u8>)> {
    let (stream, mut header) = (read_file(path)?, [0; 32]);
    (gix_zlib::Inflate::default().once(&stream, &mut header)).map_err(convert_error)?;
    let (kind, length, header_length) =
        gix_object::decode::loose_header(&header).map_err(convert_error)?;
    let mut object = inflate_stream(&stream, length.saturating_add(header_length as u64))?;
    object.drain(..header_length);
    Ok((kind, object))
}

impl ObjectDatabase {
    pub(crate) fn open(files: &Files) -> io::Result<Self> {
        let mut directories = vec![files.join("objects")];
        directories.extend(files.alternate_path.clone());
        let mut next_index = 0;
        while let Some(directory) = directories.get(next_index).cloned() {
            let text = allow_absence(read_file(&directory.join("info/alternates")))?;
            for line in text.unwrap_or_default().lines() {
                // Like git, this skips an alternate that it cannot use.
                if !line.starts_with(b"#")
                    && let Ok(path) = directory.join(line.to_path_lossy()).canonicalize()
                    && path.read_dir().is_ok()
                    && !line.is_empty()
                    && !directories.contains(&path)
                    && directories.len() < MAX_DIRECTORY_COUNT
                {
                    directories.push(path);
                }
            }
            next_index += 1;
        }
        Ok(Self {
            directories,
            packs: Vec::new(),
            loaded_bytes: 0,
        })
    }

    /// Adds the packs that are not known yet.
    fn list_new_packs(&mut self) -> io::Result<()> {
        let known_paths = HashSet::from_iter(self.packs.iter().map(|pack| pack.index_path.clone()));
        for directory in &self.directories {
            for entry in (allow_absence(directory.join("pack").read_dir())?.into_iter()).flatten() {
                let path = entry?.path();
                if path.extension() == Some("idx".as_ref()) && !known_paths.contains(&path) {
                    match IndexedPack::open(path.clone(), self.packs.len() < MAX_OPEN_PACK_COUNT) {
                        Ok(pack) => self.packs.push(Rc::new(pack)),
                        // git skips a truncated index too.
                        Err(error) if matches!(error.kind(), NotFound | UnexpectedEof) => {}
                        Err(error) => return Err(add_path(&error, &path)),
                    }
                }
            }
        }
        Ok(())
    }

    fn search_packs(&mut self, id: ObjectId, first_index: usize) -> io::Result<Option<Location>> {
        for index in first_index..self.packs.len() {
            let pack = &self.packs[index];
            let result = pack.count_lookup(&mut self.loaded_bytes);
            let result = allow_absence(result.and_then(|()| pack.find_entry(id)));
            if let Some(Some(location)) =
                result.map_err(|error| add_path(&error, &pack.index_path))?
            {
                self.packs[..=index].rotate_right(1);
                return Ok(Some(location));
            }
        }
        Ok(None)
    }

    /// Returns what `read` returns for the object `id`. It lists the packs last, since `git gc` may be moving the object
    /// into a new one.
    fn find_object<T>(
        &mut self,
        id: ObjectId,
        read: impl Fn(Location) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        if let Some(location) = self.search_packs(id, 0)? {
            return read(location).map(Some);
        }
        let name = id.to_string();
        for directory in &self.directories {
            let path = directory.join(&name[..2]).join(&name[2..]);
            if let Some(output) = allow_absence(read(Location::Loose(path)))? {
                return Ok(Some(output));
            }
        }
        let known_count = self.packs.len();
        self.list_new_packs()?;
        self.search_packs(id, known_count)?.map(read).transpose()
    }

    pub(crate) fn contains(&mut self, id: ObjectId) -> io::Result<bool> {
        let check_presence = |location| match location {
            Location::Loose(path) => path.metadata().map(drop),
            Location::Packed(..) => Ok(()),
        };
        Ok(self.find_object(id, check_presence)?.is_some())
    }

    pub(crate) fn read_object(&mut self, id: ObjectId) -> io::Result<Option<(Kind, Vec<u8>)>> {
        let result = self.find_object(id, |location| {
            let (kind, object) = refund_after(|| match location {
                Location::Loose(path) => read_loose_object(&path),
                Location::Packed(pack, files, offset) => pack.read_object(&files[1], offset),
            })?;
            charge_memory(object.len() as u64 * PARSED_BYTE_COST)?;
            Ok((kind, object))
        });
        result.map_err(|error| {
            let message = format!("cannot read the git object {id}: {error}");
            io::Error::new(error.kind(), message)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Returns a repository with 40 versions of a file, and the ids of all its objects.
    fn create_repository(script: &str) -> (tempfile::TempDir, Vec<ObjectId>) {
        let directory = tempfile::tempdir().unwrap();
        let script = format!(
            "git init -q; git config user.name a; git config user.email a@example.com
            for version in $(seq 40); do seq $version 30000 > file; git add file; git commit -qm $version; done
            {script}
            git cat-file --batch-all-objects --batch-check='%(objectname)'"
        );
        let mut command = Command::new("sh");
        let output = (command.args(["-ec", &script]).current_dir(&directory)).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        let parse_id = |line| ObjectId::from_hex(line).unwrap();
        (directory, output.stdout.lines().map(parse_id).collect())
    }

    fn open_database(directory: &Path) -> ObjectDatabase {
        ObjectDatabase::open(&Files::open(&directory.join(".git")).unwrap()).unwrap()
    }

    #[test]
    fn every_layout_that_git_writes_gives_the_objects_of_their_ids() {
        let repack =
            "git rev-list --objects --all | git pack-objects -q .git/objects/pack/pack > /dev/null";
        for script in [
            "",
            "git gc -q",
            "git -c repack.useDeltaBaseOffset=false -c pack.indexVersion=1 repack -adq",
            &(repack.replace("-q", "-q --index-version=2,64") + "; git prune-packed"),
            "for id in $(git rev-list --all); do echo $id | git pack-objects -q .git/objects/pack/pack; done > /dev/null
             git prune-packed",
            "git gc -q; mv .git/objects other; mkdir -p .git/objects/info
             printf '# comment\\n../../absent\\n../../other\\n' > .git/objects/info/alternates",
            // Each first byte then has more ids than one read takes.
            "seq 80000 | awk '{ print \"blob\\ndata <<E\\n\" $0 \"\\nE\" }' | git fast-import --quiet",
        ] {
            let (directory, ids) = create_repository(script);
            let mut database = open_database(directory.path());
            assert!(ids.len() >= 120);
            for id in ids {
                let (kind, object) = database.read_object(id).unwrap().expect(script);
                assert_eq!(crate::objects::hash_object(kind, &object).unwrap(), id);
            }
            assert!(!database.contains(HASH_KIND.empty_blob()).unwrap());
        }
    }

    #[test]
    fn a_walk_of_many_versions_of_a_wide_tree_is_charged_for_its_ids_and_one_object() {
        // Each tree has 280 kB, and all have 11 MB.
        let script = r#"blob=$(git rev-parse HEAD:file); head=$(git rev-parse HEAD)
            for version in $(seq 40); do
              tree=$(seq -f "100644 blob $blob	%0250g" $version $((version + 999)) | git mktree)
              head=$(git commit-tree -p $head -m $version $tree)
            done
            git update-ref refs/heads/wide $head; git gc -q"#;
        let (directory, ids) = create_repository(script);
        let files = Files::open(&directory.path().join(".git")).unwrap();
        let record = Default::default();
        let _scope = crate::ReadBudget::default().enter_scope();
        charge_memory(weir_format::limits::MAX_SANDBOX_GIT_MEMORY_BYTES - 2_000_000).unwrap();
        let graph = crate::graph::CommitGraph::open(&files, &record);
        let (reachable_ids, _) = (graph.find_reachable_ids(ids.clone(), true, |_| false)).unwrap();
        assert_eq!(reachable_ids.len(), ids.len());
    }

    #[test]
    fn truncation_of_an_open_pack_is_an_error() {
        let (directory, ids) = create_repository("git gc -q");
        let mut database = open_database(directory.path());
        database.read_object(ids[0]).unwrap().unwrap();
        for entry in directory
            .path()
            .join(".git/objects/pack")
            .read_dir()
            .unwrap()
        {
            let path = entry.unwrap().path();
            std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o644))
                .unwrap();
            File::create(path).unwrap();
        }
        assert!(database.read_object(ids[1]).is_err());
    }
}
