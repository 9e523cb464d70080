//! A disk whose changes stay in memory, so that a store on a read-only file system can be recovered and queried.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use super::{Access, Disk, DiskFile, Priority};

/// Starts with the files of another disk, and never writes to that. **Nothing that is written to it is durable.**
#[derive(Debug)]
pub struct OverlayDisk {
    files: Mutex<BTreeMap<String, Arc<OverlayFile>>>,
}

impl OverlayDisk {
    /// Opens every file of `lower`, which must not change meanwhile.
    pub fn open(lower: &dyn Disk) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for name in lower.list()? {
            let lower_file = lower.open(&name)?;
            let size = lower_file.get_size()?;
            let changes = Changes {
                size,
                lower_size: size,
                writes: Vec::new(),
            };
            files.insert(
                name,
                Arc::new(OverlayFile {
                    lower: Some(lower_file),
                    changes: changes.into(),
                }),
            );
        }
        Ok(Self {
            files: files.into(),
        })
    }
}

impl Disk for OverlayDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = Arc::<OverlayFile>::default();
        self.files.lock().insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self
            .files
            .lock()
            .get(name)
            .ok_or(ErrorKind::NotFound)?
            .clone())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name).ok_or(ErrorKind::NotFound)?;
        Ok(())
    }

    fn rename(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.remove(old_name).ok_or(ErrorKind::NotFound)?;
        files.insert(new_name.to_owned(), file);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(i64::MAX as u64)
    }
}

#[derive(Debug, Default)]
struct OverlayFile {
    lower: Option<Arc<dyn DiskFile>>,
    changes: RwLock<Changes>,
}

#[derive(Debug, Default)]
struct Changes {
    size: u64,
    /// How much of the lower file no truncation has removed.
    lower_size: u64,
    /// The offset and the bytes of each write, oldest first. A recovery makes few.
    writes: Vec<(u64, Vec<u8>)>,
}

impl DiskFile for OverlayFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let changes = self.changes.read();
        let end_offset = offset.saturating_add(buffer.len() as u64);
        if end_offset > changes.size {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let lower_length = changes.lower_size.clamp(offset, end_offset) - offset;
        let (lower_part, remainder) = buffer.split_at_mut(lower_length as usize);
        remainder.fill(0);
        if let Some(lower) = self.lower.as_ref().filter(|_| lower_length > 0) {
            lower.read_exact_at(lower_part, offset)?;
        }
        for (write_offset, bytes) in &changes.writes {
            let start = offset.max(*write_offset);
            let length = end_offset
                .min(write_offset + bytes.len() as u64)
                .saturating_sub(start) as usize;
            if length > 0 {
                buffer[(start - offset) as usize..][..length]
                    .copy_from_slice(&bytes[(start - write_offset) as usize..][..length]);
            }
        }
        Ok(())
    }

    fn read_uncached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut changes = self.changes.write();
        changes.size = changes.size.max(offset + bytes.len() as u64);
        changes.writes.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_size(&self) -> io::Result<u64> {
        Ok(self.changes.read().size)
    }

    fn reserve(&self, _size_bytes: u64) -> io::Result<()> {
        Ok(())
    }

    fn set_size(&self, size_bytes: u64) -> io::Result<()> {
        let mut changes = self.changes.write();
        changes.size = size_bytes;
        changes.lower_size = changes.lower_size.min(size_bytes);
        for (offset, bytes) in &mut changes.writes {
            bytes.truncate(size_bytes.saturating_sub(*offset) as usize);
        }
        Ok(())
    }

    fn set_access(&self, access: Access) -> io::Result<()> {
        let lower = self.lower.as_ref();
        lower.map_or(Ok(()), |lower| lower.set_access(access))
    }

    /// A query has no other work to do while it waits for the device.
    fn is_cached(&self, _range: Range<u64>) -> bool {
        true
    }

    fn load(&self, _range: Range<u64>, _priority: Priority) {}
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::disk::FileDisk;

    fn read_file(file: &dyn DiskFile) -> Vec<u8> {
        let mut content = vec![0; file.get_size().unwrap() as usize];
        file.read_exact_at(&mut content, 0).unwrap();
        content
    }

    #[test]
    fn file_matches_a_real_one_and_the_lower_file_never_changes() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        let initial = Vec::from_iter(1..=100);
        for seed in 0..50 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let [lower, expected] = ["lower", "expected"].map(|name| disk.create(name).unwrap());
            for file in [&lower, &expected] {
                file.write_all_at(&initial, 0).unwrap();
            }
            let overlay = OverlayDisk::open(&disk).unwrap();
            overlay.rename("lower", "actual").unwrap();
            let actual = Disk::open(&overlay, "actual").unwrap();
            for step in 0..20 {
                let (offset, length) = (random.random_range(0..150), random.random_range(1..30));
                let (is_write, read_offset) =
                    (random.random_bool(0.7), random.random_range(0..150));
                let [actual, expected] = [&actual, &expected].map(|file| {
                    let result = if is_write {
                        file.write_all_at(&vec![200 + step; length], offset)
                    } else {
                        file.set_size(offset + 1)
                    };
                    result.unwrap();
                    let mut buffer = [1; 25];
                    let part = file
                        .read_exact_at(&mut buffer, read_offset)
                        .is_ok()
                        .then_some(buffer);
                    (part, read_file(&**file))
                });
                assert_eq!(actual, expected, "seed {seed}");
            }
            assert_eq!(read_file(&*lower), initial);
        }
    }
}
