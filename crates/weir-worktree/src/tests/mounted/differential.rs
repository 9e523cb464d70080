//! Applies the same random system calls and commands to a mounted and a plain tree. Each must give the same result.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use memmap2::MmapMut;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{CWD, FallocateFlags, OFlags, RenameFlags, fcntl_setfl};
use weir_format::{Id, Mode};
use xxhash_rust::xxh3::xxh3_64;

use super::recovery::drop_unsynced_log;
use super::{MOUNTS_TREES, lock_record, run_mounted};
use crate::mount::write_leaf_base;
use crate::tests::fixture::{Files, Fixture, remove_overlapping};
use crate::tests::operation::{Command, get_seed_count};

const OPERATION_COUNT: usize = 31;
/// An mtime before this was set by the test, and is compared.
const MAX_SET_SECONDS: u64 = 1_000_000;

/// One of the two trees. Both draw the same random numbers, whatever their calls return.
struct Side {
    descriptors: [Option<File>; 2],
    fixture: Fixture,
    random: ChaCha8Rng,
    ids: Vec<Id>,
}

fn generate_path(random: &mut impl Rng) -> String {
    let depth = *[1, 1, 2, 2, 2, 3].choose(random).unwrap();
    Vec::from_iter((0..depth).map(|_| *["a", "b", "c"].choose(random).unwrap())).join("/")
}

fn generate_bytes(random: &mut impl Rng) -> Vec<u8> {
    let mut bytes = vec![0; *[0, 10, 10, 5000, 5000, 200_000].choose(random).unwrap()];
    random.fill_bytes(&mut bytes);
    bytes
}

impl Side {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut fixture = Fixture::new(false);
        let mut ids = Vec::new();
        let mut files = Files::new();
        for _ in 0..3 {
            for _ in 0..8 {
                let path = generate_path(&mut random).into_bytes();
                let content = match *[Mode::File, Mode::File, Mode::Executable, Mode::Symlink]
                    .choose(&mut random)
                    .unwrap()
                {
                    Mode::Symlink => (Mode::Symlink, generate_path(&mut random).into_bytes()),
                    mode => (mode, generate_bytes(&mut random)),
                };
                remove_overlapping(&mut files, &path);
                files.insert(path, content);
            }
            ids.push(fixture.store_files(None, &files));
        }
        if fixture.mount.is_some() {
            let base_id = ids[seed as usize % 3];
            write_leaf_base(&fixture.get_path(".weir"), &fixture.history, base_id);
        }
        let file_count = fixture.checkout(ids[2]).unwrap();
        assert_eq!(file_count, files.len());
        assert_eq!(
            fixture.get_path(".weir/mount/base").exists(),
            fixture.mount.is_some()
        );
        Self {
            descriptors: [None, None],
            fixture,
            random,
            ids,
        }
    }

    fn run_operation(&mut self, operation: usize) -> io::Result<String> {
        let random = &mut self.random;
        let [path, other_path] = [(); 2].map(|()| self.fixture.get_path(generate_path(random)));
        let target = generate_path(random);
        let bytes = generate_bytes(random);
        let offset = *[0, 3, 4096, 10_000].choose(random).unwrap();
        let permissions = *[0o644, 0o755, 0o700].choose(random).unwrap();
        let descriptor = &mut self.descriptors[random.random_range(0..2)];
        let id = *self.ids.choose(random).unwrap();
        let open = |flags| {
            File::options()
                .read(true)
                .write(true)
                .custom_flags(flags)
                .open(&path)
        };
        let rename = |flags| rustix::fs::renameat_with(CWD, &path, CWD, &other_path, flags);
        let get_open_file = || descriptor.as_ref().ok_or(io::ErrorKind::NotFound);
        match operation {
            0 => open(libc::O_CREAT | libc::O_TRUNC)?.write_all(&bytes)?,
            1 => open(libc::O_CREAT | libc::O_EXCL)?.write_all(&bytes)?,
            2 => open(libc::O_APPEND)?.write_all(&bytes)?,
            3 => open(0)?.write_all_at(&bytes, offset)?,
            4 => open(0)?.set_len(offset + 1)?,
            5 => rustix::fs::fallocate(open(0)?, FallocateFlags::empty(), offset, 100)?,
            6 => {
                // SAFETY: nothing else uses the file while it is mapped.
                let mut mapping = unsafe { MmapMut::map_mut(&open(0)?) }?;
                mapping.fill(permissions as u8);
                // tmpfs may not update the time of a mapped write.
                open(0)?.sync_all()?;
                open(0)?.set_modified(UNIX_EPOCH)?;
            }
            7 => fs::set_permissions(&path, Permissions::from_mode(permissions))?,
            8 => open(0)?.set_modified(UNIX_EPOCH + Duration::new(offset, permissions))?,
            9 => fs::create_dir(&path)?,
            10 if offset > 3 => fs::remove_dir(&path)?,
            10 => fs::remove_dir_all(&path)?,
            11 => fs::remove_file(&path)?,
            12 => symlink(target, &path)?,
            13 => fs::hard_link(&path, &other_path)?,
            14 => rename(RenameFlags::empty())?,
            15 => rename(RenameFlags::NOREPLACE)?,
            16 => rename(RenameFlags::EXCHANGE)?,
            17 => *descriptor = Some(open(0)?),
            18 => get_open_file()?.write_all_at(&bytes, offset)?,
            19 => {
                let metadata = get_open_file()?.metadata()?;
                let mut content = vec![0; metadata.len() as usize];
                get_open_file()?.read_exact_at(&mut content, 0)?;
                return Ok(xxh3_64(&content).to_string());
            }
            20 => {
                return Ok(self
                    .fixture
                    .commit(&[])
                    .map_err(io::Error::other)?
                    .to_string());
            }
            21 => {
                let command = Command::Checkout {
                    id,
                    force: offset > 0,
                };
                command.run(&mut self.fixture).map_err(io::Error::other)?;
                // A plain file that is overwritten keeps its permissions, and one that is replaced does not.
                for (path, (mode, _)) in self.fixture.read_disk() {
                    if mode == Mode::File {
                        fs::set_permissions(
                            self.fixture.get_path(path),
                            Permissions::from_mode(0o644),
                        )?;
                    }
                }
            }
            22 => return Ok(self.fixture.get_status_lines().join(", ")),
            23 => {
                let mut file = open(libc::O_APPEND)?;
                fcntl_setfl(&file, OFlags::empty())?;
                file.seek(io::SeekFrom::Start(offset))?;
                file.write_all(&bytes)?;
                fcntl_setfl(&file, OFlags::APPEND)?;
                file.write_all(b"end")?;
            }
            24 => {
                // Only since Linux 6.6 does tmpfs take this flag.
                let mut file = open(libc::O_DIRECT).or_else(|_| open(0))?;
                fcntl_setfl(&file, OFlags::empty())?;
                file.write_all(&bytes)?;
            }
            25 => {
                let (holder, other) = (open(0)?, open(0)?);
                holder.lock()?;
                lock_record(&holder, libc::F_RDLCK)?;
                // SAFETY: nothing else uses the file while it is mapped.
                let _mapping = unsafe { MmapMut::map_mut(&holder) }?;
                drop(holder);
                // The reply to this request follows any release.
                other.sync_all()?;
                let results = (other.try_lock_shared(), lock_record(&other, libc::F_WRLCK));
                return Ok(format!("{results:?}"));
            }
            26 => {
                let file = File::open(&path)?;
                let read_time = || {
                    file.metadata()
                        .map(|stat| (stat.ctime(), stat.ctime_nsec()))
                };
                let old_time = read_time()?;
                // File times have the granularity of the kernel's tick.
                std::thread::sleep(Duration::from_millis(11));
                match offset {
                    0 => drop(open(0)?),
                    3 => fs::hard_link(&path, &other_path)?,
                    _ => rename(RenameFlags::empty())?,
                }
                self.fixture.get_status_lines();
                return Ok(format!("has_changed: {}", read_time()? != old_time));
            }
            27 => {
                // A commit or a checkout would treat each kind's owners in its own way.
                let old = path.metadata()?;
                let result = chown(&path, Some(offset as u32), Some(permissions));
                let new = path.metadata()?;
                chown(&path, Some(old.uid()), Some(old.gid()))?;
                return Ok(format!("{result:?} {} {}", new.uid(), new.gid()));
            }
            28 | 29 => {
                open(libc::O_CREAT | libc::O_APPEND)?.write_all(b"unsynced")?;
                if operation == 28 {
                    let flags = [libc::O_SYNC, libc::O_DSYNC][offset as usize % 2];
                    open(flags)?.write_all_at(b"synced", offset)?;
                } else {
                    // SAFETY: nothing else uses the file while it is mapped.
                    let mut mapping = unsafe { MmapMut::map_mut(&open(0)?) }?;
                    mapping[0] ^= 1;
                    mapping.flush()?;
                }
                // A loss of power keeps what these calls have confirmed. A plain tree has no log to lose.
                self.descriptors = [None, None];
                if self.fixture.mount.is_some() {
                    drop_unsynced_log(&mut self.fixture);
                    self.fixture.reopen();
                }
            }
            _ => {
                self.descriptors = [None, None];
                if self.fixture.mount.take().is_some() {
                    self.fixture.reopen();
                }
            }
        }
        Ok(String::new())
    }
}

/// Returns the type, permissions, owner, link count, content and explicit mtime of everything below `root`.
fn describe_directory(root: &Path) -> BTreeMap<PathBuf, String> {
    let mut descriptions = BTreeMap::new();
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        for entry in fs::read_dir(directory).unwrap() {
            let entry = entry.unwrap();
            let (path, metadata) = (entry.path(), entry.metadata().unwrap());
            assert_eq!(entry.file_type().unwrap(), metadata.file_type());
            let content = if entry.file_name() == ".weir" {
                continue;
            } else if metadata.is_dir() {
                directories.push(path.clone());
                String::new()
            } else if metadata.is_symlink() {
                format!("{} {:?}", metadata.nlink(), fs::read_link(&path).unwrap())
            } else {
                let time = (metadata.mtime() < MAX_SET_SECONDS as i64).then(|| metadata.modified());
                let hash = xxh3_64(&fs::read(&path).unwrap());
                format!("{} {} {hash} {time:?}", metadata.nlink(), metadata.len())
            };
            let owner = (metadata.uid(), metadata.gid());
            let relative_path = path.strip_prefix(root).unwrap().to_owned();
            descriptions.insert(
                relative_path,
                format!("{:o} {owner:?} {content}", metadata.mode()),
            );
        }
    }
    descriptions
}

#[test]
fn random_system_calls_give_the_results_of_a_plain_directory() {
    run_mounted(compare_sides);
}

fn compare_sides() {
    let mut success_counts = BTreeMap::new();
    for seed in 0..get_seed_count(20) {
        MOUNTS_TREES.set(false);
        let mut plain = Side::new(seed);
        MOUNTS_TREES.set(true);
        let mut mounted = Side::new(seed);
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        for step in 0..650 {
            // A hard link rarely succeeds, so it is drawn twice as often.
            let operation = match random.random_range(0..=OPERATION_COUNT) {
                OPERATION_COUNT => 13,
                operation => operation,
            };
            let [expected, actual] = [&mut plain, &mut mounted].map(|side| {
                let result = side
                    .run_operation(operation)
                    .map_err(|error| error.to_string());
                // A plain tree questions a hole that an edit leaves in one of its unsynced files.
                if side.fixture.mount.is_none() {
                    side.fixture.flush();
                }
                (result, describe_directory(&side.fixture.root))
            });
            assert_eq!(
                actual, expected,
                "seed {seed}, step {step}, operation {operation}"
            );
            *success_counts.entry(operation).or_insert(0) += usize::from(actual.0.is_ok());
        }
    }
    assert!(
        success_counts.values().all(|&count| count >= 10),
        "{success_counts:?}"
    );
}
