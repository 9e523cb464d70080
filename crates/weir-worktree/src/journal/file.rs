//! The journal on disk: two files, each holding one whole journal with a generation number and a checksum.
//!
//! A write never goes to the file that holds the last fsynced journal, so a torn write loses only itself. The files
//! are overwritten in place, so an fsync writes one block and needs no file system journal commit.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use weir_format::codec::{Reader, write_varint};
use weir_os::files::{replace_file, sync_directory};

use super::JournalRecord;
use crate::frame::{encode_frame, read_frame};
use crate::system::System;

const FILE_NAMES: [&str; 2] = ["journal-0", "journal-1"];
/// It doubles as the format version: another version fails the checksum.
const CHECKSUM_SEED: u64 = u64::from_le_bytes(*b"WEIRJNL1");
const BLOCK_BYTES: usize = 4096;
/// The start of a file, which includes its generation.
type Prefix = [u8; 64];

pub(crate) struct JournalFile {
    system: &'static dyn System,
    directory: PathBuf,
    files: [File; 2],
    generation: u64,
    /// The file that writes leave alone.
    retained_index: usize,
    /// What this process last read or wrote in each file.
    prefixes: [Prefix; 2],
    /// False after opening: the previous process may have written the retained file without an fsync.
    is_retained_synced: bool,
}

impl JournalFile {
    /// Creates both files in `directory`, durably apart from their directory entries.
    pub(crate) fn create(directory: &Path, journal: &JournalRecord) -> io::Result<()> {
        FILE_NAMES.iter().try_for_each(|name| {
            let file = File::create(directory.join(name))?;
            file.write_all_at(&encode_journal(journal, 0), 0)?;
            file.sync_all()
        })
    }

    /// Returns the newest valid journal in `directory`, or `None` if there is none.
    pub(crate) fn open(
        directory: &Path,
        is_read_only: bool,
        system: &'static dyn System,
    ) -> io::Result<Option<(Self, JournalRecord)>> {
        let open = if is_read_only {
            copy_into_memory
        } else {
            open_file
        };
        let [first, second] = FILE_NAMES.map(|name| open(&directory.join(name)));
        let files = [first?, second?];
        let mut journals = Vec::new();
        let mut prefixes = [[0; _]; 2];
        for (file_index, file) in files.iter().enumerate() {
            let bytes = read_file(file)?;
            prefixes[file_index] = bytes.first_chunk().copied().unwrap_or([0; _]);
            journals.extend(
                decode_journal(&bytes)
                    .map(|(generation, journal)| (generation, file_index, journal)),
            );
        }
        let newest = journals
            .into_iter()
            .max_by_key(|&(generation, ..)| generation);
        Ok(newest.map(|(generation, retained_index, journal)| {
            (
                Self {
                    system,
                    directory: directory.to_owned(),
                    files,
                    generation,
                    retained_index,
                    prefixes,
                    is_retained_synced: false,
                },
                journal,
            )
        }))
    }

    /// Makes the journal that [`Self::open`] returned durable, unless a later one is.
    pub(crate) fn sync_retained(&mut self) -> io::Result<()> {
        if !self.is_retained_synced {
            self.sync_file(self.retained_index)?;
            self.is_retained_synced = true;
        }
        Ok(())
    }

    /// Writes `journal` so that it survives the end of this process, but not necessarily a power loss.
    pub(crate) fn write(&mut self, journal: &JournalRecord) -> io::Result<()> {
        // A copy may have been restored over the tree, in place. A higher generation would replace its journal.
        let mut prefix: Prefix = [0; _];
        self.files[self.retained_index].read_exact_at(&mut prefix, 0)?;
        if prefix != self.prefixes[self.retained_index] {
            return Err(io::Error::other(
                "another program has overwritten the journal",
            ));
        }
        self.sync_retained()?;
        self.unshare_file(1 - self.retained_index)?;
        self.generation += 1;
        let bytes = encode_journal(journal, self.generation);
        self.prefixes[1 - self.retained_index] =
            *bytes.first_chunk().expect("a journal fills a block");
        self.system
            .write_journal(&self.files[1 - self.retained_index], &bytes)
    }

    /// Makes the journal of the last [`Self::write`] durable.
    pub(crate) fn sync_written(&mut self) -> io::Result<()> {
        self.sync_file(1 - self.retained_index)?;
        self.retained_index = 1 - self.retained_index;
        Ok(())
    }

    /// Returns one of the files.
    pub(crate) fn as_fd(&self) -> BorrowedFd<'_> {
        self.files[0].as_fd()
    }

    /// Gives this tree a copy of a file that has other hard links. Trees that `cp -al` made must not share a write.
    fn unshare_file(&mut self, file_index: usize) -> io::Result<()> {
        let file = &mut self.files[file_index];
        let metadata = file.metadata()?;
        if metadata.nlink() <= 1 {
            return Ok(());
        }
        let path = self.directory.join(FILE_NAMES[file_index]);
        if path.metadata()?.ino() != metadata.ino() {
            return Err(io::Error::other("the working tree was moved"));
        }
        let bytes = read_file(file)?;
        replace_file(&path, &path.with_extension("new"), 0o666, |copy| {
            copy.write_all_at(&bytes, 0)
        })?;
        sync_directory(&self.directory)?;
        *file = open_file(&path)?;
        Ok(())
    }

    /// A failure can leave cached pages that count as clean and never reach the device. The next open would retain
    /// this file and overwrite the other, so the pages are written again, which makes them dirty.
    fn sync_file(&self, file_index: usize) -> io::Result<()> {
        let file = &self.files[file_index];
        let result = self.system.sync_journal(file);
        if result.is_err() {
            // The caller gets the error of the fsync, whatever the result of the write.
            let _ = read_file(file).and_then(|bytes| file.write_all_at(&bytes, 0));
        }
        result
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn copy_into_memory(path: &Path) -> io::Result<File> {
    let copy = File::from(rustix::fs::memfd_create(
        "journal",
        rustix::fs::MemfdFlags::CLOEXEC,
    )?);
    copy.write_all_at(&std::fs::read(path)?, 0)?;
    Ok(copy)
}

fn read_file(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

fn encode_journal(journal: &JournalRecord, generation: u64) -> Vec<u8> {
    let mut body = Vec::new();
    write_varint(&mut body, generation);
    journal.write_to(&mut body);
    let (mut frame, _) = encode_frame(&body, CHECKSUM_SEED);
    // A whole block is written without reading it first.
    frame.resize(frame.len().next_multiple_of(BLOCK_BYTES), 0);
    frame
}

fn decode_journal(bytes: &[u8]) -> Option<(u64, JournalRecord)> {
    let mut reader = Reader::new(read_frame(&mut Reader::new(bytes), CHECKSUM_SEED)?.0);
    Some((
        reader.read_varint("generation").ok()?,
        JournalRecord::read_from(&mut reader).ok()?,
    ))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::system::Linux;

    #[test]
    fn journal_that_was_restored_in_place_is_not_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let mut record = JournalRecord::default();
        record.state.branch = "main".to_owned();
        JournalFile::create(directory.path(), &record).unwrap();
        let paths = FILE_NAMES.map(|name| directory.path().join(name));
        let snapshot = fs::read(&paths[0]).unwrap();
        let (mut file, _) = JournalFile::open(directory.path(), false, &Linux)
            .unwrap()
            .unwrap();
        file.write(&record).unwrap();
        file.sync_written().unwrap();
        for path in &paths {
            fs::write(path, &snapshot).unwrap();
        }
        file.write(&record).unwrap_err();
        for path in &paths {
            assert_eq!(fs::read(path).unwrap(), snapshot);
        }
    }
}
