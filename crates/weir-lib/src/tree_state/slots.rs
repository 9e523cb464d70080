//! A value in two files, so that one write in place replaces it, with or without an fsync.
//!
//! A write never goes to the file with the newest durable version. So a torn write loses only versions that were not synced.
//! A synced version is then copied to the other file, so that damage to one file does not bring back an older version.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_format::{Id, Kind};
use weir_os::files::{allow_absence, create_directory};

const SLOT_NAMES: [&str; 2] = ["0", "1"];

/// Whether a write must survive a power loss.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Durability {
    Synced,
    Unsynced,
}

/// The second line of a file. The first is its hash.
#[derive(Serialize, Deserialize)]
struct Slot<T> {
    version: u64,
    durability: Durability,
    value: T,
}

/// The locked directory of the files.
pub(super) struct Slots<T> {
    path: PathBuf,
    directory: File,
    slots: [Option<Slot<T>>; 2],
}

impl<T: Serialize + DeserializeOwned> Slots<T> {
    /// Returns `None` if the directory `path` does not exist.
    pub(super) fn open_for_reading(path: &Path) -> io::Result<Option<Self>> {
        let Some(directory) = allow_absence(File::open(path))? else {
            return Ok(None);
        };
        directory.lock_shared()?;
        Self::read_slots(path, directory).map(Some)
    }

    pub(super) fn open_for_writing(path: &Path) -> io::Result<Self> {
        create_directory(path, 0o700)?;
        let directory = File::open(path)?;
        directory.lock()?;
        Self::read_slots(path, directory)
    }

    fn read_slots(path: &Path, directory: File) -> io::Result<Self> {
        let [first, second] = SLOT_NAMES.map(|name| allow_absence(fs::read(path.join(name))));
        let (first, second) = (first?.unwrap_or_default(), second?.unwrap_or_default());
        let slots = Self {
            path: path.to_owned(),
            directory,
            slots: [parse_slot(&first)?, parse_slot(&second)?],
        };
        // The second file is empty until the first has had a synced version.
        if slots.find_newest().is_none() && !second.is_empty() {
            let message = "both copies of the tree's state are damaged";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(slots)
    }

    fn find_newest(&self) -> Option<(usize, &Slot<T>)> {
        let slots = self.slots.iter().enumerate();
        let slots = slots.filter_map(|(index, slot)| Some((index, slot.as_ref()?)));
        slots.max_by_key(|(_, slot)| (slot.version, slot.durability == Durability::Synced))
    }

    /// Returns the newest value that was written whole, and how.
    pub(super) fn get_value(&self) -> Option<(&T, Durability)> {
        let (_, slot) = self.find_newest()?;
        Some((&slot.value, slot.durability))
    }

    pub(super) fn write_value(self, value: &T, durability: Durability) -> io::Result<()> {
        let is_synced = |slot: &Slot<T>| slot.durability == Durability::Synced;
        let (index, version) = self.find_newest().map_or((0, 0), |(index, slot)| {
            (index ^ usize::from(is_synced(slot)), slot.version + 1)
        });
        let write_slot = |file: &File, durability| {
            let text = serde_json::to_string(&Slot {
                version,
                durability,
                value,
            })?;
            let content = format!("{}\n{text}\n", Id::compute(Kind::Blob, text.as_bytes()));
            file.write_all_at(content.as_bytes(), 0)?;
            file.set_len(content.len() as u64)
        };
        let open_slot = |index: usize| {
            let mut options = File::options();
            options.write(true).create(true).truncate(false).mode(0o600);
            options.open(self.path.join(SLOT_NAMES[index]))
        };
        let file = open_slot(index)?;
        if durability == Durability::Synced && !self.slots.iter().flatten().any(is_synced) {
            open_slot(index ^ 1)?;
            self.directory.sync_all()?;
        }
        write_slot(&file, durability)?;
        if durability == Durability::Synced {
            file.sync_data()?;
            // The value is durable, so a failure costs only the copy.
            drop(open_slot(index ^ 1).and_then(|file| write_slot(&file, Durability::Unsynced)));
        }
        Ok(())
    }
}

impl<T> Drop for Slots<T> {
    fn drop(&mut self) {
        // A child process that another thread is starting has a copy of the descriptor.
        drop(self.directory.unlock());
    }
}

/// Returns `None` if a file's `content` is empty or torn.
fn parse_slot<T: DeserializeOwned>(content: &[u8]) -> io::Result<Option<Slot<T>>> {
    let mut lines = content.split(|&byte| byte == b'\n');
    match (lines.next(), lines.next()) {
        (Some(hash), Some(text))
            if Id::compute(Kind::Blob, text).to_string().as_bytes() == hash =>
        {
            Ok(Some(serde_json::from_slice(text)?))
        }
        _ => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_value(path: &Path) -> Option<String> {
        let slots = Slots::<String>::open_for_reading(path).unwrap()?;
        Some(slots.get_value()?.0.clone())
    }

    #[test]
    fn torn_write_leaves_the_last_synced_value_or_a_later_one() {
        const WRITE_COUNT: usize = 5;
        for synced_mask in 0..1 << WRITE_COUNT {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path();
            let read_files =
                || SLOT_NAMES.map(|name| fs::read(path.join(name)).unwrap_or_default());
            let mut allowed_values = vec![None];
            for index in 0..WRITE_COUNT {
                let value = index.to_string().repeat(1 + index * 7 % 5);
                let is_synced = synced_mask >> index & 1 == 1;
                let durability = [Durability::Unsynced, Durability::Synced][usize::from(is_synced)];
                let old_files = read_files();
                let slots = Slots::open_for_writing(path).unwrap();
                slots.write_value(&value, durability).unwrap();
                allowed_values.push(Some(value.clone()));
                // The writes are repeated in their order: the copy follows the synced file.
                let mut writes = Vec::from_iter(SLOT_NAMES.iter().zip(old_files).zip(read_files()));
                writes.sort_by_key(|(_, new)| {
                    let slot = parse_slot::<String>(new).unwrap();
                    slot.is_none_or(|slot| slot.durability != Durability::Synced)
                });
                for ((name, old), _) in &writes {
                    fs::write(path.join(name), old).unwrap();
                }
                for ((name, old), new) in writes {
                    for length in (0..new.len()).step_by(7).filter(|_| old != new) {
                        let torn = [&new[..length], old.get(length..).unwrap_or_default()].concat();
                        fs::write(path.join(name), torn).unwrap();
                        assert!(
                            allowed_values.contains(&read_value(path)),
                            "{synced_mask:b}"
                        );
                    }
                    fs::write(path.join(name), new).unwrap();
                }
                assert_eq!(read_value(path).as_ref(), Some(&value));
                if is_synced {
                    allowed_values = vec![Some(value)];
                }
            }
        }
    }
}
